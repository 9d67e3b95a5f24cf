"""BLAKE3 of many payloads in one call without the GIL.

The library releases the GIL for each payload, and under load the wait to get it back takes far longer than
the hash. See journal/sync-throughput.md.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba import extending, types
from numba.core import cgutils

from fedkin.compiled import libc
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import Integers, get_address
from fedkin.protocol.schema import Bytes

_LANE_COUNT, _BLOCK_BYTES, _CHUNK_BYTES, _DIGEST_WORDS = 16, 64, 1024, 8
_CHUNK_START, _CHUNK_END, _PARENT, _ROOT = 1, 2, 4, 8
_IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
_PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
_COLUMNS_AND_DIAGONALS = [
    [4 * row + (column + row * shift) % 4 for row in range(4)] for shift in (0, 1) for column in range(4)
]
# A state has a column for each lane. Its rows are the chaining value, and then these.
_COUNTER, _HIGH_COUNTER, _LENGTH, _FLAGS, _ROW_COUNT = range(_DIGEST_WORDS, _DIGEST_WORDS + 5)

_intrinsic: Callable[[Callable[..., Any]], Callable[..., Any]] = extending.intrinsic
_ir: Any = ir
_declare_function: Callable[..., Any] = cgutils.get_or_insert_function
_VECTOR = _ir.VectorType(_ir.IntType(32), _LANE_COUNT)


def compute_digests(payloads: Sequence[Bytes]) -> list[str]:
    """Return `compute_digest` of each payload."""
    extents = [value for payload in payloads for value in (get_address(payload), len(payload))]
    text, size = _hash_extents(np.array(extents, np.int64)).tobytes().hex(), 8 * _DIGEST_WORDS
    return [text[start : start + size] for start in range(0, len(text), size)]


@_intrinsic
def _compress_blocks(typing_context: Any, state: Any, addresses: Any, offset: Any) -> Any:
    """Update each lane's chaining value with the little-endian block at its address plus `offset`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        rows, lanes = (
            context.make_array(signature.args[index])(context, builder, arguments[index]).data
            for index in (0, 1)
        )
        rows = builder.bitcast(rows, _VECTOR.as_pointer())
        pointers = [cgutils.gep_inbounds(builder, rows, row) for row in range(_ROW_COUNT)]  # type: ignore[no-untyped-call]
        values = [builder.load(pointer, align=4) for pointer in pointers]
        values[_DIGEST_WORDS:_DIGEST_WORDS] = [_VECTOR([word] * _LANE_COUNT) for word in _IV[:4]]
        words = _load_transposed_blocks(builder, lanes, arguments[2])
        for _ in range(7):
            for index, quarter in enumerate(_COLUMNS_AND_DIAGONALS):
                _mix_quarter(builder, values, quarter, words[2 * index : 2 * index + 2])
            words = [words[index] for index in _PERMUTATION]
        for row in range(_DIGEST_WORDS):
            builder.store(builder.xor(values[row], values[row + _DIGEST_WORDS]), pointers[row], align=4)

    return types.void(state, addresses, types.int64), generate_code


