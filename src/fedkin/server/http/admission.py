"""Decides, before a body is read, whether a node takes a request.

Three limits apply: each client's rates and concurrency, the node's admitted bytes, and the number of
requests that wait for the node rather than for the network. Each kind of request has its own number, and
reads get only a part of the bytes, so that reads cannot starve uploads.
"""

import hashlib
import itertools
import time
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Literal, Protocol

from fedkin.protocol.errors import OverloadedError, RateLimitedError
from fedkin.server.http.retry_schedule import RetrySchedule
from fedkin.server.timeouts import MAX_QUEUE_DELAY_S, MAX_READ_QUEUE_DELAY_S, SLOW_BODY_DELAY_S

RequestKind = Literal["upload", "read", "query"]
"""An upload has a body, a read returns parameters, and a query does neither."""

MAX_CLIENT_REQUEST_COUNT = 8
MAX_PROCESSING_COUNTS: dict[RequestKind, int] = {"upload": 256, "read": 256, "query": 1024}
MIN_QUEUED_COUNT = 16
"""With this many requests of a kind in processing, the node completes them at its service rate."""
REFUSALS_PER_COMPLETION = 0.25
"""With a full queue of refusals beyond this share, a half-full queue declines handshakes."""
MAX_PROVISIONAL_SHARE = 1 / 8
"""The part of `max_admitted_bytes` for bodies that a full queue refuses unless their clients disconnect."""
MAX_OVERFLOW_USAGE = 3 / 4
"""No upload exceeds a full queue above this part of the node's bytes or requests. The rest is for reads."""
BURST_DURATION_S = 4.0
"""A client may use this much of its rate at once, and at least as many requests."""
SLOW_LINK_BYTES_PER_S = 125_000
SLOWEST_LINK_BYTES_PER_S = 8000
"""A response is aborted only if it has stalled, or is slower than this."""
_MAX_STALL_S = 2 * SLOW_BODY_DELAY_S
_CHECKED_RESPONSE_COUNT = 8
"""Bounds the system calls for one request that finds the node full."""
_MIN_SAVED_REFILL_S = 864.0
"""A client that has used less than 1% of its quota is not saved, so that an ordinary fleet writes nothing."""


@dataclass(eq=False, slots=True)
class Reservation:
    """The resources that one admitted request holds."""

    client_key: Hashable | None
    kind: RequestKind
    size_bytes: int
    is_provisional: bool = False
    is_evicted: bool = False


_Transfer = tuple[float, Callable[[], None]]
"""The start time of a body, and the function that aborts it."""


class Sender(Protocol):
    def get_stall_duration_s(self) -> float: ...

    def abort_sending(self) -> None: ...


class QueueFullError(OverloadedError):
    def __init__(self, message: str, kind: RequestKind) -> None:
        super().__init__(message)
        self.kind: RequestKind = kind


class RateLimiter:
    """A token bucket for each key, which holds `burst` units and refills at `rate_per_s`."""

    def __init__(self, rate_per_s: float, burst: float) -> None:
        self._rate_per_s = rate_per_s
        self._burst = burst
        self._refill_times: dict[Hashable, float] = {}

    def is_empty(self, key: Hashable, now: float) -> bool:
        return self._refill_times.get(key, now) - now >= self._burst / self._rate_per_s

    def consume(self, key: Hashable, now: float, amount: float) -> None:
        """Take `amount`. It may exceed what is left, so no amount is too large."""
        self._refill_times[key] = max(self._refill_times.get(key, now), now) + amount / self._rate_per_s

    def get_refill_duration_s(self, key: Hashable, now: float) -> float:
        return max(0.0, self._refill_times.get(key, now) - now)

    def try_acquire(self, key: Hashable, now: float) -> bool:
        if self.is_empty(key, now):
            return False
        self.consume(key, now, 1)
        return True


