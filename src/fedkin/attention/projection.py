"""The compiled count sketch, which also detects invalid values, so that a payload is read once.

The compared parameters are cut into blocks of `SKETCH_SIZE`. Each parameter gets a random sign, each block a
random rotation, and the blocks are summed. All memory accesses are sequential.
"""

import math
from typing import Any, NamedTuple

import numba
import numpy as np
from numba.np.numpy_support import carray
from numpy.typing import NDArray

from fedkin.attention.kernels import Float32Array, Float64Array, Indexes, compile_kernel
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.vectors import (
    CACHE_LINE_SIZE,
    add_product,
    convert_to_pointer,
    convert_vector,
    fill_vector,
    load_bit_pairs,
    load_scalar,
    load_vector,
    prefetch_line,
    store_vector,
)
from fedkin.protocol.int8 import BLOCK_BYTES, EXPONENT_BIAS, MAX_EXPONENT
from fedkin.protocol.schema import DTYPES

SKETCH_SIZE = 512
MAX_SKETCH_MAGNITUDE = 1e15
"""Every element of a *saturated* sketch has this value. Below it, squared distances fit in float32."""
_MAX_HIDDEN_ENERGY_RATIO = 16.0
_PREFETCH_DISTANCE_BYTES = 8192
_MAX_ROUNDING_RATIO = 2.0**-26
"""Blends round a float64 constant by far less than this fraction. No other format has so small a step."""

