"""Clients that run the README's loop toward a common target."""

import numpy as np

from fedkin import ModelReplacedError
from fedkin.client.admin.audit import audit_model

SIZE = 1000


class Fleet:
    def __init__(self, cluster, name, client_count=6, **settings):
        cluster.create_federation(name, {"w": np.zeros(SIZE, "float32")}, **settings)
        self.admin, self.name, self.generator = cluster.admin, name, np.random.default_rng(0)
        self.target = self.generator.normal(size=SIZE)
        self.clients = [cluster.create_client(name, f"store-{index}") for index in range(client_count)]
        self.models = [client.get_model() for client in self.clients]

    def train(self, model, is_corrupt=False):
        target = (np.roll(self.target, 1) if is_corrupt else self.target) + self.generator.normal(
            0, 0.5, SIZE
        )
        return {"w": (model.parameters["w"] + 0.3 * (target - model.parameters["w"])).astype("float32")}

    def run_rounds(self, round_count, is_corrupt=False, indexes=None):
        """Return the last round id."""
        for _ in range(round_count):
            for index in range(len(self.clients)) if indexes is None else indexes:
                try:
                    self.models[index] = self.clients[index].sync(self.train(self.models[index], is_corrupt))
                except ModelReplacedError:
                    self.models[index] = self.clients[index].get_model()
        return self.admin.get_phase(self.name).round_id

    def compute_error(self):
        return np.mean([np.std(model.parameters["w"] - self.target) for model in self.models])

    def roll_back(self, **options):
        return self.admin.rollback_federation(self.name, confirm=self.name, **options)

    def read_models(self):
        """Each one is audited."""
        self.models = [client.get_model() for client in self.clients]
        for client, model in zip(self.clients, self.models, strict=True):
            assert not audit_model(
                self.admin, self.name, client.credentials.client_id, model.version
            ).problems
        return list(self.models)


def list_contents(models):
    return [(model.digest, model.lineage) for model in models]


def list_input_ids(model):
    return {entry.client_id for entry in model.lineage}


def list_refusals(fleet):
    def is_refused(client, model):
        try:
            return not client.sync(fleet.train(model))
        except ModelReplacedError:
            return True

    return list(map(is_refused, fleet.clients, fleet.models))
