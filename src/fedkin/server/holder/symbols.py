"""Chooses, decodes and encodes the symbols of many uploads of any sizes. It performs no I/O."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedkin.compiled.memory import Integers, copy_ranges, get_address, round_up
from fedkin.ledger.placement.grid import SYMBOLS_PER_SLICE, Grid
from fedkin.protocol.schema import Bytes
from fedkin.storage.erasure import SYMBOL_ALIGNMENT_BYTES, convert_symbols
from fedkin.storage.records import Fragments

_NOT_REQUESTED = -2
_ABSENT = -1


def get_symbol_sizes(grid: Grid, payload_sizes: Integers) -> Integers:
    sizes: Integers = round_up(-(-payload_sizes // grid.data_count), SYMBOL_ALIGNMENT_BYTES)
    return sizes


def create_packed_fragments(sizes: Integers, buffer: Bytes | None = None) -> Fragments:
    """Return fragments that follow each other in `buffer`, or in a new one."""
    return Fragments(
        np.empty(sizes.sum(), np.uint8) if buffer is None else buffer, sizes.cumsum() - sizes, sizes
    )


def list_fragment_views(fragments: Fragments) -> list[Bytes]:
    ranges = zip(fragments.offsets.tolist(), fragments.sizes.tolist(), strict=True)
    return [fragments.buffer[offset : offset + size] for offset, size in ranges]


def encode_symbols(grid: Grid, payloads: Sequence[Bytes], symbols: Sequence[int]) -> Fragments:
    """Return `symbols` of each payload. An empty payload has a fragment of size 0."""
    payload_sizes = np.array(list(map(len, payloads)), np.int64)
    sizes = get_symbol_sizes(grid, payload_sizes)
    padded = create_packed_fragments(sizes * grid.data_count)
    zeros = np.zeros(grid.data_count * SYMBOL_ALIGNMENT_BYTES, np.uint8)
    copy_ranges(padded.addresses, np.array(list(map(get_address, payloads)), np.int64), payload_sizes)
    copy_ranges(
        padded.addresses + payload_sizes,
        np.full_like(sizes, get_address(zeros)),
        padded.sizes - payload_sizes,
    )
    fragments = create_packed_fragments(sizes * len(symbols))
    sources = {symbol: padded.addresses + symbol * sizes for symbol in range(grid.data_count)}
    _write_symbols(grid, sources, symbols, fragments.addresses, sizes)
    return fragments


class SymbolSet:
    """The fragments that nodes have returned for several uploads. Those with equal replies form a group."""

    def __init__(self, grid: Grid, symbol_sizes: Integers, expected_parity_counts: int | Integers) -> None:
        self._grid = grid
        self._symbol_sizes = symbol_sizes
        # By upload and node. The last column has the expected parity counts.
        self._parity_counts = np.full((len(symbol_sizes), grid.node_count + 1), _NOT_REQUESTED)
        self._parity_counts[:, -1] = expected_parity_counts
        self._addresses = np.zeros((len(symbol_sizes), grid.node_count), np.int64)
        self._buffers: list[Bytes] = []

    def add_fragments(self, node: int, indexes: list[int], fragments: Fragments) -> None:
        """A fragment whose size is not valid in the grid counts as absent."""
        counts, remainders = np.divmod(fragments.sizes, self._symbol_sizes[indexes])
        counts -= SYMBOLS_PER_SLICE
        is_valid = (counts[:, None] == self._grid.parity_counts).any(axis=1) & (remainders == 0)
        self._parity_counts[indexes, node] = np.where(is_valid, counts, _ABSENT)
        self._addresses[indexes, node] = fragments.addresses
        self._buffers.append(fragments.buffer)

    def choose_requests(self, *tiers: Sequence[int]) -> dict[int, list[int]]:
        """Return by node the indexes of the uploads to request next, from the earliest nodes of a tier.

        The nodes of a later tier are asked only after all earlier ones have answered.
        """
        requests = defaultdict[int, list[int]](list)
        for counts, indexes in self._group_uploads().items():
            for node in next(filter(None, (self._choose_nodes(counts, nodes) for nodes in tiers)), ()):
                requests[node] += indexes
        return requests

    def are_all_answered(self) -> NDArray[np.bool_]:
        """Return for each upload whether every node has answered."""
        return np.asarray((self._parity_counts != _NOT_REQUESTED).all(axis=1))

    def decode_symbols(self, symbols: Sequence[int]) -> Fragments:
        """Return `symbols` of each upload, or the size 0 for one with too few fragments."""
        fragments = create_packed_fragments(self._symbol_sizes * len(symbols))
        for counts, indexes in self._group_uploads().items():
            sizes, addresses = self._symbol_sizes[indexes], self._addresses[indexes]
            sources = {
                symbol: addresses[:, node] + rank * sizes
                for symbol, (node, rank) in self._locate_symbols(counts).items()
            }
            if len(sources) < self._grid.data_count:
                fragments.sizes[indexes] = 0
            else:
                _write_symbols(self._grid, sources, symbols, fragments.addresses[indexes], sizes)
        return fragments

    def _group_uploads(self) -> dict[tuple[int, ...], list[int]]:
        groups = defaultdict(list)
        for index, counts in enumerate(self._parity_counts.tolist()):
            groups[tuple(counts)].append(index)
        return groups

    def _locate_symbols(self, counts: tuple[int, ...]) -> dict[int, tuple[int, int]]:
        """Return by symbol a node that has returned it, and its rank in that node's fragment."""
        return {
            symbol: (node, rank)
            for node, count in enumerate(counts[:-1])
            if count >= 0
            for rank, symbol in enumerate(self._grid.list_symbols(node, count))
        }

    def _choose_nodes(self, counts: tuple[int, ...], nodes: Sequence[int]) -> list[int]:
        """A second holder of a slice adds only parity. If none suffice, all are asked for any surplus."""
        grid, symbols = self._grid, set(self._locate_symbols(counts))
        candidates, chosen = [node for node in nodes if counts[node] == _NOT_REQUESTED], []
        while candidates and len(symbols) < grid.data_count:
            node = min(candidates, key=lambda each: grid.get_slice_index(each) * SYMBOLS_PER_SLICE in symbols)
            candidates.remove(node)
            chosen.append(node)
            symbols.update(grid.list_symbols(node, counts[-1]))
        return chosen


def _write_symbols(
    grid: Grid, sources: dict[int, Integers], symbols: Sequence[int], addresses: Integers, sizes: Integers
) -> None:
    """Write `symbols` one after another at `addresses`. Those not in `sources` are computed."""
    targets = {symbol: addresses + rank * sizes for rank, symbol in enumerate(symbols)}

    def stack_addresses(columns: dict[int, Integers], keys: Sequence[int]) -> Integers:
        return np.stack([columns[key] for key in keys], axis=1)

    if copied := [symbol for symbol in symbols if symbol in sources]:
        outputs, originals = (stack_addresses(each, copied).reshape(-1) for each in (targets, sources))
        copy_ranges(outputs, originals, sizes.repeat(len(copied)))
    if computed := tuple(symbol for symbol in symbols if symbol not in sources):
        inputs = tuple(sorted(sources)[: grid.data_count])
        convert_symbols(
            inputs, stack_addresses(sources, inputs), computed, stack_addresses(targets, computed), sizes
        )
