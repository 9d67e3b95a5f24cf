"""Seals the journal, merges small pieces, and removes deleted, erased and expired rows.

Each step writes at most `MAX_PIECE_ROWS`, or the journal's rows, so it needs bounded space.
"""

import math
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace

from fedkin.ledger.history.expiry import RowFilter, is_expiry_due
from fedkin.ledger.history.piece import DamagedPieceError, Piece
from fedkin.ledger.history.policy import Erasure
from fedkin.ledger.history.rows import (
    MAX_KEY,
    MODELS,
    UPLOADS,
    Batch,
    concatenate_batches,
    group_by_federation,
)
from fedkin.ledger.history.sources import merge_sources
from fedkin.ledger.history.store import Change, HistoryStore, View
from fedkin.ledger.history.tail import Chunk, merge_chunks

MAX_JOURNAL_ROWS = 65_536
"""Receipts and lineages together. They take 30 MB of memory with 32 neighbors."""
_MAX_JOURNAL_SCALE = 8
_FEDERATIONS_PER_JOURNAL = 256
"""The journal has `MAX_JOURNAL_ROWS` for this many federations each, since their pieces would be tiny."""
_PIECE_COST_ROWS = 1024
MAX_PIECE_ROWS = 2**19
MERGED_PIECE_COUNT = 8
_MAX_PIECE_BYTES = 256 * 2**20
_MIN_JOURNAL_EXPIRY_INTERVAL_S = 5.0
_CHECKED_JOURNAL_ROWS_PER_S = 20
"""It sets the interval at which the journal is rewritten if it has expired rows."""
_COPY_IDLE_TIMEOUT_S = 10.0
_MAX_EXPIRY_DELAY_S = 1800.0
"""A peer with a full disk repeats its copy forever."""
_NO_ERASURES: Mapping[bytes, Erasure] = {}


