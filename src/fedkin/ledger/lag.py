"""Estimates how late this node applies the log, from the positions in its peers' heartbeats."""

import statistics
from collections import deque
from collections.abc import Sequence

MAX_LAG_S = 5.0
_MAX_SAMPLE_COUNT = 64


class LagEstimator:
    """Heartbeats are delayed too, so the estimate is a lower bound, and 0 on a node that keeps up."""

    def __init__(self) -> None:
        self._samples = deque[tuple[int, float]](maxlen=_MAX_SAMPLE_COUNT)
        """Ascending positions that this node has not applied, each with the time of its first report."""

    def update_lag_s(self, applied_position: int, reported_positions: Sequence[int], now: float) -> float:
        """Return the age of the first unapplied position that half of the serving nodes have reported."""
        samples, position = self._samples, statistics.median_high(reported_positions or [0])
        while samples and samples[-1][0] > position:  # The nodes that had reported it no longer serve.
            samples.pop()
        if not samples or samples[-1][0] < position:
            samples.append((position, now))
        while samples and samples[0][0] <= applied_position:
            samples.popleft()
        return min(now - samples[0][1], MAX_LAG_S) if samples else 0.0
