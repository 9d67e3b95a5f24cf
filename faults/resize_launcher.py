"""Starts a node like launcher.py. A resize stays in a step while the file `get_hold_path(...)` exists."""

import sys
from collections.abc import Mapping
from pathlib import Path

from faults.launcher import launch_node


def get_hold_path(cluster_directory: Path, step: str) -> Path:
    """A node writes the action that it would take to that file."""
    return cluster_directory / f"hold-{step}"


def _patch_planner() -> None:
    # `install_release` must precede these imports.
    from fedkin.cluster.network.peers import PeerStatus
    from fedkin.ledger.records import ResizeStepRecord
    from fedkin.ledger.state import ClusterState
    from fedkin.server.resize import planner

    plan_step = planner.plan_step

    def plan_held_step(
        cluster: ClusterState, statuses: Mapping[int, PeerStatus], waited_s: float
    ) -> ResizeStepRecord | None:
        record = plan_step(cluster, statuses, waited_s)
        if not (record and cluster.resize) or record.action == "suspend":
            return record
        try:
            with get_hold_path(Path(sys.argv[-1]).parents[1], cluster.resize.step).open("r+") as file:
                file.write(record.action)
        except FileNotFoundError:
            return record
        return None

    planner.plan_step = plan_held_step


if __name__ == "__main__":
    launch_node(_patch_planner)
