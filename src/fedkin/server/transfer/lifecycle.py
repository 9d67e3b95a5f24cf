"""A federation's phase, and what its backups, restores and moves record. Each operation can be retried."""

import asyncio

from msgspec.structs import replace

from fedkin.ledger import lookups
from fedkin.ledger.records import BackupRecord, DeletionRecord, PhaseRecord
from fedkin.ledger.sequences import list_gaps
from fedkin.ledger.state import Client, Federation
from fedkin.protocol.admin import RestoreGap, RestoreReport
from fedkin.protocol.errors import ConflictError, InvalidRequestError
from fedkin.protocol.transfer import (
    PhaseChange,
    PhaseStatus,
    is_same_import,
)
from fedkin.server.node import Node
from fedkin.server.operations.preconditions import Precondition, report_partial_change
from fedkin.server.state.phases import (
    compute_counter_floor,
    create_phase_status,
)
from fedkin.server.timeouts import COMPLETION_TIMEOUT_S
from fedkin.server.transfer.reordered_uploads import list_reordered_uploads

_CLIENTS_PER_STEP = 1024


class LifecycleService:
    def __init__(self, node: Node) -> None:
        self._admin = node.admin
        self._context = node.context
        self._archive = node.archive

    async def get_phase(self, name: str) -> PhaseStatus:
        await self._admin.wait_until_current()
        cluster_id, state = self._context.config.cluster_id, self._context.state
        location, is_pending = state.cluster.locations.get(name), name in state.cluster.pending_moves
        if location and name not in state.federations:
            return PhaseStatus(cluster_id, "moved", 0, None, location, is_pending)
        federation = self._context.registry.get_runtime(name).federation
        return create_phase_status(self._context.config, state, federation)

    async def change_phase(self, name: str, change: PhaseChange, precondition: Precondition) -> PhaseStatus:
        """Raises `ConflictError` if another change came first, or if the current phase does not permit it."""
        if (change.phase == "moved") != (change.location is not None):
            raise InvalidRequestError("location is required for the phase 'moved', and for no other")
        status, generation = await self.get_phase(name), change.expected_generation
        federation = self._context.state.federations.get(name)
        # A suspension in place starts a history, so its repetition finds another one, of the same import.
        history_id = status.history_id
        is_suspended = change.phase == status.phase == "suspended" and status.generation == generation + 1
        if is_suspended and is_same_import(change.history_id, history_id):
            return status
        precondition.check_history(self._context, federation)
        if (status.phase, change.phase) == ("suspended", "active"):
            raise ConflictError(f"federation {name!r} was suspended meanwhile, so it needs a resumption")
        floor = max(compute_counter_floor(), change.min_counter_floor)
        record = PhaseRecord(name, generation, change.phase, change.location, floor, change.is_pending)
        if change.is_rehearsal and (
            not federation
            or change.phase != "active"
            or not (status.phase == "importing" or federation.lifecycle.is_rehearsal)
        ):
            raise InvalidRequestError("is_rehearsal applies only to the activation of an import")
        if change.is_rehearsal or (change.phase, status.archive_state) == ("active", "rehearsal"):
            record = replace(record, rehearsal_origin_id=status.origin_id)
        await self._context.ledger.commit(_complete_record(record, federation) if federation else record)
        if change.phase == "suspended":  # So that another cluster can take the federation over next.
            await self._archive.wait_until_archived(name, COMPLETION_TIMEOUT_S)
        with report_partial_change():
            status = await self.get_phase(name)
        expected = (change.phase, generation + 1 if status.history_id else 0, change.location)
        is_replaced = not is_same_import(status.history_id, history_id)
        if is_replaced or (status.phase, status.generation, status.location) != expected:
            raise ConflictError(
                f"federation {name!r} is {status.phase} in generation {status.generation}, and cannot become "
                f"{change.phase} from generation {generation}"
            )
        return status

    async def abandon_import(self, name: str, source_id: str, precondition: Precondition) -> bool:
        """Delete the import from `source_id` unless it has ended. Return whether it never served here."""
        await self._admin.wait_until_current()
        if federation := self._context.state.federations.get(name):
            lifecycle = federation.lifecycle
            if lifecycle.imported and lifecycle.imported.source_id == source_id:
                precondition.check_history(self._context, federation)
                await self._context.ledger.commit(
                    DeletionRecord(name, lifecycle.import_position, "importing")
                )
        return self._context.state.cluster.abandoned_imports.get(name) == source_id

    async def record_backup(self, name: str, time_s: float) -> None:
        """A suspended federation's file has its restore point's time, which can precede an upload."""
        federation = await self._admin.read_federation(name)
        lifecycle = federation.lifecycle
        if (
            lifecycle.phase == "suspended"
            and lifecycle.restore_point
            and lifecycle.restore_point[1] == time_s
        ):
            clients = [each for each in federation.clients_by_index if each.replaced_upload_id]
            uploads = await lookups.find_last_uploads(self._context.replica, clients)
            uploads += await list_reordered_uploads(self._context.replica, federation)
            time_s = max([time_s, *(each.received_at_s for each in uploads if each)])
        await self._context.ledger.commit(BackupRecord(name, time_s))

    async def get_restore_report(self, name: str) -> RestoreReport | None:
        federation = await self._admin.read_federation(name)
        if not (restore_point := federation.lifecycle.restore_point):
            return None
        gaps: list[RestoreGap] = []
        for start in range(0, len(clients := federation.clients_by_index), _CLIENTS_PER_STEP):
            gaps += filter(None, map(_describe_restore_gap, clients[start : start + _CLIENTS_PER_STEP]))
            await asyncio.sleep(0)
        progress = federation.lifecycle.imported
        return RestoreReport(*restore_point, gaps, progress.omissions if progress else [])


def _complete_record(record: PhaseRecord, federation: Federation) -> PhaseRecord:
    lifecycle = federation.lifecycle
    is_activation = (lifecycle.phase, record.phase) == ("importing", "active")
    if is_activation and lifecycle.imported and lifecycle.imported.is_copied:
        raise ConflictError(
            f"this cluster started from copies of an unfinished import of {federation.name!r}, "
            "which may have served since: run 'fedkin federation suspend' and 'resume' on it"
        )
    # The floor of a restore in place also names the new history.
    floor = max(record.counter_floor, lifecycle.history_start_ms + 1)
    return replace(record, counter_floor=floor, history=lifecycle.history_key)


def _describe_restore_gap(client: Client) -> RestoreGap | None:
    if not (mark := client.restore_mark):
        return None
    next_sequence = 0 if (mark.next_sequence or 0) > mark.sequence_floor else mark.next_sequence
    # The first upload may be a retry, so later gaps count too. `next_sequence` describes the one before it.
    skipped_ranges = tuple(
        (first, last)
        for first, last in sorted([*mark.closed_ranges, *list_gaps(client.used_sequences)])
        if last < mark.sequence or (mark.next_sequence or 0) < first <= last < mark.sequence_floor
    )
    return RestoreGap(
        client.client_id, bool(client.token_hash), mark.sequence, mark.version, next_sequence, skipped_ranges
    )
