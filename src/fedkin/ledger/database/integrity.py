"""Checks of what the rows' checksums do not cover: the file's header, its schema, indexes and key columns.

Each compares two stored copies of one fact, so an intact file passes whatever its federations have done.
The functions named `verify_*` and `list_verified_ids` raise `InvalidRowError`.
"""

import itertools
import os
import sqlite3
from contextlib import closing, suppress
from operator import attrgetter
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedkin.ledger.database.damage import InvalidPageError, InvalidRowError, decode_row, select_rows
from fedkin.ledger.database.tables import SCHEMA, FederationRow, encode_ids, select_ids
from fedkin.ledger.state import Model, Upload
from fedkin.protocol.errors import UnavailableError

KEY_COLUMNS = {
    "uploads": ("upload_id", "federation", "client_id", "sequence"),
    "models": ("federation", "client_id", "version", "round_id"),
}
"""By table. Each column repeats the row's field of the same name."""
RowKey = tuple[int | str, ...]

MAX_ROW_ID = 2**63 - 1
MAX_SCANNED_ROWS = 2**18
"""`verify_row_is_absent` reads at most this many rows of a table."""

UNIQUE_COLUMNS = {"uploads": "sequence", "models": "version"}
"""By table, the last column of its unique index, after `federation` and `client_id`."""
_ROW_TYPES: dict[str, type[Upload | Model]] = {"uploads": Upload, "models": Model}
_IDS_PER_STATEMENT = 8192
_SCHEMA_QUERY = (
    "SELECT CAST(type || ' ' || name || ' ' || tbl_name || coalesce(sql, '') AS BLOB) FROM sqlite_master"
)


def verify_header(path: Path) -> None:
    """SQLite takes other values for a newer format. Closing a file drops its locks, so call this first."""
    with path.open("rb") as file:
        try:
            header = os.pread(file.fileno(), 48, 0)
        except OSError as error:
            raise InvalidPageError(f"its header cannot be read: {error.strerror}") from error
    if len(header) == 48 and not ({*header[18:20]} <= {1, 2} and int.from_bytes(header[44:]) <= 4):
        raise InvalidRowError("its header has an unknown file format")


def verify_schema(connection: sqlite3.Connection) -> None:
    with closing(sqlite3.connect(":memory:")) as reference:
        reference.executescript(SCHEMA)
        if not set(reference.execute(_SCHEMA_QUERY)) <= set(connection.execute(_SCHEMA_QUERY)):
            raise InvalidRowError("its schema differs from that of its format version")


def verify_pages(connection: sqlite3.Connection) -> None:
    """Read the whole file, and compare each index with its table."""
    ((result,),) = connection.execute("SELECT CAST(integrity_check AS BLOB) FROM pragma_integrity_check(1)")
    if result != b"ok":
        raise InvalidPageError(f"integrity_check reports: {result.decode(errors='replace')}")


def list_verified_ids(connection: sqlite3.Connection) -> NDArray[np.int64]:
    """Return the sorted ids of the retained uploads, which the index and the table must agree on.

    The state says where to look in the table. The caller begins a transaction.
    """
    rows = connection.execute("SELECT data FROM main.federations").fetchall()
    retentions = [decode_row("federations", data, FederationRow).retention for (data,) in rows]
    horizon = min((each.upload_horizon for each in retentions), default=2**63 - 1)
    indexed_ids = select_ids(
        connection, "main.uploads INDEXED BY retained_uploads WHERE expired_position IS NULL"
    )
    old_ids = np.union1d(
        indexed_ids, np.frombuffer(b"".join(each.pinned_upload_ids for each in retentions), np.int64)
    )
    old_ids = old_ids[old_ids <= horizon]
    source = "main.uploads NOT INDEXED WHERE expired_position IS NULL AND upload_id"
    stored_ids = [
        select_ids(connection, f"{source} IN (SELECT value FROM json_each(?))", encode_ids(group.tolist()))
        for group in np.split(old_ids, range(_IDS_PER_STATEMENT, len(old_ids), _IDS_PER_STATEMENT))
    ]
    stored_ids.append(select_ids(connection, f"{source} > ?", horizon))
    indexed_ids.sort()
    if not np.array_equal(indexed_ids, np.sort(np.concatenate(stored_ids))):
        raise InvalidRowError("the index retained_uploads differs from the table uploads")
    return indexed_ids


