"""Moves and replacements never cost the cluster a member that it needs."""

import asyncio
import json
import shutil
import socket
import ssl
import subprocess
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest

from fedkin.cluster.etcd.member_state import write_bootstrap_marker
from fedkin.cluster.etcd.process import connect_to_members
from fedkin.cluster.etcd.version import find_etcd
from fedkin.cluster.membership.replacement import EtcdMember, get_retired_url, plan_addition, plan_promotion
from fedkin.cluster.network.tls import create_client_context
from fedkin.cluster.provision import ClusterDirectory
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from fedkin.testing.node_process import wait_until
from tests.cluster.log_cluster import LogCluster
from tests.cluster.test_timelines import start_nodes


def move_nodes(cluster, indexes):
    files = ClusterDirectory(cluster.directory)
    for index in indexes:
        files.move_node(index, cluster._reserve_member())
    cluster.configs = files.load_configs()
    cluster.endpoints = [config.get_endpoint(config.node_index) for config in cluster.configs]


def write_abandoned_state(cluster, index):
    """Write what release 0.3.0 has stored after two starts at a new address."""
    path = cluster.get_data_directory(index) / "etcd" / "membership"
    fields = json.loads(path.read_bytes().partition(b" ")[2])
    fields = {name: value for name, value in fields.items() if name not in ("history", "may_resume_member")}
    if index:
        fields |= {"phase": "replace", "incarnation": 0}
    body = json.dumps(fields | {"format_version": 2, "protocol_version": 3}).encode()
    path.write_bytes(b"%08x %s" % (zlib.crc32(body), body))


@pytest.mark.parametrize(("node_count", "moved_count"), [(3, 2), (3, 3), (5, 5)])
def test_any_number_of_nodes_moves_at_once(node_count, moved_count):
    with LogCluster(node_count) as cluster:
        cluster.commit_entries(0)
        member_ids = [cluster.get_member_id(index) for index in range(node_count)]
        for index in range(node_count):
            cluster.kill_node(index)
        move_nodes(cluster, range(moved_count))
        start_nodes(cluster, range(node_count))
        cluster.commit_entries(0)
        cluster.assert_consistent()
        assert [cluster.get_member_id(index) for index in range(node_count)] == member_ids


def test_node_moves_beside_a_lost_disk():
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        for index in range(3):
            cluster.kill_node(index)
        cluster.wipe_node(0)
        move_nodes(cluster, [1])
        start_nodes(cluster, range(3))
        cluster.assert_consistent()


def test_late_moved_node_forms_a_quorum_with_one_that_has_restarted_since_its_move():
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        for index in range(3):
            cluster.kill_node(index)
        move_nodes(cluster, range(3))
        start_nodes(cluster, [0, 2])
        cluster.commit_entries(0)
        cluster.wipe_node(0)
        cluster.stop_node(2)
        start_nodes(cluster, range(3))
        cluster.assert_consistent()


@pytest.mark.parametrize("moved_indexes", [[2], [0, 1, 2]])
def test_moved_node_that_has_missed_a_replacement_forms_a_quorum_with_the_new_member(moved_indexes):
    with LogCluster(5) as cluster:
        cluster.commit_entries(0)
        cluster.stop_node(2)
        for index in (0, 1):
            cluster.wipe_node(index)
            cluster.start_node(index)
        cluster.commit_entries(0)
        for index in range(5):
            cluster.kill_node(index)
        for index in (3, 4):
            cluster.wipe_node(index)
        move_nodes(cluster, moved_indexes)
        start_nodes(cluster, range(5))
        cluster.assert_consistent()


def test_members_that_release_0_3_0_abandoned_without_a_quorum_are_resumed():
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        for index in range(3):
            cluster.kill_node(index)
            write_abandoned_state(cluster, index)
        move_nodes(cluster, (1, 2))
        start_nodes(cluster, range(3))
        cluster.commit_entries(1)
        cluster.assert_consistent()
        assert all(cluster.get_incarnation(index) > 0 for index in range(3))


