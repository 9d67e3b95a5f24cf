"""The statements that remove rows: expiry, the erasure of a client and the deletion of a federation."""

import sqlite3
from typing import NamedTuple

from fedkin.ledger.database.tables import encode_ids
from fedkin.ledger.state import (
    Client,
    Retention,
)

# The column that holds the federation's name, by table.
_STATE_COLUMNS = {"definitions": "name", "federations": "name", "clients": "federation"}
_HISTORY_COLUMNS = {"uploads": "federation", "models": "federation"}
# Encoding the ids holds the GIL, and so blocks the event loop.
_PINNED_IDS_PER_STATEMENT = 8192
# A deleted federation can have 100 million rows, which one transaction would take minutes to delete.
_DELETED_ROWS_PER_CHECKPOINT = 8192


class Erasure(NamedTuple):
    federation: str
    client_id: str
    last_sequence: int
    base_version: int


def describe_erasure(federation: str, client: Client) -> Erasure:
    return Erasure(federation, client.client_id, client.erased_sequence, client.base_version)


def expire_history(writer: sqlite3.Connection, federation: str, retention: Retention, position: int) -> None:
    """Mark expired uploads, and delete old history.

    A receipt is deleted by the position at which its upload expired. No later model can list that
    upload, so every remaining lineage finds the receipts of its inputs.
    """
    pinned_ids = memoryview(retention.pinned_upload_ids).cast("q")
    after_id = 0
    for start in range(0, len(pinned_ids) + 1, _PINNED_IDS_PER_STATEMENT):
        group = pinned_ids[start : start + _PINNED_IDS_PER_STATEMENT].tolist()
        last_id = group[-1] if len(group) == _PINNED_IDS_PER_STATEMENT else retention.upload_horizon
        writer.execute(
            "UPDATE main.uploads SET expired_position = ? WHERE expired_position IS NULL "
            "AND upload_id > ? AND upload_id <= ? AND federation = ? "
            "AND upload_id NOT IN (SELECT value FROM json_each(?))",
            (position, after_id, last_id, federation, encode_ids(group)),
        )
        after_id = last_id
    for table, column in (("uploads", "expired_position"), ("models", "round_id")):
        writer.execute(
            f"DELETE FROM main.{table} WHERE {column} <= ? AND federation = ?",
            (retention.history_horizon, federation),
        )


def erase_history(writer: sqlite3.Connection, erasure: Erasure, position: int) -> None:
    """Delete the client's lineages. Its receipts expire as usual: other clients' lineages list them."""
    client_key = (erasure.federation, erasure.client_id)
    writer.execute(
        "UPDATE main.uploads SET expired_position = ? WHERE federation = ? AND client_id = ? "
        "AND sequence <= ? AND +expired_position IS NULL",
        (position, *client_key, erasure.last_sequence),
    )
    writer.execute(
        "DELETE FROM main.models WHERE federation = ? AND client_id = ? AND version < ?",
        (*client_key, erasure.base_version),
    )


def purge_federations(writer: sqlite3.Connection, deleted_names: set[str]) -> set[str]:
    """Delete their state and a part of their history. Return the names that have no rows left."""
    purged_names = set()
    remaining_count = _DELETED_ROWS_PER_CHECKPOINT
    for name in deleted_names:
        _delete_rows(writer, name, _STATE_COLUMNS)
        # NULL sorts first, so the retained uploads, whose rows keep their fragments, are deleted first.
        for table, column in (("uploads", "expired_position"), ("models", "round_id")):
            remaining_count -= writer.execute(
                f"DELETE FROM main.{table} WHERE rowid IN "
                f"(SELECT rowid FROM main.{table} WHERE federation = ? ORDER BY {column} LIMIT ?)",
                (name, remaining_count),
            ).rowcount
        if remaining_count:
            purged_names.add(name)
    return purged_names


def delete_federation(writer: sqlite3.Connection, name: str) -> None:
    """Delete all of its rows at once, because an import reuses its name."""
    _delete_rows(writer, name, _STATE_COLUMNS | _HISTORY_COLUMNS)


def rewrite_state_tables(writer: sqlite3.Connection) -> None:
    """`secure_delete` misses the copies that SQLite leaves when it moves a row to another page."""
    for table in ("cluster", "definitions", "clients"):
        writer.execute(f"CREATE TABLE rewritten AS SELECT * FROM {table}")
        writer.execute(f"DELETE FROM {table}")
        writer.execute(f"INSERT INTO {table} SELECT * FROM rewritten")
        writer.execute("DROP TABLE rewritten")


def _delete_rows(writer: sqlite3.Connection, name: str, columns: dict[str, str]) -> None:
    for table, column in columns.items():
        writer.execute(f"DELETE FROM main.{table} WHERE {column} = ?", (name,))
