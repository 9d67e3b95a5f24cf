"""The weighted sum of uploads, on any byte range of their payloads.

Each element is accumulated in float64 in input order, with separate IEEE multiplications and additions,
and rounded at the end. The result is therefore bit-identical on every CPU and for every slicing, which
lets a node recompute a model from its lineage. See journal/blend-kernel.md. The blocks of the encoding
`int8` have their own kernel with the same property.
"""

import functools
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numba
import numpy as np
from numba import types
from numba.np.unsafe.ndarray import to_fixed_tuple
from numpy.typing import NDArray

from fedkin.attention.int8_blend import accumulate_blocks, blend_blocks, compute_factors, round_blocks
from fedkin.compiled import libc
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import copy_ranges, get_address, view_memory
from fedkin.protocol.int8 import BLOCK_BYTES, Int8Schema
from fedkin.protocol.schema import DTYPES, FLOAT_LIMITS, Buffer, Bytes, Schema, view_bytes

_BLOCK_ELEMENTS = 32768
_STREAM_COUNT = 11
"""Inputs per pass. One core needs this many streams to saturate its memory bandwidth; 33 is 3 passes."""
# The kinds of a program's steps. That of floats is their size in bytes.
_END, _COPY, _FLOAT16, _BLOCKS, _FLOAT32, _FLOAT64 = 0, 1, 2, 3, 4, 8
_STEP_WORDS = 5


class _FloatRange(NamedTuple):
    offset: int
    element_count: int
    dtype: Any
    table: NDArray[np.float32] | None
    limit: float


def blend_rows(
    schema: Schema,
    start: int,
    size_bytes: int,
    input_addresses: NDArray[np.uintp],
    weights: NDArray[np.float64],
    input_counts: NDArray[np.int64],
    output_addresses: NDArray[np.uintp],
) -> None:
    """Blend bytes `start` to `start + size_bytes` of the payloads of each row, without the GIL.

    `input_addresses[row, :input_counts[row]]` point to byte `start` of the row's inputs, the client's own
    first, and may be unaligned. `start` and `size_bytes` are multiples of 64, unless the range ends with the
    payload. Integer and boolean tensors and padding are copied from the first input. The caller keeps all
    buffers alive, and no output overlaps an input.
    """
    row_count, max_input_count = input_addresses.shape
    if weights.shape != input_addresses.shape or not len(input_counts) == len(output_addresses) == row_count:
        raise ValueError(
            f"got input_addresses of shape {input_addresses.shape}, weights of shape {weights.shape}, "
            f"{len(input_counts)} input_counts and {len(output_addresses)} output_addresses"
        )
    if not row_count:
        return
    if input_counts.min() < 1 or input_counts.max() > max_input_count:
        raise ValueError(f"input_counts must be between 1 and {max_input_count}, got {input_counts}")
    # Writable and contiguous, so that one compiled signature serves every caller.
    program = create_blend_program(schema, start, size_bytes)
    _blend_rows(
        program.ctypes.data,
        np.require(input_addresses, np.uintp, ("C", "W")),
        np.require(weights, np.float64, ("C", "W")),
        np.require(input_counts, np.int64, ("C", "W")),
        np.require(output_addresses, np.uintp, ("C", "W")),
    )


