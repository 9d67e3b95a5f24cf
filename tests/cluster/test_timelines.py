"""Disks of different timelines never mix, and a member with other positions is replaced."""

import asyncio
import contextlib
import shutil
import struct
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fedkin.cluster.config import load_config
from fedkin.cluster.etcd.member_state import Founder, StateFile, Timeline, write_bootstrap_marker
from fedkin.cluster.etcd.wal import read_log_end
from fedkin.cluster.membership.timeline import DiskReport, choose_timeline
from fedkin.cluster.replica_check import ReplicaCheck
from fedkin.ledger.etcd.connection import EtcdError
from fedkin.ledger.log.interface import LogTimeoutError, LogUnavailableError
from fedkin.testing.local_cluster import NodeStartError
from fedkin.testing.node_process import wait_until
from tests.cluster.log_cluster import LogCluster
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.transfer.commands import replace_files

BBOLT_PAGE_BYTES = 4096


def start_nodes(cluster, indexes):
    for index in indexes:
        cluster.start_node(index, wait=False)
    cluster.wait_until_ready(indexes)


def create_cold_copies(cluster):
    for index in range(cluster.node_count):
        cluster.kill_node(index)
    return [cluster.copy_disk(index) for index in range(cluster.node_count)]


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def replace_majority(cluster, copies, *, uses_bootstrap):
    """Start nodes 0 and 1 in a new timeline, and return its entries."""
    for index in (0, 1):
        if uses_bootstrap:
            cluster.wipe_node(index)
            write_bootstrap_marker(cluster.configs[index])
        else:
            cluster.restore_disk(index, copies[index])
    start_nodes(cluster, (0, 1))
    cluster.commit_entries(0)
    return cluster.read_entries(0)


@pytest.mark.parametrize("uses_bootstrap", [False, True])
def test_later_disk_is_refused_unchanged_by_a_new_timeline(uses_bootstrap):
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        copies = create_cold_copies(cluster)
        start_nodes(cluster, range(3))
        cluster.commit_entries(2, 30)
        cluster.kill_node(2)
        expected_files = read_files(cluster.get_data_directory(2))
        expected_entries = replace_majority(cluster, copies, uses_bootstrap=uses_bootstrap)

        cluster.start_node(2, wait=False)
        with pytest.raises(NodeStartError, match=r"(?s)exited.*belongs to an earlier timeline"):
            cluster.wait_until_ready([2], timeout_s=30)
        assert read_files(cluster.get_data_directory(2)) == expected_files
        cluster.wipe_node(2)
        cluster.start_node(2)
        assert [cluster.read_entries(index) for index in range(3)] == [expected_entries] * 3


@pytest.mark.parametrize("uses_bootstrap", [False, True])
def test_running_node_with_a_higher_term_overwrites_no_new_timeline(uses_bootstrap):
    with LogCluster() as cluster:
        copies = create_cold_copies(cluster)
        start_nodes(cluster, range(3))
        for _ in range(8):
            leader_index = cluster.get_leader_index()
            successor_id = cluster.get_member_id(1 if leader_index == 2 else 2)
            with contextlib.suppress(EtcdError):  # An election in between raises the term too.
                cluster.call_etcd(leader_index, "Maintenance/MoveLeader", id=successor_id)
        cluster.commit_entries(2, 100)
        cluster.pause_node(2)
        expected_entries = replace_majority(cluster, copies, uses_bootstrap=uses_bootstrap)

        cluster.resume_node(2)
        wait_until(lambda: not cluster.is_node_running(2), "the node of the earlier timeline stops", 30)
        for index in (0, 1):
            cluster.commit_entries(index)
        assert [cluster.read_entries(index)[: len(expected_entries)] for index in (0, 1)] == [
            expected_entries
        ] * 2


