"""Adapts the timeouts of fragment requests to their sources. See journal/bugs/wiped-node-never-repairs.md."""

import time

MAX_FACTOR = 256.0
_MIN_RETENTION_S = 30.0


class SlowSources:
    """A source finishes the reads of a request that has timed out, so repeating it in equal time never ends.

    Any thread may call it.
    """

    def __init__(self) -> None:
        self._entries: dict[int, tuple[float, float]] = {}
        """By node index, the factor and the monotonic time at which it expires."""

    def get_timeout_factor(self, node: int) -> float:
        """It is above 1 for a node that has recently been late."""
        factor, expiry_time = self._entries.get(node, (1.0, 0.0))
        return factor if time.monotonic() < expiry_time else 1.0

    def record_request(self, node: int, duration_s: float, timeout_s: float) -> None:
        """`duration_s` ends at the reply or the timeout. `timeout_s` is that of a source that is not late."""
        if duration_s > timeout_s:
            factor = min(max(2 * duration_s / timeout_s, self.get_timeout_factor(node)), MAX_FACTOR)
            self._entries[node] = factor, time.monotonic() + max(_MIN_RETENTION_S, 2 * factor * timeout_s)
