"""Feeds an import from a continuous backup. Its progress is in the ledger, so any node can continue it."""

import asyncio
from collections import deque
from collections.abc import Callable

import msgspec
import numpy as np
import structlog
from msgspec.structs import replace
from numpy.typing import NDArray

from fedkin.ledger.rules.ages import find_age
from fedkin.ledger.rules.export_checks import list_required_ids
from fedkin.ledger.rules.imports import CLIENT_DECODER, MODEL_DECODER
from fedkin.ledger.state import Backfill, Federation
from fedkin.object_store import ObjectStore
from fedkin.protocol.concurrency import gather_calls
from fedkin.protocol.errors import ConflictError, NotFoundError
from fedkin.protocol.transfer import (
    ARCHIVE_SOURCE_MARKER,
    MAX_BATCH_PAYLOAD_BYTES,
    BackfillRows,
    BatchKind,
    ExportBase,
    ExportDefinition,
    ExportedUpload,
    PageRows,
    PhaseChange,
    UploadBatch,
)
from fedkin.protocol.upload_batches import split_uploads
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.directory import BackupDirectory, MissingObjectError, list_backups
from fedkin.server.backup.formats import BackupId, ClientPage, Manifest, Segment, SegmentContent
from fedkin.server.backup.predecessors import BackfillSegment, find_source_backup, list_backfill_segments
from fedkin.server.backup.segment_reader import SegmentReader
from fedkin.server.node import Node
from fedkin.server.operations.preconditions import Precondition
from fedkin.server.state.phases import get_history_id
from fedkin.server.transfer.backfill_importer import BackfillImporter
from fedkin.server.transfer.exporter import ROWS_PER_PAGE
from fedkin.server.transfer.importer import Importer
from fedkin.server.transfer.lifecycle import LifecycleService

_CONCURRENT_READER_COUNT = 16
_CONCURRENT_BATCH_COUNT = 3

_logger = structlog.get_logger()


async def start_restore(
    node: Node,
    store: ObjectStore,
    name: str,
    origin_id: str,
    replaced_history_id: str,
    skipped_count: int = 0,
) -> None:
    """Create the import of the latest backup but `skipped_count`. A `Restorer` on one node then feeds it."""
    backup_ids = [
        each
        for each in await list_backups(store)
        if each.federation == name and origin_id in ("", each.origin_id)
    ]
    if len(origin_ids := sorted({each.origin_id for each in backup_ids})) > 1:
        raise ConflictError(
            f"the archive has several federations {name!r}: pass --origin with one of {', '.join(origin_ids)}"
        )
    backup_count = 0
    for backup_id in reversed(backup_ids):
        directory = BackupDirectory(store, backup_id)
        manifest = await directory.find_latest_manifest()
        if manifest and (backup_count := backup_count + 1) > skipped_count:
            definition = await directory.read_value(manifest.definition_name, ExportDefinition)
            source_id = (
                definition.source_id + ARCHIVE_SOURCE_MARKER + backup_id.format_name().removeprefix(name)
            )
            if await _is_restored(node, name, source_id, replaced_history_id):
                return
            definition = replace(definition, name=name, source_id=source_id, base=None)
            await Importer(node).start_import(definition, replaced_history_id, _create_precondition())
            return
    if backup_count:
        raise NotFoundError(
            f"the archive {store.url} has {backup_count - 1} previous backups of federation {name!r}, "
            f"expected at least {skipped_count}"
        )
    raise NotFoundError(f"the archive {store.url} has no backup of federation {name!r}")


async def _is_restored(node: Node, name: str, source_id: str, replaced_history_id: str) -> bool:
    """Return whether the import has ended. Raises `ConflictError` if another federation has the name."""
    await node.admin.wait_until_current()
    state = node.context.state
    federation = state.federations.get(name)
    if not federation or get_history_id(node.config.cluster_id, state, federation) == replaced_history_id:
        return False
    lifecycle = federation.lifecycle
    if lifecycle.imported and lifecycle.imported.source_id == source_id and lifecycle.generation <= 1:
        return lifecycle.phase != "importing"
    raise ConflictError(f"federation {name!r} already exists in this cluster: pass --replace to delete it")


