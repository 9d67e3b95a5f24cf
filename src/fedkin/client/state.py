"""The client's durable state: sequence, version floor, schema and outbox."""

import asyncio
import functools
import os
import time
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from pathlib import Path
from typing import Literal

import filelock
import msgspec

from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import create_directory, remove_temporary_files, write_atomically
from fedkin.protocol.schema import Bytes, Schema, TensorSpec, compute_digest, view_bytes

LOCK_POLL_INTERVAL_S = 0.02


class ClientState(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    federation: str
    client_id: str
    highest_sequence: int = 0
    """Highest sequence that was assigned to any upload. The next upload takes a higher one."""
    acknowledged_sequence: int = 0
    pending_digest: str | None = None
    """Digest of the outbox, if the outcome of upload `highest_sequence` is not known."""
    version: int | None = None
    """The version floor: the highest version returned to the caller."""
    version_digest: str | None = None
    tensors: tuple[TensorSpec, ...] = ()


@functools.lru_cache(maxsize=16)
def get_schema(tensors: tuple[TensorSpec, ...]) -> Schema:
    """Return one `Schema` for all clients of a federation."""
    return Schema(tensors)


class StateDirectory:
    """The files of one client.

    The directory is locked and read again for each operation. So several processes can share it, and an
    idle client holds no file descriptor.
    """

    def __init__(self, path: Path, federation: str, client_id: str) -> None:
        self.path = path.absolute()
        self._initial_state = ClientState(federation=federation, client_id=client_id)
        self._task_lock = asyncio.Lock()
        self._write: asyncio.Future[None] | None = None
        self._is_cleaned = False
        with self._translate_os_errors():
            create_directory(self.path, 0o700)
        self.state = self._read_state()

    @asynccontextmanager
    async def lock(self, timeout_s: float) -> AsyncIterator[None]:
        async with self._task_lock:
            file_lock = await self._acquire_file_lock(timeout_s)
            try:
                self.state = self._read_state()
                yield
            finally:
                # A cancelled operation must not leave its write racing with the next holder's.
                if self._write is not None and not self._write.done():
                    self._write.add_done_callback(lambda _: file_lock.release())
                else:
                    file_lock.release()

    async def update(self, **changes: object) -> None:
        state = msgspec.structs.replace(self.state, **changes)
        if state != self.state:
            await self._run_write(lambda: self._write_state(state))
            self.state = state

    async def add_pending_upload(self, payload: Bytes, digest: str) -> None:
        """Assign the next sequence to `payload` and sync both to disk. No upload may be pending."""
        state = msgspec.structs.replace(
            self.state, highest_sequence=self.state.highest_sequence + 1, pending_digest=digest
        )

        def write_files() -> None:
            # Overwritten in place, which needs no block allocation. No state refers to it until it is synced.
            descriptor = os.open(
                self.path / "outbox.bin", os.O_RDWR | os.O_CREAT | getattr(os, "O_BINARY", 0), 0o600
            )
            with open(descriptor, "r+b") as file:
                file.write(payload.data)
                file.truncate()
                os.fsync(descriptor)
            self._write_state(state)

        await self._run_write(write_files)
        self.state = state

    def read_pending_payload(self) -> Bytes | None:
        """Return the outbox, or None if it is missing or does not match its digest."""
        with self._translate_os_errors():
            try:
                payload = view_bytes((self.path / "outbox.bin").read_bytes())
            except FileNotFoundError:
                return None
        return payload if compute_digest(payload) == self.state.pending_digest else None

    async def _acquire_file_lock(self, timeout_s: float) -> filelock.BaseFileLock:
        file_lock = filelock.FileLock(self.path / "lock", thread_local=False)
        deadline = time.monotonic() + timeout_s
        with self._translate_os_errors():
            while True:
                try:
                    file_lock.acquire(blocking=False)
                except filelock.Timeout:
                    if time.monotonic() > deadline:
                        raise ConfigurationError(
                            f"state_directory {self.path} was locked by another client for {timeout_s:g} s"
                        ) from None
                    await asyncio.sleep(LOCK_POLL_INTERVAL_S)
                else:
                    return file_lock

    async def _run_write(self, write: Callable[[], None]) -> None:
        self._write = asyncio.get_running_loop().run_in_executor(None, write)
        with self._translate_os_errors():
            await asyncio.shield(self._write)

    def _write_state(self, state: ClientState) -> None:
        if not self._is_cleaned:
            remove_temporary_files(self.path, "state.json")
            self._is_cleaned = True
        write_atomically(self.path / "state.json", msgspec.json.encode(state))

    def _read_state(self) -> ClientState:
        path = self.path / "state.json"
        with self._translate_os_errors():
            try:
                state = msgspec.json.decode(path.read_bytes(), type=ClientState)
            except FileNotFoundError:
                return self._initial_state
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                raise ConfigurationError(
                    f"{path} is corrupt or was written by a newer fedkin ({error}). "
                    "Delete it to recover the sequence and the version from the cluster."
                ) from error
        expected = self._initial_state
        if (state.federation, state.client_id) != (expected.federation, expected.client_id):
            raise ConfigurationError(
                f"state_directory {self.path} belongs to client {state.client_id!r} of federation "
                f"{state.federation!r}, not to {expected.client_id!r} of {expected.federation!r}"
            )
        return state

    @contextmanager
    def _translate_os_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise ConfigurationError(f"cannot use state_directory {self.path}: {error}") from error
