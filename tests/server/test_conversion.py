"""Nodes with real fragment stores convert between layouts. They share one event loop and one ledger state."""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np

from fedkin.cluster.network.peers import PeerStatus
from fedkin.cluster.network.transport import run_handler
from fedkin.compiled.memory import copy_ranges
from fedkin.ledger.packing import pack_upload
from fedkin.ledger.placement.configuration import Configuration, Resize
from fedkin.ledger.placement.grid import assign_slices_by_index
from fedkin.ledger.placement.keys import get_tags
from fedkin.ledger.records import create_attempt_id
from fedkin.ledger.state import Federation, FederationDefinition, Upload, create_state
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import compute_digest
from fedkin.server.holder.catch_up import CatchUp
from fedkin.server.holder.conversion import Conversion
from fedkin.server.holder.frames import UPLOAD_DTYPE
from fedkin.server.holder.reader import UploadLostError, UploadReader, get_upload_keys
from fedkin.server.holder.symbols import encode_symbols
from fedkin.storage.records import RecordBatch
from tests.storage.stores import open_store

SIZES_BYTES = {"tiny": 4, "small": 5001, "large": 70_000}


async def wait_until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.02)


class Cluster:
    def __init__(self, directory):
        self.directories = (directory / str(index) for index in itertools.count())
        self.state, self.nodes, self.uploads, self.payloads = create_state(5), {}, [], []
        self.cluster = self.state.cluster
        for name in SIZES_BYTES:
            federation = Federation(FederationDefinition(name, [], "", b""), FederationSettings())
            federation.add_client("a")
            self.state.add_federation(federation)

    async def iterate_uploads(self):
        yield self.uploads

    def start_call(self, index, request, reply_type):
        return asyncio.create_task(run_handler(self.nodes[index].handlers[type(request)], request, []))

    def start_node(self, index, directory=None):
        node = self.nodes[index] = SimpleNamespace(handlers={}, directory=directory or next(self.directories))
        node.store = open_store(node.directory)
        peers = SimpleNamespace(
            node_index=index,
            cross_zone_nodes=(),
            register=node.handlers.__setitem__,
            register_on_data_loop=node.handlers.__setitem__,
            start_call=self.start_call,
            is_alive=self.nodes.__contains__,
            get_status=lambda index: PeerStatus() if index in self.nodes else None,
            get_serving_nodes=lambda: {
                key: PeerStatus(is_repaired=each.catch_up.is_repaired) for key, each in self.nodes.items()
            },
        )
        replica = SimpleNamespace(
            lacks_history=False,
            write_checkpoint=AsyncMock(return_value=True),
            iterate_verified_uploads=self.iterate_uploads,
            iterate_retained_uploads=self.iterate_uploads,
            wait_for_uploads=AsyncMock(side_effect=lambda ids: [self.uploads[each - 1] for each in ids]),
        )
        runtimes = {
            name: Mock(
                schema=Mock(size_bytes=size),
                get_schema=Mock(return_value=Mock(size_bytes=size)),
                copy_latest_uploads=lambda: np.zeros(0, UPLOAD_DTYPE),
                excluded_uploads=set(),
            )
            for name, size in SIZES_BYTES.items()
        }
        context = SimpleNamespace(
            config=peers,
            incarnation=1,
            peers=peers,
            replica=replica,
            registry=Mock(runtimes=runtimes, get_runtime=runtimes.get),
            state=self.state,
            ledger=AsyncMock(),
            fragments=node.store,
            is_retained=lambda _: True,
        )
        node.reader = UploadReader(context, None)
        node.catch_up = CatchUp(context, node.reader, Mock())
        node.conversion = Conversion(context, node.catch_up, AsyncMock())
        node.catch_up.handle_reset()
        node.task = asyncio.gather(node.catch_up.run(), node.conversion.remove_retired_layouts())

    async def stop_nodes(self, indexes):
        stopped = [self.nodes.pop(index) for index in list(indexes)]
        for node in stopped:  # All at once, since one that still runs would call a removed node.
            node.task.cancel()
        for node in stopped:
            with contextlib.suppress(asyncio.CancelledError):
                await node.task
            node.store.close()

    def commit_upload(self, federation, *, is_stored=True):
        """Only a bare quorum of each configuration gets its fragments."""
        upload_id, quorum_size = len(self.uploads) + 1, self.cluster.node_count // 2 + 1
        payload = np.random.default_rng(upload_id).integers(256, size=SIZES_BYTES[federation], dtype=np.uint8)
        fields = compute_digest(payload), create_attempt_id(self.cluster.position), 0, 1, 0.0, 0
        upload = Upload(
            upload_id,
            federation,
            "a",
            upload_id,
            1,
            *fields,
            self.cluster.grid.full_parity_count,
            2**quorum_size - 1,
        )
        for each in self.cluster.list_configurations() * is_stored:
            for index in range(each.node_count // 2 + 1):
                fragments = encode_symbols(
                    each.grid, [payload], each.grid.list_symbols(index, each.grid.full_parity_count)
                )
                batch = RecordBatch(get_upload_keys([upload], each), fragments.sizes)
                copy_ranges(batch.addresses, fragments.addresses, fragments.sizes)
                self.nodes[index].store.write_batch(batch)
        self.uploads.append(upload)
        self.payloads.append(payload.tobytes() if is_stored else UploadLostError)
        for node in self.nodes.values():
            node.catch_up.handle_round(
                pack_upload(upload, self.state.federations[federation].federation_id, 0)
            )

    def set_resize(self, resize):
        self.cluster.resize = resize
        self.cluster.position += 1
        for node in self.nodes.values():
            node.catch_up.update_copiers()

    async def convert_fragments(self, node_count):
        generation = self.cluster.last_generation = self.cluster.last_generation + 1
        target = Configuration(
            assign_slices_by_index(node_count), (), generation, 63 + generation, self.cluster.position + 2
        )
        self.set_resize(Resize(self.cluster.configuration, target, "converting"))
        for index in range(len(self.nodes), node_count):
            self.start_node(index)
        async with asyncio.timeout(60):
            for index in range(node_count):
                await self.nodes[index].conversion.convert_fragments(target)
        assert self.nodes[0].conversion.get_progress(target) == (0, len(self.uploads))
        return target

    async def wait_for_layout(self, tag):
        def has_only_layout(node):
            count = len(self.uploads) - self.payloads.count(UploadLostError)
            return node.catch_up.is_repaired and get_tags(node.store.copy_keys()).tolist() == [tag] * count

        await wait_until(lambda: all(map(has_only_layout, self.nodes.values())))

    async def read_payloads(self):
        results = await self.nodes[max(self.nodes)].reader.read_payloads(self.uploads)
        return [type(each) if isinstance(each, Exception) else each.tobytes() for each in results]


@contextlib.asynccontextmanager
async def start_cluster(directory, lost_count=0):
    cluster = Cluster(directory)
    for index in range(5):
        cluster.start_node(index)
    for index, federation in enumerate([*SIZES_BYTES] * 4):
        cluster.commit_upload(federation, is_stored=index >= lost_count)
    try:
        yield cluster
    finally:
        await cluster.stop_nodes(cluster.nodes)


async def test_every_upload_survives_a_minority_of_each_new_size(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        for node_count in (9, 11, 15, 5):
            target = await cluster.convert_fragments(node_count)
            entries = cluster.nodes[0].store.index.copy_entries()
            size_bytes = entries["size"][get_tags(entries["key"]) == target.layout_tag].sum()
            assert (
                size_bytes
                < await cluster.nodes[0].conversion.estimate_space_bytes(target)
                < 1.05 * size_bytes
            )
            cluster.commit_upload("large")
            cluster.cluster.configuration = target
            cluster.set_resize(None)
            await cluster.stop_nodes(range(node_count, len(cluster.nodes)))
            # The first minority has nearly all holders that the records name, and the second the others.
            for minority in range(node_count // 2), range(node_count // 2, node_count - 1):
                await cluster.wait_for_layout(target.layout_tag)
                await cluster.stop_nodes(minority)
                assert await cluster.read_payloads() == cluster.payloads
                for index in minority:
                    cluster.start_node(index)
            await cluster.wait_for_layout(target.layout_tag)


async def test_lost_upload_blocks_no_conversion_and_a_cancelled_layout_leaves_the_disks(tmp_path):
    async with start_cluster(tmp_path, lost_count=1) as cluster:
        target = await cluster.convert_fragments(7)
        assert cluster.nodes[6].catch_up.find_copier(target).lost_ids == {1}
        numbers, node = set(cluster.nodes[0].store.segments), cluster.nodes[0]
        cluster.set_resize(None)
        await cluster.stop_nodes([5, 6])
        await wait_until(lambda: numbers.isdisjoint(node.store.segments.copy()))
        await cluster.stop_nodes([0])
        cluster.start_node(0, node.directory)
        assert set(get_tags(cluster.nodes[0].store.copy_keys())) == {0}
        assert await cluster.read_payloads() == cluster.payloads
