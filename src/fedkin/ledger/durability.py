"""The durability rule: an upload must survive the loss of any minority of all nodes."""

from collections.abc import Iterable
from typing import TypeVar

_MIN_CHEAP_SPARE_COUNT = 3

ValueT = TypeVar("ValueT", int, float)


def get_fault_tolerance(node_count: int) -> int:
    return (node_count - 1) // 2


def get_quorum_size(node_count: int) -> int:
    return get_fault_tolerance(node_count) + 1


def get_quorum_value(values: Iterable[ValueT]) -> ValueT:
    """Return the largest value that a quorum has reached, given one value for each node."""
    ordered = sorted(values, reverse=True)
    return ordered[get_fault_tolerance(len(ordered))]


def is_durable(node_count: int, holder_count: int, data_fragment_count: int) -> bool:
    """Whether the holders, less any minority of all nodes, can still decode the upload."""
    return 1 <= data_fragment_count <= holder_count - get_fault_tolerance(node_count)


def choose_data_fragment_count(node_count: int, healthy_count: int) -> int:
    """Return the code's data fragment count, given the number of nodes expected to sync a fragment.

    One fragment is spare, so the slowest node does not set the latency. After a failure the spare is used
    up only if keeping it would enlarge every fragment by half or more.
    """
    tolerance = get_fault_tolerance(node_count)
    count_with_spare = healthy_count - 1 - tolerance
    if count_with_spare >= _MIN_CHEAP_SPARE_COUNT:
        return count_with_spare
    return max(1, min(healthy_count, node_count - 1) - tolerance)
