"""Fleets whose uploads cannot decide the weights, and the rule parameters with which an operator does.

Each fleet of alike clients has a twin with the same rows, and so the same uploads, whose differences are
real. The defaults serve the twin.
"""

import numpy as np
import pytest

from fedkin.attention import validate_settings
from fedkin.protocol.errors import InvalidRequestError
from fedkin.protocol.messages import FederationSettings
from tests.attention.classification import Optimizer
from tests.attention.fleet import AttentionDriver, compute_upload_profile
from tests.attention.member_fleet import Member, MemberFleet
from tests.attention.regression import ChangingTask, RegressionTask, draw_coefficients
from tests.attention.test_consensus import create_alike_task
from tests.attention.test_kinship import compute_error_ratios


def assert_switch_decides(task, twin, switch_name, seed, max_ratio):
    """Return the twin's error with the defaults over that with the switch off."""
    settings = FederationSettings(rule_parameters={switch_name: 0})
    assert compute_error_ratios(task, seed, settings=settings).mean() < max_ratio
    return (
        compute_error_ratios(twin, seed).mean() / compute_error_ratios(twin, seed, settings=settings).mean()
    )


@pytest.mark.parametrize(("client_count", "group_count"), [(3, 1), (18, 6)])
def test_few_alike_clients_with_mostly_noise_pool_without_isolation(client_count, group_count):
    twin_ratios = []
    for seed in range(4):
        task = create_alike_task(client_count, 30, 30, 3, seed, group_count)
        twin_ratios.append(assert_switch_decides(task, task.create_twin(1), "isolation", seed, 0.9))
    assert min(twin_ratios) < 0.7


def test_noisy_clients_that_become_alike_pool_without_isolation():
    first, second = create_alike_task(30, 100, 100, 3, 7, 30), create_alike_task(30, 100, 100, 3, 7)
    task, twin = ChangingTask(first, second, 5), ChangingTask(first, second.create_twin(1), 5)
    assert assert_switch_decides(task, twin, "isolation", 7, 0.65) < 0.7


def test_alike_pairs_that_share_most_of_their_rows_pool_without_grouping():
    coefficients = draw_coefficients(np.random.default_rng(0), np.zeros(16, int), 200)
    task = RegressionTask(coefficients, 100, 0.5, Optimizer(0.05, 4), 0)
    task.share_rows_in_pairs(80)
    assert assert_switch_decides(task, task.create_twin(2), "grouping", 0, 0.7) < 0.9


def test_switch_is_0_or_1():
    with pytest.raises(InvalidRequestError, match="expected 0 or 1"):
        validate_settings(FederationSettings(rule_parameters={"isolation": 0.5}))


def test_trained_models_survive_if_all_clients_upload_before_any_syncs():
    """The first 8 uploads of 8 groups have the distribution of those of one group with noise 1, the twin."""
    generator = np.random.default_rng(0)
    center, offsets = generator.normal(size=1000), generator.normal(size=(24, 1000))
    group_optima = center + offsets[np.arange(24) % 8]
    for optima, noise in ((group_optima, generator.normal(0, 0.05, offsets.shape)), (center, offsets)):
        driver, uploads = AttentionDriver(np.zeros(1000)), optima + noise
        for client, upload in enumerate(uploads):
            driver.commit(
                client,
                upload,
                compute_upload_profile(driver.attention, client, driver.compute_sketch(upload)),
            )
        models = []
        for client in range(24):
            neighbors, weights, profile, _ = driver.attention.select_neighbors(client, None)
            driver.attention.set_profile(client, profile, client + 1)
            models.append(weights @ uploads[[client, *neighbors]])
        assert (np.linalg.norm(models - optima, axis=1) < np.linalg.norm(noise, axis=1)).all()


@pytest.mark.parametrize("switch_name", ["isolation", "grouping"])
def test_alike_clients_pool_beside_three_with_the_same_rows_without_either_switch(switch_name):
    """The defaults take those three for a precise group, and the others for distinct clients."""
    for seed in range(4):
        fleet = MemberFleet([Member(0, 200)] * 9, seed, 100, 1, 0.1, rule_parameters={switch_name: 0})
        fleet.copy_rows(0, [1, 2])
        assert fleet.sum_peer_weights(fleet.run_passes(50))[-10:, 3:].mean() > 0.6
