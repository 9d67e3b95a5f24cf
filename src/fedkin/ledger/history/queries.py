"""The lookups in the synced history. They block any calling thread, and raise `UnavailableError`."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from operator import attrgetter

import msgspec
import numpy as np

from fedkin.ledger.history.expiry import RowFilter
from fedkin.ledger.history.piece_writer import iterate_blocks
from fedkin.ledger.history.rows import (
    MAX_KEY,
    MODELS,
    UPLOADS,
    Batch,
    Integers,
    Rows,
    Table,
    are_members,
    concatenate_batches,
    create_models,
    create_uploads,
    has_attempt_id,
    sort_batch,
    sort_distinct,
)
from fedkin.ledger.history.sources import find_client_rows, merge_sources
from fedkin.ledger.history.store import HistoryStore, View
from fedkin.ledger.state import Model, Upload
from fedkin.protocol.admin import ALL_UPLOADS, Shard

ROWS_PER_PAGE = 16_384


class History:
    def __init__(self, store: HistoryStore) -> None:
        self.store = store

    def find_upload(self, federation: str, client_id: str, sequence: int) -> Upload | None:
        upload = self.find_next_upload(federation, client_id, sequence - 1)
        return upload if upload and upload.sequence == sequence else None

    def find_next_upload(self, federation: str, client_id: str, sequence: int) -> Upload | None:
        """Return the client's upload with the lowest sequence above `sequence`, unless it has expired."""
        rows = self._find_client_rows(federation, UPLOADS, client_id, sequence + 1, 1, 1).rows
        return next(iter(create_uploads(federation, rows)), None)

    def list_client_uploads(
        self, federation: str, client_id: str, max_sequence: int, limit: int
    ) -> list[Upload]:
        """Return a client's uploads with the highest sequences up to `max_sequence`, the highest first."""
        rows = self._find_client_rows(federation, UPLOADS, client_id, max_sequence, -1, limit).rows
        return create_uploads(federation, rows)

    def list_models(self, federation: str, client_id: str, max_version: int, limit: int) -> list[Model]:
        """Return a client's newest models up to `max_version`, newest first."""
        batch = self._find_client_rows(federation, MODELS, client_id, max_version, -1, limit)
        return create_models(federation, batch)

    def find_uploads(self, upload_ids: Sequence[int], federation: str | None = None) -> list[Upload]:
        """Return them in the order of their ids. Without `federation`, every federation is searched."""
        return self.convert_rows(self.find_rows(upload_ids, federation))

    def find_rows(self, upload_ids: Sequence[int] | Integers, federation: str | None = None) -> Rows:
        sorted_ids = sort_distinct(np.asarray(upload_ids, np.int64))
        return self.store.read_view(lambda view: _find_rows(view, _select_ids(view, federation), sorted_ids))

    def convert_rows(self, rows: Rows) -> list[Upload]:
        """Return the uploads in the order of their ids, without those of deleted federations."""
        policies, uploads = self.store.view.policies, []
        for federation_id in set(rows["federation_id"].tolist()):
            if policy := policies.get(federation_id):
                uploads += create_uploads(policy.name, rows.compress(rows["federation_id"] == federation_id))
        return sorted(uploads, key=attrgetter("upload_id"))

    def list_retained_rows(
        self, after_id: int, limit: int, federation: str | None = None, shard: Shard = ALL_UPLOADS
    ) -> Rows:
        """Return the first uploads after `after_id` whose bytes are retained."""

        def read_rows(view: View) -> Rows:
            rows = np.empty(0, UPLOADS.dtype)
            for federation_id in _select_ids(view, federation):
                last_id = int(rows["upload_id"][-1]) if len(rows) == limit else MAX_KEY
                batches = (
                    each.select_rows(each.rows["upload_id"] % shard.count == shard.index)
                    for each in _iterate_retained(view, federation_id, after_id, last_id, limit)
                )
                batch = concatenate_batches(UPLOADS, [Batch(rows), Batch(_take_uploads(batches, limit))])
                rows = batch.rows.take(np.argsort(batch.rows["upload_id"], kind="stable")[:limit])
            return rows

        return self.store.read_view(read_rows)

    def iterate_retained_rows(self, federation: str) -> Iterator[Rows]:
        after_id = 0
        while len(rows := self.list_retained_rows(after_id, ROWS_PER_PAGE, federation)):
            yield rows
            if len(rows) < ROWS_PER_PAGE:
                return
            after_id = int(rows["upload_id"][-1])

    def list_retained_ids(self, federation: str, client_id: str) -> list[int]:
        """Return them in the order of their sequences."""
        pairs = []
        for rows in self.iterate_retained_rows(federation):
            pairs += rows[rows["client_id"] == client_id.encode()][["sequence", "upload_id"]].tolist()
        return [upload_id for _, upload_id in sorted(pairs)]

    def list_rows(self, federation: str, after_id: int, last_id: int, limit: int) -> Rows:
        """Return the first uploads in a range of ids."""
        return self.store.read_view(
            lambda view: _take_uploads(_iterate_range(view, federation, UPLOADS, after_id, last_id), limit)
        )

    def list_uploads(self, federation: str, after_id: int, last_id: int, limit: int) -> list[Upload]:
        """As `list_rows`, without the expired receipts that this node has not removed yet."""

        def read_rows(view: View) -> Rows:
            batches = _iterate_range(view, federation, UPLOADS, after_id, last_id)
            pages = iterate_blocks(UPLOADS, batches, limit)
            return _take_uploads((_remove_expired_receipts(view, each) for each in pages), limit)

        return create_uploads(federation, self.store.read_view(read_rows))

    def find_expiry_keys(self, federation: str, upload_ids: Sequence[int]) -> dict[int, int]:
        """Return by id the `expiry_key` of the uploads whose bytes have expired."""
        rows = self._select_by_retention(self.find_rows(upload_ids, federation), False)
        return dict(rows[["upload_id", "expiry_key"]].tolist())

    def filter_upload_ids(self, federation: str, upload_ids: Sequence[int], *, is_retained: bool) -> set[int]:
        """Return those that have a receipt in `federation`, and with `is_retained` also their bytes."""
        found_ids = set()
        for start in range(0, len(upload_ids), ROWS_PER_PAGE):
            rows = self.find_rows(upload_ids[start : start + ROWS_PER_PAGE], federation)
            rows = self._select_by_retention(rows, True) if is_retained else rows
            found_ids.update(rows["upload_id"].tolist())
        return found_ids

    def list_model_rows(
        self, federation: str, after: tuple[int, str, int], last_position: int, limit: int
    ) -> list[tuple[tuple[int, str, int], bytes]]:
        """Return the next `limit` encoded models, each with its key: its position, client_id and version."""

        def read_models(view: View) -> Batch:
            batches, row_count, end_position = [], 0, last_position
            for batch in _iterate_range(view, federation, MODELS, after[0] - 1, last_position):
                rows, policy = batch.rows, view.policies[view.federation_ids[federation]]
                if rows["round_id"][0] > end_position:
                    break
                is_later = (rows["client_id"] == after[1].encode()) & (rows["version"] > after[2])
                is_later |= (rows["client_id"] > after[1].encode()) | (rows["round_id"] > after[0])
                batches.append(batch.select_rows(is_later & policy.are_current(MODELS, rows)))
                if (row_count := row_count + len(batches[-1].rows)) >= limit:
                    batches = [sort_batch(MODELS, concatenate_batches(MODELS, batches)).split_rows(limit)[0]]
                    if (row_count := len(batches[0].rows)) == limit:
                        row_count, end_position = 0, batches[0].rows["round_id"][-1]
            return sort_batch(MODELS, concatenate_batches(MODELS, batches)).split_rows(limit)[0]

        models = create_models(federation, self.store.read_view(read_models))
        return [
            ((each.round_id, each.client_id, each.version), msgspec.msgpack.encode(each)) for each in models
        ]

    def iterate_models(self, federation: str, first_position: int, last_position: int) -> Iterator[Batch]:
        """Yield pages of the unexpired models in a range of positions."""

        def read_page(view: View) -> Batch:
            batches, row_count = list[Batch](), 0
            for batch in _iterate_range(view, federation, MODELS, first_position - 1, last_position):
                rows, policy = batch.rows, view.policies[view.federation_ids[federation]]
                # A page ends with all rows of a position.
                if row_count >= ROWS_PER_PAGE and rows["round_id"][0] > batches[-1].rows["round_id"][-1]:
                    break
                if (is_current := policy.are_current(MODELS, rows)).any():
                    batches.append(batch.select_rows(is_current))
                    row_count += len(batches[-1].rows)
            return concatenate_batches(MODELS, batches)

        while len((page := self.store.read_view(read_page)).rows):
            yield page
            first_position = int(page.rows["round_id"][-1]) + 1

    def _find_client_rows(
        self, federation: str, table: Table, client_id: str, start_key: int, step: int, limit: int
    ) -> Batch:
        def read_rows(view: View) -> Batch:
            if (federation_id := view.federation_ids.get(federation)) is None:
                return concatenate_batches(table, [])
            sources = view.list_sources(federation_id, table)
            found = find_client_rows(sources, client_id.encode(), start_key, step, limit)
            batch = concatenate_batches(table, found)
            return batch.select_rows(view.policies[federation_id].are_current(table, batch.rows))

        return self.store.read_view(read_rows)

    def _select_by_retention(self, rows: Rows, is_retained: bool) -> Rows:
        policy = self.store.view.policies.get(int(rows["federation_id"][0])) if len(rows) else None
        return rows[policy.are_retained(rows) == is_retained] if policy else rows[:0]


