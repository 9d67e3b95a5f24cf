"""Compares change logs with a federation that was restored, or may have been rolled back. All pure."""

from collections.abc import Collection, Iterable
from operator import attrgetter

import msgspec

from fedkin.client.admin.branches import (
    find_erasures_in_copies,
    get_start_time_ms,
    is_later_history,
    is_related,
    list_rollback_entries,
    select_entries,
)
from fedkin.client.admin.change_log import (
    LogContent,
    Version1Entry,
    Version2Entry,
    find_last_event,
    find_last_location,
    find_last_settings_entry,
    merge_credentials,
    remove_erasures,
)
from fedkin.client.admin.old_changes import (
    CLOCK_TOLERANCE_S,
    convert_old_entries,
    remove_assigned_erasure_times,
)
from fedkin.protocol.admin import ClientSummary, CredentialState, RestoreReport
from fedkin.protocol.change_log import Entry
from fedkin.protocol.transfer import (
    CHANGE_LOG_LIFETIME_MS,
    UNLOGGED_PATH,
    ChangeLogInfo,
    PhaseStatus,
    get_cluster_id,
)

_COUNTER_MARGIN = 10**6
"""The versions that a client is assumed to have received since a restore that no clock has reached yet."""
_MAX_LISTED_ID_COUNT = 100
_MOVE_CAUSE = (
    "has moved since, and there is no change log of its destination, which must not serve it any more"
)


class MissingChanges(msgspec.Struct):
    """The logged changes that a federation lacks."""

    is_deleted: bool = False
    deleted_copy_cluster_id: str = ""
    """Set if the only logged deletion is that of another copy, which may be a rehearsal."""
    erased_ids: list[str] = []
    revoked_ids: list[str] = []
    token_hashes: dict[str, str] = {}
    states: dict[str, CredentialState] = {}
    """The logged state of each client above, and of those whose credential only has a later time."""
    settings: dict[str, object] = {}
    """The settings that had other values after the backup. They are reported, and not repeated."""
    copy_settings: dict[str, dict[str, object]] = {}
    """By cluster id, the same for the other copies, which may be rehearsals."""
    unknown_causes: list[str] = []
    """Why the logs may lack changes themselves, or have changes that are not this federation's."""
    known_time_s: float = 0.0
    """Unix time at which the federation was last seen."""
    dismissed_times_ms: dict[str, int] = {}
    """See `Entry`."""
    dismissed_erasures: list[tuple[str, int]] = []
    """See `Entry`."""
    accepted_erased_ids: list[str] = []
    """Those of `erased_ids` that count only because the operator has accepted copies of these disks."""


def find_rollback(log: LogContent, status: PhaseStatus, clients: list[ClientSummary]) -> str | None:
    """Return the evidence that a serving federation is older than `log`, which must be read before it."""
    entries = list_rollback_entries(remove_assigned_erasure_times(log, clients), status)
    if client_ids := list_changed_ids(entries, clients):
        return f"it lacks credential changes of {len(client_ids):,} clients, such as {client_ids[0]}"
    if end := find_logged_end(log, status):
        return end
    # A suspension begins another history, whose rounds and end cannot be compared with this one's.
    if status.has_preconditions and any(
        entry.counter_floor > status.counter_floor
        # Release 0.3.0 logged no floor.
        or (isinstance(entry, Version2Entry) and is_later_history(entry, status))
        for entry in entries
    ):
        return "it was resumed with higher versions"
    entries = [entry for entry in log.list_current_entries() if entry.history_id == status.history_id]
    if (round_id := max((entry.round_id for entry in entries), default=0)) > status.round_id:
        return f"it is at round {status.round_id}, but has been at round {round_id}"
    return None


