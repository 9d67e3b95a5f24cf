"""A holder and its caches on a real disk, behind a ledger in this process."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from fedkin.ledger.placement.grid import get_grid
from fedkin.server.holder.caches import SliceCaches
from fedkin.server.holder.catch_up import CatchUp
from fedkin.server.holder.frames import (
    ITEM_DTYPE,
    UPLOAD_DTYPE,
    BlendReply,
    BlendRequest,
    BlendRows,
    InputState,
    StoreRequest,
    allocate_outputs,
)
from fedkin.server.holder.holder import Holder
from fedkin.server.holder.reader import UploadLostError
from fedkin.server.state.federations import FederationRegistry
from tests.ledger.records import LedgerDriver
from tests.storage.stores import open_store


class HolderNode:
    def __init__(self, fragments, cache_bytes=2**24):
        self.fragments, self.driver = fragments, LedgerDriver(3)
        self.registry = FederationRegistry(self.driver.machine)
        self.registry.rebuild_runtimes()
        self.context = SimpleNamespace(
            config=SimpleNamespace(cache_bytes=cache_bytes, node_index=0),
            grid=get_grid(3),
            registry=self.registry,
            state=self.driver.machine.state,
            fragments=fragments,
            peers=Mock(round_trips_s=[0] * 3),
            is_serving=True,
            incarnation=1,
        )
        self.caches = SliceCaches(self.context)
        self.holder = Holder(self.context, self.caches, Mock(is_in_sync=True, lost_ids=set()))

    @property
    def runtime(self):
        return self.registry.get_runtime("f")

    def commit_upload(self, client_id):
        """Return the upload as an array of one row. Its bytes are not stored."""
        attention, index = self.runtime.attention, self.driver.federation.clients[client_id].index
        sketch = attention.sketcher.compute_sketch(self.runtime.shapes.get_initial_payload(0))
        profile = attention.select_neighbors(index, sketch).profile
        record = self.driver.create_upload(client_id, 1, profile=profile)
        upload_id = self.driver.apply(record).upload.upload_id
        self.registry.handle_applied(record)
        return np.array([(record.attempt_id, upload_id, index)], UPLOAD_DTYPE)

    def store_values(self, uploads, values):
        size, federation_id = self.runtime.codec.slice_size, self.runtime.federation_id
        items = [(key, federation_id, index, size, size) for key, _, index in uploads.tolist()]
        return self.holder.store_locally(StoreRequest.from_items(np.array(items, ITEM_DTYPE), values))

    def store_upload(self, upload, value):
        assert (
            self.store_values(upload, [np.full(self.runtime.codec.slice_size // 4, value, np.float32)]) == 1
        )

    def blend_rows(self, rows, **fields):
        sizes = np.full(len(rows.input_counts), self.runtime.codec.slice_size)
        federation_ids = np.full(len(sizes), self.runtime.federation_id)
        request = BlendRequest(0, 0, True, federation_ids, 0 * sizes, sizes, rows, *allocate_outputs(sizes))
        return BlendReply(
            self.holder.blend_slice(request._replace(**fields)), request.buffers.reshape(len(sizes), -1)
        )

    def blend_uploads(self, *uploads, **fields):
        weights = np.full(len(uploads), 1 / len(uploads))
        return self.blend_rows(
            BlendRows(np.array([len(uploads)]), np.concatenate(uploads), weights), **fields
        )

    def list_cached(self, caches, uploads):
        return caches.cache.contains_keys(
            np.concatenate(uploads)["key"], self.runtime.codec.slice_size
        ).tolist()


@pytest.fixture
def node(tmp_path):
    with closing(open_store(tmp_path)) as fragments:
        yield HolderNode(fragments)


def test_blend_finds_a_slice_that_arrives_while_it_waits(node, monkeypatch):
    own, neighbor = map(node.commit_upload, "ab")
    node.store_upload(own, 1)
    assert node.blend_uploads(own, neighbor).states.tolist() == [InputState.PRESENT, InputState.MISSING]

    has_searched, get_sizes = threading.Event(), node.fragments.get_sizes

    def record_search(keys):
        sizes = get_sizes(keys)
        has_searched.set()
        return sizes

    monkeypatch.setattr(node.fragments, "get_sizes", record_search)
    monkeypatch.setattr("fedkin.server.holder.holder.IN_FLIGHT_TIMEOUT_S", 60)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(node.blend_uploads, own, neighbor)
        assert has_searched.wait(30)
        node.store_upload(neighbor, 3)
        reply = future.result(30)
    assert reply.states.tolist() == [InputState.PRESENT] * 2
    assert reply.slices[0].view(np.float32)[0] == 2


@pytest.mark.parametrize("max_load_count", [0, 2, 3, 4])
def test_loads_are_bounded_and_an_unreadable_input_declines_only_its_rows(node, monkeypatch, max_load_count):
    node = HolderNode(node.fragments, cache_bytes=1)
    a, b, c, d = uploads = list(map(node.commit_upload, ["a", "b", "c", "d"]))
    for upload, value in zip(uploads, [1, 2, 4, 8], strict=True):
        node.store_upload(upload, value)
    read_fragments, key_counts = node.fragments.read_fragments, []

    def read_all_but_last(keys):
        key_counts.append(len(keys))
        fragments = read_fragments(keys)
        fragments.sizes[keys == d["key"][0]] = 0
        return fragments

    monkeypatch.setattr(node.fragments, "read_fragments", read_all_but_last)
    max_bytes = max_load_count * node.runtime.codec.slice_size
    monkeypatch.setattr("fedkin.server.holder.loading_blend.MAX_LOAD_BYTES", max_bytes)
    rows = BlendRows(np.array([3, 4, 2]), np.concatenate([a, b, c, a, b, d, c, b, c]), np.full(9, 0.25))
    reply = node.blend_rows(rows)
    assert rows.list_complete_rows(reply.states) == [0, 2]
    assert reply.slices[[0, 2]].view(np.float32)[:, 0].tolist() == [1.75, 1.5]
    assert max(key_counts) == max(max_load_count, 1)


def test_shared_request_blends_the_cached_rows_and_reads_no_disk(node, monkeypatch):
    a, b, c = uploads = list(map(node.commit_upload, "abc"))
    for upload, value in zip(uploads, [1, 2, 4], strict=True):
        node.store_upload(upload, value)
    node.caches.cache.evict_keys(c["key"])
    monkeypatch.setattr(node.fragments, "read_fragments", None)
    rows = BlendRows(np.array([2, 2]), np.concatenate([a, c, a, b]), np.full(4, 0.5))
    reply = node.blend_rows(rows, may_load=False)
    assert (reply.states.tolist(), reply.slices[1].view(np.float32)[0]) == ([0, 1, 0, 0], 1.5)


@pytest.mark.parametrize(
    "fields",
    [
        {"layout_tag": 64},
        {"slice_index": 1},
        {"federation_ids": np.array([7])},
        {"slice_sizes": np.array([64])},
    ],
)
def test_request_for_a_slice_that_the_node_does_not_hold_is_declined(node, fields):
    node.store_upload(upload := node.commit_upload("a"), 1)
    assert node.blend_uploads(upload, **fields).states.tolist() == [InputState.MISSING]


def test_frame_that_is_not_written_leaves_the_cache(node):
    upload, node.context.is_serving = node.commit_upload("a"), False
    assert node.store_values(upload, [np.ones(node.runtime.codec.slice_size, np.uint8)]) == 0
    assert node.list_cached(node.caches, [upload]) == [False]


def test_cached_slices_stay_warm_after_a_reset(node):
    """A snapshot replaces the ledger's state, and with it every federation's runtime."""
    uploads = list(map(node.commit_upload, "abc"))
    for upload in uploads:
        node.store_upload(upload, 1)
    node.registry.rebuild_runtimes()
    assert node.list_cached(node.caches, uploads) == [True] * 3


async def test_slices_that_cannot_be_loaded_do_not_block_the_others(node, monkeypatch):
    monkeypatch.setattr("fedkin.server.holder.caches._WARM_BATCH_BYTES", 2 * node.runtime.codec.slice_size)
    uploads = list(map(node.commit_upload, "abcd"))
    for upload in uploads[1::2]:
        node.store_upload(upload, 1)
    empty_caches = SliceCaches(node.context)
    task = asyncio.create_task(empty_caches.run())
    async with asyncio.timeout(30):
        while node.list_cached(empty_caches, uploads) != [False, True, False, True]:
            await asyncio.sleep(0.01)
    task.cancel()


async def test_upload_that_only_another_node_reported_lost_is_a_neighbor_once_it_is_readable(
    node, monkeypatch
):
    monkeypatch.setattr("fedkin.server.holder.catch_up.LOST_RETRY_INTERVAL_S", 0.01)
    node.commit_upload("a")
    runtime, clients = node.runtime, node.driver.federation.clients
    sketch = runtime.attention.sketcher.compute_sketch(runtime.shapes.get_initial_payload(0))

    def list_neighbors():
        return runtime.attention.select_neighbors(clients["b"].index, sketch).neighbors

    async def wait_for(condition):
        for _ in range(1000):
            if not condition():
                await asyncio.sleep(0.01)
        assert condition()

    assert list_neighbors() == [clients["a"].index]
    runtime.exclude_uploads([clients["a"].upload])
    reader = Mock(read_payload=AsyncMock(side_effect=UploadLostError([1])))
    context = Mock(registry=node.registry, is_retained=node.driver.machine.state.is_retained)
    catch_up = CatchUp(context, reader, Mock())
    task = asyncio.create_task(catch_up.run())
    await wait_for(lambda: reader.read_payload.await_count > 2)
    assert list_neighbors() == []
    reader.read_payload.side_effect = None
    await wait_for(lambda: list_neighbors() == [clients["a"].index])
    task.cancel()


def test_holder_declines_a_shape_that_it_has_not_applied_yet_although_its_slice_size_fits(node):
    node.store_upload(upload := node.commit_upload("a"), 1)
    assert node.blend_uploads(upload).states.tolist() == [InputState.PRESENT]
    assert node.blend_uploads(upload, shape_indexes=np.array([1])).states.tolist() == [InputState.MISSING]
