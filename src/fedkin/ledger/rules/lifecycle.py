"""The rules for a federation's phases, and for restores."""

import numpy as np
from msgspec.structs import replace

from fedkin.ledger.outcomes import AppliedRound, Changes, Outcome, Verdict
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.records import CopiedDiskRecord, PhaseRecord, Record
from fedkin.ledger.rules import chains
from fedkin.ledger.rules.resize import cancel_resize
from fedkin.ledger.rules.validation import check_counters
from fedkin.ledger.sequences import MAX_RANGE_COUNT, find_closed_gap
from fedkin.ledger.state import Client, ClusterState, Federation, LedgerState, RestoreMark
from fedkin.migrations.ledger import legacy_change_logs
from fedkin.protocol.messages import Phase
from fedkin.protocol.transfer import PAUSE_TIMEOUT_S, HandOver

_NEXT_PHASES: dict[Phase, tuple[Phase, ...]] = {
    "active": ("paused", "suspended"),
    "paused": ("active", "moved"),
    "moved": ("moved", "active", "suspended"),
    "importing": ("active", "suspended"),
    "suspended": ("active",),
}


def accepts_changes(federation: Federation) -> bool:
    """Whether credentials, settings and models can change. An export that a move ends with is final."""
    return federation.lifecycle.phase in ("active", "suspended")


def has_other_history(state: LedgerState, record: Record) -> bool:
    """Whether the federation was imported or restored since the record's sender read it."""
    if not (history := getattr(record, "history", None)):
        return False
    federation = state.federations.get(getattr(record, "federation", ""))
    return federation is not None and federation.lifecycle.history_key != history


def apply_phase(state: LedgerState, changes: Changes, record: PhaseRecord, format_version: int) -> Outcome:
    cluster = state.cluster
    if not (federation := state.federations.get(record.federation)):
        # The redirect outlasts a deletion, and so does the need to correct or confirm it.
        location = cluster.locations.get(record.federation)
        if not (location and record.location and record.location.cluster_id == location.cluster_id):
            return Outcome(Verdict.UNKNOWN_TARGET)
        _set_location(cluster, record)
        return Outcome(Verdict.APPLIED)
    lifecycle = federation.lifecycle
    is_confirmed_move = lifecycle.phase == "moved" and federation.name not in cluster.pending_moves
    if (
        record.expected_generation != lifecycle.generation
        or record.phase not in _NEXT_PHASES[lifecycle.phase]
        or (is_confirmed_move and record.phase == "active")
        or (lifecycle.phase == "suspended" and not _may_resume(state, federation, record))
    ):
        return Outcome(Verdict.PREDECESSOR_CHANGED)
    ends_import = lifecycle.phase == "importing"
    if ends_import:
        if not _end_import(state, changes, federation, record):
            return Outcome(Verdict.PREDECESSOR_CHANGED)
        if format_version >= 6 and cluster.restore_count:
            legacy_change_logs.mark_logs_as_inherited(changes, federation)
    elif record.phase == "suspended":
        lifecycle.history_start_ms = record.counter_floor
        _restore_in_place(state, changes, federation, record.counter_floor)
    if format_version >= 4:
        _update_restore_state(state, changes, federation, record)
    if format_version >= 5:
        location = cluster.locations.get(federation.name)
        lifecycle.suspended_location = location if record.phase == "suspended" else None
    if record.phase == "paused":
        lifecycle.paused_until_s = cluster.clock_s + PAUSE_TIMEOUT_S
    _update_ownership(state, federation, record)
    _set_location(cluster, record)
    _set_phase(state, changes, federation, record.phase)
    return Outcome(Verdict.APPLIED, needs_reset=ends_import)


def _may_resume(state: LedgerState, federation: Federation, record: PhaseRecord) -> bool:
    """With an archive, a federation serves real clients only after it has won its chain."""
    lifecycle, chain = federation.lifecycle, federation.lifecycle.chain
    if not state.cluster.archive.archive_id or lifecycle.is_rehearsal or record.rehearsal_origin_id:
        return True
    return bool(chain and chain.is_resuming and chain.archived_round_id)


def _update_ownership(state: LedgerState, federation: Federation, record: PhaseRecord) -> None:
    """Call it before the phase changes."""
    lifecycle, chain = federation.lifecycle, federation.lifecycle.chain
    lifecycle.is_fenced = False
    if record.rehearsal_origin_id:
        if chain and chain.is_resuming:  # Otherwise no cluster could take over while this one runs.
            chains.end_chain(state, federation, "suspended")
        lifecycle.chain, lifecycle.is_rehearsal, lifecycle.origin_id = None, True, record.rehearsal_origin_id
    elif (lifecycle.phase, record.phase) == ("moved", "suspended"):  # The destination may have served.
        lifecycle.chain = None
    elif chain:
        chain.is_resuming = False


