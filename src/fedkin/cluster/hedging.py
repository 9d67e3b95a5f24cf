"""The one policy for late nodes: how long to wait for a reply, and which nodes to skip from the start.

Every reaction to a late node costs work, and a node that only some coordinators skip has gaps in its cache.
So a single reply is awaited long, and all nodes agree on which are slow. See journal/hedging.md.
"""

import statistics
import time
from collections import Counter
from collections.abc import Collection, Iterable

from fedkin.ledger.durability import get_fault_tolerance

MIN_DELAY_S = 0.1
"""Above the scheduling noise of a busy machine."""
SLOWEST_BYTES_PER_S = 5e6
_TYPICAL_BYTES_PER_S = 100e6
_BASE_TIMEOUT_S = 2.0
_LATE_FACTOR = 4
_SLOW_FACTOR = 2.5
"""Equal machines differ by a factor of two, and skipping one of them costs more than waiting for it."""
_SLOW_DURATION_S = 30.0
_SMOOTHING_COUNT = 16


def get_transfer_timeout_s(size_bytes: int) -> float:
    """Return the time after which the nodes count as having failed to store or return `size_bytes`."""
    return _BASE_TIMEOUT_S + size_bytes / SLOWEST_BYTES_PER_S


class HedgingPolicy:
    """One coordinator's observations of how long the other nodes take to store a round."""

    def __init__(self) -> None:
        self._latencies_s: dict[int, float] = {}
        self._typical_latency_s = 0.0
        self._request_times: dict[int, list[float]] = {}
        self._slow_until: dict[int, float] = {}

    def get_delay_s(self, size_bytes: int, quorum_latency_s: float = 0.0) -> float:
        """Return how long to wait for a node, counted from the quorum's replies if there is a quorum."""
        latency_s = max(self._typical_latency_s, quorum_latency_s)
        return MIN_DELAY_S + _LATE_FACTOR * latency_s + size_bytes / _TYPICAL_BYTES_PER_S

    def record_request(self, node: int) -> float:
        """Return the start time for `record_reply`."""
        self._request_times.setdefault(node, []).append(started_at := time.monotonic())
        return started_at

    def record_reply(self, node: int, started_at: float) -> None:
        self._request_times[node].remove(started_at)
        now = time.monotonic()
        smoothed_s = self._latencies_s.get(node, self._typical_latency_s)
        # A single pause makes a node late, but not slow.
        latency_s = min(now - started_at, self.get_delay_s(0) + self._typical_latency_s)
        smoothed_s = self._latencies_s[node] = smoothed_s + (latency_s - smoothed_s) / _SMOOTHING_COUNT
        self._typical_latency_s = statistics.median_low(self._latencies_s.values())
        if smoothed_s > _SLOW_FACTOR * self._typical_latency_s + MIN_DELAY_S / _LATE_FACTOR:
            self._slow_until[node] = now + _SLOW_DURATION_S
            del self._latencies_s[node]

    def get_overdue_nodes(self) -> list[int]:
        """Return the nodes that have left a round unanswered for too long. Their next reply can end that."""
        oldest_time = time.monotonic() - self.get_delay_s(0) - _BASE_TIMEOUT_S
        return [node for node, times in self._request_times.items() if times and times[0] < oldest_time]

    def get_suspected_nodes(self) -> tuple[int, ...]:
        """Return the nodes that were much slower than the others for many rounds."""
        now = time.monotonic()
        return tuple(node for node, end in self._slow_until.items() if now < end)


def choose_slow_nodes(node_count: int, suspicions: Collection[Iterable[int]]) -> list[int]:
    """Return the nodes that most other serving nodes suspect, but only as many as are cheap to skip."""
    counts = Counter(node for nodes in suspicions for node in nodes)
    nodes = sorted(
        (node for node in counts if 2 * counts[node] >= len(suspicions)),
        key=lambda node: (-counts[node], node),
    )
    return nodes[: max(1, get_fault_tolerance(node_count) // 3)]
