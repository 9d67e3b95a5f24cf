"""What a restore reads from a backup, and what it has to leave out."""

import asyncio
from dataclasses import dataclass

import msgspec

from fedkin.ledger.state import ClientRow
from fedkin.object_store import ObjectStore
from fedkin.protocol.concurrency import gather_calls
from fedkin.protocol.messages import Receipt
from fedkin.protocol.transfer import ExportBase, ExportDefinition, ExportSummary, Omission
from fedkin.server.archive.objects import ArchiveContentError, ArchiveObjects
from fedkin.server.backup.client_rows import ClientRows, read_client_rows
from fedkin.server.backup.directory import BackupDirectory, MissingObjectError
from fedkin.server.backup.formats import Manifest
from fedkin.server.backup.predecessors import BackfillSegment, list_backfill_segments, open_required_segments

_CONCURRENT_CHECK_COUNT = 4
_MAX_LISTED_UPLOAD_COUNT = 20


@dataclass
class RestoreSource:
    directory: BackupDirectory
    manifest: Manifest
    summary: ExportSummary
    definition: ExportDefinition
    clients: ClientRows
    segments: list[BackfillSegment]
    omissions: list[Omission]
    """Those that are known without reading a segment."""

    @property
    def base(self) -> ExportBase:
        manifest = self.manifest
        return ExportBase(
            manifest.after_upload_id,
            manifest.cursor.upload_id,
            manifest.cursor.model_position,
            self.summary.upload_count,
            manifest.model_ages,
        )


async def read_source(directory: BackupDirectory, clients: ClientRows | None = None) -> RestoreSource:
    """Raises `ArchiveContentError` if no restore is possible, or if the owner has replaced an object.

    With `clients`, it reads no client pages.
    """
    if not (manifest := await directory.select_manifest(names := await directory.list_names())):
        raise MissingObjectError(
            f"the archive lacks the backup from which federation {directory.backup_id.federation!r} is being "
            "restored: check its mount, restore it again, or run 'fedkin federation abandon-backfill'"
        )
    if not (summary := manifest.summary):
        raise ArchiveContentError("the manifest of the continuous backup has no summary")
    clients = clients or await read_client_rows(directory, manifest)
    if clients.damage:
        latest = await directory.find_latest_manifest()
        if not latest or not set(manifest.client_names) <= set(latest.client_names):
            raise MissingObjectError("the backup's owner has replaced its client pages meanwhile")
    omissions = list_lost_changes(manifest, names, clients)
    segments, gaps = await list_backfill_segments(directory, manifest)
    omissions += [Omission(f"Older uploads and lineages: {gap}") for gap in gaps]
    definition = await directory.read_definition(manifest)
    return RestoreSource(directory, manifest, summary, definition, clients, segments, omissions)


def list_lost_changes(manifest: Manifest, names: set[str], clients: ClientRows) -> list[Omission]:
    """Describe the damaged manifests of the listing `names` that follow `manifest`, and its client pages."""
    texts = [f"The latest state of some clients: {clients.damage}"] if clients.damage else []
    if manifest.summary and (damaged_names := manifest.list_later_manifests(names)):
        round_id, name = manifest.summary.round_id, max(damaged_names)
        texts.insert(0, f"The changes after round {round_id}, since the manifest {name} is damaged")
    return list(dict.fromkeys([*manifest.omissions, *(Omission(each, is_required=True) for each in texts)]))


async def list_client_rows(source: RestoreSource, store: ObjectStore) -> list[bytes]:
    """A client without a readable row starts anew. The chain has its id, and `resume` repeats its token."""
    rows, client_count = source.clients.rows.copy(), source.summary.client_count
    if absent_indexes := [index for index in range(client_count) if index not in rows]:
        chain = await ArchiveObjects(store).read_chain(*source.directory.backup_id[:2])
        absent_ids = (each for each in chain.credentials if each not in source.clients.counters)
        for index in absent_indexes:
            client = ClientRow(next(absent_ids, f"lost-client-{index}"), index, None, 0)
            rows[index] = msgspec.msgpack.encode(client)
    return [rows[index] for index in sorted(rows)]


def describe_uploads(receipts: list[Receipt]) -> str:
    texts = [f"{each.sequence} of {each.client_id}" for each in receipts[:_MAX_LISTED_UPLOAD_COUNT]]
    return ", ".join(texts) + f" and {len(receipts) - len(texts):,} more" * (len(receipts) > len(texts))


async def find_omissions(directory: BackupDirectory) -> list[Omission]:
    """Read the whole backup, while its owner may replace objects. Return what a restore would leave out."""
    checked_names, intact_ids, omissions = set[str](), set[int](), list[Omission]()

    async def check_segment(segment: BackfillSegment) -> bool:
        """Return False if the owner has replaced it."""
        try:
            uploads = (await segment.read_rows()).uploads
            intact_ids.update(await segment.read_payloads(each.upload_id for each in uploads))
        except ArchiveContentError as error:
            if not await segment.is_listed():
                return False
            omissions.append(Omission(f"The rows of the object {segment.ranges.name}: {error}"))
        if receipts := [each.receipt for each in segment.damaged_uploads]:
            omissions.append(Omission(f"The damaged bytes of the uploads {describe_uploads(receipts)}"))
        checked_names.add(segment.ranges.name)
        segment.release_content()
        return True

    while True:
        source = await read_source(directory)
        segments = [*source.segments, *open_required_segments(directory, source.manifest)]
        calls = (check_segment(each) for each in segments if each.ranges.name not in checked_names)
        if all(await gather_calls(calls, _CONCURRENT_CHECK_COUNT)):
            break
    if missing_ids := await asyncio.to_thread(lambda: set(source.clients.required_ids.tolist()) - intact_ids):
        text = (
            f"The bytes of {len(missing_ids):,} uploads that are a client's latest, or an input of its model"
        )
        omissions.insert(0, Omission(text, is_required=True))
    return source.omissions + omissions
