"""Small least-squares fleets with full-batch training, in which one pass nearly converges."""

import numpy as np

from fedkin.simulation.evaluation.task import Fleet

NOISE_DEVIATION = 0.5


class LeastSquaresTask:
    def __init__(self, truths, row_count, step_count, generator):
        self.client_count, dimension = truths.shape
        self.initial_parameters = {"weights": np.zeros(dimension, np.float32)}
        self._truths = truths
        self._step_count = step_count
        features = generator.normal(size=(self.client_count, row_count, dimension))
        targets = np.einsum("crd,cd->cr", features, truths)
        targets += NOISE_DEVIATION * generator.normal(size=targets.shape)
        self._hessians = np.einsum("crd,cre->cde", features, features) / row_count
        self._moments = np.einsum("crd,cr->cd", features, targets) / row_count

    def train(self, client_indexes, stacked, round_index):
        weights = stacked["weights"].astype(np.float64)
        for _ in range(self._step_count):
            products = np.einsum("cde,ce->cd", self._hessians[client_indexes], weights)
            weights -= 0.1 * (products - self._moments[client_indexes])
        return {"weights": weights.astype(np.float32)}

    def compute_errors(self, stacked):
        return np.sqrt(np.square(stacked["weights"] - self._truths).sum(axis=1) + NOISE_DEVIATION**2)


def create_least_squares_fleet(name, seed):
    generator = np.random.default_rng(seed)
    subgroups = {}
    if name == "tiny-ring":
        angles = generator.uniform(0, 2 * np.pi, 100)
        truths = np.stack([np.cos(angles), np.sin(angles)], axis=1) @ generator.normal(0, 0.5, (2, 10))
    else:
        types = np.repeat(np.arange(6), (20, 10, 6, 3, 1, 1))
        truths = generator.normal(0, 1.5 / np.sqrt(12), (6, 12))[types]
        subgroups["unique"] = np.flatnonzero(types >= 4)
    task = LeastSquaresTask(truths, 15 if name == "tiny-ring" else 20, 20, generator)
    return Fleet(task, seed, subgroups=subgroups, get_true_positions=lambda _: truths.astype(np.float32))
