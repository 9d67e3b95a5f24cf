"""Compares the default rule with training alone and with another version of it, on generated fleets.

    PYTHONPATH=OTHER_CHECKOUT/src python -m experiments.weighting.regret --output other.json
    python -m experiments.weighting.regret --output current.json --baseline other.json

The numbers below 1,000, and from 3,000 to 4,999, were used to develop the rule.
"""

import argparse
import dataclasses
import functools
import json
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np

from experiments.weighting.random_sales import TRAININGS
from experiments.weighting.unique_clients import create_unique_fleet
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.baselines import LocalOnly
from fedkin.simulation.evaluation.fleets import (
    FLEETS,
    FleetDefinition,
    _create_types,
    _draw_patterns,
    create_fleet,
)
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.synthetic_task import SyntheticTask
from fedkin.simulation.evaluation.task import Fleet
from tests.attention.classification import CLASS_COUNT, ClassificationTask, Optimizer
from tests.attention.regression import ChangingTask, RegressionTask, draw_coefficients

REGRESSION_FAMILIES = ("alike", "groups", "mixed", "independent", "related")
CLASSIFIER_FAMILIES = ("alike_labels", "conflicting_labels", "unique_labels")
FAMILIES = (
    *REGRESSION_FAMILIES,
    *CLASSIFIER_FAMILIES,
    "stores",
    "alike_stores",
    "pretrained_labels",
    "unrelated_stores",
    "warm_up",
    "few_noisy",
    "few_distinct",
    "become_alike",
    "become_distinct",
    "few_unscaled",
)


class WarmUpTask:
    """Scales the updates of `task` up over the first 15 rounds, like a learning rate schedule."""

    def __init__(self, task):
        self._task, self.client_count = task, task.client_count
        self.initial_parameters, self.compute_errors = task.initial_parameters, task.compute_errors

    def train(self, client_indexes, stacked, round_index):
        trained, factor = (
            self._task.train(client_indexes, stacked, round_index),
            min(1, (round_index + 1) / 15),
        )
        return {name: values + factor * (trained[name] - values) for name, values in stacked.items()}


def create_generated_fleet(family, number):
    """Return the fleet and the values that were drawn for it."""
    if family == "stores":
        return create_unique_fleet(f"stores-{number}", number), {}
    generator, design = np.random.default_rng([FAMILIES.index(family), number]), {}

    def choose(name, *values):
        design[name] = values[generator.integers(len(values))]
        return design[name]

    if family == "alike_stores":
        sizes = [choose("group_size", 2, 3, 5, 12)] * choose("groups", 1, 1, 3)
        training, row_count = TRAININGS[generator.integers(len(TRAININGS))], choose("rows", 60, 150, 400)
        definition = FleetDefinition(functools.partial(_create_types, sizes=sizes), training, row_count)
        with mock.patch.dict(FLEETS, {family: definition}):
            return create_fleet(family, number), design
    if family == "unrelated_stores":
        sizes, row_count = [1] * choose("clients", 2, 3, 5, 12), choose("rows", 600, 2000)
        patterns, training = (
            _draw_patterns(generator, len(sizes)),
            TRAININGS[generator.integers(len(TRAININGS))],
        )
        task = SyntheticTask(training, np.full(len(sizes), row_count), patterns, patterns, 0, number)
        return Fleet(task, number), design | {"training": str(training)}
    if family.startswith(("few", "become")):
        return Fleet(_create_ambiguous_regression(family, choose, number), number, 60), design
    if family == "warm_up":
        base = choose("base", "alike", "alike_labels", "alike_stores", "pretrained_labels")
        fleet, base_design = create_generated_fleet(base, number + 500)
        return dataclasses.replace(fleet, task=WarmUpTask(fleet.task)), design | base_design
    if family in ("groups", "mixed", "conflicting_labels"):
        groups = np.arange(choose("groups", 2, 3, 6)).repeat(choose("group_size", 2, 2, 3, 5, 10))
        if family == "mixed":
            groups = np.append(groups, groups[-1] + 1 + np.arange(choose("unique_count", 1, 4, 20)))
    else:
        is_large = number % 20 == 19 and family in REGRESSION_FAMILIES
        groups = np.arange(choose("clients", *([300] if is_large else [2, 3, 5, 12, 40])))
        groups *= not family.startswith(("alike", "pretrained"))
    create_task = _create_regression if family in REGRESSION_FAMILIES else _create_classifier
    task = create_task(family, groups, generator, choose, number)
    late_clients = generator.permutation(len(groups))[: int(choose("late_share", 0, 0, 0.3) * len(groups))]
    offline_rounds = {client: range(generator.integers(10, 30)) for client in late_clients.tolist()}
    return Fleet(task, number, 60, offline_rounds=offline_rounds), design


