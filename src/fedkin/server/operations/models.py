"""Reads of cloud models: which version to return, and building one for an upload that has none."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import structlog
from msgspec.structs import replace

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.ledger.records import ModelRecord
from fedkin.ledger.rules.lifecycle import accepts_changes
from fedkin.ledger.state import Client, Model, Upload
from fedkin.protocol.errors import (
    ConflictError,
    ExpiredError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    UnavailableError,
)
from fedkin.protocol.messages import LineageEntry, ModelEnvelope, ModelInfo, Receipt
from fedkin.protocol.schema import Bytes, Schema
from fedkin.server.holder.reader import UploadLostError
from fedkin.server.operations.history import HistoryFinder
from fedkin.server.operations.lineage_check import LineageCheck
from fedkin.server.runtime.wall_clock import assign_time_ms
from fedkin.server.state.authentication import Caller, get_client
from fedkin.server.state.base_versions import record_model_read
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.coordinator import Coordinator
from fedkin.server.sync.plan import ModelDraft, plan_blend, plan_repeat
from fedkin.server.timeouts import FAILURE_TIMEOUT_S, ISOLATED_READ_TIMEOUT_S, UPLOAD_TIMEOUT_S

_logger = structlog.get_logger()


class CloudModel(NamedTuple):
    info: ModelInfo
    payload: Bytes
    schema: Schema
    """That of the first input, or of the client's version 0."""

    def create_reply(self, *, is_stale: bool = False, receipt: Receipt | None = None) -> "ModelReply":
        return ModelReply(ModelEnvelope(self.info, is_stale, receipt), self.payload, self.schema)


class ModelReply(NamedTuple):
    envelope: ModelEnvelope
    payload: Bytes
    schema: Schema


class _DigestMismatchError(UnavailableError):
    def __init__(self, model: Model, digest: str) -> None:
        super().__init__(f"version {model.version} was recomputed with another digest")
        self.model = model
        self.digest = digest


def describe_model(client: Client, model: Model, inputs: list[Upload]) -> ModelInfo:
    lineage = [
        LineageEntry(upload.client_id, upload.sequence, upload.round_id, upload.digest, weight)
        for upload, weight in zip(inputs, model.get_weights(), strict=True)
    ]
    replacement, blend = client.find_replacement(model.version, inputs), model.blend
    return ModelInfo(model.client_id, model.version, blend.digest, lineage, blend.omitted_weight, replacement)


