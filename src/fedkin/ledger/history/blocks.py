"""The lossless encoding of a batch of rows.

Of the fixed-size rows, a block stores the first one, and for every row only the bytes that vary within the
block. Neighbor ids and weights follow as differences from their minimum, in as few bytes as they need.
"""

import struct
import zlib

import numpy as np

from fedkin.ledger.history.rows import MODELS, Batch, Integers, Rows

MAX_ROW_COUNT = 4096
_MAX_NEIGHBOR_COUNT = 4096
_ROW_COUNT = struct.Struct("<H")
_INTEGERS_HEADER = struct.Struct("<qBBI")
"""The minimum, the number of low zero bits, the bytes for each value, and the size of the compressed part."""
_COMPRESSED_PLANE_COUNT = 1
"""The lower bytes of a value are nearly random. See journal/history-store.md."""


def encode_block(batch: Batch) -> bytes:
    """`batch` has 1 to `MAX_ROW_COUNT` rows."""
    rows = batch.rows
    matrix = rows.view(np.uint8).reshape(len(rows), -1)
    is_varying = np.bitwise_or.reduce(matrix ^ matrix[0]) != 0
    parts = [
        _ROW_COUNT.pack(len(rows)),
        matrix[0].tobytes(),
        np.packbits(is_varying).tobytes(),
        matrix.compress(is_varying, axis=1).tobytes(),
    ]
    if len(batch.weights):
        counts = rows["neighbor_count"]
        parts += _encode_integers(batch.neighbor_ids)
        # The low bits of a weight repeat its neighbor count. See `fedkin.protocol.completeness`.
        parts += _encode_integers(batch.weights.view(np.int64) ^ np.repeat(counts, counts + 1))
    return b"".join(parts)


def decode_block(dtype: np.dtype[np.void], data: bytes) -> Batch:
    """Raises `ValueError`."""
    try:
        rows, offset = decode_rows(dtype, data)
        if dtype is not MODELS.dtype:
            return Batch(rows)
        counts = rows["neighbor_count"]
        if not 0 <= counts.min() <= counts.max() <= _MAX_NEIGHBOR_COUNT:
            raise ValueError(f"a neighbor_count is outside the range 0 to {_MAX_NEIGHBOR_COUNT}")
        neighbor_ids, offset = _decode_integers(data, offset, int(counts.sum()))
        weights, _ = _decode_integers(data, offset, len(neighbor_ids) + len(rows))
    except (struct.error, zlib.error) as error:
        raise ValueError(str(error)) from error
    return Batch(rows, neighbor_ids, (weights ^ np.repeat(counts, counts + 1)).view(np.float64))


def decode_rows(dtype: np.dtype[np.void], data: bytes) -> tuple[Rows, int]:
    """Return the fixed-size rows, and the offset of what follows them."""
    (row_count,) = _ROW_COUNT.unpack_from(data)
    if not 1 <= row_count <= MAX_ROW_COUNT:
        raise ValueError(f"row_count {row_count} is outside the range 1 to {MAX_ROW_COUNT}")
    size = dtype.itemsize
    header = np.frombuffer(data, np.uint8, size + (size + 7) // 8, _ROW_COUNT.size)
    (columns,) = np.unpackbits(header[size:], count=size).nonzero()
    values = np.frombuffer(data, np.uint8, row_count * len(columns), _ROW_COUNT.size + len(header))
    matrix = np.empty((row_count, size), np.uint8)
    matrix[:] = header[:size]
    matrix[:, columns] = values.reshape(row_count, -1)
    return matrix.reshape(-1).view(dtype), _ROW_COUNT.size + len(header) + len(values)


def _encode_integers(values: Integers) -> list[bytes]:
    if not len(values):
        return []
    minimum = values.min()
    offsets = (values - minimum).view(np.uint64)
    used_bits = int(np.bitwise_or.reduce(offsets))
    shift = max((used_bits & -used_bits).bit_length() - 1, 0)
    width = (used_bits.bit_length() - shift + 7) // 8
    planes = (offsets >> np.uint64(shift)).view(np.uint8).reshape(-1, 8).T
    raw_count = max(width - _COMPRESSED_PLANE_COUNT, 0)
    compressor = zlib.compressobj(1, wbits=-9, strategy=zlib.Z_RLE)
    compressed = b"".join(
        compressor.compress(plane.tobytes()) + compressor.flush(zlib.Z_BLOCK)
        for plane in planes[raw_count:width]
    )
    compressed += compressor.flush()
    header = _INTEGERS_HEADER.pack(minimum, shift, width, len(compressed))
    return [header, compressed, planes[:raw_count].tobytes()]


def _decode_integers(data: bytes, offset: int, count: int) -> tuple[Integers, int]:
    values = np.zeros(count, np.int64)
    if not count:
        return values, offset
    minimum, shift, width, compressed_bytes = _INTEGERS_HEADER.unpack_from(data, offset)
    if shift > 63 or width > 8:
        raise ValueError(f"shift {shift} or width {width} exceeds 64 bits")
    raw_count, offset = max(width - _COMPRESSED_PLANE_COUNT, 0), offset + _INTEGERS_HEADER.size
    high_bytes = zlib.decompressobj(-9).decompress(
        data[offset : offset + compressed_bytes], _COMPRESSED_PLANE_COUNT * count
    )
    low_bytes = np.frombuffer(data, np.uint8, raw_count * count, offset + compressed_bytes)
    planes = [*low_bytes.reshape(-1, count), *np.frombuffer(high_bytes, np.uint8).reshape(-1, count)]
    for index, plane in zip(range(width), planes, strict=True):
        values.view(np.uint8)[index::8] = plane
    return (values << shift) + minimum, offset + compressed_bytes + len(low_bytes)
