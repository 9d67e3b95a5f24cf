import itertools
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.ledger.durability import get_quorum_value
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.placement import choose_placement, get_chain, get_placement, list_assigned_slices
from fedkin.ledger.records import IncarnationRecord
from tests.ledger.records import LedgerDriver

NODE_COUNTS = range(1, 32, 2)


def is_recoverable(placement, nodes):
    """Whether the reader finds parts on `nodes` that give the whole payload."""
    options = sorted(nodes), lambda address: True
    return bool(
        placement.choose_raw_parts(range(placement.node_count), *options)
        or placement.choose_coded_parts(*options)
    )


def list_worst_minorities(placement, holders):
    """A minority does the most harm by taking the copies of one slice, or else any holders."""
    return [
        sorted(holders, key=lambda node: slice_index not in placement.slices[node])[
            : placement.node_count // 2
        ]
        for slice_index in range(placement.node_count)
    ]


def list_subsets(nodes, min_size=0):
    return [
        set(each) for size in range(min_size, len(nodes) + 1) for each in itertools.combinations(nodes, size)
    ]


@pytest.mark.parametrize("node_count", [1, 3, 5, 7, 9])
def test_rule_equals_survival_of_every_minority(node_count):
    nodes = range(node_count)
    minorities = list(itertools.combinations(nodes, node_count // 2))
    target_sets = list_subsets(nodes, node_count // 2 + 1)
    if node_count == 9:
        target_sets = random.Random(0).sample(target_sets, 6)
    placements = [choose_placement(node_count, targets) for targets in target_sets]
    placements += [get_placement(node_count, count, 0) for count in range(1, node_count + 1)]
    for placement in placements:
        recoverable = {frozenset(each) for each in list_subsets(nodes) if is_recoverable(placement, each)}
        for holders in list_subsets(nodes):
            survives = all(frozenset(holders.difference(lost)) in recoverable for lost in minorities)
            assert placement.is_durable(holders) == survives


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_chosen_placement_survives_the_worst_minorities_with_any_majority(node_count):
    generator = random.Random(node_count)
    for target_count, _ in itertools.product(range(node_count // 2 + 1, node_count + 1), range(3)):
        targets = set(generator.sample(range(node_count), target_count))
        placement = choose_placement(node_count, targets)
        assert placement.is_durable(targets)
        assert not placement.is_durable(sorted(targets)[: node_count // 2])
        for lost in list_worst_minorities(placement, targets):
            assert is_recoverable(placement, targets.difference(lost))


@pytest.mark.parametrize("node_count", NODE_COUNTS[1:])
def test_healthy_cluster_has_a_spare_reply_except_with_five_nodes(node_count):
    placement = choose_placement(node_count, range(node_count))
    assert placement.is_durable(range(1, node_count)) == (node_count != 5)


def test_large_cluster_keeps_its_spare_fragment_after_failures():
    counts = [choose_placement(15, range(count)).data_fragment_count for count in range(15, 7, -1)]
    assert counts == [7, 6, 5, 4, 3, 3, 2, 1]


def test_five_nodes_store_three_raw_copies_with_any_majority():
    for targets in list_subsets(range(5), 3):
        placement = choose_placement(5, targets)
        assert sorted(part for node in targets for part in placement.parts[node]) == sorted([*range(5)] * 3)


@pytest.mark.parametrize("node_count", NODE_COUNTS)
@settings(derandomize=True, deadline=None, max_examples=30)
@given(data=st.data())
def test_upload_commits_only_if_current_disks_survive_the_worst_minority(node_count, data):
    nodes = st.integers(0, node_count - 1)
    targets = set(range(node_count)) - data.draw(st.sets(nodes, max_size=node_count // 2))
    holders, wiped = targets - data.draw(st.sets(nodes)), data.draw(st.sets(nodes))
    version_1 = get_placement(node_count, data.draw(st.integers(1, node_count // 2 + 1)), 0)
    placement = data.draw(st.sampled_from([choose_placement(node_count, targets), version_1]))
    driver = LedgerDriver(node_count)
    record = driver.create_upload(
        "a",
        1,
        holder_incarnations=dict.fromkeys(holders, 1),
        data_fragment_count=placement.data_fragment_count,
        target_mask=placement.target_mask,
    )
    for node_index in wiped:
        driver.apply(IncarnationRecord(node_index, 1, 2))

    current = holders - wiped
    survives = all(
        is_recoverable(placement, current.difference(lost))
        for lost in list_worst_minorities(placement, current)
    )
    assert driver.apply(record).verdict is (Verdict.APPLIED if survives else Verdict.NOT_DURABLE)


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_every_slice_stays_cached_after_the_loss_of_any_adjacent_minority(node_count):
    for first in range(node_count):
        survivors = [(first + offset) % node_count for offset in range(node_count // 2 + 1)]
        cached = {
            index for node in survivors for index in list_assigned_slices(node, node_count, range(node_count))
        }
        assert cached == set(range(node_count))


@pytest.mark.parametrize(("node_count", "lost_count"), [(1, 0), (3, 1), (5, 2), (7, 1), (31, 1)])
def test_every_slice_stays_cached(node_count, lost_count):
    nodes = range(node_count)
    for survivors in itertools.combinations(nodes, node_count - lost_count):
        assert {
            index for node in survivors for index in list_assigned_slices(node, node_count, nodes)
        } == set(nodes)


def test_first_survivor_of_each_chain_caches_and_stores_the_slice_after_the_loss_of_any_minority():
    for survivors in itertools.combinations(range(9), 5):
        for slice_index in range(9):
            node = next(each for each in get_chain(9, slice_index) if each in survivors)
            assert slice_index in list_assigned_slices(node, 9, survivors)
            assert slice_index in choose_placement(9, survivors).slices[node]


@settings(derandomize=True, deadline=None)
@given(st.sampled_from(NODE_COUNTS).flatmap(lambda n: st.lists(st.integers(0, 9), min_size=n, max_size=n)))
def test_quorum_value_is_the_largest_that_a_majority_reached(values):
    result = get_quorum_value(values)
    assert sum(value >= result for value in values) > len(values) / 2
    assert sum(value > result for value in values) < len(values) / 2
