"""Measures how long a wiped node takes to serve and to be repaired, by the size of the history.

Run from the repository root: python -m experiments.ledger_state.measure_rejoin SYNC_COUNT

The history of 12,000 clients is written into the databases of a stopped cluster. Its uploads are expired.
"""

import argparse
import contextlib
import shutil
import sqlite3
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from fedkin.ledger.database import Database, create_checkpoint
from fedkin.ledger.database.damage import encode_row
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.records import Blend
from fedkin.ledger.state import Model, Upload
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until

CLIENT_COUNT = 12_000
TRIM_WAIT_S = 12


def generate_keys(sync_count: int) -> Iterator[tuple[int, str, int]]:
    return (
        (index + 1, f"store-{index % CLIENT_COUNT}", index // CLIENT_COUNT + 1) for index in range(sync_count)
    )


def write_history(path: Path, sync_count: int) -> None:
    """Round ids cannot exceed the log's position, so the lineages share the positions that exist."""
    with contextlib.closing(Database(path, 3)) as database:
        state = database.load_state()
        state.cluster.last_upload_id = sync_count
        database.write_checkpoint(create_checkpoint(state, Changes()))
    position = state.cluster.position
    upload = encode_row(
        Upload(sync_count, "f", "store-1000", 1000, 2**30, 64 * "0", bytes(16), 2, sync_count, 0.0)
    )
    model = encode_row(
        Model("f", "store-1000", 1000, 2**30, sync_count, Blend(64 * "0", bytes(256), bytes(264), 0.0))
    )
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.executescript("PRAGMA journal_mode = OFF; PRAGMA cache_size = -1000000")
        connection.executemany(
            "INSERT INTO uploads VALUES (?, 'f', ?, ?, ?, ?)",
            ((*key, upload, position) for key in generate_keys(sync_count)),
        )
        connection.executemany(
            "INSERT INTO models VALUES ('f', ?, ?, ?, ?)",
            (
                (client_id, version, 1 + (upload_id - 1) * position // sync_count, model)
                for upload_id, client_id, version in generate_keys(sync_count)
            ),
        )


def measure_rejoin(sync_count: int) -> None:
    with LocalCluster(3) as cluster:
        cluster.create_federation("f", {"weight": np.zeros(8, np.float32)})
        cluster.create_credentials("f", [f"store-{index}" for index in range(CLIENT_COUNT)])
        for _ in range(sync_count // 5000):
            cluster.admin.update_settings("f", {})
        time.sleep(TRIM_WAIT_S)
        for index in range(3):
            cluster.stop_node(index)
        paths = [cluster.get_data_directory(index) / "ledger.sqlite" for index in range(3)]
        write_history(paths[1], sync_count)
        for path in paths[2].parent.glob("ledger.sqlite*"):
            path.unlink()
        shutil.copy(paths[1], paths[2])
        for index in (1, 2):
            cluster.start_node(index, wait=False)
        cluster.wait_until_ready([1, 2])
        cluster.wipe_node(0)

        start_s = time.monotonic()
        cluster.start_node(0, wait=False)
        cluster.wait_until_ready([0], timeout_s=3600)
        print(f"{paths[1].stat().st_size / 1e9:.2f} GB: serving after {time.monotonic() - start_s:.1f} s")
        wait_until(
            lambda: cluster.admin.get_cluster_status().nodes[0].state == "ready", "it is repaired", 3600
        )
        print(f"repaired after {time.monotonic() - start_s:.1f} s")
        with contextlib.closing(sqlite3.connect(paths[0])) as connection:
            for table in ("uploads", "models"):
                assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (sync_count,)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sync_count", type=int)
    arguments = parser.parse_args()
    measure_rejoin(arguments.sync_count)