def _select_ids(view: View, federation: str | None) -> list[int]:
    names = view.federation_ids.keys() if federation is None else view.federation_ids.keys() & {federation}
    return [view.federation_ids[name] for name in names]


def _iterate_range(
    view: View, federation: str, table: Table, after_key: int, last_key: int
) -> Iterator[Batch]:
    for federation_id in _select_ids(view, federation):
        yield from merge_sources(table, view.list_sources(federation_id, table), after_key, last_key)


def _remove_expired_receipts(view: View, batch: Batch) -> Batch:
    """`batch` has sorted rows of one federation."""
    view = replace(view, has_all_models=not (view.has_gap or view.earlier_history))
    first, last = batch.rows[[0, -1]]
    row_filter = RowFilter(view, int(first["federation_id"]), UPLOADS, first["upload_id"], last["upload_id"])
    return next(row_filter.filter_batches([batch]))


def _find_rows(view: View, federation_ids: list[int], upload_ids: Integers) -> Rows:
    """`upload_ids` is sorted. The search for an upload ends at a row with an attempt id."""
    found: list[Batch] = []

    def add_rows(batches: list[Batch]) -> Integers:
        found.append(batch := concatenate_batches(UPLOADS, batches))
        found_ids = np.sort(batch.rows["upload_id"][has_attempt_id(batch.rows)])
        return upload_ids[~are_members(upload_ids, found_ids)]

    if len(federation_ids) > 1:
        upload_ids = add_rows([chunk.find_uploads(upload_ids) for chunk in view.chunks])
        view = replace(view, chunks=())
    for source in (
        source for each in federation_ids for source in reversed(view.list_sources(each, UPLOADS))
    ):
        if not len(upload_ids):
            break
        index = upload_ids.searchsorted(source.first_key)
        if index < len(upload_ids) and upload_ids[index] <= source.last_key:
            upload_ids = add_rows(source.find_uploads(upload_ids))
    return sort_batch(UPLOADS, concatenate_batches(UPLOADS, found)).rows


def _iterate_retained(
    view: View, federation_id: int, after_id: int, last_id: int, ids_per_batch: int
) -> Iterator[Batch]:
    policy = view.policies[federation_id]
    start, stop = policy.pinned_ids.searchsorted([after_id, last_id], "right")
    for index in range(start, stop, ids_per_batch):
        rows = _find_rows(view, [federation_id], policy.pinned_ids[index:stop][:ids_per_batch])
        yield Batch(rows).select_rows(policy.are_retained(rows))
    sources = view.list_sources(federation_id, UPLOADS)
    for batch in merge_sources(UPLOADS, sources, max(after_id, policy.retention.upload_horizon), last_id):
        yield batch.select_rows(policy.are_retained(batch.rows))


def _take_uploads(batches: Iterable[Batch], limit: int) -> Rows:
    taken, row_count = [], 0
    for batch in batches:
        taken.append(batch)
        if (row_count := row_count + len(batch.rows)) >= limit:
            break
    return concatenate_batches(UPLOADS, taken).rows[:limit]
