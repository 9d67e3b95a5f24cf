"""Backs up, restores and moves a federation by passing the pages of its export to a file or a cluster.

This process keeps no state of its own. After any interruption, the same call continues an import.
"""

import itertools
import secrets
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeAlias, TypeVar

import msgspec
from msgspec.structs import replace

from fedkin.client.admin import AdminClient
from fedkin.client.backup_file import Frame, read_backup, write_backup
from fedkin.client.following import check_tls_kept
from fedkin.protocol.errors import ConflictError, FedkinError, NotFoundError
from fedkin.protocol.messages import Location
from fedkin.protocol.transfer import (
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
    PhaseStatus,
    UploadBatch,
)

T = TypeVar("T")
U = TypeVar("U")
ProgressCallback: TypeAlias = Callable[[str], None]

CONCURRENT_BATCH_COUNT = 6
_PROGRESS_INTERVAL_S = 5.0
# The pause lasts about as long as the last page before it, so a move waits for a short page.
_SHORT_PAGE_S = 1.0
_MAX_CATCH_UP_PAGE_COUNT = 10
_MAX_PAUSE_COUNT = 3


class MoveResult(msgspec.Struct, frozen=True):
    summary: ExportSummary | None
    """None if the move had finished before this call."""
    pause_s: float


class _Export:
    def __init__(self, admin: AdminClient, name: str, on_progress: ProgressCallback) -> None:
        self.definition = admin.send_transfer_message("GET", name, "export", None, ExportDefinition)
        self.cursor = ExportCursor()
        self.last_upload_id = 0
        self._admin = admin
        self._on_progress = on_progress
        self._next_report_time = 0.0

    def read_page(self) -> Iterator[UploadBatch | PageRows]:
        """Yield the next page's batches, then its rows."""
        page = self._admin.send_transfer_message(
            "POST", self.definition.name, "export/pages", self.cursor, ExportPage
        )
        is_complete = page.rows.is_complete
        for batch in _map_concurrently(self._read_payloads, enumerate(self._split_page(page))):
            # Bytes that have expired since the page was read may be an input of one of its models.
            is_complete &= len(batch.payloads) == sum(upload.is_retained for upload in batch.uploads)
            yield batch
        if page.uploads and time.monotonic() >= self._next_report_time:
            self._next_report_time = time.monotonic() + _PROGRESS_INTERVAL_S
            self._on_progress(
                f"Read {page.uploads[-1].ordinal:,} of {page.rows.summary.upload_count:,} uploads"
            )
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
            "POST", self.definition.name, "export/payloads", request, dict[int, bytes], index
        )
        return replace(batch, payloads=payloads)


class _Import:
    def __init__(self, admin: AdminClient, definition: ExportDefinition) -> None:
        self._admin = admin
        self._name = definition.name
        self.status = admin.send_transfer_message("PUT", self._name, "import", definition, ImportStatus)

    def write_frames(self, frames: Iterable[Frame]) -> PageRows:
        """Import whole pages, and return the rows of the last one."""
        for _, group in itertools.groupby(frames, type):
            for frame in _map_concurrently(self._write_batch, enumerate(group)):
                if isinstance(frame, PageRows):
                    rows = frame
                    self._admin.send_transfer_message("POST", self._name, "import/rows", rows, type(None))
        return rows

    def _write_batch(self, item: tuple[int, Frame]) -> Frame:
        index, frame = item
        if isinstance(frame, UploadBatch) and frame.uploads[-1].upload_id > self.status.last_upload_id:
            self._admin.send_transfer_message("POST", self._name, "import/uploads", frame, type(None), index)
        return frame


def back_up_federation(
    admin: AdminClient, name: str, path: Path, on_progress: ProgressCallback = lambda text: None
) -> ExportSummary:
    """Write the federation as it was at one round, while it serves."""
    export = _Export(admin, name, on_progress)
    pages: list[PageRows] = []

    def generate_frames() -> Iterator[Frame]:
        # Only the same file may continue an interrupted restore.
        yield replace(export.definition, source_id=f"{export.definition.source_id}-{secrets.token_hex(8)}")
        while not (pages and pages[-1].is_complete):
            for frame in export.read_page():
                yield frame
                if isinstance(frame, PageRows):
                    pages[:] = [frame]

    write_backup(path, generate_frames())
    return pages[-1].summary


