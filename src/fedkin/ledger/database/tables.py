"""The stored format: the tables and the types of their rows."""

import sqlite3
from typing import NamedTuple

from fedkin.ledger.database.damage import (
    decode_row,
    encode_row,
)
from fedkin.ledger.state import (
    ClusterState,
    Lifecycle,
    Retention,
)
from fedkin.protocol.messages import FederationSettings

FORMAT_VERSION = 8
"""See `fedkin.ledger.database.migrations`."""
MANIFEST_SCHEMA = f"""
CREATE TABLE history_manifest (data BLOB NOT NULL);
INSERT INTO history_manifest VALUES (x'{encode_row([]).hex()}');
CREATE TABLE history_pieces (name TEXT PRIMARY KEY, data BLOB NOT NULL) WITHOUT ROWID;
"""
SCHEMA = f"""{MANIFEST_SCHEMA}
CREATE TABLE history_gap (data BLOB NOT NULL);
INSERT INTO history_gap VALUES (x'{encode_row(None).hex()}');
CREATE TABLE cluster (id INTEGER PRIMARY KEY CHECK (id = 0), data BLOB NOT NULL);
CREATE TABLE definitions (name TEXT PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE federations (name TEXT PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE clients (
    federation TEXT, client_index INTEGER, data BLOB NOT NULL, PRIMARY KEY (federation, client_index)
);
"""
STATE_TABLES = ("cluster", "definitions", "federations", "clients")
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


def read_cluster_state(connection: sqlite3.Connection, schema: str) -> ClusterState:
    """Return a state at position 0 if there is no checkpoint."""
    row = connection.execute(f"SELECT data FROM {schema}.cluster").fetchone()
    return decode_row("cluster", row[0], ClusterRow).cluster if row else ClusterState([])
