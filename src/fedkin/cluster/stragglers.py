"""Decides how long to wait for a node that answers later than the others.

Every reaction to a late node costs work, so under overload it would add load. The delays therefore grow
with the recent latency, and the expensive reaction, a smaller code, waits much longer than the cheap one.
See journal/overload.md.
"""

import time
from collections import Counter
from collections.abc import Iterable

MIN_HEDGE_DELAY_S = 0.04
MAX_HEDGE_DELAY_S = 0.5
HOLDER_TIMEOUT_S = 0.5
"""How long a node whose fragment or slice is needed may take after the hedge delay."""
_MAX_PENDING_REPLY_COUNT = 64
_MIN_PENDING_REPLY_LIMIT = 16
_STALL_DURATION_S = 3.0
_SLOWEST_BYTES_PER_S = 100e6
_LATENCY_SMOOTHING = 0.1
_LATE_REPLY_LIMIT = 3


class StragglerDetector:
    def __init__(self, process_count: int) -> None:
        """The `process_count` detectors of a node share its limit of pending replies."""
        self._pending_limit = max(_MIN_PENDING_REPLY_LIMIT, _MAX_PENDING_REPLY_COUNT // process_count)
        self._quorum_latency_s = 0.0
        self._late_counts: Counter[int] = Counter()
        self._pending_counts: Counter[int] = Counter()
        self._stalled_until: dict[int, float] = {}

    def get_slow_nodes(self) -> set[int]:
        """Return the nodes whose standbys blend for them. One reply in time ends that."""
        return {index for index, count in self._late_counts.items() if count >= _LATE_REPLY_LIMIT}

    def get_stalled_nodes(self) -> set[int]:
        """Return the nodes on whose fragments the choice of code must not count."""
        now = time.monotonic()
        return {index for index, until in self._stalled_until.items() if until > now}

    def get_backlogged_nodes(self) -> set[int]:
        """Return the nodes that are too far behind to be sent more. They repair what they miss."""
        return {index for index, count in self._pending_counts.items() if count >= self._pending_limit}

    def get_hedge_delay_s(self, payload_size: int) -> float:
        """Return how long to wait for a node's slice after a quorum has answered."""
        delay_s = min(max(MIN_HEDGE_DELAY_S, 3 * self._quorum_latency_s), MAX_HEDGE_DELAY_S)
        return delay_s + payload_size / _SLOWEST_BYTES_PER_S

    def record_quorum_latency(self, latency_s: float) -> None:
        self._quorum_latency_s += _LATENCY_SMOOTHING * (latency_s - self._quorum_latency_s)

    def record_request(self, node_index: int) -> None:
        self._pending_counts[node_index] += 1

    def record_reply(self, node_index: int, *, is_in_time: bool) -> None:
        self._pending_counts[node_index] -= 1
        if is_in_time:
            self._late_counts.pop(node_index, None)

    def record_late(self, node_indexes: Iterable[int]) -> None:
        self._late_counts.update(node_indexes)

    def record_stalled(self, node_indexes: Iterable[int]) -> None:
        self._stalled_until |= dict.fromkeys(node_indexes, time.monotonic() + _STALL_DURATION_S)
