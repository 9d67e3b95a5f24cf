"""A hanging or full disk delays the copy of the ledger, and does not end it."""

import asyncio
import os
import sqlite3
import threading
from unittest.mock import AsyncMock, Mock

import pytest

from fedkin.cluster import history_exchange, snapshots
from fedkin.cluster.history_exchange import HistoryExchange, ReadPiece
from fedkin.cluster.network.peers import PeerError
from fedkin.cluster.snapshots import CreateSnapshot, SnapshotExchange
from fedkin.ledger.history import maintenance
from fedkin.protocol.schema import view_bytes
from tests.ledger.records import LedgerDriver
from tests.ledger.stored_history import run_maintenance
from tests.ledger.test_history_gap import install_snapshot
from tests.ledger.test_replica import add_syncs, open_replica


async def test_export_fails_while_the_disk_hangs_but_not_while_it_is_slow(tmp_path, monkeypatch):
    is_export_done, is_disk_thawed = threading.Event(), threading.Event()
    peers, replica = Mock(), Mock()
    replica.database.export_snapshot = lambda path: is_export_done.wait() and path.write_bytes(b"state")
    SnapshotExchange(peers, replica, tmp_path / "snapshots")
    create_snapshot = dict(call.args for call in peers.register.call_args_list)[CreateSnapshot]
    monkeypatch.setattr(snapshots, "_DISK_CHECK_INTERVAL_S", 0.01, raising=False)
    try:
        with monkeypatch.context() as patch:
            patch.setattr(snapshots, "CHUNK_TIMEOUT_S", 0.1)
            patch.setattr(os, "fsync", lambda descriptor: is_disk_thawed.wait())
            with pytest.raises(PeerError, match="disk"):
                await asyncio.wait_for(create_snapshot(CreateSnapshot(1), []), 20)
        asyncio.get_running_loop().call_later(0.3, is_export_done.set)
        info, _ = await create_snapshot(CreateSnapshot(2), [])
        assert info.size_bytes == len(b"state")
    finally:
        is_export_done.set()
        is_disk_thawed.set()


async def test_history_gap_is_closed_later_if_the_disk_is_full(tmp_path):
    error = sqlite3.OperationalError("database or disk is full")
    error.sqlite_errorcode = sqlite3.SQLITE_FULL
    replica = Mock(close_history_gap=AsyncMock(side_effect=[error, asyncio.CancelledError]))
    replica.database.history.store = Mock(directory=tmp_path, list_damaged_pieces=list)
    peers = Mock(node_index=0, linked_count=1)
    exchange = HistoryExchange(peers, replica, SnapshotExchange(peers, replica, tmp_path / "snapshots"))
    with pytest.raises(asyncio.CancelledError):
        await exchange.run()
    assert replica.close_history_gap.await_count == 2


@pytest.mark.parametrize("error", [OSError("no space"), PeerError("a damaged piece")])
async def test_failed_export_leaves_no_file(tmp_path, error):
    def write_file(path):
        path.write_bytes(b"rows of a client")
        raise error

    with pytest.raises(type(error)):
        await SnapshotExchange(Mock(), Mock(), tmp_path / "snapshots").create_export(1, write_file)
    await asyncio.get_running_loop().shutdown_default_executor()
    assert not list((tmp_path / "snapshots").iterdir())


async def test_copy_of_a_piece_ends_although_it_takes_longer_than_the_retention(tmp_path, monkeypatch):
    """The receipts of latest uploads never expire, so their piece is due again after each retention."""
    monkeypatch.setattr(maintenance, "MAX_JOURNAL_ROWS", 1)
    monkeypatch.setattr(maintenance, "_COPY_IDLE_TIMEOUT_S", 1e6)
    monkeypatch.setattr(history_exchange, "_CHUNK_BYTES", 200)
    sender, receiver = open_replica(tmp_path / "sender"), open_replica(tmp_path / "receiver")
    driver = LedgerDriver(3, sender.machine, upload_retention_s=2, history_retention_s=2)
    add_syncs(driver, [1, 2])

    async def pass_retention():
        driver.advance_time(20)
        await sender.write_checkpoint()
        run_maintenance(sender)
        return [each.info.name for each in sender.database.history.store.view.list_pieces()]

    assert await pass_retention() != await pass_retention()
    await install_snapshot(sender, receiver, tmp_path / "export")
    await pass_retention()  # The receiver has the rows in a piece with another name.
    sender_peers, read_offsets = Mock(), []
    HistoryExchange(sender_peers, sender, SnapshotExchange(sender_peers, sender, tmp_path / "sent"))
    handlers = dict(call.args for call in sender_peers.register.call_args_list)

    async def call_sender(index, request, reply_type, timeout_s):
        reply, buffers = await handlers[type(request)](request, [])
        if isinstance(request, ReadPiece):
            read_offsets.append(request.offset)
            assert read_offsets.count(0) < 5, "the copy starts again and again"
            await pass_retention()
        return reply, list(map(view_bytes, buffers))

    peers = Mock(node_index=1, call=call_sender)
    exchange = HistoryExchange(peers, receiver, SnapshotExchange(peers, receiver, tmp_path / "received"))
    assert await exchange._copy_history(0, receiver.history_gap, is_partial=False)
    assert max(read_offsets) and not receiver.history_gap
    names = await pass_retention()
    monkeypatch.setattr(maintenance, "_COPY_IDLE_TIMEOUT_S", 0)
    assert await pass_retention() != names


async def test_copy_that_repeats_forever_postpones_the_expiry_for_a_limited_time(tmp_path, monkeypatch):
    now_s = 0.0
    monkeypatch.setattr(maintenance, "MAX_JOURNAL_ROWS", 1)
    monkeypatch.setattr(maintenance, "time", Mock(monotonic=lambda: now_s))
    sender = open_replica(tmp_path / "sender")
    driver = LedgerDriver(3, sender.machine, upload_retention_s=2, history_retention_s=2)
    add_syncs(driver, [1, 2])
    piece_names = []
    for now_s in (0, 1700, 1900, 2000):
        sender.database.history_maintenance.copied_at_s = now_s
        driver.advance_time(20)
        await sender.write_checkpoint()
        run_maintenance(sender)
        piece_names.append([each.info.name for each in sender.database.history.store.view.list_pieces()])
    assert piece_names[0] == piece_names[1] != piece_names[2] == piece_names[3]
