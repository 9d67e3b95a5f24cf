"""Nodes whose node.toml and disk name none of the present machines."""

import contextlib
import shutil

import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.test_cluster_commands import run_command
from tests.cluster.test_resize_command import reserve_first_port, start_node
from tests.server.test_grid import TIMEOUT_S, Fleet
from tests.server.test_slow_blends import create_patched_command

LONG_LISTENING = """
import pathlib
from fedkin.server.resize import generation_check

if pathlib.Path({marker_path!r}).exists():  # The peers of a loaded machine can take longer to connect.
    generation_check._LISTENING_TICK_COUNT *= 100
"""


def test_node_with_an_empty_disk_and_its_file_from_before_a_resize_rejoins(tmp_path):
    command = create_patched_command(LONG_LISTENING.format(marker_path=str(tmp_path / "marker")))
    with LocalCluster(1, directory=tmp_path / "cluster", node_command=command) as cluster:
        (fleet := Fleet(cluster)).sync_all()
        content = (path := cluster.directory / "node-0/node.toml").read_bytes()
        cluster.resize(3)
        cluster.wipe_node(0)
        path.write_bytes(content)
        (tmp_path / "marker").touch()
        cluster.start_node(0)
        fleet.wait_until_all_nodes_hold_all()
        cluster.kill_node(0)
        cluster.start_node(0)
        cluster.kill_node(1)
        fleet.sync_all()


@pytest.mark.parametrize("has_old_disk", [False, True])
def test_node_rejoins_after_all_machines_in_its_file_were_replaced(tmp_path, has_old_disk):
    with contextlib.ExitStack() as resources:
        port = reserve_first_port(resources, 5)
        addresses = [f"127.0.0.1:{port + 4 * index}" for index in range(3)]
        cluster = resources.enter_context(LocalCluster(3, directory=tmp_path, first_port=port))
        Fleet(cluster).sync_all()
        cluster.stop_node(0)
        ignored = shutil.ignore_patterns("disk-marker.1" if has_old_disk else "data")
        shutil.copytree(tmp_path / "node-0", tmp_path / "old", ignore=ignored)
        cluster.start_node(0)
        for index in (1, 2):
            addresses[index] = f"127.0.0.1:{port + 4 * (index + 2)}"
            run_command("resize", "--directory", tmp_path, *addresses, "--no-wait")
            machine = shutil.copytree(tmp_path / f"replacement-{index}-{index}", tmp_path / f"new-{index}")
            start_node(resources, machine / "node.toml")
            run_command("resize", "--directory", tmp_path, *addresses)
            cluster.kill_node(index)
        expected = [each.upload_id for each in cluster.admin.verify_uploads(limit=1000)]

        cluster.wipe_node(0)
        shutil.copytree(tmp_path / "old", tmp_path / "node-0", dirs_exist_ok=True)
        cluster.start_node(0, wait=False)
        wait_until(lambda: cluster.is_node_ready(0), "node 0 is ready", TIMEOUT_S)
        reports = cluster.admin.verify_uploads(limit=1000)
        assert [each.upload_id for each in reports if each.is_readable] == expected != []
