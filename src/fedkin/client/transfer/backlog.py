"""Tells whether the pages of an export catch up with a federation that keeps changing."""

import math
import time

from fedkin.protocol.errors import ConflictError
from fedkin.protocol.transfer import ExportCursor, ExportPage

MAX_STALL_COUNT = 30


class BacklogError(ConflictError):
    """The federation changes faster than it is copied."""


class Backlog:
    """A page stalls unless the backlog of uploads, of models or of clients reaches a new minimum."""

    def __init__(self) -> None:
        self.remaining_s = 0.0
        """An estimate of the time for the uploads that the last page left, and for the unread models."""
        self._model_count = 0
        """The uploads that were read, less the models. Pages hold models only once they have all uploads."""
        self.start_copy()

    def start_copy(self) -> None:
        self._minimums: dict[str, int] = {}
        self._stall_count = self._pass_size = 0
        self._page_started_at = time.monotonic()

    def add_page(self, cursor: ExportCursor, page: ExportPage) -> None:
        summary, next_cursor, now = page.rows.summary, page.rows.next_cursor, time.monotonic()
        upload_count = summary.upload_count - page.uploads[-1].ordinal if page.uploads else 0
        self._model_count = max(0, self._model_count + len(page.uploads) - len(page.rows.models))
        if page.rows.is_complete:
            self._model_count = 0
        page_count = (2 * upload_count + self._model_count) / max(1, len(page.uploads), len(page.rows.models))
        self.remaining_s, self._page_started_at = (now - self._page_started_at) * page_count, now
        self._pass_size += bool(page.rows.clients)
        if upload_count:
            sizes = {"uploads": upload_count}
        elif _is_within_pass(cursor, next_cursor):
            return
        else:
            sizes = {"models": summary.round_id - next_cursor.model_position, "clients": self._pass_size}
            self._pass_size = 0
        lower = {key: size for key, size in sizes.items() if size < self._minimums.get(key, size + 1)}
        self._minimums |= lower
        self._stall_count = 0 if lower else self._stall_count + 1

    def check_progress(self, max_stall_count: int = MAX_STALL_COUNT, deadline: float = math.inf) -> None:
        if self._stall_count >= max_stall_count:
            cause = f"{self._stall_count} pages did not reduce the backlog"
        elif time.monotonic() > deadline:
            cause = "the rest did not fit in the pause"
        else:
            return
        raise BacklogError(
            f"the federation changes faster than it is copied: {cause}. Repeat the command under less load, "
            "or on a machine with a faster connection"
        )


def _is_within_pass(cursor: ExportCursor, next_cursor: ExportCursor) -> bool:
    """Whether the page is part of a finite scan: of other federations' uploads, clients or a large round."""
    if next_cursor.client_index:
        return True
    return next_cursor.model_position == cursor.model_position and (
        next_cursor.model_key != cursor.model_key or next_cursor.upload_id > cursor.upload_id
    )
