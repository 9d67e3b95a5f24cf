"""The definition of a blend in plain NumPy. It shares no code with the kernels that it checks."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedkin.protocol.int8 import (
    BLOCK_BYTES,
    BLOCK_HEADER_BYTES,
    DITHER_BITS,
    EXPONENT_BIAS,
    MAX_LEVEL,
    NON_NEGATIVE_FLAG,
    NONCE_MASK,
    POSITION_MULTIPLIERS,
    WEIGHT_BITS,
    Int8Schema,
    compute_exponents,
)
from fedkin.protocol.schema import DTYPES, FLOAT_DTYPES, FLOAT_LIMITS, Buffer, Bytes, Parameters, Schema

_SUM_UNIT = 512.0
"""The sums of blocks count multiples of this, which keeps them in the normal range of float32."""


def blend_payloads(schema: Schema, payloads: Iterable[Buffer], weights: Sequence[float]) -> Bytes:
    """Return the model of a lineage. The first payload is the client's own. One is read at a time."""
    floats = [tensor for tensor in schema.tensors if tensor.dtype in FLOAT_DTYPES]
    block_sum = _BlockSum(schema, weights) if isinstance(schema, Int8Schema) and len(weights) > 1 else None
    result: Parameters = {}
    for payload, weight in zip(payloads, weights, strict=True):
        upload = schema.unpack(payload)
        terms = {tensor.name: weight * upload[tensor.name].astype(np.float64) for tensor in floats}
        result |= {name: result[name] + term for name, term in terms.items()} if result else upload | terms
        if block_sum:
            block_sum.add_blocks(upload[block_sum.name])
    for tensor in floats:
        dtype, limit = DTYPES[tensor.dtype], FLOAT_LIMITS[tensor.dtype]
        values = np.clip(result[tensor.name], -limit, limit)
        # The 16-bit types are defined as rounded through float32.
        result[tensor.name] = (values.astype(np.float32) if dtype.itemsize == 2 else values).astype(dtype)
    if block_sum:
        result[block_sum.name] = block_sum.round_blocks(result[block_sum.name])
    return schema.pack(result)


class _BlockSum:
    def __init__(self, schema: Int8Schema, weights: Sequence[float]) -> None:
        self.name = schema.blocks_name
        self._sums = np.zeros((schema.block_count, BLOCK_BYTES - BLOCK_HEADER_BYTES), np.float32)
        self._flags = np.full(schema.block_count, NON_NEGATIVE_FLAG, np.uint8)
        neighbor_weights = [round(weight * 2**WEIGHT_BITS) for weight in weights[1:]]
        self._weights = iter([2**WEIGHT_BITS - sum(neighbor_weights), *neighbor_weights])
        self._seed = sum(weight**2 for weight in neighbor_weights)

    def add_blocks(self, blocks: Bytes) -> None:
        factors = next(self._weights) / 2**WEIGHT_BITS * _compute_steps(blocks[:, :1]) / _SUM_UNIT
        self._sums += factors.astype(np.float32) * blocks[:, BLOCK_HEADER_BYTES:].view(np.int8)
        self._flags &= blocks[:, 1]

    def round_blocks(self, own_blocks: Bytes) -> Bytes:
        nonces = own_blocks[:, 1] & NONCE_MASK
        sums = self._sums.astype(np.float64) * _SUM_UNIT
        exponents = compute_exponents(np.abs(sums).max(axis=1))
        offsets = np.arange(len(sums) * BLOCK_BYTES, dtype=np.uint32).reshape(-1, BLOCK_BYTES)
        mixed = (offsets[:, BLOCK_HEADER_BYTES:] + self._seed % 2**32) * np.uint32(POSITION_MULTIPLIERS[0])
        mixed = (mixed ^ (mixed >> 15)) * np.uint32(POSITION_MULTIPLIERS[1])
        dither = (mixed + (nonces.astype(np.uint32)[:, None] << 25)) >> (32 - DITHER_BITS)
        fixed_point = np.trunc(sums / _compute_steps(exponents[:, None]) * 2**DITHER_BITS)
        levels = np.floor((fixed_point + dither) / 2**DITHER_BITS).clip(-MAX_LEVEL, MAX_LEVEL)
        columns = [exponents.astype(np.uint8), self._flags | nonces, levels.astype(np.int8).view(np.uint8)]
        return np.column_stack(columns)


def _compute_steps(exponents: NDArray[Any]) -> NDArray[np.float64]:
    return np.ldexp(1.0, exponents.astype(np.int32) - EXPONENT_BIAS)
