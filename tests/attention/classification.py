"""A task in which each client trains a network with one hidden layer to classify its rows."""

from typing import NamedTuple

import numpy as np

CLASS_COUNT = 10


class Optimizer(NamedTuple):
    learning_rate: float
    step_count: int
    batch_size: int | None = None
    is_adam: bool = False


class ClassificationTask:
    """Features have the axes (client, row, feature), but all clients share the test features."""

    def __init__(self, training_rows, test_rows, optimizer, seed, hidden_size=32, test_weights=None):
        self._features, self._labels = training_rows
        self._test_features, self._test_labels = test_rows
        self._optimizer, self._seed, self._test_weights = optimizer, seed, test_weights
        self.client_count, _, feature_count = self._features.shape
        generator = np.random.default_rng([seed, 5])
        self.initial_parameters = {
            f"{layer}_{name}": np.float32(generator.uniform(-1, 1, (row_count, outputs)) / np.sqrt(inputs))
            for layer, inputs, outputs in (
                ("hidden", feature_count, hidden_size),
                ("output", hidden_size, CLASS_COUNT),
            )
            for name, row_count in (("kernel", inputs), ("bias", 1))
        }

    def train(self, client_indexes, stacked, round_index):
        learning_rate, step_count, batch_size, is_adam = self._optimizer
        generator, row_count = np.random.default_rng([self._seed, round_index, 9]), self._labels.shape[1]
        tensors, means, variances = dict(stacked), dict.fromkeys(stacked, 0), dict.fromkeys(stacked, 0)
        for step in range(1, step_count + 1):
            rows = np.arange(row_count)
            if batch_size:
                rows = generator.integers(row_count, size=(self.client_count, batch_size))[client_indexes]
            batch = client_indexes[:, None], rows
            for name, gradient in _compute_gradients(
                tensors, self._features[batch], self._labels[batch]
            ).items():
                direction = gradient
                if is_adam:
                    means[name] = 0.9 * means[name] + 0.1 * gradient
                    variances[name] = 0.999 * variances[name] + 0.001 * gradient**2
                    deviation = np.sqrt(variances[name] / (1 - 0.999**step)) + 1e-8
                    direction = means[name] / (1 - 0.9**step) / deviation
                tensors[name] = tensors[name] - learning_rate * direction
        return tensors

    def compute_errors(self, stacked):
        _, logits = _compute_layers(stacked, self._test_features)
        return np.average(logits.argmax(axis=2) != self._test_labels, 1, self._test_weights)


def _compute_layers(tensors, features):
    hidden = np.maximum(features @ tensors["hidden_kernel"] + tensors["hidden_bias"], 0)
    return hidden, hidden @ tensors["output_kernel"] + tensors["output_bias"]


def _compute_gradients(tensors, features, labels):
    """Return the gradients of each client's mean cross-entropy."""
    hidden, logits = _compute_layers(tensors, features)
    odds = np.exp(logits - logits.max(axis=2, keepdims=True))
    targets = np.eye(CLASS_COUNT, dtype=np.float32)[labels]
    output_errors = (odds / odds.sum(axis=2, keepdims=True) - targets) / labels.shape[1]
    hidden_errors = output_errors @ tensors["output_kernel"].swapaxes(1, 2) * (hidden > 0)
    return {
        "hidden_kernel": features.swapaxes(1, 2) @ hidden_errors,
        "hidden_bias": hidden_errors.sum(axis=1, keepdims=True),
        "output_kernel": hidden.swapaxes(1, 2) @ output_errors,
        "output_bias": output_errors.sum(axis=1, keepdims=True),
    }


def create_permuted_labels_task(client_count, optimizer, seed):
    """Each class is a Gaussian, to which each client gives another label."""
    generator = np.random.default_rng([seed, 7])
    centers = generator.standard_normal((CLASS_COUNT, 32))
    label_maps = np.array([generator.permutation(CLASS_COUNT) for _ in range(client_count)])

    def draw_rows(*shape):
        classes = generator.integers(CLASS_COUNT, size=shape)
        features = np.float32(0.3 * (centers[classes] + 1.5 * generator.standard_normal((*shape, 32))))
        return features, label_maps[np.arange(client_count)[:, None], classes]

    return ClassificationTask(draw_rows(client_count, 300), draw_rows(1000), optimizer, seed)
