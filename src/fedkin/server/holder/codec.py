"""Converts between the payloads of one size and their fragments in the grid."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fedkin.cluster.network.channel import Extents
from fedkin.compiled.memory import copy_ranges, get_address, get_row_addresses, round_up
from fedkin.ledger.placement.grid import SYMBOLS_PER_SLICE, Grid
from fedkin.protocol.schema import Bytes
from fedkin.storage.erasure import SYMBOL_ALIGNMENT_BYTES, convert_symbols


class EncodedFragments(NamedTuple):
    """One node's fragments of several payloads."""

    extents: Extents
    """Two for each fragment: the slice, and the other symbols."""
    fragment_size: int
    buffers: tuple[Bytes, ...]
    """The memory of `extents`."""


def get_symbol_size(grid: Grid, payload_size: int) -> int:
    return round_up(-(-payload_size // grid.data_count), SYMBOL_ALIGNMENT_BYTES)


def get_slice_size(grid: Grid, payload_size: int) -> int:
    return SYMBOLS_PER_SLICE * get_symbol_size(grid, payload_size)


class FragmentCodec:
    def __init__(self, grid: Grid, payload_size: int) -> None:
        self.grid = grid
        self.payload_size = payload_size
        self.symbol_size = get_symbol_size(grid, payload_size)
        self.slice_size = SYMBOLS_PER_SLICE * self.symbol_size
        self.padded_size = grid.slice_count * self.slice_size
        self._data_symbols = tuple(range(grid.data_count))

    def get_fragment_size(self, parity_count: int) -> int:
        return self.slice_size + parity_count * self.symbol_size

    def get_parity_count(self, fragment_size: int) -> int:
        return (fragment_size - self.slice_size) // self.symbol_size

    def pad_payloads(self, payloads: Sequence[Bytes]) -> Bytes:
        """Return one row for each payload."""
        if sizes := set(map(len, payloads)) - {self.payload_size}:
            raise ValueError(f"a payload has {min(sizes)} bytes, expected {self.payload_size}")
        padded = np.empty((len(payloads), self.padded_size), np.uint8)
        padded[:, self.payload_size :] = 0
        sources = np.fromiter(map(get_address, payloads), np.int64, len(payloads))
        copy_ranges(get_row_addresses(padded), sources, np.full(len(payloads), self.payload_size))
        return padded

    def encode_fragments(
        self, padded: Bytes, parity_counts: Mapping[int, int]
    ) -> dict[int, EncodedFragments]:
        """Return the fragments of the rows of `padded`. `parity_counts` and the result are by node."""
        grid, size, rows = self.grid, self.symbol_size, get_row_addresses(padded)[:, None]
        symbols: list[int] = []
        # For each node and extent: the offset in a row, the size, and whether the row is one of `parity`.
        ranges = []
        for node, count in parity_counts.items():
            start = grid.get_slice_index(node) * self.slice_size
            if count == grid.full_parity_count:
                ranges += [(start, self.padded_size - start, 0), (0, start, 0)]
            else:
                ranges += [(start, self.slice_size, 0), (len(symbols) * size, count * size, 1)]
                symbols += grid.list_symbols(node, count)[SYMBOLS_PER_SLICE:]
        parity = np.empty((len(padded), len(symbols) * size), np.uint8)
        parity_rows = get_row_addresses(parity)[:, None]
        if symbols:
            sources, targets = (
                rows + size * np.arange(grid.data_count),
                parity_rows + size * np.arange(len(symbols)),
            )
            convert_symbols(self._data_symbols, sources, tuple(symbols), targets, size)
        offsets, sizes, is_parity = np.array(ranges).reshape(-1, 1, 2, 3).transpose(3, 0, 1, 2)
        extents = np.empty((len(parity_counts), len(padded), 2, 2), np.int64)
        extents[..., 0], extents[..., 1] = np.where(is_parity, parity_rows, rows) + offsets, sizes
        return {
            node: EncodedFragments(each.reshape(-1, 2), self.get_fragment_size(count), (padded, parity))
            for (node, count), each in zip(parity_counts.items(), extents, strict=True)
        }

    def encode_node_fragments(self, payloads: Sequence[Bytes], node: int, parity_count: int) -> Bytes:
        """Return one node's fragment of each payload, as the rows of a matrix."""
        encoded = self.encode_fragments(self.pad_payloads(payloads), {node: parity_count})[node]
        fragments = np.empty(len(payloads) * encoded.fragment_size, np.uint8)
        sources, sizes = encoded.extents.T
        copy_ranges(get_address(fragments) + sizes.cumsum() - sizes, sources, sizes)
        return fragments.reshape(len(payloads), -1)

    def encode_fragment(self, payload: Bytes, node: int, parity_count: int) -> Bytes:
        return self.encode_node_fragments([payload], node, parity_count).reshape(-1)
