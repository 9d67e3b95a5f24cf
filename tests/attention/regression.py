"""A task in which each client fits a linear regression on its own rows."""

import copy

import numpy as np


def draw_coefficients(generator, groups, feature_count, shared_fraction=0.0):
    """Return one row of about length 1 per element of `groups`. All share a fraction of their variance."""
    shared, *own = generator.standard_normal((max(groups) + 2, feature_count)) / np.sqrt(feature_count)
    return np.sqrt(shared_fraction) * shared + np.sqrt(1 - shared_fraction) * np.array(own)[groups]


class RegressionTask:
    """The error is the RMSE on new rows with independent features."""

    def __init__(self, coefficients, row_count, noise_deviation, optimizer, seed, covariance=None):
        self.client_count, feature_count = coefficients.shape
        self.initial_parameters = {"weights": np.zeros(feature_count, np.float32)}
        self._coefficients, self._noise_deviation = coefficients, noise_deviation
        self._optimizer, self._seed = optimizer, seed
        generator = np.random.default_rng([seed, 6])
        self._features = generator.standard_normal((self.client_count, row_count, feature_count), np.float32)
        if covariance is not None:
            self._features = self._features @ np.float32(np.linalg.cholesky(covariance).T)
        noise = noise_deviation * generator.standard_normal((self.client_count, row_count))
        self._targets = np.float32(np.einsum("crf,cf->cr", self._features, coefficients) + noise)

    def share_rows_in_pairs(self, row_count):
        """Give each odd client the first `row_count` rows of the client before it."""
        for values in (self._features, self._targets):
            values[1::2, :row_count] = values[::2, :row_count]

    def create_twin(self, group_size):
        """Return a task with the same rows, whose true coefficients fit those of each group of clients."""
        twin, group_count = copy.copy(self), self.client_count // group_size
        features = self._features.reshape(group_count, -1, self._features.shape[2])
        targets = self._targets.reshape(group_count, -1, 1)
        coefficients = np.linalg.pinv(features, 0.1) @ targets
        twin._coefficients = coefficients[:, :, 0].repeat(group_size, axis=0)
        twin._noise_deviation = np.std(features @ coefficients - targets)
        return twin

    def train(self, client_indexes, stacked, round_index):
        pairs = zip(client_indexes, stacked["weights"], strict=True)
        return {"weights": np.float32([self._train_client(*pair, round_index) for pair in pairs])}

    def compute_errors(self, stacked):
        squared_errors = np.square(stacked["weights"] - self._coefficients).sum(axis=1)
        return np.sqrt(squared_errors + self._noise_deviation**2)

    def _train_client(self, client, weights, round_index):
        learning_rate, step_count, batch_size, is_adam = self._optimizer
        generator, mean, variance = np.random.default_rng([self._seed, client, round_index]), 0, 0
        for step in range(1, step_count + 1):
            rows = generator.integers(self._targets.shape[1], size=batch_size) if batch_size else slice(None)
            features, targets = self._features[client, rows], self._targets[client, rows]
            direction = features.T @ (features @ weights - targets) / len(targets)
            if is_adam:
                mean, variance = 0.9 * mean + 0.1 * direction, 0.999 * variance + 0.001 * direction**2
                direction = mean / (1 - 0.9**step) / (np.sqrt(variance / (1 - 0.999**step)) + 1e-8)
            weights = weights - learning_rate * direction
        return weights


class ChangingTask:
    """Trains on `first` before `change_round`, and then on `second`, which also gives the errors."""

    def __init__(self, first, second, change_round):
        self._tasks, self._change_round = (first, second), change_round
        self.client_count, self.initial_parameters = second.client_count, second.initial_parameters
        self.compute_errors = second.compute_errors

    def train(self, client_indexes, stacked, round_index):
        return self._tasks[round_index >= self._change_round].train(client_indexes, stacked, round_index)
