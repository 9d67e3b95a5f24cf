"""Finds the slow nodes. The status names them, and they pass on their clients and etcd's leadership."""

import statistics
from collections.abc import Mapping, Sequence

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, Peers

_SLOW_FACTOR = 2.5
"""Equal machines differ by a factor of two."""


def find_slow_nodes(latencies_s: Mapping[int, Sequence[float]]) -> list[int]:
    """Return the nodes that store rounds much later than the others, given each coordinator's latencies.

    Only the nodes in `latencies_s` count. A latency of 0 is not measured.
    """
    medians_s = {
        node: statistics.median_low(values)
        for node in latencies_s
        if (
            values := [
                each[node] for other, each in latencies_s.items() if other != node and each and each[node]
            ]
        )
    }
    limit_s = _SLOW_FACTOR * statistics.median_low(medians_s.values() or [0.0]) + HEARTBEAT_INTERVAL_S / 4
    return [node for node, latency_s in medians_s.items() if latency_s > limit_s]


def list_slow_nodes(peers: Peers) -> list[int]:
    return find_slow_nodes({node: each.store_latencies_s for node, each in peers.get_serving_nodes().items()})
