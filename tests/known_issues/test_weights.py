"""Uploads that are still blended although they should not be."""

import numpy as np
import pytest

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.model import forecast_demand
from fedkin.forecast.pooling.tables import STORE_SEASON_NAME
from tests.attention import test_weights
from tests.attention.classification import (
    Optimizer,
    create_permuted_labels_task,
)
from tests.attention.fleet import AttentionDriver, draw_groups
from tests.attention.regression import ChangingTask, RegressionTask, draw_coefficients
from tests.attention.test_consensus import create_alike_task
from tests.attention.test_kinship import compute_error_after_upgrade, compute_error_ratios, create_task
from tests.attention.test_tensors import TensorDriver, create_model_with_vectors
from tests.forecast.test_pooling import blend_tables, create_history, write_tables


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("the differences look like the noise of few rows")
def test_distinct_clients_that_share_most_of_their_model_do_as_well_as_alone():
    task = create_task(range(12), "full batch", 0, shared_fraction=0.7)
    assert compute_error_ratios(task, 0).mean() < 1.1


@expect_failure("any significant common part counts as consensus")
def test_many_distinct_clients_with_one_common_coefficient_do_as_well_as_alone():
    coefficients = draw_coefficients(np.random.default_rng(0), np.arange(80), 100)
    coefficients[:, 0] = 0.3
    task = RegressionTask(coefficients, 200, 0.3, Optimizer(0.17, 5), 0)
    assert compute_error_ratios(task, 0).mean() < 1.1


@expect_failure("first uploads that are concentrated in some directions look like groups")
def test_distinct_clients_with_correlated_features_do_as_well_as_alone():
    coefficients = draw_coefficients(np.random.default_rng(0), np.arange(40), 100)
    covariance = 0.7 ** np.abs(np.subtract.outer(np.arange(100), np.arange(100)))
    task = RegressionTask(coefficients, 500, 0.2, Optimizer(0.1, 5), 0, covariance)
    assert compute_error_ratios(task, 0).mean() < 1.1


@expect_failure("the agreement of so few noisy clients is within that of chance")
@pytest.mark.parametrize(("client_count", "group_count"), [(3, 1), (18, 6)])
def test_few_alike_clients_with_mostly_noise_pool(client_count, group_count):
    for seed in range(4):
        task = create_alike_task(client_count, 30, 30, 3, seed, group_count)
        assert compute_error_ratios(task, seed).mean() < 0.9


@expect_failure("the noise that a pair shares looks like the difference of a group")
def test_alike_pairs_that_share_most_of_their_rows_pool_with_the_fleet():
    coefficients = draw_coefficients(np.random.default_rng(0), np.zeros(16, int), 200)
    task = RegressionTask(coefficients, 100, 0.5, Optimizer(0.05, 4), 0)
    task.share_rows_in_pairs(80)
    assert compute_error_ratios(task, 0).mean() < 0.7


@expect_failure("their changes from pretrained parameters look like the noise of few rows")
def test_distinct_clients_with_pretrained_parameters_do_as_well_as_alone():
    task = create_task(range(12), "full batch", 0, shared_fraction=0.8)
    shared = draw_coefficients(np.random.default_rng(0), np.arange(12), 100, 0.8).mean(axis=0)
    task.initial_parameters = {"weights": np.float32(shared)}
    assert compute_error_ratios(task, 0).mean() < 1.1


@expect_failure("networks with unrelated labels learn the same features")
def test_classifiers_with_unrelated_labels_do_as_well_as_alone():
    for seed in range(4):
        assert (
            compute_error_ratios(create_permuted_labels_task(30, Optimizer(0.5, 5), seed), seed).mean() < 1.1
        )


@expect_failure("in 50 dimensions a client's only peer can get 0.25 at the second sync, instead of 0.3")
def test_untrained_pairs_blend_within_their_pair_for_every_seed():
    test = test_weights.test_untrained_groups_blend_within_their_group_from_the_first_sync
    test.hypothesis.inner_test(seed=1617, group_count=2, size=2, dimension=50, noise=0.05)


@expect_failure("blended clients keep the consensus of their first uploads")
def test_clients_that_become_distinct_do_as_well_as_alone():
    task = ChangingTask(create_task([0] * 12, "full batch", 0), create_task(range(12), "full batch", 0), 6)
    assert compute_error_ratios(task, 0).mean() < 1.1


@expect_failure("alone they fit ever more noise, and their agreement stays within that of chance")
def test_noisy_clients_that_become_alike_pool_for_every_seed():
    task = ChangingTask(create_alike_task(30, 100, 100, 3, 7, 30), create_alike_task(30, 100, 100, 3, 7), 5)
    assert compute_error_ratios(task, 7).mean() < 0.65


@expect_failure("without first uploads, the average of slowly training clients looks like a consensus")
def test_slow_fleet_that_an_earlier_release_has_averaged_separates():
    assert compute_error_after_upgrade(12, 0.03) < 0.1


@expect_failure("a doubled week looks like a real season")
def test_one_store_cannot_double_the_coming_week_of_another():
    histories = [create_history(np.full((120, 8), 20), seed) for seed in range(4)]
    honest, poisoned = blend_tables(histories[:3]), write_tables(histories[3])[STORE_SEASON_NAME].copy()
    table = FeatureTable(histories[0])
    poisoned[table.reader.calendar.indexes[120:127]] = poisoned[-1] = 1e-3
    blend = honest | {STORE_SEASON_NAME: (honest[STORE_SEASON_NAME] + poisoned) / 2}
    assert forecast_demand(blend, table, 7).mean() < 1.3 * 20


@expect_failure("such uploads are saturated, since their float32 squares are 0")
def test_weights_do_not_depend_on_a_tiny_scale():
    uploads = draw_groups(np.random.default_rng(0), np.arange(15) % 3, 700, noise=0.3)()
    expected = AttentionDriver(np.zeros(700)).sync_all(uploads)
    np.testing.assert_allclose(AttentionDriver(np.zeros(700)).sync_all(1e-23 * uploads), expected, atol=1e-6)


@expect_failure("a single vector of ones can be a trained gain")
def test_lone_variance_under_an_unknown_name_does_not_count_toward_similarity():
    initial = create_model_with_vectors({"norm.sigma2": 1})
    driver = TensorDriver(initial)
    upload = driver.schema.pack(initial | {"norm.sigma2": 100 * initial["norm.sigma2"]})
    assert not driver.attention.sketcher.compute_sketch(upload).any()
