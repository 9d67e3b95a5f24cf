"""The content coding `fedkin-difference`: a body as its lossless difference from a model, the *base*.

A coded body has the frame of a plain one: an 8-byte size, a header of that size, and a data section. Its
header is the compressed plain header, and its data section the payload's digest and the compressed
*residuals*. docs/api.md specifies the format, and journal/differences.md compares the bases.
"""

import re
from typing import Any, NamedTuple

import numpy as np
import zstandard
from numpy.typing import NDArray

from fedkin.protocol.errors import InvalidRequestError
from fedkin.protocol.int8 import BLOCK_BYTES, BLOCK_HEADER_BYTES, MAX_LEVEL, VALUES_PER_BLOCK, Int8Schema
from fedkin.protocol.schema import (
    DTYPES,
    Buffer,
    Bytes,
    Schema,
    compute_digest,
    get_payload_start,
    view_bytes,
)

CONTENT_CODING = "fedkin-difference"
BASE_HEADER = "fedkin-base"
MAX_ENVELOPE_BYTES = 128 * 2**10
"""The metadata of a model with 256 neighbors takes up to 75 KB."""
_DIGEST_BYTES = 32
_ENTROPY_BLOCK_BYTES = 8 * 2**10
"""Each gets its own Huffman table, since tensors differ in how far they move."""
_COMPRESSION = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=6)
"""Residuals are noise or runs of zeros, so short matches cost more than their literals."""
_MAX_WINDOW_BYTES = 8 * 2**20
_MAX_SHIFT = 9
"""With a larger difference of exponents, every predicted level is 0 or is clamped."""
_SCALES = np.ldexp(np.float32(1), np.arange(-_MAX_SHIFT, _MAX_SHIFT + 1))
_BASE_PATTERN = re.compile(r"([0-9]{1,18})-([0-9a-f]{64})")


class DifferenceDeclinedError(InvalidRequestError):
    """The receiver lacks the base, is busy, or cannot decode the difference. Send the plain body."""

    code = "difference_declined"
    http_status = 415


class Base(NamedTuple):
    """One version of a client's model. Its payload has the layout of `schema`."""

    schema: Schema
    version: int
    digest: str
    payload: Bytes

    def format_header(self) -> str:
        return f"{self.version}-{self.digest}"


def parse_base_header(value: str) -> tuple[int, str]:
    """Return the version and the digest."""
    if not (match := _BASE_PATTERN.fullmatch(value)):
        raise InvalidRequestError(f"Fedkin-Base {value[:100]!r} is invalid: expected VERSION-DIGEST")
    return int(match[1]), match[2]


def encode_difference(base: Base, header: bytes, payload: Buffer) -> bytes:
    """Return the coded form of the body that consists of `header`, with its size, and `payload`."""
    compressor = zstandard.ZstdCompressor(compression_params=_COMPRESSION)
    residuals = compute_residuals(base.schema, base.payload, view_bytes(payload))
    coded_header = zstandard.compress(header)
    parts = [len(coded_header).to_bytes(8, "little"), coded_header, bytes.fromhex(compute_digest(payload))]
    stream = compressor.compressobj(len(residuals))
    for start in range(0, len(residuals), _ENTROPY_BLOCK_BYTES):
        parts.append(stream.compress(residuals[start : start + _ENTROPY_BLOCK_BYTES].data))
        parts.append(stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK))
    return b"".join([*parts, stream.flush()])


def decode_difference(base: Base, coded_body: Buffer) -> bytearray:
    """Return the plain body, or raise `DifferenceDeclinedError`."""
    data, schema = view_bytes(coded_body), base.schema
    start = get_payload_start(data[:8].tobytes())
    if start + _DIGEST_BYTES > len(data):
        raise DifferenceDeclinedError(f"difference of {len(data)} bytes is truncated")
    header = _decompress_frame(data[8:start], schema.max_body_bytes - schema.size_bytes + MAX_ENVELOPE_BYTES)
    residuals = _decompress_frame(data[start + _DIGEST_BYTES :], schema.size_bytes)
    if len(residuals) != schema.size_bytes:
        raise DifferenceDeclinedError(f"residuals have {len(residuals)} bytes, expected {schema.size_bytes}")
    body = bytearray(len(header) + schema.size_bytes)
    body[: len(header)] = header
    _add_residuals(schema, base.payload, view_bytes(residuals), payload := view_bytes(body)[len(header) :])
    if (digest := compute_digest(payload)) != (expected := data[start:][:_DIGEST_BYTES].tobytes().hex()):
        raise DifferenceDeclinedError(f"difference decodes to the digest {digest}, expected {expected}")
    return body


