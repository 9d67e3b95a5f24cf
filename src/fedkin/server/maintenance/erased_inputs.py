"""Marks the current models that a release up to 0.3.0 committed with an upload that was already erased."""

import asyncio
from contextlib import suppress

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import ErasedInputsRecord
from fedkin.ledger.rules.export_checks import list_input_ids
from fedkin.ledger.rules.lifecycle import accepts_changes
from fedkin.ledger.state import Federation
from fedkin.protocol.errors import OutcomeUnknownError, UnavailableError
from fedkin.server.state.context import NodeContext

_RETRY_DELAY_S = 5.0


async def mark_erased_inputs(context: NodeContext) -> None:
    """Check each federation that exists at the node's start once. An import rejects such models itself."""
    names = list(context.state.federations)
    while names := [name for name in names if not await _check_federation(context, name)]:
        await asyncio.sleep(_RETRY_DELAY_S)


async def _check_federation(context: NodeContext, name: str) -> bool:
    """Return False if the check must be repeated."""
    if not (federation := context.state.federations.get(name)):
        return True
    if accepts_changes(federation):
        with suppress(UnavailableError, OutcomeUnknownError):
            return await _commit_erased_inputs(context, federation)
    return False


async def _commit_erased_inputs(context: NodeContext, federation: Federation) -> bool:
    clients, history = federation.clients_by_index, federation.lifecycle.history_key
    if not any(client.erased_sequence for client in clients):
        return True
    models = [client.model for client in clients if client.model and not client.has_erased_input]
    if not await context.replica.write_checkpoint():
        return False

    def find_erased_ids() -> list[int]:
        """An input that has expired since `models` was read is in no current model, so it marks none."""
        input_ids = list_input_ids(models).tolist()
        stored = context.replica.database.history
        return sorted(set(input_ids) - stored.filter_upload_ids(federation.name, input_ids, is_retained=True))

    if not (erased_ids := await asyncio.to_thread(find_erased_ids)):
        return True
    outcome = await context.ledger.commit(ErasedInputsRecord(federation.name, erased_ids, history))
    return outcome.verdict is Verdict.APPLIED
