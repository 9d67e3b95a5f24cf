"""Reads and writes the objects of one continuous backup."""

import asyncio
import functools
import itertools
import math
from collections.abc import AsyncIterable, Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from typing import TypeVar

import msgspec
from prometheus_client import Counter

from fedkin.object_store import ObjectStore, ObjectStoreError
from fedkin.object_store.store import DELETION_GROUP_SIZE
from fedkin.protocol.archive import IDENTITY_KEY, ArchiveIdentity
from fedkin.protocol.transfer import ExportDefinition
from fedkin.server.archive.objects import ArchiveContentError, ArchiveObjects
from fedkin.server.backup.formats import (
    ROOT_PREFIX,
    BackupId,
    ClientPage,
    Manifest,
    create_object_name,
    decode_block,
    encode_block,
    get_object_number,
    is_manifest,
    is_object_name,
)

_RETRY_DELAYS_S = 0.05, 0.2, 0.75, 2.0
_REQUESTS = Counter(
    "fedkin_backup_requests", "Requests to the archive for continuous backups.", ["operation"]
)

T = TypeVar("T")


class MissingObjectError(ArchiveContentError):
    """A later manifest may have replaced the object."""


class UnreadableObjectError(ObjectStoreError):
    """All attempts to read `key` have failed. The cause can be that object, or the whole store."""

    def __init__(self, key: str, cause: ObjectStoreError) -> None:
        super().__init__(f"{cause} (object {key})")
        self.key = key


async def retry_call(call: Callable[[], Awaitable[T]], error_type: type[Exception] = ObjectStoreError) -> T:
    for delay_s in _RETRY_DELAYS_S:
        with suppress(error_type):
            return await call()
        await asyncio.sleep(delay_s)
    return await call()


async def _send_request(operation: str, call: Callable[[], Awaitable[T]], request_count: int = 1) -> T:
    def count_and_send() -> Awaitable[T]:
        _REQUESTS.labels(operation).inc(request_count)
        return call()

    return await retry_call(count_and_send)


async def list_backups(store: ObjectStore) -> list[BackupId]:
    names = await _send_request("list", lambda: store.list_names(ROOT_PREFIX))
    return sorted(filter(None, map(BackupId.parse_name, names)))


