"""Marks the current models that a release up to 0.3.0 committed with an upload that was already erased."""

import asyncio
from contextlib import suppress

import numpy as np

from fedkin.ledger.client_table import ClientTable
from fedkin.ledger.history.rows import Integers, sort_distinct
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import ErasedInputsRecord
from fedkin.ledger.rules.lifecycle import accepts_changes
from fedkin.ledger.state import Federation
from fedkin.protocol.errors import OutcomeUnknownError, UnavailableError
from fedkin.server.state.context import NodeContext

_RETRY_DELAY_S = 5.0
_CLIENTS_PER_STEP = 4096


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
    table, history, erased_ids = federation.table, federation.lifecycle.history_key, set()
    if not table.erased_indexes:
        return True
    for start in range(0, table.client_count, _CLIENTS_PER_STEP):
        input_ids = _list_input_ids(table, start, start + _CLIENTS_PER_STEP)
        if not await context.replica.write_checkpoint():
            return False
        # An input that has expired since it was listed is in no current model, so it marks none.
        erased_ids |= await asyncio.to_thread(_find_erased_ids, context, federation.name, input_ids)
    if not erased_ids:
        return True
    outcome = await context.ledger.commit(ErasedInputsRecord(federation.name, sorted(erased_ids), history))
    return outcome.verdict is Verdict.APPLIED


def _list_input_ids(table: ClientTable, start: int, stop: int) -> Integers:
    """Return the inputs of the unmarked models in a range of clients."""
    rows = table.columns[start:stop]
    is_checked = (rows["model"]["federation_id"] != 0) & (rows["has_erased_input"] == 0)
    neighbor_ids, indexes = table.list_neighbor_ids(start, stop)
    return np.append(rows["model"]["own_upload_id"][is_checked], neighbor_ids[is_checked[indexes - start]])


def _find_erased_ids(context: NodeContext, name: str, input_ids: Integers) -> set[int]:
    distinct_ids: list[int] = sort_distinct(input_ids).tolist()
    retained_ids = context.replica.database.history.filter_upload_ids(name, distinct_ids, is_retained=True)
    return set(distinct_ids) - retained_ids
