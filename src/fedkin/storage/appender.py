"""Blocking, durable appends to the newest segment, within the disk's limits."""

import contextlib
import errno
import os
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from fedkin.storage.errors import DiskFullError
from fedkin.storage.index import Location
from fedkin.storage.segments import (
    BLOCK_BYTES,
    ENTRY_DTYPE,
    Segment,
    allocate_aligned,
    get_record_size,
    open_direct,
    round_up,
)

MAX_SEGMENT_BYTES = 128 * 2**20
MAX_GROUP_BYTES = 8 * 2**20
_SPACE_MAX_AGE_S = 0.25
_SPACE_MARGIN_BYTES = 2**30
_NO_SPACE_ERRORS = (errno.ENOSPC, errno.EDQUOT)


class Record(msgspec.Struct, gc=False):
    key: bytes
    buffers: list[memoryview]
    size: int


class DiskSpace:
    """The size of the segments and its limits. Each counter is changed by one thread only."""

    def __init__(self, directory: Path, reserve_bytes: int, max_bytes: int | None) -> None:
        self.directory = directory
        self.reserve_bytes = reserve_bytes
        self.max_bytes = max_bytes
        self.added_bytes = 0
        self.removed_bytes = 0
        self._measurement = 0.0, 0

    @property
    def size_bytes(self) -> int:
        return self.added_bytes - self.removed_bytes

    def get_available_bytes(self) -> int:
        """Return a recent result of `measure_available_bytes`, whose `statvfs` releases the GIL."""
        measured_at, usable_bytes = self._measurement
        if (
            time.monotonic() - measured_at > _SPACE_MAX_AGE_S
            or usable_bytes - self.size_bytes < _SPACE_MARGIN_BYTES
        ):
            return self.measure_available_bytes()
        return self._limit_available_bytes(usable_bytes)

    def measure_available_bytes(self) -> int:
        """Return how many bytes of new fragments fit. Compaction may also use the reserve."""
        statistics = os.statvfs(self.directory)
        usable_bytes = statistics.f_bavail * statistics.f_frsize - self.reserve_bytes + self.size_bytes
        self._measurement = time.monotonic(), usable_bytes
        return self._limit_available_bytes(usable_bytes)

    def _limit_available_bytes(self, usable_bytes: int) -> int:
        return min(usable_bytes, usable_bytes if self.max_bytes is None else self.max_bytes) - self.size_bytes

    def choose_segment_bytes(self) -> int:
        """Return a segment size whose compaction needs only a small part of the capacity."""
        statistics = os.statvfs(self.directory)
        capacity = statistics.f_blocks * statistics.f_frsize
        if self.max_bytes is not None:
            capacity = min(capacity, self.max_bytes)
        return max(16 * BLOCK_BYTES, min(MAX_SEGMENT_BYTES, capacity // 32))


class SegmentAppender:
    """Used by the writer thread only. After any error but `DiskFullError` it must not be used again."""

    def __init__(self, space: DiskSpace, next_number: int) -> None:
        self._space = space
        self._next_number = next_number
        self._segment_bytes = space.choose_segment_bytes()
        self.group_bytes = min(MAX_GROUP_BYTES, self._segment_bytes)
        self._staging = allocate_aligned(round_up(self.group_bytes, BLOCK_BYTES)).data
        self._segment: Segment | None = None
        self._descriptor = -1
        self._size = 0
        self._entries: list[tuple[bytes, int, int, int]] = []

    def append_records(self, records: Sequence[Record]) -> tuple[Segment, int, list[Location]]:
        """Write and sync `records`. Return their segment, its new size and their locations."""
        if self._size >= self._segment_bytes:
            self.seal_segment()
        segment = self._segment or self._create_segment()
        size = round_up(sum(get_record_size(record.size) for record in records), BLOCK_BYTES)
        staging = self._staging[:size] if size <= len(self._staging) else allocate_aligned(size).data
        locations = []
        position = 0
        for record in records:
            offset = self._size + position
            locations.append(Location(segment.number, offset, record.size))
            position += segment.encode_record(staging[position:], offset, record.key, record.buffers)
        # Each group starts a new block, so a torn write cannot damage an earlier, acknowledged group.
        staging[position:] = bytes(size - position)
        self._write_blocks(staging)
        os.fdatasync(self._descriptor)
        self._size += size
        self._space.added_bytes += size
        self._entries += [(record.key, *where) for record, where in zip(records, locations, strict=True)]
        return segment, self._size, locations

    def seal_segment(self) -> None:
        if self._segment is None:
            return
        os.close(self._descriptor)
        if self._entries:
            self._segment.write_index(np.array(self._entries, ENTRY_DTYPE), self._size)
        else:
            self._segment.remove()
        self._segment, self._size, self._entries = None, 0, []

    def _create_segment(self) -> Segment:
        segment = Segment.from_number(self._space.directory, self._next_number)
        with contextlib.ExitStack() as stack:
            try:
                directory_descriptor = os.open(self._space.directory, os.O_RDONLY)
                stack.callback(os.close, directory_descriptor)
                self._descriptor = open_direct(segment.path, os.O_WRONLY | os.O_CREAT)
            except OSError as error:
                if error.errno not in (*_NO_SPACE_ERRORS, errno.EMFILE, errno.ENFILE):
                    raise
                raise DiskFullError(f"cannot create a segment: {error.strerror}") from error
            os.fsync(directory_descriptor)
        self._segment = segment
        self._next_number += 1
        return segment

    def _write_blocks(self, data: memoryview) -> None:
        written = 0
        try:
            while written < len(data):
                written += os.pwrite(self._descriptor, data[written:], self._size + written)
        except OSError as error:
            if error.errno not in _NO_SPACE_ERRORS:
                raise
            os.ftruncate(self._descriptor, self._size)
            raise DiskFullError(f"cannot write {len(data)} bytes of fragments: {error.strerror}") from error
