"""Group commit: one thread writes all queued records with one `fdatasync` and one event loop wake-up."""

import asyncio
import enum
import threading
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice

from fedkin.storage.appender import DiskSpace, Record, SegmentAppender
from fedkin.storage.errors import DiskFullError, StoreClosedError, WriteQueueFullError
from fedkin.storage.index import Location
from fedkin.storage.segments import BLOCK_BYTES, Segment, get_record_size, round_up


class Priority(enum.IntEnum):
    LIVE = 0
    REPAIR = 1
    COMPACTION = 2


MAX_QUEUED_BYTES = {Priority.LIVE: 256 * 2**20, Priority.REPAIR: 64 * 2**20, Priority.COMPACTION: 2**30}
BACKGROUND_GROUP_BYTES = 2**20
"""Bytes of one background priority in a group. This bounds the delay that they add to a live write."""


@dataclass(slots=True)
class WriteRequest:
    """Records that are written together or not at all."""

    records: list[Record]
    priority: Priority
    on_done: Callable[[list[Location] | Exception], None]
    """Called on the event loop with the synced records' locations, or with the error."""
    size_bytes: int = field(init=False)

    def __post_init__(self) -> None:
        self.size_bytes = sum(get_record_size(record.size) for record in self.records)

    @property
    def cost_bytes(self) -> int:
        return round_up(self.size_bytes, BLOCK_BYTES)


class GroupWriter:
    """Public methods are called on one event loop."""

    def __init__(
        self,
        space: DiskSpace,
        next_number: int,
        on_segment_grown: Callable[[Segment, int], None],
        on_fatal_error: Callable[[BaseException], None],
    ) -> None:
        self._space = space
        self._appender = SegmentAppender(space, next_number)
        self._on_segment_grown = on_segment_grown
        self._on_fatal_error = on_fatal_error
        self._condition = threading.Condition(threading.Lock())
        self._queues: dict[Priority, deque[WriteRequest]] = {priority: deque() for priority in Priority}
        self._queued_bytes = dict.fromkeys(Priority, 0)
        self._seal_waiters: list[asyncio.Future[None]] = []
        self._thread: threading.Thread | None = None
        self._stop_reason: str | None = None
        self._has_failed = False
        self.refused_bytes = 0
        """The cost of the latest new fragment if it was refused for lack of space, otherwise 0."""

    def submit_request(self, request: WriteRequest) -> None:
        """Queue `request`, or raise `WriteQueueFullError` or `StoreClosedError`."""
        self._start_thread()
        queued_bytes = self._queued_bytes[request.priority]
        if queued_bytes >= MAX_QUEUED_BYTES[request.priority]:
            raise WriteQueueFullError(
                f"{queued_bytes} bytes of {request.priority.name.lower()} writes are waiting for the disk; "
                f"the limit is {MAX_QUEUED_BYTES[request.priority]}"
            )
        self._queued_bytes[request.priority] += request.cost_bytes
        with self._condition:
            self._queues[request.priority].append(request)
            self._condition.notify()

    async def seal_segment(self) -> None:
        """Return once the current segment takes no more records and all of its `on_done` calls are made."""
        self._start_thread()
        waiter: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        with self._condition:
            self._seal_waiters.append(waiter)
            self._condition.notify()
        await asyncio.shield(waiter)

    async def close(self) -> None:
        """Finish the queued writes and seal the segment."""
        with self._condition:
            self._stop_reason = self._stop_reason or "the fragment store is closed"
            self._condition.notify()
        if self._thread is not None:
            await asyncio.to_thread(self._thread.join)

    def _start_thread(self) -> None:
        if self._stop_reason is not None:
            raise StoreClosedError(self._stop_reason)
        if self._thread is None:
            self._loop = asyncio.get_running_loop()
            self._thread = threading.Thread(target=self._run_thread, name="segment-writer", daemon=True)
            self._thread.start()

    def _run_thread(self) -> None:
        while not self._has_failed:
            with self._condition:
                while not (any(self._queues.values()) or self._seal_waiters or self._stop_reason):
                    self._condition.wait()
                group = self._take_group()
                seal_waiters, self._seal_waiters = self._seal_waiters, []
            try:
                if seal_waiters or not group:
                    self._appender.seal_segment()
                if group:
                    self._commit_group(group)
            except Exception as error:
                # After a failed sync the kernel may have dropped the data, so a retry proves nothing.
                self._has_failed = True
                self._loop.call_soon_threadsafe(self._fail_permanently, group, error)
            for waiter in seal_waiters:
                self._loop.call_soon_threadsafe(waiter.set_result, None)
            if not group and not seal_waiters:
                return

    def _take_group(self) -> list[WriteRequest]:
        """Background requests have a small share of every group, so that live traffic cannot starve them."""
        group: list[WriteRequest] = []
        group_bytes = 0
        for priority in reversed(Priority):
            queue = self._queues[priority]
            limit = self._appender.group_bytes
            if priority is not Priority.LIVE:
                limit = min(limit, group_bytes + BACKGROUND_GROUP_BYTES)
            start = len(group)
            while queue:
                size = queue[0].size_bytes
                if len(group) > start and group_bytes + size > limit:
                    break
                group.append(queue.popleft())
                group_bytes += size
        return group

    def _commit_group(self, group: list[WriteRequest]) -> None:
        # Another program may have filled the disk since the last measurement.
        available_bytes = self._space.measure_available_bytes()
        accepted, refused = [], []
        for request in reversed(group):
            if request.priority is Priority.COMPACTION or request.cost_bytes <= available_bytes:
                accepted.append(request)
                available_bytes -= request.cost_bytes
            else:
                refused.append(request)
        accepted.reverse()
        try:
            if accepted:
                result = self._appender.append_records(
                    [each for request in accepted for each in request.records]
                )
                self._loop.call_soon_threadsafe(self._finish_group, accepted, *result)
        except DiskFullError as error:
            self._loop.call_soon_threadsafe(self._refuse_requests, accepted, error)
        if refused:
            limit_error = DiskFullError(
                f"no disk space for records of {refused[0].size_bytes} bytes: segments hold "
                f"{self._space.size_bytes} bytes, max_fragment_bytes is {self._space.max_bytes} and "
                f"disk_reserve_bytes is {self._space.reserve_bytes}"
            )
            self._loop.call_soon_threadsafe(self._refuse_requests, refused, limit_error)

    def _finish_group(
        self, group: list[WriteRequest], segment: Segment, segment_size: int, locations: list[Location]
    ) -> None:
        self._on_segment_grown(segment, segment_size)
        remaining = iter(locations)
        for request in group:
            if request.priority is not Priority.COMPACTION:
                self.refused_bytes = 0
            self._finish_request(request, list(islice(remaining, len(request.records))))

    def _refuse_requests(self, requests: list[WriteRequest], error: DiskFullError) -> None:
        for request in requests:
            if request.priority is not Priority.COMPACTION:
                self.refused_bytes = request.cost_bytes
            self._finish_request(request, error)

    def _fail_permanently(self, group: list[WriteRequest], error: Exception) -> None:
        self._stop_reason = f"the fragment store stopped after an I/O error: {error}"
        for queue in self._queues.values():
            group.extend(queue)
            queue.clear()
        for request in group:
            self._finish_request(request, StoreClosedError(self._stop_reason))
        for waiter in self._seal_waiters:
            waiter.set_result(None)
        self._on_fatal_error(error)

    def _finish_request(self, request: WriteRequest, result: list[Location] | Exception) -> None:
        self._queued_bytes[request.priority] -= request.cost_bytes
        request.on_done(result)
