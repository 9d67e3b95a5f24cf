"""The retry loop of one request: failover, backoff, hedging and the deadline."""

import asyncio
import random
import time
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

from fedkin.client.http.attempt import Attempt, Request, Response
from fedkin.client.http.connections import ConnectionPool
from fedkin.client.http.endpoints import Endpoint
from fedkin.client.http.exchange import send_attempt
from fedkin.client.http.link import Link
from fedkin.client.http.monitor import (
    ACCEPT_TIMEOUT_S,
    MAX_PROBE_INTERVAL_S,
    compare_endpoints,
    get_probe_delay_s,
)
from fedkin.client.http.race import RACE_DELAYS_S
from fedkin.client.http.resumption import Resumption
from fedkin.protocol.errors import (
    FedkinError,
    ModelPendingError,
    OutcomeUnknownError,
    OverloadedError,
    RateLimitedError,
    UnavailableError,
    UploadRefusedError,
)
from fedkin.protocol.pacing import MAX_RETRY_DELAY_S, MIN_RETRY_DELAY_S

T = TypeVar("T")

FIRST_BACKOFF_S = 0.1
MAX_BACKOFF_S = 4.0
SHORT_OUTAGE_S = 15.0
SHORT_OUTAGE_BACKOFF_S = 1.0
"""It leaves time for a failover within 3 s of an outage's end. The limit grows with a longer outage."""
DECLINED_BACKOFF_S = (2.0, 10.0)
MAX_OVERLOAD_BACKOFF_S = 30.0
BACKOFF_FACTOR = 1.5
MAX_TIMEOUT_FACTOR = 10
MAX_PACED_TIMEOUT_FACTOR = 60
"""Replaces `MAX_TIMEOUT_FACTOR` once a node has assigned a retry time: 15 minutes by default."""
MAX_CONCURRENT_ATTEMPTS = 2
MAX_RECONNECT_COUNT = 2
MIN_QUEUE_WAIT_S = 1.5
"""A shorter wait on a ready node may be an election and is not taken as a sign of overload."""
STALL_TIMEOUT_S = 10.0
OUTAGE_SILENCE_S = 1.5
"""A search for a ready endpoint that takes this long is reported as an outage."""
MIN_LINK_BYTES_PER_S = 32_000
NARROW_LINK_BYTES_PER_S = 6_000
NARROW_LINK_BODY_BYTES = 256 * 2**10
"""A body of this size, such as 200,000 parameters in `int8`, gets the time that it needs over 64 kbit/s."""
SLOW_LINK_DELAY_S = 0.15
"""The assumed response time on a slow link, whose handshake alone can outlast the first race delay."""

_jitter = random.SystemRandom()  # Independent of `random.seed` and of forks, so that clients spread out.


