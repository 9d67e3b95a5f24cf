"""The interface of an object store, and the check that an implementation keeps its contract."""

from collections.abc import AsyncIterable, Sequence
from typing import Protocol

from fedkin.protocol.errors import ConfigurationError, UnavailableError

OPERATION_TIMEOUT_S = 10.0
DELETION_GROUP_SIZE = 100
PROBE_KEY = ".conditional-write-probe"


class ObjectStoreError(UnavailableError):
    """The store is missing, unreachable or refused the operation. A write may still have happened."""


class ObjectStore(Protocol):
    """A key is a relative path with `/` as its separator. A write is atomic, and durable when it returns.

    Each method raises `ObjectStoreError` if it fails or stalls. A transfer that advances may take longer
    than `OPERATION_TIMEOUT_S`.
    """

    url: str

    async def create_object(self, key: str, content: bytes) -> bool:
        """Write the object unless `key` exists. Return whether this call wrote it."""

    async def overwrite_object(self, key: str, content: bytes) -> None:
        """Write the object whether or not `key` exists."""

    async def write_stream(self, key: str, groups: AsyncIterable[Sequence[bytes | memoryview]]) -> None:
        """Write the buffers of all `groups` as one object, under a `key` that no other writer uses."""

    async def read_object(self, key: str) -> bytes | None:
        """Return the content, or None if the store exists and has no object `key`."""

    async def read_range(self, key: str, offset: int, size_bytes: int) -> bytes | None:
        """Like `read_object`, for a part. The result is shorter if the object ends before."""

    async def delete_objects(self, keys: Sequence[str]) -> None:
        """Delete those that exist. The timeout applies to each group of `DELETION_GROUP_SIZE`."""

    async def remove_partial_objects(self, prefix: str) -> None:
        """Remove what interrupted writes have left directly below `prefix`. A running write may fail."""

    async def get_change_time_ns(self, key: str) -> int:
        """Return the store's time of the last write of an existing object. No copy preserves it."""

    async def list_names(self, prefix: str = "") -> list[str]:
        """Return the sorted next components of the keys below `prefix`, except those with a leading dot."""


async def check_conditional_writes(store: ObjectStore) -> None:
    """Raise `ConfigurationError` if `create_object` overwrites. Concurrent checks do not interfere."""
    if await store.create_object(PROBE_KEY, b"first") and await store.create_object(PROBE_KEY, b"second"):
        raise ConfigurationError(
            f"{store.url} ignores conditional writes: it overwrote an object despite `If-None-Match: *`. "
            "Use an S3 server that supports that header, or a directory."
        )
