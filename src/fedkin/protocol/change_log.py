"""The entries of a change log, which an administrator's commands append, and nodes on its machine."""

import os
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Literal, TypeAlias

import msgspec

from fedkin.protocol.admin import CredentialState
from fedkin.protocol.files import sync_directory
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.transfer import Branch, ChangeLogInfo, get_cluster_id

SUFFIX = ".changes.jsonl"
Event: TypeAlias = Literal["state", "restore", "move", "replace", "delete"]
"""`state` was seen while the federation served, and the last three end a history. `restore` only adds
credentials: those of a backup, of a suspended federation, or of a change that a node has logged."""


class Entry(msgspec.Struct, frozen=True, tag_field="format_version", tag=3, omit_defaults=True):
    time_s: float
    """A `state` is dated before it was read, so that it never follows the entry of a concurrent end."""
    federation: str
    origin_id: str
    event: Event
    credentials: dict[str, CredentialState]
    """By client, those that the log did not have yet for this branch."""
    history_id: str = ""
    round_id: int = 0
    credential_time_ms: int = 0
    """The log has every credential change of this history up to that time."""
    settings: FederationSettings | None = None
    writer: ChangeLogInfo | None = None
    change_logs: list[ChangeLogInfo] = []
    """The logs that may have changes which this one lacks."""
    branches: list[Branch] = []
    counter_floor: int = 0
    dismissed_times_ms: dict[str, int] = {}
    """By the id of another branch, the credential time up to which its changes are not this branch's."""
    is_backup: bool = False
    """Whether it was read from a backup, and so has every change up to its time."""
    move_generation: int = 0
    """The phase's generation in a `move`. It is 0 before release 0.4.0."""
    dismissed_erasures: list[tuple[str, int]] = []
    """The client_id and `erased_time_ms` of the erasures that the operator has declared a rehearsal's."""

    @property
    def cluster_id(self) -> str:
        return get_cluster_id(self.history_id)

    @property
    def branch_id(self) -> str:
        return self.list_branches()[-1].branch_id

    @property
    def latest_change_time_ms(self) -> int:
        return max([self.credential_time_ms, *(state.time_ms for state in self.credentials.values())])

    def list_branches(self) -> list[Branch]:
        """Release 0.3.0 recorded only the cluster."""
        return self.branches or [Branch(self.cluster_id, False)]


def list_local_paths(logs: list[ChangeLogInfo]) -> Iterator[Path]:
    for log in logs:
        with suppress(OSError, ValueError):
            if log.path.endswith(SUFFIX) and Path(log.path).is_file():
                yield Path(log.path)


def append_entries(path: Path, entries: Iterable[msgspec.Struct]) -> None:
    """Raises `OSError`. Each entry starts with a newline, which ends a torn line."""
    lines, is_new = b"".join(b"\n" + msgspec.json.encode(entry) for entry in entries), not path.exists()
    with open(path, "ab", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(lines)
        file.flush()
        os.fsync(file.fileno())
    if is_new:
        sync_directory(path.parent)
