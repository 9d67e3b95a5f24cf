"""Reads the rows and the payloads of a segment."""

import asyncio
import functools
import itertools
from collections.abc import Callable, Container
from contextlib import suppress
from operator import attrgetter
from typing import TypeVar

from fedkin.protocol.schema import compute_digest
from fedkin.protocol.transfer import ExportedUpload
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.directory import BackupDirectory, retry_call
from fedkin.server.backup.formats import Segment, SegmentContent, SegmentIndex, SegmentRows, decode_block

_MAX_SKIPPED_BYTES = 2**19
"""Reading this many unneeded bytes takes less time than another request."""


T = TypeVar("T")


class _DamagedPayloadError(ArchiveContentError):
    pass


class SegmentReader:
    """Reads a small segment with one request, and of a large one only the requested parts.

    It reads a part several times before it calls it missing or damaged.
    """

    def __init__(self, directory: BackupDirectory, segment: Segment) -> None:
        self.damaged_uploads: list[ExportedUpload] = []
        self._directory = directory
        self._segment = segment
        self._content: memoryview | None = None
        self._index: SegmentIndex = []

    async def read_index(self) -> list[ExportedUpload]:
        """Return the uploads that have payloads."""
        self._index = await self._read_part(
            self._segment.payload_bytes,
            self._segment.index_bytes,
            lambda data: decode_block(data, SegmentIndex),
        )
        return [upload for upload, _ in self._index]

    async def read_rows(self) -> SegmentContent:
        segment = self._segment

        def decode_blocks(blocks: memoryview) -> SegmentContent:
            self._index = decode_block(blocks[: segment.index_bytes], SegmentIndex)
            rows = decode_block(blocks[segment.index_bytes :], SegmentRows)
            uploads = [upload for upload, _ in self._index] + rows.uploads
            return SegmentContent(sorted(uploads, key=attrgetter("upload_id")), {}, rows.models)

        return await self._read_part(segment.payload_bytes, segment.block_bytes, decode_blocks)

    def list_payload_ids(self) -> list[int]:
        """Call it after `read_index` or `read_rows`."""
        return [upload.upload_id for upload, _ in self._index]

    async def read_payloads(self, upload_ids: Container[int]) -> dict[int, memoryview]:
        """Call it after `read_index` or `read_rows`. It leaves out the `damaged_uploads`."""
        offsets = [0, *itertools.accumulate(size_bytes for _, size_bytes in self._index)]
        runs, payloads = list[list[int]](), {}
        for index in (index for index, (each, _) in enumerate(self._index) if each.upload_id in upload_ids):
            if not runs or offsets[index] - offsets[runs[-1][-1] + 1] > _MAX_SKIPPED_BYTES:
                runs.append([])
            runs[-1].append(index)

        def add_payloads(run: list[int], data: memoryview) -> None:
            for index in run:
                upload, size_bytes = self._index[index]
                payload = data[offsets[index] - offsets[run[0]] :][:size_bytes]
                if compute_digest(payload) == upload.receipt.digest:
                    payloads[upload.upload_id] = payload
            if any(self._index[index][0].upload_id not in payloads for index in run):
                raise _DamagedPayloadError("a payload differs from its digest")

        for run in runs:
            with suppress(_DamagedPayloadError):
                size_bytes = offsets[run[-1] + 1] - offsets[run[0]]
                await self._read_part(offsets[run[0]], size_bytes, functools.partial(add_payloads, run))
            uploads = (self._index[index][0] for index in run)
            self.damaged_uploads += [each for each in uploads if each.upload_id not in payloads]
        return payloads

    async def read_intact_payloads(self, upload_ids: Container[int]) -> dict[int, memoryview]:
        """As `read_payloads`, but raise `ArchiveContentError` for a damaged one."""
        payloads = await self.read_payloads(upload_ids)
        if self.damaged_uploads:
            raise ArchiveContentError(f"a payload in the object {self._segment.name} differs from its digest")
        return payloads

    def release_content(self) -> None:
        self._content, self._index = None, []

    async def _read_part(self, offset: int, size_bytes: int, decode: Callable[[memoryview], T]) -> T:
        async def read_and_decode() -> T:
            try:
                return await asyncio.to_thread(decode, await self._read_range(offset, size_bytes))
            except ArchiveContentError:
                self._content = None
                raise

        return await retry_call(read_and_decode, ArchiveContentError)

    async def _read_range(self, offset: int, size_bytes: int) -> memoryview:
        segment = self._segment
        if (total_bytes := segment.payload_bytes + segment.block_bytes) > _MAX_SKIPPED_BYTES:
            return await self._directory.read_range(segment.name, offset, size_bytes)
        if self._content is None:
            self._content = await self._directory.read_range(segment.name, 0, total_bytes)
        return self._content[offset:][:size_bytes]
