"""What a federation's phase permits, and the floor of the counters after a restore."""

import re
import secrets
import time

from fedkin.cluster.config import NodeConfig
from fedkin.ledger.state import Federation, LedgerState
from fedkin.protocol.errors import (
    FederationMovedError,
    InvalidRequestError,
    OverloadedError,
    UploadRefusedError,
)
from fedkin.protocol.extensions import list_extensions
from fedkin.protocol.messages import ArchiveState
from fedkin.protocol.transfer import PhaseStatus

_MAX_CLOCK_LEAD_MS = 100 * 365 * 86_400_000
_REHEARSAL_ORIGIN_PATTERN = re.compile(r"rehearsal([0-9a-f]{16})[0-9a-f]{32}")


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def check_logged_time(subject: str, time_ms: int) -> None:
    """Each later change gets a later time, so a logged one must leave room below `MAX_COUNTER`."""
    if time_ms > (max_time_ms := get_time_ms() + _MAX_CLOCK_LEAD_MS):
        raise InvalidRequestError(
            f"the time {time_ms} of {subject} is far in the future, above {max_time_ms}"
        )


def compute_counter_floor() -> int:
    """Return the Unix time in milliseconds.

    No backup knows the versions that were assigned after it, also by earlier restores of the same backup.
    No client gets 1,000 versions a second, so this number is above all of them.
    """
    return get_time_ms()


def was_restored(federation: Federation) -> bool:
    """Whether it was restored here or before a move. Release 0.2.0 moved the marks, but no restore point."""
    first_clients = federation.clients_by_index[:1]
    return bool(federation.lifecycle.restore_point or any(each.restore_mark for each in first_clients))


def get_history_id(cluster_id: str, state: LedgerState, federation: Federation) -> str:
    return federation.lifecycle.get_history_id(cluster_id, state.cluster.restore_count)


def check_not_moved(state: LedgerState, name: str) -> None:
    if location := state.cluster.locations.get(name):
        raise FederationMovedError(
            f"federation {name!r} has moved to {', '.join(location.endpoints)}", location
        )


def check_not_restoring(state: LedgerState, name: str, replaces_cluster: bool) -> None:
    """Raise a retryable error while a token that this cluster does not know may still become valid."""
    if federation := state.federations.get(name):
        if federation.lifecycle.phase in ("importing", "suspended"):
            check_active(federation)
    elif name in state.cluster.deleted_copies:
        raise UploadRefusedError(f"federation {name!r} had only a copy or rehearsal here, which is deleted")
    elif name in state.cluster.abandoned_imports:
        raise UploadRefusedError(f"the move or restore of federation {name!r} to this cluster was cancelled")
    elif replaces_cluster and name not in state.cluster.deleted_federations:
        raise UploadRefusedError(f"federation {name!r} has not been restored in this cluster yet")


def create_rehearsal_origin_id(federation: Federation) -> str:
    """It holds the time of the last real credential. Backups and moves keep it, and so the mark."""
    return f"rehearsal{federation.lifecycle.credential_time_ms:016x}{secrets.token_hex(16)}"


def has_rehearsal_origin(origin_id: str) -> bool:
    """False for a rehearsal that release 0.5.0 has started."""
    return _REHEARSAL_ORIGIN_PATTERN.fullmatch(origin_id) is not None


def check_rehearsal_token(federation: Federation, credential_time_ms: int) -> None:
    """A rehearsal has the real CA and tokens, so a real client can reach it at a former node's address.

    The error is retryable, so that such a client goes on to its next endpoint.
    """
    if not (lifecycle := federation.lifecycle).is_rehearsal:
        return
    match = _REHEARSAL_ORIGIN_PATTERN.fullmatch(lifecycle.origin_id)
    if credential_time_ms <= (int(match[1], 16) if match else lifecycle.counter_floor):
        raise UploadRefusedError(
            f"federation {federation.name!r} is a rehearsal here, which accepts only the tokens that "
            "'fedkin client rotate' or 'enroll' has issued in it since its 'resume'"
        )


def check_active(federation: Federation) -> None:
    """Raise a retryable error unless the federation serves clients."""
    phase = federation.lifecycle.phase
    if phase == "suspended":
        raise UploadRefusedError(
            f"federation {federation.name!r} was restored from a backup, and is suspended until its "
            "administrator runs 'fedkin federation resume'"
        )
    if phase != "active":
        # Clients wait out an overload for ten times their timeout, which is longer than any pause.
        raise OverloadedError(f"federation {federation.name!r} is being moved or imported")


def has_archive(config: NodeConfig, state: LedgerState) -> bool:
    return bool(config.archive or state.cluster.archive.archive_id)


def get_archive_state(config: NodeConfig, state: LedgerState, name: str) -> ArchiveState:
    """The federation may have been deleted."""
    lifecycle = federation.lifecycle if (federation := state.federations.get(name)) else None
    if lifecycle and (lifecycle.is_rehearsal or has_rehearsal_origin(lifecycle.origin_id)):
        return "rehearsal"
    if not has_archive(config, state):
        return "none"
    has_final_records = any(each.federation == name for each in state.cluster.archive.final_records)
    if has_final_records or (lifecycle and lifecycle.has_unarchived_changes):
        return "pending"
    return "unowned" if lifecycle and not lifecycle.chain and lifecycle.phase != "moved" else "archived"


def list_unarchived_names(state: LedgerState) -> list[str]:
    names = {name for name, each in state.federations.items() if each.lifecycle.has_unarchived_changes}
    return sorted(names.union(each.federation for each in state.cluster.archive.final_records))


def create_phase_status(config: NodeConfig, state: LedgerState, federation: Federation) -> PhaseStatus:
    cluster_id, lifecycle = config.cluster_id, federation.lifecycle
    summary = lifecycle.imported.summary if lifecycle.imported else None
    return PhaseStatus(
        cluster_id,
        lifecycle.phase,
        lifecycle.generation,
        lifecycle.imported.source_id if lifecycle.imported else None,
        state.cluster.locations.get(federation.name),
        federation.name in state.cluster.pending_moves,
        bool(lifecycle.imported and lifecycle.imported.is_complete),
        lifecycle.origin_id,
        get_history_id(cluster_id, state, federation),
        federation.get_round_id(state.cluster.position),
        lifecycle.credential_time_ms,
        federation.settings,
        federation.settings_generation,
        lifecycle.hand_over,
        lifecycle.counter_floor,
        archive_state=get_archive_state(config, state, federation.name),
        backfill=backfill.get_cursor() if (backfill := lifecycle.pending_backfill) else None,
        extension_count=len(federation.definition.earlier_shapes),
        rollback_log=lifecycle.rollback_log,
        extensions=list_extensions(federation.definition.list_shapes()),
        source_endpoints=lifecycle.source_endpoints,
        source_settings=(summary.time_s, summary.settings) if summary else None,
    )
