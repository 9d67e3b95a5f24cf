"""The durable store of one node's fragments, in append-only segment files."""

import itertools
import math
import threading
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import structlog

from fedkin.compiled.memory import BLOCK_BYTES, Integers
from fedkin.protocol.concurrency import ThreadPool
from fedkin.protocol.files import NO_SPACE_ERRORS, can_allocate, create_directory, sync_directory
from fedkin.storage.appender import DiskSpace, SegmentAppender
from fedkin.storage.errors import DiskFullError, StoreClosedError
from fedkin.storage.index import FragmentIndex
from fedkin.storage.key_table import Keys
from fedkin.storage.records import Fragments, RecordBatch, allocate_fragments, read_records
from fedkin.storage.segments import (
    ENTRY_DTYPE,
    Entries,
    Segment,
    SegmentReadError,
    list_segments,
    renumber_duplicate_segments,
    split_entries,
)
from fedkin.storage.unreadable import READ_ERROR_TIMEOUT_S, UnreadableRecords

READER_THREAD_COUNT = 8
_RECOVERY_BATCH_BYTES = 16 * 2**20
_MAX_CALL_RECORD_COUNT = 32
_MAX_CALL_DURATION_S = 0.25
"""A disk shows its progress only between calls, so on a slow one they have fewer records."""

_logger = structlog.get_logger()


