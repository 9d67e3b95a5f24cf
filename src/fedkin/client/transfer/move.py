"""Moves a running federation by passing the pages of its export to another cluster.

This process keeps no state of its own. After any interruption, the same call continues the move.
"""

import re
import time
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from fedkin.client.admin import AdminClient
from fedkin.client.admin.change_tracker import RolledBackError
from fedkin.client.sync.following import check_tls_kept
from fedkin.client.transfer.move_checks import check_location
from fedkin.client.transfer.page_streams import (
    ExportStream,
    ImportStream,
    ProgressCallback,
)
from fedkin.protocol.errors import ConflictError, FedkinError
from fedkin.protocol.messages import Location
from fedkin.protocol.transfer import (
    ExportSummary,
    PhaseChange,
    PhaseStatus,
)

# The pause lasts about as long as the last page before it, so a move waits for a short page.
_SHORT_PAGE_S = 1.0
_MAX_CATCH_UP_PAGE_COUNT = 10
_MAX_PAUSE_COUNT = 3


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
