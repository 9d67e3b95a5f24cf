"""The rules for a federation's creation, settings, credentials, backups and deletion."""

import msgspec

from fedkin.ledger.outcomes import Changes, Verdict
from fedkin.ledger.records import (
    BackupRecord,
    CredentialRecord,
    DeletionRecord,
    FederationRecord,
    InitialChunkRecord,
    SettingsRecord,
)
from fedkin.ledger.rules import chains, imports, lifecycle
from fedkin.ledger.rules.tokens import revoke_foreign_tokens
from fedkin.ledger.rules.validation import check_definition
from fedkin.ledger.state import (
    Federation,
    FederationDefinition,
    InitialChunks,
    LedgerState,
)
from fedkin.protocol.messages import Shape
from fedkin.protocol.schema import TensorSpec, compute_digest

_MAX_PENDING_BYTES = 512 * 2**20
"""The chunks of all unfinished creations are in one row of the checkpoint. SQLite refuses a row of 1 GB."""


def apply_initial_chunk(state: LedgerState, record: InitialChunkRecord, format_version: int) -> Verdict:
    cluster = state.cluster
    if record.attempt_id not in cluster.initial_chunks and state.is_attempt_expired(record.attempt_id):
        return Verdict.ATTEMPT_EXPIRED
    pending_bytes = sum(
        len(data) for each in cluster.initial_chunks.values() for data in each.by_offset.values()
    )
    if format_version >= 5 and pending_bytes + len(record.data) > _MAX_PENDING_BYTES:
        cluster.initial_chunks.pop(record.attempt_id, None)  # That lets the other creations finish.
        return Verdict.LIMIT_REACHED
    chunks = cluster.initial_chunks.setdefault(record.attempt_id, InitialChunks(0))
    chunks.last_position, chunks.by_offset[record.offset] = cluster.position, record.data
    return Verdict.APPLIED


def apply_creation(
    state: LedgerState, changes: Changes, record: FederationRecord, format_version: int
) -> Verdict:
    chunks = state.cluster.initial_chunks.pop(record.attempt_id, InitialChunks(0)).by_offset
    is_reserved = record.name in state.cluster.deleted_federations and not record.source_id
    if record.name in state.federations or is_reserved:
        return Verdict.DUPLICATE
    if record.max_federation_count and len(state.federations) >= record.max_federation_count:
        return Verdict.LIMIT_REACHED
    content = b"".join(chunks[offset] for offset in sorted(chunks))
    head_bytes = record.tensor_list_bytes + record.shape_list_bytes
    tensor_list, payload = content[: record.tensor_list_bytes], content[head_bytes:]
    if compute_digest(payload) != record.initial_digest:
        return Verdict.ATTEMPT_EXPIRED
    tensors = msgspec.msgpack.decode(tensor_list, type=list[TensorSpec]) if tensor_list else record.tensors
    shape_list = content[record.tensor_list_bytes : head_bytes]
    shapes = msgspec.msgpack.decode(shape_list, type=list[Shape]) if shape_list else []
    check_definition(tensors, payload, record.settings, shapes)
    sketch_seed = record.sketch_seed if state.cluster.level >= 2 else ""
    definition = FederationDefinition(
        record.name, tensors, record.initial_digest, payload, shapes, 0 if shapes else None, sketch_seed
    )
    federation = Federation(definition, record.settings)
    if record.source_id:
        is_name_reused = format_version >= 5 and record.name in state.cluster.deleted_federations
        federation = imports.start_import(state, changes, federation, record.source_id)
        federation.lifecycle.is_name_reused = is_name_reused
        federation.lifecycle.is_replacement = record.is_replacement
        federation.lifecycle.source_endpoints = record.source_endpoints
        federation.lifecycle.skipped_claim_index = record.skipped_claim_index
    federation.lifecycle.origin_id, federation.lifecycle.history_start_ms = record.origin_id, record.time_ms
    federation.lifecycle.branches = record.branches
    state.add_federation(federation)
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
    if (current := federation.lifecycle).phase == "suspended":
        current.overriding_setting_names = sorted(
            {*current.overriding_setting_names, *record.requested_names}
        )
    # The horizons of a running scan may be too recent for the new retention.
    state.cluster.expiry_scans.pop(federation.name, None)
    changes.federation_names.add(federation.name)
    return Verdict.APPLIED


