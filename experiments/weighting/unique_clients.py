"""Fleets in which no two clients are alike, or only some, with random sizes and training loops."""

import functools
from unittest import mock

import numpy as np

from experiments.weighting.random_sales import TRAININGS
from fedkin.simulation.evaluation.fleets import FLEETS, FleetDefinition, _create_types, create_fleet
from fedkin.simulation.evaluation.task import Fleet
from tests.attention.classification import Optimizer, create_permuted_labels_task
from tests.attention.regression import RegressionTask, draw_coefficients

UNIQUE_FAMILIES = ("independent", "related", "stores", "labels")
"""Regressions that share nothing, or 30 to 70% of their variance; synthetic sales; permuted labels."""


def create_unique_fleet(name, seed):
    """`name` is FAMILY-NUMBER. The numbers below 1,000 were used to develop the rule."""
    family, number = name.split("-")
    design, generator = np.random.default_rng([13, int(number)]), np.random.default_rng([seed, int(number)])

    def choose(*values):
        return values[design.integers(len(values))]

    client_count = choose(2, 3, 5, 12, 30)
    if family == "stores":
        create_layout = functools.partial(_create_types, sizes=[1] * client_count, contrast=choose(1, 1, 2))
        definition = FleetDefinition(create_layout, choose(*TRAININGS), choose(600, 2000))
        with mock.patch.dict(FLEETS, {name: definition}):
            return create_fleet(name, seed)
    optimizer = choose(
        Optimizer(0.1, 5),
        Optimizer(0.02, 4),
        Optimizer(0.05, 8, 32),
        Optimizer(0.01, 8, 16),
        Optimizer(0.003, 10, 32, is_adam=True),
    )
    if family == "labels":
        optimizer = optimizer._replace(learning_rate=5 * optimizer.learning_rate)
        task = create_permuted_labels_task(client_count, optimizer, 10_000 * seed + int(number))
    else:
        feature_count = choose(30, 100, 300)
        shared_fraction = choose(0.3, 0.5, 0.7) if family == "related" else 0
        coefficients = draw_coefficients(generator, np.arange(client_count), feature_count, shared_fraction)
        task = RegressionTask(coefficients, 5 * feature_count, choose(0.1, 0.3), optimizer, seed)
    return Fleet(task, seed, 60)
