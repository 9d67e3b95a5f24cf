"""Selects the log entries whose changes belong to a federation. A log can also have a rehearsal's.

The clusters assign the branches. Clocks never order changes here: they can only withdraw a proof.
"""

import math
from dataclasses import dataclass

from fedkin.client.admin.change_log import (
    LogContent,
    Version2Entry,
    find_last_event,
    find_last_location,
    merge_credentials,
)
from fedkin.protocol.admin import ClientSummary
from fedkin.protocol.change_log import Entry
from fedkin.protocol.transfer import PhaseStatus, get_cluster_id


@dataclass
class Selection:
    proven: list[Entry]
    """Of the federation's own branch, its predecessors, and the branches that replaced them."""
    unproven: list[Entry]
    """Of copies that may be rehearsals, or unrelated federations of the same name."""


def select_entries(log: LogContent, status: PhaseStatus, backup_time_s: float) -> Selection:
    """Select for a suspended federation."""
    entries, own_ids = log.list_current_entries(), [branch.branch_id for branch in status.branches]
    if not own_ids:  # The node runs release 0.3.0.
        return Selection(entries, [])
    start_times_s: dict[str, float] = {}
    for entry in entries:
        if entry.event == "state" or entry.branch_id not in own_ids:
            start_times_s[entry.branch_id] = min(entry.time_s, start_times_s.get(entry.branch_id, math.inf))

    discarded_ids = _list_discarded_histories(entries)

    def is_own(entry: Entry) -> bool:
        """A predecessor that is seen after its successor began has served beside it."""
        if entry.branch_id not in own_ids or entry.history_id in discarded_ids:
            return False
        later_ids = own_ids[own_ids.index(entry.branch_id) + 1 :]
        return all(entry.time_s <= start_times_s.get(each, math.inf) for each in later_ids)

    own_entries = list(filter(is_own, entries))
    successor_ids = _find_successor_ids(log, status, own_entries, start_times_s, backup_time_s)
    proven = [entry for entry in entries if entry.branch_id in successor_ids or is_own(entry)]
    dismissed = {item for entry in proven for item in entry.dismissed_times_ms.items()}
    unproven = [
        entry
        for entry in entries
        if not (entry.branch_id in successor_ids or is_own(entry))
        and not any(
            each == entry.branch_id and entry.latest_change_time_ms <= time_ms for each, time_ms in dismissed
        )
    ]
    return Selection(proven, unproven)


def _find_successor_ids(
    log: LogContent,
    status: PhaseStatus,
    own_entries: list[Entry],
    start_times_s: dict[str, float],
    backup_time_s: float,
) -> set[str]:
    """Return the branches that have replaced the federation since its backup.

    A cluster has one federation of a name, so a restore in the cluster that served it has replaced it. A
    restore in any other cluster may be a rehearsal, also with `--replaces`: only the operator knows.
    """
    entries, own_ids = log.list_current_entries(), {branch.branch_id for branch in status.branches}
    branches_by_id = {entry.branch_id: entry.list_branches() for entry in entries}
    known_ids = own_ids | {
        branch.branch_id for each in log.accepted_branch_ids for branch in branches_by_id.get(each, ())
    }
    seen_at_s = max([backup_time_s, *(entry.time_s for entry in own_entries if entry.event == "state")])
    related_ids = {entry.branch_id for entry in entries if is_related(entry, status)}
    backup_cluster_id = get_cluster_id(status.source_id or status.cluster_id)
    for branch_id in sorted(branches_by_id.keys() - known_ids, key=start_times_s.__getitem__):
        *predecessors, branch = branches_by_id[branch_id]
        start_time_s = start_times_s[branch_id]
        if not predecessors or start_time_s < seen_at_s:
            continue
        successor_entries = [entry for entry in entries if entry.branch_id in known_ids - own_ids]
        last = find_last_location(
            each for each in own_entries + successor_entries if each.time_s <= start_time_s
        )
        if last and last.event == "move":
            # Release 0.3.0 kept no branch in a move, so the destination's cluster id names one.
            is_successor = branch.is_replacement and branch_id == get_cluster_id(branch_id)
        else:
            cluster_id = last.cluster_id if last and last.time_s >= backup_time_s else backup_cluster_id
            is_successor = get_cluster_id(branch_id) == cluster_id
        # A copy that began since the federation was last seen may have taken over, and freed this cluster.
        has_rival = any(
            max(backup_time_s, last.time_s if last else 0.0) <= start_times_s[each] < start_time_s
            for each in related_ids - known_ids
        )
        if is_successor and not has_rival and all(each.branch_id in known_ids for each in predecessors):
            known_ids.add(branch_id)
    return known_ids - own_ids


