"""A concurrency limit that admits waiting requests in batches."""

import asyncio
from collections import deque


class BatchGate:
    """Admits `limit` requests at once, in order. Waiting requests are admitted half a limit at a time.

    The syncs of a batch then share socket writes, wake-ups and disk syncs on every node. Below the limit
    nothing waits. See journal/sync-cpu.md.
    """

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._active_count = 0
        self._waiters: deque[asyncio.Future[None]] = deque()

    async def __aenter__(self) -> None:
        if self._active_count < self._limit and not self._waiters:
            self._active_count += 1
            return
        waiter = asyncio.get_running_loop().create_future()
        self._waiters.append(waiter)
        try:
            await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled():
                await self.__aexit__()
            raise

    async def __aexit__(self, *exception_info: object) -> None:
        self._active_count -= 1
        if self._limit - self._active_count < min(len(self._waiters), self._limit // 2):
            return
        while self._waiters and self._active_count < self._limit:
            waiter = self._waiters.popleft()
            if not waiter.cancelled():
                self._active_count += 1
                waiter.set_result(None)
