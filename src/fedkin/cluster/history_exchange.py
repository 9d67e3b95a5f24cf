"""Copies history from peers: the gap that a snapshot has left, and the rows of damaged pieces."""

import asyncio
import sqlite3
import time
from collections.abc import Iterator
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Annotated

import msgspec
import structlog

from fedkin.cluster.network.peers import PeerError, Peers
from fedkin.cluster.snapshots import CHUNK_TIMEOUT_S, SnapshotExchange, SnapshotInfo, choose_synced_senders
from fedkin.ledger.history import transfer
from fedkin.ledger.history.piece import DamagedPieceError, Piece, PieceInfo, PieceName, read_range
from fedkin.ledger.history.rows import MAX_KEY, TABLES, TableName
from fedkin.ledger.history.store import View
from fedkin.ledger.history.transfer import HistoryGap, HistoryListing
from fedkin.ledger.replica import Replica
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.files import create_directory, list_paths, open_descriptor, sync_path
from fedkin.protocol.schema import Bytes

INCOMING_DIRECTORY_NAME = "incoming"
"""In the history's directory. A copy continues with its files after a restart."""
_STREAM_COUNT = 4
_CHUNK_BYTES = 2**20
_POLL_INTERVAL_S = 0.2
_REPAIR_RETRY_DELAY_S = 5.0
_TRANSFER_ERRORS = (PeerError, OSError, ValueError, sqlite3.DatabaseError, UnavailableError)

_Key = Annotated[int, msgspec.Meta(ge=-1, lt=MAX_KEY)]

_logger = structlog.get_logger()


class ListHistory(msgspec.Struct):
    node_index: int
    gap: HistoryGap
    is_partial: bool = False
    """Whether a sender that has a gap itself should list what it has."""


class ReadPiece(msgspec.Struct):
    federation_id: int
    table: TableName
    name: PieceName
    offset: Annotated[int, msgspec.Meta(ge=0, le=2**32)]


class ExportHistoryRange(msgspec.Struct):
    node_index: int
    federation_id: int
    table: TableName
    after_key: _Key
    last_key: _Key
    min_position: int
    """An import can add rows to any range, so the sender must have applied what the requester has."""


