"""Links an incomplete backup to an earlier one with its old rows, and reads both as one.

So a site can be lost again at any time after a `resume`. See journal/continuous-backup.md.
"""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedkin.ledger.rules.backfill import convert_position, list_position_marks
from fedkin.ledger.rules.imports import MODEL_DECODER
from fedkin.ledger.state import Federation
from fedkin.protocol.transfer import ARCHIVE_SOURCE_MARKER, ExportBase, ExportedUpload, get_backup_history_id
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.directory import BackupDirectory, MissingObjectError
from fedkin.server.backup.formats import (
    BackupId,
    Manifest,
    Predecessor,
    Segment,
    SegmentContent,
)
from fedkin.server.backup.segment_reader import SegmentReader
from fedkin.server.transfer.backfill_importer import convert_models


def find_source_backup(federation: Federation) -> BackupId | None:
    """Return the backup from which the federation was imported."""
    source_id = federation.lifecycle.imported.source_id if federation.lifecycle.imported else ""
    backup_id = BackupId.parse_name(federation.name + source_id.partition(ARCHIVE_SOURCE_MARKER)[2])
    return backup_id if backup_id and backup_id.federation == federation.name else None


async def find_predecessor(
    directory: BackupDirectory, federation: Federation, last_number: int
) -> Predecessor | None:
    """Return this cluster's own last backup, or that of the import's source.

    `last_number` is that of the last confirmed manifest in `directory`.
    """
    lifecycle = federation.lifecycle
    if lifecycle.last_backup:
        claim_index, upload_id, position = lifecycle.last_backup
        last_number = last_number if claim_index == directory.backup_id.claim_index else 0
        is_earlier = last_number or claim_index < directory.backup_id.claim_index
        if is_earlier and (
            manifest := await _find_manifest(directory.open_sibling(claim_index), last_number)
        ):
            # The backup is ahead after a rollback of the disks, and behind after one of the archive.
            cursor = manifest.cursor
            base = ExportBase(
                0, min(upload_id, cursor.upload_id), min(position, cursor.model_position), 0, []
            )
            return Predecessor(claim_index, base, last_number=last_number)
    if not (lifecycle.imported and (backfill := lifecycle.backfill)):
        return None
    for claim_index in reversed(await directory.list_claim_indexes()):
        sibling = directory.open_sibling(claim_index)
        if claim_index < directory.backup_id.claim_index and (manifest := await _find_manifest(sibling)):
            source_id, source_backup_id = lifecycle.imported.source_id, find_source_backup(federation)
            is_source = manifest.history_id in (source_id, get_backup_history_id(source_id))
            if sibling.backup_id == source_backup_id if source_backup_id else is_source:
                return Predecessor(claim_index, backfill.base, backfill.id_offset, lifecycle.import_position)
    return None


class Conversion:
    """Gives a predecessor's rows up to the base the ids and positions of its successor."""

    def __init__(self, predecessor: Predecessor) -> None:
        self.id_offset = predecessor.id_offset
        self._base, self._import_position = predecessor.base, predecessor.import_position
        self._marks = list_position_marks(predecessor.base)

    def get_base_end(self) -> tuple[int, int]:
        """Return the last converted upload id and position."""
        return self._base.upload_id + self.id_offset, self._convert_position(self._base.position)

    def convert_ranges(self, segment: Segment) -> Segment:
        base, upload_ids, positions = self._base, [0, 0], [0, 0]
        first_id = max(segment.first_upload_id, base.after_upload_id + 1)
        if first_id <= (last_id := min(segment.last_upload_id, base.upload_id)):
            upload_ids = [first_id + self.id_offset, last_id + self.id_offset]
        if 0 < segment.first_position <= (last_position := min(segment.last_position, base.position)):
            positions = [self._convert_position(each) for each in (segment.first_position, last_position)]
        return replace(
            segment,
            first_upload_id=upload_ids[0],
            last_upload_id=upload_ids[1],
            first_position=positions[0],
            last_position=positions[1],
        )

    def convert_rows(self, name: str, content: SegmentContent) -> SegmentContent:
        base = self._base
        uploads = [
            replace(each, upload_id=each.upload_id + self.id_offset)
            for each in content.uploads
            if base.after_upload_id < each.upload_id <= base.upload_id
        ]
        rows = [row for row in content.models if MODEL_DECODER.decode(row).round_id <= base.position]
        if self._import_position:
            models = convert_models(name, base, self.id_offset, self._import_position, rows)
            rows = list(map(msgspec.msgpack.encode, models))
        return SegmentContent(uploads, {}, rows)

    def _convert_position(self, position: int) -> int:
        if not (self._import_position and position):
            return position
        return convert_position(self._marks, self._import_position, position)