class Call(Generic[T]):
    """Repeats a request until it succeeds, fails permanently or the deadline passes.

    The deadline is `timeout_s` after the last evidence that the cluster works (an overload reply, or a
    ready probe during a silent attempt), and at most `MAX_TIMEOUT_FACTOR * timeout_s` after the start,
    or `MAX_PACED_TIMEOUT_FACTOR * timeout_s` if the request is in a node's retry schedule. An interrupted
    transfer continues beyond that for as long as it advances.
    """

    def __init__(
        self,
        pool: ConnectionPool,
        endpoints: Sequence[Endpoint],
        token: str,
        request: Request,
        parse: Callable[[Response], T],
        timeout_s: float,
        on_outage: Callable[[str], None] | None = None,
        link: Link | None = None,
    ) -> None:
        self._link, self._resumption = link or Link(), Resumption()
        self._pool = pool
        self._endpoints = endpoints
        self._token = token
        self._request = request
        self._parse = parse
        self._timeout_s = timeout_s
        self._on_outage = on_outage
        self._started_at = time.monotonic()
        self._deadline = self._started_at + timeout_s
        self._final_deadline = self._started_at + MAX_TIMEOUT_FACTOR * timeout_s
        self._attempts: dict[Attempt, asyncio.Task[T]] = {}
        self._retry_times: dict[Endpoint, float] = {}
        self._errors: dict[Endpoint, FedkinError] = {}
        self._backoff_s = FIRST_BACKOFF_S
        self._backoff_end_time = 0.0
        self._was_overloaded = False
        self._is_redirected = False
        """One redirect is followed between two backoffs, so that nodes cannot pass a request around."""
        self._reconnect_count = 0
        self._node_delay_s = SLOW_LINK_DELAY_S * self._link.is_slow
        self.attempt_count = 0

    async def run(self) -> T:
        endpoint: Endpoint | None = self._rank_endpoints()[0]
        while endpoint is not None:
            current = self._start_attempt(endpoint)
            # `scheduler` returns the endpoint of the next attempt when that is due, or None at the deadline.
            scheduler = asyncio.create_task(self._monitor_attempt(current))
            try:
                while not scheduler.done():
                    await asyncio.wait(
                        [scheduler, *self._attempts.values()], return_when=asyncio.FIRST_COMPLETED
                    )
                    for attempt in [attempt for attempt, task in self._attempts.items() if task.done()]:
                        try:
                            return self._attempts[attempt].result()
                        except FedkinError as error:
                            is_saved = isinstance(error, ModelPendingError) and self._request.digest
                            if is_saved or not error.is_retryable:
                                raise
                            has_progressed = self._record_failure(attempt, error)
                            self._end_attempt(attempt)
                            if attempt is current:
                                scheduler.cancel()
                                scheduler = asyncio.create_task(
                                    self._resume_transfer(attempt)
                                    if has_progressed
                                    else self._back_off(attempt, error)
                                )
                endpoint = scheduler.result()
            finally:
                scheduler.cancel()
        self.close()
        raise self._create_timeout_error()

    def close(self) -> None:
        for attempt in list(self._attempts):
            self._end_attempt(attempt)

    def _rank_endpoints(self) -> list[Endpoint]:
        """Order the endpoints: idle before in use, untried before tried, healthy before avoided."""
        now = time.monotonic()
        busy_endpoints = {attempt.endpoint for attempt in self._attempts}
        return sorted(
            self._endpoints,
            key=lambda endpoint: (
                endpoint in busy_endpoints,
                self._retry_times.get(endpoint, 0.0),
                max(now, endpoint.avoid_until),
            ),
        )

    def _start_attempt(self, endpoint: Endpoint) -> Attempt:
        for earlier in [attempt for attempt in self._attempts if not attempt.is_accepted]:
            self._end_attempt(earlier)
        if len(self._attempts) == MAX_CONCURRENT_ATTEMPTS:
            self._end_attempt(next(iter(self._attempts)))
        busy_endpoints = {endpoint, *(attempt.endpoint for attempt in self._attempts)}
        untried = [
            other
            for other in self._rank_endpoints()
            if other not in busy_endpoints and other not in self._errors
        ]
        attempt = Attempt(
            endpoint,
            self._request,
            self._link,
            self._resumption,
            # A single endpoint may be a load balancer, which chooses a node for each connection.
            alternatives=[endpoint] * len(RACE_DELAYS_S) if len(self._endpoints) == 1 else untried,
            preference=self._choose_preference(endpoint, bool(untried)),
            expects_continue=endpoint.supports_expect and self._reconnect_count < MAX_RECONNECT_COUNT,
            node_delay_s=self._node_delay_s,
        )
        self._attempts[attempt] = asyncio.create_task(self._send_attempt(attempt))
        self.attempt_count += 1
        return attempt

    def _choose_preference(self, endpoint: Endpoint, has_untried_endpoints: bool) -> str | None:
        # Behind a proxy, only a refusal that precedes the body leaves the outcome certain.
        may_fail_over = has_untried_endpoints or (bool(self._request.body) and not endpoint.is_node)
        may_redirect = len(self._endpoints) > 1 and not self._is_redirected
        return ", ".join(["failover"] * may_fail_over + ["redirect"] * may_redirect) or None

    async def _send_attempt(self, attempt: Attempt) -> T:
        result = self._parse(await send_attempt(attempt, self._pool, self._token))
        attempt.endpoint.avoid_until = 0.0
        return result

    def _end_attempt(self, attempt: Attempt) -> None:
        task = self._attempts.pop(attempt)
        if not task.cancel() and not task.cancelled():
            task.exception()  # Marks the error of a losing attempt as retrieved.
        self._request.may_be_applied |= attempt.may_be_applied

    def _record_failure(self, attempt: Attempt, error: FedkinError, *, is_ready: bool = False) -> bool:
        """Return whether the attempt has transferred bytes that the next one can continue from."""
        has_progressed = attempt.record_interruption()
        now = time.monotonic()
        self._errors[attempt.endpoint] = error
        self._node_delay_s = attempt.node_delay_s
        self._retry_times[attempt.endpoint] = now + attempt.retry_after_s
        if not isinstance(error, OverloadedError | RateLimitedError) and attempt.redirect_url is None:
            attempt.endpoint.avoid()
        if self._on_outage and not is_ready and len(self._errors) == len(self._endpoints):
            self._report_outage(self._describe_errors())
        return has_progressed

    def _report_outage(self, cause: str) -> None:
        """Call `on_outage` at most once."""
        on_outage, self._on_outage = self._on_outage, None
        if on_outage:
            on_outage(f"no node serves the request ({cause}); retrying for {self._timeout_s:g} s")

    def _extend_deadline(self, delay_s: float = 0.0) -> None:
        self._deadline = min(self._final_deadline, time.monotonic() + delay_s + self._timeout_s)

    async def _resume_transfer(self, attempt: Attempt) -> Endpoint | None:
        """Return to the endpoint at once. If its process has ended, that costs one refused connection."""
        # The next call would start again, and a body's size bounds the number of attempts that advance it.
        self._final_deadline = max(self._final_deadline, time.monotonic() + self._timeout_s)
        if attempt.upload_offset or self._resumption.download:
            self._extend_deadline()
        return attempt.endpoint

    async def _back_off(self, attempt: Attempt, error: FedkinError) -> Endpoint | None:
        endpoint = self._rank_endpoints()[0]
        if attempt.redirect_url and not self._is_redirected:
            self._is_redirected = True
            # The token goes to configured endpoints only.
            return next((other for other in self._endpoints if other.url == attempt.redirect_url), endpoint)
        if isinstance(error, OverloadedError) and error.retry_delay_s is not None:
            return endpoint if await self._wait_for_retry_time(error.retry_delay_s) else None
        delay_s = 0.0
        is_overloaded = isinstance(error, OverloadedError | RateLimitedError)
        if is_overloaded and not self._was_overloaded:
            self._was_overloaded, self._backoff_s = True, FIRST_BACKOFF_S  # Any outage has ended.
        if is_overloaded:
            # Failing over at once would multiply the handshakes of an overloaded cluster by its size.
            # A declined handshake has no `Retry-After`. The wait so far then estimates the backlog.
            shortest_s, longest_s = DECLINED_BACKOFF_S
            longest_s += min(time.monotonic() - self._started_at, MAX_OVERLOAD_BACKOFF_S)
            delay_s = (
                _jitter.uniform(shortest_s, longest_s) if not attempt.is_accepted else attempt.retry_after_s
            )
            self._extend_deadline(delay_s)
        # A refused connection costs a node nothing, so each backoff is followed by all endpoints that refuse.
        earliest_time = 0.0 if attempt.has_handshake or attempt.is_accepted else self._backoff_end_time
        if is_overloaded or self._retry_times.get(endpoint, 0.0) > earliest_time:
            delay_s = max(delay_s, self._retry_times.get(endpoint, 0.0) - time.monotonic())
            delay_s += _jitter.uniform(0 if is_overloaded else self._backoff_s / 2, self._backoff_s)
            self._backoff_end_time, self._is_redirected = time.monotonic() + delay_s, False
            self._backoff_s = min(MAX_BACKOFF_S, BACKOFF_FACTOR * self._backoff_s)
            if not is_overloaded:
                outage_factor = max(1.0, (time.monotonic() - self._started_at) / SHORT_OUTAGE_S)
                self._backoff_s = min(self._backoff_s, outage_factor * SHORT_OUTAGE_BACKOFF_S)
        remaining_s = self._deadline - time.monotonic()
        if attempt.is_accepted:
            # A failure after a long wait on a ready node indicates overload, which a resend would increase.
            queue_wait_s = attempt.queued_s - MIN_QUEUE_WAIT_S
            delay_s = max(delay_s, _jitter.random() * min(2 * queue_wait_s, remaining_s / 2))
        await asyncio.sleep(min(delay_s, remaining_s))
        return endpoint if delay_s < remaining_s else None

    async def _wait_for_retry_time(self, delay_s: float) -> bool:
        """Return False, at once, if the time that the node has assigned is after the final deadline."""
        delay_s = min(max(delay_s, MIN_RETRY_DELAY_S), MAX_RETRY_DELAY_S)
        self._final_deadline = self._started_at + MAX_PACED_TIMEOUT_FACTOR * self._timeout_s
        self._extend_deadline(delay_s)
        self._backoff_end_time, self._is_redirected = time.monotonic() + delay_s, False
        if self._backoff_end_time >= self._deadline:
            return False
        await asyncio.sleep(delay_s)
        return True

    async def _monitor_attempt(self, attempt: Attempt) -> Endpoint | None:
        # Socket buffers and proxies hide the progress of a body, so allow for all of it on a slow link.
        size_bytes = self._request.size_bytes
        stall_timeout_s = STALL_TIMEOUT_S + max(
            size_bytes / MIN_LINK_BYTES_PER_S,
            min(size_bytes, NARROW_LINK_BODY_BYTES) / NARROW_LINK_BYTES_PER_S,
        )
        probed_at = ready_at = attempt.started_at
        while True:
            delay_s = get_probe_delay_s(attempt, probed_at - attempt.progressed_at)
            probe_time = max(probed_at, attempt.progressed_at, attempt.body_arrival_time) + delay_s
            if not attempt.is_dispatched:  # The unanswered connections of the race are the first probes.
                race_end = attempt.started_at + ACCEPT_TIMEOUT_S + 2 * attempt.response_time_s
                probe_time = max(probe_time, min(race_end, self._deadline))
            if (now := time.monotonic()) < probe_time:
                wake_time = min(probe_time, now + (MAX_PROBE_INTERVAL_S if attempt.is_accepted else delay_s))
                await asyncio.sleep(wake_time - now)
                attempt.timer_lateness_s = time.monotonic() - wake_time
                continue
            is_ready, alternative = await self._probe_endpoints(attempt)
            previous_probed_at, probed_at = probed_at, (now := time.monotonic())
            if is_ready:
                # A paused node answers a pending probe when it resumes, so one probe counts only so much.
                attempt.queued_s += min(now - previous_probed_at, MIN_QUEUE_WAIT_S)
                ready_at = now
                self._extend_deadline()
            # A node that queued the request for long is overloaded, and then its readiness flaps.
            queue_wait_s = ready_at - attempt.progressed_at - MIN_QUEUE_WAIT_S
            if now - ready_at < queue_wait_s:
                alternative = None
            is_probe_answered = is_ready is not None
            silence_s = now - attempt.progressed_at
            if alternative is None and is_probe_answered and self._is_connection_stalled(attempt):
                self._reconnect_count += 1
                alternative = self._rank_endpoints()[0]
            if alternative is None and silence_s > stall_timeout_s:
                alternative = self._rank_endpoints()[0]
            # Past the deadline, wait for a live node that has the request: it will state the outcome.
            is_live = is_probe_answered or silence_s < self._timeout_s
            is_answer_expected = (
                attempt.is_accepted and is_live and silence_s < MAX_TIMEOUT_FACTOR * self._timeout_s
            )
            if alternative is not None or (now >= self._deadline and not is_answer_expected):
                error = UnavailableError(f"no response for {silence_s:.1f} s")
                self._record_failure(attempt, error, is_ready=bool(is_ready))
                return alternative if now < self._deadline else None

    async def _probe_endpoints(self, attempt: Attempt) -> tuple[bool | None, Endpoint | None]:
        alternatives = [endpoint for endpoint in self._rank_endpoints() if endpoint is not attempt.endpoint]
        timer = asyncio.get_running_loop().call_later(
            OUTAGE_SILENCE_S,
            self._report_outage,
            f"no response from {attempt.endpoint.url}, and no other is ready",
        )
        try:
            async with asyncio.timeout(max(2 * MAX_PROBE_INTERVAL_S, self._deadline - time.monotonic())):
                return await compare_endpoints(self._pool, attempt, alternatives)
        except TimeoutError:
            return None, None
        finally:
            timer.cancel()

    def _is_connection_stalled(self, attempt: Attempt) -> bool:
        """Whether an endpoint that answers probes has left the request itself unaccepted.

        A load balancer has then chosen a failed node, or an intermediary ignores `Expect: 100-continue`.
        The request is repeated on another connection, the last time without that header.
        """
        return (
            not attempt.is_accepted
            and self._reconnect_count < MAX_RECONNECT_COUNT
            and (bool(self._request.body) or len(self._endpoints) == 1 or attempt.endpoint.may_be_proxy)
            and time.monotonic() - attempt.started_at > ACCEPT_TIMEOUT_S + 4 * attempt.response_time_s
        )

    def _describe_errors(self) -> str:
        urls_by_cause: dict[str, list[str]] = {}
        for endpoint, error in self._errors.items():
            urls_by_cause.setdefault(str(error), []).append(endpoint.url)
        return "; ".join(
            f"{urls[0]}{f' and {len(urls) - 1} more' if urls[1:] else ''}: {cause}"
            for cause, urls in list(urls_by_cause.items())[:5]
        )

    def _create_timeout_error(self) -> FedkinError:
        causes = self._describe_errors()
        summary = (
            f"{self._request.method} {self._request.path} failed {self.attempt_count} times in "
            f"{time.monotonic() - self._started_at:.1f} s (timeout_s={self._timeout_s:g})"
        )
        if self._request.may_be_applied:
            return OutcomeUnknownError(f"{summary} and may have been applied: {causes}")
        if self._request.method == "GET":
            return UnavailableError(f"{summary}: {causes}")
        return UploadRefusedError(f"{summary} and was not applied: {causes}")
