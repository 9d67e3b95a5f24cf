"""Fleets with a quadratic loss and random sizes, group distances, training rates and gradient noise.

Unlike the synthetic sales fleets, half of them train without any gradient noise.
"""

import numpy as np

from fedkin.simulation.evaluation.task import Fleet


class QuadraticTask:
    """A client's optimum is its group's center plus fixed noise of variance 1."""

    def __init__(
        self, client_count, group_count, rate, separation, dimension, gradient_noise, anisotropy, seed
    ):
        generator = np.random.default_rng(seed)
        shape = (client_count, dimension)
        self.client_count = client_count
        self.initial_parameters = {"weights": np.zeros(dimension, np.float32)}
        self._truths = (
            1
            + separation
            * generator.standard_normal((group_count, dimension))[np.arange(client_count) % group_count]
        )
        self._optima = self._truths + generator.standard_normal(shape)
        log_factors = generator.standard_normal(dimension) + 0.5 * generator.standard_normal(shape)
        self._rates = np.minimum(1, rate * np.exp(anisotropy * log_factors))
        self._gradient_noise, self._seed = gradient_noise, seed

    def train(self, client_indexes, stacked, round_index):
        weights = stacked["weights"]
        noise = np.random.default_rng([self._seed, round_index]).standard_normal(weights.shape)
        step = self._rates[client_indexes] * (
            self._optima[client_indexes] - weights + self._gradient_noise * noise
        )
        return {"weights": (weights + step).astype(np.float32)}

    def compute_errors(self, stacked):
        return np.sqrt(0.5 + np.average(np.square(stacked["weights"] - self._truths), 1, self._rates))


def create_quadratic_fleet(name, seed):
    """`name` is quadratic-NUMBER. The numbers below 200 were used to develop the rule."""
    generator = np.random.default_rng([7, int(name.removeprefix("quadratic-"))])
    client_count = int(generator.choice([8, 12, 24, 60, 120]))
    group_count = int(generator.choice([1, 2, 3, 4, client_count // 4]))
    rate = generator.choice([0.04, 0.08, 0.15, 0.3, 0.7])
    others = [
        generator.choice(values)
        for values in ([0.15, 0.3, 0.5, 1, 2], [30, 100, 400, 2000], [0, 0, 0.3, 1], [0, 1])
    ]
    return Fleet(QuadraticTask(client_count, group_count, rate, *others, seed), seed, int(3 / rate + 35))
