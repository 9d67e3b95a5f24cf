"""Measures a cluster whose zone c is 50 ms away, with one of `VARIANTS` in each network namespace.

As root: unshare --net sh -c 'ip link set lo mtu 1500 up; python -m experiments.zones.measure_distance all'
"""

import sys
import time

import numpy as np

from faults.network import Network
from fedkin.testing import LocalCluster
from tests.server.test_grid import Fleet, sum_metric

DURATION_S = 15
VARIANTS = {
    "no_round_trips": "from fedkin.cluster.network import round_trips as m; m.SAMPLE_COUNT = 0",
    "no_allowance": "from fedkin.cluster.network import slow_nodes as m; m.FRAME_ROUND_TRIP_COUNT = 0",
    "no_further_channels": "from fedkin.server.sync import links as m; m.SLOT_ROUND_TRIP_S = 100",
    "all": "pass",
}
METRIC_NAMES = ("second_trips", "repaired_fragments")


def measure_variant(name):
    patch = VARIANTS[name]
    command = [sys.executable, "-c", f"{patch}; from faults.launcher import launch_node; launch_node()"]
    cluster = LocalCluster(zones=list("abc"), node_command=command)
    network = Network(cluster.configs[0].members)
    with network.delay_packets([(0, 2), (1, 2), (2, 0), (2, 1)], 0.025), cluster:
        fleet, durations_s, verdicts = Fleet(cluster, size=50_000), [], []
        while sum(durations_s) < DURATION_S:
            started_at = time.monotonic()
            fleet.sync_all()
            durations_s.append(time.monotonic() - started_at)
            verdicts.append(cluster.admin.get_cluster_status().nodes[2].is_slow)
        counts = {each: sum_metric(cluster, f"fedkin_{each}_total") for each in METRIC_NAMES}
        print(f"{name}: batch p50 {np.median(durations_s):.3f} s, slow {np.mean(verdicts):.0%}, {counts}")


if __name__ == "__main__":
    measure_variant(sys.argv[1])
