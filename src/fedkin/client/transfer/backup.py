"""Backs up a federation to a file, and restores it. After an interruption, the same call continues."""

import secrets
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from fedkin.client.admin import AdminClient
from fedkin.client.transfer.backup_check import BackupChecker, check_backup
from fedkin.client.transfer.backup_file import (
    Frame,
    check_replaceable,
    keep_if_needed,
    read_backup,
    read_pages,
    write_backup,
)
from fedkin.client.transfer.page_streams import (
    BackfillStream,
    ExportStream,
    ImportStream,
    ProgressCallback,
    describe_lost_upload,
)
from fedkin.protocol.errors import ConflictError, FederationMovedError
from fedkin.protocol.files import follow_link
from fedkin.protocol.transfer import (
    BackfillCursor,
    BackfillRows,
    ExportDefinition,
    ExportSummary,
    PageRows,
    PhaseStatus,
    UploadBatch,
)


def back_up_federation(
    admin: AdminClient, name: str, path: Path, on_progress: ProgressCallback = lambda text: None
) -> ExportSummary:
    """Write the federation as it was at one round, while it serves. The file passes `verify_backup`."""
    path = follow_link(path)
    _check_not_moved(admin, name)
    export, checker = ExportStream(admin, name, on_progress), BackupChecker(path)
    check_replaceable(path, export.definition)
    admin.local_files.check_federation(name)

    def generate_frames() -> Iterator[Frame]:
        # Only the same file may continue an interrupted restore.
        frame: Frame = replace(
            export.definition, source_id=f"{export.definition.source_id}-{secrets.token_hex(8)}"
        )
        checker.add_frame(frame)
        yield frame
        while not (isinstance(frame, PageRows) and frame.is_complete):
            export.backlog.check_progress()
            for frame in export.read_page():
                if isinstance(frame, PageRows):
                    frame = replace(frame, file_position=checker.file_position)
                checker.add_frame(frame)
                yield frame
        if base := export.definition.base:
            for frame in export.read_backfill(BackfillCursor(base.upload_id, base.position)):
                if isinstance(frame, BackfillRows):
                    frame = replace(frame, file_position=checker.file_position)
                checker.add_frame(frame)
                yield frame
        checker.check_complete()
        if _check_not_moved(admin, name).history_id != export.definition.source_id:
            raise ConflictError(f"federation {name!r} was restored during its backup: repeat the command")
        if kept_path := keep_if_needed(path, export.definition, checker.supersedes_upload):
            on_progress(f"The previous backup has uploads that this one lacks, so it is kept as {kept_path}")

    write_backup(path, generate_frames())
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

    It can be resumed as soon as `on_progress` says so, while this call goes on with the backfill.
    `replaces` deletes a federation of that name. `accept_missing` treats uploads without bytes as lost.
    """
    checker = check_backup(path, accept_missing, checks_backfill=replaces)
    definition, name = checker.definition, checker.definition.name
    for receipt in checker.lost_receipts:
        on_progress(describe_lost_upload(receipt))
    status, replaced_id, credential_time_ms = admin.find_phase(name), "", None
    # An import has generation 0, and the suspension that ends it 1. From then on the federation can serve.
    is_finished = status and status.phase != "importing" and not status.backfill
    is_repetition = status and status.source_id == definition.source_id and not (replaces and is_finished)
    if status and is_repetition and (status.generation <= 1 or status.backfill):
        if status.phase == "suspended" or (status.backfill and status.phase != "importing"):
            _restore_backfill(admin, path, definition, on_progress)
            return name
    elif status and replaces:
        if status.history_id and status.archive_state is None:
            raise ConflictError(
                f"the cluster runs an earlier release: upgrade the cluster, which could otherwise delete "
                f"federation {name!r} before it refuses {path}"
            )
        replaced_id = status.history_id
        credential_time_ms = admin.local_files.save_before_removal(name, status)
    importer = ImportStream(admin, definition, replaced_id, credential_time_ms)

    def mark_missing_as_lost(frame: Frame) -> Frame:
        if isinstance(frame, UploadBatch):
            for upload in (each for each in frame.uploads if each.upload_id in checker.missing_ids):
                on_progress(describe_lost_upload(upload.receipt))
                frame.payloads[upload.upload_id] = None
        return frame

    importer.write_frames(map(mark_missing_as_lost, _check_source(read_pages(path), path, definition)))
    importer.end_import("suspended")
    _restore_backfill(admin, path, definition, on_progress)
    return name


def abandon_backfill(admin: AdminClient, name: str) -> None:
    """Treat the old uploads and lineages that an import still lacks as expired."""
    if (status := admin.get_phase(name)).backfill and status.source_id:
        if status.phase == "importing":
            raise ConflictError(f"the import of federation {name!r} is not finished: repeat or delete it")
        BackfillStream(admin, name, status.source_id).send_frame(BackfillRows([], 0, is_last=True))


def _restore_backfill(
    admin: AdminClient, path: Path, definition: ExportDefinition, on_progress: ProgressCallback
) -> None:
    name = definition.name
    if definition.base and (cursor := admin.get_phase(name).backfill):
        on_progress(
            f"Federation {name} can serve: run 'fedkin federation resume {name}' now, in another terminal. "
            "This command goes on with the older uploads and history"
        )
        frames = _check_source(read_backup(path), path, definition)
        BackfillStream(admin, name, definition.source_id).write_frames(frames, cursor)


def _check_source(frames: Iterator[Frame], path: Path, definition: ExportDefinition) -> Iterator[Frame]:
    for frame in frames:
        if isinstance(frame, ExportDefinition) and frame.source_id != definition.source_id:
            raise ConflictError(f"{path} was replaced during its restore: repeat the command with --replace")
        yield frame


def _check_not_moved(admin: AdminClient, name: str) -> PhaseStatus:
    if (status := admin.get_phase(name)).phase == "moved" and status.location:
        raise FederationMovedError(
            f"federation {name!r} has moved to {', '.join(status.location.endpoints)}: back it up there"
        )
    return status