class UploadQuota:
    """Limits the bytes that each client stores through this node. Only a stored upload is charged, once."""

    def __init__(self, bytes_per_day: int) -> None:
        self.bytes_per_day = bytes_per_day
        self._limiter = RateLimiter(bytes_per_day / 86_400, bytes_per_day)
        self._charged_sequences: dict[Hashable, int] = {}
        self._saved_refill_times: dict[str, float] = {}

    def export_used_bytes(self) -> dict[str, float]:
        """Return how much of each heavy user's quota is used, by the hash of its key."""
        now = time.monotonic()
        self._saved_refill_times = {
            key: end for key, end in self._saved_refill_times.items() if end - now > _MIN_SAVED_REFILL_S
        }
        rate_per_s = self.bytes_per_day / 86_400
        return {key: (end - now) * rate_per_s for key, end in self._saved_refill_times.items()}

    def restore_used_bytes(self, used_bytes: dict[str, float]) -> None:
        now, rate_per_s = time.monotonic(), self.bytes_per_day / 86_400
        self._saved_refill_times = {key: now + each / rate_per_s for key, each in used_bytes.items()}

    def check(self, client_key: Hashable, sequence: int) -> None:
        if self._saved_refill_times and not self._limiter.get_refill_duration_s(
            client_key, now := time.monotonic()
        ):
            remaining_s = max(0.0, self._saved_refill_times.get(_hash_key(client_key), now) - now)
            self._limiter.consume(client_key, now, remaining_s * self.bytes_per_day / 86_400)
        is_charged = self._charged_sequences.get(client_key) == sequence
        if not is_charged and self._limiter.is_empty(client_key, time.monotonic()):
            raise RateLimitedError(f"client exceeds client_upload_bytes_per_day, {self.bytes_per_day}")

    def charge(self, client_key: Hashable, sequence: int, size_bytes: int) -> None:
        if self._charged_sequences.get(client_key) != sequence:
            self._charged_sequences[client_key] = sequence
            self._limiter.consume(client_key, now := time.monotonic(), size_bytes)
            if (duration_s := self._limiter.get_refill_duration_s(client_key, now)) > _MIN_SAVED_REFILL_S:
                self._saved_refill_times[_hash_key(client_key)] = now + duration_s


