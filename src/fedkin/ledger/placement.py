"""Which node stores which parts of an upload, and whether those parts survive any minority. All pure.

A payload is cut into N slices. Each slice has a *chain*, an order of all nodes, and is stored raw on the
first target nodes of its chain. Without parity there are f + 1 such copies. With parity there are two, and
every target also stores its share of the erasure code. See journal/placement.md.
"""

import functools
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import TypeAlias

from fedkin.ledger.durability import get_fault_tolerance, get_quorum_size

# A part is a slice index, `PARITY_PART` plus the code's data fragment count, or `WHOLE_FRAGMENT_PART`.
PARITY_PART = 32
WHOLE_FRAGMENT_PART = -1
"""Format version 1 stores a node's whole fragment of the erasure code as one part."""
_MIN_COPY_COUNT = 3
"""Three nodes have full copies: one reply is then spare, and a single node can serve a stale read."""
START_POSITION_MASK = 2**56 - 1
"""The bits of a part's key that are the attempt's start position."""

PartAddress: TypeAlias = tuple[int, int]
"""A node index and a part."""


def get_part_key(attempt_id: bytes, part: int) -> bytes:
    """Return the key of a part in the fragment store: the attempt id, whose first byte is always 0."""
    return (part + 1).to_bytes() + attempt_id[1:]


@functools.cache
def get_chain(node_count: int, slice_index: int) -> tuple[int, ...]:
    """Return all nodes in the order in which they store and blend a slice, starting at node `slice_index`.

    Successive nodes are half the ring apart, because nodes with adjacent indexes often share a rack.
    """
    stride = get_fault_tolerance(node_count)
    return tuple((slice_index + step * stride) % node_count for step in range(node_count))


class Placement:
    """The parts of an upload on each node. A node that is no target has its parts once it has repaired."""

    def __init__(self, node_count: int, data_fragment_count: int, target_mask: int) -> None:
        """`target_mask` has a bit for each node that the upload was sent to. It is 0 in format version 1."""
        self.node_count = node_count
        self.data_fragment_count = data_fragment_count
        self.target_mask = target_mask
        self.targets = [node for node in range(node_count) if target_mask >> node & 1 or not target_mask]
        self.has_parity = data_fragment_count > 1
        self.parity_part = PARITY_PART + data_fragment_count
        self.slices = [self._list_slices(node) for node in range(node_count)]
        """By node, the slices that it stores raw."""
        self.parts = [self._list_parts(self.slices[node], self.has_parity) for node in range(node_count)]
        """By node."""

    def is_durable(self, holders: Collection[int]) -> bool:
        """Whether the parts of `holders` recover the upload after the loss of any minority of all nodes."""
        tolerance = get_fault_tolerance(self.node_count)
        if self.has_parity:
            return len(holders) - tolerance >= self.data_fragment_count
        copy_counts = [0] * self.node_count
        for node in holders:
            for slice_index in self.slices[node]:
                copy_counts[slice_index] += 1
        return self.data_fragment_count == 1 and min(copy_counts) > tolerance

    def choose_raw_parts(
        self, slice_indexes: Iterable[int], nodes: Sequence[int], is_available: Callable[[PartAddress], bool]
    ) -> set[PartAddress] | None:
        """Return parts that contain the slices, from the earliest of `nodes`, or None if there are none."""
        remaining, addresses = set(slice_indexes), set()
        for node in nodes:
            for slice_index in remaining.intersection(self.slices[node]):
                (part,) = self._list_parts([slice_index], False)
                if is_available((node, part)):
                    addresses.add((node, part))
                    remaining.remove(slice_index)
        return None if remaining else addresses

    def choose_coded_parts(
        self, nodes: Sequence[int], is_available: Callable[[PartAddress], bool]
    ) -> set[PartAddress] | None:
        """Return parts from which the erasure code decodes the payload, or None if there are too few."""
        fragments = [[(node, part) for part in self._list_parts([node], True)] for node in nodes]
        fragments = [addresses for addresses in fragments if all(map(is_available, addresses))]
        if not self.has_parity or len(fragments) < self.data_fragment_count:
            return None
        return {address for addresses in fragments[: self.data_fragment_count] for address in addresses}

    def _list_slices(self, node: int) -> tuple[int, ...]:
        node_count = self.node_count
        if not self.target_mask:
            return tuple(
                (node - offset) % node_count for offset in range(1 if self.has_parity else node_count)
            )
        copy_count = 2 if self.has_parity else max(get_quorum_size(node_count), _MIN_COPY_COUNT)
        mask = self.target_mask | 1 << node
        return tuple(
            slice_index
            for slice_index in range(node_count)
            if node in [each for each in get_chain(node_count, slice_index) if mask >> each & 1][:copy_count]
        )

    def _list_parts(self, slice_indexes: Iterable[int], has_parity: bool) -> tuple[int, ...]:
        if not self.target_mask:
            return (WHOLE_FRAGMENT_PART,)
        return (*slice_indexes, self.parity_part) if has_parity else tuple(slice_indexes)


@functools.lru_cache(maxsize=4096)
def get_placement(node_count: int, data_fragment_count: int, target_mask: int) -> Placement:
    return Placement(node_count, data_fragment_count, target_mask)


def choose_placement(node_count: int, targets: Collection[int]) -> Placement:
    """Return the cheapest placement that is durable once `targets`, at least a quorum, have synced it.

    Up to five nodes that is raw copies, so that no minority forces a decode. Above that the code keeps one
    target spare, unless that would enlarge every fragment by half or more.
    """
    usable_count = len(targets) - get_fault_tolerance(node_count)
    data_fragment_count = 1 if node_count <= 5 else max(usable_count - 1, min(usable_count, 3))
    return get_placement(node_count, data_fragment_count, sum(1 << node for node in targets))


def list_assigned_slices(node: int, node_count: int, serving_nodes: Collection[int]) -> list[int]:
    """Return the slices that a node should cache, most important first.

    They are those for which it is the first serving node of the chain, then those for which it is a standby.
    """
    standby_slices = choose_placement(node_count, range(node_count)).slices[node]
    ranks = {}
    for slice_index in range(node_count):
        chain = get_chain(node_count, slice_index)
        predecessors = chain[: chain.index(node)]
        is_standby = any(each in serving_nodes for each in predecessors)
        if slice_index in standby_slices or not is_standby:
            ranks[slice_index] = is_standby, len(predecessors)
    return sorted(ranks, key=ranks.__getitem__)
