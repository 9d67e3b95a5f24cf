"""Extends and checks the federations' chains. Any number of nodes may do so at once."""

import structlog

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import ChainClaimRecord, ChainConfirmationRecord, ChainConflictRecord, HistoryKey
from fedkin.ledger.state import Federation, ImportProgress, LedgerState
from fedkin.protocol.archive import ControlRecord, get_record_key
from fedkin.protocol.transfer import get_cluster_id, is_move_source
from fedkin.server.archive.objects import ArchiveObjects
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import get_time_ms

_logger = structlog.get_logger()


def may_continue_chain(state: LedgerState, federation: Federation, head: ControlRecord) -> bool:
    """Whether a federation that serves without a claim has every change up to `head`.

    That is so after a move, and after a reset. Any other record shows a rollback or a second owner.
    """
    lifecycle, imported = federation.lifecycle, federation.lifecycle.imported
    is_own = head.writer_id == state.cluster.archive.writer_id
    if is_own and head.phase == "deleted" and imported and is_move_source(imported.source_id):
        return True  # This cluster gave up another copy, while the source of the move went on serving.
    is_predecessor = is_own or head.phase == "moved" or bool(imported and _precedes_import(head, imported))
    imported_time_ms = imported.summary.credential_time_ms if imported and imported.summary else 0
    return is_predecessor and head.credential_time_ms <= max(lifecycle.credential_time_ms, imported_time_ms)


def may_be_rehearsal(cluster_id: str, federation: Federation) -> bool:
    """Whether another cluster's backup from before release 0.5.0 serves here, and has never had a chain.

    Those releases resumed a rehearsal like the real federation, so only a resumption may found its chain.
    """
    lifecycle, imported = federation.lifecycle, federation.lifecycle.imported
    if (
        not (lifecycle.needs_chain and imported and imported.summary)
        or lifecycle.chain
        or lifecycle.last_backup
    ):
        return False
    is_foreign = not is_move_source(imported.source_id) and get_cluster_id(imported.source_id) != cluster_id
    return is_foreign and imported.summary.receipt_round_id is None


def _precedes_import(head: ControlRecord, imported: ImportProgress) -> bool:
    """Whether the source wrote `head`, or the source of an earlier move.

    Round ids continue across moves, and only a restore, which begins another history, changes the floor.
    """
    summary = imported.summary
    return imported.source_id == head.history_id or bool(
        summary and head.counter_floor == summary.counter_floor and head.round_id <= summary.round_id
    )


class Chains:
    def __init__(self, context: NodeContext, objects: ArchiveObjects) -> None:
        self._context = context
        self._objects = objects

    async def advance_chain(self, name: str) -> None:
        """Write the federation's next record, if there is one. Suspend it if another owner has."""
        state = self._context.state
        final_records = state.cluster.archive.final_records
        if record := next((each for each in final_records if each.federation == name), None):
            await self._write_record(record)
            await self.advance_chain(name)
        elif (federation := state.federations.get(name)) and (chain := federation.lifecycle.chain):
            origin_id, index = chain.origin_id, chain.next_index
            intent, head_nonce = chain.intent, chain.head_nonce
            head = await self._objects.read_record(name, origin_id, index - 1) if head_nonce else None
            if head and head.nonce != head_nonce:
                await self._report_conflict(name, intent.nonce if intent else head_nonce)
            elif intent:
                await self._write_record(intent)
            elif await self._objects.read_object(get_record_key(name, origin_id, index), ControlRecord):
                await self._report_conflict(name, head_nonce)
        elif federation and federation.lifecycle.needs_chain:
            await self._claim_chain(federation)

    async def verify_chain(self, name: str) -> None:
        """Advance the chain until a step changes nothing, so that the archive has no unknown record."""
        while True:
            chain_position = self._get_chain_position(name)
            await self.advance_chain(name)
            if self._get_chain_position(name) == chain_position:
                return

    async def detect_new_owner(self, name: str) -> None:
        """Like `verify_chain`, but without a write to the archive."""
        if (federation := self._context.state.federations.get(name)) and (
            chain := federation.lifecycle.chain
        ):
            index, nonce = chain.next_index, chain.intent.nonce if chain.intent else chain.head_nonce
            content = await self._objects.read_chain(name, chain.origin_id, is_head_only=True)
            if content.head and content.head.index >= index and content.head.nonce != nonce:
                await self._report_conflict(name, nonce)
        if federation and federation.lifecycle.needs_chain and not federation.lifecycle.chain:
            await self._claim_chain(federation)

    async def suspend_federation(self, name: str, cause: str) -> None:
        """Give up a chain that cannot be verified. `resume` reads the rest of it, and claims it again."""
        _logger.error("chain_damaged", federation=name, cause=cause)
        federation = self._context.state.federations.get(name)
        chain = federation.lifecycle.chain if federation else None
        await self._report_conflict(
            name, (chain.intent.nonce if chain.intent else chain.head_nonce) if chain else ""
        )

    def _get_chain_position(self, name: str) -> tuple[int, bool] | None:
        federation = self._context.state.federations.get(name)
        chain = federation.lifecycle.chain if federation else None
        return (chain.next_index, bool(chain.intent)) if chain else None

    async def _write_record(self, record: ControlRecord) -> None:
        if await self._objects.write_record(record):
            await self._context.ledger.commit(ChainConfirmationRecord(record.federation, record.nonce))
        else:
            await self._report_conflict(record.federation, record.nonce)

    async def _claim_chain(self, federation: Federation) -> None:
        name, lifecycle, state = federation.name, federation.lifecycle, self._context.state
        generation, history = lifecycle.generation, lifecycle.history_key
        archive_id = state.cluster.archive.archive_id
        origin_id = await self._objects.find_origin_id(federation, self._context.config.cluster_id)
        content = await self._objects.read_chain(name, origin_id, is_head_only=True)
        if content.head and not may_continue_chain(state, federation, content.head):
            await self._report_conflict(name, "", history)
        elif archive_id and (
            content.head or not may_be_rehearsal(self._context.config.cluster_id, federation)
        ):
            record = ChainClaimRecord(name, archive_id, generation, content.record_count, history, origin_id)
            await self._context.ledger.commit(record)

    async def _report_conflict(self, name: str, nonce: str, history: HistoryKey | None = None) -> None:
        outcome = await self._context.ledger.commit(ChainConflictRecord(name, nonce, get_time_ms(), history))
        federation = self._context.state.federations.get(name)
        if outcome.verdict is Verdict.APPLIED and federation and federation.lifecycle.is_fenced:
            _logger.error("federation_fenced", federation=name)
