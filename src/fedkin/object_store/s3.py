"""An object store in an S3-compatible bucket. Credentials come from the `AWS_*` environment variables."""

from collections.abc import AsyncIterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import timedelta
from typing import Any

import obstore.exceptions
import obstore.store

from fedkin.object_store.store import DELETION_GROUP_SIZE, OPERATION_TIMEOUT_S, ObjectStoreError


class S3Store:
    def __init__(self, url: str, bucket: str, prefix: str, options: dict[str, Any]) -> None:
        self.url = url
        with self._translate_errors():
            self._client = obstore.store.S3Store(
                bucket,
                prefix=prefix or None,
                client_options={
                    "allow_http": True,  # The scheme of the endpoint selects HTTP or HTTPS.
                    "timeout": timedelta(seconds=OPERATION_TIMEOUT_S),
                    # Without retries, a request fails if the server has just closed its pooled connection.
                    "pool_max_idle_per_host": "0",
                },
                retry_config={"max_retries": 0},  # Callers retry, and report the outage meanwhile.
                **options,
            )

    async def create_object(self, key: str, content: bytes) -> bool:
        with self._translate_errors():
            try:
                await self._client.put_async(key, content, mode="create")
            except obstore.exceptions.AlreadyExistsError:
                # obstore also raises this for status 409, with which S3 reports a concurrent write that
                # may yet fail.
                await self._client.head_async(key)
                return False
        return True

    async def overwrite_object(self, key: str, content: bytes) -> None:
        with self._translate_errors():
            await self._client.put_async(key, content)

    async def write_stream(self, key: str, groups: AsyncIterable[Sequence[bytes | memoryview]]) -> None:
        """An interrupted multipart upload would keep its parts, where no erasure finds them."""
        content = bytearray()
        async for buffers in groups:
            content += b"".join(buffers)
        with self._translate_errors():
            await self._client.put_async(key, memoryview(content), use_multipart=False)

    async def read_object(self, key: str) -> bytes | None:
        return await self._read_object(key, {})

    async def read_range(self, key: str, offset: int, size_bytes: int) -> bytes | None:
        try:
            return await self._read_object(key, {"range": (offset, offset + size_bytes)})
        except ObjectStoreError as error:
            if "InvalidRange" in str(error):
                return b""
            raise

    async def delete_objects(self, keys: Sequence[str]) -> None:
        with self._translate_errors():
            for start in range(0, len(keys), DELETION_GROUP_SIZE):
                await self._client.delete_async(list(keys[start : start + DELETION_GROUP_SIZE]))

    async def remove_partial_objects(self, prefix: str) -> None:
        """A create-only write is one request, which leaves nothing if it is interrupted."""

    async def _read_object(self, key: str, options: Any) -> bytes | None:
        with self._translate_errors():
            try:
                response = await self._client.get_async(key, options=options)
            except FileNotFoundError as error:
                # A missing bucket and a server that is not S3 also respond with status 404.
                if "NoSuchKey" in str(error):
                    return None
                raise
            return bytes(await response.bytes_async())

    async def get_change_time_ns(self, key: str) -> int:
        with self._translate_errors():
            return int((await self._client.head_async(key))["last_modified"].timestamp()) * 10**9

    async def list_names(self, prefix: str = "") -> list[str]:
        with self._translate_errors():
            listing = await self._client.list_with_delimiter_async(prefix or None)
        keys = [*listing["common_prefixes"], *(entry["path"] for entry in listing["objects"])]
        names = {key.rpartition("/")[2] for key in keys}
        return sorted(name for name in names if not name.startswith("."))

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (obstore.exceptions.BaseError, OSError) as error:
            reason = str(error).partition("\n\nDebug source")[0]
            raise ObjectStoreError(f"cannot access {self.url}: {reason}") from error
