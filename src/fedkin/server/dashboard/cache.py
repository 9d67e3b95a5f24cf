"""A cache that bounds the share of time spent on recomputing its values."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

MIN_LIFETIME_S = 2.0
MAX_LIFETIME_S = 120.0
"""A pause of the process during a computation must not freeze its value for 30 times as long."""
LIFETIME_FACTOR = 30
"""A value lives this many times as long as it took to compute, however many dashboards are open."""

T = TypeVar("T")


class AdaptiveCache(Generic[T]):
    """Holds one value per federation. Concurrent callers share one computation."""

    def __init__(self, compute_value: Callable[[str], Awaitable[T]]) -> None:
        self._compute_value = compute_value
        self._entries: dict[str, tuple[float, T]] = {}
        self._lock = asyncio.Lock()

    async def get_value(self, federation: str) -> T:
        async with self._lock:
            start_time = time.monotonic()
            self._entries = {name: entry for name, entry in self._entries.items() if entry[0] > start_time}
            if federation not in self._entries:
                value = await self._compute_value(federation)
                now = time.monotonic()
                lifetime_s = min(MAX_LIFETIME_S, max(MIN_LIFETIME_S, LIFETIME_FACTOR * (now - start_time)))
                self._entries[federation] = (now + lifetime_s, value)
            return self._entries[federation][1]
