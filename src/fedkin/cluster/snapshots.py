"""Copies the ledger state to a node that is behind the log's trim point, and other exported files."""

import asyncio
import secrets
import shutil
import sqlite3
import threading
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Annotated

import blake3
import msgspec
import structlog

from fedkin.cluster.network.peers import PeerError, Peers, PeerStatus
from fedkin.ledger.replica import Replica
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import sync_directory
from fedkin.protocol.schema import Bytes

CHUNK_BYTES = 2 * 2**20
EXPORT_TIMEOUT_S = 1800.0
EXPORT_IDLE_TIMEOUT_S = 120.0
CHUNK_TIMEOUT_S = 30.0
_RETRY_DELAY_S = 0.2
_DISK_CHECK_INTERVAL_S = 5.0

_logger = structlog.get_logger()


class CreateSnapshot(msgspec.Struct):
    node_index: int


class SnapshotInfo(msgspec.Struct):
    snapshot_id: str
    size_bytes: int
    digest: bytes


class ReadSnapshot(msgspec.Struct):
    node_index: int
    snapshot_id: str
    offset: Annotated[int, msgspec.Meta(ge=0)]


def choose_synced_senders(statuses: dict[int, PeerStatus], min_position: int) -> list[int]:
    """Return the nodes that have synced the state and all history up to `min_position`, newest first."""
    positions = sorted(((status.synced_position, index) for index, status in statuses.items()), reverse=True)
    return [index for position, index in positions if position >= min_position]


def choose_snapshot_senders(statuses: dict[int, PeerStatus], min_position: int) -> list[int]:
    """A history gap holds back a node's `synced_position`, but its state is complete."""
    senders = choose_synced_senders(statuses, min_position)
    return senders + [
        index
        for index, status in statuses.items()
        if index not in senders and status.has_history_gap and status.applied_position >= min_position
    ]


