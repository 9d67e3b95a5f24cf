"""Reads the rows and the payloads of a segment."""

import asyncio
import itertools
from collections.abc import Container
from operator import attrgetter

from fedkin.protocol.schema import compute_digest
from fedkin.protocol.transfer import ExportedUpload
from fedkin.server.backup.directory import BackupDirectory
from fedkin.server.backup.formats import Segment, SegmentContent, SegmentIndex, SegmentRows, decode_block

_MAX_SKIPPED_BYTES = 2**19
"""Reading this many unneeded bytes takes less time than another request."""


class SegmentReader:
    """Reads a small segment with one request, and of a large one only the requested parts."""

    def __init__(self, directory: BackupDirectory, segment: Segment) -> None:
        self.damaged_uploads: list[ExportedUpload] = []
        self._directory = directory
        self._segment = segment
        self._content: memoryview | None = None
        self._index: SegmentIndex = []

    async def read_index(self) -> list[ExportedUpload]:
        """Return the uploads that have payloads."""
        block = await self._read_range(self._segment.payload_bytes, self._segment.index_bytes)
        self._index = await asyncio.to_thread(decode_block, block, SegmentIndex)
        return [upload for upload, _ in self._index]

    async def read_rows(self) -> SegmentContent:
        segment = self._segment
        blocks = await self._read_range(segment.payload_bytes, segment.block_bytes)

        def decode_blocks() -> SegmentContent:
            self._index = decode_block(blocks[: segment.index_bytes], SegmentIndex)
            rows = decode_block(blocks[segment.index_bytes :], SegmentRows)
            uploads = [upload for upload, _ in self._index] + rows.uploads
            return SegmentContent(sorted(uploads, key=attrgetter("upload_id")), {}, rows.models)

        return await asyncio.to_thread(decode_blocks)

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
                else:
                    self.damaged_uploads.append(upload)

        for run in runs:
            data = await self._read_range(offsets[run[0]], offsets[run[-1] + 1] - offsets[run[0]])
            await asyncio.to_thread(add_payloads, run, data)
        return payloads

    async def _read_range(self, offset: int, size_bytes: int) -> memoryview:
        segment = self._segment
        if (total_bytes := segment.payload_bytes + segment.block_bytes) > _MAX_SKIPPED_BYTES:
            return await self._directory.read_range(segment.name, offset, size_bytes)
        if self._content is None:
            self._content = await self._directory.read_range(segment.name, 0, total_bytes)
        return self._content[offset:][:size_bytes]