class Admission:
    """The admitted requests of one node. Client keys must be authenticated, which bounds their number."""

    def __init__(self, max_admitted_bytes: int, client_rate_per_s: float, max_request_count: int) -> None:
        self.admitted_bytes = 0
        self.request_count = 0
        self.set_shedding: Callable[[bool], None] = lambda is_shedding: None
        """Told whether the node should decline handshakes."""
        self._max_admitted_bytes = max_admitted_bytes
        self._max_request_count = max_request_count
        self._client_rate_per_s = client_rate_per_s
        self._request_limiter = RateLimiter(client_rate_per_s, BURST_DURATION_S * max(1, client_rate_per_s))
        self._client_request_counts: dict[Hashable, int] = {}
        self._provisional_bytes = 0
        self._read_bytes = 0
        self._read_count = 0
        self._excess_refusal_count = 0.0
        self._is_shedding = False
        self._receiving: dict[Reservation, _Transfer] = {}
        self._sending: dict[Reservation, tuple[float, Sender]] = {}
        self._processing: dict[RequestKind, dict[Reservation, float]] = {
            kind: {} for kind in MAX_PROCESSING_COUNTS
        }
        self._retry_schedules = {kind: RetrySchedule() for kind in MAX_PROCESSING_COUNTS}

    def get_queue_delay_s(self, kind: RequestKind) -> float:
        """Estimate the time that a request spends in processing, from the median age of those that are."""
        start_times = self._processing[kind].values()
        for start_time in itertools.islice(start_times, len(start_times) // 2, None):
            return 2 * (time.monotonic() - start_time)
        return 0.0

    def is_queue_full(self, kind: RequestKind) -> bool:
        return len(self._processing[kind]) >= self._get_processing_limit(kind)

    def check_queue(self, kind: RequestKind) -> None:
        if self.is_queue_full(kind):
            limit = self._get_processing_limit(kind)
            raise QueueFullError(f"node is processing its limit of {limit} {kind} requests", kind)

    def admit(
        self,
        client_key: Hashable | None,
        kind: RequestKind,
        size_bytes: int,
        abort_receiving: Callable[[], None] | None = None,
        *,
        is_repeated: bool = False,
        exceeds_queue: bool = False,
        is_provisional: bool = False,
    ) -> Reservation:
        """Reserve `size_bytes` until `release`. A `client_key` of None has no limits of its own.

        With `abort_receiving` the request waits for its body until `start_processing`, and may be evicted.
        With `exceeds_queue` a full queue admits it up to `MAX_OVERFLOW_USAGE`. With `is_provisional` it also
        counts toward `MAX_PROVISIONAL_SHARE` until `start_processing`.
        """
        size_bytes = min(size_bytes, self._max_admitted_bytes)
        if client_key is not None and not is_repeated:
            self._check_client_limits(client_key)
        if not (exceeds_queue and self._can_exceed_queue(size_bytes, is_provisional)):
            self.check_queue(kind)
        if cause := self._free_capacity(kind, size_bytes):
            raise QueueFullError(cause, kind)
        reservation = Reservation(client_key, kind, size_bytes, is_provisional)
        self._update_totals(reservation, 1)
        if abort_receiving:
            self._receiving[reservation] = time.monotonic(), abort_receiving
        else:
            self._processing[kind][reservation] = time.monotonic()
        self._update_shedding()
        return reservation

    def start_processing(self, reservation: Reservation) -> bool:
        """Record that the body is complete. Return False if it was evicted meanwhile."""
        if is_admitted := self._receiving.pop(reservation, None) is not None:
            self._processing[reservation.kind][reservation] = time.monotonic()
            self._provisional_bytes -= reservation.is_provisional * reservation.size_bytes
            reservation.is_provisional = False
        return is_admitted

    def finish_processing(self, reservation: Reservation) -> None:
        """Record that the request's response is ready. Its bytes stay reserved."""
        self._receiving.pop(reservation, None)
        processing = self._processing[reservation.kind]
        if processing.pop(reservation, None) is not None:
            has_queue = len(processing) >= MIN_QUEUED_COUNT
            self._retry_schedules[reservation.kind].record_completion(time.monotonic(), has_queue)
            if reservation.kind == "upload":
                excess_count = self._excess_refusal_count - REFUSALS_PER_COMPLETION
                self._excess_refusal_count = max(0.0, excess_count) if processing else 0.0
            self._update_shedding()

    def start_sending(self, reservation: Reservation, sender: Sender) -> None:
        """Like `finish_processing`. A response that its client does not read may be evicted."""
        self.finish_processing(reservation)
        if reservation.size_bytes and not reservation.is_evicted:
            self._sending[reservation] = time.monotonic(), sender

    def release(self, reservation: Reservation) -> None:
        self._sending.pop(reservation, None)
        self.finish_processing(reservation)
        self._update_totals(reservation, -1)

    def reserve_retry_delay_s(self, kind: RequestKind, refusal_count: int = 1) -> int:
        """Return the `Retry-After` of a request that was refused for overload."""
        if kind == "upload":
            self._excess_refusal_count = min(
                self._excess_refusal_count + refusal_count, 2 * MAX_PROCESSING_COUNTS["upload"]
            )
        return self._retry_schedules[kind].reserve_delay_s(time.monotonic(), refusal_count)

    def abort_uploads(self) -> None:
        """Refuse every request whose body is unfinished."""
        for reservation in list(self._receiving):
            self._abort_transfer(reservation)

    def _check_client_limits(self, client_key: Hashable) -> None:
        if self._client_request_counts.get(client_key, 0) >= MAX_CLIENT_REQUEST_COUNT:
            raise RateLimitedError(f"client has its limit of {MAX_CLIENT_REQUEST_COUNT} requests in progress")
        if not self._request_limiter.try_acquire(client_key, time.monotonic()):
            raise RateLimitedError(f"client exceeds client_rate_per_s, {self._client_rate_per_s:g}")

    def _can_exceed_queue(self, size_bytes: int, is_provisional: bool) -> bool:
        max_provisional_bytes = MAX_PROVISIONAL_SHARE * self._max_admitted_bytes
        return (
            self.admitted_bytes + size_bytes <= MAX_OVERFLOW_USAGE * self._max_admitted_bytes
            and self.request_count < MAX_OVERFLOW_USAGE * self._max_request_count
            and (not is_provisional or self._provisional_bytes + size_bytes <= max_provisional_bytes)
        )

    def _get_processing_limit(self, kind: RequestKind) -> int:
        max_delay_s = MAX_READ_QUEUE_DELAY_S if kind == "read" else MAX_QUEUE_DELAY_S
        timely_count = max_delay_s / max(self._retry_schedules[kind].service_interval_s, 1e-6)
        return int(min(MAX_PROCESSING_COUNTS[kind], max(2 * MIN_QUEUED_COUNT, timely_count)))

    def _free_capacity(self, kind: RequestKind, size_bytes: int) -> str | None:
        """Abort slow transfers as necessary. Return the reason if the request cannot be admitted."""
        now = time.monotonic()
        while kind != "upload" and self._read_count:
            if 2 * self._read_count >= self._max_request_count:
                cause = "reads use half of the connections that the node's limit on open files allows"
            elif kind == "read" and 2 * (self._read_bytes + size_bytes) > self._max_admitted_bytes:
                cause = f"reads use half of max_admitted_bytes, {self._max_admitted_bytes}"
            else:
                break
            if (reservation := self._select_stalled_response(now, "read")) is None:
                return cause
            self._abort_transfer(reservation)
        while True:
            if self.admitted_bytes + size_bytes > self._max_admitted_bytes:
                cause = f"node has reached max_admitted_bytes, {self._max_admitted_bytes}"
            elif self.request_count >= self._max_request_count:
                cause = f"node has the {self._max_request_count} requests that its limit on open files allows"
            else:
                return None
            reservation = _select_evicted(self._receiving, now) or self._select_stalled_response(now)
            if reservation is None:
                return cause
            self._abort_transfer(reservation)

    def _update_totals(self, reservation: Reservation, sign: int) -> None:
        if reservation.is_evicted:
            return
        if (client_key := reservation.client_key) is not None:
            self._client_request_counts[client_key] = self._client_request_counts.get(client_key, 0) + sign
        self.admitted_bytes += sign * reservation.size_bytes
        self._provisional_bytes += sign * reservation.is_provisional * reservation.size_bytes
        self.request_count += sign
        if reservation.kind != "upload":
            self._read_bytes += sign * reservation.size_bytes
            self._read_count += sign

    def _update_shedding(self) -> None:
        upload_count = len(self._processing["upload"])
        if is_shedding := upload_count > 0 and self._excess_refusal_count >= MAX_PROCESSING_COUNTS["upload"]:
            # A body that began a moment ago is about to join the queue.
            start_time = time.monotonic() - SLOW_BODY_DELAY_S
            recent = itertools.takewhile(
                lambda entry: entry[0] > start_time, reversed(self._receiving.values())
            )
            is_shedding = 2 * (upload_count + len(list(recent))) >= self._get_processing_limit("upload")
        if is_shedding != self._is_shedding:
            self._is_shedding = is_shedding
            self.set_shedding(is_shedding)

    def _select_stalled_response(self, now: float, kind: RequestKind | None = None) -> Reservation | None:
        """A slow response stays: with only slow clients, each would be aborted before it finishes."""
        reservations = (each for each in self._sending if kind in (None, each.kind))
        for reservation in list(itertools.islice(reservations, _CHECKED_RESPONSE_COUNT)):
            # It moves to the end, so that the next request checks others.
            start_time, sender = self._sending[reservation] = self._sending.pop(reservation)
            duration_s = now - start_time
            if duration_s >= _MAX_STALL_S + reservation.size_bytes / SLOWEST_LINK_BYTES_PER_S or (
                duration_s >= _MAX_STALL_S and sender.get_stall_duration_s() >= _MAX_STALL_S
            ):
                return reservation
        return None

    def _abort_transfer(self, reservation: Reservation) -> None:
        if reservation in self._sending:
            abort_transfer = self._sending.pop(reservation)[1].abort_sending
        else:
            _, abort_transfer = self._receiving.pop(reservation)
        self._update_totals(reservation, -1)
        reservation.is_evicted = True
        abort_transfer()


def _hash_key(client_key: Hashable) -> str:
    return hashlib.sha256(repr(client_key).encode()).hexdigest()[:32]


def _select_evicted(transfers: dict[Reservation, _Transfer], now: float) -> Reservation | None:
    """Choose an unfinished body to abort, so that slow clients cannot starve fast ones.

    That is the oldest if it is overdue, else the newest that is slow. The older half is
    exempt: otherwise, with only slow clients, each would be aborted before it finishes.
    """
    for reservation, (start_time, _) in itertools.islice(transfers.items(), 1):
        if now - start_time >= SLOW_BODY_DELAY_S + reservation.size_bytes / SLOW_LINK_BYTES_PER_S:
            return reservation
    newer_half = itertools.islice(reversed(transfers.items()), len(transfers) // 2)
    return next((each for each, (start_time, _) in newer_half if now - start_time >= SLOW_BODY_DELAY_S), None)
