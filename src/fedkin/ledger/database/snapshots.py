"""The statements that write and read the files which one node sends to another.

Such a file is attached as the schema `snapshot`. It holds the state, or one page of the history.
"""

import json
import sqlite3
from collections.abc import Sequence

from fedkin.ledger.database.damage import (
    InvalidRowError,
    decode_row,
    encode_row,
    verify_table,
)
from fedkin.ledger.database.deletion import (
    Erasure,
    delete_federation,
    delete_federation_state,
    delete_later_history,
    describe_erasure,
    erase_history,
)
from fedkin.ledger.database.history import HistoryGap, read_gap, select_page, write_gap
from fedkin.ledger.database.integrity import RowKey, find_damaged_rows, has_row, list_verified_ids
from fedkin.ledger.database.tables import (
    FORMAT_VERSION,
    ROWS_PER_STATEMENT,
    STATE_TABLES,
    FederationRow,
    encode_ids,
    read_cluster_state,
)
from fedkin.ledger.state import (
    Client,
    ClusterState,
    Retention,
    TimeMark,
)
from fedkin.protocol.errors import ConfigurationError

SNAPSHOT_TABLES = (*STATE_TABLES, "uploads")


def export_state(connection: sqlite3.Connection) -> None:
    """Raises `InvalidRowError` if this node's own rows are damaged."""
    upload_ids = list_verified_ids(connection)
    _export_rows(connection, dict.fromkeys(STATE_TABLES, "TRUE"))
    connection.execute(
        "CREATE TABLE snapshot.uploads AS SELECT * FROM main.uploads "
        "WHERE upload_id IN (SELECT value FROM json_each(?))",
        (encode_ids(upload_ids.tolist()),),
    )
    verify_snapshot(connection, STATE_TABLES)
    if find_damaged_rows(connection, "uploads"):
        raise InvalidRowError("a row of table uploads differs from its checksum or its key columns")


def import_state(writer: sqlite3.Connection, cluster: ClusterState) -> dict[str, Retention]:
    """Replace the state by the snapshot's, which has `cluster`.

    No peer can confirm the digest of a state behind the trim point, and its last entries may belong to an
    abandoned history. So rows are kept only up to the last time mark that both states have.
    Return the federations' retentions, which the older rows do not reflect yet.
    """
    own_marks = set(read_cluster_state(writer, "main").time_marks)
    mark = next((each for each in reversed(cluster.time_marks) if each in own_marks), TimeMark(0.0, 0, 0))
    gap = read_gap(writer, "main") or HistoryGap(mark.upload_id, 0, mark.position, 0)
    after_upload_id, after_position = (
        min(gap.after_upload_id, mark.upload_id),
        min(gap.after_position, mark.position),
    )
    write_gap(writer, HistoryGap(after_upload_id, cluster.last_upload_id, after_position, cluster.position))
    delete_later_history(writer, mark.upload_id, mark.position)
    names = writer.execute("SELECT name FROM main.federations EXCEPT SELECT name FROM snapshot.federations")
    abandoned_names = {name for (name,) in names} - set(cluster.deleted_federations)
    for name in abandoned_names.union(_list_imported_names(writer, "snapshot", mark.position)):
        delete_federation(writer, name)
    for table in STATE_TABLES:
        writer.execute(f"DELETE FROM main.{table}")
    for table in SNAPSHOT_TABLES:
        writer.execute(f"REPLACE INTO main.{table} SELECT * FROM snapshot.{table}")
    for name in cluster.deleted_federations:
        delete_federation_state(writer, name)
    repeat_erasures(writer, cluster)
    rows = writer.execute("SELECT * FROM main.federations").fetchall()
    return {name: decode_row("federations", data, FederationRow).retention for name, data in rows}


def repeat_erasures(writer: sqlite3.Connection, cluster: ClusterState) -> None:
    """Remove the history of all erased clients. `cluster` is the state in the writer's file."""
    if cluster.erasure_count:
        for name, data in writer.execute("SELECT federation, data FROM main.clients").fetchall():
            if (client := decode_row("clients", data, Client)).erased_sequence:
                erase_history(writer, describe_erasure(name, client), cluster.position)


def export_history_page(connection: sqlite3.Connection, gap: HistoryGap, is_partial: bool) -> None:
    is_behind = read_cluster_state(connection, "main").position < gap.last_position
    if is_behind or (read_gap(connection, "main") and not is_partial):
        raise sqlite3.DatabaseError(f"this node lacks history up to position {gap.last_position}")
    conditions, remaining_gap = select_page(connection, gap)
    _export_rows(connection, conditions)
    connection.execute("CREATE TABLE snapshot.history_gap AS SELECT ? AS data", (encode_row(remaining_gap),))


def import_history_page(
    writer: sqlite3.Connection, erasures: Sequence[Erasure], damaged_rows: dict[str, dict[int, RowKey]]
) -> list[str]:
    """Add the page's other rows, and describe those of `damaged_rows` that no earlier page has delivered.

    The sender may have exported the page before it checkpointed one of `erasures`, or an import.
    """
    gap = read_gap(writer, "main")
    # The page has no row after the gap, so its rows of these names belong to deleted federations.
    replaced_names = _list_imported_names(writer, "main", gap.last_position) if gap else []
    missing_rows = []
    for table, keys in damaged_rows.items():
        writer.execute(
            f"INSERT OR IGNORE INTO main.{table} SELECT * FROM snapshot.{table} "
            "WHERE federation NOT IN (SELECT value FROM json_each(?)) "
            "AND rowid NOT IN (SELECT value FROM json_each(?))",
            (json.dumps(replaced_names), encode_ids(list(keys))),
        )
        missing_rows += [
            f"{key} of table {table}" for key in keys.values() if not has_row(writer, table, key)
        ]
    position = read_cluster_state(writer, "main").position
    for erasure in erasures:
        erase_history(writer, erasure, position)
    return missing_rows


def verify_snapshot(connection: sqlite3.Connection, tables: Sequence[str]) -> None:
    """Check the format version and every row of `tables`, so that damage cannot spread."""
    (version,) = connection.execute("PRAGMA snapshot.user_version").fetchone()
    if version != FORMAT_VERSION:
        raise ConfigurationError(f"snapshot has format version {version}, expected {FORMAT_VERSION}")
    for table in tables:
        has_large_rows = table in ("definitions", "federations")
        verify_table(connection, "snapshot", table, 1 if has_large_rows else ROWS_PER_STATEMENT)


def _list_imported_names(connection: sqlite3.Connection, schema: str, after_position: int) -> list[str]:
    rows = connection.execute(f"SELECT name, data FROM {schema}.federations").fetchall()
    lifecycles = {name: decode_row("federations", data, FederationRow).lifecycle for name, data in rows}
    return [name for name, each in lifecycles.items() if each and each.import_position > after_position]


def _export_rows(connection: sqlite3.Connection, conditions: dict[str, str]) -> None:
    for table, condition in conditions.items():
        connection.execute(f"CREATE TABLE snapshot.{table} AS SELECT * FROM main.{table} WHERE {condition}")
