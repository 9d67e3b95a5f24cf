"""The `int8` encoding: differences from the initial parameters, in blocks with one scale each.

A block has `BLOCK_BYTES`: an exponent, a flag with a nonce, and `VALUES_PER_BLOCK` signed bytes. A parameter
is its initial value plus its signed byte times the block's *step*, `2 ** (exponent - EXPONENT_BIAS)`. Steps
are powers of two, so an unchanged parameter is on the grid of the next upload and is not rounded again.
docs/api.md specifies the format, and journal/encoding.md has the comparisons.
"""

import functools
import math
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import blake3
import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedkin.protocol.errors import InvalidUploadError, UploadTooLargeError
from fedkin.protocol.schema import (
    DTYPES,
    FLOAT_LIMITS,
    MAX_PAYLOAD_BYTES,
    Buffer,
    Bytes,
    Encoding,
    Parameters,
    Schema,
    TensorSpec,
    compute_digest,
    view_bytes,
)

BLOCKS_PREFIX = "fedkin.int8.v1."
"""The name of the tensor of blocks ends with a digest, so blocks for other initial values are refused."""
BLOCK_BYTES = 64
BLOCK_HEADER_BYTES = 2
VALUES_PER_BLOCK = BLOCK_BYTES - BLOCK_HEADER_BYTES
EXPONENT_BIAS = 100
MAX_EXPONENT = 222
MAX_LEVEL = 127
LEVEL_LIMIT = MAX_LEVEL + 2.0**-12
"""The largest magnitude in a block, in steps. The margin keeps a rounding error from doubling the step."""
NON_NEGATIVE_FLAG = 0x80
NONCE_MASK = 0x7F
DITHER_BITS = 16
WEIGHT_BITS = 17
"""With the 7 bits of a level, a product fills the 24 bits of a float32."""
POSITION_MULTIPLIERS = (0x9E3779B1, 0x85EBCA6B)
ENCODING_KEY = "fedkin_encoding"
INITIAL_DIGEST_KEY = "fedkin_initial_digest"

_STEPS = np.ldexp(1.0, np.arange(MAX_EXPONENT + 1) - EXPONENT_BIAS).astype(np.float32)
_INVERSE_STEPS = 2**DITHER_BITS / _STEPS


class EncodedTensor(NamedTuple):
    spec: TensorSpec
    blocks: slice
    values: slice
    """Its range among the values of all blocks, without the zeros that fill up its last block."""


def create_schema(encoding: Encoding, declared: Schema, initial_payload: Buffer) -> Schema:
    """Return the schema of the payloads that travel and are stored in a federation, if they fit."""
    schema = Int8Schema(declared, initial_payload) if encoding == "int8" else declared
    if schema.size_bytes > MAX_PAYLOAD_BYTES:
        raise UploadTooLargeError(
            f"model has {schema.size_bytes} bytes in the encoding {encoding!r}; "
            f"the limit is {MAX_PAYLOAD_BYTES}"
        )
    return schema


def compute_exponents(magnitudes: NDArray[Any]) -> Any:
    """Return for each block the lowest exponent whose step covers its largest magnitude."""
    minimum_steps = np.maximum(magnitudes.astype(np.float64) / LEVEL_LIMIT, 2.0**-EXPONENT_BIAS)
    mantissas, exponents = np.frexp(minimum_steps)
    return np.minimum(exponents - (mantissas == 0.5) + EXPONENT_BIAS, MAX_EXPONENT).astype(np.int32)


