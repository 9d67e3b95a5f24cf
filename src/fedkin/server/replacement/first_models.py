"""Versions of a client that has no upload of its own in its model."""

from typing import Literal

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import CopiedModelsRecord
from fedkin.ledger.rules.replacement import MAX_REPLACEMENT_COUNT
from fedkin.ledger.state import Client, Federation, Upload
from fedkin.protocol.errors import ConflictError, OutcomeUnknownError, UnavailableError
from fedkin.server.operations.history import HistoryFinder
from fedkin.server.replacement.copies import CopyPlan, ModelCopier, plan_copy
from fedkin.server.replacement.sources import Source
from fedkin.server.runtime.wall_clock import assign_time_ms
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.coordinator import Coordinator


class FirstModels:
    def __init__(self, context: NodeContext, coordinator: Coordinator, history: HistoryFinder) -> None:
        self._context = context
        self._coordinator = coordinator
        self._history = history

    async def copy_model(self, runtime: FederationRuntime, client: Client, source: Client) -> None:
        """Give `client` the current model of `source`."""
        if client.highest_sequence > client.erased_sequence:
            raise ConflictError(f"client {client.client_id!r} has uploaded, so it has a model of its own")
        if not (source.token_hash and source.model):
            raise ConflictError(f"client {source.client_id!r} is revoked, or has no model yet")
        if source.partition != client.partition:
            raise ConflictError(
                f"client {source.client_id!r} is in partition {source.partition!r}, but "
                f"{client.client_id!r} is in {client.partition!r}"
            )
        if source.is_fenced or not await self._commit_copy(runtime, client, source, "like"):
            raise UnavailableError(
                f"client {client.client_id!r} or {source.client_id!r} has changed meanwhile"
            )

    async def remove_erased_inputs(self, runtime: FederationRuntime, client: Client) -> None:
        """Try to commit a version without erased inputs, in which latest uploads replace the old ones."""
        try:
            await self._commit_copy(runtime, client, client, None)
        except OutcomeUnknownError as error:
            raise UnavailableError(str(error)) from error

    async def _commit_copy(
        self, runtime: FederationRuntime, client: Client, source: Client, kind: Literal["like"] | None
    ) -> bool:
        federation, version, model = runtime.federation, client.version, source.model
        assert model
        history = federation.lifecycle.history_key
        inputs = await self._history.find_inputs(runtime, model)
        if kind and not (inputs and source.model == model):
            return False
        round_ids = [each.round_id for each in inputs or ()]
        round_ids += [each.round_id for each in source.replacements[-1:] if each.kind == "like"]
        last_round_id = max(round_ids) if kind else None
        uploads = {
            each.upload_id: each
            for each in inputs or ()
            if not await self._may_be_discarded(runtime, each, last_round_id)
        }
        owners = (federation.clients[each.client_id] for each in uploads.values())
        if client.version != version or any(each.is_fenced for each in owners):
            return False
        plan = plan_copy(federation, client, Source(source, model.version, model), uploads)
        if not kind:
            plan = _replace_old_inputs(federation, plan)
            if plan.is_exact and not client.has_erased_input:
                return False
        copy = await ModelCopier(runtime, self._coordinator).create_copy(plan, kind)
        # `is_erasure_incomplete` needs a later time than that of an erasure at level 1, whatever the clocks.
        min_time_ms = client.erased_time_ms + 1 if kind and client.erasure_floor_version is None else 0
        record = CopiedModelsRecord(federation.name, history, [copy], max(assign_time_ms(), min_time_ms))
        return (await self._context.ledger.commit(record)).verdict is Verdict.APPLIED

    async def _may_be_discarded(
        self, runtime: FederationRuntime, upload: Upload, last_round_id: int | None
    ) -> bool:
        """Whether a rollback of its client has returned to before `upload`, and none has undone that.

        `last_round_id` is that of the last input of the model that has `upload`, or of its `like` copy.
        If the point of a rollback is unknown, only a model that was built after it shows that it has kept
        `upload`. With None, such a rollback counts as having kept it.
        """
        owner = runtime.federation.clients[upload.client_id]
        if owner.model and owner.model.own_upload_id == upload.upload_id:
            return False
        version, replacements = owner.version, owner.replacements
        for index, replacement in reversed(list(enumerate(replacements))):
            may_have_gap = index == 0 and len(replacements) == MAX_REPLACEMENT_COUNT
            if last_round_id is not None and may_have_gap and version > replacement.version:
                # The ledger drops the replacements between the first two.
                return last_round_id <= replacements[1].round_id
            if replacement.kind != "rollback" or replacement.version > version:
                continue
            if upload.sequence > replacement.sequence:
                return False
            if replacement.is_initial:
                return True
            restored = await self._history.find_model(runtime, owner.client_id, replacement.version)
            if not restored:
                return last_round_id is not None and last_round_id <= replacement.round_id
            if upload.upload_id >= restored.own_upload_id:
                return upload.upload_id > restored.own_upload_id
            version = replacement.source_version
        return False


def _replace_old_inputs(federation: Federation, plan: CopyPlan) -> CopyPlan:
    """Release the superseded uploads that only models retain. The first input gives the shape, and stays."""
    inputs = plan.inputs[:1]
    for each in plan.inputs[1:]:
        latest = (owner := federation.clients[each.client_id]).upload
        is_old = each.upload_id <= federation.retention.upload_horizon
        inputs.append(latest if is_old and latest and latest.sequence > owner.partition_sequence else each)
    is_unchanged = [each.upload_id for each in inputs] == [each.upload_id for each in plan.inputs]
    return plan._replace(inputs=inputs, is_exact=plan.is_exact and is_unchanged)
