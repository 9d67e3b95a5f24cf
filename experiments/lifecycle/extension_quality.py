"""Errors of linear models while a fleet adopts 100 more features, under the default rule.

python -m experiments.lifecycle.extension_quality

Each of 3 groups has 12 clients and its own coefficients. A pass trains on 60 new rows. The error is
the squared distance to the true coefficients, divided by their squared norm.
"""

import numpy as np

from fedkin.testing import LocalCluster

OLD_COUNT, NEW_COUNT, CLIENT_COUNT, GROUP_COUNT, ROW_COUNT = 300, 400, 36, 3, 60
PHASES = ((0, 40), (1 / 12, 20), (0.5, 20), (1, 20))
"""The fraction of clients with the new shape, and the number of rounds."""
generator = np.random.default_rng(0)
truths = generator.normal(size=(GROUP_COUNT, NEW_COUNT)) / NEW_COUNT**0.5


def train_weights(weights, group):
    inputs = generator.normal(size=(ROW_COUNT, NEW_COUNT))
    targets, inputs = inputs @ truths[group] + generator.normal(size=ROW_COUNT) / 2, inputs[:, : len(weights)]
    return (weights + 0.15 * inputs.T @ (targets - inputs @ weights) / ROW_COUNT).astype(np.float32)


def compute_error(weights, group):
    return np.sum((np.pad(weights, (0, NEW_COUNT - len(weights))) - truths[group]) ** 2) / np.sum(
        truths[group] ** 2
    )


with LocalCluster(1, node_settings={"client_rate_per_s": 10_000}) as cluster:
    cluster.create_federation("f", {"w": np.zeros(OLD_COUNT, np.float32)})
    clients = [cluster.create_client("f", str(index)) for index in range(CLIENT_COUNT)]
    alone = [np.zeros(OLD_COUNT, np.float32)] * CLIENT_COUNT
    for fraction, round_count in PHASES:
        new_count = round(fraction * CLIENT_COUNT)
        for index in range(new_count):
            cluster.admin.extend_federation("f", {"w": np.zeros(NEW_COUNT, np.float32)})
            clients[index].select_shape()
            alone[index] = np.pad(alone[index], (0, NEW_COUNT - len(alone[index])))
        models = [client.get_model() for client in clients]
        for _ in range(round_count):
            for index, client in enumerate(clients):
                models[index] = client.sync(
                    {"w": train_weights(models[index].parameters["w"], index % GROUP_COUNT)}
                )
                alone[index] = train_weights(alone[index], index % GROUP_COUNT)
        for label, indexes in ("new", range(new_count)), ("old", range(new_count, CLIENT_COUNT)):
            figures = [
                (
                    compute_error(models[index].parameters["w"], index % GROUP_COUNT),
                    compute_error(alone[index], index % GROUP_COUNT),
                    models[index].lineage[0].weight,
                    sum(
                        each.weight
                        for each in models[index].lineage
                        if (int(each.client_id) - index) % GROUP_COUNT
                    ),
                )
                for index in indexes
            ]
            if figures:
                error, alone_error, self_weight, foreign_weight = np.mean(figures, axis=0)
                print(f"{new_count} new, {label} shape: error {error:.3f}, alone {alone_error:.3f}, ", end="")
                print(
                    f"self weight {self_weight:.2f}, weight on other groups {foreign_weight:.2f}", flush=True
                )
