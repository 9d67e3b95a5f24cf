"""Adds expired syncs to the stopped nodes of a cluster of release 0.4.0. Run it with that release.

The arguments are the number of syncs, and each node's ledger.sqlite. See upgrade.py.
"""

import contextlib
import os
import shutil
import sqlite3
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from fedkin.ledger.database import Database, create_checkpoint
from fedkin.ledger.database.damage import encode_row
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.records import Blend
from fedkin.ledger.state import Model, Upload

CLIENT_COUNT = 12_000


def append_rows(path: Path, node_count: int, sync_count: int) -> None:
    """Add expired receipts and their lineages to a stopped node of release 0.4.0."""
    with contextlib.closing(Database(path, node_count)) as database:
        state: Any = database.load_state()
        (federation,) = state.federations
        first_id, position = state.cluster.last_upload_id + 1, state.cluster.position
        state.cluster.last_upload_id += sync_count
        database.write_checkpoint(create_checkpoint(state, Changes()))
    weights = (np.full(33, 1 / 33).view(np.int64) & ~511 | 32).tobytes()
    blend = Blend("1" * 64, np.arange(1, 33).tobytes(), weights)

    def iterate_keys() -> Iterator[tuple[int, str, int, int]]:
        for index in range(sync_count):
            sequence, client_index = divmod(index, CLIENT_COUNT)
            yield first_id + index, f"other-{client_index}", sequence + 1, 1 + index * position // sync_count

    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.executescript("PRAGMA journal_mode = OFF; PRAGMA cache_size = -1000000")
        connection.executemany(
            "INSERT INTO uploads VALUES (?, ?, ?, ?, ?, ?)",
            (
                (
                    key,
                    federation,
                    name,
                    sequence,
                    encode_row(
                        Upload(key, federation, name, sequence, round_id, "2" * 64, b"", 0, key, 1.7e9)
                    ),
                    round_id,
                )
                for key, name, sequence, round_id in iterate_keys()
            ),
        )
        connection.executemany(
            "INSERT INTO models VALUES (?, ?, ?, ?, ?)",
            (
                (
                    federation,
                    name,
                    version,
                    round_id,
                    encode_row(Model(federation, name, version, round_id, key, blend)),
                )
                for key, name, version, round_id in iterate_keys()
            ),
        )


if __name__ == "__main__":
    paths = list(map(Path, sys.argv[2:]))
    append_rows(paths[0], len(paths), int(sys.argv[1]))
    for path in paths:
        if path != paths[0]:  # In place, so that the node does not take its disk for a copy.
            path.with_name("ledger.sqlite-wal").unlink(missing_ok=True)
            shutil.copyfile(paths[0], path)
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    print(f"ledger.sqlite has {paths[0].stat().st_size / 1e9:.2f} GB")
