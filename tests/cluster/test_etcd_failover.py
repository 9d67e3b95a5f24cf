"""A silent leader is replaced before Raft's timeout, and slow disks fail no request."""

import asyncio
import contextlib
import os
import shutil
import subprocess
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fedkin.cluster.etcd.election import EarlyElection, choose_successor
from fedkin.cluster.etcd.process import connect_to_members
from fedkin.cluster.network.peers import PeerStatus
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from fedkin.ledger.etcd.selector import MemberSelector
from fedkin.ledger.etcd.timeouts import EtcdTimeouts
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.log_cluster import LogCluster
from tests.http.raw_client import RawClient, create_body, create_parameters


def create_status(member_id, leader=9, raft_term=2, raft_index=100, is_learner=False):
    fields = {"leader": leader, "raft_term": raft_term, "raft_index": raft_index, "is_learner": is_learner}
    return SimpleNamespace(header=SimpleNamespace(member_id=member_id), **fields)


@pytest.mark.parametrize(
    ("third_status", "expected"),
    [
        (create_status(3), 0),
        (create_status(3, raft_index=101), 2),
        (create_status(3, raft_index=101, raft_term=3), 2),
        (create_status(9), None),
        (create_status(3, leader=3, raft_term=3), None),
        (create_status(3, is_learner=True), None),
    ],
)
def test_successor_needs_a_majority_that_follows_one_silent_leader(third_status, expected):
    assert choose_successor({2: third_status, 1: create_status(2), 0: create_status(1)}, 5) == expected


async def test_partitioned_nodes_neither_stay_leader_nor_become_the_successor():
    statuses = [create_status(9, raft_index=102), create_status(1, raft_index=102)]
    statuses += [create_status(2), create_status(3, raft_index=101), create_status(4)]
    connections = [Mock(call=AsyncMock(return_value=each), timeouts=EtcdTimeouts(60)) for each in statuses]
    config, partitioned_nodes = SimpleNamespace(node_count=5, node_index=3, certificate_files=None), []
    election = EarlyElection(
        config, connections, lambda index: PeerStatus(is_partitioned=index in partitioned_nodes)
    )
    election.request_election = AsyncMock()
    await election.replace_silent_leader(0)
    election.request_election.assert_not_called()
    partitioned_nodes.append(0)
    await election.replace_silent_leader(0)
    election.request_election.assert_not_called()
    partitioned_nodes.append(1)
    await election.replace_silent_leader(0)
    election.request_election.assert_called_once_with(3, statuses[3])


async def test_leader_is_checked_again_until_a_member_commits():
    replace_leader = AsyncMock()

    async def get_committed_revision(timeout_s):
        if replace_leader.await_count < 3:
            raise EtcdError("member", "request", "no leader", was_sent=False)

    connection = AsyncMock(timeouts=EtcdTimeouts(), get_committed_revision=get_committed_revision)
    selector = MemberSelector([connection], 0, lambda: None, replace_leader)
    assert await selector.get_connection(30) is connection
    await selector.close()


def test_silent_leader_is_replaced_on_request_and_a_silent_follower_causes_no_election():
    with LogCluster(node_settings={"election_timeout_ms": 3000}) as cluster:
        leader = cluster.get_leader_index()
        follower, successor = (leader + 1) % 3, (leader + 2) % 3
        status = cluster.call_etcd(successor, "Maintenance/Status")
        cluster.pause_node(follower)
        cluster.commit_entries(successor)
        cluster.resume_node(follower)
        cluster.commit_entries(follower)
        assert cluster.call_etcd(successor, "Maintenance/Status").raft_term == status.raft_term

        # The leader works, so only the request can move the leadership. Its repetition has an old term.
        election = EarlyElection(cluster.configs[0], connect_to_members(cluster.configs[0]))
        follower_status = cluster.call_etcd(follower, "Maintenance/Status")
        asyncio.run(election.request_election(successor, status))
        wait_until(lambda: cluster.get_leader_index() == successor, "the successor leads")
        asyncio.run(election.request_election(follower, follower_status))
        cluster.commit_entries(follower)
        assert cluster.call_etcd(follower, "Maintenance/Status").raft_term == status.raft_term + 1

        cluster.pause_node(successor)
        cluster.commit_entries(follower)
        assert "etcd_election_requested" in cluster.get_log_path(follower).read_text()
        cluster.resume_node(successor)
        cluster.assert_consistent()


@contextlib.contextmanager
def delay_disk_syncs(process_ids, delay_s):
    command = ["strace", "-f", "-o", os.devnull, "-e", "trace=fdatasync"]
    command += ["-e", f"inject=fdatasync:delay_exit={round(delay_s * 1e6)}"]
    with subprocess.Popen(
        [*command, *(f"-p{each}" for each in process_ids)], stderr=subprocess.PIPE
    ) as tracer:
        try:
            if not all(b"attached" in tracer.stderr.readline() for _ in process_ids):
                pytest.skip("needs the permission to trace processes")
            yield
        finally:
            tracer.terminate()


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_every_node_serves_reads_and_retries_while_each_disk_sync_takes_250_ms():
    with LocalCluster(3, node_settings={"election_timeout_ms": 1000}) as cluster:
        cluster.create_federation("f", create_parameters())
        client, body = RawClient.enroll(cluster, "f"), create_body(1.0)
        assert client.send("PUT", "/uploads/1?return=model", body).status == 200
        requests = [("GET", "/model"), ("PUT", "/uploads/1", body)] * 2
        with delay_disk_syncs([cluster.get_etcd_pid(index) for index in range(3)], 0.25):
            for client.node_index in range(3):
                wait_until(
                    lambda: all(client.send(*request).status == 200 for request in requests),
                    "four requests in a row succeed",
                )


