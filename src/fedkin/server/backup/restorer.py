"""Feeds an import from a continuous backup. Its progress is in the ledger, so any node can continue it."""

import asyncio
from collections.abc import Callable

import numpy as np
import structlog
from msgspec.structs import replace

from fedkin.ledger.records import AcceptMissingRecord, OmissionRecord
from fedkin.ledger.rules.backfill import can_reserve_ids
from fedkin.ledger.state import Backfill, Federation
from fedkin.object_store import ObjectStore
from fedkin.protocol.concurrency import gather_calls
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.transfer import (
    MAX_BATCH_PAYLOAD_BYTES,
    MAX_OMISSION_LENGTH,
    BackfillRows,
    BatchKind,
    HistoryId,
    Omission,
    PageRows,
    PhaseChange,
    UploadBatch,
)
from fedkin.protocol.upload_batches import split_uploads
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.client_rows import CONCURRENT_READER_COUNT, read_imported_clients
from fedkin.server.backup.directory import BackupDirectory, MissingObjectError
from fedkin.server.backup.formats import BackupId, Manifest, Segment, SegmentContent
from fedkin.server.backup.predecessors import BackfillSegment, find_source_backup
from fedkin.server.backup.restore_source import RestoreSource, list_client_rows, read_source
from fedkin.server.backup.restored_rows import mark_lost_inputs, read_segment
from fedkin.server.backup.segment_reader import SegmentReader
from fedkin.server.backup.whole_restore import WholeRestore
from fedkin.server.node import Node
from fedkin.server.operations.preconditions import Precondition
from fedkin.server.state.phases import get_history_id
from fedkin.server.transfer.backfill_importer import BackfillImporter
from fedkin.server.transfer.exporter import ROWS_PER_PAGE
from fedkin.server.transfer.import_steps import commit_import_record
from fedkin.server.transfer.importer import Importer
from fedkin.server.transfer.lifecycle import LifecycleService

_CONCURRENT_BATCH_COUNT = 3

_logger = structlog.get_logger()


def find_restored_backup(federation: Federation) -> BackupId | None:
    """Return the backup from which the federation still has to import."""
    lifecycle = federation.lifecycle
    return (
        find_source_backup(federation)
        if lifecycle.phase == "importing" or lifecycle.pending_backfill
        else None
    )