class _Source(NamedTuple):
    directory: BackupDirectory
    last_number: int = 0
    conversions: tuple[Conversion, ...] = ()
    """In the order in which they apply."""


@dataclass
class BackfillSegment:
    """A segment of a backup or of a predecessor. Its ranges and rows are in the numbers of the backup."""

    ranges: Segment
    _source: _Source
    _reader: SegmentReader

    @property
    def damaged_uploads(self) -> list[ExportedUpload]:
        return self._reader.damaged_uploads

    async def read_rows(self) -> SegmentContent:
        content, name = await self._reader.read_rows(), self._source.directory.backup_id.federation
        for conversion in self._source.conversions:
            content = await asyncio.to_thread(conversion.convert_rows, name, content)
        return content

    async def read_payloads(self, upload_ids: Iterable[int]) -> dict[int, memoryview]:
        offset = sum(each.id_offset for each in self._source.conversions)
        payloads = await self._reader.read_payloads({each - offset for each in upload_ids})
        return {upload_id + offset: payload for upload_id, payload in payloads.items()}

    def release_content(self) -> None:
        self._reader.release_content()

    async def is_listed(self) -> bool:
        """Return False if its owner has replaced or deleted it."""
        manifest = await self._source.directory.find_latest_manifest(self._source.last_number)
        return manifest is not None and self.ranges.name in manifest.list_object_names()


def open_required_segments(directory: BackupDirectory, manifest: Manifest) -> list[BackfillSegment]:
    return [
        BackfillSegment(each, _Source(directory), SegmentReader(directory, each))
        for each in manifest.required_segments
    ]


async def list_backfill_segments(
    directory: BackupDirectory, manifest: Manifest
) -> tuple[list[BackfillSegment], list[str]]:
    """Return them in an order in which no row follows a later one, unless it is a repetition.

    The second result describes the rows that neither the backup nor a predecessor has.
    """
    gaps: list[str] = []
    return await _list_segments(_Source(directory), manifest, gaps), gaps


async def _list_segments(source: _Source, manifest: Manifest, gaps: list[str]) -> list[BackfillSegment]:
    def open_segment(segment: Segment) -> BackfillSegment:
        reader = SegmentReader(source.directory, segment)
        for conversion in source.conversions:
            segment = conversion.convert_ranges(segment)
        return BackfillSegment(segment, source, reader)

    inherited = await _list_inherited_segments(source, manifest, gaps) if manifest.backfill_cursor else []
    return [*map(open_segment, manifest.backfill_segments), *inherited, *map(open_segment, manifest.segments)]


async def _list_inherited_segments(
    source: _Source, manifest: Manifest, gaps: list[str]
) -> list[BackfillSegment]:
    if predecessor := manifest.predecessor:
        directory = source.directory.open_sibling(predecessor.claim_index)
        is_earlier = directory.backup_id < source.directory.backup_id or (
            directory.backup_id == source.directory.backup_id
            and 0 < predecessor.last_number < manifest.get_number()
        )
        if is_earlier and (earlier := await _find_manifest(directory, predecessor.last_number)):
            conversions = Conversion(predecessor), *source.conversions
            if (
                earlier.summary
                and (count := predecessor.base.upload_count - earlier.summary.upload_count) > 0
            ):
                gaps.append(
                    f"the backup is incomplete, and the previous one ends {count:,} uploads before it"
                )
            return await _list_segments(
                _Source(directory, predecessor.last_number, conversions), earlier, gaps
            )
        latest = await source.directory.find_latest_manifest(source.last_number)
        if not (latest and latest.backfill_cursor):
            raise MissingObjectError("the owner has completed the backup, and deleted its predecessor")
    gaps.append("the backup is incomplete, and no previous one has its old rows")
    return []


async def _find_manifest(directory: BackupDirectory, last_number: int = 0) -> Manifest | None:
    """Return None if all are damaged."""
    try:
        return await directory.find_latest_manifest(last_number)
    except MissingObjectError:
        raise
    except ArchiveContentError:
        return None
