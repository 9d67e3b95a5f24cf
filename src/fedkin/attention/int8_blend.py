"""The weighted sum of `int8` blocks, rounded to `int8` blocks with a dither that the inputs determine.

Weights are rounded to multiples of `2 ** -WEIGHT_BITS` that sum to 1, and each value is accumulated in
float32 in input order. Every product is exact and every sum normal, so no CPU changes a bit. docs/api.md
specifies the result, and journal/encoding-kernels.md has the measurements.
"""

from typing import Any

import numba
import numpy as np
from numpy.typing import NDArray

from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.vectors import (
    add_product,
    clip_vector,
    convert_vector,
    fill_vector,
    load_scalar,
    load_vector,
    prefetch_line,
    reduce_maximum,
    store_byte,
    store_vector,
    view_vector,
)
from fedkin.protocol.int8 import (
    BLOCK_BYTES,
    BLOCK_HEADER_BYTES,
    DITHER_BITS,
    EXPONENT_BIAS,
    LEVEL_LIMIT,
    MAX_EXPONENT,
    MAX_LEVEL,
    NON_NEGATIVE_FLAG,
    NONCE_MASK,
    POSITION_MULTIPLIERS,
    WEIGHT_BITS,
)

_MANTISSA_BITS = 23
_FLOAT_BIAS = 127
# A sum counts units of 2 ** _UNIT_EXPONENT. Its least nonzero term is then the least normal float32.
_UNIT_EXPONENT = _FLOAT_BIAS - 1 - EXPONENT_BIAS - WEIGHT_BITS
_LIMIT_BITS = int(np.float32(LEVEL_LIMIT * 2.0 ** (-EXPONENT_BIAS - _UNIT_EXPONENT)).view(np.int32))
"""The bits of the largest sum that exponent 0 covers."""
_PREFETCH_DISTANCE_BYTES = 512
"""The hardware prefetcher does not follow 33 inputs. Without this the kernel is up to 4 times slower."""
_LANES = np.arange(BLOCK_BYTES, dtype=np.uint32)
_MAGNITUDE_MASKS = np.where(_LANES < BLOCK_HEADER_BYTES, 0, 0x7FFFFFFF).astype(np.int32)


@numba.njit(nogil=True, cache=IS_CACHE_WRITABLE)
def blend_blocks(
    addresses: NDArray[np.intp], weights: NDArray[np.float64], output: int, start: int, block_count: int
) -> None:
    """Blend `block_count` valid blocks. The addresses point to byte `start` of the payloads."""
    offsets = range(0, block_count * BLOCK_BYTES, BLOCK_BYTES)
    if len(addresses) == 1:
        for offset in offsets:
            store_vector(output + offset, load_vector(addresses[0] + offset, np.int8))
        return
    factors, lanes = np.empty(len(weights), np.float32), load_vector(_LANES.ctypes.data, np.uint32)
    seed = compute_factors(weights, factors)
    for offset in offsets:
        total, flags = fill_vector(0, np.float32), NON_NEGATIVE_FLAG
        for index in range(len(addresses)):
            address = addresses[index] + offset
            prefetch_line(address + _PREFETCH_DISTANCE_BYTES)
            flags &= load_scalar(address + 1, np.uint8)
            total = _add_block(total, address, factors[index])
        nonce = load_scalar(addresses[0] + offset + 1, np.uint8) & NONCE_MASK
        _store_block(np.intp(output + offset), total, lanes + (start + offset + seed), nonce)
        store_byte(output + offset + 1, flags | nonce)


@numba.njit(cache=IS_CACHE_WRITABLE)
def compute_factors(weights: NDArray[np.float64], factors: NDArray[np.float32]) -> int:
    """Store the rounded weights in `factors`, and return the seed of the dither."""
    seed, own_weight = 0, 2**WEIGHT_BITS
    for index in range(1, len(weights)):
        integer_weight = int(np.rint(weights[index] * 2**WEIGHT_BITS))
        factors[index] = integer_weight
        own_weight -= integer_weight
        seed += integer_weight * integer_weight
    factors[0] = own_weight
    return seed


@numba.njit(nogil=True, cache=IS_CACHE_WRITABLE)
def accumulate_blocks(address: int, factor: np.float32, sums: NDArray[np.float32], output: int) -> None:
    """Add one input to `sums`, which has a row for each block. `output` starts as the first input's copy."""
    for block in range(len(sums)):
        offset, total = block * BLOCK_BYTES, np.intp(sums[block].ctypes.data)
        store_vector(total, _add_block(load_vector(total, np.float32), address + offset, factor))
        mask = load_scalar(address + offset + 1, np.uint8) & NON_NEGATIVE_FLAG | NONCE_MASK
        store_byte(output + offset + 1, load_scalar(output + offset + 1, np.uint8) & mask)


@numba.njit(nogil=True, cache=IS_CACHE_WRITABLE)
def round_blocks(sums: NDArray[np.float32], output: int, start: int, seed: int) -> None:
    """Complete `output` after `accumulate_blocks` has added every input."""
    lanes = load_vector(_LANES.ctypes.data, np.uint32)
    for block in range(len(sums)):
        offset, total = block * BLOCK_BYTES, load_vector(sums[block].ctypes.data, np.float32)
        header = load_scalar(output + offset + 1, np.uint8)
        _store_block(np.intp(output + offset), total, lanes + (start + offset + seed), header & NONCE_MASK)
        store_byte(output + offset + 1, header)


@numba.njit(inline="always")
def _add_block(total: Any, address: int, factor: np.float32) -> Any:
    scaled_factor = factor * get_power_of_two(load_scalar(address, np.uint8) + 1)
    return add_product(total, convert_vector(load_vector(address, np.int8), np.float32), scaled_factor)


@numba.njit(inline="always")
def get_power_of_two(biased_exponent: int) -> Any:
    return np.int32(biased_exponent << _MANTISSA_BITS).view(np.float32)


@numba.njit(inline="always")
def _store_block(address: np.intp, total: Any, positions: Any, nonce: int) -> None:
    """Round the sums of one block and store them with their exponent."""
    magnitudes = view_vector(total, np.int32) & load_vector(_MAGNITUDE_MASKS.ctypes.data, np.int32)
    exponent = -((_LIMIT_BITS - reduce_maximum(magnitudes)) >> _MANTISSA_BITS)
    exponent = min(max(exponent, 0), MAX_EXPONENT)
    inverse_step = get_power_of_two(_FLOAT_BIAS + _UNIT_EXPONENT + DITHER_BITS + EXPONENT_BIAS - exponent)
    mixed = positions * POSITION_MULTIPLIERS[0]
    dither = ((mixed ^ (mixed >> 15)) * POSITION_MULTIPLIERS[1] + (nonce << 25)) >> (32 - DITHER_BITS)
    levels = (convert_vector(total * inverse_step, np.int32) + view_vector(dither, np.int32)) >> DITHER_BITS
    store_vector(address, convert_vector(clip_vector(levels, -MAX_LEVEL, MAX_LEVEL), np.int8))
    store_byte(address, exponent)
