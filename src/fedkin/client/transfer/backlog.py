"""Tells whether the pages of an export catch up with a federation that keeps changing."""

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
        """An estimate of the time for the uploads that the last page left."""
        self._minimums: dict[str, int] = {}
        self._stall_count = self._pass_size = 0
        self._page_started_at = time.monotonic()

    def add_page(self, cursor: ExportCursor, page: ExportPage) -> None:
        summary, next_cursor, now = page.rows.summary, page.rows.next_cursor, time.monotonic()
        upload_count = summary.upload_count - page.uploads[-1].ordinal if page.uploads else 0
        self.remaining_s = (now - self._page_started_at) * upload_count / max(1, len(page.uploads))
        self._page_started_at = now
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

    def check_progress(self, max_stall_count: int = MAX_STALL_COUNT) -> None:
        if self._stall_count >= max_stall_count:
            raise BacklogError(
                f"the federation changes faster than it is copied: {self._stall_count} pages did not reduce "
                "the backlog. Repeat the command under less load, or on a machine with a faster connection"
            )


def _is_within_pass(cursor: ExportCursor, next_cursor: ExportCursor) -> bool:
    """Whether the page is part of a finite scan: of other federations' uploads, clients or a large round."""
    if next_cursor.client_index:
        return True
    return next_cursor.model_position == cursor.model_position and (
        next_cursor.model_key != cursor.model_key or next_cursor.upload_id > cursor.upload_id
    )
