"""Keeps the saved states beside an admin file up to date, and reads them and old logs after a restore."""

import functools
import logging
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from fedkin.client.admin import saved_states
from fedkin.client.admin.api import AdminApi, ChangePendingError
from fedkin.client.admin.missing_changes import LocalChanges
from fedkin.client.admin.saved_states import RolledBackError, SavedState, SavedStates, StateNotSavedError
from fedkin.migrations.client import legacy_logs
from fedkin.migrations.client.legacy_logs import ChangeLog
from fedkin.protocol.admin import ClientSummary, CredentialState
from fedkin.protocol.errors import ConflictError, InvalidRequestError, NotFoundError, PermissionDeniedError
from fedkin.protocol.files import create_directory, write_atomically
from fedkin.protocol.rollback_log import merge_rollbacks
from fedkin.protocol.transfer import PhaseStatus, get_cluster_id

_logger = logging.getLogger("fedkin.client")


class LocalFiles:
    """It writes nothing without `admin_path`, or for a rehearsal."""

    def __init__(self, admin: AdminApi, admin_path: Path | None) -> None:
        self._admin = admin
        self._states = SavedStates(admin_path.with_suffix(saved_states.SUFFIX)) if admin_path else None
        self._log_path = admin_path.with_suffix(legacy_logs.SUFFIX) if admin_path else None

    def save_federation(
        self,
        name: str,
        *,
        overwrites: bool = False,
        includes_suspended: bool = False,
        is_required: bool = False,
    ) -> str | None:
        """Save a serving federation's state. Return the evidence of a rollback, unless it `overwrites`.

        If the state cannot be saved, that raises `StateNotSavedError` if it `is_required`, and else warns.
        """
        if not self._states or not (status := self._admin.find_phase(name)):
            return None
        history_id = status.history_id
        saved = None if overwrites else self._states.load_state(name, status.origin_id, history_id)
        if not _needs_saving(status, includes_suspended):
            if not saved and status.phase == "active" and status.archive_state != "rehearsal":
                # The archive has the credentials. `list_lost_federations` needs only the name.
                with _warn_if_unsaved():
                    self._states.save_state(SavedState.from_clients(0, name, status, []))
            return None
        earlier_states = [] if overwrites else self._load_cluster_states(name, status)
        time_s, clients, status = time.time(), self._admin.list_clients(name), self._admin.get_phase(name)
        if status.history_id != history_id or not _needs_saving(status, includes_suspended):
            return None  # A concurrent restore or move has ended that history.
        cause = next(filter(None, (each.find_rollback(status, clients) for each in earlier_states)), None)
        is_suspended = status.phase == "suspended"

        def merge_states(new: SavedState, old: SavedState) -> SavedState:
            """After a rollback, or a concurrent command's write, the file's state may be the later one."""
            if overwrites:
                return new
            # A suspended federation may be an outdated copy, which must not clear the file's `end`.
            keeps_old = cause or old != saved or is_suspended
            return old.add_credentials(new) if keeps_old else new.add_credentials(old)

        state = SavedState.from_clients(time_s, name, status, clients)
        with _warn_if_unsaved(is_required):
            self._states.save_state(state, merge_states)
            if overwrites:
                self._states.remove_deletion_marks(state)
        return cause

    def save_resumption(self, name: str, suspended: PhaseStatus) -> None:
        """Replace the states that the resumption has read, since it has decided which changes count."""
        status = self._admin.get_phase(name)
        if not self._states or status.archive_state not in ("none", "rehearsal"):
            self.save_federation(name, overwrites=True)
            return
        time_s, clients = time.time(), self._admin.list_clients(name)
        state = SavedState.from_clients(time_s, name, status, clients)
        with _warn_if_unsaved():
            if status.archive_state == "none":
                self._states.save_state(state)
            for states, old in self._find_states(name, suspended, clients):
                if old.is_partial and (
                    status.archive_state == "none" or get_cluster_id(old.history_id) == status.cluster_id
                ):
                    states.remove_partial_state(old)
                elif status.archive_state == "none":
                    states.save_state(state if state.origin_id else replace(state, history_id=old.history_id))
                    states.remove_deletion_marks(old)

    def save_invalidation(self, name: str) -> None:
        """Save a change that has ended a token. Raises `ChangePendingError` if a restore would undo it."""
        with _require_saving():
            status = self._admin.find_phase(name) if self._states else None
            if status and status.phase == "suspended" and status.archive_state == "none":
                self._save_overrides(name, status)
            else:
                self.save_federation(name, is_required=True)

    def save_before_removal(self, name: str, status: PhaseStatus) -> int | None:
        """Save a federation that is about to be deleted or replaced, unless the cluster has an archive.

        Return the `credential_time_ms` that the removal must name, so that a later change rejects it.
        """
        if status.archive_state != "none" or not (status.has_served or status.phase == "suspended"):
            return None
        if status.has_served:
            self.save_federation(name, includes_suspended=True, is_required=True)
        else:
            self._save_overrides(name, status)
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
            states = self._load_cluster_states(name, status)
            if not all(each.credentials.keys().isdisjoint(client_ids) for each in states):
                self.check_federation(name)

    def save_end(self, name: str, end: Literal["deleted", "moved"]) -> bool:
        """Mark the federation that this cluster has served as ended. Return whether that is new."""
        if not self._states or not (states := self._list_serving_states(name)):
            return False
        for state in states:
            with _warn_if_unsaved():
                self._states.save_state(replace(state, end=end), SavedState.add_credentials)
        return True

    @contextmanager
    def mark_deletion(self, name: str, status: PhaseStatus) -> Iterator[None]:
        """Enclose a deletion's request. Unless it is refused, a later resumption needs `undelete`.

        Only a confirmed deletion sets the state's `end`, which is evidence of a rollback.
        """
        path = self._states and self._states.add_deletion_mark(name, status.origin_id, status.history_id)
        try:
            yield
        except (ConflictError, InvalidRequestError, PermissionDeniedError):
            if path:
                path.unlink(missing_ok=True)
            raise
        self.confirm_deletion(name)

    def confirm_deletion(self, name: str) -> None:
        """Call it once the cluster has reported the deletion. It ends only a state that has a mark."""
        states = self._states
        if states and any(map(states.list_deletion_marks, self._list_serving_states(name))):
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
        """Raises `ChangePendingError` if nothing else outside the cluster records it."""
        try:
            if self._states:
                self._states.save_token_revocation(token_id)
        except StateNotSavedError:
            with _require_saving(), _warn_if_unsaved(not self._admin.get_cluster_status().archive):
                raise

    def list_revoked_token_ids(self) -> set[str]:
        directories = self._states.list_sibling_directories() if self._states else []
        return {token_id for states in directories for token_id in states.list_revoked_token_ids()}

    def load_saved_changes(
        self, name: str, status: PhaseStatus, clients: list[ClientSummary], skipped_ids: Collection[str]
    ) -> LocalChanges:
        """The result lacks the unconfirmed changes of `skipped_ids`."""
        if not (found := self._find_states(name, status, clients)):
            return LocalChanges()
        # The last restore has the highest floor, whatever the workstations' clocks say.
        states = sorted(
            (state for _, state in found),
            key=lambda each: (bool(each.time_s), each.counter_floor, each.time_s),
        )
        changes = functools.reduce(SavedState.add_credentials, reversed(states)).create_changes(clients)
        changes.counter_floor = max(each.counter_floor for each in states)
        # A partial state has the suspended copy's extensions, which may be wrong repetitions.
        largest = max(reversed(states), key=lambda each: (not each.is_partial, each.extension_count))
        changes.extension_count, changes.extensions = largest.extension_count, largest.extensions
        changes.rollback_log = []
        for state in (each for each in states if not _may_be_test(each, status)):
            changes.rollback_log = merge_rollbacks(changes.rollback_log, state.rollback_log)
        trusted = self._merge_trusted_states(found, status)
        for client_id in {key for each in states if _may_be_test(each, status) for key in each.credentials}:
            known, latest = trusted.get(client_id), changes.states[client_id]
            if known and (known.token_hash, known.erased_time_ms) == (
                latest.token_hash,
                latest.erased_time_ms,
            ):
                continue
            changes.unconfirmed_ids.add(client_id)
            if client_id in skipped_ids and known:
                changes.states[client_id] = known
            elif client_id in skipped_ids:
                del changes.states[client_id]
        changes.is_deleted = any(
            state.end == "deleted" or directory.list_deletion_marks(state) for directory, state in found
        )
        return changes

    def load_later_changes(
        self, name: str, status: PhaseStatus, clients: list[ClientSummary], counter_floor: int
    ) -> LocalChanges:
        """Return the credentials of the copies that were resumed above `counter_floor`, even if deleted."""
        changes = LocalChanges()
        for _, state in self._find_states(name, status, clients):
            if state.counter_floor > counter_floor and not state.is_partial:
                changes.add_states(state.credentials)
        return changes

    def read_change_log(self, name: str, origin_id: str) -> ChangeLog:
        if self._log_path and self._log_path.exists():
            return legacy_logs.read_change_log(self._log_path, name, origin_id)
        return ChangeLog()

    def _find_states(
        self, name: str, status: PhaseStatus, clients: list[ClientSummary]
    ) -> list[tuple[SavedStates, SavedState]]:
        """Return the federation's states, with their directories, of all admin files beside this one."""
        return [
            (states, state)
            for states in (self._states.list_sibling_directories() if self._states else [])
            for state in states.list_states(name)
            if state.describes_federation(status, clients)
        ]

    def _merge_trusted_states(
        self, found: list[tuple[SavedStates, SavedState]], status: PhaseStatus
    ) -> dict[str, CredentialState]:
        """This admin file's own directory has only its predecessors' states, whose tokens are real."""
        trusted = LocalChanges()
        for directory, state in found:
            if not _may_be_test(state, status):
                trusted.add_states(state.credentials)
            elif directory == self._states:
                trusted.add_states(
                    {key: replace(each, erased_time_ms=0) for key, each in state.credentials.items()}
                )
        return trusted.states

    def _load_cluster_states(self, name: str, status: PhaseStatus) -> list[SavedState]:
        """Return this admin file's state, and those that the files beside it have saved in this cluster."""
        return [
            state
            for states in (self._states.list_sibling_directories() if self._states else [])
            if (state := states.load_state(name, status.origin_id, status.history_id))
            and (states == self._states or get_cluster_id(state.history_id) == status.cluster_id)
        ]

    def _save_overrides(self, name: str, status: PhaseStatus) -> None:
        """A suspended federation may be outdated, so only the changes during its suspension count."""
        if self._states and (
            clients := [each for each in self._admin.list_clients(name) if each.is_overriding]
        ):
            state = replace(SavedState.from_clients(0, name, status, clients), is_partial=True)
            self._states.save_state(state, lambda new, old: old.add_credentials(new))

    def _list_serving_states(self, name: str) -> list[SavedState]:
        states = (
            [state for state in self._states.list_states(name) if not (state.end or state.is_partial)]
            if self._states
            else []
        )
        cluster_id = self._admin.get_cluster_id() if states else ""
        return [state for state in states if get_cluster_id(state.history_id) == cluster_id]


