"""Converts an earlier release's history to pieces, newest first. Each step commits its own progress."""

import shutil
from pathlib import Path

from fedkin.ledger.history.rows import (
    MODELS,
    UPLOADS,
    Table,
    concatenate_batches,
    group_by_federation,
    sort_batch,
)
from fedkin.ledger.history.sources import Source
from fedkin.ledger.history.store import Change, View
from fedkin.migrations.database.history_reader import ROWS_PER_QUERY, LegacyFile, LegacySource

QUERIES_PER_STEP = 32
MIN_FREE_BYTES = 64 * 2**20
"""The conversion may use `disk_reserve_bytes`, since its end frees more, but leaves this for checkpoints."""


class LegacyHistory:
    """An `EarlierHistory`. Its progress is the last row id of each table that is not converted yet."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._file = LegacyFile(path)

    def list_sources(self, view: View, federation_id: int, table: Table) -> list[Source]:
        assert view.manifest.unconverted_rows
        last_key = self._file.position if table is MODELS else view.manifest.unconverted_rows[0]
        if not last_key or self._file.find_federation_id(view, view.policies[federation_id].name) is None:
            return []
        return [LegacySource(self._file, view, federation_id, table, last_key)]

    def can_use_reserve(self) -> bool:
        return shutil.disk_usage(self.path).free >= MIN_FREE_BYTES

    def convert_rows(self, change: Change) -> None:
        assert change.unconverted_rows
        upload_id, model_row_id = change.unconverted_rows
        if upload_id:
            upload_id = self._convert_table(change, UPLOADS, upload_id)
        if not upload_id:
            model_row_id = self._convert_table(change, MODELS, model_row_id)
        change.unconverted_rows = (upload_id, model_row_id) if model_row_id else None

    def _convert_table(self, change: Change, table: Table, last_row_id: int) -> int:
        """Convert rows up to `last_row_id`, and return the last row id that remains, or 0."""
        view, batches = change.view, []
        if all(self._file.find_federation_id(view, name) is None for name in view.federation_ids):
            return 0
        query = f"SELECT rowid FROM {table.name} WHERE rowid <= ? ORDER BY rowid DESC LIMIT 1 OFFSET ?"
        for _ in range(QUERIES_PER_STEP):
            rows = self._file.run_query(query, (last_row_id, ROWS_PER_QUERY))
            after_row_id = min(rows[0][0], last_row_id - 1) if rows else 0
            parameters = after_row_id, last_row_id
            batch, damaged_keys = self._file.read_rows(view, table, "rowid > ? AND rowid <= ?", parameters)
            batches.append(batch)
            for federation_id, key in damaged_keys:
                change.add_missing_range(federation_id, table, key, key)
            if not (last_row_id := after_row_id):
                break
        for batch in group_by_federation(concatenate_batches(table, batches)).values():
            change.add_piece(table, [sort_batch(table, batch)])
        return last_row_id
