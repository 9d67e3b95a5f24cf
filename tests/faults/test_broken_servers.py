"""The traffic and the checker together detect servers with deliberate defects."""

import asyncio
import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest

from faults.checker import check_history
from faults.disk import LoopDisk
from faults.history import load_history
from faults.http_traffic import HttpClient
from faults.traffic import TrafficSettings, open_traffic, verify_durability
from fedkin.testing import LocalCluster


def get_node_command(defect: str | None) -> list[str] | None:
    return [sys.executable, str(Path(__file__).with_name("broken_node.py")), defect] if defect else None


async def find_violated_promises(
    directory: Path,
    defect: str | None,
    has_power_loss: bool = False,
    client_count: int = 4,
    **settings: object,
) -> set[str]:
    """Run seeded traffic on one node, crash the node, and check the history."""
    command = get_node_command(defect)
    cluster = LocalCluster(
        1, directory=directory, node_command=command, node_settings={"disk_reserve_bytes": 0}
    )
    path = directory / "history.jsonl"
    with contextlib.ExitStack() as stack:
        # The segments have their own file system, whose journal no sync of another file can commit.
        disks = []
        for name in (".", "segments") * has_power_loss:
            (mount_point := cluster.get_data_directory(0) / name).mkdir(exist_ok=True)
            disks.append(LoopDisk(mount_point, directory / f"disk-{len(disks)}.image", 2**29))
            stack.callback(disks[-1].unmount)
        stack.enter_context(cluster)
        async with open_traffic(
            cluster.admin, TrafficSettings(client_count=client_count, **settings), path
        ) as traffic:
            *clients, prober = (
                HttpClient(traffic.recorder, item.client_id, item.token, seed=1)
                for item in traffic.credentials
            )
            for _ in range(40):
                await asyncio.gather(prober.probe_once(), *(client.write_once() for client in clients))
            cluster.pause_node(0)
            for disk in disks:
                disk.cut_power()
            cluster.kill_node(0)
            for disk in reversed(disks):
                disk.unmount()
            for disk in disks:
                disk.replace_image()
                disk.mount()
            cluster.start_node(0)
            traffic.recorder.writer.write_event(verify_durability(cluster.admin))
    return {violation.promise for violation in check_history(load_history([path]))}


@pytest.mark.parametrize(
    ("defect", "promise"),
    [
        ("acknowledge_before_write", "any_minority"),
        ("skip_deduplication", "exactly_once"),
        ("refuse_after_commit", "refusal"),
        ("blend_with_equal_weights", "lineage"),
    ],
)
async def test_defect_is_detected(tmp_path: Path, defect: str, promise: str) -> None:
    assert promise in await find_violated_promises(tmp_path, defect)


@pytest.mark.parametrize(
    ("defect", "expected"),
    [
        (None, set()),
        ("drop_neighbor", {"complete_models", "lineage"}),
        ("drop_neighbor_and_renormalize", {"complete_models"}),
        ("drop_all_neighbors_at_times", {"complete_models"}),
        ("move_neighbor_weight_to_self", {"complete_models"}),
    ],
)
async def test_dropped_neighbor_is_detected(tmp_path: Path, defect: str | None, expected: set[str]) -> None:
    """Clients 0, 3 and 10 are alike, so each has two neighbors."""
    assert await find_violated_promises(tmp_path, defect, client_count=12) == expected


@pytest.mark.parametrize(
    ("defect", "expected"), [(None, set()), ("choose_one_neighbor_less", {"complete_models"})]
)
async def test_missing_neighbor_with_a_matching_count_is_detected(
    tmp_path: Path, defect: str | None, expected: set[str]
) -> None:
    assert await find_violated_promises(tmp_path, defect, weighting_rule="fedamp") == expected


def test_burst_detects_a_dropped_neighbor() -> None:
    with LocalCluster(1, node_command=get_node_command("drop_neighbor_and_renormalize")) as cluster:
        options = ["--admin-file", cluster.admin_path, "--clients=40", "--parameters=2000", "--syncs=40"]
        command = [sys.executable, "-m", "fedkin", "bench", "burst", *options, "--duration=1"]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
    assert process.returncode != 0
    assert "lacks a chosen neighbor" in process.stdout + process.stderr


@pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/loop-control").exists(), reason="needs a loop device")
@pytest.mark.parametrize(
    ("defect", "expected"), [(None, set()), ("acknowledge_before_sync", {"any_minority"})]
)
async def test_power_loss_destroys_only_unsynced_uploads(
    tmp_path: Path, defect: str | None, expected: set[str]
) -> None:
    assert await find_violated_promises(tmp_path, defect, has_power_loss=True) == expected
