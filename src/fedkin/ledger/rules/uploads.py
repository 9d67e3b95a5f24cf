"""The rules for uploads and models: deduplication, durability and versions."""

from msgspec.structs import replace

from fedkin.ledger.outcomes import Changes, Outcome, Verdict
from fedkin.ledger.placement.chain import get_placement
from fedkin.ledger.records import (
    Blend,
    BlendBasis,
    ModelRecord,
    UploadRecord,
)
from fedkin.ledger.rules import lifecycle
from fedkin.ledger.sequences import add_sequence, contains_sequence, find_gap_start
from fedkin.ledger.state import (
    Client,
    Federation,
    LedgerState,
    Model,
    Upload,
)
from fedkin.protocol.transfer import MAX_COUNTER

_ARRAY_ITEM_BYTES = 8


def apply_upload(state: LedgerState, changes: Changes, record: UploadRecord, format_version: int) -> Outcome:
    cluster = state.cluster
    federation = state.federations.get(record.federation)
    if not federation or not (client := federation.clients.get(record.client_id)):
        return Outcome(Verdict.UNKNOWN_TARGET)
    if contains_sequence(client.used_sequences, record.sequence):
        return Outcome(Verdict.DUPLICATE)
    if record.credential_generation != client.credential_generation:
        return Outcome(Verdict.CREDENTIAL_CHANGED)
    if not lifecycle.accepts_attempt(federation, record.attempt_id):
        return Outcome(Verdict.NOT_ACTIVE)
    holder_mask = get_holder_mask(state, record)
    if verdict := check_fragments(state, record, holder_mask):
        return Outcome(verdict)

    cluster.last_upload_id += 1
    ordinal = cluster.upload_counts[federation.name] = cluster.upload_counts.get(federation.name, 0) + 1
    gap_start = find_gap_start(client.used_sequences, record.sequence) if format_version >= 6 else 0
    upload = add_upload(
        state, changes, record, federation.get_round_id(cluster.position), ordinal, holder_mask, gap_start
    )
    if format_version >= 7:
        cluster.newest_uploads[federation.name] = upload.upload_id, cluster.position
        _update_max_late_sequence(client, record.sequence)
    if format_version >= 4:
        lifecycle.record_closed_gap(client, record.sequence)
    client.used_sequences = add_sequence(client.used_sequences, record.sequence)
    if (mark := client.restore_mark) and mark.next_sequence is None and record.sequence > mark.sequence:
        client.restore_mark = replace(mark, next_sequence=record.sequence)
    changes.mark_client_changed(federation, client, cluster.position)
    displaced_upload = client.upload
    if displaced_upload and displaced_upload.sequence > upload.sequence:
        return Outcome(Verdict.APPLIED, upload)
    client.upload, client.profile = upload, record.profile
    model = _add_model(state, changes, federation, client, upload, record)
    return Outcome(Verdict.APPLIED, upload, model, displaced_upload)


def _update_max_late_sequence(client: Client, sequence: int) -> None:
    if client.max_late_sequence is None:
        client.max_late_sequence = client.highest_sequence
    if client.max_late_sequence < sequence < client.highest_sequence:
        client.max_late_sequence = sequence


def apply_model(state: LedgerState, changes: Changes, record: ModelRecord) -> Outcome:
    federation = state.federations.get(record.federation)
    if not federation or not (client := federation.clients.get(record.client_id)) or not client.upload:
        return Outcome(Verdict.UNKNOWN_TARGET)
    if (client.version, client.upload.upload_id) != (record.expected_version, record.expected_upload_id):
        return Outcome(Verdict.PREDECESSOR_CHANGED)
    if not lifecycle.accepts_changes(federation):
        return Outcome(Verdict.NOT_ACTIVE)
    if not (model := _add_model(state, changes, federation, client, client.upload, record)):
        return Outcome(Verdict.INPUT_EXPIRED)
    client.profile = record.profile
    changes.mark_client_changed(federation, client, state.cluster.position)
    return Outcome(Verdict.APPLIED, model=model)


