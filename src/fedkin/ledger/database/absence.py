"""Proves that a table lacks a row without trusting its index, for a node that has no peer to ask."""

import sqlite3
import threading
from collections import deque

from fedkin.ledger.database import integrity
from fedkin.ledger.database.damage import InvalidRowError
from fedkin.protocol.errors import UnavailableError

_MAX_RESULT_COUNT = 1024


class AbsenceCheck:
    """A scan of a large table outlasts its request, so its result is kept for the retry."""

    def __init__(self) -> None:
        self._absent_keys: deque[tuple[str, tuple[str, str, int]]] = deque(maxlen=_MAX_RESULT_COUNT)
        self._lock = threading.Lock()
        self._generation = 0

    def discard_results(self) -> None:
        """Call it if rows with old keys may have been added. It also ends a running scan."""
        self._generation += 1
        self._absent_keys = deque(maxlen=_MAX_RESULT_COUNT)

    def verify_row_is_absent(
        self, connection: sqlite3.Connection, table: str, key: tuple[str, str, int], last_row_id: int
    ) -> None:
        """Raises `InvalidRowError` if `table` has the row, and `UnavailableError` during another scan.

        The row cannot be after `last_row_id`. Only scans of several steps exclude each other, and none waits
        for another, so they occupy one thread.
        """
        absent_keys, generation = self._absent_keys, self._generation
        if (table, key) in absent_keys.copy():
            return
        query = f"SELECT 1 FROM main.{table} NOT INDEXED WHERE rowid <= ? ORDER BY rowid LIMIT 1 OFFSET ?"
        if not connection.execute(query, (last_row_id, integrity.MAX_SCANNED_ROWS)).fetchall():
            self._scan_table(connection, table, key, last_row_id, generation)
            return
        if not self._lock.acquire(blocking=False):
            raise UnavailableError("this node is still scanning ledger.sqlite for a missing row")
        try:
            if (table, key) not in absent_keys:
                self._scan_table(connection, table, key, last_row_id, generation)
                absent_keys.append((table, key))
        finally:
            self._lock.release()

    def _scan_table(
        self,
        connection: sqlite3.Connection,
        table: str,
        key: tuple[str, str, int],
        last_row_id: int,
        generation: int,
    ) -> None:
        """Each step is a transaction of its own, since a long one would make the write-ahead log grow."""
        query = (
            "SELECT max(id), max(is_match) FROM (SELECT rowid AS id, "
            f"({integrity.UNIQUE_COLUMNS[table]}, client_id, federation) = (?3, ?2, ?1) AS is_match "
            f"FROM main.{table} NOT INDEXED WHERE rowid > ?4 AND rowid <= ?5 ORDER BY rowid LIMIT ?6)"
        )
        row_id: int | None = 0
        while row_id is not None and row_id < last_row_id:
            if generation != self._generation:
                raise UnavailableError(f"the scan of table {table} for a missing row was interrupted")
            ((row_id, has_row),) = connection.execute(
                query, (*key, row_id, last_row_id, integrity.MAX_SCANNED_ROWS)
            )
            if has_row:
                raise InvalidRowError(f"the unique index of table {table} lacks a row")