def verify_backup(path: Path) -> tuple[ExportDefinition, ExportSummary]:
    """Read the whole file. Raises `ConfigurationError` if it is damaged or truncated."""
    frames = read_backup(path)
    definition, (rows,) = next(frames), deque(frames, maxlen=1)
    assert isinstance(definition, ExportDefinition) and isinstance(rows, PageRows)
    return definition, rows.summary


def restore_federation(admin: AdminClient, path: Path) -> str:
    """Import a backup, and return the federation's name. It is suspended until `resume_federation`."""
    definition, _ = verify_backup(path)
    name = definition.name
    if not _is_imported(admin, definition):
        _Import(admin, definition).write_frames(read_backup(path))
        admin.change_phase(name, PhaseChange(0, "suspended"))
    return name


def move_federation(
    source: AdminClient,
    destination: AdminClient,
    name: str,
    endpoints: list[str],
    ca_certificate: str | None,
    on_progress: ProgressCallback = lambda text: None,
) -> MoveResult:
    """Copy the federation while it serves, pause it for the rest, and redirect its clients to `endpoints`.

    The source's hand-over decides the move. It commits only during the pause in which the last page was read,
    and the destination serves only after it, so at no time do both clusters accept uploads.
    """
    check_tls_kept(source.endpoints, endpoints)
    export, status = _Export(source, name, on_progress), source.get_phase(name)
    if status.phase == "suspended":
        raise ConflictError(f"federation {name!r} is suspended: resume it before the move")
    if status.location and not _has_cluster_id(destination, name, status.location.cluster_id):
        raise ConflictError(f"federation {name!r} has moved to another cluster: {status.location.endpoints}")
    summary, paused_at = None, time.monotonic()
    if not _is_imported(destination, export.definition):
        importer = _Import(destination, export.definition)
        export.cursor, export.last_upload_id = importer.status.cursor, importer.status.last_upload_id
        if status.phase != "moved":
            location = Location(destination.get_phase(name).cluster_id, endpoints, ca_certificate)
            summary, paused_at = _hand_over(source, export, importer, location, on_progress)
        on_progress("Activating the destination")
        destination.change_phase(name, PhaseChange(0, "active"))
    elif not status.location:
        raise ConflictError(f"federation {name!r} already exists in the destination")
    elif (location := Location(status.location.cluster_id, endpoints, ca_certificate)) != status.location:
        source.change_phase(name, PhaseChange(status.generation, "moved", location))
    return MoveResult(summary, time.monotonic() - paused_at)


def _hand_over(
    source: AdminClient, export: _Export, importer: _Import, location: Location, on_progress: ProgressCallback
) -> tuple[ExportSummary, float]:
    """Return the last page's summary, and the monotonic time at which the pause began."""
    name = export.definition.name

    def copy_changes() -> ExportSummary:
        while not (rows := importer.write_frames(export.read_page())).is_complete:
            pass
        return rows.summary

    for _ in range(_MAX_PAUSE_COUNT):
        for _ in range(_MAX_CATCH_UP_PAGE_COUNT):
            started_at = time.monotonic()
            copy_changes()
            if time.monotonic() - started_at < _SHORT_PAGE_S:
                break
        on_progress("Pausing the source")
        status, paused_at = source.get_phase(name), time.monotonic()
        if status.phase != "paused":
            status = source.change_phase(name, PhaseChange(status.generation, "paused"))
        try:
            on_progress("Copying the last changes")
            summary = copy_changes()
            on_progress("Handing over")
            with suppress(ConflictError):  # The pause has timed out, and the source has taken uploads since.
                source.change_phase(name, PhaseChange(status.generation, "moved", location))
                return summary, paused_at
        except BaseException:
            _end_pause(source, name, status)
            raise
    raise ConflictError(f"federation {name!r} resumed {_MAX_PAUSE_COUNT} times before its hand-over")


def _end_pause(source: AdminClient, name: str, status: PhaseStatus) -> None:
    """If this fails, the hand-over has committed, or the pause ends by its timeout."""
    with suppress(FedkinError):
        source.change_phase(name, PhaseChange(status.generation, "active"))


def _is_imported(admin: AdminClient, definition: ExportDefinition) -> bool:
    with suppress(NotFoundError):
        status = admin.get_phase(definition.name)
        return status.source_id == definition.source_id and status.phase != "importing"
    return False


def _has_cluster_id(admin: AdminClient, name: str, cluster_id: str) -> bool:
    with suppress(NotFoundError):
        return admin.get_phase(name).cluster_id == cluster_id
    return False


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