def _create_regression(family, groups, generator, choose, seed):
    feature_count = choose("features", 30, 100, 100, 300) if len(groups) < 100 else 100
    row_count = int(feature_count * choose("rows_per_feature", 0.25, 1, 2, 5, 5))
    shared_fractions = {"independent": [0], "related": [0.08, 0.3, 0.7]}.get(family, [0, 0.5])
    coefficients = draw_coefficients(generator, groups, feature_count, choose("shared", *shared_fractions))
    noise_deviation = choose("noise", 0.1, 0.3, 1, 3)
    task = _create_regression_task(coefficients, row_count, noise_deviation, choose, seed)
    initial = choose("initial", "zeros", "zeros", "random", "pretrained")
    if initial == "random":
        task.initial_parameters["weights"] += generator.normal(0, 0.2 / feature_count**0.5, feature_count)
    elif initial == "pretrained" and family != "independent":
        task.initial_parameters["weights"] += coefficients.mean(axis=0)
    return task


def _create_ambiguous_regression(family, choose, seed):
    """Few clients that are alike and noisy or distinct, or a fleet that changes between those kinds."""
    feature_count = choose("features", 30, 100, 300)
    row_count = int(feature_count * choose("rows_per_feature", 0.5, 1, 2, 5))
    if family.startswith("few"):
        groups = np.arange(choose("groups", 1, 1, 6)).repeat(choose("group_size", 2, 3, 5))
        noise_deviation = choose("noise", *([2, 3, 5] if family == "few_noisy" else [0.1, 0.3, 1]))
    else:
        groups, noise_deviation = np.zeros(choose("clients", 5, 12, 30), int), choose("noise", 0.3, 1, 3)
    choose_once = functools.cache(choose)
    alike, distinct = (
        _create_regression_task(
            draw_coefficients(np.random.default_rng([seed, index]), each, feature_count),
            row_count,
            noise_deviation,
            choose_once,
            seed,
            is_unscaled=family == "few_unscaled",
        )
        for index, each in enumerate([groups, np.arange(len(groups))])
    )
    if family.startswith("few"):
        return alike if family == "few_noisy" else distinct
    tasks = (distinct, alike) if family == "become_alike" else (alike, distinct)
    return ChangingTask(*tasks, choose("change_round", 5, 15, 30))


def _create_regression_task(coefficients, row_count, noise_deviation, choose, seed, is_unscaled=False):
    feature_count = coefficients.shape[1]
    correlation, indexes = choose("correlation", 0, 0, 0.7), np.arange(feature_count)
    covariance = correlation ** np.abs(indexes[:, None] - indexes) if correlation else None
    if is_unscaled:
        covariance = np.diag(np.geomspace(1, choose("min_variance", 0.1, 0.01), feature_count))
    stable_rate = 0.5 / (1 + np.sqrt(feature_count / row_count)) ** 2 / (1 + 2 * correlation)
    minibatch_rate = min(stable_rate, 8 / feature_count) / 2
    optimizers = {
        "full": Optimizer(stable_rate, 5),
        "slow": Optimizer(stable_rate / 5, 4),
        "sgd": Optimizer(minibatch_rate, 8, 32),
        "adam": Optimizer(0.05 / np.sqrt(feature_count), 10, 32, is_adam=True),
    }
    optimizer = optimizers[choose("optimizer", *optimizers)]
    return RegressionTask(coefficients, row_count, noise_deviation, optimizer, seed, covariance)


