"""Embedding rows that all, a few or one of 16 clients train. Prints the squared error by kind of row.

    python -m experiments.weighting.own_rows

A sample is the sum of three rows plus noise, and a row's true value has variance 1.
"""

import argparse

import numpy as np

from fedkin.client.sync import own_rows
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.baselines import FedAvg, LocalOnly
from fedkin.simulation.evaluation.function_task import FunctionTask
from fedkin.simulation.evaluation.own_rows_aggregator import OwnRowsAggregator
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.tables import format_table
from fedkin.simulation.evaluation.task import Fleet

CLIENT_COUNT = 16
ROW_COUNT = 20
"""Per client and kind of row."""
SAMPLE_COUNT = 120


def measure_errors(create_aggregator, row_size):
    generator = np.random.default_rng(0)
    blocks = [[0, 1 + client // 4, 5 + client] for client in range(CLIENT_COUNT)]
    rows = np.array(blocks)[..., None] * ROW_COUNT + np.arange(ROW_COUNT)
    truth = generator.standard_normal((rows.max() + 1, row_size))
    tokens = np.array([generator.choice(own.ravel(), (SAMPLE_COUNT, 3)) for own in rows])
    targets = truth[tokens].sum(axis=2) + generator.standard_normal((CLIENT_COUNT, SAMPLE_COUNT, row_size))

    def train(client, parameters):
        table = parameters["embedding"]
        for batch in generator.permutation(SAMPLE_COUNT).reshape(-1, 20):
            errors = table[tokens[client, batch]].sum(axis=1) - targets[client, batch]
            np.subtract.at(table, tokens[client, batch], 0.03 * errors[:, None])
        return parameters

    initial = {"embedding": np.zeros(truth.shape, np.float32)}
    aggregator = create_aggregator(Fleet(FunctionTask(initial, train, lambda *_: 0, CLIENT_COUNT), 0, 40))
    run_rounds(aggregator)
    tables = aggregator.stack(aggregator.models)["embedding"]
    errors = [
        np.square(table - truth)[own].mean(axis=(1, 2)) for table, own in zip(tables, rows, strict=True)
    ]
    return [f"{error:.3f}" for error in np.mean(errors, axis=0)]


def create_own_rows_aggregator(fleet, min_cosine):
    own_rows._MIN_COSINE = min_cosine
    return OwnRowsAggregator(ServerAggregator(fleet))


METHODS = {
    "local": lambda fleet: LocalOnly(fleet, np.inf),
    "fedavg": FedAvg,
    "blend alone": ServerAggregator,
} | {
    f"own rows, cosine {cosine}": lambda fleet, cosine=cosine: create_own_rows_aggregator(fleet, cosine)
    for cosine in (0, 0.5, 0.7, 0.8, 0.9, 0.95)
}

if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    table_rows = [
        [str(row_size), name, *measure_errors(create, row_size)]
        for row_size in (4, 32)
        for name, create in METHODS.items()
    ]
    print(format_table(["row size", "method", "all clients", "4 clients", "1 client"], table_rows))
