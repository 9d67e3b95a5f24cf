"""To a coordinator, the stand-ins of a slice are one more holder."""

import asyncio
import functools
import itertools
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from prometheus_client import Counter, Gauge

from fedkin.cluster.network.loop_thread import call_on_loop
from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, Call
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, Bytes
from fedkin.server.holder.reader import UploadReader
from fedkin.server.stand_ins.blender import BlendParts, PartBlender
from fedkin.server.stand_ins.decoder import SliceDecoder, list_stand_ins
from fedkin.server.stand_ins.lag import LagDetector
from fedkin.server.stand_ins.parts import (
    Part,
    assign_buckets,
    get_part_bucket,
)
from fedkin.server.stand_ins.prefetch import IDLE_TIMEOUT_S
from fedkin.server.stand_ins.slice_blend import NO_ROWS, SliceBlend
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.timeouts import BLEND_TIMEOUT_S, FAILURE_TIMEOUT_S, extend_timeout_s

_MIN_CACHE_BYTES = 32 * 2**20
"""A decoded slice must stay until every node has fetched its part."""

_BLENDS = Counter(
    "fedkin_stand_in_blends", "Models of this node's rounds with a slice that no holder could blend."
)
_IS_LAGGING = Gauge("fedkin_stand_in_lagging", "1 while this node is too slow to stand in for a lost slice.")


@dataclass(eq=False, slots=True)
class _Task:
    blend: SliceBlend
    part: Part
    bucket: int
    requested_nodes: set[int] = field(default_factory=set)
    pending_count: int = 0
    is_finished: bool = False

    @property
    def key(self) -> tuple[int, int]:
        return self.part.slice_index, self.bucket

    def finish(self, states: Bytes, data: Bytes) -> None:
        self.is_finished = True
        self.blend.finish_part(self.part, states, data)


class _Request(NamedTuple):
    node: int
    tasks: list[_Task]
    deadline: float


