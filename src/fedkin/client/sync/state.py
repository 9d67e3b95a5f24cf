"""The client's durable state: sequence, version floor, schema and outbox."""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from pathlib import Path
from typing import Literal

import msgspec

from fedkin.client.schemas import get_schema
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.file_lock import POLL_INTERVAL_S, FileLock
from fedkin.protocol.files import create_directory, remove_temporary_files, write_atomically
from fedkin.protocol.int8 import INITIAL_DIGEST_KEY, Int8Schema
from fedkin.protocol.schema import Bytes, Schema, TensorSpec, compute_digest, view_bytes

OUTBOX_NAME = "outbox.bin"
STATE_PADDING_BYTES = 1024


class ForeignStateError(ConfigurationError):
    """The state directory belongs to another client, which is one of `federation`."""

    def __init__(self, message: str, federation: str = "") -> None:
        super().__init__(message)
        self.federation = federation


class ClientState(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2] = 1
    """2 with `initial_digest`: the outbox then holds an encoded payload."""
    generation: int = 0
    """Number of writes so far."""
    federation: str
    client_id: str
    highest_sequence: int = 0
    """Highest sequence that was assigned to any upload. The next upload takes a higher one."""
    acknowledged_sequence: int = 0
    pending_digest: str | None = None
    """Digest of the outbox, if the outcome of upload `highest_sequence` is not known."""
    saved_sequence: int = 0
    """The last upload that was acknowledged without its model. It stays pending for a repeated `sync`."""
    version: int | None = None
    """The version floor: the highest version returned to the caller."""
    version_digest: str | None = None
    tensors: tuple[TensorSpec, ...] = ()
    """As declared."""
    initial_digest: str | None = None
    """Digest of `initial.bin`, if the federation's encoding is `int8`."""

    @property
    def has_unknown_outcome(self) -> bool:
        return self.pending_digest is not None and self.saved_sequence != self.highest_sequence


