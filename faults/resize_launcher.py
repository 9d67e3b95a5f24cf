"""Starts a node like launcher.py. A resize stays in a step while the file `get_hold_path(...)` exists."""

import sys
from collections.abc import Mapping
from pathlib import Path

from faults.launcher import launch_node
from fedkin.cluster.network.peers import PeerStatus
from fedkin.ledger.records import ResizeStepRecord
from fedkin.ledger.state import ClusterState
from fedkin.server.resize import planner

_plan_step = planner.plan_step


def get_hold_path(cluster_directory: Path, step: str) -> Path:
    """A node writes the action that it would take to that file."""
    return cluster_directory / f"hold-{step}"


def _plan_held_step(
    cluster: ClusterState, statuses: Mapping[int, PeerStatus], waited_s: float
) -> ResizeStepRecord | None:
    record = _plan_step(cluster, statuses, waited_s)
    if not (record and cluster.resize) or record.action == "suspend":
        return record
    try:
        with get_hold_path(Path(sys.argv[-1]).parents[1], cluster.resize.step).open("r+") as file:
            file.write(record.action)
    except FileNotFoundError:
        return record
    return None


if __name__ == "__main__":
    planner.plan_step = _plan_held_step
    launch_node()
