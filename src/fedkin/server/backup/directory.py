"""Reads and writes the objects of one continuous backup."""

import asyncio
import itertools
import math
from collections.abc import AsyncIterable, Iterable, Sequence
from contextlib import suppress
from typing import TypeVar

from prometheus_client import Counter

from fedkin.object_store import ObjectStore
from fedkin.object_store.store import DELETION_GROUP_SIZE
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.formats import (
    ROOT_PREFIX,
    BackupId,
    ClientPage,
    Manifest,
    decode_block,
    get_object_number,
    is_object_name,
)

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
        self.backup_id = backup_id
        self._store = store
        self._prefix = f"{ROOT_PREFIX}/{backup_id.format_name()}"

    def open_sibling(self, claim_index: int) -> "BackupDirectory":
        """Return the same federation's backup of another claim."""
        return BackupDirectory(self._store, self.backup_id._replace(claim_index=claim_index))

    async def list_claim_indexes(self) -> list[int]:
        """Return those of the same federation's backups, in ascending order."""
        return [
            each.claim_index for each in await list_backups(self._store) if each[:2] == self.backup_id[:2]
        ]

    async def list_names(self) -> set[str]:
        _REQUESTS.labels("list").inc()
        return set(filter(is_object_name, await self._store.list_names(self._prefix)))

    async def write_object(self, name: str, groups: AsyncIterable[Sequence[bytes | memoryview]]) -> None:
        _REQUESTS.labels("write").inc()
        await self._store.write_stream(f"{self._prefix}/{name}", groups)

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

    async def find_latest_manifest(self, last_number: int = 0) -> Manifest | None:
        """Two writers can leave manifests with one number. The confirmed one keeps all its objects."""
        names, damage = await self.list_names(), None
        if last_number:
            names = {name for name in names if get_object_number(name) <= last_number}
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
