"""The on-disk format of segment files and their index files.

A segment `<number>-<salt>.segment` is a sequence of records. Each starts at a multiple of 64 bytes, and
zeros may separate them. A record is a 64-byte header followed by the fragment:

    magic, format version, fragment size, key, XXH3-64 of the fragment, XXH3-64 of the header so far

The header checksum is seeded with the salt plus the record's offset. Clients cannot know the salt, so
a scan that searches for the next header after damage never mistakes uploaded bytes for one.

A sealed segment has an index file `<number>-<salt>.index` that lists its records. It only saves the
scan at start-up, so it is checksummed but not synced.
"""

import contextlib
import errno
import os
import re
import secrets
import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self, TypeAlias

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import open_descriptor, sync_path
from fedkin.protocol.schema import Bytes, view_bytes

FORMAT_VERSION = 1
KEY_BYTES = 16
HEADER_BYTES = 64
BLOCK_BYTES = 4096
"""Alignment of the offsets, sizes and buffers of direct I/O."""

ENTRY_DTYPE = np.dtype([("key", f"V{KEY_BYTES}"), ("segment", "<u4"), ("offset", "<u4"), ("size", "<u4")])
Entries: TypeAlias = NDArray[np.void]

_RECORD_MAGIC = b"FKSR"
_INDEX_MAGIC = b"FKSI"
_RECORD_FIELDS = struct.Struct(f"<4sII{KEY_BYTES}sQ20x")
_INDEX_FIELDS = struct.Struct("<4sIQ")
_CHECKSUM = struct.Struct("<Q")
_NAME_PATTERN = re.compile(r"(\d{10})-([0-9a-f]{15})\.segment")


def round_up(size: int, alignment: int) -> int:
    return size + -size % alignment


def get_record_size(fragment_size: int) -> int:
    return HEADER_BYTES + round_up(fragment_size, HEADER_BYTES)


def allocate_aligned(size: int) -> Bytes:
    buffer = np.empty(size + BLOCK_BYTES, np.uint8)
    start = -buffer.ctypes.data % BLOCK_BYTES
    return buffer[start : start + size]


def open_direct(path: Path, flags: int) -> int:
    """Open `path` for direct I/O, or for buffered I/O if its file system has no direct I/O."""
    try:
        return open_descriptor(path, flags | os.O_DIRECT)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return open_descriptor(path, flags)


