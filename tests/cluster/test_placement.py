import itertools

import pytest

from fedkin.cluster.peers import PeerStatus
from fedkin.cluster.placement import get_cached_slices, is_replaceable, list_assigned_slices, rank_blenders


def create_statuses(node_count, lost_nodes):
    return {
        index: PeerStatus(
            is_serving=True, is_ready=True, warm_slices=tuple(get_cached_slices(index, node_count))
        )
        for index in range(node_count)
        if index not in lost_nodes
    }


@pytest.mark.parametrize(("node_count", "lost_count"), [(1, 0), (3, 1), (5, 2), (7, 1), (31, 1)])
def test_every_slice_stays_cached(node_count, lost_count):
    for lost_nodes in itertools.combinations(range(node_count), lost_count):
        statuses = create_statuses(node_count, lost_nodes)
        for slice_index in range(node_count):
            assert (
                slice_index in statuses[rank_blenders(slice_index, node_count, statuses, ())[0]].warm_slices
            )


def test_every_slice_is_assigned_after_the_loss_of_any_minority():
    for lost_nodes in itertools.combinations(range(9), 4):
        statuses = create_statuses(9, lost_nodes)
        assert {index for node in statuses for index in list_assigned_slices(node, 9, statuses)} == set(
            range(9)
        )


def test_only_nodes_with_the_last_copy_of_a_slice_are_irreplaceable():
    for node_count, lost_nodes, expected in [
        (15, [], []),
        (15, [4], [3, 5]),
        (5, [1], []),
        (5, [0, 1], [2, 4]),
    ]:
        statuses = create_statuses(node_count, lost_nodes)
        assert [index for index in statuses if not is_replaceable(index, node_count, statuses)] == expected
