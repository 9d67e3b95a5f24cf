"""The inbox on real channels: shared writes, invalid frames, closed channels and key renewal."""

import asyncio
import contextlib
import ctypes
import fcntl
import socket
import termios
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from fedkin.cluster.network import channel as channel_module
from fedkin.cluster.network.channel import NO_EXTENTS, Channel, get_extents
from fedkin.server.holder.cache import SliceCache
from fedkin.server.holder.frames import ITEM_DTYPE, MAX_FRAME_BYTES, MAX_ITEM_COUNT, StoreRequest
from fedkin.server.holder.inbox import _WORD_COUNT, Inbox
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.test_channel import HANDSHAKE_TYPE, open_test_channel, record_tls_messages

INCARNATION = 2**63 - 1
KEY_UPDATE_TYPE = 24


def count_queued_frames(inbox):
    size = ctypes.c_int()
    fcntl.ioctl(inbox._reader, termios.FIONREAD, size)
    return size.value // (8 * _WORD_COUNT)


class RecordingHolder:
    """Lists the rows of each batch. A write lasts until `may_finish` is set."""

    def __init__(self):
        self.batches, self.error, self.may_finish = [], None, threading.Event()
        self.may_finish.set()
        self.cache = SliceCache(2**24)
        self.inbox = Inbox(self.cache, self._store_batch)

    def _store_batch(self, items, batch):
        fragments = map(ctypes.string_at, batch.addresses.tolist(), batch.sizes.tolist())
        self.batches.append(list(zip(items.tolist(), fragments, strict=True)))
        assert batch.keys.tolist() == items["key"].tolist()
        self.may_finish.wait()
        if self.error:
            raise self.error
        return INCARNATION

    def count_queued_frames(self):
        return count_queued_frames(self.inbox)

    @contextlib.contextmanager
    def open_channel(self):
        """Yield both ends, and the future of the server's thread."""
        with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as executor:
            client = Channel(socket.create_connection(listener.getsockname()))
            server = Channel(listener.accept()[0])
            serving = executor.submit(self.inbox.serve_channel, server)
            serving.add_done_callback(lambda _: server.close())
            try:
                yield client, server, serving
            finally:
                self.may_finish.set()
                client.close()


