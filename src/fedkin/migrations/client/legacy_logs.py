"""Reads the change logs that releases 0.2.0 to 0.4.0 kept beside the admin file. Nothing writes them.

A log has one JSON object on each line. It never proves that it is complete.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from fedkin.client.admin.missing_changes import LocalChanges
from fedkin.protocol.admin import ClientSummary, CredentialState
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.transfer import Branch, Counter, PhaseStatus, UnixTime, get_cluster_id

SUFFIX = ".changes.jsonl"
_CLOCK_TOLERANCE_S = 300.0
"""An entry this long before a backup may follow it, since another clock gave its time."""


class ActionEntry(msgspec.Struct, frozen=True, tag_field="format_version", tag=1):
    """A command of release 0.2.0. It has no time of the cluster, no origin and no branch."""

    time_s: UnixTime
    federation: str
    action: Literal["enroll", "set_credentials", "erase", "delete"]
    token_hashes: dict[str, str | None]


class StateEntry(msgspec.Struct, frozen=True, tag_field="format_version", tag=3):
    """What a command or node of release 0.4.0 has seen. Each restore began a branch, a rehearsal too."""

    time_s: UnixTime
    federation: str
    origin_id: str
    event: Literal["state", "restore", "move", "replace", "delete"]
    credentials: dict[str, CredentialState]
    history_id: str = ""
    branches: list[Branch] = []
    counter_floor: Counter = 0
    settings: FederationSettings | None = None
    dismissed_erasures: list[tuple[str, int]] = []
    """The client_id and `erased_time_ms` of the erasures that the operator has declared a rehearsal's."""

    def list_branch_ids(self) -> list[str]:
        """The entry's own branch is the last, after those from which it was restored."""
        return [branch.branch_id for branch in self.branches] or [get_cluster_id(self.history_id)]


class _Version2Entry(StateEntry, frozen=True, tag=2):
    """An entry of release 0.3.0, which has no branches."""


_DECODER = msgspec.json.Decoder(ActionEntry | StateEntry | _Version2Entry)


@dataclass
class ChangeLog:
    entries: list[ActionEntry | StateEntry] = field(default_factory=list)
    damaged_lines: list[str] = field(default_factory=list)


def read_change_log(path: Path, federation: str, origin_id: str) -> ChangeLog:
    try:
        lines = path.read_bytes().removeprefix(b"\xef\xbb\xbf").splitlines()
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from error
    log = ChangeLog()
    for number, line in (item for item in enumerate(lines, 1) if item[1].strip()):
        try:
            entry = _DECODER.decode(line)
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            log.damaged_lines.append(f"line {number} of {path}")
            continue
        if entry.federation == federation and (
            isinstance(entry, ActionEntry) or entry.origin_id == origin_id
        ):
            log.entries.append(entry)
    return log


def add_logged_changes(
    changes: LocalChanges,
    logs: list[ChangeLog],
    accepted_branch_ids: Collection[str],
    status: PhaseStatus,
    clients: list[ClientSummary],
    backup_time_s: float,
) -> None:
    """Add to `changes` what `logs` have for the restored federation of `status` and `clients`."""
    changes.add_states({client.client_id: client.get_credential() for client in clients})
    entries = [entry for log in logs for entry in log.entries if isinstance(entry, StateEntry)]
    entries.sort(key=lambda entry: entry.time_s)
    branch_ids = _list_accepted_branch_ids(entries, accepted_branch_ids)

    def is_own(entry: StateEntry) -> bool:
        """Any later history may be a rehearsal's, even in the same branch: copies of disks keep that."""
        is_backup_history = (status.source_id or "").startswith(f"{entry.history_id}-")
        return is_backup_history or entry.list_branch_ids()[-1] in branch_ids

    action_logs = [[entry for entry in log.entries if isinstance(entry, ActionEntry)] for log in logs]
    actions = [entry for log in action_logs for entry in log]
    issue_times_s: dict[str | None, float] = {
        token_hash: entry.time_s
        for entry in actions
        for token_hash in entry.token_hashes.values()
        if token_hash
    }
    undated_erasures = _list_undated_erasures(actions, issue_times_s, clients)
    _add_own_entries(changes, list(filter(is_own, entries)), undated_erasures)
    _add_other_entries(changes, [entry for entry in entries if not is_own(entry)], backup_time_s)
    for action_log in action_logs:
        _add_actions(changes, action_log, issue_times_s, backup_time_s)
    changes.counter_floor = max([changes.counter_floor, *(entry.counter_floor for entry in entries)])
    changes.warnings += [f"{line} is damaged" for log in logs for line in log.damaged_lines]


def _list_accepted_branch_ids(entries: list[StateEntry], named_ids: Iterable[str]) -> set[str]:
    """A branch includes those from which it was restored."""
    ancestors = {entry.list_branch_ids()[-1]: entry.list_branch_ids() for entry in entries}
    if unknown_ids := set(named_ids) - ancestors.keys():
        raise ConfigurationError(f"no change log of this federation has the branch {min(unknown_ids)!r}")
    return {branch_id for named_id in named_ids for branch_id in ancestors[named_id]}


