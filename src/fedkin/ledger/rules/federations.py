"""The rules for a federation's creation, settings, credentials and deletion."""

from fedkin.ledger.outcomes import Changes, Verdict
from fedkin.ledger.records import (
    CredentialRecord,
    DeletionRecord,
    FederationRecord,
    InitialChunkRecord,
    SettingsRecord,
)
from fedkin.ledger.rules import imports, lifecycle
from fedkin.ledger.state import (
    Client,
    Federation,
    FederationDefinition,
    InitialChunks,
    LedgerState,
)
from fedkin.protocol.schema import compute_digest


def apply_initial_chunk(state: LedgerState, record: InitialChunkRecord) -> Verdict:
    cluster = state.cluster
    if record.attempt_id not in cluster.initial_chunks and state.is_attempt_expired(record.attempt_id):
        return Verdict.ATTEMPT_EXPIRED
    chunks = cluster.initial_chunks.setdefault(record.attempt_id, InitialChunks(0))
    chunks.last_position, chunks.by_offset[record.offset] = cluster.position, record.data
    return Verdict.APPLIED


def apply_creation(state: LedgerState, changes: Changes, record: FederationRecord) -> Verdict:
    chunks = state.cluster.initial_chunks.pop(record.attempt_id, InitialChunks(0)).by_offset
    is_reserved = record.name in state.cluster.deleted_federations and not record.source_id
    if record.name in state.federations or is_reserved:
        return Verdict.DUPLICATE
    if record.max_federation_count and len(state.federations) >= record.max_federation_count:
        return Verdict.LIMIT_REACHED
    payload = b"".join(chunks[offset] for offset in sorted(chunks))
    if compute_digest(payload) != record.initial_digest:
        return Verdict.ATTEMPT_EXPIRED
    definition = FederationDefinition(record.name, record.tensors, record.initial_digest, payload)
    federation = state.federations[record.name] = Federation(definition, record.settings)
    if record.source_id:
        imports.start_import(state, changes, federation, record.source_id)
    changes.federation_names.add(record.name)
    return Verdict.APPLIED


def apply_settings(state: LedgerState, changes: Changes, record: SettingsRecord) -> Verdict:
    if not (federation := state.federations.get(record.federation)):
        return Verdict.UNKNOWN_TARGET
    if record.expected_generation != federation.settings_generation:
        return Verdict.PREDECESSOR_CHANGED
    if not lifecycle.accepts_changes(federation):
        return Verdict.NOT_ACTIVE
    federation.settings = record.settings
    federation.settings_generation += 1
    # The horizons of a running scan may be too recent for the new retention.
    state.cluster.expiry_scans.pop(federation.name, None)
    changes.federation_names.add(federation.name)
    return Verdict.APPLIED


def apply_credentials(state: LedgerState, changes: Changes, record: CredentialRecord) -> Verdict:
    if not (federation := state.federations.get(record.federation)):
        return Verdict.UNKNOWN_TARGET
    for change in record.changes:
        client = federation.clients.get(change.client_id)
        if change.expected_generation != (client.credential_generation if client else 0):
            return Verdict.PREDECESSOR_CHANGED
    if not lifecycle.accepts_changes(federation):
        return Verdict.NOT_ACTIVE
    new_count = sum(change.expected_generation == 0 for change in record.changes)
    if record.max_client_count and len(federation.clients) + new_count > record.max_client_count:
        return Verdict.LIMIT_REACHED
    for change in record.changes:
        if change.client_id not in federation.clients:
            federation.add_client(Client(change.client_id, len(federation.clients), None, 0))
        client = federation.clients[change.client_id]
        client.token_hash = change.token_hash
        client.credential_generation += 1
        changes.mark_client_changed(federation, client, state.cluster.position)
    return Verdict.APPLIED


def apply_deletion(state: LedgerState, record: DeletionRecord) -> Verdict:
    federation = state.federations.get(record.federation)
    if not federation or federation.lifecycle.import_position != record.expected_import_position:
        return Verdict.UNKNOWN_TARGET
    del state.federations[record.federation]
    cluster = state.cluster
    cluster.deleted_federations.append(record.federation)
    cluster.upload_counts.pop(record.federation, None)
    cluster.expiry_scans.pop(record.federation, None)
    return Verdict.APPLIED
