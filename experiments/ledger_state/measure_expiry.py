"""Measures how long an expiry blocks the event loop, and the state machine's cost for each sync.

Run from the repository root: python -m experiments.ledger_state.measure_expiry [CLIENT_COUNT]
"""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

import numpy as np

from fedkin.ledger.database import Database
from fedkin.ledger.records import CredentialChange, CredentialRecord
from fedkin.ledger.replica import Replica
from tests.ledger.records import LedgerDriver

NEIGHBOR_COUNT = 32
RETENTION_S = 18_000


async def measure_loop_delays(delays_s: list[float]) -> None:
    while True:
        start_s = time.perf_counter()
        await asyncio.sleep(0.001)
        delays_s.append(time.perf_counter() - start_s)


def measure_sync_s(driver: LedgerDriver, client_ids: list[str], neighbor_ids: np.ndarray) -> float:
    sequence = len(driver.log)
    records = [
        driver.create_upload(client_id, sequence, row.tolist())
        for client_id, row in zip(client_ids, neighbor_ids, strict=False)
    ]
    start_s = time.perf_counter()
    for record in records:
        driver.apply(record)
    return (time.perf_counter() - start_s) / len(records)


async def measure_expiry(path: Path, client_count: int) -> None:
    """Every client syncs four times, and then all uploads become older than the retention."""
    replica = Replica(Database(path, 1))
    driver = LedgerDriver(1, replica.machine, upload_retention_s=RETENTION_S)
    client_ids = [f"store-{index}" for index in range(client_count)]
    driver.apply(CredentialRecord("f", [CredentialChange(name, 0, "hash") for name in client_ids]))
    generator = np.random.default_rng(0)
    for _ in range(4):
        ids = generator.integers(1, driver.cluster.last_upload_id + 2, (client_count, NEIGHBOR_COUNT))
        sync_s = measure_sync_s(driver, generator.permutation(client_ids).tolist(), ids)
        await replica.write_checkpoint()
    print(f"sync with recent inputs: {1e6 * sync_s:.1f} us")

    driver.advance_time(2)
    driver.clock_s += 2 * RETENTION_S
    delays_s: list[float] = []
    task = asyncio.create_task(measure_loop_delays(delays_s))
    record_count = 0
    while not driver.federation.retention.upload_horizon:
        await asyncio.sleep(0.005)
        driver.advance_time(2)
        await replica.write_checkpoint()
        record_count += 1
    task.cancel()
    print(f"expiry: {record_count} records, longest event loop delay {1e3 * max(delays_s):.0f} ms")

    last_id = driver.cluster.last_upload_id
    measure_sync_s(driver, client_ids[:1], ids)
    ids[:, 2:] = last_id + 1
    print(f"sync with 2 pinned inputs: {1e6 * measure_sync_s(driver, client_ids, ids):.1f} us")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("client_count", type=int, nargs="?", default=120_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_expiry(Path(directory) / "ledger", arguments.client_count))
