"""Linear regressions whose clients join, leave, idle and sync at their own pace."""

from typing import NamedTuple

import numpy as np

from tests.attention.fleet import AttentionDriver


class Member(NamedTuple):
    group: int
    row_count: int
    first_pass: int = 0
    noise_factor: float = 1.0


class MemberFleet:
    """The groups' coefficients are independent, and have about length 1. 30% are offline in each pass.

    A client's rows and offline passes depend on the seed and its index alone, and not on the other members.
    """

    def __init__(
        self,
        members,
        seed,
        feature_count=100,
        noise_deviation=0.3,
        learning_rate=0.15,
        has_new_rows=False,
        **settings,
    ):
        self.members, self.seed, self.groups = members, seed, np.array([each.group for each in members])
        self.noise_deviation, self.has_new_rows = noise_deviation, has_new_rows
        self.learning_rates = np.full(len(members), learning_rate)
        self.coefficients = np.float32(
            [np.random.default_rng([seed, 0, group]).normal(size=feature_count) for group in self.groups]
        ) / np.float32(np.sqrt(feature_count))
        self.driver = AttentionDriver(np.zeros(feature_count), **settings)
        self.models, self.local_models = np.zeros((2, *self.coefficients.shape), np.float32)
        self.weights, self.pass_count = np.eye(len(members)), 0
        self._generators = [np.random.default_rng([seed, 1, index]) for index in range(len(members))]
        self._rows = {}

    def sync_client(self, client, offset=0):
        """Train from the cloud model and from the local one, and upload the former plus `offset`."""
        if self.has_new_rows or client not in self._rows:
            self.draw_rows(client)
        (features, targets), rate = self._rows[client], np.float32(self.learning_rates[client])
        values = np.array([self.models[client], self.local_models[client]])
        for _ in range(3):
            values -= rate / len(targets) * (values @ features.T - targets) @ features
        self.local_models[client] = values[1]
        neighbors, weights, *_ = self.driver.sync(client, values[0] + offset)
        self.models[client] = np.array(weights) @ [self.driver.uploads[each] for each in [client, *neighbors]]
        self.weights[client] = 0
        self.weights[client, [client, *neighbors]] = weights

    def draw_rows(self, client):
        generator, row_count = self._generators[client], self.members[client].row_count
        features = generator.standard_normal((row_count, self.models.shape[1]), np.float32)
        deviation = self.noise_deviation * self.members[client].noise_factor
        noise = deviation * generator.standard_normal(row_count, np.float32)
        self._rows[client] = features, features @ self.coefficients[client] + noise

    def copy_rows(self, source, clients):
        self.draw_rows(source)
        self._rows |= dict.fromkeys(clients, self._rows[source])

    def run_passes(self, count, absent_clients=()):
        """Return the latest weights after each pass, with the axes (pass, client, input)."""
        history = []
        for pass_index in range(self.pass_count, self.pass_count + count):
            times = np.random.default_rng([self.seed, 2, pass_index]).random(len(self.members))
            for client in np.argsort(times).tolist():
                has_joined = pass_index >= self.members[client].first_pass
                if times[client] < 0.7 and has_joined and client not in absent_clients:
                    self.sync_client(client)
            history.append(self.weights.copy())
        self.pass_count += count
        return np.array(history)

    def sum_peer_weights(self, weights):
        return (weights * (self.groups[:, None] == self.groups) * (1 - np.eye(len(self.groups)))).sum(axis=-1)

    def sum_unlike_weights(self, weights):
        return (weights * (self.groups[:, None] != self.groups)).sum(axis=-1)

    def compute_errors(self, is_local=False):
        """Return each client's RMSE on new rows."""
        models = self.local_models if is_local else self.models
        return np.sqrt(np.square(models - self.coefficients).sum(axis=1) + self.noise_deviation**2)
