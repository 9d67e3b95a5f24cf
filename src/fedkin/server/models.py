"""Reads of cloud models. A model that is not cached is recomputed from its lineage."""

import asyncio
import time
import zlib
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import structlog
from prometheus_client import Counter

from fedkin.cluster.hedging import get_transfer_timeout_s
from fedkin.cluster.peers import HEARTBEAT_INTERVAL_S
from fedkin.ledger.records import ModelRecord
from fedkin.ledger.state import Client, Model, Upload
from fedkin.protocol.errors import (
    ConflictError,
    ExpiredError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    UnavailableError,
)
from fedkin.protocol.messages import LineageEntry, ModelEnvelope, ModelInfo
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.authentication import Caller, get_client
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.model_cache import ModelCache
from fedkin.server.offload import run_kernel
from fedkin.server.slices.reader import UploadLostError
from fedkin.server.sync.assembly import Assembly, ModelBytes
from fedkin.server.sync.blend_plan import BlendPlan, plan_blend
from fedkin.server.tasks import SharedTasks


class _QueueLimits(NamedTuple):
    slot_count: int
    pending_count: int


# A blend outside a round can wait seconds for its inputs, so their number is bounded. Recomputations get a
# part of the admitted reads, and few slots, since their loads delay those of syncs on every node.
_BUILD_LIMITS = _QueueLimits(slot_count=4, pending_count=96)
_RECOMPUTATION_LIMITS = _QueueLimits(slot_count=2, pending_count=32)
_LOAD_TIMEOUT_S = 8.0
_MAX_ATTEMPT_COUNT = 5
# Without a quorum of peers a read barrier almost certainly fails, so a stale read does not wait long.
_ISOLATED_READ_TIMEOUT_S = 0.2

_HITS = Counter("fedkin_cached_model_reads", "Reads that needed no blend, by the cache's node.", ["source"])
_logger = structlog.get_logger()


class ReadModel(msgspec.Struct, frozen=True, array_like=True):
    """The reply has the payload as its attachment, or none if the node's queue is full.

    Its message is whether the payload was cached.
    """

    model: Model


class CloudModel(NamedTuple):
    info: ModelInfo
    payload: Bytes


@dataclass(frozen=True)
class ModelReply:
    envelope: ModelEnvelope
    payload: Bytes


def describe_model(model: Model, inputs: list[Upload]) -> ModelInfo:
    lineage = [
        LineageEntry(upload.client_id, upload.sequence, upload.round_id, upload.digest, weight)
        for upload, weight in zip(inputs, model.get_weights(), strict=True)
    ]
    return ModelInfo(model.client_id, model.version, model.blend.digest, lineage, model.blend.omitted_weight)


class _BlendQueue:
    def __init__(self, context: NodeContext, limits: _QueueLimits) -> None:
        self._context = context
        self._max_pending_count = limits.pending_count
        self._slots = asyncio.Semaphore(limits.slot_count)
        self._pending_count = 0

    @asynccontextmanager
    async def acquire_slot(self) -> AsyncIterator[None]:
        if self._pending_count >= self._max_pending_count:
            raise OverloadedError(f"node is computing its limit of {self._max_pending_count} models")
        self._pending_count += 1
        try:
            async with self._slots:
                yield
        finally:
            self._pending_count -= 1

    async def blend_model(self, runtime: FederationRuntime, plan: BlendPlan) -> ModelBytes:
        timeout_s = _LOAD_TIMEOUT_S + get_transfer_timeout_s(runtime.schema.size_bytes)
        (model,) = await Assembly(self._context, runtime, [plan]).blend_models(timeout_s)
        return model