def copy_local_files(old_admin_path: Path, new_admin_path: Path) -> None:
    """Both files are `admin.toml`. The saved states of the other admin files beside it are copied too."""
    targets = {
        path: new_admin_path.parent / path.parent.name / path.name
        for path in old_admin_path.parent.glob(f"*{saved_states.SUFFIX}/*@*")
    }
    targets[old_admin_path.with_suffix(legacy_logs.SUFFIX)] = new_admin_path.with_suffix(legacy_logs.SUFFIX)
    for source, target in targets.items():
        if source.exists():
            create_directory(target.parent, 0o700)
            write_atomically(target, source.read_bytes(), 0o600)


def list_saved_federations(admin_path: Path) -> list[str]:
    """Return those that the admin files in its directory have seen, and not seen deleted or moved."""
    directories = SavedStates(admin_path.with_suffix(saved_states.SUFFIX)).list_sibling_directories()
    states = [state for each in directories for state in each.list_states()]
    ended_names = {each.federation for each in states if each.end}
    return sorted({each.federation for each in states} - ended_names)


@contextmanager
def _warn_if_unsaved(is_required: bool = False) -> Iterator[None]:
    try:
        yield
    except StateNotSavedError as error:
        if is_required:
            raise
        _logger.warning("a restore will not know the last changes: %s", error)


@contextmanager
def _require_saving() -> Iterator[None]:
    try:
        yield
    except StateNotSavedError as error:
        raise ChangePendingError(
            f"the change is in effect, but the cluster has no archive, so a restore would undo it: {error}. "
            "Repeat the command with an admin file in a writable directory"
        ) from error


def _may_be_test(state: SavedState, status: PhaseStatus) -> bool:
    """Whether it is of another cluster's copy that was never resumed."""
    return state.is_partial and get_cluster_id(state.history_id) != status.cluster_id


def _needs_saving(status: PhaseStatus, includes_suspended: bool = False) -> bool:
    """A suspended federation may yet become a rehearsal."""
    is_selected = status.has_served if includes_suspended else status.phase in ("active", "paused")
    return is_selected and status.archive_state in ("none", None)
