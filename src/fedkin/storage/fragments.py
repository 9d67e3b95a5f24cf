"""The durable store of one node's fragments, in append-only segment files."""

import asyncio
import functools
import itertools
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

import numpy as np
import structlog
from numpy.typing import NDArray

from fedkin.protocol.files import sync_directory
from fedkin.protocol.schema import Buffer, Bytes, view_bytes
from fedkin.storage.appender import DiskSpace, Record
from fedkin.storage.errors import DiskFullError, StoreClosedError, WriteQueueFullError
from fedkin.storage.index import FragmentIndex, Location
from fedkin.storage.segments import (
    BLOCK_BYTES,
    ENTRY_DTYPE,
    Segment,
    get_record_size,
    list_segments,
    round_up,
)
from fedkin.storage.writer import GroupWriter, Priority, WriteRequest

__all__ = ["DiskFullError", "FragmentStore", "StoreClosedError", "WriteQueueFullError"]

READER_THREAD_COUNT = 8
"""Each read opens and closes its segment, so this also bounds the open files."""
GARBAGE_FRACTION = 0.5
"""A segment with this fraction of deleted bytes is compacted, which copies at most 1 byte per byte freed."""
GARBAGE_FRACTION_WHEN_FULL = 0.1
_MIN_GARBAGE_BYTES = 2 * BLOCK_BYTES
_COMPACTION_BATCH_BYTES = 4 * 2**20
_KEYS_PER_ITERATION = 1024
# Reading a gap of this size takes less time than another request to the disk.
_MAX_READ_GAP_BYTES = 128 * 2**10
_MAX_READ_BYTES = 2 * 2**20
_MIN_SCRUB_COST_BYTES = 256 * 2**10
_SCRUB_BATCH_S = 0.25

_logger = structlog.get_logger()


class _Read(NamedTuple):
    segment: Segment
    key: bytes
    location: Location


