"""Checks of what the rows' checksums do not cover: the file's header, its schema and its indexes.

The functions raise `InvalidRowError`.
"""

import os
import sqlite3
from contextlib import closing
from pathlib import Path

from fedkin.ledger.database.damage import InvalidPageError, InvalidRowError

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


def verify_schema(connection: sqlite3.Connection, schema: str) -> None:
    with closing(sqlite3.connect(":memory:")) as reference:
        reference.executescript(schema)
        if not set(reference.execute(_SCHEMA_QUERY)) <= set(connection.execute(_SCHEMA_QUERY)):
            raise InvalidRowError("its schema differs from that of its format version")


def verify_pages(connection: sqlite3.Connection, *, should_compare_indexes: bool = True) -> None:
    """Read the whole file, and by default compare each index with its table."""
    name = "integrity_check" if should_compare_indexes else "quick_check"
    # From SQLite 3.46 on, an argument of this function names a table, even if it is a number.
    ((result,),) = connection.execute(f"SELECT CAST({name} AS BLOB) FROM pragma_{name} LIMIT 1")
    if result != b"ok":
        raise InvalidPageError(f"{name} reports: {result.decode(errors='replace')}")
