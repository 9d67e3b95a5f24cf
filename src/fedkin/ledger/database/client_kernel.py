"""Encodes rows of the table `clients`: a CRC-32, and the MessagePack array that `read_clients` decodes."""

import struct
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.kernels import compile_kernel, compile_short_kernel
from fedkin.attention.profiles import PROFILE_SIZE
from fedkin.attention.table import view_array, view_table
from fedkin.compiled import libc
from fedkin.compiled.vectors import load_scalar, store_byte
from fedkin.ledger.row_types import CLIENT_DTYPE, GROUP_SIZE, TABLE_HEADER_DTYPE, create_kernel_dtype

REQUEST_STRUCT = struct.Struct("<4q")
"""The table's `header_address`, the client's index, and the sizes of its two values in `encode_rows`."""

_CLIENT_DTYPE = create_kernel_dtype(CLIENT_DTYPE)
_ROW_BYTES = CLIENT_DTYPE.itemsize
_CHECKSUM_BYTES = 4
_ARRAY_OF_FIVE, _BINARY, _BINARY_HEADER_BYTES = 0x95, 0xC6, 5


def _create_crc_tables() -> NDArray[np.uint32]:
    """Element [n, b] is the remainder of byte b followed by n zero bytes."""
    values, tables = np.arange(256, dtype=np.uint32), []
    for _ in range(8):
        for _ in range(8):
            values = values >> 1 ^ (values & 1) * np.uint32(0xEDB88320)
        tables.append(values)
    return np.array(tables)


_CRC_TABLES = _create_crc_tables()


@compile_short_kernel
def encode_rows(request_data: bytes, value_data: bytes) -> tuple[NDArray[np.uint8], NDArray[np.int64]]:
    """Return the rows without their checksums, and their `len + 1` offsets. The caller holds `WRITE_LOCK`.

    For each request, `value_data` has the encoded `Client`, and its profile unless the table's row has it.
    """
    requests = np.frombuffer(request_data, np.int64).reshape(-1, 4)
    size_bytes = len(value_data) + len(requests) * (
        _CHECKSUM_BYTES + 1 + 4 * _BINARY_HEADER_BYTES + _ROW_BYTES + PROFILE_SIZE
    )
    for request in requests:
        size_bytes += 16 * GROUP_SIZE * view_array(request[0], 1, TABLE_HEADER_DTYPE)[0]["group_count"]
    data, offsets = np.empty(size_bytes, np.uint8), np.zeros(len(requests) + 1, np.int64)
    source: Any = np.intp(np.frombuffer(value_data, np.uint8).ctypes.data)
    start: Any = np.intp(data.ctypes.data)
    target = start
    for position in range(len(requests)):
        header_address, index, field_bytes, profile_bytes = requests[position]
        table = view_array(header_address, 1, TABLE_HEADER_DTYPE)[0]
        row_address = table["clients_address"] + index * _ROW_BYTES
        client = view_array(row_address, 1, _CLIENT_DTYPE)[0]
        store_byte(target + _CHECKSUM_BYTES, _ARRAY_OF_FIVE)
        target = _append_bytes(target + _CHECKSUM_BYTES + 1, source, field_bytes)
        target = _append_bytes(_append_header(target, _ROW_BYTES), row_address, _ROW_BYTES)
        count: Any = np.int64(client["model"]["neighbor_count"])
        for addresses in (table["id_addresses"], table["weight_addresses"]):
            target = _append_header(target, 8 * count)
            for first in range(0, count, GROUP_SIZE):
                address = addresses[first // GROUP_SIZE] + index * 8 * GROUP_SIZE
                target = _append_bytes(target, address, 8 * min(GROUP_SIZE, count - first))
        profile_address, source = source + field_bytes, source + field_bytes + profile_bytes
        if not client["has_profile"]:
            profile_bytes = 0
        elif not profile_bytes:
            rows = view_table(table["profile_header_address"], index + 1, 0, 0, 0).rows
            profile_address, profile_bytes = np.intp(rows.ctypes.data) + index * PROFILE_SIZE, PROFILE_SIZE
        target = _append_bytes(_append_header(target, profile_bytes), profile_address, profile_bytes)
        offsets[position + 1] = target - start
    return data, offsets


@compile_short_kernel
def _append_bytes(target: Any, source: Any, size_bytes: Any) -> Any:
    libc.memmove(target, source, size_bytes)
    return target + size_bytes


@compile_short_kernel
def _append_header(target: Any, size_bytes: Any) -> Any:
    store_byte(target, _BINARY)
    _store_big_endian(target + 1, size_bytes)
    return target + _BINARY_HEADER_BYTES


@compile_short_kernel
def _store_big_endian(target: Any, value: Any) -> None:
    for index in range(4):
        store_byte(target + index, np.int64(value) >> 24 - 8 * index & 255)


@compile_kernel
def add_checksums(data: NDArray[np.uint8], offsets: NDArray[np.int64]) -> None:
    """Give each row the checksum of `encode_row`. `zlib` would hold the GIL."""
    base: Any = np.intp(data.ctypes.data)
    for position in range(len(offsets) - 1):
        offset, stop, remainder = (
            offsets[position] + _CHECKSUM_BYTES,
            offsets[position + 1],
            np.int64(0xFFFFFFFF),
        )
        while offset + 8 <= stop:
            word, remainder = load_scalar(base + offset, np.int64) ^ remainder, np.int64(0)
            for index in range(8):
                remainder ^= _CRC_TABLES[7 - index, word >> 8 * index & 255]
            offset += 8
        for index in range(offset, stop):
            remainder = remainder >> 8 ^ _CRC_TABLES[0, (remainder ^ data[index]) & 255]
        _store_big_endian(base + offsets[position], remainder ^ 0xFFFFFFFF)
