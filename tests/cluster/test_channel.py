"""Blocking channels between two nodes' `Peers`, with and without TLS."""

import asyncio
import contextlib
import ctypes
import math
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import ml_dtypes
import numpy as np
import pytest
from prometheus_client import REGISTRY

from fedkin.cluster.network import channel as channel_module
from fedkin.cluster.network.channel import NO_EXTENTS, get_extents
from fedkin.cluster.network.libssl import libssl
from fedkin.cluster.network.peers import PeerStatus
from fedkin.testing import LocalCluster
from tests.cluster.test_transport import Echo, record_logs, start_peers, wait_until

HANDSHAKE_TYPE = 22


@pytest.fixture(params=[False, True], ids=["plain", "tls"])
def configs(request):
    with contextlib.closing(LocalCluster(3, tls=request.param)) as cluster:
        yield cluster.configs[:2]


def echo_messages(channel):
    size = np.zeros(1, np.int64)
    while True:
        channel.transfer(NO_EXTENTS, get_extents(size))
        data = np.empty(size[0], np.uint8)
        channel.transfer(NO_EXTENTS, get_extents(data))
        channel.transfer(get_extents(data), NO_EXTENTS)


def check_echo(channel, generator, sizes):
    expected = [generator.bytes(size) for size in sizes]
    size, received = np.array([sum(sizes)]), [bytearray(size) for size in generator.permutation(sizes)]
    arguments = get_extents(size, *expected), get_extents(*received)
    copies = [extents.copy() for extents in arguments]
    channel.transfer(*arguments)
    assert b"".join(received) == b"".join(expected)
    assert all(map(np.array_equal, arguments, copies))


@contextlib.asynccontextmanager
async def open_test_channel(node_configs, serve=echo_messages):
    async with start_peers(node_configs) as (first, second):
        second.register_channel("test", serve)
        await wait_until(lambda: first.is_alive(1))
        yield first, second, await asyncio.to_thread(first.open_channel, 1, "test")


@contextlib.contextmanager
def record_tls_messages(channel):
    """Yield a list with the direction, the content type and the first byte of each message."""
    messages, session = [], ctypes.c_void_p(channel._chain.session)

    @ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.POINTER(ctypes.c_ubyte))
    def record_message(is_sent, version, content_type, message):
        messages.append((is_sent, content_type, message[0]))

    libssl.SSL_set_msg_callback(session, record_message)
    yield messages
    libssl.SSL_set_msg_callback(session, None)


def test_extents_cover_bytes_and_contiguous_arrays_of_any_type():
    arrays = [np.arange(6.0).reshape(2, 3), np.ones(3, ml_dtypes.bfloat16), np.empty((0, 4)), np.array(7)]
    buffers = [b"ab", b"", bytearray(b"c"), memoryview(b"def")[1:], *arrays]
    contents = [ctypes.string_at(address, size) for address, size in get_extents(*buffers).tolist()]
    assert contents == [b"ab", b"", b"c", b"ef", *(array.tobytes() for array in arrays)]
    assert get_extents().shape == (0, 2)
    with pytest.raises(ValueError, match="contiguous"):
        get_extents(np.arange(4)[::2])


async def test_extents_of_any_number_and_size_arrive_intact_and_are_counted(configs):
    generator, boundaries = np.random.default_rng(0), [0, 1, 2**14 - 1, 2**14, 2**14 + 1, 2**18, 3_000_000]
    cases = [[], [0], generator.integers(0, 300, 5000), *(generator.choice(boundaries, 6) for _ in range(20))]
    async with open_test_channel(configs) as (_, _, channel):
        start_bytes = REGISTRY.get_sample_value("fedkin_peer_sent_bytes_total")
        for sizes in cases:
            await asyncio.to_thread(check_echo, channel, generator, sizes)
        expected_bytes = start_bytes + 2 * sum(map(sum, cases))
        await wait_until(lambda: REGISTRY.get_sample_value("fedkin_peer_sent_bytes_total") >= expected_bytes)


async def test_signals_do_not_disturb_a_transfer(configs):
    previous_handler = signal.signal(signal.SIGUSR1, lambda *_: None)
    thread_ids, is_done = [], threading.Event()

    def transfer_messages(channel):
        thread_ids.append(threading.get_ident())
        try:
            check_echo(channel, np.random.default_rng(0), [2**14, 100, 2**20] * 40)
        finally:
            is_done.set()

    async with open_test_channel(configs) as (_, _, channel):
        transfer = asyncio.create_task(asyncio.to_thread(transfer_messages, channel))
        await wait_until(lambda: thread_ids)
        while not is_done.is_set():
            signal.pthread_kill(thread_ids[0], signal.SIGUSR1)
            await asyncio.sleep(0)
        await transfer
    signal.signal(signal.SIGUSR1, previous_handler)


