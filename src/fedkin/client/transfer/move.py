"""Moves a running federation by passing the pages of its export to another cluster.

This process keeps no state of its own. After any interruption, the same call continues the move.
"""

import time
from contextlib import suppress

import msgspec

from fedkin.client.admin import AdminClient
from fedkin.client.sync.following import check_tls_kept
from fedkin.client.transfer.backlog import BacklogError
from fedkin.client.transfer.move_checks import check_archive, check_location
from fedkin.client.transfer.page_streams import (
    BackfillStream,
    ExportStream,
    ImportStream,
    ProgressCallback,
)
from fedkin.client.transfer.source_backup import wait_for_destination_backup, wait_for_source_backup
from fedkin.protocol.errors import ConflictError, FedkinError
from fedkin.protocol.messages import Location
from fedkin.protocol.transfer import (
    PAUSE_TIMEOUT_S,
    ExportSummary,
    PhaseChange,
    PhaseStatus,
    get_cluster_id,
    is_move_source,
)

# The pause lasts about as long as the last page before it, so a move waits for a short page.
_SHORT_PAGE_S = 1.0
_MAX_CATCH_UP_PAGE_COUNT = 10
_MAX_PAUSE_COUNT = 3
_MAX_STALL_COUNT = 2


class MoveResult(msgspec.Struct, frozen=True):
    summary: ExportSummary | None
    """None if the move had finished before this call."""
    pause_s: float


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
    summary, paused_at = None, time.monotonic()
    if status.phase != "moved":
        source.local_files.check_federation(name)
        export, importer = _start_copy(source, destination, name, on_progress)
        if export.definition.base:
            wait_for_source_backup(source, name, on_progress)
        summary, paused_at, status = _hand_over(source, destination, export, importer, location, on_progress)
        import_id: str | None = importer.status.history_id
    elif (import_id := _recover_import(source, destination, name, status, on_progress)) is not None:
        # This excludes a concurrent `cancel_move` that has found no import.
        status = source.change_phase(name, status.create_change("moved", location, is_pending=True))
    if import_id is not None:
        on_progress("Activating the destination")
        is_rehearsal = status.archive_state == "rehearsal"
        destination.change_phase(
            name, PhaseChange(0, "active", history_id=import_id, is_rehearsal=is_rehearsal)
        )
    pause_s = time.monotonic() - paused_at
    _copy_backfill(source, destination, name, on_progress)
    wait_for_destination_backup(source, destination, name, on_progress)
    on_progress("Confirming the move to the source")
    status = _get_source_phase(source, name, location.cluster_id)
    if status.phase != "moved":
        raise ConflictError(f"federation {name!r} was resumed in the source, and is in the destination too")
    if status.is_pending or status.location != location:
        destination.local_files.save_federation(name, overwrites=status.is_pending)
        source.local_files.save_end(name, "moved")
        source.change_phase(name, status.create_change("moved", location))
    source.wait_for_stale_reads()  # No revocation in the destination reaches a node of the source.
    destination.wait_for_archive(name, invalidates_tokens=False)
    if destination.get_phase(name).phase == "suspended":
        raise ConflictError(
            f"federation {name!r} has moved, but is suspended in the destination: resume it there"
        )
    return MoveResult(summary, pause_s)


def cancel_move(source: AdminClient, destination: AdminClient, name: str) -> PhaseStatus | None:
    """Delete the destination's import, and let the source serve again. Return the source's new phase.

    If the destination may have served before it was deleted, the source is suspended, as after a restore.
    The result is None if the source's federation is deleted.
    """
    import_id = _find_import_id(source.get_cluster_id(), destination.find_phase(name))
    if import_id and not source.find_phase(name):
        destination.abandon_import(name, import_id)
        return None
    status = _get_source_phase(source, name, destination.get_cluster_id())
    if not status.history_id:
        raise ConflictError(
            f"federation {name!r} was deleted in the source, so its move can only be finished"
        )
    if import_id and import_id != status.history_id:  # The source was restored since that move began.
        destination.abandon_import(name, import_id)
    has_never_served = destination.abandon_import(name, status.history_id)
    if status.phase == "active":
        return status
    if status.phase == "paused" or (has_never_served and status.is_pending):
        return source.change_phase(name, status.create_change("active"))
    if not has_never_served and (target := destination.find_phase(name)):
        raise ConflictError(f"federation {name!r} is {target.phase} in the destination: move it back instead")
    return source.change_phase(name, status.create_change("suspended"))