def _load_transposed_blocks(builder: Any, lanes: Any, offset: Any) -> list[Any]:
    """Return one vector for each word of a block. Four perfect shuffles transpose 16 vectors."""
    vectors, half = [], _LANE_COUNT // 2
    for lane in range(_LANE_COUNT):
        address = builder.add(builder.load(builder.gep(lanes, [_ir.IntType(32)(lane)])), offset)
        vectors.append(builder.load(builder.inttoptr(address, _VECTOR.as_pointer()), align=1))
    masks = [
        _VECTOR([start + index // 2 + index % 2 * _LANE_COUNT for index in range(_LANE_COUNT)])
        for start in (0, half)
    ]
    for _ in range(4):
        pairs = zip(vectors[:half], vectors[half:], strict=True)
        vectors = [builder.shuffle_vector(*pair, mask) for pair in pairs for mask in masks]
    return vectors


def _mix_quarter(builder: Any, values: list[Any], indexes: list[int], words: list[Any]) -> None:
    """Emit the function G of the specification."""
    rotate = _declare_function(builder.module, _ir.FunctionType(_VECTOR, [_VECTOR] * 3), "llvm.fshr.v16i32")
    first, second, third, fourth = indexes
    for word, counts in zip(words, ((16, 12), (8, 7)), strict=True):
        values[first] = builder.add(values[first], word)
        for (total, addend, target), count in zip(
            ((first, second, fourth), (third, fourth, second)), counts, strict=True
        ):
            values[total] = builder.add(values[total], values[addend])
            mixed = builder.xor(values[target], values[total])
            values[target] = builder.call(rotate, [mixed, mixed, _VECTOR([count] * _LANE_COUNT)])


@numba.njit()
def _reset_state(state: Any, flags: int) -> None:
    for lane in range(_LANE_COUNT):
        for row in range(_DIGEST_WORDS):
            state[row, lane] = _IV[row]
        state[_COUNTER, lane] = state[_HIGH_COUNTER, lane] = 0
        state[_LENGTH, lane], state[_FLAGS, lane] = _BLOCK_BYTES, flags


@numba.njit()
def _copy_value(state: Any, lane: int, values: Any, index: int) -> None:
    for row in range(_DIGEST_WORDS):
        values[index, row] = state[row, lane]


@numba.njit()
def _hash_chunks(state: Any, lanes: Integers, address: int, size: int, tail: Bytes, values: Any) -> None:
    """Store the chaining value of each chunk. `tail` gets the last one, padded with zeros."""
    last_chunk, tail_address = len(values) - 1, np.intp(tail.ctypes.data)
    tail_size = size - last_chunk * _CHUNK_BYTES
    last_offset = max(0, tail_size - 1) // _BLOCK_BYTES * _BLOCK_BYTES
    tail[:] = 0
    libc.memmove(tail_address, address + size - tail_size, tail_size)
    for start in range(0, len(values), _LANE_COUNT):
        _reset_state(state, 0)
        tail_lane = last_chunk - start
        for lane in range(_LANE_COUNT):
            state[_COUNTER, lane] = start + lane
            lanes[lane] = address + (start + lane) * _CHUNK_BYTES if lane < tail_lane else tail_address
        for offset in range(0, _CHUNK_BYTES, _BLOCK_BYTES):
            flags = _CHUNK_START * (offset == 0) | _CHUNK_END * (offset == _CHUNK_BYTES - _BLOCK_BYTES)
            for lane in range(_LANE_COUNT):
                state[_FLAGS, lane] = flags
            ends_tail = tail_lane < _LANE_COUNT and offset == last_offset
            if ends_tail:
                state[_LENGTH, tail_lane] = tail_size - offset
                state[_FLAGS, tail_lane] = flags | _CHUNK_END | _ROOT * (last_chunk == 0)
            _compress_blocks(state, lanes, offset)
            if ends_tail:
                _copy_value(state, tail_lane, values, last_chunk)
        for lane in range(min(_LANE_COUNT, tail_lane)):
            _copy_value(state, lane, values, start + lane)


@numba.njit()
def _hash_parents(state: Any, lanes: Integers, values: Any) -> None:
    """Reduce `values` level by level, until the first is the root. An odd one moves up unchanged."""
    count = len(values)
    while count > 1:
        pair_count = count // 2
        for start in range(0, pair_count, _LANE_COUNT):
            _reset_state(state, _PARENT | _ROOT * (count == 2))
            for lane in range(_LANE_COUNT):
                lanes[lane] = np.intp(values.ctypes.data) + min(start + lane, pair_count - 1) * _BLOCK_BYTES
            _compress_blocks(state, lanes, 0)
            for lane in range(min(_LANE_COUNT, pair_count - start)):
                _copy_value(state, lane, values, start + lane)
        for row in range(_DIGEST_WORDS * (count % 2)):
            values[pair_count, row] = values[count - 1, row]
        count -= pair_count


@numba.njit((types.int64[::1],), nogil=True, cache=IS_CACHE_WRITABLE)
def _hash_extents(extents: Integers) -> Any:
    """`extents` alternates between an address and a size below 4 TiB."""
    digests = np.empty((len(extents) // 2, _DIGEST_WORDS), np.uint32)
    state, lanes = np.empty((_ROW_COUNT, _LANE_COUNT), np.uint32), np.empty(_LANE_COUNT, np.int64)
    tail = np.empty(_CHUNK_BYTES, np.uint8)
    for index in range(len(digests)):
        address, size = extents[2 * index], extents[2 * index + 1]
        values = np.empty((max(1, -(-size // _CHUNK_BYTES)), _DIGEST_WORDS), np.uint32)
        _hash_chunks(state, lanes, address, size, tail, values)
        _hash_parents(state, lanes, values)
        for row in range(_DIGEST_WORDS):
            digests[index, row] = values[0, row]
    return digests
