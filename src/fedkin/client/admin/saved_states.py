"""The last seen credentials of each federation of a cluster that has no archive, beside the admin file.

They lack what other callers have changed since, so they never make `trust_credentials` unnecessary.
"""

import hashlib
import logging
import secrets
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from fedkin.client.admin.missing_changes import LocalChanges, select_missing_states
from fedkin.protocol.admin import ClientSummary, CredentialState
from fedkin.protocol.errors import ConfigurationError, ConflictError
from fedkin.protocol.extensions import Extension
from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.files import create_directory, write_atomically
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.rollback_log import RollbackLog, merge_rollbacks
from fedkin.protocol.take_over import list_changed_settings
from fedkin.protocol.transfer import Counter, PhaseStatus, UnixTime, get_cluster_id

SUFFIX = ".federations"
REVOCATION_SUFFIX = ".revoked"
"""Of an empty file whose stem is the `token_id` of a revoked named token."""
_DELETION_SUFFIX = ".deleting"
"""Of an empty file for each request for a deletion that may have been applied."""

_logger = logging.getLogger("fedkin.client")


class RolledBackError(ConflictError):
    """A serving federation is older than its saved state."""


class StateNotSavedError(ConfigurationError):
    """The directory of the saved states cannot be written."""


class SavedState(msgspec.Struct, frozen=True, tag_field="format_version", tag=1):
    time_s: UnixTime
    federation: str
    origin_id: str
    history_id: str
    round_id: Counter
    counter_floor: Counter
    settings: FederationSettings | None
    credentials: dict[str, CredentialState]
    undated_erasures: dict[str, Counter]
    """By client_id, the `erased_sequence` of an erasure by release 0.2.0, which has no time."""
    end: Literal["deleted", "moved"] | None = None
    extension_count: Counter = 0
    rollback_log: RollbackLog = []
    source_id: str = ""
    """Of the import, if any."""
    settings_generation: Counter = 0
    extensions: list[Extension] = []
    is_partial: bool = False
    """Whether it has only the changes during one suspension. It has a file of its own then."""
    sequence_sum: int = 0
    """Of the clients' highest sequences. Unlike `round_id`, it does not rise again in an idle cluster."""
    source_settings: tuple[float, FederationSettings] | None = None
    setting_times_s: dict[str, UnixTime] = {}
    """By name, the `time_s` of the first state that had the present value, if a request has changed it."""

    @classmethod
    def from_clients(
        cls, time_s: float, name: str, status: PhaseStatus, clients: list[ClientSummary]
    ) -> "SavedState":
        return cls(
            time_s,
            name,
            status.origin_id,
            status.history_id,
            status.round_id,
            status.counter_floor,
            status.settings,
            {client.client_id: client.get_credential() for client in clients},
            {
                each.client_id: each.erased_sequence
                for each in clients
                if each.erased_sequence and not each.erased_time_ms
            },
            extension_count=status.extension_count,
            rollback_log=status.rollback_log,
            source_id=status.source_id or "",
            settings_generation=status.settings_generation,
            extensions=status.extensions,
            source_settings=status.source_settings,
            sequence_sum=sum(each.sequence for each in clients),
        )

    def add_credentials(self, other: "SavedState") -> "SavedState":
        changes = LocalChanges(dict(self.credentials))
        changes.add_states(other.credentials)
        rollback_log = merge_rollbacks(self.rollback_log, other.rollback_log)
        return msgspec.structs.replace(self, credentials=changes.states, rollback_log=rollback_log)

    def add_setting_times(self, previous: "SavedState") -> "SavedState":
        """A value that differs in another history may be that of an older backup."""
        if not (self.settings and previous.settings):
            return self
        names = list_changed_settings(previous.settings, self.settings)
        times_s = {key: each for key, each in previous.setting_times_s.items() if key not in names}
        if self.history_id == previous.history_id:
            times_s |= dict.fromkeys(names, self.time_s)
        return msgspec.structs.replace(self, setting_times_s=times_s)

    def create_changes(self, clients: list[ClientSummary]) -> LocalChanges:
        changes = LocalChanges(
            dict(self.credentials), self.time_s, self.counter_floor, self.settings, self.end == "deleted"
        )
        changes.extension_count, changes.rollback_log = self.extension_count, self.rollback_log
        changes.settings_generation, changes.history_id = self.settings_generation, self.history_id
        changes.source_id, changes.source_settings = self.source_id, self.source_settings
        changes.setting_times_s = self.setting_times_s
        for client in clients:
            if client.erased_sequence < self.undated_erasures.get(client.client_id, 0):
                changes.add_states({client.client_id: CredentialState(0, 0, None, 1)})
        if self.end == "moved":
            changes.warnings.append(
                "the federation has moved since, and its destination has the later changes"
            )
        return changes

    def describes_federation(self, status: PhaseStatus, clients: list[ClientSummary]) -> bool:
        """A federation from before release 0.3.0 has no `origin_id`. Its cluster or a token identifies it."""
        if self.origin_id or status.origin_id:
            return self.origin_id == status.origin_id
        if get_cluster_id(self.history_id) in map(
            get_cluster_id, (status.history_id, status.source_id or "")
        ):
            return True
        token_hashes = {each.token_hash for each in self.credentials.values()}
        return self.source_id == status.source_id != "" or any(
            each.token_hash and each.token_hash in token_hashes for each in clients
        )

    def find_rollback(self, status: PhaseStatus, clients: list[ClientSummary]) -> str | None:
        """Return the evidence that a serving federation, which was read after this state, is older."""
        if client_ids := sorted(select_missing_states(self.credentials, clients)):
            return f"it lacks credential changes of {len(client_ids):,} clients, such as {client_ids[0]}"
        if self.counter_floor > status.counter_floor:
            return "it was resumed with higher versions"
        if self.history_id == status.history_id and self.end:
            return f"it was {self.end}"
        if self.history_id == status.history_id and self.round_id > status.round_id:
            return f"it is at round {status.round_id}, but has been at round {self.round_id}"
        if self.history_id == status.history_id and self.sequence_sum > sum(
            each.sequence for each in clients
        ):
            return "it lacks uploads that it has had"
        return None


