"""What a checkpoint hands to the history."""

from collections.abc import Iterable
from typing import NamedTuple

from fedkin.ledger.history.policy import Erasure, Policy
from fedkin.ledger.history.rows import Batch, create_model_batch, create_upload_batch
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.state import Client, Federation, LedgerState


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
    cluster, ids = state.cluster, {name: each.federation_id for name, each in state.federations.items()}
    erased_clients: dict[str, list[Client]] = {name: [] for name in changes.federation_names}
    for (name, _), client in changes.erased_clients.items():
        erased_clients.setdefault(name, []).append(client)
    uploads = [each for each in changes.list_uploads(state) if each.federation in ids]
    expiry_keys = [-changes.expiry_ages_s.get(each.upload_id, 0) or cluster.position for each in uploads]
    models = [each for each in changes.list_models(state) if each.federation in ids]
    return HistoryUpdate(
        cluster.position,
        cluster.last_upload_id,
        ids,
        {
            ids[name]: _create_policy(state.federations[name], clients)
            for name, clients in erased_clients.items()
            if name in ids
        },
        create_upload_batch(uploads, [ids[each.federation] for each in uploads], expiry_keys),
        create_model_batch(models, [ids[each.federation] for each in models]),
    )


def describe_state(state: LedgerState) -> HistoryUpdate:
    """Return an update without rows that has every federation's policy and all its erasures."""
    policies = {
        each.federation_id: _create_policy(each, each.list_erased_clients())
        for each in state.federations.values()
    }
    return create_history_update(state, Changes())._replace(policies=policies)


def _create_policy(federation: Federation, erased_clients: Iterable[Client]) -> Policy:
    erasures = {
        each.client_id.encode(): Erasure(each.erased_sequence, each.first_unerased_version)
        for each in erased_clients
    }
    return Policy(federation.name, federation.lifecycle.import_position, federation.retention, erasures)