async def test_successor_that_opens_no_connections_is_not_asked_before_its_heartbeats_show_it():
    statuses = [
        create_status(1, raft_index=101),
        create_status(2),
        EtcdError("leader", "", "", was_sent=True),
    ]
    connections = [
        Mock(call=AsyncMock(side_effect=[each] * 3), timeouts=EtcdTimeouts(60)) for each in statuses
    ]
    election = EarlyElection(SimpleNamespace(node_count=3, node_index=1, certificate_files=None), connections)
    election.request_election, election.can_lead = AsyncMock(), AsyncMock(side_effect=[False, True])
    await election.replace_silent_leader(0)
    election.request_election.assert_not_called()
    await election.replace_silent_leader(0)
    election.request_election.assert_called_once_with(0, statuses[0])


@pytest.mark.parametrize("is_blocked", [False, True])
async def test_node_can_lead_only_if_it_reaches_a_quorum_of_members(is_blocked):
    async def call_member(*arguments, **options):
        await (asyncio.Future() if is_blocked else asyncio.sleep(0))

    timeouts = EtcdTimeouts(0.1 if is_blocked else 60)
    connections = [Mock(call=call, timeouts=timeouts) for call in (AsyncMock(), call_member, call_member)]
    election = EarlyElection(SimpleNamespace(node_count=3, node_index=0, certificate_files=None), connections)
    assert await election.reaches_quorum() is not is_blocked


async def test_member_of_a_partitioned_node_is_not_selected_although_it_commits_first():
    """Such a member works until its streams stall, which the other members notice only after seconds."""
    members = [AsyncMock(timeouts=EtcdTimeouts()) for _ in range(3)]
    members[0].get_committed_revision.side_effect = EtcdError("member", "", "no leader", was_sent=False)
    selector = MemberSelector(members, 0, lambda: None, AsyncMock(), lambda index: index == 1)
    assert await selector.get_connection(30) is members[2]
    await selector.close()


@pytest.mark.parametrize(
    ("later_status", "election_count"),
    [
        (create_status(1), 1),
        (create_status(1, raft_index=101), 0),
        (create_status(1, leader=2), 0),
        (EtcdError("successor", "", "", was_sent=True), 0),
    ],
)
async def test_successor_is_asked_only_if_it_still_answers_and_its_log_is_stalled(
    later_status, election_count
):
    """The leader is silent only towards this node, as it is while their connection is being opened."""
    replies = [
        [create_status(1), later_status],
        [create_status(2)],
        EtcdError("leader", "", "", was_sent=True),
    ]
    connections = [Mock(call=AsyncMock(side_effect=each), timeouts=EtcdTimeouts(60)) for each in replies]
    election = EarlyElection(SimpleNamespace(node_count=3, node_index=1, certificate_files=None), connections)
    election.request_election = AsyncMock()
    await election.replace_silent_leader(0)
    assert election.request_election.await_count == election_count


@pytest.mark.parametrize("is_disconnected", [False, True])
async def test_leader_that_refuses_connections_gets_no_time_only_after_a_disconnect(is_disconnected):
    replies = [[create_status(1)] * 2, [create_status(2)], EtcdError("leader", "", "refused", was_sent=False)]
    connections = [Mock(call=AsyncMock(side_effect=each), timeouts=EtcdTimeouts(7200)) for each in replies]
    election = EarlyElection(SimpleNamespace(node_count=3, node_index=1, certificate_files=None), connections)
    election.request_election = AsyncMock()
    task = asyncio.create_task(election.replace_silent_leader(3600, is_disconnected=is_disconnected))
    await asyncio.wait([task], timeout=60 if is_disconnected else 0.2)
    task.cancel()
    assert election.request_election.await_count == is_disconnected


async def test_member_that_closes_its_connection_starts_the_check_of_the_leader():
    writers, calls = asyncio.Queue(), asyncio.Queue()

    def replace_leader(min_silence_s, *, is_disconnected=False):
        calls.put_nowait(is_disconnected)
        return asyncio.sleep(0)

    async with await asyncio.start_server(
        lambda _, writer: writers.put_nowait(writer), "127.0.0.1"
    ) as server:
        remote = EtcdConnection(*server.sockets[0].getsockname())
        local = AsyncMock(timeouts=EtcdTimeouts(3600))
        selector = MemberSelector([local, remote], 0, lambda: None, replace_leader)
        await selector.get_connection(60)
        for is_closed_by_member in (False, True):
            request = asyncio.create_task(remote.call("Maintenance/Status", 60))
            writer = await writers.get()
            await wait_for_connection(remote)
            assert calls.empty()
            (writer if is_closed_by_member else remote).close()
            with pytest.raises(EtcdError):
                await request
            writer.close()
        assert await asyncio.wait_for(calls.get(), 60) is True
        await selector.close()


async def wait_for_connection(connection):
    while not (connection._protocol and connection._protocol.is_usable):
        await asyncio.sleep(0.001)