class HistoryExchange:
    def __init__(self, peers: Peers, replica: Replica, snapshots: SnapshotExchange) -> None:
        self._peers = peers
        self._replica = replica
        self._snapshots = snapshots
        self._store = replica.database.history.store
        self._directory = self._store.directory / INCOMING_DIRECTORY_NAME
        self._received_names: set[str] = set()
        self._sender_index: int | None = None
        """The node whose pieces were received. Other nodes have the same rows in other pieces."""
        peers.register(ListHistory, self._list_history)
        peers.register(ReadPiece, self._read_piece)
        peers.register(ExportHistoryRange, self._export_range)

    async def run(self) -> None:
        """Repair damaged pieces and fill the history gap whenever there is one, until cancelled."""
        if not self._replica.history_gap:
            await self._keep_received_files(set())
        while True:
            async with self._snapshots.transfer_lock:
                results = [await self._repair_piece(each) for each in self._store.list_damaged_pieces()]
                if gap := self._replica.history_gap:
                    await self._fill_gap(gap)
            await asyncio.sleep(_POLL_INTERVAL_S if all(results) else _REPAIR_RETRY_DELAY_S)

    async def _fill_gap(self, gap: HistoryGap) -> None:
        statuses = self._snapshots.get_peer_statuses()
        other_nodes = set(range(self._peers.linked_count)) - {self._peers.node_index}
        if other_nodes == {index for index, status in statuses.items() if status.has_history_gap}:
            await self._merge_histories(gap, list(statuses))
            return
        senders = choose_synced_senders(statuses, gap.last_position)
        for sender in sorted(senders, key=lambda index: index != self._sender_index):
            if await self._copy_history(sender, gap, is_partial=False):
                _logger.info("history_copied", position=gap.last_position)
                return

    async def _merge_histories(self, gap: HistoryGap, senders: list[int]) -> None:
        """Every node has a gap. Take what each one has of `gap`, and then close it: no node has the rest."""
        for sender in senders:
            if not await self._copy_history(sender, gap, is_partial=True):
                return
        try:
            await self._replica.close_history_gap()
        except (sqlite3.OperationalError, OSError) as error:
            _logger.warning("history_copy_failed", cause=str(error))
        else:
            _logger.error("history_may_be_lost", position=gap.last_position, cause="every node had a gap")

    async def _copy_history(self, sender: int, gap: HistoryGap, *, is_partial: bool) -> bool:
        """The sender replaces pieces meanwhile, so it is asked again until one listing has arrived whole."""
        request = ListHistory(self._peers.node_index, gap, is_partial)
        try:
            while True:
                async with self._snapshots.receive_export(sender, request) as path:
                    data = await asyncio.to_thread(path.read_bytes)
                listing = msgspec.msgpack.decode(data, type=HistoryListing)
                if await self._download_pieces(sender, listing.pieces):
                    break
            await self._replica.install_history(listing, self._directory, is_partial=is_partial)
            await self._keep_received_files(set())
        except _TRANSFER_ERRORS as error:
            _logger.warning("history_copy_failed", peer_index=sender, cause=str(error))
            return False
        return True

    async def _download_pieces(self, sender: int, infos: list[PieceInfo]) -> bool:
        """Return False if the sender no longer has one of them."""
        await self._keep_received_files({each.name for each in infos})
        present_names = self._received_names | {each.info.name for each in self._store.view.list_pieces()}
        missing = [each for each in infos if each.name not in present_names]
        # The largest pieces are the least likely to be replaced.
        queue = iter(sorted(missing, key=lambda each: -each.size_bytes))

        async def run_stream(queue: Iterator[PieceInfo]) -> None:
            for info in queue:
                await self._download_piece(sender, info)

        await asyncio.to_thread(create_directory, self._directory)
        streams = (run_stream(queue) for _ in range(_STREAM_COUNT))
        for error in filter(None, await asyncio.gather(*streams, return_exceptions=True)):
            raise error
        return all(each.name in self._received_names for each in missing)

    async def _download_piece(self, sender: int, info: PieceInfo) -> None:
        piece = Piece(self._directory / info.name, info)
        try:
            await asyncio.to_thread(piece.verify_file)
        except DamagedPieceError:
            with await asyncio.to_thread(open, piece.path, "wb", opener=open_descriptor) as file:
                for offset in range(0, max(info.size_bytes, 1), _CHUNK_BYTES):
                    request = ReadPiece(info.federation_id, info.table, info.name, offset)
                    exists, chunks = await self._peers.call(sender, request, bool, timeout_s=CHUNK_TIMEOUT_S)
                    if not exists:
                        return
                    await asyncio.to_thread(file.writelines, [each.data for each in chunks])
                await asyncio.to_thread(file.flush)
            await asyncio.to_thread(piece.verify_file)
        await asyncio.to_thread(sync_path, piece.path)
        self._received_names.add(info.name)
        self._sender_index = sender

    async def _keep_received_files(self, names: set[str]) -> None:
        def remove_files() -> None:
            for path in list_paths(self._directory):
                if path.name not in names:
                    path.unlink()

        self._received_names &= names
        await asyncio.to_thread(remove_files)

    async def _repair_piece(self, piece: Piece) -> bool:
        try:
            await asyncio.to_thread(piece.verify_file)
        except DamagedPieceError:
            try:
                ranges = await asyncio.to_thread(transfer.list_damaged_ranges, piece)
                async with AsyncExitStack() as stack:
                    paths = [await self._receive_range(stack, piece.info, *each) for each in ranges]
                    await asyncio.to_thread(transfer.repair_piece, self._store, piece, ranges, paths)
            except _TRANSFER_ERRORS as error:
                _logger.warning("history_repair_failed", path=str(piece.path), cause=str(error))
                return False
        self._store.damaged_names.discard(piece.info.name)
        _logger.info("history_repaired", path=str(piece.path))
        return True

    async def _receive_range(
        self, stack: AsyncExitStack, info: PieceInfo, first_key: int, last_key: int
    ) -> Path:
        request = ExportHistoryRange(
            self._peers.node_index,
            info.federation_id,
            info.table,
            first_key - 1,
            last_key,
            self._store.view.position,
        )
        error = PeerError("no peer is reachable")
        for sender in self._snapshots.get_peer_statuses():
            try:
                return await stack.enter_async_context(self._snapshots.receive_export(sender, request))
            except PeerError as peer_error:
                error = peer_error
        raise error

    async def _list_history(
        self, request: ListHistory, buffers: list[Bytes]
    ) -> tuple[SnapshotInfo, tuple[()]]:
        def write_listing(path: Path) -> None:
            listing = transfer.list_history(self._store, request.gap, is_partial=request.is_partial)
            path.write_bytes(msgspec.msgpack.encode(listing))

        return await self._snapshots.create_export(request.node_index, write_listing), ()

    async def _read_piece(self, request: ReadPiece, buffers: list[Bytes]) -> tuple[bool, list[bytes]]:
        """Answer False for a piece that was replaced. The first read checks it, which starts a repair."""

        def read_chunk(view: View) -> tuple[bool, list[bytes]]:
            for piece in view.pieces.get((request.federation_id, request.table), ()):
                if piece.info.name == request.name:
                    if not request.offset:
                        piece.verify_file()
                    try:
                        return True, [read_range(piece.path, request.offset, _CHUNK_BYTES)]
                    except OSError as error:
                        raise DamagedPieceError(piece.path, error) from error
            return False, []

        reply = await asyncio.to_thread(self._store.read_view, read_chunk)
        self._replica.database.history_maintenance.copied_at_s = time.monotonic()
        return reply

    async def _export_range(
        self, request: ExportHistoryRange, buffers: list[Bytes]
    ) -> tuple[SnapshotInfo, tuple[()]]:
        def write_rows(path: Path) -> None:
            key_range = request.after_key, request.last_key
            table = TABLES[request.table]
            transfer.export_piece(self._store, request.federation_id, table, *key_range, path, MAX_KEY)

        await self._replica.sync_history()
        if self._store.view.position < request.min_position:
            raise PeerError(f"this node has not reached position {request.min_position}")
        return await self._snapshots.create_export(request.node_index, write_rows), ()
