"""Upgrades a file of an earlier format version. Versions 2 to 7 only add trailing fields to rows."""

import sqlite3

from msgspec.structs import replace

from fedkin.ledger.database.checkpoints import read_federations
from fedkin.ledger.database.clients import ROWS_PER_TRANSACTION, copy_clients, write_clients
from fedkin.ledger.database.damage import decode_row, encode_row
from fedkin.ledger.database.tables import (
    FIRST_LEVEL_VERSION,
    STATE_SCHEMA,
    ClusterRow,
    FederationRow,
)
from fedkin.ledger.state import ClientRow
from fedkin.migrations.database.digests import normalize_client_row
from fedkin.protocol.transfer import MAX_COUNTER

RELEASED_SCHEMA = """
CREATE TABLE history_gap (data BLOB NOT NULL);
CREATE TABLE cluster (id INTEGER PRIMARY KEY CHECK (id = 0), data BLOB NOT NULL);
CREATE TABLE definitions (name TEXT PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE federations (name TEXT PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE clients (
    federation TEXT, client_index INTEGER, data BLOB NOT NULL, PRIMARY KEY (federation, client_index)
);
"""
"""The state of versions 1 to 7."""


def upgrade_tables(writer: sqlite3.Connection, version: int) -> None:
    """Convert a file whose format `version` is from 1 to 7, in one transaction."""
    with writer:
        writer.execute("BEGIN IMMEDIATE")
        if version < 3:
            _discard_inconsistent_imports(writer)
            _limit_versions(writer)
        _convert_state_tables(writer)
        writer.execute(f"PRAGMA user_version = {FIRST_LEVEL_VERSION}")


def _convert_state_tables(writer: sqlite3.Connection) -> None:
    """The clients were rows of `ClientRow`, and no table had padding. `read_state` detects a missing row."""
    tables = ("cluster", "definitions", "clients")
    for table in tables:
        writer.execute(f"ALTER TABLE {table} RENAME TO released_{table}")
    for statement in STATE_SCHEMA.split(";"):  # `executescript` would commit.
        writer.execute(statement)
    writer.execute("INSERT INTO cluster (id, data) SELECT id, data FROM released_cluster")
    writer.execute("INSERT INTO definitions (name, data) SELECT name, data FROM released_definitions")
    query = "SELECT data FROM released_clients WHERE federation = ? ORDER BY client_index"
    for federation in read_federations(writer):
        for (data,) in writer.execute(query, (federation.name,)):
            if (row := decode_row("clients", data, ClientRow)).index == len(federation.clients):
                federation.add_client(row.client_id).set_row(normalize_client_row(row))
        for start in range(0, len(federation.clients), ROWS_PER_TRANSACTION):
            copies = copy_clients(federation.clients_by_index[start : start + ROWS_PER_TRANSACTION])
            write_clients(writer, copies, {federation.federation_id})
    for table in tables:
        writer.execute(f"DROP TABLE released_{table}")


def _discard_inconsistent_imports(writer: sqlite3.Connection) -> None:
    """Release 0.2.0 checkpointed imported clients with duplicate ids, and then took its file for damaged.

    Such a federation has never served. It loses its clients and stays `importing`, so that it can be deleted.
    """
    for name, data in writer.execute("SELECT name, data FROM federations").fetchall():
        row = decode_row("federations", data, FederationRow)
        lifecycle = row.lifecycle
        if not (lifecycle and lifecycle.imported and lifecycle.phase in ("importing", "suspended")):
            continue
        (cluster_data,) = writer.execute("SELECT data FROM cluster").fetchone()
        cluster_row = decode_row("cluster", cluster_data, ClusterRow)
        rows = writer.execute("SELECT data FROM clients WHERE federation = ?", (name,)).fetchall()
        client_ids = {decode_row("clients", data, ClientRow).client_id for (data,) in rows}
        # More than one generation means that it has served, and that a missing row is damage.
        if lifecycle.generation > 1 or len(client_ids) == len(rows) == cluster_row.client_counts.get(name):
            continue
        lifecycle.phase, lifecycle.imported.is_complete = "importing", False
        cluster_row.client_counts[name] = 0
        writer.execute("DELETE FROM clients WHERE federation = ?", (name,))
        writer.execute("UPDATE federations SET data = ? WHERE name = ?", (encode_row(row), name))
        writer.execute("UPDATE cluster SET data = ?", (encode_row(cluster_row),))


def _limit_versions(writer: sqlite3.Connection) -> None:
    """Release 0.2.0 imported versions that fit no column. Any above `MAX_COUNTER` has the same effect."""
    for row_id, data in writer.execute("SELECT rowid, data FROM clients"):
        if (model := (client := decode_row("clients", data, ClientRow)).model) and model.version >= 2**63:
            client.model = replace(model, version=MAX_COUNTER + 1)
            writer.execute("UPDATE clients SET data = ? WHERE rowid = ?", (encode_row(client), row_id))
