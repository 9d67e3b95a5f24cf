"""Tells the I/O threads whose handshakes to decline, and books their declines in the retry schedules."""

import time

import numpy as np

from fedkin.protocol.errors import OverloadedError
from fedkin.protocol.pacing import MAX_DECLINE_DELAY_S, compute_federation_tag
from fedkin.server.http.admission import Admission
from fedkin.server.http.io_kernel import FEDERATION_ROW_COUNT, UNKNOWN_TAG_ROW, UNTAGGED_ROW
from fedkin.server.http.io_thread import IoThread
from fedkin.server.http.shares import FederationLoad, compute_fair_fractions
from fedkin.server.monitoring import metrics

MIN_UNTAGGED_BACKLOG_S = 2.0
"""An untagged client learns no retry time from a decline, and waits at least this long."""
_OFFER_DECAY = 0.9
"""For each exchange of the counts."""
_QUIET_CALL_COUNT = 5


class HandshakeControl:
    """Maintains `IoThread.federations`. A federation gets its row with its first authenticated request."""

    def __init__(self, threads: list[IoThread], admission: Admission) -> None:
        self._threads = threads
        self._admission = admission
        self._federations = [admission.administrator for _ in (UNTAGGED_ROW, UNKNOWN_TAG_ROW)]
        self._row_indexes: dict[FederationLoad, int] = {}
        self._call_count = self._declined_count = 0
        self._shares = np.ones(FEDERATION_ROW_COUNT)
        self._recent_offer_counts = np.zeros(FEDERATION_ROW_COUNT)
        self._recorded_counts = {
            name: np.zeros(FEDERATION_ROW_COUNT, np.int64) for name in ("offered_count", "declined_count")
        }

    def update_federation(self, federation: FederationLoad) -> None:
        """Publish the federation's `share` and `is_shed`."""
        if federation not in self._row_indexes and len(self._federations) < FEDERATION_ROW_COUNT:
            self._row_indexes[federation] = len(self._federations)
            for thread in self._threads:
                thread.federations["tag"][len(self._federations)] = compute_federation_tag(federation.name)
            self._federations.append(federation)
        if row_index := self._row_indexes.get(federation):
            self._shares[row_index] = federation.share
            for thread in self._threads:
                thread.federations["is_declining"][row_index] = federation.is_shed
        self._update_untagged()

    def exchange_counts(self, has_idle_peer: bool) -> dict[FederationLoad, int]:
        """Return the handshakes declined since the last call. With an idle peer they need no later time."""
        self._update_untagged()
        self._call_count += 1
        # With many federations each array operation hands the GIL over, so they are rare without declines.
        declined_count = sum(int(thread.status["declined_count"][0]) for thread in self._threads)
        if declined_count == self._declined_count and self._call_count % _QUIET_CALL_COUNT != 1:
            return {}
        self._declined_count = declined_count
        offered_counts, declined_counts = (
            self._take_counts("offered_count"),
            self._take_counts("declined_count"),
        )
        recent_counts = self._recent_offer_counts[: len(offered_counts)]
        recent_counts *= _OFFER_DECAY
        if not (offered_counts.any() or declined_counts.any()):
            return {}
        recent_counts += offered_counts
        fractions = compute_fair_fractions(recent_counts, self._shares[: len(recent_counts)])
        for thread in self._threads:
            thread.federations["fair_fraction"][: len(fractions)] = fractions
        declined: dict[FederationLoad, int] = {}
        for row_index in np.flatnonzero(declined_counts).tolist():
            federation, count = self._federations[row_index], int(declined_counts[row_index])
            metrics.REQUEST_ERRORS.labels("handshake", OverloadedError.code).inc(count)
            declined[federation] = declined.get(federation, 0) + count
            schedule = federation.retry_schedules["upload"]
            schedule.reserve_delay_s(time.monotonic(), 0 if has_idle_peer else count, MAX_DECLINE_DELAY_S)
            for thread in self._threads:
                row = thread.federations[row_index]
                row["retry_time"] = 0.0 if has_idle_peer else schedule.last_retry_time
                row["retry_interval_s"] = schedule.retry_interval_s * len(self._threads)
        return declined

    def _update_untagged(self) -> None:
        """A handshake that names no federation is attributed to one only if no other uses the node."""
        federation = self._admission.find_sole_federation() or self._admission.administrator
        self._federations[UNTAGGED_ROW] = federation
        backlog_s = federation.retry_schedules["upload"].last_retry_time - time.monotonic()
        for thread in self._threads:
            thread.status["is_declining"] = federation.is_shed and backlog_s >= MIN_UNTAGGED_BACKLOG_S

    def _take_counts(self, name: str) -> np.ndarray:
        recorded = self._recorded_counts[name][: len(self._federations)]
        counts: np.ndarray = (
            sum(thread.federations[name][: len(recorded)] for thread in self._threads) - recorded
        )
        recorded += counts
        return counts
