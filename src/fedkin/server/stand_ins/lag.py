"""Decides whether this node is too slow to stand in. Every blend waits for the slowest stand-in.

Each node publishes its own verdict, so that all nodes choose the same stand-ins. See journal/lost-slice.md.
"""

import statistics
from collections.abc import Collection

from fedkin.cluster.network.peers import PeerStatus

RECOVERY_DELAY_S = 60.0
"""A node without work looks fast, and each change of the stand-ins decodes uploads again."""
_LAG_FACTOR = 2.5
_MIN_LAG_S = 0.005
"""A call waits for the GIL about five times as long as a timer does."""
_SMOOTHING_COUNT = 48
"""The decoding after a failure delays the data loop for some seconds, and must not move any part."""
_MAX_SAMPLE_FACTOR = 4
"""Of the limit, so that a single pause does not reach it."""


class LagDetector:
    def __init__(self) -> None:
        self.delay_s = 0.0
        """The smoothed lateness of the data loop's timers."""
        self.is_lagging = False
        self._late_at = 0.0

    def add_sample(self, delay_s: float, statuses: Collection[PeerStatus], now: float) -> None:
        """`statuses` are those of the serving nodes. None starts to lag while a quarter of them do."""
        median_s = statistics.median_low([each.data_loop_delay_s for each in statuses] or [0.0])
        limit_s = _LAG_FACTOR * median_s + _MIN_LAG_S
        self.delay_s += (min(delay_s, _MAX_SAMPLE_FACTOR * limit_s) - self.delay_s) / _SMOOTHING_COUNT
        if self.delay_s > limit_s:
            self._late_at = now
            self.is_lagging |= sum(each.is_lagging for each in statuses) < len(statuses) // 4
        elif now - self._late_at > RECOVERY_DELAY_S:
            self.is_lagging = False
