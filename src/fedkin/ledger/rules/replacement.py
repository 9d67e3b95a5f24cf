"""The rules for versions that copy an existing one, and for partitions. See journal/rollback.md.

A rollback starts with one record, which fences its clients: they cannot upload, and are no neighbors. Later
records give each its version and end its fence. Nothing of the federation expires in between.
"""

import math
from array import array

import msgspec
import numpy as np

from fedkin.attention.profiles import upgrade_profile
from fedkin.ledger.client_row import RefusedUpload
from fedkin.ledger.outcomes import Changes, Verdict
from fedkin.ledger.packing import UPLOAD_STRUCT, unpack_upload
from fedkin.ledger.records import (
    Blend,
    CopiedModelsRecord,
    FenceRecord,
    ModelReadRecord,
    PartitionRecord,
    RefusalRecord,
    RollbackLogRecord,
)
from fedkin.ledger.replacement_types import FENCED_VERSION, CopiedModel, RollbackJob
from fedkin.ledger.rules import lifecycle
from fedkin.ledger.rules.validation import check_counters, check_model
from fedkin.ledger.state import Client, Federation, LedgerState, Model, Upload
from fedkin.protocol.messages import Replacement
from fedkin.protocol.names import validate_name
from fedkin.protocol.rollback_log import LoggedRollback, merge_rollbacks
from fedkin.protocol.transfer import UnixTime

MAX_REPLACEMENT_COUNT = 16
"""A client keeps its first replacement, and the latest ones up to this number in all."""
_MAX_REFUSED_COUNT = 16


def apply_fence(state: LedgerState, changes: Changes, record: FenceRecord) -> Verdict:
    if not (federation := state.federations.get(record.federation)):
        return Verdict.UNKNOWN_TARGET
    indexes = np.flatnonzero(np.unpackbits(np.frombuffer(record.client_mask, np.uint8))).tolist()
    if indexes and indexes[-1] >= len(federation.clients):
        raise ValueError(
            f"client_mask has the index {indexes[-1]}, but there are {len(federation.clients)} clients"
        )
    previous = federation.lifecycle.rollback
    if federation.lifecycle.pending_rollback or record.expected_generation != (
        previous.generation if previous else 0
    ):
        return Verdict.PREDECESSOR_CHANGED
    if not lifecycle.accepts_changes(federation):
        return Verdict.NOT_ACTIVE
    if record.expected_expired_at_s != federation.retention.expired_at_s:
        return Verdict.INPUT_EXPIRED
    position, count = state.cluster.position, len(indexes)
    federation.lifecycle.rollback = RollbackJob(
        record.expected_generation + 1,
        record.request_id,
        record.point,
        federation.get_round_id(position),
        state.cluster.clock_s,
        count,
        count,
    )
    for client in map(federation.clients_by_index.__getitem__, indexes):
        client.min_base_version = FENCED_VERSION
        changes.mark_client_changed(federation, client, position)
    if record.logged:
        _log_rollback(state, federation, record.logged)
    state.cluster.expiry_scans.pop(federation.name, None)
    _invalidate_selections(changes, federation)
    return Verdict.APPLIED


def apply_rollback_log(state: LedgerState, changes: Changes, record: RollbackLogRecord) -> Verdict:
    if not (federation := state.federations.get(record.federation)):
        return Verdict.UNKNOWN_TARGET
    log, logged, clients = federation.lifecycle.rollback_log, record.logged, federation.clients_by_index
    if state.cluster.level >= 2 and any(each.request_id == logged.request_id for each in log):
        if not lifecycle.accepts_changes(federation):
            return Verdict.NOT_ACTIVE
        federation.lifecycle.rollback_log = [
            msgspec.structs.replace(each, compressed_mask=logged.compressed_mask)
            if each.request_id == logged.request_id
            else each
            for each in log
        ]
    elif federation.lifecycle.phase != "suspended":
        return Verdict.NOT_ACTIVE
    else:
        versions = record.min_base_versions if state.cluster.level >= 2 else []
        if any(index >= len(clients) or version > clients[index].version for index, version in versions):
            raise ValueError("min_base_versions has an unknown client, or a version above the client's")
        job = federation.lifecycle.rollback  # A repetition is not logged, and refuses more than its original.
        may_lower = job and not job.pending_count and all(each.request_id != job.request_id for each in log)
        for index, version in versions:
            if version > (client := clients[index]).min_base_version or may_lower:
                client.min_base_version, client.has_unread_rollback = version, True
                changes.mark_client_changed(federation, client, state.cluster.position)
        _log_rollback(state, federation, logged)
    changes.federation_names.add(federation.name)
    return Verdict.APPLIED


