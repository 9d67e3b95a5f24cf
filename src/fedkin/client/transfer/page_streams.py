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
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.messages import Receipt
from fedkin.protocol.transfer import (
    FIRST_MODEL_KEY,
    BackfillCursor,
    BackfillPage,
    BackfillRows,
    ExportCursor,
    ExportDefinition,
    ExportPage,
    ExportSummary,
    ImportStatus,
    PageRows,
    PhaseChange,
    TargetPhase,
    UploadBatch,
    check_import_level,
)
from fedkin.protocol.upload_batches import PageSplitter

T = TypeVar("T")
U = TypeVar("U")
ProgressCallback: TypeAlias = Callable[[str], None]

CONCURRENT_BATCH_COUNT = 6
_PROGRESS_INTERVAL_S = 5.0


class ExportStream:
    def __init__(self, admin: AdminClient, name: str, on_progress: ProgressCallback) -> None:
        self.definition = admin.send_transfer_message("GET", name, "export", None, ExportDefinition)
        self.cursor = base.create_cursor() if (base := self.definition.base) else ExportCursor()
        self.splitter = PageSplitter(self.cursor.upload_id)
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
        if page.rows.summary.extension_count != len(self.definition.earlier_shapes):
            raise ConflictError(
                f"federation {self.definition.name!r} was extended meanwhile: repeat the command"
            )
        is_complete = page.rows.is_complete
        for batch in self._read_batches(self.splitter.split_page(page)):
            is_complete &= batch.has_all_payloads()
            yield batch
        if page.uploads:
            self._report_progress(
                f"Read {page.uploads[-1].ordinal:,} of {page.rows.summary.upload_count:,} uploads"
            )
        elif page.required_uploads:
            self._report_progress(
                f"Read {len(self.splitter.required_ids):,} uploads that current models require"
            )
        self.backlog.add_page(cursor, page)
        self.cursor = page.rows.next_cursor
        yield replace(page.rows, is_complete=is_complete)

    def read_backfill(self, cursor: BackfillCursor) -> Iterator[UploadBatch | BackfillRows]:
        self.splitter.last_backfill_id = cursor.upload_id
        while True:
            page = self._admin.send_transfer_message(
                "POST", self.definition.name, "export/backfill", cursor, BackfillPage
            )
            yield from self._read_batches(self.splitter.split_backfill(page.uploads, page.payload_size_bytes))
            if page.rows.models or page.rows.is_last:
                yield page.rows
            if page.rows.is_last:
                return
            cursor = page.next_cursor
            self._report_progress(f"Backfill: {cursor.describe_progress()}")

    def _report_progress(self, text: str) -> None:
        if time.monotonic() >= self._next_report_time:
            self._next_report_time = time.monotonic() + _PROGRESS_INTERVAL_S
            self._on_progress(text)

    def _read_batches(self, batches: list[UploadBatch]) -> Iterator[UploadBatch]:
        for batch in _map_concurrently(self._read_payloads, enumerate(batches)):
            for receipt in batch.list_lost_receipts():
                self._on_progress(describe_lost_upload(receipt))
            yield batch

    def _read_payloads(self, item: tuple[int, UploadBatch]) -> UploadBatch:
        index, batch = item
        request = {"upload_ids": [upload.upload_id for upload in batch.uploads if upload.is_retained]}
        payloads = self._admin.send_transfer_message(
            "POST", self.definition.name, "export/payloads", request, dict[int, bytes | None], index
        )
        return replace(batch, payloads=payloads)


class ImportStream:
    def __init__(
        self,
        admin: AdminClient,
        definition: ExportDefinition,
        replaced_history_id: str = "",
        credential_time_ms: int | None = None,
    ) -> None:
        self._admin = admin
        self._name = definition.name
        self._backfill = BackfillStream(admin, definition.name, definition.source_id)
        if definition.sketch_seed:  # A node of release 0.5.0 would not refuse it.
            check_import_level(definition, admin.get_cluster_status().level)
        route = add_query(
            "import", replaces=replaced_history_id or None, credential_time_ms=credential_time_ms
        )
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
        if isinstance(frame, UploadBatch) and frame.kind == "required":
            self._backfill.send_frame(frame, index)
        elif isinstance(frame, UploadBatch) and frame.uploads[-1].upload_id > self.status.last_upload_id:
            self._send_message("import/uploads", frame, index)
        return frame

    def _send_message(self, route: str, frame: Frame, endpoint_offset: int = 0) -> None:
        route = add_query(route, history_id=self.status.history_id or None)
        self._admin.send_transfer_message("POST", self._name, route, frame, type(None), endpoint_offset)


class BackfillStream:
    def __init__(self, admin: AdminClient, name: str, source_id: str) -> None:
        self._admin = admin
        self._name = name
        self._source_id = source_id

    def write_frames(self, frames: Iterable[Frame], cursor: BackfillCursor) -> None:
        """Import those of `frames` that belong to the backfill after `cursor`."""

        def write_batch(item: tuple[int, Frame]) -> Frame:
            index, frame = item
            if (
                isinstance(frame, UploadBatch)
                and frame.kind == "backfill"
                and frame.uploads[-1].upload_id > cursor.upload_id
            ):
                self.send_frame(frame, index)
            return frame

        for frame in _map_concurrently(write_batch, enumerate(frames)):
            if isinstance(frame, BackfillRows) and frame.last_position >= cursor.model_position:
                self.send_frame(frame)

    def send_frame(self, frame: UploadBatch | BackfillRows, endpoint_offset: int = 0) -> None:
        route = "backfill/uploads" if isinstance(frame, UploadBatch) else "backfill/rows"
        route = add_query(route, source_id=self._source_id)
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