def _update_restore_state(
    state: LedgerState, changes: Changes, federation: Federation, record: PhaseRecord
) -> None:
    """Call it before the phase and the location change."""
    lifecycle = federation.lifecycle
    lifecycle.overriding_client_ids, lifecycle.branches = [], record.branches or lifecycle.branches
    if "suspended" in (lifecycle.phase, record.phase):
        lifecycle.counter_floor = max(lifecycle.counter_floor, record.counter_floor)
    if record.phase == "active":
        lifecycle.hand_over = None
    elif lifecycle.phase == "paused" and record.location:
        round_id = federation.get_round_id(lifecycle.changed_position)
        lifecycle.hand_over = HandOver(record.location.cluster_id, round_id)
    elif location := state.cluster.locations.get(federation.name):  # An earlier release handed it over.
        lifecycle.hand_over = lifecycle.hand_over or HandOver(location.cluster_id, 0)
    if lifecycle.phase == "suspended":  # Another copy may have served while this one waited.
        raise_counters(state, changes, federation, lifecycle.counter_floor, keeps_marks=True)


def _end_import(state: LedgerState, changes: Changes, federation: Federation, record: PhaseRecord) -> bool:
    """Return False if the import is not complete, or may have served before and is not to be suspended."""
    lifecycle = federation.lifecycle
    progress = lifecycle.imported
    if not (progress and progress.is_complete and (summary := progress.summary)):
        return False
    if progress.is_copied and record.phase != "suspended":
        return False
    table = federation.table  # Release 0.2.0 checkpointed imported clients unchecked.
    for get_extreme in (np.min, np.max):
        check_counters(
            version=int(get_extreme(table.get_versions(0), initial=0)),
            credential_generation=int(get_extreme(table.columns["credential_generation"], initial=0)),
        )
    progress.lost_upload_ids = []
    if state.cluster.level < 2 or lifecycle.backfill:
        progress.id_offsets = []  # Otherwise they link the first backup to that of the source.
    state.cluster.abandoned_imports.pop(federation.name, None)
    lifecycle.round_offset = max(0, summary.round_id + 1 - state.cluster.position)
    lifecycle.restore_point, lifecycle.change_logs = summary.restore_point, summary.change_logs
    lifecycle.backup_time_s, lifecycle.counter_floor = summary.backup_time_s, summary.counter_floor
    lifecycle.credential_time_ms = max(lifecycle.credential_time_ms, summary.credential_time_ms)
    lifecycle.rollback_log = summary.rollback_log
    if record.phase == "suspended":
        lifecycle.restore_point, lifecycle.backup_time_s = (summary.round_id, summary.time_s), summary.time_s
        raise_counters(state, changes, federation, record.counter_floor)
    return True


def _set_location(cluster: ClusterState, record: PhaseRecord) -> None:
    cluster.pending_moves = [name for name in cluster.pending_moves if name != record.federation]
    cluster.locations.pop(record.federation, None)
    if record.location:
        cluster.locations[record.federation] = record.location
        cluster.pending_moves += [record.federation] * record.is_pending


def end_expired_pauses(state: LedgerState, changes: Changes) -> None:
    for federation_id in state.directory.list_expired_pauses(state.cluster.clock_s):
        _set_phase(state, changes, state.federations_by_id[federation_id], "active")


def apply_copied_disk(
    state: LedgerState, changes: Changes, record: CopiedDiskRecord, format_version: int
) -> Verdict:
    """Without `timeline_id`, a quorum must report copies, and no other node may report progress meanwhile."""
    cluster = state.cluster
    if record.expected_restore_count != cluster.restore_count:
        return Verdict.PREDECESSOR_CHANGED
    if record.timeline_id and record.timeline_id == cluster.restored_timeline_id:
        return Verdict.DUPLICATE
    cluster.copied_node_indexes = sorted({*cluster.copied_node_indexes, record.node_index})
    if not record.timeline_id and len(cluster.copied_node_indexes) < get_quorum_size(cluster.node_count):
        return Verdict.APPLIED
    cluster.copied_node_indexes, cluster.restored_timeline_id = [], record.timeline_id
    cancel_resize(cluster)
    if format_version >= 6:
        for federation in state.federations.values():
            legacy_change_logs.mark_logs_as_inherited(changes, federation)
    restore_cluster_in_place(
        state, changes, record.time_ms, record.counter_floor, marks_imports=format_version >= 4
    )
    return Verdict.APPLIED