def find_damaged_rows(connection: sqlite3.Connection, table: str) -> dict[int, RowKey]:
    """Return the rows of a snapshot's table that differ from their checksums or key columns, by row id.

    The key comes from the row's data if that is intact, and otherwise from its columns.
    """
    columns, damaged_rows = KEY_COLUMNS[table], {}
    get_key = attrgetter(*columns)
    source = f"FROM snapshot.{table} WHERE rowid > ?1 AND rowid <= ?1 + {_IDS_PER_STATEMENT}"
    key_query = f"SELECT group_concat({' || '.join(f'typeof({each}) || hex({each})' for each in columns)})"
    for start in itertools.count(0, _IDS_PER_STATEMENT):
        if not (rows := select_rows(connection, f"SELECT data {source}", (start,))):
            break
        ((key_texts,),) = connection.execute(f"{key_query} {source}", (start,))
        for row_id, row, key_text in zip(itertools.count(start + 1), rows, key_texts.split(",")):
            key = None
            with suppress(InvalidRowError):
                key = get_key(decode_row(table, row, _ROW_TYPES[table]))
            if key is None or _format_key(key) != key_text:
                query = f"SELECT {', '.join(columns)} FROM snapshot.{table} WHERE rowid = ?"
                damaged_rows[row_id] = key or connection.execute(query, (row_id,)).fetchone()
    return damaged_rows


def has_row(connection: sqlite3.Connection, table: str, key: RowKey) -> bool:
    return bool(connection.execute(_create_key_query(table), key).fetchall())


def verify_row_is_indexed(connection: sqlite3.Connection, row: Upload | Model) -> None:
    """`row` must be found through the unique index of its table exactly if it is by its id or its round."""
    is_upload = isinstance(row, Upload)
    table, other_index = ("uploads", "NOT INDEXED") if is_upload else ("models", "INDEXED BY models_by_round")
    query = (
        f"SELECT EXISTS ({_create_key_query(table, other_index)}) "
        f"!= EXISTS ({_create_key_query(table, f'INDEXED BY sqlite_autoindex_{table}_1')})"
    )
    if connection.execute(query, attrgetter(*KEY_COLUMNS[table])(row)).fetchall() != [(0,)]:
        raise InvalidRowError(f"table {table} and its unique index differ in a row")


def verify_row_is_absent(connection: sqlite3.Connection, table: str, key: tuple[str, str, int]) -> int:
    """Check that no damage of the table's unique index hides `key`. The caller begins a transaction.

    A search that a damaged key has misled ends beside that key, so both neighbors are compared with the
    table. A damaged page hides consecutive entries, so the rows before the successor's are read too.
    Return the row id of the client's next row, or `MAX_ROW_ID`.
    """
    column, index = UNIQUE_COLUMNS[table], f"main.{table} INDEXED BY sqlite_autoindex_{table}_1"
    columns, client_condition = f"federation, client_id, {column}", "federation = ?1 AND client_id = ?2"
    for operator, order in (("<", "DESC"), (">=", "ASC")):
        condition = f"({columns}) {operator} (?1, ?2, ?3)"
        neighbors = connection.execute(
            f"SELECT EXISTS (SELECT 1 FROM main.{table} NOT INDEXED "
            f"WHERE rowid = id AND ({columns}) = (a, b, c) AND {condition}) FROM ("
            f"SELECT rowid AS id, federation AS a, client_id AS b, {column} AS c FROM {index} "
            f"WHERE {condition} ORDER BY 2 {order}, 3 {order}, 4 {order} LIMIT 1)",
            key,
        )
        if neighbors.fetchall() == [(0,)]:
            raise InvalidRowError(f"table {table} and its unique index differ in a row")
    query = (
        f"SELECT rowid, {column} FROM {index} WHERE {client_condition} AND {column} >= ?3 ORDER BY 2 LIMIT 1"
    )
    successors = connection.execute(query, key).fetchall()
    last_row_id, next_key = successors[0] if successors else (None, 2**63 - 1)
    if next_key == key[2]:  # That proves no damage: a history page may have added the row since the lookup.
        raise UnavailableError(f"only one of two searches in table {table} has found the row {key}")
    if connection.execute(
        f"WITH bound (id) AS (SELECT coalesce(?4, (SELECT max(rowid) FROM main.{table}))) "
        f"SELECT 1 FROM bound CROSS JOIN main.{table} AS scanned NOT INDEXED "
        f"WHERE scanned.rowid BETWEEN id - {MAX_SCANNED_ROWS:d} AND id "
        f"AND {client_condition} AND {column} >= ?3 AND {column} < ?5 LIMIT 1",
        (*key, last_row_id, next_key),
    ).fetchall():
        raise InvalidRowError(f"the unique index of table {table} lacks a row")
    return int(last_row_id or MAX_ROW_ID)


def _create_key_query(table: str, index_clause: str = "") -> str:
    conditions = (f"{column} = ?{number}" for number, column in enumerate(KEY_COLUMNS[table], 1))
    return f"SELECT 1 FROM main.{table} {index_clause} WHERE {' AND '.join(conditions)}"


def _format_key(key: RowKey) -> str:
    """SQL's `hex` encodes the text of a value."""
    return "".join(
        ("text" if isinstance(value, str) else "integer") + str(value).encode().hex().upper() for value in key
    )
