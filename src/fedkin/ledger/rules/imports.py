"""The rules for importing a federation. Records can repeat, and late ones change nothing."""

import bisect
from operator import itemgetter

import msgspec
from msgspec.structs import replace

from fedkin.ledger.outcomes import Changes, Verdict
from fedkin.ledger.records import (
    AcceptMissingRecord,
    ImportedUpload,
    ImportPageRecord,
    ImportRowsRecord,
    ImportUploadsRecord,
    OmissionRecord,
)
from fedkin.ledger.rules.ages import round_age
from fedkin.ledger.rules.erasure import record_erasure
from fedkin.ledger.rules.uploads import check_fragments, check_upload_placements
from fedkin.ledger.rules.validation import check_client, check_client_indexes, check_model
from fedkin.ledger.state import (
    ClientRow,
    ClusterState,
    Federation,
    ImportProgress,
    LedgerState,
    Lifecycle,
    Model,
    Retention,
    Upload,
)
from fedkin.protocol.transfer import Omission

CLIENT_DECODER = msgspec.msgpack.Decoder(ClientRow)
MODEL_DECODER = msgspec.msgpack.Decoder(Model)
_MAX_OMISSION_COUNT = 64
_FURTHER_OMISSIONS = "Further rows, which only the log events restore_omitted name"
_MAX_ID_GAP = 2**32
"""A gap between source ids is kept up to this size, so that no import can use up the cluster's ids."""


def start_import(state: LedgerState, changes: Changes, federation: Federation, source_id: str) -> Federation:
    """The name may be a deleted one: a move keeps the clients' counters, and a restore raises them."""
    cluster = state.cluster
    if federation.name in cluster.deleted_federations:
        cluster.deleted_federations.remove(federation.name)
        cluster.deleted_copies = [each for each in cluster.deleted_copies if each != federation.name]
        cluster.erasure_count += 1  # Nodes purge their files when the sum of both counts changes.
    cluster.newest_uploads.pop(federation.name, None)
    changes.start_import(federation.name)
    lifecycle = Lifecycle("importing", imported=ImportProgress(source_id), import_position=cluster.position)
    retention = Retention(cluster.last_upload_id)
    return Federation(federation.definition, federation.settings, retention=retention, lifecycle=lifecycle)


def find_progress(state: LedgerState, name: str) -> ImportProgress | None:
    """Return None unless the federation is being imported."""
    federation = state.federations.get(name)
    return federation.lifecycle.imported if federation and federation.lifecycle.phase == "importing" else None


def _assign_upload_id(cluster: ClusterState, progress: ImportProgress, source_upload_id: int) -> None:
    """Advance `last_upload_id` to the upload's id here. Snapshots need ids that rise in log order."""
    offsets = progress.id_offsets
    if not offsets or not 0 < source_upload_id + offsets[-1][1] - cluster.last_upload_id <= _MAX_ID_GAP:
        offsets.append((source_upload_id, cluster.last_upload_id + 1 - source_upload_id))
    cluster.last_upload_id = source_upload_id + offsets[-1][1]
    progress.last_source_upload_id, progress.is_complete = source_upload_id, False


def _convert_upload_horizon(progress: ImportProgress, source_upload_id: int) -> int:
    """Return an id here such that all imported uploads up to it have at most `source_upload_id`."""
    index = bisect.bisect_right(progress.id_offsets, source_upload_id, key=itemgetter(0))
    limits = (first_id + offset - 1 for first_id, offset in progress.id_offsets[index : index + 1])
    return min([progress.get_upload_id(min(source_upload_id, progress.last_source_upload_id)), *limits])


def add_model_age(progress: ImportProgress, position: int, age_s: int) -> None:
    """Models arrive oldest first. Those of a repeated page get the lower age of their predecessors."""
    marks, age_s = progress.model_ages, round_age(age_s)
    while marks and (marks[-1][1] <= age_s or marks[-1][0] == position):
        age_s = min(age_s, marks.pop()[1])
    marks.append((position, age_s))


def check_stored_uploads(state: LedgerState, uploads: list[ImportedUpload]) -> Verdict | None:
    """Return the verdict that rejects the fragments of one of `uploads`, if there is one."""
    records = (upload.record for upload in uploads if upload.record.attempt_id)
    verdicts = (check_fragments(state, record) for record in records)
    return next(filter(None, verdicts), None)


def remove_fragments(upload: ImportedUpload) -> ImportedUpload:
    return replace(upload, record=replace(upload.record, attempt_id=b""))


def add_imported_upload(
    state: LedgerState,
    changes: Changes,
    progress: ImportProgress,
    upload_id: int,
    upload: ImportedUpload,
    expiry_age_s: int,
) -> None:
    record = upload.record
    options = check_upload_placements(state, record)
    changes.uploads[upload_id] = Upload(
        upload_id,
        record.federation,
        record.client_id,
        record.sequence,
        upload.round_id,
        record.digest,
        record.attempt_id,
        record.data_fragment_count,
        upload.ordinal,
        record.received_at_s,
        record.target_mask,
        options.parity_count,
        options.holder_mask,
        upload.gap_start,
    )
    if age_s := round_age(expiry_age_s):
        changes.expiry_ages_s[upload_id] = age_s
        progress.receipt_round_ids[age_s] = max(upload.round_id, progress.receipt_round_ids.get(age_s, 0))


def remove_erased_models(federation: Federation, models: list[Model]) -> list[Model]:
    return [
        model
        for model in models
        if not ((owner := federation.clients.get(model.client_id)) and owner.is_version_erased(model.version))
    ]


