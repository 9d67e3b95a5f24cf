"""Which federations have a continuous backup, and how far each is behind. Every node can tell."""

import time

from fedkin.cluster.config import NodeConfig
from fedkin.ledger.archive_state import Chain
from fedkin.ledger.rules.ages import find_age, list_position_ages
from fedkin.ledger.state import Federation, LedgerState
from fedkin.protocol.archive import MAX_BACKUP_LAG_S
from fedkin.server.state.context import NodeContext

_ARCHIVE_INTERVALS_PER_BACKUP = 40
"""It shortens the interval only in tests. A backup's cost for each federation is inverse to the interval."""
_MIN_LAG_S = 0.001
"""The lag is 0 only if the backup lacks nothing, even if the writer's clock is ahead."""


def get_backup_interval_s(config: NodeConfig) -> float:
    return min(_ARCHIVE_INTERVALS_PER_BACKUP * config.archive_interval_s, MAX_BACKUP_LAG_S / 3)


def get_backup_chain(state: LedgerState, federation: Federation) -> Chain | None:
    """Return the federation's chain if this cluster has won it, and may write its backup."""
    chain = federation.lifecycle.chain
    may_write = federation.lifecycle.phase != "moved" and not state.cluster.archive.unchecked_start
    return chain if may_write and chain and chain.head_nonce and not chain.is_resuming else None


def get_change_key(state: LedgerState, federation: Federation) -> tuple[int, ...]:
    """It changes whenever the federation's backup has to."""
    return (
        federation.table.upload_count,
        federation.lifecycle.credential_time_ms,
        federation.lifecycle.generation,
        federation.settings_generation,
        federation.lifecycle.copied_model_count,
    )


def _estimate_lag_s(state: LedgerState, federation: Federation) -> float:
    """For a backup without a usable manifest. It needs only the ledger, so a restart does not reset it."""
    lifecycle = federation.lifecycle
    if lifecycle.chain and (backup := lifecycle.chain.backup):
        return time.time() - backup.time_s
    if lifecycle.history_start_ms and not lifecycle.changed_position:
        return time.time() - lifecycle.history_start_ms / 1000
    return find_age(list_position_ages(state.cluster), lifecycle.changed_position)


def _has_earlier_release(state: LedgerState) -> bool:
    return any(each.max_level < 2 for each in state.cluster.nodes[: state.cluster.node_count])


class BackupLags:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._current_times_s: dict[str, float] = {}
        """By federation, the last Unix time at which its backup lacked nothing, as far as this node knows."""
        self._seen_times_s: dict[str, tuple[float, float]] = {}
        """By federation, the last manifest's time by its writer's clock, and by this node's."""

    def update_lags(self) -> dict[str, float]:
        """Return by federation an upper bound on the age of the oldest change that its backup lacks."""
        state, now_s, times_s = self._context.state, time.time(), {}
        has_earlier_release = _has_earlier_release(state)
        for name, federation in state.federations.items():
            lifecycle = federation.lifecycle
            if not (lifecycle.needs_chain or get_backup_chain(state, federation)):
                continue
            backup = lifecycle.chain.backup if lifecycle.chain else None
            if backup and not backup.is_verified and has_earlier_release:  # Its writer may be such a node.
                is_current = backup.change_key == get_change_key(state, federation)
                times_s[name] = now_s - _MIN_LAG_S if is_current else min(backup.time_s, now_s - _MIN_LAG_S)
            elif not (backup and backup.is_verified) or backup.is_damaged:
                times_s[name] = self._current_times_s.get(name) or now_s - max(
                    _estimate_lag_s(state, federation), self._context.config.archive_interval_s
                )
            elif backup.change_key == get_change_key(state, federation):
                times_s[name] = now_s
            else:
                if (seen := self._seen_times_s.get(name)) is None or seen[0] != backup.time_s:
                    seen = self._seen_times_s[name] = backup.time_s, min(backup.time_s, now_s - _MIN_LAG_S)
                times_s[name] = max(self._current_times_s.get(name, 0.0), seen[1])
        self._current_times_s = times_s
        return {name: now_s - time_s for name, time_s in times_s.items()}

    def list_check_ages(self) -> dict[str, float]:
        state = self._context.state
        chains = {name: get_backup_chain(state, each) for name, each in state.federations.items()}
        return {
            name: state.cluster.clock_s - chain.backup.checked_at_s
            for name, chain in chains.items()
            if chain and chain.backup and chain.backup.checked_at_s
        }

    def list_incomplete_names(self) -> list[str]:
        federations = self._context.state.federations
        chains = {
            name: each.lifecycle.chain for name, each in federations.items() if name in self._current_times_s
        }
        may_be_unverified = _has_earlier_release(self._context.state)  # Such a writer verifies no manifest.
        return sorted(
            name
            for name, each in chains.items()
            if not (
                each
                and each.backup
                and each.backup.is_complete
                and (each.backup.is_verified or may_be_unverified)
            )
        )
