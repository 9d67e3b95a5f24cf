import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.ledger.durability import choose_data_fragment_count, get_quorum_value, is_durable
from fedkin.ledger.records import IncarnationRecord
from fedkin.ledger.state_machine import Verdict
from tests.ledger.records import LedgerDriver

NODE_COUNTS = range(1, 32, 2)


@pytest.mark.parametrize("node_count", [1, 3, 5, 7, 9])
def test_rule_equals_survival_of_every_minority(node_count):
    minorities = list(itertools.combinations(range(node_count), (node_count - 1) // 2))
    for holder_count, data_fragment_count in itertools.product(
        range(node_count + 1), range(1, node_count + 1)
    ):
        survives = all(
            len(set(range(holder_count)) - set(lost)) >= data_fragment_count for lost in minorities
        )
        assert is_durable(node_count, holder_count, data_fragment_count) == survives


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_chosen_code_is_durable_with_any_majority_and_has_a_spare_when_all_are_healthy(node_count):
    for healthy_count in range(node_count // 2 + 1, node_count + 1):
        assert is_durable(node_count, healthy_count, choose_data_fragment_count(node_count, healthy_count))
    assert not is_durable(
        node_count, node_count // 2, choose_data_fragment_count(node_count, node_count // 2)
    )
    if node_count > 1:
        assert is_durable(node_count, node_count - 1, choose_data_fragment_count(node_count, node_count))


def test_large_cluster_keeps_its_spare_fragment_after_failures():
    assert [choose_data_fragment_count(15, count) for count in range(15, 7, -1)] == [7, 6, 5, 4, 3, 3, 2, 1]
    assert [choose_data_fragment_count(5, count) for count in (5, 4, 3)] == [2, 2, 1]


@pytest.mark.parametrize("node_count", NODE_COUNTS)
@settings(derandomize=True, deadline=None, max_examples=30)
@given(data=st.data())
def test_upload_commits_only_if_current_disks_survive_the_worst_minority(node_count, data):
    node_indexes = st.sets(st.integers(0, node_count - 1))
    holders = set(range(node_count)) - data.draw(node_indexes)
    wiped = data.draw(node_indexes)
    data_fragment_count = data.draw(st.integers(1, node_count // 2 + 1))
    driver = LedgerDriver(node_count)
    record = driver.create_upload(
        "a", 1, holder_incarnations=dict.fromkeys(holders, 1), data_fragment_count=data_fragment_count
    )
    for node_index in wiped:
        driver.apply(IncarnationRecord(node_index, 1, 2))

    survivors = sorted(holders - wiped)[node_count // 2 :]
    expected = Verdict.APPLIED if len(survivors) >= data_fragment_count else Verdict.NOT_DURABLE
    assert driver.apply(record).verdict is expected


@settings(derandomize=True, deadline=None)
@given(st.sampled_from(NODE_COUNTS).flatmap(lambda n: st.lists(st.integers(0, 9), min_size=n, max_size=n)))
def test_quorum_value_is_the_largest_that_a_majority_reached(values):
    result = get_quorum_value(values)
    assert sum(value >= result for value in values) > len(values) / 2
    assert sum(value > result for value in values) < len(values) / 2
