"""A sender whose disk hangs gives up its export, so that the requester asks the next node."""

import asyncio
import os
import threading
from unittest.mock import Mock

import pytest

from fedkin.cluster import snapshots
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
            patch.setattr(snapshots, "_CHUNK_TIMEOUT_S", 0.1)
            patch.setattr(os, "fsync", lambda descriptor: is_disk_thawed.wait())
            with pytest.raises(PeerError, match="disk"):
                await asyncio.wait_for(create_snapshot(CreateSnapshot(1), []), 20)
        asyncio.get_running_loop().call_later(0.3, is_export_done.set)
        info, _ = await create_snapshot(CreateSnapshot(2), [])
        assert info.size_bytes == len(b"state")
    finally:
        is_export_done.set()
        is_disk_thawed.set()
