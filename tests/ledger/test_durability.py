"""The durability rule, against the loss of every minority, by counting symbols and parts."""

import itertools
import random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.placement.durability import get_quorum_value
from fedkin.ledger.placement.grid import MIN_HOLDER_COUNT, create_node_mask, get_grid
from fedkin.ledger.records import IncarnationRecord
from fedkin.migrations.ledger.chain_placement import get_placement
from tests.ledger.records import LedgerDriver

NODE_COUNTS = range(1, 32, 2)
SLICE_COUNTS = [1, 1, 1, 2, 3, 3, 4, 5, 5, 6, 7, 7, 8, 9, 9, 10]


def list_subsets(nodes, min_size=0):
    return [
        set(each) for size in range(min_size, len(nodes) + 1) for each in itertools.combinations(nodes, size)
    ]


def has_enough_symbols(grid, nodes, parity_count):
    symbols = {symbol for node in nodes for symbol in grid.list_symbols(node, parity_count)}
    return len(symbols) >= grid.data_count


def list_worst_survivors(grid, holders):
    """Return, for each subset of the slices, the survivors of a minority that takes its holders first."""
    return [
        sorted(holders, key=lambda node: grid.get_slice_index(node) not in slices)[grid.node_count // 2 :]
        for slices in list_subsets(range(grid.slice_count))
    ]


def survives_worst_minorities(grid, holders, parity_count):
    return all(has_enough_symbols(grid, nodes, parity_count) for nodes in list_worst_survivors(grid, holders))


def has_enough_parts(placement, nodes):
    """Whether the reader finds parts on `nodes` that give the whole payload."""
    options = sorted(nodes), lambda address: True
    return bool(placement.choose_raw_parts(*options) or placement.choose_coded_parts(*options))


def parts_survive_worst_minorities(placement, holders):
    """A minority does the most harm by taking the copies of one slice, or else any holders."""
    node_count = placement.node_count
    orders = [sorted(holders, key=lambda n: index not in placement.slices[n]) for index in range(node_count)]
    return all(has_enough_parts(placement, order[node_count // 2 :]) for order in orders)


@pytest.mark.parametrize("node_count", range(1, 16, 2))
def test_rule_equals_survival_of_every_minority(node_count):
    """For every set of holders and every parity count. The arrays are indexed by node mask."""
    grid, masks = get_grid(node_count), np.arange(2**node_count)
    for parity_count in grid.parity_counts:
        has_symbol = np.zeros((len(masks), 256), bool)
        for node in range(node_count):
            has_symbol[np.ix_(masks >> node & 1 == 1, grid.list_symbols(node, parity_count))] = True
        survives = has_symbol.sum(axis=1) >= grid.data_count
        for _ in range(node_count // 2):
            survives = np.all([survives[masks & ~(1 << node)] for node in range(node_count)], axis=0)
        assert [grid.is_durable(mask, parity_count) for mask in masks.tolist()] == survives.tolist()


@pytest.mark.parametrize("node_count", range(17, 32, 2))
def test_rule_equals_survival_of_the_worst_minorities_in_large_clusters(node_count):
    grid, generator = get_grid(node_count), random.Random(node_count)
    for holder_count in range(node_count // 2, node_count + 1):
        holders = generator.sample(range(node_count), holder_count)
        # One set of survivors for each combination of their slices.
        survivor_sets = {
            frozenset(map(grid.get_slice_index, nodes)): nodes
            for nodes in list_worst_survivors(grid, holders)
        }
        for count in grid.parity_counts:
            survives = all(has_enough_symbols(grid, nodes, count) for nodes in survivor_sets.values())
            assert grid.is_durable(create_node_mask(holders), count) == survives


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_fragment_with_more_parity_has_the_symbols_of_one_with_less_or_is_a_full_copy(node_count):
    """So the holders of a second trip count toward the first trip."""
    grid = get_grid(node_count)
    for node in range(node_count):
        *coded, full = (grid.list_symbols(node, count) for count in grid.parity_counts)
        assert sorted(full) == list(range(grid.data_count))
        assert all(len(each) == len(set(each)) and max(each) < 256 and each[:3] == full[:3] for each in coded)
        assert all(larger[:-1] == smaller for smaller, larger in itertools.pairwise(coded))
    for parity_count in set(range(-1, 300)) - set(grid.parity_counts):
        assert not grid.is_durable(2**node_count - 1, parity_count)


def test_stored_layout_is_stable():
    assert [get_grid(count).slice_count for count in NODE_COUNTS] == SLICE_COUNTS
    assert get_grid(15).list_symbols(7, 2) == [6, 7, 8, 22, 37]
    assert get_grid(7).list_symbols(3, 3) == [3, 4, 5, 0, 1, 2]


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_chosen_placement_survives_the_worst_minorities_with_any_majority(node_count):
    grid, generator = get_grid(node_count), random.Random(node_count)
    for target_count, _ in itertools.product(range(node_count // 2 + 1, node_count + 1), range(3)):
        targets = generator.sample(range(node_count), target_count)
        parity_count = grid.choose_parity_count(targets)
        assert grid.is_durable(create_node_mask(targets), parity_count)
        assert not grid.is_durable(create_node_mask(targets[: node_count // 2]), parity_count)
        assert survives_worst_minorities(grid, targets, parity_count)


@pytest.mark.parametrize("node_count", NODE_COUNTS[1:])
def test_healthy_cluster_has_a_spare_reply(node_count):
    grid = get_grid(node_count)
    for late_node in range(node_count):
        mask = create_node_mask(set(range(node_count)) - {late_node})
        assert grid.is_durable(mask, grid.choose_parity_count(range(node_count)))


def test_large_cluster_keeps_its_spare_fragment_after_failures():
    grid = get_grid(15)
    for targets in list_subsets(range(15), 11):
        parity_count = grid.choose_parity_count(targets)
        assert all(grid.is_durable(create_node_mask(targets - {late}), parity_count) for late in targets)


def test_five_nodes_store_three_raw_copies_with_any_majority():
    grid = get_grid(5)
    for targets in list_subsets(range(5), 3):
        parity_count = grid.choose_parity_count(targets)
        assert [grid.list_symbols(node, parity_count) for node in targets] == [[0, 1, 2]] * len(targets)


@pytest.mark.parametrize("node_count", [1, 3, 5, 7, 9])
def test_rule_of_earlier_releases_equals_survival_of_every_minority(node_count):
    nodes = range(node_count)
    minorities = list(itertools.combinations(nodes, node_count // 2))
    target_sets = list_subsets(nodes, node_count // 2 + 1)
    if node_count == 9:
        target_sets = random.Random(0).sample(target_sets, 6)
    placements = [get_placement(node_count, count, 0) for count in range(1, node_count + 1)]
    for targets in target_sets:
        counts = range(1, len(targets) - node_count // 2 + 1)
        placements += [get_placement(node_count, count, create_node_mask(targets)) for count in counts]
    for placement in placements:
        recoverable = {frozenset(each) for each in list_subsets(nodes) if has_enough_parts(placement, each)}
        for holders in list_subsets(nodes):
            survives = all(frozenset(holders.difference(lost)) in recoverable for lost in minorities)
            assert placement.is_durable(holders) == survives


@pytest.mark.parametrize("node_count", NODE_COUNTS)
@settings(derandomize=True, deadline=None, max_examples=30)
@given(data=st.data())
def test_upload_commits_only_if_current_disks_survive_the_worst_minority(node_count, data):
    grid, nodes = get_grid(node_count), st.integers(0, node_count - 1)
    targets = set(range(node_count)) - data.draw(st.sets(nodes, max_size=node_count // 2))
    holders, wiped = targets - data.draw(st.sets(nodes)), data.draw(st.sets(nodes))
    parity_count = data.draw(st.just(grid.choose_parity_count(targets)) | st.sampled_from(grid.parity_counts))
    count, current = data.draw(st.integers(1, len(targets) - node_count // 2)), holders - wiped
    driver = LedgerDriver(node_count)
    for node_index in wiped:
        driver.apply(IncarnationRecord(node_index, 1, 2))

    def apply_upload(sequence, survives, **fields):
        record = driver.create_upload("a", sequence, holder_incarnations=dict.fromkeys(holders, 1), **fields)
        outcome = driver.apply(record)
        assert outcome.verdict is (Verdict.APPLIED if survives else Verdict.NOT_DURABLE)
        return outcome.upload

    upload = apply_upload(
        1, survives_worst_minorities(grid, current, parity_count), parity_count=parity_count
    )
    assert not upload or (upload.holder_mask, upload.parity_count) == (
        create_node_mask(current),
        parity_count,
    )
    # The log of an upgraded cluster ends with records of 0.1.0 or 0.2.0.
    for sequence, mask in [(2, 0), (3, create_node_mask(targets))]:
        survives = parts_survive_worst_minorities(get_placement(node_count, count, mask), current)
        apply_upload(sequence, survives, data_fragment_count=count, target_mask=mask, parity_count=0)


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_every_slice_stays_cached(node_count):
    """After the loss of any two nodes of a minority, without a stand-in."""
    grid = get_grid(node_count)
    lost_count = min(MIN_HOLDER_COUNT - 1, node_count // 2)
    for survivors in itertools.combinations(range(node_count), node_count - lost_count):
        assert set(map(grid.get_slice_index, survivors)) == set(range(grid.slice_count))


@settings(derandomize=True, deadline=None)
@given(st.sampled_from(NODE_COUNTS).flatmap(lambda n: st.lists(st.integers(0, 9), min_size=n, max_size=n)))
def test_quorum_value_is_the_largest_that_a_majority_reached(values):
    result = get_quorum_value(values)
    assert sum(value >= result for value in values) > len(values) / 2
    assert sum(value > result for value in values) < len(values) / 2
