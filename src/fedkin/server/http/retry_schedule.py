"""Spreads the retries of refused requests over time, at about the rate at which the node serves them."""

import math
import random

from fedkin.server.timeouts import FAILURE_TIMEOUT_S

MAX_RETRY_AFTER_S = 30
# Retries arrive this much faster than the service rate, so that an error in it cannot leave the node idle.
RETRY_RATE_FACTOR = 1.25
INITIAL_INTERVAL_S = 0.01
SMOOTHING_COUNT = 128


class RetrySchedule:
    """A virtual queue: each refused request gets the next free time. See journal/admission.md."""

    def __init__(self) -> None:
        self.service_interval_s = INITIAL_INTERVAL_S
        self._busy_since: float | None = None
        self._last_retry_time = -math.inf

    def record_completion(self, now: float, has_queue: bool) -> None:
        """Only a time in which requests were queued measures the service rate and not the arrival rate."""
        if self._busy_since is not None:
            # A longer interval is a stall, such as an election, and says nothing about the rate.
            interval_s = min(now - self._busy_since, FAILURE_TIMEOUT_S)
            self.service_interval_s += (interval_s - self.service_interval_s) / SMOOTHING_COUNT
        self._busy_since = now if has_queue else None

    def reserve_delay_s(self, now: float, request_count: int = 1) -> int:
        """Return the `Retry-After` of the last of `request_count` refused requests."""
        backlog_s = (
            max(self._last_retry_time - now, 0.0)
            + request_count * self.service_interval_s / RETRY_RATE_FACTOR
        )
        if backlog_s > MAX_RETRY_AFTER_S:
            return random.randint(MAX_RETRY_AFTER_S // 2, MAX_RETRY_AFTER_S)
        self._last_retry_time = now + backlog_s
        return math.ceil(backlog_s)