class FragmentStore:
    """Maps 16-byte keys to fragments. Any thread may call it, and the methods block.

    Deletions are not recorded on disk: a deleted key reappears after a restart until its segment is
    compacted. `on_fatal_error` is called after a failed write or sync.
    """

    def __init__(
        self,
        directory: Path,
        *,
        reserve_bytes: int,
        max_bytes: int | None = None,
        on_fatal_error: Callable[[BaseException], None],
    ) -> None:
        create_directory(directory)
        renumber_duplicate_segments(directory)
        sync_directory(directory.parent)
        sync_directory(directory)
        segments = list_segments(directory)
        self.segments = {segment.number: (segment, segment.path.stat().st_size) for segment in segments}
        """By number, each segment and its size."""
        results = {segment.number: _load_entries(segment) for segment in segments}
        entries = np.frombuffer(b"".join(entries.tobytes() for entries, _ in results.values()), ENTRY_DTYPE)
        self.index = FragmentIndex(entries)
        self.unreadable = UnreadableRecords(self.index)
        self.compaction_lock = threading.Lock()
        self.copy_lock = threading.Lock()
        """Held from the check that copied fragments are retained until their write. A purge waits for it."""
        self.recovery_lock = threading.Lock()
        """Held while records return to `index`, which must not happen in a segment that is being deleted."""
        for number, (_, is_complete) in results.items():
            if not is_complete:
                self.unreadable.unscanned_numbers.add(number)
                self.unreadable.record_read_error(number)
        size_bytes = sum(size for _, size in self.segments.values())
        self.space = DiskSpace(directory, reserve_bytes, max_bytes, size_bytes)
        self._appender = SegmentAppender(self.space, max(self.segments, default=0) + 1)
        self._on_fatal_error = on_fatal_error
        self._readers = ThreadPool(READER_THREAD_COUNT, "segment-reader")
        self._read_start_times: list[float] = []
        self._call_record_count = _MAX_CALL_RECORD_COUNT
        self._read_finished_at = -math.inf
        self._write_lock = threading.Lock()
        self.write_started_at = math.inf
        """The monotonic start time of the write in progress, or infinity."""
        self._stop_reason: str | None = None
        self._refused_bytes = 0
        self._has_space_error = False
        self._last_failing_number = 0
        self._sealed_failing_at = -math.inf
        self.min_batch_bytes: int | None = None
        """The size of the smallest batch that may follow, if it is known."""
        self._restore_repairs(entries)

    @property
    def corrupt_count(self) -> int:
        """How often a fragment has been taken out of `index`, because its read or its checksum failed."""
        return self.unreadable.added_count

    @property
    def synced_at(self) -> float:
        """The monotonic time at which a write last made progress."""
        return self._appender.synced_at

    @property
    def is_full(self) -> bool:
        """Whether no write can succeed. A large batch that was refused must not keep small ones away."""
        return self._has_space_error or self.space.available_bytes < self._get_required_bytes()

    @property
    def needs_space(self) -> bool:
        """Whether there is no space for a batch like the last refused one."""
        return self.is_full or self.space.available_bytes < self._refused_bytes

    def get_read_stall_duration_s(self) -> float:
        """Return for how long a read has been waiting while no other has finished."""
        now = time.monotonic()
        return now - max(min(self._read_start_times, default=now), self._read_finished_at)

    def check_space(self) -> None:
        """Update `is_full`. A full node is sent no write that could show that it has space again."""
        self.space.measure_capacity()
        if self._has_space_error:
            self._has_space_error = not can_allocate(self.space.directory, self._get_required_bytes())

    def get_sizes(self, keys: Keys) -> Integers:
        """Return the size of each key's fragment, or 0."""
        return self.index.get_sizes(keys)

    def write_batch(self, batch: RecordBatch, predecessors: Entries | None = None) -> None:
        """Return after `fdatasync`. Raises `DiskFullError` or `StoreClosedError`.

        A batch with `predecessors` moves those fragments, and may use the disk's reserve.
        """
        batch.compute_checksums()
        with self._write_lock:
            self.write_started_at = time.monotonic()
            try:
                self._append_batch(batch, predecessors)
            except StoreClosedError:
                raise
            except DiskFullError as error:
                if predecessors is None:
                    self._refused_bytes = batch.size_bytes
                    self._has_space_error |= getattr(error.__cause__, "errno", None) in NO_SPACE_ERRORS
                raise
            except Exception as error:
                # After a failed sync the kernel may have dropped the data, so a retry proves nothing.
                self._stop_reason = f"the fragment store stopped after an I/O error: {error}"
                self._on_fatal_error(error)
                raise StoreClosedError(self._stop_reason) from error
            finally:
                self.write_started_at = math.inf

    def read_fragments(self, keys: Keys, thread_count: int = READER_THREAD_COUNT) -> Fragments:
        """Return the verified fragments of `keys`. One that fails moves to `unreadable`."""
        while True:
            entries = self.index.find_entries(keys)
            fragments = self._read_entries(entries, thread_count)
            failed = entries[fragments.sizes != entries["size"]]
            # Otherwise compaction has moved a fragment during the read.
            if self.unreadable.add_entries(failed) == len(failed):
                return fragments

    def copy_keys(self) -> Keys:
        """Return the keys that occupy space, also those of unreadable fragments."""
        return np.concatenate([self.index.copy_keys(), self.unreadable.index.copy_keys()])

    def delete_keys(self, keys: Keys) -> None:
        """Remove `keys` from the index. Compaction frees their space."""
        self.unreadable.delete_keys(keys)

    def check_files(self) -> None:
        """Find the segments that were deleted or truncated, without waiting for a read of each."""
        for number, (segment, size) in self.segments.copy().items():
            try:
                stored_size = segment.path.stat().st_size
            except OSError:
                stored_size = 0
            if stored_size < size and self.index.live_bytes[number]:
                entries = self.index.copy_entries()
                for run in split_entries(entries[entries["segment"] == number], _RECOVERY_BATCH_BYTES):
                    self.read_fragments(run["key"], thread_count=1)

    def recover_fragments(self) -> None:
        """Read again what was unreadable, and return it to `index` if it is intact now."""
        with self.recovery_lock:
            for number in self.unreadable.unscanned_numbers.copy():
                entries, is_complete = _load_entries(self.segments[number][0])
                self.index.add_entries(entries[self.index.get_sizes(entries["key"]) < entries["size"]])
                if is_complete:
                    self.unreadable.unscanned_numbers.discard(number)
            for run in split_entries(self.unreadable.list_entries(), _RECOVERY_BATCH_BYTES):
                self.unreadable.restore_entries(run[self._read_entries(run, 1).sizes > 0])

    def seal_segment(self) -> None:
        """Make later writes go to a new segment."""
        with self._write_lock:
            if self._stop_reason:
                raise StoreClosedError(self._stop_reason)
            self._appender.seal_segment()

    def close(self) -> None:
        with self._write_lock:
            if not self._stop_reason:
                self._stop_reason = "the fragment store is closed"
                self._appender.seal_segment()

    def _restore_repairs(self, entries: Entries) -> None:
        """A smaller fragment that was written after the indexed one may be the repair of that one."""
        smaller = entries[entries["size"] < self.index.get_sizes(entries["key"])]
        indexed = self.index.find_entries(smaller["key"])
        is_later = (smaller["segment"] > indexed["segment"]) | (
            (smaller["segment"] == indexed["segment"]) & (smaller["offset"] > indexed["offset"])
        )
        for run in split_entries(smaller[is_later], _RECOVERY_BATCH_BYTES):
            self.index.add_entries(run[self.read_fragments(run["key"], thread_count=1).sizes == 0])

    def _get_required_bytes(self) -> int:
        return max(min(self._refused_bytes, self.min_batch_bytes or self._refused_bytes), BLOCK_BYTES)

    def _append_batch(self, batch: RecordBatch, predecessors: Entries | None) -> None:
        if self._stop_reason:
            raise StoreClosedError(self._stop_reason)
        (space := self.space).measure_capacity()
        if predecessors is None and batch.size_bytes > space.available_bytes:
            raise DiskFullError(
                f"no disk space for records of {batch.size_bytes} bytes: segments hold {space.size_bytes} "
                f"bytes, max_fragment_bytes is {space.max_bytes} and disk_reserve_bytes is "
                f"{space.reserve_bytes}"
            )
        self._seal_failing_segment()
        segment, size, entries = self._appender.append_batch(batch)
        self.segments[segment.number] = segment, size
        if predecessors is None:
            self._refused_bytes, self._has_space_error = 0, False
            self.index.add_entries(entries)
        else:
            self.index.move_entries(entries, predecessors)

    def _seal_failing_segment(self) -> None:
        """A repair must not go to a file whose reads fail. The interval bounds the number of files."""
        is_due = time.monotonic() - self._sealed_failing_at > READ_ERROR_TIMEOUT_S
        if is_due and self._appender.is_segment_open(self._last_failing_number):
            self._appender.seal_segment()
            self._sealed_failing_at = time.monotonic()

    def _read_entries(self, entries: Entries, thread_count: int) -> Fragments:
        offsets, sizes = entries["offset"].astype(np.int64), entries["size"].astype(np.int64)
        fragments = allocate_fragments(offsets, sizes)
        present = np.flatnonzero(sizes)
        order = present[np.lexsort((offsets[present], entries["segment"][present]))]
        groups = np.array_split(order, max(1, min(thread_count, len(order))))
        futures = [self._readers.submit(self._read_group, entries, fragments, each) for each in groups[1:]]
        self._read_group(entries, fragments, groups[0])
        for future in futures:
            future.result()
        return fragments

    def _read_group(self, entries: Entries, fragments: Fragments, indexes: Integers) -> None:
        """Read `indexes`, which are sorted by segment, and clear the sizes of those that fail."""
        while len(indexes):
            count = self._call_record_count
            self._read_run(entries, fragments, indexes[:count])
            indexes = indexes[count:]

    def _read_run(self, entries: Entries, fragments: Fragments, indexes: Integers) -> None:
        found = [self.segments.get(number) for number in entries["segment"][indexes].tolist()]
        is_found = np.array(list(map(bool, found)), bool)
        fragments.sizes[indexes] *= is_found
        if not len(indexes := indexes[is_found]):
            return
        columns = entries["offset"][indexes].astype(np.int64), fragments.sizes[indexes]
        self._read_start_times.append(started_at := time.monotonic())
        try:
            is_intact, has_error = read_records(
                [each[0] for each in found if each], *columns, fragments.addresses[indexes]
            )
        finally:
            self._read_start_times.remove(started_at)
            self._read_finished_at = finished_at = time.monotonic()
        timely_count = len(indexes) * _MAX_CALL_DURATION_S / max(finished_at - started_at, 1e-6)
        self._call_record_count = min(math.ceil(timely_count), _MAX_CALL_RECORD_COUNT)
        fragments.sizes[indexes] *= is_intact
        for number in set(itertools.compress(entries["segment"][indexes].tolist(), has_error.tolist())):
            self._last_failing_number = max(self._last_failing_number, number)
            self.unreadable.record_read_error(number)


def _load_entries(segment: Segment) -> tuple[Entries, bool]:
    """Return the readable records, and whether they are all."""
    try:
        return segment.load_entries(), True
    except OSError as error:
        _logger.warning("segment_unreadable", segment=segment.number, cause=str(error))
        return error.entries if isinstance(error, SegmentReadError) else np.empty(0, ENTRY_DTYPE), False