class StateDirectory:
    """The files of one client.

    The directory is locked and read again for each operation. So several processes can share it, and an
    idle client holds no file descriptor.

    The state alternates between two checksummed files, which are overwritten in place: that needs one
    sync, where a rename needs two and a journal commit. A torn write leaves the previous state.
    """

    def __init__(self, path: Path, federation: str, client_id: str) -> None:
        self.path = path.absolute()
        self._initial_state = ClientState(federation=federation, client_id=client_id)
        self._slot_paths = (self.path / "state.0", self.path / "state.1")
        self._task_lock = asyncio.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._write: asyncio.Future[None] | None = None
        self._schema: Schema | None = None
        with self._translate_os_errors():
            create_directory(self.path, 0o700)
        self.state = self._read_state()

    @asynccontextmanager
    async def lock(self, timeout_s: float) -> AsyncIterator[None]:
        if self._loop is not (loop := asyncio.get_running_loop()):
            # After a fork, no task of the parent's loop will ever release the lock or finish the write.
            self._loop, self._task_lock, self._write = loop, asyncio.Lock(), None
        async with self._task_lock:
            file_lock = await self._acquire_file_lock(timeout_s)
            try:
                self.state = self._read_state()
                yield
            finally:
                # A cancelled operation must not leave its write racing with the next holder's.
                if self._write is not None and not self._write.done():
                    self._write.add_done_callback(lambda _: file_lock.close())
                else:
                    file_lock.close()

    async def update(self, **changes: object) -> None:
        state = msgspec.structs.replace(self.state, **changes)
        if state != self.state:
            await self._commit_state(state, None)

    async def add_pending_upload(self, payload: Bytes, digest: str) -> None:
        """Assign the next sequence to `payload` and sync both to disk. No upload may be pending."""
        sequence = self.state.highest_sequence + 1
        await self._commit_state(
            msgspec.structs.replace(self.state, highest_sequence=sequence, pending_digest=digest), payload
        )

    def read_pending_payload(self) -> Bytes | None:
        """Return the outbox, or None if it is missing or does not match its digest."""
        return self._read_payload(OUTBOX_NAME, self.state.pending_digest)

    def load_schema(self) -> Schema | None:
        """Return None before the first model, and if the initial parameters are missing or corrupt."""
        if not self.state.tensors:
            return None
        if self._schema is None or not self.is_compatible(self._schema):
            self._schema = None
            if self.state.initial_digest is None:
                self._schema = get_schema(self.state.tensors)
            elif (payload := self._read_payload("initial.bin", self.state.initial_digest)) is not None:
                self._schema = get_schema(self.state.tensors, payload)
        return self._schema

    def is_compatible(self, schema: Schema) -> bool:
        """Whether the state has no schema yet, or this one."""
        identity = tuple(schema.declared.tensors), schema.metadata.get(INITIAL_DIGEST_KEY)
        return not self.state.tensors or (self.state.tensors, self.state.initial_digest) == identity

    async def save_schema(self, schema: Schema, **changes: object) -> None:
        """Like `update`, and record a compatible `schema`."""
        changes["tensors"] = tuple(schema.declared.tensors)
        if isinstance(schema, Int8Schema) and self.load_schema() is None:
            changes |= {"format_version": 2, "initial_digest": schema.initial_digest}
            state = msgspec.structs.replace(self.state, **changes)
            await self._commit_state(state, schema.initial_payload, "initial.bin")
            self._schema = schema
        else:
            await self.update(**changes)

    def _read_payload(self, file_name: str, digest: str | None) -> Bytes | None:
        with self._translate_os_errors():
            try:
                payload = view_bytes((self.path / file_name).read_bytes())
            except FileNotFoundError:
                return None
        return payload if compute_digest(payload) == digest else None

    async def _acquire_file_lock(self, timeout_s: float) -> FileLock:
        deadline = time.monotonic() + timeout_s
        with self._translate_os_errors():
            while not (file_lock := FileLock.try_acquire(self.path / "lock")):
                if time.monotonic() > deadline:
                    raise ConfigurationError(
                        f"state_directory {self.path} was locked by another client for {timeout_s:g} s"
                    )
                await asyncio.sleep(POLL_INTERVAL_S)
        return file_lock

    async def _commit_state(
        self, state: ClientState, payload: Bytes | None, file_name: str = OUTBOX_NAME
    ) -> None:
        state = msgspec.structs.replace(state, generation=state.generation + 1)
        content = msgspec.json.encode(state)
        # The padding keeps the file's size constant, so that a sync has no metadata to write.
        content += b" " * (-len(content) % STATE_PADDING_BYTES)

        def write_files() -> None:
            if payload is not None:
                _overwrite_file(self.path / file_name, payload.data)
            slot_path = self._slot_paths[state.generation % 2]
            _overwrite_file(slot_path, compute_digest(content).encode() + b"\n" + content)

        self._write = asyncio.get_running_loop().run_in_executor(None, write_files)
        with self._translate_os_errors():
            await asyncio.shield(self._write)
        self.state = state

    def _read_state(self) -> ClientState:
        slots = []
        for path in self._slot_paths:
            with self._translate_os_errors(), suppress(FileNotFoundError):
                slots.append(path.read_bytes().partition(b"\n"))
        if not slots:
            return self._initial_state
        try:
            states = [
                msgspec.json.decode(content, type=ClientState)
                for digest, _, content in slots
                if compute_digest(content).encode() == digest
            ]
        except msgspec.DecodeError as error:
            raise ConfigurationError(
                f"state_directory {self.path} was written by a newer fedkin: {error}"
            ) from error
        if not states:
            raise ConfigurationError(
                f"state_directory {self.path} is corrupt. Delete its files state.0 and state.1 to recover "
                "the sequence and the version from the cluster."
            )
        state = max(states, key=lambda state: state.generation)
        expected = self._initial_state
        if (state.federation, state.client_id) != (expected.federation, expected.client_id):
            raise ForeignStateError(
                f"state_directory {self.path} belongs to client {state.client_id!r} of federation "
                f"{state.federation!r}, not to {expected.client_id!r} of {expected.federation!r}",
                state.federation,
            )
        return state

    @contextmanager
    def _translate_os_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise ConfigurationError(f"cannot use state_directory {self.path}: {error}") from error


def _overwrite_file(path: Path, content: bytes | memoryview) -> None:
    try:
        with path.open("r+b") as file:
            if os.fstat(file.fileno()).st_size != len(content):
                file.truncate(len(content))
            file.write(content)
            file.flush()
            getattr(os, "fdatasync", os.fsync)(file.fileno())
    except FileNotFoundError:
        remove_temporary_files(path.parent, path.name)
        write_atomically(path, bytes(content), mode=0o600)
