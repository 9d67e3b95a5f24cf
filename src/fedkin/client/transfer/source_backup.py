"""Lets a move wait for the continuous backups, so that one of them has the old rows at any time."""

import itertools
import time

from fedkin.client.admin import AdminClient
from fedkin.client.transfer.page_streams import ProgressCallback
from fedkin.protocol.archive import MAX_BACKUP_LAG_S
from fedkin.protocol.errors import UnavailableError

_POLL_INTERVAL_S = 0.5


def wait_for_source_backup(source: AdminClient, name: str, on_progress: ProgressCallback) -> None:
    """Return once the backup has all earlier changes. The source extends it no more after the hand-over."""
    started_at = time.monotonic()
    while True:
        elapsed_s = time.monotonic() - started_at
        archive = source.get_cluster_status().archive
        if not archive or (lag_s := archive.backup_lags_s.get(name, 0.0)) <= elapsed_s:
            return
        if lag_s > MAX_BACKUP_LAG_S:
            on_progress(
                f"Warning: the source's backup lacks the last {lag_s:.0f} s, and no backup will have those "
                "uploads until the backfill has ended"
            )
            return
        time.sleep(_POLL_INTERVAL_S)


def wait_for_destination_backup(
    source: AdminClient, destination: AdminClient, name: str, on_progress: ProgressCallback
) -> None:
    """With another archive, which can have the same URL, the deletion of the source deletes its backup."""
    if not source.get_cluster_status().archive:
        return
    working_at = time.monotonic()
    for attempt_index in itertools.count():
        destination.get_phase(name)  # Unlike the status, it is linearizable.
        archive = destination.get_cluster_status().archive
        if not archive or name not in archive.incomplete_backups:
            return
        source_archive = source.get_cluster_status().archive if archive.errors else None
        if source_archive and source_archive.errors and source_archive.url == archive.url:
            return  # A shared archive's outage blocks no move.
        errors = [*archive.errors.values(), *archive.list_backup_errors(name)]
        if not errors:
            working_at = time.monotonic()
        elif time.monotonic() - working_at > MAX_BACKUP_LAG_S:
            raise UnavailableError(
                f"the destination serves federation {name!r}, but cannot back it up: {errors[0]}. Repair "
                "its archive, and repeat the command"
            )
        if not attempt_index:
            on_progress("The destination serves. Waiting until its continuous backup is complete")
        time.sleep(_POLL_INTERVAL_S)
