"""Copies the ledger state from a peer to a node that is behind the log's trim point."""

import asyncio
import secrets
import shutil
import sqlite3
from pathlib import Path
from typing import Annotated

import blake3
import msgspec
import structlog

from fedkin.cluster.peers import PeerError, Peers
from fedkin.ledger.replica import Replica
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Bytes

CHUNK_BYTES = 2 * 2**20
EXPORT_TIMEOUT_S = 1800.0
EXPORT_IDLE_TIMEOUT_S = 120.0
_CHUNK_TIMEOUT_S = 30.0
_RETRY_DELAY_S = 0.2

_logger = structlog.get_logger()


class CreateSnapshot(msgspec.Struct):
    node_index: int
    after_position: int
    after_upload_id: int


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
        shutil.rmtree(directory, ignore_errors=True)
        peers.register(CreateSnapshot, self._create_snapshot)
        peers.register(ReadSnapshot, self._read_snapshot)

    async def restore_snapshot(self) -> None:
        """Install a snapshot that is ahead of this node's state, retrying until a peer delivers one."""
        if self._peers.node_count == 1:
            raise ConfigurationError(
                "ledger.sqlite is missing or older than the log, and one node has no peer: restore a backup"
            )
        path = self._directory / "received.sqlite"
        while True:
            position = self._replica.state.cluster.position
            statuses = {index: self._peers.get_status(index) for index in range(self._peers.node_count)}
            donors = [(status.synced_position, index) for index, status in statuses.items() if status]
            for synced_position, node_index in sorted(donors, reverse=True):
                if synced_position <= position or not await self._replica.write_checkpoint():
                    break
                try:
                    await self._download_snapshot(node_index, path)
                    await self._replica.install_snapshot(path)
                except (PeerError, OSError, sqlite3.DatabaseError) as error:
                    _logger.warning("snapshot_failed", peer_index=node_index, cause=str(error))
                else:
                    _logger.info("snapshot_installed", position=self._replica.synced_position)
                    return
                finally:
                    path.unlink(missing_ok=True)
            await asyncio.sleep(_RETRY_DELAY_S)

    async def _download_snapshot(self, donor_index: int, path: Path) -> None:
        peers, cluster = self._peers, self._replica.state.cluster
        request = CreateSnapshot(peers.node_index, cluster.position, cluster.last_upload_id)
        info, _ = await peers.call(donor_index, request, SnapshotInfo, timeout_s=EXPORT_TIMEOUT_S)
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
        """Export a snapshot. At most one is kept for each requesting node."""
        self._directory.mkdir(exist_ok=True)
        if previous_path := self._exports.get(request.node_index):
            previous_path.unlink(missing_ok=True)
        path = self._exports[request.node_index] = self._directory / secrets.token_hex(8)
        try:
            await asyncio.to_thread(
                self._replica.database.export_snapshot, path, request.after_position, request.after_upload_id
            )
        except sqlite3.Error as error:
            path.unlink(missing_ok=True)
            raise PeerError(f"cannot export a snapshot: {error}") from error
        info = SnapshotInfo(path.name, path.stat().st_size, await asyncio.to_thread(_hash_file, path))
        self._schedule_deletion(request.node_index, path)
        return info, ()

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
