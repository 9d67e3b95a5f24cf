"""An object store in a directory, which may be on a network file system."""

import asyncio
import functools
import os
import queue
import secrets
import sys
import threading
import time
from collections.abc import AsyncIterable, Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from fedkin.object_store.store import DELETION_GROUP_SIZE, OPERATION_TIMEOUT_S, ObjectStoreError
from fedkin.protocol.files import sync_directory, sync_path, write_atomically

_THREAD_COUNT = 4
_CHUNK_BYTES = 2**20
"""Each read and write of this size has its own timeout."""

Result = TypeVar("Result")


class DirectoryStore:
    """It never creates `root`: a missing root may be a lost mount, and must not pass for an empty store."""

    def __init__(self, root: Path) -> None:
        self.url = str(root)
        self._root = root
        self._synced_directories: set[Path] = set()
        self._operations = queue.SimpleQueue[tuple[Callable[[], Any], Future[Any]]]()
        self._last_start_time = 0.0
        # The process would wait at its exit for a thread of a `ThreadPoolExecutor` on a mount that hangs.
        for _ in range(_THREAD_COUNT):
            threading.Thread(target=self._run_operations, name="object-store", daemon=True).start()

    async def create_object(self, key: str, content: bytes) -> bool:
        return await self._run_in_thread(lambda: _link_new_file(self._create_parents(key), content))

    async def overwrite_object(self, key: str, content: bytes) -> None:
        await self._run_in_thread(lambda: write_atomically(self._create_parents(key), content))

    async def write_stream(self, key: str, groups: AsyncIterable[Sequence[bytes | memoryview]]) -> None:
        path, pending, offset = self._root / key, list[bytes | memoryview](), 0
        pending_bytes = 0
        temporary_path = _create_temporary_path(path)

        def append_buffers(is_last: bool) -> int:
            if not offset:
                self._create_parents(key)
            # Only the first write may create the file, since `remove_partial_objects` can delete it.
            with temporary_path.open("r+b" if offset else "xb") as file:
                file.seek(offset)
                file.writelines(pending)
                if is_last:
                    file.flush()
                    os.fsync(file.fileno())
                    # Otherwise each upload would displace a fragment or a piece from the page cache.
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                    temporary_path.replace(path)
                    sync_directory(path.parent)
                return file.tell()

        try:
            async for buffers in groups:
                for chunk in _split_buffers(buffers):
                    pending.append(chunk)
                    if (pending_bytes := pending_bytes + len(chunk)) >= _CHUNK_BYTES:
                        offset = await self._run_in_thread(lambda: append_buffers(is_last=False))
                        pending, pending_bytes = [], 0
            await self._run_in_thread(lambda: append_buffers(is_last=True))
        except BaseException:
            self._operations.put((temporary_path.unlink, Future()))
            raise

    async def read_object(self, key: str) -> bytes | None:
        return await self.read_range(key, 0, sys.maxsize)

    async def read_range(self, key: str, offset: int, size_bytes: int) -> bytes | None:
        def read_chunk(start: int) -> bytes:
            with (self._root / key).open("rb") as file:
                file.seek(offset + start)
                return file.read(min(_CHUNK_BYTES, size_bytes - start))

        chunks = []
        for start in range(0, size_bytes or 1, _CHUNK_BYTES):
            if (chunk := await self._read_if_present(functools.partial(read_chunk, start))) is None:
                return None
            chunks.append(chunk)
            if len(chunk) < _CHUNK_BYTES:
                break
        return b"".join(chunks)

    async def delete_objects(self, keys: Sequence[str]) -> None:
        for start in range(0, len(keys), DELETION_GROUP_SIZE):
            paths = [self._root / key for key in keys[start : start + DELETION_GROUP_SIZE]]
            await self._read_if_present(functools.partial(_delete_files, paths))

    async def remove_partial_objects(self, prefix: str) -> None:
        def remove_files() -> None:
            _delete_files(list((self._root / prefix).glob(".*.tmp")))
            with suppress(OSError):  # An empty directory would still be listed.
                (self._root / prefix).rmdir()

        await self._run_in_thread(remove_files)

    async def get_change_time_ns(self, key: str) -> int:
        return (await self._run_in_thread((self._root / key).stat)).st_ctime_ns

    async def list_names(self, prefix: str = "") -> list[str]:
        names = await self._read_if_present(lambda: os.listdir(self._root / prefix))
        return sorted(name for name in names or () if not name.startswith("."))

    def _create_parents(self, key: str) -> Path:
        directory, path = self._root, self._root / key
        if path.parent in self._synced_directories and path.parent.is_dir():
            return path
        for name in key.split("/")[:-1]:
            (directory / name).mkdir(exist_ok=True)
            sync_directory(directory)
            directory /= name
        self._synced_directories.add(directory)
        return path

    async def _read_if_present(self, read: Callable[[], Result]) -> Result | None:
        def read_or_check_root() -> Result | None:
            try:
                return read()
            except FileNotFoundError:
                self._root.stat()
                return None

        return await self._run_in_thread(read_or_check_root)

    def _run_operations(self) -> None:
        while True:
            operation, future = self._operations.get()
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(operation())
                except Exception as error:
                    future.set_exception(error)
            del operation, future  # They refer to the content of an object.

    async def _run_in_thread(self, operation: Callable[[], Result]) -> Result:
        """The time in the queue counts toward the timeout only while no operation starts."""
        queued_time, start_time = time.monotonic(), 0.0

        def run_operation() -> Result:
            nonlocal start_time
            self._last_start_time = start_time = time.monotonic()
            return operation()

        self._operations.put((run_operation, future := Future[Result]()))
        result = asyncio.wrap_future(future)
        try:
            while not result.done():
                deadline = (start_time or max(queued_time, self._last_start_time)) + OPERATION_TIMEOUT_S
                if time.monotonic() >= deadline:
                    raise TimeoutError
                await asyncio.wait([result], timeout=deadline - time.monotonic())
            return result.result()
        except OSError as error:
            reason = str(error) or f"no response in {OPERATION_TIMEOUT_S:g} s"
            raise ObjectStoreError(f"cannot access the directory {self.url}: {reason}") from error
        finally:
            result.cancel()


def _split_buffers(buffers: Sequence[bytes | memoryview]) -> Iterator[memoryview]:
    for view in (memoryview(each) for each in buffers):
        yield from (view[start : start + _CHUNK_BYTES] for start in range(0, len(view), _CHUNK_BYTES))


def _delete_files(paths: list[Path]) -> None:
    for path in paths:
        path.unlink(missing_ok=True)
    for directory in {path.parent for path in paths}:
        sync_directory(directory)


def _create_temporary_path(path: Path) -> Path:
    return path.with_name(f".{path.name}.{secrets.token_hex(8)}.tmp")


def _link_new_file(path: Path, content: bytes) -> bool:
    """`link` fails if `path` exists, unlike `rename`, and never exposes a partial file, unlike `O_EXCL`."""
    temporary_path = _create_temporary_path(path)
    try:
        temporary_path.write_bytes(content)
        sync_path(temporary_path)
        os.link(temporary_path, path)
        is_created = True
    except FileExistsError:
        is_created = False
    finally:
        temporary_path.unlink(missing_ok=True)
    # Also if the file existed: its creator may have stopped before it synced the directory.
    sync_directory(path.parent)
    return is_created
