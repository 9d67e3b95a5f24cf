"""The on-disk format of segment files and their index files.

A segment `<number>-<salt>.segment` is a sequence of records. Each starts at a multiple of 64 bytes, and
zeros may separate them. A record is a 64-byte header followed by the fragment:

    magic, format version, fragment size, key, checksum of the fragment, checksum of the header so far

The checksum is XXH64, and XXH3-64 in format version 1. The header checksum is seeded with the salt
plus the record's offset. Clients cannot know the salt, so a scan that searches for the next header after
damage never mistakes uploaded bytes for one.

A sealed segment has an index file `<number>-<salt>.index` that lists its records. It only saves the
scan at start-up, so it is checksummed but not synced.
"""

import contextlib
import errno
import os
import re
import secrets
import struct
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any, Self, TypeAlias

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest, xxh64_intdigest

from fedkin.compiled.memory import BLOCK_BYTES, round_up
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import open_descriptor, sync_directory, sync_path
from fedkin.storage.key_table import KEY_DTYPE

FORMAT_VERSION = 2
RECORD_MAGIC = b"FKSR"
HEADER_DTYPE = np.dtype(
    [
        ("magic", "S4"),
        ("version", "<u4"),
        ("size", "<u4"),
        ("key", KEY_DTYPE),
        ("fragment_checksum", "<u8"),
        ("reserved", "V20"),
        ("header_checksum", "<u8"),
    ]
)
HEADER_BYTES = HEADER_DTYPE.itemsize
ENTRY_DTYPE = np.dtype([("key", KEY_DTYPE), ("segment", "<u4"), ("offset", "<u4"), ("size", "<u4")])
Entries: TypeAlias = NDArray[np.void]

_INDEX_MAGIC = b"FKSI"
_INDEX_FIELDS = struct.Struct("<4sIQ")
_CHECKSUM = struct.Struct("<Q")
_NAME_PATTERN = re.compile(r"(\d{10})-([0-9a-f]{15})\.segment")


class SegmentReadError(OSError):
    """A part of a segment is unreadable. `entries` are the records of the other parts."""

    def __init__(self, path: Path, entries: Entries) -> None:
        super().__init__(errno.EIO, os.strerror(errno.EIO), str(path))
        self.entries = entries


def get_record_size(fragment_size: int) -> int:
    return HEADER_BYTES + round_up(fragment_size, HEADER_BYTES)