class BackupDirectory:
    """Each method raises `ObjectStoreError` or `ArchiveContentError`, and all but a write retry first."""

    def __init__(self, store: ObjectStore, backup_id: BackupId, *, omits_unreadable: bool = False) -> None:
        """With `omits_unreadable`, an object whose reads fail is damaged, unless the whole store fails."""
        self.backup_id = backup_id
        self._omits_unreadable = omits_unreadable
        self._store = store
        self._prefix = f"{ROOT_PREFIX}/{backup_id.format_name()}"

    def open_sibling(self, claim_index: int) -> "BackupDirectory":
        """Return the same federation's backup of another claim."""
        backup_id = self.backup_id._replace(claim_index=claim_index)
        return BackupDirectory(self._store, backup_id, omits_unreadable=self._omits_unreadable)

    async def list_claim_indexes(self) -> list[int]:
        """Return those of the same federation's backups, in ascending order."""
        return [
            each.claim_index for each in await list_backups(self._store) if each[:2] == self.backup_id[:2]
        ]

    async def list_names(self) -> set[str]:
        names = await _send_request("list", lambda: self._store.list_names(self._prefix))
        if not names:
            await self.check_identity()
        return set(filter(is_object_name, names))

    async def check_identity(self, archive_id: str = "") -> None:
        """Raise `ObjectStoreError` for an empty mount point, and for another archive than `archive_id`."""

        async def compare_identity() -> None:
            identity = await ArchiveObjects(self._store).read_object(IDENTITY_KEY, ArchiveIdentity)
            if not identity or archive_id not in ("", identity.archive_id):
                raise ObjectStoreError(f"the archive {self._store.url} is empty or replaced: check its mount")

        try:
            await _send_request("read", compare_identity)
        except ArchiveContentError as error:  # It says nothing about the objects of the backup.
            raise ObjectStoreError(str(error)) from error

    async def write_object(self, name: str, groups: AsyncIterable[Sequence[bytes | memoryview]]) -> None:
        """A retry needs a new `name`, since a write that has failed can still arrive."""
        _REQUESTS.labels("write").inc()
        await self._store.write_stream(f"{self._prefix}/{name}", groups)

    async def delete_objects(self, names: Iterable[str]) -> None:
        """The manifests go first, so that an interruption leaves none that lacks its objects."""
        keys = [f"{self._prefix}/{name}" for name in sorted(names, key=lambda each: not is_manifest(each))]
        request_count = math.ceil(len(keys) / DELETION_GROUP_SIZE)
        await _send_request("delete", lambda: self._store.delete_objects(keys), request_count)

    async def delete_unlisted_objects(self, manifest: Manifest, names: set[str]) -> None:
        """An object with a later number may be a running writer's, and an early one the predecessor's."""
        number, unlisted_names = (
            manifest.get_number(),
            names - manifest.list_object_names(),
        )
        inherited_number = manifest.predecessor.last_number if manifest.predecessor else 0
        await self.delete_objects(
            each for each in unlisted_names if inherited_number < get_object_number(each) <= number
        )

    async def create_manifest(self, number: int, manifest: Manifest) -> None:
        """Write it, unless another caller has written one with that number."""
        key = f"{self._prefix}/{create_object_name(number, 'manifest', '0' * 16)}"
        block = encode_block(msgspec.msgpack.encode(ClientPage([], manifest)))
        await _send_request("write", lambda: self._store.create_object(key, block))

    async def remove_partial_objects(self) -> None:
        await retry_call(lambda: self._store.remove_partial_objects(self._prefix))

    async def delete_backup(self, names: set[str]) -> None:
        """`names` is the listing by which the caller has judged the backup."""
        await self.delete_objects(manifest_names := set(filter(is_manifest, names)))
        await self.delete_objects(names - manifest_names)
        await self.remove_partial_objects()

    async def read_value(self, name: str, value_type: type[T]) -> T:
        async def read_and_decode() -> T:
            content = await self._read_bytes(name, self._store.read_object)
            try:
                return await asyncio.to_thread(decode_block, content, value_type)
            except ArchiveContentError as error:
                raise ArchiveContentError(f"{error} ({name})") from error

        return await retry_call(read_and_decode, ArchiveContentError)

    async def read_range(self, name: str, offset: int, size_bytes: int) -> memoryview:
        """The result is shorter if the object is truncated. The caller retries if it is missing."""
        content = await self._read_bytes(name, lambda key: self._store.read_range(key, offset, size_bytes))
        return memoryview(content)

    async def _read_bytes(self, name: str, read: Callable[[str], Awaitable[bytes | None]]) -> bytes:
        key = f"{self._prefix}/{name}"
        try:
            content = await _send_request("read", lambda: read(key))
        except ObjectStoreError as error:
            if not self._omits_unreadable:
                raise UnreadableObjectError(key, error) from error
            await self.check_identity()
            raise ArchiveContentError(f"the object {key} is unreadable: {error}") from error
        if content is None:
            await self.check_identity()
            raise MissingObjectError(f"the archive {self._store.url} lacks the object {key}")
        return content

    async def check_objects(self, names: Iterable[str]) -> None:
        """Raise `MissingObjectError` unless they exist. A listing can omit an object that does."""
        for name in names:
            await retry_call(functools.partial(self.read_range, name, 0, 1), MissingObjectError)

    async def read_definition(self, manifest: Manifest) -> ExportDefinition:
        *names, last_name = manifest.list_definition_names()
        for name in names:
            with suppress(ArchiveContentError, UnreadableObjectError):
                return await self.read_value(name, ExportDefinition)
        return await self.read_value(last_name, ExportDefinition)

    async def read_manifest(self, name: str) -> Manifest:
        """In the result, `client_names` ends with `name`."""
        if not (manifest := (await self.read_value(name, ClientPage)).manifest):
            raise ArchiveContentError(f"the object {self._prefix}/{name} has no manifest")
        manifest.client_names.append(name)
        return manifest

    async def find_latest_manifest(self, last_number: int = 0) -> Manifest | None:
        """Two writers can leave manifests with one number. The confirmed one keeps all its objects.

        If the other one has its objects too, the later round has all rows of both.
        """
        return await self.select_manifest(await self.list_names(), last_number)

    async def select_manifest(self, names: set[str], last_number: int = 0) -> Manifest | None:
        """As `find_latest_manifest`, for the listing `names`. It skips the damaged manifests."""

        def get_sort_key(manifest: Manifest) -> tuple[int, int]:
            return len(manifest.list_object_names() - names), -(
                manifest.summary.round_id if manifest.summary else 0
            )

        damage = None
        if last_number:
            names = {name for name in names if get_object_number(name) <= last_number}
        manifest_names = sorted(filter(is_manifest, names), reverse=True)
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
                return min(manifests, key=get_sort_key)
        if damage:
            raise damage
        return None
