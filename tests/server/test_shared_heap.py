import asyncio
import multiprocessing
import os
import socket
from contextlib import asynccontextmanager

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.protocol.errors import NotFoundError
from fedkin.server.sync.assembler import MissingInputsError
from fedkin.server.workers.channel import ProcessChannel, SliceList
from fedkin.server.workers.heap import Heap, SharedHeap

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*")


def allocate_filled(heap, size_bytes, value):
    block = heap.allocate(size_bytes)
    block[:] = value
    return block


class RemoteService:
    def __init__(self, heap):
        self.heap, self.kept = heap, []

    async def keep_last_half(self, arrays):
        self.kept = [array[len(array) // 2 :] for array in arrays]

    async def list_values(self):
        return [np.unique(array).tolist() for array in self.kept]

    async def create_block(self, value):
        return allocate_filled(self.heap, 1000, value)

    async def echo(self, value):
        return value

    async def raise_error(self, error):
        raise error

    async def exit_process(self):
        os._exit(0)


@asynccontextmanager
async def start_remote_service(heap):
    def run_service():
        async def serve():
            await ProcessChannel(remote_socket, heap).serve(RemoteService(heap))

        heap.select_region(1)
        asyncio.run(serve())

    local_socket, remote_socket = socket.socketpair()
    process = multiprocessing.get_context("fork").Process(target=run_service)
    with remote_socket:
        process.start()
    channel = ProcessChannel(local_socket, heap)
    serving = asyncio.create_task(channel.serve(None))
    try:
        yield channel, serving
    finally:
        process.kill()
        process.join()
        await serving


@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.tuples(st.sampled_from([0, 1, 64, 100, 5000]), st.none() | st.integers(0, 50)), max_size=200)
)
def test_block_keeps_its_content_while_any_view_exists(operations):
    heap, views = SharedHeap(1), []
    for value, (size_bytes, freed_index) in enumerate(operations):
        views.append((value, allocate_filled(heap, size_bytes, value)[size_bytes // 3 :].data))
        if freed_index is not None:
            del views[freed_index % len(views)]
        assert all(view == bytes([value]) * len(view) for value, view in views)


def test_free_blocks_are_reused_and_idle_ones_return_to_the_kernel(monkeypatch):
    heap, size_bytes = SharedHeap(1), 2**20 + 64
    blocks = [allocate_filled(heap, size_bytes, index % 256) for index in range(400)]
    offsets = set(heap.get_offsets(blocks))
    kept = blocks[::8]
    del blocks
    with heap.take_idle_blocks() as idle_blocks:
        assert idle_blocks == []
    monkeypatch.setattr("fedkin.server.workers.heap.IDLE_TIMEOUT_S", 0)
    for _ in range(3):
        with heap.take_idle_blocks() as idle_blocks:
            heap.discard_pages(idle_blocks)
    assert heap.get_shared_bytes() < 60 * 2**20
    assert all((block == 8 * index % 256).all() for index, block in enumerate(kept))
    assert set(heap.get_offsets([*kept, *(heap.allocate(size_bytes) for _ in range(350))])) == offsets


@pytest.mark.parametrize("create_heap", [Heap, lambda: SharedHeap(1)])
def test_adopted_slice_does_not_keep_its_payload_in_memory(create_heap):
    heap = create_heap()
    payload = allocate_filled(heap, 3000, 7)
    assert heap.adopt(payload) is payload
    adopted = heap.adopt(payload[:1000])
    assert not np.shares_memory(adopted, payload)
    assert adopted.tolist() == [7] * 1000


@pytest.mark.parametrize("container", [list, SliceList])
async def test_lent_block_is_reused_only_after_the_other_process_drops_its_views(container):
    heap = SharedHeap(2)
    async with start_remote_service(heap) as (channel, _):
        blocks = container(allocate_filled(heap, 1000, value) for value in (1, 2))
        offsets = set(heap.get_offsets(blocks))
        await channel.call(RemoteService.keep_last_half, blocks)
        blocks[0][:] = 3
        del blocks
        await channel.call(RemoteService.echo, None)
        others = [allocate_filled(heap, 1000, 9) for _ in range(4)]
        assert await channel.call(RemoteService.list_values) == [[3], [2]]

        await channel.call(RemoteService.keep_last_half, [])
        others += [heap.allocate(1000) for _ in range(2)]
        assert set(heap.get_offsets(others[-2:])) == offsets


async def test_results_of_cancelled_and_finished_calls_are_released():
    heap = SharedHeap(2)
    async with start_remote_service(heap) as (channel, _):
        kept = await channel.call(RemoteService.create_block, 1)
        offsets = set()
        for _ in range(50):
            channel.call(RemoteService.create_block, 2).cancel()
            offsets.add(heap.get_offset(await channel.call(RemoteService.create_block, 3)))
        assert len(offsets) < 10
        assert set(kept) == {1}


async def test_private_arrays_and_errors_are_copied():
    async with start_remote_service(SharedHeap(2)) as (channel, serving):
        for array in (np.arange(2**22).astype(np.uint8), np.arange(6.0).reshape(2, 3), np.empty(0, np.uint8)):
            np.testing.assert_array_equal(await channel.call(RemoteService.echo, array), array, strict=True)
        with pytest.raises(NotFoundError, match="no such client"):
            await channel.call(RemoteService.raise_error, NotFoundError("no such client"))
        with pytest.raises(MissingInputsError, match="2 inputs") as raised:
            await channel.call(RemoteService.raise_error, MissingInputsError({3, 5}))
        assert raised.value.input_indexes == {3, 5}

        channel.call(RemoteService.exit_process)
        await asyncio.wait_for(serving, 60)
