"""Compares change logs with a federation that was restored, or may have been rolled back. All pure."""

from collections.abc import Iterable

import msgspec

from fedkin.client.admin.change_log import LogContent, Version1Entry
from fedkin.protocol.admin import ClientSummary, CredentialState
from fedkin.protocol.transfer import ChangeLogInfo, PhaseStatus

CLOCK_TOLERANCE_S = 300.0
"""A revocation of release 0.2.0 this long before a backup counts as later: another clock gave its time."""


class MissingChanges(msgspec.Struct):
    """The logged changes that a federation lacks."""

    is_deleted: bool = False
    erased_ids: list[str] = []
    revoked_ids: list[str] = []
    token_hashes: dict[str, str] = {}
    states: dict[str, CredentialState] = {}
    """The logged state of each client above."""
    settings: dict[str, object] = {}
    """The settings that had other values after the backup. They are reported, and not repeated."""
    unknown_causes: list[str] = []
    """Why the logs may lack changes themselves."""


def find_rollback(log: LogContent, status: PhaseStatus, clients: Iterable[ClientSummary]) -> str | None:
    """Return the evidence that a serving federation is older than `log`, which must be read before it."""
    missing = _compare_credentials(log.merge_credentials(), clients)
    if client_ids := sorted(missing.states):
        return f"it lacks credential changes of {len(client_ids):,} clients, such as {client_ids[0]}"
    entries = [entry for entry in log.list_current_entries() if entry.history_id == status.history_id]
    if any(entry.event in ("delete", "replace") for entry in entries):
        return "it was deleted"
    if (round_id := max((entry.round_id for entry in entries), default=0)) > status.round_id:
        return f"it is at round {status.round_id}, but has been at round {round_id}"
    return None


def find_missing_changes(
    log: LogContent, status: PhaseStatus, clients: list[ClientSummary], backup_time_s: float
) -> MissingChanges:
    """Return what a suspended federation lacks, and why that may be incomplete."""
    old_entries = [entry for entry in log.entries if isinstance(entry, Version1Entry)]
    states = _convert_old_entries(old_entries, clients, backup_time_s)
    for client_id, state in log.merge_credentials().items():
        states[client_id] = state.merge(states.get(client_id, state))
    missing, last = _compare_credentials(states, clients), log.find_last_event()
    if last:
        missing.is_deleted = last.event == "delete"
    else:
        deletion_times_s = [entry.time_s for entry in old_entries if entry.action == "delete"]
        missing.is_deleted = max(deletion_times_s, default=0.0) >= backup_time_s - CLOCK_TOLERANCE_S > 0
    if last and last.time_s >= backup_time_s and last.settings and status.settings:
        restored = msgspec.to_builtins(status.settings)
        logged = msgspec.to_builtins(last.settings)
        missing.settings = {key: value for key, value in logged.items() if restored.get(key) != value}
    missing.unknown_causes = _list_unknown_causes(log, status, backup_time_s)
    return missing


def list_required_logs(log: LogContent, status: PhaseStatus, backup_time_s: float) -> list[ChangeLogInfo]:
    """Return the logs that were in use when the federation was last seen."""
    last = log.find_last_event()
    if not last or last.time_s < backup_time_s:
        return status.change_logs
    return last.change_logs if last.event == "state" else []


def _list_unknown_causes(log: LogContent, status: PhaseStatus, backup_time_s: float) -> list[str]:
    causes = [f"{line} is damaged" for line, time_s in log.damaged_lines.items() if time_s > backup_time_s]
    writers = [entry.writer for entry in log.list_current_entries() if entry.writer]
    for required in list_required_logs(log, status, backup_time_s):
        times_ms = [each.time_ms for each in writers if each.get_key() == required.get_key()]
        if max(times_ms, default=-1) < required.time_ms:
            state = "only an outdated copy" if times_ms else "no copy"
            causes.append(f"there is {state} of the change log {required.path} on host {required.host}")
    last = log.find_last_event()
    if last and last.event == "move":
        causes.append("the federation has moved since, and there is no change log of its destination")
    if not (causes or last or any(isinstance(entry, Version1Entry) for entry in log.entries)):
        causes.append("no change log has an entry of this federation")
    return causes


def _compare_credentials(
    states: dict[str, CredentialState], clients: Iterable[ClientSummary]
) -> MissingChanges:
    missing = MissingChanges()
    present = {client.client_id: client.get_credential() for client in clients}
    for client_id, logged in states.items():
        current = present.get(client_id)
        latest = logged.merge(current) if current else logged
        is_erased = latest.erased_time_ms > (current.erased_time_ms if current else 0)
        if is_erased:
            missing.erased_ids.append(client_id)
        if latest.token_hash:
            if not current or current.token_hash != latest.token_hash:
                missing.token_hashes[client_id] = latest.token_hash
        elif not current or current.token_hash:
            missing.revoked_ids.append(client_id)
        if is_erased or not current or current.token_hash != latest.token_hash:
            missing.states[client_id] = latest
    return missing


def _convert_old_entries(
    entries: list[Version1Entry], clients: list[ClientSummary], backup_time_s: float
) -> dict[str, CredentialState]:
    """Return the result of the changes that follow the backup, by its own tokens or else by the time."""
    restored_hashes = {client.client_id: client.token_hash for client in clients}
    states: dict[str, CredentialState] = {}
    matched_ids = set()
    for entry in entries:
        time_ms = int(1000 * entry.time_s)
        for client_id, token_hash in entry.token_hashes.items():
            is_enrolled = client_id in restored_hashes
            tolerance_s = 0 if token_hash and is_enrolled else CLOCK_TOLERANCE_S
            if token_hash and token_hash == restored_hashes.get(client_id):
                matched_ids.add(client_id)
                states.pop(client_id, None)
            elif entry.action == "enroll" and is_enrolled:
                continue
            elif client_id in matched_ids or entry.time_s > backup_time_s - tolerance_s:
                state = CredentialState(time_ms, 0, token_hash, time_ms if entry.action == "erase" else 0)
                states[client_id] = state.merge(states.get(client_id, state))
    return states
