"""Converts the state to rows and back."""

import itertools
import sqlite3
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from fedkin.ledger.audit_log import AuditLog, AuditRow
from fedkin.ledger.database.damage import (
    InvalidRowError,
    decode_row,
    encode_row,
)
from fedkin.ledger.database.deletion import delete_federation_state
from fedkin.ledger.database.tables import (
    ROWS_PER_STATEMENT,
    ClusterRow,
    FederationRow,
    write_format_version,
)
from fedkin.ledger.history.update import HistoryUpdate, create_history_update
from fedkin.ledger.levels import check_level
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.state import (
    ClientRow,
    Federation,
    FederationDefinition,
    LedgerState,
    Lifecycle,
    create_state,
)

# An upsert without a conflict target needs SQLite 3.35, and RHEL 9 has 3.34.
_UPDATED_TABLE_KEYS = {
    "cluster": "id",
    "federations": "name",
    "clients": "federation, client_index",
    "audit_log": "entry_id",
}


class Checkpoint(NamedTuple):
    """Encoded rows by table, taken from the state at one position."""

    position: int
    rows: dict[str, list[tuple[Any, ...]]]
    definitions: list[FederationDefinition]
    """Not encoded, because they are large and nearly always stored already."""
    deleted_federations: list[str]
    imported_names: list[str]
    history: HistoryUpdate
    level: int
    removed_audit_ids: list[int]


def create_checkpoint(state: LedgerState, changes: Changes) -> Checkpoint:
    federations = [state.federations[name] for name in changes.federation_names & state.federations.keys()]
    counts = {name: each.table.upload_count for name, each in state.federations.items()}
    cluster = replace(state.cluster, stored_upload_counts=counts)
    rows: dict[str, list[tuple[Any, ...]]] = {
        "cluster": [(0, encode_row(ClusterRow(cluster, _count_clients(state), _sum_changes(state))))],
        "federations": [(each.name, _encode_federation(each)) for each in federations],
        "clients": [
            (each.table.federation, each.index, encode_row(each.get_row()))
            for each in changes.list_clients(state)
        ],
    }
    audit_rows = state.audit_log.rows
    rows["audit_log"] = [
        (key, encode_row(audit_rows[key])) for key in changes.audit_entry_ids if key in audit_rows
    ]
    return Checkpoint(
        state.cluster.position,
        rows,
        [each.definition for each in federations],
        state.cluster.deleted_federations.copy(),
        list(changes.imported_names),
        create_history_update(state, changes),
        state.cluster.level,
        [key for key in changes.audit_entry_ids if key not in audit_rows],
    )


def write_checkpoint(writer: sqlite3.Connection, checkpoint: Checkpoint) -> None:
    """The caller begins the transaction."""
    write_format_version(writer, "main", checkpoint.level)
    stored_names = {name for (name,) in writer.execute("SELECT name FROM definitions")}
    for name in stored_names.intersection(checkpoint.imported_names + checkpoint.deleted_federations):
        delete_federation_state(writer, name)
        stored_names.remove(name)
    writer.executemany(
        "INSERT INTO definitions VALUES (?, ?)",
        ((each.name, encode_row(each)) for each in checkpoint.definitions if each.name not in stored_names),
    )
    writer.executemany("DELETE FROM audit_log WHERE entry_id = ?", zip(checkpoint.removed_audit_ids))
    for table, rows in checkpoint.rows.items():
        key = _UPDATED_TABLE_KEYS.get(table)
        conflict_clause = f"({key}) DO UPDATE SET data = excluded.data" if key else "DO NOTHING"
        for start in range(0, len(rows), ROWS_PER_STATEMENT):
            group = rows[start : start + ROWS_PER_STATEMENT]
            values = ",".join([f"({','.join('?' * len(group[0]))})"] * len(group))
            writer.execute(
                f"INSERT INTO {table} VALUES {values} ON CONFLICT {conflict_clause}",
                list(itertools.chain.from_iterable(group)),
            )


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
    query = "SELECT d.data, f.data FROM definitions AS d JOIN federations AS f USING (name)"
    for definition, data in reader.execute(query):
        row = decode_row("federations", data, FederationRow)
        federation = Federation(
            decode_row("definitions", definition, FederationDefinition),
            row.settings,
            row.settings_generation,
            row.retention,
            row.lifecycle or Lifecycle(),
        )
        federation.table.upload_count = state.cluster.stored_upload_counts.pop(federation.name, 0)
        state.add_federation(federation)
    for name, data in reader.execute("SELECT federation, data FROM clients ORDER BY 1, client_index"):
        client, owner = decode_row("clients", data, ClientRow), state.federations.get(name)
        if owner and client.index == len(owner.clients):
            owner.add_client(client.client_id).set_row(client)
    audit_rows = reader.execute("SELECT data FROM audit_log")
    state.audit_log = AuditLog(decode_row("audit_log", data, AuditRow) for (data,) in audit_rows)
    if _count_clients(state) != client_counts:
        raise InvalidRowError("a row of table cluster, federations or clients is missing")
    if _has_later_rows(reader, state):
        raise InvalidRowError(f"it has rows from after its checkpoint at position {state.cluster.position}")
    if change_sum not in (None, _sum_changes(state)):
        raise InvalidRowError("it has rows of different checkpoints, as after a restore over existing files")
    return state


def _has_later_rows(reader: sqlite3.Connection, state: LedgerState) -> bool:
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
        round_ids = (
            () if lifecycle.imported else (each.changed_round_id for each in federation.clients_by_index)
        )
        if max(round_ids, default=0) > federation.get_round_id(cluster.position):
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
        total += int(federation.table.columns["changed_round_id"].sum())
    return total % 2**63


def _count_clients(state: LedgerState) -> dict[str, int]:
    return {name: len(federation.clients) for name, federation in state.federations.items()}
