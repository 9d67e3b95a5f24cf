"""Rollbacks of whole file systems, which keep the disk marker."""

import os
import re
import shutil

import pytest

from fedkin import Client
from fedkin.cluster.etcd.version import find_etcd
from fedkin.protocol.errors import ConflictError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.log_cluster import LogCluster
from tests.cluster.test_timelines import create_cold_copies, roll_back_last_second, start_nodes
from tests.http.raw_client import create_parameters
from tests.transfer.commands import replace_files


def roll_back_one_sync(cluster, client, snapshot_path):
    """Sync on a one-node cluster, roll its file system back, and return the lost version."""
    cluster.stop_node(0)
    shutil.copytree(cluster.get_data_directory(0), snapshot_path)
    cluster.start_node(0)
    lost_version = client.sync(create_parameters(2, size=4)).version
    cluster.stop_node(0)
    replace_files(snapshot_path, cluster.get_data_directory(0))
    cluster.start_node(0)
    return lost_version


def test_rollback_of_every_file_system_reuses_no_version(tmp_path):
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        client = cluster.create_client("chain", "store", timeout_s=60)
        version = roll_back_one_sync(cluster, client, tmp_path / "snapshot")
        is_suspended = cluster.admin.get_phase("chain").phase == "suspended"
        (credentials,) = cluster.create_credentials("chain", ["store"])
        with Client(credentials, tmp_path / "state", timeout_s=60) as client:
            assert is_suspended or client.sync(create_parameters(3, size=4)).version > version


def test_client_that_has_received_a_lost_version_gets_it_for_no_other_model(tmp_path):
    with LocalCluster(1, archive=None) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        client, other_client = (cluster.create_client("chain", name, timeout_s=10) for name in "ab")
        client.sync(create_parameters(1, size=4))
        lost_version = roll_back_one_sync(cluster, client, tmp_path / "snapshot")

        with pytest.raises(ConflictError, match="rolled back"):
            client.sync(create_parameters(3, size=4))
        assert client.get_status().version == lost_version - 1
        assert "rollback_suspected" in cluster.get_log_path(0).read_text()
        assert other_client.sync(create_parameters(4, size=4)).version == 1

        cluster.admin.suspend_federation("chain")
        cluster.admin.resume_federation("chain", confirm="chain", take_over=True, trust_credentials=True)
        assert client.sync(create_parameters(3, size=4)).version > lost_version


def start_with_delayed_etcd(cluster, index, delay_command, monkeypatch):
    path = cluster.directory / "delayed-etcd"
    path.write_text(f'#!/bin/sh\n[ "$1" = --version ] || {delay_command}\nexec {find_etcd().path} "$@"\n')
    path.chmod(0o700)
    with monkeypatch.context() as patch:
        patch.setenv("FEDKIN_ETCD", str(path))
        cluster.start_node(index, wait=False)
    cluster.wait_for_log_event(index, "waiting_for_peers")


def test_copy_with_extra_entries_is_replaced_if_the_other_copies_start_without_it(monkeypatch, tmp_path):
    with LogCluster() as cluster:
        copies = create_cold_copies(cluster)
        start_nodes(cluster, range(3))
        cluster.commit_entries(2, 300)
        state = (copies[2] / "etcd" / "membership").read_bytes()
        copies[2] = create_cold_copies(cluster)[2]
        (copies[2] / "etcd" / "membership").write_bytes(state)  # As in a copy from the same second.
        cluster.acknowledged.clear()
        for index in range(3):
            cluster.restore_disk(index, copies[index])
        start_with_delayed_etcd(cluster, 2, f"until [ -e {tmp_path}/start ]; do sleep 0.1; done", monkeypatch)
        start_nodes(cluster, (0, 1))
        cluster.commit_entries(0)
        (tmp_path / "start").touch()
        cluster.assert_consistent()


@pytest.mark.parametrize(("election_timeout_ms", "delay_s"), [(1000, 4), (400, 16)])
def test_rolled_back_member_elects_no_leader_before_the_longest_log_has_started(
    monkeypatch, election_timeout_ms, delay_s
):
    with LogCluster(node_settings={"election_timeout_ms": election_timeout_ms}) as cluster:
        roll_back_last_second(cluster)
        start_with_delayed_etcd(cluster, 0, f"sleep {delay_s}", monkeypatch)
        for index in (1, 2):
            cluster.start_node(index, wait=False)
        cluster.wait_until_ready([1])
        assert cluster.read_entries(1) == cluster.acknowledged
        cluster.assert_consistent()


def overwrite_changed_files(source, destination):
    """Restore as `rsync -a --delete` does, which skips a file of the same size and modification time."""

    def copy_if_changed(*paths):
        if len({(each.st_size, int(each.st_mtime)) if each else None for each in map(get_stat, paths)}) > 1:
            shutil.copy2(*paths)

    def get_stat(path):
        return os.stat(path) if os.path.exists(path) else None

    for path in [each for each in destination.rglob("*") if each.is_file()]:
        if not (source / path.relative_to(destination)).exists():
            path.unlink()
    shutil.copytree(source, destination, copy_function=copy_if_changed, dirs_exist_ok=True)


@pytest.mark.parametrize("is_killed", [False, True])
def test_copy_from_the_last_run_is_recognized_when_it_is_restored_in_place(is_killed, tmp_path):
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        directory = cluster.get_data_directory(0)
        cluster.pause_node(0)
        shutil.copytree(directory, tmp_path / "copy")
        cluster.resume_node(0)
        cluster.create_client("chain", "store").sync(create_parameters(1, size=4))
        if is_killed:
            paths = [each / "disk-marker.1" for each in (directory, tmp_path / "copy")]
            wait_until(lambda: paths[0].read_bytes() != paths[1].read_bytes(), "the marker is renewed", 30)
        cluster.kill_node(0) if is_killed else cluster.stop_node(0)
        overwrite_changed_files(tmp_path / "copy", directory)
        cluster.start_node(0)
        assert cluster.admin.get_phase("chain").phase == "suspended"


def test_second_restore_of_a_late_copy_waits_for_the_founder_that_has_seen_the_first():
    with LogCluster() as cluster:
        copies = create_cold_copies(cluster)
        for index in range(3):
            cluster.restore_disk(index, copies[index])
        start_nodes(cluster, (0, 1))
        cluster.kill_node(0)
        cluster.start_node(2)
        cluster.commit_entries(1)
        cluster.kill_node(1)
        cluster.restore_disk(2, copies[2])
        log_offset = len(cluster.get_log_path(2).read_text())
        for index in (0, 2):
            cluster.start_node(index, wait=False)
        decision = wait_until(
            lambda: re.search("waiting_for_peers|old_disk", cluster.get_log_path(2).read_text()[log_offset:]),
            "node 2 has decided",
        )
        assert decision[0] == "waiting_for_peers"
        cluster.start_node(1, wait=False)
        cluster.assert_consistent()
