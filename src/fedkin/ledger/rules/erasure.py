"""The rule for erasing one client's data."""

import numpy as np

from fedkin.ledger.outcomes import Changes, Outcome, Verdict
from fedkin.ledger.records import (
    ErasedInputsRecord,
    ErasureRecord,
    ModelRecord,
    UploadRecord,
    get_start_position,
)
from fedkin.ledger.rules import lifecycle
from fedkin.ledger.rules.round_kernel import find_inputs
from fedkin.ledger.state import Client, ClientRow, Federation, LedgerState
from fedkin.protocol.transfer import MAX_COUNTER


def apply_erasure(state: LedgerState, changes: Changes, record: ErasureRecord) -> Outcome:
    """The client keeps its id and its counters, so it can be readmitted without reusing a sequence."""
    federation = state.federations.get(record.federation)
    if not federation or not (client := federation.clients.get(record.client_id)):
        return Outcome(Verdict.UNKNOWN_TARGET)
    has_data = has_erasable_data(state, client)
    if record.expected_generation != client.credential_generation or not (has_data or record.time_ms):
        return Outcome(Verdict.PREDECESSOR_CHANGED)
    if not lifecycle.accepts_changes(federation):
        return Outcome(Verdict.NOT_ACTIVE)
    client.token_hash = None
    client.credential_generation += 1
    time_ms = federation.advance_credential_time(record.time_ms)
    client.credential_time_ms = client.erased_time_ms = record.time_ms if record.is_repeated else time_ms
    changes.mark_client_changed(federation, client, state.cluster.position)
    changes.federation_names.add(federation.name)
    if has_data:  # Otherwise the time still matters: an older backup may have data of this client.
        _clear_client(state, changes, federation, client)
        federation.lifecycle.erased_upload_ids += record.upload_ids
        _mark_dependent_clients(state, changes, federation, record.upload_ids)
    elif record.history:  # Since release 0.4.0. A refused upload may have left fragments.
        state.cluster.erasure_count += 1
    if state.cluster.level >= 2:
        _refuse_erased_training(client, record.floor_version, has_data)
    return Outcome(Verdict.APPLIED)


def _refuse_erased_training(client: Client, floor: int | None, had_data: bool) -> None:
    """A repeated erasure spares the training after the original one, if that follows the restored state."""
    mark = client.restore_mark
    if floor is None or floor > MAX_COUNTER // 2 or (mark and floor < mark.version + had_data):
        floor = client.version
    elif floor > client.version:  # The clock of the restore was behind.
        client.erasure_base_version, client.base_version = client.first_unerased_version, floor
    client.erasure_floor_version = floor
    client.has_unread_rollback |= floor > 0


def has_erasable_data(state: LedgerState, client: Client) -> bool:
    has_upload = client.highest_sequence > client.erased_sequence
    return has_upload or (state.cluster.level >= 2 and client.has_copied_model)


def complete_erasures(state: LedgerState, changes: Changes, federation: Federation) -> None:
    """Erase the copied models that an erasure at level 1 has left. Their clients keep their credentials.

    Call it after each change of the level or of the phase.
    """
    if state.cluster.level < 2 or not lifecycle.accepts_changes(federation):
        return
    for client in federation.clients_by_index:
        if client.erased_time_ms and client.erasure_floor_version is None:
            if is_erasure_incomplete(client):
                _clear_client(state, changes, federation, client)
            client.erasure_floor_version = client.first_unerased_version
            changes.mark_client_changed(federation, client, state.cluster.position)
            changes.federation_names.add(federation.name)


def is_erasure_incomplete(client: Client) -> bool:
    """Whether an erasure at level 1 has left a copied model. For a readmitted client, only times tell."""
    has_later_copy = client.credential_time_ms != client.erased_time_ms and any(
        each.kind == "like" and each.time_ms > client.erased_time_ms for each in client.replacements
    )
    return (
        bool(client.erased_time_ms and client.erasure_floor_version is None)
        and client.has_copied_model
        and client.highest_sequence == client.erased_sequence
        and not has_later_copy
    )


def _clear_client(state: LedgerState, changes: Changes, federation: Federation, client: Client) -> None:
    clear_client_data(client)
    record_erasure(state, changes, federation, client)


def clear_client_data(client: Client | ClientRow) -> None:
    """Its credential and the times of that stay."""
    client.erased_sequence, client.base_version = client.highest_sequence, client.version + 1
    if client.erased_sequence:
        client.used_sequences, client.erasure_base_version = (1, client.erased_sequence + 1), 0
    else:
        client.erasure_base_version = client.base_version
    client.upload, client.model, client.profile, client.has_erased_input = None, None, b"", False
    client.replacements, client.replaced_upload_id, client.initial_versions = (), 0, ()


def apply_erased_inputs(state: LedgerState, changes: Changes, record: ErasedInputsRecord) -> Verdict:
    if not (federation := state.federations.get(record.federation)):
        return Verdict.UNKNOWN_TARGET
    if not lifecycle.accepts_changes(federation):
        return Verdict.NOT_ACTIVE
    _mark_dependent_clients(state, changes, federation, record.upload_ids)
    return Verdict.APPLIED


def _mark_dependent_clients(
    state: LedgerState, changes: Changes, federation: Federation, upload_ids: list[int]
) -> None:
    for client in _find_dependent_clients(federation, upload_ids):
        client.has_erased_input = True
        changes.mark_client_changed(federation, client, state.cluster.position)


def record_erasure(state: LedgerState, changes: Changes, federation: Federation, client: Client) -> None:
    """Make every node remove the client's history, and then the bytes from its files."""
    state.cluster.erasure_count += 1
    changes.erased_clients[federation.name, client.index] = client


def count_late_record(state: LedgerState, record: UploadRecord | ModelRecord) -> None:
    federation = state.federations.get(record.federation)
    client = federation.clients.get(record.client_id) if federation else None
    position = (
        record.start_position if isinstance(record, ModelRecord) else get_start_position(record.attempt_id)
    )
    count_late_sketch(state, federation, client, position)


def count_late_sketch(
    state: LedgerState, federation: Federation | None, client: Client | None, position: int
) -> None:
    """Make every node purge again if a rejected record may have put an erased sketch into the log.

    A purge waits for the attempt horizon, so it covers the records that are not older than that.
    """
    if position >= state.cluster.attempt_horizon:
        return
    is_deleted = not federation or position < federation.lifecycle.import_position
    if is_deleted or (client and (client.erased_sequence or client.erased_time_ms)):
        state.cluster.erasure_count += 1


def find_current_inputs(federation: Federation, upload_ids: list[int], start: int, stop: int) -> set[int]:
    """Return those of `upload_ids` that are an input of a current model in a range of clients."""
    return {upload_id for upload_id, _ in _find_uses(federation, upload_ids, start, stop)}


def _find_dependent_clients(federation: Federation, upload_ids: list[int]) -> list[Client]:
    """Return the clients whose current model has one of `upload_ids` as an input."""
    indexes = {index for _, index in _find_uses(federation, upload_ids, 0, len(federation.clients))}
    return [federation.clients_by_index[index] for index in sorted(indexes)]


def _find_uses(federation: Federation, upload_ids: list[int], start: int, stop: int) -> list[tuple[int, int]]:
    return find_inputs(federation.table.header_address, np.array(sorted(upload_ids), np.int64), start, stop)