@dataclass(frozen=True)
class Segment:
    number: int
    salt: int
    path: Path

    @classmethod
    def from_number(cls, directory: Path, number: int) -> Self:
        salt = secrets.randbits(60)
        return cls(number, salt, directory / f"{number:010d}-{salt:015x}.segment")

    @property
    def index_path(self) -> Path:
        return self.path.with_suffix(".index")

    def encode_record(
        self, target: memoryview, offset: int, key: bytes, buffers: Iterable[memoryview]
    ) -> int:
        """Write a record for file position `offset` at the start of `target` and return its size."""
        end = HEADER_BYTES
        for buffer in buffers:
            target[end : end + len(buffer)] = buffer
            end += len(buffer)
        size = end - HEADER_BYTES
        record_size = get_record_size(size)
        target[end:record_size] = bytes(record_size - end)
        checksum = xxh3_64_intdigest(target[HEADER_BYTES:end])
        fields = _RECORD_FIELDS.pack(_RECORD_MAGIC, FORMAT_VERSION, size, key, checksum)
        target[:HEADER_BYTES] = fields + _CHECKSUM.pack(xxh3_64_intdigest(fields, self.salt + offset))
        return record_size

    def decode_record(self, data: memoryview, offset: int) -> tuple[bytes, int] | None:
        """Return the key and fragment size of the record at the start of `data`, or None if it is damaged."""
        if len(data) < HEADER_BYTES:
            return None
        (header_checksum,) = _CHECKSUM.unpack_from(data, _RECORD_FIELDS.size)
        if header_checksum != xxh3_64_intdigest(data[: _RECORD_FIELDS.size], self.salt + offset):
            return None
        _, version, size, key, checksum = _RECORD_FIELDS.unpack_from(data)
        self._validate_version(version)
        fragment = data[HEADER_BYTES : HEADER_BYTES + size]
        return (key, size) if len(fragment) == size and xxh3_64_intdigest(fragment) == checksum else None

    def read_fragments(self, records: Sequence[tuple[bytes, int, int]]) -> list[Bytes | None]:
        """Return the fragment of each (key, offset, size), or None if it is missing or damaged.

        One call reads from the first record to the last, so they must be in order and close together.
        """
        start = records[0][1] - records[0][1] % BLOCK_BYTES
        buffer = allocate_aligned(
            round_up(records[-1][1] + HEADER_BYTES + records[-1][2] - start, BLOCK_BYTES)
        )
        try:
            descriptor = open_direct(self.path, os.O_RDONLY)
            try:
                data = buffer.data[: os.preadv(descriptor, [buffer.data], start)]
            finally:
                os.close(descriptor)
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.EIO):
                raise
            # A bad sector must not count against the records beside it.
            return [None] if len(records) == 1 else [self.read_fragments([each])[0] for each in records]
        fragments: list[Bytes | None] = []
        for key, offset, size in records:
            record = data[offset - start :]
            is_intact = self.decode_record(record, offset) == (key, size)
            # A copy does not keep the whole buffer in memory.
            fragments.append(
                view_bytes(bytes(record[HEADER_BYTES : HEADER_BYTES + size])) if is_intact else None
            )
        return fragments

    def scan_records(self, data: bytes) -> Entries:
        """Return the intact records in `data`, the content of this segment."""
        entries = []
        view = memoryview(data)
        offset = 0
        while (offset := data.find(_RECORD_MAGIC, offset)) >= 0:
            if record := self.decode_record(view[offset:], offset):
                key, size = record
                entries.append((key, self.number, offset, size))
                offset += get_record_size(size)
            else:
                offset += 1
        return np.array(entries, ENTRY_DTYPE)

    def write_index(self, entries: Entries, segment_size: int) -> None:
        """Write the index file. The segment's records must already be synced."""
        content = _INDEX_FIELDS.pack(_INDEX_MAGIC, FORMAT_VERSION, segment_size) + entries.tobytes()
        # On a full disk the index file stays missing or partial, and the next start-up scans the segment.
        with contextlib.suppress(OSError):
            self.index_path.write_bytes(content + _CHECKSUM.pack(xxh3_64_intdigest(content, self.salt)))

    def load_entries(self) -> Entries:
        """Return the records of a segment that is no longer written, from its index file or by a scan."""
        entries = self._read_index()
        if entries is None:
            # A killed process leaves unsynced records in the page cache. They must be durable before
            # a repeated write of their key is acknowledged.
            sync_path(self.path)
            data = self.path.read_bytes()
            entries = self.scan_records(data)
            self.write_index(entries, len(data))
        return entries

    def remove(self) -> None:
        self.index_path.unlink(missing_ok=True)
        self.path.unlink(missing_ok=True)

    def _read_index(self) -> Entries | None:
        try:
            data = self.index_path.read_bytes()
        except OSError:
            return None
        content, checksum = data[: -_CHECKSUM.size], data[-_CHECKSUM.size :]
        if checksum != _CHECKSUM.pack(xxh3_64_intdigest(content, self.salt)):
            return None
        _, version, segment_size = _INDEX_FIELDS.unpack_from(content)
        self._validate_version(version)
        if segment_size != self.path.stat().st_size:
            return None
        return np.frombuffer(content, ENTRY_DTYPE, offset=_INDEX_FIELDS.size)

    def _validate_version(self, version: int) -> None:
        if version != FORMAT_VERSION:
            raise ConfigurationError(
                f"segment {self.path} has format version {version}; this release reads {FORMAT_VERSION}"
            )


def list_segments(directory: Path) -> list[Segment]:
    """Return the segments in `directory`, oldest first."""
    matches = filter(None, map(_NAME_PATTERN.fullmatch, sorted(os.listdir(directory))))
    return [Segment(int(match[1]), int(match[2], 16), directory / match[0]) for match in matches]
