"""Computes what a suspended federation lacks, from the archive and from local files. It does no I/O."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import msgspec

from fedkin.protocol.admin import ClientSummary, CredentialState, RestoreReport
from fedkin.protocol.archive import TakeOverPlan
from fedkin.protocol.extensions import Extension, count_missing_extensions
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.rollback_log import LoggedRollback, list_missing_rollbacks
from fedkin.protocol.take_over import (
    describe_unknown_changes,
    list_changed_settings,
    merge_settings,
    repeat_changed_settings,
)
from fedkin.protocol.transfer import (
    COUNTER_MARGIN,
    HistoryId,
    PhaseStatus,
    get_cluster_id,
    get_source_history_id,
    is_same_import,
)


@dataclass
class LocalChanges:
    """What the files on the administrator's machine know of a federation."""

    states: dict[str, CredentialState] = field(default_factory=dict)
    time_s: float = 0.0
    """Unix time at which the federation was last seen."""
    counter_floor: int = 0
    settings: FederationSettings | None = None
    is_deleted: bool = False
    warnings: list[str] = field(default_factory=list)
    extension_count: int = 0
    rollback_log: list[LoggedRollback] = field(default_factory=list)
    settings_generation: int = 0
    history_id: str = ""
    """In which `settings_generation` counts."""
    source_id: str = ""
    """Of that history's import, if any."""
    source_settings: tuple[float, FederationSettings] | None = None
    unconfirmed_ids: set[str] = field(default_factory=set)
    """The clients that only another cluster's unresumed copy has changed, which may have been a test."""
    extensions: list[Extension] = field(default_factory=list)
    setting_times_s: dict[str, float] = field(default_factory=dict)
    """See `SavedState`."""

    def add_states(self, states: Mapping[str, CredentialState]) -> None:
        for client_id, state in states.items():
            self.states[client_id] = self.states.get(client_id, state).merge(state)


@dataclass
class MissingChanges:
    """The changes that the resumption of a federation repeats, and why there may be others."""

    status: PhaseStatus
    report: RestoreReport
    plan: TakeOverPlan
    local: LocalChanges
    local_states: dict[str, CredentialState]
    """Those of `local.states` that the federation lacks."""
    erased_ids: list[str] = field(default_factory=list)
    revoked_ids: list[str] = field(default_factory=list)
    token_hashes: dict[str, str] = field(default_factory=dict)
    """By client_id, for enrollments and rotations."""
    overriding_ids: list[str] = field(default_factory=list)
    """The clients that were rotated, revoked or erased in this copy during its suspension."""

    @property
    def is_deleted(self) -> bool:
        return self.plan.head.phase == "deleted" if self.plan.head else self.local.is_deleted

    @property
    def may_lack_archived_uploads(self) -> bool:
        """Whether this cluster has written the continuous backup in a state that its disks have lost."""
        if not (self.status.has_served and self.plan.other_owner and (head := self.plan.head)):
            return False
        return head.phase == "active" and get_cluster_id(head.history_id) == self.status.cluster_id

    @property
    def known_time_s(self) -> float:
        """Unix time after which changes are unknown, if there is an `unknown_cause`."""
        return max(
            self.report.time_s, self.local.time_s, self.plan.head.time_ms / 1000 if self.plan.head else 0
        )

    @property
    def unknown_cause(self) -> str | None:
        cause = describe_unknown_changes(self.plan)
        if cause and self.status.hand_over and not self.plan.head:
            cause += ", and the federation has moved since to a cluster that must not serve it any more"
        return None if self.status.archive_state == "rehearsal" else cause

    @property
    def local_settings(self) -> FederationSettings | None:
        """The saved settings, if they are later than the federation's."""
        local, status = self.local, self.status
        if local.time_s < self.report.time_s:
            return None
        if not status.has_served:
            is_source = is_same_import(local.history_id, get_source_history_id(status.source_id or ""))
            if is_source or not (local.settings and local.source_settings and status.settings):
                return local.settings
            time_s, base = local.source_settings
            if time_s >= self.report.time_s:
                return local.settings
            # That history began with an older backup, whose values are no changes.
            names = [key for key, each in local.setting_times_s.items() if each >= self.report.time_s]
            return repeat_changed_settings(status.settings, base, local.settings, names)
        if is_same_import(get_source_history_id(local.source_id), status.history_id):
            return local.settings  # A move or restore of this copy has served since.
        # Otherwise only a rollback of its disks makes it older. Each import counts the generations anew.
        saved_id, own_id = HistoryId.parse_text(local.history_id), HistoryId.parse_text(status.history_id)
        is_later = saved_id.cluster_id == own_id.cluster_id and (
            (saved_id.import_position, local.settings_generation)
            > (own_id.import_position, status.settings_generation)
        )
        return local.settings if is_later else None

    @property
    def settings(self) -> dict[str, object]:
        """The settings that the resumption changes, with their new values."""
        if not (current := self.status.settings):
            return {}
        merged = merge_settings(current, self.plan, self.local_settings)
        values = msgspec.to_builtins(merged)
        return {name: values.get(name) for name in list_changed_settings(current, merged)}

    @property
    def extension_count(self) -> int:
        """The number of later extensions. Neither source has their parameters."""
        local = self.local
        local_count = count_missing_extensions(
            self.status.extensions, local.extensions, local.extension_count
        )
        return max(self.plan.missing_extension_count, local_count)

    @property
    def extensions(self) -> list[Extension]:
        """Those of the `extension_count` that a source describes."""
        later = max(self.plan.head.extensions if self.plan.head else [], self.local.extensions, key=len)
        return later[-self.extension_count :] if self.extension_count else []

    @property
    def rollbacks(self) -> list[LoggedRollback]:
        """The rollbacks that the backup lacks."""
        archived = self.plan.head.rollback_log if self.plan.head else []
        return list_missing_rollbacks(self.status.rollback_log, archived, self.local.rollback_log)

    def compute_counter_floor(self, time_s: float) -> int:
        """Return a number above every version that the backup, the files or the clock's `time_s` know of."""
        time_ms = int(1000 * max(time_s, self.known_time_s))
        counter = max([self.local.counter_floor, *(gap.restored_version for gap in self.report.clients)])
        return time_ms if time_ms > counter else counter + COUNTER_MARGIN


