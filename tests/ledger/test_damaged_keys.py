"""SQLite's seeks trust the order of the keys, so a flipped key can return the same rows again and again."""

import contextlib
import itertools
import sqlite3

import pytest

from fedkin.ledger.database import clients
from fedkin.ledger.records import AuditRecord
from fedkin.protocol.audit_log import AuditEntry
from tests.ledger.stored_history import flip_bit
from tests.ledger.test_replica import open_replica
from tests.ledger.test_state_repair import run_statement


@pytest.mark.parametrize("bit", range(7))
@pytest.mark.parametrize("row_index", [0, 1, 4, 7])
async def test_scrub_ends_and_repairs_a_flipped_key_of_the_audit_log(tmp_path, row_index, bit):
    replica, entry_ids = open_replica(path := tmp_path / "ledger"), range(40, 104, 8)
    fields = {"time_s": 0.0, "kind": "change", "actor": "a", "address": "", "node_index": 0, "operation": "f"}
    for entry_id in entry_ids:
        replica.machine.apply(entry_id, AuditRecord(AuditEntry(entry_id=entry_id, **fields), 0, "/a"))
    assert await replica.write_checkpoint()
    replica.database.close()
    ((data,),) = run_statement(path, f"SELECT data FROM audit_log WHERE entry_id = {entry_ids[row_index]}")
    replica, content = open_replica(path), path.read_bytes()
    flip_bit(path, content.rindex(entry_ids[row_index], 0, content.index(data)), bit)
    replica.database._writer.execute("PRAGMA shrink_memory")
    assert len(list(itertools.islice(replica.database.iterate_state_checks(), 100))) < 100
    assert await replica.write_checkpoint()
    assert run_statement(path, "SELECT entry_id FROM audit_log") == list(zip(entry_ids))


def test_search_for_obsolete_clients_ends_beside_a_flipped_key_of_their_index(tmp_path):
    open_replica(path := tmp_path / "ledger").database.close()
    for key in itertools.product((2, 9), range(10, 100, 20), (2, 3)):
        run_statement(
            path, f"INSERT INTO clients (generation, federation_id, client_index, data) VALUES {(*key, '')}"
        )
    ((page,),) = run_statement(
        path, "SELECT rootpage FROM sqlite_master WHERE name LIKE '%autoindex_clients%'"
    )
    for offset, bit in itertools.product(range(page * 4096 - 200, page * 4096), range(8)):
        flip_bit(path, offset, bit)
        with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as connection:
            steps = itertools.count()
            connection.set_progress_handler(lambda steps=steps: next(steps) > 100, 1000)
            with contextlib.suppress(sqlite3.DatabaseError, ValueError, TypeError, AttributeError):
                assert len(list(itertools.islice(clients._iterate_owners(connection), 100))) < 100
            assert next(steps) <= 100
        flip_bit(path, offset, bit)
