"""The client's durable state: sequence, version floor, schema and outbox."""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import Future
from contextlib import asynccontextmanager, contextmanager, suppress
from pathlib import Path
from typing import Any, Final, Literal, TypeVar

import msgspec

from fedkin.client.http.threads import submit_work
from fedkin.client.schemas import get_schema
from fedkin.client.sync.stamp import StateStamp
from fedkin.protocol.errors import ConfigurationError, UnavailableError
from fedkin.protocol.file_lock import POLL_INTERVAL_S, FileLock
from fedkin.protocol.files import create_directory, remove_temporary_files, write_atomically
from fedkin.protocol.int8 import INITIAL_DIGEST_KEY, Int8Schema
from fedkin.protocol.messages import Receipt
from fedkin.protocol.schema import Bytes, Schema, TensorSpec, compute_digest, view_bytes
from fedkin.protocol.shapes import Shapes

FORMAT_VERSION: Final = 4
OUTBOX_NAME = "outbox.bin"
MAX_UNDELIVERED_UPLOAD_COUNT = 64
MAX_KEYED_UPLOAD_COUNT = 64
DELIVERY_TIMEOUT_S = 5.0
STATE_PADDING_BYTES = 1024

T = TypeVar("T")


class ForeignStateError(ConfigurationError):
    """The state directory belongs to another client, which is one of `federation`."""

    def __init__(self, message: str, federation: str = "") -> None:
        super().__init__(message)
        self.federation = federation


class UploadEntry(msgspec.Struct, frozen=True, array_like=True):
    """An upload that may be applied. Until a caller has its result, its parameters identify a retry."""

    sequence: int
    digest: str
    """Of the payload."""
    parameter_digest: str | None
    """Of the declared tensors. None for an `int8` upload that a release before format 3 left pending."""
    rounding_seed: int
    round_id: int | None = None
    """Set once the upload is known to be applied."""
    key_digest: str | None = None
    """Of the caller's `key`, which identifies a retry also after the result was delivered."""
    base_version: int = 0
    """The version that the parameters were trained from. Every attempt states the same one."""


class ClientState(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2, 3, 4] = FORMAT_VERSION
    """2 added `initial_digest`, 3 the fields after it, and 4 those from `base_version` on."""
    generation: int = 0
    """Number of writes so far."""
    federation: str
    client_id: str
    highest_sequence: int = 0
    """Highest sequence that was assigned to any upload. The next upload takes a higher one."""
    acknowledged_sequence: int = 0
    pending_digest: str | None = None
    """Digest of the outbox, if the outcome of the last of `uploads` is not known."""
    version: int | None = None
    """The version floor: the highest version returned to the caller."""
    version_digest: str | None = None
    tensors: tuple[TensorSpec, ...] = ()
    """The client's own shape, as declared. A pending upload always has it."""
    initial_digest: str | None = None
    """Digest of `initial.bin`, if the federation's encoding is `int8`."""
    uploads: tuple[UploadEntry, ...] = ()
    """Oldest first, so a pending upload is the last. The next upload drops delivered ones without a key."""
    token_digest: str | None = None
    """Of the token with which the federation was last found to be this directory's."""
    version_0_digest: str | None = None
    base_version: int | None = None
    """The last version whose parameters a caller has got. A status raises only `version`."""
    rollback_version: int = 0
    """The version of the last rollback that the client has seen."""

    def get_pending_upload(self) -> UploadEntry | None:
        return self.uploads[-1] if self.pending_digest is not None else None


