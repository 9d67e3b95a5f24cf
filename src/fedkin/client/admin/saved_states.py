"""The last seen credentials of each federation of a cluster that has no archive, beside the admin file.

They lack what other callers have changed since, so they never make `trust_credentials` unnecessary.
"""

import hashlib
import logging
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Literal

import msgspec

from fedkin.client.admin.missing_changes import LocalChanges, select_missing_states
from fedkin.protocol.admin import ClientSummary, CredentialState
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.files import create_directory, write_atomically
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.rollback_log import RollbackLog, merge_rollbacks
from fedkin.protocol.transfer import Counter, PhaseStatus, UnixTime, get_cluster_id

SUFFIX = ".federations"
REVOCATION_SUFFIX = ".revoked"
"""Of an empty file whose stem is the `token_id` of a revoked named token."""

_logger = logging.getLogger("fedkin.client")


class RolledBackError(ConflictError):
    """A serving federation is older than its saved state."""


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
        )

    def add_credentials(self, other: "SavedState") -> "SavedState":
        changes = LocalChanges(dict(self.credentials))
        changes.add_states(other.credentials)
        rollback_log = merge_rollbacks(self.rollback_log, other.rollback_log)
        return msgspec.structs.replace(self, credentials=changes.states, rollback_log=rollback_log)

    def create_changes(self, clients: list[ClientSummary]) -> LocalChanges:
        changes = LocalChanges(
            dict(self.credentials), self.time_s, self.counter_floor, self.settings, self.end == "deleted"
        )
        changes.extension_count, changes.rollback_log = self.extension_count, self.rollback_log
        for client in clients:
            if client.erased_sequence < self.undated_erasures.get(client.client_id, 0):
                changes.add_states({client.client_id: CredentialState(0, 0, None, 1)})
        if self.end == "moved":
            changes.warnings.append(
                "the federation has moved since, and its destination has the later changes"
            )
        return changes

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
        return None


class SavedStates:
    """A directory with one file for each federation. A file that cannot be read or written is a warning."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def load_state(self, name: str, origin_id: str, history_id: str) -> SavedState | None:
        return _read_state(self._get_path(name, origin_id, history_id))

    def list_states(self, name: str = "*") -> list[SavedState]:
        return list(filter(None, map(_read_state, sorted(self.directory.glob(f"{name}@*.json")))))

    def save_state(
        self, state: SavedState, merge: Callable[[SavedState, SavedState], SavedState] = lambda new, old: new
    ) -> None:
        """If the federation has a file, write the result of `merge` for `state` and the file's state."""
        path = self._get_path(state.federation, state.origin_id, state.history_id)
        try:
            create_directory(self.directory, 0o700)
            with closing(FileLock.acquire(self.directory)):
                previous = _read_state(path)
                write_atomically(
                    path, msgspec.json.encode(merge(state, previous) if previous else state), 0o600
                )
        except OSError as error:
            _logger.warning("cannot write %s, so a restore will not repeat the last changes: %s", path, error)

    def save_token_revocation(self, token_id: str) -> None:
        path = self.directory / f"{token_id}{REVOCATION_SUFFIX}"
        try:
            create_directory(self.directory, 0o700)
            write_atomically(path, b"", 0o600)
        except OSError as error:
            _logger.warning("cannot write %s, so no status will detect a loss of it: %s", path, error)

    def list_revoked_token_ids(self) -> set[str]:
        return {path.stem for path in self.directory.glob(f"*{REVOCATION_SUFFIX}")}

    def _get_path(self, name: str, origin_id: str, history_id: str) -> Path:
        """Before release 0.3.0 a federation got no `origin_id`, so only its cluster identifies it."""
        identity = origin_id or get_cluster_id(history_id)
        return self.directory / f"{name}@{hashlib.sha256(identity.encode()).hexdigest()[:16]}.json"


def _read_state(path: Path) -> SavedState | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=SavedState)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError, UnicodeError, RecursionError) as error:
        _logger.warning("cannot read %s, so its changes are unknown: %s", path, error)
        return None
