"""The rows of the journal in memory, as a few immutable chunks."""

from collections.abc import Iterator, Sequence

import numpy as np

from fedkin.ledger.history.rows import (
    MODELS,
    UPLOADS,
    Batch,
    Integers,
    Table,
    are_members,
    concatenate_batches,
    sort_batch,
    sort_distinct,
)


class Chunk:
    """Rows of any federations, sorted by their tables' keys."""

    def __init__(self, uploads: Batch, models: Batch) -> None:
        round_ids = models.rows["round_id"]
        self.uploads = sort_batch(UPLOADS, uploads)
        self.models = sort_batch(MODELS, models) if (round_ids[1:] < round_ids[:-1]).any() else models
        self.row_count = len(self.uploads.rows) + len(self.models.rows)
        self.federation_ids: frozenset[int] = frozenset(
            sort_distinct(np.append(uploads.rows["federation_id"], models.rows["federation_id"])).tolist()
        )
        self.keys = {table.name: self.get_batch(table).rows[table.key].copy() for table in (UPLOADS, MODELS)}
        """Contiguous, since `searchsorted` would copy a column for each search."""

    def get_batch(self, table: Table) -> Batch:
        return self.models if table is MODELS else self.uploads

    def find_uploads(self, upload_ids: Integers) -> Batch:
        keys = self.keys[UPLOADS.name]
        indexes = keys.searchsorted(upload_ids[are_members(upload_ids, keys)])
        return self.uploads.select_rows(indexes)


def merge_chunks(chunks: Sequence[Chunk]) -> Chunk:
    return Chunk(
        concatenate_batches(UPLOADS, [each.uploads for each in chunks]),
        concatenate_batches(MODELS, [each.models for each in chunks]),
    )


def add_chunk(chunks: tuple[Chunk, ...], chunk: Chunk) -> tuple[Chunk, ...]:
    """Keep each chunk over twice as large as the next, so that a lookup visits few."""
    while chunks and chunks[-1].row_count <= 2 * chunk.row_count:
        chunks, chunk = chunks[:-1], merge_chunks([chunks[-1], chunk])
    return (*chunks, chunk) if chunk.row_count else chunks


class ChunkSource:
    """The rows of one table and one federation in a chunk. See `Source`."""

    def __init__(self, chunk: Chunk, table: Table, federation_id: int) -> None:
        self._chunk, self._table, self._federation_id = chunk, table, federation_id
        self._batch = chunk.get_batch(table)
        keys = self._batch.rows[table.key]
        self.first_key, self.last_key = (int(keys[0]), int(keys[-1])) if len(keys) else (0, -1)

    def iterate_batches(self, after_key: int, last_key: int) -> Iterator[Batch]:
        start, stop = self._chunk.keys[self._table.name].searchsorted([after_key, last_key], "right")
        yield self._select_federation(self._batch.split_rows(max(start, stop))[0].split_rows(start)[1])

    def find_uploads(self, upload_ids: Integers) -> list[Batch]:
        return [self._select_federation(self._chunk.find_uploads(upload_ids))]

    def list_client_keys(self, client_id: bytes) -> dict[int, list[int]]:
        rows = self._batch.rows
        indexes = np.flatnonzero(rows["client_id"] == client_id)
        indexes = indexes[rows["federation_id"][indexes] == self._federation_id]
        return dict(
            zip(rows[self._table.client_key][indexes].tolist(), indexes[:, None].tolist(), strict=True)
        )

    def read_client_row(self, client_id: bytes, client_key: int, location: int) -> Batch:
        return self._batch.split_rows(location)[1].split_rows(1)[0]

    def list_input_ids(self, first_id: int, last_id: int) -> Integers:
        input_ids = self._select_federation(self._batch).list_input_ids()
        return sort_distinct(input_ids[(input_ids >= first_id) & (input_ids <= last_id)])

    def _select_federation(self, batch: Batch) -> Batch:
        return batch.select_rows(batch.rows["federation_id"] == self._federation_id)
