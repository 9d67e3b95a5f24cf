"""Expiry and deletion need little free space, however much history they remove."""

import pytest
from msgspec.structs import replace

from fedkin.ledger.database import Database
from fedkin.ledger.records import DeletionRecord, SettingsRecord
from fedkin.ledger.replica import Replica
from tests.ledger.records import LedgerDriver
from tests.ledger.test_history_gap import install_snapshot
from tests.ledger.test_lifecycle import create_federation_record
from tests.ledger.test_replica import add_syncs, copy_history_page, open_replica

SYNC_COUNT = 6000
MAX_LOG_BYTES = 8 * 2**20


def count_history_rows(replica):
    query = "SELECT (SELECT count(*) FROM uploads) + (SELECT count(*) FROM models)"
    return replica.database._writer.execute(query).fetchone()[0]


@pytest.mark.parametrize("change", ["settings", "deletion", "import"])
async def test_write_ahead_log_stays_small_while_a_large_history_is_removed(tmp_path, change):
    replica = open_replica(tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine, upload_retention_s=2)
    neighbor_id = driver.apply(driver.create_upload("a", 1, [])).upload.upload_id
    for sequence in range(1, SYNC_COUNT + 1):
        assert driver.apply(driver.create_upload("b", sequence, [neighbor_id] * 255)).model
    await replica.write_checkpoint()
    replica.database._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    assert (tmp_path / "ledger").stat().st_size > 3 * MAX_LOG_BYTES

    settings = replace(driver.federation.settings, history_retention_s=2)
    driver.apply(SettingsRecord("f", 1, settings) if change == "settings" else DeletionRecord("f"))
    if change == "import":
        driver.apply(create_federation_record(driver, "f", source_id="backup"))
        assert driver.federation.lifecycle.phase == "importing"
    for _ in range(60):
        driver.advance_time(2)
        assert await replica.write_checkpoint()
        assert (tmp_path / "ledger-wal").stat().st_size < MAX_LOG_BYTES
    assert count_history_rows(replica) == (2 if change == "settings" else 0)


@pytest.mark.parametrize("is_copy", [False, True])
async def test_import_under_a_deleted_name_is_replayed_after_a_crash_before_its_checkpoint(tmp_path, is_copy):
    replica = open_replica(tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine)
    add_syncs(driver, range(1, 5))
    await replica.write_checkpoint()
    position = driver.cluster.position
    driver.apply(DeletionRecord("f"))
    driver.apply(create_federation_record(driver, "f", source_id="backup"))
    replica.database._cleanup.delete_history(["f"])
    replica.database.close()

    replica = Replica(Database(tmp_path / "ledger", 3, is_copy=is_copy))
    assert replica.state.cluster.position == position
    for index, record in enumerate(driver.log[position:], position + 1):
        replica.machine.apply(index, record)
    assert await replica.write_checkpoint()
    assert (replica.state.federations["f"].lifecycle.phase, count_history_rows(replica)) == ("importing", 0)


async def test_history_is_complete_if_its_sender_has_marked_fewer_uploads_than_the_snapshot(tmp_path):
    sender, receiver = open_replica(tmp_path / "sender"), open_replica(tmp_path / "receiver")
    driver = LedgerDriver(3, sender.machine, upload_retention_s=2)
    add_syncs(driver, [1, 2])
    driver.advance_time(10)
    await sender.write_checkpoint()
    await install_snapshot(sender, receiver, tmp_path / "export")
    sender.database._writer.execute("UPDATE uploads SET expired_position = NULL")
    while receiver.history_gap:
        await copy_history_page(sender, receiver, tmp_path / "export")
    assert receiver.find_upload("f", driver.federation.clients["a"], 1).digest == "a/1"
