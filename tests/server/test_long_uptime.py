"""Conditions that only a node with a long uptime or a large model meets."""

import tracemalloc

import numpy as np

from fedkin.ledger.records import create_attempt_id
from fedkin.server.maintenance.collection import find_garbage
from fedkin.storage.fragments import FragmentStore
from fedkin.storage.index import FragmentIndex
from fedkin.storage.segments import ENTRY_DTYPE
from tests.ledger.records import LedgerDriver
from tests.ledger.test_replica import add_syncs, open_replica


async def test_garbage_is_found_without_an_object_for_every_fragment(tmp_path):
    """Creating those objects blocked the event loop for 0.5 s with 800,000 fragments."""
    replica = open_replica(tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine, upload_retention_s=4)
    add_syncs(driver, [1, 2])
    attempt_ids = replica.machine.changes.get_upload_rows()["attempt_id"].tolist()
    orphan_id = create_attempt_id(driver.cluster.position)
    driver.advance_time(30)
    await replica.write_checkpoint()
    recent_ids = [create_attempt_id(replica.synced_attempt_horizon) for _ in range(100_000)]

    entries = np.zeros(len(recent_ids) + 5, ENTRY_DTYPE)
    entries["key"] = np.frombuffer(b"".join([*attempt_ids, orphan_id, *recent_ids]), "V16")
    fragments = FragmentStore(tmp_path / "segments", reserve_bytes=0, on_fatal_error=print)
    fragments.index = FragmentIndex(entries)
    tracemalloc.start()
    garbage = find_garbage(replica.database.history, fragments.copy_keys(), replica.synced_attempt_horizon)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    fragments.close()
    assert sorted(garbage.tolist()) == sorted([*attempt_ids[:2], orphan_id])
    assert peak_bytes < 64 * len(entries)