class SnapshotExchange:
    def __init__(
        self, peers: Peers, replica: Replica, directory: Path, can_export: Callable[[], bool] = lambda: True
    ) -> None:
        self._can_export = can_export
        self._peers = peers
        self._replica = replica
        self._directory = directory
        self._exports: dict[int, dict[Path, asyncio.TimerHandle | None]] = defaultdict(dict)
        """By requesting node, the newest last, with the timers of their deletion."""
        # A snapshot widens the history gap, and a sender keeps only one export for each machine.
        self.transfer_lock = asyncio.Lock()
        shutil.rmtree(directory, ignore_errors=True)
        peers.register(CreateSnapshot, self._create_snapshot)
        peers.register(ReadSnapshot, self._read_snapshot)

    async def restore_snapshot(self, is_needed: Callable[[], bool] = lambda: True) -> None:
        """Install a snapshot that is ahead of this node's state, retrying while it `is_needed`."""
        if self._peers.linked_count == 1 and not self._peers.node_index:
            raise ConfigurationError(
                "ledger.sqlite is missing or older than the log, and one node has no peer: restore a backup"
            )
        replica = self._replica
        async with self.transfer_lock:
            while is_needed():
                cluster = replica.state.cluster
                request = CreateSnapshot(self._peers.node_index)
                senders = choose_snapshot_senders(self.get_peer_statuses(), cluster.position + 1)
                if await replica.write_checkpoint() and await self._install_snapshot(request, senders):
                    _logger.info("snapshot_installed", position=replica.state.cluster.position)
                    return
                await asyncio.sleep(_RETRY_DELAY_S)

    def get_peer_statuses(self) -> dict[int, PeerStatus]:
        peers = self._peers
        indexes = (index for index in range(peers.linked_count) if index != peers.node_index)
        return {index: status for index in indexes if (status := peers.get_status(index))}

    @asynccontextmanager
    async def receive_export(self, sender_index: int, request: msgspec.Struct) -> AsyncIterator[Path]:
        """Yield a temporary copy of the file that the sender's `create_export` makes for `request`."""
        path = self._directory / f"received-{secrets.token_hex(8)}"
        try:
            await self._download_export(sender_index, request, path)
            yield path
        finally:
            await _delete_file(path)

    async def _install_snapshot(self, request: CreateSnapshot, senders: list[int]) -> bool:
        """Try each of `senders`. Return whether a snapshot was installed."""
        for node_index in senders:
            try:
                async with self.receive_export(node_index, request) as path:
                    await self._replica.install_snapshot(path)
            except (PeerError, OSError, sqlite3.DatabaseError) as error:
                _logger.warning("snapshot_failed", peer_index=node_index, cause=str(error))
            else:
                return True
        return False

    async def _download_export(self, sender_index: int, request: msgspec.Struct, path: Path) -> None:
        peers = self._peers
        timeout_s = EXPORT_TIMEOUT_S if isinstance(request, CreateSnapshot) else CHUNK_TIMEOUT_S
        info, _ = await peers.call(sender_index, request, SnapshotInfo, timeout_s=timeout_s)
        await asyncio.to_thread(self._directory.mkdir, exist_ok=True)
        with await asyncio.to_thread(open, path, "wb") as file:
            for offset in range(0, info.size_bytes, CHUNK_BYTES):
                read = ReadSnapshot(peers.node_index, info.snapshot_id, offset)
                _, (chunk,) = await peers.call(sender_index, read, bool, timeout_s=CHUNK_TIMEOUT_S)
                await asyncio.to_thread(file.write, chunk.data)
            await asyncio.to_thread(file.flush)
        if await asyncio.to_thread(_hash_file, path) != info.digest:
            raise PeerError("the snapshot differs from its digest")

    async def _create_snapshot(
        self, request: CreateSnapshot, buffers: list[Bytes]
    ) -> tuple[SnapshotInfo, tuple[()]]:
        return await self.create_export(request.node_index, self._replica.database.export_snapshot), ()

    async def create_export(self, node_index: int, write_file: Callable[[Path], None]) -> SnapshotInfo:
        """Two exports are kept for each requesting node, which has two machines during its replacement."""
        if not self._can_export():
            raise PeerError("this node's ledger has not been compared with its peers', or differs")
        exports, path = self._exports[node_index], self._directory / secrets.token_hex(8)
        previous_path = next(iter(exports)) if len(exports) >= 2 else None
        if previous_path:
            del exports[previous_path]
        exports[path] = None
        await self._run_on_disk(lambda: self._directory.mkdir(exist_ok=True))
        if previous_path:
            await self._run_on_disk(lambda: previous_path.unlink(missing_ok=True))
        is_abandoned = threading.Event()

        def write_export() -> None:
            try:
                write_file(path)
            finally:
                if is_abandoned.is_set():  # The caller's deletion may have preceded the file.
                    path.unlink(missing_ok=True)

        try:
            await self._run_on_disk(write_export)
            size_bytes = (await asyncio.to_thread(path.stat)).st_size
            info = SnapshotInfo(path.name, size_bytes, await asyncio.to_thread(_hash_file, path))
        except BaseException as error:
            # A partial export may have erased rows, and the purge waits for it. The disk may hang.
            is_abandoned.set()
            asyncio.get_running_loop().run_in_executor(None, _delete_if_possible, path)
            if isinstance(error, sqlite3.Error):
                raise PeerError(f"cannot export a snapshot: {error}") from error
            raise
        self._schedule_deletion(node_index, path)
        return info

    async def _run_on_disk(self, function: Callable[[], None]) -> None:
        """The requester waits long enough for the largest export, so only this node can notice a hang."""
        call = asyncio.ensure_future(asyncio.to_thread(function))
        try:
            while not (await asyncio.wait([call], timeout=_DISK_CHECK_INTERVAL_S))[0]:
                check = asyncio.to_thread(_write_to_disk, self._directory.parent)
                await asyncio.wait_for(check, CHUNK_TIMEOUT_S)
        except TimeoutError:
            if not call.done():
                raise PeerError(f"the disk has not answered for {CHUNK_TIMEOUT_S:g} s") from None
        finally:
            call.cancel()
        call.result()

    async def _read_snapshot(self, request: ReadSnapshot, buffers: list[Bytes]) -> tuple[bool, list[bytes]]:
        paths = self._exports.get(request.node_index, ())
        if not (path := next((each for each in paths if each.name == request.snapshot_id), None)):
            raise PeerError(f"snapshot {request.snapshot_id} does not exist")
        self._schedule_deletion(request.node_index, path)
        chunk = await asyncio.to_thread(_read_chunk, path, request.offset)
        if len(chunk) < CHUNK_BYTES:  # A finished export must not displace the other machine's.
            self._exports[request.node_index].pop(path, None)
        return True, [chunk]

    def _schedule_deletion(self, node_index: int, path: Path) -> None:
        """Delete an export that its requester stops reading."""
        exports, loop = self._exports[node_index], asyncio.get_running_loop()
        if timer := exports.get(path):
            timer.cancel()
        timer = loop.call_later(EXPORT_IDLE_TIMEOUT_S, loop.run_in_executor, None, _delete_if_possible, path)
        if path in exports:
            exports[path] = timer


async def _delete_file(path: Path) -> None:
    await asyncio.to_thread(path.unlink, missing_ok=True)


def _delete_if_possible(path: Path) -> None:
    with suppress(OSError):  # The next start deletes the directory.
        path.unlink()


def _write_to_disk(directory: Path) -> None:
    with suppress(OSError):  # The export reports its own errors.
        directory.touch()
        sync_directory(directory)


def _hash_file(path: Path) -> bytes:
    return blake3.blake3().update_mmap(path).digest()


def _read_chunk(path: Path, offset: int) -> bytes:
    """Read one chunk, and delete the file after its last chunk."""
    with path.open("rb") as file:
        file.seek(offset)
        chunk = file.read(CHUNK_BYTES)
    if offset + CHUNK_BYTES >= path.stat().st_size:
        path.unlink()
    return chunk
