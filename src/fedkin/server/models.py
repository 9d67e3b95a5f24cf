"""Reads of cloud models. A model is not stored: it is recomputed from its lineage."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from typing import NamedTuple

import structlog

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
from fedkin.protocol.schema import Bytes
from fedkin.server.authentication import Caller, get_client
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.recent_models import RecentModels
from fedkin.server.sync.assembler import MissingInputsError
from fedkin.server.sync.blend_plan import BlendPlan
from fedkin.server.sync.coordinator import Coordinator

_SLOT_COUNT_PER_PROCESS = 4
# A read can wait seconds for its inputs. Without a bound of their own, reads would fill the node's admission
# limit and starve the syncs. See journal/scale.md.
MAX_PENDING_READS = 96
# A version whose inputs stay unreadable this long is replaced by a higher one, built without them.
RECOMPUTE_TIMEOUT_S = 8.0
_MAX_BUILD_ATTEMPTS = 5
_MAX_RECENT_BYTES = 32 * 2**20
_LINEAGE_ENTRY_BYTES = 300
# Without a quorum of peers a read barrier almost certainly fails, so a stale read does not wait long.
_ISOLATED_READ_TIMEOUT_S = 0.2

_logger = structlog.get_logger()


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
    def __init__(self, context: NodeContext, coordinator: Coordinator, process_count: int) -> None:
        self._context = context
        self._coordinator = coordinator
        self._blend_slots = asyncio.Semaphore(_SLOT_COUNT_PER_PROCESS * process_count)
        self._pending_count = 0
        self._recent_models = RecentModels[CloudModel](_MAX_RECENT_BYTES)

    async def get_model(self, caller: Caller, min_version: int | None) -> ModelReply:
        """Read linearizably. If that fails and `min_version` is stated, read this node's version."""
        context = self._context
        try:
            if min_version is None or context.has_peer_quorum:
                await context.ledger.wait_until_current()
            else:
                await context.ledger.wait_until_current(_ISOLATED_READ_TIMEOUT_S)
            info, payload = await self.read_current_model(caller)
        except OverloadedError:
            raise
        except UnavailableError:
            runtime, client = get_client(context, caller)
            if min_version is None or client.version < min_version or client.has_erased_input:
                raise
            info, payload = await self._recompute_model(runtime, client)
            return ModelReply(ModelEnvelope(info, is_stale=True), payload)
        if min_version is not None and info.version < min_version:
            raise ConflictError(
                f"min_version {min_version} is above version {info.version}, "
                f"the newest of client {caller.client_id!r}"
            )
        return ModelReply(ModelEnvelope(info), payload)

    async def read_current_model(self, caller: Caller) -> CloudModel:
        """Return the model of the client's latest upload, building a new version if necessary."""
        for _ in range(_MAX_BUILD_ATTEMPTS):
            runtime, client = get_client(self._context, caller)
            version = client.version
            if not client.needs_model:
                try:
                    return await self._recompute_model(runtime, client)
                except (MissingInputsError, ExpiredError):
                    if client.version != version:
                        continue
            if client.upload and (result := await self._build_model(runtime, client, client.upload)):
                return result
        raise UnavailableError(
            f"client {caller.client_id!r} changed during {_MAX_BUILD_ATTEMPTS} reads in a row"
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
            return CloudModel(
                _describe_initial_model(runtime, client, client.version), runtime.initial_payload
            )
        key = runtime.federation.name, client.client_id, model.version
        size_bytes = runtime.schema.size_bytes + _LINEAGE_ENTRY_BYTES * len(model.get_weights())
        return await self._recent_models.get_model(key, size_bytes, lambda: self._blend_lineage(model))

    async def _blend_lineage(self, model: Model) -> CloudModel:
        inputs = self._find_inputs(model)
        plan = BlendPlan(inputs[1:], model.get_weights())
        async with self._acquire_blend_slot():
            result = await self._coordinator.compute_blend(inputs[0], plan, RECOMPUTE_TIMEOUT_S)
        if result.digest != model.blend.digest:
            _logger.error("model_digest_mismatch", client_id=model.client_id, version=model.version)
            raise UnavailableError(f"version {model.version} was recomputed with another digest")
        return CloudModel(describe_model(model, inputs), result.payload)

    async def _build_model(
        self, runtime: FederationRuntime, client: Client, upload: Upload
    ) -> CloudModel | None:
        """Commit the next version. Return None if the client changed in the meantime."""
        version = client.version
        async with self._acquire_blend_slot():
            selection = runtime.attention.select_neighbors(client.index, None)
            plan = BlendPlan.from_selection(runtime.federation, selection)
            result = await self._coordinator.build_model(upload, plan)
        blend = result.plan.create_blend(result.digest)
        record = ModelRecord(
            upload.federation, client.client_id, version, upload.upload_id, selection.profile, blend
        )
        try:
            model = (await self._context.ledger.commit(record)).model
        except OutcomeUnknownError as error:
            raise UnavailableError(str(error)) from error
        if not model:
            return None
        return CloudModel(describe_model(model, [upload, *result.plan.neighbors]), result.payload)

    @asynccontextmanager
    async def _acquire_blend_slot(self) -> AsyncIterator[None]:
        if self._pending_count >= MAX_PENDING_READS:
            raise OverloadedError(f"node is recomputing its limit of {MAX_PENDING_READS} models")
        self._pending_count += 1
        try:
            async with self._blend_slots:
                yield
        finally:
            self._pending_count -= 1

    def _find_inputs(self, model: Model) -> list[Upload]:
        upload_ids = model.get_upload_ids()
        inputs = self._context.replica.find_uploads(upload_ids)
        if len(inputs) != len(upload_ids):
            raise ExpiredError(f"the lineage of version {model.version} is older than history_retention_s")
        return inputs


def _describe_initial_model(runtime: FederationRuntime, client: Client, version: int) -> ModelInfo:
    return ModelInfo(client.client_id, version, runtime.federation.definition.initial_digest, [])
