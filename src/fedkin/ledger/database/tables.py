"""The stored format: the tables and the types of their rows."""

import sqlite3
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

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
SCHEMA = f"""
CREATE TABLE history_gap (data BLOB NOT NULL);
INSERT INTO history_gap VALUES (x'{encode_row(None).hex()}');
CREATE TABLE cluster (id INTEGER PRIMARY KEY CHECK (id = 0), data BLOB NOT NULL);
CREATE TABLE definitions (name TEXT PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE federations (name TEXT PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE clients (
    federation TEXT, client_index INTEGER, data BLOB NOT NULL, PRIMARY KEY (federation, client_index)
);
CREATE TABLE uploads (
    upload_id INTEGER PRIMARY KEY, federation TEXT NOT NULL, client_id TEXT NOT NULL,
    sequence INTEGER NOT NULL, data BLOB NOT NULL, expired_position INTEGER,
    UNIQUE (federation, client_id, sequence)
);
CREATE INDEX uploads_by_expiry ON uploads (federation, expired_position);
CREATE INDEX retained_uploads ON uploads (upload_id) WHERE expired_position IS NULL;
CREATE TABLE models (
    federation TEXT NOT NULL, client_id TEXT NOT NULL, version INTEGER NOT NULL,
    round_id INTEGER NOT NULL, data BLOB NOT NULL,
    UNIQUE (federation, client_id, version)
);
CREATE INDEX models_by_round ON models (federation, round_id);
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
    replaced_names: tuple[str, ...] = ()
    """The federations that lack rows, because the next checkpoint replaces them by imports."""


class FederationRow(NamedTuple):
    settings: FederationSettings
    settings_generation: int
    retention: Retention
    lifecycle: Lifecycle | None = None


def read_cluster_state(connection: sqlite3.Connection, schema: str) -> ClusterState:
    """Return a state at position 0 if there is no checkpoint."""
    row = connection.execute(f"SELECT data FROM {schema}.cluster").fetchone()
    return decode_row("cluster", row[0], ClusterRow).cluster if row else ClusterState([])


def select_ids(connection: sqlite3.Connection, source: str, *parameters: object) -> NDArray[np.int64]:
    """Return the column `upload_id` of `source`, which is the rest of a query after FROM."""
    query = f"SELECT json_group_array(upload_id) FROM (SELECT upload_id FROM {source})"
    ((text,),) = connection.execute(query, parameters).fetchall()
    return np.array(msgspec.json.decode(text), np.int64)


def encode_ids(upload_ids: Sequence[int]) -> str:
    """Return the argument of SQLite's `json_each`."""
    return msgspec.json.encode(upload_ids).decode()
