"""Decides, before a body is read, whether a node takes a request.

Three limits apply: each client's rate and concurrency, the node's admitted bytes, and the number of
requests that wait for the node rather than for the network.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Hashable, Iterator
from dataclasses import dataclass

from fedkin.protocol.errors import OverloadedError, RateLimitedError

MAX_CLIENT_REQUEST_COUNT = 8
MAX_PROCESSING_COUNT = 256
MIN_REQUEST_BYTES = 128 * 2**10
"""The least that a request is charged, which bounds the number of admitted requests."""
BURST_DURATION_S = 4.0
EVICTION_AGE_S = 1.0


@dataclass(eq=False, slots=True)
class Ticket:
    """The resources that one admitted request holds."""

    client_key: Hashable | None
    size_bytes: int


class RateLimiter:
    """Allows each key `rate_per_s` requests, in bursts of `BURST_DURATION_S` (a token bucket)."""

    def __init__(self, rate_per_s: float) -> None:
        self.rate_per_s = rate_per_s
        self._refill_times: dict[Hashable, float] = {}

    def try_acquire(self, key: Hashable, now: float) -> bool:
        refill_time = max(self._refill_times.get(key, now), now)
        if refill_time - now >= max(BURST_DURATION_S, 4 / self.rate_per_s):
            return False
        self._refill_times[key] = refill_time + 1 / self.rate_per_s
        return True


class Admission:
    """The admitted requests of one node. Client keys must be authenticated, which bounds their number."""

    def __init__(self, max_admitted_bytes: int, client_rate_per_s: float) -> None:
        self.admitted_bytes = 0
        self.request_count = 0
        self._max_admitted_bytes = max_admitted_bytes
        self._rate_limiter = RateLimiter(client_rate_per_s)
        self._client_request_counts: dict[Hashable, int] = {}
        self._receiving: dict[Ticket, tuple[float, asyncio.Timeout]] = {}
        self._sending_count = 0

    @property
    def processing_count(self) -> int:
        return self.request_count - len(self._receiving) - self._sending_count

    def admit(self, client_key: Hashable | None, size_bytes: int) -> Ticket:
        """Reserve `size_bytes` until `release`. A `client_key` of None has no limits of its own."""
        ticket = Ticket(client_key, min(max(size_bytes, MIN_REQUEST_BYTES), self._max_admitted_bytes))
        if client_key is not None:
            self._check_client_limits(client_key)
        if self.processing_count >= MAX_PROCESSING_COUNT:
            raise OverloadedError(f"node is processing its limit of {MAX_PROCESSING_COUNT} requests")
        while self.admitted_bytes + ticket.size_bytes > self._max_admitted_bytes:
            self._evict_slowest_upload()
        if client_key is not None:
            self._client_request_counts[client_key] = self._client_request_counts.get(client_key, 0) + 1
        self.admitted_bytes += ticket.size_bytes
        self.request_count += 1
        return ticket

    def release(self, ticket: Ticket) -> None:
        if ticket.client_key is not None:
            self._client_request_counts[ticket.client_key] -= 1
        self.admitted_bytes -= ticket.size_bytes
        self.request_count -= 1

    @contextlib.asynccontextmanager
    async def track_receive(self, ticket: Ticket, timeout_s: float) -> AsyncIterator[None]:
        """Enclose the reading of a body. Raises `TimeoutError` after `timeout_s` or on eviction."""
        async with asyncio.timeout(timeout_s) as timeout:
            self._receiving[ticket] = time.monotonic(), timeout
            try:
                yield
            finally:
                was_evicted = self._receiving.pop(ticket, None) is None
        if was_evicted:
            raise TimeoutError

    @contextlib.contextmanager
    def track_send(self) -> Iterator[None]:
        """Enclose the writing of an admitted request's response."""
        self._sending_count += 1
        try:
            yield
        finally:
            self._sending_count -= 1

    def _check_client_limits(self, client_key: Hashable) -> None:
        if self._client_request_counts.get(client_key, 0) >= MAX_CLIENT_REQUEST_COUNT:
            raise RateLimitedError(f"client has its limit of {MAX_CLIENT_REQUEST_COUNT} requests in progress")
        if not self._rate_limiter.try_acquire(client_key, time.monotonic()):
            raise RateLimitedError(
                f"client exceeds client_rate_per_s, {self._rate_limiter.rate_per_s:g} requests per second"
            )

    def _evict_slowest_upload(self) -> None:
        """Abort the oldest unfinished body, so that stalled uploads cannot keep out fast ones."""
        oldest = next(iter(self._receiving.items()), None)
        if oldest is None or time.monotonic() - oldest[1][0] < EVICTION_AGE_S:
            raise OverloadedError(f"node has reached max_admitted_bytes, {self._max_admitted_bytes}")
        ticket, (_, timeout) = oldest
        del self._receiving[ticket]
        self.admitted_bytes -= ticket.size_bytes
        ticket.size_bytes = 0
        if not timeout.expired():
            timeout.reschedule(0)
