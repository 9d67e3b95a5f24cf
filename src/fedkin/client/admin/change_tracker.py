"""Keeps an administrator's change log up to date with the cluster, and consults it after a restore."""

import logging
import math
import os
import socket
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from operator import attrgetter
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedkin.client.admin.admin_file import load_admin_file
from fedkin.client.admin.api import AdminApi
from fedkin.client.admin.branches import (
    Selection,
    get_import_position,
    get_start_time_ms,
    list_rollback_entries,
    select_entries,
)
from fedkin.client.admin.change_log import (
    AnyEntry,
    LogContent,
    find_last_event,
    find_last_location,
    find_last_settings_entry,
    merge_credentials,
    read_change_log,
)
from fedkin.client.admin.missing_changes import (
    MissingChanges,
    describe_disputes,
    find_logged_end,
    find_missing_changes,
    find_rollback,
    get_credential_times,
    list_changed_ids,
    list_required_logs,
    list_unlogged_ids,
    select_new_credentials,
)
from fedkin.protocol.admin import ClientSummary
from fedkin.protocol.change_log import SUFFIX, Entry, Event, append_entries, list_local_paths
from fedkin.protocol.errors import ConfigurationError, ConflictError, FedkinError, NotFoundError
from fedkin.protocol.transfer import ChangeLogInfo, PhaseStatus

_IDLE_ENTRY_INTERVAL_S = 3600.0
"""A check that finds no change adds an entry this rarely, so that monitoring does not fill the log."""
_REGISTRATION_INTERVAL_MS = 86_400_000
"""`renew_registration` commits one renewal of a log in this interval."""

_logger = logging.getLogger("fedkin.client")


class RolledBackError(ConflictError):
    """A serving federation is older than the change log."""


