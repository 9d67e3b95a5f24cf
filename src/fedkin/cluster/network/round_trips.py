"""The measured distance from one node to the other zones. See journal/zones.md."""

from collections import defaultdict, deque
from collections.abc import Mapping, Sequence

from fedkin.ledger.placement.durability import get_fault_tolerance

FRAME_ROUND_TRIP_COUNT = 5
"""The round trips of a frame on an idle connection: TCP's slow start sends 450 KB in five."""
SAMPLE_COUNT = 32
_MIN_LEADER_GAIN_S = 0.01
"""A transfer of the leadership must save a commit this much, which is above the noise of the samples."""
_ELECTION_ROUND_TRIP_COUNT = 10
"""etcd's advice, which leaves room for retransmissions."""
_MAX_ELECTION_ROUND_TRIP_S = 0.1
"""The longest supported one. A starting node has few samples, and a busy peer can inflate them."""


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


def get_min_election_timeout_ms(round_trips_s: Sequence[float]) -> int:
    return round(1000 * _ELECTION_ROUND_TRIP_COUNT * min(max(round_trips_s), _MAX_ELECTION_ROUND_TRIP_S))


def find_central_nodes(
    round_trips_s: Mapping[int, Sequence[float]], leader: int, node_count: int
) -> list[int]:
    """Return the nodes that would commit sooner than `leader` because of their distances, the best first.

    `round_trips_s` has each serving node's `by_node_s`. A commit takes a round trip from the coordinator to
    the leader, and one from there to a quorum. Of two directions the longer counts, as 0 can be unmeasured.
    """
    rows_s = {node: row_s for node, row_s in round_trips_s.items() if node < node_count <= len(row_s)}
    if leader not in rows_s or len(rows_s) <= (quorum_rank := get_fault_tolerance(node_count)):
        return []

    def estimate_commit_s(node: int) -> float:
        values_s = sorted(max(rows_s[node][other], rows_s[other][node]) for other in rows_s)
        return sum(values_s) / len(values_s) + values_s[quorum_rank]

    delays_s = {node: estimate_commit_s(node) for node in rows_s}
    return sorted(
        (node for node in rows_s if delays_s[node] < delays_s[leader] - _MIN_LEADER_GAIN_S),
        key=delays_s.__getitem__,
    )