def restore_cluster_in_place(
    state: LedgerState, changes: Changes, time_ms: int, floor: int, *, marks_imports: bool = True
) -> None:
    """Treat the whole state as a backup."""
    state.cluster.restore_count += 1
    chains.drop_writer(state, changes)
    for federation in state.federations.values():
        lifecycle = federation.lifecycle
        if lifecycle.phase not in ("importing", "moved"):
            suspend_in_place(state, changes, federation, time_ms, floor)
        elif marks_imports and lifecycle.phase == "importing" and lifecycle.imported:
            lifecycle.imported.is_copied = True
            changes.federation_names.add(federation.name)


def suspend_in_place(
    state: LedgerState, changes: Changes, federation: Federation, time_ms: int, floor: int
) -> None:
    federation.lifecycle.history_start_ms, federation.lifecycle.overriding_client_ids = time_ms, []
    _restore_in_place(state, changes, federation, floor)
    _set_phase(state, changes, federation, "suspended")


def _set_phase(state: LedgerState, changes: Changes, federation: Federation, phase: Phase) -> None:
    lifecycle = federation.lifecycle
    lifecycle.phase, lifecycle.changed_position = phase, state.cluster.position
    lifecycle.generation += 1
    lifecycle.overriding_setting_names = []
    changes.federation_names.add(federation.name)


def _restore_in_place(state: LedgerState, changes: Changes, federation: Federation, floor: int) -> None:
    """Treat the present state as a backup: clients may have seen a later one."""
    uploads, round_id = federation.table.columns["upload"], federation.get_round_id(state.cluster.position)
    times_s = uploads["received_at_s"][uploads["federation_id"] != 0]
    federation.lifecycle.restore_point = (round_id, float(times_s.max()) if len(times_s) else 0.0)
    raise_counters(state, changes, federation, floor)


def record_closed_gap(client: Client, used_sequences: tuple[int, ...], sequence: int) -> None:
    """Keep the gap that `sequence` is about to close for the restore report."""
    if (mark := client.restore_mark) and (gap := find_closed_gap(used_sequences, sequence)):
        ranges = mark.closed_ranges
        if len(ranges) == MAX_RANGE_COUNT:
            ranges, gap = ranges[:-1], (ranges[-1][0], gap[1])
        client.restore_mark = replace(mark, closed_ranges=(*ranges, gap))


def raise_counters(
    state: LedgerState,
    changes: Changes,
    federation: Federation,
    floor: int,
    first_index: int = 0,
    *,
    keeps_marks: bool = False,
    is_enrollment: bool = False,
) -> None:
    """Give each client's current model a version above any that it can have received after the backup.

    It changes the clients from `first_index` on. With `keeps_marks`, an existing mark gets only the floor.
    """
    table, position = federation.table, state.cluster.position
    clients, rows = federation.clients_by_index[first_index:], table.columns[first_index:]
    versions, has_model = table.get_versions(first_index), rows["model"]["federation_id"] != 0
    sequences = np.where(rows["last_sequence"] > 0, rows["last_sequence"], rows["upload"]["sequence"])
    for client, sequence, version in zip(clients, sequences.tolist(), versions.tolist(), strict=True):
        if (mark := client.restore_mark) and keeps_marks:
            client.restore_mark = replace(mark, sequence_floor=floor)
            if state.cluster.level >= 2:
                _raise_refusals(client, max(mark.sequence_floor, mark.version + 1), max(floor, version + 1))
        else:
            is_enrolled_later = mark.is_enrolled_later if mark else is_enrollment
            client.restore_mark = RestoreMark(sequence, version, floor, is_enrolled_later=is_enrolled_later)
        if state.cluster.level >= 2:  # `base_version` may stand for it, and rises below.
            client.erasure_base_version = client.first_unerased_version
            if version == client.base_version:
                client.retire_base_version()
        changes.clients[table.federation, client.index] = client
    versions = np.maximum(floor, versions + 1)
    rows["base_version"][~has_model] = versions[~has_model]
    rows["model"]["version"][has_model], rows["model"]["round_id"][has_model] = versions[has_model], position
    table.set_changed_round_ids(first_index, federation.get_round_id(position))
    if has_model.any():
        models = (bytearray(array.view(np.uint8).data) for array in table.copy_models(first_index))
        changes.rounds.append(AppliedRound(bytearray(), bytearray(), *models))


def _raise_refusals(client: Client, first_version: int, version: int) -> None:
    """A rollback or an erasure in the suspension also replaces the versions of a copy that served meanwhile.

    `first_version` is the one that the suspension began with, and `version` the one that it ends with.
    """
    if client.min_base_version >= first_version and not client.is_fenced:
        client.min_base_version = version
    if (client.erasure_floor_version or 0) >= first_version:
        client.erasure_floor_version = version
