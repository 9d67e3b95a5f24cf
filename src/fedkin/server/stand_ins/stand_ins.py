"""To a coordinator, the stand-ins of a slice are one more holder."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np
from prometheus_client import Counter

from fedkin.cluster.network.loop_thread import call_on_loop
from fedkin.cluster.network.peers import PeerError
from fedkin.ledger.placement.configuration import Configuration
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, Bytes
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.holder.frames import BlendReply, BlendRows, InputState
from fedkin.server.holder.reader import UploadReader, wait_for_reply
from fedkin.server.stand_ins.blender import BlendParts, PartBlend, PartBlender, list_stand_ins
from fedkin.server.stand_ins.decoder import SliceDecoder
from fedkin.server.stand_ins.parts import (
    Part,
    assign_buckets,
    create_whole_slice,
    get_part_bucket,
    split_slice,
)
from fedkin.server.stand_ins.prefetch import IDLE_TIMEOUT_S
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.timeouts import BLEND_TIMEOUT_S, FAILURE_TIMEOUT_S, extend_timeout_s

_MIN_CACHE_BYTES = 32 * 2**20
"""A decoded slice must stay until every node has fetched its part."""

_BLENDS = Counter(
    "fedkin_stand_in_blends", "Models of this node's rounds with a slice that no holder could blend."
)


class SliceBlend:
    """One slice of several models, whose parts different nodes blend.

    `own_payloads` has the round's uploads by attempt id. `on_reply` runs on the data loop.
    """

    def __init__(
        self,
        configuration: Configuration,
        slice_index: int,
        runtime: FederationRuntime,
        rows: BlendRows,
        own_payloads: Mapping[bytes, Bytes],
        on_reply: Callable[[BlendReply | None], None],
    ) -> None:
        self.grid, self.federation_id = configuration.grid, runtime.federation_id
        self._shape_index = runtime.shapes.get_upload_index(rows.inputs["key"][0].tobytes())
        codec = FragmentCodec(self.grid, runtime.shapes.get_schema(self._shape_index).size_bytes)
        self.parts = split_slice(
            self.grid, create_whole_slice(configuration.layout_tag, slice_index, codec.symbol_size)
        )
        self.input_bytes = len(rows.inputs) * codec.payload_size
        self.reply = BlendReply(
            np.frombuffer(bytearray(len(rows.inputs)), np.uint8),
            np.empty((len(rows.input_counts), codec.slice_size), np.uint8),
        )
        own_ids = list(own_payloads.keys() & rows.inputs["key"].tolist())
        start = slice_index * codec.slice_size
        self._own_slices = [own_payloads[each].data[start : start + codec.slice_size] for each in own_ids]
        """The last slices of a payload can be short, or empty."""
        self._fields = (
            rows.input_counts.tolist(),
            rows.inputs["key"].tobytes(),
            rows.weights.tobytes(),
            b"".join(own_ids),
        )
        self._rows = rows
        self._on_reply = on_reply
        self._open_count = len(self.parts)

    def create_request(self, part: Part) -> tuple[PartBlend, bytes]:
        request = PartBlend(self.federation_id, part, *self._fields, self._shape_index)
        own_parts = [bytes(each[part.start : part.end]).ljust(part.size, b"\0") for each in self._own_slices]
        return request, b"".join(own_parts)

    def finish_part(self, part: Part, states: Bytes, data: Bytes) -> None:
        """It copies with `memoryview`, since NumPy would release the GIL for each part."""
        rows, target, source = (
            self._rows.list_complete_rows(states),
            self.reply.slices.reshape(-1).data,
            data.data,
        )
        for index, row in enumerate(rows):
            start = row * part.slice_size + part.start
            target[start : start + part.size] = source[index * part.size : (index + 1) * part.size]
        if len(rows) < len(self.reply.slices):
            self.reply.states[states != 0] = InputState.MISSING
        self._open_count -= 1
        if not self._open_count:
            self._on_reply(self.reply)


class _Task(NamedTuple):
    blend: SliceBlend
    part: Part
    bucket: int


class StandIns:
    """Its coroutines and handlers run on the data loop."""

    def __init__(self, context: NodeContext, reader: UploadReader, cache_bytes: int) -> None:
        self._context = context
        self._cache_bytes = cache_bytes
        self._max_bytes = _MIN_CACHE_BYTES
        self._blends: asyncio.Queue[SliceBlend] = asyncio.Queue()
        self._blender = PartBlender(context, reader, lambda: self._max_bytes)
        self._caches = (SliceDecoder(context, reader, lambda: self._max_bytes).cache, self._blender.cache)

    @property
    def size_bytes(self) -> int:
        return sum(cache.size_bytes for cache in self._caches)

    def start_blend(self, blend: SliceBlend) -> None:
        """Any thread may call this.

        A round has one request for each slice and federation at a time, which bounds the queue.
        """
        _BLENDS.inc(len(blend.reply.slices))
        call_on_loop(self._context.peers.data_thread.loop, self._blends.put_nowait, blend)

    async def run(self) -> None:
        await self._context.peers.data_thread.run_coroutine(self._request_blends())

    async def _request_blends(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._limit_caches())
            group.create_task(self._blender.prefetcher.run())
            while True:
                tasks, size_bytes = list[_Task](), 0
                while not tasks or (not self._blends.empty() and size_bytes < MAX_PAYLOAD_BYTES // 8):
                    blend = await self._blends.get()
                    size_bytes += blend.reply.slices.nbytes
                    for index, part in enumerate(blend.parts):
                        tasks.append(_Task(blend, part, get_part_bucket(blend.federation_id, index)))
                group.create_task(self._assign_tasks(tasks, frozenset()))

    async def _limit_caches(self) -> None:
        """One node can have the whole slice of small models, and a prefetch uses half of its cache."""
        while True:
            runtimes = list(self._context.registry.runtimes.values())
            slice_bytes = (
                sum(each.latest_count * each.schema.size_bytes for each in runtimes)
                // self._context.grid.slice_count
            )
            self._max_bytes = max(_MIN_CACHE_BYTES, min(3 * slice_bytes, self._cache_bytes // 4))
            for cache in self._caches:
                if time.monotonic() - cache.used_at > IDLE_TIMEOUT_S:
                    cache.evict_batches(max(0, cache.size_bytes - _MIN_CACHE_BYTES))
            await asyncio.sleep(2 * FAILURE_TIMEOUT_S)

    async def _assign_tasks(self, tasks: list[_Task], failed_nodes: frozenset[int]) -> None:
        nodes = {
            grid: list_stand_ins(self._context, grid) - failed_nodes
            for grid in {each.blend.grid for each in tasks}
        }
        tasks_by_node = defaultdict(list)
        for task in tasks:
            blend, part, bucket = task
            if nodes[blend.grid]:
                tasks_by_node[assign_buckets(blend.grid, part.slice_index, nodes[blend.grid])[bucket]].append(
                    task
                )
            else:
                blend.finish_part(part, np.ones_like(blend.reply.states), np.empty(0, np.uint8))
        await asyncio.gather(
            *(self._request_parts(node, each, failed_nodes) for node, each in tasks_by_node.items())
        )

    async def _request_parts(self, node: int, tasks: list[_Task], failed_nodes: frozenset[int]) -> None:
        peers = self._context.peers
        blends, attachments = zip(*(each.blend.create_request(each.part) for each in tasks), strict=True)
        timeout_s = extend_timeout_s(
            BLEND_TIMEOUT_S, sum(each.blend.input_bytes // len(each.blend.parts) for each in tasks)
        )
        try:
            call = peers.start_call(node, BlendParts(list(blends)), list[bytes], attachments)
            states, outputs = await wait_for_reply(peers, node, call, timeout_s)
        except PeerError:
            await self._assign_tasks(tasks, failed_nodes | {node})
        else:
            for task, missing, output in zip(tasks, states, outputs, strict=True):
                task.blend.finish_part(task.part, np.frombuffer(missing, np.uint8), output)
