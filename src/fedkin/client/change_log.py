"""Head office's log of credential changes, erasures and deletions. It outlasts the cluster and its backups.

The file is beside the admin file and has one JSON object on each line. It holds no token, only hashes.
"""

import logging
import os
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Literal

import msgspec

from fedkin.protocol.admin import ClientSummary
from fedkin.protocol.errors import ConfigurationError

Action = Literal["enroll", "set_credentials", "erase", "delete"]

CLOCK_TOLERANCE_S = 300.0
"""Changes this long before a backup are compared with it too, since another clock gave its time."""

_logger = logging.getLogger("fedkin.client")


class Change(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    time_s: float
    federation: str
    action: Action
    token_hashes: dict[str, str | None]
    """By client. None is a revocation."""


class MissingChanges(msgspec.Struct):
    """The logged changes that a restored federation lacks."""

    is_deleted: bool = False
    erased_ids: list[str] = []
    revoked_ids: list[str] = []
    token_hashes: dict[str, str] = {}


def get_change_log_path(admin_path: str | os.PathLike[str]) -> Path:
    return Path(admin_path).absolute().with_suffix(".changes.jsonl")


def append_change(
    path: Path, federation: str, action: Action, token_hashes: Mapping[str, str | None]
) -> None:
    """The change has been made, so a failure is only logged. The first newline ends a torn line."""
    line = b"\n" + msgspec.json.encode(Change(1, time.time(), federation, action, dict(token_hashes)))
    try:
        with open(path, "ab", buffering=0, opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            file.write(line)
            os.fsync(file.fileno())
    except OSError as error:
        _logger.warning("cannot append to %s, so a restore will not repeat this change: %s", path, error)


def read_changes(path: Path, federation: str, backup_time_s: float) -> list[Change]:
    """Return the federation's changes that a backup can lack."""
    try:
        lines = path.read_bytes().splitlines() if path.exists() else []
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from error
    changes = []
    for number, line in enumerate(lines, 1):
        try:
            changes += [msgspec.json.decode(line, type=Change)] if line.strip() else []
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            _logger.warning(
                "line %d of %s is damaged, and its change is not repeated: %s", number, path, error
            )
    start_s = backup_time_s - CLOCK_TOLERANCE_S
    return [each for each in changes if each.federation == federation and each.time_s >= start_s]


def find_missing_changes(changes: Iterable[Change], clients: Iterable[ClientSummary]) -> MissingChanges:
    """Compare the result of `changes` with the restored clients. A revoked client is never readmitted."""
    missing, restored = MissingChanges(), {client.client_id: client for client in clients}
    final_hashes: dict[str, str | None] = {}
    # A restored client that has a token from after its erasure has none of the erased data.
    hashes_since_erasure: dict[str, set[str]] = {}
    for change in changes:
        missing.is_deleted |= change.action == "delete"
        for client_id, token_hash in change.token_hashes.items():
            if change.action == "enroll" and client_id in restored:
                continue  # The backup has this token or a later one.
            final_hashes[client_id] = token_hash
            if change.action == "erase":
                hashes_since_erasure[client_id] = set()
            elif token_hash and client_id in hashes_since_erasure:
                hashes_since_erasure[client_id].add(token_hash)
    for client_id, token_hash in final_hashes.items():
        client = restored.get(client_id)
        later_hashes = hashes_since_erasure.get(client_id)
        has_data = client and client.last_upload_time_s is not None
        if client and has_data and later_hashes is not None and client.token_hash not in later_hashes:
            missing.erased_ids.append(client_id)
        if token_hash and (not client or client.token_hash not in (None, token_hash)):
            missing.token_hashes[client_id] = token_hash
        elif not token_hash and client and client.token_hash:
            missing.revoked_ids.append(client_id)
    return missing
