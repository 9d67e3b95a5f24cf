"""Decides, before a body is read, whether a node takes a request.

Three limits apply: each client's rates and concurrency, the node's admitted bytes, and the number of
requests that wait for the node rather than for the network. Each kind of request has its own number, and
reads get only a part of the bytes, so that reads cannot starve uploads. The node's limits refuse the
federation that holds the most for its `share` first. See journal/fair-shares.md.
"""

import itertools
import time
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Literal, Protocol

from fedkin.protocol.errors import OverloadedError, RateLimitedError
from fedkin.server.http.rate_limits import RateLimiter
from fedkin.server.http.retry_schedule import ServiceRate
from fedkin.server.http.shares import FederationLoad, SharedResource
from fedkin.server.timeouts import MAX_QUEUE_DELAY_S, MAX_READ_QUEUE_DELAY_S, SLOW_BODY_DELAY_S

RequestKind = Literal["upload", "read", "query"]
"""An upload has a body, a read returns parameters, and a query does neither."""

MAX_CLIENT_REQUEST_COUNT = 8
MAX_PROCESSING_COUNTS: dict[RequestKind, int] = {"upload": 256, "read": 256, "query": 1024}
MIN_QUEUED_COUNT = 16
"""With this many requests of a kind in processing, the node completes them at its service rate."""
SHEDDING_USAGE = 3 / 4
"""A federation with scheduled retries is declined at this part of its queue limit, before a handshake."""
MAX_CONTENDED_USAGE = 7 / 8
"""The rest of the node's bytes and requests is for the federations that are below their shares."""
ADMINISTRATOR_READ_SHARE = 1 / 16
"""The part of `max_admitted_bytes` that a few administrators' reads may use beyond the other limits."""
CONTENTION_DURATION_S = 900.0
"""A federation counts as a user of the node for this long after a request."""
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


@dataclass(eq=False, slots=True)
class Reservation:
    """The resources that one admitted request holds."""

    client_key: Hashable | None
    federation: FederationLoad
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


