"""Backs up, restores and moves a federation by passing the pages of its export to a file or a cluster.

This process keeps no state of its own. After any interruption, the same call continues an import.
"""

import re
import secrets
import time
from collections.abc import Iterator
from contextlib import nullcontext, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedkin.client.admin import AdminClient
from fedkin.client.admin.change_tracker import RolledBackError
from fedkin.client.sync.following import check_tls_kept
from fedkin.client.transfer.backup_check import BackupChecker, check_backup
from fedkin.client.transfer.backup_file import (
    Frame,
    check_replaceable,
    keep_if_needed,
    read_backup,
    write_backup,
)
from fedkin.client.transfer.move_checks import check_location
from fedkin.client.transfer.page_streams import (
    ExportStream,
    ImportStream,
    ProgressCallback,
    describe_lost_upload,
)
from fedkin.protocol.errors import ConflictError, FederationMovedError, FedkinError, NotFoundError
from fedkin.protocol.messages import Location
from fedkin.protocol.transfer import (
    ExportDefinition,
    ExportSummary,
    PageRows,
    PhaseChange,
    PhaseStatus,
    UploadBatch,
)

# The pause lasts about as long as the last page before it, so a move waits for a short page.
_SHORT_PAGE_S = 1.0
_MAX_CATCH_UP_PAGE_COUNT = 10
_MAX_PAUSE_COUNT = 3


class MoveResult(msgspec.Struct, frozen=True):
    summary: ExportSummary | None
    """None if the move had finished before this call."""
    pause_s: float


def back_up_federation(
    admin: AdminClient, name: str, path: Path, on_progress: ProgressCallback = lambda text: None
) -> ExportSummary:
    """Write the federation as it was at one round, while it serves. The file passes `verify_backup`."""
    _check_not_moved(admin, name)
    export, checker = ExportStream(admin, name, on_progress), BackupChecker(path)
    check_replaceable(path, export.definition)
    admin.changes.check_federation(name, registers=True)

    def generate_frames() -> Iterator[Frame]:
        # Only the same file may continue an interrupted restore.
        frame: Frame = replace(
            export.definition, source_id=f"{export.definition.source_id}-{secrets.token_hex(8)}"
        )
        checker.add_frame(frame)
        yield frame
        while not (isinstance(frame, PageRows) and frame.is_complete):
            for frame in export.read_page():
                if isinstance(frame, PageRows):
                    frame = replace(frame, file_position=checker.file_position)
                checker.add_frame(frame)
                yield frame
        checker.check_complete()
        _check_not_moved(admin, name)
        if kept_path := keep_if_needed(path, checker.lost_receipts):
            on_progress(f"The previous backup has lost uploads, so it is kept as {kept_path}")

    write_backup(path, generate_frames())
    with suppress(NotFoundError):  # Release 0.2.0 has no such route.
        admin.record_backup(name, checker.summary.time_s)
    return checker.summary


def verify_backup(path: Path) -> tuple[ExportDefinition, ExportSummary]:
    """Read the whole file. Raises `ConfigurationError` unless a restore of it would work."""
    checker = check_backup(path)
    return checker.definition, checker.summary


def restore_federation(
    admin: AdminClient,
    path: Path,
    *,
    replaces: bool = False,
    accept_missing: bool = False,
    on_progress: ProgressCallback = lambda text: None,
) -> str:
    """Import a backup, and return the federation's name. It is suspended until `resume_federation`.

    `replaces` deletes a federation of that name. `accept_missing` treats uploads without bytes as lost.
    """
    checker = check_backup(path, accept_missing)
    definition, name = checker.definition, checker.definition.name
    for receipt in checker.lost_receipts:
        on_progress(describe_lost_upload(receipt))
    status, replaced_id = admin.find_phase(name), ""
    is_same = status is not None and status.source_id == definition.source_id
    if status and replaces and not (is_same and status.phase in ("importing", "suspended")):
        replaced_id = status.history_id
    elif status and is_same and status.phase != "importing":
        return name
    with admin.changes.track_end(name, "replace") if replaced_id else nullcontext():
        importer = ImportStream(admin, definition, replaced_id)

    def mark_missing_as_lost(frame: Frame) -> Frame:
        if isinstance(frame, UploadBatch):
            for upload in (each for each in frame.uploads if each.upload_id in checker.missing_ids):
                on_progress(describe_lost_upload(upload.receipt))
                frame.payloads[upload.upload_id] = None
        return frame

    importer.write_frames(map(mark_missing_as_lost, read_backup(path)))
    admin.change_phase(name, PhaseChange(0, "suspended"))
    return name