class Restorer:
    """The backup's owner may still run, and replace objects. The ledger records each omitted row."""

    def __init__(self, node: Node, store: ObjectStore, backup_id: BackupId, federation: Federation) -> None:
        assert federation.lifecycle.imported
        self._node = node
        self._name, self._source_id = federation.name, federation.lifecycle.imported.source_id
        self._history_id = get_history_id(node.config.cluster_id, node.context.state, federation)
        self._import_position = federation.lifecycle.import_position
        self._store = store
        accepts_missing = federation.lifecycle.imported.accepts_missing
        self._directory = BackupDirectory(store, backup_id, omits_unreadable=accepts_missing)
        self._importer = BackfillImporter(node, self._import_position)
        self._batch_slots = asyncio.Semaphore(_CONCURRENT_BATCH_COUNT)

    async def restore_backup(self, has_turn: Callable[[], bool]) -> None:
        """Raises `FedkinError`."""
        if (federation := self._get_federation()).lifecycle.phase == "importing":
            await self._import_clients(await read_source(self._directory))
            return
        base = (backfill := self._get_backfill()).base
        source = await read_source(self._directory, await read_imported_clients(federation, backfill))
        await self._record_omissions([each for each in source.omissions if not each.is_required])
        if source.base.upload_id < base.upload_id or source.base.position < base.position:
            text = f"Older uploads and lineages after round {source.summary.round_id}: their manifest is lost"
            await self._record_omissions([Omission(text)])
        for segment in source.segments:
            if not has_turn():
                return
            await self._import_segment(source, segment)
        rows = BackfillRows([], self._get_backfill().base.position, is_last=True)
        await self._importer.import_rows(self._name, self._source_id, rows)
        _logger.info("backfill_finished", federation=self._name)

    async def _import_clients(self, source: RestoreSource) -> None:
        manifest, summary, base, importer = source.manifest, source.summary, source.base, Importer(self._node)
        precondition, cursor = Precondition(lambda: False, self._history_id), manifest.cursor
        definition = replace(source.definition, name=self._name, source_id=self._source_id)
        lifecycle = self._get_federation().lifecycle
        backfill, progress, has_backfill = lifecycle.backfill, lifecycle.imported, True
        assert progress
        if backfill and backfill.base != base:  # Its manifest is gone.
            status = await importer.start_import(
                definition, self._history_id, precondition, skipped_claim_index=lifecycle.skipped_claim_index
            )
            if progress.accepts_missing:
                position = HistoryId.parse_text(status.history_id).import_position
                await commit_import_record(self._node.context, AcceptMissingRecord(self._name, position))
            return
        if not backfill and (progress.last_source_upload_id or not can_reserve_ids(base)):
            await importer.start_import(definition, "", precondition)
            restore = WholeRestore(importer, precondition, source, progress, self._record_omissions)
            missing_ids, has_backfill = await restore.import_history(), False
        else:
            await importer.start_import(replace(definition, base=base), "", precondition)
            if self._get_backfill().base != base:
                return
            missing_ids = await self._import_required_uploads(source)
        if missing_ids:
            required_ids = (await read_source(self._directory)).clients.required_ids
            if not missing_ids.issubset(required_ids.tolist()):
                raise MissingObjectError("the backup's owner has expired a required upload meanwhile")
        await self._record_omissions(source.omissions)
        all_rows = await list_client_rows(source, self._store)
        pages = [
            all_rows[start : start + ROWS_PER_PAGE] for start in range(0, len(all_rows) or 1, ROWS_PER_PAGE)
        ]
        for page in pages:
            rows, lost, omissions = mark_lost_inputs(page, missing_ids) if missing_ids else (page, [], [])
            await self._record_omissions(omissions)
            for receipt in (each.receipt for each in lost):
                _logger.error(
                    "upload_lost",
                    federation=self._name,
                    client_id=receipt.client_id,
                    sequence=receipt.sequence,
                )
            if has_backfill:
                await self._import_uploads(SegmentContent(lost), "required")
            page_rows = PageRows(
                [], rows, summary, cursor, page is pages[-1], upload_ages=manifest.upload_ages
            )
            await importer.import_rows(self._name, page_rows, precondition)
        await LifecycleService(self._node).change_phase(self._name, PhaseChange(0, "suspended"), precondition)

    async def _import_required_uploads(self, source: RestoreSource) -> set[int]:
        """Return the ids of those whose payloads the backup lacks."""
        backfill, required_ids = self._get_backfill(), source.clients.required_ids
        missing_ids = set(
            np.setdiff1d(required_ids, np.frombuffer(backfill.required_source_ids, np.int64)).tolist()
        )
        segments, known_names = list[Segment](), set[str]()

        def add_segments(manifest: Manifest) -> None:
            for each in manifest.list_segments():
                start, end = required_ids.searchsorted([each.first_upload_id, each.last_upload_id + 1])
                if start < end and each.payload_count and each.name not in known_names:
                    segments.append(each)
                    known_names.add(each.name)

        async def import_segments() -> None:
            content = SegmentContent()
            while segments:
                reader = SegmentReader(self._directory, segments.pop())
                try:
                    uploads, payloads = await reader.read_index(), await reader.read_payloads(missing_ids)
                except ArchiveContentError:
                    add_segments(await self._directory.find_latest_manifest() or source.manifest)
                    continue
                known_ids = {each.upload_id for each in uploads if source.clients.knows_upload(each.receipt)}
                payloads = {
                    key: each for key, each in payloads.items() if key in known_ids and key in missing_ids
                }
                content.uploads += [each for each in uploads if each.upload_id in payloads]
                content.payloads |= payloads
                missing_ids.difference_update(payloads)
                if sum(map(len, content.payloads.values())) >= MAX_BATCH_PAYLOAD_BYTES // 2:
                    await self._import_uploads(content, "required")
                    content = SegmentContent()
            await self._import_uploads(content, "required")

        add_segments(source.manifest)
        await gather_calls(import_segments() for _ in range(CONCURRENT_READER_COUNT))
        return missing_ids

    async def _import_segment(self, source: RestoreSource, reader: BackfillSegment) -> None:
        backfill, segment = self._get_backfill(), reader.ranges
        base, after_position = (
            backfill.base,
            max(backfill.last_source_position, source.manifest.history_horizon),
        )
        has_uploads = (
            backfill.last_source_upload_id < segment.last_upload_id
            and segment.first_upload_id <= base.upload_id
        )
        if not has_uploads and (
            segment.last_position <= after_position or segment.first_position > base.position
        ):
            return
        content, omissions = await read_segment(
            source, reader, base, after_position, lambda upload_id: not backfill.has_upload(upload_id)
        )
        await self._record_omissions(omissions)
        await self._import_uploads(content, "backfill")
        if content.models:  # The next segment can have further lineages of the last position.
            rows = BackfillRows(content.models, min(segment.last_position, base.position) - 1, is_last=False)
            await self._importer.import_rows(self._name, self._source_id, rows)

    async def _import_uploads(self, content: SegmentContent, kind: BatchKind) -> None:
        """A retained upload without a payload is imported as lost."""

        async def import_batch(batch: UploadBatch) -> None:
            async with self._batch_slots:
                for upload_id in (each.upload_id for each in batch.uploads if each.is_retained):
                    batch.payloads[upload_id] = bytes(content.payloads.get(upload_id, b"")) or None
                await self._importer.import_uploads(self._name, self._source_id, batch)

        after_id = self._get_backfill().last_source_upload_id
        payload_size_bytes = max(map(len, content.payloads.values()), default=1)
        uploads = sorted(
            (each for each in content.uploads if each.upload_id > after_id), key=lambda each: each.upload_id
        )
        await gather_calls(map(import_batch, split_uploads(uploads, payload_size_bytes, after_id, kind)))

    async def _record_omissions(self, omissions: list[Omission]) -> None:
        context = self._node.context
        for omission in omissions:
            _logger.error("restore_omitted", federation=self._name, cause=omission.description)
            if context.state.cluster.level >= 2:
                omission = replace(omission, description=omission.description[:MAX_OMISSION_LENGTH])
                await commit_import_record(
                    context, OmissionRecord(self._name, self._import_position, omission)
                )

    def _get_federation(self) -> Federation:
        federation = self._node.context.registry.get_runtime(self._name).federation
        if federation.lifecycle.import_position != self._import_position:
            raise ConflictError(f"the import of federation {self._name!r} was replaced meanwhile")
        return federation

    def _get_backfill(self) -> Backfill:
        if not (backfill := self._get_federation().lifecycle.backfill):
            raise ConflictError(f"the import of federation {self._name!r} has rows from another source")
        return backfill
