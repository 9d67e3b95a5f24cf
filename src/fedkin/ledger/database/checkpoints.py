"""Converts the state to rows and back."""

import sqlite3
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from fedkin.ledger.audit_log import AuditLog, AuditRow
from fedkin.ledger.database.clients import (
    ClientCopies,
    copy_clients,
    read_clients,
    write_clients,
)
from fedkin.ledger.database.damage import (
    InvalidRowError,
    decode_row,
    encode_row,
)
from fedkin.ledger.database.tables import (
    ROWS_PER_STATEMENT,
    ClusterRow,
    FederationRow,
    write_format_version,
)
from fedkin.ledger.history.update import HistoryUpdate, add_history_rows, create_history_update
from fedkin.ledger.levels import check_level
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.state import (
    Federation,
    FederationDefinition,
    LedgerState,
    Lifecycle,
    create_state,
)


class Checkpoint(NamedTuple):
    """What has changed in the state, copied at one position."""

    position: int
    cluster_row: bytes
    federation_rows: list[tuple[str, bytes]]
    audit_rows: list[tuple[int, bytes]]
    clients: list[ClientCopies]
    """A later copy of a client replaces an earlier one."""
    definitions: list[FederationDefinition]
    """Not encoded, because they are large and nearly always stored already."""
    deleted_federations: list[str]
    imported_names: list[str]
    extended_names: list[str]
    history: HistoryUpdate
    level: int
    removed_audit_ids: list[int]
    is_complete: bool = False
    """Whether it has the whole state, and replaces all stored rows."""


def create_checkpoint(state: LedgerState, changes: Changes) -> Checkpoint:
    return begin_checkpoint(state, changes, [copy_clients(changes.list_clients(state))])()


def mark_state_changed(state: LedgerState, changes: Changes) -> None:
    """Make the next checkpoint of `changes` complete."""
    changes.federation_names.update(state.federations)
    changes.audit_entry_ids.update(state.audit_log.rows)
    for name, federation in state.federations.items():
        changes.clients.update(((name, client.index), client) for client in federation.clients.values())


def begin_checkpoint(
    state: LedgerState, changes: Changes, clients: list[ClientCopies]
) -> Callable[[], Checkpoint]:
    """Return a function that completes the checkpoint in any thread, while records are applied.

    `clients` end with a current copy of each changed client. `changes` must not change until that call ends.
    """
    federations = [state.federations[name] for name in changes.federation_names & state.federations.keys()]
    counts = {name: each.table.upload_count for name, each in state.federations.items()}
    cluster = replace(state.cluster, stored_upload_counts=counts)
    audit_rows = state.audit_log.rows
    checkpoint = Checkpoint(
        state.cluster.position,
        encode_row(ClusterRow(cluster, _count_clients(state), _sum_changes(state))),
        [(each.name, _encode_federation(each)) for each in federations],
        [(key, encode_row(audit_rows[key])) for key in changes.audit_entry_ids if key in audit_rows],
        clients,
        [each.definition for each in federations],
        state.cluster.deleted_federations.copy(),
        list(changes.imported_names),
        list(changes.extended_names),
        create_history_update(state, changes),
        state.cluster.level,
        [key for key in changes.audit_entry_ids if key not in audit_rows],
    )
    owners = state.federations_by_id.copy()
    return lambda: checkpoint._replace(history=add_history_rows(checkpoint.history, owners, changes))


def write_checkpoint(writer: sqlite3.Connection, checkpoint: Checkpoint) -> None:
    """The caller begins the transaction."""
    write_format_version(writer, "main", checkpoint.level)
    stored_names = set(_read_names(writer))
    for name in stored_names.intersection(checkpoint.imported_names + checkpoint.deleted_federations):
        writer.execute("DELETE FROM federations WHERE name = ?", (name,))
        writer.execute("DELETE FROM definitions WHERE name = ?", (name,))
        stored_names.remove(name)
    for name in stored_names.intersection(checkpoint.extended_names):
        writer.execute("DELETE FROM definitions WHERE name = ?", (name,))
        stored_names.remove(name)
    writer.executemany(
        "INSERT INTO definitions (name, data) VALUES (?, ?)",
        ((each.name, encode_row(each)) for each in checkpoint.definitions if each.name not in stored_names),
    )
    writer.execute("REPLACE INTO cluster (id, data) VALUES (0, ?)", (checkpoint.cluster_row,))
    writer.executemany("DELETE FROM audit_log WHERE entry_id = ?", zip(checkpoint.removed_audit_ids))
    _replace_rows(writer, "federations", checkpoint.federation_rows)
    _replace_rows(writer, "audit_log", checkpoint.audit_rows)
    federation_ids = set(checkpoint.history.federation_ids.values())
    for copies in checkpoint.clients:
        write_clients(writer, copies, federation_ids)