def move_federation(
    source: AdminClient,
    destination: AdminClient,
    name: str,
    endpoints: list[str],
    ca_certificate: str | None,
    on_progress: ProgressCallback = lambda text: None,
    *,
    checks_endpoints: bool = True,
) -> MoveResult:
    """Copy the federation while it serves, pause it for the rest, and redirect its clients to `endpoints`.

    The source's hand-over decides the move. It commits only during the pause in which the last page was read,
    and the destination serves only after it, so at no time do both clusters accept uploads.
    """
    check_tls_kept(source.endpoints, endpoints)
    location = Location(destination.get_cluster_id(), endpoints, ca_certificate)
    status = _get_source_phase(source, name, location.cluster_id)
    if checks_endpoints:
        check_location(destination, location)
    summary, paused_at, needs_activation = None, time.monotonic(), True
    if status.phase != "moved":
        source.changes.check_federation(name)
        export, importer = _start_copy(source, destination, name, on_progress)
        summary, paused_at = _hand_over(source, export, importer, location, on_progress)
    elif needs_activation := _recover_import(source, destination, name, status, on_progress):
        # This excludes a concurrent `cancel_move` that has found no import.
        source.change_phase(name, PhaseChange(status.generation, "moved", location, is_pending=True))
    if needs_activation:
        on_progress("Activating the destination")
        destination.change_phase(name, PhaseChange(0, "active"))
    pause_s = time.monotonic() - paused_at
    on_progress("Confirming the move to the source")
    status = source.get_phase(name)
    if status.is_pending or status.location != location:
        source.changes.log_event(
            name, "move", replace(status, origin_id=destination.get_phase(name).origin_id)
        )
        _copy_change_log(source, destination, name)
        with suppress(RolledBackError):
            destination.changes.check_federation(name, registers=True)
        source.change_phase(name, PhaseChange(status.generation, "moved", location))
    return MoveResult(summary, pause_s)


def cancel_move(source: AdminClient, destination: AdminClient, name: str) -> PhaseStatus:
    """Delete the destination's import, and let the source serve again. Return the source's new phase.

    If the destination may have served before it was deleted, the source is suspended, as after a restore.
    """
    status = _get_source_phase(source, name, destination.get_cluster_id())
    if not status.history_id:
        raise ConflictError(
            f"federation {name!r} was deleted in the source, so its move can only be finished"
        )
    has_never_served = destination.abandon_import(name, status.history_id)
    if status.phase == "active":
        return status
    if status.phase == "paused" or (has_never_served and status.is_pending):
        return source.change_phase(name, PhaseChange(status.generation, "active"))
    if not has_never_served and (target := destination.find_phase(name)):
        raise ConflictError(f"federation {name!r} is {target.phase} in the destination: move it back instead")
    _copy_change_log(destination, source, name)
    return source.change_phase(name, PhaseChange(status.generation, "suspended"))


def _check_not_moved(admin: AdminClient, name: str) -> None:
    if (status := admin.get_phase(name)).phase == "moved" and status.location:
        raise FederationMovedError(
            f"federation {name!r} has moved to {', '.join(status.location.endpoints)}: back it up there"
        )


