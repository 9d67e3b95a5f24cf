import sqlite3
import tracemalloc
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fedkin.cluster.generations import apply_configured_members
from fedkin.ledger.database import Database
from fedkin.ledger.database.tables import FORMAT_VERSION
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import InitialChunkRecord, create_attempt_id
from fedkin.ledger.replica import Replica
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import compute_digest
from tests.ledger.records import LedgerDriver
from tests.ledger.stored_history import (
    copy_history,
)


def open_replica(path, node_count=3):
    return Replica(Database(path, node_count))


def add_syncs(driver, sequences):
    for sequence in sequences:
        upload = driver.apply(driver.create_upload("a", sequence, [])).upload
        driver.apply(driver.create_upload("b", sequence, [upload.upload_id]))


def read_history(replica):
    client = replica.state.federations["f"].clients["b"]
    models = replica.list_models("f", client, client.version, limit=100)
    return models, [replica.find_uploads(model.get_upload_ids()) for model in models]


async def list_retained_ids(replica):
    return [upload.upload_id async for page in replica.iterate_retained_uploads() for upload in page]


async def test_history_is_the_same_before_and_after_a_checkpoint_and_a_restart(tmp_path):
    replica = open_replica(tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine)
    add_syncs(driver, [1, 2])
    await replica.write_checkpoint()
    add_syncs(driver, [3, 2**63 - 1])
    expected = read_history(replica)
    assert [model.version for model in expected[0]] == [4, 3, 2, 1]
    assert replica.find_upload("f", driver.federation.clients["a"], 3).digest == compute_digest(b"a/3")

    await replica.write_checkpoint()
    reopened = open_replica(tmp_path / "ledger")
    assert reopened.state == replica.state
    assert read_history(reopened) == read_history(replica) == expected


@pytest.mark.parametrize("shared_sync_count", [0, 2])
async def test_snapshot_brings_an_empty_or_lagging_replica_up_to_date(tmp_path, shared_sync_count):
    sender, receiver = open_replica(tmp_path / "sender"), open_replica(tmp_path / "receiver")
    driver = LedgerDriver(3, sender.machine, upload_retention_s=4)
    add_syncs(driver, range(1, shared_sync_count + 1))
    for position, record in enumerate(driver.log if shared_sync_count else [], 1):
        receiver.machine.apply(position, record)
    await receiver.write_checkpoint()
    add_syncs(driver, [5, 6])
    driver.advance_time(20)
    await sender.write_checkpoint()

    sender.database.export_snapshot(tmp_path / "snapshot")
    await receiver.install_snapshot(tmp_path / "snapshot")
    assert receiver.state == sender.state
    while receiver.history_gap:
        await copy_history(sender, receiver, tmp_path / "page")
    assert read_history(receiver) == read_history(sender)
    last_id = sender.state.cluster.last_upload_id
    assert await list_retained_ids(receiver) == await list_retained_ids(sender) == [last_id - 1, last_id]


async def test_failed_load_of_an_installed_snapshot_is_fatal_and_a_restart_has_its_state(tmp_path):
    sender, receiver = open_replica(tmp_path / "sender"), open_replica(tmp_path / "receiver")
    add_syncs(LedgerDriver(3, sender.machine), [1, 2])
    await sender.write_checkpoint()
    sender.database.export_snapshot(tmp_path / "snapshot")
    receiver.database.load_state = Mock(side_effect=OSError("too many open files"))
    with pytest.raises(ConfigurationError, match="cannot load the installed snapshot"):
        await receiver.install_snapshot(tmp_path / "snapshot")
    receiver.database.close()
    assert open_replica(tmp_path / "receiver").state == sender.state


async def test_history_expires_but_every_remaining_lineage_is_complete(tmp_path):
    replica = open_replica(tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine, upload_retention_s=2, history_retention_s=10)
    for sequence in range(1, 21):
        add_syncs(driver, [sequence])
        driver.advance_time(2)
        await replica.write_checkpoint()
        models, inputs = read_history(replica)
        assert [len(uploads) for uploads in inputs] == [2] * len(models)
    assert 5 <= len(models) <= 8
    assert replica.find_upload("f", driver.federation.clients["a"], 1) is None

    for _ in range(30):
        driver.advance_time(2)
        await replica.write_checkpoint()
    models, inputs = read_history(replica)
    assert [(model.version, len(uploads)) for model, uploads in zip(models, inputs, strict=True)] == [(20, 2)]


async def test_changes_survive_a_checkpoint_on_a_full_disk(tmp_path):
    replica = open_replica(tmp_path / "ledger")
    add_syncs(LedgerDriver(3, replica.machine), range(1, 101))
    replica.database._writer.execute("PRAGMA max_page_count = 1")
    assert not await replica.write_checkpoint()
    assert replica.synced_position == 0
    assert len(read_history(replica)[0]) == 100

    replica.database._writer.execute("PRAGMA max_page_count = 1000000")
    assert await replica.write_checkpoint()
    assert read_history(open_replica(tmp_path / "ledger")) == read_history(replica)


async def test_database_of_another_cluster_size_or_format_is_refused(tmp_path):
    replica = open_replica(tmp_path / "ledger")
    LedgerDriver(3, replica.machine)
    await replica.write_checkpoint()
    with pytest.raises(ConfigurationError, match="cluster of 3 nodes"):
        config = SimpleNamespace(generation=0, node_count=5, data_path=tmp_path)
        cluster = open_replica(tmp_path / "ledger", node_count=5).state.cluster
        apply_configured_members(config, cluster.configuration)
    sqlite3.connect(tmp_path / "ledger").execute(f"PRAGMA user_version = {FORMAT_VERSION + 1}")
    with pytest.raises(ConfigurationError, match=f"format version {FORMAT_VERSION + 1}"):
        open_replica(tmp_path / "ledger")


async def test_checkpoint_does_not_copy_the_initial_parameters_again(tmp_path):
    replica = open_replica(tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine, upload_retention_s=2)
    driver.federation.definition = replace(driver.federation.definition, initial_payload=bytes(2**22))
    await replica.write_checkpoint()
    driver.advance_time(10)
    tracemalloc.start()
    await replica.write_checkpoint()
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < 2**21
    assert open_replica(tmp_path / "ledger").state == replica.state


async def test_concurrent_creations_of_large_federations_fit_into_a_checkpoint(tmp_path):
    replica = open_replica(tmp_path / "ledger")
    driver, chunk = LedgerDriver(3, replica.machine), bytes(2**20)
    attempt_ids = [create_attempt_id(driver.cluster.position) for _ in range(16)]
    for offset in range(0, 64 * len(chunk), len(chunk)):
        attempt_ids = [
            attempt_id
            for attempt_id in attempt_ids
            if driver.apply(InitialChunkRecord(attempt_id, offset, chunk)).verdict is Verdict.APPLIED
        ]
    assert await replica.write_checkpoint()
    assert len(attempt_ids) == 8