class ModelReader:
    def __init__(self, context: NodeContext, cache: ModelCache) -> None:
        self._cache = cache
        self._context = context
        # New versions complete syncs, so they do not queue behind reads, whose inputs are often on disk.
        self._builds = _BlendQueue(context, _BUILD_LIMITS)
        self._recomputations = _BlendQueue(context, _RECOMPUTATION_LIMITS)
        self._new_versions = SharedTasks[tuple[str, int, int], CloudModel | None]()
        self._lineage_blends = SharedTasks[tuple[str, str, str], Bytes]()
        context.peers.register(ReadModel, self._serve_model)

    def add_model(self, model: Model, inputs: list[Upload], payload: Bytes) -> CloudModel:
        """Cache and describe a model that this node has just committed."""
        self._cache.put_payload(model, payload)
        return CloudModel(describe_model(model, inputs), payload)

    async def get_model(self, caller: Caller, min_version: int | None) -> ModelReply:
        """Read linearizably. Without a quorum, if `min_version` is stated, read this node's version."""
        context = self._context
        try:
            if min_version is None or context.has_peer_quorum:
                await context.ledger.wait_until_current()
            else:
                await context.ledger.wait_until_current(_ISOLATED_READ_TIMEOUT_S)
        except UnavailableError:
            runtime, client = get_client(context, caller)
            is_recent = time.monotonic() - context.ledger.confirmed_at < context.config.max_stale_read_s
            if (
                not is_recent
                or min_version is None
                or client.version < min_version
                or client.has_erased_input
            ):
                raise
            info, payload = await self._recompute_model(runtime, client)
            return ModelReply(ModelEnvelope(info, is_stale=True), payload)
        info, payload = await self.read_current_model(caller)
        if min_version is not None and info.version < min_version:
            raise ConflictError(
                f"min_version {min_version} is above version {info.version}, "
                f"the newest of client {caller.client_id!r}"
            )
        return ModelReply(ModelEnvelope(info), payload)

    async def read_current_model(self, caller: Caller) -> CloudModel:
        """Return the model of the client's latest upload. Only if it has none is a version built."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            runtime, client = get_client(self._context, caller)
            version = client.version
            try:
                if result := await (self._build_model if client.needs_model else self._recompute_model)(
                    runtime, client
                ):
                    return result
            except ExpiredError:
                if client.version == version:
                    raise
        raise UnavailableError(
            f"the model of client {caller.client_id!r} changed during {_MAX_ATTEMPT_COUNT} reads in a row"
        )

    def get_lineage(self, caller: Caller, version: int) -> ModelInfo:
        runtime, client = get_client(self._context, caller)
        if not 0 <= version <= client.version:
            raise NotFoundError(
                f"version {version} does not exist: "
                f"client {client.client_id!r} has versions 0 to {client.version}"
            )
        if version in (0, client.base_version):
            return _describe_initial_model(runtime, client, version)
        models = self._context.replica.list_models(caller.federation, client, version, limit=1)
        if not models or models[0].version != version:
            raise ExpiredError(f"the lineage of version {version} is older than history_retention_s")
        return describe_model(models[0], self._find_inputs(models[0]))

    async def _recompute_model(self, runtime: FederationRuntime, client: Client) -> CloudModel:
        if not (model := client.model):
            info = _describe_initial_model(runtime, client, client.version)
            return CloudModel(info, runtime.initial_payload)
        info = describe_model(model, self._find_inputs(model))
        if (payload := self._cache.get_payload(model)) is not None:
            _HITS.labels("local").inc()
        elif (payload := await self._fetch_from_owner(model)) is None:
            payload = await self._blend_once(model)
        return CloudModel(info, payload)

    async def _fetch_from_owner(self, model: Model) -> Bytes | None:
        """Return None if this node has to blend the model.

        Every node asks the same owner, so a client's retries share one blend and then find it cached.
        """
        peers = self._context.peers
        if (owner := self._choose_owner(model)) == peers.node_index:
            return None
        call = peers.start_call(owner, ReadModel(model), bool)
        deadline = time.monotonic() + _LOAD_TIMEOUT_S
        while not call.done() and peers.is_alive(owner):
            if time.monotonic() > deadline:
                raise OverloadedError(f"node {owner} has not blended the model within {_LOAD_TIMEOUT_S:g} s")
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
        runtime, inputs = (
            self._context.registry.get_active_runtime(model.federation),
            self._find_inputs(model),
        )
        plan = BlendPlan(inputs[0].attempt_id, inputs[0].upload_id, inputs[1:], model.get_weights())
        async with self._recomputations.acquire_slot():
            payload, digest = await self._recomputations.blend_model(runtime, plan)
        if digest != model.blend.digest:
            _logger.error("model_digest_mismatch", client_id=model.client_id, version=model.version)
            raise UnavailableError(f"version {model.version} was recomputed with another digest")
        self._cache.put_payload(model, payload)
        return payload

    async def _build_model(self, runtime: FederationRuntime, client: Client) -> CloudModel | None:
        assert client.upload
        key = runtime.federation.name, client.upload.upload_id, client.version
        return await self._new_versions.run(key, lambda: self._commit_version(runtime, client))

    async def _commit_version(self, runtime: FederationRuntime, client: Client) -> CloudModel | None:
        """Return None if the client has changed in the meantime, or a neighbor's upload is lost."""
        async with self._builds.acquire_slot():
            upload, version = client.upload, client.version
            if not upload or not client.needs_model:
                return None
            selection = runtime.attention.select_neighbors(client.index, None)
            plan = plan_blend(runtime.federation, upload.attempt_id, upload.upload_id, selection)
            try:
                payload, digest = await self._builds.blend_model(runtime, plan)
            except UploadLostError as error:
                if upload.upload_id in error.upload_ids:
                    raise
                return None
        blend = plan.create_blend(digest, self._context.config.node_index)
        record = ModelRecord(
            upload.federation, client.client_id, version, upload.upload_id, selection.profile, blend
        )
        try:
            model = (await self._context.ledger.commit(record)).model
        except OutcomeUnknownError as error:
            raise UnavailableError(str(error)) from error
        return self.add_model(model, [upload, *plan.neighbors], payload) if model else None

    def _find_inputs(self, model: Model) -> list[Upload]:
        upload_ids = model.get_upload_ids()
        inputs = self._context.replica.find_uploads(upload_ids)
        if len(inputs) != len(upload_ids):
            raise ExpiredError(f"the lineage of version {model.version} is older than history_retention_s")
        return inputs


def _describe_initial_model(runtime: FederationRuntime, client: Client, version: int) -> ModelInfo:
    return ModelInfo(client.client_id, version, runtime.federation.definition.initial_digest, [])
