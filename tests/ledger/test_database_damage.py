"""A damaged `ledger.sqlite` or snapshot never changes a node's state."""

import asyncio
import contextlib
import random
import shutil
import sqlite3
from unittest.mock import Mock

import pytest

from fedkin.cluster.snapshots import CreateSnapshot, SnapshotExchange
from fedkin.ledger.database import Database
from fedkin.ledger.database.damage import DamagedDatabaseError
from fedkin.ledger.replica import Replica
from fedkin.protocol.errors import FedkinError
from fedkin.testing import LocalCluster
from fedkin.testing.local_cluster import NodeStartError
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.ledger.records import LedgerDriver
from tests.ledger.stored_history import (
    count_models,
    flip_bit,
)
from tests.ledger.test_replica import add_syncs, open_replica, read_history


def flip_last_bit(path, table, condition="TRUE"):
    with contextlib.closing(sqlite3.connect(path, timeout=60)) as connection, connection:
        row_id, data = connection.execute(f"SELECT rowid, data FROM {table} WHERE {condition}").fetchone()
        data = data[:-1] + bytes([data[-1] ^ 1])
        connection.execute(f"UPDATE {table} SET data = ? WHERE rowid = ?", (data, row_id))


async def create_replica(path, sync_count):
    replica = open_replica(path)
    add_syncs(LedgerDriver(3, replica.machine), range(1, sync_count + 1))
    await replica.write_checkpoint()
    return replica


async def test_flipped_bit_is_detected_or_changes_no_state_and_no_row(tmp_path):
    original = await create_replica(tmp_path / "original", 20)
    expected_models, expected_inputs = read_history(original)
    original.database._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    content = (tmp_path / "original").read_bytes()
    expected_uploads = [upload for uploads in expected_inputs for upload in uploads]
    offsets = [offset for offset, value in enumerate(content) if value]
    generator = random.Random(0)
    for offset in generator.sample(offsets, 300):
        damaged = bytearray(content)
        damaged[offset] ^= 1 << generator.randrange(8)
        (directory := tmp_path / "damaged").mkdir()
        (directory / "ledger").write_bytes(damaged)
        with (
            contextlib.suppress(FedkinError, sqlite3.Error, UnicodeDecodeError),
            contextlib.closing(Database(directory / "ledger", 3)) as database,
        ):
            replica = Replica(database)
            assert replica.state == original.state, offset
            models, inputs = read_history(replica)
            assert all(model in expected_models for model in models), offset
            assert all(upload in expected_uploads for uploads in inputs for upload in uploads), offset
        shutil.rmtree(directory)


@pytest.mark.parametrize("table", ["cluster", "definitions", "federations", "clients", "uploads"])
async def test_snapshot_with_a_damaged_row_is_refused(tmp_path, table):
    sender, receiver = await create_replica(tmp_path / "sender", 3), open_replica(tmp_path / "receiver")
    sender.database.export_snapshot(tmp_path / "snapshot")
    flip_last_bit(tmp_path / "snapshot", table)
    if table != "uploads":  # The sender has them in its history.
        flip_last_bit(tmp_path / "sender", table)
        with pytest.raises(DamagedDatabaseError, match=f"table {table}"):
            sender.database.export_snapshot(tmp_path / "refused")
    with pytest.raises(sqlite3.DatabaseError, match=f"table {table}"):
        await receiver.install_snapshot(tmp_path / "snapshot")
    assert await receiver.write_checkpoint()
    assert open_replica(tmp_path / "receiver").synced_position == 0


@pytest.mark.parametrize("is_sender_empty", [False, True])
async def test_snapshot_that_is_not_ahead_is_refused(tmp_path, is_sender_empty):
    """A sender can lose its disk between its heartbeat and the request for its snapshot."""
    sender = (
        open_replica(tmp_path / "sender") if is_sender_empty else await create_replica(tmp_path / "sender", 1)
    )
    receiver = await create_replica(tmp_path / "receiver", 3)
    expected = receiver.state
    sender.database.export_snapshot(tmp_path / "snapshot")
    with pytest.raises(sqlite3.DatabaseError, match="not ahead"):
        await receiver.install_snapshot(tmp_path / "snapshot")
    assert open_replica(tmp_path / "receiver").state == expected


def create_synced_client(cluster):
    """Return a client with two versions."""
    cluster.create_federation("f", create_parameters(size=10))
    client = RawClient.enroll(cluster, "f")
    for sequence in (1, 2):
        path, body = f"/uploads/{sequence}?return=model", create_body(sequence, 10)
        wait_until(lambda path=path, body=body: client.send("PUT", path, body).status == 200, "it syncs")
    return client


def test_node_replaces_a_database_or_journal_that_is_damaged_at_its_start():
    with LocalCluster(3) as cluster:
        client = create_synced_client(cluster)
        path = cluster.get_data_directory(0) / "ledger.sqlite"

        def read_lineage():
            response = client.send("GET", "/models/1/lineage")
            return response.status == 200 and response.json

        expected = wait_until(read_lineage, "node 0 answers")
        wait_until(lambda: count_models(path) == 2, "node 0 has a checkpoint")
        cluster.stop_node(0)
        flip_bit(next(path.parent.glob("ledger-history/*.journal")), 100)
        cluster.start_node(0)
        assert wait_until(read_lineage, "node 0 answers") == expected

        cluster.stop_node(0)
        for file_path in path.parent.glob("ledger.sqlite*"):
            file_path.write_bytes(bytes(range(256)) * 64)
        cluster.start_node(0)
        assert wait_until(read_lineage, "node 0 answers") == expected


def test_single_node_keeps_a_damaged_database_and_names_a_missing_one():
    with LocalCluster(1) as cluster:
        create_synced_client(cluster)
        path = cluster.get_data_directory(0) / "ledger.sqlite"
        wait_until(lambda: count_models(path) == 2, "the node has a checkpoint")
        cluster.stop_node(0)
        flip_last_bit(path, "cluster")
        with pytest.raises(NodeStartError, match=r"ledger\.sqlite is damaged.*restore a backup"):
            cluster.start_node(0)
        assert count_models(path) == 2

        for file_path in path.parent.glob("ledger.sqlite*"):
            file_path.unlink()
        with contextlib.closing(sqlite3.connect(path.parent / "etcd" / "log.sqlite")) as log, log:
            log.execute("DELETE FROM entries WHERE position = 1")
        cluster.start_node(0, wait=False)
        with pytest.raises(NodeStartError, match=r"ledger\.sqlite is missing or older than the log"):
            cluster.wait_until_ready(timeout_s=30)


async def test_export_that_is_never_read_is_deleted(tmp_path, monkeypatch):
    """Its requester died or chose another sender, and it can be as large as the database."""
    monkeypatch.setattr("fedkin.cluster.snapshots.EXPORT_IDLE_TIMEOUT_S", 0)
    exchange = SnapshotExchange(Mock(), await create_replica(tmp_path / "sender", 1), tmp_path / "snapshots")
    await exchange._create_snapshot(CreateSnapshot(1), [])
    assert any((tmp_path / "snapshots").iterdir())
    await asyncio.to_thread(
        wait_until, lambda: not any((tmp_path / "snapshots").iterdir()), "it is deleted", 20
    )