@pytest.mark.parametrize("is_copy", [False, True])
def test_disk_from_the_time_of_the_copies_joins_their_timeline_late(is_copy):
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        copies = create_cold_copies(cluster)
        replace_majority(cluster, copies, uses_bootstrap=False)
        if is_copy:
            cluster.restore_disk(2, copies[2])
        cluster.start_node(2)
        cluster.assert_consistent()


def roll_back_last_second(cluster, *, is_copy=False):
    """Stop all nodes. Only node 0 has the last entries: node 2 has missed them, and node 1 is rolled back."""
    cluster.kill_node(2)
    cluster.commit_entries(0)
    cluster.pause_node(1)
    snapshot_path = cluster.copy_disk(1)
    cluster.resume_node(1)
    cluster.commit_entries(0)
    for index in (1, 0):
        cluster.kill_node(index)
    shutil.copy(cluster.get_data_directory(1) / "etcd" / "membership", snapshot_path / "etcd")
    if is_copy:
        cluster.restore_disk(1, snapshot_path)
    else:
        replace_files(snapshot_path, cluster.get_data_directory(1))


def test_copy_with_the_current_disk_version_does_not_vote():
    """Node 2 lacks the last entries. So does the copy, which is from the last second of node 1."""
    with LogCluster() as cluster:
        roll_back_last_second(cluster, is_copy=True)
        for index in (1, 2):
            cluster.start_node(index, wait=False)
        wait_until(
            lambda: "waiting_for_peers" in cluster.get_log_tail(1) or cluster.is_node_ready(1),
            "node 1 has decided",
        )
        assert cluster.get_etcd_pid(1) is None
        cluster.start_node(0, wait=False)
        cluster.assert_consistent()


@pytest.mark.parametrize(
    "requires_all_entries",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it votes")),
    ],
)
def test_rollback_to_the_last_second_beside_a_failed_node_leaves_one_log(requires_all_entries):
    """That is f + 1 failures. The disks equal those of a cluster that must serve without node 0."""
    with LogCluster() as cluster:
        roll_back_last_second(cluster)
        start_nodes(cluster, (1, 2))
        entries = cluster.read_entries(1)
        assert entries and entries == cluster.read_entries(2)
        assert set(entries) <= set(cluster.acknowledged)
        assert not requires_all_entries or set(entries) == set(cluster.acknowledged)


def add_to_consistent_index(path, entry_count):
    """The key is in the root page that the newer of bbolt's two meta pages names."""
    data, key = bytearray(path.read_bytes()), b"consistent_index"
    metas = [struct.unpack_from("<Q24xQ", data, start + 32) for start in (0, BBOLT_PAGE_BYTES)]
    root_page, _ = max(metas, key=lambda meta: meta[1])
    offset = data.index(key, root_page * BBOLT_PAGE_BYTES) + len(key)
    data[offset : offset + 8] = (int.from_bytes(data[offset : offset + 8]) + entry_count).to_bytes(8)
    path.write_bytes(data)


def test_member_that_skips_entries_at_its_start_is_replaced():
    with LogCluster() as cluster:
        cluster.commit_entries(2)
        member_id = cluster.get_member_id(2)
        time.sleep(2)  # etcd commits its database once a second.
        cluster.kill_node(2)
        cluster.commit_entries(0, 100)
        add_to_consistent_index(cluster.get_data_directory(2) / "etcd" / "member" / "snap" / "db", 50)
        cluster.start_node(2)
        assert cluster.get_member_id(2) != member_id
        assert "etcd_member_corrupt" in cluster.get_log_path(2).read_text()
        cluster.assert_consistent()


def test_node_uses_no_member_of_another_cluster_at_the_address_of_a_peer():
    """Both clusters have the same CA, as after `cluster init --replaces` in release 0.3.0."""
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        for index in (0, 1):
            cluster.wipe_node(index)
            config_path = cluster.directory / f"node-{index}" / "node.toml"
            config_path.write_text(config_path.read_text().replace(cluster.configs[2].cluster_id, "other"))
            write_bootstrap_marker(load_config(config_path))
        start_nodes(cluster, (0, 1))
        with pytest.raises((LogUnavailableError, LogTimeoutError)):
            cluster.append_entry(2, "foreign", timeout_s=6)
        assert cluster.read_entries(0) == []


