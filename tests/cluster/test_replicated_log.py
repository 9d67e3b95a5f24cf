"""The log on real etcd members that are frozen, full, stopped or corrupt."""

import asyncio
import itertools
import os
import signal
import ssl

import psutil
import pytest

from fedkin.cluster.etcd.process import connect_to_members
from fedkin.cluster.network.tls import create_authority, issue_certificate
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from fedkin.ledger.log.interface import MAX_ENTRY_BYTES, LogTimeoutError, LogTrimmedError, LogUnavailableError
from fedkin.testing.node_process import wait_until
from tests.cluster.log_cluster import LogCluster


def try_append(cluster: LogCluster, index: int, entry: str) -> type[Exception] | None:
    try:
        cluster.append_entry(index, entry, timeout_s=1)
    except (LogTimeoutError, LogUnavailableError) as error:
        return type(error)
    return None


@pytest.mark.parametrize("node_count", [1, 3])
def test_trimming_keeps_later_entries_and_reports_earlier_ones(node_count):
    with LogCluster(node_count) as cluster:
        assert cluster.read_entries(0) == []
        cluster.commit_entries(0, 3)
        position = cluster.send_request(0, "/trim", b"")
        assert cluster.send_request(0, "/trim", b"") == position
        cluster.commit_entries(0, 3, size_bytes=MAX_ENTRY_BYTES)
        assert set(cluster.acknowledged[3:]) <= set(cluster.read_entries(node_count - 1, position))
        with pytest.raises(LogTrimmedError):
            cluster.read_entries(0)


def test_a_node_uses_another_member_while_its_own_is_frozen():
    with LogCluster() as cluster:
        leader = cluster.get_leader_index()
        etcd_pid = cluster.get_etcd_pid(leader)
        os.kill(etcd_pid, signal.SIGSTOP)
        cluster.commit_entries((leader + 1) % 3)
        # Nothing but the watch notices the freeze here: this request needs no append and no read barrier.
        assert len(cluster.send_request(leader, "/entries?after_position=0&last_position=5")) >= 5
        cluster.commit_entries(leader)
        wait_until(lambda: not cluster.is_node_ready(leader), "the node reports that it does not vote")
        os.kill(etcd_pid, signal.SIGCONT)
        local_port = f":{cluster.configs[leader].member.etcd_client_port}"
        wait_until(lambda: local_port in cluster.get_log_tail(leader), "the local member is selected again")
        cluster.assert_consistent()


def test_entries_refused_without_a_quorum_are_never_applied():
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        cluster.pause_node(1)
        cluster.pause_node(2)
        errors = {f"attempt-{number}": try_append(cluster, 0, f"attempt-{number}") for number in range(5)}
        with pytest.raises(LogUnavailableError):
            cluster.read_entries(0)
        cluster.resume_node(1)
        cluster.resume_node(2)
        cluster.commit_entries(0)
        cluster.assert_consistent()
        # Only the first attempt can precede the detection of the failure.
        assert list(errors.values())[1:] == [LogUnavailableError] * 4
        assert all(errors[entry] is LogTimeoutError for entry in cluster.read_entries(0) if entry in errors)


def test_a_slow_or_stopping_leader_hands_over_and_etcd_dies_with_a_killed_node():
    with LogCluster() as cluster:
        leader = cluster.get_leader_index()
        cluster.send_request(leader, "/delay-syncs", b"")
        wait_until(lambda: cluster.get_leader_index() != leader, "another member leads")
        leader = cluster.get_leader_index()
        cluster.stop_node(leader)
        assert "etcd_leadership_transferred" in cluster.get_log_tail(leader)
        index = (leader + 1) % 3
        cluster.commit_entries(index)
        etcd = psutil.Process(cluster.get_etcd_pid(index))
        os.kill(cluster.get_node_pid(index), signal.SIGKILL)
        wait_until(lambda: not etcd.is_running() or etcd.status() == psutil.STATUS_ZOMBIE, "etcd exits")


def test_a_full_etcd_recovers_and_shrinks_after_a_trim():
    quota_bytes = 8 * 2**20
    with LogCluster(node_settings={"etcd_quota_bytes": quota_bytes}) as cluster:

        def fill_database() -> bool:
            try_append(cluster, 0, "x" * 2**17)
            return any("NOSPACE" in error for error in cluster.call_etcd(0, "Maintenance/Status").errors)

        wait_until(fill_database, "etcd raises its alarm")
        cluster.send_request(0, "/trim", b"")
        cluster.commit_entries(0)
        wait_until(
            lambda: all(
                cluster.call_etcd(i, "Maintenance/Status").db_size < quota_bytes / 2 for i in range(3)
            ),
            "all members are defragmented",
        )


def test_an_entry_that_is_corrupt_on_one_member_is_read_from_another():
    with LogCluster() as cluster:
        cluster.commit_entries(0, size_bytes=200)
        path = cluster.get_data_directory(1) / "etcd" / "member" / "snap" / "db"
        # Until its database is committed, etcd would restore the entries from its write-ahead log.
        cluster.call_etcd(1, "KV/Range", key=b"absent")
        cluster.call_etcd(1, "Maintenance/Defragment")
        assert cluster.acknowledged[-1].encode() in path.read_bytes()
        cluster.kill_node(1)
        path.write_bytes(path.read_bytes().replace(b"entry-", b"Entry-"))
        cluster.start_node(1)
        wait_until(
            lambda: (
                cluster.assert_consistent() or "etcd_member_corrupt" in cluster.get_log_path(1).read_text()
            ),
            "node 1 reads from its own member",
        )


@pytest.mark.parametrize("tls", [False, True])
async def test_etcd_accepts_only_certificates_of_the_cluster(tmp_path, tls):
    """etcd serves its API on the peer port too. Without `tls`, any local user could connect to either."""
    foreign = issue_certificate(create_authority("other"), 0, ["127.0.0.1"])
    (tmp_path / "foreign.pem").write_text(foreign.certificate + foreign.key)
    with LogCluster(tls=tls) as cluster:
        member = cluster.configs[0].member
        contexts = [ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT) for _ in range(2)]
        contexts[1].load_cert_chain(tmp_path / "foreign.pem")
        for context in contexts:
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            context.set_alpn_protocols(["h2"])
        ports = member.etcd_client_port, member.etcd_peer_port
        for context, port in itertools.product([None, *contexts], ports):
            connection = EtcdConnection(member.host, port, context)
            with pytest.raises(EtcdError):
                await connection.probe(5)
            connection.close()
        assert await asyncio.to_thread(cluster.get_member_id, 0)


def test_connection_is_replaced_when_its_stream_ids_are_used_up():
    """HTTP/2 has 2**30 stream ids for a client, which last 8 months at 50 calls per second."""

    async def call_member(config):
        connection = connect_to_members(config)[0]
        await connection.get_committed_revision(60)
        connection._protocol.next_stream_id = 2**31 - 1
        for _ in range(3):
            assert await connection.get_committed_revision(60) >= 1
        assert connection._protocol.next_stream_id == 5
        connection.close()

    with LogCluster() as cluster:
        cluster.commit_entries(0, 1)
        asyncio.run(call_member(cluster.configs[0]))
