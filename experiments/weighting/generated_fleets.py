"""Draws fleets: a family says how the clients are related, and everything else is drawn independently."""

import numpy as np

from experiments.weighting.row_tasks import CLASS_COUNT, LinearTask, NetworkTask, Window
from fedkin.simulation.evaluation.task import Fleet
from tests.attention.classification import Optimizer
from tests.attention.regression import draw_coefficients

REGRESSION_FAMILIES = (
    "alike",
    "groups",
    "mixed",
    "independent",
    "related",
    "few_noisy",
    "few_distinct",
    "become_alike",
    "become_distinct",
)
CLASSIFIER_FAMILIES = (
    "alike_labels",
    "pretrained_labels",
    "skewed_labels",
    "conflicting_labels",
    "unique_labels",
)
FAMILIES = (*REGRESSION_FAMILIES, *CLASSIFIER_FAMILIES)


class Design(dict):
    """The values that were drawn for a fleet, by name."""

    def __init__(self, generator):
        self.generator = generator

    def choose_value(self, name, *values):
        self[name] = values[self.generator.integers(len(values))]
        return self[name]


def create_generated_fleet(family, number):
    """Return the fleet and the values that were drawn for it."""
    design = Design(generator := np.random.default_rng([FAMILIES.index(family), number]))
    round_count = design.choose_value("rounds", *range(10, 61))
    groups = _draw_groups(family, design)
    if family in REGRESSION_FAMILIES:
        task = _create_regression(family, groups, design)
    else:
        task = _create_classifier(family, groups, design, number)
    if relative_noise := design.choose_value("upload_noise", *[0] * 8, 0.1, 0.3):
        task.upload_noise_deviation = relative_noise * _measure_first_update(task)
    task.warm_up_round_count = design.choose_value("warm_up", *[1] * 9, 15)
    late_count = int(design.choose_value("late_share", 0, 0, 0.3) * len(groups))
    offline_rounds = {
        client: range(generator.integers(round_count // 6, round_count * 2 // 3))
        for client in generator.permutation(len(groups))[:late_count].tolist()
    }
    return Fleet(task, number, round_count, offline_rounds=offline_rounds), dict(design)


def _draw_groups(family, design):
    """Return each client's group. The clients of a group have the same distribution in the end."""
    choose_value = design.choose_value
    if family in ("groups", "mixed", "conflicting_labels"):
        groups = np.arange(choose_value("groups", 2, 3, 6)).repeat(choose_value("group_size", 2, 2, 3, 5, 8))
        unique_count = choose_value("unique_count", 1, 4, 12) if family == "mixed" else 0
        return np.append(groups, groups[-1] + 1 + np.arange(unique_count))
    if family == "few_noisy":
        return np.arange(choose_value("groups", 1, 1, 6)).repeat(choose_value("group_size", 2, 3, 5))
    client_count = choose_value("clients", *((2, 3, 5) if family == "few_distinct" else (3, 5, 12, 20, 40)))
    return np.arange(client_count) * ("alike" not in family and family != "pretrained_labels")


def _draw_windows(client_count, row_count, design):
    ranks = design.generator.permutation(client_count)
    factors = {
        "equal": np.ones(client_count),
        "spread": np.exp(design.generator.normal(0, 1, client_count)).clip(0.1, 4),
        "few_small": np.where(ranks < 0.2 * client_count, 0.05, 2),
        "few_large": np.where(ranks < 0.1 * client_count, 6, 0.1),
    }[design.choose_value("sizes", "equal", "equal", "equal", "spread", "few_small", "few_large")]
    row_counts = np.maximum(8, row_count * factors).astype(int).tolist()
    kind = design.choose_value("window", "fixed", "fixed", "sliding", "growing")
    if kind == "fixed":
        return list(map(Window, row_counts))
    if kind == "growing":
        return [Window(-(-count // 4), -(-count // 25)) for count in row_counts]
    window_share, new_share = design.choose_value("shares", (1, 0.05), (0.5, 0.25), (0.1, 1), (0.5, 1))
    sizes = [max(4, int(window_share * count)) for count in row_counts]
    return [Window(size, max(1, int(new_share * size)), is_sliding=True) for size in sizes]


def _create_regression(family, groups, design):
    choose_value, generator = design.choose_value, design.generator
    feature_count = choose_value("features", 30, 100, 100, 200)
    row_count = int(feature_count * choose_value("rows_per_feature", 0.25, 1, 2, 5, 5))
    windows = _draw_windows(len(groups), row_count, design)
    shared_fractions = {"independent": [0], "related": [0.08, 0.3, 0.7, 0.9]}.get(family, [0, 0.5])
    shared_fraction = choose_value("shared", *shared_fractions)
    noise_deviations = {"few_noisy": [2, 3, 5], "few_distinct": [0.1, 0.3, 1]}.get(family, [0.1, 0.3, 1, 3])
    noise_deviation = choose_value("noise", *noise_deviations)
    coefficients = first_coefficients = draw_coefficients(generator, groups, feature_count, shared_fraction)
    change_round = 0
    if family.startswith("become"):
        first_groups = np.arange(len(groups)) * (family == "become_alike")
        first_coefficients = draw_coefficients(generator, first_groups, feature_count, shared_fraction)
        change_round = int(choose_value("change_share", 0.1, 0.25, 0.5) * design["rounds"])
    indexes = np.arange(feature_count)
    covariance = {
        "identity": np.eye(feature_count),
        "correlated": 0.7 ** np.abs(indexes[:, None] - indexes),
        "unscaled": np.diag(np.geomspace(1, 0.03, feature_count)),
    }[choose_value("covariance", "identity", "identity", "identity", "correlated", "unscaled")]
    factor, tables = np.float32(np.linalg.cholesky(covariance).T), []
    for window, *versions in zip(windows, first_coefficients, coefficients, strict=True):
        shape = window.get_range(design["rounds"]).stop, feature_count
        features = generator.standard_normal(shape, np.float32)
        if design["covariance"] != "identity":
            features = features @ factor
        noise = generator.normal(0, noise_deviation, len(features))
        tables.append((features, *(np.float32(features @ np.float32(each) + noise) for each in versions)))
    # All clients have one learning rate, at which the smallest of them is still stable.
    smallest_count = min(window.row_count for window in windows)
    stable_rate = min(
        0.5 / (1 + np.sqrt(feature_count / row_count)) ** 2,
        1.2 / (1 + np.sqrt(feature_count / smallest_count)) ** 2,
    ) / (2.4 if design["covariance"] == "correlated" else 1)
    optimizers = {
        "full": Optimizer(stable_rate, 5),
        "slow": Optimizer(stable_rate / 5, 4),
        "sgd": Optimizer(min(stable_rate, 8 / feature_count) / 2, 8, 32),
        "adam": Optimizer(0.05 / np.sqrt(feature_count), 10, 32, is_adam=True),
    }
    optimizer = optimizers[choose_value("optimizer", *optimizers)]
    task = LinearTask(coefficients, covariance, noise_deviation, tables, windows, optimizer, change_round)
    initial = choose_value("initial", "zeros", "zeros", "random", "pretrained")
    if initial == "random":
        task.initial_parameters["weights"] += generator.normal(0, 0.2 / feature_count**0.5, feature_count)
    elif initial == "pretrained" and family != "independent":
        task.initial_parameters["weights"] += 0.8 * first_coefficients.mean(axis=0)
    return task


def _create_classifier(family, groups, design, seed):
    choose_value, generator = design.choose_value, design.generator
    centers, deviation = generator.standard_normal((CLASS_COUNT, 32)), choose_value("noise", 1.5, 2, 2.5)
    label_maps = np.tile(np.arange(CLASS_COUNT), (groups[-1] + 1, 1))
    class_shares = np.full(label_maps.shape, 1 / CLASS_COUNT)
    if family == "skewed_labels":
        concentration = choose_value("concentration", 0.2, 0.5, 2)
        class_shares = generator.dirichlet(np.full(CLASS_COUNT, concentration), len(label_maps))
    elif len(label_maps) > 1:
        rotated_count = choose_value("rotated", 4, 10)
        for label_map in label_maps[1:]:
            rotated = generator.permutation(CLASS_COUNT)[:rotated_count]
            label_map[rotated] = np.roll(rotated, 1)

    def draw_features(classes):
        return np.float32(0.3 * (centers[classes] + generator.normal(0, deviation, (len(classes), 32))))

    def draw_table(group, row_count):
        classes = generator.choice(CLASS_COUNT, row_count, p=class_shares[group])
        return draw_features(classes), *[label_maps[group, classes]] * 2

    optimizers = {
        "full": Optimizer(0.5, 5),
        "slow": Optimizer(0.1, 5),
        "sgd": Optimizer(0.1, 8, 16),
        "adam": Optimizer(0.01, 5, 32, is_adam=True),
    }
    windows = _draw_windows(len(groups), choose_value("rows", 30, 120, 300), design)
    row_counts = [window.get_range(design["rounds"]).stop for window in windows]
    tables = list(map(draw_table, groups, row_counts))
    classes = np.arange(2000) % CLASS_COUNT
    network = (
        draw_features(classes),
        label_maps[groups][:, classes],
        class_shares[groups][:, classes],
        16,
        seed,
    )
    task = NetworkTask(*network, tables, windows, optimizers[choose_value("optimizer", *optimizers)])
    if family == "pretrained_labels":
        optimizer = Optimizer(0.5, choose_value("pretraining_steps", 30, 300))
        dataset = NetworkTask(*network, [draw_table(0, 500)], [Window(500)], optimizer).get_dataset(0, 0, 0)
        task.initial_parameters = dataset.train(task.initial_parameters, np.arange(500))
    return task


def _measure_first_update(task):
    """Return the root mean square of client 0's first update."""
    stacked = {name: values[None] for name, values in task.initial_parameters.items()}
    trained = task.train([0], stacked, 0)
    update = np.concatenate([(trained[name] - values).ravel() for name, values in stacked.items()])
    return float(np.sqrt(np.square(update).mean()))
