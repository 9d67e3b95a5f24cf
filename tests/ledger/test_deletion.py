"""A deleted federation stays deleted across replays, restarts and snapshots, and its rows are removed."""

import pytest

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import DeletionRecord, FederationRecord, InitialChunkRecord, create_attempt_id
from tests.ledger.records import LedgerDriver
from tests.ledger.test_history_gap import install_snapshot
from tests.ledger.test_replica import add_syncs, copy_history_page, list_retained_ids, open_replica


@pytest.fixture(autouse=True)
def delete_two_rows_per_checkpoint(monkeypatch):
    monkeypatch.setattr("fedkin.ledger.database.cleanup._DELETED_ROWS_PER_CHECKPOINT", 2)


def count_rows(replica):
    tables = ("definitions", "federations", "clients", "uploads", "models")
    writer = replica.database._writer
    return sum(writer.execute(f"SELECT count(*) FROM {table}").fetchone()[0] for table in tables)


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


async def test_rows_are_removed_in_steps_also_on_a_node_that_missed_the_deletion(tmp_path):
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
    assert (await list_retained_ids(sender), count_rows(sender)) == ([], 14)

    await install_snapshot(sender, receiver, tmp_path / "export")
    assert receiver.state == sender.state
    for _ in range(10):
        driver.report_clock(0, driver.clock_s)
        receiver.machine.apply(len(driver.log), driver.log[-1])
        await receiver.write_checkpoint()
        if receiver.history_gap and not count_rows(receiver):
            await copy_history_page(sender, receiver, tmp_path / "export")
    assert (receiver.history_gap, count_rows(receiver)) == (None, 0)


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