@pytest.mark.parametrize(
    ("has_old_disk", "is_successor_running"), [(True, True), (True, False), (False, True)]
)
def test_old_machine_of_a_moved_node_changes_nothing(has_old_disk, is_successor_running):
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        cluster.kill_node(2)
        old_directory = cluster.directory / "old-machine"
        shutil.copytree(cluster.directory / "node-2", old_directory, ignore=shutil.ignore_patterns("data"))
        cluster.get_data_directory(2).rename(old_directory / ("data" if has_old_disk else "lost"))
        move_nodes(cluster, [2])
        cluster.start_node(2)
        for index in (0, 1):
            cluster.stop_node(index)
            cluster.start_node(index)
        expected = cluster.get_member_id(2), cluster.get_incarnation(2)
        if not is_successor_running:
            cluster.stop_node(2)

        command = [
            sys.executable,
            str(Path(__file__).with_name("log_node.py")),
            str(old_directory / "node.toml"),
        ]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert "another machine has taken over node 2" in result.stderr
        if not is_successor_running:
            cluster.start_node(2)
        assert (cluster.get_member_id(2), cluster.get_incarnation(2)) == expected
        cluster.assert_consistent()


def test_cluster_restarts_after_a_replacement_whose_learner_had_a_url_of_its_own():
    """Only etcd 3.6 fails at the restart, so the test also checks the cause."""
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        cluster.wipe_node(1)
        cluster.start_node(1)
        (addition,) = (
            line for line in cluster.get_log_path(1).read_text().splitlines() if "MemberAdd" in line
        )
        assert cluster.configs[1].get_etcd_peer_url(1) not in addition
        cluster.commit_entries(1)
        for index in range(3):
            cluster.stop_node(index)
        start_nodes(cluster, range(3))
        cluster.assert_consistent()


def start_with_hanging_etcd(cluster, index, monkeypatch, tmp_path):
    """Start a node on an empty disk, and return once it has added its learner."""
    failing_etcd = tmp_path / "etcd"
    failing_etcd.write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec {find_etcd().path} "$1"\nsleep 600\n')
    failing_etcd.chmod(0o700)
    with monkeypatch.context() as patch:
        patch.setenv("FEDKIN_ETCD", str(failing_etcd))
        cluster.start_node(index, wait=False)
    wait_until(
        lambda: len(cluster.call_etcd(0, "Cluster/MemberList").members) == cluster.node_count + 1,
        "the learner is added",
    )


def test_disk_that_returns_after_a_start_on_an_empty_directory_gets_a_new_member(monkeypatch, tmp_path):
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        member_id = cluster.get_member_id(1)
        cluster.stop_node(1)
        volume = cluster.get_data_directory(1).rename(cluster.directory / "volume")
        start_with_hanging_etcd(cluster, 1, monkeypatch, tmp_path)
        cluster.wipe_node(1)
        volume.replace(cluster.get_data_directory(1))
        cluster.start_node(1)
        assert cluster.get_member_id(1) != member_id
        cluster.assert_consistent()


def test_running_member_that_release_0_3_0_left_retired_gets_its_url_back():
    with LogCluster() as cluster:
        member_id = cluster.get_member_id(1)
        cluster.stop_node(1)
        cluster.commit_entries(0)
        cluster.call_etcd(0, "Cluster/MemberUpdate", id=member_id, peer_urls=[get_retired_url(member_id)])
        peer_url = cluster.configs[0].get_etcd_peer_url(1)
        cluster.call_etcd(0, "Cluster/MemberAdd", peer_urls=[peer_url], is_learner=True)
        cluster.start_node(1)
        cluster.assert_consistent()


def test_late_removal_of_a_paused_node_names_the_member_that_its_successor_removes():
    voters = [EtcdMember(index, f"node-{index}", f"url-{index}", False) for index in range(1, 6)]
    voters[4] = EtcdMember(5, "node-5", "unix://retired-5:100", False)
    late_step = plan_promotion([*voters, EtcdMember(6, "node-5", "url-5", True)], 6, 5)
    voters[0] = EtcdMember(1, "node-1", "unix://retired-1:200", False)
    assert plan_promotion([*voters, EtcdMember(7, "node-1", "url-1", True)], 7, 5) == late_step