class StandIns:
    """Its coroutines and handlers run on the data loop."""

    def __init__(self, context: NodeContext, reader: UploadReader, cache_bytes: int) -> None:
        self.lag = LagDetector()
        self._context = context
        self._previous_nodes: dict[tuple[int, int], int] = {}
        """By slice index and bucket, the node that was the first to return the latest complete part."""
        self._cache_bytes = cache_bytes
        self._max_bytes = _MIN_CACHE_BYTES
        self._blends: asyncio.Queue[SliceBlend] = asyncio.Queue()
        self._unsent_sizes: dict[object, int] = {}
        """The bytes of each unfinished blend of `send_uploads`."""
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

    def send_uploads(self, uploads: Iterable[tuple[FederationRuntime, bytes, Bytes]]) -> None:
        """Give the stand-ins the lost slices of uploads without a blend, which they would otherwise decode.

        Each has its attempt id and its payload. Any thread may call this. The payloads outlast their
        admission, so beyond a part of `max_admitted_bytes` they are left to be decoded.
        """
        configuration, is_alive = self._context.state.cluster.configuration, self._context.peers.is_alive
        live_indexes = {index for node, index in enumerate(configuration.slice_by_node) if is_alive(node)}
        groups = defaultdict[tuple[int, FederationRuntime, int], dict[bytes, Bytes]](dict)
        lost_indexes = set(configuration.slice_by_node) - live_indexes
        for index, (runtime, attempt_id, payload) in itertools.product(lost_indexes, uploads):
            groups[index, runtime, runtime.shapes.get_upload_index(attempt_id)][attempt_id] = payload
        for (index, runtime, _), payloads in groups.items():
            key, size_bytes = object(), sum(map(len, payloads.values()))
            if sum(self._unsent_sizes.copy().values()) < self._context.config.max_admitted_bytes // 4:
                self._unsent_sizes[key] = size_bytes
                release = functools.partial(self._release_uploads, key)
                self.start_blend(SliceBlend(configuration, index, runtime, NO_ROWS, payloads, release))

    def _release_uploads(self, key: object, reply: object) -> None:
        del self._unsent_sizes[key]

    def evict_caches(self) -> None:
        """They may have parts of erased uploads. Any thread may call it."""
        for cache in self._caches:
            self._context.peers.data_thread.loop.call_soon_threadsafe(cache.evict_batches, 0)

    async def run(self) -> None:
        await self._context.peers.data_thread.run_coroutine(self._request_blends())

    async def _request_blends(self) -> None:
        async with asyncio.TaskGroup() as group:
            jobs = self._context.jobs
            group.create_task(jobs.run_task("stand_in_caches", self._limit_caches))
            group.create_task(jobs.run_task("stand_in_lag", self._measure_lag))
            group.create_task(jobs.run_task("prefetch", self._blender.prefetcher.run))
            while True:
                tasks, size_bytes = list[_Task](), 0
                while not tasks or (not self._blends.empty() and size_bytes < MAX_PAYLOAD_BYTES // 8):
                    blend = await self._blends.get()
                    size_bytes += blend.size_bytes
                    for index, part in enumerate(blend.parts):
                        tasks.append(_Task(blend, part, get_part_bucket(blend.federation_id, index)))
                group.create_task(self._complete_tasks(tasks))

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

    async def _measure_lag(self) -> None:
        while True:
            interval_s = HEARTBEAT_INTERVAL_S if self._context.grid.slice_count > 1 else IDLE_TIMEOUT_S / 10
            wake_time = time.monotonic() + interval_s
            await asyncio.sleep(interval_s)
            now, statuses = time.monotonic(), self._context.peers.get_serving_nodes()
            self.lag.add_sample(max(0.0, now - wake_time), statuses.values(), now)
            _IS_LAGGING.set(self.lag.is_lagging)

    async def _complete_tasks(self, tasks: list[_Task]) -> None:
        """The first complete reply finishes a task. An incomplete one does if no other is pending."""
        requests, failed_nodes = dict[Call[list[bytes]], _Request](), set[int]()
        while tasks := self._send_requests(tasks, requests, failed_nodes):
            await asyncio.wait(requests, timeout=HEARTBEAT_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED)
            for call, (node, sent_tasks, deadline) in list(requests.items()):
                if call.done() or time.monotonic() > deadline or not self._context.peers.is_alive(node):
                    del requests[call]
                    for task in sent_tasks:
                        task.pending_count -= 1
                    if call.done() and not call.exception():
                        self._record_reply(node, sent_tasks, *call.result())
                    else:
                        failed_nodes.add(node)

    def _send_requests(
        self, tasks: list[_Task], requests: dict[Call[list[bytes]], _Request], failed_nodes: set[int]
    ) -> list[_Task]:
        """Return the open tasks. One that has moved goes to its previous node too, which has the inputs."""
        peers, tasks_by_node = self._context.peers, defaultdict[int, list[_Task]](list)
        tasks = [each for each in tasks if not each.is_finished]
        grids = {each.blend.grid for each in tasks}
        stand_ins = {grid: list_stand_ins(self._context, grid, failed_nodes) for grid in grids}
        for task in tasks:
            if nodes := stand_ins[task.blend.grid]:
                node = assign_buckets(task.blend.grid, task.part.slice_index, nodes)[task.bucket]
                for each in {node, self._previous_nodes.get(task.key, node)} - task.requested_nodes:
                    if each == node or (each not in failed_nodes and peers.is_alive(each)):
                        task.requested_nodes.add(each)
                        task.pending_count += 1
                        tasks_by_node[each].append(task)
            if not task.pending_count:
                task.finish(np.ones_like(task.blend.reply.states), np.empty(0, np.uint8))
        for node, sent_tasks in tasks_by_node.items():
            blends, attachments = zip(
                *(each.blend.create_request(each.part) for each in sent_tasks), strict=True
            )
            size_bytes = sum(each.blend.input_bytes // len(each.blend.parts) for each in sent_tasks)
            call = peers.start_call(node, BlendParts(list(blends)), list[bytes], attachments)
            requests[call] = _Request(
                node, sent_tasks, extend_timeout_s(time.monotonic() + BLEND_TIMEOUT_S, size_bytes)
            )
        return [each for each in tasks if not each.is_finished]

    def _record_reply(self, node: int, tasks: list[_Task], states: list[bytes], outputs: list[Bytes]) -> None:
        for task, missing, output in zip(tasks, states, outputs, strict=True):
            if not task.is_finished and not ((is_incomplete := 1 in missing) and task.pending_count):
                task.finish(np.frombuffer(missing, np.uint8), output)
                if missing and not is_incomplete:
                    self._previous_nodes[task.key] = node
