"""Converts the state to rows and back."""

import dataclasses
import itertools
import sqlite3
from pathlib import Path
from typing import Any, NamedTuple

from fedkin.ledger.database.damage import (
    InvalidPageError,
    InvalidRowError,
    decode_row,
    encode_row,
)
from fedkin.ledger.database.deletion import (
    Erasure,
    delete_federation,
    describe_erasure,
    erase_history,
)
from fedkin.ledger.database.history import read_gap
from fedkin.ledger.database.tables import (
    ROWS_PER_STATEMENT,
    ClusterRow,
    FederationRow,
    encode_ids,
    select_ids,
)
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.state import (
    Client,
    Federation,
    FederationDefinition,
    LedgerState,
    Lifecycle,
    Retention,
    Upload,
    create_state,
)

# An upsert without a conflict target needs SQLite 3.35, and RHEL 9 has 3.34.
_UPDATED_TABLE_KEYS = {"cluster": "id", "federations": "name", "clients": "federation, client_index"}


class Checkpoint(NamedTuple):
    """Encoded rows by table, taken from the state at one position."""

    position: int
    rows: dict[str, list[tuple[Any, ...]]]
    retentions: dict[str, Retention]
    definitions: list[FederationDefinition]
    """Not encoded, because they are large and nearly always stored already."""
    deleted_federations: list[str]
    erasures: list[Erasure]
    imported_names: list[str]


def create_checkpoint(state: LedgerState, changes: Changes) -> Checkpoint:
    federations = [state.federations[name] for name in changes.federation_names & state.federations.keys()]
    rows: dict[str, list[tuple[Any, ...]]] = {
        "cluster": [(0, encode_row(ClusterRow(state.cluster, _count_clients(state), _sum_changes(state))))],
        "federations": [(each.name, _encode_federation(each)) for each in federations],
        "clients": [(*key, encode_row(client)) for key, client in changes.clients.items()],
        "uploads": [
            _encode_upload(each, -changes.expiry_ages_s.get(upload_id, 0) or state.cluster.position)
            for upload_id, each in changes.uploads.items()
        ],
        "models": [
            (each.federation, each.client_id, each.version, each.round_id, encode_row(each))
            for each in changes.models
        ],
    }
    retentions = {each.name: each.retention for each in federations}
    definitions = [each.definition for each in federations]
    erasures = [describe_erasure(name, client) for (name, _), client in changes.erased_clients.items()]
    deleted_names = state.cluster.deleted_federations.copy()
    return Checkpoint(
        state.cluster.position,
        rows,
        retentions,
        definitions,
        deleted_names,
        erasures,
        list(changes.imported_names),
    )


def write_checkpoint(writer: sqlite3.Connection, checkpoint: Checkpoint) -> None:
    """The caller begins the transaction, and purges `checkpoint.deleted_federations` in it."""
    for name in checkpoint.imported_names:
        delete_federation(writer, name)
    stored_names = {name for (name,) in writer.execute("SELECT name FROM definitions")}
    writer.executemany(
        "INSERT INTO definitions VALUES (?, ?)",
        ((each.name, encode_row(each)) for each in checkpoint.definitions if each.name not in stored_names),
    )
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
    for erasure in checkpoint.erasures:
        erase_history(writer, erasure, checkpoint.position)


def list_missing_latest_uploads(reader: sqlite3.Connection, state: LedgerState) -> list[tuple[Any, ...]]:
    """Return the rows that a damaged index kept out of a snapshot of release 0.3.0 or earlier."""
    clients = (client for each in state.federations.values() for client in each.clients_by_index)
    uploads = {client.upload.upload_id: client.upload for client in clients if client.upload}
    missing_ids = _find_missing_ids(reader, list(uploads))
    return [_encode_upload(uploads[upload_id], state.cluster.position) for upload_id in missing_ids]


def verify_newest_uploads(reader: sqlite3.Connection, state: LedgerState) -> None:
    """A copy below a leftover write-ahead log can have the state of the log, and the older table `uploads`.

    `change_sum` does not reveal that. A checkpoint without one may lack rows for another reason: see above.
    """
    rows = reader.execute("SELECT data FROM cluster").fetchall()
    if not rows or (row := decode_row("cluster", rows[0][0], ClusterRow)).change_sum is None:
        return
    federations = {name: each for name, each in state.federations.items() if name not in row.replaced_names}
    state = dataclasses.replace(state, federations=federations)
    gap_position = gap.last_position if (gap := read_gap(reader, "main")) else 0
    upload_ids = [
        upload_id
        for name, (upload_id, position) in state.cluster.newest_uploads.items()
        if (federation := state.federations.get(name))
        and federation.retention.is_retained(upload_id)
        and position > max(gap_position, federation.retention.history_horizon)
    ]
    if _find_missing_ids(reader, upload_ids) or list_missing_latest_uploads(reader, state):
        raise InvalidPageError("table uploads lacks its newest rows, as after a restore over existing files")


def read_state(
    reader: sqlite3.Connection, path: Path, node_count: int, slice_by_node: tuple[int, ...] = ()
) -> LedgerState:
    """Return the last checkpoint's state. `path` names the file in errors."""
    state = create_state(node_count, slice_by_node)
    client_counts: dict[str, int] = {}
    change_sum = None
    for (data,) in reader.execute("SELECT data FROM cluster"):
        state.cluster, client_counts, change_sum, _ = decode_row("cluster", data, ClusterRow)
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
        state.add_federation(federation)
    for name, data in reader.execute("SELECT federation, data FROM clients ORDER BY 1, client_index"):
        client, owner = decode_row("clients", data, Client), state.federations.get(name)
        if owner and client.index == len(owner.clients):
            owner.add_client(client)
    if _count_clients(state) != client_counts:
        raise InvalidRowError("a row of table cluster, federations or clients is missing")
    if _has_later_rows(reader, state):
        raise InvalidRowError(f"it has rows from after its checkpoint at position {state.cluster.position}")
    if change_sum not in (None, _sum_changes(state)):
        raise InvalidRowError("it has rows of different checkpoints, as after a restore over existing files")
    return state


def _find_missing_ids(reader: sqlite3.Connection, upload_ids: list[int]) -> set[int]:
    source = "uploads WHERE upload_id IN (SELECT value FROM json_each(?))"
    return set(upload_ids).difference(select_ids(reader, source, encode_ids(upload_ids)).tolist())


def _has_later_rows(reader: sqlite3.Connection, state: LedgerState) -> bool:
    """SQLite drops its write-ahead log from a damaged frame on, and lays the rest over newer pages.

    Every checkpoint writes the cluster's row, so that row is then the oldest.
    """
    cluster = state.cluster
    if reader.execute(
        "SELECT 1 FROM uploads WHERE upload_id > ? LIMIT 1", (cluster.last_upload_id,)
    ).fetchall():
        return True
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


def _encode_upload(upload: Upload, expired_position: int) -> tuple[Any, ...]:
    """`expired_position` applies only to an upload that was imported without its bytes."""
    key = (upload.upload_id, upload.federation, upload.client_id, upload.sequence)
    return *key, encode_row(upload), None if upload.attempt_id else expired_position


def _sum_changes(state: LedgerState) -> int:
    """Return a number that differs after any change of a client, the settings or the phase."""
    total = 0
    for federation in state.federations.values():
        total += federation.settings_generation + federation.lifecycle.generation
        total += sum(client.changed_round_id for client in federation.clients_by_index)
    return total % 2**63


def _count_clients(state: LedgerState) -> dict[str, int]:
    return {name: len(federation.clients) for name, federation in state.federations.items()}