def add_imported_models(changes: Changes, federation: Federation, models: list[Model]) -> None:
    changes.models += models


def apply_uploads(state: LedgerState, changes: Changes, record: ImportUploadsRecord) -> Verdict:
    if not (progress := find_progress(state, record.federation)):
        return Verdict.UNKNOWN_TARGET
    if record.after_source_upload_id > progress.last_source_upload_id:
        return Verdict.PREDECESSOR_CHANGED
    uploads = [each for each in record.uploads if each.source_upload_id > progress.last_source_upload_id]
    if verdict := check_stored_uploads(state, uploads):
        return verdict
    # Later lineages get at most this age, and a receipt must not be older than a lineage that lists it.
    max_ages_s = [age_s for _, age_s in progress.model_ages[-1:]]
    for upload in uploads:
        _assign_upload_id(state.cluster, progress, upload.source_upload_id)
        age_s = min([upload.expiry_age_s, *max_ages_s])
        add_imported_upload(state, changes, progress, state.cluster.last_upload_id, upload, age_s)
        if upload.is_lost:
            progress.lost_upload_ids.append(state.cluster.last_upload_id)
    changes.federation_names.add(record.federation)
    return Verdict.APPLIED if uploads else Verdict.DUPLICATE


def check_rows(federation: Federation, models: list[Model], clients: list[ClientRow]) -> None:
    for model in models:
        check_model(federation.name, model)
    for client in clients:
        check_client(federation.name, client)
    known = filter(None, (federation.clients.get(client.client_id) for client in clients))
    check_client_indexes({each.client_id: each.index for each in known}, len(federation.clients), clients)


def apply_rows(state: LedgerState, changes: Changes, record: ImportRowsRecord) -> Verdict:
    if not (progress := find_progress(state, record.federation)):
        return Verdict.UNKNOWN_TARGET
    federation, position = state.federations[record.federation], state.cluster.position
    clients = [CLIENT_DECODER.decode(row) for row in record.clients]
    models = [replace(MODEL_DECODER.decode(row), round_id=position) for row in record.models]
    check_rows(federation, models, clients)
    if record.model_age_s is not None:
        add_model_age(progress, position, record.model_age_s)
    # A repeated page can have lineages of a client whose erasure a later page has imported.
    add_imported_models(changes, federation, remove_erased_models(federation, models))
    changes.federation_names.add(federation.name)
    lifecycle = federation.lifecycle
    for row in clients:
        if row.index == len(federation.clients):
            client = federation.add_client(row.client_id)
        elif row.changed_round_id <= (client := federation.clients_by_index[row.index]).changed_round_id:
            continue
        erased_sequence, first_version = client.erased_sequence, client.first_unerased_version
        client.set_row(row if state.cluster.level >= 2 else row.remove_level_2_fields())
        changes.clients[federation.name, client.index] = client
        lifecycle.credential_time_ms = max(lifecycle.credential_time_ms, client.credential_time_ms)
        progress.is_complete = False
        has_erased_copy = state.cluster.level >= 2 and client.erasure_base_version > first_version
        if client.erased_sequence > erased_sequence or has_erased_copy:
            record_erasure(state, changes, federation, client)
    return Verdict.APPLIED


def apply_omission(state: LedgerState, changes: Changes, record: OmissionRecord) -> Verdict:
    federation, omission = state.federations.get(record.federation), record.omission
    if not (federation and (progress := federation.lifecycle.imported)):
        return Verdict.UNKNOWN_TARGET
    if federation.lifecycle.import_position != record.import_position:
        return Verdict.PREDECESSOR_CHANGED
    if len(progress.omissions) >= _MAX_OMISSION_COUNT and omission not in progress.omissions:
        omission = Omission(_FURTHER_OMISSIONS, omission.is_required)
    if omission in progress.omissions:
        return Verdict.DUPLICATE
    progress.omissions.append(omission)
    changes.federation_names.add(federation.name)
    return Verdict.APPLIED


def apply_accept_missing(state: LedgerState, changes: Changes, record: AcceptMissingRecord) -> Verdict:
    if not ((federation := state.federations.get(record.federation)) and federation.lifecycle.imported):
        return Verdict.UNKNOWN_TARGET
    if federation.lifecycle.import_position != record.import_position:
        return Verdict.PREDECESSOR_CHANGED
    federation.lifecycle.imported.accepts_missing = True
    changes.federation_names.add(federation.name)
    return Verdict.APPLIED


def apply_page(state: LedgerState, changes: Changes, record: ImportPageRecord) -> Verdict:
    if not (progress := find_progress(state, record.federation)):
        return Verdict.UNKNOWN_TARGET
    federation, summary = state.federations[record.federation], record.summary
    if progress.summary and summary.round_id < progress.summary.round_id:
        return Verdict.DUPLICATE
    if progress.summary and summary.round_id == progress.summary.round_id and progress.is_complete:
        return Verdict.DUPLICATE
    progress.summary, progress.cursor = summary, record.next_cursor
    progress.is_complete = record.is_complete and len(federation.clients) == summary.client_count
    if record.upload_ages is not None:
        progress.last_page_position = state.cluster.position
        progress.upload_ages = [
            (_convert_upload_horizon(progress, upload_id), age_s) for upload_id, age_s in record.upload_ages
        ]
    federation.settings = summary.settings
    federation.table.upload_count = summary.upload_count
    changes.federation_names.add(federation.name)
    return Verdict.APPLIED
