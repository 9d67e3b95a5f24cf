"""The weighted sum of uploads, on any byte range of their payloads.

Each element is accumulated in float64 in input order, with separate IEEE multiplications and additions,
and rounded at the end. The result is therefore bit-identical on every CPU and for every slicing, which
lets a node recompute a model from its lineage. See journal/blend-kernel.md.
"""

import functools
from collections.abc import Sequence
from typing import Any

import ml_dtypes
import numba
import numpy as np
from numba import types
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedkin.protocol.schema import DTYPES, FLOAT_DTYPES, Buffer, Bytes, Schema, view_bytes

_BLOCK_ELEMENTS = 4096
_LIMITS = {name: float(ml_dtypes.finfo(DTYPES[name]).max) for name in FLOAT_DTYPES}  # type: ignore[no-untyped-call]


def blend_range(
    schema: Schema, start: int, inputs: Sequence[Bytes], weights: Sequence[float], output: Bytes
) -> None:
    """Blend bytes `start` to `start + len(output)` of several payloads into `output`.

    Each input holds that range of one payload; `start` and the length are multiples of 8, unless the
    range ends with the payload. Integer and boolean tensors and padding are copied from `inputs[0]`.
    """
    if not inputs or len(inputs) != len(weights):
        raise ValueError(
            f"got {len(inputs)} inputs and {len(weights)} weights, expected equal positive counts"
        )
    size = len(output)
    if set(map(len, inputs)) != {size}:
        raise ValueError(
            f"inputs have {sorted(set(map(len, inputs)))} bytes, expected {size} like the output"
        )
    addresses = np.fromiter(map(_get_address, inputs), np.uintp, len(inputs))
    weight_array = np.array(weights, np.float64)
    position = 0
    for region in schema.float_regions:
        first, last = max(region.start - start, 0), min(region.stop - start, size)
        if first >= last:
            continue
        output[position:first] = inputs[0][position:first]
        position = last
        target = output[first:last].view(DTYPES[region.dtype])
        limit = _LIMITS[region.dtype]
        if target.itemsize == 2:
            sums = np.empty(len(target), np.float64)
            _sum_inputs(addresses, first, weight_array, DTYPES["U16"], _get_table(region.dtype), limit, sums)
            target[:] = sums.astype(np.float32)
        else:
            _sum_inputs(addresses, first, weight_array, target.dtype, None, limit, target)
    output[position:] = inputs[0][position:]


def blend_parameters(schema: Schema, payloads: Sequence[Buffer], weights: Sequence[float]) -> Bytes:
    """Return the blend of whole payloads. The first one is the client's own."""
    output = np.empty(schema.size_bytes, np.uint8)
    blend_range(schema, 0, [view_bytes(payload) for payload in payloads], weights, output)
    return output


@functools.cache
def _get_table(dtype_name: str) -> NDArray[np.float32]:
    """Return the value of every bit pattern of a 16-bit float type, which numba cannot read itself."""
    return np.arange(2**16, dtype=np.uint16).view(DTYPES[dtype_name]).astype(np.float32)


# The signatures reject strided arrays, whose address would not describe their content.
@numba.njit(
    [(types.Array(types.uint8, 1, "C", readonly=is_readonly),) for is_readonly in (False, True)], cache=True
)
def _get_address(array: Bytes) -> int:
    return array.ctypes.data


@intrinsic
def _cast_to_pointer(typing_context: Any, address: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(types.voidptr))

    return types.voidptr(address), generate_code


@numba.njit(inline="always")
def _view_input(address: int, offset: int, count: int, dtype: Any) -> Any:
    return numba.carray(_cast_to_pointer(np.intp(address) + offset), count, dtype)  # type: ignore[attr-defined, call-arg]


@numba.njit
def _decode_value(value: Any, table: NDArray[np.float32] | None) -> Any:
    if table is None:
        return np.float64(value)
    return np.float64(table[value])


@numba.njit(nogil=True, cache=True)
def _sum_inputs(
    addresses: NDArray[np.uintp],
    offset: int,
    weights: NDArray[np.float64],
    dtype: Any,
    table: NDArray[np.float32] | None,
    limit: float,
    output: NDArray[Any],
) -> None:
    """Sum in blocks whose accumulators stay in cache, reading four inputs per pass.

    Rounded weights can sum to slightly more than 1, so results are clamped to the finite range.
    """
    item_size = _view_input(addresses[0], 0, 0, dtype).itemsize
    sums = np.empty(_BLOCK_ELEMENTS, np.float64)
    grouped_count = len(addresses) - len(addresses) % 4
    for block_start in range(0, len(output), _BLOCK_ELEMENTS):
        count = min(_BLOCK_ELEMENTS, len(output) - block_start)
        block_offset = offset + block_start * item_size
        # Negative zero is the identity of addition, so one input with weight 1 is returned unchanged.
        sums[:count] = -0.0
        for first in range(0, grouped_count, 4):
            input_0 = _view_input(addresses[first], block_offset, count, dtype)
            input_1 = _view_input(addresses[first + 1], block_offset, count, dtype)
            input_2 = _view_input(addresses[first + 2], block_offset, count, dtype)
            input_3 = _view_input(addresses[first + 3], block_offset, count, dtype)
            weight_0, weight_1 = weights[first], weights[first + 1]
            weight_2, weight_3 = weights[first + 2], weights[first + 3]
            for i in range(count):
                total = sums[i] + weight_0 * _decode_value(input_0[i], table)
                total += weight_1 * _decode_value(input_1[i], table)
                total += weight_2 * _decode_value(input_2[i], table)
                sums[i] = total + weight_3 * _decode_value(input_3[i], table)
        for index in range(grouped_count, len(addresses)):
            values = _view_input(addresses[index], block_offset, count, dtype)
            weight = weights[index]
            for i in range(count):
                sums[i] += weight * _decode_value(values[i], table)
        block = output[block_start : block_start + count]
        for i in range(count):
            block[i] = min(max(sums[i], -limit), limit)
