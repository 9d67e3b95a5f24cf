"""Alike clients with little data are not isolated, although each shares little with its neighbors."""

import numpy as np
import pytest

from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.task import Fleet
from tests.attention.classification import CLASS_COUNT, ClassificationTask, Optimizer
from tests.attention.fleet import AttentionDriver
from tests.attention.regression import ChangingTask, RegressionTask, draw_coefficients
from tests.attention.test_kinship import compute_error_ratios, create_task


def create_alike_task(client_count, row_count, feature_count, noise_deviation, seed, group_count=1):
    groups = np.arange(client_count) % group_count
    coefficients = draw_coefficients(np.random.default_rng(seed), groups, feature_count)
    learning_rate = 0.5 / (1 + np.sqrt(feature_count / row_count)) ** 2
    return RegressionTask(coefficients, row_count, noise_deviation, Optimizer(learning_rate, 5), seed)


@pytest.mark.parametrize(
    ("shape", "group_count", "max_ratio"),
    [
        ((60, 20, 500, 0.1), 1, 0.6),
        ((12, 25, 400, 0.1), 1, 0.75),
        ((60, 100, 100, 3), 1, 0.6),
        ((60, 50, 500, 0.3), 2, 0.55),
        ((400, 50, 50, 3), 1, 0.6),
        ((3, 1200, 300, 3), 1, 0.95),
    ],
)
def test_alike_regressions_with_little_data_pool(shape, group_count, max_ratio):
    for seed in range(2):
        task = create_alike_task(*shape, seed, group_count)
        assert compute_error_ratios(task, seed).mean() < max_ratio


def test_alike_classifiers_with_little_data_pool():
    generator = np.random.default_rng(0)
    centers = 0.2 * generator.standard_normal((CLASS_COUNT, 200))

    def draw_rows(*shape):
        labels = generator.integers(CLASS_COUNT, size=shape)
        return np.float32(centers[labels] + generator.standard_normal((*shape, 200))), labels

    task = ClassificationTask(draw_rows(60, 20), draw_rows(300), Optimizer(0.05, 10, 16), 0)
    assert compute_error_ratios(task, 0, 50).mean() < 0.5


@pytest.mark.parametrize(("client_count", "noise_deviation"), [(4, 0.5), (40, 0.5), (40, 1.5)])
def test_alike_clients_with_optimal_initial_parameters_pool(client_count, noise_deviation):
    task = create_alike_task(client_count, 100, 100, noise_deviation, 0)
    task.initial_parameters = {
        "weights": np.float32(draw_coefficients(np.random.default_rng(0), [0], 100)[0])
    }
    assert compute_error_ratios(task, 0).mean() < 0.8


def test_cancelling_random_initial_parameters_is_no_consensus():
    task = create_task(range(40), "full batch", 0)
    task.initial_parameters = {"weights": np.float32(np.random.default_rng(1).normal(0, 0.02, 100))}
    assert compute_error_ratios(task, 0).mean() < 1.1


def count_isolated_clients(aggregator):
    return np.count_nonzero(aggregator.attention.table.arrays.rows["trajectory"]["isolation_count"])


def test_isolation_of_the_first_clients_ends_when_the_fleet_joins():
    offline_rounds = dict.fromkeys(range(3, 40), range(20))
    aggregator = ServerAggregator(Fleet(create_alike_task(40, 100, 100, 3, 0), offline_rounds=offline_rounds))
    for round_index in range(30):
        if round_index == 20:
            assert count_isolated_clients(aggregator) > 0
        aggregator.run_round(round_index)
    assert count_isolated_clients(aggregator) == 0


@pytest.mark.parametrize(
    "shape", [(40, 25, 400, 0.1), (40, 100, 100, 3), (60, 200, 50, 6), (20, 100, 100, 3)]
)
@pytest.mark.parametrize("upgrade_round", [5, 40])
def test_alike_clients_of_an_earlier_release_are_not_isolated(shape, upgrade_round):
    aggregator = ServerAggregator(Fleet(create_alike_task(*shape, 0)))
    attention, constants = aggregator.attention, aggregator.attention.constants
    attention.constants = constants._replace(min_kinship=-9.0)
    for round_index in range(upgrade_round + 40):
        if round_index == upgrade_round:
            attention.constants, table = constants, attention.table.arrays
            for client in np.flatnonzero(aggregator.has_upload).tolist():
                profile = b"\2\0" + table.rows[client : client + 1].view(np.uint8).tobytes()[2:2744]
                attention.set_profile(client, profile, int(table.ordinals[client]))
        aggregator.run_round(round_index)
        assert count_isolated_clients(aggregator) == 0


def test_linear_model_that_starts_from_zeros_is_not_limited_like_a_separately_trained_network():
    aggregator = ServerAggregator(Fleet(create_alike_task(40, 100, 100, 3, 0)))
    for round_index in range(10):
        aggregator.run_round(round_index)
    assert not aggregator.attention.table.arrays.rows["traits"]["foreign_share"].any()
    assert np.median([record.weights[0] for record in aggregator.history[-20:]]) < 0.3


@pytest.mark.parametrize(("client_count", "group_count"), [(60, 2), (20, 2), (60, 3), (60, 6)])
def test_groups_whose_mean_is_zero_pool(client_count, group_count):
    centers = draw_coefficients(np.random.default_rng(0), np.arange(group_count), 100)
    centers -= centers.mean(axis=0)
    centers /= np.linalg.norm(centers, axis=1, keepdims=True)
    task = RegressionTask(centers[np.arange(client_count) % group_count], 100, 2, Optimizer(0.125, 5), 0)
    assert compute_error_ratios(task, 0).mean() < 0.8


