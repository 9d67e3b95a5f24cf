"""Clients with few rows learn from alike clients with many."""

import numpy as np
import pytest

from fedkin.attention.settings import get_client_size
from fedkin.protocol.messages import FederationSettings
from tests.attention.fleet import AttentionDriver, compute_upload_profile, draw_groups
from tests.attention.unequal_fleet import UnequalFleet

FEW_SMALL, FEW_LARGE = [2000] * 16 + [20] * 4, [4000] * 2 + [20] * 18


@pytest.mark.parametrize(
    ("row_counts", "late_clients", "group_count", "max_error"),
    [
        (FEW_SMALL, (), 1, 0.15),
        (FEW_SMALL, range(16, 20), 1, 0.15),
        (FEW_LARGE, (), 1, 0.23),
        (FEW_LARGE, range(2), 1, 0.23),
        (FEW_LARGE, range(2, 20), 1, 0.23),
        ([4000] * 4 + [40] * 16, (), 2, 0.23),
    ],
)
def test_small_clients_learn_from_large_ones(row_counts, late_clients, group_count, max_error):
    """`max_error` is twice the error of FedAvg within a group."""
    for seed in range(2):
        assert max(UnequalFleet(row_counts, seed, group_count).compute_errors(late_clients)) < max_error


def test_stated_sizes_replace_the_estimate():
    fleet = UnequalFleet(FEW_LARGE, 0)
    assert fleet.compute_errors(client_sizes={"0": 200, "1": 200})[0] < 0.23
    assert fleet.compute_errors(client_sizes={"*": 20})[0] > 0.3


@pytest.mark.parametrize(("client_id", "expected"), [("hub", 3), ("hub-1", 5), ("hub-12", 4), ("kiosk", 1)])
def test_id_or_longest_prefix_gives_the_size(client_id, expected):
    assert get_client_size({"h*": 2, "hub-*": 4, "hub*": 3, "hub-1": 5}, client_id) == expected


@pytest.mark.parametrize("previous_sizes", [{}, {"0": 1e6}, {"1": 200}])
def test_changed_sizes_apply_to_neighbors_that_have_not_uploaded_since(previous_sizes):
    driver = AttentionDriver(np.zeros(500), client_sizes=previous_sizes)
    uploads = draw_groups(np.random.default_rng(0), np.zeros(8, int), 500, noise=0.3)()
    for client, values in enumerate(uploads[:7]):
        profile = compute_upload_profile(driver.attention, client, driver.compute_sketch(values))
        driver.commit(client, values, profile)
    driver.attention.settings = FederationSettings(client_sizes={"1": 4e6, "*": 2e4})
    neighbors, weights, *_ = driver.sync(7, uploads[7])
    assert neighbors[0] == 1 and weights[1] > 0.3
    assert weights[1] / np.mean(weights[2:]) == pytest.approx(200**0.6, rel=0.2)
