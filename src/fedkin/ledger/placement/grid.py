"""Which node stores which symbols of an upload, and whether those survive any minority. All pure.

A payload is cut into slices of `SYMBOLS_PER_SLICE` data symbols, and node i holds slice `slice_by_node[i]`.
Its *fragment* is that slice, followed by `parity_count` further symbols of one systematic Reed-Solomon code.
Any `data_count` distinct symbols recover the payload. See journal/grid.md.
"""

import functools
from collections import Counter
from collections.abc import Collection, Iterable

from fedkin.ledger.placement.durability import get_fault_tolerance, get_quorum_size

MIN_HOLDER_COUNT = 3
SYMBOLS_PER_SLICE = 3
_FIELD_SIZE = 256


class Grid:
    def __init__(self, slice_by_node: tuple[int, ...]) -> None:
        self._slice_by_node = slice_by_node
        self.node_count = node_count = len(slice_by_node)
        self.slice_count = max(slice_by_node) + 1
        self.data_count = self.slice_count * SYMBOLS_PER_SLICE
        self.full_parity_count = self.data_count - SYMBOLS_PER_SLICE
        """With this many further symbols, a fragment is a full copy: they are the other slices."""
        coded_count = min((_FIELD_SIZE - self.data_count) // node_count + 1, self.full_parity_count)
        self.parity_counts = (*range(coded_count), self.full_parity_count)
        """The valid values, in ascending order."""
        self.is_durable = functools.lru_cache(maxsize=4096)(self._is_durable)
        self.standard_parity_count = self.choose_parity_count(range(node_count))
        """That of a round without failures. With it on every node, any minority may be lost."""

    def get_slice_index(self, node: int) -> int:
        return self._slice_by_node[node]

    def list_symbols(self, node: int, parity_count: int) -> list[int]:
        """Return the symbols of a fragment, in their stored order. Those below `data_count` are data."""
        first = self.get_slice_index(node) * SYMBOLS_PER_SLICE
        if parity_count == self.full_parity_count:
            return [(first + offset) % self.data_count for offset in range(self.data_count)]
        parity = [self.data_count + level * self.node_count + node for level in range(parity_count)]
        return [*range(first, first + SYMBOLS_PER_SLICE), *parity]

    def list_holders(self, slice_index: int) -> list[int]:
        return [node for node, index in enumerate(self._slice_by_node) if index == slice_index]

    def choose_parity_count(self, targets: Collection[int]) -> int:
        """Return the least parity with which a third of the `targets` beyond a quorum may be late."""
        late_count = (len(targets) - get_quorum_size(self.node_count)) // 3
        survivor_count = len(targets) - late_count - get_fault_tolerance(self.node_count)
        return next(
            count for count in self.parity_counts if self._is_recoverable(targets, survivor_count, count)
        )

    def _is_durable(self, holder_mask: int, parity_count: int) -> bool:
        """Whether the holders' fragments recover the upload after the loss of any minority of all nodes."""
        holders = [node for node in range(self.node_count) if holder_mask >> node & 1]
        survivor_count = len(holders) - get_fault_tolerance(self.node_count)
        return parity_count in self.parity_counts and self._is_recoverable(
            holders, survivor_count, parity_count
        )

    def _is_recoverable(self, holders: Iterable[int], survivor_count: int, parity_count: int) -> bool:
        """Whether any `survivor_count` of `holders` suffice. The worst ones have the fewest slices."""
        symbol_count = survivor_count * parity_count
        for _, holder_count in Counter(map(self.get_slice_index, holders)).most_common():
            symbol_count += SYMBOLS_PER_SLICE * (survivor_count > 0)
            survivor_count -= holder_count
        return symbol_count >= self.data_count


def assign_slices_by_index(node_count: int) -> tuple[int, ...]:
    """The number of slices is part of the stored format. Up to five nodes it is 1: full copies."""
    slice_count = max(1, node_count // MIN_HOLDER_COUNT)
    return tuple(node % slice_count for node in range(node_count))


@functools.cache
def get_grid(node_count: int, slice_by_node: tuple[int, ...] = ()) -> Grid:
    """The default `slice_by_node` is that of a cluster without zones."""
    return Grid(slice_by_node or assign_slices_by_index(node_count))


def create_node_mask(nodes: Iterable[int]) -> int:
    return sum(1 << node for node in nodes)