def compute_residuals(schema: Schema, base: Bytes, payload: Bytes) -> Bytes:
    residuals = np.empty_like(payload)
    if isinstance(schema, Int8Schema):
        blocks, base_blocks = schema.view_blocks(payload), schema.view_blocks(base)
        headers, levels = _split_block_residuals(schema, residuals)
        headers[...] = blocks[:, :BLOCK_HEADER_BYTES] - base_blocks[:, :BLOCK_HEADER_BYTES]
        np.subtract(blocks[:, BLOCK_HEADER_BYTES:], _predict_levels(base_blocks, blocks[:, 0]), out=levels)
    for span, dtype in _list_integer_spans(schema):
        differences = payload[span].view(dtype) - base[span].view(dtype)
        zigzags = (differences << 1) ^ -(differences >> (8 * dtype.itemsize - 1))
        residuals[span].reshape(dtype.itemsize, -1)[...] = (
            zigzags.view(np.uint8).reshape(-1, dtype.itemsize).T
        )
    return residuals


def _add_residuals(schema: Schema, base: Bytes, residuals: Bytes, payload: Bytes) -> None:
    if isinstance(schema, Int8Schema):
        blocks, base_blocks = schema.view_blocks(payload), schema.view_blocks(base)
        headers, levels = _split_block_residuals(schema, residuals)
        blocks[:, :BLOCK_HEADER_BYTES] = headers + base_blocks[:, :BLOCK_HEADER_BYTES]
        np.add(levels, _predict_levels(base_blocks, blocks[:, 0]), out=blocks[:, BLOCK_HEADER_BYTES:])
    for span, dtype in _list_integer_spans(schema):
        for index, plane in enumerate(residuals[span].reshape(dtype.itemsize, -1)):
            payload[span][index :: dtype.itemsize] = plane
        values = payload[span].view(dtype)
        np.add((values >> 1) ^ -(values & 1), base[span].view(dtype), out=values)


def _split_block_residuals(schema: Int8Schema, residuals: Bytes) -> tuple[Bytes, Bytes]:
    """Return views with a row for each block. All exponents precede all flags, and those the levels."""
    headers, levels = np.split(residuals[: schema.block_count * BLOCK_BYTES], [2 * schema.block_count])
    return headers.reshape(BLOCK_HEADER_BYTES, -1).T, levels.reshape(-1, VALUES_PER_BLOCK)


def _predict_levels(base_blocks: Bytes, exponents: Bytes) -> Bytes:
    """Return the base's levels in the steps of `exponents`. The products are exact in float32."""
    shifts = (base_blocks[:, 0].astype(np.int16) - exponents).clip(-_MAX_SHIFT, _MAX_SHIFT)
    levels, rows = base_blocks[:, BLOCK_HEADER_BYTES:].view(np.int8).copy(), np.flatnonzero(shifts)
    scaled = levels[rows] * _SCALES[shifts[rows] + _MAX_SHIFT, None]
    levels[rows] = np.rint(scaled, out=scaled).clip(-MAX_LEVEL, MAX_LEVEL)
    return levels.view(np.uint8)


def _list_integer_spans(schema: Schema) -> list[tuple[slice, np.dtype[Any]]]:
    """Return the byte range of each dtype outside the blocks, and the unsigned integer type of its size."""
    first = schema.block_count * BLOCK_BYTES if isinstance(schema, Int8Schema) else 0
    return [
        (slice(max(first, region.start), region.stop), np.dtype(f"<u{DTYPES[region.dtype].itemsize}"))
        for region in schema.regions
        if region.stop > max(first, region.start)
    ]


def _decompress_frame(frame: NDArray[np.uint8], max_size_bytes: int) -> bytes:
    """The library allocates the size that the frame declares, and fails if the content has another."""
    try:
        if not 0 < (size_bytes := zstandard.frame_content_size(frame.data)) <= max_size_bytes:
            raise DifferenceDeclinedError(
                f"Zstandard frame declares {size_bytes} bytes, expected 1 to {max_size_bytes}"
            )
        decompressor = zstandard.ZstdDecompressor(max_window_size=_MAX_WINDOW_BYTES)
        return decompressor.decompress(frame.data, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise DifferenceDeclinedError(f"Zstandard frame is invalid: {error}") from error
