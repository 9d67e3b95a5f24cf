"""Blocking, durable appends to the newest segment, within the disk's limits."""

import contextlib
import errno
import os
import time
from pathlib import Path

import numpy as np

from fedkin.compiled.memory import BLOCK_BYTES
from fedkin.protocol.files import NO_SPACE_ERRORS
from fedkin.protocol.schema import Bytes
from fedkin.storage.errors import DiskFullError
from fedkin.storage.records import RecordBatch
from fedkin.storage.segments import Entries, Segment, open_direct

MAX_SEGMENT_BYTES = 128 * 2**20
MAX_UNSYNCED_BYTES = 8704 * 2**10
"""A larger batch is synced in parts, so that a slow disk shows progress and a hanging one does not."""


class DiskSpace:
    """The size of the segments and its limits. Each counter is changed by one thread only."""

    def __init__(self, directory: Path, reserve_bytes: int, max_bytes: int | None, size_bytes: int) -> None:
        self.directory = directory
        self.reserve_bytes = reserve_bytes
        self.max_bytes = max_bytes
        self.added_bytes = size_bytes
        self.removed_bytes = 0
        self.measure_capacity()

    @property
    def size_bytes(self) -> int:
        return self.added_bytes - self.removed_bytes

    @property
    def available_bytes(self) -> int:
        """How many bytes of new fragments fit. Compaction may also use the reserve."""
        return self._capacity_bytes - self.size_bytes

    def measure_capacity(self) -> None:
        """Account for the other files on the disk."""
        statistics = os.statvfs(self.directory)
        usable_bytes = statistics.f_bavail * statistics.f_frsize - self.reserve_bytes + self.size_bytes
        if statistics.f_files and not statistics.f_favail:  # No inode is left for the next segment.
            usable_bytes = min(usable_bytes, self.size_bytes)
        self._capacity_bytes = min(usable_bytes, self.max_bytes or usable_bytes)

    def choose_segment_bytes(self) -> int:
        """Return a segment size whose compaction needs only a small part of the capacity."""
        statistics = os.statvfs(self.directory)
        capacity = statistics.f_blocks * statistics.f_frsize
        if self.max_bytes is not None:
            capacity = min(capacity, self.max_bytes)
        return max(16 * BLOCK_BYTES, min(MAX_SEGMENT_BYTES, capacity // 32))


class SegmentAppender:
    """One thread uses it at a time. After any error but `DiskFullError` it must not be used again."""

    def __init__(self, space: DiskSpace, next_number: int) -> None:
        self.synced_at = 0.0
        """The monotonic time of the last sync."""
        self._space = space
        self._next_number = next_number
        self._segment_bytes = space.choose_segment_bytes()
        self._segment: Segment | None = None
        self._descriptor = -1
        self._size = 0
        self._entries: list[Entries] = []

    def is_segment_open(self, number: int) -> bool:
        return self._segment is not None and self._segment.number == number

    def append_batch(self, batch: RecordBatch, is_retry: bool = False) -> tuple[Segment, int, Entries]:
        """Write and sync `batch`. Return its segment, that one's new size, and its entries."""
        if self._size >= self._segment_bytes:
            self.seal_segment()
        segment = self._segment or self._create_segment()
        # Each batch starts a new block, so a torn write cannot damage an earlier, acknowledged one.
        entries = batch.assign_position(segment, self._size)
        size_bytes = batch.size_bytes
        for offset in range(0, size_bytes, MAX_UNSYNCED_BYTES):
            self._write_blocks(batch.buffers, offset, min(offset + MAX_UNSYNCED_BYTES, size_bytes))
            os.fdatasync(self._descriptor)
            self.synced_at = time.monotonic()
        if not self._is_linked(segment):
            # The file is gone, so a restart would not find these records.
            self.seal_segment()
            if is_retry:
                raise FileNotFoundError(errno.ENOENT, "two segments in a row were deleted", str(segment.path))
            return self.append_batch(batch, is_retry=True)
        self._space.added_bytes += size_bytes
        self._size += size_bytes
        self._entries.append(entries)
        return segment, self._size, entries

    def seal_segment(self) -> None:
        if self._segment is None:
            return
        segment, size, entries = self._segment, self._size, self._entries
        self._segment, self._size, self._entries = None, 0, []
        os.close(self._descriptor)
        if entries:
            segment.write_index(np.concatenate(entries), size)
        else:
            segment.remove()

    def _is_linked(self, segment: Segment) -> bool:
        try:
            return os.path.samestat(os.stat(segment.path), self._file_status)
        except FileNotFoundError:
            return False

    def _create_segment(self) -> Segment:
        segment = Segment.from_number(self._space.directory, self._next_number)
        with contextlib.ExitStack() as stack:
            try:
                directory_descriptor = os.open(self._space.directory, os.O_RDONLY)
                stack.callback(os.close, directory_descriptor)
                self._descriptor = open_direct(segment.path, os.O_WRONLY | os.O_CREAT)
            except OSError as error:
                if error.errno not in (*NO_SPACE_ERRORS, errno.EMFILE, errno.ENFILE):
                    raise
                raise DiskFullError(f"cannot create a segment: {error.strerror}") from error
            os.fsync(directory_descriptor)
        self._segment, self._file_status = segment, os.fstat(self._descriptor)
        self._next_number += 1
        return segment

    def _write_blocks(self, buffers: list[Bytes], start: int, stop: int) -> None:
        """Write bytes `start` to `stop` of the concatenated `buffers`."""
        try:
            while start < stop:
                start += os.pwritev(self._descriptor, _select_range(buffers, start, stop), self._size + start)
        except OSError as error:
            if error.errno not in NO_SPACE_ERRORS:
                raise
            os.ftruncate(self._descriptor, self._size)
            raise DiskFullError(f"cannot write fragments: {error.strerror}") from error


def _select_range(buffers: list[Bytes], start: int, stop: int) -> list[memoryview]:
    parts = []
    for buffer in buffers:
        if start < len(buffer) and stop > 0:
            parts.append(buffer.data[max(start, 0) : stop])
        start, stop = start - len(buffer), stop - len(buffer)
    return parts
