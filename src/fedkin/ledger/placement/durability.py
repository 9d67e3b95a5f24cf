"""Quorums. Whatever is acknowledged must survive the loss of any minority of all nodes."""

from collections.abc import Iterable
from typing import TypeVar

ValueT = TypeVar("ValueT", int, float)


def get_fault_tolerance(node_count: int) -> int:
    return (node_count - 1) // 2


def get_quorum_size(node_count: int) -> int:
    return get_fault_tolerance(node_count) + 1


def get_quorum_value(values: Iterable[ValueT]) -> ValueT:
    """Return the largest value that a quorum has reached, given one value for each node."""
    ordered = sorted(values, reverse=True)
    return ordered[get_fault_tolerance(len(ordered))]