def create_blend_program(schema: Schema, start: int, size_bytes: int) -> NDArray[np.int64]:
    """Describe a byte range to `blend_row`, so that one compiled call can blend rows of any schemas.

    Each row is a step: its kind, offset and element count, and two parameters. The last kind is `_END`.
    """
    position = _get_block_bytes(schema, start, size_bytes)
    steps = [(_BLOCKS, 0, position // BLOCK_BYTES, start, 0)] if position else []
    for offset, count, dtype, table, limit in _list_float_ranges(schema, start, size_bytes):
        if position < offset:
            steps.append((_COPY, position, offset - position, 0, 0))
        position = offset + count * dtype.itemsize
        limit_bits, table_address = (
            int(np.float64(limit).view(np.int64)),
            0 if table is None else table.ctypes.data,
        )
        steps.append((dtype.itemsize, offset, count, limit_bits, table_address))
    steps += [(_COPY, position, size_bytes - position, 0, 0), (_END, 0, 0, 0, 0)]
    return np.array(steps, np.int64)


def blend_stream(
    schema: Schema, start: int, input_addresses: Iterable[int], weights: NDArray[np.float64], output: Bytes
) -> None:
    """Blend one row like `blend_rows`, bit for bit, but with only one input in memory at a time.

    Each address is used until the next one is requested. The sums take up to four times the size of
    `output`, which is undefined if there are fewer addresses than weights.
    """
    output_address, ranges = get_address(output), _list_float_ranges(schema, start, len(output))
    float_sums = [np.full(each.element_count, -0.0) for each in ranges]
    block_count = _get_block_bytes(schema, start, len(output)) // BLOCK_BYTES * (len(weights) > 1)
    block_sums, factors = np.zeros((block_count, BLOCK_BYTES), np.float32), np.empty(len(weights), np.float32)
    seed = compute_factors(np.array(weights), factors)
    for index, address in enumerate(input_addresses):
        if not index:
            copy_ranges(*np.array([[output_address], [address], [len(output)]]))
        accumulate_blocks(address, factors[index], block_sums, output_address)
        for each, sums in zip(ranges, float_sums, strict=True):
            _accumulate_floats(address + each.offset, weights[index], each.dtype, each.table, sums)
    round_blocks(block_sums, output_address, start, seed)
    for each, sums in zip(ranges, float_sums, strict=True):
        _round_floats(sums, each.dtype, each.table, each.limit, output_address + each.offset)


def blend_range(
    schema: Schema, start: int, inputs: Sequence[Bytes], weights: Sequence[float], output: Bytes
) -> None:
    """Blend one row. Each input holds bytes `start` to `start + len(output)` of a payload."""
    if not inputs or len(inputs) != len(weights):
        raise ValueError(
            f"got {len(inputs)} inputs and {len(weights)} weights, expected equal positive counts"
        )
    size = len(output)
    if set(map(len, inputs)) != {size}:
        raise ValueError(
            f"inputs have {sorted(set(map(len, inputs)))} bytes, expected {size} like the output"
        )
    blend_rows(
        schema,
        start,
        size,
        np.array([[get_address(array) for array in inputs]], np.uintp),
        np.array([weights], np.float64),
        np.array([len(inputs)]),
        np.array([get_address(output)], np.uintp),
    )


def blend_parameters(schema: Schema, payloads: Sequence[Buffer], weights: Sequence[float]) -> Bytes:
    """Return the blend of whole payloads. The first one is the client's own."""
    output = np.empty(schema.size_bytes, np.uint8)
    blend_range(schema, 0, [view_bytes(payload) for payload in payloads], weights, output)
    return output


def _get_block_bytes(schema: Schema, start: int, size_bytes: int) -> int:
    """Return how many of the range's first bytes are `int8` blocks."""
    block_count = schema.block_count if isinstance(schema, Int8Schema) else 0
    return min(max(block_count * BLOCK_BYTES - start, 0), size_bytes)


def _list_float_ranges(schema: Schema, start: int, size_bytes: int) -> list[_FloatRange]:
    ranges = []
    for region in schema.float_regions:
        first, last = max(region.start - start, 0), min(region.stop - start, size_bytes)
        if first < last:
            dtype, table = DTYPES[region.dtype], None
            if dtype.itemsize == 2:
                dtype, table = DTYPES["U16"], _get_table(region.dtype)
            count = (last - first) // dtype.itemsize
            ranges.append(_FloatRange(first, count, dtype, table, FLOAT_LIMITS[region.dtype]))
    return ranges


@functools.cache
def _get_table(dtype_name: str) -> NDArray[np.float32]:
    """Return the value of every bit pattern of a 16-bit float type, which numba cannot read itself."""
    return np.arange(2**16, dtype=np.uint16).view(DTYPES[dtype_name]).astype(np.float32)


@numba.njit
def _decode_value(value: Any, table: NDArray[np.float32] | None) -> Any:
    if table is None:
        return np.float64(value)
    return np.float64(table[value])


@numba.njit
def _encode_value(value: float, table: NDArray[np.float32] | None) -> Any:
    """Round a finite value to float32 and then to the nearest even 16-bit float, if `table` is given."""
    if table is None:
        return value
    bits = np.int64(np.float32(value).view(np.uint32))
    if table[0x3F80] == 1.0:  # bfloat16
        return (bits + 0x7FFF + ((bits >> 16) & 1)) >> 16
    sign, magnitude = (bits >> 16) & 0x8000, bits & 0x7FFFFFFF
    if magnitude < 0x38800000:  # A subnormal float16 is a multiple of 2**-24.
        return sign | np.int64(np.rint(abs(np.float32(value)) * 2.0**24))
    return sign | ((magnitude - 0x38000000 + 0xFFF + ((magnitude >> 13) & 1)) >> 13)


@numba.njit(nogil=True, cache=IS_CACHE_WRITABLE)
def _accumulate_floats(
    address: int, weight: float, dtype: Any, table: NDArray[np.float32] | None, sums: NDArray[np.float64]
) -> None:
    values = view_memory(address, 0, len(sums), dtype)
    for i in range(len(sums)):
        sums[i] += weight * _decode_value(values[i], table)


@numba.njit(nogil=True, cache=IS_CACHE_WRITABLE)
def _round_floats(
    sums: NDArray[np.float64], dtype: Any, table: NDArray[np.float32] | None, limit: float, address: int
) -> None:
    output = view_memory(address, 0, len(sums), dtype)
    for i in range(len(sums)):
        output[i] = _encode_value(min(max(sums[i], -limit), limit), table)


@numba.njit
def _sum_inputs(
    addresses: NDArray[np.uintp],
    offset: int,
    weights: NDArray[np.float64],
    dtype: Any,
    table: NDArray[np.float32] | None,
    limit: float,
    output: NDArray[Any],
) -> None:
    """Sum in blocks whose accumulators stay in cache, reading `_STREAM_COUNT` inputs per pass.

    Rounded weights can sum to slightly more than 1, so results are clamped to the finite range.
    """
    item_size = view_memory(addresses[0], 0, 0, dtype).itemsize
    # The last pass is filled up with the last input at weight 0, which changes no bit of the sums.
    padding_count = -len(addresses) % _STREAM_COUNT
    addresses = np.concatenate((addresses, np.full(padding_count, addresses[-1])))
    weights = np.concatenate((weights, np.zeros(padding_count)))
    sums = np.empty(_BLOCK_ELEMENTS, np.float64)
    for block_start in range(0, len(output), _BLOCK_ELEMENTS):
        count = min(_BLOCK_ELEMENTS, len(output) - block_start)
        block_offset = offset + block_start * item_size
        # Negative zero is the identity of addition, so one input with weight 1 is returned unchanged.
        sums[:count] = -0.0
        for first in range(0, len(addresses), _STREAM_COUNT):
            # Written out, because LLVM does not vectorize a loop that contains a loop over the inputs.
            factors: Any = to_fixed_tuple(weights[first:], _STREAM_COUNT)  # type: ignore[call-arg]
            input_0 = view_memory(addresses[first], block_offset, count, dtype)
            input_1 = view_memory(addresses[first + 1], block_offset, count, dtype)
            input_2 = view_memory(addresses[first + 2], block_offset, count, dtype)
            input_3 = view_memory(addresses[first + 3], block_offset, count, dtype)
            input_4 = view_memory(addresses[first + 4], block_offset, count, dtype)
            input_5 = view_memory(addresses[first + 5], block_offset, count, dtype)
            input_6 = view_memory(addresses[first + 6], block_offset, count, dtype)
            input_7 = view_memory(addresses[first + 7], block_offset, count, dtype)
            input_8 = view_memory(addresses[first + 8], block_offset, count, dtype)
            input_9 = view_memory(addresses[first + 9], block_offset, count, dtype)
            input_10 = view_memory(addresses[first + 10], block_offset, count, dtype)
            for i in range(count):
                total = sums[i]
                total += factors[0] * _decode_value(input_0[i], table)
                total += factors[1] * _decode_value(input_1[i], table)
                total += factors[2] * _decode_value(input_2[i], table)
                total += factors[3] * _decode_value(input_3[i], table)
                total += factors[4] * _decode_value(input_4[i], table)
                total += factors[5] * _decode_value(input_5[i], table)
                total += factors[6] * _decode_value(input_6[i], table)
                total += factors[7] * _decode_value(input_7[i], table)
                total += factors[8] * _decode_value(input_8[i], table)
                total += factors[9] * _decode_value(input_9[i], table)
                total += factors[10] * _decode_value(input_10[i], table)
                sums[i] = total
        block = output[block_start : block_start + count]
        for i in range(count):
            block[i] = _encode_value(min(max(sums[i], -limit), limit), table)


@numba.njit
def _blend_floats(
    addresses: NDArray[np.uintp],
    weights: NDArray[np.float64],
    output: int,
    step: NDArray[np.int64],
    dtype: Any,
    table: NDArray[np.float32] | None,
) -> None:
    values = view_memory(output, step[1], step[2], dtype)
    _sum_inputs(addresses, step[1], weights, dtype, table, step.view(np.float64)[3], values)


@numba.njit(
    types.void(types.int64, types.uintp[::1], types.float64[::1], types.int64),
    nogil=True,
    cache=IS_CACHE_WRITABLE,
)
def blend_row(program: int, addresses: NDArray[np.uintp], weights: NDArray[np.float64], output: int) -> None:
    """`program` is the address of a result of `create_blend_program`."""
    kind = _COPY
    while kind != _END:
        step = view_memory(program, 0, _STEP_WORDS, np.int64)
        kind, offset, count = step[0], step[1], step[2]
        if kind == _BLOCKS:
            blend_blocks(addresses.view(np.intp), weights, output, step[3], count)
        elif kind == _COPY:
            libc.memmove(output + offset, np.intp(addresses[0]) + offset, count)
        elif kind == _FLOAT16:
            _blend_floats(
                addresses, weights, output, step, np.uint16, view_memory(step[4], 0, 2**16, np.float32)
            )
        elif kind == _FLOAT32:
            _blend_floats(addresses, weights, output, step, np.float32, None)
        elif kind == _FLOAT64:
            _blend_floats(addresses, weights, output, step, np.float64, None)
        program += step.nbytes


@numba.njit(nogil=True, cache=IS_CACHE_WRITABLE)
def _blend_rows(
    program: int,
    input_addresses: NDArray[np.uintp],
    weights: NDArray[np.float64],
    input_counts: NDArray[np.int64],
    output_addresses: NDArray[np.uintp],
) -> None:
    for row, count in enumerate(input_counts):
        blend_row(program, input_addresses[row, :count], weights[row, :count], output_addresses[row])
