"""Applies a federation's later erasures to a previous backup, which no ledger confirms any more."""

import asyncio
import math
from collections.abc import Sequence
from contextlib import suppress

import msgspec
import structlog
from msgspec.structs import replace

from fedkin.ledger.rules.imports import CLIENT_DECODER
from fedkin.ledger.state import ClientRow, Federation, Retention
from fedkin.protocol.errors import UnavailableError
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.client_rows import read_client_rows
from fedkin.server.backup.compaction import CompactionPolicy
from fedkin.server.backup.directory import BackupDirectory
from fedkin.server.backup.draft import Draft
from fedkin.server.backup.formats import ClientPage, Manifest, Segment
from fedkin.server.backup.segment_reader import SegmentReader
from fedkin.server.node import Node
from fedkin.server.transfer.exporter import ROWS_PER_PAGE

_logger = structlog.get_logger()


class _ErasureDraft(Draft):
    """Deletes a damaged segment that may have erased rows. It stays listed, so that a restore names it."""

    deleted_names: frozenset[str] = frozenset()

    async def _rewrite_segments(self, run: Sequence[Segment], policy: CompactionPolicy) -> list[Segment]:
        try:
            return await super()._rewrite_segments(run, policy)
        except ArchiveContentError as error:
            (segment,) = run
            await self._directory.delete_objects([segment.name])
            self.deleted_names |= {segment.name}
            _logger.warning(
                "backup_segment_deleted", federation=self._name, segment=segment.name, cause=str(error)
            )
            return [replace(segment, erasure_count=policy.erasure_count)]


async def erase_clients(
    node: Node,
    federation: Federation,
    directory: BackupDirectory,
    manifest: Manifest,
    slots: asyncio.Semaphore,
) -> None:
    """Several nodes may run it at once: only one can create the successor of a manifest."""
    await directory.remove_partial_objects()
    rows = (await read_client_rows(directory, manifest)).rows
    clients = await asyncio.to_thread(lambda: list(map(CLIENT_DECODER.decode, rows.values())))
    erased = [each for each in clients if _lacks_erasure(federation, each)]
    segments = manifest.list_segments() + manifest.backlog_segments
    counts = {manifest.client_erasure_count, *(each.erasure_count for each in segments)}
    if erased or counts != {manifest.erasure_count}:
        erased_ids, upload_ids = {each.client_id for each in erased}, set[int]()
        for segment in (each for each in segments if each.payload_count):
            with suppress(ArchiveContentError):  # A restore rebuilds the models whose inputs it lacks.
                uploads = await SegmentReader(directory, segment).read_index()
                upload_ids.update(each.upload_id for each in uploads if each.receipt.client_id in erased_ids)
        for client in erased:
            _erase_row(client)
            manifest.erasures[client.client_id] = client.erased_sequence, client.first_unerased_version
        for client in clients:
            client.has_erased_input |= bool(
                client.model and upload_ids.intersection(client.model.get_upload_ids())
            )
        draft = _ErasureDraft(node, federation.name, directory, manifest.get_number() + 1, slots)
        await _write_successor(draft, directory, manifest, federation, clients)
    if latest := await directory.select_manifest(names := await directory.list_names()):
        await directory.delete_unlisted_objects(latest, names)
        if latest.predecessor and latest.predecessor.last_number and latest.erasure_count:
            raise UnavailableError(
                f"erased rows can stay in the damaged backup {directory.backup_id.format_name()} "
                "until it expires"
            )


async def _write_successor(
    draft: _ErasureDraft,
    directory: BackupDirectory,
    manifest: Manifest,
    federation: Federation,
    clients: list[ClientRow],
) -> None:
    draft.manifest, manifest.backlog_segments, manifest.backlog_upload_id = manifest, [], 0
    manifest.erasure_count = manifest.client_erasure_count = manifest.erasure_count + 1
    policy = CompactionPolicy(
        federation.settings,
        Retention(),
        [],
        0.0,
        manifest.erasures,
        manifest.erasure_count,
        merges_segments=False,
    )
    try:
        await draft.compact_segments(policy, math.inf)
        manifest.client_names, manifest.client_row_count = [], len(clients)
        for start in range(0, len(clients), ROWS_PER_PAGE):
            rows = list(map(msgspec.msgpack.encode, clients[start : start + ROWS_PER_PAGE]))
            manifest.client_names.append(await draft.write_value("clients", ClientPage(rows)))
        names = manifest.list_object_names() - draft.deleted_names
        await directory.check_objects(names - await directory.list_names())
    except Exception:
        await directory.delete_objects(draft.written_names)
        raise
    await directory.create_manifest(draft.number, manifest)


def _lacks_erasure(federation: Federation, row: ClientRow) -> bool:
    client, has_data = federation.clients.get(row.client_id), row.highest_sequence > row.erased_sequence
    return bool(client and client.erased_time_ms > row.erased_time_ms and (has_data or row.model))


def _erase_row(row: ClientRow) -> None:
    """The credential and its times stay, so that `resume` repeats the erasure."""
    row.erased_sequence, row.base_version = max(row.highest_sequence, 1), row.version + 1
    row.used_sequences, row.erasure_base_version = (1, row.erased_sequence + 1), 0
    row.upload, row.model, row.profile, row.has_erased_input = None, None, b"", False
    row.replacements, row.replaced_upload_id, row.initial_versions = (), 0, ()
    row.erasure_floor_version = row.refused_upload = None