def check_fragments(state: LedgerState, record: UploadRecord, holder_mask: int) -> Verdict | None:
    """Return the verdict that rejects the upload's fragments, if there is one."""
    if state.is_attempt_expired(record.attempt_id):
        return Verdict.ATTEMPT_EXPIRED
    node_count = len(state.cluster.nodes)
    if record.data_fragment_count:
        placement = get_placement(node_count, record.data_fragment_count, record.target_mask)
        is_durable = placement.is_durable([node for node in range(node_count) if holder_mask >> node & 1])
    else:
        is_durable = state.cluster.grid.is_durable(holder_mask, record.parity_count)
    return None if is_durable else Verdict.NOT_DURABLE


def get_holder_mask(state: LedgerState, record: UploadRecord) -> int:
    """Return the holders whose disks are still current."""
    nodes, mask = state.cluster.nodes, 0
    for index, incarnation in record.holder_incarnations.items():
        if 0 <= index < len(nodes) and nodes[index].incarnation == incarnation:
            mask |= 1 << index
    return mask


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


def _add_model(
    state: LedgerState,
    changes: Changes,
    federation: Federation,
    client: Client,
    upload: Upload,
    record: UploadRecord | ModelRecord,
) -> Model | None:
    """Assign the next version, unless an input is uncommitted, expired, revoked or erased."""
    cluster = state.cluster
    if not (blend := record.blend) or (record.basis and not _is_basis_current(federation, record.basis)):
        return None
    if (version := client.version) > MAX_COUNTER or not _pin_inputs(state, federation, blend):
        return None
    time_ms = record.time_ms if isinstance(record, ModelRecord) else 0
    client.model = Model(
        federation.name, client.client_id, version + 1, cluster.position, upload.upload_id, blend, time_ms
    )
    client.has_erased_input = False
    changes.models.append(client.model)
    return client.model


def _is_basis_current(federation: Federation, basis: BlendBasis) -> bool:
    """Return whether the settings are unchanged, and no neighbor is revoked or has its upload erased."""
    clients, indexes, sequences = (
        federation.clients_by_index,
        basis.neighbor_indexes,
        basis.neighbor_sequences,
    )
    if basis.settings_generation != federation.settings_generation or len(indexes) != len(sequences):
        return False
    return all(
        0 <= index < len(clients)
        and (owner := clients[index]).token_hash
        and sequence > owner.erased_sequence
        for index, sequence in zip(indexes, sequences, strict=True)
    )


def _pin_inputs(state: LedgerState, federation: Federation, blend: Blend) -> bool:
    """Return whether `blend` has one weight for each input, and every neighbor upload is retained.

    If so, they are added to a running expiry scan, which may have passed the model's client already.
    """
    neighbor_count, remainder = divmod(len(blend.neighbor_upload_ids), _ARRAY_ITEM_BYTES)
    if remainder or len(blend.weights) != (1 + neighbor_count) * _ARRAY_ITEM_BYTES:
        return False
    upload_ids = memoryview(blend.neighbor_upload_ids).cast("q").tolist()
    if not upload_ids:
        return True
    if max(upload_ids) > state.cluster.last_upload_id:
        return False
    erased_ids = federation.lifecycle.erased_upload_ids
    if erased_ids and not set(upload_ids).isdisjoint(erased_ids):
        return False
    scan = state.cluster.expiry_scans.get(federation.name)
    upload_horizon = (scan or federation.retention).upload_horizon
    if min(upload_ids) > upload_horizon:
        return True
    old_ids = [upload_id for upload_id in upload_ids if upload_id <= upload_horizon]
    if not all(map(federation.retention.is_retained, old_ids)):
        return False
    if scan:
        scan.new_input_ids += old_ids
    return True