def find_logged_end(log: LogContent, status: PhaseStatus) -> str | None:
    """Describe the entry according to which a serving federation has ended."""
    for entry in log.list_current_entries():
        if entry.history_id != status.history_id:
            continue
        if entry.event in ("delete", "replace"):
            return "it was deleted"
        if entry.event != "move" or status.phase_round_id is None:
            continue
        # A cancellation changes the phase in a later round and generation than the logged hand-over.
        if status.phase_round_id <= entry.round_id or status.generation <= entry.move_generation:
            return "it was moved to another cluster"
    return None


def list_changed_ids(entries: list[Entry], clients: Iterable[ClientSummary]) -> list[str]:
    """Return the clients that `entries` would change."""
    return _list_ids(_compare_credentials(merge_credentials(entries), clients))


def list_unlogged_ids(log: LogContent, status: PhaseStatus, clients: list[ClientSummary]) -> set[str]:
    """Return the clients with a change that `log` has for no branch of `status`."""
    branch_ids = {branch.branch_id for branch in status.branches}
    known = merge_credentials(
        each for each in log.list_current_entries() if not branch_ids or each.branch_id in branch_ids
    )
    return set(select_new_credentials(known, clients))


def select_new_credentials(
    known: dict[str, CredentialState], clients: list[ClientSummary]
) -> dict[str, CredentialState]:
    states = {client.client_id: client.get_credential() for client in clients}
    return {
        key: state
        for key, state in states.items()
        if key not in known or known[key].merge(state) != known[key]
    }


def find_missing_changes(
    log: LogContent,
    status: PhaseStatus,
    clients: list[ClientSummary],
    backup_time_s: float,
    backup_round_id: int = 0,
) -> MissingChanges:
    """Return what a suspended federation lacks, and why that may be incomplete."""
    log = remove_assigned_erasure_times(log, clients)
    selection = select_entries(log, status, backup_time_s)
    clients_by_id = {client.client_id: client for client in clients}
    copy_erasures = find_erasures_in_copies(selection.proven, status, clients)
    erasures = {key: each for key, each in copy_erasures.items() if each not in log.accepted_branch_ids}
    states = merge_credentials(remove_erasures(selection.proven, set(erasures)))
    last = find_last_event(selection.proven)
    old_entries = [entry for entry in log.entries if isinstance(entry, Version1Entry)]
    old = convert_old_entries(old_entries, clients_by_id, states, backup_time_s, last.time_s if last else 0.0)
    states |= {
        client_id: state.merge(states.get(client_id, state)) for client_id, state in old.states.items()
    }
    missing = _compare_credentials(states, clients)
    missing.known_time_s = max(backup_time_s, last.time_s if last else 0.0)

    # The replacement of an outdated copy does not undo a deletion.
    end = find_last_event(entry for entry in selection.proven if entry.event != "replace")
    missing.is_deleted = bool(end and end.event == "delete") or any(
        entry.action == "delete"
        and entry.time_s >= (last.time_s if last else backup_time_s - CLOCK_TOLERANCE_S)
        for entry in old_entries
    )
    # The entries of a restore that was never resumed, which is another branch, have its backup's settings.
    latest = find_last_settings_entry(
        each
        for each in selection.proven
        if last and (each is last or (each.event, each.branch_id) == ("restore", last.branch_id))
    )
    for entry in filter(None, (last, latest)):  # A suspended copy of old disks must hide no change of `last`.
        if entry.time_s >= backup_time_s:
            missing.settings |= _compare_settings(entry, status)

    missing.unknown_causes = _list_unknown_causes(log, status, backup_time_s, backup_round_id)
    for event in _list_last_events(selection.unproven):
        # Release 0.3.0 recorded no predecessors, so only the origin relates its entries to the federation.
        is_copy = is_related(event, status) or (isinstance(event, Version2Entry) and event.origin_id)
        if not is_copy or event.time_s <= missing.known_time_s:
            continue
        if settings := _compare_settings(event, status):
            missing.copy_settings[event.cluster_id] = settings
        if event.event == "delete" and not missing.is_deleted:
            missing.is_deleted, missing.deleted_copy_cluster_id = True, event.cluster_id
        if _has_moved(entry for entry in selection.unproven if entry.branch_id == event.branch_id):
            missing.unknown_causes.append(
                f"the copy of the federation in cluster {event.cluster_id}, which may be a rehearsal, "
                f"{_MOVE_CAUSE}"
            )
    if old.unproven_ids:
        missing.unknown_causes.append(
            f"release 0.2.0 logged changes of {_format_ids(old.unproven_ids)} that may precede or follow the "
            "backup, and that are not repeated"
        )
    for branch_id in sorted(set(erasures.values())):
        client_ids = {client_id for (client_id, _), each in erasures.items() if each == branch_id}
        missing.unknown_causes.append(
            f"a cluster from copies of these disks, which may be a rehearsal, has erasures of "
            f"{_format_ids(client_ids)} that are repeated only as revocations (if the real clients used "
            f"those copies, '--accept-branch {branch_id}' repeats them)"
        )
    missing.dismissed_erasures = sorted(erasures)
    missing.accepted_erased_ids = sorted({client_id for client_id, _ in copy_erasures.keys() - erasures})
    missing.unknown_causes += describe_disputes(selection.unproven, states, clients)
    missing.dismissed_times_ms = get_credential_times(selection.unproven)
    return missing


