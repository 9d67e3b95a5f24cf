"""Reads the stored state as a start would, in short transactions. See journal/bugs/damaged-state-rows.md."""

import sqlite3
from collections.abc import Iterator

from fedkin.ledger.audit_log import AuditRow
from fedkin.ledger.database import clients
from fedkin.ledger.database.damage import InvalidRowError, decode_row, select_rows, verify_row
from fedkin.ledger.database.history import read_gap, read_manifest
from fedkin.ledger.database.tables import ROWS_PER_STATEMENT, ClusterRow, FederationRow
from fedkin.ledger.state import Lifecycle, compute_federation_id

# The inner query uses the index, as `read_clients` does. The outer one compares the rows' own keys.
_CLIENT_QUERY = """
    SELECT data FROM clients WHERE rowid IN (
        SELECT rowid FROM clients
        WHERE generation = ?1 AND federation_id = ?2 AND client_index >= ?3 AND client_index < ?4
    ) AND +generation = ?1 AND +federation_id = ?2 AND +client_index >= ?3 AND +client_index < ?4
"""


def iterate_checks(connection: sqlite3.Connection) -> Iterator[int]:
    """Yield the bytes that each step has read. Raises `sqlite3.DatabaseError`."""
    read_manifest(connection)
    read_gap(connection)
    for name in _read_client_counts(connection):
        yield _check_definition(connection, name)
        start = 0
        while size_bytes := _check_clients(connection, name, start):
            start += ROWS_PER_STATEMENT
            yield size_bytes
    last_id = -1
    query = "SELECT entry_id, data FROM audit_log WHERE entry_id > ? ORDER BY entry_id LIMIT ?"
    while rows := connection.execute(query, (last_id, ROWS_PER_STATEMENT)).fetchall():
        for entry_id, data in rows:  # Beside a damaged key, the query can return the same rows forever.
            if not last_id < entry_id == decode_row("audit_log", data, AuditRow).entry_id:
                raise InvalidRowError(f"a key of table audit_log is damaged, after the entry_id {last_id}")
            last_id = entry_id
        yield sum(len(data) for _, data in rows)


def _read_client_counts(connection: sqlite3.Connection) -> dict[str, int]:
    rows = connection.execute("SELECT data FROM cluster").fetchall()
    return decode_row("cluster", rows[0][0], ClusterRow).client_counts if rows else {}


def _read_row(connection: sqlite3.Connection, table: str, name: str) -> object:
    """Return None if it is missing, which `verify_row` rejects."""
    rows = connection.execute(f"SELECT data FROM {table} WHERE name = ?", (name,)).fetchall()
    return rows[0][0] if rows else None


def _check_definition(connection: sqlite3.Connection, name: str) -> int:
    with connection:
        connection.execute("BEGIN")
        if name not in _read_client_counts(connection):
            return 0
        return len(verify_row("definitions", _read_row(connection, "definitions", name)))


def _check_clients(connection: sqlite3.Connection, name: str, start: int) -> int:
    """Return 0 after the last client."""
    with connection:
        connection.execute("BEGIN")
        if (client_count := _read_client_counts(connection).get(name)) is None:
            return 0
        row = decode_row("federations", _read_row(connection, "federations", name), FederationRow)
        federation_id = compute_federation_id(name, (row.lifecycle or Lifecycle()).import_position)
        stop = max(start, min(start + ROWS_PER_STATEMENT, client_count))
        parameters = clients.read_generation(connection), federation_id, start, stop
        rows = select_rows(connection, _CLIENT_QUERY, parameters)
    if len(rows) != stop - start:
        raise InvalidRowError(f"a row of table clients is missing between the indexes {start} and {stop}")
    return sum(len(verify_row("clients", each)) for each in rows)
