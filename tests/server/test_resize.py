"""Resizes of real clusters, with nodes that miss a part of them."""

import contextlib
import shutil

import pytest

from faults.resize import LAUNCHER
from faults.resize_launcher import get_hold_path
from fedkin.protocol.errors import ConfigurationError, ConflictError
from fedkin.testing import LocalCluster
from fedkin.testing.local_cluster import NodeStartError
from fedkin.testing.node_process import wait_until
from tests.server.test_grid import TIMEOUT_S, Fleet, start_nodes


@contextlib.contextmanager
def hold_step(cluster, step):
    """Yield a function that waits until the resize could leave `step`."""
    (path := get_hold_path(cluster.directory, step)).touch()
    yield lambda: wait_until(path.read_text, f"the step {step} is complete", TIMEOUT_S)
    path.unlink()


def test_nodes_that_miss_the_switch_or_have_old_files_follow_it(tmp_path):
    with LocalCluster(3, directory=tmp_path) as cluster:
        for node_count in (0, 4, 33, True):
            with pytest.raises(ConfigurationError, match="odd number"):
                cluster.resize(node_count)
        fleet = Fleet(cluster)
        fleet.sync_all()
        paths = [tmp_path / f"node-{index}/node.toml" for index in range(3)]
        old_files = [path.read_bytes() for path in paths]
        cluster.kill_node(1)
        cluster.resize(5)
        fleet.sync_all()
        for path, content in zip(paths, old_files, strict=True):
            path.write_bytes(content)
        cluster.kill_node(0)
        cluster.wipe_node(2)
        start_nodes(cluster, range(3))
        fleet.wait_until_all_nodes_hold_all()

        cluster.kill_node(4)
        cluster.resize(1)
        fleet.sync_all()
        fleet.audit_models()
        for index in (4, 3):  # Node 4 learns of its removal, and node 3 remembers it.
            cluster.start_node(index, wait=False)
            wait_until(lambda index=index: not cluster.is_node_running(index), "the node exits", TIMEOUT_S)
            assert not list((tmp_path / f"node-{index}/data").glob("[els]*"))
        assert "a resize has removed node 3" in cluster.get_log_tail(3)
        assert [path.name for path in cluster.get_data_directory(0).glob("etcd*")] == ["etcd-2"]
    with LocalCluster(1, directory=tmp_path) as cluster:
        assert len(cluster.admin.verify_uploads(limit=1000)) == 3 * len(fleet.clients)
        cluster.kill_node(0)
        for path in cluster.get_data_directory(0).glob("ledger*"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        with pytest.raises(NodeStartError, match="one node has no peer"):
            cluster.start_node(0)


def test_resize_is_suspended_without_its_target_and_survives_a_restart_of_all_nodes(tmp_path):
    with LocalCluster(1, directory=tmp_path, node_command=LAUNCHER) as cluster:
        fleet = Fleet(cluster)
        fleet.sync_all()
        cluster.stop_node(0)
        shutil.copytree(tmp_path / "node-0", tmp_path / "old")
        (tmp_path / "old/data/disk-marker.1").unlink()  # As in a snapshot of the whole machine.
        cluster.start_node(0)
        with hold_step(cluster, "sealed") as wait_for_finish:
            with hold_step(cluster, "converting") as wait_for_seal:
                cluster.begin_resize(3)
                wait_for_seal()
                fleet.sync_all()
                for index in (1, 2):
                    cluster.kill_node(index)
                fleet.sync_all()
                assert cluster.admin.get_resize_status().step == "joining"
                cluster.kill_node(0)
                for index in range(3):
                    cluster.start_node(index, wait=False)
            wait_for_finish()
            with pytest.raises(ConflictError, match="has switched"):
                cluster.admin.cancel_resize(1)
            for index in range(3):
                cluster.kill_node(index)
            for index in range(3):
                cluster.start_node(index, wait=False)
        cluster.finish_resize()
        cluster.wait_until_ready()
        assert not any("history_may_be_lost" in cluster.get_log_path(index).read_text() for index in range(3))
        fleet.sync_all()
        cluster.wipe_node(0)
        fleet.sync_all()
        assert [each.is_readable for each in fleet.list_reports()] == [True] * 5 * len(fleet.clients)
        shutil.copytree(tmp_path / "old", tmp_path / "node-0", dirs_exist_ok=True)
        cluster.start_node(0, wait=False)
        wait_until(lambda: not cluster.is_node_running(0), "the node from before the resize exits", TIMEOUT_S)
        assert "copy the present node.toml" in cluster.get_log_tail(0)


def test_disk_from_the_middle_of_a_resize_does_not_continue_the_sealed_log(tmp_path):
    def restore_old_disk():
        cluster.wipe_node(0)
        shutil.copytree(tmp_path / "old/data", cluster.get_data_directory(0), dirs_exist_ok=True)

    with LocalCluster(1, directory=tmp_path, node_command=LAUNCHER) as cluster:
        fleet = Fleet(cluster)
        fleet.sync_all()
        with hold_step(cluster, "joining") as wait_for_conversion:
            cluster.begin_resize(3)
            wait_for_conversion()
            cluster.stop_node(0)
            shutil.copytree(tmp_path / "node-0", tmp_path / "old")
            (tmp_path / "old/data/disk-marker.1").unlink()  # As in a snapshot of the whole machine.
            cluster.start_node(0)
        cluster.finish_resize()
        fleet.sync_all()

        restore_old_disk()
        for index in (1, 2):
            cluster.pause_node(index)
        log_size = cluster.get_log_path(0).stat().st_size
        cluster.start_node(0, wait=False)

        def read_new_log():
            return cluster.get_log_path(0).read_bytes()[log_size:]

        wait_until(
            lambda: b"log_trimmed" in read_new_log() or b"node_serving" in read_new_log(),
            "node 0 waits for a snapshot or serves",
            TIMEOUT_S,
        )
        assert b"node_serving" not in read_new_log()
        for index in (1, 2):
            cluster.resume_node(index)
        cluster.wait_until_ready()
        fleet.sync_all()
        fleet.wait_until_all_nodes_hold_all()

        restore_old_disk()
        shutil.copy(tmp_path / "old/node.toml", tmp_path / "node-0")
        for index in (1, 2):
            cluster.pause_node(index)
        cluster.start_node(0)
        for index in (1, 2):
            cluster.resume_node(index)
        wait_until(lambda: not cluster.is_node_running(0), "the node with the old node.toml exits", TIMEOUT_S)
        assert "copy the present node.toml" in cluster.get_log_tail(0)


def test_directories_that_are_symbolic_links_are_emptied(tmp_path):
    with LocalCluster(3, directory=tmp_path) as cluster:
        fleet = Fleet(cluster)
        fleet.sync_all()
        disks = {(0, "etcd"): tmp_path / "etcd-disk", (2, "segments"): tmp_path / "segments-disk"}
        for (index, name), disk in disks.items():
            cluster.stop_node(index)
            (path := cluster.get_data_directory(index) / name).rename(disk)
            path.symlink_to(disk)
            cluster.start_node(index)
        cluster.resize(1, timeout_s=TIMEOUT_S)
        wait_until(
            lambda: not any(list(each.iterdir()) for each in disks.values()), "the disks are empty", TIMEOUT_S
        )
        fleet.sync_all()


def test_resize_names_its_remedy_after_most_new_nodes_have_lost_their_disks(tmp_path):
    with LocalCluster(1, directory=tmp_path, node_command=LAUNCHER) as cluster:
        with hold_step(cluster, "joining") as wait_for_step:
            cluster.begin_resize(3)
            wait_for_step()
            for index in (1, 2):
                cluster.wipe_node(index)
        for index in (1, 2):
            cluster.start_node(index, wait=False)
        wait_until(
            lambda: all(
                "--cancel" in each.error for each in cluster.admin.get_resize_status().target_nodes[1:]
            ),
            "the status has the remedy",
            TIMEOUT_S,
        )
        cluster.admin.cancel_resize(1)
        cluster.finish_resize()
        cluster.resize(3)
        Fleet(cluster).sync_all()