class Admission:
    """The admitted requests of one node. Client keys must be authenticated, which bounds their number."""

    def __init__(self, max_admitted_bytes: int, client_rate_per_s: float, max_request_count: int) -> None:
        self.administrator = FederationLoad("")
        self.publish_federation: Callable[[FederationLoad], None] = lambda federation: None
        """Called for a new federation, and after a change of its `share` or `is_shed`."""
        self._federations: dict[str, FederationLoad] = {}
        self._latest_federation: FederationLoad | None = None
        self._contended_until = 0.0
        self._bytes, self._requests = SharedResource(), SharedResource()
        self._read_bytes, self._read_requests = SharedResource(), SharedResource()
        self._max_admitted_bytes = max_admitted_bytes
        self._max_request_count = max_request_count
        self._client_rate_per_s = client_rate_per_s
        self._request_limiter = RateLimiter(client_rate_per_s, BURST_DURATION_S * max(1, client_rate_per_s))
        self._client_request_counts: dict[Hashable, int] = {}
        self._provisional_bytes = 0
        self._receiving: dict[FederationLoad, dict[Reservation, _Transfer]] = {}
        self._sending: dict[Reservation, tuple[float, Sender]] = {}
        self._processing: dict[RequestKind, dict[Reservation, float]] = {
            kind: {} for kind in MAX_PROCESSING_COUNTS
        }
        self._queues = {kind: SharedResource() for kind in MAX_PROCESSING_COUNTS}
        self._service_rates = {kind: ServiceRate() for kind in MAX_PROCESSING_COUNTS}

    @property
    def admitted_bytes(self) -> int:
        return self._bytes.total

    @property
    def request_count(self) -> int:
        return self._requests.total

    def register_request(self, name: str, share: float) -> FederationLoad:
        """Record an authenticated request of the federation `name`."""
        if (federation := self._federations.get(name)) is None:
            federation = self._federations[name] = FederationLoad(name, 0.0)
        if self._latest_federation not in (None, federation):
            self._contended_until = time.monotonic() + CONTENTION_DURATION_S
        self._latest_federation = federation
        if federation.share != share:
            federation.share = share
            self.publish_federation(federation)
        return federation

    def find_sole_federation(self) -> FederationLoad | None:
        return None if self._is_contended() else self._latest_federation

    def get_queue_delay_s(self, kind: RequestKind) -> float:
        """Estimate the time that a request spends in processing, from the median age of those that are."""
        start_times = self._processing[kind].values()
        for start_time in itertools.islice(start_times, len(start_times) // 2, None):
            return 2 * (time.monotonic() - start_time)
        return 0.0

    def is_queue_full(self, kind: RequestKind, federation: FederationLoad) -> bool:
        return self._queues[kind].exceeds_share(federation, 1, self._get_processing_limit(kind))

    def check_queue(self, kind: RequestKind, federation: FederationLoad) -> None:
        if self.is_queue_full(kind, federation):
            limit = self._get_processing_limit(kind)
            raise QueueFullError(f"node is processing its limit of {limit} {kind} requests", kind)

    def admit(
        self,
        client_key: Hashable | None,
        kind: RequestKind,
        size_bytes: int,
        abort_receiving: Callable[[], None] | None = None,
        *,
        federation: FederationLoad | None = None,
        is_repeated: bool = False,
        exceeds_queue: bool = False,
        is_provisional: bool = False,
    ) -> Reservation:
        """Reserve `size_bytes` until `release`. A `client_key` of None has no limits of its own.

        With `abort_receiving` the request waits for its body until `start_processing`, and may be evicted.
        With `exceeds_queue` a full queue admits it up to `MAX_OVERFLOW_USAGE`. With `is_provisional` it also
        counts toward `MAX_PROVISIONAL_SHARE` until `start_processing`.
        """
        size_bytes, federation = min(size_bytes, self._max_admitted_bytes), federation or self.administrator
        if client_key is not None and not is_repeated:
            self._check_client_limits(client_key)
        if not (exceeds_queue and self._can_exceed_queue(size_bytes, is_provisional)):
            self.check_queue(kind, federation)
        reservation = Reservation(client_key, federation, kind, size_bytes, is_provisional)
        if cause := self._free_capacity(reservation):
            raise QueueFullError(cause, kind)
        self._update_totals(reservation, 1)
        if abort_receiving:
            self._receiving.setdefault(federation, {})[reservation] = time.monotonic(), abort_receiving
        else:
            self._enqueue_reservation(reservation)
        return reservation

    def start_processing(self, reservation: Reservation) -> bool:
        """Record that the body is complete. Return False if it was evicted meanwhile."""
        if is_admitted := self._remove_transfer(reservation) is not None:
            self._enqueue_reservation(reservation)
            self._provisional_bytes -= reservation.is_provisional * reservation.size_bytes
            reservation.is_provisional = False
        return is_admitted

    def finish_processing(self, reservation: Reservation, has_failed: bool = False) -> None:
        """Record that the request's response is ready. Its bytes stay reserved."""
        kind, federation = reservation.kind, reservation.federation
        if self._processing[kind].pop(reservation, None) is None:
            self._remove_transfer(reservation)
            return
        now, queue = time.monotonic(), self._queues[kind]
        queue.add_amount(federation, -1)
        self._service_rates[kind].record_completion(now, queue.total >= MIN_QUEUED_COUNT)
        federation.retry_schedules[kind].record_completion(now, has_failed)
        if federation.is_shed:
            self._update_shedding(federation, now)

    def start_sending(self, reservation: Reservation, sender: Sender, has_failed: bool = False) -> None:
        """Like `finish_processing`. A response that its client does not read may be evicted."""
        self.finish_processing(reservation, has_failed)
        if not reservation.is_evicted:
            self._sending[reservation] = time.monotonic(), sender

    def release(self, reservation: Reservation) -> None:
        self._sending.pop(reservation, None)
        self.finish_processing(reservation)
        self._update_totals(reservation, -1)

    def reserve_retry_delay_s(self, kind: RequestKind, federation: FederationLoad) -> float:
        """Assign a retry time to a request that was refused for overload."""
        delay_s = federation.retry_schedules[kind].reserve_delay_s(
            now := time.monotonic(), is_read=kind == "read"
        )
        self._update_shedding(federation, now)
        return delay_s

    def abort_uploads(self) -> None:
        """Refuse every request whose body is unfinished."""
        for reservation in list(itertools.chain.from_iterable(self._receiving.values())):
            self._abort_transfer(reservation)

    def _is_contended(self) -> bool:
        return time.monotonic() < self._contended_until

    def _enqueue_reservation(self, reservation: Reservation) -> None:
        now = self._processing[reservation.kind][reservation] = time.monotonic()
        self._queues[reservation.kind].add_amount(reservation.federation, 1)
        self._update_shedding(reservation.federation, now)

    def _remove_transfer(self, reservation: Reservation) -> _Transfer | None:
        if not (transfers := self._receiving.get(reservation.federation)):
            return None
        transfer = transfers.pop(reservation, None)
        if not transfers:
            del self._receiving[reservation.federation]
        return transfer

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
        timely_count = max_delay_s / max(self._service_rates[kind].interval_s, 1e-6)
        return int(min(MAX_PROCESSING_COUNTS[kind], max(2 * MIN_QUEUED_COUNT, timely_count)))

    def _free_capacity(self, new: Reservation) -> str | None:
        """Abort slow transfers as necessary. Return the reason if the request cannot be admitted."""
        max_bytes, max_count = self._max_admitted_bytes, self._max_request_count
        if new.kind != "upload":
            if (
                new.federation is self.administrator
                and self._read_requests.get_amount(new.federation) < MAX_CLIENT_REQUEST_COUNT
                and self._read_bytes.get_amount(new.federation) + new.size_bytes
                <= ADMINISTRATOR_READ_SHARE * max_bytes
            ):
                return None  # A revocation reads the list of clients.
            if not self._free_resource(self._read_requests, new.federation, 1, (max_count + 1) // 2, True):
                return "reads use half of the connections that the node's limit on open files allows"
            if not self._free_resource(
                self._read_bytes, new.federation, new.size_bytes, max_bytes // 2, True
            ):
                return f"reads use half of max_admitted_bytes, {max_bytes}"
        if not self._free_resource(self._bytes, new.federation, new.size_bytes, max_bytes):
            return f"node has reached max_admitted_bytes, {max_bytes}"
        if not self._free_resource(self._requests, new.federation, 1, max_count):
            return f"node has the {max_count} requests that its limit on open files allows"
        return None

    def _free_resource(
        self,
        resource: SharedResource,
        federation: FederationLoad,
        amount: int,
        limit: int,
        excludes_uploads: bool = False,
    ) -> bool:
        """Return whether `amount` fits. No body is aborted for a federation that holds more for its share."""
        if not (amount and resource.total) or resource.total + amount <= MAX_CONTENDED_USAGE * limit:
            return True
        # A federation's only request may exceed its share, or a large one would never be admitted.
        added_amount = amount if resource.get_amount(federation) else 0
        is_above_share = self._is_contended() and resource.exceeds_share(
            federation, added_amount, MAX_CONTENDED_USAGE * limit
        )
        if is_above_share:
            limit = min(limit, resource.total)
        while resource.total and resource.total + amount > limit:
            now = time.monotonic()
            candidates = [federation] if is_above_share else resource.list_larger_holders(federation)
            reservation = None if excludes_uploads else self._select_slow_body(candidates, now)
            reservation = reservation or self._select_stalled_response(now, excludes_uploads)
            if reservation is None:
                return False
            self._abort_transfer(reservation)
        return True

    def _update_totals(self, reservation: Reservation, sign: int) -> None:
        if reservation.is_evicted:
            return
        if (client_key := reservation.client_key) is not None:
            self._client_request_counts[client_key] = self._client_request_counts.get(client_key, 0) + sign
        federation, size_bytes = reservation.federation, sign * reservation.size_bytes
        self._bytes.add_amount(federation, size_bytes)
        self._provisional_bytes += reservation.is_provisional * size_bytes
        self._requests.add_amount(federation, sign)
        if reservation.kind != "upload":
            self._read_bytes.add_amount(federation, size_bytes)
            self._read_requests.add_amount(federation, sign)

    def _update_shedding(self, federation: FederationLoad, now: float) -> None:
        if (is_shed := self._should_shed(federation, now)) != federation.is_shed:
            federation.is_shed = is_shed
            self.publish_federation(federation)

    def _should_shed(self, federation: FederationLoad, now: float) -> bool:
        """It is False for a federation without a queued upload, whose completion would end the shedding."""
        if federation.retry_schedules["upload"].last_retry_time <= now:
            return False
        limit = SHEDDING_USAGE * self._get_processing_limit("upload")
        return self._queues["upload"].exceeds_share(federation, 0, limit)

    def _select_slow_body(self, federations: list[FederationLoad], now: float) -> Reservation | None:
        selected = (
            _select_evicted(self._receiving[each], now) for each in federations if each in self._receiving
        )
        return next(filter(None, selected), None)

    def _select_stalled_response(self, now: float, excludes_uploads: bool) -> Reservation | None:
        """A slow response stays: with only slow clients, each would be aborted before it finishes."""
        reservations = (each for each in self._sending if not (excludes_uploads and each.kind == "upload"))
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
            _, abort_transfer = self._receiving[reservation.federation][reservation]
            self._remove_transfer(reservation)
        self._update_totals(reservation, -1)
        reservation.is_evicted = True
        abort_transfer()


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
