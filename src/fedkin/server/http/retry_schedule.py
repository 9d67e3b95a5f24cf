"""Spreads the retries of refused requests over time, at about the rate at which the node serves them."""

import math
import random

from fedkin.protocol.pacing import MAX_RETRY_DELAY_S, MIN_RETRY_DELAY_S
from fedkin.server.timeouts import FAILURE_TIMEOUT_S

# Retries arrive this much faster than the service rate, so that an error in it cannot leave the node idle.
RETRY_RATE_FACTOR = 1.25
INITIAL_INTERVAL_S = 0.01
SMOOTHING_TIME_S = 2.0
_MIN_WEIGHT = 16
INITIAL_RETRY_INTERVAL_S = 0.001
"""Until a backlog's rate is measured. Too short an interval costs attempts, and too long a one idle time."""
BACKLOG_RESET_DELAY_S = 10.0
MIN_STALL_DELAY_S = 4.0
"""While most requests fail, a delay is at most this, or half of the backlog's age."""
MIN_READ_DELAY_LIMIT_S = 20.0
"""The same for reads that succeed. Their rate jumps once a cache is warm or a lost slice is decoded."""


class ServiceRate:
    """Measures the mean interval between completions. Rounds complete many requests at the same time."""

    def __init__(self, interval_s: float = INITIAL_INTERVAL_S, weight: float = _MIN_WEIGHT) -> None:
        self.interval_s = interval_s
        self._weight = weight
        self._busy_since: float | None = None

    def record_completion(self, now: float, is_saturated: bool) -> None:
        """Only a time of saturation measures the service rate and not the arrival rate."""
        if self._busy_since is not None:
            # A longer interval is a stall, such as an election, and says nothing about the rate.
            interval_s = min(now - self._busy_since, FAILURE_TIMEOUT_S)
            decayed_weight = self._weight * math.exp(-interval_s / SMOOTHING_TIME_S)
            self._weight = max(decayed_weight, min(self._weight, _MIN_WEIGHT)) + 1
            self.interval_s += (interval_s - self.interval_s) / self._weight
        self._busy_since = now if is_saturated else None


class RetrySchedule:
    """A virtual queue: each refused request gets the next free time. See journal/fair-shares.md."""

    def __init__(self) -> None:
        self.last_retry_time = -math.inf
        self._rate = ServiceRate(INITIAL_RETRY_INTERVAL_S, 0)
        self._refused_at = self._started_at = -math.inf
        self._failure_fraction = 0.0

    @property
    def retry_interval_s(self) -> float:
        return self._rate.interval_s / RETRY_RATE_FACTOR

    def record_completion(self, now: float, has_failed: bool = False) -> None:
        """A request that ends by a timeout is no service, and shows that the queue has stalled."""
        self._failure_fraction += (has_failed - self._failure_fraction) / _MIN_WEIGHT
        if not has_failed:
            self._rate.record_completion(now, now - self._refused_at < 2 * FAILURE_TIMEOUT_S)

    def reserve_delay_s(
        self,
        now: float,
        request_count: int = 1,
        max_delay_s: float = MAX_RETRY_DELAY_S,
        *,
        is_read: bool = False,
    ) -> float:
        """Return the delay of the last of `request_count` refused requests.

        Those beyond `max_delay_s` get no reservation, and return before the reserved times are used up.
        While most requests fail, and for reads, the present rate does not predict a distant time.
        """
        if now - self._refused_at > BACKLOG_RESET_DELAY_S:  # Real retries would have kept the queue full.
            self._rate, self._started_at = ServiceRate(INITIAL_RETRY_INTERVAL_S, 0), now
            self.last_retry_time = now
        if (is_stalled := self._failure_fraction > 1 / 2) or is_read:
            min_limit_s = MIN_STALL_DELAY_S if is_stalled else MIN_READ_DELAY_LIMIT_S
            max_delay_s = min(max_delay_s, max(min_limit_s, (now - self._started_at) / 2))
        self._refused_at = now
        delay_s = max(self.last_retry_time - now, MIN_RETRY_DELAY_S) + request_count * self.retry_interval_s
        self.last_retry_time = max(self.last_retry_time, now + min(delay_s, max_delay_s))
        return delay_s if delay_s <= max_delay_s else random.uniform(max_delay_s / 2, max_delay_s)
