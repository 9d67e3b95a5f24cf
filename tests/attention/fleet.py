"""Drives `Attention` as a node does, with one float32 tensor per client."""

import numpy as np

from fedkin.attention import Attention, Selection, Sketcher
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Schema


class AttentionDriver:
    def __init__(self, initial, **settings):
        self.schema = Schema.from_parameters({"values": np.float32(initial)})
        self.sketcher = Sketcher(self.schema, self._pack(initial))
        self.attention = Attention(FederationSettings(**settings), self.sketcher)
        self.uploads = {}
        self.profiles = {}
        self.upload_count = 0

    def sync(self, client, values) -> Selection:
        selection = self.select_neighbors(client, values)
        self.commit(client, values, selection.profile)
        return selection

    def select_neighbors(self, client, values) -> Selection:
        traits = self.sketcher.measure_traits([self._pack(values)])
        return self.attention.select_neighbors(client, self.compute_sketch(values), traits)

    def sync_all(self, rows) -> np.ndarray:
        """Sync one client per row, in order, and return the matrix of their weights."""
        weights = np.zeros((len(rows), len(rows)))
        for client, values in enumerate(rows):
            selection = self.sync(client, values)
            weights[client, [client, *selection.neighbors]] = selection.weights
        return weights

    def sync_model(self, client, values) -> np.ndarray:
        neighbors, weights, *_ = self.sync(client, values)
        return np.array(weights) @ np.array([self.uploads[index] for index in [client, *neighbors]])

    def commit(self, client, values, profile):
        self.upload_count += 1
        self.uploads[client] = np.array(values)
        self.profiles[client] = profile, self.upload_count
        self.attention.set_profile(client, profile, self.upload_count)

    def compute_sketch(self, values):
        return self.sketcher.compute_sketch(self._pack(values))

    def _pack(self, values):
        return self.schema.pack({"values": np.float32(values)})


def compute_upload_profile(attention, client_index, sketch):
    """Return the profile after an upload that requests no model."""
    return attention.select_neighbors_batch([client_index], [sketch], [False])[0].profile


def draw_groups(generator, groups, dimension, noise=0.05):
    """Return a function that draws one upload per element of `groups`: its group's center plus noise."""
    centers = generator.standard_normal((max(groups) + 1, dimension))[groups]
    return lambda: centers + noise * generator.standard_normal(centers.shape)


def train_alike_clients(client_count, group_count, rate, pass_count):
    """Return the mean squared error of clients whose optima differ only by fixed noise of variance 1.

    Each group starts at its own optimum, as after a long time without exchange between the groups.
    """
    generator, truth = np.random.default_rng(0), 3
    groups = np.arange(client_count) % group_count
    optima = truth + generator.standard_normal((client_count, 300))
    models = np.array([optima[groups == group].mean(axis=0) for group in groups])
    driver = AttentionDriver(np.zeros(300))
    for _ in range(pass_count):
        for client in generator.permutation(client_count).tolist():
            step = rate * (optima[client] - models[client])
            models[client] = driver.sync_model(client, models[client] + step)
    return float(np.square(models - truth).mean())
