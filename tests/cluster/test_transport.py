"""Calls between two nodes' `Peers`, over real sockets, with and without TLS."""

import asyncio
import contextlib
import hmac
import itertools
import ssl
import sys
import threading
import time
import weakref
from datetime import timedelta
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pytest
import structlog.testing

from fedkin.cluster.network import tls, transport
from fedkin.cluster.network.endpoint import MAX_UNAUTHENTICATED_COUNT
from fedkin.cluster.network.frames import FrameKind, encode_frame
from fedkin.cluster.network.peers import PeerError, Peers, PeerStatus
from fedkin.cluster.network.silence import SilenceLimit
from fedkin.testing import LocalCluster


class Echo(msgspec.Struct):
    number: int


async def echo_request(request, attachments):
    return request.number, attachments


async def wait_until(condition, timeout_s=60):
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.01)


@contextlib.asynccontextmanager
async def start_peers(configs):
    nodes = list(map(Peers, configs))
    try:
        for node in nodes:
            node.register(Echo, echo_request)
            await node.start()
        yield nodes
    finally:
        for node in nodes:
            await node.close()


@pytest.fixture(params=[False, True], ids=["plain", "tls"])
def configs(request):
    with contextlib.closing(LocalCluster(3, tls=request.param)) as cluster:
        yield cluster.configs[:2]


async def test_concurrent_calls_in_both_directions_arrive_intact(configs):
    generator = np.random.default_rng(0)

    async def check_call(node, number):
        sizes = generator.choice(
            [0, 1, 100, 2**14 - 1, 2**14, 2**14 + 1, 200_000, 3_000_000], generator.integers(5)
        )
        expected = [generator.bytes(size) for size in sizes]
        reply, buffers = await node.start_call(1 - node.node_index, Echo(number), int, expected)
        assert (reply, [data.tobytes() for data in buffers]) == (number, expected)

    async with start_peers(configs) as nodes:
        await wait_until(lambda: nodes[0].is_alive(1) and nodes[1].is_alive(0))
        for _ in range(5):
            await asyncio.gather(*(check_call(nodes[number % 2], number) for number in range(40)))


async def test_connections_keep_no_buffer_of_a_finished_call_and_no_thread_after_closing(configs):
    async with start_peers(configs) as (first, _):
        await wait_until(lambda: first.is_alive(1))
        sent = np.zeros(100_000, np.uint8)
        _, (received,) = await first.start_call(1, Echo(1), int, [sent])
        references = [weakref.ref(sent), weakref.ref(received)]
        del sent, received
        await wait_until(lambda: [reference() is None for reference in references] == [True, True])
    await wait_until(lambda: not any(thread.name == "peer-channel" for thread in threading.enumerate()))


async def test_data_loops_call_each_other_while_the_main_loop_is_blocked(configs):
    async def call_both_nodes(node):
        return [(await node.start_call(index, Echo(index), int))[0] for index in (0, 1)]

    async with start_peers(configs) as nodes:
        for node in nodes:
            node.register_on_data_loop(Echo, echo_request)
        await wait_until(lambda: nodes[0].is_alive(1))
        replies = asyncio.run_coroutine_threadsafe(call_both_nodes(nodes[0]), nodes[0].data_thread.loop)
        assert replies.result(60) == [0, 1]
        assert await call_both_nodes(nodes[0]) == [0, 1]
    assert not any(thread.name == "data-loop" for thread in threading.enumerate())


async def test_call_fails_instead_of_queueing_past_the_limit(configs, monkeypatch):
    async with start_peers(configs) as (first, _):
        await wait_until(lambda: first.is_alive(1))
        monkeypatch.setattr(transport, "MAX_UNSENT_BYTES", -1)
        with pytest.raises(PeerError, match="closed"):
            await first.start_call(1, Echo(1), int)


async def test_idle_connections_use_a_bounded_number_of_descriptors_and_exclude_no_peer(configs):
    process, member, count = psutil.Process(), configs[0].member, 3 * MAX_UNAUTHENTICATED_COUNT
    async with start_peers(configs[:1]):
        limit = process.num_fds() + count + MAX_UNAUTHENTICATED_COUNT + 16
        connections = [await asyncio.open_connection(member.host, member.peer_port) for _ in range(count)]
        assert await connections[0][0].read() == b""
        await wait_until(lambda: process.num_fds() <= limit)
        async with start_peers(configs[1:]) as (second,):
            await wait_until(lambda: second.is_alive(0))
        for _, writer in connections:
            writer.close()


