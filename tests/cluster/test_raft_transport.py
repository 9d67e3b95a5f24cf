"""The relay between moved members, against stubs of etcd's peer port."""

import asyncio
import contextlib
import json
import re

import msgspec
import pytest

from fedkin.cluster.etcd.raft_transport import RaftTransport
from fedkin.cluster.etcd.version import find_etcd
from fedkin.ledger.etcd.messages import RaftMessage
from fedkin.testing import LocalCluster

PROPOSAL, APPEND_RESPONSE, VOTE, HEARTBEAT_RESPONSE = 2, 4, 5, 9


@pytest.fixture
def config():
    with contextlib.closing(LocalCluster(3)) as cluster:
        yield msgspec.structs.replace(cluster.configs[0], tls=None, etcd_tls=None)


@contextlib.asynccontextmanager
async def run_relay(config, peer_urls, stream=None):
    """Yield the relay's task and the request bodies at node 0's member, which closes no connection first.

    With `stream`, node 1's member is up and sends those bytes.
    """
    members = [{"id": 1 + i, "name": f"node-{i}", "peerURLs": [url]} for i, url in enumerate(peer_urls)]
    bodies = asyncio.Queue()

    async def handle_connection(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(EOFError, OSError):
            while head := await reader.readuntil(b"\r\n\r\n"):
                body = await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", head)[1]))
                writer.write(b"HTTP/1.0 200 OK\r\nX-Etcd-Cluster-ID: 1\r\n\r\n")
                if head.startswith(b"GET /raft/stream"):
                    writer.write(stream)
                    continue
                if writer.get_extra_info("sockname")[1] == config.member.etcd_peer_port:
                    bodies.put_nowait(body)
                if head.startswith(b"GET /members"):
                    writer.write(json.dumps(members).encode() + b"\n")

    async with contextlib.AsyncExitStack() as resources:
        for member in config.members[: 2 if stream else 1]:
            server = await asyncio.start_server(handle_connection, "127.0.0.1", member.etcd_peer_port)
            resources.callback(server.close)
        relay = asyncio.create_task(RaftTransport(config).relay_messages(find_etcd().version))
        resources.callback(relay.cancel)
        async with asyncio.timeout(30):
            yield relay, bodies


async def test_relay_reads_the_member_list_before_etcd_closes_the_connection(config):
    async with run_relay(config, map(config.get_etcd_peer_url, range(3))) as (relay, bodies):
        await relay
        assert bodies.qsize() == 2


async def test_relay_does_not_repeat_requests_for_members_that_are_down(config):
    async with run_relay(config, ["http://127.0.0.1:1"] * 3) as (relay, bodies):
        assert [await bodies.get(), await bodies.get()] == [b"", b""]
        await asyncio.wait([relay], timeout=1)
        assert not relay.done() and bodies.empty()


async def test_relay_skips_the_superseded_messages_of_a_backlog(config):
    types = [VOTE, PROPOSAL, *[APPEND_RESPONSE, HEARTBEAT_RESPONSE] * 30, PROPOSAL]
    messages = [
        RaftMessage(type=each, receiver=1, term=index).SerializeToString() for index, each in enumerate(types)
    ]
    stream = b"".join(len(message).to_bytes(8) + message for message in messages)
    async with run_relay(config, ["http://127.0.0.1:1"] * 3, stream) as (_, bodies):
        received = []
        while messages[-1] not in received:
            received += filter(None, [await bodies.get()])
        assert received == messages[:2] + messages[-3:]
