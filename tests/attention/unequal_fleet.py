"""Linear regressions whose clients have very different row counts."""

import numpy as np

from tests.attention.fleet import AttentionDriver

FEATURE_COUNT = 400


class UnequalFleet:
    """Client i belongs to group i % `group_count`. Each group has coefficients of about length 1."""

    def __init__(self, row_counts, seed, group_count=1):
        generator, self.seed = np.random.default_rng(seed), seed
        centers = generator.normal(size=(group_count, FEATURE_COUNT)) / FEATURE_COUNT**0.5
        self.row_counts = np.array(row_counts)
        self.coefficients = centers[np.arange(len(row_counts)) % group_count]
        self.features = [
            generator.standard_normal((count, FEATURE_COUNT), np.float32) for count in row_counts
        ]
        self.targets = [
            np.float32(features @ coefficients + generator.normal(0, 0.5, len(features)))
            for features, coefficients in zip(self.features, self.coefficients, strict=True)
        ]

    def train_client(self, client, values, rows=slice(None)):
        features, targets = self.features[client][rows], self.targets[client][rows]
        for _ in range(8):
            values = values - 0.03 / len(targets) * ((features @ values - targets) @ features)
        return values

    def compute_errors(self, late_clients=(), constants=None, **settings):
        """Return the mean distance from the true coefficients of the smallest clients, and of the others."""
        generator, driver = (
            np.random.default_rng(self.seed),
            AttentionDriver(np.zeros(FEATURE_COUNT), **settings),
        )
        driver.attention.constants = driver.attention.constants._replace(**constants or {})
        models = np.zeros(self.coefficients.shape, np.float32)
        for round_index in range(30):
            for client in generator.permutation(len(models)).tolist():
                if round_index >= 15 or client not in late_clients:
                    models[client] = driver.sync_model(client, self.train_client(client, models[client]))
        errors = np.linalg.norm(models - self.coefficients, axis=1)
        is_small = self.row_counts == self.row_counts.min()
        return errors[is_small].mean(), errors[~is_small].mean()
