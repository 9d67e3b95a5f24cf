"""The one policy for late nodes: how long to wait for a reply, and which nodes to skip from the start.

Every reaction to a late node costs work, so the delay grows with the recent latency and an overloaded
cluster does not add to its own load. See journal/hedging.md.
"""

import time
from collections.abc import Iterable

MIN_DELAY_S = 0.1
"""Above the scheduling noise of a busy machine."""
_LATENCY_FACTOR = 4
"""Equal machines differ by a factor of two, and skipping one of them costs more than waiting for it."""
_LATENCY_SMOOTHING = 0.1
_MIN_SKIP_S = 0.25
_MAX_SKIP_S = 32.0
_BASE_TIMEOUT_S = 2.0
SLOWEST_BYTES_PER_S = 5e6
_TYPICAL_BYTES_PER_S = 100e6


def get_transfer_timeout_s(size_bytes: int) -> float:
    """Return the time after which the nodes count as having failed to store or return `size_bytes`."""
    return _BASE_TIMEOUT_S + size_bytes / SLOWEST_BYTES_PER_S


class HedgingPolicy:
    def __init__(self) -> None:
        self._latency_s = 0.0
        self._skips: dict[int, tuple[float, float]] = {}
        """By node, the duration and the end of its last skip."""

    def get_delay_s(self, size_bytes: int, quorum_latency_s: float = 0.0) -> float:
        """Return how long to wait for a node, counted from the quorum's replies if there is a quorum."""
        latency_s = max(self._latency_s, quorum_latency_s)
        return MIN_DELAY_S + _LATENCY_FACTOR * latency_s + size_bytes / _TYPICAL_BYTES_PER_S

    def record_quorum_latency(self, latency_s: float) -> None:
        self._latency_s += _LATENCY_SMOOTHING * (latency_s - self._latency_s)

    def record_late(self, nodes: Iterable[int]) -> None:
        """Skip the nodes: briefly, or four times as long as the last time if they are soon late again."""
        now = time.monotonic()
        for node in nodes:
            duration_s, end = self._skips.get(node, (0.0, 0.0))
            if now >= end:
                is_repeated = now - end < max(duration_s, 1.0)
                duration_s = min(4 * duration_s, _MAX_SKIP_S) if is_repeated else _MIN_SKIP_S
                self._skips[node] = duration_s, now + duration_s

    def get_skipped_nodes(self) -> list[int]:
        """Return the nodes that were late recently, the most persistently late first."""
        now = time.monotonic()
        nodes = [node for node, (_, end) in self._skips.items() if now < end]
        return sorted(nodes, key=self._skips.__getitem__, reverse=True)

    def get_slow_nodes(self) -> tuple[int, ...]:
        """Return the skipped nodes that were late several times in a row."""
        return tuple(node for node in self.get_skipped_nodes() if self._skips[node][0] > 4 * _MIN_SKIP_S)