class HistoryMaintenance:
    def __init__(self, store: HistoryStore) -> None:
        self.last_error: str | None = None
        """Set by the caller of `run_step`."""
        self.journal_fraction = 1.0
        """Of the journal's limit, at which it is sealed. Nodes differ in it, so they seal in turn."""
        self.copied_at_s = -math.inf
        """The monotonic time at which a peer last read a piece. A rewrite would restart its copy."""
        self._store = store
        self._expiry_finished_at_s = time.monotonic()
        self._journal_checked_at_s = time.monotonic()
        self._purged_erasures: dict[str, Mapping[bytes, Erasure]] = {}
        """By the name of a piece, the erasures of which it has no row."""
        self._journal_erasures: dict[int, Mapping[bytes, Erasure]] = {}
        """The same for the journal, by federation id. No checkpoint adds a row that is erased already."""
        self._checked_journal_name = ""
        """A copy from a peer, which can have such rows, begins a new journal."""

    def describe_failure(self) -> str | None:
        """Return what keeps the steps from finishing, if anything does."""
        return self.last_error or next(
            (f"{each.path} is damaged" for each in self._store.list_damaged_pieces()), None
        )

    def request_new_journal(self) -> None:
        self._store.needs_new_journal = True

    def run_step(
        self, *, has_space: bool = True, has_all_models: bool = True, pause: Callable[[], None] = lambda: None
    ) -> bool:
        """Return whether there was work. Raises `OSError`, `sqlite3.Error` or `UnavailableError`.

        Without `has_space`, only steps that bound the memory or lead to free space are run. Without
        `has_all_models`, no receipt is removed. `pause` is called often, unless the journal is far too large.
        """
        store = self._store
        if not (store.is_loaded and store.view.position):
            return False
        if store.has_unlisted_files:
            store.remove_unlisted_files()
        with store.open_change() as change:
            if not store.is_loaded:
                return False
            change.pause = lambda: None if self._is_behind() else pause()
            if has_all_models and not (change.view.has_gap or change.view.earlier_history):
                change.view = replace(change.view, has_all_models=True)
            for step in self._remove_pieces, self._rewrite_journal, self._erase_rows, self._expire_rows:
                if step(change):
                    return True
            if has_space and self._merge_pieces(change):
                return True
            if (earlier := change.view.earlier_history) and (has_space or earlier.can_use_reserve()):
                earlier.convert_rows(change)
                return True
            return False

    def is_purged(self) -> bool:
        """Return whether no file has a row of a federation or client that is deleted in the synced state."""
        with self._store.open_change() as change:
            view = change.view
            return not (
                self._store.has_unlisted_files
                or self._store.needs_new_journal
                or view.earlier_history
                or any(federation_id not in view.policies for federation_id, _ in view.pieces)
                or self._has_deleted_journal_rows(view)
                or self._list_unpurged_pieces(view)
            )

    def _is_behind(self) -> bool:
        view = self._store.view
        return sum(chunk.row_count for chunk in view.chunks) > 2 * _get_journal_limit(view)

    def _is_intact(self, piece: Piece) -> bool:
        """The expiry of receipts also reads the federation's models."""
        if not (damaged_names := self._store.damaged_names):
            return True
        models = self._store.view.pieces.get((piece.info.federation_id, MODELS.name), ())
        return damaged_names.isdisjoint(
            each.info.name for each in (piece, *(models if piece.table is UPLOADS else ()))
        )

    def _remove_pieces(self, change: Change) -> bool:
        view = change.view
        change.removed = [
            piece
            for piece in view.list_pieces()
            if piece.info.federation_id not in view.policies
            or (is_expiry_due(view, piece) and self._has_expired_whole(view, piece))
        ]
        return bool(change.removed)

    def _has_expired_whole(self, view: View, piece: Piece) -> bool:
        try:
            return _create_filter(view, [piece]).has_expired_whole(piece)
        except DamagedPieceError as error:
            self._store.report_damage(error)
            return False

    def _has_deleted_journal_rows(self, view: View) -> bool:
        if any(not chunk.federation_ids <= view.policies.keys() for chunk in view.chunks):
            return True
        if self._checked_journal_name != view.manifest.journal.name:
            self._checked_journal_name, self._journal_erasures = view.manifest.journal.name, {}
        for federation_id, policy in view.policies.items():
            if policy.erasures and self._journal_erasures.get(federation_id) is not policy.erasures:
                for rows in (chunk.models.rows for chunk in view.chunks):
                    if policy.are_erased(rows[rows["federation_id"] == federation_id]).any():
                        return True
        self._journal_erasures = {key: each.erasures for key, each in view.policies.items() if each.erasures}
        return False

    def _rewrite_journal(self, change: Change) -> bool:
        """Seal the federations with the most rows, until at most half of the journal's limit remains."""
        view = change.view
        max_row_count = self.journal_fraction * _get_journal_limit(view)
        row_count = sum(chunk.row_count for chunk in view.chunks)
        must_rewrite = (
            row_count >= max_row_count
            or self._store.needs_new_journal
            or self._has_deleted_journal_rows(view)
        )
        interval_s = max(_MIN_JOURNAL_EXPIRY_INTERVAL_S, row_count / _CHECKED_JOURNAL_ROWS_PER_S)
        if not must_rewrite and time.monotonic() - self._journal_checked_at_s < interval_s:
            return False
        self._journal_checked_at_s, chunk = time.monotonic(), merge_chunks(view.chunks)
        groups = {table: group_by_federation(chunk.get_batch(table)) for table in (UPLOADS, MODELS)}
        row_counts = {
            federation_id: sum(
                len(each[federation_id].rows) for each in groups.values() if federation_id in each
            )
            for federation_id in chunk.federation_ids & view.policies.keys()
        }
        remaining: dict[str, list[Batch]] = {UPLOADS.name: [], MODELS.name: []}
        remaining_count = 0
        for federation_id in sorted(row_counts, key=row_counts.__getitem__):
            change.pause()
            remaining_count += row_counts[federation_id]
            for table, group in groups.items():
                batches = [group[federation_id]] if federation_id in group else []
                if table is MODELS or not self._store.damaged_names:
                    batches = list(RowFilter(view, federation_id, table, 0, MAX_KEY).filter_batches(batches))
                if remaining_count > max_row_count // 2:
                    change.add_piece(table, batches)
                else:
                    remaining[table.name] += batches
        chunk = Chunk(*(concatenate_batches(table, remaining[table.name]) for table in groups))
        if must_rewrite or chunk.row_count < row_count:
            change.chunk, self._store.needs_new_journal = chunk, False
        return change.chunk is not None

    def _list_unpurged_pieces(self, view: View) -> list[Piece]:
        pieces = [
            (piece, policy.erasures)
            for federation_id, policy in view.policies.items()
            if policy.erasures
            for piece in view.pieces.get((federation_id, MODELS.name), ())
        ]
        self._purged_erasures = purged = {
            piece.info.name: self._purged_erasures.get(piece.info.name, _NO_ERASURES) for piece, _ in pieces
        }
        return [piece for piece, erasures in pieces if purged[piece.info.name] is not erasures]

    def _erase_rows(self, change: Change) -> bool:
        if not (piece := next(filter(self._is_intact, self._list_unpurged_pieces(change.view)), None)):
            return False
        erasures = change.view.policies[piece.info.federation_id].erasures
        for client_id, erasure in erasures.items() - self._purged_erasures[piece.info.name].items():
            for version, locations in piece.list_client_keys(client_id).items():
                if version < erasure.first_unerased_version and any(
                    len(piece.read_client_row(client_id, version, each).rows) for each in locations
                ):
                    return self._rewrite_pieces(change, [piece])
        self._purged_erasures[piece.info.name] = erasures
        return True

    def _expire_rows(self, change: Change) -> bool:
        now_s = time.monotonic()
        is_copying = now_s - self.copied_at_s < _COPY_IDLE_TIMEOUT_S
        if is_copying and now_s - self._expiry_finished_at_s < _MAX_EXPIRY_DELAY_S:
            return False
        pieces = (each for each in change.view.list_pieces() if is_expiry_due(change.view, each))
        had_work = self._rewrite_runs(change, ([each] for each in pieces if self._is_rewritable(each)))
        if not had_work:
            self._expiry_finished_at_s = now_s
        return had_work

    def _merge_pieces(self, change: Change) -> bool:
        return self._rewrite_runs(change, filter(None, map(self._find_merge, change.view.pieces.values())))

    def _find_merge(self, pieces: Sequence[Piece]) -> Sequence[Piece]:
        """A merge at least doubles the piece of each of its rows, which bounds how often a row is written."""
        row_counts = [each.info.row_count for each in pieces]
        for start in range(len(pieces) - MERGED_PIECE_COUNT + 1):
            window = slice(start, start + MERGED_PIECE_COUNT)
            if (
                2 * max(row_counts[window]) <= sum(row_counts[window]) <= MAX_PIECE_ROWS
                and sum(each.info.size_bytes for each in pieces[window]) <= _MAX_PIECE_BYTES
                and all(map(self._is_rewritable, pieces[window]))
            ):
                return pieces[window]
        return ()

    def _is_rewritable(self, piece: Piece) -> bool:
        return self._is_intact(piece) and not piece.info.is_provisional

    def _rewrite_runs(self, change: Change, runs: Iterable[Sequence[Piece]]) -> bool:
        """Small pieces share a step, since each step looks at all pieces and commits."""
        row_count = 0
        for run in runs:
            row_count += sum(each.info.row_count + _PIECE_COST_ROWS for each in run)
            if change.removed and row_count > MAX_PIECE_ROWS:
                break
            self._rewrite_pieces(change, run)
        return bool(change.removed)

    def _rewrite_pieces(self, change: Change, pieces: Sequence[Piece]) -> bool:
        table, row_filter = pieces[0].table, _create_filter(change.view, pieces)
        batches = row_filter.filter_batches(merge_sources(table, pieces))
        change.add_piece(table, batches, row_filter.compute_expiry_keys)
        change.removed += pieces
        for info in (each.info for each in change.added):
            self._purged_erasures[info.name] = change.view.policies[info.federation_id].erasures
        return True


def _get_journal_limit(view: View) -> int:
    return MAX_JOURNAL_ROWS * min(1 + len(view.policies) // _FEDERATIONS_PER_JOURNAL, _MAX_JOURNAL_SCALE)


def _create_filter(view: View, pieces: Sequence[Piece]) -> RowFilter:
    first_key, last_key = min(each.first_key for each in pieces), max(each.last_key for each in pieces)
    return RowFilter(view, pieces[0].info.federation_id, pieces[0].table, first_key, last_key)