def _list_undated_erasures(
    actions: list[ActionEntry], issue_times_s: dict[str | None, float], clients: list[ClientSummary]
) -> set[tuple[str, int]]:
    """Return those that `clients` have without a time, and that a later `resume` has logged with one."""
    max_times_s = {
        each.client_id: issue_times_s.get(each.token_hash, math.inf)
        for each in clients
        if each.erased_sequence
    }
    return {
        (client_id, int(1000 * entry.time_s))
        for entry in actions
        for client_id in entry.token_hashes
        if entry.action == "erase" and entry.time_s < max_times_s.get(client_id, 0)
    }


def _add_own_entries(
    changes: LocalChanges, entries: list[StateEntry], undated_erasures: set[tuple[str, int]]
) -> None:
    dismissed_erasures = undated_erasures | {
        erasure for entry in entries for erasure in entry.dismissed_erasures
    }
    for entry in entries:
        for client_id, state in entry.credentials.items():
            is_dismissed = (client_id, state.erased_time_ms) in dismissed_erasures
            changes.add_states({client_id: replace(state, erased_time_ms=0) if is_dismissed else state})
    events = [entry for entry in entries if entry.event in ("state", "move", "delete")]
    if events and (last := events[-1]).time_s > changes.time_s:
        changes.time_s, changes.settings, changes.is_deleted = (
            last.time_s,
            last.settings,
            last.event == "delete",
        )
        if last.event == "move":
            changes.warnings.append("the change log ends with a move to another cluster")


def _add_other_entries(changes: LocalChanges, entries: list[StateEntry], backup_time_s: float) -> None:
    """Another branch may be a rehearsal. Only its revocations count, since a rotation undoes those."""
    for entry in (each for each in entries if each.time_s > backup_time_s - _CLOCK_TOLERANCE_S):
        if entry.origin_id:  # Otherwise it may be an unrelated federation of the same name.
            changes.add_states(
                {
                    client_id: replace(state, erased_time_ms=0)
                    for client_id, state in entry.credentials.items()
                    if not state.token_hash
                }
            )
        branch_id = entry.list_branch_ids()[-1]
        warning = {
            "delete": f"the copy {branch_id} was deleted",
            "move": f"the copy {branch_id} was moved to another cluster",
        }.get(
            entry.event,
            "the tokens and erasures of another copy, which may be a rehearsal, are not repeated: if the "
            f"real clients used that copy, pass '--accept-branch {branch_id}'",
        )
        if warning not in changes.warnings:
            changes.warnings.append(warning)


def _add_actions(
    changes: LocalChanges,
    entries: list[ActionEntry],
    issue_times_s: dict[str | None, float],
    backup_time_s: float,
) -> None:
    """Only the entries after the one that issued a client's present token are known to be missing."""
    known_time_s = max(changes.time_s, backup_time_s)
    min_time_s = max(changes.time_s, backup_time_s - _CLOCK_TOLERANCE_S)
    entries_by_client = defaultdict(list)
    for entry in entries:
        changes.is_deleted |= entry.action == "delete" and entry.time_s >= min_time_s
        for client_id in entry.token_hashes:
            entries_by_client[client_id].append(entry)
    for client_id, actions in entries_by_client.items():
        known, last = changes.states.get(client_id), actions[-1]
        time_ms, token_hash = (known.time_ms, known.token_hash) if known else (0, "")
        if (later_actions := _list_later_actions(actions, client_id, known)) is None:
            is_revocation = not last.token_hashes[client_id]
            may_follow = last.time_s > known_time_s or (
                is_revocation and last.time_s > max(min_time_s, issue_times_s.get(token_hash, 0))
            )
            is_change = last.action == "erase" or last.token_hashes[client_id] != token_hash
            if not (may_follow and is_change) or (known and last.action == "enroll"):
                continue
            changes.warnings.append(
                f"release 0.2.0 logged '{last.action}' for {client_id}, which may precede or follow the "
                "backup: only a revocation is repeated"
            )
            later_actions = [replace(last, action="set_credentials")] * is_revocation
        for entry in later_actions:
            time_ms = max(time_ms + 1, int(1000 * entry.time_s))
            erased_time_ms = time_ms if entry.action == "erase" else 0
            changes.add_states(
                {client_id: CredentialState(time_ms, 0, entry.token_hashes[client_id], erased_time_ms)}
            )


def _list_later_actions(
    actions: list[ActionEntry], client_id: str, known: CredentialState | None
) -> list[ActionEntry] | None:
    """Return None if the log does not show which of `actions` follow `known`."""
    if len({entry.token_hashes[client_id] for entry in actions if entry.action == "enroll"}) > 1:
        return None  # Several federations of one name share the log.
    if not known:
        return actions if actions[0].action == "enroll" else None
    for index, entry in enumerate(actions):
        if known.token_hash and entry.token_hashes[client_id] == known.token_hash:
            # Release 0.3.0 appended other logs without marking them.
            return [later for later in actions[index + 1 :] if later.time_s >= entry.time_s]
    return None
