"""Reads a piece: an immutable file with rows of one table and one federation.

It consists of blocks, a directory with each block's checksum and key range, and a trailer with the
directory's checksum. So every answer, also that a row is absent, follows from verified bytes.
"""

import functools
import os
import struct
from collections.abc import Iterator
from enum import IntEnum
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
import xxhash

from fedkin.ledger.history.blocks import decode_block
from fedkin.ledger.history.rows import (
    MAX_KEY,
    NO_INTEGERS,
    TABLES,
    Batch,
    Integers,
    Rows,
    TableName,
    are_members,
)
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.files import open_descriptor

PieceName = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{24}\.[a-z]+\Z")]

MAGIC = b"fedkinH1"
"""The last byte is the format version."""
TRAILER = struct.Struct("<IIQ8s")
"""The sizes of the directory and of the `PieceInfo` after it, the checksum of both, and `MAGIC`."""
DIRECTORY_DTYPE = np.dtype(
    [
        ("section", "u1"),
        ("offset", "<u4"),
        ("size", "<u4"),
        ("checksum", "<u8"),
        ("first_key", "<i8"),
        ("last_key", "<i8"),
    ]
)
INDEX_DTYPE = np.dtype([("client_hash", "<i8"), ("client_key", "<i8"), ("block_index", "<i8")])
INPUT_DTYPE = np.dtype([("upload_id", "<i8")])
_HASH_FACTORS = np.array([pow(0x9E3779B97F4A7C15, index + 1, 2**64) for index in range(16)], np.uint64)


class Section(IntEnum):
    ROWS = 0
    CLIENT_INDEX = 1
    INPUT_IDS = 2
    """The distinct uploads that the models list, whose receipts must outlast them."""


