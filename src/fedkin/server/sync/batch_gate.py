"""A concurrency limit that admits waiting requests in batches."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager


class BatchGate:
    """Grants `limit` slots at once, in order. Waiting requests are admitted half a limit at a time.

    The syncs of a batch then share socket writes, wake-ups and disk syncs on every node. Below the limit
    nothing waits. See journal/sync-cpu.md.
    """

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._active_count = 0
        self._waiters: deque[tuple[asyncio.Future[None], int]] = deque()

    @asynccontextmanager
    async def acquire(self, slot_count: int) -> AsyncIterator[None]:
        """Hold `slot_count` slots, or all of them if that is fewer."""
        slot_count = min(slot_count, self._limit)
        await self._wait_for_slots(slot_count)
        try:
            yield
        finally:
            self._release_slots(slot_count)

    async def _wait_for_slots(self, slot_count: int) -> None:
        if self._active_count + slot_count <= self._limit and not self._waiters:
            self._active_count += slot_count
            return
        waiter = asyncio.get_running_loop().create_future()
        self._waiters.append((waiter, slot_count))
        try:
            await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled():
                self._release_slots(slot_count)
            raise

    def _release_slots(self, slot_count: int) -> None:
        self._active_count -= slot_count
        if self._limit - self._active_count < min(len(self._waiters), self._limit // 2):
            return
        while self._waiters and self._active_count + self._waiters[0][1] <= self._limit:
            waiter, slot_count = self._waiters.popleft()
            if not waiter.cancelled():
                self._active_count += slot_count
                waiter.set_result(None)