@pytest.mark.parametrize("fraction", [0.1, 0.3, 0.5, 0.7])
def test_alike_clients_with_partly_trained_initial_parameters_pool(fraction):
    task = create_alike_task(40, 100, 100, 3, 0)
    coefficients = draw_coefficients(np.random.default_rng(0), [0], 100)[0]
    task.initial_parameters = {"weights": np.float32(fraction * coefficients)}
    assert compute_error_ratios(task, 0).mean() < 0.6


def count_isolated_after_untrained_uploads(task, initial, dtype, is_staggered):
    """Each client first uploads `initial` as `dtype`: before its own training if staggered, or before any."""
    driver, generator = AttentionDriver(np.float32(initial)), np.random.default_rng(0)
    models = np.tile(np.float32(initial), (task.client_count, 1))
    uploads = models.astype(dtype).astype(np.float32)
    if not is_staggered:
        driver.sync_all(uploads)
    for pass_index in range(30):
        for client in generator.permutation(task.client_count).tolist():
            if is_staggered and pass_index == 0:
                models[client] = driver.sync_model(client, uploads[client])
            upload = task.train([client], {"weights": models[[client]]}, pass_index)["weights"][0]
            models[client] = driver.sync_model(client, upload)
    return count_isolated_clients(driver)


@pytest.mark.parametrize("is_staggered", [False, True])
@pytest.mark.parametrize(
    ("initial_deviation", "dtype"), [(0, "float32"), (0.01, "float32"), (0.01, "float16")]
)
def test_untrained_first_uploads_isolate_only_distinct_clients(initial_deviation, dtype, is_staggered):
    initial = np.random.default_rng(2).normal(0, initial_deviation, 100)
    alike_task, distinct_task = create_alike_task(40, 100, 100, 3, 0), create_task(range(12), "full batch", 0)
    assert count_isolated_after_untrained_uploads(alike_task, initial, dtype, is_staggered) == 0
    assert count_isolated_after_untrained_uploads(distinct_task, initial, dtype, is_staggered) == 12


def test_very_noisy_alike_clients_with_optimal_initial_parameters_pool():
    task = create_alike_task(40, 100, 100, 5, 0)
    coefficients = draw_coefficients(np.random.default_rng(0), [0], 100)[0]
    task.initial_parameters = {"weights": np.float32(coefficients)}
    assert compute_error_ratios(task, 0).mean() < 0.8


def test_noisy_alike_clients_with_opposite_initial_parameters_pool():
    task = create_alike_task(40, 100, 100, 3, 0)
    coefficients = draw_coefficients(np.random.default_rng(0), [0], 100)[0]
    task.initial_parameters = {"weights": np.float32(-0.3 * coefficients)}
    assert compute_error_ratios(task, 0).mean() < 0.8


def test_distinct_clients_that_cancel_large_random_initial_parameters_do_as_well_as_alone():
    task = create_task(range(40), "full batch", 0)
    task.initial_parameters = {"weights": np.float32(np.random.default_rng(1).normal(0, 0.03, 100))}
    assert compute_error_ratios(task, 0).mean() < 1.1


@pytest.mark.parametrize("fraction", [-0.5, 0.5, 1.0])
def test_retained_length_estimates_the_true_model_along_the_initial_parameters(fraction):
    task = create_alike_task(40, 400, 100, 3, 0)
    truth = draw_coefficients(np.random.default_rng(0), [0], 100)[0]
    task.initial_parameters = {"weights": np.float32(fraction * truth)}
    aggregator = ServerAggregator(Fleet(task))
    for round_index in range(30):
        aggregator.run_round(round_index)
    lengths = aggregator.attention.table.arrays.rows["training"]["retained_length"][:40]
    assert lengths.mean() == pytest.approx(np.sign(fraction) * np.linalg.norm(truth), rel=0.25)


@pytest.mark.parametrize(("row_count", "group_count"), [(5, 1), (200, 30)])
def test_alike_clients_pool_although_their_first_data_was_small_or_distinct(row_count, group_count):
    for seed in range(3):
        first = create_alike_task(30, row_count, 100, 3, seed, group_count)
        task = ChangingTask(first, create_alike_task(30, 100, 100, 3, seed), 5)
        assert compute_error_ratios(task, seed).mean() < 0.65


def test_alike_clients_with_few_rows_and_random_initial_parameters_are_not_isolated():
    for seed in range(8):
        task = create_alike_task(12, 20, 100, 1, seed)
        task.initial_parameters = {
            "weights": np.float32(np.random.default_rng(seed + 50).normal(0, 0.1, 100))
        }
        aggregator = ServerAggregator(Fleet(task, seed))
        for round_index in range(50):
            aggregator.run_round(round_index)
        assert count_isolated_clients(aggregator) < 6


def test_noisy_clients_that_become_alike_pool():
    task = ChangingTask(create_alike_task(30, 100, 100, 3, 0, 30), create_alike_task(30, 100, 100, 3, 0), 5)
    assert compute_error_ratios(task, 0).mean() < 0.65


@pytest.mark.parametrize("seed", range(4))
def test_remainder_of_blends_does_not_end_the_isolation_of_distinct_clients_with_few_rows(seed):
    aggregator = ServerAggregator(Fleet(create_task(range(12), "full batch", seed, row_count=50), seed))
    for round_index in range(60):
        aggregator.run_round(round_index)
    assert count_isolated_clients(aggregator) == 12