class PieceInfo(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: PieceName
    """Random, and the same on every node that has copied the piece."""
    federation_id: int
    table: TableName
    row_count: int
    first_key: int
    last_key: int
    partial_expiry_key: int
    """The horizon at which a quarter of the rows may have expired."""
    full_expiry_key: int
    size_bytes: int = 0
    """It is 0 inside the file."""
    is_provisional: bool = False
    """Whether it has the retained uploads of a snapshot, which the copy of the history repeats."""


class DamagedPieceError(UnavailableError):
    def __init__(self, path: Path, cause: object) -> None:
        super().__init__(f"the history file {path} is damaged or unreadable ({cause})")
        self.path = path


class _Blocks(NamedTuple):
    """The directory of one section."""

    entries: Rows
    first_keys: Integers
    last_keys: Integers


class Piece:
    """It keeps no file open. Its methods raise `DamagedPieceError`."""

    def __init__(self, path: Path, info: PieceInfo | None = None) -> None:
        """Without `info`, the file describes itself."""
        self.path = path
        self.info = info or _read_directory(path)[0]
        self.table = TABLES[self.info.table]
        self.first_key, self.last_key = self.info.first_key, self.info.last_key

    def iterate_batches(self, after_key: int = -1, last_key: int = MAX_KEY) -> Iterator[Batch]:
        for index in self._find_blocks(Section.ROWS, after_key + 1, last_key):
            yield self.read_block(Section.ROWS, index).select_range(self.table, after_key, last_key)

    def find_uploads(self, upload_ids: Integers) -> list[Batch]:
        """`upload_ids` is sorted."""
        _, first_keys, last_keys = _load_directory(self)[Section.ROWS]
        indexes = np.minimum(last_keys.searchsorted(upload_ids), len(last_keys) - 1)
        is_covered = (first_keys[indexes] <= upload_ids) & (upload_ids <= last_keys[indexes])
        blocks = (_load_upload_block(self, index) for index in set(indexes[is_covered].tolist()))
        return [Batch(rows.compress(are_members(rows["upload_id"], upload_ids))) for rows in blocks]

    def list_client_keys(self, client_id: bytes) -> dict[int, list[int]]:
        """Return by sequence or version the locations for `read_client_row`. Some may be another client's."""
        client_hash = int(hash_client_ids(np.array([client_id], "S64"))[0])
        locations: dict[int, list[int]] = {}
        for index in self._find_blocks(Section.CLIENT_INDEX, client_hash, client_hash):
            entries = self.read_block(Section.CLIENT_INDEX, index).rows
            for _, key, block_index in entries[entries["client_hash"] == client_hash].tolist():
                locations.setdefault(key, []).append(block_index)
        return locations

    def read_client_row(self, client_id: bytes, client_key: int, location: int) -> Batch:
        rows = (batch := self.read_block(Section.ROWS, location)).rows
        return batch.select_rows(
            (rows["client_id"] == client_id) & (rows[self.table.client_key] == client_key)
        )

    def list_input_ids(self, first_id: int, last_id: int) -> Integers:
        """Return sorted upload ids, which include all inputs in the range."""
        indexes = self._find_blocks(Section.INPUT_IDS, first_id, last_id)
        blocks = [self.read_block(Section.INPUT_IDS, index).rows["upload_id"] for index in indexes]
        return np.concatenate([NO_INTEGERS, *blocks])

    def list_key_ranges(self) -> list[tuple[int, int]]:
        """Return the first and the last key of each block of rows."""
        _, first_keys, last_keys = _load_directory(self)[Section.ROWS]
        return list(zip(first_keys.tolist(), last_keys.tolist(), strict=True))

    def read_block(self, section: Section, index: int) -> Batch:
        try:
            _, offset, size, checksum, *_ = _load_directory(self)[section].entries[index].item()
            if xxhash.xxh3_64_intdigest(data := read_range(self.path, offset, size)) != checksum:
                raise ValueError(f"the block at offset {offset} differs from its checksum")
            return decode_block((self.table.dtype, INDEX_DTYPE, INPUT_DTYPE)[section], data)
        except (OSError, ValueError, IndexError) as error:
            raise DamagedPieceError(self.path, error) from error

    def verify_file(self) -> None:
        """Check every byte, without the caches."""
        entries = np.concatenate([each.entries for each in _load_directory.__wrapped__(self)])
        try:
            with open(self.path, "rb", buffering=2**20, opener=open_descriptor) as file:
                for _, offset, size, checksum, *_ in entries.tolist():
                    if xxhash.xxh3_64_intdigest(file.read(size)) != checksum:
                        raise ValueError(f"the block at offset {offset} differs from its checksum")
        except (OSError, ValueError) as error:
            raise DamagedPieceError(self.path, error) from error

    def _find_blocks(self, section: Section, first_key: int, last_key: int) -> range:
        _, first_keys, last_keys = _load_directory(self)[section]
        return range(last_keys.searchsorted(first_key), first_keys.searchsorted(last_key, "right"))


def hash_client_ids(client_ids: Rows) -> Integers:
    """Return 24 bits for each. A collision costs a lookup one more block."""
    words = np.ascontiguousarray(client_ids).view("<u4").reshape(-1, len(_HASH_FACTORS))
    hashes: Integers = (words @ _HASH_FACTORS >> np.uint64(40)).astype(np.int64)
    return hashes


def read_range(path: Path, offset: int, size: int) -> bytes:
    descriptor = open_descriptor(path, os.O_RDONLY)
    try:
        return os.pread(descriptor, size, offset)
    finally:
        os.close(descriptor)


@functools.lru_cache(maxsize=512)  # 27 MB
def _load_upload_block(piece: Piece, index: int) -> Rows:
    return piece.read_block(Section.ROWS, index).rows


@functools.lru_cache(maxsize=1024)  # 0.5 bytes for each row of those pieces
def _load_directory(piece: Piece) -> list[_Blocks]:
    info, entries = _read_directory(piece.path)
    if info != msgspec.structs.replace(piece.info, is_provisional=False):
        raise DamagedPieceError(piece.path, f"it describes itself as {info}, expected {piece.info}")
    sections = [entries[entries["section"] == section] for section in Section]
    return [_Blocks(each, each["first_key"].copy(), each["last_key"].copy()) for each in sections]


def _read_directory(path: Path) -> tuple[PieceInfo, Rows]:
    try:
        end = (size_bytes := path.stat().st_size) - TRAILER.size
        directory_bytes, info_bytes, checksum, magic = TRAILER.unpack(read_range(path, end, TRAILER.size))
        if magic != MAGIC or (start := end - directory_bytes - info_bytes) < 0:
            raise ValueError("its trailer is invalid")
        if xxhash.xxh3_64_intdigest(data := read_range(path, start, end - start)) != checksum:
            raise ValueError("its directory differs from its checksum")
        info = msgspec.msgpack.decode(data[directory_bytes:], type=PieceInfo)
        entries = np.frombuffer(data[:directory_bytes], DIRECTORY_DTYPE)
        if entries["size"].sum() != start or Section.ROWS not in entries["section"]:
            raise ValueError("its directory is invalid")
    except (OSError, ValueError, struct.error, RecursionError) as error:
        raise DamagedPieceError(path, error) from error
    return msgspec.structs.replace(info, size_bytes=size_bytes), entries
