"""Applies a record of one upload or one model as a round of one row."""

import struct

from fedkin.attention.profiles import PROFILE_SIZE, upgrade_profile
from fedkin.attention.table import WRITE_LOCK
from fedkin.ledger.outcomes import Changes, Outcome, Verdict
from fedkin.ledger.packing import pack_digest
from fedkin.ledger.placement.keys import FOUNDING_LAYOUT_TAG
from fedkin.ledger.records import FORMAT_VERSION, Blend, BlendBasis, ModelRecord, RoundRecord, UploadRecord
from fedkin.ledger.row_types import MAX_NEIGHBOR_COUNT, NO_MODEL, ROUND_NEIGHBOR_DTYPE, create_struct
from fedkin.ledger.rules import lifecycle
from fedkin.ledger.rules.rounds import (
    ROUND_ROW_STRUCT,
    RoundOptions,
    apply_columns,
    check_placements,
    compute_holder_mask,
    list_outcomes,
)
from fedkin.ledger.state import Client, LedgerState, Upload
from fedkin.migrations.ledger.chain_placement import get_placement

_NEIGHBOR_STRUCT = create_struct(ROUND_NEIGHBOR_DTYPE)


def apply_upload(state: LedgerState, changes: Changes, record: UploadRecord, format_version: int) -> Outcome:
    federation = state.federations.get(record.federation)
    if not federation or not (client := federation.clients.get(record.client_id)):
        return Outcome(Verdict.UNKNOWN_TARGET)
    options = check_upload_placements(state, record)
    return _apply_row(state, changes, client, record, options, format_version)


def apply_model(state: LedgerState, changes: Changes, record: ModelRecord) -> Outcome:
    federation = state.federations.get(record.federation)
    client = federation.clients.get(record.client_id) if federation else None
    if not (federation and client and (upload := client.upload)):
        return Outcome(Verdict.UNKNOWN_TARGET)
    if (client.version, upload.upload_id) != (record.expected_version, record.expected_upload_id):
        return Outcome(Verdict.PREDECESSOR_CHANGED)
    if not lifecycle.accepts_changes(federation) or client.is_fenced:
        return Outcome(Verdict.NOT_ACTIVE)
    options = RoundOptions(False, 0, 0, has_upload=False, time_ms=record.time_ms)
    with WRITE_LOCK:
        outcome = _apply_row(state, changes, client, record, options, FORMAT_VERSION)
        if upload.sequence <= client.partition_sequence:  # The kernel includes each profile that it stores.
            client.update_inclusion()
    return outcome


def check_fragments(state: LedgerState, record: UploadRecord) -> Verdict | None:
    """Return the verdict that rejects the upload's fragments, if there is one."""
    if state.is_attempt_expired(record.attempt_id):
        return Verdict.ATTEMPT_EXPIRED
    return None if check_upload_placements(state, record).is_durable else Verdict.NOT_DURABLE


def check_upload_placements(state: LedgerState, record: UploadRecord) -> RoundOptions:
    """A record without `placements` is in the layout with which the cluster was founded."""
    if not record.data_fragment_count:
        placement = FOUNDING_LAYOUT_TAG, record.holder_incarnations, record.parity_count
        return check_placements(state, record.placements or [placement])
    node_count, holder_mask = state.cluster.node_count, compute_holder_mask(state, record.holder_incarnations)
    chain = get_placement(node_count, record.data_fragment_count, record.target_mask)
    is_durable = chain.is_durable([node for node in range(node_count) if holder_mask >> node & 1])
    is_durable &= not state.cluster.last_generation
    return RoundOptions(is_durable, 0, record.parity_count, record.target_mask, record.data_fragment_count)


def add_upload(
    state: LedgerState,
    changes: Changes,
    record: UploadRecord,
    round_id: int,
    ordinal: int,
    holder_mask: int,
    gap_start: int = 0,
) -> Upload:
    """Add the upload with the id `last_upload_id`."""
    upload = Upload(
        state.cluster.last_upload_id,
        record.federation,
        record.client_id,
        record.sequence,
        round_id,
        record.digest,
        record.attempt_id,
        record.data_fragment_count,
        ordinal,
        record.received_at_s,
        record.target_mask,
        record.parity_count,
        0 if record.data_fragment_count else holder_mask,
        gap_start,
    )
    changes.uploads[upload.upload_id] = upload
    return upload


def _apply_row(
    state: LedgerState,
    changes: Changes,
    client: Client,
    record: UploadRecord | ModelRecord,
    options: RoundOptions,
    format_version: int,
) -> Outcome:
    neighbors = _pack_neighbors(record.blend, record.basis) if record.blend else None
    blend = None if neighbors is None else record.blend
    generation, sequence, digest, attempt_id = 0, 1, b"", b""
    if isinstance(record, UploadRecord):
        generation, sequence = record.credential_generation, record.sequence
        digest, attempt_id = pack_digest(record.digest), record.attempt_id
    if blend:
        node_index = -1 if blend.node_index is None else blend.node_index
        options = options._replace(
            has_basis=bool(record.basis), node_index=node_index, omitted_weight=blend.omitted_weight
        )
    profile = upgrade_profile(client.index, record.profile)
    try:
        row = ROUND_ROW_STRUCT.pack(
            client.table.federation_id,
            generation,
            sequence,
            record.basis.settings_generation if record.basis else 0,
            0,
            0,
            digest,
            attempt_id,
            pack_digest(blend.digest) if blend else b"",
            client.index,
            len(blend.neighbor_upload_ids) // 8 if blend else NO_MODEL,
        )
        columns = row, neighbors or b"", blend.weights if blend else b"", profile[:PROFILE_SIZE]
        suffixes = {0: profile[PROFILE_SIZE:]} if len(profile) > PROFILE_SIZE else {}
        received_at_s = record.received_at_s if isinstance(record, UploadRecord) else 0.0
        applied = apply_columns(
            state, changes, RoundRecord([], received_at_s, *columns, suffixes), options, format_version
        )
    except struct.error as error:
        raise ValueError(f"a field is out of range: {error}") from None
    (outcome,) = list_outcomes(applied, [(record.federation, record.client_id)])
    return outcome


def _pack_neighbors(blend: Blend, basis: BlendBasis | None) -> bytes | None:
    """Return None unless there is one weight, and one element of the basis, for each neighbor."""
    count, remainder = divmod(len(blend.neighbor_upload_ids), 8)
    if remainder or len(blend.weights) != 8 * (1 + count) or count > MAX_NEIGHBOR_COUNT:
        return None
    sequences, indexes = (basis.neighbor_sequences, basis.neighbor_indexes) if basis else ([0] * count,) * 2
    if not len(sequences) == len(indexes) == count:
        return None
    try:
        return b"".join(
            map(_NEIGHBOR_STRUCT.pack, memoryview(blend.neighbor_upload_ids).cast("q"), sequences, indexes)
        )
    except struct.error:
        return None
