"""Compares a suspended or importing copy of a federation with its chain."""

from msgspec.structs import replace

from fedkin.ledger.state import Federation, LedgerState
from fedkin.protocol.archive import ControlRecord, TakeOverPlan
from fedkin.protocol.extensions import count_missing_extensions
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.take_over import list_changed_settings, repeat_changed_settings
from fedkin.protocol.transfer import (
    ExportSummary,
    HistoryId,
    PhaseStatus,
    get_source_history_id,
)
from fedkin.server.archive.chains import may_continue_chain
from fedkin.server.archive.objects import ArchiveObjects


def list_edited_settings(federation: Federation, status: PhaseStatus) -> list[str]:
    """Return the settings that were set during the suspension. Of those that release 0.5.0 has applied, only
    a value that differs from the import's tells.
    """
    imported, names = federation.lifecycle.imported, set(federation.lifecycle.overriding_setting_names)
    if imported and imported.summary and not status.has_served:
        names.update(list_changed_settings(federation.settings, imported.summary.settings))
    return sorted(names)


async def compare_with_chain(
    objects: ArchiveObjects,
    state: LedgerState,
    federation: Federation,
    status: PhaseStatus,
    plan: TakeOverPlan,
    head: ControlRecord,
) -> TakeOverPlan:
    """Add what follows from the copy's place in the history that ends with `head`."""
    imported, is_later = federation.lifecycle.imported, True
    if imported and status.phase == "importing":
        is_source = head.history_id == imported.source_id
        return replace(plan, blocks_move=not (is_source or may_continue_chain(state, federation, head)))
    count = count_missing_extensions(status.extensions, head.extensions, head.extension_count)
    plan = replace(plan, missing_extension_count=count)
    if imported and imported.summary and not status.has_served:
        history_id = get_source_history_id(imported.source_id)
        if not await _has_history(objects, head, status, history_id, imported.summary):
            cause = "it has no record of the cluster's history from which the backup was read"
            return replace(
                plan,
                chain_state="incomplete",
                cause=cause,
                lacks_history=True,
                later_settings=await _find_later_settings(objects, head, imported.summary),
                unconfirmed_erasure_ids=plan.erased_ids,
            )
        is_later = head.history_id != history_id or head.round_id >= imported.summary.round_id
    if not is_later:
        return plan
    if status.has_served:
        names = await _list_unarchived_settings(objects, federation, head)
        plan = replace(plan, kept_setting_names=sorted({*plan.kept_setting_names, *names}))
    return replace(plan, later_settings=head.settings)


async def _has_history(
    objects: ArchiveObjects, head: ControlRecord, status: PhaseStatus, history_id: str, summary: ExportSummary
) -> bool:
    """Whether a record is of the history `history_id`, or of a move's destination that continues it.

    Round ids continue across moves, and only a restore, which begins another history, changes the floor.
    """
    own_id = HistoryId.parse_text(status.history_id)._replace(restore_count=0)
    async for record in objects.iterate_records(head.federation, head.origin_id):
        is_successor = record.counter_floor == summary.counter_floor and record.round_id > summary.round_id
        # Copies of the disks hold an unfinished import that has served since, with another `restore_count`.
        is_own = HistoryId.parse_text(record.history_id)._replace(restore_count=0) == own_id
        if is_successor or record.history_id == history_id or is_own:
            return True
    return False


async def _find_later_settings(
    objects: ArchiveObjects, head: ControlRecord, summary: ExportSummary
) -> FederationSettings:
    """Without a common history, only the clocks tell which of the chain's changes followed the backup."""
    base = head
    async for base in objects.iterate_records(head.federation, head.origin_id):
        if base.time_ms < 1000 * summary.time_s:
            break
    return repeat_changed_settings(summary.settings, base.settings, head.settings)


async def _list_unarchived_settings(
    objects: ArchiveObjects, federation: Federation, head: ControlRecord
) -> list[str]:
    """A value that no record has was set after this cluster had lost the chain."""
    names = set(list_changed_settings(federation.settings, head.settings))
    async for record in objects.iterate_records(head.federation, head.origin_id):
        names.intersection_update(list_changed_settings(federation.settings, record.settings))
        if not names:
            break
    return sorted(names)