class ChangeTracker:
    """Without a path it logs nothing. Entries are read from the cluster, so they have others' changes too."""

    def __init__(self, admin: AdminApi, path: Path | None) -> None:
        self.path = path
        self._admin = admin
        self._added: dict[str, LogContent] = {}
        self._found: dict[str, LogContent] = {}
        """By federation, the listed logs on this machine. Unlike an added one, they imply no consent."""
        self._added_clusters: set[tuple[str, str]] = set()

    @contextmanager
    def track_changes(self, name: str) -> Iterator[None]:
        """Register the log before the block changes the federation, and log the result after it."""
        if not self.path:
            yield
            return
        writer = self._register_log(name)
        try:
            yield
        except FedkinError as error:
            if writer and not error.is_retryable:
                self._log_recent_changes(name, writer)
            raise
        if writer:
            self._log_recent_changes(name, writer)
        else:
            _logger.warning("the cluster runs a release before 0.3.0, so %s lacks this change", self.path)

    def check_federation(
        self, name: str, *, registers: bool = False, dismissed_times_ms: dict[str, int] | None = None
    ) -> None:
        """Log all credentials that the log lacks. Raises `RolledBackError` if the cluster lacks some."""
        if not self.path or not (status := self._admin.get_phase(name)).history_id:
            return
        if status.phase not in ("active", "paused"):
            self._log_inactive_federation(name, status)
            return
        log, time_s = self.read_log(name, status), time.time()
        if (status := self._admin.get_phase(name)).phase not in ("active", "paused"):
            return
        if (clients := self._read_clients(name, status)) is None:
            return self.check_federation(name, registers=registers)
        if cause := find_rollback(log, status, clients):
            raise RolledBackError(
                f"federation {name!r} is older than the change log {self.path}: {cause}. "
                f"Run 'fedkin federation resume {name}'"
            )
        writer = self._register_log(name) if registers else None
        own_entries = log.list_branch_entries(status.branches)
        entry = _create_entry(name, "state", own_entries, status, clients, writer)
        entry, last = (
            replace(entry, time_s=time_s, dismissed_times_ms=dismissed_times_ms or {}),
            find_last_event(own_entries),
        )
        is_idle = (
            last
            and entry.time_s < last.time_s + _IDLE_ENTRY_INTERVAL_S
            and (last.event, last.history_id) == ("state", entry.history_id)
            and (last.settings, last.change_logs) == (entry.settings, entry.change_logs)
        )
        if writer or entry.credentials or dismissed_times_ms or not is_idle:
            self._append_entry(entry, status)

    def renew_registration(self, name: str) -> None:
        """Make backups list a log that `check_federation` writes, which may be the only one with a change."""
        if not (self.path and os.access(self.path, os.W_OK)):
            return
        if (status := self._admin.get_phase(name)).phase != "active":
            return
        time_ms = time.time_ns() // 1_000_000
        logs = self._list_own_registrations(name, status)
        due_logs = [each for each in logs if each.last_use_time_ms <= time_ms - _REGISTRATION_INTERVAL_MS]
        # Nodes before release 0.4.0 ignore `renewal_time_ms`.
        if not logs or (due_logs and status.phase_round_id is None):
            self.check_federation(name, registers=True)
            return
        for each in due_logs:
            self._admin.register_change_log(name, replace(each, renewal_time_ms=time_ms))

    def _list_own_registrations(self, name: str, status: PhaseStatus) -> list[ChangeLogInfo]:
        writers = {entry.writer for entry in self.read_log(name, status).list_current_entries()}
        return [
            each
            for each in status.change_logs
            if (each.host, each.path, each.cluster_id)
            == (socket.gethostname(), str(self.path), status.cluster_id)
            and replace(each, cluster_id="", renewal_time_ms=0) in writers
        ]

    def check_enrollment(self, name: str, token_hashes: dict[str, str]) -> None:
        """Raises `RolledBackError`. After a rollback, an enrollment would outrank a logged revocation."""
        if self.path and (status := self._admin.find_phase(name)):
            logged = merge_credentials(list_rollback_entries(self.read_log(name, status), status))
            if any(key in logged and logged[key].token_hash != each for key, each in token_hashes.items()):
                self.check_federation(name)

    @contextmanager
    def track_end(self, name: str, event: Event, status: PhaseStatus | None) -> Iterator[None]:
        """Log the final state of a federation before the block removes it, and `event` after it."""
        if not self.path:
            yield
            return
        if status and status.phase in ("active", "paused"):
            with suppress(RolledBackError):
                self.check_federation(name)
                status = replace(status, change_logs=[])  # This log has all their changes now.
        elif status and not status.is_pending:
            self._log_inactive_federation(name, status)
        try:
            yield
        except NotFoundError:
            if status or not self._log_interrupted_end(name, event, self.path):
                raise
        if not status:
            self._log_interrupted_end(name, event, self.path)
        elif status.phase == "moved":
            if status.is_pending and status.history_id:
                self.log_event(name, "move", status)
        elif status.has_served:
            self.log_event(name, event, status)

    def list_logged_names(self) -> set[str]:
        """Return the federations that the log has in some cluster, without a later move or deletion."""
        entries = read_change_log(self.path, None, None).list_current_entries() if self.path else []
        groups = defaultdict(list)
        for entry in entries:
            groups[entry.federation, entry.cluster_id].append(entry)
        events = filter(None, map(find_last_event, groups.values()))
        return {entry.federation for entry in events if entry.event in ("state", "replace")}

    def check_absent_federation(self, name: str) -> None:
        """Log the move of a deleted source. Raises `RolledBackError` if the cluster has lost `name`."""
        try:
            if (status := self._admin.get_phase(name)).phase == "moved":
                self._log_missing_move(name, status)
        except NotFoundError as error:
            # A cluster keeps the names of all deleted federations, and answers "was deleted" for those.
            if not self.path or f"{name!r} does not exist" not in str(error):
                return
            if self._find_last_state(name, self.path):
                raise RolledBackError(
                    f"federation {name!r} has served in this cluster according to the change log "
                    f"{self.path}, but the cluster has no record of it. Restore a backup, or end this report "
                    f"with 'fedkin federation delete {name} --confirm {name}'"
                ) from None

    def log_deletions(self) -> None:
        """Log the deletions that were made by plain HTTP or with another log."""
        if self.path:
            for entry in self._admin.list_deletions():
                log = read_change_log(self.path, entry.federation, entry.origin_id)
                self._append_to_log(_list_missing_deletions(log, [entry]))

    def log_event(self, name: str, event: Event, status: PhaseStatus) -> None:
        self._append_entry(_create_entry(name, event, [], status, [], None), status)

    def log_erasure_decisions(self, name: str, status: PhaseStatus, missing: MissingChanges) -> None:
        """Log which erasures in copies of the disks count, so that no later command asks again."""
        if missing.dismissed_erasures or missing.accepted_erased_ids:
            entry = replace(
                _create_entry(name, "restore", [], status, [], None),
                credentials={
                    client_id: missing.states[client_id] for client_id in missing.accepted_erased_ids
                },
                credential_time_ms=0,
                dismissed_erasures=missing.dismissed_erasures,
            )
            self._append_entry(entry, status)

    def log_move_arrival(self, name: str) -> None:
        """The copies that this cluster had before are not the moved federation, whatever they logged."""
        status = self._admin.get_phase(name)
        entries = self.read_log(name, status).list_current_entries()
        own_ids = {branch.branch_id for branch in status.branches}
        others = [
            each for each in entries if each.cluster_id == status.cluster_id and each.branch_id not in own_ids
        ]
        self.check_federation(name, registers=True, dismissed_times_ms=get_credential_times(others))

    def has_added_log(self, name: str, cluster_id: str) -> bool:
        """A log is that of the cluster of its latest entry. Its other entries may be copies."""
        return (name, cluster_id) in self._added_clusters

    def list_added_changes(self, name: str) -> list[str]:
        """Return the clients of a serving federation that lack changes of an added log or accepted branch."""
        entries = self._select_added_entries(name).proven
        return list_changed_ids(entries, self._admin.list_clients(name)) if entries else []

    def list_added_disputes(self, name: str) -> list[str]:
        """Describe the changes in the added logs that a serving federation lacks, and may not be its own."""
        entries = self._select_added_entries(name).unproven
        return describe_disputes(entries, {}, self._admin.list_clients(name)) if entries else []

    def _select_added_entries(self, name: str) -> Selection:
        if not (added := self._added.get(name)) or not (status := self._admin.get_phase(name)).branches:
            return Selection([], [])
        _check_accepted_branches(log := self.read_log(name, status))
        selection, added_entries = (
            select_entries(log, status, 0.0),
            set(map(msgspec.json.encode, added.entries)),
        )

        def is_added(entry: Entry) -> bool:
            return entry.branch_id in log.accepted_branch_ids or msgspec.json.encode(entry) in added_entries

        return Selection(list(filter(is_added, selection.proven)), list(filter(is_added, selection.unproven)))

    def read_log(self, name: str, status: PhaseStatus) -> LogContent:
        log = read_change_log(self.path, name, status.origin_id) if self.path else LogContent()
        for others in (self._added, self._found):
            log.add_content(others.get(name, LogContent()))
        return log

    def add_log(self, name: str, log: LogContent) -> None:
        """Take the entries of another log into account. `save_added_logs` keeps them."""
        self._added.setdefault(name, LogContent()).add_content(log)
        if last := max(log.list_current_entries(), key=lambda entry: entry.time_s, default=None):
            self._added_clusters.add((name, last.cluster_id))

    def accept_branch(self, name: str, branch_id: str) -> None:
        """Count another copy of the federation as its successor, so that `resume` repeats its changes."""
        self.add_log(name, LogContent(accepted_branch_ids={branch_id}))

    def save_added_logs(self, name: str, status: PhaseStatus) -> None:
        self._added_clusters = {each for each in self._added_clusters if each[0] != name}
        for others in (self._added, self._found):
            if self.path and (added := others.pop(name, None)):
                self._append_to_log(read_change_log(self.path, name, status.origin_id).add_content(added))

    def find_missing_changes(self, name: str) -> MissingChanges:
        """Compare a suspended federation with this log, and with the registered ones on this machine."""
        status, report = self._admin.get_phase(name), self._admin.get_restore_report(name)
        backup = report.time_s, report.round_id
        read_paths, deletions = {self.path}, self._admin.list_deletions()
        while True:
            log = self.read_log(name, status)
            logs = [*status.change_logs, *list_required_logs(log, status, *backup)]
            if not (paths := set(list_local_paths(logs)) - read_paths):
                if not (entries := _list_missing_deletions(log, deletions)):
                    _check_accepted_branches(log)
                    return find_missing_changes(log, status, self._admin.list_clients(name), *backup)
                self._found.setdefault(name, LogContent()).add_content(LogContent(entries))
                deletions = []
            for path in sorted(paths):
                read_paths.add(path)
                with suppress(ConfigurationError):  # It is then reported as missing.
                    found = read_change_log(path, name, status.origin_id)
                    self._found.setdefault(name, LogContent()).add_content(found)

    def _register_log(self, name: str) -> ChangeLogInfo | None:
        """Return None if the federation or the route does not exist."""
        writer = ChangeLogInfo(socket.gethostname(), str(self.path), "", time.time_ns() // 1_000_000)
        with suppress(NotFoundError):
            self._admin.register_change_log(name, writer)
            return writer
        return None

    def _log_recent_changes(self, name: str, writer: ChangeLogInfo) -> None:
        time_s, status = time.time(), self._admin.get_phase(name)
        log = self.read_log(name, status)
        own_entries = log.list_branch_entries(status.branches)
        entries = [entry for entry in own_entries if entry.history_id == status.history_id]
        min_time_ms = max((entry.credential_time_ms + 1 for entry in entries), default=0)
        clients = self._admin.list_clients(name, min_time_ms=min_time_ms)
        is_serving = status.phase in ("active", "paused") and not find_logged_end(log, status)
        entry = _create_entry(
            name, "state" if is_serving else "restore", own_entries, status, clients, writer
        )
        self._append_entry(replace(entry, time_s=time_s), status)

    def _read_clients(self, name: str, status: PhaseStatus) -> list[ClientSummary] | None:
        """Return None if a restore has ended the history of `status`, so the clients may be another's."""
        clients = self._admin.list_clients(name)
        return clients if self._admin.get_phase(name).history_id == status.history_id else None

    def _log_inactive_federation(self, name: str, status: PhaseStatus) -> None:
        if status.phase == "moved" or (status.phase == "suspended" and status.hand_over):
            self._log_missing_move(name, status)
        if status.phase == "suspended":
            self._log_suspended_state(name, status)

    def _log_suspended_state(self, name: str, status: PhaseStatus) -> None:
        """Log the credentials and the registered logs that the log lacks, if there are any."""
        if (clients := self._read_clients(name, status)) is None:
            return
        log = self.read_log(name, status)
        if not status.has_served:
            # A needless entry would make a restore that is never resumed count as a copy that may serve.
            unlogged_ids = list_unlogged_ids(log, status, clients)
            clients = [each for each in clients if each.is_overriding or each.client_id in unlogged_ids]
        own_entries = log.list_branch_entries(status.branches)
        entry = _create_entry(name, "restore", own_entries, status, clients, None)
        last = find_last_settings_entry(own_entries)
        has_new_settings = last and last.settings != status.settings and last.time_s <= entry.time_s
        if entry.credentials or has_new_settings or _has_unlogged_registration(log, status):
            self._append_entry(replace(entry, credential_time_ms=0), status)

    def _log_missing_move(self, name: str, status: PhaseStatus) -> None:
        """Log a move by another admin file. It is dated early, so it outdates no entry of the destination."""
        entries = self.read_log(name, status).list_current_entries()
        if self.path and not status.history_id:  # A deleted copy has no `origin_id`.
            entries = read_change_log(self.path, name, None).list_current_entries()
        entries = [entry for entry in entries if entry.cluster_id == status.cluster_id]
        has_moved_history = status.phase == "moved" and status.history_id
        last = find_last_event(entries) if has_moved_history else find_last_location(entries)
        if not last or last.event == "move":
            return
        if last.history_id == status.history_id and last.round_id > status.round_id:
            return  # The move was cancelled, or the source was resumed, after `status` was read.
        entry = _create_end(last, "move")
        time_s = math.nextafter(last.time_s, math.inf)
        if has_moved_history:
            entry = _create_entry(name, "move", [], status, [], None)
            entry = replace(entry, round_id=status.phase_round_id or status.round_id)
        elif self._admin.get_phase(name).history_id != status.history_id:
            return  # `last` may be that of a later import.
        if entry.history_id != last.history_id:  # The move follows every backup of an earlier history.
            time_s = max(time_s, get_start_time_ms(entry.history_id) / 1000)
        self._append_to_log([replace(entry, time_s=time_s, change_logs=[])])

    def _log_interrupted_end(self, name: str, event: Event, path: Path) -> bool:
        """An interrupted run or a rollback may have removed the federation. Return whether that is new."""
        if last := self._find_last_state(name, path):
            self._append_to_log([_create_end(last, event)])
        return last is not None

    def _find_last_state(self, name: str, path: Path) -> Entry | None:
        """Return the last event of `name` in this cluster, unless that is an end."""
        cluster_id = self._admin.get_cluster_id()
        entries = read_change_log(path, name, None).list_current_entries()
        last = find_last_event(entry for entry in entries if entry.cluster_id == cluster_id)
        return last if last and last.event == "state" else None

    def _append_entry(self, entry: Entry, status: PhaseStatus) -> None:
        """Also update the cluster's other logs on this machine, which may never see it otherwise.

        They get all entries that they lack, since an entry holds only what its own log did not have.
        """
        self._append_to_log([entry])
        logs = [each for each in status.change_logs if each.cluster_id == status.cluster_id]
        for path in set(list_local_paths([each for each in logs if each.host == socket.gethostname()])):
            if self.path and path != self.path and not self._belongs_to_clone(path):
                with suppress(OSError, ConfigurationError):
                    own, other = (
                        read_change_log(each, entry.federation, entry.origin_id) for each in (self.path, path)
                    )
                    append_entries(path, other.add_content(own))

    def _belongs_to_clone(self, log_path: Path) -> bool:
        """Clones of whole disks have the same id and list the same logs, so only their addresses differ."""
        try:
            endpoints = set(load_admin_file(str(log_path).removesuffix(SUFFIX) + ".toml").endpoints)
        except ConfigurationError:
            return False
        return endpoints.isdisjoint(self._admin.endpoints) and endpoints.isdisjoint(
            node.endpoint for node in self._admin.get_cluster_status().nodes
        )

    def _append_to_log(self, entries: list[AnyEntry]) -> None:
        """A restore notices a log that is missing, but not one that lacks its last entries."""
        if not self.path or not entries:
            return
        had_entries = self.path.exists() and self.path.stat().st_size
        try:
            append_entries(self.path, entries)
        except OSError as error:
            message = f"cannot append to {self.path}, so a restore will not repeat the last changes: {error}"
            if had_entries and any(isinstance(entry, Entry) and entry.credentials for entry in entries):
                raise ConfigurationError(
                    f"{message}. Correct that, and run 'fedkin cluster status'"
                ) from error
            _logger.warning("%s", message)


def _create_end(last: Entry, event: Event) -> Entry:
    return replace(last, time_s=time.time(), event=event, credentials={}, writer=None)


def _has_unlogged_registration(log: LogContent, status: PhaseStatus) -> bool:
    """An empty log needs no entry for that, since `resume` does not accept it."""
    entries = log.list_current_entries()
    logs = [each for entry in entries for each in (*entry.change_logs, entry.writer) if each]
    times_ms = {each.get_key(): each.time_ms for each in sorted(logs, key=attrgetter("time_ms"))}
    return bool(entries) and any(
        each.time_ms > times_ms.get(each.get_key(), -1) for each in status.change_logs
    )


def _list_missing_deletions(log: LogContent, deletions: list[Entry]) -> list[AnyEntry]:
    """Return those whose branch has no end in `log`. They follow its entries, whatever the node's clock."""
    get_key = attrgetter("federation", "origin_id", "cluster_id", "branch_id")
    entries: list[AnyEntry] = []
    for deletion in deletions:
        last = find_last_event(
            each
            for each in log.list_current_entries()
            if get_key(each) == get_key(deletion)
            # A move can bring the branch back after the deletion.
            and get_import_position(each.history_id) <= get_import_position(deletion.history_id)
        )
        if last and last.event != "delete":
            time_s = max(deletion.time_s, math.nextafter(last.time_s, math.inf))
            entries.append(replace(deletion, time_s=time_s))
    return entries


def _check_accepted_branches(log: LogContent) -> None:
    if unknown_ids := log.accepted_branch_ids - {entry.branch_id for entry in log.list_current_entries()}:
        raise ConfigurationError(f"no change log of this federation has the branch {min(unknown_ids)!r}")


def _create_entry(
    name: str,
    event: Event,
    known_entries: list[Entry],
    status: PhaseStatus,
    clients: list[ClientSummary],
    writer: ChangeLogInfo | None,
) -> Entry:
    """`status` must be read before `clients`."""
    return Entry(
        time.time(),
        name,
        status.origin_id,
        event,
        select_new_credentials(merge_credentials(known_entries), clients),
        status.history_id,
        status.round_id,
        status.credential_time_ms,
        status.settings,
        writer,
        status.change_logs,
        status.branches,
        status.counter_floor,
        move_generation=status.generation if event == "move" else 0,
    )