class ModelReader:
    def __init__(
        self,
        context: NodeContext,
        coordinator: Coordinator,
        history: HistoryFinder,
        lineages: LineageCheck,
        remove_erased_inputs: Callable[[FederationRuntime, Client], Awaitable[None]],
    ) -> None:
        """`remove_erased_inputs` rebuilds the model of a client that has no upload."""
        self._context = context
        self._coordinator = coordinator
        self._history = history
        self._lineages = lineages
        self._remove_erased_inputs = remove_erased_inputs

    async def get_model(self, caller: Caller, min_version: int | None) -> ModelReply:
        """Read linearizably. Without a quorum, if `min_version` is stated, read this node's version."""
        context = self._context
        try:
            if min_version is None or context.has_peer_quorum:
                await context.ledger.wait_until_current()
            else:
                await context.ledger.wait_until_current(ISOLATED_READ_TIMEOUT_S)
        except UnavailableError:
            runtime, client = get_client(context, caller)
            if (
                not context.can_read_stale
                or min_version is None
                or client.version < min_version
                or client.has_erased_input
            ):
                raise
            return (await self._recompute_model(runtime, client)).create_reply(is_stale=True)
        model = await self.read_current_model(caller)
        if min_version is not None and model.info.version < min_version:
            raise ConflictError(
                f"min_version {min_version} is above version {model.info.version}, "
                f"the newest of client {caller.client_id!r}"
            )
        return model.create_reply()

    async def read_current_model(self, caller: Caller) -> CloudModel:
        """Return the model of the client's latest upload. Only if it has none is a version built."""
        deadline, delay_s = time.monotonic() + UPLOAD_TIMEOUT_S, HEARTBEAT_INTERVAL_S / 2
        while True:
            runtime, client = get_client(self._context, caller)
            version = client.version
            read_model = self._build_model if client.needs_model else self._recompute_or_replace_model
            cause = UnavailableError(f"the model of client {caller.client_id!r} changed during each read")
            try:
                if result := await read_model(runtime, client):
                    await record_model_read(self._context, caller, client, result.info.version)
                    return result
            except ExpiredError:
                if client.version == version:
                    raise
            except UnavailableError as error:
                cause, delay_s = error, min(2 * delay_s, FAILURE_TIMEOUT_S)
                await asyncio.sleep(delay_s)
            if time.monotonic() > deadline:
                raise cause

    async def rebuild_model(self, runtime: FederationRuntime, client: Client) -> None:
        """Try to commit a new version from the latest uploads, which releases the current one's inputs."""
        await self._build_model(runtime, client)

    async def recompute_base(self, caller: Caller, version: int, digest: str) -> CloudModel | None:
        """Blend a version that the caller has. The digest identifies it, so this needs no read barrier.

        Return None if it has another digest, is not in the federation's encoding, or has lost an input.
        """
        runtime, client = get_client(self._context, caller)
        if digest == (initial := create_initial_model(runtime, client, version)).info.digest:
            return initial if initial.schema is initial.schema.declared else None
        if not 0 < version <= client.version or client.is_version_erased(version):
            return None
        try:
            return await self._blend_version(caller, version, digest)
        except _DigestMismatchError:
            return None

    async def get_lineage(self, caller: Caller, version: int) -> ModelInfo:
        runtime, client = get_client(self._context, caller)
        if not 0 <= version <= client.version:
            raise NotFoundError(
                f"version {version} does not exist: "
                f"client {client.client_id!r} has versions 0 to {client.version}"
            )
        mark = client.restore_mark
        if version == 0 and runtime.shapes.newest_index and mark and mark.is_enrolled_later:
            # An enrollment that the restore has lost may have given version 0 another shape.
            raise ExpiredError(f"version 0 is unknown, since the restored backup lacks {client.client_id!r}")
        if client.is_initial_version(version):
            return create_initial_model(runtime, client, version).info
        if client.is_version_erased(version):
            raise ExpiredError(f"the lineage of version {version} was erased")
        if not (model := await self._history.find_model(runtime, client.client_id, version)):
            raise ExpiredError(f"the lineage of version {version} is older than history_retention_s")
        return describe_model(client, model, await self._find_inputs(runtime, model))

    async def read_version(self, caller: Caller, version: int) -> CloudModel:
        """Blend a retained version again. Raises `ExpiredError` if one of its inputs is not retained."""
        info = await self.get_lineage(caller, version)
        if not info.lineage:
            return create_initial_model(*get_client(self._context, caller), version)
        if (model := await self._blend_version(caller, version, info.digest)) is None:
            raise ExpiredError(f"an input of version {version} is older than upload_retention_s, or erased")
        return model._replace(info=info)

    async def _blend_version(self, caller: Caller, version: int, digest: str) -> CloudModel | None:
        """Return None if the version has another digest, or one of its inputs is not retained."""
        runtime, client = get_client(self._context, caller)
        model = await self._history.find_model(runtime, client.client_id, version)
        if not model or model.blend.digest != digest:
            return None
        inputs = await self._find_inputs(runtime, model)
        if not self._are_retained(runtime, inputs):
            return None
        try:
            return await self._blend_inputs(runtime, model, inputs)
        except UploadLostError:  # The holders may have deleted an input since the check.
            await self._context.ledger.wait_until_current()
            if self._are_retained(runtime, inputs):
                raise
            return None

    def _are_retained(self, runtime: FederationRuntime, inputs: list[Upload]) -> bool:
        clients = runtime.federation.clients
        return all(
            self._context.is_retained(each) and each.sequence > clients[each.client_id].erased_sequence
            for each in inputs
        )

    async def _recompute_or_replace_model(
        self, runtime: FederationRuntime, client: Client
    ) -> CloudModel | None:
        """Build a new version only if a quorum confirms that the current one's lineage has another digest."""
        try:
            return await self._recompute_model(runtime, client)
        except _DigestMismatchError as error:
            model, can_commit = error.model, accepts_changes(runtime.federation)
            if not (can_commit and await self._lineages.confirm_digest(runtime, model, error.digest)):
                raise
        if client.model != model or self._context.registry.runtimes.get(model.federation) is not runtime:
            return None
        _logger.warning("model_lineage_invalid", client_id=model.client_id, version=model.version)
        return await self._build_model(runtime, client)

    async def _recompute_model(self, runtime: FederationRuntime, client: Client) -> CloudModel:
        if not (model := client.model):
            return create_initial_model(runtime, client, client.version)
        return await self._blend_inputs(runtime, model, await self._find_inputs(runtime, model))

    async def _blend_inputs(
        self, runtime: FederationRuntime, model: Model, inputs: list[Upload]
    ) -> CloudModel:
        plan = plan_repeat(runtime.federation, inputs, model.get_weights())
        payload, digest = await self._coordinator.blend_model(runtime, plan)
        if digest != model.blend.digest:
            self._coordinator.blends.remove_blend(inputs[0].attempt_id)
            _logger.error("model_digest_mismatch", client_id=model.client_id, version=model.version)
            raise _DigestMismatchError(model, digest)
        info = describe_model(runtime.federation.clients[model.client_id], model, inputs)
        return CloudModel(info, payload, runtime.get_schema(inputs[0].attempt_id))

    async def _build_model(self, runtime: FederationRuntime, client: Client) -> CloudModel | None:
        """Return None if the client or a neighbor has changed meanwhile, or a neighbor's upload is lost."""
        upload, version = client.upload, client.version
        if client.is_fenced:
            raise OverloadedError(f"federation {runtime.federation.name!r} is being rolled back")
        if not upload:
            await self._remove_erased_inputs(runtime, client)
            return None
        blend = self._coordinator.blends.find_blend(upload.attempt_id)
        if not (draft := (blend and blend.draft) or self._create_draft(runtime, client, upload)):
            return None
        plan = draft.plan
        try:
            payload, digest = await self._coordinator.blend_model(runtime, plan, draft)
        except UploadLostError as error:
            if upload.upload_id in error.upload_ids:
                raise
            return None
        record = ModelRecord(
            upload.federation,
            client.client_id,
            version,
            upload.upload_id,
            draft.profile,
            plan.create_blend(digest),
            plan.create_basis(draft.settings_generation),
            draft.start_position,
            assign_time_ms(),
        )
        try:
            model = (await self._context.ledger.commit(record)).model
        except OutcomeUnknownError as error:
            raise UnavailableError(str(error)) from error
        self._coordinator.blends.discard_draft(draft)
        if not model and not client.needs_model and client.upload == upload:
            # Another request for the same blend may have committed it first.
            model = client.model if client.model and client.model.blend == record.blend else None
        if not model:
            return None
        replacement = client.find_replacement(model.version, [upload])
        info = replace(plan.describe_model(upload, model), replacement=replacement)
        return CloudModel(info, payload, runtime.get_schema(upload.attempt_id))

    def _create_draft(self, runtime: FederationRuntime, client: Client, upload: Upload) -> ModelDraft | None:
        settings_generation, start_position = (
            runtime.settings_generation,
            self._context.state.cluster.position,
        )
        selection = runtime.attention.select_neighbors(client.index, None)
        plan = plan_blend(runtime.federation, (upload.attempt_id, upload.upload_id, client.index), selection)
        return plan and ModelDraft(plan, selection.profile, settings_generation, start_position)

    async def _find_inputs(self, runtime: FederationRuntime, model: Model) -> list[Upload]:
        if (inputs := await self._history.find_inputs(runtime, model)) is None:
            raise ExpiredError(f"the lineage of version {model.version} is older than history_retention_s")
        return inputs


def create_initial_model(
    runtime: FederationRuntime, client: Client, version: int, shape_index: int | None = None
) -> CloudModel:
    """The default shape is that of the client's enrollment, so no extension changes a version's digest."""
    shapes = runtime.shapes
    index = shapes.get_enrollment_index(client.index) if shape_index is None else shape_index
    digest, replacement = shapes.descriptions[index].initial_digest, client.find_replacement(version, [])
    info = ModelInfo(client.client_id, version, digest, [], replacement=replacement)
    return CloudModel(info, shapes.get_initial_payload(index), shapes.get_schema(index))
