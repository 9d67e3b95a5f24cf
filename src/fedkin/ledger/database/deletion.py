"""The statements that remove the state of a deleted federation or an erased client."""

import sqlite3

# The column that holds the federation's name, by table.
_STATE_COLUMNS = {"definitions": "name", "federations": "name", "clients": "federation"}


def delete_federation_state(writer: sqlite3.Connection, name: str) -> None:
    for table, column in _STATE_COLUMNS.items():
        writer.execute(f"DELETE FROM main.{table} WHERE {column} = ?", (name,))


def rewrite_state_tables(writer: sqlite3.Connection) -> None:
    """`secure_delete` misses the copies that SQLite leaves when it moves a row to another page."""
    for table in ("cluster", "definitions", "clients"):
        writer.execute(f"CREATE TABLE rewritten AS SELECT * FROM {table}")
        writer.execute(f"DELETE FROM {table}")
        writer.execute(f"INSERT INTO {table} SELECT * FROM rewritten")
        writer.execute("DROP TABLE rewritten")