def _get_source_phase(source: AdminClient, name: str, destination_id: str) -> PhaseStatus:
    status = source.get_phase(name)
    if not destination_id or not (status.history_id or status.phase == "moved"):
        raise ConflictError("both clusters of a move must run release 0.3.0 or later")
    if status.cluster_id == destination_id:
        raise ConflictError("the source and the destination are the same cluster")
    if status.phase in ("suspended", "importing"):
        raise ConflictError(f"federation {name!r} is {status.phase} in the source: resume it before the move")
    if status.location and status.location.cluster_id != destination_id:
        raise ConflictError(
            f"federation {name!r} has moved to another cluster: {status.location.endpoints}. If that one is "
            "lost, run 'fedkin federation suspend' and 'resume' on the source"
        )
    return status


def _start_copy(
    source: AdminClient, destination: AdminClient, name: str, on_progress: ProgressCallback
) -> tuple[ExportStream, ImportStream]:
    export = ExportStream(source, name, on_progress)
    importer = ImportStream(destination, export.definition)
    export.cursor, export.last_upload_id = importer.status.cursor, importer.status.last_upload_id
    return export, importer


def _recover_import(
    source: AdminClient,
    destination: AdminClient,
    name: str,
    status: PhaseStatus,
    on_progress: ProgressCallback,
) -> bool:
    """After the hand-over, complete the destination's import. Return False if it has ended already."""
    target = destination.find_phase(name)
    source_pattern = rf"{re.escape(status.cluster_id)}-\d+-[\d.]+"  # A backup's id has one more part.
    if not (target and re.fullmatch(source_pattern, target.source_id or "")):
        target = None
    if target and target.phase != "importing":
        return False
    source_id = status.history_id if status.is_pending else ""
    if source_id and (
        target.source_id == source_id if target else destination.abandon_import(name, source_id)
    ):
        export, importer = _start_copy(source, destination, name, on_progress)
        importer.copy_changes(export)
    elif not (target and target.is_import_complete):
        remedy = "run 'move --cancel' first" if status.history_id else "restore a backup"
        raise ConflictError(f"federation {name!r} was handed over, but the destination lacks it: {remedy}")
    return True


def _copy_change_log(sender: AdminClient, receiver: AdminClient, name: str) -> None:
    status = receiver.get_phase(name)
    receiver.changes.add_log(name, sender.changes.read_log(name, status))
    receiver.changes.save_added_logs(name, status)


def _hand_over(
    source: AdminClient,
    export: ExportStream,
    importer: ImportStream,
    location: Location,
    on_progress: ProgressCallback,
) -> tuple[ExportSummary, float]:
    """Return the last page's summary, and the monotonic time at which the pause began."""
    name = export.definition.name
    for _ in range(_MAX_PAUSE_COUNT):
        for _ in range(_MAX_CATCH_UP_PAGE_COUNT):
            started_at = time.monotonic()
            importer.copy_changes(export)
            if time.monotonic() - started_at < _SHORT_PAGE_S:
                break
        on_progress("Pausing the source")
        status, paused_at = source.get_phase(name), time.monotonic()
        if status.phase != "paused":
            status = source.change_phase(name, PhaseChange(status.generation, "paused"))
        try:
            on_progress("Copying the last changes")
            summary = importer.copy_changes(export)
            on_progress("Handing over")
            with suppress(ConflictError):  # The pause has timed out, and the source has taken uploads since.
                source.change_phase(name, PhaseChange(status.generation, "moved", location, is_pending=True))
                return summary, paused_at
        except BaseException:
            _end_pause(source, name, status)
            raise
    raise ConflictError(f"federation {name!r} resumed {_MAX_PAUSE_COUNT} times before its hand-over")


def _end_pause(source: AdminClient, name: str, status: PhaseStatus) -> None:
    """If this fails, the hand-over has committed, or the pause ends by its timeout."""
    with suppress(FedkinError):
        source.change_phase(name, PhaseChange(status.generation, "active"))