@contextmanager
def track_delivery() -> Iterator[Future[None]]:
    """Enclose a call from its start until it has recorded the delivery of its result, or has failed."""
    delivery: Future[None] = Future()
    try:
        yield delivery
    finally:
        delivery.set_result(None)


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
        self._stamp = StateStamp(self._slot_paths)
        self._task_lock = asyncio.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._write: Future[Any] | None = None
        self._schema: Schema | None = None
        self.shapes: Shapes | None = None
        """All shapes of the federation, once this process has needed another than its own."""
        with self.translate_os_errors():
            create_directory(self.path, 0o700)
        self.state = self._read_state()
        self.is_confirmed = False
        """Whether the files were not copied or restored since the cluster confirmed the version floor."""

    @asynccontextmanager
    async def lock(self, timeout_s: float) -> AsyncIterator[None]:
        if self._loop is not (loop := asyncio.get_running_loop()):
            # After a fork, no task of the parent's loop will ever release the lock or finish the write.
            self._loop, self._task_lock, self._write = loop, asyncio.Lock(), None
        async with self._task_lock:
            file_lock = await self._acquire_file_lock(timeout_s)
            try:
                self.state = self._read_state()
                with self.translate_os_errors():
                    self.is_confirmed = self._stamp.verify_files()
                yield
            finally:
                # A cancelled operation must not leave its write racing with the next holder's.
                if self._write is not None:
                    self._write.add_done_callback(lambda _: file_lock.close())
                    self._write = None
                else:
                    file_lock.close()

    async def run_write(self, write_files: Callable[[], T]) -> T:
        """Run `write_files` on a thread. The directory stays locked until it ends, also if cancelled."""
        self._write = write = submit_work("disk", write_files)
        with self.translate_os_errors():
            return await asyncio.wrap_future(write)

    async def update(self, **changes: object) -> None:
        state = msgspec.structs.replace(self.state, **changes)
        if state != self.state:
            await self._commit_state(state, None)

    async def add_pending_upload(
        self,
        payload: Bytes,
        digest: str,
        parameter_digest: str | None = None,
        rounding_seed: int = 0,
        key_digest: str | None = None,
        replaces: UploadEntry | None = None,
        base_version: int = 0,
    ) -> UploadEntry:
        """Assign the next sequence to `payload` and sync both to disk. Only `replaces` may be pending."""
        sequence = self.state.highest_sequence + 1
        entry = UploadEntry(sequence, digest, parameter_digest, rounding_seed, None, key_digest, base_version)
        uploads = (*(other for other in self.state.uploads if other != replaces), entry)
        undelivered = [*(other for other in self.list_undelivered_uploads() if other != replaces), entry]
        # `entry` may be refused, so it evicts no key yet.
        keyed = [other for other in uploads[:-1] if other.key_digest is not None]
        retained = {*undelivered[-MAX_UNDELIVERED_UPLOAD_COUNT:], *keyed[-MAX_KEYED_UPLOAD_COUNT:]}
        uploads = tuple(other for other in uploads if other in retained)
        await self._commit_state(
            msgspec.structs.replace(
                self.state, highest_sequence=entry.sequence, pending_digest=digest, uploads=uploads
            ),
            payload,
        )
        kept_paths = {self._get_marker_path(other) for other in uploads[:-1]}
        with suppress(OSError):
            for path in set(self.path.glob("delivered-*")) - kept_paths:
                path.unlink()
        return entry

    async def wait_for_delivery(self, delivery: Future[None]) -> None:
        """Let the previous call return its result, and make the next wait for `delivery` in turn.

        Otherwise a concurrent call with equal parameters would be a retry. The wait is bounded, since this
        call may come from a signal handler that has interrupted the previous one.
        """
        with suppress(UnavailableError):
            file_lock = await self._acquire_file_lock(DELIVERY_TIMEOUT_S, "delivery.lock")
            delivery.add_done_callback(lambda _: file_lock.close())

    def list_undelivered_uploads(self) -> list[UploadEntry]:
        return [entry for entry in self.state.uploads if not os.path.exists(self._get_marker_path(entry))]

    def set_delivered(self, receipt: Receipt, is_delivered: bool = True) -> None:
        """Record that a caller has the upload's result, as the last step before it returns. Needs no lock.

        The marker is not synced. Without it, equal parameters are a retry, which applies nothing twice.
        """
        path = self._get_marker_path(receipt)
        with suppress(OSError):
            if is_delivered:
                path.touch(0o600)
            else:
                path.unlink()

    def confirm(self) -> None:
        """Record that the cluster has confirmed the state's version floor."""
        if not self.is_confirmed:
            self.is_confirmed = True
            with self.translate_os_errors():
                self._stamp.record_files()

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

    def find_own_index(self, shapes: Shapes) -> int | None:
        for index, shape in enumerate(shapes.descriptions):
            if tuple(shape.tensors) == self.state.tensors and self.is_compatible(shapes.get_schema(index)):
                return index
        return None

    async def save_schema(self, schema: Schema, **changes: object) -> None:
        """Like `update`, and record `schema` as the own shape."""
        changes["tensors"] = tuple(schema.declared.tensors)
        if isinstance(schema, Int8Schema) and not (self.load_schema() and self.is_compatible(schema)):
            changes |= {"initial_digest": schema.initial_digest}
            state = msgspec.structs.replace(self.state, **changes)
            await self._commit_state(state, schema.initial_payload, "initial.bin")
            self._schema = schema
        else:
            await self.update(**changes)

    def _read_payload(self, file_name: str, digest: str | None) -> Bytes | None:
        with self.translate_os_errors():
            try:
                payload = view_bytes((self.path / file_name).read_bytes())
            except FileNotFoundError:
                return None
        return payload if compute_digest(payload) == digest else None

    def _get_marker_path(self, upload: UploadEntry | Receipt) -> Path:
        return self.path / f"delivered-{upload.sequence}-{upload.digest[:16]}"

    async def _acquire_file_lock(self, timeout_s: float, file_name: str = "lock") -> FileLock:
        deadline = time.monotonic() + timeout_s
        with self.translate_os_errors():
            create_directory(self.path, 0o700)
            while not (file_lock := FileLock.try_acquire(self.path / file_name)):
                if time.monotonic() > deadline:
                    raise UnavailableError(
                        f"state_directory {self.path} was locked by another client for {timeout_s:g} s"
                    )
                await asyncio.sleep(POLL_INTERVAL_S)
        return file_lock

    async def _commit_state(
        self, state: ClientState, payload: Bytes | None, file_name: str = OUTBOX_NAME
    ) -> None:
        state = msgspec.structs.replace(state, format_version=FORMAT_VERSION, generation=state.generation + 1)
        content = msgspec.json.encode(state)
        # The padding keeps the file's size constant, so that a sync has no metadata to write.
        content += b" " * (-len(content) % STATE_PADDING_BYTES)
        is_confirmed = self.is_confirmed

        def write_files() -> None:
            if payload is not None:
                _overwrite_file(self.path / file_name, payload.data)
            slot_path = self._slot_paths[state.generation % 2]
            _overwrite_file(slot_path, compute_digest(content).encode() + b"\n" + content)
            if is_confirmed:
                self._stamp.record_files()

        await self.run_write(write_files)
        self.state = state

    def _read_state(self) -> ClientState:
        slots = []
        for path in self._slot_paths:
            with self.translate_os_errors(), suppress(FileNotFoundError):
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
        if state.pending_digest is not None and not state.uploads:  # Formats 1 and 2.
            parameter_digest = state.pending_digest if state.initial_digest is None else None
            entry = UploadEntry(
                state.highest_sequence,
                state.pending_digest,
                parameter_digest,
                state.acknowledged_sequence + 1,
            )
            state = msgspec.structs.replace(state, uploads=(entry,))
        if state.base_version is None and state.version is not None:  # Formats 1 to 3.
            # A floor without a digest is from a status, so the caller's model may precede any rollback.
            version = state.version if state.version_digest else 0
            uploads = tuple(msgspec.structs.replace(each, base_version=version) for each in state.uploads)
            state = msgspec.structs.replace(state, base_version=version, uploads=uploads)
        return state

    @contextmanager
    def translate_os_errors(self) -> Iterator[None]:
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
