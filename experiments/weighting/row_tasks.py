"""Regressions and classifiers whose clients differ in their row counts, and may get new rows each round."""

import functools
import zlib
from typing import NamedTuple

import numpy as np

from fedkin.client.validation.dataset import Dataset

CLASS_COUNT = 10


class Window(NamedTuple):
    """The rows that a client holds: `row_count` in round 0, and `new_row_count` more in each later round."""

    row_count: int
    new_row_count: int = 0
    is_sliding: bool = False

    def get_range(self, round_index):
        added_count = self.new_row_count * round_index
        return range(added_count * self.is_sliding, self.row_count + added_count)


class RowTask:
    """Implements `DatasetTask`. A client's table is (features, targets before `change_round`, targets)."""

    def __init__(self, initial_parameters, tables, windows, optimizer, change_round=0):
        self.initial_parameters, self.client_count = initial_parameters, len(tables)
        self.tables, self.windows, self.optimizer = tables, windows, optimizer
        self.change_round = change_round
        self.warm_up_round_count = 1
        """The updates grow linearly over these rounds, like under a learning rate schedule."""
        self.upload_noise_deviation = 0.0
        """Of the Gaussian noise that every pass adds to its result."""

    def get_dataset(self, client, round_index, previous_round_index):
        features, *target_versions = self.tables[client]
        window = self.windows[client]
        rows = window.get_range(round_index)
        new_row_count = min(len(rows), rows.stop - window.get_range(previous_round_index).stop)
        targets = target_versions[round_index >= self.change_round]
        if (
            window.new_row_count and self.change_round
        ):  # Rows that arrived before the change stay as they are.
            first_changed = window.get_range(self.change_round - 1).stop
            targets = np.concatenate([target_versions[0][:first_changed], targets[first_changed:]])
        table = features[rows.start : rows.stop], targets[rows.start : rows.stop]
        return Dataset(
            functools.partial(self._train_rows, *table, round_index),
            lambda parameters, indexes: self.compute_loss(parameters, table[0][indexes], table[1][indexes]),
            len(rows),
            new_row_count,
        )

    def train(self, client_indexes, stacked, round_index):
        results = []
        for row, client in enumerate(client_indexes):
            dataset = self.get_dataset(client, round_index, round_index)
            parameters = {name: values[row] for name, values in stacked.items()}
            results.append(dataset.train(parameters, np.arange(dataset.row_count)))
        return {name: np.stack([result[name] for result in results]) for name in stacked}

    def _train_rows(self, features, targets, round_index, parameters, indexes):
        learning_rate, step_count, batch_size, is_adam = self.optimizer
        learning_rate = float(learning_rate * min(1, (round_index + 1) / self.warm_up_round_count))
        if batch_size or self.upload_noise_deviation:
            checksum = zlib.crc32(next(iter(parameters.values())).tobytes() + features[0].tobytes())
            generator = np.random.default_rng([checksum, round_index])
        if batch_size:
            batch_indexes = indexes[generator.integers(len(indexes), size=(step_count, batch_size))]
            batches = zip(features[batch_indexes], targets[batch_indexes], strict=True)
        else:
            batches = [(features[indexes], targets[indexes])] * step_count
        tensors, means, variances = dict(parameters), *(dict.fromkeys(parameters, 0) for _ in range(2))
        for step, batch in enumerate(batches, 1):
            for name, gradient in self.compute_gradients(tensors, *batch).items():
                direction = gradient
                if is_adam:
                    means[name] = 0.9 * means[name] + 0.1 * gradient
                    variances[name] = 0.999 * variances[name] + 0.001 * gradient**2
                    deviation = np.sqrt(variances[name] / (1 - 0.999**step)) + 1e-8
                    direction = means[name] / (1 - 0.9**step) / deviation
                tensors[name] = tensors[name] - learning_rate * direction
        if self.upload_noise_deviation:
            for values in tensors.values():
                values += self.upload_noise_deviation * generator.standard_normal(values.shape, np.float32)
        return tensors


class LinearTask(RowTask):
    """The error is the expected RMSE on new rows."""

    def __init__(self, coefficients, covariance, noise_deviation, *arguments):
        super().__init__({"weights": np.zeros(coefficients.shape[1], np.float32)}, *arguments)
        self._coefficients, self._covariance = coefficients, covariance
        self.noise_deviation = noise_deviation

    def compute_gradients(self, parameters, features, targets):
        return {"weights": (features @ parameters["weights"] - targets) @ features / len(targets)}

    def compute_loss(self, parameters, features, targets):
        residuals = features @ parameters["weights"] - targets
        return float(residuals @ residuals) / len(targets)

    def compute_errors(self, stacked):
        offsets = stacked["weights"] - self._coefficients
        return np.sqrt((offsets @ self._covariance * offsets).sum(axis=1) + self.noise_deviation**2)


class NetworkTask(RowTask):
    """A classifier with one hidden layer. Its loss is the cross-entropy, and its error the error rate."""

    def __init__(self, test_features, test_labels, test_weights, hidden_size, seed, *arguments):
        generator = np.random.default_rng([seed, 5])
        layers = ("hidden", test_features.shape[1], hidden_size), ("output", hidden_size, CLASS_COUNT)
        initial_parameters = {
            f"{layer}_{name}": np.float32(generator.uniform(-1, 1, (row_count, outputs)) / np.sqrt(inputs))
            for layer, inputs, outputs in layers
            for name, row_count in (("kernel", inputs), ("bias", 1))
        }
        super().__init__(initial_parameters, *arguments)
        self._test_features, self._test_labels, self._test_weights = test_features, test_labels, test_weights

    def compute_gradients(self, parameters, features, labels):
        hidden, logits = _compute_layers(parameters, features)
        output_errors = np.exp(logits - logits.max(axis=1, keepdims=True))
        output_errors /= output_errors.sum(axis=1, keepdims=True)
        output_errors[np.arange(len(labels)), labels] -= 1
        output_errors /= len(labels)
        hidden_errors = output_errors @ parameters["output_kernel"].T * (hidden > 0)
        return {
            "hidden_kernel": features.T @ hidden_errors,
            "hidden_bias": hidden_errors.sum(axis=0, keepdims=True),
            "output_kernel": hidden.T @ output_errors,
            "output_bias": output_errors.sum(axis=0, keepdims=True),
        }

    def compute_loss(self, parameters, features, labels):
        _, logits = _compute_layers(parameters, features)
        logits -= logits.max(axis=1, keepdims=True)
        return float((np.log(np.exp(logits).sum(axis=1)) - logits[np.arange(len(labels)), labels]).mean())

    def compute_errors(self, stacked):
        _, logits = _compute_layers(stacked, self._test_features)
        return np.average(logits.argmax(axis=2) != self._test_labels, 1, self._test_weights)


def _compute_layers(parameters, features):
    hidden = np.maximum(features @ parameters["hidden_kernel"] + parameters["hidden_bias"], 0)
    return hidden, hidden @ parameters["output_kernel"] + parameters["output_bias"]
