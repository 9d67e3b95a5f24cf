"""Checks of what the rows' checksums do not cover: the file's header, its schema, indexes and key columns.

Each compares two stored copies of one fact, so an intact file passes whatever its federations have done.
All raise `InvalidRowError`.
"""

import itertools
import sqlite3
from contextlib import closing
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedkin.ledger.database.damage import InvalidRowError, decode_row, select_rows
from fedkin.ledger.database.tables import SCHEMA, FederationRow, encode_ids, select_ids
from fedkin.ledger.state import Upload

_IDS_PER_STATEMENT = 8192
_SCHEMA_QUERY = (
    "SELECT CAST(type || ' ' || name || ' ' || tbl_name || coalesce(sql, '') AS BLOB) FROM sqlite_master"
)


def verify_header(path: Path) -> None:
    """SQLite takes other values for a newer format. Closing a file drops its locks, so call this first."""
    with path.open("rb") as file:
        header = file.read(48)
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
        raise InvalidRowError(f"integrity_check reports: {result.decode(errors='replace')}")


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


def verify_upload_keys(connection: sqlite3.Connection) -> None:
    """Compare the key columns of a snapshot's uploads with their rows. The receiver indexes them again."""
    key = "upload_id || typeof(federation) || hex(federation) || typeof(client_id) || hex(client_id)"
    source = f"FROM snapshot.uploads WHERE rowid > ?1 AND rowid <= ?1 + {_IDS_PER_STATEMENT}"
    key_query = f"SELECT group_concat({key} || typeof(sequence) || hex(sequence)) {source}"
    for start in itertools.count(0, _IDS_PER_STATEMENT):
        if not (rows := select_rows(connection, f"SELECT data {source}", (start,))):
            return
        expected = ",".join(_format_key(decode_row("uploads", row, Upload)) for row in rows)
        if connection.execute(key_query, (start,)).fetchall() != [(expected,)]:
            raise InvalidRowError("a row of table uploads differs from its key columns")


def _format_key(upload: Upload) -> str:
    """SQL's `hex` encodes the text of a value."""
    federation, client_id, sequence = (
        str(value).encode().hex().upper() for value in (upload.federation, upload.client_id, upload.sequence)
    )
    return f"{upload.upload_id}text{federation}text{client_id}integer{sequence}"
