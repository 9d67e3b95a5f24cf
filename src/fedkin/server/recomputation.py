"""The payload of a committed model: cached, or blended again from its lineage. See journal/reads.md."""

import asyncio
import time
import zlib

import msgspec
import structlog
from prometheus_client import Counter

from fedkin.cluster.peers import HEARTBEAT_INTERVAL_S
from fedkin.ledger.state import Model, Upload
from fedkin.protocol.errors import (
    ExpiredError,
    OverloadedError,
    UnavailableError,
)
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.context import NodeContext
from fedkin.server.model_cache import ModelCache
from fedkin.server.offload import run_kernel
from fedkin.server.sync.assembly import LOAD_TIMEOUT_S
from fedkin.server.sync.blend_plan import BlendPlan
from fedkin.server.sync.blend_queue import BlendQueue
from fedkin.server.tasks import SharedTasks

_HITS = Counter("fedkin_cached_model_reads", "Reads that needed no blend, by the cache's node.", ["source"])
_logger = structlog.get_logger()


class ReadModel(msgspec.Struct, frozen=True, array_like=True):
    """The reply has the payload as its attachment, or none if the node's queue is full.

    Its message is whether the payload was cached.
    """

    model: Model


class Recomputer:
    def __init__(self, context: NodeContext, cache: ModelCache) -> None:
        self._cache = cache
        self._context = context
        # A part of the admitted reads, and few slots, since their loads delay those of syncs on every node.
        self._queue = BlendQueue(context, slot_count=2, max_pending_count=32)
        self._lineage_blends = SharedTasks[tuple[str, str, str], Bytes]()
        context.peers.register(ReadModel, self._serve_model)

    async def read_payload(self, model: Model) -> Bytes:
        if (payload := self._cache.get_payload(model)) is not None:
            _HITS.labels("local").inc()
        elif (payload := await self._fetch_from_owner(model)) is None:
            payload = await self._blend_once(model)
        return payload

    async def _fetch_from_owner(self, model: Model) -> Bytes | None:
        """Return None if this node has to blend the model.

        Every node asks the same owner, so a client's retries share one blend and then find it cached.
        """
        peers = self._context.peers
        if (owner := self._choose_owner(model)) == peers.node_index:
            return None
        call = peers.start_call(owner, ReadModel(model), bool)
        deadline = time.monotonic() + LOAD_TIMEOUT_S
        while not call.done() and peers.is_alive(owner):
            if time.monotonic() > deadline:
                raise OverloadedError(f"node {owner} has not blended the model within {LOAD_TIMEOUT_S:g} s")
            await asyncio.wait([call], timeout=HEARTBEAT_INTERVAL_S)
        if not call.done() or call.exception():
            return None
        was_cached, buffers = call.result()
        if not buffers:
            raise OverloadedError(f"node {owner} is computing its limit of models")
        if await run_kernel(len(buffers[0]), compute_digest, buffers[0]) != model.blend.digest:
            return None
        _HITS.labels("peer").inc(was_cached)
        return buffers[0]

    def _choose_owner(self, model: Model) -> int:
        """Return the node that has blended the model, or another one that is the same for all nodes."""
        peers = self._context.peers
        statuses = peers.get_serving_nodes()
        slow_nodes = self._context.slow_nodes
        nodes = [node for node, status in statuses.items() if status.has_quorum and node not in slow_nodes]
        if model.blend.node_index in nodes:
            return model.blend.node_index
        return nodes[zlib.crc32(model.client_id.encode()) % len(nodes)] if nodes else peers.node_index

    async def _serve_model(self, request: ReadModel, buffers: list[Bytes]) -> tuple[bool, list[Bytes]]:
        if (payload := self._cache.get_payload(request.model)) is not None:
            return True, [payload]
        self._context.check_serving()
        try:
            return False, [await self._blend_once(request.model)]
        except OverloadedError:
            return False, []

    async def _blend_once(self, model: Model) -> Bytes:
        key = model.federation, model.client_id, model.blend.digest
        return await self._lineage_blends.run(key, lambda: self._blend_lineage(model))

    async def _blend_lineage(self, model: Model) -> Bytes:
        runtime = self._context.registry.get_runtime(model.federation)
        inputs = find_inputs(self._context, model)
        plan = BlendPlan(inputs[0].attempt_id, inputs[0].upload_id, inputs[1:], model.get_weights())
        async with self._queue.acquire_slot():
            payload, digest = await self._queue.blend_model(runtime, plan)
        if digest != model.blend.digest:
            _logger.error("model_digest_mismatch", client_id=model.client_id, version=model.version)
            raise UnavailableError(f"version {model.version} was recomputed with another digest")
        if self._context.may_cache(model):
            self._cache.put_payload(model, payload)
        return payload


def find_inputs(context: NodeContext, model: Model) -> list[Upload]:
    upload_ids = model.get_upload_ids()
    inputs = context.replica.find_uploads(upload_ids)
    if len(inputs) != len(upload_ids):
        raise ExpiredError(f"the lineage of version {model.version} is older than history_retention_s")
    return inputs
