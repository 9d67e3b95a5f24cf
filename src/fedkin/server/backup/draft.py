"""The next manifest of a backup, and the objects that it adds."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from typing import TypeVar, TypeVarTuple

import msgspec
from msgspec.structs import replace

from fedkin.ledger.rules.imports import CLIENT_DECODER
from fedkin.protocol.concurrency import gather_calls
from fedkin.protocol.transfer import (
    FIRST_MODEL_KEY,
    BackfillCursor,
    ExportCursor,
    ExportDefinition,
    UploadBatch,
)
from fedkin.protocol.upload_batches import PageSplitter, split_uploads
from fedkin.server.backup.compaction import CompactionPolicy
from fedkin.server.backup.directory import BackupDirectory, retry_call
from fedkin.server.backup.formats import (
    MAX_SEGMENT_BYTES,
    ClientPage,
    Manifest,
    ObjectKind,
    Segment,
    SegmentContent,
    create_object_name,
    encode_block,
    encode_segment,
)
from fedkin.server.backup.predecessors import Conversion, find_predecessor
from fedkin.server.backup.segment_reader import SegmentReader
from fedkin.server.node import Node
from fedkin.server.transfer.exporter import ROWS_PER_PAGE, Exporter

MAX_CONCURRENT_SEGMENT_COUNT = 4
_MAX_READ_BYTES = 2 * 2**20
"""Larger buffers would be mapped anew for each read, and then stay with the allocator of each thread."""
_MAX_BACKLOG_PART_BYTES = 6 * MAX_SEGMENT_BYTES
_MAX_INLINE_ROW_COUNT = 32
_BYTES_PER_ROW = 4096
"""A block of this size takes about as long to encode as a row."""

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")


class Draft:
    """After any error, `manifest` can be ahead of the written objects, so the draft must be discarded."""

    manifest: Manifest

    def __init__(
        self, node: Node, name: str, directory: BackupDirectory, number: int, slots: asyncio.Semaphore
    ) -> None:
        """`slots` bounds the segments that this node has in memory."""
        self.written_names: set[str] = set()
        self._context = node.context
        self._exporter = Exporter(node, forces_checkpoints=False)
        self._catch_up_exporter = Exporter(node)
        self._name = name
        self._directory = directory
        self.number = number
        self._slots = slots

    async def start_backup(self) -> None:
        definition = await self._exporter.get_definition(self._name, needs_all_rows=False)
        base, federation = definition.base, self._context.registry.get_runtime(self._name).federation
        predecessor = await find_predecessor(self._directory, federation, self.number - 1) if base else None
        if base and predecessor:
            upload_id, position = Conversion(predecessor).get_base_end()
            base = replace(
                base,
                after_upload_id=min(base.after_upload_id, upload_id),
                upload_id=upload_id,
                position=position,
            )
        self.manifest = Manifest(
            definition_name="",
            started_at_s=self._context.state.cluster.clock_s,
            checked_at_s=self._context.state.cluster.clock_s,
            predecessor=predecessor,
            after_upload_id=base.after_upload_id if base else 0,
            cursor=base.create_cursor() if base else ExportCursor(),
            backfill_cursor=BackfillCursor(base.upload_id, base.position) if base else None,
        )
        await self._write_definition(definition)

    async def _write_definition(self, definition: ExportDefinition) -> None:
        """No restore works without it, so it has a copy."""
        manifest, definition = self.manifest, replace(definition, base=None)
        manifest.definition_name = await self.write_value("definition", definition)
        manifest.definition_copy_name = (
            await self.write_value("copy", definition) if self._may_add_objects() else None
        )
        manifest.extension_count = len(definition.earlier_shapes)

    def _may_add_objects(self) -> bool:
        """A writer of release 0.5.0 would delete a copy or a backlog, which would then count as damage."""
        return self._context.state.cluster.level >= 2

    async def write_value(self, kind: ObjectKind, value: object, nonce_prefix: str = "") -> str:
        data = msgspec.msgpack.encode(value)
        block = await compute_result(len(data) // _BYTES_PER_ROW, encode_block, data)

        async def iterate_buffers() -> AsyncIterator[list[bytes]]:
            yield [block]

        async def write_object() -> str:
            await self._directory.write_object(
                name := self._create_name(kind, nonce_prefix), iterate_buffers()
            )
            return name

        return await retry_call(write_object)

    def restart_clients(self) -> None:
        """Let the next pages have all clients, in place of the objects with superseded rows."""
        manifest = self.manifest
        manifest.cursor = replace(manifest.cursor, min_round_id=0, client_index=0)
        manifest.client_names, manifest.client_row_count = [], 0
        manifest.client_erasure_count = manifest.erasure_count

    async def copy_backlog_part(self) -> bool:
        """Return False, and copy nothing, if the remaining uploads are few enough for one page."""
        manifest, runtime = self.manifest, self._context.registry.get_runtime(self._name)
        size_bytes = runtime.schema.size_bytes
        limit = min(ROWS_PER_PAGE, max(1, _MAX_BACKLOG_PART_BYTES // size_bytes))
        if (
            not manifest.summary
            or runtime.federation.table.upload_count <= manifest.summary.upload_count + limit
        ):
            return False
        if not self._may_add_objects():
            return False
        after_id = max(manifest.cursor.upload_id, manifest.backlog_upload_id)
        if (
            len(uploads := await self._catch_up_exporter.list_uploads(self._name, after_id, limit + 1))
            <= limit
        ):
            return False
        batches = list(split_uploads(uploads[:limit], size_bytes, after_id, "new"))
        manifest.backlog_segments += await self._write_batches(batches, [])
        manifest.backlog_upload_id = uploads[limit - 1].upload_id
        return True

    def end_backlog(self) -> None:
        """Call it before the pages that add the clients of those uploads."""
        manifest = self.manifest
        manifest.cursor = replace(
            manifest.cursor, upload_id=max(manifest.cursor.upload_id, manifest.backlog_upload_id)
        )
        manifest.segments += manifest.backlog_segments
        manifest.backlog_segments, manifest.backlog_upload_id = [], 0

    async def copy_page(self) -> list[bytes] | None:
        """If the page is complete, return its client rows, for the object of the manifest."""
        manifest = self.manifest
        cursor = replace(manifest.cursor, model_key=manifest.cursor.model_key or FIRST_MODEL_KEY)
        page = await self._exporter.read_page(self._name, cursor)
        self._exporter = self._catch_up_exporter  # Further pages must outpace the changes of the clients.
        lacks_copy = not manifest.definition_copy_name and self._may_add_objects()
        if page.rows.summary.extension_count > manifest.extension_count or lacks_copy:
            await self._write_definition(
                await self._exporter.get_definition(self._name, needs_all_rows=False)
            )
        rows, splitter = page.rows, PageSplitter(cursor.upload_id, required_ids=set(manifest.required_ids))
        batches = splitter.split_page(page)
        required = await self._write_batches([each for each in batches if each.kind == "required"], [])
        segments = await self._write_batches([each for each in batches if each.kind == "new"], rows.models)
        erasures = await compute_result(len(rows.clients), _find_erasures, rows.clients)
        is_complete = rows.is_complete and all(each.has_all_payloads() for each in batches)
        if rows.clients and not is_complete:
            manifest.client_names.append(await self.write_value("clients", ClientPage(rows.clients)))
        if page.uploads and not (
            manifest.after_upload_id or manifest.backfill_cursor or manifest.list_segments()
        ):
            manifest.after_upload_id = page.uploads[0].upload_id - 1
        for upload in page.required_uploads[-1:] + page.uploads[-1:]:
            if not manifest.last_upload or upload.upload_id > manifest.last_upload[0]:
                manifest.last_upload = upload.upload_id, upload.receipt
        manifest.required_segments += required
        manifest.segments += segments
        manifest.required_ids, manifest.cursor, manifest.summary = (
            splitter.required_ids,
            rows.next_cursor,
            rows.summary,
        )
        manifest.client_row_count += len(rows.clients)
        if erasures.items() - manifest.erasures.items():
            manifest.erasures, manifest.erasure_count = (
                manifest.erasures | erasures,
                manifest.erasure_count + 1,
            )
        return rows.clients if is_complete else None

    async def copy_backfill_page(self, cursor: BackfillCursor) -> None:
        manifest, page = self.manifest, await self._exporter.read_backfill_page(self._name, cursor)
        batches = PageSplitter().split_backfill(page.uploads, page.payload_size_bytes)
        manifest.backfill_segments += await self._write_batches(batches, page.rows.models)
        manifest.backfill_cursor = page.next_cursor
        if page.rows.is_last:
            manifest.backfill_cursor, manifest.required_segments, manifest.required_ids = None, [], set()
            manifest.cursor, manifest.predecessor = replace(manifest.cursor, base_upload_id=0), None

    async def compact_segments(self, policy: CompactionPolicy, deadline: float) -> None:
        manifest = self.manifest
        rewrites = await list_rewrites(manifest, policy)

        async def run_rewrites() -> None:
            while rewrites and time.monotonic() < deadline:
                segments, run = rewrites.pop()
                async with self._slots:
                    replacement = await self._rewrite_segments(run, policy)
                start = segments.index(run[0])
                segments[start : start + len(run)] = replacement

        # One slot stays free for the new uploads of other federations.
        await gather_calls(run_rewrites() for _ in range(MAX_CONCURRENT_SEGMENT_COUNT - 1))

    async def _rewrite_segments(self, run: Sequence[Segment], policy: CompactionPolicy) -> list[Segment]:
        """It copies from the archive, which may have the only copy of an upload that the cluster has lost."""
        merged, readers = SegmentContent(), []
        for segment in run:
            reader = SegmentReader(self._directory, segment)
            content = await reader.read_rows()
            uploads, models = content.uploads, await asyncio.to_thread(policy.filter_models, content.models)
            kept_ids = {
                each.upload_id
                for each in await asyncio.to_thread(list, filter(policy.keeps_payload, uploads))
            }
            if policy.may_have_expired_receipts(segment):
                stored_ids = kept_ids | await self._exporter.filter_upload_ids(
                    self._name, [each.upload_id for each in uploads]
                )
                uploads = [each for each in uploads if each.upload_id in stored_ids]
            counts = len(content.uploads), segment.payload_count, len(content.models)
            if len(run) == 1 and (len(uploads), len(kept_ids), len(models)) == counts:
                return [replace(segment, erasure_count=policy.erasure_count, checked_at_s=policy.clock_s)]
            readers.append((reader, kept_ids))
            merged.uploads += uploads
            merged.models += models

        async def iterate_payloads() -> AsyncIterator[dict[int, memoryview]]:
            for reader, kept_ids in readers:
                yield await reader.read_intact_payloads(kept_ids)

        return (
            [await self._write_segment(merged, iterate_payloads)] if merged.uploads or merged.models else []
        )

    async def _write_batches(self, batches: list[UploadBatch], models: list[bytes]) -> list[Segment]:
        """Afterwards, the `payloads` of each batch have their keys, but no bytes."""
        size_bytes = self._context.registry.get_runtime(self._name).schema.size_bytes
        read_count = max(1, _MAX_READ_BYTES // size_bytes)

        async def iterate_payloads(group: list[UploadBatch]) -> AsyncIterator[dict[int, memoryview]]:
            for batch in group:
                batch.payloads.clear()
                upload_ids = [each.upload_id for each in batch.uploads if each.is_retained]
                for start in range(0, len(upload_ids), read_count):
                    payloads = await self._exporter.read_synced_payloads(
                        self._name, upload_ids[start:][:read_count]
                    )
                    batch.payloads.update(dict.fromkeys(payloads))
                    yield {key: each for key, each in payloads.items() if each is not None}

        async def write_group(group: list[UploadBatch]) -> Segment:
            uploads = [upload for batch in group for upload in batch.uploads]
            content = SegmentContent(uploads, {}, models if group is groups[-1] else [])
            async with self._slots:
                return await self._write_segment(content, lambda: iterate_payloads(group))

        groups = list(_group_batches(batches, size_bytes)) if batches or models else []
        return await gather_calls(map(write_group, groups), MAX_CONCURRENT_SEGMENT_COUNT - 1)

    async def _write_segment(
        self, content: SegmentContent, iterate_payloads: Callable[[], AsyncIterator[dict[int, memoryview]]]
    ) -> Segment:
        return await retry_call(lambda: self._stream_segment(content, iterate_payloads()))

    async def _stream_segment(
        self, content: SegmentContent, payload_groups: AsyncIterator[dict[int, memoryview]]
    ) -> Segment:
        name, sizes, segments = self._create_name("segment"), dict[int, int](), []

        async def iterate_buffers() -> AsyncIterator[Sequence[bytes | memoryview]]:
            async for payloads in payload_groups:
                sizes.update(zip(payloads, map(len, payloads.values()), strict=True))
                yield list(payloads.values())
            arguments = name, content, sizes, self.manifest.erasure_count, self._context.state.cluster.clock_s
            segment, blocks = await compute_result(
                len(content.uploads) + len(content.models), encode_segment, *arguments
            )
            segments.append(segment)
            yield blocks

        await self._directory.write_object(name, iterate_buffers())
        return segments[0]

    def _create_name(self, kind: ObjectKind, nonce_prefix: str = "") -> str:
        self.written_names.add(name := create_object_name(self.number, kind, nonce_prefix))
        return name


async def compute_result(row_count: int, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
    """Call `function` in a thread, unless that would cost more than its few rows."""
    return (
        await asyncio.to_thread(function, *arguments)
        if row_count > _MAX_INLINE_ROW_COUNT
        else function(*arguments)
    )


async def list_rewrites(
    manifest: Manifest, policy: CompactionPolicy
) -> list[tuple[list[Segment], Sequence[Segment]]]:
    """Return each run with its list. The required segments are in no order, so they are never merged."""
    return await compute_result(len(manifest.list_segments()), _list_rewrites, manifest, policy)


def _list_rewrites(
    manifest: Manifest, policy: CompactionPolicy
) -> list[tuple[list[Segment], Sequence[Segment]]]:
    required = manifest.required_segments
    return [
        *((required, run) for segment in required for run in policy.iterate_rewrites([segment])),
        *(
            (each, run)
            for each in (manifest.backlog_segments, manifest.backfill_segments, manifest.segments)
            for run in policy.iterate_rewrites(each)
        ),
    ]


def _group_batches(batches: list[UploadBatch], payload_size_bytes: int) -> Iterator[list[UploadBatch]]:
    group: list[UploadBatch] = []
    group_bytes = 0
    for batch in batches:
        size_bytes = payload_size_bytes * sum(each.is_retained for each in batch.uploads)
        if group and group_bytes + size_bytes > MAX_SEGMENT_BYTES:
            yield group
            group, group_bytes = [], 0
        group.append(batch)
        group_bytes += size_bytes
    yield group


def _find_erasures(client_rows: list[bytes]) -> dict[str, tuple[int, int]]:
    clients = map(CLIENT_DECODER.decode, client_rows)
    return {
        each.client_id: (each.erased_sequence, each.first_unerased_version)
        for each in clients
        if each.erased_sequence or each.first_unerased_version
    }
