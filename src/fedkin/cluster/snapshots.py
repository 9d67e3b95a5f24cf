"""Copies the ledger state, and then the history, from peers to a node that is behind the log's trim point."""

import asyncio
import secrets
import shutil
import sqlite3
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import blake3
import msgspec
import structlog

from fedkin.cluster.network.peers import PeerError, Peers, PeerStatus
from fedkin.ledger.database.damage import is_disk_full
from fedkin.ledger.database.history import HistoryGap
from fedkin.ledger.replica import Replica
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import sync_directory
from fedkin.protocol.schema import Bytes

CHUNK_BYTES = 2 * 2**20
EXPORT_TIMEOUT_S = 1800.0
EXPORT_IDLE_TIMEOUT_S = 120.0
_CHUNK_TIMEOUT_S = 30.0
_RETRY_DELAY_S = 0.2
_DISK_CHECK_INTERVAL_S = 5.0
# The copy of the history leaves the disk to live syncs for the rest of the time.
_HISTORY_TIME_FRACTION = 0.5

_logger = structlog.get_logger()


class CreateSnapshot(msgspec.Struct):
    node_index: int


class CreateHistoryPage(msgspec.Struct):
    node_index: int
    gap: HistoryGap
    is_partial: bool = False
    """Whether a sender that has a gap itself should send the rows that it has."""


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
        self._exports: dict[int, Path] = {}
        self._deletion_timers: dict[int, asyncio.TimerHandle] = {}
        # A snapshot widens the history gap, and a sender keeps only one export for each node.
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
                request = CreateSnapshot(self._peers.node_index)
                senders = choose_snapshot_senders(self._get_peer_statuses(), cluster.position + 1)
                if await replica.write_checkpoint() and await self._transfer_export(
                    request, senders, replica.install_snapshot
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
                    await self._fill_gap(gap)
            pause_s = (time.monotonic() - start_time) * (1 / _HISTORY_TIME_FRACTION - 1)
            await asyncio.sleep(max(pause_s, _RETRY_DELAY_S))

    async def _fill_gap(self, gap: HistoryGap) -> None:
        statuses = self._get_peer_statuses()
        if sum(status.has_history_gap for status in statuses.values()) == self._peers.node_count - 1:
            await self._merge_histories(gap, list(statuses))
            return
        request = CreateHistoryPage(self._peers.node_index, gap)
        senders = choose_synced_senders(statuses, gap.last_position)
        await self._transfer_export(request, senders, self._replica.install_history)
        if not self._replica.history_gap:
            _logger.info("history_copied", position=gap.last_position)

    async def _merge_histories(self, gap: HistoryGap, senders: list[int]) -> None:
        """Every node has a gap. Take what each one has of `gap`, and then close it: no node has the rest."""
        remaining_gap: HistoryGap | None

        async def install_page(path: Path) -> None:
            nonlocal remaining_gap
            remaining_gap = await self._replica.import_history_page(path, is_partial=True)

        for sender in senders:
            remaining_gap = gap
            while remaining_gap:
                request = CreateHistoryPage(self._peers.node_index, remaining_gap, is_partial=True)
                if not await self._transfer_export(request, [sender], install_page):
                    return
        try:
            await self._replica.close_history_gap()
        except sqlite3.OperationalError as error:
            if not is_disk_full(error):
                raise
            _logger.warning("snapshot_failed", cause=str(error))
            return
        _logger.error("history_may_be_lost", position=gap.last_position, cause="every node had a gap")

    def _get_peer_statuses(self) -> dict[int, PeerStatus]:
        peers = self._peers
        indexes = (index for index in range(peers.node_count) if index != peers.node_index)
        return {index: status for index in indexes if (status := peers.get_status(index))}

    async def _transfer_export(
        self,
        request: CreateSnapshot | CreateHistoryPage,
        senders: list[int],
        install: Callable[[Path], Awaitable[None]],
    ) -> bool:
        """Try each of `senders`. Return whether an export was installed."""
        path = self._directory / "received.sqlite"
        for node_index in senders:
            try:
                await self._download_export(node_index, request, path)
                await install(path)
            except (PeerError, OSError, sqlite3.DatabaseError) as error:
                _logger.warning("snapshot_failed", peer_index=node_index, cause=str(error))
            else:
                return True
            finally:
                await _delete_file(path)
        return False

    async def _download_export(
        self, sender_index: int, request: CreateSnapshot | CreateHistoryPage, path: Path
    ) -> None:
        peers = self._peers
        timeout_s = EXPORT_TIMEOUT_S if isinstance(request, CreateSnapshot) else _CHUNK_TIMEOUT_S
        info, _ = await peers.call(sender_index, request, SnapshotInfo, timeout_s=timeout_s)
        await asyncio.to_thread(self._directory.mkdir, exist_ok=True)
        with await asyncio.to_thread(open, path, "wb") as file:
            for offset in range(0, info.size_bytes, CHUNK_BYTES):
                read = ReadSnapshot(peers.node_index, info.snapshot_id, offset)
                _, (chunk,) = await peers.call(sender_index, read, bool, timeout_s=_CHUNK_TIMEOUT_S)
                await asyncio.to_thread(file.write, chunk.data)
            await asyncio.to_thread(file.flush)
        if await asyncio.to_thread(_hash_file, path) != info.digest:
            raise PeerError("the snapshot differs from its digest")

    async def _create_snapshot(
        self, request: CreateSnapshot, buffers: list[Bytes]
    ) -> tuple[SnapshotInfo, tuple[()]]:
        return await self._create_export(request.node_index, self._replica.database.export_snapshot), ()

    async def _create_history_page(
        self, request: CreateHistoryPage, buffers: list[Bytes]
    ) -> tuple[SnapshotInfo, tuple[()]]:
        export = self._replica.database.export_history
        return await self._create_export(
            request.node_index, lambda path: export(path, request.gap, is_partial=request.is_partial)
        ), ()

    async def _create_export(self, node_index: int, write_file: Callable[[Path], None]) -> SnapshotInfo:
        """At most one export is kept for each requesting node."""
        if not self._can_export():
            raise PeerError("this node's ledger has not been compared with its peers', or differs")
        previous_path = self._exports.get(node_index)
        path = self._exports[node_index] = self._directory / secrets.token_hex(8)
        await self._run_on_disk(lambda: self._directory.mkdir(exist_ok=True))
        if previous_path:
            await self._run_on_disk(lambda: previous_path.unlink(missing_ok=True))
        try:
            await self._run_on_disk(lambda: write_file(path))
        except sqlite3.Error as error:
            await _delete_file(path)
            raise PeerError(f"cannot export a snapshot: {error}") from error
        size_bytes = (await asyncio.to_thread(path.stat)).st_size
        info = SnapshotInfo(path.name, size_bytes, await asyncio.to_thread(_hash_file, path))
        self._schedule_deletion(node_index, path)
        return info

    async def _run_on_disk(self, function: Callable[[], None]) -> None:
        """The requester waits long enough for the largest export, so only this node can notice a hang."""
        call = asyncio.ensure_future(asyncio.to_thread(function))
        try:
            while not (await asyncio.wait([call], timeout=_DISK_CHECK_INTERVAL_S))[0]:
                check = asyncio.to_thread(_write_to_disk, self._directory.parent)
                await asyncio.wait_for(check, _CHUNK_TIMEOUT_S)
        except TimeoutError:
            if not call.done():
                raise PeerError(f"the disk has not answered for {_CHUNK_TIMEOUT_S:g} s") from None
        finally:
            call.cancel()
        call.result()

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


async def _delete_file(path: Path) -> None:
    await asyncio.to_thread(path.unlink, missing_ok=True)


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
