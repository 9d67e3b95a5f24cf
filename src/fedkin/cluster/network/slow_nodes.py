"""Finds the slow nodes. The status names them, and they pass on their clients and etcd's leadership."""

import statistics
from collections.abc import Mapping, Sequence

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, Peers
from fedkin.cluster.network.round_trips import FRAME_ROUND_TRIP_COUNT

_SLOW_FACTOR = 2.5
"""Equal machines differ by a factor of two."""


def find_slow_nodes(
    latencies_s: Mapping[int, Sequence[float]], round_trips_s: Mapping[int, Sequence[float]] | None = None
) -> list[int]:
    """Return the nodes that store rounds much later than the others, beyond what their distance explains.

    Both arguments are by coordinator and then by node. Only the nodes in `latencies_s` count. A latency of 0
    is not measured.
    """
    typical_s = statistics.median_low(_compute_medians_s(latencies_s, {}).values() or [0.0])
    limit_s = _SLOW_FACTOR * typical_s + HEARTBEAT_INTERVAL_S / 4
    medians_s = _compute_medians_s(latencies_s, round_trips_s or {})
    return [node for node, latency_s in medians_s.items() if latency_s > limit_s]


def list_slow_nodes(peers: Peers) -> list[int]:
    statuses = peers.get_serving_nodes()
    return find_slow_nodes(
        {node: status.store_latencies_s for node, status in statuses.items()},
        {node: status.round_trips_s for node, status in statuses.items()},
    )


def _compute_medians_s(
    latencies_s: Mapping[int, Sequence[float]], round_trips_s: Mapping[int, Sequence[float]]
) -> dict[int, float]:
    """Return each node's median latency over the other coordinators, less the round trips of a frame."""
    values_s: dict[int, list[float]] = {node: [] for node in latencies_s}
    for coordinator, row_s in latencies_s.items():
        distances_s = round_trips_s.get(coordinator) or [0.0] * len(row_s)
        for node, latency_s in enumerate(row_s):
            if latency_s and node != coordinator and node in values_s:
                values_s[node].append(latency_s - FRAME_ROUND_TRIP_COUNT * distances_s[node])
    return {node: statistics.median_low(values) for node, values in values_s.items() if values}
