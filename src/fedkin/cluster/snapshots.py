"""Copies the ledger state, and then the history, from peers to a node that is behind the log's trim point."""

import asyncio
import secrets
import shutil
import sqlite3
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Annotated

import blake3
import msgspec
import structlog

from fedkin.cluster.peers import PeerError, Peers
from fedkin.ledger.database.history import HistoryGap
from fedkin.ledger.replica import Replica
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Bytes

CHUNK_BYTES = 2 * 2**20
EXPORT_TIMEOUT_S = 1800.0
EXPORT_IDLE_TIMEOUT_S = 120.0
_CHUNK_TIMEOUT_S = 30.0
_RETRY_DELAY_S = 0.2
# The copy of the history leaves the disk to live syncs for the rest of the time.
_HISTORY_TIME_FRACTION = 0.5

_logger = structlog.get_logger()


class CreateSnapshot(msgspec.Struct):
    node_index: int
    after_upload_id: int


class CreateHistoryPage(msgspec.Struct):
    node_index: int
    gap: HistoryGap


class SnapshotInfo(msgspec.Struct):
    snapshot_id: str
    size_bytes: int
    digest: bytes


class ReadSnapshot(msgspec.Struct):
    node_index: int
    snapshot_id: str
    offset: Annotated[int, msgspec.Meta(ge=0)]


class SnapshotExchange:
    def __init__(self, peers: Peers, replica: Replica, directory: Path) -> None:
        self._peers = peers
        self._replica = replica
        self._directory = directory
        self._exports: dict[int, Path] = {}
        self._deletion_timers: dict[int, asyncio.TimerHandle] = {}
        # A snapshot widens the history gap, and a donor keeps only one export for each node.
        self._transfer_lock = asyncio.Lock()
        shutil.rmtree(directory, ignore_errors=True)
        peers.register(CreateSnapshot, self._create_snapshot)
        peers.register(CreateHistoryPage, self._create_history_page)
        peers.register(ReadSnapshot, self._read_snapshot)

    async def restore_snapshot(self) -> None:
        """Install a snapshot that is ahead of this node's state, retrying until a peer delivers one."""
        if self._peers.node_count == 1:
            raise ConfigurationError(
                "ledger.sqlite is missing or older than the log, and one node has no peer: restore a backup"
            )
        replica = self._replica
        async with self._transfer_lock:
            while True:
                cluster = replica.state.cluster
                request = CreateSnapshot(self._peers.node_index, cluster.last_upload_id)
                if await replica.write_checkpoint() and await self._transfer_export(
                    request, cluster.position + 1, replica.install_snapshot
                ):
                    _logger.info("snapshot_installed", position=replica.state.cluster.position)
                    return
                await asyncio.sleep(_RETRY_DELAY_S)

    async def copy_history(self) -> None:
        """Fill the history gap whenever there is one, until cancelled."""
        replica = self._replica
        while True:
            async with self._transfer_lock:
                start_time = time.monotonic()
                if gap := replica.history_gap:
                    request = CreateHistoryPage(self._peers.node_index, gap)
                    await self._transfer_export(request, gap.last_position, replica.install_history)
                    if not replica.history_gap:
                        _logger.info("history_copied", position=gap.last_position)
            pause_s = (time.monotonic() - start_time) * (1 / _HISTORY_TIME_FRACTION - 1)
            await asyncio.sleep(max(pause_s, _RETRY_DELAY_S))

    async def _transfer_export(
        self,
        request: CreateSnapshot | CreateHistoryPage,
        min_position: int,
        install: Callable[[Path], Awaitable[None]],
    ) -> bool:
        """Try each peer that has synced `min_position`. Return whether an export was installed."""
        path = self._directory / "received.sqlite"
        statuses = {index: self._peers.get_status(index) for index in range(self._peers.node_count)}
        donors = [(status.synced_position, index) for index, status in statuses.items() if status]
        for synced_position, node_index in sorted(donors, reverse=True):
            if synced_position < min_position:
                break
            try:
                await self._download_export(node_index, request, path)
                await install(path)
            except (PeerError, OSError, sqlite3.DatabaseError) as error:
                _logger.warning("snapshot_failed", peer_index=node_index, cause=str(error))
            else:
                return True
            finally:
                path.unlink(missing_ok=True)
        return False

    async def _download_export(
        self, donor_index: int, request: CreateSnapshot | CreateHistoryPage, path: Path
    ) -> None:
        peers = self._peers
        timeout_s = EXPORT_TIMEOUT_S if isinstance(request, CreateSnapshot) else _CHUNK_TIMEOUT_S
        info, _ = await peers.call(donor_index, request, SnapshotInfo, timeout_s=timeout_s)
        self._directory.mkdir(exist_ok=True)
        with path.open("wb") as file:
            for offset in range(0, info.size_bytes, CHUNK_BYTES):
                read = ReadSnapshot(peers.node_index, info.snapshot_id, offset)
                _, (chunk,) = await peers.call(donor_index, read, bool, timeout_s=_CHUNK_TIMEOUT_S)
                await asyncio.to_thread(file.write, chunk.data)
        if await asyncio.to_thread(_hash_file, path) != info.digest:
            raise PeerError("the snapshot differs from its digest")

    async def _create_snapshot(
        self, request: CreateSnapshot, buffers: list[Bytes]
    ) -> tuple[SnapshotInfo, tuple[()]]:
        export = self._replica.database.export_snapshot
        return await self._create_export(
            request.node_index, lambda path: export(path, request.after_upload_id)
        ), ()

    async def _create_history_page(
        self, request: CreateHistoryPage, buffers: list[Bytes]
    ) -> tuple[SnapshotInfo, tuple[()]]:
        export = self._replica.database.export_history
        return await self._create_export(request.node_index, lambda path: export(path, request.gap)), ()

    async def _create_export(self, node_index: int, write_file: Callable[[Path], None]) -> SnapshotInfo:
        """At most one export is kept for each requesting node."""
        self._directory.mkdir(exist_ok=True)
        if previous_path := self._exports.get(node_index):
            previous_path.unlink(missing_ok=True)
        path = self._exports[node_index] = self._directory / secrets.token_hex(8)
        try:
            await asyncio.to_thread(write_file, path)
        except sqlite3.Error as error:
            path.unlink(missing_ok=True)
            raise PeerError(f"cannot export a snapshot: {error}") from error
        info = SnapshotInfo(path.name, path.stat().st_size, await asyncio.to_thread(_hash_file, path))
        self._schedule_deletion(node_index, path)
        return info

    async def _read_snapshot(self, request: ReadSnapshot, buffers: list[Bytes]) -> tuple[bool, list[bytes]]:
        path = self._exports.get(request.node_index)
        if path is None or path.name != request.snapshot_id:
            raise PeerError(f"snapshot {request.snapshot_id} does not exist")
        self._schedule_deletion(request.node_index, path)
        return True, [await asyncio.to_thread(_read_chunk, path, request.offset)]

    def _schedule_deletion(self, node_index: int, path: Path) -> None:
        """Delete an export that its requester stops reading."""
        if timer := self._deletion_timers.get(node_index):
            timer.cancel()
        loop = asyncio.get_running_loop()
        self._deletion_timers[node_index] = loop.call_later(
            EXPORT_IDLE_TIMEOUT_S, loop.run_in_executor, None, lambda: path.unlink(missing_ok=True)
        )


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
