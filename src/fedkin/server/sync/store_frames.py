"""Builds the store frames of a round, for payloads of any sizes. A frame refers to their memory."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numba
import numpy as np
from numba import types

from fedkin.compiled import libc
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import Integers, get_address
from fedkin.ledger.placement.grid import SYMBOLS_PER_SLICE, Grid
from fedkin.ledger.placement.keys import create_key
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.codec import get_symbol_size
from fedkin.server.holder.frames import ITEM_DTYPE, StoreRequest
from fedkin.storage.erasure import convert_symbols

_MATRIX: Any = types.int64[:, ::1]


class StoredValue(NamedTuple):
    key: bytes
    federation_id: int
    client_index: int
    """-1 in an import, whose slices are not cached."""
    data: Bytes


def create_store_requests(
    grid: Grid,
    layout_tag: int,
    nodes: Sequence[int],
    parity_count: int,
    payloads: Sequence[StoredValue],
    replicated_values: Sequence[StoredValue] = (),
) -> list[StoreRequest]:
    """Return the frame of each of `nodes`: its fragments of `payloads`, and all of `replicated_values`.

    The keys of `payloads` are attempt ids. The others have their tags, and sizes that are multiples of 64.
    """
    items, ranges = [], []
    for key, federation_id, client_index, data in payloads:
        symbol_size = get_symbol_size(grid, len(data))
        slice_size = SYMBOLS_PER_SLICE * symbol_size
        sizes = slice_size + parity_count * symbol_size, slice_size * (client_index >= 0)
        items.append((create_key(key, layout_tag), federation_id, client_index, *sizes))
        ranges.append((get_address(data), len(data), symbol_size))
    for key, federation_id, client_index, data in replicated_values:
        items.append((key, federation_id, client_index, len(data), 0))
        ranges.append((get_address(data), len(data), 0))
    # By symbol, its column in the table of addresses.
    columns = {symbol: symbol for symbol in range(grid.data_count)}
    node_columns = [
        [columns.setdefault(symbol, len(columns)) for symbol in grid.list_symbols(node, parity_count)]
        for node in nodes
    ]
    sources, symbols, count = np.array(ranges), tuple(columns), grid.data_count
    addresses, memory = _locate_symbols(sources[: len(payloads)], count, len(symbols))
    if len(symbols) > count:
        symbol_sizes = sources[: len(payloads), 2]
        convert_symbols(
            symbols[:count], addresses[:, :count], symbols[count:], addresses[:, count:], symbol_sizes
        )
    item_words = np.array(items, ITEM_DTYPE).view(np.int64)
    extents, head = _list_extents(item_words, sources, addresses, np.array(node_columns))
    buffers = head, memory, payloads, replicated_values
    return [StoreRequest(each, buffers) for each in extents]


@numba.njit((_MATRIX, types.int64, types.int64), nogil=True, cache=IS_CACHE_WRITABLE)
def _locate_symbols(sources: Integers, data_count: int, symbol_count: int) -> tuple[Integers, Bytes]:
    """Return the address of each symbol of each payload, and the memory of padded and of parity symbols."""
    addresses, size_bytes = np.empty((len(sources), symbol_count), np.int64), 0
    for source in sources:
        size_bytes += (symbol_count - source[1] // source[2]) * source[2]
    memory, offset = np.empty(size_bytes, np.uint8), 0
    for row, (address, size, symbol_size) in enumerate(sources):
        whole_count, tail_size = divmod(size, symbol_size)
        start = np.intp(memory.ctypes.data) + offset
        libc.memmove(start, address + size - tail_size, tail_size)
        memory[offset + tail_size : offset + (data_count - whole_count) * symbol_size] = 0
        for column in range(symbol_count):
            base = address if column < whole_count else start - whole_count * symbol_size
            addresses[row, column] = base + column * symbol_size
        offset += (symbol_count - whole_count) * symbol_size
    return addresses, memory


@numba.njit((types.int64[::1], _MATRIX, _MATRIX, _MATRIX), cache=IS_CACHE_WRITABLE)
def _list_extents(
    item_words: Integers, sources: Integers, addresses: Integers, node_columns: Integers
) -> tuple[Integers, Integers]:
    """Return the extents by node, and the memory of their first one."""
    head = np.empty(1 + len(item_words), np.int64)
    head[0] = len(sources)
    libc.memmove(head.ctypes.data + 8, item_words.ctypes.data, item_words.nbytes)
    extent_count = 1 + len(sources) + len(addresses) * (node_columns.shape[1] - 1)
    extents = np.empty((len(node_columns), extent_count, 2), np.int64)
    for node, frame in enumerate(extents):
        frame[0, 0], frame[0, 1], index = head.ctypes.data, head.nbytes, 1
        for row in range(len(addresses)):
            for column in node_columns[node]:
                frame[index, 0], frame[index, 1] = addresses[row, column], sources[row, 2]
                index += 1
        for row in range(len(addresses), len(sources)):
            frame[index, 0], frame[index, 1] = sources[row, 0], sources[row, 1]
            index += 1
    return extents, head
