"""Turns a federation's changes into the records of its chain in the archive.

A chain has at most one unconfirmed record. Changes behind it only mark their clients, so an outage of the
archive cannot grow the state beyond the client count.
"""

import msgspec

from fedkin.ledger.archive_state import Chain, ClusterArchive
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.records import (
    CredentialRecord,
    ErasureRecord,
    ExtensionRecord,
    FenceRecord,
    PartitionRecord,
    PhaseRecord,
    RollbackLogRecord,
    SettingsRecord,
)
from fedkin.ledger.state import Client, Federation, LedgerState
from fedkin.protocol.admin import MAX_CREDENTIAL_COUNT
from fedkin.protocol.archive import ArchivedCredential, ArchivedPhase, ControlRecord
from fedkin.protocol.extensions import list_extensions
from fedkin.protocol.messages import Phase
from fedkin.protocol.schema import compute_digest

ControlChange = (
    CredentialRecord
    | ErasureRecord
    | ExtensionRecord
    | PartitionRecord
    | SettingsRecord
    | PhaseRecord
    | FenceRecord
    | RollbackLogRecord
)

_ARCHIVED_PHASES: dict[Phase, ArchivedPhase] = {
    "active": "active",
    "paused": "active",
    "suspended": "suspended",
    "moved": "moved",
}


def track_record(state: LedgerState, record: ControlChange) -> None:
    """Call it after `record` was applied."""
    client_ids = [record.client_id] if isinstance(record, ErasureRecord) else []
    if isinstance(record, CredentialRecord | PartitionRecord):
        client_ids = [change.client_id for change in record.changes]
    if federation := state.federations.get(record.federation):  # A redirect outlasts a deletion.
        track_change(state, federation, *client_ids)


def track_change(state: LedgerState, federation: Federation, *client_ids: str) -> None:
    """Archive the settings, the phase and the credentials of `client_ids` with the next record."""
    if not (chain := federation.lifecycle.chain):
        return
    indexes = {federation.clients[client_id].index for client_id in client_ids}
    chain.changed_client_indexes = sorted(
        {index for index in indexes if index < chain.next_client_index}.union(chain.changed_client_indexes)
    )
    chain.has_later_changes = True
    if not chain.intent:
        phase = "active" if chain.is_resuming else _ARCHIVED_PHASES[federation.lifecycle.phase]
        chain.intent = _create_record(state, federation, chain, phase)
        chain.is_intent_complete = not chain.has_later_changes


def end_chain(state: LedgerState, federation: Federation, phase: ArchivedPhase) -> None:
    """Queue the last records of a federation that this cluster gives up, with `phase` unless it has moved."""
    if not (chain := federation.lifecycle.chain):
        return
    federation.lifecycle.chain, records = None, state.cluster.archive.final_records
    if chain.intent:
        records.append(chain.intent)
        chain.next_index += 1
    has_moved = federation.lifecycle.phase == "moved"
    if chain.has_later_changes or not has_moved:
        record = _create_record(state, federation, chain, "moved" if has_moved else phase)
        is_truncated = chain.has_later_changes
        records.append(msgspec.structs.replace(record, base_index=None) if is_truncated else record)


def drop_chains(state: LedgerState, changes: Changes) -> None:
    """Give up every chain, with the records that are not written yet."""
    state.cluster.archive.final_records = []
    for federation in state.federations.values():
        if federation.lifecycle.chain:
            federation.lifecycle.chain = None
            changes.federation_names.add(federation.name)


def drop_writer(state: LedgerState, changes: Changes) -> None:
    """The cluster is a copy or was rolled back, so it must write nothing in the name of its original."""
    drop_chains(state, changes)
    if (archive := state.cluster.archive).writer_id:
        state.cluster.archive = ClusterArchive(archive.generation + 1)


def _create_record(
    state: LedgerState, federation: Federation, chain: Chain, phase: ArchivedPhase
) -> ControlRecord:
    """Move up to `MAX_CREDENTIAL_COUNT` clients from the backlog of `chain` into a record."""
    cluster, lifecycle, all_clients = state.cluster, federation.lifecycle, federation.clients_by_index
    clients = [all_clients[index] for index in chain.changed_client_indexes[:MAX_CREDENTIAL_COUNT]]
    del chain.changed_client_indexes[:MAX_CREDENTIAL_COUNT]
    end_index = min(len(all_clients), chain.next_client_index + MAX_CREDENTIAL_COUNT - len(clients))
    clients += all_clients[chain.next_client_index : end_index]
    chain.next_client_index = end_index
    chain.has_later_changes = bool(chain.changed_client_indexes) or end_index < len(all_clients)
    # `cluster.digest` covers the random ids of all earlier entries, so two histories get different nonces.
    identity = (cluster.digest, cluster.position, federation.name, chain.next_index)
    return ControlRecord(
        federation=federation.name,
        origin_id=chain.origin_id,
        index=chain.next_index,
        nonce=compute_digest(msgspec.msgpack.encode(identity))[:32],
        writer_id=cluster.archive.writer_id,
        history_id=lifecycle.get_history_id(cluster.archive.cluster_id, cluster.restore_count),
        round_id=federation.get_round_id(cluster.position),
        phase=phase,
        location=cluster.locations.get(federation.name) if phase == "moved" else None,
        settings=federation.settings,
        counter_floor=lifecycle.counter_floor,
        credential_time_ms=lifecycle.credential_time_ms,
        credentials={client.client_id: _describe_credential(client) for client in clients},
        base_index=chain.first_index if chain.archived_round_id or not chain.has_later_changes else None,
        extension_count=len(federation.definition.earlier_shapes),
        rollback_log=lifecycle.rollback_log,
        extensions=list_extensions(federation.definition.list_shapes()) if cluster.level >= 2 else [],
    )


def _describe_credential(client: Client) -> ArchivedCredential:
    return ArchivedCredential(
        client.credential_time_ms,
        client.credential_generation,
        client.token_hash,
        client.erased_time_ms,
        client.erased_sequence,
        client.retired_token_prefixes,
        client.partition,
        client.partition_time_ms,
        client.erasure_floor_version,
    )
