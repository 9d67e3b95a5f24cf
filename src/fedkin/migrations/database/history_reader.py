"""Reads the tables `uploads` and `models` of an earlier release as batches."""

import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np

from fedkin.ledger.database.damage import InvalidRowError, decode_row
from fedkin.ledger.history.piece import DamagedPieceError
from fedkin.ledger.history.rows import (
    MODELS,
    NO_INTEGERS,
    UPLOADS,
    Batch,
    Integers,
    Table,
    create_model_batch,
    create_upload_batch,
    sort_batch,
)
from fedkin.ledger.history.store import View
from fedkin.ledger.state import Model, Upload
from fedkin.migrations.database.digests import normalize_model_digest, normalize_upload_digest
from fedkin.migrations.database.history_split import get_read_only_uri

ROWS_PER_QUERY = 2048


class LegacyFile:
    """Its methods raise `DamagedPieceError`."""

    def __init__(self, path: Path) -> None:
        self.path = path

    @cached_property
    def position(self) -> int:
        with self._open_connection() as connection:
            rows = connection.execute("SELECT data FROM cluster").fetchall()
            return int(decode_row("cluster", rows[0][0], list[Any])[0]["position"]) if rows else 0

    def run_query(self, query: str, parameters: Sequence[object]) -> list[Any]:
        with self._open_connection() as connection:
            return connection.execute(query, parameters).fetchall()

    def read_rows(
        self, view: View, table: Table, condition: str, parameters: Sequence[object]
    ) -> tuple[Batch, list[tuple[int, int]]]:
        """Return the intact rows of current federations, and the federation id and key of each damaged one.

        SQLite releases the GIL for each result, which is slow beside a busy event loop, so rows are joined.
        """
        last_upload_id, last_position = view.manifest.last_earlier_keys
        last_key = last_position if table is MODELS else last_upload_id
        expiry = "coalesce(CAST(expired_position AS INTEGER), '')" if table is UPLOADS else "''"
        source = f"{table.name} WHERE {condition}"
        query = f"SELECT group_concat(rowid || ':' || {expiry} || ':' || hex(data)) FROM {source}"
        ((text,),) = self.run_query(query, parameters)
        fields = [each.split(":") for each in text.split(",")] if text else []
        if table is UPLOADS:  # A retained upload that a damaged page hides would lose its fragments.
            query = f"SELECT count(*) FROM uploads INDEXED BY retained_uploads WHERE {condition}"
            ((count,),) = self.run_query(f"{query} AND expired_position IS NULL", parameters)
            if count > sum(not expiry_key for _, expiry_key, _ in fields):
                raise DamagedPieceError(self.path, "the index retained_uploads differs from its table")
        rows: list[Any] = []
        federation_ids, expiry_keys, damaged_keys = [], [], []
        for row_id, expiry_key, data in fields:
            try:
                row: Any = decode_row(table.name, bytes.fromhex(data), Model if table is MODELS else Upload)
            except InvalidRowError:
                query = f"SELECT federation, CAST({table.key} AS INTEGER) FROM {table.name} WHERE rowid = ?"
                for name, key in self.run_query(query, (int(row_id),)):
                    if (federation_id := self.find_federation_id(view, name)) is not None:
                        damaged_keys.append((federation_id, key))
                continue
            federation_id = self.find_federation_id(view, row.federation)
            if federation_id is not None and getattr(row, table.key) <= last_key:
                rows.append(normalize_model_digest(row) if table is MODELS else normalize_upload_digest(row))
                federation_ids.append(federation_id)
                expiry_keys.append(int(expiry_key or self.position))
        if table is MODELS:
            return create_model_batch(rows, federation_ids), damaged_keys
        return create_upload_batch(rows, federation_ids, expiry_keys), damaged_keys

    def find_federation_id(self, view: View, name: str) -> int | None:
        """Return None if the file's rows of this name belong to a deleted federation."""
        federation_id = view.federation_ids.get(name)
        position = min(self.position, view.manifest.last_earlier_keys[1])
        is_current = federation_id is not None and view.policies[federation_id].import_position <= position
        return federation_id if is_current else None

    @contextmanager
    def _open_connection(self) -> Iterator[sqlite3.Connection]:
        try:
            with closing(sqlite3.connect(get_read_only_uri(self.path), uri=True)) as connection:
                yield connection
        except (sqlite3.Error, UnicodeDecodeError) as error:
            raise DamagedPieceError(self.path, error) from error


class LegacySource:
    """The rows of one table and one federation up to `last_key`. See `Source`."""

    def __init__(self, file: LegacyFile, view: View, federation_id: int, table: Table, last_key: int) -> None:
        self.first_key, self.last_key = 0, last_key
        self._file, self._view, self._federation_id, self._table = file, view, federation_id, table
        self._name = view.policies[federation_id].name

    def iterate_batches(self, after_key: int, last_key: int) -> Iterator[Batch]:
        table, last_key = self._table, min(last_key, self.last_key)
        # No index orders one federation's uploads by id.
        condition = (
            f"{table.key} > ?1 AND {table.key} <= ?2 AND ?3 = {'federation' if table is MODELS else '?3'}"
        )
        query = f"SELECT {table.key} FROM {table.name} WHERE {condition} ORDER BY 1 LIMIT 1 OFFSET ?4"
        while after_key < last_key:
            ends = self._file.run_query(query, (after_key, last_key, self._name, ROWS_PER_QUERY))
            end_key = max(ends[0][0], after_key + 1) if ends else last_key
            yield self._read_rows(condition, (after_key, end_key, self._name))
            after_key = end_key

    def find_uploads(self, upload_ids: Integers) -> list[Batch]:
        upload_ids = upload_ids[upload_ids <= self.last_key]
        groups = np.split(upload_ids, range(ROWS_PER_QUERY, len(upload_ids), ROWS_PER_QUERY))
        condition = "upload_id IN (SELECT value FROM json_each(?))"
        return [self._read_rows(condition, (str(group.tolist()),)) for group in groups]

    def list_client_keys(self, client_id: bytes) -> dict[int, list[int]]:
        table = self._table
        query = f"SELECT {table.client_key}, rowid FROM {table.name} WHERE federation = ? AND client_id = ?"
        return {
            key: [row_id] for key, row_id in self._file.run_query(query, (self._name, client_id.decode()))
        }

    def read_client_row(self, client_id: bytes, client_key: int, location: int) -> Batch:
        rows = (batch := self._read_rows("rowid = ?", (location,))).rows
        return batch.select_rows(
            (rows["client_id"] == client_id) & (rows[self._table.client_key] == client_key)
        )

    def list_input_ids(self, first_id: int, last_id: int) -> Integers:
        """No receipt is removed before the conversion ends."""
        return NO_INTEGERS

    def _read_rows(self, condition: str, parameters: Sequence[object]) -> Batch:
        batch, damaged_keys = self._file.read_rows(self._view, self._table, condition, parameters)
        for federation_id, key in damaged_keys:
            if federation_id == self._federation_id:
                cause = f"the row with {self._table.key} {key} of table {self._table.name} is invalid"
                raise DamagedPieceError(self._file.path, cause)
        return sort_batch(self._table, batch.select_rows(batch.rows["federation_id"] == self._federation_id))