def describe_disputes(
    unproven: list[Entry], states: dict[str, CredentialState], clients: list[ClientSummary]
) -> list[str]:
    """Describe each branch of `unproven` that would change the result of `clients` and `states`."""
    clients_by_id, descriptions = {client.client_id: client for client in clients}, []
    for branch_id in sorted({entry.branch_id for entry in unproven}):
        entries = [entry for entry in unproven if entry.branch_id == branch_id]
        if client_ids := _list_disputed_ids(entries, states, clients_by_id):
            descriptions.append(
                f"another copy of the federation, which may be a rehearsal, has changes of "
                f"{_format_ids(client_ids)} that are not repeated (if the real clients used that copy, in "
                f"cluster {entries[-1].cluster_id}, '--accept-branch {branch_id}' repeats them)"
            )
    return descriptions


def get_credential_times(entries: Iterable[Entry]) -> dict[str, int]:
    """Return the latest credential time of each branch."""
    return {
        each.branch_id: each.latest_change_time_ms
        for each in sorted(entries, key=attrgetter("latest_change_time_ms"))
    }


def list_required_logs(
    log: LogContent, status: PhaseStatus, backup_time_s: float, backup_round_id: int
) -> list[ChangeLogInfo]:
    """Return the logs that were in use when the federation, or a copy that may be it, was last seen."""
    selection = select_entries(log, status, backup_time_s)
    logs = [*_list_last_logs(selection.proven, status, backup_time_s, backup_round_id)]
    replaced_logs = _list_replaced_logs(selection.proven, logs)
    for last in _list_last_events(selection.unproven):
        if last.time_s >= backup_time_s - CLOCK_TOLERANCE_S:
            logs += [each for each in _list_open_logs(last) if each not in logs]
    logs += _list_suspension_logs(selection.proven, logs, backup_time_s)
    return logs + [each for each in replaced_logs if each not in logs]


def _list_replaced_logs(entries: list[Entry], last_logs: list[ChangeLogInfo]) -> list[ChangeLogInfo]:
    """Return the unexpired logs that the cluster of `last_logs` listed before a restore replaced its list."""
    keys = {each.get_key() for each in last_logs}
    cluster_ids = {get_cluster_id(each.cluster_id) for each in last_logs if each.path != UNLOGGED_PATH}
    min_time_ms = max((each.last_use_time_ms for each in last_logs), default=0) - CHANGE_LOG_LIFETIME_MS
    logs = [
        each
        for last in _list_last_events([entry for entry in entries if entry.change_logs])
        for each in last.change_logs
        if each.get_key() not in keys
        and get_cluster_id(each.cluster_id) in cluster_ids
        and each.last_use_time_ms > min_time_ms
    ]
    return _select_latest_uses(logs)


