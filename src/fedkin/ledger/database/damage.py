"""Detects a damaged `ledger.sqlite`, and quarantines it so that the node copies the state from its peers.

SQLite has no checksums. One flipped bit in a row would otherwise give wrong answers, delete a retained
fragment, or make this replica diverge from the others. See journal/library-review.md.
"""

import itertools
import os
import sqlite3
import zlib
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.files import create_directory, sync_directory

QUARANTINE_DIRECTORY_NAME = "damaged"
_CHECKSUM_BYTES = 4
_READ_BYTES = 2**20
_DAMAGE_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
_READ_ERROR_CODES = (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS)

RowT = TypeVar("RowT")


class InvalidRowError(sqlite3.DatabaseError):
    """A row is missing or differs from its checksum."""


class InvalidPageError(InvalidRowError):
    """A page is unreadable, or fails SQLite's integrity check."""


class DamagedDatabaseError(UnavailableError):
    """This node's database cannot be trusted. Other nodes can answer."""


class SuspectedDamageError(DamagedDatabaseError):
    """SQLite reports a damaged page. It does so after a failed read too, so the file may be intact."""


class RewritePendingError(DamagedDatabaseError):
    """The next checkpoint rewrites the file from memory."""


def encode_row(value: object) -> bytes:
    data = msgspec.msgpack.encode(value)
    return zlib.crc32(data).to_bytes(_CHECKSUM_BYTES) + data


def verify_row(table: str, row: object) -> memoryview:
    """Return the row without its checksum. Raises `InvalidRowError`."""
    if isinstance(row, bytes):
        data = memoryview(row)[_CHECKSUM_BYTES:]
        if data and row[:_CHECKSUM_BYTES] == zlib.crc32(data).to_bytes(_CHECKSUM_BYTES):
            return data
    raise InvalidRowError(f"a row of table {table} differs from its checksum")


def select_rows(connection: sqlite3.Connection, query: str, parameters: Sequence[object]) -> list[bytes]:
    """Return the column `data` of `query`, with an empty row for a value that is no blob.

    SQLite releases the GIL for each result, which is slow beside a busy event loop, so rows are joined.
    """
    joined = f"SELECT group_concat(CASE typeof(data) WHEN 'blob' THEN hex(data) ELSE '' END) FROM ({query})"
    (text,) = connection.execute(joined, parameters).fetchone()
    return [] if text is None else list(map(bytes.fromhex, text.split(",")))


def verify_table(connection: sqlite3.Connection, schema: str, table: str, rows_per_group: int) -> None:
    """Check every row of a table without gaps in its row ids. Raises `InvalidRowError`."""
    query = f"SELECT data FROM {schema}.{table} WHERE rowid > ? AND rowid <= ?"
    (row_count,) = connection.execute(f"SELECT count(*) FROM {schema}.{table}").fetchone()
    verified_count = 0
    for start in range(0, row_count, rows_per_group):
        for row in select_rows(connection, query, (start, start + rows_per_group)):
            verify_row(table, row)
            verified_count += 1
    if verified_count != row_count:
        raise InvalidRowError(f"table {table} has {row_count} rows, but {verified_count} consecutive row ids")


def decode_row(table: str, row: object, row_type: type[RowT]) -> RowT:
    return msgspec.msgpack.decode(verify_row(table, row), type=row_type)


def is_damage(error: sqlite3.DatabaseError | UnicodeDecodeError) -> bool:
    """Other errors, such as a full disk or an SQLite that is too old, can occur on all nodes at once."""
    if isinstance(error, UnicodeDecodeError):  # SQLite's message quotes the text of a damaged schema.
        return True
    if str(error).startswith("Could not decode to UTF-8"):  # A blob has become text. It has no error code.
        return True
    code = getattr(error, "sqlite_errorcode", 0)
    return isinstance(error, InvalidRowError) or code & 0xFF in _DAMAGE_CODES or code in _READ_ERROR_CODES


def is_disk_full(error: sqlite3.Error) -> bool:
    return getattr(error, "sqlite_errorcode", 0) in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE)


def get_history_directory(path: Path) -> Path:
    return path.with_name(f"{path.stem}-history")


def get_marker_path(path: Path) -> Path:
    """Return the file that marks, for the next start-up, damage that was found while the node ran."""
    return path.with_name(f"{path.name}-damaged")


def get_suspicion_path(path: Path) -> Path:
    """Return the file that marks a `SuspectedDamageError` for the next start-up."""
    return path.with_name(f"{path.name}-suspected")


def verify_readable(path: Path) -> None:
    """Read the closed database and its write-ahead log whole. Raises `SuspectedDamageError`."""
    for source in filter(Path.exists, (path, path.with_name(f"{path.name}-wal"))):
        try:
            with source.open("rb") as file:
                for offset in range(0, source.stat().st_size, _READ_BYTES):
                    os.pread(file.fileno(), _READ_BYTES, offset)
        except OSError as error:
            raise SuspectedDamageError(
                f"cannot read {source} ({error.strerror}). It is kept, because the other nodes have no "
                "quorum with the whole history: start this node again when it is readable, or when they have"
            ) from error


def quarantine_database(path: Path) -> Path:
    """Move the closed database and its history to a directory, which is returned.

    The marker covers a crash midway.
    An earlier one may be the last intact ledger, so each later one gets a numbered subdirectory.
    """
    root, marker_path = path.with_name(QUARANTINE_DIRECTORY_NAME), get_marker_path(path)
    # The main file moves last, so that the repetition after a crash chooses the same directory.
    journals = [path.with_name(path.name + suffix) for suffix in ("-shm", "-wal")]
    sources = list(filter(Path.exists, [get_history_directory(path), *journals, path]))
    candidates = itertools.chain([root], (root / str(number) for number in itertools.count(2)))
    directory = next(
        each for each in candidates if not any((each / source.name).exists() for source in (path, *sources))
    )
    create_directory(directory)
    marker_path.touch()
    sync_directory(path.parent)
    for source in sources:
        source.replace(directory / source.name)
    sync_directory(directory)
    sync_directory(path.parent)
    get_suspicion_path(path).unlink(missing_ok=True)
    marker_path.unlink()
    sync_directory(path.parent)
    return directory