def apply_copied_models(state: LedgerState, changes: Changes, record: CopiedModelsRecord) -> Verdict:
    """A model whose client or inputs have changed is skipped, and its sender prepares it again."""
    if not (federation := state.federations.get(record.federation)):
        return Verdict.UNKNOWN_TARGET
    msgspec.convert(record.time_ms / 1000, UnixTime)
    prepared = [(copy, *_decode_copy(state, federation, copy, record.time_ms)) for copy in record.models]
    job = federation.lifecycle.pending_rollback
    if record.rollback_generation and not (job and job.generation == record.rollback_generation):
        return Verdict.PREDECESSOR_CHANGED
    # The export of a move waits for the end of a rollback, also during its pause.
    may_finish_rollback = record.rollback_generation and federation.lifecycle.phase == "paused"
    if not (lifecycle.accepts_changes(federation) or may_finish_rollback):
        return Verdict.NOT_ACTIVE
    verdict = Verdict.PREDECESSOR_CHANGED
    for copy, upload, model in prepared:
        client = federation.clients_by_index[copy.client_index]
        is_expected = (
            client.is_fenced if record.rollback_generation else not (client.is_fenced or client.upload)
        )
        if (
            is_expected
            and client.version == copy.expected_version
            and _accepts_inputs(state, federation, copy)
        ):
            if job and client.is_fenced:
                job.pending_count -= 1
                job.inexact_count += not (copy.origin and copy.origin.is_exact)
                client.min_base_version, client.has_unread_rollback = copy.expected_version + 1, True
            federation.lifecycle.copied_model_count += 1
            changes.federation_names.add(federation.name)
            _add_replacement(
                federation, client, copy, federation.get_round_id(state.cluster.position), record.time_ms
            )
            _set_model(state, changes, federation, copy, upload, model)
            verdict = Verdict.APPLIED
    return verdict


def apply_model_read(state: LedgerState, changes: Changes, record: ModelReadRecord) -> Verdict:
    federation = state.federations.get(record.federation)
    if not federation or not (client := federation.clients.get(record.client_id)):
        return Verdict.UNKNOWN_TARGET
    if not lifecycle.accepts_changes(federation):
        return Verdict.NOT_ACTIVE
    erasure_floor = client.erasure_floor_version or 0  # It is None below level 2.
    if not client.has_unread_rollback or record.version < max(client.min_base_version, erasure_floor):
        return Verdict.PREDECESSOR_CHANGED
    client.has_unread_rollback = False
    changes.mark_client_changed(federation, client, state.cluster.position)
    return Verdict.APPLIED


def apply_refusal(state: LedgerState, changes: Changes, record: RefusalRecord) -> Verdict:
    federation = state.federations.get(record.federation)
    if not federation or not (client := federation.clients.get(record.client_id)):
        return Verdict.UNKNOWN_TARGET
    if state.cluster.level < 2 or not lifecycle.accepts_changes(federation):
        return Verdict.NOT_ACTIVE
    if record.credential_generation != client.credential_generation:
        return Verdict.CREDENTIAL_CHANGED
    refused = RefusedUpload(record.sequence, record.digest, record.was_receipt_refused)
    others = [each for each in client.refused_uploads if each[:2] != refused[:2]]
    client.refused_uploads = *others[1 - _MAX_REFUSED_COUNT :], refused
    changes.mark_client_changed(federation, client, state.cluster.position)
    return Verdict.APPLIED


def apply_partitions(state: LedgerState, changes: Changes, record: PartitionRecord) -> Verdict:
    if not (federation := state.federations.get(record.federation)):
        return Verdict.UNKNOWN_TARGET
    for change in record.changes:
        if change.partition:
            validate_name("partition", change.partition)
        if not (client := federation.clients.get(change.client_id)):
            return Verdict.UNKNOWN_TARGET
        if client.partition_time_ms != change.expected_time_ms:
            return Verdict.PREDECESSOR_CHANGED
    if not lifecycle.accepts_changes(federation):
        return Verdict.NOT_ACTIVE
    time_ms = federation.advance_credential_time(record.time_ms or 1)
    for change in record.changes:
        client = federation.clients[change.client_id]
        if state.cluster.level >= 2 and client.partition != change.partition:
            client.partition_sequence = client.highest_sequence
        client.partition, client.partition_time_ms = change.partition, change.logged_time_ms or time_ms
        federation.lifecycle.credential_time_ms = max(
            federation.lifecycle.credential_time_ms, change.logged_time_ms
        )
        changes.mark_client_changed(federation, client, state.cluster.position)
    _invalidate_selections(changes, federation)
    return Verdict.APPLIED


def is_input_permitted(client: Client, owner: Client, sequence: int) -> bool:
    """Whether an upload of `owner` may be in a new version of `client`, if it is retained."""
    is_neighbor = bool(owner.token_hash) and owner.partition == client.partition
    return sequence > owner.erased_sequence and (is_neighbor or owner is client)