def select_missing_states(
    states: Mapping[str, CredentialState], clients: list[ClientSummary]
) -> dict[str, CredentialState]:
    """Return those of `states` that add a client, erase it, or give it another token or partition."""
    missing_states = dict(states)
    for client in (each for each in clients if each.client_id in states):
        latest = client.get_credential().add_logged_state(states[client.client_id], client.is_overriding)
        is_unchanged = (latest.token_hash, latest.erased_time_ms) == (
            client.token_hash,
            client.erased_time_ms,
        )
        if is_unchanged and latest.partition == client.partition:
            del missing_states[client.client_id]
    return missing_states


def compute_missing_changes(
    status: PhaseStatus,
    report: RestoreReport,
    clients: list[ClientSummary],
    plan: TakeOverPlan,
    local: LocalChanges,
) -> MissingChanges:
    missing = MissingChanges(status, report, plan, local, select_missing_states(local.states, clients))
    merged = LocalChanges(dict(plan.changes))
    merged.add_states(missing.local_states)
    clients_by_id, archived_erasure_ids = (
        {client.client_id: client for client in clients},
        set(plan.erased_ids),
    )
    # The node's result has another token only if the archive has this copy's change, and a later one.
    missing.overriding_ids = [
        each.client_id
        for each in clients
        if each.is_overriding and plan.changes.get(each.client_id, each).token_hash == each.token_hash
    ]
    overriding_ids = set(missing.overriding_ids)
    for client_id, state in sorted(merged.states.items()):
        if client := clients_by_id.get(client_id):
            state = client.get_credential().add_logged_state(state, client_id in overriding_ids)
        if client_id in archived_erasure_ids or state.erased_time_ms > (
            client.erased_time_ms if client else 0
        ):
            missing.erased_ids.append(client_id)
        if not client or client.token_hash != state.token_hash:
            if state.token_hash:
                missing.token_hashes[client_id] = state.token_hash
            else:
                missing.revoked_ids.append(client_id)
    if unconfirmed_ids := local.unconfirmed_ids.intersection(missing.local_states):
        unconfirmed_ids.update(plan.unconfirmed_erasure_ids)
        missing.plan = msgspec.structs.replace(plan, unconfirmed_erasure_ids=sorted(unconfirmed_ids))
    return missing


def describe_unarchived_uploads(plan: TakeOverPlan) -> str:
    uploads = ", ".join(f"{key} up to sequence {value}" for key, value in plan.unarchived_sequences.items())
    return (
        "This cluster has acknowledged uploads that its continuous backup lacks, so the cluster that took "
        f"over may lack them too. They stay in this copy: {uploads}."
    )
