"""What a checkpoint hands to the history."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from fedkin.ledger.history.policy import Erasure, Policy
from fedkin.ledger.history.rows import (
    MODELS,
    UPLOADS,
    Batch,
    Rows,
    Table,
    concatenate_batches,
    create_model_batch,
    create_upload_batch,
)
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.state import Client, Federation, LedgerState

Federations: TypeAlias = Mapping[int, Federation]
"""By id."""


class HistoryUpdate(NamedTuple):
    position: int
    last_upload_id: int
    federation_ids: dict[str, int]
    """Of all federations."""
    policies: dict[int, Policy]
    """Of the federations that have changed, with only their new erasures."""
    uploads: Batch
    models: Batch


def create_history_update(state: LedgerState, changes: Changes) -> HistoryUpdate:
    """The update has no rows until `add_history_rows`."""
    cluster, ids = state.cluster, {name: each.federation_id for name, each in state.federations.items()}
    erased_clients: dict[str, list[Client]] = {name: [] for name in changes.federation_names}
    for (name, _), client in changes.erased_clients.items():
        erased_clients.setdefault(name, []).append(client)
    return HistoryUpdate(
        cluster.position,
        cluster.last_upload_id,
        ids,
        {
            ids[name]: _create_policy(state.federations[name], clients)
            for name, clients in erased_clients.items()
            if name in ids
        },
        concatenate_batches(UPLOADS, []),
        concatenate_batches(MODELS, []),
    )


def add_history_rows(update: HistoryUpdate, federations: Federations, changes: Changes) -> HistoryUpdate:
    """`federations` are those of `update`. Run it in a thread, since each NumPy call releases the GIL."""
    return update._replace(
        uploads=_create_upload_batch(federations, changes, update.federation_ids, update.position),
        models=_create_model_batch(federations, changes, update.federation_ids),
    )


def describe_state(state: LedgerState) -> HistoryUpdate:
    """Return an update without rows that has every federation's policy and all its erasures."""
    policies = {
        each.federation_id: _create_policy(each, each.list_erased_clients())
        for each in state.federations.values()
    }
    return create_history_update(state, Changes())._replace(policies=policies)


def _create_upload_batch(
    federations: Federations, changes: Changes, ids: dict[str, int], position: int
) -> Batch:
    rows, is_kept = _convert_rows(federations, changes.get_upload_rows(), UPLOADS)
    rows["expiry_key"] = position
    uploads = [each for each in changes.uploads.values() if each.federation in ids]
    expiry_keys = [-changes.expiry_ages_s.get(each.upload_id, 0) or position for each in uploads]
    imported = create_upload_batch(uploads, [ids[each.federation] for each in uploads], expiry_keys)
    return _merge_batches(UPLOADS, Batch(rows).select_rows(is_kept), imported)


def _create_model_batch(federations: Federations, changes: Changes, ids: dict[str, int]) -> Batch:
    source = changes.get_model_rows()
    rows, is_kept = _convert_rows(federations, source.rows, MODELS)
    batch = Batch(rows, source.neighbor_upload_ids, source.weights).select_rows(is_kept)
    models = [each for each in changes.models if each.federation in ids]
    return _merge_batches(
        MODELS, batch, create_model_batch(models, [ids[each.federation] for each in models])
    )


def _convert_rows(federations: Federations, source: Rows, table: Table) -> tuple[Rows, NDArray[np.bool_]]:
    """Return the rows of rounds in the layout of `table`, and for each whether its federation exists."""
    rows = np.zeros(len(source), table.dtype)
    for name in set(table.dtype.names or ()).intersection(source.dtype.names or ()):
        rows[name] = source[name]
    owners = map(federations.get, source["federation_id"].tolist())
    rows["client_id"] = [
        federation.clients_by_index[index].client_id if federation else ""
        for federation, index in zip(owners, source["client_index"].tolist(), strict=True)
    ]
    return rows, rows["client_id"] != b""


def _merge_batches(table: Table, ordered: Batch, other: Batch) -> Batch:
    if not len(other.rows):
        return ordered
    batch = concatenate_batches(table, [ordered, other])
    return batch.select_rows(np.argsort(batch.rows[table.key], kind="stable"))


def _create_policy(federation: Federation, erased_clients: Iterable[Client]) -> Policy:
    erasures = {
        each.client_id.encode(): Erasure(each.erased_sequence, each.first_unerased_version)
        for each in erased_clients
    }
    return Policy(federation.name, federation.lifecycle.import_position, federation.retention, erasures)
