"""Decides, before a body is read, whether a node takes a request.

Three limits apply: each client's rates and concurrency, the node's admitted bytes, and the number of
requests that wait for the node rather than for the network.
"""

import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncIterator, Hashable, Iterator
from dataclasses import dataclass

from fedkin.protocol.errors import OverloadedError, RateLimitedError
from fedkin.server.http.retry_schedule import RetrySchedule

MAX_CLIENT_REQUEST_COUNT = 8
MAX_PROCESSING_COUNT = 256
MIN_QUEUED_COUNT = 16
"""With this many requests in processing, the node completes them at its service rate."""
MIN_REQUEST_BYTES = 128 * 2**10
"""The least that a request is charged, which bounds the number of admitted requests."""
BURST_DURATION_S = 4.0
MIN_BURST_COUNT = 4
EVICTION_AGE_S = 1.0
SLOW_LINK_BYTES_PER_S = 125_000


@dataclass(eq=False, slots=True)
class Ticket:
    """The resources that one admitted request holds."""

    client_key: Hashable | None
    size_bytes: int


class RateLimiter:
    """A token bucket for each key, which holds `burst` units and refills at `rate_per_s`."""

    def __init__(self, rate_per_s: float, burst: float) -> None:
        self._rate_per_s = rate_per_s
        self._burst = burst
        self._refill_times: dict[Hashable, float] = {}

    def try_acquire(self, key: Hashable, now: float, amount: float = 1) -> bool:
        """Take `amount` unless the bucket is empty. It may exceed what is left, so no amount is too large."""
        refill_time = max(self._refill_times.get(key, now), now)
        if refill_time - now >= self._burst / self._rate_per_s:
            return False
        self._refill_times[key] = refill_time + amount / self._rate_per_s
        return True


class Admission:
    """The admitted requests of one node. Client keys must be authenticated, which bounds their number."""

    def __init__(
        self, max_admitted_bytes: int, client_rate_per_s: float, client_upload_bytes_per_day: int
    ) -> None:
        self.admitted_bytes = 0
        self.request_count = 0
        self._max_admitted_bytes = max_admitted_bytes
        self._client_rate_per_s = client_rate_per_s
        self._client_upload_bytes_per_day = client_upload_bytes_per_day
        self._request_limiter = RateLimiter(
            client_rate_per_s, max(MIN_BURST_COUNT, BURST_DURATION_S * client_rate_per_s)
        )
        self._upload_limiter = RateLimiter(client_upload_bytes_per_day / 86_400, client_upload_bytes_per_day)
        self._client_request_counts: dict[Hashable, int] = {}
        self._receiving: dict[Ticket, tuple[float, asyncio.Timeout]] = {}
        self._sending_count = 0
        self._retry_schedule = RetrySchedule()

    @property
    def processing_count(self) -> int:
        return self.request_count - len(self._receiving) - self._sending_count

    def admit(self, client_key: Hashable | None, size_bytes: int, *, is_upload: bool = False) -> Ticket:
        """Reserve `size_bytes` until `release`. A `client_key` of None has no limits of its own."""
        ticket = Ticket(client_key, min(max(size_bytes, MIN_REQUEST_BYTES), self._max_admitted_bytes))
        if client_key is not None:
            self._check_client_limits(client_key, size_bytes if is_upload else 0)
        if self.processing_count >= MAX_PROCESSING_COUNT:
            raise OverloadedError(f"node is processing its limit of {MAX_PROCESSING_COUNT} requests")
        while self.admitted_bytes + ticket.size_bytes > self._max_admitted_bytes:
            self._evict_upload()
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
        self._retry_schedule.record_completion(time.monotonic(), self.processing_count >= MIN_QUEUED_COUNT)

    def reserve_retry_delay_s(self) -> int:
        """Return the `Retry-After` of a request that was refused with `OverloadedError`."""
        return self._retry_schedule.reserve_delay_s(time.monotonic())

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

    def abort_uploads(self) -> None:
        """Refuse every request whose body is unfinished."""
        for ticket in list(self._receiving):
            self._abort_upload(ticket)

    def _check_client_limits(self, client_key: Hashable, upload_bytes: int) -> None:
        now = time.monotonic()
        if self._client_request_counts.get(client_key, 0) >= MAX_CLIENT_REQUEST_COUNT:
            raise RateLimitedError(f"client has its limit of {MAX_CLIENT_REQUEST_COUNT} requests in progress")
        if not self._request_limiter.try_acquire(client_key, now):
            raise RateLimitedError(f"client exceeds client_rate_per_s, {self._client_rate_per_s:g}")
        if upload_bytes and not self._upload_limiter.try_acquire(client_key, now, upload_bytes):
            raise RateLimitedError(
                f"client exceeds client_upload_bytes_per_day, {self._client_upload_bytes_per_day}"
            )

    def _evict_upload(self) -> None:
        if (ticket := self._select_upload_to_evict(time.monotonic())) is None:
            raise OverloadedError(f"node has reached max_admitted_bytes, {self._max_admitted_bytes}")
        self._abort_upload(ticket)

    def _abort_upload(self, ticket: Ticket) -> None:
        _, timeout = self._receiving.pop(ticket)
        self.admitted_bytes -= ticket.size_bytes
        ticket.size_bytes = 0
        if not timeout.expired():
            timeout.reschedule(0)

    def _select_upload_to_evict(self, now: float) -> Ticket | None:
        """Choose an unfinished body to abort, so that slow uploads cannot starve fast ones.

        That is the oldest if it is overdue, else the newest that is slow. The older half is
        exempt: otherwise, with only slow clients, each would be aborted before it finishes.
        """
        for ticket, (start_time, _) in itertools.islice(self._receiving.items(), 1):
            if now - start_time >= EVICTION_AGE_S + ticket.size_bytes / SLOW_LINK_BYTES_PER_S:
                return ticket
        newer_half = itertools.islice(reversed(self._receiving.items()), len(self._receiving) // 2)
        return next(
            (ticket for ticket, (start_time, _) in newer_half if now - start_time >= EVICTION_AGE_S), None
        )