def _log_rollback(state: LedgerState, federation: Federation, logged: LoggedRollback) -> None:
    logged = msgspec.structs.replace(logged, start_round_id=federation.get_round_id(state.cluster.position))
    federation.lifecycle.rollback_log = merge_rollbacks(federation.lifecycle.rollback_log, [logged])


def _invalidate_selections(changes: Changes, federation: Federation) -> None:
    """A coordinator's replica may lag, so no model may commit whose neighbors were chosen before."""
    federation.settings_generation += 1
    changes.federation_names.add(federation.name)


def _decode_copy(
    state: LedgerState, federation: Federation, copy: CopiedModel, time_ms: int
) -> tuple[Upload | None, Model | None]:
    """Return the client's upload and model. Raises `ValueError` if no state could have them."""
    indexes = [copy.client_index, copy.origin.source_client_index if copy.origin else 0]
    if max(indexes + [index for _, index, _ in copy.inputs]) >= len(federation.clients):
        raise ValueError(f"a client index is not below the client count, {len(federation.clients)}")
    check_counters(version=copy.expected_version + 1)
    client_id, upload = federation.clients_by_index[copy.client_index].client_id, None
    if copy.own_upload:
        if len(copy.own_upload) != UPLOAD_STRUCT.size:
            raise ValueError(f"own_upload has {len(copy.own_upload)} bytes, expected {UPLOAD_STRUCT.size}")
        upload = unpack_upload(UPLOAD_STRUCT.unpack(copy.own_upload), federation.name, client_id)
        check_counters(ordinal=upload.ordinal)
        if (
            copy.inputs[:1] != [(upload.upload_id, copy.client_index, upload.sequence)]
            or not upload.attempt_id
        ):
            raise ValueError("own_upload is not the first input, or has no attempt_id")
        if copy.profile or federation.clients_by_index[copy.client_index].upload is None:
            upgrade_profile(copy.client_index, copy.profile)
    if not copy.inputs:
        return None, None
    if not all(0 <= weight < math.inf for weight in copy.weights):
        raise ValueError("a weight is negative or not finite")
    first_id, *other_ids = (upload_id for upload_id, _, _ in copy.inputs)
    blend = Blend(copy.digest, array("q", other_ids).tobytes(), array("d", copy.weights).tobytes())
    model = Model(
        federation.name,
        client_id,
        copy.expected_version + 1,
        state.cluster.position,
        first_id,
        blend,
        time_ms,
    )
    check_model(federation.name, model)
    return upload, model


def _accepts_inputs(state: LedgerState, federation: Federation, copy: CopiedModel) -> bool:
    clients, retention = federation.clients_by_index, federation.retention
    return all(
        upload_id <= state.cluster.last_upload_id
        and retention.is_retained(upload_id)
        and is_input_permitted(clients[copy.client_index], clients[index], sequence)
        and (index != copy.client_index or sequence <= clients[index].highest_sequence)
        for upload_id, index, sequence in copy.inputs
    )


def _add_replacement(
    federation: Federation, client: Client, copy: CopiedModel, round_id: int, time_ms: int
) -> None:
    if not (origin := copy.origin):
        return
    replacement = Replacement(
        origin.kind,
        copy.expected_version + 1,
        federation.clients_by_index[origin.source_client_index].client_id,
        origin.source_version,
        client.highest_sequence,
        round_id,
        time_ms,
        origin.is_exact,
        not copy.inputs,
    )
    first, *others = *client.replacements, replacement
    client.replacements = first, *others[1 - MAX_REPLACEMENT_COUNT :]


def _set_model(
    state: LedgerState,
    changes: Changes,
    federation: Federation,
    copy: CopiedModel,
    upload: Upload | None,
    model: Model | None,
) -> None:
    """The client's own input becomes the upload that others can choose, and that a rebuilt model uses."""
    client = federation.clients_by_index[copy.client_index]
    if (latest := client.upload) and latest.sequence == client.highest_sequence:
        client.replaced_upload_id = latest.upload_id
    if not model:
        if state.cluster.level >= 2:
            client.retire_base_version()
        # A backup can have a client that was erased without an upload, which release 0.5.0 ignores.
        has_erasure = state.cluster.level >= 2 or client.erased_sequence
        client.erasure_base_version = client.first_unerased_version if has_erasure else 0
        client.base_version = copy.expected_version + 1
    profile = (copy.profile or client.profile) if upload else b""
    client.upload, client.model, client.profile, client.has_erased_input = upload, model, profile, False
    changes.mark_client_changed(federation, client, state.cluster.position)
    if model:
        changes.models.append(model)
        if scan := state.cluster.expiry_scans.get(federation.name):
            scan.new_input_ids += [each for each in model.get_upload_ids() if each <= scan.upload_horizon]