def test_eviction_of_a_learner_first_removes_the_voter_that_its_url_names(monkeypatch, tmp_path):
    """The learner's node may have paused before that removal. Another voter has an earlier retirement."""
    with LogCluster(5) as cluster:
        member_ids = list(map(cluster.get_member_id, range(5)))
        cluster.wipe_node(4)
        cluster.commit_entries(0)
        start_with_hanging_etcd(cluster, 4, monkeypatch, tmp_path)
        cluster.kill_node(4)
        cluster.wipe_node(3)
        cluster.commit_entries(0)

        def try_retirement():
            with suppress(EtcdError):
                peer_urls = [get_retired_url(member_ids[3], 1)]
                return bool(
                    cluster.call_etcd(0, "Cluster/MemberUpdate", id=member_ids[3], peer_urls=peer_urls)
                )

        wait_until(try_retirement, "the member of node 3 is retired")
        cluster.start_node(3)
        remaining_ids = {each.id for each in cluster.call_etcd(3, "Cluster/MemberList").members}
        assert member_ids[4] not in remaining_ids
        assert len(remaining_ids) == 5
        cluster.start_node(4)
        cluster.assert_consistent()


def test_ready_node_rejoins_after_a_late_eviction_of_its_member():
    with LogCluster() as cluster:
        member_id = cluster.get_member_id(2)
        cluster.commit_entries(0)

        def remove_member_and_check_successor():
            with suppress(EtcdError):
                cluster.call_etcd(0, "Cluster/MemberRemove", id=member_id)
            with suppress(EtcdError):
                members = cluster.call_etcd(0, "Cluster/MemberList").members
                return sum(each.id != member_id and not each.is_learner for each in members) == 3

        wait_until(remove_member_and_check_successor, "node 2 has a new voter", 120)
        cluster.assert_consistent()


def test_etcd_of_a_replacement_cluster_rejects_the_certificates_of_the_replaced_one(tmp_path):
    with closing(LogCluster(tls=True)) as old_cluster:
        files = ClusterDirectory(tmp_path)
        files.create(
            [old_cluster._reserve_member() for _ in range(3)],
            tls=True,
            node_settings={"replaces_cluster": True},
            authority=ClusterDirectory(old_cluster.directory).load_authority(),
        )
        files.renew_certificates()
        for config in files.load_configs():
            write_bootstrap_marker(config)

        async def read_revision(config, member):
            context = create_client_context(config, alpn_protocols=["h2"])
            with closing(EtcdConnection(member.host, member.etcd_client_port, context)) as connection:
                return await connection.get_committed_revision(10)

        with LogCluster(directory=tmp_path, tls=True) as cluster:
            assert asyncio.run(read_revision(cluster.configs[1], cluster.configs[0].member)) == 1
            with pytest.raises(EtcdError):
                asyncio.run(read_revision(old_cluster.configs[1], cluster.configs[0].member))


def test_node_whose_etcd_fails_holds_no_learner_between_its_attempts(monkeypatch, tmp_path):
    """The learner is the lock that other replacements wait for."""
    with LogCluster() as cluster:
        cluster.wipe_node(1)
        cluster.commit_entries(0)
        failing_etcd = tmp_path / "etcd"
        failing_etcd.write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec {find_etcd().path} "$1"\nexit 1\n')
        failing_etcd.chmod(0o700)
        monkeypatch.setenv("FEDKIN_ETCD", str(failing_etcd))
        cluster.start_node(1, wait=False)
        cluster.wait_for_log_event(1, "etcd_cannot_run")
        log = cluster.get_log_path(1).read_text()
        assert "MemberRemove" in log[log.index("MemberAdd") : log.index("etcd_cannot_run")]


def exchange_addresses(cluster, first_index, second_index):
    files = ClusterDirectory(cluster.directory)
    first, second = (cluster.configs[index].member for index in (first_index, second_index))
    move_nodes(cluster, [first_index])
    files.move_node(second_index, first)
    files.move_node(first_index, second)
    move_nodes(cluster, [])


@pytest.mark.parametrize("has_lost_disk", [False, True])
def test_two_nodes_exchange_their_addresses(has_lost_disk):
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        member_id = cluster.get_member_id(1)
        for index in range(3):
            cluster.kill_node(index)
        if has_lost_disk:
            cluster.wipe_node(0)
        exchange_addresses(cluster, 0, 1)
        start_nodes(cluster, range(3))
        cluster.commit_entries(0)
        for index in range(3):
            cluster.kill_node(index)
        start_nodes(cluster, range(3))
        cluster.assert_consistent()
        assert cluster.get_member_id(1) == member_id


