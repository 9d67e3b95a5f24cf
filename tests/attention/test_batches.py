"""The batch methods of `Attention`, and its use from several threads."""

import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import numpy as np
import pytest

from fedkin.attention import SKETCH_SIZE, Attention, SelectionBatch, select_round_neighbors
from fedkin.attention import attention as attention_module
from fedkin.attention.sketch import MAX_SKETCH_MAGNITUDE
from tests.attention.fleet import AttentionDriver, compute_upload_profile, draw_groups


def create_driver(client_count, **settings):
    draw_uploads = draw_groups(np.random.default_rng(0), np.arange(client_count) % 4, 64)
    driver = AttentionDriver(np.zeros(64), **settings)
    for _ in range(2):
        driver.sync_all(draw_uploads())
    return driver, [driver.compute_sketch(values) for values in draw_uploads()]


@pytest.mark.parametrize("rule", ["adaptive", "fedamp", "fedaghn"])
@pytest.mark.parametrize("client_count", [20, 700])
def test_batch_equals_single_calls(rule, client_count):
    driver, all_sketches = create_driver(client_count, weighting_rule=rule)
    attention = driver.attention
    # A repeated client, a stored upload, a client beyond the table, and an upload that requests no model.
    clients = [3, 3, 7, 5000, 11, 0]
    sketches = [all_sketches[3], all_sketches[4], None, all_sketches[5], all_sketches[11], all_sketches[0]]
    selections = attention.select_neighbors_batch(clients, sketches, [True] * 5 + [False])
    assert selections[:5] == list(map(attention.select_neighbors, clients[:5], sketches))
    assert all(selection.neighbors for selection in selections[:5])
    assert selections[5] == ([], [1.0], compute_upload_profile(attention, 0, sketches[5]), b"")
    assert attention.select_neighbors_batch([], []) == []


def test_round_of_many_federations_equals_single_calls_and_calls_the_rule_once(monkeypatch):
    settings = [{}, {"neighbor_count": 3}, {"weighting_rule": "fedamp"}, {"client_sizes": {"2": 50.0}}, {}]
    batches = []
    for client_count, each in zip([20, 700, 9, 30, 40], settings, strict=True):
        driver, sketches = create_driver(client_count, **each)
        batches.append(
            SelectionBatch(driver.attention, [3, 7, 900], [sketches[3], None, sketches[5]], [True] * 3, None)
        )
    for client_index in range(0, 40, 3):
        driver.attention.table.set_partition(client_index, "other")
    second_reader = Attention(driver.attention.settings, driver.sketcher, table=driver.attention.table)
    batches.append(SelectionBatch(second_reader, [2000], [sketches[1]], [True], None))
    expected = [
        list(map(each.attention.select_neighbors, each.client_indexes, each.sketches)) for each in batches
    ]
    monkeypatch.setattr(
        attention_module, "_apply_adaptive_rule", rule := Mock(wraps=attention_module._apply_adaptive_rule)
    )
    assert select_round_neighbors(batches) == expected
    assert all(selections[0].neighbors for selections in expected)
    assert rule.call_count == 1


@pytest.mark.parametrize("rule", ["adaptive", "fedaghn"])
def test_set_profiles_equals_single_calls(rule):
    driver, sketches = create_driver(700, weighting_rule=rule)
    batched = Attention(driver.attention.settings, driver.sketcher)
    profiles, ordinals = zip(*driver.profiles.values(), strict=True)
    # The first element is replaced by a later one for the same client.
    batched.set_profiles([0, *driver.profiles], [profiles[1], *profiles], [1, *ordinals])
    expected = driver.attention.select_neighbors_batch(range(20), sketches[:20])
    assert batched.select_neighbors_batch(range(20), sketches[:20]) == expected


def test_batch_with_an_invalid_profile_stores_nothing():
    driver, _ = create_driver(4)
    expected = driver.attention.get_sketches([0, 1])
    with pytest.raises(ValueError, match="profile of client 1 has version 9"):
        driver.attention.set_profiles([0, 1], [driver.profiles[2][0], b"\x09\0"], [20, 21])
    np.testing.assert_array_equal(driver.attention.get_sketches([0, 1]), expected)


def test_writes_during_a_selection_do_not_wait_and_apply_to_the_next_one():
    driver, sketches = create_driver(12)
    attention, profile = driver.attention, driver.profiles[4][0]
    assert {4, 8} <= set(attention.select_neighbors(0, sketches[0]).neighbors)
    with attention.table.lock_arrays(0) as arrays:
        expected = [array.tobytes() for array in arrays]
        attention.set_profile(3000, profile, 25)
        attention.remove_client(8)
        attention.erase_client(4)
        latest_sketches = attention.get_sketches([3000, 4])
        assert [array.tobytes() for array in arrays] == expected
    np.testing.assert_array_equal(latest_sketches, attention.get_sketches([3000, 4]))
    assert latest_sketches[0].any() and not latest_sketches[1].any()
    neighbors = attention.select_neighbors(0, sketches[0]).neighbors
    assert 3000 in neighbors and not {4, 8} & set(neighbors)


def test_selections_of_two_threads_stay_valid_while_a_third_writes():
    driver, sketches = create_driver(200)
    attention, generator, is_done = driver.attention, np.random.default_rng(0), threading.Event()
    profiles = [profile for profile, _ in driver.profiles.values()]
    profiles[0] = compute_upload_profile(attention, 0, np.full(SKETCH_SIZE, MAX_SKETCH_MAGNITUDE, np.float32))

    def select_repeatedly(clients):
        for _ in range(40):
            selections = attention.select_neighbors_batch(clients, [sketches[client] for client in clients])
            for client, (neighbors, weights, *_) in zip(clients, selections, strict=True):
                assert len({client, *neighbors}) == len(weights) == len(neighbors) + 1
                assert min(weights) > 0 and sum(weights) == pytest.approx(1)

    def write_until_done():
        """The table grows, and so moves in memory, and passes the size of a full comparison."""
        ordinal = driver.upload_count
        while not is_done.wait(1e-5):
            clients = generator.integers(min(ordinal // 2, 20_000), size=8).tolist()
            chosen = [profiles[index] for index in generator.integers(len(profiles), size=8)]
            attention.set_profiles(clients, chosen, range(ordinal, ordinal + 8))
            attention.remove_client(clients[0])
            assert np.isfinite(attention.get_sketches(clients)).all()
            ordinal += 8
        return ordinal - driver.upload_count

    with ThreadPoolExecutor(3) as executor:
        writer = executor.submit(write_until_done)
        try:
            list(executor.map(select_repeatedly, [range(32), range(32, 64)]))
        finally:
            is_done.set()
        assert writer.result() > 0
    arrays = attention.table.arrays
    assert arrays.totals["eligible_count"][0] == arrays.is_eligible.sum()
