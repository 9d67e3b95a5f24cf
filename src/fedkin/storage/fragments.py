"""The durable store of one node's fragments, in append-only segment files."""

import asyncio
import functools
import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import structlog
from numpy.typing import NDArray

from fedkin.protocol.files import sync_directory
from fedkin.protocol.schema import Buffer, Bytes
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
_MIN_SCRUB_COST_BYTES = 32 * 2**10

_logger = structlog.get_logger()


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
        self._write_waiters: dict[bytes, list[asyncio.Future[None]]] = {}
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
        """Store the concatenation of `buffers`, which must not change until the future is done.

        The future completes after `fdatasync`, or fails with `DiskFullError`, `WriteQueueFullError` or
        `StoreClosedError`. An existing key keeps its fragment. Cancellation does not stop the write.
        """
        future: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        if key in self:
            future.set_result(None)
            return future
        if key not in self._write_waiters:
            views = [memoryview(buffer).cast("B") for buffer in buffers if len(buffer)]  # type: ignore[arg-type]
            record = Record(key, views, sum(map(len, views)))
            priority = Priority.REPAIR if is_repair else Priority.LIVE
            on_done = functools.partial(self._finish_write, key)
            try:
                self._writer.submit_request(WriteRequest(record, priority, on_done))
            except (WriteQueueFullError, StoreClosedError) as error:
                future.set_exception(error)
                return future
        self._write_waiters.setdefault(key, []).append(future)
        return future

    async def read(self, key: bytes) -> Bytes | None:
        """Return the verified fragment, or None. A corrupt fragment is deleted and counted."""
        # Compaction may move the fragment during the read; then it is read again.
        while location := self._index.get_location(key):
            segment = self._segments[location.segment]
            fragment = await asyncio.get_running_loop().run_in_executor(
                self._readers, segment.read_fragment, key, location.offset, location.size
            )
            if fragment is not None:
                return fragment
            self._drop_corrupt(key, location)
        return None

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
        for key in self._index.iterate_keys():
            start_time = loop.time()
            fragment = await self.read(key)
            cost_bytes = max(0 if fragment is None else len(fragment), _MIN_SCRUB_COST_BYTES)
            await asyncio.sleep(start_time + cost_bytes / bytes_per_s - loop.time())

    async def close(self) -> None:
        await self._writer.close()
        await asyncio.to_thread(self._readers.shutdown)

    def _update_segment(self, segment: Segment, size: int) -> None:
        self._segments[segment.number] = segment
        self._segment_sizes[segment.number] = size
        self._newest_number = segment.number

    def _finish_write(self, key: bytes, result: Location | Exception) -> None:
        if isinstance(result, Location):
            self._index.set_location(key, result)
        for future in self._write_waiters.pop(key):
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
        live = [(key, location) for key, location in batch if self._index.get_location(key) == location]
        fragments = await asyncio.to_thread(
            lambda: [segment.read_fragment(key, location.offset, location.size) for key, location in live]
        )
        futures = []
        for (key, location), fragment in zip(live, fragments, strict=True):
            if fragment is None:
                self._drop_corrupt(key, location)
                continue
            futures.append(asyncio.get_running_loop().create_future())
            on_done = functools.partial(self._finish_move, key, location, futures[-1])
            record = Record(key, [fragment.data], len(fragment))
            self._writer.submit_request(WriteRequest(record, Priority.COMPACTION, on_done))
        await asyncio.gather(*futures)

    def _finish_move(
        self, key: bytes, source: Location, future: asyncio.Future[None], result: Location | Exception
    ) -> None:
        if isinstance(result, Location) and self._index.get_location(key) == source:
            self._index.set_location(key, result)
        _complete_future(future, result)


@contextmanager
def _log_compaction_error() -> Iterator[None]:
    try:
        yield
    except (DiskFullError, StoreClosedError, OSError) as error:
        _logger.warning("compaction stopped", error=str(error))


def _complete_future(future: asyncio.Future[None], result: Location | Exception) -> None:
    if future.cancelled():
        return
    if isinstance(result, Exception):
        future.set_exception(result)
    else:
        future.set_result(None)
