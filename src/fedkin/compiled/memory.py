"""Addresses, views, copies and checksums of byte ranges, without the GIL. The caller keeps them alive."""

from typing import Any, TypeAlias, TypeVar

import numba
import numpy as np
from numba import types
from numpy.typing import NDArray

from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.vectors import convert_to_pointer, load_scalar
from fedkin.protocol.schema import Bytes

BLOCK_BYTES = 4096
"""Alignment of the offsets, sizes and buffers of direct I/O."""

Integers: TypeAlias = NDArray[np.int64]
INTEGERS: Any = types.Array(types.int64, 1, "A", readonly=True)
"""The numba type that accepts every one-dimensional int64 array."""
SizeT = TypeVar("SizeT", int, Integers)

_XXH64_PRIMES = tuple(
    map(
        np.uint64,
        (0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5),
    )
)
_copy_bytes: Any = types.ExternalFunction("memmove", types.intp(types.intp, types.intp, types.intp))


# The signatures reject strided arrays, whose address would not describe their content.
@numba.njit(
    [(types.Array(types.uint8, 1, "C", readonly=is_readonly),) for is_readonly in (False, True)],
    cache=IS_CACHE_WRITABLE,
)
def get_address(array: Bytes) -> int:
    return array.ctypes.data


@numba.njit(inline="always")
def view_memory(address: int, offset: int, count: int, dtype: Any) -> Any:
    return numba.carray(convert_to_pointer(np.intp(address) + offset), count, dtype)  # type: ignore[attr-defined]


def round_up(size: SizeT, alignment: int) -> SizeT:
    return size + -size % alignment


def allocate_aligned(size: int) -> Bytes:
    buffer = np.empty(size + BLOCK_BYTES, np.uint8)
    start = -get_address(buffer) % BLOCK_BYTES
    return buffer[start : start + size]


@numba.njit((types.Array(types.uint8, 2, "C", readonly=True),), cache=IS_CACHE_WRITABLE)
def get_row_addresses(matrix: Bytes) -> Integers:
    """Compiled, since NumPy's `arange` releases the GIL."""
    addresses: Integers = np.intp(matrix.ctypes.data) + matrix.shape[1] * np.arange(len(matrix))
    return addresses


@numba.njit(types.void(INTEGERS, INTEGERS, INTEGERS), nogil=True, cache=IS_CACHE_WRITABLE)
def copy_ranges(targets: Integers, sources: Integers, sizes: Integers) -> None:
    if min(len(targets), len(sources)) < len(sizes):
        raise ValueError("expected a target and a source for each element of sizes")
    for index in range(len(sizes)):
        if sizes[index] < 0:
            raise ValueError("sizes must not be negative")
        _copy_bytes(targets[index], sources[index], sizes[index])


@numba.njit(inline="always")
def _rotate_bits(value: Any, count: int) -> Any:
    return value << np.uint64(count) | value >> np.uint64(64 - count)


@numba.njit(inline="always")
def _mix_word(state: Any, word: Any) -> Any:
    return _rotate_bits(state + word * _XXH64_PRIMES[1], 31) * _XXH64_PRIMES[0]


@numba.njit(types.uint64(types.intp, types.intp, types.uint64), nogil=True, cache=IS_CACHE_WRITABLE)
def compute_checksum(address: int, size_bytes: int, seed: Any) -> Any:
    """Return XXH64 of a multiple of 8 bytes, at least 32. The library would take the GIL for each range."""
    primes, end = _XXH64_PRIMES, address + size_bytes
    first, second, third, fourth = seed + primes[0] + primes[1], seed + primes[1], seed, seed - primes[0]
    for start in range(address, end - 31, 32):
        first = _mix_word(first, load_scalar(start, np.uint64))
        second = _mix_word(second, load_scalar(start + 8, np.uint64))
        third = _mix_word(third, load_scalar(start + 16, np.uint64))
        fourth = _mix_word(fourth, load_scalar(start + 24, np.uint64))
    state = (
        _rotate_bits(first, 1) + _rotate_bits(second, 7) + _rotate_bits(third, 12) + _rotate_bits(fourth, 18)
    )
    for lane in (first, second, third, fourth):
        state = (state ^ _mix_word(np.uint64(0), lane)) * primes[0] + primes[3]
    state += np.uint64(size_bytes)
    for start in range(end - size_bytes % 32, end, 8):
        state = _rotate_bits(state ^ _mix_word(np.uint64(0), load_scalar(start, np.uint64)), 27)
        state = state * primes[0] + primes[3]
    state = (state ^ state >> np.uint64(33)) * primes[1]
    state = (state ^ state >> np.uint64(29)) * primes[2]
    return state ^ state >> np.uint64(32)
