"""A systematic Reed-Solomon code over GF(256), on many payloads in one call and without the GIL.

Symbol i is data symbol i if i is below the data count, and otherwise the sum over all j of data symbol j
divided by (i XOR j). That is ISA-L's Cauchy code. journal/grid.md compares the speeds.
"""

import functools
from typing import Any

import numba
import numpy as np
from numba import types

from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import Integers
from fedkin.compiled.vectors import LANE_COUNT, fill_vector, load_vector, store_vector
from fedkin.protocol.schema import Bytes

SYMBOL_ALIGNMENT_BYTES = 4 * LANE_COUNT
_POLYNOMIAL = 0x11D
_GROUP_SIZE = 5
"""The kernel tabulates every sum of this many source symbols."""


def _create_products() -> Bytes:
    products, multiples = np.zeros((256, 256), np.uint8), np.arange(256)
    for bit in range(8):
        products ^= np.outer(multiples, np.arange(256) >> bit & 1).astype(np.uint8)
        multiples = multiples << 1 ^ (multiples >> 7) * _POLYNOMIAL
    return products


_PRODUCTS = _create_products()
_INVERSES = (_PRODUCTS == 1).argmax(axis=1).astype(np.uint8)


def convert_symbols(
    source_symbols: tuple[int, ...],
    sources: Integers,
    target_symbols: tuple[int, ...],
    targets: Integers,
    symbol_size: int | Integers,
) -> None:
    """Compute symbols from as many distinct symbols as there are data symbols. This encodes and decodes.

    `sources` and `targets` have one row of addresses for each payload. `symbol_size` is a multiple of
    `SYMBOL_ALIGNMENT_BYTES`, or has one for each payload.
    """
    expected_shapes = (len(sources), len(source_symbols)), (len(sources), len(target_symbols))
    sizes = np.full(len(sources), symbol_size, np.int64)
    if (sources.shape, targets.shape) != expected_shapes or (sizes % SYMBOL_ALIGNMENT_BYTES).any():
        raise ValueError(
            f"got sources of shape {sources.shape}, targets of shape {targets.shape} and symbol_size "
            f"{symbol_size}, expected the shapes {expected_shapes} and a multiple of {SYMBOL_ALIGNMENT_BYTES}"
        )
    if target_symbols:
        _sum_symbols(_create_schedule(source_symbols, target_symbols), sources, targets, sizes)


def _create_generator_rows(symbols: tuple[int, ...], data_count: int) -> Bytes:
    rows, columns = np.array(symbols)[:, None], np.arange(data_count)
    return np.array(np.where(rows < data_count, rows == columns, _INVERSES[rows ^ columns]), np.uint8)


@functools.lru_cache(maxsize=1024)
def _create_schedule(source_symbols: tuple[int, ...], target_symbols: tuple[int, ...]) -> Integers:
    """Return, by target, bit and group of sources, the offset of the tabulated sum that has this bit."""
    count = len(source_symbols)
    if len(set(source_symbols)) != count:
        raise ValueError(f"source_symbols {source_symbols} are not distinct")
    # Column operations turn the sources' rows into the identity, and so the targets' into the coefficients.
    columns = _create_generator_rows(source_symbols + target_symbols, count).T.copy()
    for index in range(count):
        pivot = index + int(np.flatnonzero(columns[index:, index])[0])
        columns[[index, pivot]] = columns[[pivot, index]]
        normalized = _PRODUCTS[_INVERSES[columns[index, index]], columns[index]]
        columns ^= _PRODUCTS[columns[:, index, None], normalized]
        columns[index] = normalized
    coefficients = np.pad(columns[:, count:].T, ((0, 0), (0, -count % _GROUP_SIZE)))
    bits = np.unpackbits(coefficients[:, None], axis=1).reshape(len(target_symbols), 8, -1, _GROUP_SIZE)
    entries = bits @ 2 ** np.arange(_GROUP_SIZE) + 2**_GROUP_SIZE * np.arange(bits.shape[2])
    return np.ascontiguousarray(entries * SYMBOL_ALIGNMENT_BYTES)


@numba.njit(inline="always")
def _double_vector(vector: Any) -> Any:
    return (vector + vector) ^ ((vector >> 7) & (_POLYNOMIAL & 0xFF))


@numba.njit(
    (types.int64[:, :, ::1], types.int64[:, :], types.int64[:, :], types.int64[::1]),
    nogil=True,
    cache=IS_CACHE_WRITABLE,
)
def _sum_symbols(schedule: Integers, sources: Integers, targets: Integers, symbol_sizes: Integers) -> None:
    """Horner's rule over the bits of the coefficients needs only additions, which every CPU vectorizes."""
    step, group_count = SYMBOL_ALIGNMENT_BYTES, schedule.shape[2]
    memory = np.zeros((group_count << _GROUP_SIZE) * step + LANE_COUNT, np.uint8)
    table = np.intp(memory.ctypes.data) + LANE_COUNT - 1 & -LANE_COUNT
    for row in range(len(sources)):
        for offset in range(0, symbol_sizes[row], step):
            for source in range(sources.shape[1]):
                group = table + (source // _GROUP_SIZE << _GROUP_SIZE) * step
                known_bytes = step << source % _GROUP_SIZE
                for lane in range(0, step, LANE_COUNT):
                    vector = load_vector(sources[row, source] + offset + lane, np.int8)
                    for entry in range(group + lane, group + known_bytes, step):
                        store_vector(entry + known_bytes, load_vector(entry, np.int8) ^ vector)
            for target in range(len(schedule)):
                first = second = third = fourth = fill_vector(0, np.int8)
                for bit in range(8):
                    first, second = _double_vector(first), _double_vector(second)
                    third, fourth = _double_vector(third), _double_vector(fourth)
                    for group_index in range(group_count):
                        entry = table + schedule[target, bit, group_index]
                        first = first ^ load_vector(entry, np.int8)
                        second = second ^ load_vector(entry + LANE_COUNT, np.int8)
                        third = third ^ load_vector(entry + 2 * LANE_COUNT, np.int8)
                        fourth = fourth ^ load_vector(entry + 3 * LANE_COUNT, np.int8)
                output = targets[row, target] + offset
                store_vector(output, first)
                store_vector(output + LANE_COUNT, second)
                store_vector(output + 2 * LANE_COUNT, third)
                store_vector(output + 3 * LANE_COUNT, fourth)
    memory[0] = 0  # Without a later use, numba would free the table early.
