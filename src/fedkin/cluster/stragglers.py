"""A circuit breaker for nodes that answer much later than the others."""

from collections import Counter

MIN_HEDGE_DELAY_S = 0.04
MAX_HEDGE_DELAY_S = 0.3
_SLOWEST_BYTES_PER_S = 100e6
_LATENCY_SMOOTHING = 0.05
_LATE_REPLY_LIMIT = 3


class StragglerDetector:
    """A slow node still gets its fragments, so its first reply in time closes the breaker again."""

    def __init__(self) -> None:
        self._quorum_latency_s = 0.0
        self._late_counts: Counter[int] = Counter()

    def get_slow_nodes(self) -> set[int]:
        return {index for index, count in self._late_counts.items() if count >= _LATE_REPLY_LIMIT}

    def get_hedge_delay_s(self, payload_size: int) -> float:
        """Return how long to wait for a node after a quorum has answered.

        The delay grows with the recent latency, so that overload does not cause extra requests.
        """
        delay_s = min(max(MIN_HEDGE_DELAY_S, 3 * self._quorum_latency_s), MAX_HEDGE_DELAY_S)
        return delay_s + payload_size / _SLOWEST_BYTES_PER_S

    def record_quorum_latency(self, latency_s: float) -> None:
        self._quorum_latency_s += _LATENCY_SMOOTHING * (latency_s - self._quorum_latency_s)

    def record_reply(self, node_index: int, *, is_late: bool) -> None:
        if is_late:
            self._late_counts[node_index] += 1
        else:
            self._late_counts.pop(node_index, None)
