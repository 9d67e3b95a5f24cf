"""The metrics by which an operator notices an old backup, and a move or restore that is not finished."""

from prometheus_client import Gauge

from fedkin.ledger.state import LedgerState
from fedkin.protocol.messages import ArchiveStatus

_BACKUP_TIME = Gauge(
    "fedkin_backup_timestamp_seconds", "Unix time of the last complete backup, or 0.", ["federation"]
)
_IMPORT_PROGRESS = Gauge(
    "fedkin_import_progress", "Exists during an import, and changes while that advances.", ["federation"]
)
_PENDING_MOVES = Gauge(
    "fedkin_pending_moves", "Federations that were handed over to a cluster that may not serve them yet."
)
_BACKUP_LAG = Gauge(
    "fedkin_backup_lag_seconds", "Age of the oldest change that the continuous backup lacks.", ["federation"]
)


def update_transfer_metrics(state: LedgerState, archive: ArchiveStatus | None) -> None:
    _BACKUP_LAG.clear()
    for name, lag_s in archive.backup_lags_s.items() if archive else ():
        _BACKUP_LAG.labels(name).set(lag_s)
    _BACKUP_TIME.clear()
    _IMPORT_PROGRESS.clear()
    _PENDING_MOVES.set(len(state.cluster.pending_moves))
    for name, federation in state.federations.items():
        lifecycle = federation.lifecycle
        backfill, progress = lifecycle.pending_backfill, lifecycle.imported
        if progress and (backfill or lifecycle.phase == "importing"):
            cursor, position = progress.cursor, backfill.changed_position if backfill else 0
            _IMPORT_PROGRESS.labels(name).set(
                progress.last_source_upload_id + cursor.model_position + cursor.client_index + position
            )
        if lifecycle.phase not in ("importing", "moved"):
            _BACKUP_TIME.labels(name).set(lifecycle.backup_time_s)
