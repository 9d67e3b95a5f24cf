"""Separates the state of an earlier release's file from its history, without reading the history."""

import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec

from fedkin.ledger.database.damage import decode_row, encode_row
from fedkin.ledger.database.history import write_manifest_edit
from fedkin.ledger.database.tables import AUDIT_SCHEMA, MANIFEST_SCHEMA
from fedkin.ledger.history.rows import MAX_KEY
from fedkin.ledger.history.store import Manifest, ManifestEdit
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import create_directory, sync_directory, sync_path

LEGACY_FILE_NAME = "legacy.sqlite"
_STATE_TABLES = ("history_gap", "cluster", "definitions", "federations", "clients")
_LAST_VERSION_WITH_LOST_ROWS = 6
_CLIENT_UPLOAD_INDEX = 5


def has_legacy_history(connection: sqlite3.Connection) -> bool:
    query = "SELECT count(*) FROM sqlite_master WHERE type = 'table' AND name IN ('uploads', 'models')"
    return connection.execute(query).fetchall() == [(2,)]


def split_database(connection: sqlite3.Connection, path: Path, history_directory: Path) -> None:
    """Close `connection`, and replace its file `path` by one that has only the state, in the same format.

    The replacement is the last step, so a crash before it only repeats the others.
    """
    ((version,),) = connection.execute("PRAGMA user_version")
    if version <= _LAST_VERSION_WITH_LOST_ROWS:
        _restore_latest_uploads(connection)
    ((is_busy, _, _),) = connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    if is_busy:
        raise ConfigurationError(f"cannot upgrade {path} while another process reads it")
    connection.close()
    (new_path := path.with_name(f"{path.name}-new")).unlink(missing_ok=True)
    with closing(sqlite3.connect(new_path.absolute().as_uri(), isolation_level=None, uri=True)) as writer:
        writer.executescript(f"PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; {MANIFEST_SCHEMA}")
        writer.execute(AUDIT_SCHEMA)
        writer.execute(f"PRAGMA user_version = {version}")
        writer.execute("ATTACH ? AS legacy", (get_read_only_uri(path),))
        for table in _STATE_TABLES:
            query = "SELECT sql FROM legacy.sqlite_master WHERE name = ?"
            for (statement,) in writer.execute(query, (table,)).fetchall():
                writer.execute(statement)
                writer.execute(f"INSERT INTO main.{table} SELECT * FROM legacy.{table}")
        write_manifest_edit(writer, ManifestEdit(Manifest(unconverted_rows=(MAX_KEY, MAX_KEY))))
    sync_path(new_path)
    create_directory(history_directory)
    (legacy_path := history_directory / LEGACY_FILE_NAME).unlink(missing_ok=True)
    legacy_path.hardlink_to(path)
    sync_directory(history_directory)
    for suffix in ("-wal", "-shm"):
        path.with_name(path.name + suffix).unlink(missing_ok=True)
    sync_directory(path.parent)
    new_path.replace(path)
    sync_directory(path.parent)


def get_read_only_uri(path: Path) -> str:
    return f"{path.absolute().as_uri()}?mode=ro&immutable=1"


def _restore_latest_uploads(connection: sqlite3.Connection) -> None:
    """A damaged index could keep their rows out of a snapshot of release 0.3.0 or earlier."""
    with connection:
        connection.execute("BEGIN IMMEDIATE")
        for (data,) in connection.execute("SELECT data FROM clients"):
            fields = decode_row("clients", data, list[msgspec.Raw])
            if upload := msgspec.msgpack.decode(fields[_CLIENT_UPLOAD_INDEX], type=Upload | None):
                key = upload.upload_id, upload.federation, upload.client_id, upload.sequence
                connection.execute(
                    "INSERT OR IGNORE INTO uploads VALUES (?, ?, ?, ?, ?, NULL)", (*key, encode_row(upload))
                )
