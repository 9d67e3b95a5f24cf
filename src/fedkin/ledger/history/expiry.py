"""Decides which stored rows are still needed, and when a piece is worth rewriting without the others."""

from collections.abc import Iterable, Iterator

import numpy as np

from fedkin.ledger.history.piece import Piece
from fedkin.ledger.history.piece_writer import get_expiry_keys
from fedkin.ledger.history.rows import MODELS, UPLOADS, Batch, Integers, Rows, Table, are_members
from fedkin.ledger.history.store import View

_MAX_WAIT_FRACTION = 1 / 8
"""A piece that expires whole within this fraction of the retained positions is not rewritten before."""


class RowFilter:
    """For the rows of one table and one federation in a range of keys.

    A receipt stays while it is current, or while a stored lineage may list it.
    """

    def __init__(self, view: View, federation_id: int, table: Table, first_key: int, last_key: int) -> None:
        self._view, self._federation_id, self._table = view, federation_id, table
        self._key_range = first_key, last_key
        self._policy = view.policies[federation_id]
        self._inputs: list[tuple[int, Integers]] | None = None

    def filter_batches(self, batches: Iterable[Batch]) -> Iterator[Batch]:
        for batch in batches:
            if self._table is MODELS:
                yield batch.select_rows(self._policy.are_current(MODELS, batch.rows))
            else:
                horizon = self._policy.get_horizon(UPLOADS)
                yield batch.select_rows(self.compute_expiry_keys(batch.rows) > horizon)

    def compute_expiry_keys(self, rows: Rows) -> Integers:
        """Return for each row the horizon at which it should be judged again."""
        keys, policy = get_expiry_keys(rows), self._policy
        if self._table is UPLOADS and (is_old := keys <= (horizon := policy.get_horizon(UPLOADS))).any():
            upload_ids = rows["upload_id"]
            for position, input_ids in self._list_inputs():
                keys[is_old & are_members(upload_ids, input_ids) & (keys < position)] = position
            is_kept = policy.are_retained(rows)
            is_kept |= not self._view.has_all_models
            keys[is_old & is_kept] = max(self._view.position, horizon + 1)
        return keys

    def has_expired_whole(self, piece: Piece) -> bool:
        """Return whether no row of `piece` is needed, without reading it."""
        policy, (first_key, last_key) = self._policy, self._key_range
        if piece.info.full_expiry_key > policy.get_horizon(self._table):
            return False
        if self._table is MODELS:
            return True
        needed_ids = np.concatenate([policy.pinned_ids, *(each for _, each in self._list_inputs())])
        is_needed = ((needed_ids >= first_key) & (needed_ids <= last_key)).any()
        return self._view.has_all_models and not is_needed and last_key <= policy.retention.upload_horizon

    def _list_inputs(self) -> list[tuple[int, Integers]]:
        """Return the last position and the inputs in the range for each source with unexpired models."""
        if self._inputs is None:
            self._inputs = [
                (source.last_key, input_ids)
                for source in self._view.list_sources(self._federation_id, MODELS)
                if source.last_key > self._policy.get_horizon(MODELS)
                and len(input_ids := source.list_input_ids(*self._key_range))
            ]
        return self._inputs


def is_expiry_due(view: View, piece: Piece) -> bool:
    info = piece.info
    horizon = view.policies[info.federation_id].get_horizon(piece.table)
    if horizon < info.partial_expiry_key or (piece.table is UPLOADS and not view.has_all_models):
        return False
    return not 0 < info.full_expiry_key - horizon <= _MAX_WAIT_FRACTION * (view.position - horizon)