def find_restored_backup(federation: Federation) -> BackupId | None:
    """Return the backup from which the federation still has to import."""
    lifecycle = federation.lifecycle
    return (
        find_source_backup(federation)
        if lifecycle.phase == "importing" or lifecycle.pending_backfill
        else None
    )


class Restorer:
    """The backup's owner may still run, and replace objects. A damaged row is logged and left out."""

    def __init__(self, node: Node, store: ObjectStore, backup_id: BackupId, federation: Federation) -> None:
        assert federation.lifecycle.imported
        self._node = node
        self._name, self._source_id = federation.name, federation.lifecycle.imported.source_id
        self._history_id = get_history_id(node.config.cluster_id, node.context.state, federation)
        self._import_position = federation.lifecycle.import_position
        self._directory = BackupDirectory(store, backup_id)
        self._importer = BackfillImporter(node, self._import_position)
        self._batch_slots = asyncio.Semaphore(_CONCURRENT_BATCH_COUNT)

    async def restore_backup(self, is_assigned: Callable[[], bool]) -> None:
        """Raises `FedkinError`."""
        if self._get_federation().lifecycle.phase == "importing":
            await self._import_clients()
            return
        manifest = await self._read_manifest()
        segments = deque(await list_backfill_segments(self._directory, manifest))
        while segments:  # Each reader is released with its content.
            if not is_assigned():
                return
            await self._import_segment(manifest, segments.popleft())
        rows = BackfillRows([], self._get_backfill().base.position, is_last=True)
        await self._importer.import_rows(self._name, self._source_id, rows)
        _logger.info("backfill_finished", federation=self._name)

    async def _import_clients(self) -> None:
        manifest, importer = await self._read_manifest(), Importer(self._node)
        precondition, cursor = _create_precondition(self._history_id), manifest.cursor
        if not (summary := manifest.summary):
            raise ArchiveContentError("the manifest of the continuous backup has no summary")
        definition = await self._directory.read_value(manifest.definition_name, ExportDefinition)
        definition = replace(definition, name=self._name, source_id=self._source_id)
        base = ExportBase(
            manifest.after_upload_id,
            cursor.upload_id,
            cursor.model_position,
            summary.upload_count,
            manifest.model_ages,
        )
        if (backfill := self._get_federation().lifecycle.backfill) and backfill.base != base:
            await importer.start_import(definition, self._history_id, precondition)  # Its manifest is gone.
            return
        pages = await self._read_client_pages(manifest)
        await importer.start_import(replace(definition, base=base), "", precondition)
        if self._get_backfill().base != base:
            return
        required_ids = await asyncio.to_thread(_list_required_ids, pages)
        missing_ids = await self._import_required_uploads(manifest, required_ids)
        for page in pages:
            rows = await self._mark_lost_uploads(page, missing_ids) if missing_ids else page
            page_rows = PageRows(
                [], rows, summary, cursor, page is pages[-1], upload_ages=manifest.upload_ages
            )
            await importer.import_rows(self._name, page_rows, precondition)
        await LifecycleService(self._node).change_phase(self._name, PhaseChange(0, "suspended"), precondition)

    async def _read_client_pages(self, manifest: Manifest) -> list[list[bytes]]:
        """Return each client's last row, in the order of the indexes, and at least one page."""
        latest: dict[int, tuple[int, bytes]] = {}

        async def read_rows(object_index: int, name: str) -> None:
            rows = (await self._directory.read_value(name, ClientPage)).clients
            indexes = await asyncio.to_thread(lambda: [CLIENT_DECODER.decode(row).index for row in rows])
            for index, row in zip(indexes, rows, strict=True):
                latest[index] = max(latest.get(index, (-1, b"")), (object_index, row))

        await gather_calls(
            (read_rows(*each) for each in enumerate(manifest.client_names)), _CONCURRENT_READER_COUNT
        )
        rows = [latest[index][1] for index in sorted(latest)]
        return [rows[start : start + ROWS_PER_PAGE] for start in range(0, len(rows), ROWS_PER_PAGE)] or [[]]

    async def _import_required_uploads(self, manifest: Manifest, required_ids: NDArray[np.int64]) -> set[int]:
        """Return the ids of those whose payloads the backup lacks."""
        backfill = self._get_backfill()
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
                    add_segments(await self._read_manifest())
                    continue
                content.uploads += [
                    each for each in uploads if each.upload_id in payloads and each.upload_id in missing_ids
                ]
                content.payloads |= payloads
                missing_ids.difference_update(payloads)
                if sum(map(len, content.payloads.values())) >= MAX_BATCH_PAYLOAD_BYTES // 2:
                    await self._import_uploads(content, "required")
                    content = SegmentContent()
            await self._import_uploads(content, "required")

        add_segments(manifest)
        await gather_calls(import_segments() for _ in range(_CONCURRENT_READER_COUNT))
        return missing_ids

    async def _mark_lost_uploads(self, rows: list[bytes], missing_ids: set[int]) -> list[bytes]:
        """Return the rows, in which the models with a missing input are marked for a rebuild."""
        clients, lost = list(map(CLIENT_DECODER.decode, rows)), SegmentContent()
        for client in clients:
            if client.model and not missing_ids.isdisjoint(client.model.get_upload_ids()):
                client.has_erased_input = True
            if (upload := client.upload) and upload.upload_id in missing_ids:
                _logger.error(
                    "upload_lost", federation=self._name, client_id=client.client_id, sequence=upload.sequence
                )
                lost.uploads.append(
                    ExportedUpload(
                        upload.upload_id, upload.get_receipt(), upload.ordinal, upload.received_at_s, True
                    )
                )
        await self._import_uploads(lost, "required")
        return list(map(msgspec.msgpack.encode, clients))

    async def _import_segment(self, manifest: Manifest, reader: BackfillSegment) -> None:
        backfill, segment = self._get_backfill(), reader.ranges
        base, after_position = backfill.base, max(backfill.last_source_position, manifest.history_horizon)
        has_uploads = (
            backfill.last_source_upload_id < segment.last_upload_id
            and segment.first_upload_id <= base.upload_id
        )
        if not has_uploads and (
            segment.last_position <= after_position or segment.first_position > base.position
        ):
            return
        try:
            content = await reader.read_rows()
            content.uploads = [
                each for each in content.uploads if base.after_upload_id < each.upload_id <= base.upload_id
            ]
            retained_ids = (each.upload_id for each in content.uploads if each.is_retained)
            content.payloads = await reader.read_payloads(
                {
                    each
                    for each in retained_ids
                    if each > manifest.upload_horizon and not backfill.has_upload(each)
                }
            )
        except ArchiveContentError as error:
            if not await reader.is_listed():
                raise
            _logger.error("backup_damaged", federation=self._name, cause=str(error))
            return
        for receipt in (each.receipt for each in reader.damaged_uploads):
            _logger.error(
                "upload_lost", federation=self._name, client_id=receipt.client_id, sequence=receipt.sequence
            )
        retention_s = self._get_federation().settings.upload_retention_s

        def select_rows() -> None:
            content.uploads = [
                each
                if each.upload_id in content.payloads
                else replace(
                    each,
                    is_retained=False,
                    expiry_age_s=int(max(0, find_age(manifest.upload_ages, each.upload_id) - retention_s)),
                )
                for each in content.uploads
            ]
            if segment.first_position <= after_position or segment.last_position > base.position:
                content.models = [
                    row
                    for row in content.models
                    if after_position < MODEL_DECODER.decode(row).round_id <= base.position
                ]

        await asyncio.to_thread(select_rows)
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

    async def _read_manifest(self) -> Manifest:
        if not (manifest := await self._directory.find_latest_manifest()):
            raise MissingObjectError(
                f"the archive lacks the backup from which federation {self._name!r} is being restored: "
                "check its mount, restore it again, or run 'fedkin federation abandon-backfill'"
            )
        return manifest

    def _get_federation(self) -> Federation:
        federation = self._node.context.registry.get_runtime(self._name).federation
        if federation.lifecycle.import_position != self._import_position:
            raise ConflictError(f"the import of federation {self._name!r} was replaced meanwhile")
        return federation

    def _get_backfill(self) -> Backfill:
        if not (backfill := self._get_federation().lifecycle.backfill):
            raise ConflictError(f"the import of federation {self._name!r} has rows from another source")
        return backfill


def _create_precondition(history_id: str = "") -> Precondition:
    return Precondition(lambda: False, history_id)


def _list_required_ids(pages: list[list[bytes]]) -> NDArray[np.int64]:
    return np.unique(
        np.concatenate([list_required_ids(list(map(CLIENT_DECODER.decode, page))) for page in pages])
    )