async def test_signals_do_not_disturb_a_flush_to_a_full_socket(configs):
    previous_handler, may_read = signal.signal(signal.SIGUSR1, lambda *_: None), threading.Event()
    message, message_count = bytes(2**16), 400  # Each fits the buffer of the channel, but not all the socket.

    def receive_late(channel):
        may_read.wait()
        data = bytearray(message_count * len(message))
        channel.transfer(NO_EXTENTS, get_extents(data))

    def send_messages(channel):
        for _ in range(message_count):
            channel.transfer(get_extents(message), NO_EXTENTS)

    async with open_test_channel(configs, receive_late) as (_, _, channel):
        with ThreadPoolExecutor(1) as executor:
            thread_id = executor.submit(threading.get_ident).result()
            sending = asyncio.wrap_future(executor.submit(send_messages, channel))
            for _ in range(50):
                signal.pthread_kill(thread_id, signal.SIGUSR1)
                await asyncio.sleep(0.01)
            may_read.set()
            await sending
    signal.signal(signal.SIGUSR1, previous_handler)


@pytest.mark.parametrize("cause", ["channel", "local_node", "remote_node", "silence"])
@pytest.mark.parametrize("is_sending", [False, True])
async def test_blocked_transfer_raises_when_it_is_closed(configs, cause, is_sending):
    data = np.zeros(64 * 2**20, np.uint8)
    arguments = (get_extents(data), NO_EXTENTS) if is_sending else (NO_EXTENTS, get_extents(data))
    async with open_test_channel(configs, lambda accepted: accepted.closed.wait()) as (
        first,
        second,
        channel,
    ):
        transfer = asyncio.create_task(asyncio.to_thread(channel.transfer, *arguments))
        assert not (await asyncio.wait([transfer], timeout=0.05))[0]
        if cause == "channel":
            await asyncio.gather(*(asyncio.to_thread(channel.close) for _ in range(3)))
        elif cause == "silence":
            second._subscribers = set()
        else:
            await (first if cause == "local_node" else second).close()
        with pytest.raises(ConnectionError):
            await asyncio.wait_for(transfer, 15)
        with pytest.raises(ConnectionError):
            channel.transfer(NO_EXTENTS, NO_EXTENTS)


async def test_only_unexpected_exceptions_of_a_server_are_logged(configs, monkeypatch):
    errors = [ConnectionError(), KeyError("unexpected")]

    def raise_error(channel):
        raise errors.pop(0)

    logs = record_logs(monkeypatch)
    async with open_test_channel(configs, raise_error) as (first, _, channel):
        byte = bytearray(1)
        with pytest.raises(ConnectionError):
            await asyncio.to_thread(channel.transfer, NO_EXTENTS, get_extents(byte))
        await asyncio.to_thread(first.open_channel, 1, "test")
        await wait_until(lambda: any("exc_info" in entry.kwargs for entry in logs))
        with pytest.raises(ConnectionError, match="no channel is registered as 'other'"):
            await asyncio.to_thread(first.open_channel, 1, "other")
        with pytest.raises(ConnectionError, match="cannot connect to node 2"):
            await asyncio.to_thread(first.open_channel, 2, "test")
    assert [type(entry.kwargs["exc_info"]) for entry in logs if "exc_info" in entry.kwargs] == [KeyError]


@pytest.mark.parametrize("configs", [True], indirect=True)
async def test_both_ends_renew_their_keys_after_full_and_after_short_records(configs, monkeypatch):
    assert 2 * channel_module.KEY_LIFETIME_BYTES / 2**14 < 2**24.5 / 8
    monkeypatch.setattr(channel_module, "KEY_LIFETIME_BYTES", 2**20)
    generator, key_update_type = np.random.default_rng(0), 24
    async with open_test_channel(configs) as (_, _, channel):
        with record_tls_messages(channel) as messages:
            for size in [2**20] * 5 + [1] * (3 * 64 + 1):
                await asyncio.to_thread(check_echo, channel, generator, [size])
    assert [messages.count((is_sent, HANDSHAKE_TYPE, key_update_type)) for is_sent in (1, 0)] == [8, 8]


@pytest.mark.parametrize("configs", [True], indirect=True)
async def test_heartbeats_and_calls_survive_key_renewals(configs, monkeypatch):
    monkeypatch.setattr(channel_module, "KEY_LIFETIME_BYTES", 1)
    async with start_peers(configs) as (first, second):
        await wait_until(lambda: first.is_alive(1))
        link = first._links[1]
        for number in range(1, 4):
            second.local_status = status = PeerStatus(applied_position=number)
            assert (await first.start_call(1, Echo(number), int))[0] == number
            await wait_until(lambda expected=status: first.get_status(1) == expected)
        assert first._links[1] is link


@pytest.mark.parametrize("configs", [True], indirect=True)
async def test_small_extents_share_full_records(configs):
    get_output = ctypes.CFUNCTYPE(ctypes.c_void_p, ctypes.c_void_p)(("SSL_get_wbio", libssl))
    get_written_bytes = ctypes.CFUNCTYPE(ctypes.c_uint64, ctypes.c_void_p)(("BIO_number_written", libssl))
    size_bytes, record_overhead_bytes = 8 + 100 * 5000, 22
    async with open_test_channel(configs) as (_, _, channel):
        start_bytes = get_written_bytes(output := get_output(channel._chain.session))
        await asyncio.to_thread(check_echo, channel, np.random.default_rng(0), [100] * 5000)
        overhead_bytes = get_written_bytes(output) - start_bytes - size_bytes
    assert overhead_bytes == record_overhead_bytes * math.ceil(size_bytes / 2**14)
