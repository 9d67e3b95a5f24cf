"""An object store in an S3-compatible bucket. Credentials come from the `AWS_*` environment variables."""

import asyncio
import time
from collections.abc import AsyncIterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import cached_property
from typing import Any

import obstore.exceptions
import obstore.store

from fedkin.object_store.store import DELETION_GROUP_SIZE, OPERATION_TIMEOUT_S, ObjectStoreError

_READ_CHUNK_BYTES = 2**16
_MIN_WRITE_BYTES_PER_S, _MAX_WRITE_BYTES_PER_S = 2**14, 2**20
_WRITE_RATE_MARGIN = 4
"""The factor by which concurrent writes may slow one down."""


class S3Store:
    def __init__(self, url: str, bucket: str, prefix: str, options: dict[str, Any]) -> None:
        self.url = url
        self._bucket, self._prefix, self._options = bucket, prefix, options
        self._write_bytes_per_s: float = _MAX_WRITE_BYTES_PER_S

    @cached_property
    def _client(self) -> obstore.store.S3Store:
        return self._create_client(timedelta(seconds=OPERATION_TIMEOUT_S))

    @cached_property
    def _transfer_client(self) -> obstore.store.S3Store:
        """obstore's timeout limits a request's total duration, so the users of this client have their own."""
        return self._create_client(timedelta(days=1))

    def _create_client(self, timeout: timedelta) -> obstore.store.S3Store:
        return obstore.store.S3Store(
            self._bucket,
            prefix=self._prefix or None,
            client_options={
                "allow_http": True,  # The scheme of the endpoint selects HTTP or HTTPS.
                "timeout": timeout,
                # Without retries, a request fails if the server has just closed its pooled connection.
                "pool_max_idle_per_host": "0",
            },
            retry_config={"max_retries": 0},  # Callers retry, and report the outage meanwhile.
            **self._options,
        )

    async def create_object(self, key: str, content: bytes) -> bool:
        with self._translate_errors():
            try:
                await self._put_object(key, content, "create")
            except obstore.exceptions.AlreadyExistsError:
                # obstore also raises this for status 409, with which S3 reports a concurrent write that
                # may yet fail.
                await self._client.head_async(key)
                return False
        return True

    async def overwrite_object(self, key: str, content: bytes) -> None:
        with self._translate_errors():
            await self._put_object(key, content, "overwrite")

    async def write_stream(self, key: str, groups: AsyncIterable[Sequence[bytes | memoryview]]) -> None:
        content = bytearray()
        async for buffers in groups:
            content += b"".join(buffers)
        with self._translate_errors():
            await self._put_object(key, memoryview(content), "overwrite")

    async def _put_object(self, key: str, content: bytes | memoryview, mode: Any) -> None:
        """obstore reports no progress of a write, so its timeout follows the rate of the earlier writes."""
        started_at, transfer_s = time.monotonic(), len(content) / self._write_bytes_per_s
        is_large, bytes_per_s = len(content) >= self._write_bytes_per_s, self._write_bytes_per_s / 2
        try:
            async with asyncio.timeout(OPERATION_TIMEOUT_S + transfer_s):
                # An interrupted multipart upload would keep its parts, where no erasure finds them.
                await self._transfer_client.put_async(key, content, mode=mode, use_multipart=False)
        except TimeoutError:
            if is_large:
                with suppress(FileNotFoundError):  # It raises in an outage, which says nothing of the rate.
                    await self._client.head_async(key)
                self._write_bytes_per_s = max(bytes_per_s, _MIN_WRITE_BYTES_PER_S)
            raise
        if is_large:
            bytes_per_s = len(content) / (time.monotonic() - started_at) / _WRITE_RATE_MARGIN
            self._write_bytes_per_s = min(max(bytes_per_s, _MIN_WRITE_BYTES_PER_S), _MAX_WRITE_BYTES_PER_S)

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
                async with asyncio.timeout(OPERATION_TIMEOUT_S) as timeout:
                    response, chunks = await self._transfer_client.get_async(key, options=options), []
                    async for chunk in response.stream(_READ_CHUNK_BYTES):
                        timeout.reschedule(asyncio.get_running_loop().time() + OPERATION_TIMEOUT_S)
                        chunks.append(chunk)
            except FileNotFoundError as error:
                # A missing bucket and a server that is not S3 also respond with status 404.
                if "NoSuchKey" in str(error):
                    return None
                raise
            return b"".join(chunks)

    async def get_change_time_ns(self, key: str) -> int:
        with self._translate_errors():
            return int((await self._client.head_async(key))["last_modified"].timestamp()) * 10**9

    async def list_names(self, prefix: str = "") -> list[str]:
        """The body of a listing with status 200 can be an error, which obstore parses as an empty listing."""
        return await self._list_names(prefix) or await self._list_names(prefix)

    async def _list_names(self, prefix: str) -> list[str]:
        with self._translate_errors():
            listing = await self._client.list_with_delimiter_async(prefix or None)
        keys = [*listing["common_prefixes"], *(entry["path"] for entry in listing["objects"])]
        names = {key.rpartition("/")[2] for key in keys}
        return sorted(name for name in names if not name.startswith("."))

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # obstore panics at an invalid header value, and has no type for that.
            reason = str(error).partition("\n\nDebug source")[0] or "the request timed out"
            if "panicked" in reason:
                reason += ". Check the endpoint and the AWS_* variables for spaces and line breaks"
            raise ObjectStoreError(f"cannot access {self.url}: {reason}") from error
