"""Failures of one node of a local cluster during a burst."""

import functools
from typing import Literal

from fedkin.simulation.burst.runner import Fault
from fedkin.testing.local_cluster import LocalCluster
from fedkin.testing.node_process import wait_until

FaultKind = Literal["kill", "pause"]

RECOVERY_TIMEOUT_S = 600.0


def create_fault(cluster: LocalCluster, kind: FaultKind, node_index: int) -> Fault:
    inject = cluster.kill_node if kind == "kill" else cluster.pause_node
    return Fault(f"{kind} node {node_index}", functools.partial(inject, node_index))


def recover_node(cluster: LocalCluster, kind: FaultKind, node_index: int) -> None:
    """Undo a fault and wait until every node is ready and repaired."""
    if kind == "kill":
        cluster.start_node(node_index)
    else:
        cluster.resume_node(node_index)
    wait_until(
        lambda: all(node.state == "ready" for node in cluster.admin.get_cluster_status().nodes),
        "every node is ready",
        RECOVERY_TIMEOUT_S,
    )