def _replace_rows(writer: sqlite3.Connection, table: str, rows: Sequence[tuple[object, bytes]]) -> None:
    for start in range(0, len(rows), ROWS_PER_STATEMENT):
        group = rows[start : start + ROWS_PER_STATEMENT]
        values = [value for row in group for value in row]
        writer.execute(f"REPLACE INTO {table} VALUES {','.join(['(?,?)'] * len(group))}", values)


def _read_names(connection: sqlite3.Connection) -> list[str]:
    """SQLite releases the GIL for each result, which is slow beside a busy event loop, so they are joined."""
    (text,) = connection.execute("SELECT group_concat(name, '/') FROM definitions").fetchone()
    return text.split("/") if text else []


def read_state(
    reader: sqlite3.Connection, path: Path, node_count: int, slice_by_node: tuple[int, ...] = ()
) -> LedgerState:
    """Return the last checkpoint's state. `path` names the file in errors."""
    state = create_state(node_count, slice_by_node)
    client_counts: dict[str, int] = {}
    change_sum = None
    for (data,) in reader.execute("SELECT data FROM cluster"):
        state.cluster, client_counts, change_sum = decode_row("cluster", data, ClusterRow)
    check_level(state.cluster.level)
    for federation in read_federations(reader):
        federation.table.upload_count = state.cluster.stored_upload_counts.pop(federation.name, 0)
        state.add_federation(federation)
    read_clients(reader, state.federations_by_id)
    audit_rows = reader.execute("SELECT data FROM audit_log")
    state.audit_log = AuditLog(decode_row("audit_log", data, AuditRow) for (data,) in audit_rows)
    if _count_clients(state) != client_counts:
        raise InvalidRowError("a row of table cluster, federations or clients is missing")
    if _has_later_rows(state):
        raise InvalidRowError(f"it has rows from after its checkpoint at position {state.cluster.position}")
    if change_sum not in (None, _sum_changes(state)):
        raise InvalidRowError("it has rows of different checkpoints, as after a restore over existing files")
    return state


def read_federations(reader: sqlite3.Connection) -> Iterator[Federation]:
    """They have no clients yet."""
    query = "SELECT d.data, f.data FROM definitions AS d JOIN federations AS f USING (name)"
    for definition, data in reader.execute(query):
        row = decode_row("federations", data, FederationRow)
        yield Federation(
            decode_row("definitions", definition, FederationDefinition),
            row.settings,
            row.settings_generation,
            row.retention,
            row.lifecycle or Lifecycle(),
        )


def _has_later_rows(state: LedgerState) -> bool:
    """SQLite drops its write-ahead log from a damaged frame on, and lays the rest over newer pages.

    Every checkpoint writes the cluster's row, so that row is then the oldest.
    """
    cluster = state.cluster
    for federation in state.federations.values():
        lifecycle = federation.lifecycle
        if (
            lifecycle.changed_position > cluster.position
            or federation.retention.expired_at_s > cluster.clock_s
        ):
            return True
        # An imported client keeps the round id of its source.
        last_round_id = (
            0 if lifecycle.imported else federation.table.columns["changed_round_id"].max(initial=0)
        )
        if last_round_id > federation.get_round_id(cluster.position):
            return True
    return False


def _encode_federation(federation: Federation) -> bytes:
    return encode_row(
        FederationRow(
            federation.settings, federation.settings_generation, federation.retention, federation.lifecycle
        )
    )


def _sum_changes(state: LedgerState) -> int:
    """Return a number that differs after any change of a client, the settings or the phase."""
    total = 0
    for federation in state.federations.values():
        total += federation.settings_generation + federation.lifecycle.generation
        total += federation.table.change_sum
    return total % 2**63


def _count_clients(state: LedgerState) -> dict[str, int]:
    return {name: len(federation.clients) for name, federation in state.federations.items()}