def create_report(index, node_count, timeline, *, is_restore):
    versions = [(1, 9 if is_restore else 0)] * node_count
    return DiskReport(index, "member" if is_restore else "bootstrap", timeline, "", versions, {})


@pytest.mark.parametrize("is_restore", [False, True])
@pytest.mark.parametrize("timeline_ids", ["abb", "baa", "abc", "aabbc", "ccbba", "bbbbaaaac"])
def test_nodes_that_proposed_at_once_agree_and_keep_their_members(timeline_ids, is_restore):
    node_count = len(timeline_ids)
    founders = {index: Founder(f"copy-{index}", (1, 9)) for index in range(node_count)}
    timelines = [
        Timeline(each, "parent", founders) if is_restore else Timeline(each) for each in timeline_ids
    ]
    for _ in range(2):
        for index in range(node_count):
            reports = {
                other: create_report(other, node_count, timeline, is_restore=is_restore)
                for other, timeline in enumerate(timelines)
            }
            decision = choose_timeline(reports.pop(index), reports, is_waiting_over=True)
            assert decision.action in ("keep", "wait")
            timelines[index] = decision.timeline or timelines[index]
    assert timelines == [timelines[0]] * node_count


def test_node_that_has_lost_the_proposal_joins_the_bootstrap():
    with contextlib.closing(LogCluster()) as cluster:
        for config, timeline_id in zip(cluster.configs, "abb", strict=True):
            state_file = StateFile(config)
            state_file.state.timeline = Timeline(timeline_id)
            asyncio.run(state_file.save())
        start_nodes(cluster, range(3))
        cluster.commit_entries(0)
        cluster.assert_consistent()
        assert [cluster.get_incarnation(index) for index in range(3)] == [1, 1, 1]


def test_late_copy_keeps_its_member_if_the_etcd_of_a_founder_cannot_start():
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        for index, copy_path in enumerate(create_cold_copies(cluster)):
            cluster.restore_disk(index, copy_path)
        shutil.rmtree(cluster.get_data_directory(1) / "etcd" / "member" / "wal")
        for index in (0, 1):
            cluster.start_node(index, wait=False)
        cluster.wait_for_log_event(1, "etcd_exited")
        cluster.start_node(2)
        cluster.assert_consistent()


@pytest.mark.parametrize("is_copy", [False, True])
def test_late_disk_and_one_founder_replace_the_disk_of_the_other_founder(is_copy):
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        copies = create_cold_copies(cluster)
        replace_majority(cluster, copies, uses_bootstrap=False)
        cluster.wipe_node(1)
        if is_copy:
            cluster.restore_disk(2, copies[2])
        start_nodes(cluster, (1, 2))
        cluster.assert_consistent()


def test_second_restore_of_a_majority_does_not_join_the_survivor_of_the_first():
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        copies = create_cold_copies(cluster)
        for index in range(3):
            cluster.restore_disk(index, copies[index])
        start_nodes(cluster, range(3))
        cluster.append_entry(2, "after the first restore", timeout_s=30)
        cluster.pause_node(2)
        for index in (0, 1):
            cluster.restore_disk(index, copies[index])
        cluster.resume_node(2)
        start_nodes(cluster, (0, 1))
        assert "after the first restore" not in cluster.read_entries(0)


def test_node_that_has_never_run_joins_a_timeline_of_copies():
    with contextlib.closing(LogCluster()) as cluster:
        start_nodes(cluster, (0, 1))
        cluster.commit_entries(0)
        replace_majority(cluster, create_cold_copies(cluster), uses_bootstrap=False)
        cluster.start_node(2)
        cluster.assert_consistent()


