"""Reads the pages of an export from a cluster, and writes them to an import, with concurrent batches."""

import itertools
import math
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeAlias, TypeVar

from msgspec.structs import replace

from fedkin.client.admin import AdminClient
from fedkin.client.admin.api import add_query
from fedkin.client.transfer.backlog import MAX_STALL_COUNT, Backlog
from fedkin.client.transfer.backup_file import Frame
from fedkin.protocol.messages import Receipt
from fedkin.protocol.transfer import (
    FIRST_MODEL_KEY,
    MAX_BATCH_PAYLOAD_BYTES,
    MAX_BATCH_PAYLOAD_COUNT,
    MAX_BATCH_UPLOAD_COUNT,
    ExportCursor,
    ExportDefinition,
    ExportedUpload,
    ExportPage,
    ExportSummary,
    ImportStatus,
    PageRows,
    PhaseChange,
    TargetPhase,
    UploadBatch,
)

T = TypeVar("T")
U = TypeVar("U")
ProgressCallback: TypeAlias = Callable[[str], None]

CONCURRENT_BATCH_COUNT = 6
_PROGRESS_INTERVAL_S = 5.0


class ExportStream:
    def __init__(self, admin: AdminClient, name: str, on_progress: ProgressCallback) -> None:
        self.definition = admin.send_transfer_message("GET", name, "export", None, ExportDefinition)
        self.cursor = ExportCursor()
        self.last_upload_id = 0
        self.backlog = Backlog()
        self._admin = admin
        self._on_progress = on_progress
        self._next_report_time = 0.0

    def read_page(self) -> Iterator[UploadBatch | PageRows]:
        """Yield the next page's batches, then its rows."""
        cursor = replace(self.cursor, model_key=self.cursor.model_key or FIRST_MODEL_KEY)
        page = self._admin.send_transfer_message(
            "POST", self.definition.name, "export/pages", cursor, ExportPage
        )
        is_complete = page.rows.is_complete
        for batch in _map_concurrently(self._read_payloads, enumerate(self._split_page(page))):
            # Bytes that have expired since the page was read may be an input of one of its models.
            is_complete &= len(batch.payloads) == sum(upload.is_retained for upload in batch.uploads)
            for receipt in batch.list_lost_receipts():
                self._on_progress(describe_lost_upload(receipt))
            yield batch
        if page.uploads and time.monotonic() >= self._next_report_time:
            self._next_report_time = time.monotonic() + _PROGRESS_INTERVAL_S
            self._on_progress(
                f"Read {page.uploads[-1].ordinal:,} of {page.rows.summary.upload_count:,} uploads"
            )
        self.backlog.add_page(cursor, page)
        self.cursor = page.rows.next_cursor
        yield replace(page.rows, is_complete=is_complete)

    def _split_page(self, page: ExportPage) -> Iterator[UploadBatch]:
        limit = min(MAX_BATCH_PAYLOAD_COUNT, max(1, MAX_BATCH_PAYLOAD_BYTES // page.payload_size_bytes))
        remaining = deque(upload for upload in page.uploads if upload.upload_id > self.last_upload_id)
        while remaining:
            uploads: list[ExportedUpload] = []
            payload_count = 0
            while remaining and payload_count < limit and len(uploads) < MAX_BATCH_UPLOAD_COUNT:
                uploads.append(remaining.popleft())
                payload_count += uploads[-1].is_retained
            after_upload_id, self.last_upload_id = self.last_upload_id, uploads[-1].upload_id
            yield UploadBatch(after_upload_id, uploads, {})

    def _read_payloads(self, item: tuple[int, UploadBatch]) -> UploadBatch:
        index, batch = item
        request = {"upload_ids": [upload.upload_id for upload in batch.uploads if upload.is_retained]}
        payloads = self._admin.send_transfer_message(
            "POST", self.definition.name, "export/payloads", request, dict[int, bytes | None], index
        )
        return replace(batch, payloads=payloads)


class ImportStream:
    def __init__(
        self, admin: AdminClient, definition: ExportDefinition, replaced_history_id: str = ""
    ) -> None:
        self._admin = admin
        self._name = definition.name
        route = add_query("import", replaces=replaced_history_id or None)
        self.status = admin.send_transfer_message("PUT", self._name, route, definition, ImportStatus)

    def copy_changes(
        self, export: ExportStream, max_stall_count: int = MAX_STALL_COUNT, deadline: float = math.inf
    ) -> ExportSummary:
        """Import the pages up to a complete one. Raises `BacklogError` if they do not catch up."""
        export.backlog.start_copy()
        while not (rows := self.write_frames(export.read_page())).is_complete:
            export.backlog.check_progress(max_stall_count, deadline)
        return rows.summary

    def write_frames(self, frames: Iterable[Frame]) -> PageRows:
        """Import whole pages, and return the rows of the last one."""
        for _, group in itertools.groupby(frames, type):
            for frame in _map_concurrently(self._write_batch, enumerate(group)):
                if isinstance(frame, PageRows):
                    rows = frame
                    self._send_message("import/rows", rows)
        return rows

    def end_import(self, phase: TargetPhase) -> None:
        self._admin.change_phase(self._name, PhaseChange(0, phase, history_id=self.status.history_id))

    def _write_batch(self, item: tuple[int, Frame]) -> Frame:
        index, frame = item
        if isinstance(frame, UploadBatch) and frame.uploads[-1].upload_id > self.status.last_upload_id:
            self._send_message("import/uploads", frame, index)
        return frame

    def _send_message(self, route: str, frame: Frame, endpoint_offset: int = 0) -> None:
        route = add_query(route, history_id=self.status.history_id or None)
        self._admin.send_transfer_message("POST", self._name, route, frame, type(None), endpoint_offset)


def describe_lost_upload(receipt: Receipt) -> str:
    return (
        f"Warning: upload {receipt.sequence} of client {receipt.client_id} is lost; only its receipt is kept"
    )


def _map_concurrently(function: Callable[[T], U], items: Iterable[T]) -> Iterator[U]:
    """Like `Executor.map`, but take an item only when fewer than `CONCURRENT_BATCH_COUNT` are pending."""
    with ThreadPoolExecutor(CONCURRENT_BATCH_COUNT) as executor:
        pending: deque[Future[U]] = deque()
        for item in items:
            pending.append(executor.submit(function, item))
            if len(pending) == CONCURRENT_BATCH_COUNT:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