def _create_classifier(family, groups, generator, choose, seed):
    centers = generator.standard_normal((CLASS_COUNT, 32))
    label_maps, rotated_count = np.tile(np.arange(CLASS_COUNT), (groups[-1] + 1, 1)), choose("rotated", 4, 10)
    for label_map in label_maps[1:]:
        rotated = generator.permutation(CLASS_COUNT)[:rotated_count]
        label_map[rotated] = np.roll(rotated, 1)
    deviation = choose("noise", 1.2, 1.5, 2)

    def draw_rows(*shape):
        classes = generator.integers(CLASS_COUNT, size=shape)
        features = np.float32(0.3 * (centers[classes] + deviation * generator.standard_normal((*shape, 32))))
        return features, label_maps[groups[:, None], classes]

    optimizers = {
        "full": Optimizer(0.5, 5),
        "slow": Optimizer(0.1, 5),
        "sgd": Optimizer(0.1, 8, 16),
        "adam": Optimizer(0.005, 10, 32, is_adam=True),
    }
    rows = draw_rows(len(groups), choose("rows", 30, 120, 300)), draw_rows(1000)
    task = ClassificationTask(*rows, optimizers[choose("optimizer", *optimizers)], seed, hidden_size=16)
    if family == "pretrained_labels":
        features, labels = draw_rows(len(groups), 2000)
        optimizer = Optimizer(0.5, choose("pretraining_steps", 30, 300))
        pretraining = ClassificationTask((features[:1], labels[:1]), rows[1], optimizer, seed, hidden_size=16)
        stacked = {name: values[None] for name, values in task.initial_parameters.items()}
        task.initial_parameters = {
            name: np.float32(values[0])
            for name, values in pretraining.train(np.arange(1), stacked, 0).items()
        }
    return task


def measure_fleet(key):
    fleet, design = create_generated_fleet(*key)
    errors = {"alone": run_rounds(LocalOnly(fleet, np.inf)).error}
    errors["rule"] = run_rounds(ServerAggregator(fleet)).error
    return {"family": key[0], "number": key[1], "design": design, **errors}


def print_regrets(results, baseline_results):
    """The regret is the error over the lower of those alone and with the baseline."""
    print("family, mean regret, largest regret, count above 1.1 of alone, count above 1.1 of the baseline")
    for family in FAMILIES:
        pairs = zip(results, baseline_results, strict=True)
        rows = [(own["rule"], own["alone"], other["rule"]) for own, other in pairs if own["family"] == family]
        errors, alone, baseline = np.array(rows).T
        regrets = errors / np.minimum(alone, baseline)
        counts = np.count_nonzero(errors > 1.1 * alone), np.count_nonzero(errors > 1.1 * baseline)
        print(f"{family:20} {np.exp(np.log(regrets).mean()):.3f} {regrets.max():5.1f}", *counts)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=1000)
    parser.add_argument("--count", type=int, default=40)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--baseline", type=Path, help="the output of a run with the same --first and --count")
    arguments = parser.parse_args()
    numbers = range(arguments.first, arguments.first + arguments.count)
    with ProcessPoolExecutor(4) as executor:
        results = list(executor.map(measure_fleet, [(family, n) for n in numbers for family in FAMILIES]))
    arguments.output.write_text(json.dumps(results))
    print_regrets(results, json.loads(arguments.baseline.read_text()) if arguments.baseline else results)


if __name__ == "__main__":
    main()
