"""A hanging or full disk delays the copy of the ledger, and does not end it."""

import asyncio
import os
import sqlite3
import threading
from unittest.mock import AsyncMock, Mock

import pytest

from fedkin.cluster import snapshots
from fedkin.cluster.history_exchange import HistoryExchange
from fedkin.cluster.network.peers import PeerError
from fedkin.cluster.snapshots import CreateSnapshot, SnapshotExchange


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
