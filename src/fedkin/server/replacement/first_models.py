"""Versions of a client that has no upload of its own in its model."""

from typing import Literal

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import CopiedModelsRecord
from fedkin.ledger.state import Client
from fedkin.protocol.errors import ConflictError, OutcomeUnknownError, UnavailableError
from fedkin.server.operations.history import HistoryFinder
from fedkin.server.replacement.copies import ModelCopier, plan_copy
from fedkin.server.replacement.sources import Source
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.state.phases import get_time_ms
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
        """Try to commit a version with the remaining inputs of the client's model."""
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
        uploads = {each.upload_id: each for each in await self._history.find_inputs(runtime, model) or ()}
        if client.version != version:
            return False
        plan = plan_copy(federation, client, Source(source, model.version, model), uploads)
        if kind and plan.has_expired_input:  # The source has a later model by now.
            return False
        copy = await ModelCopier(runtime, self._coordinator).create_copy(plan, kind)
        record = CopiedModelsRecord(federation.name, history, [copy], get_time_ms())
        return (await self._context.ledger.commit(record)).verdict is Verdict.APPLIED
