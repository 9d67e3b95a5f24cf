"""Reads of cloud models: which version to return, and building one for an upload that has none."""

import time
from dataclasses import dataclass
from typing import NamedTuple

from fedkin.ledger.records import ModelRecord
from fedkin.ledger.state import Client, Model, Upload
from fedkin.protocol.errors import (
    ConflictError,
    ExpiredError,
    NotFoundError,
    OutcomeUnknownError,
    UnavailableError,
)
from fedkin.protocol.messages import LineageEntry, ModelEnvelope, ModelInfo
from fedkin.protocol.schema import Bytes
from fedkin.server.authentication import Caller, get_client
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.model_cache import ModelCache
from fedkin.server.recomputation import Recomputer, find_inputs
from fedkin.server.slices.reader import UploadLostError
from fedkin.server.sync.blend_plan import plan_blend
from fedkin.server.sync.blend_queue import BlendQueue
from fedkin.server.tasks import SharedTasks

_MAX_ATTEMPT_COUNT = 5
# Without a quorum of peers a read barrier almost certainly fails, so a stale read does not wait long.
_ISOLATED_READ_TIMEOUT_S = 0.2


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


class ModelReader:
    def __init__(self, context: NodeContext, cache: ModelCache) -> None:
        self._cache = cache
        self._context = context
        # New versions complete syncs, so they do not queue behind reads, whose inputs are often on disk.
        self._builds = BlendQueue(context, slot_count=4, max_pending_count=96)
        self._recomputer = Recomputer(context, cache)
        self._new_versions = SharedTasks[tuple[str, int, int], CloudModel | None]()

    def add_model(self, model: Model, inputs: list[Upload], payload: Bytes) -> CloudModel:
        """Cache and describe a model that this node has just committed."""
        if self._context.may_cache(model):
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
            read_model = self._build_model if client.needs_model else self._recompute_model
            try:
                if result := await read_model(runtime, client):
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
        return describe_model(models[0], find_inputs(self._context, models[0]))

    async def _recompute_model(self, runtime: FederationRuntime, client: Client) -> CloudModel:
        if not (model := client.model):
            info = _describe_initial_model(runtime, client, client.version)
            return CloudModel(info, runtime.initial_payload)
        info = describe_model(model, find_inputs(self._context, model))
        return CloudModel(info, await self._recomputer.read_payload(model))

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


def _describe_initial_model(runtime: FederationRuntime, client: Client, version: int) -> ModelInfo:
    return ModelInfo(client.client_id, version, runtime.federation.definition.initial_digest, [])
