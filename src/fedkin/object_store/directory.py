"""An object store in a directory, which may be on a network file system."""

import asyncio
import os
import secrets
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from fedkin.object_store.store import OPERATION_TIMEOUT_S, ObjectStoreError
from fedkin.protocol.files import sync_directory, sync_path, write_atomically

_THREAD_COUNT = 4

Result = TypeVar("Result")


class DirectoryStore:
    """It never creates `root`: a missing root may be a lost mount, and must not pass for an empty store."""

    def __init__(self, root: Path) -> None:
        self.url = str(root)
        self._root = root
        # A mount that hangs must not occupy the threads of the event loop's default executor.
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, thread_name_prefix="object-store")

    async def create_object(self, key: str, content: bytes) -> bool:
        return await self._run_in_thread(lambda: _link_new_file(self._create_parents(key), content))

    async def overwrite_object(self, key: str, content: bytes) -> None:
        await self._run_in_thread(lambda: write_atomically(self._create_parents(key), content))

    async def read_object(self, key: str) -> bytes | None:
        return await self._read_if_present((self._root / key).read_bytes)

    async def get_change_time_ns(self, key: str) -> int:
        return (await self._run_in_thread((self._root / key).stat)).st_ctime_ns

    async def list_names(self, prefix: str = "") -> list[str]:
        names = await self._read_if_present(lambda: os.listdir(self._root / prefix))
        return sorted(name for name in names or () if not name.startswith("."))

    def _create_parents(self, key: str) -> Path:
        directory = self._root
        for name in key.split("/")[:-1]:
            (directory / name).mkdir(exist_ok=True)
            sync_directory(directory)
            directory /= name
        return self._root / key

    async def _read_if_present(self, read: Callable[[], Result]) -> Result | None:
        def read_or_check_root() -> Result | None:
            try:
                return read()
            except FileNotFoundError:
                self._root.stat()
                return None

        return await self._run_in_thread(read_or_check_root)

    async def _run_in_thread(self, operation: Callable[[], Result]) -> Result:
        try:
            async with asyncio.timeout(OPERATION_TIMEOUT_S):
                return await asyncio.get_running_loop().run_in_executor(self._executor, operation)
        except OSError as error:
            reason = str(error) or f"no response in {OPERATION_TIMEOUT_S:g} s"
            raise ObjectStoreError(f"cannot access the directory {self.url}: {reason}") from error


def _link_new_file(path: Path, content: bytes) -> bool:
    """`link` fails if `path` exists, unlike `rename`, and never exposes a partial file, unlike `O_EXCL`."""
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(8)}.tmp")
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
