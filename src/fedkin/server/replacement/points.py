"""Finds the round that a rollback keeps. Times serve only to find it. Every function blocks: use a thread."""

import bisect
from collections.abc import Callable

import numpy as np

from fedkin.ledger.history.queries import History
from fedkin.ledger.history.rows import Rows
from fedkin.ledger.replacement_types import RollbackPoint
from fedkin.ledger.state import Federation, Upload
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.replacement import RollbackTarget
from fedkin.protocol.transfer import MAX_COUNTER
from fedkin.server.timeouts import REFUSAL_TIMEOUT_S

MAX_DISORDER_S = REFUSAL_TIMEOUT_S
"""An upload is dated before its commit, so equal clocks also give times that are this far out of order."""
_COMPARED_UPLOAD_COUNT = 50_000
"""On each side of a time."""


class PointFinder:
    def __init__(self, history: History, federation: Federation, last_upload_id: int, round_id: int) -> None:
        """`history` has the uploads up to `last_upload_id`, and `round_id` is the current round."""
        self._history, self._federation = history, federation
        self._last_upload_id, self._round_id = last_upload_id, round_id

    def find_point(self, target: RollbackTarget, skew_s: float) -> RollbackPoint:
        """Raises `ConflictError` for a time that names no certain round. `skew_s` is the present one."""
        if target.time_s is None:
            round_id, time_ms = target.round_id or 0, MAX_COUNTER
        else:
            round_id, time_ms = self._find_round(target.time_s, skew_s), int(1000 * target.time_s)
        upload_id = self._bisect_uploads(lambda upload: upload.round_id > round_id)
        kept = self._find_next_upload(upload_id - 1) if upload_id else None
        return RollbackPoint(round_id, upload_id, kept.round_id if kept else 0, time_ms)

    def _find_round(self, time_s: float, skew_s: float) -> int:
        """Return the round before the first upload, copy or rollback with a later time."""
        uploads, log = self._list_upload_times(time_s), self._federation.lifecycle.rollback_log
        copies = [each for client in self._federation.clients_by_index for each in client.replacements]
        round_ids = np.append(uploads["round_id"], np.array([each.round_id for each in copies], np.int64))
        times_s = np.append(uploads["received_at_s"], [each.time_ms / 1000 for each in copies])
        later_ids = [each.start_round_id for each in log if each.time_ms / 1000 > time_s]
        round_id = min([int(round_ids[times_s > time_s].min(initial=self._round_id + 1)), *later_ids]) - 1

        # A time that is `lag_s` behind an earlier upload's shows clocks that differ by at least that much.
        lags_s = np.maximum.accumulate(uploads["received_at_s"]) - uploads["received_at_s"]
        lags_s = lags_s[np.abs(uploads["received_at_s"] - time_s) <= 3 * lags_s]
        lag_s = max(lags_s.max(initial=0), (time_s - times_s[round_ids > round_id]).max(initial=0))
        if (np.abs(times_s - time_s) <= skew_s).any():
            lag_s = max(lag_s, skew_s)
        if lag_s > MAX_DISORDER_S:
            raise ConflictError(
                f"nothing was changed, because the nodes' clocks differed by {lag_s:,.0f} s or more around "
                "that time: pass --to-round, with the round of a receipt or a lineage"
            )
        if unfinished_ids := [
            each.start_round_id
            for each in log
            if each.time_ms / 1000 <= time_s and each.start_round_id > round_id
        ]:
            raise ConflictError(
                "nothing was changed, because a rollback from before that time took effect only after it, "
                f"as when 'resume' repeats it: pass --to-round {max(unfinished_ids)} for its models"
            )
        return round_id

    def _list_upload_times(self, time_s: float) -> Rows:
        """The times are not sorted, so the bisection finds only one of the points at which they pass it."""
        upload_id = self._bisect_uploads(lambda upload: upload.received_at_s > time_s)
        kept = self._find_next_upload(upload_id - 1) if upload_id else None
        ordinal = (kept.ordinal if kept else 0) - _COMPARED_UPLOAD_COUNT
        after_id = self._bisect_uploads(lambda upload: upload.ordinal > ordinal) if ordinal > 0 else 0
        return self._history.list_rows(
            self._federation.name, after_id, self._last_upload_id, 2 * _COMPARED_UPLOAD_COUNT
        )

    def _bisect_uploads(self, is_later: Callable[[Upload], bool]) -> int:
        """Return the id of the last upload that is not later, or 0."""
        return bisect.bisect_left(
            range(self._last_upload_id),
            True,
            key=lambda after_id: not (upload := self._find_next_upload(after_id)) or is_later(upload),
        )

    def _find_next_upload(self, after_id: int) -> Upload | None:
        uploads = self._history.list_uploads(self._federation.name, after_id, self._last_upload_id, 1)
        return next(iter(uploads), None)
