"""Clients without an alike peer do as well as alone, and those with one find it."""

import numpy as np
import pytest

from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.baselines import LocalOnly
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.task import Fleet
from tests.attention.classification import Optimizer
from tests.attention.fleet import AttentionDriver
from tests.attention.regression import RegressionTask, draw_coefficients

OPTIMIZERS = {
    "full batch": Optimizer(0.1, 5),
    "slow": Optimizer(0.03, 4),
    "sgd": Optimizer(0.03, 8, 32),
    "adam": Optimizer(0.005, 10, 32, is_adam=True),
}


def compute_error_ratios(task, seed, round_count=60, settings=None, **arguments):
    """Return each client's error with the server's rule over its error alone."""
    fleet = Fleet(task, seed, round_count, **arguments)
    local_errors = run_rounds(LocalOnly(fleet, np.inf)).client_errors
    return run_rounds(ServerAggregator(fleet, settings)).client_errors / local_errors


def create_task(groups, optimizer, seed, row_count=500, noise_deviation=0.2, shared_fraction=0.0):
    coefficients = draw_coefficients(np.random.default_rng(seed), np.array(groups), 100, shared_fraction)
    return RegressionTask(coefficients, row_count, noise_deviation, OPTIMIZERS[optimizer], seed)


@pytest.mark.parametrize("optimizer", OPTIMIZERS)
@pytest.mark.parametrize(("client_count", "seed_count"), [(2, 6), (3, 6), (12, 3), (40, 1)])
def test_distinct_clients_do_as_well_as_alone(client_count, seed_count, optimizer):
    for seed in range(seed_count):
        assert compute_error_ratios(create_task(range(client_count), optimizer, seed), seed).mean() < 1.1


def test_clients_with_opposite_coefficients_do_as_well_as_alone():
    coefficients = draw_coefficients(np.random.default_rng(0), [0, 0], 300) * [[1], [-1]]
    task = RegressionTask(coefficients, 2000, 0.1, OPTIMIZERS["full batch"], 0)
    assert compute_error_ratios(task, 0).max() < 1.01


@pytest.mark.parametrize(
    ("distinct_count", "group_sizes"), [(9, [3]), (6, [2, 2, 5]), (2, [10]), (220, [80])]
)
def test_distinct_clients_stay_apart_while_alike_ones_pool(distinct_count, group_sizes):
    groups = np.repeat(np.arange(len(group_sizes) + distinct_count), group_sizes + [1] * distinct_count)
    ratios = compute_error_ratios(create_task(groups, "full batch", 0, row_count=300), 0)
    assert ratios[-distinct_count:].mean() < 1.1 and ratios[:-distinct_count].max() < 0.97


def run_upgraded_fleet(client_count, rate):
    """Run 40 passes without isolation, cut the profiles to version 2, and yield the models of 60 more."""
    generator, driver = np.random.default_rng(0), AttentionDriver(np.full(300, 1e-3))
    optima, constants = generator.standard_normal((client_count, 300)), driver.attention.constants
    driver.attention.constants = constants._replace(min_kinship=-9.0)
    models = np.zeros(optima.shape)
    for pass_index in range(100):
        if pass_index == 40:
            assert np.square(models - optima).mean() > 0.1
            driver.attention.constants = constants
            for client, (profile, ordinal) in driver.profiles.items():
                driver.attention.set_profile(client, b"\2\0" + profile[2:2744], ordinal)
        for client in generator.permutation(client_count).tolist():
            upload = models[client] + rate * (
                optima[client] - models[client] + 0.1 * generator.standard_normal(300)
            )
            models[client] = driver.sync_model(client, upload)
        if pass_index >= 40:
            yield models.copy(), optima


def compute_error_after_upgrade(client_count, rate):
    *_, (models, optima) = run_upgraded_fleet(client_count, rate)
    return np.square(models - optima).mean()


@pytest.mark.parametrize(("client_count", "rate"), [(2, 0.4), (12, 0.1), (12, 0.4)])
def test_fleet_that_an_earlier_release_has_averaged_separates(client_count, rate):
    assert compute_error_after_upgrade(client_count, rate) < 0.01


def test_slow_pair_that_an_earlier_release_has_averaged_separates():
    assert compute_error_after_upgrade(2, 0.03) < 0.1


def test_isolated_client_pools_with_an_alike_one_that_joins_later():
    task = create_task([0, 1, 2, 3, 0], "full batch", 0, row_count=200, noise_deviation=0.3)
    ratios = compute_error_ratios(task, 0, 120, offline_rounds={4: range(60)})
    assert ratios[[0, 4]].max() < 0.95 and ratios[1:4].max() < 1.1


@pytest.mark.parametrize(("learning_rate", "max_ratio"), [(0.01, 0.3), (0.002, 0.6)])
def test_client_that_joins_a_trained_fleet_catches_up(learning_rate, max_ratio):
    coefficients = draw_coefficients(np.random.default_rng(0), [0] * 9, 300)
    task = RegressionTask(coefficients, 3000, 0.1, Optimizer(learning_rate, 4, 16), 0)
    join_round = int(1.5 / learning_rate)
    arguments = {"offline_rounds": {0: range(join_round)}, "online_probability": 1.0}
    assert compute_error_ratios(task, 0, join_round + 20, **arguments)[0] < max_ratio


def test_clients_whose_uploads_are_new_noise_in_each_pass_are_not_isolated():
    generator = np.random.default_rng(0)
    for dimension in (4, 30, 2000):
        driver = AttentionDriver(np.zeros(dimension))
        for _ in range(30):
            driver.sync_all(generator.standard_normal((6, dimension)))
            assert not driver.attention.table.arrays.rows["trajectory"]["isolation_count"].any()


def test_no_weight_is_below_a_thousandth():
    """The limit for separately trained networks lowers all weights after they are chosen."""
    generator = np.random.default_rng(0)
    driver, uploads = AttentionDriver(generator.standard_normal(2000)), generator.standard_normal((40, 2000))
    for _ in range(3):
        weights = driver.sync_all(uploads)
        assert weights[weights > 0].min() > 0.000999999