def _select_latest_uses(logs: list[ChangeLogInfo]) -> list[ChangeLogInfo]:
    return list({each.get_key(): each for each in sorted(logs, key=attrgetter("time_ms"))}.values())


def _list_suspension_logs(
    entries: list[Entry], known_logs: list[ChangeLogInfo], backup_time_s: float
) -> list[ChangeLogInfo]:
    """Return the uses of logs that were seen only during a suspension, and may follow the backup."""
    last = find_last_event(entries)
    seen_at_s = max(backup_time_s, last.time_s if last else 0.0)
    event_logs = [each for entry in entries if entry.event != "restore" for each in entry.change_logs]
    get_time = attrgetter("time_ms")
    times_ms = {each.get_key(): each.time_ms for each in sorted(known_logs + event_logs, key=get_time)}
    logs = [
        each
        for entry in entries
        if not entry.is_backup and entry.time_s >= seen_at_s
        for each in entry.change_logs
        if each.time_ms > times_ms.get(each.get_key(), 1000 * (backup_time_s - CLOCK_TOLERANCE_S))
    ]
    return _select_latest_uses(logs)


def _list_last_events(entries: list[Entry]) -> list[Entry]:
    """Return the last event of each branch, the oldest first."""
    events = (
        find_last_event(entry for entry in entries if entry.branch_id == branch_id)
        for branch_id in sorted({entry.branch_id for entry in entries})
    )
    return sorted(filter(None, events), key=attrgetter("time_s"))


def _has_moved(entries: Iterable[Entry]) -> bool:
    last = find_last_location(entries)
    return bool(last and last.event == "move")


def _compare_settings(entry: Entry, status: PhaseStatus) -> dict[str, object]:
    if not (entry.settings and status.settings):
        return {}
    restored, logged = msgspec.to_builtins(status.settings), msgspec.to_builtins(entry.settings)
    return {key: value for key, value in logged.items() if restored.get(key) != value}


def _list_last_logs(
    entries: list[Entry], status: PhaseStatus, backup_time_s: float, backup_round_id: int
) -> list[ChangeLogInfo]:
    if not (last := find_last_event(entries)):
        return status.change_logs
    is_backup_history = (status.source_id or "").startswith(f"{last.history_id}-")
    if last.round_id < backup_round_id if is_backup_history else last.time_s < backup_time_s:
        return status.change_logs
    logs = _list_open_logs(last)
    was_seen = any(each.event == "state" and each.history_id == last.history_id for each in entries)
    if last.event in ("state", "move") or (was_seen and not logs):
        return logs
    # The removed copy was not compared with a log, so it may be outdated, and lack some of the logs.
    others = [each for each in entries if each is not last]
    earlier_logs = _list_last_logs(others, status, backup_time_s, backup_round_id)
    return _select_latest_uses(earlier_logs + logs)


def _list_open_logs(last: Entry) -> list[ChangeLogInfo]:
    """An end lists only the logs whose changes it lacks, except in release 0.3.0, where it has them all."""
    return [] if isinstance(last, Version2Entry) and last.event != "state" else last.change_logs


def compute_min_counter_floor(log: LogContent, report: RestoreReport, time_s: float) -> int:
    """Return a number above every version that the backup, the logs or the clock's `time_s` can know of."""
    entries = log.list_current_entries()
    time_ms = int(1000 * max(time_s, report.time_s, *(entry.time_s for entry in entries)))
    counters = [gap.restored_version for gap in report.clients]
    counters += [max(entry.counter_floor, get_start_time_ms(entry.history_id)) for entry in entries]
    counter = max(counters, default=0)
    return time_ms if time_ms > counter else counter + _COUNTER_MARGIN


