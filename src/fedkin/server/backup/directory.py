"""Reads and writes the objects of one continuous backup."""

import asyncio
import itertools
import math
from collections.abc import Container, Iterable
from contextlib import suppress
from operator import attrgetter
from typing import TypeVar

from prometheus_client import Counter

from fedkin.object_store import ObjectStore
from fedkin.object_store.store import DELETION_GROUP_SIZE
from fedkin.protocol.schema import compute_digest
from fedkin.protocol.transfer import ExportedUpload
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.formats import (
    ROOT_PREFIX,
    BackupId,
    ClientPage,
    Manifest,
    Segment,
    SegmentContent,
    SegmentRows,
    decode_block,
    get_object_number,
    is_object_name,
)

_MAX_SKIPPED_BYTES = 2**19
"""Reading this many unneeded bytes takes less time than another request."""

_REQUESTS = Counter(
    "fedkin_backup_requests", "Requests to the archive for continuous backups.", ["operation"]
)

T = TypeVar("T")


class MissingObjectError(ArchiveContentError):
    """A later manifest may have replaced the object."""


async def list_backups(store: ObjectStore) -> list[BackupId]:
    _REQUESTS.labels("list").inc()
    return sorted(filter(None, map(BackupId.parse_name, await store.list_names(ROOT_PREFIX))))


class BackupDirectory:
    """Each method raises `ObjectStoreError` or `ArchiveContentError`."""

    def __init__(self, store: ObjectStore, backup_id: BackupId) -> None:
        self._store = store
        self._prefix = f"{ROOT_PREFIX}/{backup_id.format_name()}"

    async def list_names(self) -> set[str]:
        _REQUESTS.labels("list").inc()
        return set(filter(is_object_name, await self._store.list_names(self._prefix)))

    async def write_object(self, name: str, content: bytes) -> None:
        _REQUESTS.labels("write").inc()
        await self._store.create_object(f"{self._prefix}/{name}", content)

    async def delete_objects(self, names: Iterable[str]) -> None:
        keys = [f"{self._prefix}/{name}" for name in names]
        _REQUESTS.labels("delete").inc(math.ceil(len(keys) / DELETION_GROUP_SIZE))
        await self._store.delete_objects(keys)

    async def remove_partial_objects(self) -> None:
        await self._store.remove_partial_objects(self._prefix)

    async def delete_backup(self) -> None:
        """The manifests go first, so that an interruption leaves no backup that looks usable."""
        names = await self.list_names()
        await self.delete_objects(manifest_names := {name for name in names if name.endswith(".manifest")})
        await self.delete_objects(names - manifest_names)
        await self.remove_partial_objects()

    async def read_value(self, name: str, value_type: type[T]) -> T:
        _REQUESTS.labels("read").inc()
        if (content := await self._store.read_object(key := f"{self._prefix}/{name}")) is None:
            raise MissingObjectError(f"the archive {self._store.url} lacks the object {key}")
        return await asyncio.to_thread(decode_block, content, value_type)

    async def read_range(self, name: str, offset: int, size_bytes: int) -> memoryview:
        """The result is shorter if the object is truncated."""
        _REQUESTS.labels("read").inc()
        if (
            content := await self._store.read_range(key := f"{self._prefix}/{name}", offset, size_bytes)
        ) is None:
            raise MissingObjectError(f"the archive {self._store.url} lacks the object {key}")
        return memoryview(content)

    async def read_manifest(self, name: str) -> Manifest:
        """In the result, `client_names` ends with `name`."""
        if not (manifest := (await self.read_value(name, ClientPage)).manifest):
            raise ArchiveContentError(f"the object {self._prefix}/{name} has no manifest")
        manifest.client_names.append(name)
        return manifest

    async def find_latest_manifest(self) -> Manifest | None:
        """Two writers can leave manifests with one number. The confirmed one keeps all its objects."""
        names, damage = await self.list_names(), None
        manifest_names = sorted((name for name in names if name.endswith(".manifest")), reverse=True)
        for _, group in itertools.groupby(manifest_names, get_object_number):
            manifests = []
            for name in group:
                try:
                    manifests.append(await self.read_manifest(name))
                except MissingObjectError:
                    raise
                except ArchiveContentError as error:
                    damage = error
            with suppress(ValueError):
                return min(manifests, key=lambda each: len(each.list_object_names() - names))
        if damage:
            raise damage
        return None


class SegmentReader:
    """Reads a small segment with one request, and of a large one only the requested parts."""

    def __init__(self, directory: BackupDirectory, segment: Segment, payload_size_bytes: int) -> None:
        self.damaged_uploads: list[ExportedUpload] = []
        self._directory = directory
        self._segment = segment
        self._payload_size_bytes = payload_size_bytes
        self._content: memoryview | None = None
        self._index: list[ExportedUpload] = []

    async def read_index(self) -> list[ExportedUpload]:
        """Return the uploads that have payloads."""
        block = await self._read_range(0, self._segment.index_bytes)
        self._index = await asyncio.to_thread(decode_block, block, list[ExportedUpload])
        return self._index

    async def read_rows(self) -> SegmentContent:
        head, index_bytes = await self._read_range(0, self._segment.head_bytes), self._segment.index_bytes
        self._index = await asyncio.to_thread(decode_block, head[:index_bytes], list[ExportedUpload])
        rows = await asyncio.to_thread(decode_block, head[index_bytes:], SegmentRows)
        return SegmentContent(
            sorted(self._index + rows.uploads, key=attrgetter("upload_id")), {}, rows.models
        )

    async def read_payloads(self, upload_ids: Container[int]) -> dict[int, memoryview]:
        """Call it after `read_index` or `read_rows`. It leaves out the `damaged_uploads`."""
        size_bytes, runs, payloads = self._payload_size_bytes, list[list[int]](), {}
        for index in (index for index, each in enumerate(self._index) if each.upload_id in upload_ids):
            if not runs or (index - runs[-1][-1] - 1) * size_bytes > _MAX_SKIPPED_BYTES:
                runs.append([])
            runs[-1].append(index)

        def add_payloads(run: list[int], data: memoryview) -> None:
            for index in run:
                upload, payload = self._index[index], data[(index - run[0]) * size_bytes :][:size_bytes]
                if compute_digest(payload) == upload.receipt.digest:
                    payloads[upload.upload_id] = payload
                else:
                    self.damaged_uploads.append(upload)

        for run in runs:
            offset = self._segment.head_bytes + run[0] * size_bytes
            data = await self._read_range(offset, (run[-1] + 1 - run[0]) * size_bytes)
            await asyncio.to_thread(add_payloads, run, data)
        return payloads

    async def _read_range(self, offset: int, size_bytes: int) -> memoryview:
        segment = self._segment
        total_bytes = segment.head_bytes + segment.payload_count * self._payload_size_bytes
        if total_bytes > _MAX_SKIPPED_BYTES:
            return await self._directory.read_range(segment.name, offset, size_bytes)
        if self._content is None:
            self._content = await self._directory.read_range(segment.name, 0, total_bytes)
        return self._content[offset:][:size_bytes]
