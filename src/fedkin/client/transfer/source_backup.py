"""Lets a move's source back up the rows that the destination receives only in its backfill."""

import time

from fedkin.client.admin import AdminClient
from fedkin.client.transfer.page_streams import ProgressCallback
from fedkin.protocol.archive import MAX_BACKUP_LAG_S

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
