"""Erasures, deletions and snapshots take bounded transactions, and leave no bytes in `ledger.sqlite`."""

import asyncio
import random
import sqlite3
import threading
from unittest.mock import Mock

import pytest

from fedkin.attention.profiles import PROFILE_SIZE
from fedkin.ledger.database import clients, snapshots
from fedkin.ledger.database.tables import PAGE_BYTES
from fedkin.ledger.records import CredentialChange, CredentialRecord, DeletionRecord, ErasureRecord
from fedkin.ledger.state import create_state
from fedkin.ledger.state_machine import StateMachine
from tests.ledger.records import PROFILE, LedgerDriver
from tests.ledger.test_replica import open_replica

CLIENT_IDS = [f"client-{index:04}" for index in range(600)]
TABLE_LEAF_PAGE_TYPE = 13
MAX_WAL_BYTES = 2**20
"""The rows of all clients take over 5 MiB."""


@pytest.fixture(autouse=True)
def use_small_transactions(monkeypatch):
    monkeypatch.setattr(clients, "ROWS_PER_TRANSACTION", 32)


async def create_fleet(path):
    """Return a replica, its driver, and by client id some bytes of all of its profiles and digests."""
    replica, generator = open_replica(path), random.Random(0)
    driver, patterns = LedgerDriver(3, replica.machine), {each: [] for each in CLIENT_IDS}
    driver.apply(CredentialRecord("f", [CredentialChange(each, 0, "hash") for each in CLIENT_IDS]))
    for sequence in (1, 2, 3):
        # The rows grow in a random order, so that SQLite moves them between pages.
        for index, client_id in enumerate(generator.sample(CLIENT_IDS, len(CLIENT_IDS))):
            suffix = generator.randbytes(generator.randrange(24, 3000))
            upload = driver.create_upload(client_id, sequence, profile=PROFILE[:PROFILE_SIZE] + suffix)
            assert driver.apply(upload).upload
            patterns[client_id] += suffix[:12], suffix[-12:], bytes.fromhex(upload.digest)[:12]
            if index % 50 == 0:
                await replica.write_checkpoint()
    await replica.write_checkpoint()
    return replica, driver, patterns


def read_files(path):
    """A connection must not be open in another process, since closing a file drops its locks."""
    return b"".join(each.read_bytes() for each in path.parent.glob(f"{path.name}*") if each.is_file())


def track_wal_sizes(replica, path):
    """Return a list that gets the size of the write-ahead log of each later transaction."""
    database, sizes = replica.database, []
    write_transaction = database._write_transaction

    def truncate_and_write():
        sizes.append(path.with_name(f"{path.name}-wal").stat().st_size)
        database._writer.execute("PRAGMA main.wal_checkpoint(TRUNCATE)")
        return write_transaction()

    database._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    database._write_transaction = truncate_and_write
    return sizes