@pytest.mark.parametrize(
    ("defect", "cause"),
    [
        ("authority", "unable to get local issuer certificate"),
        ("expiry", "certificate has expired"),
        ("address", "IP address mismatch"),
        ("name", "ostname mismatch"),
        ("secret", "peer_secret"),
    ],
)
async def test_node_with_other_credentials_is_not_connected_and_the_cause_is_logged(
    defect, cause, monkeypatch
):
    logs = record_logs(monkeypatch)
    with (
        contextlib.closing(LocalCluster(3, tls=True)) as cluster,
        contextlib.closing(LocalCluster(3, tls=True)) as other,
    ):
        first, second, third = cluster.configs
        if defect == "expiry":
            monkeypatch.setattr(tls, "NODE_VALIDITY", timedelta(days=-1))
            authority = tls.create_authority("other")
            pair = tls.issue_certificate(authority, 0, [second.member.host])
            Path(second.tls.certificate_file).write_text(pair.certificate)
            Path(second.tls.key_file).write_text(pair.key)
            with Path(first.tls.ca_file).open("a") as file:
                file.write(authority.certificate)
        host = "127.0.0.2" if defect == "address" else "127.1"  # OpenSSL takes the latter for a DNS name.
        renamed = [msgspec.structs.replace(first.members[0], host=host), *first.members[1:]]
        changes = {
            "authority": {"tls": msgspec.structs.replace(other.configs[1].tls, ca_file=second.tls.ca_file)},
            "expiry": {},
            "address": {"members": renamed},
            "name": {"members": renamed},
            "secret": {"peer_secret": "other"},
        }[defect]
        configs = [
            msgspec.structs.replace(first, listen_host="0.0.0.0"),
            msgspec.structs.replace(second, **changes),
            third,
        ]
        async with start_peers(configs) as nodes:
            await wait_until(lambda: nodes[2].is_alive(0))
            await wait_until(lambda: any(cause in entry.kwargs.get("cause", "") for entry in logs), 15)
            await asyncio.sleep(1.5)
            assert not nodes[1].is_alive(0)
    # Each of up to four links tries ten times a second, but each of its ends logs only once.
    assert 1 <= sum(entry.method_name == "warning" and cause in entry.kwargs["cause"] for entry in logs) <= 8


def record_logs(monkeypatch):
    """Unlike `capture_logs`, this does not depend on how an earlier test has configured structlog."""
    logger = structlog.testing.CapturingLogger()
    for name, module in list(sys.modules.items()):
        if name.startswith("fedkin.cluster.") and hasattr(module, "_logger"):
            monkeypatch.setattr(module, "_logger", logger)
    return logger.calls


@pytest.mark.parametrize("failure_index", range(10))
async def test_nodes_connect_after_any_one_failed_thread_start(configs, monkeypatch, failure_index):
    start_thread, start_indexes = threading.Thread.start, itertools.count()

    def start_or_fail(thread):
        if thread.name.startswith("peer-") and next(start_indexes) == failure_index:
            raise RuntimeError("can't start new thread")
        start_thread(thread)

    monkeypatch.setattr(threading.Thread, "start", start_or_fail)
    async with start_peers(configs) as nodes:
        await wait_until(lambda: nodes[0].is_alive(1) and nodes[1].is_alive(0), 15)
        for node in nodes:
            assert (await node.call(1 - node.node_index, Echo(1), int, timeout_s=15))[0] == 1


async def test_nodes_connect_after_unexpected_exceptions(configs, monkeypatch):
    logs = record_logs(monkeypatch)
    async with start_peers(configs) as nodes:
        with monkeypatch.context() as patches:
            patches.setattr(hmac, "digest", None)
            nodes[0].local_status = object()
            await wait_until(lambda: sum("exc_info" in entry.kwargs for entry in logs) >= 2, 15)
            assert not nodes[0].is_alive(1)
        nodes[0].local_status = PeerStatus()
        await wait_until(lambda: nodes[0].is_alive(1) and nodes[1].is_alive(0), 15)


async def test_status_changes_arrive_and_a_local_stall_marks_no_peer_dead(configs, monkeypatch):
    logs = record_logs(monkeypatch)
    async with start_peers(configs) as (first, second):
        await wait_until(lambda: first.is_alive(1) and second.is_alive(0))
        time.sleep(2.5)
        second.local_status = expected = PeerStatus(is_serving=True, applied_position=2**40)
        await wait_until(lambda: first.get_status(1) == expected)
        assert [entry.args[0] for entry in logs] == ["peer_reachable"] * 2


async def test_silent_peer_is_dead_after_five_ticks_and_alive_with_its_next_heartbeat(configs):
    async with start_peers(configs) as (first, second):
        await wait_until(lambda: first.is_alive(1))
        link, subscribers, second._subscribers = first._links[1], second._subscribers, set()
        link.read_heartbeats(SilenceLimit())
        limit = SilenceLimit()
        while link.silent_tick_count < 5:
            assert first.is_alive(1)
            link.read_heartbeats(limit)
        assert not first.is_alive(1)
        second._subscribers = subscribers
        await wait_until(lambda: first.is_alive(1))
        assert first._links[1] is link


@pytest.mark.parametrize("configs", [True], indirect=True)
@pytest.mark.parametrize("defect", [None, "no_certificate", "tls_1_2"])
async def test_server_requires_a_client_certificate_and_tls_1_3(configs, defect):
    member, files = configs[0].member, configs[1].tls
    context = ssl.create_default_context(cafile=files.ca_file)
    if defect != "no_certificate":
        context.load_cert_chain(files.certificate_file, files.key_file)
    if defect == "tls_1_2":
        context.maximum_version = ssl.TLSVersion.TLSv1_2
    async with start_peers(configs[:1]):
        reply = b""
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(member.host, member.peer_port, ssl=context)
            with contextlib.closing(writer):
                writer.writelines(encode_frame(FrameKind.REQUEST, 0, b"proof"))
                reply = await reader.read()
        assert (b"peer_secret" in reply) == (defect is None)
