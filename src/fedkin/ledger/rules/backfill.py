"""The rules for the old rows of an import, most of which arrive while the federation serves.

The import reserves upload ids and positions for them, so that they expire in the order of their ages.
See journal/serve-first.md.
"""

import bisect
import math
from collections.abc import Iterable
from operator import itemgetter
from typing import NamedTuple

import numpy as np

from fedkin.ledger.outcomes import Changes, Outcome, Verdict
from fedkin.ledger.records import BackfillModelsRecord, BackfillStartRecord, BackfillUploadsRecord
from fedkin.ledger.rules import imports
from fedkin.ledger.rules.validation import check_imported_uploads, check_model
from fedkin.ledger.state import Backfill, Federation, LedgerState, Lifecycle
from fedkin.protocol.transfer import ExportBase

_MAX_RESERVED_ID_COUNT = 2**40
_MAX_RESERVED_POSITION_COUNT = 4096
_LINEAGES_PER_POSITION = 2**15
"""The history reads and merges the lineages of one position together."""


class PositionMark(NamedTuple):
    source_position: int
    reserved_count: int
    """The positions here for all lineages up to `source_position`."""
    age_s: int


def list_position_marks(base: ExportBase) -> list[PositionMark]:
    """Give each age at least one position, and more in proportion to its positions in the source."""
    ages = {key: age_s for key, age_s in base.model_ages if 0 < key < base.position} | {base.position: 0}
    total_count = min(base.upload_count / _LINEAGES_PER_POSITION, _MAX_RESERVED_POSITION_COUNT)
    marks = [PositionMark(0, 0, 0)]
    for position, age_s in sorted(ages.items()):
        share = (position - marks[-1].source_position) / max(1, base.position)
        marks.append(PositionMark(position, marks[-1].reserved_count + 1 + int(share * total_count), age_s))
    return marks


def convert_position(marks: list[PositionMark], import_position: int, source_position: int) -> int:
    """Raises `ValueError` for a position after the base."""
    index = bisect.bisect_left(marks, source_position, key=itemgetter(0))
    if not 0 < index < len(marks):
        raise ValueError(f"a lineage of the backfill has the position {source_position}, outside its base")
    start, end = marks[index - 1 : index + 1]
    fraction = (source_position - start.source_position) / (end.source_position - start.source_position)
    offset = math.ceil(fraction * (end.reserved_count - start.reserved_count))
    return import_position + start.reserved_count + offset


def can_reserve_ids(base: ExportBase) -> bool:
    """Otherwise the federation must be imported without a backfill, which closes the gaps in its ids."""
    return base.upload_id - base.after_upload_id <= _MAX_RESERVED_ID_COUNT


def get_gap_start(lifecycles: Iterable[Lifecycle], position: int, last_upload_id: int) -> tuple[int, int]:
    """Return the position and upload id up to which a node with these counters has all their rows."""
    starts = [
        (lifecycle.import_position, backfill.base.after_upload_id + backfill.id_offset)
        for lifecycle in lifecycles
        if (backfill := lifecycle.backfill) and backfill.changed_position > position
    ]
    return min([position, *map(itemgetter(0), starts)]), min([last_upload_id, *map(itemgetter(1), starts)])


def needs_payload(federation: Federation, upload_id: int, client_id: str, sequence: int) -> bool:
    """Whether an old upload has neither expired nor been erased since the import."""
    client = federation.clients.get(client_id)
    return federation.retention.is_retained(upload_id) and not (client and sequence <= client.erased_sequence)


def apply_start(state: LedgerState, changes: Changes, record: BackfillStartRecord) -> Verdict:
    if not (progress := imports.find_progress(state, record.federation)):
        return Verdict.UNKNOWN_TARGET
    cluster, lifecycle, base = state.cluster, state.federations[record.federation].lifecycle, record.base
    if not 0 <= (id_count := base.upload_id - base.after_upload_id) <= _MAX_RESERVED_ID_COUNT:
        raise ValueError(f"the base has {id_count} upload ids, expected 0 to {_MAX_RESERVED_ID_COUNT}")
    if lifecycle.backfill or progress.last_source_upload_id or progress.summary:
        return Verdict.DUPLICATE
    marks = list_position_marks(base)
    if cluster.position <= lifecycle.import_position + marks[-1].reserved_count:
        return Verdict.PREDECESSOR_CHANGED
    for mark in marks[1:]:
        imports.add_model_age(progress, lifecycle.import_position + mark.reserved_count, mark.age_s)
    lifecycle.backfill = Backfill(base, cluster.last_upload_id - base.after_upload_id)
    progress.id_offsets = [(base.after_upload_id + 1, lifecycle.backfill.id_offset)]
    progress.last_source_upload_id, progress.cursor = base.upload_id, base.create_cursor()
    cluster.last_upload_id += id_count
    changes.federation_names.add(record.federation)
    return Verdict.APPLIED


