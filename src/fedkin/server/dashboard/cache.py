"""A cache that bounds the share of time spent on recomputing its values."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from fedkin.server.state.context import NodeContext

MIN_LIFETIME_S = 2.0
MAX_LIFETIME_S = 120.0
"""A pause of the process during a computation must not freeze its value for 30 times as long."""
LIFETIME_FACTOR = 30
"""A value lives this many times as long as it took to compute, however many dashboards are open."""

T = TypeVar("T")


class AdaptiveCache(Generic[T]):
    """Holds one value per federation, until an erasure or a deletion. Callers share a computation."""

    def __init__(self, context: NodeContext, compute_value: Callable[[str], Awaitable[T]]) -> None:
        self._context = context
        self._purge_count = 0
        self._compute_value = compute_value
        self._entries: dict[str, tuple[float, T]] = {}
        self._lock = asyncio.Lock()

    async def get_value(self, federation: str) -> T:
        self._context.check_serving()  # An empty replica does not show that the federation is missing.
        async with self._lock:
            start_time, cluster = time.monotonic(), self._context.state.cluster
            if (purge_count := len(cluster.deleted_federations) + cluster.erasure_count) != self._purge_count:
                self._entries, self._purge_count = {}, purge_count
            self._context.registry.get_runtime(federation)  # Raises `NotFoundError`.
            self._entries = {name: entry for name, entry in self._entries.items() if entry[0] > start_time}
            if federation not in self._entries:
                value = await self._compute_value(federation)
                now = time.monotonic()
                lifetime_s = min(MAX_LIFETIME_S, max(MIN_LIFETIME_S, LIFETIME_FACTOR * (now - start_time)))
                self._entries[federation] = (now + lifetime_s, value)
            return self._entries[federation][1]
