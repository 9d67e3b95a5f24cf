"""Interprets the log entries of release 0.2.0, which have no history, no generation and no cluster's time.

Their order is proven only within one log, and only after the entry that issued a token which is still valid.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from msgspec import structs

from fedkin.client.admin.change_log import AnyEntry, LogContent, Version1Entry
from fedkin.protocol.admin import ClientSummary, CredentialState

CLOCK_TOLERANCE_S = 300.0
"""A revocation or deletion this long before a backup may follow it: another clock gave its time."""


@dataclass
class OldChanges:
    states: dict[str, CredentialState] = field(default_factory=dict)
    """By client, the result of the changes that are proven to follow the backup."""
    unproven_ids: set[str] = field(default_factory=set)
    """The clients with changes that may precede or follow it."""


class _Change(NamedTuple):
    time_s: float
    action: str
    token_hash: str | None


def convert_old_entries(
    entries: list[Version1Entry],
    clients: Mapping[str, ClientSummary],
    reported_states: Mapping[str, CredentialState],
    backup_time_s: float,
    reported_at_s: float,
) -> OldChanges:
    """`reported_states` are those that a cluster reported to a later release, last at `reported_at_s`."""
    logs: defaultdict[str, defaultdict[str, list[_Change]]] = defaultdict(lambda: defaultdict(list))
    for entry in entries:
        for client_id, token_hash in entry.token_hashes.items():
            logs[client_id][entry.log_id].append(_Change(entry.time_s, entry.action, token_hash))
    result = OldChanges()
    for client_id, changes_by_log in logs.items():
        client, client_logs = clients.get(client_id), list(changes_by_log.values())
        known = client.get_credential() if client else None
        if reported := reported_states.get(client_id):
            known = reported.merge(known or reported)
        state, is_token_proven = _find_credential(client_logs, known, max(backup_time_s, reported_at_s))
        erased_time_ms, is_erasure_proven = _find_erasure(client_logs, client, backup_time_s)
        if not (is_erasure_proven and (is_token_proven or (client and client.is_overriding))):
            result.unproven_ids.add(client_id)
        if state:
            result.states[client_id] = state.merge(CredentialState(0, 0, None, erased_time_ms))
    return result


def remove_assigned_erasure_times(log: LogContent, clients: Iterable[ClientSummary]) -> LogContent:
    """Return `log` without the times that a `resume` assigned to erasures which `clients` may already have.

    Release 0.2.0 stored an erasure with the time 0, so only its own entries show whether a backup has it.
    """
    erased_ids = {client.client_id for client in clients if client.erased_sequence}
    erasures = {
        (client_id, int(1000 * entry.time_s))
        for entry in log.entries
        if isinstance(entry, Version1Entry) and entry.action == "erase"
        for client_id in entry.token_hashes.keys() & erased_ids
    }

    def convert_entry(entry: AnyEntry) -> AnyEntry:
        if isinstance(entry, Version1Entry):
            return entry
        states = {
            client_id: structs.replace(state, erased_time_ms=0)
            for client_id, state in entry.credentials.items()
            if (client_id, state.erased_time_ms) in erasures
        }
        return structs.replace(entry, credentials=entry.credentials | states)

    return replace(log, entries=list(map(convert_entry, log.entries))) if erasures else log


def _find_credential(
    logs: list[list[_Change]], known: CredentialState | None, known_at_s: float
) -> tuple[CredentialState | None, bool]:
    """Return the latest proven credential, and whether no other change can follow it."""
    state, issued_at_s = known, 0.0
    for changes in logs:
        if (later := _list_later_changes(changes, known.token_hash if known else "")) is not None:
            issued_at_s = changes[-1].time_s
            if later:
                time_ms = max(int(1000 * issued_at_s), known.time_ms + 1 if known else 0)
                state = CredentialState(time_ms, 0, later[-1].token_hash, 0)
                # A revocation holds against every other log.
                if not state.token_hash:
                    return state, True
    for last in (changes[-1] for changes in logs):
        if last.token_hash != (state.token_hash if state else "") and not (known and last.action == "enroll"):
            min_time_s = known_at_s - (0 if last.token_hash else CLOCK_TOLERANCE_S)
            if last.time_s > min_time_s and (last.time_s > known_at_s or last.time_s >= issued_at_s):
                return state, False
    return state, True


def _find_erasure(
    logs: list[list[_Change]], client: ClientSummary | None, backup_time_s: float
) -> tuple[int, bool]:
    """Return the time of an erasure that the backup is proven to lack, and whether it lacks no other."""
    if not client or client.sequence <= client.erased_sequence:
        return 0, True
    # A backup that has an erasure explains those that the clock puts before it.
    min_time_s = backup_time_s - (0 if client.erased_sequence else CLOCK_TOLERANCE_S)
    is_proven = True
    for changes in logs:
        later = _list_later_changes(changes, client.token_hash)
        if times_s := [change.time_s for change in later or () if change.action == "erase"]:
            return max(int(1000 * times_s[-1]), client.erased_time_ms + 1), True
        if later is None:
            is_proven &= not any(each.action == "erase" and each.time_s > min_time_s for each in changes)
    return 0, is_proven


def _list_later_changes(changes: list[_Change], token_hash: str | None) -> list[_Change] | None:
    """Return the changes after the one that issued `token_hash`, or None if the log does not prove any order.

    An empty `token_hash` stands for a client that does not exist, which every change follows.
    """
    if len({change.token_hash for change in changes if change.action == "enroll"}) > 1:
        return None  # The log is shared by several federations of one name.
    if token_hash == "":
        return changes if changes[0].action == "enroll" else None
    indexes = [
        index for index, change in enumerate(changes) if token_hash and change.token_hash == token_hash
    ]
    if not indexes:
        return None
    later = changes[indexes[0] + 1 :]
    # Release 0.3.0 appended other logs without marking them.
    return later if all(each.time_s >= changes[indexes[0]].time_s for each in later) else None
