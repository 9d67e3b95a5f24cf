"""Links an incomplete backup to an earlier one with its old rows, and reads both as one.

So a site can be lost again at any time after a `resume`. See journal/continuous-backup.md.
"""

import asyncio
import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedkin.ledger.rules.ages import find_last_key
from fedkin.ledger.rules.backfill import PositionMark, convert_position, list_position_marks
from fedkin.ledger.rules.imports import MODEL_DECODER
from fedkin.ledger.state import Federation, Lifecycle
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
from fedkin.server.transfer.backfill_importer import IdConversion, convert_models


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
    if not (lifecycle.imported and (lifecycle.backfill or lifecycle.imported.id_offsets)):
        return None
    for claim_index in reversed(await directory.list_claim_indexes()):
        sibling = directory.open_sibling(claim_index)
        if claim_index < directory.backup_id.claim_index and (manifest := await _find_manifest(sibling)):
            source_id, source_backup_id = lifecycle.imported.source_id, find_source_backup(federation)
            is_source = manifest.history_id in (source_id, get_backup_history_id(source_id))
            if sibling.backup_id == source_backup_id if source_backup_id else is_source:
                return _describe_import(claim_index, manifest, lifecycle)
    return None


def _describe_import(claim_index: int, source: Manifest, lifecycle: Lifecycle) -> Predecessor:
    progress, import_position = lifecycle.imported, lifecycle.import_position
    if backfill := lifecycle.backfill:
        return Predecessor(claim_index, backfill.base, backfill.id_offset, import_position)
    assert progress and progress.summary
    id_offsets, position = progress.id_offsets, progress.cursor.model_position
    base = ExportBase(
        id_offsets[0][0] - 1, progress.last_source_upload_id, position, progress.summary.upload_count, []
    )
    # The import gave each age its positions. A lineage gets one of an age that it had at least.
    elapsed_s = max(0.0, source.summary.time_s - progress.summary.time_s) if source.summary else 0.0
    ages = [(key, age_s) for key, age_s in source.model_ages if key < position]
    marks = [
        PositionMark(0, 0, 0),
        *(
            PositionMark(find_last_key(ages, age_s + elapsed_s), each - import_position, age_s)
            for each, age_s in progress.model_ages
        ),
        PositionMark(position, progress.last_page_position - import_position, 0),
    ]
    return Predecessor(claim_index, base, 0, import_position, 0, id_offsets, marks)


class Conversion:
    """Gives a predecessor's rows up to the base the ids and positions of its successor."""

    def __init__(self, predecessor: Predecessor) -> None:
        self._base, self._import_position = (base := predecessor.base), predecessor.import_position
        id_offsets = predecessor.id_offsets or [(base.after_upload_id + 1, predecessor.id_offset)]
        self.ids = IdConversion(id_offsets, base.upload_id)
        self._marks = predecessor.position_marks or list_position_marks(base)

    def get_base_end(self) -> tuple[int, int]:
        """Return the last converted upload id and position."""
        (upload_id,) = self.ids.convert_ids([self._base.upload_id], is_bound=True).tolist()
        return upload_id, self._convert_position(self._base.position)

    def convert_ranges(self, segment: Segment) -> Segment:
        base, upload_ids, positions = self._base, [0, 0], [0, 0]
        first_id = max(segment.first_upload_id, base.after_upload_id + 1)
        if first_id <= (last_id := min(segment.last_upload_id, base.upload_id)):
            upload_ids = self.ids.convert_ids([first_id, last_id], is_bound=True).tolist()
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
        base, upload_ids = self._base, self.ids.convert_ids([each.upload_id for each in content.uploads])
        uploads = [
            replace(each, upload_id=upload_id)
            for each, upload_id in zip(content.uploads, upload_ids.tolist(), strict=True)
            if upload_id
        ]
        rows = [row for row in content.models if MODEL_DECODER.decode(row).round_id <= base.position]
        if self._import_position:
            models = convert_models(name, self.ids, self._marks, self._import_position, rows)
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
        """Call it after `read_rows`."""
        converted_ids = stored_ids = self._reader.list_payload_ids()
        for conversion in self._source.conversions:
            converted_ids = conversion.ids.convert_ids(converted_ids).tolist()
        requested_ids = set(upload_ids)
        ids = {
            key: each for key, each in zip(stored_ids, converted_ids, strict=True) if each in requested_ids
        }
        return {ids[key]: payload for key, payload in (await self._reader.read_payloads(ids)).items()}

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
    own = manifest.backfill_segments
    if inherited and manifest.predecessor and manifest.predecessor.position_marks:
        # The exact positions of these lineages would make a restore skip inherited ones as repetitions.
        own = list(itertools.takewhile(lambda each: not each.last_position, own))
    return [*map(open_segment, own), *inherited, *map(open_segment, manifest.segments)]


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


async def adopt_inherited_segments(directory: BackupDirectory, manifest: Manifest) -> None:
    """Let `manifest` list the segments of the predecessors in its directory, which have the same numbers."""
    while (predecessor := manifest.predecessor) and predecessor.last_number:
        manifest.predecessor = None
        if earlier := await _find_manifest(directory, predecessor.last_number):
            for segments in earlier.backfill_segments, earlier.segments:
                segments[:] = (replace(each, erasure_count=0) for each in segments)
            manifest.backfill_segments += earlier.backfill_segments
            manifest.segments[:0] = earlier.segments
            manifest.predecessor, manifest.backfill_cursor = earlier.predecessor, earlier.backfill_cursor


async def _find_manifest(directory: BackupDirectory, last_number: int = 0) -> Manifest | None:
    """Return None if all are damaged."""
    try:
        return await directory.find_latest_manifest(last_number)
    except MissingObjectError:
        raise
    except ArchiveContentError:
        return None
