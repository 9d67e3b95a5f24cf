"""The list of change logs that releases 0.3.0 and 0.4.0 kept.

Nothing uses it, but the digest covers the verdicts of their entries, and those depend on it.
"""

from msgspec.structs import replace

from fedkin.ledger.outcomes import Changes, Verdict
from fedkin.ledger.records import ChangeLogRecord
from fedkin.ledger.state import Federation, LedgerState
from fedkin.protocol.transfer import ChangeLogInfo, get_cluster_id

_MAX_CHANGE_LOG_COUNT = 64
_LIFETIME_MS = 90 * 86_400_000
_UNLOGGED_PATH = "(none)"
"""The `path` of a `ChangeLogInfo` that stands for callers who invalidate tokens without a log."""


def apply_change_log(
    state: LedgerState, changes: Changes, record: ChangeLogRecord, format_version: int
) -> Verdict:
    if not (federation := state.federations.get(record.federation)):
        return Verdict.UNKNOWN_TARGET
    if federation.lifecycle.phase not in ("active", "suspended"):
        return Verdict.NOT_ACTIVE
    log, known_logs = record.change_log, federation.lifecycle.change_logs
    if log in known_logs:
        return Verdict.DUPLICATE
    if log.renewal_time_ms and not any(
        replace(each, renewal_time_ms=log.renewal_time_ms) == log for each in known_logs
    ):
        return Verdict.DUPLICATE  # A delayed renewal must not replace the `time_ms` of a later registration.
    # The logs of the cluster before a move or a restore get no further changes.
    others = [
        each
        for each in known_logs
        if each.get_key() != log.get_key()
        and (each.cluster_id == log.cluster_id or (format_version >= 6 and _may_continue(each, log)))
        and each.last_use_time_ms > log.last_use_time_ms - _LIFETIME_MS
    ]
    if format_version >= 4 and len(others) >= _MAX_CHANGE_LOG_COUNT:
        # A restore must learn that the list is incomplete.
        others[:2] = [
            ChangeLogInfo("", "", log.cluster_id, max(each.last_use_time_ms for each in others[:2]))
        ]
    federation.lifecycle.change_logs = [*others, log][-_MAX_CHANGE_LOG_COUNT:]
    changes.federation_names.add(federation.name)
    return Verdict.APPLIED


def _may_continue(known: ChangeLogInfo, log: ChangeLogInfo) -> bool:
    """Callers without a log follow a federation, and a cluster from copies may have replaced its original."""
    return known.path == _UNLOGGED_PATH or get_cluster_id(known.cluster_id) == log.cluster_id


def mark_logs_as_inherited(changes: Changes, federation: Federation) -> None:
    """A cluster from copies has the id of its original, which may still run and use these logs.

    They stay listed, but nothing appends to one whose `cluster_id` differs, until it is registered again.
    """
    federation.lifecycle.change_logs = [
        replace(each, cluster_id=f"{get_cluster_id(each.cluster_id)[:48]}-inherited")
        for each in federation.lifecycle.change_logs
    ]
    changes.federation_names.add(federation.name)