def list_rollback_entries(log: LogContent, status: PhaseStatus) -> list[Entry]:
    """Return the entries of which a serving federation has every change, unless it was rolled back.

    Those are its own branch's, and those of the histories that this cluster began after the present one.
    """
    start_ms = get_start_time_ms(status.history_id)
    later_entries = [
        entry
        for entry in log.list_current_entries()
        if entry.cluster_id == status.cluster_id
        and get_start_time_ms(entry.history_id) > start_ms
        and is_related(entry, status)
    ]
    entries = log.list_branch_entries(status.branches)
    discarded_ids = _list_discarded_histories(entries) - {status.history_id}
    return [entry for entry in entries if entry.history_id not in discarded_ids] + later_entries


def find_erasures_in_copies(
    entries: list[Entry], status: PhaseStatus, clients: list[ClientSummary]
) -> dict[tuple[str, int], str]:
    """Return the branch id by client_id and `erased_time_ms`, for erasures only in copies of these disks.

    Each start from copies raises the restore count. Disks with a lower one have either been rolled back, or
    are the originals of a rehearsal: only the operator knows.
    """
    restore_count = get_restore_count(status.history_id)

    def is_copy(entry: Entry) -> bool:
        return entry.cluster_id == status.cluster_id and get_restore_count(entry.history_id) > restore_count

    times_ms = {client.client_id: client.erased_time_ms for client in clients}
    for client_id, state in merge_credentials(entry for entry in entries if not is_copy(entry)).items():
        if client_id in times_ms:
            times_ms[client_id] = max(times_ms[client_id], state.erased_time_ms)
    return {
        (client_id, state.erased_time_ms): entry.branch_id
        for entry in filter(is_copy, entries)
        for client_id, state in entry.credentials.items()
        if state.erased_time_ms > times_ms.get(client_id, math.inf)
    }


def is_later_history(entry: Entry, status: PhaseStatus) -> bool:
    """Whether the same disks began the history of `entry` after the last restore or `resume` of `status`."""
    history_id = entry.history_id
    return (
        entry.cluster_id == status.cluster_id
        and get_restore_count(history_id) == get_restore_count(status.history_id)
        and get_import_position(history_id) >= get_import_position(status.history_id)
        and get_start_time_ms(history_id) > max(get_start_time_ms(status.history_id), status.counter_floor)
    )


def is_related(entry: Entry, status: PhaseStatus) -> bool:
    own_ids = {branch.branch_id for branch in status.branches}
    return any(branch.branch_id in own_ids for branch in entry.list_branches())


def _list_discarded_histories(entries: list[Entry]) -> set[str]:
    """Release 0.3.0 gave a deleted rehearsal the same branch as the federation that followed it."""
    last = find_last_event(entries)
    return {
        entry.history_id
        for entry in entries
        if isinstance(entry, Version2Entry) and entry.event == "delete" and entry is not last
    }


def get_start_time_ms(history_id: str) -> int:
    suffix = history_id.partition(".")[2]
    return int(suffix) if suffix.isdecimal() else 0


def get_restore_count(history_id: str) -> int:
    count = history_id.partition("-")[2].partition("-")[0]
    return int(count) if count.isdecimal() else 0


def get_import_position(history_id: str) -> int:
    position = history_id.partition(".")[0].rpartition("-")[2]
    return int(position) if position.isdecimal() else 0