def _find_import_id(source_cluster_id: str, target: PhaseStatus | None) -> str | None:
    """Return the `source_id` of `target` if it was moved from that cluster."""
    source_id = (target.source_id if target else None) or ""
    return source_id if is_move_source(source_id) and get_cluster_id(source_id) == source_cluster_id else None


def _get_source_phase(source: AdminClient, name: str, destination_id: str) -> PhaseStatus:
    status = source.get_phase(name)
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
    definition = msgspec.structs.replace(export.definition, source_endpoints=source.endpoints)
    importer = ImportStream(destination, definition)
    export.cursor, export.splitter.last_upload_id = importer.status.cursor, importer.status.last_upload_id
    return export, importer


def _copy_backfill(
    source: AdminClient, destination: AdminClient, name: str, on_progress: ProgressCallback
) -> None:
    """The source exports its copy, and refuses its deletion, until the move is confirmed."""
    if not ((target := destination.find_phase(name)) and target.backfill):
        return
    on_progress("The destination serves. Copying the older uploads and history")
    destination.local_files.save_federation(name, overwrites=True)
    export = ExportStream(source, name, on_progress)
    backfill = BackfillStream(destination, name, export.definition.source_id)
    backfill.write_frames(export.read_backfill(target.backfill), target.backfill)


def _recover_import(
    source: AdminClient,
    destination: AdminClient,
    name: str,
    status: PhaseStatus,
    on_progress: ProgressCallback,
) -> str | None:
    """After the hand-over, complete the import. Return its history id, or None if it has ended."""
    target = destination.find_phase(name)
    if not _find_import_id(status.cluster_id, target):
        target = None
    if target and target.phase != "importing":
        return None
    if target and not status.is_pending:
        raise ConflictError(
            f"the move of federation {name!r} was finished, but the destination has an unfinished import, so "
            "it was rolled back: restore a backup there, or run 'fedkin federation suspend' and 'resume' on "
            "one of the clusters"
        )
    source_id = status.history_id if status.is_pending else ""
    if source_id and (
        target.source_id == source_id if target else destination.abandon_import(name, source_id)
    ):
        export, importer = _start_copy(source, destination, name, on_progress)
        importer.copy_changes(export)
        return importer.status.history_id
    if not (target and target.is_import_complete):
        remedy = "run 'move --cancel' first" if status.history_id else "restore a backup"
        raise ConflictError(f"federation {name!r} was handed over, but the destination lacks it: {remedy}")
    return target.create_change("active").history_id


def _hand_over(
    source: AdminClient,
    destination: AdminClient,
    export: ExportStream,
    importer: ImportStream,
    location: Location,
    on_progress: ProgressCallback,
) -> tuple[ExportSummary, float, PhaseStatus]:
    """Return the last page's summary, the monotonic time at which the pause began, and the new phase."""
    name = export.definition.name
    for _ in range(_MAX_PAUSE_COUNT):
        _catch_up(export, importer)
        check_archive(destination, name)
        on_progress("Pausing the source")
        status, paused_at = source.get_phase(name), time.monotonic()
        if status.history_id != export.definition.source_id:
            raise ConflictError(
                f"federation {name!r} was restored in the source meanwhile: run 'move --cancel'"
            )
        if status.phase != "paused":
            status = source.change_phase(name, status.create_change("paused"))
        try:
            on_progress("Copying the last changes")
            summary = importer.copy_changes(export, deadline=paused_at + PAUSE_TIMEOUT_S)
            on_progress("Handing over")
            with suppress(ConflictError):  # The pause has timed out, and the source has taken uploads since.
                change = status.create_change("moved", location, is_pending=True)
                return summary, paused_at, source.change_phase(name, change)
        except BaseException:
            _end_pause(source, name, status)
            raise
    raise ConflictError(f"federation {name!r} resumed {_MAX_PAUSE_COUNT} times before its hand-over")


def _catch_up(export: ExportStream, importer: ImportStream) -> None:
    """Copy until the rest is small, or no longer shrinks and fits in a pause."""
    try:
        for _ in range(_MAX_CATCH_UP_PAGE_COUNT):
            started_at = time.monotonic()
            importer.copy_changes(export, _MAX_STALL_COUNT)
            if time.monotonic() - started_at < _SHORT_PAGE_S:
                return
    except BacklogError:
        if export.backlog.remaining_s > PAUSE_TIMEOUT_S / 2:
            raise


def _end_pause(source: AdminClient, name: str, status: PhaseStatus) -> None:
    """If this fails, the hand-over has committed, or the pause ends by its timeout."""
    with suppress(FedkinError):
        source.change_phase(name, status.create_change("active"))
