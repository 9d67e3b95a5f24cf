"""Reduces the cluster's status to what a token of one federation may learn.

It names the fields to keep, so a new field is hidden until it is added here.
"""

from contextvars import ContextVar

from msgspec.structs import replace

from fedkin.protocol.messages import ArchiveStatus, ClusterStatus, NodeStatus
from fedkin.server.state.principals import Principal

_NAME_LIST_FIELDS = (
    "suspended_federations",
    "importing_federations",
    "pending_moves",
    "paused_federations",
    "rehearsal_federations",
    "fenced_federations",
    "backfilling_federations",
)
_HIDDEN_ERROR = "a token of the whole cluster shows the cause"

is_federation_request = ContextVar("is_federation_request", default=False)
"""Whether the current task serves a token of one federation. Each request has its own task."""


def filter_cluster_status(status: ClusterStatus, principal: Principal) -> ClusterStatus:
    if not (name := principal.federation):
        return status
    filtered = ClusterStatus(
        [
            NodeStatus(
                node.index,
                node.endpoint,
                node.state,
                purge_state=node.purge_state,
                zone=node.zone,
                release=node.release,
            )
            for node in status.nodes
        ],
        status.has_quorum,
        status.tolerable_failure_count,
        archive=status.archive and _filter_archive_status(status.archive, name),
        zones=status.zones,
        can_lose_any_zone=status.can_lose_any_zone,
        level=status.level,
    )
    return replace(filtered, **{each: [name] for each in _NAME_LIST_FIELDS if name in getattr(status, each)})


def filter_archive_error(error: str) -> str:
    """An error can quote the archive's location, and the keys of other federations."""
    return _HIDDEN_ERROR if error and is_federation_request.get() else error


def _filter_archive_status(status: ArchiveStatus, name: str) -> ArchiveStatus:
    """An error can quote the key of another federation's object."""
    return ArchiveStatus(
        status.url and "(hidden)",
        dict.fromkeys(status.errors, _HIDDEN_ERROR),
        [name] * (name in status.pending_federations),
        status.is_start_waiting,
        status.is_start_unchecked,
        {each: lag_s for each, lag_s in status.backup_lags_s.items() if each == name},
        [name] * (name in status.incomplete_backups),
        dict.fromkeys(status.backup_errors, _HIDDEN_ERROR),
        {each: age_s for each, age_s in status.backup_check_ages_s.items() if each == name},
        [name] * (name in status.unconfirmed_federations),
        [each for each in status.kept_backups if each.federation == name],
    )
