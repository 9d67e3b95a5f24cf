"""The silence after which a peer counts as unreachable. See journal/failure-detection.md."""

DEAD_TICK_COUNT = 5
"""The least. It applies while all heartbeats are on time."""
MAX_DEAD_TICK_COUNT = 20
_GAP_FACTOR = 3
_DECAY_PER_TICK = 0.995
"""The longest gap counts half after 14 s."""


class SilenceLimit:
    """Follows the recent gaps between the heartbeats of all peers, since a load delays them on every node.

    A peer that has ended closes its connection, and requests to a silent one are hedged sooner than this.
    """

    def __init__(self) -> None:
        self._gap_tick_count = 0.0

    @property
    def tick_count(self) -> int:
        return min(max(int(_GAP_FACTOR * self._gap_tick_count), DEAD_TICK_COUNT), MAX_DEAD_TICK_COUNT)

    def record_gap(self, tick_count: int) -> None:
        """A longer gap than the maximum was an outage, and says nothing about the load."""
        if tick_count <= MAX_DEAD_TICK_COUNT:
            self._gap_tick_count = max(self._gap_tick_count, tick_count)

    def record_tick(self) -> None:
        self._gap_tick_count *= _DECAY_PER_TICK
