"""A deleted federation stays deleted across replays, restarts and snapshots, and its rows are removed."""

import contextlib
import sqlite3

import pytest

from fedkin.ledger.database.tables import STATE_TABLES
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import DeletionRecord, FederationRecord, InitialChunkRecord, create_attempt_id
from tests.ledger.records import LedgerDriver
from tests.ledger.stored_history import (
    copy_history,
    count_models,
    count_uploads,
    run_maintenance,
)
from tests.ledger.test_history_gap import install_snapshot
from tests.ledger.test_replica import add_syncs, list_retained_ids, open_replica


def count_rows(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        counts = [connection.execute(f"SELECT count(*) FROM {each}").fetchone()[0] for each in STATE_TABLES]
    return sum(counts) - 1 + count_uploads(path) + count_models(path)


async def test_no_replay_restores_a_federation_that_was_deleted_before_its_first_checkpoint(tmp_path):
    replica = open_replica(tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine)
    add_syncs(driver, [1, 2])
    assert driver.apply(DeletionRecord("f")).verdict is Verdict.APPLIED
    await replica.write_checkpoint()
    reopened = open_replica(tmp_path / "ledger")
    assert reopened.state == replica.state
    driver.machine = reopened.machine
    assert not any(driver.apply(record).upload for record in driver.log.copy())
    assert (reopened.state.federations, driver.cluster.deleted_federations) == ({}, ["f"])


async def test_rows_are_removed_also_on_a_node_that_missed_the_deletion(tmp_path):
    sender, receiver = open_replica(tmp_path / "sender"), open_replica(tmp_path / "receiver")
    driver = LedgerDriver(3, sender.machine, upload_retention_s=2)
    add_syncs(driver, [1, 2])
    for position, record in enumerate(driver.log, 1):
        receiver.machine.apply(position, record)
    await receiver.write_checkpoint()
    add_syncs(driver, [3, 4])
    driver.advance_time(10)
    await sender.write_checkpoint()
    driver.apply(DeletionRecord("f"))
    await sender.write_checkpoint()
    assert (await list_retained_ids(sender), count_rows(tmp_path / "sender")) == ([], 16)

    await install_snapshot(sender, receiver, tmp_path / "export")
    assert receiver.state == sender.state
    await copy_history(sender, receiver, tmp_path / "export")
    for name, replica in ("sender", sender), ("receiver", receiver):
        run_maintenance(replica)
        assert replica.database.purge_deleted_bytes()
        assert (replica.history_gap, count_rows(tmp_path / name)) == (None, 0)


@pytest.mark.parametrize("delay_s", [0, 60])
def test_replacement_deletes_a_federation_only_if_it_creates_the_import(delay_s):
    """With a delay, the node is paused between the initial parameters and the entry that uses them."""
    driver = LedgerDriver(3)
    old = driver.federation
    attempt_id, definition = create_attempt_id(driver.cluster.position), old.definition
    driver.apply(InitialChunkRecord(attempt_id, 0, definition.initial_payload))
    driver.advance_time(delay_s)
    driver.apply(DeletionRecord("f", creation_attempt_id=attempt_id))
    driver.apply(
        FederationRecord(
            attempt_id, "f", definition.tensors, definition.initial_digest, old.settings, source_id="backup"
        )
    )
    phases = [each.lifecycle.phase for each in driver.machine.state.federations.values()]
    assert phases == ["active" if delay_s else "importing"]
