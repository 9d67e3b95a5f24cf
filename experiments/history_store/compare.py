"""Stores the same syncs in SQLite files partitioned by time, in RocksDB and in LMDB.

The rows get a compact encoding, and its time is not counted. `benchmarks/age.py` measures the node.
"""

import argparse
import os
import random
import sqlite3
import struct
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from benchmarks.synthetic_history import CLIENT_COUNT, generate_syncs

SYNCS_PER_PARTITION = 806_400
"""A day."""
Row = tuple[bytes, bytes, bytes, bytes]
"""The upload id, the client with its sequence, the receipt and the lineage."""


class PartitionedSqlite:
    def __init__(self, directory: Path) -> None:
        self.directory, self.row_count = directory, 0
        self.connections = [sqlite3.connect(path) for path in sorted(directory.glob("*.sqlite"))]

    def append_rows(self, rows: list[Row]) -> None:
        if self.row_count % SYNCS_PER_PARTITION == 0:
            self.connections.append(sqlite3.connect(self.directory / f"{self.row_count:012}.sqlite"))
            self.connections[-1].executescript(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -65536;"
                "CREATE TABLE uploads (key UNIQUE, data); CREATE TABLE models (key UNIQUE, data);"
            )
        with self.connections[-1] as connection:
            connection.executemany("INSERT INTO uploads VALUES (?, ?)", (row[1:3] for row in rows))
            connection.executemany("INSERT INTO models VALUES (?, ?)", (row[1::2] for row in rows))
        self.row_count += len(rows)

    def find_receipt(self, key: bytes) -> object:
        query = "SELECT data FROM uploads WHERE key = ?"
        return any(each.execute(query, (key,)).fetchone() for each in reversed(self.connections))

    def close(self) -> None:
        for connection in self.connections:
            connection.close()


class RocksDb:
    def __init__(self, directory: Path) -> None:
        self.module: Any = __import__("rocksdict")
        self.database, self.options = (
            self.module.Rdict(str(directory), self.module.Options(True)),
            self.module.WriteOptions(),
        )
        self.options.sync = True

    def append_rows(self, rows: list[Row]) -> None:
        batch = self.module.WriteBatch(True)
        put_rows(batch, rows)
        self.database.write(batch, self.options)

    def find_receipt(self, key: bytes) -> object:
        return self.database[b"u" + self.database[b"s" + key]]

    def close(self) -> None:
        self.database.close()


class Lmdb:
    def __init__(self, directory: Path) -> None:
        self.environment = __import__("lmdb").open(str(directory), map_size=2**36, readahead=False)

    def append_rows(self, rows: list[Row]) -> None:
        with self.environment.begin(write=True) as transaction:
            put_rows(transaction, rows)

    def find_receipt(self, key: bytes) -> object:
        with self.environment.begin() as transaction:
            return transaction.get(b"u" + transaction.get(b"s" + key))

    def close(self) -> None:
        self.environment.close()


def put_rows(batch: Any, rows: list[Row]) -> None:
    for upload_id, key, receipt, lineage in rows:
        batch.put(b"u" + upload_id, receipt)
        batch.put(b"m" + upload_id, lineage)
        batch.put(b"s" + key, upload_id)
        batch.put(b"v" + key, upload_id)


def measure_store(store_type: Any, directory: Path, sync_count: int) -> None:
    process, store, encoding_s = psutil.Process(), store_type(directory), 0.0
    cpu_s, written_bytes, start_s = time.process_time(), process.io_counters().write_bytes, time.thread_time()
    for uploads, models in generate_syncs(sync_count, [1]):
        count = len(uploads.rows)
        neighbor_ids, weights = (
            models.neighbor_ids.astype(np.int32).reshape(count, -1),
            models.weights.reshape(count, -1),
        )
        rows = [
            (
                row[1].to_bytes(5),
                key := struct.pack(">II", int(row[2][6:]), row[3]),
                key + row[5] + row[6] + struct.pack("IId", row[4], row[8], row[9]),
                os.urandom(32) + neighbor_ids[index].tobytes() + weights[index].tobytes(),
            )
            for index, row in enumerate(uploads.rows.tolist())
        ]
        encoding_s += time.thread_time() - start_s
        store.append_rows(rows)
        start_s = time.thread_time()
    store.close()
    cpu_s, written_bytes = (
        time.process_time() - cpu_s - encoding_s,
        process.io_counters().write_bytes - written_bytes,
    )
    generator, durations_s = random.Random(0), []
    for _ in range(20):
        store = store_type(directory)
        for path in directory.iterdir():
            if path.suffix in (".sqlite", ".mdb", ".sst"):
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        key = struct.pack(
            ">II", generator.randrange(CLIENT_COUNT), generator.randint(1, sync_count // CLIENT_COUNT)
        )
        start_s = time.monotonic()
        assert store.find_receipt(key)
        durations_s.append(time.monotonic() - start_s)
        store.close()
    size_bytes = sum(path.stat().st_blocks * 512 for path in directory.iterdir())
    print(
        f"{store_type.__name__}: {size_bytes / sync_count:.0f} B stored, {written_bytes / sync_count:.0f} B "
        f"written, {1e6 * cpu_s / sync_count:.1f} µs, cold receipt {1e3 * np.median(durations_s):.1f} ms",
        flush=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sync_count", nargs="?", type=int, default=1_200_000)
    for each_type in RocksDb, PartitionedSqlite, Lmdb:
        with tempfile.TemporaryDirectory() as name:
            measure_store(each_type, Path(name), parser.parse_args().sync_count)
