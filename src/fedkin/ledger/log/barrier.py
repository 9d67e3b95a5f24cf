"""Finds the log's committed position for many readers with few requests."""

import asyncio
import math
import time

from fedkin.ledger.log.interface import RETRY_DELAY_S, Log, LogUnavailableError

_MAX_QUEUE_DELAY_S = 4 * RETRY_DELAY_S
"""Readers wait this long for an earlier request, so that slow disks cost them one commit instead of two."""


class ReadBarrier:
    """All waiting readers share one request. A reader never joins a request that was already sent."""

    def __init__(self, log: Log, timeout_s: float) -> None:
        self._log = log
        self._timeout_s = timeout_s
        self._has_readers = asyncio.Event()
        self._next_position: asyncio.Future[int | None] = asyncio.Future()
        self._unanswered_since = math.inf

    def get_stall_duration_s(self) -> float:
        """Return how long readers have been asking without any of them getting a position."""
        return max(0.0, time.monotonic() - self._unanswered_since)

    async def get_position(self) -> int:
        """Return a position that includes every entry committed before this call. It never gives up."""
        while True:
            self._has_readers.set()
            self._unanswered_since = min(self._unanswered_since, time.monotonic())
            if (position := await asyncio.shield(self._next_position)) is not None:
                return position

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while await self._has_readers.wait():
                self._has_readers.clear()
                position, self._next_position = self._next_position, asyncio.Future()
                await asyncio.wait(
                    [tasks.create_task(self._request_position(position))], timeout=_MAX_QUEUE_DELAY_S
                )

    async def _request_position(self, position: asyncio.Future[int | None]) -> None:
        loop = asyncio.get_running_loop()
        retry_at = loop.time() + RETRY_DELAY_S
        try:
            position.set_result(await self._log.get_committed_position(self._timeout_s))
            self._unanswered_since = math.inf
        except LogUnavailableError:
            await asyncio.sleep(retry_at - loop.time())
            position.set_result(None)
