"""Keeps an administrator's change log up to date with the cluster, and consults it after a restore."""

import logging
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fedkin.client.admin.api import AdminApi
from fedkin.client.admin.change_log import (
    SUFFIX,
    AnyEntry,
    Entry,
    Event,
    LogContent,
    append_entries,
    read_change_log,
)
from fedkin.client.admin.missing_changes import (
    MissingChanges,
    find_missing_changes,
    find_rollback,
    list_required_logs,
)
from fedkin.protocol.admin import ClientSummary
from fedkin.protocol.errors import ConfigurationError, ConflictError, FedkinError, NotFoundError
from fedkin.protocol.transfer import ChangeLogInfo, PhaseStatus

_IDLE_ENTRY_INTERVAL_S = 3600.0
"""A check that finds no change adds an entry this rarely, so that monitoring does not fill the log."""

_logger = logging.getLogger("fedkin.client")


class RolledBackError(ConflictError):
    """A serving federation is older than the change log."""


class ChangeTracker:
    """Without a path it logs nothing. Entries are read from the cluster, so they have others' changes too."""

    def __init__(self, admin: AdminApi, path: Path | None) -> None:
        self.path = path
        self._admin = admin
        self._added: dict[str, LogContent] = {}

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

    def check_federation(self, name: str, *, registers: bool = False) -> None:
        """Log all credentials that the log lacks. Raises `RolledBackError` if the cluster lacks some."""
        if not self.path or not (status := self._admin.get_phase(name)).history_id:
            return
        if status.phase not in ("active", "paused"):
            return
        log = self.read_log(name, status)
        status, clients = self._admin.get_phase(name), self._admin.list_clients(name)
        if cause := find_rollback(log, status, clients):
            raise RolledBackError(
                f"federation {name!r} is older than the change log {self.path}: {cause}. "
                f"Run 'fedkin federation resume {name}'"
            )
        writer = self._register_log(name) if registers else None
        entry, last = _create_entry(name, "state", log, status, clients, writer), log.find_last_event()
        is_idle = (
            last
            and entry.time_s < last.time_s + _IDLE_ENTRY_INTERVAL_S
            and (last.event, last.history_id) == ("state", entry.history_id)
            and (last.settings, last.change_logs) == (entry.settings, entry.change_logs)
        )
        if writer or entry.credentials or not is_idle:
            self._append_entry(entry, status)

    @contextmanager
    def track_end(self, name: str, event: Event) -> Iterator[None]:
        """Log the final state of a serving federation before the block removes it, and `event` after it."""
        status = self._admin.find_phase(name) if self.path else None
        with suppress(RolledBackError):
            if status:
                self.check_federation(name)
        yield
        if status and status.phase in ("active", "paused"):
            self.log_event(name, event, status)

    def log_event(self, name: str, event: Event, status: PhaseStatus) -> None:
        self._append_entry(_create_entry(name, event, LogContent(), status, [], None), status)

    def read_log(self, name: str, status: PhaseStatus) -> LogContent:
        log = read_change_log(self.path, name, status.origin_id) if self.path else LogContent()
        log.add_content(self._added.get(name, LogContent()))
        return log

    def add_log(self, name: str, log: LogContent) -> None:
        """Take the entries of another log into account. `save_added_logs` keeps them."""
        self._added.setdefault(name, LogContent()).add_content(log)

    def save_added_logs(self, name: str, status: PhaseStatus) -> None:
        if self.path and (added := self._added.pop(name, None)):
            self._append_to_log(read_change_log(self.path, name, status.origin_id).add_content(added))

    def find_missing_changes(self, name: str) -> MissingChanges:
        """Compare a suspended federation with this log, and with the registered ones on this machine."""
        status, time_s = self._admin.get_phase(name), self._admin.get_restore_report(name).time_s
        read_paths = {self.path}
        while True:
            log = self.read_log(name, status)
            logs = [*status.change_logs, *list_required_logs(log, status, time_s)]
            if not (paths := set(_list_local_paths(logs)) - read_paths):
                return find_missing_changes(log, status, self._admin.list_clients(name), time_s)
            for path in sorted(paths):
                read_paths.add(path)
                with suppress(ConfigurationError):  # It is then reported as missing.
                    self.add_log(name, read_change_log(path, name, status.origin_id))

    def _register_log(self, name: str) -> ChangeLogInfo | None:
        """Return None if the federation or the route does not exist."""
        writer = ChangeLogInfo(socket.gethostname(), str(self.path), "", time.time_ns() // 1_000_000)
        with suppress(NotFoundError):
            self._admin.register_change_log(name, writer)
            return writer
        return None

    def _log_recent_changes(self, name: str, writer: ChangeLogInfo) -> None:
        status = self._admin.get_phase(name)
        log = self.read_log(name, status)
        entries = [entry for entry in log.list_current_entries() if entry.history_id == status.history_id]
        min_time_ms = max((entry.credential_time_ms + 1 for entry in entries), default=0)
        clients = self._admin.list_clients(name, min_time_ms=min_time_ms)
        event: Event = "restore" if status.phase == "suspended" else "state"
        self._append_entry(_create_entry(name, event, log, status, clients, writer), status)

    def _append_entry(self, entry: Entry, status: PhaseStatus) -> None:
        """Also append it to the cluster's other logs on this machine, which may never see it otherwise."""
        self._append_to_log([entry])
        logs = [each for each in status.change_logs if each.cluster_id == status.cluster_id]
        for path in set(_list_local_paths([each for each in logs if each.host == socket.gethostname()])):
            if self.path and path != self.path:
                with suppress(OSError):
                    append_entries(path, [entry])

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


def _list_local_paths(logs: list[ChangeLogInfo]) -> Iterator[Path]:
    for log in logs:
        with suppress(OSError, ValueError):
            if log.path.endswith(SUFFIX) and Path(log.path).is_file():
                yield Path(log.path)


def _create_entry(
    name: str,
    event: Event,
    log: LogContent,
    status: PhaseStatus,
    clients: list[ClientSummary],
    writer: ChangeLogInfo | None,
) -> Entry:
    """`status` must be read before `clients`."""
    known = log.merge_credentials()
    states = {client.client_id: client.get_credential() for client in clients}
    return Entry(
        time.time(),
        name,
        status.origin_id,
        event,
        {
            key: state
            for key, state in states.items()
            if key not in known or known[key].merge(state) != known[key]
        },
        status.history_id,
        status.round_id,
        status.credential_time_ms,
        status.settings,
        writer,
        status.change_logs,
    )
