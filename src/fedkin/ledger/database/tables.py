"""The stored format: the tables and the types of their rows."""

import sqlite3
from typing import NamedTuple

from fedkin.ledger.database.damage import (
    decode_row,
    encode_row,
)
from fedkin.ledger.levels import FORMATS_BY_LEVEL, MAX_LEVEL, get_formats
from fedkin.ledger.state import (
    ClusterState,
    Lifecycle,
    Retention,
)
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.messages import FederationSettings

FORMAT_VERSION = FORMATS_BY_LEVEL[MAX_LEVEL].ledger_file
"""The newest. A file has that of its checkpoint's level. See `fedkin.migrations.database.tables`."""
FIRST_LEVEL_VERSION = FORMATS_BY_LEVEL[1].ledger_file
"""Only a checkpoint raises a file beyond it, since the cluster may still be at the previous level."""
PAGE_BYTES = 4096
MANIFEST_SCHEMA = f"""
CREATE TABLE history_manifest (data BLOB NOT NULL);
INSERT INTO history_manifest VALUES (x'{encode_row([]).hex()}');
CREATE TABLE history_pieces (name TEXT PRIMARY KEY, data BLOB NOT NULL) WITHOUT ROWID;
"""
# SQLite keeps less than a page of a row in its B-tree, where it leaves copies when it moves rows. After this
# column, `data` is in overflow pages, which never move, and which `secure_delete` fills with zeros.
_PADDING = f"padding BLOB DEFAULT (zeroblob({PAGE_BYTES}))"
STATE_SCHEMA = f"""
CREATE TABLE cluster (id INTEGER PRIMARY KEY CHECK (id = 0), {_PADDING}, data BLOB NOT NULL);
CREATE TABLE definitions (name TEXT PRIMARY KEY, {_PADDING}, data BLOB NOT NULL);
CREATE TABLE clients (
    generation INTEGER, federation_id INTEGER, client_index INTEGER, {_PADDING}, data BLOB NOT NULL,
    PRIMARY KEY (generation, federation_id, client_index)
);
CREATE TABLE client_generation (data BLOB NOT NULL);
INSERT INTO client_generation VALUES (x'{encode_row(0).hex()}');
"""
AUDIT_SCHEMA = "CREATE TABLE audit_log (entry_id INTEGER PRIMARY KEY, data BLOB NOT NULL);"
SCHEMA = f"""{MANIFEST_SCHEMA}{AUDIT_SCHEMA}{STATE_SCHEMA}
CREATE TABLE history_gap (data BLOB NOT NULL);
INSERT INTO history_gap VALUES (x'{encode_row(None).hex()}');
CREATE TABLE federations (name TEXT PRIMARY KEY, data BLOB NOT NULL);
"""
STATE_TABLES = ("cluster", "definitions", "federations", "clients", "audit_log")
# SQLite releases the GIL at each statement. Many rows in one statement avoid a handover for each row.
ROWS_PER_STATEMENT = 128


class ClusterRow(NamedTuple):
    cluster: ClusterState
    client_counts: dict[str, int]
    """By federation. It reveals a missing row."""
    change_sum: int | None = None
    """It reveals a row of another checkpoint. None in the checkpoint of an earlier release."""


class FederationRow(NamedTuple):
    settings: FederationSettings
    settings_generation: int
    retention: Retention
    lifecycle: Lifecycle | None = None


def write_format_version(connection: sqlite3.Connection, schema: str, level: int) -> None:
    """It belongs to the caller's transaction. Raises `ConfigurationError` for an unsupported `level`."""
    connection.execute(f"PRAGMA {schema}.user_version = {get_formats(level).ledger_file}")


def check_format_version(name: object, version: int) -> None:
    if not 0 < version <= FORMAT_VERSION:
        raise ConfigurationError(
            f"{name} has format version {version}, expected at most {FORMAT_VERSION}. If the cluster is "
            "finalized with a later release, install that release"
        )


def read_cluster_state(connection: sqlite3.Connection, schema: str) -> ClusterState:
    """Return a state at position 0 if there is no checkpoint."""
    row = connection.execute(f"SELECT data FROM {schema}.cluster").fetchone()
    return decode_row("cluster", row[0], ClusterRow).cluster if row else ClusterState([])
