"""Copies of disks that start beside the other machines of a resize."""

import contextlib
import shutil
import sys
import time

import pytest

from faults.resize import LAUNCHER
from fedkin.cluster.config import load_config
from fedkin.testing import LocalCluster
from fedkin.testing.node_faults import pause_nodes
from fedkin.testing.node_process import wait_until
from tests.cluster.test_cluster_commands import run_command
from tests.cluster.test_resize_command import reserve_first_port, start_node
from tests.server.test_grid import TIMEOUT_S, Fleet
from tests.server.test_resize import hold_step


def copy_node(cluster, index, directory):
    cluster.stop_node(index)
    shutil.copytree(cluster.directory / f"node-{index}", directory, ignore=shutil.ignore_patterns("node.log"))
    cluster.start_node(index)


def restore_node(cluster, index, directory):
    cluster.wipe_node(index)
    cluster.get_log_path(index).unlink()
    shutil.copytree(directory, cluster.directory / f"node-{index}", dirs_exist_ok=True)


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_node_from_before_a_switch_never_serves_beside_the_grown_cluster(tmp_path, is_snapshot):
    """It is a copy from the step `joining`, or a snapshot of its machine from before the resize."""
    with LocalCluster(1, directory=tmp_path, node_command=LAUNCHER, archive=None) as cluster:
        fleet = Fleet(cluster)
        fleet.sync_all()
        if is_snapshot:
            copy_node(cluster, 0, tmp_path / "old")
            (tmp_path / "old/data/disk-marker.1").unlink()
        with hold_step(cluster, "joining") as wait_for_conversion:
            cluster.begin_resize(3)
            wait_for_conversion()
            if not is_snapshot:
                copy_node(cluster, 0, tmp_path / "old")
        cluster.finish_resize()
        for _ in range(2):  # Without the wait for later nodes, it is a race.
            restore_node(cluster, 0, tmp_path / "old")
            cluster.start_node(0, wait=False)
            wait_until(
                lambda: not cluster.is_node_running(0) or cluster.is_node_ready(0), "it starts", TIMEOUT_S
            )
            if cluster.is_node_running(0):  # It has copied the ledger.
                assert "snapshot_installed" in cluster.get_log_path(0).read_text()
            else:
                log = cluster.get_log_path(0).read_text()
                assert "copy the present node.toml" in log and "node_serving" not in log


def test_node_without_a_serving_peer_listens_for_later_nodes_before_it_serves(tmp_path):
    script = """
import sys
from fedkin.cli import main
from fedkin.server import node
if module := sys.modules.get("fedkin.server.resize.generation_check"):
    module._LISTENING_TICK_COUNT *= 100  # So that the test need not resume the later nodes in time.
main()
"""
    with contextlib.ExitStack() as resources:
        cluster = resources.enter_context(LocalCluster(1, directory=tmp_path, archive=None))
        Fleet(cluster).sync_all()
        copy_node(cluster, 0, tmp_path / "old")
        (tmp_path / "old/data/disk-marker.1").unlink()
        cluster.resize(3)
        cluster.kill_node(0)
        with pause_nodes(cluster, [1, 2]):
            process = start_node(resources, tmp_path / "old/node.toml", [sys.executable, "-c", script])
            log_path = tmp_path / "old/node.log"
            wait_until(lambda: "http_listening" in log_path.read_text(), "it listens", TIMEOUT_S)
            time.sleep(3)
        wait_until(lambda: process.return_code is not None, "it exits", TIMEOUT_S)
        assert "copy the present node.toml" in log_path.read_text()
        assert "node_serving" not in log_path.read_text()


def test_added_node_notices_that_a_restore_has_abandoned_its_ledger(tmp_path):
    with LocalCluster(1, directory=tmp_path, node_command=LAUNCHER, archive=None) as cluster:
        fleet = Fleet(cluster)
        with hold_step(cluster, "joining") as wait_for_conversion:
            cluster.begin_resize(3)
            wait_for_conversion()
            copy_node(cluster, 0, tmp_path / "old")
            for _ in range(10):
                fleet.sync_all()
            wait_until(lambda: cluster.admin.get_resize_status().target_nodes[1].state == "waiting", "node 1")
            restore_node(cluster, 0, tmp_path / "old")
            cluster.start_node(0)
            wait_until(lambda: not cluster.is_node_running(1), "node 1 exits", 60)
            assert "differs from a quorum's ledger" in cluster.get_log_tail(1)


def test_copies_that_found_the_next_log_are_no_restore(tmp_path):
    with LocalCluster(1, directory=tmp_path, node_command=LAUNCHER) as cluster:
        fleet = Fleet(cluster)
        with hold_step(cluster, "joining") as wait_for_conversion:
            cluster.begin_resize(3)
            wait_for_conversion()
            for index in (1, 2):
                cluster.stop_node(index)
            for index in (1, 2):
                (path := cluster.get_data_directory(index)).rename(moved_path := path.with_name("moved"))
                shutil.copytree(moved_path, path)
            # Node 0 has run in the next log since, so its member is no part of the copies' timeline.
            cluster.stop_node(0)
            shutil.rmtree(cluster.get_data_directory(0) / "etcd-1")
            for index in range(3):
                cluster.start_node(index, wait=False)
        cluster.finish_resize(TIMEOUT_S)
        cluster.stop_node(2)
        cluster.start_node(2)
        assert cluster.admin.get_cluster_status().suspended_federations == []
        fleet.sync_all()


def test_command_rewrites_the_files_of_a_resize_that_a_restore_has_undone(tmp_path):
    with contextlib.ExitStack() as resources:
        port = reserve_first_port(resources, 5)
        addresses = [f"127.0.0.1:{port + 4 * index}" for index in range(5)]
        cluster = resources.enter_context(LocalCluster(1, directory=tmp_path, first_port=port, archive=None))
        copy_node(cluster, 0, tmp_path / "old")
        cluster.resize(3)
        for index in range(3):
            cluster.wipe_node(index)
        start_node(resources, tmp_path / "old/node.toml")
        arguments = ["resize", "--directory", tmp_path, addresses[0], *addresses[3:]]
        assert "has no archive" in run_command(*arguments, "--no-wait", exit_code=1)
        run_command(*arguments, "--no-wait", "--no-archive")
        for index in (1, 2):
            start_node(resources, tmp_path / f"node-{index}/node.toml")
        run_command(*arguments)
        for index in range(3):
            members = load_config(tmp_path / f"node-{index}/node.toml").members
            assert [each.http_port for each in members] == [port, port + 12, port + 16]
