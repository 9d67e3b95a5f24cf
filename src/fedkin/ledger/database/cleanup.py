"""Marks expired uploads and deletes old history, in transactions that need little free space.

With `secure_delete`, the write-ahead log takes every page that a transaction changes or frees. Rows that are
still waiting do no harm: the state, not a row, says whether an upload is retained.
"""

import sqlite3
import time
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager
from typing import NamedTuple

from fedkin.ledger.database import deletion
from fedkin.ledger.database.damage import is_disk_full
from fedkin.ledger.state import Retention

_ROWS_PER_TRANSACTION = 256
# A run changes this many rows, and more while it has time. The next checkpoint waits for it.
_MIN_ROWS_PER_RUN = 1024
_RUN_TIMEOUT_S = 0.25
# A deleted federation can have 100 million rows.
_DELETED_ROWS_PER_CHECKPOINT = 8192


class _Expiry(NamedTuple):
    retention: Retention
    position: int
    """A log position at which `retention` holds."""
    marked_upload_id: int


class HistoryCleanup:
    """The caller holds the database's write lock. After a restart, the next expiry finds what is left."""

    def __init__(self, open_transaction: Callable[[], AbstractContextManager[sqlite3.Connection]]) -> None:
        self.purged_names: set[str] = set()
        """The deleted federations that have no rows left."""
        self._open_transaction = open_transaction
        self._expiries: dict[str, _Expiry] = {}
        self._row_limit = _ROWS_PER_TRANSACTION

    def add_retentions(self, retentions: dict[str, Retention], position: int) -> None:
        """They must be synced, because a marked upload loses its fragments."""
        for name, retention in retentions.items():
            previous = self._expiries.get(name)
            is_marking = previous and previous.marked_upload_id < previous.retention.upload_horizon
            self._expiries[name] = _Expiry(
                retention, position, previous.marked_upload_id if previous and is_marking else 0
            )

    def run(self, deleted_names: Iterable[str]) -> None:
        """Do a bounded part of the work. After an error for a full disk, transactions are smaller."""
        try:
            self._purge_federations(set(deleted_names) - self.purged_names)
            self._expire_history()
        except sqlite3.Error as error:
            if is_disk_full(error):
                self._row_limit = max(1, self._row_limit // 4)
            raise
        self._row_limit = min(2 * self._row_limit, _ROWS_PER_TRANSACTION)

    def delete_history(self, names: Iterable[str]) -> None:
        """Delete all history of the predecessors of imports, before the checkpoint that reuses their names.

        Their deletion is in the log, so a restart before that checkpoint deletes them again.
        """
        for name in names:
            with self._open_transaction() as writer:
                deletion.mark_federation_as_replaced(writer, name)
            row_count = _ROWS_PER_TRANSACTION
            while row_count == _ROWS_PER_TRANSACTION:
                with self._open_transaction() as writer:
                    row_count = deletion.delete_federation_history(writer, name, _ROWS_PER_TRANSACTION)

    def _purge_federations(self, names: set[str]) -> None:
        remaining_count = _DELETED_ROWS_PER_CHECKPOINT
        for name in names:
            while remaining_count and name not in self.purged_names:
                limit = min(remaining_count, self._row_limit)
                with self._open_transaction() as writer:
                    row_count = deletion.delete_federation_history(writer, name, limit)
                remaining_count -= row_count
                if row_count < limit:
                    self.purged_names.add(name)

    def _expire_history(self) -> None:
        """The federations take turns."""
        deadline, total_count = time.monotonic() + _RUN_TIMEOUT_S, 0
        while self._expiries and (total_count < _MIN_ROWS_PER_RUN or time.monotonic() < deadline):
            name, (retention, position, marked_id) = next(iter(self._expiries.items()))
            is_marking = marked_id < retention.upload_horizon
            with self._open_transaction() as writer:
                if is_marking:
                    row_count, marked_id = deletion.mark_expired_uploads(
                        writer, name, retention, position, marked_id, self._row_limit
                    )
                else:
                    row_count = deletion.delete_old_history(writer, name, retention, self._row_limit)
            total_count += row_count
            del self._expiries[name]
            if is_marking or row_count:
                self._expiries[name] = _Expiry(retention, position, marked_id)