def test_proposals_are_merged_although_one_copy_is_a_founder_of_none():
    def create_timeline(timeline_id, indexes):
        return Timeline(timeline_id, "parent", {index: Founder(f"copy-{index}", (1, 9)) for index in indexes})

    first, second = create_timeline("a", (0, 2, 3)), create_timeline("b", (1, 2, 3))
    reports = {
        index: create_report(index, 5, timeline, is_restore=True)
        for index, timeline in enumerate([first, second, first, second])
    }
    reports[4] = DiskReport(4, "member", Timeline("parent"), "copy-4", [(1, 9)] * 5, {})
    assert choose_timeline(reports.pop(3), reports, is_waiting_over=True).timeline == first


def test_copy_can_still_found_a_timeline_after_it_has_met_two_nodes_without_a_quorum():
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        copies = create_cold_copies(cluster)
        cluster.restore_disk(2, copies[2])
        shutil.rmtree(cluster.get_data_directory(1) / "etcd" / "member" / "wal")
        for index in range(3):
            cluster.start_node(index, wait=False)
        wait_until(
            lambda: "is_copy" in cluster.get_log_path(2).read_text(), "node 2 waits or has decided", 60
        )
        for index in range(3):
            cluster.kill_node(index)
        cluster.restore_disk(0, cluster.copy_disk(0))
        start_nodes(cluster, range(3))
        cluster.assert_consistent()


def test_two_late_copies_complete_the_quorum_of_one_founder():
    with LogCluster(5) as cluster:
        cluster.commit_entries(0)
        for index, copy_path in enumerate(create_cold_copies(cluster)):
            cluster.restore_disk(index, copy_path)
        start_nodes(cluster, (0, 1, 2))
        cluster.commit_entries(0)
        for index in (1, 2):
            cluster.kill_node(index)
        start_nodes(cluster, (3, 4))
        cluster.commit_entries(3)
        start_nodes(cluster, (1, 2))
        for index in range(5):  # A read is not retried, and the leader may change when nodes return.
            cluster.commit_entries(index)
        cluster.assert_consistent()


@pytest.mark.parametrize("extra_entry_count", [2, 300])
def test_late_disk_with_extra_entries_acknowledges_nothing_and_is_replaced(extra_entry_count):
    """Node 2 has committed entries after the copies, but has not saved a later disk version."""
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        copies = create_cold_copies(cluster)
        start_nodes(cluster, range(3))
        cluster.commit_entries(2, extra_entry_count)
        del cluster.acknowledged[-extra_entry_count:]
        cluster.kill_node(2)
        shutil.copy(copies[2] / "etcd" / "membership", cluster.get_data_directory(2) / "etcd")
        replace_majority(cluster, copies, uses_bootstrap=False)
        cluster.kill_node(1)
        cluster.start_node(2, wait=False)
        cluster.wait_for_log_event(2, "_resumed")
        deadline = time.monotonic() + 8
        while time.monotonic() < deadline:
            with pytest.raises((LogUnavailableError, LogTimeoutError)):
                cluster.append_entry(0, "only on node 0")
            time.sleep(0.2)
        cluster.start_node(1, wait=False)
        cluster.assert_consistent()


def test_end_of_the_write_ahead_log_is_that_of_the_member():
    with LogCluster() as cluster:
        cluster.commit_entries(0, 20, size_bytes=1001)
        leader_index = cluster.get_leader_index()
        for index in {0, 1, 2} - {leader_index}:
            cluster.kill_node(index)
        status = cluster.call_etcd(leader_index, "Maintenance/Status")
        cluster.kill_node(leader_index)
        directory = cluster.get_data_directory(leader_index) / "etcd" / "member"
        (term, last_index), commit_index = read_log_end(directory)
        assert 1 < term <= status.raft_term
        assert 20 < commit_index <= status.raft_index <= last_index
        shutil.rmtree(directory / "wal")
        assert read_log_end(directory) is None


