"""The measured distance from one node to the other zones. See journal/zones.md."""

from collections import defaultdict, deque
from collections.abc import Sequence

FRAME_ROUND_TRIP_COUNT = 5
"""The round trips of a frame on an idle connection: TCP's slow start sends 450 KB in five."""
SAMPLE_COUNT = 32


class RoundTrips:
    """A zone's round trip is the least of its recent samples, so a slow node or link adds nothing to it."""

    def __init__(self, zone_by_node: Sequence[str | None]) -> None:
        self.by_node_s = (0.0,) * len(zone_by_node)
        """That of each node's zone, or 0 without a sample, as for the own zone. Any thread may read it."""
        self._zone_by_node = zone_by_node
        self._samples_s = defaultdict[str | None, deque[float]](lambda: deque(maxlen=SAMPLE_COUNT))

    def add_sample(self, node: int, round_trip_s: float) -> None:
        self._samples_s[self._zone_by_node[node]].append(round_trip_s)
        self.by_node_s = tuple(min(self._samples_s[zone], default=0.0) for zone in self._zone_by_node)