def _list_unknown_causes(
    log: LogContent, status: PhaseStatus, backup_time_s: float, backup_round_id: int
) -> list[str]:
    proven = select_entries(log, status, backup_time_s).proven
    later_backups = [entry for entry in proven if entry.is_backup and entry.time_s > backup_time_s]
    causes = [f"{line} is damaged" for line, time_s in log.damaged_lines.items() if time_s > backup_time_s]
    writers = [(entry.writer, entry.event) for entry in log.list_current_entries() if entry.writer]
    # A later backup replaces no log, since commands may have followed it.
    backup_logs = [each for entry in later_backups for each in entry.change_logs]
    required_logs = list_required_logs(log, status, backup_time_s, backup_round_id)
    if any(each.path == UNLOGGED_PATH for each in [*required_logs, *backup_logs]):
        causes.append(
            "tokens were revoked or rotated by a caller without a change log, which may have gone on"
        )
    for required in required_logs:
        # A later `restore` entry was read from a suspended federation, which may lack the same changes.
        times_ms = [
            each.time_ms
            for each, event in writers
            if each.get_key() == required.get_key()
            and (event != "restore" or each.time_ms <= required.time_ms)
        ]
        if not required.path:
            causes.append("more change logs were in use than the cluster can list")
        elif required.path != UNLOGGED_PATH and max(times_ms, default=-1) < required.time_ms:
            state = "only an outdated copy" if times_ms else "no copy"
            causes.append(f"there is {state} of the change log {required.path} on host {required.host}")
    last, hand_over = find_last_event(proven), status.hand_over
    if _has_moved(proven) or (
        hand_over
        and not any(
            each.cluster_id == hand_over.cluster_id and each.round_id >= hand_over.round_id for each in proven
        )
    ):
        causes.append(f"the federation {_MOVE_CAUSE}")
    if not (causes or last or any(isinstance(entry, Version1Entry) for entry in log.entries)):
        causes.append("no change log has an entry of this federation")
    return causes


def _list_disputed_ids(
    entries: list[Entry], states: dict[str, CredentialState], clients: dict[str, ClientSummary]
) -> list[str]:
    """Return the clients whose result would differ if `entries` counted."""
    disputed_ids = []
    for client_id, logged in merge_credentials(entries).items():
        client, state = clients.get(client_id), states.get(client_id)
        if client:
            state = client.get_credential().add_logged_state(
                state or client.get_credential(), client.is_overriding
            )
        if not state:
            disputed_ids.append(client_id)
            continue
        latest = state.add_logged_state(logged, bool(client and client.is_overriding))
        if (latest.token_hash, latest.erased_time_ms) != (state.token_hash, state.erased_time_ms):
            disputed_ids.append(client_id)
    return disputed_ids


def _compare_credentials(
    states: dict[str, CredentialState], clients: Iterable[ClientSummary]
) -> MissingChanges:
    missing = MissingChanges()
    present = {client.client_id: client for client in clients}
    for client_id, logged in states.items():
        client = present.get(client_id)
        latest = client.get_credential().add_logged_state(logged, client.is_overriding) if client else logged
        is_erased = latest.erased_time_ms > (client.erased_time_ms if client else 0)
        if is_erased:
            missing.erased_ids.append(client_id)
        if not client or client.token_hash != latest.token_hash:
            if latest.token_hash:
                missing.token_hashes[client_id] = latest.token_hash
            else:
                missing.revoked_ids.append(client_id)
        # A later time counts too, so that all further changes follow the logged ones.
        if (
            is_erased
            or not client
            or (client.token_hash, client.credential_time_ms) != (latest.token_hash, latest.time_ms)
        ):
            missing.states[client_id] = logged
    return missing


def _list_ids(missing: MissingChanges) -> list[str]:
    return sorted({*missing.erased_ids, *missing.revoked_ids, *missing.token_hashes})


def _format_ids(client_ids: Collection[str]) -> str:
    other_count = len(client_ids) - _MAX_LISTED_ID_COUNT
    return ", ".join(sorted(client_ids)[:_MAX_LISTED_ID_COUNT]) + (
        f" and {other_count:,} more" * (other_count > 0)
    )