def split_entries(entries: Entries, size_bytes: int) -> list[Entries]:
    """Return runs of `entries` whose records have about `size_bytes`."""
    run_indexes = (entries["size"] + HEADER_BYTES).cumsum() // size_bytes
    return np.split(entries, np.flatnonzero(np.diff(run_indexes)) + 1) if len(entries) else []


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
    version: int = FORMAT_VERSION

    @classmethod
    def from_number(cls, directory: Path, number: int) -> Self:
        salt = secrets.randbits(60)
        return cls(number, salt, directory / _format_name(number, salt))

    @property
    def index_path(self) -> Path:
        return self.path.with_suffix(".index")

    def decode_record(self, data: memoryview, offset: int) -> tuple[bytes, int] | None:
        """Return the key and fragment size of the record at the start of `data`, or None if it is damaged."""
        if len(data) < HEADER_BYTES:
            return None
        compute_checksum = xxh3_64_intdigest if self.version == 1 else xxh64_intdigest
        header: Any = np.frombuffer(data, HEADER_DTYPE, 1).item()
        _, version, size, key, checksum, _, header_checksum = header
        if header_checksum != compute_checksum(data[: HEADER_BYTES - _CHECKSUM.size], self.salt + offset):
            return None
        self._validate_version(version)
        fragment = data[HEADER_BYTES : HEADER_BYTES + size]
        return (key, size) if len(fragment) == size and compute_checksum(fragment) == checksum else None

    def scan_records(self, data: bytes | bytearray) -> Entries:
        """Return the intact records in `data`, the content of this segment."""
        entries = []
        view = memoryview(data)
        offset = 0
        while (offset := data.find(RECORD_MAGIC, offset)) >= 0:
            if record := self.decode_record(view[offset:], offset):
                key, size = record
                entries.append((key, self.number, offset, size))
                offset += get_record_size(size)
            else:
                offset += 1
        return np.array(entries, ENTRY_DTYPE)

    def write_index(self, entries: Entries, segment_size: int) -> None:
        """Write the index file. The segment's records must already be synced."""
        content = _INDEX_FIELDS.pack(_INDEX_MAGIC, self.version, segment_size) + entries.tobytes()
        # On a full disk the index file stays missing or partial, and the next start-up scans the segment.
        with contextlib.suppress(OSError):
            self.index_path.write_bytes(content + _CHECKSUM.pack(xxh3_64_intdigest(content, self.salt)))

    def load_entries(self) -> Entries:
        """Return the records of a segment that is no longer written, from its index file or by a scan.

        Raises `SegmentReadError` or another `OSError`.
        """
        entries = self._read_index()
        if entries is None:
            # A killed process leaves unsynced records in the page cache. They must be durable before
            # a repeated write of their key is acknowledged.
            sync_path(self.path)
            with self.path.open("rb", buffering=0) as file:
                data = bytearray(os.fstat(file.fileno()).st_size)
                is_complete = _read_intact_blocks(file.fileno(), memoryview(data), 0)
            entries = self.scan_records(data)
            if not is_complete:
                raise SegmentReadError(self.path, entries)
            has_damage = any(
                data.count(0, start, end) < end - start for start, end in _list_gaps(entries, len(data))
            )
            # An earlier release's files are only read, and an index file must not hide a damaged record.
            if self.version == FORMAT_VERSION and not has_damage:
                self.write_index(entries, len(data))
        return entries

    def contains_only(self, entries: Entries) -> bool:
        """Whether the index file proves that the segment has only `entries`, in this order, and padding."""
        stored = self._read_index()
        if stored is None or not np.array_equal(stored, entries):
            return False
        # Release 0.3.0 left damaged records out of the index file.
        gaps = _list_gaps(entries, self.path.stat().st_size)
        return all(end in (start, round_up(start, BLOCK_BYTES)) for start, end in gaps)

    def overwrite_other_records(self, entries: Entries) -> None:
        """Replace all bytes outside of `entries` by zeros."""
        entries = np.sort(entries, order="offset")
        with contextlib.suppress(FileNotFoundError), self.path.open("r+b") as file:
            size = os.fstat(file.fileno()).st_size
            self.write_index(entries, size)
            for start, end in _list_gaps(entries, size):
                file.seek(start)
                file.write(bytes(max(0, end - start)))
            file.flush()
            os.fsync(file.fileno())

    def remove(self) -> None:
        self.index_path.unlink(missing_ok=True)
        self.path.unlink(missing_ok=True)
        sync_directory(self.path.parent)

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
        if version != self.version:
            raise ConfigurationError(
                f"segment {self.path} has format version {version}, expected {self.version}"
            )


def _list_gaps(entries: Entries, size_bytes: int) -> list[tuple[int, int]]:
    """Return the start and end of each range before, between and after `entries`, which are sorted."""
    offsets = entries["offset"].astype(np.int64)
    ends = offsets + HEADER_BYTES + entries["size"]
    return list(zip([0, *ends.tolist()], [*offsets.tolist(), size_bytes], strict=True))


def _read_intact_blocks(descriptor: int, buffer: memoryview, offset: int) -> bool:
    """Fill `buffer`, except for the blocks whose reads fail. Return whether there are none."""
    with contextlib.suppress(OSError):
        if len(data := os.pread(descriptor, len(buffer), offset)) == len(buffer):
            buffer[:] = data
            return True
    if len(buffer) <= BLOCK_BYTES:
        return False
    middle = round_up(len(buffer) // 2, BLOCK_BYTES)
    is_first_intact = _read_intact_blocks(descriptor, buffer[:middle], offset)
    return _read_intact_blocks(descriptor, buffer[middle:], offset + middle) and is_first_intact


def list_segments(directory: Path, version: int = FORMAT_VERSION) -> list[Segment]:
    """Return the segments in `directory`, oldest first."""
    matches = filter(None, map(_NAME_PATTERN.fullmatch, sorted(os.listdir(directory))))
    return [Segment(int(match[1]), int(match[2], 16), directory / match[0], version) for match in matches]


def renumber_duplicate_segments(directory: Path) -> None:
    """A restore over existing files can leave several segments with one number. No record depends on it."""
    segments = list_segments(directory)
    duplicates = [later for earlier, later in pairwise(segments) if earlier.number == later.number]
    for offset, segment in enumerate(duplicates, 1):
        segment.index_path.unlink(missing_ok=True)
        segment.path.rename(directory / _format_name(segments[-1].number + offset, segment.salt))


def _format_name(number: int, salt: int) -> str:
    return f"{number:010d}-{salt:015x}.segment"