class FragmentStore:
    """Maps 16-byte keys to fragments. The constructor blocks; all methods are called on one event loop.

    Deletions are not recorded on disk: a deleted key reappears after a restart until its segment is
    compacted. `on_fatal_error` is called on the event loop after a failed write or sync.
    """

    def __init__(
        self,
        directory: Path,
        *,
        reserve_bytes: int,
        max_bytes: int | None = None,
        on_fatal_error: Callable[[BaseException], None],
    ) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        sync_directory(directory.parent)
        sync_directory(directory)
        segments = list_segments(directory)
        self._segments = {segment.number: segment for segment in segments}
        self._segment_sizes = {segment.number: segment.path.stat().st_size for segment in segments}
        entries = b"".join(segment.load_entries().tobytes() for segment in segments)
        self._index = FragmentIndex(np.frombuffer(entries, ENTRY_DTYPE))
        self._space = DiskSpace(directory, reserve_bytes, max_bytes)
        self._space.added_bytes = sum(self._segment_sizes.values())
        self._newest_number = max(self._segments, default=0)
        self._writer = GroupWriter(self._space, self._newest_number + 1, self._update_segment, on_fatal_error)
        self._readers = ThreadPoolExecutor(READER_THREAD_COUNT, "segment-reader")
        self._pending_writes: set[asyncio.Future[None]] = set()
        self._compaction_lock = asyncio.Lock()
        self.corrupt_count = 0

    def __contains__(self, key: bytes) -> bool:
        return self._index.get_location(key) is not None

    @property
    def size_bytes(self) -> int:
        """The size of all segments, including deleted fragments that are not yet compacted."""
        return self._space.size_bytes

    @property
    def is_full(self) -> bool:
        """Whether there is no space for a fragment like the last refused one."""
        return self._space.get_available_bytes() < max(self._writer.refused_bytes, BLOCK_BYTES)

    def list_keys(self) -> NDArray[np.void]:
        """Return the keys as one array. An object for each would block the event loop."""
        return self._index.copy_entries()["key"]

    def write(
        self, key: bytes, buffers: Sequence[Buffer], *, is_repair: bool = False
    ) -> asyncio.Future[None]:
        """Store the concatenation of `buffers`, like `write_all`, unless `key` exists."""
        arrays = list(map(view_bytes, buffers))
        return self.write_all({} if key in self else {key: arrays}, is_repair=is_repair)

    def write_all(
        self, fragments: Mapping[bytes, Sequence[Bytes]], *, is_repair: bool = False
    ) -> asyncio.Future[None]:
        """Store the concatenation of each key's buffers, which must not change until the future is done.

        The future completes after `fdatasync`, or fails with `DiskFullError`, `WriteQueueFullError` or
        `StoreClosedError`. An existing key keeps its fragment. Cancellation does not stop the write.
        """
        future: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        records = []
        for key, buffers in fragments.items():
            views = [buffer.data for buffer in buffers]
            records.append(Record(key, views, sum(map(len, views))))
        if not records:
            future.set_result(None)
            return future
        on_done = functools.partial(self._finish_write, records, future)
        try:
            self._writer.submit_request(
                WriteRequest(records, Priority.REPAIR if is_repair else Priority.LIVE, on_done)
            )
        except (WriteQueueFullError, StoreClosedError) as error:
            future.set_exception(error)
        else:
            self._pending_writes.add(future)
        return future

    async def read(self, key: bytes) -> Bytes | None:
        return (await self.read_all([key])).get(key)

    async def read_all(
        self, keys: Collection[bytes], thread_count: int = READER_THREAD_COUNT
    ) -> dict[bytes, Bytes]:
        """Return the verified fragments among `keys`. A corrupt fragment is deleted and counted."""
        if self._pending_writes and not all(map(self.__contains__, keys)):
            await asyncio.wait(self._pending_writes)
        loop = asyncio.get_running_loop()
        fragments: dict[bytes, Bytes] = {}
        # Compaction may move a fragment during the read; then it is read again.
        while reads := [
            _Read(self._segments[location.segment], key, location)
            for key in keys
            if key not in fragments and (location := self._index.get_location(key))
        ]:
            runs = _merge_reads(reads)
            groups = [runs[start::thread_count] for start in range(min(len(runs), thread_count))]
            results = await asyncio.gather(
                *(loop.run_in_executor(self._readers, _read_runs, each) for each in groups)
            )
            for read, fragment in itertools.chain(*results):
                if fragment is None:
                    self._drop_corrupt(read.key, read.location)
                else:
                    fragments[read.key] = fragment
        return fragments

    async def delete(self, keys: Iterable[bytes]) -> None:
        """Remove `keys` from the index. `compact` frees their space."""
        for count, key in enumerate(keys, 1):
            self._index.remove_key(key)
            if count % _KEYS_PER_ITERATION == 0:
                await asyncio.sleep(0)

    async def compact(self) -> None:
        """Free the space of deleted fragments. Copies may use the reserve; the cheapest segments go first."""
        async with self._compaction_lock:
            fraction = GARBAGE_FRACTION_WHEN_FULL if self.is_full else GARBAGE_FRACTION
            live_bytes = self._index.live_bytes
            numbers = [
                number
                for number, size in self._segment_sizes.items()
                if not live_bytes[number]
                or size - live_bytes[number] >= max(fraction * size, _MIN_GARBAGE_BYTES)
            ]
            with _log_compaction_error():
                if self._newest_number in numbers:
                    await self._writer.seal_segment()
                for number in sorted(numbers, key=live_bytes.__getitem__):
                    await self._compact_segment(self._segments[number])

    async def purge(self) -> bool:
        """Compact every segment that holds any deleted fragment. Return False if that failed."""
        async with self._compaction_lock:
            with _log_compaction_error():
                numbers = list(self._segments)
                await self._writer.seal_segment()
                for number in sorted(numbers, key=self._index.live_bytes.__getitem__):
                    if await self._has_garbage(self._segments[number]):
                        await self._compact_segment(self._segments[number])
                return True
        return False

    async def scrub(self, bytes_per_s: float) -> None:
        """Read and verify every fragment once, at no more than `bytes_per_s`."""
        loop = asyncio.get_running_loop()
        keys = self._index.iterate_keys()
        while True:
            # A batch is one call on one thread, since each wake-up costs more than reading a small fragment.
            start_time, batch, cost_bytes = loop.time(), [], 0
            while cost_bytes < bytes_per_s * _SCRUB_BATCH_S and (key := next(keys, None)):
                batch.append(key)
                location = self._index.get_location(key)
                cost_bytes += max(location.size if location else 0, _MIN_SCRUB_COST_BYTES)
            if not batch:
                return
            await self.read_all(batch, thread_count=1)
            await asyncio.sleep(start_time + cost_bytes / bytes_per_s - loop.time())

    async def close(self) -> None:
        await self._writer.close()
        await asyncio.to_thread(self._readers.shutdown)

    def _update_segment(self, segment: Segment, size: int) -> None:
        self._segments[segment.number] = segment
        self._segment_sizes[segment.number] = size
        self._newest_number = segment.number

    def _finish_write(
        self, records: list[Record], future: asyncio.Future[None], result: list[Location] | Exception
    ) -> None:
        self._pending_writes.remove(future)
        if isinstance(result, list):
            for record, location in zip(records, result, strict=True):
                self._index.add_location(record.key, location)
        _complete_future(future, result)

    def _drop_corrupt(self, key: bytes, location: Location) -> None:
        if self._index.get_location(key) == location:
            self._index.remove_key(key)
            self.corrupt_count += 1
            _logger.warning("corrupt fragment", key=key.hex(), **location._asdict())

    async def _has_garbage(self, segment: Segment) -> bool:
        """Whether a sealed segment has a record that is not indexed, or the rest of a torn write."""
        if not self._index.live_bytes[segment.number]:
            return True
        entries = await asyncio.to_thread(segment.load_entries)
        sizes = [get_record_size(size) for size in entries["size"].tolist()]
        end = round_up(int(entries["offset"][-1]) + sizes[-1], BLOCK_BYTES) if sizes else 0
        return (
            sum(sizes) != self._index.live_bytes[segment.number] or end < self._segment_sizes[segment.number]
        )

    async def _compact_segment(self, segment: Segment) -> None:
        if self._index.live_bytes[segment.number]:
            try:
                entries = (await asyncio.to_thread(segment.load_entries)).tolist()
            except FileNotFoundError:
                entries = []
            batch_size = max(1, len(entries) * _COMPACTION_BATCH_BYTES // self._segment_sizes[segment.number])
            remaining = ((key, Location(*location)) for key, *location in entries)
            while batch := list(itertools.islice(remaining, min(batch_size, _KEYS_PER_ITERATION))):
                await self._move_fragments(segment, batch)
        if self._index.live_bytes[segment.number]:
            # The index file is damaged and the scan found these records damaged too.
            for key in self._index.iterate_keys():
                if (location := self._index.get_location(key)) and location.segment == segment.number:
                    self._drop_corrupt(key, location)
        del self._segments[segment.number]
        size = self._segment_sizes.pop(segment.number)
        try:
            await asyncio.to_thread(segment.remove)
        finally:
            self._space.removed_bytes += size

    async def _move_fragments(self, segment: Segment, batch: list[tuple[bytes, Location]]) -> None:
        live = [
            _Read(segment, key, location)
            for key, location in batch
            if self._index.get_location(key) == location
        ]
        futures = []
        for (_, key, location), fragment in await asyncio.to_thread(_read_runs, _merge_reads(live)):
            if fragment is None:
                self._drop_corrupt(key, location)
                continue
            futures.append(asyncio.get_running_loop().create_future())
            on_done = functools.partial(self._finish_move, key, location, futures[-1])
            record = Record(key, [fragment.data], len(fragment))
            self._writer.submit_request(WriteRequest([record], Priority.COMPACTION, on_done))
        await asyncio.gather(*futures)

    def _finish_move(
        self, key: bytes, source: Location, future: asyncio.Future[None], result: list[Location] | Exception
    ) -> None:
        if isinstance(result, list) and self._index.get_location(key) == source:
            self._index.set_location(key, result[0])
        _complete_future(future, result)


@contextmanager
def _log_compaction_error() -> Iterator[None]:
    try:
        yield
    except (DiskFullError, StoreClosedError, OSError) as error:
        _logger.warning("compaction stopped", error=str(error))


def _merge_reads(reads: list[_Read]) -> list[list[_Read]]:
    """Return runs of records that are close enough for one system call."""
    runs: list[list[_Read]] = []
    for read in sorted(reads, key=attrgetter("location")):
        first, last = (runs[-1][0].location, runs[-1][-1].location) if runs else (None, None)
        segment, offset, size = read.location
        if (
            first
            and last
            and segment == last.segment
            and offset - last.offset - last.size <= _MAX_READ_GAP_BYTES
            and offset + size - first.offset <= _MAX_READ_BYTES
        ):
            runs[-1].append(read)
        else:
            runs.append([read])
    return runs


def _read_runs(runs: list[list[_Read]]) -> list[tuple[_Read, Bytes | None]]:
    results: list[tuple[_Read, Bytes | None]] = []
    for run in runs:
        records = [(key, location.offset, location.size) for _, key, location in run]
        results += zip(run, run[0].segment.read_fragments(records), strict=True)
    return results


def _complete_future(future: asyncio.Future[None], result: list[Location] | Exception) -> None:
    if future.cancelled():
        return
    if isinstance(result, Exception):
        future.set_exception(result)
    else:
        future.set_result(None)