class Int8Schema(Schema):
    """The blocks of the trained float tensors, followed by all other tensors as declared."""

    encoding = "int8"
    upload_hint = (
        '. The federation has encoding = "int8": upgrade the client to fedkin 0.2.0 or later, or encode the '
        "upload as the HTTP API's documentation specifies"
    )

    def __init__(self, declared: Schema, initial_payload: Buffer) -> None:
        self._declared = declared
        self.initial_payload = view_bytes(initial_payload)
        self.initial_digest = compute_digest(initial_payload)
        self.encoded_tensors: list[EncodedTensor] = []
        self.block_count = 0
        for spec in declared.list_trained_tensors():
            first, size = self.block_count, math.prod(spec.shape)
            self.block_count += -(-size // VALUES_PER_BLOCK)
            values = slice(first * VALUES_PER_BLOCK, first * VALUES_PER_BLOCK + size)
            self.encoded_tensors.append(EncodedTensor(spec, slice(first, self.block_count), values))
        encoded_specs = {tensor.spec for tensor in self.encoded_tensors}
        self._exact_tensors = [spec for spec in declared.tensors if spec not in encoded_specs]
        if any(name.startswith(BLOCKS_PREFIX) for name in declared.offsets):
            raise InvalidUploadError(f"tensor names that start with {BLOCKS_PREFIX!r} are reserved")
        self.blocks_name = BLOCKS_PREFIX + self.initial_digest[:16]
        super().__init__([TensorSpec(self.blocks_name, "U8", (self.block_count, BLOCK_BYTES))])
        self.metadata = {ENCODING_KEY: self.encoding, INITIAL_DIGEST_KEY: self.initial_digest}
        self._initial_parameters = declared.unpack(initial_payload)
        self.padding_offsets = np.concatenate(
            [
                np.arange(values.stop - blocks.stop * VALUES_PER_BLOCK, 0) + blocks.stop * BLOCK_BYTES
                for _, blocks, values in self.encoded_tensors
            ]
        )

    @property
    def declared(self) -> Schema:
        return self._declared

    def view_blocks(self, payload: Buffer) -> Bytes:
        return view_bytes(payload)[: self.block_count * BLOCK_BYTES].reshape(-1, BLOCK_BYTES)

    def check_parameters(self, parameters: Mapping[str, ArrayLike]) -> Parameters:
        if self.blocks_name not in parameters and any(name.startswith(BLOCKS_PREFIX) for name in parameters):
            raise InvalidUploadError(
                f"the blocks are relative to other initial parameters: expected {self.blocks_name!r}. If the "
                "client's state_directory was used with another cluster, use an empty one"
            )
        return super().check_parameters(parameters)

    def check_finite(self, payload: Buffer) -> None:
        """Also refuse an exponent above `MAX_EXPONENT` and a value past the end of a tensor."""
        data, exponents = view_bytes(payload), self.view_blocks(payload)[:, 0]
        if exponents.max() > MAX_EXPONENT:
            block = int(exponents.argmax())
            raise InvalidUploadError(
                f"block {block} of tensor {self._get_tensor_name(block)!r} has the exponent "
                f"{exponents[block]}; the limit is {MAX_EXPONENT}"
            )
        if (padding := data[self.padding_offsets]).any():
            block = int(self.padding_offsets[padding.argmax()]) // BLOCK_BYTES
            raise InvalidUploadError(
                f"block {block} has a nonzero value past the end of tensor {self._get_tensor_name(block)!r}"
            )
        super().check_finite(data)

    def encode(
        self, parameters: Mapping[str, ArrayLike], client_id: str, sequence: int, *, is_legacy: bool = False
    ) -> Bytes:
        """Round stochastically, with a dither that depends only on `client_id` and `sequence`.

        `is_legacy` gives the bytes of releases up to 0.3.0, by which their pending uploads are recognized.
        """
        arrays = self._declared.check_parameters(parameters)
        payload = np.empty(self.size_bytes, np.uint8)
        targets = self.unpack(payload)
        for spec in self._exact_tensors:
            targets[spec.name][...] = arrays[spec.name]
        blocks = targets[self.blocks_name]
        differences, magnitudes = self._subtract_initial(arrays, np.float32)
        if not np.isfinite(magnitudes).all():
            self._declared.check_finite(self._declared.pack(arrays))
            differences, magnitudes = self._subtract_initial(arrays, np.float64)
            if magnitudes.max() > 2 * FLOAT_LIMITS["F32"]:
                raise InvalidUploadError(
                    f"tensor {self._get_tensor_name(int(magnitudes.argmax()))!r} differs from its initial "
                    f"value by {magnitudes.max():g}; the limit of the encoding 'int8' is "
                    f"{2 * FLOAT_LIMITS['F32']:g}"
                )
        exponents = compute_exponents(magnitudes)
        blocks[:, 0] = exponents
        nonce, start, phase = np.frombuffer(
            blake3.blake3(f"{client_id} {sequence}".encode()).digest(6), "<u2"
        )
        blocks[:, 1] = nonce & NONCE_MASK
        differences *= _INVERSE_STEPS[exponents][:, None]
        if len(full_blocks := np.flatnonzero(magnitudes / _STEPS[exponents] > MAX_LEVEL)):
            limit = MAX_LEVEL << DITHER_BITS
            differences[full_blocks] = differences[full_blocks].clip(-limit, limit)
        levels = differences.astype(np.int32)
        levels += (self._random_numbers[start:][: levels.size] + phase).reshape(levels.shape)
        levels >>= DITHER_BITS
        for tensor in self.encoded_tensors:
            values = arrays[tensor.spec.name].reshape(-1)
            if values[:VALUES_PER_BLOCK].min() >= 0 and values.min() >= 0:
                blocks[tensor.blocks, 1] |= NON_NEGATIVE_FLAG
                if not is_legacy:  # The level below a 0 is clamped to it.
                    scaled = differences.reshape(-1)[tensor.values][values == 0]
                    levels.reshape(-1)[tensor.values][values == 0] = np.floor(scaled / 2**DITHER_BITS)
            if values.itemsize == 2 or not is_legacy:
                self._keep_exact_levels(tensor, values, differences, blocks, levels)
        blocks[:, BLOCK_HEADER_BYTES:].view(np.int8)[...] = levels
        super().check_finite(payload)
        return payload

    def decode(self, payload: Buffer) -> Parameters:
        """Return the declared tensors. Only those that are not encoded are views of `payload`."""
        parameters = self.unpack(payload)
        blocks = parameters.pop(self.blocks_name)
        levels, steps = blocks[:, BLOCK_HEADER_BYTES:].view(np.int8), _STEPS[blocks[:, 0]][:, None]
        # Only differences above 2**126 can overflow float32, by themselves or in the sum.
        differences: NDArray[Any] = levels.astype(np.float32 if steps.max() < 2.0**119 else np.float64)
        differences *= steps
        for tensor in self.encoded_tensors:
            values = self._add_initial(tensor, differences.reshape(-1)[tensor.values], blocks)
            parameters[tensor.spec.name] = values.reshape(tensor.spec.shape)
        return {spec.name: parameters[spec.name] for spec in self._declared.tensors}

    def _order_tensors(self, tensors: Iterable[TensorSpec]) -> list[TensorSpec]:
        return [*tensors, *self._exact_tensors]

    def _get_tensor_name(self, block: int) -> str:
        return next(tensor.spec.name for tensor in self.encoded_tensors if block < tensor.blocks.stop)

    def _subtract_initial(self, arrays: Parameters, dtype: type[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
        """Return the differences, one row for each block, and the largest magnitude of each row."""
        differences = np.empty(self.block_count * VALUES_PER_BLOCK, dtype)
        with np.errstate(over="ignore", invalid="ignore"):
            for spec, blocks, values in self.encoded_tensors:
                np.subtract(
                    arrays[spec.name],
                    self._initial_parameters[spec.name],
                    out=differences[values].reshape(spec.shape),
                    dtype=np.float64 if spec.dtype == "F64" else dtype,
                )
                differences[values.stop : blocks.stop * VALUES_PER_BLOCK] = 0
        # Magnitudes are ordered like their bits, and NumPy reduces integers 2.4 times as fast.
        bits = np.abs(differences).view(f"i{differences.itemsize}")
        magnitudes = np.maximum.reduceat(bits, np.arange(0, len(bits), VALUES_PER_BLOCK)).view(dtype)
        return differences.reshape(-1, VALUES_PER_BLOCK), magnitudes

    def _add_initial(self, tensor: EncodedTensor, differences: NDArray[Any], blocks: Bytes) -> Any:
        """Return the flat values of `tensor`. Overwrites `differences`."""
        dtype_name, initial = tensor.spec.dtype, self._initial_parameters[tensor.spec.name].reshape(-1)
        if dtype_name == "F32" and differences.dtype == np.float32 and self._has_moderate_initial_values:
            values = np.add(differences, initial, out=differences)
        else:
            limit = FLOAT_LIMITS[dtype_name]
            values = (initial.astype(np.float64) + differences).clip(-limit, limit)
            values = (values if dtype_name == "F64" else values.astype(np.float32)).astype(DTYPES[dtype_name])
        flags = blocks[tensor.blocks, 1] >= NON_NEGATIVE_FLAG
        if flags.any() and values.min() < 0:
            values[np.repeat(flags, VALUES_PER_BLOCK)[: len(values)] & (values < 0)] = 0
        return values

    def _keep_exact_levels(
        self,
        tensor: EncodedTensor,
        values: NDArray[Any],
        scaled_differences: NDArray[Any],
        blocks: Bytes,
        levels: NDArray[np.int32],
    ) -> None:
        """Use the nearest level where it decodes to the value. A sum is rounded off the grid to its dtype."""
        nearest = np.rint(scaled_differences[tensor.blocks] / 2**DITHER_BITS)
        steps = _STEPS[blocks[tensor.blocks, 0]][:, None]
        differences = (nearest if steps.max() < 2.0**119 else nearest.astype(np.float64)) * steps
        is_exact = self._add_initial(tensor, differences.reshape(-1)[: len(values)], blocks) == values
        np.copyto(levels.reshape(-1)[tensor.values], nearest.reshape(-1)[: len(values)], "unsafe", is_exact)

    @functools.cached_property
    def _random_numbers(self) -> NDArray[np.uint16]:
        """A random range of these plus a random constant is a new dither, at no generator's cost."""
        count = self.block_count * VALUES_PER_BLOCK + 2**16
        return np.frombuffer(blake3.blake3(b"fedkin dither 1").digest(2 * count), np.uint16)

    @functools.cached_property
    def _has_moderate_initial_values(self) -> bool:
        initial_values = (self._initial_parameters[tensor.spec.name] for tensor in self.encoded_tensors)
        return all(float(np.abs(values).max()) < 2.0**126 for values in initial_values)
