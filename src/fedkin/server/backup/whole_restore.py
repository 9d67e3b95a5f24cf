"""Imports all uploads and lineages of a backup before its clients, so that no upload ids are reserved.

A backfill reserves the whole span of the source's ids, which includes the reservations of the source's own
imports. This import closes those gaps, and so ends the doubling of the spans.
"""

import asyncio
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from fedkin.ledger.rules.imports import CLIENT_DECODER
from fedkin.ledger.state import ImportProgress
from fedkin.protocol.transfer import ExportCursor, ExportedUpload, Omission, PageRows
from fedkin.protocol.upload_batches import split_uploads
from fedkin.server.backup.formats import SegmentContent
from fedkin.server.backup.predecessors import BackfillSegment, open_required_segments
from fedkin.server.backup.restore_source import RestoreSource
from fedkin.server.backup.restored_rows import describe_latest_upload, read_segment
from fedkin.server.operations.preconditions import Precondition
from fedkin.server.transfer.importer import Importer

_REQUIRED_UPLOADS_PER_STEP = 32


class WholeRestore:
    def __init__(
        self,
        importer: Importer,
        precondition: Precondition,
        source: RestoreSource,
        progress: ImportProgress,
        record_omissions: Callable[[list[Omission]], Awaitable[None]],
    ) -> None:
        self._importer, self._precondition, self._source = importer, precondition, source
        self._name = source.directory.backup_id.federation
        self._last_id, self._last_position = progress.last_source_upload_id, progress.cursor.model_position
        self._record_omissions = record_omissions
        self._missing_ids: set[int] = set(source.clients.required_ids.tolist())
        self._required: list[tuple[ExportedUpload, BackfillSegment | None]] = []
        """The uploads that no other segment may have, with the highest id first."""

    async def import_history(self) -> set[int]:
        """Return the ids of the required uploads whose payloads the backup lacks."""
        source, base = self._source, self._source.base
        await self._list_required_uploads()
        for segment in source.segments:
            content, omissions = await read_segment(source, segment, base, base.position, self._needs_payload)
            await self._record_omissions(omissions)
            if content.uploads:
                await self._import_required_uploads(content.uploads[0].upload_id - 1)
                await self._import_uploads(content, content.uploads[-1].upload_id)
        await self._import_required_uploads(base.upload_id)
        for segment in (each for each in source.segments if each.ranges.last_position > self._last_position):
            content, omissions = await read_segment(
                source, segment, base, self._last_position, lambda _: False
            )
            await self._record_omissions(omissions)
            if content.models:  # The next segment can have further lineages of the last position.
                self._last_position = min(segment.ranges.last_position, base.position) - 1
                cursor = ExportCursor(model_position=self._last_position)
                rows = PageRows(content.models, [], source.summary, cursor, False, model_ages=base.model_ages)
                await self._importer.import_rows(self._name, rows, self._precondition)
        return self._missing_ids

    def _needs_payload(self, upload_id: int) -> bool:
        """A repeated attempt reads the required payloads again, to learn which are missing."""
        return upload_id > self._last_id or upload_id in self._missing_ids

    async def _list_required_uploads(self) -> None:
        source = self._source
        clients = await asyncio.to_thread(list, map(CLIENT_DECODER.decode, source.clients.rows.values()))
        required: dict[int, tuple[ExportedUpload, BackfillSegment | None]] = {
            each.upload.upload_id: (describe_latest_upload(each.upload), None)
            for each in clients
            if each.upload
        }
        for segment in open_required_segments(source.directory, source.manifest):
            content, _ = await read_segment(
                source, segment, source.base, source.base.position, lambda _: False
            )
            uploads = (each for each in content.uploads if each.upload_id in self._missing_ids)
            required |= {each.upload_id: (each, segment) for each in uploads}
        self._required = [required[upload_id] for upload_id in sorted(required, reverse=True)]

    async def _import_required_uploads(self, last_id: int) -> None:
        while self._required and self._required[-1][0].upload_id <= last_id:
            step_id = self._required[-_REQUIRED_UPLOADS_PER_STEP:][0][0].upload_id
            await self._import_uploads(SegmentContent(), min(step_id, last_id))

    async def _import_uploads(self, content: SegmentContent, last_id: int) -> None:
        """Add the required uploads up to `last_id`. One without a payload is imported as lost."""
        source, uploads = self._source, {each.upload_id: each for each in content.uploads}
        while self._required and self._required[-1][0].upload_id <= last_id:
            upload, segment = self._required.pop()
            if segment and upload.upload_id not in content.payloads:
                found, _ = await read_segment(
                    source, segment, source.base, source.base.position, upload.upload_id.__eq__
                )
                content.payloads |= found.payloads
            uploads[upload.upload_id] = replace(
                uploads.get(upload.upload_id, upload), is_retained=True, expiry_age_s=0
            )
        self._missing_ids -= content.payloads.keys()
        new_uploads = [uploads[upload_id] for upload_id in sorted(uploads) if upload_id > self._last_id]
        size_bytes = max(map(len, content.payloads.values()), default=1)
        for batch in split_uploads(new_uploads, size_bytes, self._last_id, "new"):
            for upload_id in (each.upload_id for each in batch.uploads if each.is_retained):
                batch.payloads[upload_id] = bytes(content.payloads.get(upload_id, b"")) or None
            await self._importer.import_uploads(self._name, batch, self._precondition)
            self._last_id = batch.uploads[-1].upload_id