def apply_uploads(state: LedgerState, changes: Changes, record: BackfillUploadsRecord) -> Verdict:
    """Each upload is added once, since a second row could displace the fragments that a model refers to."""
    federation = state.federations.get(record.federation)
    if not (federation and (backfill := federation.lifecycle.pending_backfill)):
        return Verdict.UNKNOWN_TARGET
    progress, base = federation.lifecycle.imported, backfill.base
    check_imported_uploads(record.federation, record.uploads)
    if not all(base.after_upload_id < each.source_upload_id <= base.upload_id for each in record.uploads):
        raise ValueError("an upload of the backfill is outside its base")
    is_required = record.source_range is None
    after_id, last_id = record.source_range or (0, 0)
    is_importing = federation.lifecycle.phase == "importing"
    if not progress or is_required != is_importing or after_id > backfill.last_source_upload_id:
        return Verdict.PREDECESSOR_CHANGED
    uploads = [each for each in record.uploads if not backfill.has_upload(each.source_upload_id)]
    if verdict := imports.check_stored_uploads(state, uploads):
        return verdict
    for upload in uploads:
        upload_id, stored = upload.source_upload_id + backfill.id_offset, upload.record
        if stored.attempt_id and not needs_payload(federation, upload_id, stored.client_id, stored.sequence):
            upload = imports.remove_fragments(upload)
            state.cluster.erasure_count += federation.retention.is_retained(upload_id)  # Purge again.
        imports.add_imported_upload(state, changes, progress, upload_id, upload, upload.expiry_age_s)
        if upload.is_lost and is_required:
            progress.lost_upload_ids.append(upload_id)
    if is_required:
        new_ids = np.array([each.source_upload_id for each in uploads], np.int64)
        all_ids = np.append(np.frombuffer(backfill.required_source_ids, np.int64), new_ids)
        backfill.required_source_ids = np.sort(all_ids, kind="stable").tobytes()
    backfill.last_source_upload_id = max(backfill.last_source_upload_id, last_id)
    _mark_changed(state, changes, federation, backfill)
    return Verdict.APPLIED


def apply_models(state: LedgerState, changes: Changes, record: BackfillModelsRecord) -> Outcome:
    federation = state.federations.get(record.federation)
    if not (federation and (backfill := federation.lifecycle.backfill)):
        return Outcome(Verdict.UNKNOWN_TARGET)
    if backfill.is_finished:
        return Outcome(Verdict.DUPLICATE)
    if federation.lifecycle.phase == "importing":
        return Outcome(Verdict.PREDECESSOR_CHANGED)
    models = list(map(imports.MODEL_DECODER.decode, record.models))
    for model in models:
        check_model(federation.name, model)
        if not federation.lifecycle.import_position < model.round_id < state.cluster.position:
            raise ValueError(f"a lineage of the backfill has the position {model.round_id}")
    unerased = imports.remove_erased_models(federation, models)
    state.cluster.erasure_count += len(unerased) < len(models)  # Purge the log again.
    imports.add_imported_models(changes, federation, unerased)
    backfill.last_source_position = max(backfill.last_source_position, record.last_source_position)
    if record.is_last:
        backfill.is_finished, backfill.required_source_ids = True, b""
    _mark_changed(state, changes, federation, backfill)
    return Outcome(Verdict.APPLIED, needs_reset=record.is_last)


def _mark_changed(state: LedgerState, changes: Changes, federation: Federation, backfill: Backfill) -> None:
    backfill.changed_position = state.cluster.position
    changes.federation_names.add(federation.name)
