"""The statements that remove rows: expiry, the erasure of a client and the deletion of a federation."""

import sqlite3
from itertools import filterfalse, islice
from typing import NamedTuple

from fedkin.ledger.database.damage import decode_row, encode_row
from fedkin.ledger.database.tables import ClusterRow, encode_ids, select_ids
from fedkin.ledger.state import (
    Client,
    Retention,
)

# The column that holds the federation's name, by table.
_STATE_COLUMNS = {"definitions": "name", "federations": "name", "clients": "federation"}
_HISTORY_COLUMNS = {"uploads": "federation", "models": "federation"}
# A scan for expired uploads passes the pinned ones. Decoding their ids holds the GIL.
_PINNED_IDS_PER_STATEMENT = 8192


class Erasure(NamedTuple):
    federation: str
    client_id: str
    last_sequence: int
    base_version: int


def describe_erasure(federation: str, client: Client) -> Erasure:
    return Erasure(federation, client.client_id, client.erased_sequence, client.first_unerased_version)


def mark_expired_uploads(
    writer: sqlite3.Connection,
    federation: str,
    retention: Retention,
    position: int,
    after_id: int,
    limit: int,
) -> tuple[int, int]:
    """Mark up to `limit` uploads after `after_id`. Return their number, and the last id that is done."""
    condition = "expired_position IS NULL AND upload_id > ? AND upload_id <= ? AND federation = ?"
    parameters = after_id, retention.upload_horizon, federation
    source = f"main.uploads WHERE {condition} ORDER BY upload_id LIMIT ?"
    upload_ids = select_ids(writer, source, *parameters, _PINNED_IDS_PER_STATEMENT).tolist()
    expired_ids = list(islice(filterfalse(retention.is_retained, upload_ids), limit))
    if expired_ids:
        writer.execute(
            f"UPDATE main.uploads NOT INDEXED SET expired_position = ? WHERE {condition} "
            "AND upload_id IN (SELECT value FROM json_each(?))",
            (position, *parameters, encode_ids(expired_ids)),
        )
    if len(expired_ids) == limit:
        return limit, max(after_id + 1, expired_ids[-1])
    is_complete = len(upload_ids) < _PINNED_IDS_PER_STATEMENT
    return len(expired_ids), retention.upload_horizon if is_complete else max(after_id + 1, upload_ids[-1])


def delete_old_history(writer: sqlite3.Connection, federation: str, retention: Retention, limit: int) -> int:
    """Delete up to `limit` rows, oldest first, and return their number.

    A receipt is deleted by the position at which its upload was marked, and after the lineages. No later
    model can list that upload, so every remaining lineage finds the receipts of its inputs.
    """
    row_count = 0
    for table, column, horizon in (
        ("models", "round_id", retention.history_horizon),
        ("uploads", "expired_position", retention.receipt_horizon),
    ):
        row_count += _delete_first_rows(
            writer, table, federation, column, limit - row_count, f"{column} <= {horizon:d}"
        )
    return row_count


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


def delete_federation_state(writer: sqlite3.Connection, name: str) -> None:
    _delete_rows(writer, name, _STATE_COLUMNS)


def mark_federation_as_replaced(writer: sqlite3.Connection, name: str) -> None:
    """Call it before deleting the history of a federation that the stored state may still have."""
    for (data,) in writer.execute("SELECT data FROM main.cluster").fetchall():
        row = decode_row("cluster", data, ClusterRow)
        if name not in row.replaced_names:
            row = row._replace(replaced_names=(*row.replaced_names, name))
            writer.execute("UPDATE main.cluster SET data = ?", (encode_row(row),))


def delete_federation_history(writer: sqlite3.Connection, name: str, limit: int) -> int:
    """Delete up to `limit` rows of a deleted federation, and return their number."""
    row_count = 0
    # NULL sorts first, so the retained uploads, whose rows keep their fragments, are deleted first.
    for table, column in (("uploads", "expired_position"), ("models", "round_id")):
        row_count += _delete_first_rows(writer, table, name, column, limit - row_count)
    return row_count


def delete_federation(writer: sqlite3.Connection, name: str) -> None:
    """Delete all of its rows at once, because an import reuses its name."""
    _delete_rows(writer, name, _STATE_COLUMNS | _HISTORY_COLUMNS)


def delete_later_history(writer: sqlite3.Connection, after_upload_id: int, after_position: int) -> None:
    writer.execute("DELETE FROM main.uploads WHERE upload_id > ?", (after_upload_id,))
    writer.execute(
        "DELETE FROM main.models WHERE federation IN (SELECT name FROM main.federations) AND round_id > ?",
        (after_position,),
    )


def rewrite_state_tables(writer: sqlite3.Connection) -> None:
    """`secure_delete` misses the copies that SQLite leaves when it moves a row to another page."""
    for table in ("cluster", "definitions", "clients"):
        writer.execute(f"CREATE TABLE rewritten AS SELECT * FROM {table}")
        writer.execute(f"DELETE FROM {table}")
        writer.execute(f"INSERT INTO {table} SELECT * FROM rewritten")
        writer.execute("DROP TABLE rewritten")


def _delete_first_rows(
    writer: sqlite3.Connection, table: str, federation: str, column: str, limit: int, condition: str = "TRUE"
) -> int:
    """The condition is repeated on the rows, so that a damaged index cannot select others."""
    condition = f"federation = ?1 AND {condition}"
    return writer.execute(
        f"DELETE FROM main.{table} NOT INDEXED WHERE {condition} AND rowid IN "
        f"(SELECT rowid FROM main.{table} WHERE {condition} ORDER BY {column} LIMIT ?2)",
        (federation, limit),
    ).rowcount


def _delete_rows(writer: sqlite3.Connection, name: str, columns: dict[str, str]) -> None:
    for table, column in columns.items():
        writer.execute(f"DELETE FROM main.{table} WHERE {column} = ?", (name,))