@dataclass(frozen=True)
class SavedStates:
    """A directory with one file for each federation. Methods that write raise `StateNotSavedError`."""

    directory: Path

    def load_state(self, name: str, origin_id: str, history_id: str) -> SavedState | None:
        return _read_state(self._get_path(name, origin_id, history_id))

    def list_sibling_directories(self) -> list["SavedStates"]:
        """Return this directory, and those of the other admin files beside this one."""
        return [SavedStates(path) for path in sorted(self.directory.parent.glob(f"*{SUFFIX}"))]

    def list_states(self, name: str = "*") -> list[SavedState]:
        return list(filter(None, map(_read_state, sorted(self.directory.glob(f"{name}@*.json")))))

    def save_state(
        self, state: SavedState, merge: Callable[[SavedState, SavedState], SavedState] = lambda new, old: new
    ) -> None:
        """If the federation has a file, write the result of `merge` for `state` and the file's state."""
        path = self._get_path(state.federation, state.origin_id, state.history_id)
        if state.is_partial:
            path = _get_partial_path(path, state.history_id)
        with self._prepare_write(path), closing(FileLock.acquire(self.directory)):
            if not (previous := _read_state(path)) and path.exists():  # Its changes may be recoverable.
                path.rename(path.with_suffix(f".{secrets.token_hex(4)}.unreadable"))
            if previous:
                state = merge(state, previous).add_setting_times(previous)
            write_atomically(path, msgspec.json.encode(state), 0o600)

    def save_token_revocation(self, token_id: str) -> None:
        with self._prepare_write(path := self.directory / f"{token_id}{REVOCATION_SUFFIX}"):
            write_atomically(path, b"", 0o600)

    def add_deletion_mark(self, name: str, origin_id: str, history_id: str) -> Path:
        """Return the mark of one request, which only the refusal of that request may remove."""
        suffix = f".{secrets.token_hex(8)}{_DELETION_SUFFIX}"
        with self._prepare_write(path := self._get_path(name, origin_id, history_id).with_suffix(suffix)):
            write_atomically(path, b"", 0o600)
        return path

    def list_deletion_marks(self, state: SavedState) -> list[Path]:
        stem = self._get_path(state.federation, state.origin_id, state.history_id).stem
        return list(self.directory.glob(f"{stem}.*{_DELETION_SUFFIX}"))

    def remove_deletion_marks(self, state: SavedState) -> None:
        for path in self.list_deletion_marks(state):
            with self._prepare_write(path):
                path.unlink(missing_ok=True)

    def remove_partial_state(self, state: SavedState) -> None:
        path = self._get_path(state.federation, state.origin_id, state.history_id)
        with self._prepare_write(path := _get_partial_path(path, state.history_id)):
            path.unlink(missing_ok=True)

    def list_revoked_token_ids(self) -> set[str]:
        return {path.stem for path in self.directory.glob(f"*{REVOCATION_SUFFIX}")}

    @contextmanager
    def _prepare_write(self, path: Path) -> Iterator[None]:
        try:
            create_directory(self.directory, 0o700)
            yield
        except OSError as error:
            raise StateNotSavedError(f"cannot write {path}: {error}") from error

    def _get_path(self, name: str, origin_id: str, history_id: str) -> Path:
        """Before release 0.3.0 a federation got no `origin_id`, so only its cluster identifies it."""
        identity = origin_id or get_cluster_id(history_id)
        return self.directory / f"{name}@{hashlib.sha256(identity.encode()).hexdigest()[:16]}.json"


def _get_partial_path(path: Path, history_id: str) -> Path:
    return path.with_suffix(f".{hashlib.sha256(history_id.encode()).hexdigest()[:16]}.json")


def _read_state(path: Path) -> SavedState | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=SavedState)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError, UnicodeError, RecursionError) as error:
        _logger.warning("cannot read %s, so its changes are unknown: %s", path, error)
        return None
