"""The change log: what an administrator's commands have seen of a federation. It outlasts the cluster.

The file is beside the admin file and has one JSON object on each line. It holds no token, only hashes. The
cluster's own times order the credentials of a branch, so logs can be merged in any order.
"""

import hashlib
import math
import os
from collections.abc import Iterable
from dataclasses import dataclass, field
from operator import attrgetter
from pathlib import Path
from typing import Literal, TypeAlias

import msgspec
from msgspec.structs import replace

from fedkin.protocol.admin import CredentialState
from fedkin.protocol.change_log import SUFFIX, Entry
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.transfer import Branch


class Version2Entry(Entry, frozen=True, tag=2):
    """An entry of release 0.3.0, which has no branches."""


class Version1Entry(msgspec.Struct, frozen=True, tag_field="format_version", tag=1):
    """A change that release 0.2.0 made, with the time of the administrator's machine."""

    time_s: float
    federation: str
    action: Literal["enroll", "set_credentials", "erase", "delete"]
    token_hashes: dict[str, str | None]
    """By client. None is a revocation."""
    log_id: str = ""
    """Identifies the log in which it was written, within which the order of the entries holds."""


AnyEntry: TypeAlias = Entry | Version2Entry | Version1Entry
_DECODER = msgspec.json.Decoder(AnyEntry)


@dataclass
class LogContent:
    """One federation's entries, from one or more logs."""

    entries: list[AnyEntry] = field(default_factory=list)
    damaged_lines: dict[str, float] = field(default_factory=dict)
    """By description, the time of a following entry: the damaged one is not later."""
    accepted_branch_ids: set[str] = field(default_factory=set)
    """The branches that the operator has named as the federation's successors. They are not stored."""

    def list_current_entries(self) -> list[Entry]:
        """Return them without the dismissed erasures."""
        entries = [entry for entry in self.entries if isinstance(entry, Entry)]
        return remove_erasures(entries, {each for entry in entries for each in entry.dismissed_erasures})

    def list_branch_entries(self, branches: list[Branch]) -> list[Entry]:
        """Return those of the last of `branches`, which is empty for a node before release 0.4.0."""
        entries = self.list_current_entries()
        return (
            [entry for entry in entries if entry.branch_id == branches[-1].branch_id] if branches else entries
        )

    def add_content(self, other: "LogContent") -> list[AnyEntry]:
        """Return the entries that were new."""
        known = set(map(msgspec.json.encode, self.entries))
        new_entries = [entry for entry in other.entries if msgspec.json.encode(entry) not in known]
        self.entries += new_entries
        self.damaged_lines |= other.damaged_lines
        self.accepted_branch_ids |= other.accepted_branch_ids
        return new_entries


def remove_erasures(entries: list[Entry], erasures: set[tuple[str, int]]) -> list[Entry]:
    """Turn each of `erasures`, a client_id with an `erased_time_ms`, into a revocation."""

    def convert_entry(entry: Entry) -> Entry:
        credentials = {
            key: replace(state, erased_time_ms=0) if (key, state.erased_time_ms) in erasures else state
            for key, state in entry.credentials.items()
        }
        return replace(entry, credentials=credentials)

    return list(map(convert_entry, entries)) if erasures else entries


def find_last_event(entries: Iterable[Entry]) -> Entry | None:
    """A `state` precedes an end of its history in the same or a later round, whatever the clocks say."""
    events = [entry for entry in entries if entry.event != "restore"]
    ends = sorted((entry for entry in events if entry.event != "state"), key=attrgetter("round_id"))
    end_round_ids = {entry.history_id: entry.round_id for entry in ends if entry.history_id}
    events = [
        entry
        for entry in events
        if entry.event != "state" or entry.round_id > end_round_ids.get(entry.history_id, -1)
    ]
    return max(reversed(events), key=attrgetter("time_s"), default=None)


def find_last_location(entries: Iterable[Entry]) -> Entry | None:
    """Return the last `state` or `move`. A later end may be that of an outdated copy, such as a rollback."""
    return find_last_event(entry for entry in entries if entry.event in ("state", "move"))


def find_last_settings_entry(entries: Iterable[Entry]) -> Entry | None:
    return max(
        reversed([entry for entry in entries if entry.settings]), key=attrgetter("time_s"), default=None
    )


def merge_credentials(entries: Iterable[Entry]) -> dict[str, CredentialState]:
    states: dict[str, CredentialState] = {}
    for entry in entries:
        for client_id, state in entry.credentials.items():
            states[client_id] = states[client_id].merge(state) if client_id in states else state
    return states


def get_change_log_path(admin_path: str | os.PathLike[str]) -> Path:
    return Path(admin_path).absolute().with_suffix(SUFFIX)


def read_change_log(path: Path, federation: str | None, origin_id: str | None) -> LogContent:
    """A missing file has no entries, which a restore takes as unknown changes.

    None matches every `federation` or `origin_id`. Entries of release 0.2.0 match by their name alone.
    """
    try:
        lines = path.read_bytes().removeprefix(b"\xef\xbb\xbf").splitlines()
    except FileNotFoundError:
        lines = []
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from error
    content, undated_lines, previous_time_s = LogContent(), [], -math.inf
    for number, line in (item for item in enumerate(lines, 1) if item[1].strip()):
        try:
            entry: AnyEntry = _DECODER.decode(line)
        except msgspec.DecodeError:
            undated_lines.append(f"line {number} of {path}")
            continue
        # An entry that is older than its predecessor was copied, so it may be older than a damaged one too.
        if not undated_lines or entry.time_s >= previous_time_s:
            content.damaged_lines |= dict.fromkeys(undated_lines, entry.time_s)
            undated_lines, previous_time_s = [], entry.time_s
        if federation in (None, entry.federation) and (
            isinstance(entry, Version1Entry) or origin_id in (None, entry.origin_id)
        ):
            content.entries.append(entry)
    content.damaged_lines |= dict.fromkeys(undated_lines, math.inf)
    # The first entry identifies a log and its copies.
    log_id = ""
    for index, entry in enumerate(content.entries):
        if isinstance(entry, Version1Entry) and not entry.log_id:
            log_id = log_id or hashlib.sha256(msgspec.json.encode(entry)).hexdigest()[:16]
            content.entries[index] = replace(entry, log_id=log_id)
    return content