def test_members_of_copies_reject_the_messages_of_a_surviving_member():
    """etcd rejects only another cluster id. A leader of etcd 3.6 panics at the survivor's longer log."""
    with LogCluster() as cluster:
        copies = create_cold_copies(cluster)
        start_nodes(cluster, range(3))
        survivor_cluster_id = cluster.call_etcd(2, "Maintenance/Status").header.cluster_id
        cluster.pause_node(2)
        replace_majority(cluster, copies, uses_bootstrap=False)
        assert cluster.call_etcd(0, "Maintenance/Status").header.cluster_id != survivor_cluster_id


def test_empty_disk_that_has_adopted_a_losing_proposal_joins_the_winning_one():
    founders = {index: Founder(f"copy-{index}", (1, 9)) for index in (0, 1)}
    losing, winning = (Timeline(each, "parent", founders) for each in "ba")
    own = DiskReport(2, "replace", losing, "", [(1, 9), (1, 9), (0, 0)], {})
    peers = {index: create_report(index, 3, winning, is_restore=True) for index in (0, 1)}
    assert choose_timeline(own, peers, is_waiting_over=True) == ("replace", winning)


async def test_ledger_is_not_compared_with_those_of_another_timeline(tmp_path):
    """A survivor would take the shorter logs of the copies for damage to its own ledger."""
    peers, replica = Mock(), Mock()
    replica.state.cluster.position = 5
    check = ReplicaCheck(peers, replica, tmp_path / "ledger.sqlite")
    check.get_timeline_id, check._ledger = lambda: "copies", AsyncMock(is_restoring=False)
    _, handle_request = peers.register.call_args.args
    for timeline_id, has_digest in [("copies", True), ("parent", False)]:
        reply, _ = await handle_request(SimpleNamespace(position=9, timeline_id=timeline_id), ())
        assert (reply.digest is not None) == has_digest


def elect_leader_with_conflicting_log(cluster):
    """Nodes 0 and 1 commit on older copies within the same timeline, as under 0.3.0. Then node 2 leads."""
    for config in cluster.configs:
        state_file = StateFile(config)
        state_file.state.timeline = Timeline("")
        asyncio.run(state_file.save())
    start_nodes(cluster, range(3))
    copies = create_cold_copies(cluster)
    for _ in range(4):  # Node 2 commits in a term that the first leader of the copies does not reach.
        start_nodes(cluster, range(3))
        cluster.commit_entries(2, 10)
        for index in range(3):
            cluster.kill_node(index)
    cluster.acknowledged.clear()
    for index in (0, 1):
        shutil.copy(cluster.get_data_directory(index) / "etcd" / "membership", copies[index] / "etcd")
        replace_files(copies[index], cluster.get_data_directory(index))
    start_nodes(cluster, (0, 1))
    cluster.commit_entries(0, 200)
    cluster.kill_node(1)
    directory = cluster.get_data_directory(2) / "etcd" / "member"
    last_entry = read_log_end(directory).last_entry
    cluster.start_node(2, wait=False)
    wait_until(lambda: read_log_end(directory).last_entry > last_entry, "node 2 is the leader", 60)
    cluster.start_node(1, wait=False)


@mark_known_issue("both logs have acknowledged entries, so no node serves until the operator stops one")
def test_member_whose_committed_entries_conflict_with_the_leader_is_replaced():
    """Only the last check is expected to fail."""
    with contextlib.closing(LogCluster()) as cluster:
        elect_leader_with_conflicting_log(cluster)
        has_served = False
        with contextlib.suppress(NodeStartError):  # No follower accepts the log of node 2.
            cluster.wait_until_ready([1], timeout_s=5)
            has_served = True
        cluster.kill_node(2)
        cluster.wait_until_ready([0, 1])
        cluster.commit_entries(0)

        cluster.start_node(2, wait=False)
        cluster.wait_until_ready([2], timeout_s=60)
        assert "its committed entries conflict" in cluster.get_log_path(2).read_text()
        cluster.assert_consistent()
        check_behavior(has_served, "no node has served beside the later disk")
