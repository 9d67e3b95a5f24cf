"""Applies a federation's later erasures to a previous backup, which no ledger confirms any more."""

import asyncio
import math
from collections.abc import AsyncIterator, Sequence
from contextlib import suppress

import msgspec

from fedkin.ledger.rules.erasure import clear_client_data
from fedkin.ledger.rules.imports import CLIENT_DECODER
from fedkin.ledger.state import ClientRow, Federation, Retention
from fedkin.protocol.transfer import MAX_COUNTER, Omission
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.client_rows import read_client_rows
from fedkin.server.backup.compaction import CompactionPolicy
from fedkin.server.backup.directory import BackupDirectory, UnreadableObjectError
from fedkin.server.backup.draft import Draft
from fedkin.server.backup.formats import (
    ClientPage,
    Manifest,
    Segment,
    SegmentContent,
    get_object_number,
    is_manifest,
)
from fedkin.server.backup.predecessors import adopt_inherited_segments
from fedkin.server.backup.restore_source import describe_uploads, list_lost_changes
from fedkin.server.backup.segment_reader import SegmentReader
from fedkin.server.node import Node
from fedkin.server.transfer.exporter import ROWS_PER_PAGE

_ALL_ROWS = MAX_COUNTER, MAX_COUNTER
"""In `Manifest.erasures`. The backup can have rows beyond the counters of a client's last readable row."""


class _ErasureDraft(Draft):
    """An unreadable segment stays as it is, since it may be intact, and have the only copy of its rows."""

    read_error: UnreadableObjectError | None = None

    async def _rewrite_segments(self, run: Sequence[Segment], policy: CompactionPolicy) -> list[Segment]:
        (segment,) = run
        try:
            with suppress(ArchiveContentError):
                return await super()._rewrite_segments(run, policy)
            return await self._copy_intact_rows(segment, policy)
        except UnreadableObjectError as error:
            self.read_error = error
            return [segment]

    async def _copy_intact_rows(self, segment: Segment, policy: CompactionPolicy) -> list[Segment]:
        """The damaged part may have erased rows, so the manifest keeps only its description."""
        reader, content, omissions = SegmentReader(self._directory, segment), SegmentContent(), []
        try:
            content = await reader.read_rows()
        except ArchiveContentError as error:
            omissions.append(Omission(f"The rows of the damaged object {segment.name}: {error}"))
            with suppress(ArchiveContentError):
                content.uploads = await reader.read_index()
        payloads = await reader.read_payloads(
            {each.upload_id for each in content.uploads if policy.keeps_payload(each)}
        )
        if receipts := [each.receipt for each in reader.damaged_uploads]:
            omissions.append(Omission(f"The damaged bytes of the uploads {describe_uploads(receipts)}"))
        content.models = await asyncio.to_thread(policy.filter_models, content.models)
        self.manifest.omissions += omissions

        async def iterate_payloads() -> AsyncIterator[dict[int, memoryview]]:
            yield payloads

        return (
            [await self._write_segment(content, iterate_payloads)]
            if content.uploads or content.models
            else []
        )

    async def write_successor(
        self, federation: Federation, clients: list[ClientRow], *, has_new_erasures: bool
    ) -> None:
        manifest, directory, segments = self.manifest, self._directory, self.manifest.list_segments()
        erasures, count = manifest.erasures, manifest.erasure_count
        policy = CompactionPolicy(
            federation.settings, Retention(), [], 0.0, erasures, count, merges_segments=False
        )
        try:
            await self._mark_dependent_clients(clients)
            await self.compact_segments(policy, math.inf)
            if not has_new_erasures and manifest.list_segments() == segments:
                await directory.delete_objects(self.written_names)
                return
            manifest.client_names, manifest.client_row_count = [], len(clients)
            for start in range(0, len(clients), ROWS_PER_PAGE):
                rows = list(map(msgspec.msgpack.encode, clients[start : start + ROWS_PER_PAGE]))
                manifest.client_names.append(await self.write_value("clients", ClientPage(rows)))
            names = manifest.list_object_names() & self.written_names
            await directory.check_objects(names - await directory.list_names())
        except Exception:
            await directory.delete_objects(self.written_names)
            raise
        await directory.create_manifest(self.number, manifest)

    async def _mark_dependent_clients(self, clients: list[ClientRow]) -> None:
        manifest, upload_ids = self.manifest, set[int]()
        erased_ids = {client_id for client_id, limits in manifest.erasures.items() if limits == _ALL_ROWS}
        for segment in manifest.list_segments():
            if segment.payload_count and segment.erasure_count != manifest.erasure_count:
                # A restore rebuilds the models whose inputs it lacks.
                with suppress(ArchiveContentError, UnreadableObjectError):
                    uploads = await SegmentReader(self._directory, segment).read_index()
                    upload_ids.update(
                        each.upload_id for each in uploads if each.receipt.client_id in erased_ids
                    )
        for client in clients:
            client.has_erased_input |= bool(
                client.model and upload_ids.intersection(client.model.get_upload_ids())
            )


async def erase_clients(
    node: Node,
    federation: Federation,
    directory: BackupDirectory,
    manifest: Manifest,
    names: set[str],
    slots: asyncio.Semaphore,
) -> None:
    """`manifest` is the latest intact one of the listing `names`.

    Several nodes may run it at once: only one can create the successor of a manifest.
    """
    await directory.remove_partial_objects()
    rows = await read_client_rows(directory, manifest)
    clients = await asyncio.to_thread(lambda: list(map(CLIENT_DECODER.decode, rows.rows.values())))
    times_ms = {each.client_id: each.erased_time_ms for each in clients}
    erased_ids = {
        each.client_id
        for each in federation.clients_by_index
        if each.erased_time_ms > times_ms.get(each.client_id, 0)
        and manifest.erasures.get(each.client_id) != _ALL_ROWS
    }
    # The rows keep the times of their credentials, so that `resume` repeats the erasures.
    for client in (each for each in clients if each.client_id in erased_ids):
        clear_client_data(client)
        client.erasure_floor_version, client.refused_uploads = None, ()
    manifest.erasures |= dict.fromkeys(erased_ids, _ALL_ROWS)
    manifest.omissions = list_lost_changes(manifest, names, rows)
    has_new_erasures = bool(
        erased_ids
        or manifest.client_erasure_count != manifest.erasure_count
        or (manifest.erasures and manifest.predecessor and manifest.predecessor.last_number)
        or any(each.erasure_count != manifest.erasure_count for each in manifest.backlog_segments)
    )
    if has_new_erasures:
        await adopt_inherited_segments(directory, manifest)
        manifest.erasure_count = manifest.client_erasure_count = manifest.erasure_count + 1
    # The last writer's unfinished step has this number too, so its objects are deleted below.
    number = get_object_number(max(filter(is_manifest, names))) + 1
    draft = _ErasureDraft(node, federation.name, directory, number, slots)
    draft.manifest, manifest.backlog_segments, manifest.backlog_upload_id = manifest, [], 0
    await draft.write_successor(federation, clients, has_new_erasures=has_new_erasures)
    if latest := await directory.select_manifest(names := await directory.list_names()):
        await directory.delete_unlisted_objects(latest, names)
    if draft.read_error:
        raise draft.read_error