async def test_erasure_rewrites_only_its_client_and_leaves_none_of_its_bytes(tmp_path):
    replica, driver, patterns = await create_fleet(path := tmp_path / "ledger")
    sizes, change_count = track_wal_sizes(replica, path), replica.database._writer.total_changes
    erased_ids = CLIENT_IDS[::20]
    for client_id in erased_ids:
        driver.apply(ErasureRecord("f", client_id, 1, []))
    await replica.write_checkpoint()
    assert replica.database.purge_deleted_bytes()
    assert replica.database._writer.total_changes - change_count < 2 * len(erased_ids)
    assert max(sizes) < MAX_WAL_BYTES
    content = read_files(path)
    assert not [each for client_id in erased_ids for each in patterns[client_id] if each in content]
    # SQLite leaves copies of moved rows only now and then, and only in the pages of its B-trees.
    digest = patterns[CLIENT_IDS[1]][-1]
    assert (
        path.read_bytes()[path.read_bytes().index(digest) // PAGE_BYTES * PAGE_BYTES] != TABLE_LEAF_PAGE_TYPE
    )


async def test_deletion_takes_small_transactions_and_continues_after_a_restart(tmp_path):
    replica, driver, patterns = await create_fleet(path := tmp_path / "ledger")
    sizes = track_wal_sizes(replica, path)
    driver.apply(DeletionRecord("f"))
    await replica.write_checkpoint()
    replica.database.close()
    restarted = open_replica(path)
    assert restarted.state == replica.state
    assert b"client-0" in read_files(path)
    later_sizes = track_wal_sizes(restarted, path)
    assert restarted.database.purge_deleted_bytes()
    assert max(sizes + later_sizes) < MAX_WAL_BYTES
    content = read_files(path)
    assert b"client-0" not in content
    assert not [each for client_id in CLIENT_IDS[::10] for each in patterns[client_id] if each in content]


async def test_snapshot_takes_small_transactions_and_a_failed_one_changes_nothing(tmp_path, monkeypatch):
    sender, driver, _ = await create_fleet(tmp_path / "sender")
    receiver = open_replica(path := tmp_path / "receiver")
    for position, record in enumerate(driver.log[:200], 1):
        receiver.machine.apply(position, record)
    await receiver.write_checkpoint()
    sender.database.export_snapshot(snapshot_path := tmp_path / "snapshot")
    stage_clients = snapshots.stage_clients

    def fail_midway(writer, generation, start):
        if start > 300:
            raise sqlite3.OperationalError("interrupted")
        return stage_clients(writer, generation, start)

    with monkeypatch.context() as patch, pytest.raises(sqlite3.OperationalError, match="interrupted"):
        patch.setattr(snapshots, "stage_clients", fail_midway)
        await receiver.install_snapshot(snapshot_path)
    receiver.database.close()
    restarted = open_replica(path)
    assert restarted.state == receiver.state
    sizes = track_wal_sizes(restarted, path)
    await restarted.install_snapshot(snapshot_path)
    assert restarted.database.purge_deleted_bytes()
    assert max(sizes) < MAX_WAL_BYTES
    assert restarted.state == open_replica(path).state == sender.state
    ((row_count,),) = restarted.database._writer.execute("SELECT count(*) FROM clients")
    assert row_count == len(sender.state.federations["f"].clients)


async def test_snapshots_whose_last_transaction_fails_do_not_accumulate_rows(tmp_path, monkeypatch):
    """On a full disk, those rows would make every later attempt fail too."""
    sender, receiver = open_replica(tmp_path / "sender"), open_replica(tmp_path / "receiver")
    driver = LedgerDriver(3, sender.machine)
    for position, record in enumerate(driver.log, 1):
        receiver.machine.apply(position, record)
    driver.apply(CredentialRecord("f", [CredentialChange(each, 0, "hash") for each in CLIENT_IDS]))
    assert await sender.write_checkpoint() and await receiver.write_checkpoint()
    sender.database.export_snapshot(snapshot_path := tmp_path / "snapshot")
    monkeypatch.setattr(snapshots, "import_state", Mock(side_effect=sqlite3.OperationalError("interrupted")))
    row_counts = set()
    for _ in range(3):
        with pytest.raises(sqlite3.OperationalError, match="interrupted"):
            await receiver.install_snapshot(snapshot_path)
        row_counts.update(receiver.database._writer.execute("SELECT count(*) FROM clients").fetchone())
    assert len(row_counts) == 1
    assert receiver.database.purge_deleted_bytes()
    assert receiver.state.federations["f"].clients
    assert open_replica(tmp_path / "receiver").state == receiver.state


async def test_checkpoint_of_a_cancelled_caller_ends_before_the_next_one(tmp_path, monkeypatch):
    replica = open_replica(tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine)
    driver.apply(CredentialRecord("f", [CredentialChange(each, 0, "hash") for each in CLIENT_IDS[:2]]))
    uploads = [driver.apply(driver.create_upload(CLIENT_IDS[0], 1, [])).upload]
    write_checkpoint, positions = replica.database.write_checkpoint, []
    has_started, may_continue, has_ended = threading.Event(), threading.Event(), threading.Event()

    def delay_first_checkpoint(checkpoint):
        if is_first := not has_started.is_set():
            has_started.set()
            may_continue.wait(60)
        write_checkpoint(checkpoint)
        positions.append(checkpoint.position)
        if is_first:
            has_ended.set()

    monkeypatch.setattr(replica.database, "write_checkpoint", delay_first_checkpoint)
    first = asyncio.create_task(replica.write_checkpoint())
    assert await asyncio.to_thread(has_started.wait, 60)
    first.cancel()
    await asyncio.wait([first])
    uploads.append(driver.apply(driver.create_upload(CLIENT_IDS[1], 1, [])).upload)
    second = asyncio.create_task(replica.write_checkpoint())
    await asyncio.wait([second], timeout=0.5)
    may_continue.set()
    assert await second and await asyncio.to_thread(has_ended.wait, 60)
    restarted = open_replica(tmp_path / "ledger")
    assert restarted.state == replica.state
    assert restarted.find_uploads([each.upload_id for each in uploads]) == uploads
    assert positions == [driver.cluster.position - 1, driver.cluster.position]


@pytest.mark.parametrize("uploads_per_iteration", [1, 20])
async def test_checkpoint_that_copies_in_steps_has_the_state_of_one_position(
    uploads_per_iteration, tmp_path, monkeypatch
):
    """With many uploads between its steps, no pass is short."""
    monkeypatch.setattr("fedkin.ledger.replica._CLIENTS_PER_STEP", 16)
    replica, generator = open_replica(tmp_path / "ledger"), random.Random(0)
    driver = LedgerDriver(3, replica.machine)
    driver.apply(CredentialRecord("f", [CredentialChange(each, 0, "hash") for each in CLIENT_IDS]))
    first_position, task = driver.cluster.position, asyncio.create_task(replica.write_checkpoint())
    while not task.done() and len(driver.log) < 5000:
        await asyncio.sleep(0)
        for _ in range(uploads_per_iteration):
            driver.apply(driver.create_upload(generator.choice(CLIENT_IDS), len(driver.log), []))
    assert await task
    stored, expected = open_replica(tmp_path / "ledger").state, StateMachine(create_state(3))
    assert stored.cluster.position > first_position + len(CLIENT_IDS) // 16
    for position, record in enumerate(driver.log[: stored.cluster.position], 1):
        expected.apply(position, record)
    assert stored == expected.state
