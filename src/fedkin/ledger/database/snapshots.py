"""The statements that write and read the files which one node sends to another.

Such a file is attached as the schema `snapshot`. It holds the state and the retained uploads.
"""

import json
import sqlite3
from collections.abc import Iterable, Iterator, Sequence

from fedkin.ledger.database import clients
from fedkin.ledger.database.damage import (
    InvalidRowError,
    decode_row,
    encode_row,
    verify_table,
)
from fedkin.ledger.database.history import read_gap, write_gap
from fedkin.ledger.database.tables import (
    ROWS_PER_STATEMENT,
    STATE_TABLES,
    ClusterRow,
    FederationRow,
    check_format_version,
    write_format_version,
)
from fedkin.ledger.history.transfer import HistoryGap
from fedkin.ledger.rules.backfill import get_gap_start
from fedkin.ledger.state import (
    ClusterState,
    Lifecycle,
    TimeMark,
    compute_federation_id,
)

_SMALL_TABLES = {
    "cluster": "id, data",
    "definitions": "name, data",
    "federations": "name, data",
    "audit_log": "entry_id, data",
}
"""With the columns that a snapshot has."""


def export_state(connection: sqlite3.Connection) -> None:
    """Raises `InvalidRowError` if this node's own rows are damaged."""
    for table, columns in _SMALL_TABLES.items():
        connection.execute(f"CREATE TABLE snapshot.{table} AS SELECT {columns} FROM main.{table}")
    connection.execute(
        "CREATE TABLE snapshot.clients AS SELECT federation_id, client_index, data FROM main.clients "
        "NOT INDEXED WHERE generation = ? AND federation_id IN (SELECT value FROM json_each(?))",
        (clients.read_generation(connection), json.dumps(read_federation_ids(connection))),
    )
    verify_snapshot(connection, STATE_TABLES)


def read_federation_ids(connection: sqlite3.Connection) -> list[int]:
    return list(_read_ids_by_name(connection, "main").values())


def _read_ids_by_name(connection: sqlite3.Connection, schema: str) -> dict[str, int]:
    federation_ids = {}
    for name, data in connection.execute(f"SELECT name, data FROM {schema}.federations"):
        lifecycle = decode_row("federations", data, FederationRow).lifecycle or Lifecycle()
        federation_ids[name] = compute_federation_id(name, lifecycle.import_position)
    return federation_ids


def export_uploads(connection: sqlite3.Connection, blocks: Iterable[bytes]) -> None:
    connection.execute("CREATE TABLE snapshot.uploads (data BLOB NOT NULL)")
    connection.executemany("INSERT INTO snapshot.uploads VALUES (?)", zip(map(encode_row, blocks)))


def iterate_upload_blocks(snapshot: sqlite3.Connection) -> Iterator[bytes]:
    for (data,) in snapshot.execute("SELECT data FROM uploads ORDER BY rowid"):
        yield decode_row("uploads", data, bytes)


def find_common_mark(own: ClusterState, cluster: ClusterState) -> TimeMark:
    """Return the last time mark that both states have. Own history is kept only up to it.

    No peer can confirm the digest of a state behind the trim point, and its last entries may belong to an
    abandoned history.
    """
    own_marks = set(own.time_marks)
    return next((each for each in reversed(cluster.time_marks) if each in own_marks), TimeMark(0.0, 0, 0))


def stage_clients(writer: sqlite3.Connection, generation: int, start: int) -> int:
    """Copy the snapshot's next clients from row `start` on into `generation`. Return their number."""
    return writer.execute(
        "INSERT INTO main.clients (generation, federation_id, client_index, data) "
        "SELECT ?, federation_id, client_index, data FROM snapshot.clients WHERE rowid > ? AND rowid <= ?",
        (generation, start, start + clients.ROWS_PER_TRANSACTION),
    ).rowcount


def import_state(writer: sqlite3.Connection, cluster: ClusterState, mark: TimeMark, generation: int) -> None:
    """Replace the state by the snapshot's, and widen the history gap back to `mark`.

    The snapshot has `cluster`, and its clients are staged in `generation`.
    """
    write_format_version(writer, "main", cluster.level)
    for table, columns in _SMALL_TABLES.items():
        writer.execute(f"DELETE FROM main.{table}")
        writer.execute(f"INSERT INTO main.{table} ({columns}) SELECT {columns} FROM snapshot.{table}")
    clients.write_generation(writer, generation)
    rows = writer.execute("SELECT data FROM main.federations").fetchall()
    lifecycles = filter(None, (decode_row("federations", data, FederationRow).lifecycle for (data,) in rows))
    position, upload_id = get_gap_start(lifecycles, mark.position, mark.upload_id)
    if gap := read_gap(writer):
        position, upload_id = min(gap.after_position, position), min(gap.after_upload_id, upload_id)
    write_gap(writer, HistoryGap(upload_id, cluster.last_upload_id, position, cluster.position))


def verify_snapshot(connection: sqlite3.Connection, tables: Sequence[str]) -> None:
    """Check the format version and every row of `tables`, so that damage cannot spread."""
    (version,) = connection.execute("PRAGMA snapshot.user_version").fetchone()
    check_format_version("the snapshot", version)
    for table in tables:
        has_large_rows = table in ("definitions", "federations")
        verify_table(connection, "snapshot", table, 1 if has_large_rows else ROWS_PER_STATEMENT)
    _verify_keys(connection)


def _verify_keys(connection: sqlite3.Connection) -> None:
    """No checksum covers the keys, by which a row is selected for the snapshot and read from it."""
    rows = connection.execute("SELECT data FROM snapshot.cluster").fetchall()
    client_counts = decode_row("cluster", rows[0][0], ClusterRow).client_counts if rows else {}
    federation_ids = _read_ids_by_name(connection, "snapshot")
    names = {name for (name,) in connection.execute("SELECT name FROM snapshot.definitions")}
    if not names == federation_ids.keys() == client_counts.keys():
        raise InvalidRowError("a row of table cluster, definitions or federations is missing")
    query = """
        SELECT federation_id, count(*), count(DISTINCT client_index), min(client_index), max(client_index)
        FROM snapshot.clients GROUP BY federation_id
    """
    expected = {
        (federation_ids[name], count, count, 0, count - 1) for name, count in client_counts.items() if count
    }
    if set(connection.execute(query)) != expected:
        raise InvalidRowError("a row of table clients is missing")