def apply_credentials(
    state: LedgerState, changes: Changes, record: CredentialRecord, format_version: int
) -> Verdict:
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
    first_new_index = len(federation.clients)
    time_ms, replaced_ids = federation.advance_credential_time(record.time_ms), set()
    for change in record.changes:
        if not (client := federation.clients.get(change.client_id)):
            client = federation.add_client(change.client_id)
        if format_version >= 5 and client.token_hash != change.token_hash:
            client.retire_token()
            if format_version >= 7 and change.logged_time_ms is not None:
                replaced_ids.add(client.client_id)
        client.token_hash, client.credential_time_ms = change.token_hash, time_ms
        if change.logged_time_ms is not None:
            client.credential_time_ms = change.logged_time_ms
            federation.advance_credential_time(change.logged_time_ms)
        elif record.history and federation.lifecycle.phase == "suspended":
            federation.lifecycle.overriding_client_ids.append(client.client_id)
        client.credential_generation += 1
        changes.mark_client_changed(federation, client, state.cluster.position)
    if record.counter_floor:
        lifecycle.raise_counters(
            state, changes, federation, record.counter_floor, first_new_index, is_enrollment=True
        )
    overriding_ids = federation.lifecycle.overriding_client_ids
    overriding_ids[:] = [each for each in overriding_ids if each not in replaced_ids]
    changes.federation_names.add(federation.name)
    return Verdict.APPLIED


def apply_backup(state: LedgerState, changes: Changes, record: BackupRecord) -> Verdict:
    if not (federation := state.federations.get(record.federation)):
        return Verdict.UNKNOWN_TARGET
    federation.lifecycle.backup_time_s = max(federation.lifecycle.backup_time_s, record.time_s)
    changes.federation_names.add(federation.name)
    return Verdict.APPLIED


def apply_deletion(state: LedgerState, record: DeletionRecord) -> Verdict:
    federation = state.federations.get(record.federation)
    if not federation or federation.lifecycle.import_position != record.expected_import_position:
        return Verdict.UNKNOWN_TARGET
    if record.expected_phase not in (None, federation.lifecycle.phase):
        return Verdict.PREDECESSOR_CHANGED
    if record.expected_credential_time_ms not in (None, federation.lifecycle.credential_time_ms):
        return Verdict.CREDENTIAL_CHANGED
    if record.creation_attempt_id and record.creation_attempt_id not in state.cluster.initial_chunks:
        return Verdict.ATTEMPT_EXPIRED
    is_copy = _is_copy(state, federation)
    chains.end_chain(state, federation, "suspended" if record.creation_attempt_id else "deleted")
    state.remove_federation(federation)
    cluster = state.cluster
    revoke_foreign_tokens(state, federation)
    if location := federation.lifecycle.suspended_location:
        cluster.locations[record.federation] = location
    progress = federation.lifecycle.imported
    if record.expected_phase == "importing" and progress and not progress.is_copied:
        cluster.abandoned_imports[record.federation] = progress.source_id
    cluster.deleted_federations.append(record.federation)
    if is_copy and cluster.level >= 2:
        cluster.deleted_copies.append(record.federation)
        if federation.lifecycle.is_rehearsal and record.federation not in cluster.pending_moves:
            cluster.locations.pop(record.federation, None)  # Real clients would follow it too.
    cluster.expiry_scans.pop(record.federation, None)
    return Verdict.APPLIED


def _is_copy(state: LedgerState, federation: Federation) -> bool:
    """Whether it is a rehearsal, a restore that was never resumed, or has lost its chain to another owner."""
    current = federation.lifecycle
    is_unresumed = current.imported and current.generation == 1
    is_unowned = state.cluster.archive.archive_id and not current.chain
    return current.is_rehearsal or (current.phase == "suspended" and bool(is_unresumed or is_unowned))
