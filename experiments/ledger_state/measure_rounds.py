"""Measures the CPU time that each sync costs every node in the ledger: its apply, and its checkpoint.

Usage: python -m experiments.ledger_state.measure_rounds [ROWS_PER_ROUND...]. See journal/ledger-columns.md.
"""

import random
import sys
import tempfile
import time
from pathlib import Path

from fedkin.ledger import records
from fedkin.ledger.database import create_checkpoint
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.replica import open_replica
from tests.ledger.records import LedgerDriver

CLIENT_COUNT = 12_000
SYNCS_PER_CHECKPOINT = 3000
NEIGHBOR_COUNT = 32


def create_entries(driver, client_ids, sequence, row_count):
    basis = records.BlendBasis(1, [0] * NEIGHBOR_COUNT, [1] * NEIGHBOR_COUNT)
    uploads = [driver.create_upload(each, sequence, [1] * NEIGHBOR_COUNT, basis=basis) for each in client_ids]
    rounds = (uploads[start : start + row_count] for start in range(0, len(uploads), row_count))
    return [records.encode_entry(b"", [records.encode_record(driver.create_round(each))]) for each in rounds]


def measure_rounds(path, row_count):
    replica, client_ids = open_replica(path, 3), [f"store-{index}" for index in range(CLIENT_COUNT)]
    driver, durations_s = LedgerDriver(3, replica.machine), {}
    changes = [records.CredentialChange(each, 0, "0" * 64) for each in client_ids]
    driver.apply(records.CredentialRecord("f", changes))
    for sequence in (1, 2, 3):  # Only the last pass counts.
        random.shuffle(client_ids)
        durations_s = dict.fromkeys(("decode and apply", "copy", "write"), 0.0)
        for start in range(0, CLIENT_COUNT, SYNCS_PER_CHECKPOINT):
            entries = create_entries(driver, client_ids[start:][:SYNCS_PER_CHECKPOINT], sequence, row_count)
            times_s = [time.thread_time()]
            for entry in entries:
                for record in records.decode_entry(entry).records:
                    replica.machine.apply(driver.cluster.position + 1, record)
            times_s.append(time.thread_time())
            checkpoint, replica.machine.changes = (
                create_checkpoint(replica.state, replica.machine.changes),
                Changes(),
            )
            times_s.append(time.thread_time())
            replica.database.write_checkpoint(checkpoint)
            times_s.append(time.thread_time())
            for index, label in enumerate(durations_s):
                durations_s[label] += times_s[index + 1] - times_s[index]
    assert driver.federation.clients[client_ids[0]].version == 3
    replica.database.close()
    costs = ", ".join(f"{label} {1e6 * each / CLIENT_COUNT:.1f}" for label, each in durations_s.items())
    print(f"rounds of {row_count}, µs for each sync: {costs}; {path.stat().st_size // CLIENT_COUNT} B stored")


if __name__ == "__main__":
    for count in list(map(int, sys.argv[1:])) or [1, 8, 32]:
        with tempfile.TemporaryDirectory() as directory:
            measure_rounds(Path(directory) / "ledger.sqlite", count)