FLOAT_FORMATS = ("F16", "BF16", "F32", "F64")
_FLOAT32_FORMAT, _FLOAT64_FORMAT = FLOAT_FORMATS.index("F32"), FLOAT_FORMATS.index("F64")
RANGE_DTYPE = np.dtype([("offset", "<i8"), ("count", "<i8"), ("format", "<i8"), ("is_compared", "<i8")])
"""Floats at a payload offset. `format` is an index into `FLOAT_FORMATS`."""
RUN_DTYPE = np.dtype([("factors", "u1", BLOCK_BYTES // 4), ("offset", "<u4"), ("target", "<u4")])
"""The `int8` values that share a block and a rotation. `factors` is for `load_bit_pairs`: twice the sign of
each byte of the block, or 0 outside the run. `target` is the first byte's index in the sums."""

with np.errstate(invalid="ignore"):
    HALF_VALUES = np.array(
        [np.arange(2**16, dtype="<u2").view(DTYPES[name]) for name in FLOAT_FORMATS[:2]], "<f4"
    )
"""The value of each bit pattern of the two 16-bit formats, which Numba does not know."""

# Without fastmath, the order of the sums is fixed, and so every CPU computes the same sketch.
_view_pointer: Any = carray
_compile = numba.njit(cache=IS_CACHE_WRITABLE, nogil=True)


class Projection(NamedTuple):
    """The map for one schema."""

    ranges: NDArray[np.void]
    """All floats of a payload."""
    signs: NDArray[np.int8]
    rotations: Indexes
    half_values: Float32Array
    runs: NDArray[np.void]
    padding_offsets: Indexes
    """The bytes of `int8` blocks that must be 0."""


@_compile
def compute_sketches(
    addresses: Indexes, projection: Projection, initial_address: int
) -> tuple[Float32Array, NDArray[np.bool_]]:
    """Return the sketch of the payload at each address, and whether that payload is certainly valid.

    `initial_address` is that of the initial payload, which has the layout of the compared ranges.
    """
    sketches, is_valid = (
        np.empty((len(addresses), SKETCH_SIZE), np.float32),
        np.empty(len(addresses), np.bool_),
    )
    for row, address in enumerate(addresses):
        sums, energy, is_valid[row] = _project_floats(address, initial_address, projection)
        if len(projection.runs):  # The blocks hold differences from the initial parameters.
            sums, energy, has_valid_blocks = _project_levels(address, projection)
            is_valid[row] &= has_valid_blocks
        # Large values may also cancel in the projection.
        sketch_energy = _sum_squares(sums)
        is_represented = energy <= _MAX_HIDDEN_ENERGY_RATIO * sketch_energy
        for index in range(SKETCH_SIZE):
            sketches[row, index] = sums[index]
            is_represented &= abs(sums[index]) < MAX_SKETCH_MAGNITUDE
        if not is_represented:
            sketches[row] = MAX_SKETCH_MAGNITUDE
    return sketches, is_valid


@_compile
def load_float(address: int, index: int, format_index: int, half_values: Float32Array) -> float:
    """Return element `index` of the floats at `address`."""
    if format_index == _FLOAT32_FORMAT:
        return np.float64(load_scalar(address + 4 * index, np.float32))
    if format_index == _FLOAT64_FORMAT:
        return np.float64(load_scalar(address + 8 * index, np.float64))
    return np.float64(half_values[format_index, load_scalar(address + 2 * index, np.uint16)])


@_compile
def subtract_initial(value: float, initial: float) -> float:
    difference = value - initial
    return 0.0 if abs(difference) <= _MAX_ROUNDING_RATIO * abs(initial) else difference


@_compile
def _project_floats(
    address: int, initial_address: int, projection: Projection
) -> tuple[Float64Array, float, bool]:
    """Return the projection and the squared norm of the compared changes, and whether all floats are finite.

    The initial values are subtracted first, since a large constant would absorb the changes in a sum.
    The last result is also false if a squared norm overflows.
    """
    # Row 1 is for the compared floats. A row has twice the size, so that no rotated block wraps around.
    sums, energies, position = np.zeros((2, 2 * SKETCH_SIZE)), np.zeros(2), 0
    for floats in projection.ranges:
        start, count, format_index = address + floats["offset"], floats["count"], floats["format"]
        row = floats["is_compared"]
        # A finite float less itself is 0, so this only validates those that are not compared.
        initial_start = initial_address + floats["offset"] if row else start
        pointer, initial_pointer = convert_to_pointer(start), convert_to_pointer(initial_start)
        arguments = row * position, projection, sums[row]
        if format_index == _FLOAT32_FORMAT:
            energies[row] += _accumulate_changes(
                _view_pointer(pointer, count, np.float32),
                _view_pointer(initial_pointer, count, np.float32),
                *arguments,
            )
        elif format_index == _FLOAT64_FORMAT:
            energies[row] += _accumulate_changes(
                _view_pointer(pointer, count, np.float64),
                _view_pointer(initial_pointer, count, np.float64),
                *arguments,
            )
        else:
            converted = np.empty((2, count), np.float32)
            for index in range(count):
                converted[0, index] = load_float(start, index, format_index, projection.half_values)
                converted[1, index] = load_float(initial_start, index, format_index, projection.half_values)
            energies[row] += _accumulate_changes(converted[0], converted[1], *arguments)
        position += row * count
    for index in range(SKETCH_SIZE):
        sums[1, index] += sums[1, SKETCH_SIZE + index]
    return sums[1, :SKETCH_SIZE], energies[1], math.isfinite(energies[0] + energies[1])


@compile_kernel
def _accumulate_changes(
    values: NDArray[Any], initial: NDArray[Any], position: int, projection: Projection, sums: Float64Array
) -> float:
    """Add `values` less `initial`, from element `position` on, to `sums`. Return their squared norm."""
    energy, start = 0.0, 0
    while start < len(values):
        block, column = divmod(position + start, SKETCH_SIZE)
        count = min(SKETCH_SIZE - column, len(values) - start)
        source, signs = values[start : start + count], projection.signs[position + start :]
        target, origin = sums[projection.rotations[block] + column :], initial[start:]
        for line_start in range(0, count * values.itemsize, CACHE_LINE_SIZE):
            prefetch_line(np.intp(source.ctypes.data) + _PREFETCH_DISTANCE_BYTES + line_start)
        for index in range(count):
            value = subtract_initial(np.float64(source[index]), np.float64(origin[index]))
            target[index] += value * signs[index]
            energy += value * value
        start += count
    return energy


@_compile
def _project_levels(address: int, projection: Projection) -> tuple[Float64Array, float, bool]:
    """Return the projection and the squared norm of the `int8` blocks, and whether they are valid."""
    # Consecutive runs overlap. Alternating rows keep a load from waiting for the store before it.
    sums = np.zeros((2, SKETCH_SIZE + BLOCK_BYTES), np.float32)
    energies, max_exponent, runs = fill_vector(0, np.float32), 0, projection.runs
    for index in range(len(runs)):
        run = runs[index]
        block = address + run["offset"]
        prefetch_line(block + _PREFETCH_DISTANCE_BYTES)
        exponent = load_scalar(block, np.uint8)
        max_exponent = max(max_exponent, exponent)
        half_step = np.int32((exponent + 126 - EXPONENT_BIAS) << 23).view(np.float32)
        factors = load_bit_pairs(np.intp(runs.ctypes.data) + index * runs.itemsize)
        values = convert_vector(load_vector(block, np.int8), np.float32) * factors * half_step
        target = np.intp(sums.ctypes.data) + index % 2 * sums.strides[0] + run["target"] * sums.itemsize
        store_vector(target, load_vector(target, np.float32) + values)
        energies = add_product(energies, values, values)
    is_valid = max_exponent <= MAX_EXPONENT
    for offset in projection.padding_offsets:
        is_valid &= load_scalar(address + offset, np.uint8) == 0
    total = np.empty(SKETCH_SIZE)
    for index in range(SKETCH_SIZE):
        total[index] = np.float64(sums[0, index]) + sums[1, index]
    for index in range(BLOCK_BYTES):
        total[index] += np.float64(sums[0, SKETCH_SIZE + index]) + sums[1, SKETCH_SIZE + index]
    store_vector(sums.ctypes.data, energies)
    return total, float(sums[0, :BLOCK_BYTES].sum()), is_valid


@compile_kernel
def _sum_squares(values: Float64Array) -> float:
    total = 0.0
    for value in values:
        total += value * value
    return total
