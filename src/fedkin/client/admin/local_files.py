"""Keeps the saved states beside an admin file up to date, and reads them and old logs after a restore."""

import time
from collections.abc import Collection
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from fedkin.client.admin import saved_states
from fedkin.client.admin.api import AdminApi
from fedkin.client.admin.missing_changes import LocalChanges
from fedkin.client.admin.saved_states import RolledBackError, SavedState, SavedStates
from fedkin.migrations.client import legacy_logs
from fedkin.migrations.client.legacy_logs import ChangeLog
from fedkin.protocol.admin import ClientSummary
from fedkin.protocol.errors import NotFoundError
from fedkin.protocol.files import create_directory, write_atomically
from fedkin.protocol.transfer import PhaseStatus, get_cluster_id


class LocalFiles:
    """It writes nothing without `admin_path`, or for a rehearsal."""

    def __init__(self, admin: AdminApi, admin_path: Path | None) -> None:
        self._admin = admin
        self._states = SavedStates(admin_path.with_suffix(saved_states.SUFFIX)) if admin_path else None
        self._log_path = admin_path.with_suffix(legacy_logs.SUFFIX) if admin_path else None

    def save_federation(
        self, name: str, *, overwrites: bool = False, includes_suspended: bool = False
    ) -> str | None:
        """Save a serving federation's state. Return the evidence of a rollback, unless it `overwrites`."""
        if not self._states or not (status := self._admin.find_phase(name)):
            return None
        history_id = status.history_id
        saved = None if overwrites else self._states.load_state(name, status.origin_id, history_id)
        if not _needs_saving(status, includes_suspended):
            if not saved and status.phase == "active" and status.archive_state != "rehearsal":
                # The archive has the credentials. `list_lost_federations` needs only the name.
                self._states.save_state(SavedState.from_clients(0, name, status, []))
            return None
        time_s, clients, status = time.time(), self._admin.list_clients(name), self._admin.get_phase(name)
        if status.history_id != history_id or not _needs_saving(status, includes_suspended):
            return None  # A concurrent restore or move has ended that history.
        cause = saved.find_rollback(status, clients) if saved else None
        is_suspended = status.phase == "suspended"

        def merge_states(new: SavedState, old: SavedState) -> SavedState:
            """After a rollback, or a concurrent command's write, the file's state may be the later one."""
            if overwrites:
                return new
            # A suspended federation may be an outdated copy, which must not clear the file's `end`.
            keeps_old = cause or old != saved or is_suspended
            return old.add_credentials(new) if keeps_old else new.add_credentials(old)

        self._states.save_state(SavedState.from_clients(time_s, name, status, clients), merge_states)
        return cause

    def save_before_removal(self, name: str, status: PhaseStatus) -> int | None:
        """Save a federation that is about to be deleted or replaced, unless the cluster has an archive.

        Return the `credential_time_ms` that the removal must name, so that a later change rejects it.
        """
        if status.archive_state != "none" or not (status.has_served or status.phase == "suspended"):
            return None
        if status.has_served:
            self.save_federation(name, includes_suspended=True)
        elif self._states:  # Of a backup that was never resumed, only the changes since its restore count.
            clients = [client for client in self._admin.list_clients(name) if client.is_overriding]
            if clients:
                state = SavedState.from_clients(0, name, status, clients)
                self._states.save_state(state, lambda new, old: old.add_credentials(new))
        return status.credential_time_ms

    def check_federation(self, name: str) -> None:
        """Like `save_federation`, but raises `RolledBackError`."""
        if cause := self.save_federation(name):
            raise RolledBackError(
                f"federation {name!r} is older than the state that is saved beside the admin file: {cause}. "
                f"Run 'fedkin federation resume {name}'"
            )

    def check_enrollment(self, name: str, client_ids: Collection[str]) -> None:
        """Call `check_federation` if one of `client_ids` has a saved credential."""
        if self._states and _needs_saving(status := self._admin.get_phase(name)):
            saved = self._states.load_state(name, status.origin_id, status.history_id)
            if saved and not saved.credentials.keys().isdisjoint(client_ids):
                self.check_federation(name)

    def save_end(self, name: str, end: Literal["deleted", "moved"]) -> bool:
        """Mark the federation that this cluster has served as ended. Return whether that is new."""
        if not self._states or not (states := self._list_serving_states(name)):
            return False
        for state in states:
            self._states.save_state(replace(state, end=end), SavedState.add_credentials)
        return True

    def clear_deletion(self, name: str, history_id: str) -> None:
        """Undo `save_end` after a refused deletion, if the cluster still has `history_id`."""
        if self._states and (status := self._admin.find_phase(name)) and status.history_id == history_id:
            state = self._states.load_state(name, status.origin_id, history_id)
            if state and state.end == "deleted":
                self._states.save_state(replace(state, end=None), SavedState.add_credentials)
                # A concurrent deletion may have ended meanwhile, and have relied on that mark.
                if not self._admin.find_phase(name):
                    self.save_end(name, "deleted")

    def list_lost_federations(self, present_names: Collection[str]) -> list[str]:
        """Return those that have served in this cluster, which has no record of them."""
        names = []
        for name in sorted(
            {state.federation for state in self._list_serving_states("*")} - set(present_names)
        ):
            try:
                self._admin.get_phase(name)
            except NotFoundError as error:
                # A cluster keeps the names of all deleted federations, and answers "was deleted" for those.
                if f"{name!r} does not exist" in str(error):
                    names.append(name)
        return names

    def save_token_revocation(self, token_id: str) -> None:
        if self._states:
            self._states.save_token_revocation(token_id)

    def list_revoked_token_ids(self) -> set[str]:
        return self._states.list_revoked_token_ids() if self._states else set()

    def load_saved_changes(
        self, name: str, status: PhaseStatus, clients: list[ClientSummary]
    ) -> LocalChanges:
        for history_id in filter(None, (status.history_id, status.source_id)):
            if self._states and (state := self._states.load_state(name, status.origin_id, history_id)):
                return state.create_changes(clients)
        return LocalChanges()

    def read_change_log(self, name: str, origin_id: str) -> ChangeLog:
        if self._log_path and self._log_path.exists():
            return legacy_logs.read_change_log(self._log_path, name, origin_id)
        return ChangeLog()

    def _list_serving_states(self, name: str) -> list[SavedState]:
        states = [state for state in self._states.list_states(name) if not state.end] if self._states else []
        cluster_id = self._admin.get_cluster_id() if states else ""
        return [state for state in states if get_cluster_id(state.history_id) == cluster_id]


def copy_local_files(old_admin_path: Path, new_admin_path: Path) -> None:
    new_directory = new_admin_path.with_suffix(saved_states.SUFFIX)
    targets = {
        path: new_directory / path.name
        for path in old_admin_path.with_suffix(saved_states.SUFFIX).glob("*.json")
    }
    targets[old_admin_path.with_suffix(legacy_logs.SUFFIX)] = new_admin_path.with_suffix(legacy_logs.SUFFIX)
    for source, target in targets.items():
        if source.exists():
            create_directory(target.parent, 0o700)
            write_atomically(target, source.read_bytes(), 0o600)


def _needs_saving(status: PhaseStatus, includes_suspended: bool = False) -> bool:
    """A suspended federation may yet become a rehearsal."""
    is_selected = status.has_served if includes_suspended else status.phase in ("active", "paused")
    return is_selected and status.archive_state in ("none", None)
