"""See journal/bugs/leftover-wal-hides-history.md."""

import contextlib

import pytest

from fedkin.ledger.database import Database
from fedkin.ledger.database.damage import DamagedDatabaseError
from fedkin.ledger.records import CredentialChange, CredentialRecord
from tests.ledger.records import LedgerDriver
from tests.ledger.test_replica import add_syncs, open_replica


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="change_sum does not cover the history tables")
async def test_copy_below_a_write_ahead_log_with_every_client_hides_no_upload(tmp_path):
    path, wal_path = tmp_path / "ledger", tmp_path / "ledger-wal"
    replica = open_replica(path)
    driver, contents = LedgerDriver(3, replica.machine), []
    for sequences in (range(1, 3), range(3, 5)):
        add_syncs(driver, sequences)
        await replica.write_checkpoint()
        replica.database._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        contents.append(path.read_bytes())
    driver.apply(CredentialRecord("f", [CredentialChange(client_id, 1, None) for client_id in "ab"]))
    await replica.write_checkpoint()
    late_frames, expected_ids = wal_path.read_bytes(), replica.database.list_verified_ids().tolist()
    replica.database.close()
    path.write_bytes(contents[0])
    wal_path.write_bytes(late_frames)
    with (
        contextlib.suppress(DamagedDatabaseError),
        contextlib.closing(Database(path, 3, is_copy=True)) as database,
    ):
        database.load_state()
        assert database.list_verified_ids().tolist() == expected_ids