def create_frame(generator, federation_id, count, size):
    """Return a request whose items are cut at random positions, and the rows that it must store."""
    sizes = [size, *(64 * generator.integers(1, size // 64 + 1, count - 1)).tolist()]
    items = [
        (generator.bytes(16), federation_id, index, each, 64 * (index % 2))
        for index, each in enumerate(sizes)
    ]
    values = [generator.integers(256, size=each, dtype=np.uint8) for each in sizes]
    parts = [part.copy() for value in values for part in np.split(value, [generator.integers(len(value))])]
    request = StoreRequest.from_items(np.array(items, ITEM_DTYPE), parts)
    return request, list(zip(items, map(bytes, values), strict=True))


@pytest.fixture
def holder():
    return RecordingHolder()


def test_frames_of_several_federations_and_sizes_share_one_write(holder):
    generator = np.random.default_rng(0)
    shapes = [(1, 1, 64), (1, MAX_ITEM_COUNT, 64), (2, 3, 200_000), (7, 1, 2**22), (2, 5, 4032), (1, 2, 640)]
    requests, rows = zip(*(create_frame(generator, *shape) for shape in shapes), strict=True)
    with ThreadPoolExecutor(len(requests)) as executor, contextlib.ExitStack() as stack:
        holder.may_finish.clear()
        futures = []
        for index, request in enumerate(requests):
            if index % 2:
                futures.append(executor.submit(request.call_locally, holder.inbox))
            else:
                futures.append(
                    executor.submit(request.call_peer, stack.enter_context(holder.open_channel())[0])
                )
            wait_until(
                lambda count=index: holder.batches and holder.count_queued_frames() == count, "it is queued"
            )
        assert not any(future.done() for future in futures)
        holder.may_finish.set()
        assert [future.result(60) for future in futures] == [INCARNATION] * len(requests)
    assert holder.batches == [rows[0], [row for each in rows[1:] for row in each]]
    items, values = zip(*(row for each in rows for row in each), strict=True)
    with holder.cache.pin_slices(np.array(list(items), ITEM_DTYPE)["key"], 64) as addresses:
        cached = [address and ctypes.string_at(address, 64) for address in addresses.tolist()]
    assert cached == [item[4] and value[:64] for item, value in zip(items, values, strict=True)]


def test_concurrent_channels_deliver_every_frame_intact(holder):
    def send_frames(seed):
        generator, expected = np.random.default_rng(seed), []
        with holder.open_channel() as (client, _, _):
            for index in range(600):
                count, size = generator.integers(1, [4, 2 + index]).tolist()
                request, rows = create_frame(generator, seed, count, 64 * size)
                assert request.call_peer(client) == INCARNATION
                expected += rows
        return expected

    with ThreadPoolExecutor(4) as executor:
        for seed, expected in enumerate(list(executor.map(send_frames, range(4)))):
            assert [row for batch in holder.batches for row in batch if row[0][1] == seed] == expected


def test_channel_closes_during_a_write_but_keeps_its_queued_frame_and_leaks_no_descriptor(holder):
    generator, descriptor_count = np.random.default_rng(0), psutil.Process().num_fds()
    # A freed buffer of this size is unmapped, so a later read of it would crash.
    (first, first_rows), (second, second_rows) = (create_frame(generator, 1, 1, 2**25) for _ in range(2))
    with ThreadPoolExecutor(2) as executor, holder.open_channel() as (client, server, serving):
        holder.may_finish.clear()
        executor.submit(first.call_locally, holder.inbox)
        wait_until(lambda: holder.batches, "the first write has started")
        call = executor.submit(second.call_peer, client)
        wait_until(holder.count_queued_frames, "the second frame is queued")
        server.close()
        assert isinstance(call.exception(60), ConnectionError)
        with pytest.raises(TimeoutError):
            serving.exception(0.2)
        holder.may_finish.set()
        assert isinstance(serving.exception(60), ConnectionError)
    assert holder.batches == [first_rows, second_rows]
    assert psutil.Process().num_fds() <= descriptor_count


def test_failed_write_is_not_acknowledged_and_the_channel_stays_usable(holder):
    request, _ = create_frame(np.random.default_rng(0), 1, 2, 64)
    with holder.open_channel() as (client, _, _):
        holder.error = MemoryError()
        assert (request.call_peer(client), request.call_locally(holder.inbox)) == (0, 0)
        holder.error = None
        assert (request.call_peer(client), request.call_locally(holder.inbox)) == (INCARNATION,) * 2


WORDS = st.integers(-(2**63), 2**63 - 1)


def test_invalid_or_truncated_frame_closes_its_channel_and_stores_nothing(holder):
    @settings(max_examples=200, deadline=None, derandomize=True)
    @given(
        WORDS | st.integers(-1, MAX_ITEM_COUNT + 1),
        WORDS | st.integers(-1, 40).map(lambda count: 32 * count),
        WORDS | st.sampled_from([0, 64, 1024]),
        st.integers(1, 60_000),
    )
    @example(2, 2**62, 0, 1)
    @example(MAX_ITEM_COUNT, 2**56, 0, 1)
    @example(1, MAX_FRAME_BYTES + 64, 0, 1)
    @example(1, 64, 128, 1)
    def check_frame(count, size, slice_size, missing_bytes):
        data, is_valid = np.array([count]).tobytes(), False
        if 0 < count <= MAX_ITEM_COUNT:
            data += np.array([(bytes(16), 1, 0, size, slice_size)] * count, ITEM_DTYPE).tobytes()
            is_valid = size > 0 and count * (size + 64) - 64 <= MAX_FRAME_BYTES
            is_valid &= size % 64 == 0 and 0 <= slice_size <= size
        if is_valid:
            data = (data + bytes(min(count * size, 60_000)))[:-missing_bytes]
        with holder.open_channel() as (client, _, serving):
            client.transfer(get_extents(data), NO_EXTENTS)
            if is_valid:
                client.close()
            assert isinstance(serving.exception(60), ConnectionError)
        assert holder.batches == []

    check_frame()
    request, rows = create_frame(np.random.default_rng(0), 1, 2, 64)
    with holder.open_channel() as (client, _, _):
        assert request.call_peer(client) == INCARNATION
    assert holder.batches == [rows]


async def test_receiving_end_renews_its_key_between_frames(holder, monkeypatch):
    monkeypatch.setattr(channel_module, "KEY_LIFETIME_BYTES", 256 * 2**14)
    request, rows = create_frame(np.random.default_rng(0), 1, 1, 64)
    with contextlib.closing(LocalCluster(3, tls=True)) as cluster:
        async with open_test_channel(cluster.configs[:2], holder.inbox.serve_channel) as (_, _, channel):
            with record_tls_messages(channel) as messages:
                replies = await asyncio.to_thread(list, map(request.call_peer, [channel] * (3 * 256 + 1)))
    assert (set(replies), holder.batches) == ({INCARNATION}, [rows] * len(replies))
    assert [messages.count((is_sent, HANDSHAKE_TYPE, KEY_UPDATE_TYPE)) for is_sent in (0, 1)] == [3, 3]
