"""Where releases 0.1.0 and 0.2.0 stored an upload. It serves their log entries and the upgrade. All pure.

A payload is cut into N slices. Each slice has a *chain*, an order of all nodes, and is stored raw on the
first target nodes of its chain. Without parity there are f + 1 such copies. With parity there are two, and
every target also stores its share of the erasure code. See journal/placement.md.
"""

import functools
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import TypeAlias

from fedkin.ledger.placement.durability import get_fault_tolerance, get_quorum_size

# A part is a slice index, `PARITY_PART` plus the code's data fragment count, or `WHOLE_FRAGMENT_PART`.
PARITY_PART = 32
WHOLE_FRAGMENT_PART = -1
"""Format version 1 stores a node's whole fragment of the erasure code as one part."""
_MIN_COPY_COUNT = 3

PartAddress: TypeAlias = tuple[int, int]
"""A node index and a part."""


def get_part_key(attempt_id: bytes, part: int) -> bytes:
    """Return the key of a part in the fragment store: the attempt id, whose first byte is always 0."""
    return (part + 1).to_bytes() + attempt_id[1:]


@functools.cache
def get_chain(node_count: int, slice_index: int) -> tuple[int, ...]:
    """Return all nodes in the order in which they store a slice, starting at node `slice_index`."""
    stride = get_fault_tolerance(node_count)
    return tuple((slice_index + step * stride) % node_count for step in range(node_count))


class Placement:
    """The parts of an upload on each node. A node that is no target has its parts once it has repaired."""

    def __init__(self, node_count: int, data_fragment_count: int, target_mask: int) -> None:
        """`target_mask` has a bit for each node that the upload was sent to. It is 0 in format version 1."""
        self.node_count = node_count
        self.data_fragment_count = data_fragment_count
        self.target_mask = target_mask
        self.has_parity = data_fragment_count > 1
        self.parity_part = PARITY_PART + data_fragment_count
        self.slices = [self._list_slices(node) for node in range(node_count)]
        """By node, the slices that it stores raw."""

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
        self, nodes: Sequence[int], is_available: Callable[[PartAddress], bool]
    ) -> set[PartAddress] | None:
        """Return parts that contain all slices, from the earliest of `nodes`, or None if there are none."""
        remaining, addresses = set(range(self.node_count)), set()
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