def test_node_does_not_retire_the_member_of_another_node_that_had_its_address():
    members = [EtcdMember(1, "node-0", get_retired_url(1), False), EtcdMember(2, "node-1", "url", False)]
    assert plan_addition(members, "node-0", "url").action == "wait"


def test_moved_node_that_is_bootstrapped_by_mistake_rejoins():
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        cluster.wipe_node(2)
        move_nodes(cluster, [2])
        write_bootstrap_marker(cluster.configs[2])
        cluster.start_node(2)
        assert cluster.read_entries(2) == cluster.acknowledged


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


async def commit_empty_entries(config, entry_count):
    """Each linearizable read is one Raft entry."""
    with closing(connect_to_members(config)[config.node_index]) as connection:

        async def read_repeatedly():
            for _ in range(entry_count // 20):
                while True:
                    with suppress(EtcdError):
                        await connection.get_committed_revision(10)
                        break

        await asyncio.wait_for(asyncio.gather(*(read_repeatedly() for _ in range(20))), 120)


@pytest.mark.parametrize("moved_indexes", [(0, 1, 2), (0,)])
def test_moved_member_that_needs_a_raft_snapshot_completes_the_quorum(moved_indexes):
    with LogCluster() as cluster:
        cluster.kill_node(0)
        cluster.commit_entries(1)
        asyncio.run(commit_empty_entries(cluster.configs[1], 9000))
        cluster.kill_node(1)
        cluster.wipe_node(2)
        move_nodes(cluster, moved_indexes)
        start_nodes(cluster, range(3))
        cluster.assert_consistent()


def test_lagging_node_keeps_its_member_at_the_previous_address_of_another_node():
    """The leader's heartbeats for node 1 have a commit index beyond the log of node 0."""
    with LogCluster(5) as cluster:
        member_ids = list(map(cluster.get_member_id, (0, 1)))
        for index in (0, 1):
            cluster.stop_node(index)
            cluster.commit_entries(2, 20)
        exchange_addresses(cluster, 0, 1)
        cluster.start_node(0, wait=False)
        log_path = cluster.get_log_path(0)
        wait_until(
            lambda: "tocommit" in (log := log_path.read_text()) or log.count("etcd_member_voting") > 1,
            "the member of node 0 votes or panics",
        )
        assert "tocommit" not in log_path.read_text()
        cluster.start_node(1)
        for index in (2, 3, 4):
            cluster.stop_node(index)
            cluster.start_node(index)
        cluster.assert_consistent()
        assert list(map(cluster.get_member_id, (0, 1))) == member_ids


def test_replacement_does_not_wait_for_a_frozen_node():
    """The member of node 0 freezes after each TLS handshake, from where etcd waits without a timeout."""
    with LogCluster(5) as cluster, ExitStack() as sockets, ThreadPoolExecutor(1) as executor:
        cluster.kill_node(0)
        cluster.wipe_node(4)
        cluster.commit_entries(1)
        member, files = cluster.configs[0].member, cluster.configs[0].certificate_files
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(files.certificate_file, files.key_file)
        server = sockets.enter_context(socket.create_server((member.host, member.etcd_peer_port)))

        def accept_connections():
            while True:
                connection, _ = server.accept()
                connection.settimeout(1)
                with suppress(OSError):
                    sockets.enter_context(context.wrap_socket(connection, server_side=True))

        executor.submit(accept_connections)
        try:
            cluster.start_node(4)
        finally:
            server.shutdown(socket.SHUT_RDWR)
        assert cluster.read_entries(4) == cluster.acknowledged


def test_node_on_a_full_disk_holds_no_learner_between_its_attempts(monkeypatch):
    program = (
        "import errno, os, runpy, sys; from unittest.mock import Mock; "
        "os.posix_fallocate = Mock(side_effect=OSError(errno.ENOSPC, 'disk is full')); "
        "runpy.run_path(sys.argv[1], run_name='__main__')"
    )
    with LogCluster() as cluster:
        cluster.wipe_node(1)
        cluster.commit_entries(0)
        monkeypatch.setattr(
            cluster, "_node_command", [sys.executable, "-c", program, cluster._node_command[1]]
        )
        cluster.start_node(1, wait=False)
        cluster.wait_for_log_event(1, "disk is full")
        log = cluster.get_log_path(1).read_text()
        assert "MemberRemove" in log[log.index("MemberAdd") : log.index("disk is full")]
        assert "etcd_cannot_run" in log
