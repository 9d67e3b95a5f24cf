"""Nodes that return with an intact, old, empty or corrupt disk, on real processes and real etcd."""

import os
import shutil
import signal

import pytest

from fedkin.cluster.etcd.member_state import lock_data_directory, write_bootstrap_marker
from fedkin.cluster.provision import ClusterDirectory
from fedkin.protocol.errors import ConfigurationError
from fedkin.testing.local_cluster import NodeStartError
from fedkin.testing.node_process import wait_until
from tests.cluster.log_cluster import LogCluster


def test_intact_disks_keep_their_members_through_a_full_restart():
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        member_ids = [cluster.get_member_id(index) for index in range(3)]
        for index in range(3):
            cluster.kill_node(index)
        for index in range(2):
            cluster.start_node(index, wait=False)
        cluster.wait_until_ready()
        cluster.commit_entries(1)
        cluster.start_node(2)
        cluster.assert_consistent()
        assert [cluster.get_member_id(index) for index in range(3)] == member_ids
        assert [cluster.get_incarnation(index) for index in range(3)] == [1, 1, 1]


def test_a_wiped_minority_rejoins_at_once_and_can_then_outlive_the_others():
    with LogCluster(5, tls=True) as cluster:
        cluster.commit_entries(0)
        leader = cluster.get_leader_index()
        order = [(leader + offset) % 5 for offset in range(5)]
        for wiped in (order[:2], order[2:4]):
            for index in wiped:
                cluster.wipe_node(index)
            cluster.commit_entries(order[4])
            for index in wiped:
                cluster.start_node(index, wait=False)
            cluster.assert_consistent()
        assert [cluster.get_incarnation(index) > 1 for index in order] == [True] * 4 + [False]


def test_a_wiped_node_rejoins_while_another_stays_down():
    with LogCluster(5) as cluster:
        cluster.commit_entries(0)
        cluster.kill_node(3)
        cluster.wipe_node(4)
        cluster.get_data_directory(4).rmdir()
        cluster.start_node(4)
        cluster.kill_node(2)
        cluster.commit_entries(4)
        assert cluster.read_entries(4)[:5] == cluster.acknowledged[:5]


def test_a_learner_of_a_dead_node_does_not_block_a_replacement():
    with LogCluster(5) as cluster:
        cluster.commit_entries(0)
        member_id = cluster.get_member_id(3)
        cluster.wipe_node(3)
        cluster.wipe_node(4)
        cluster.commit_entries(0)
        # The state that node 3 leaves when it dies between the removal of its voter and its promotion.
        cluster.call_etcd(0, "Cluster/MemberRemove", id=member_id)
        peer_url = cluster.configs[0].get_etcd_peer_url(3)
        cluster.call_etcd(0, "Cluster/MemberAdd", peer_urls=[peer_url], is_learner=True)
        cluster.start_node(4)
        assert len(cluster.call_etcd(0, "Cluster/MemberList").members) == 5
        cluster.start_node(3)
        cluster.assert_consistent()


def test_an_old_disk_does_not_vote_even_when_its_vote_would_restore_the_quorum():
    """Node 2 lacks the last entries. With node 1's old disk it would form a quorum that has lost them."""
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        cluster.kill_node(1)
        old_disk = cluster.copy_disk(1)
        cluster.start_node(1)
        cluster.kill_node(2)
        cluster.commit_entries(0)
        cluster.kill_node(0)
        cluster.restore_disk(1, old_disk)
        cluster.start_node(1, wait=False)
        cluster.start_node(2, wait=False)
        cluster.wait_for_log_event(1, "rejoining_cluster")
        assert cluster.get_etcd_pid(1) is None
        cluster.start_node(0, wait=False)
        cluster.assert_consistent()
        assert cluster.get_incarnation(1) > 1


def test_a_copy_taken_from_a_running_node_is_detected():
    with LogCluster() as cluster:
        cluster.pause_node(1)
        old_disk = cluster.copy_disk(1)
        cluster.resume_node(1)
        state_path = cluster.get_data_directory(1) / "etcd" / "membership"
        states = set()
        wait_until(lambda: states.add(state_path.read_bytes()) or len(states) > 3, "the version advances")
        cluster.commit_entries(1)
        cluster.restore_disk(1, old_disk)
        cluster.start_node(1)
        assert "old_disk_detected" in cluster.get_log_path(1).read_text()
        cluster.assert_consistent()


def test_a_bootstrap_marker_written_by_mistake_does_not_found_a_second_cluster():
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        cluster.wipe_node(1)
        write_bootstrap_marker(cluster.configs[1])
        cluster.start_node(1)
        cluster.assert_consistent()
        assert cluster.get_incarnation(1) > 1


def test_empty_disks_never_found_a_cluster():
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        for index in (1, 2):
            cluster.wipe_node(index)
        for index in (1, 2):
            cluster.start_node(index, wait=False)
        for index in (1, 2):
            cluster.wait_for_log_event(index, "rejoining_cluster")
        with pytest.raises(NodeStartError, match="not ready"):
            cluster.wait_until_ready([1], timeout_s=2)
        assert [cluster.get_etcd_pid(index) for index in (1, 2)] == [None, None]


def test_a_single_node_refuses_a_second_process_and_an_empty_disk():
    with LogCluster(1) as cluster:
        cluster.commit_entries(0)
        with pytest.raises(ConfigurationError, match="in use by another node"):
            lock_data_directory(cluster.configs[0])
        cluster.kill_node(0)
        cluster.start_node(0)
        assert cluster.read_entries(0) == cluster.acknowledged
        cluster.wipe_node(0)
        with pytest.raises(NodeStartError, match="holds no log"):
            cluster.start_node(0)


def test_a_crashed_etcd_is_restarted_and_corrupt_data_is_replaced():
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        member_id = cluster.get_member_id(1)
        for start_count in range(2, 6):
            os.kill(cluster.get_etcd_pid(1), signal.SIGKILL)
            cluster.wait_for_log_event(1, "etcd_member_voting", start_count)
        assert cluster.get_member_id(1) == member_id

        cluster.kill_node(1)
        with next((cluster.get_data_directory(1) / "etcd" / "member" / "wal").glob("*.wal")).open(
            "r+b"
        ) as file:
            file.seek(100)
            file.write(b"\xff" * 16)
        cluster.start_node(1)
        assert cluster.get_member_id(1) != member_id

        shutil.rmtree(cluster.get_data_directory(2) / "etcd" / "member")
        os.kill(cluster.get_etcd_pid(2), signal.SIGKILL)
        cluster.wait_for_log_event(2, "etcd_member_voting", 2)
        cluster.assert_consistent()
        assert [cluster.get_incarnation(index) for index in range(3)] == [1, 1, 1]


def test_a_node_moves_to_a_new_address_and_certificates_are_renewed():
    with LogCluster(tls=True) as cluster:
        cluster.commit_entries(0)
        cluster.stop_node(2)
        files = ClusterDirectory(cluster.directory)
        files.move_node(2, cluster._reserve_member())
        files.renew_certificates()
        cluster.configs = files.load_configs()
        cluster.endpoints[2] = cluster.configs[2].get_endpoint(2)
        cluster.start_node(2)
        for index in range(2):
            cluster.stop_node(index)
            cluster.commit_entries(2)
            cluster.start_node(index)
        cluster.assert_consistent()
