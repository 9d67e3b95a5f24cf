"""Open bugs of rollbacks and replacements. journal/bugs/ has the attempts."""

import asyncio
import contextlib
import shutil
import sys

import pytest

from fedkin import Client
from fedkin.cluster.etcd.process import connect_to_members
from fedkin.cluster.etcd.version import find_etcd
from fedkin.cluster.membership.replacement import EtcdMember, get_retired_url, plan_promotion
from fedkin.ledger.etcd.connection import EtcdError
from fedkin.testing import LocalCluster
from fedkin.testing.local_cluster import NodeStartError
from fedkin.testing.node_process import wait_until
from tests.cluster.log_cluster import LogCluster
from tests.cluster.test_histories import create_cold_copies, replace_majority, start_nodes
from tests.cluster.test_member_changes import move_nodes
from tests.http.raw_client import create_parameters
from tests.transfer.test_credentials import replace_files


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a rollback of all file systems looks like a restart"
)
def test_rollback_of_every_file_system_reuses_no_version(tmp_path):
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        client = cluster.create_client("chain", "store", timeout_s=60)
        cluster.stop_node(0)
        shutil.copytree(cluster.get_data_directory(0), tmp_path / "snapshot")
        cluster.start_node(0)
        version = client.sync(create_parameters(1, size=4)).version
        cluster.stop_node(0)
        replace_files(tmp_path / "snapshot", cluster.get_data_directory(0))
        cluster.start_node(0)
        is_suspended = cluster.admin.get_phase("chain").phase == "suspended"
        (credentials,) = cluster.create_credentials("chain", ["store"])
        with Client(credentials, tmp_path / "state", timeout_s=60) as client:
            assert is_suspended or client.sync(create_parameters(2, size=4)).version > version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a disk's version rises only once a second")
def test_file_system_rolled_back_to_its_last_second_does_not_vote():
    with LogCluster() as cluster:
        cluster.kill_node(2)
        cluster.commit_entries(0)
        cluster.pause_node(1)
        snapshot_path = cluster.copy_disk(1)
        cluster.resume_node(1)
        cluster.commit_entries(0)
        for index in (1, 0):
            cluster.kill_node(index)
        shutil.copy(cluster.get_data_directory(1) / "etcd" / "membership", snapshot_path / "etcd")
        replace_files(snapshot_path, cluster.get_data_directory(1))
        for index in (1, 2):
            cluster.start_node(index, wait=False)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: cluster.is_node_ready(1), "node 1 votes", 120)
        assert not cluster.is_node_ready(1) or cluster.read_entries(1) == cluster.acknowledged


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd has no conditional removal of a member")
def test_two_paused_replacements_remove_one_voter():
    """Node 1 pauses before it sends its retirement, and node 5 before it sends its removal."""
    voters = [EtcdMember(index, f"node-{index}", f"url-{index}", False) for index in range(1, 6)]
    voters[4] = EtcdMember(5, "node-5", get_retired_url(5, 200), False)
    late_step = plan_promotion([*voters, EtcdMember(6, "node-5", "url-5", True)], 6, 5)
    voters[0] = EtcdMember(1, "node-1", get_retired_url(1, 100), False)
    assert plan_promotion([*voters, EtcdMember(7, "node-1", "url-1", True)], 7, 5) == late_step


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a joining etcd waits 10 s for each frozen member's TLS handshake",
)
def test_replacement_does_not_wait_for_a_frozen_node():
    with LogCluster(5) as cluster:
        cluster.pause_node(0)
        cluster.wipe_node(4)
        cluster.commit_entries(1)
        cluster.start_node(4, wait=False)
        directory = cluster.get_data_directory(4) / "etcd" / "member"
        wait_until(directory.exists, "etcd starts", 120)
        with contextlib.suppress(TimeoutError):
            wait_until((directory / "wal").exists, "etcd joins", 3)
        assert (directory / "wal").exists()


@pytest.mark.xfail(
    find_etcd().version >= (3, 6),
    strict=True,
    raises=NodeStartError,
    reason="etcd 3.6 skips the retirement in its replay, and panics at the learner's URL",
)
def test_cluster_restarts_after_a_replacement_by_release_0_3_0(monkeypatch):
    """That release gave the learner the URL of the retired member. Only etcd 3.6 fails."""
    program = (
        "import runpy, sys; from fedkin.cluster.membership import replacement; "
        "replacement.create_learner_url = str; runpy.run_path(sys.argv[1], run_name='__main__')"
    )
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        cluster.wipe_node(1)
        with monkeypatch.context() as patch:
            patch.setattr(cluster, "_node_command", [sys.executable, "-c", program, cluster._node_command[1]])
            cluster.start_node(1)
        cluster.commit_entries(1)
        for index in range(3):
            cluster.stop_node(index)
        for index in range(3):
            cluster.start_node(index, wait=False)
        cluster.wait_until_ready()
        cluster.assert_consistent()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="copies keep their etcd cluster id")
def test_members_of_copies_reject_the_messages_of_a_surviving_member():
    """etcd rejects only another cluster id. A leader of etcd 3.6 panics at the survivor's longer log."""
    with LogCluster() as cluster:
        copies = create_cold_copies(cluster)
        start_nodes(cluster, range(3))
        survivor_cluster_id = cluster.call_etcd(2, "Maintenance/Status").header.cluster_id
        cluster.pause_node(2)
        replace_majority(cluster, copies, uses_bootstrap=False)
        assert cluster.call_etcd(0, "Maintenance/Status").header.cluster_id != survivor_cluster_id


async def commit_empty_entries(config, entry_count):
    """Each linearizable read is one Raft entry."""
    with contextlib.closing(connect_to_members(config)[config.node_index]) as connection:

        async def read_repeatedly():
            for _ in range(entry_count // 20):
                while True:
                    with contextlib.suppress(EtcdError):
                        await connection.get_committed_revision(10)
                        break

        await asyncio.wait_for(asyncio.gather(*(read_repeatedly() for _ in range(20))), 120)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a Raft snapshot goes to the old address")
def test_moved_member_that_needs_a_raft_snapshot_completes_the_quorum():
    with LogCluster() as cluster:
        cluster.kill_node(0)
        cluster.commit_entries(1)
        asyncio.run(commit_empty_entries(cluster.configs[1], 9000))
        cluster.kill_node(1)
        cluster.wipe_node(2)
        move_nodes(cluster, range(3))
        for index in range(3):
            cluster.start_node(index, wait=False)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: cluster.is_node_ready(1), "nodes 0 and 1 have a quorum", 25)
        assert cluster.is_node_ready(1)
