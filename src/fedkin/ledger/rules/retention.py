"""Pure decisions on ledger time and on what has expired."""

import math
from array import array

from fedkin.ledger.client_table import ClientTable
from fedkin.ledger.rules.ages import find_last_key, get_import_age
from fedkin.ledger.rules.expiry_kernel import list_referenced_ids, merge_ids
from fedkin.ledger.state import (
    ClusterState,
    ExpiryScan,
    Federation,
    ImportProgress,
    LedgerState,
    Retention,
    TimeMark,
)
from fedkin.ledger.state import get_expiry_interval_s as get_expiry_interval_s

MAX_ATTEMPT_AGE_S = 20.0
_MARK_INTERVAL_S = 1.0
_MAX_MARK_LEAD_S = 30.0
_MARKS_PER_AGE = 32
CLIENTS_PER_STEP = 2048
"""Every node blocks its event loop for a step at the same time. See journal/scale.md."""
_MAX_SCAN_COUNT = 64
"""Each finished scan changes a federation, so this bounds a step and the checkpoint after it."""


def add_time_mark(marks: list[TimeMark], mark: TimeMark, now_s: float) -> list[TimeMark]:
    """Append `mark`, and thin older marks to a spacing proportional to their age.

    A missing mark only delays expiry, by at most about 6% of the retention.
    """
    is_in_future = mark.clock_s > now_s + _MAX_MARK_LEAD_S
    is_too_soon = bool(marks) and mark.clock_s < marks[-1].clock_s + _MARK_INTERVAL_S
    if is_in_future or is_too_soon:
        return marks
    thinned = marks[:1]
    for candidate in marks[1:]:
        if candidate.clock_s - thinned[-1].clock_s >= (now_s - candidate.clock_s) / _MARKS_PER_AGE:
            thinned.append(candidate)
    return [*thinned, mark]


def find_time_mark(marks: list[TimeMark], clock_s: float) -> TimeMark:
    """Return the newest mark that is not after `clock_s`."""
    return next((mark for mark in reversed(marks) if mark.clock_s <= clock_s), TimeMark(0.0, 0, 0))


def advance_expiry(state: LedgerState, format_version: int) -> list[str]:
    """Start the scans that are due, and scan at most `CLIENTS_PER_STEP` clients over all federations.

    A finished scan expires old uploads, except each client's latest and the inputs of each current model.
    Return the names of the federations whose scans finished.
    """
    cluster, scans = state.cluster, state.cluster.expiry_scans
    due_ids = state.directory.list_due_scans(cluster.clock_s)
    if format_version >= 7:
        del due_ids[max(0, _MAX_SCAN_COUNT - len(scans)) :]
    for federation in sorted(map(state.federations_by_id.__getitem__, due_ids), key=lambda each: each.name):
        scans[federation.name] = _create_scan(cluster, federation)
        state.update_directory(federation)
    finished_names = []
    remaining_count = CLIENTS_PER_STEP
    for name, scan in list(scans.items()):
        federation = state.federations[name]
        client_count = min(remaining_count, len(federation.clients) - scan.next_client_index)
        _scan_clients(scan, federation.table, client_count)
        remaining_count -= client_count
        if scan.next_client_index < len(federation.clients_by_index):
            break
        federation.retention = Retention(
            scan.upload_horizon,
            scan.pinned_upload_ids,
            scan.history_horizon,
            scan.started_at_s,
            _get_receipt_horizon(cluster, federation, scan),
        )
        lifecycle = federation.lifecycle
        lifecycle.erased_upload_ids = [*filter(federation.retention.is_retained, lifecycle.erased_upload_ids)]
        del scans[name]
        finished_names.append(name)
    return finished_names


def get_receipt_round_id(federation: Federation) -> int:
    """Return a round id such that every upload of a later round has its receipt."""
    progress, backfill = federation.lifecycle.imported, federation.lifecycle.backfill
    is_abandoned = (
        backfill and backfill.is_finished and backfill.last_source_position < backfill.base.position
    )
    if progress and progress.summary and (is_abandoned or progress.omissions):
        return max(get_expired_round_id(federation), progress.summary.round_id)
    return get_expired_round_id(federation)


def get_expired_round_id(federation: Federation) -> int:
    """Return a round id such that no receipt of a later round has expired."""
    retention, progress = federation.retention, federation.lifecycle.imported
    round_id = federation.get_round_id(retention.history_horizon)
    if not (progress and (summary := progress.summary)):
        return round_id
    if retention.history_horizon >= progress.last_page_position or summary.receipt_round_id is None:
        return max(round_id, summary.round_id)
    marks = ((round_id, age_s) for age_s, round_id in progress.receipt_round_ids.items())
    return max(summary.receipt_round_id, find_last_key(marks, -retention.receipt_horizon))


def _find_aging_import(federation: Federation) -> ImportProgress | None:
    """Imported ages expire nothing during a suspension, since `resume` may bring a longer retention."""
    return None if federation.lifecycle.phase == "suspended" else federation.lifecycle.imported


def _create_scan(cluster: ClusterState, federation: Federation) -> ExpiryScan:
    previous, settings, now_s = federation.retention, federation.settings, cluster.clock_s
    upload_id = find_time_mark(cluster.time_marks, now_s - settings.upload_retention_s).upload_id
    position = find_time_mark(cluster.time_marks, now_s - settings.history_retention_s).position
    if progress := _find_aging_import(federation):
        age_s = get_import_age(cluster, federation)
        upload_id = max(upload_id, find_last_key(progress.upload_ages, settings.upload_retention_s - age_s))
        model_position = find_last_key(progress.model_ages, settings.history_retention_s - age_s)
        position = max(position, min(model_position, progress.last_page_position - 1))
    return ExpiryScan(max(previous.upload_horizon, upload_id), max(previous.history_horizon, position), now_s)


def _get_receipt_horizon(cluster: ClusterState, federation: Federation, scan: ExpiryScan) -> int:
    """An import commits its receipts before its lineages, so a position within it dates only the latter."""
    progress, previous = federation.lifecycle.imported, federation.retention.receipt_horizon
    if federation.lifecycle.pending_backfill:
        return previous
    retention_s = federation.settings.history_retention_s + federation.settings.upload_retention_s
    position = find_time_mark(cluster.time_marks, scan.started_at_s - retention_s).position
    if not progress or position >= progress.last_page_position:
        return max(previous, position)
    if not _find_aging_import(federation):
        return previous
    age_s = get_import_age(cluster, federation) - (cluster.clock_s - scan.started_at_s)
    return max(previous, min(0, math.floor(age_s - retention_s)))


def _scan_clients(scan: ExpiryScan, table: ClientTable, client_count: int) -> None:
    start, scan.next_client_index = scan.next_client_index, scan.next_client_index + client_count
    upload_ids = list_referenced_ids(table.header_address, start, scan.next_client_index, scan.upload_horizon)
    if len(upload_ids) or scan.new_input_ids:
        merged_ids = merge_ids(scan.pinned_upload_ids, upload_ids, array("q", scan.new_input_ids).tobytes())
        scan.pinned_upload_ids, scan.new_input_ids = merged_ids.tobytes(), []


def compile_expiry_kernels() -> None:
    _scan_clients(ExpiryScan(1, 0, 0.0, new_input_ids=[1]), ClientTable("", 1), 0)
