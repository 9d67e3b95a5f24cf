"""Measures the downtime of an upgrade from release 0.4.0 with a long history, and its conversion.

The script runs itself with RELEASE_PYTHON, an interpreter with that release, to prepare the cluster.
"""

import argparse
import contextlib
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from fedkin import Client, FedkinError
from fedkin.client.credentials import save_credentials
from fedkin.ledger.database import Database, create_checkpoint
from fedkin.ledger.database.damage import encode_row
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.records import Blend
from fedkin.ledger.state import Model, Upload
from fedkin.testing import LocalCluster

CLIENT_COUNT = 12_000
PARAMETERS = {"weights": np.zeros(10, np.float32)}
PRELOAD_OPTIONS = "--parameters 20000 --encoding int8 --processes 1 --repeats 0"


def append_rows(path: Path, node_count: int, sync_count: int) -> None:
    """Add expired receipts and their lineages to a stopped node of release 0.4.0."""
    with contextlib.closing(Database(path, node_count)) as database:
        state: Any = database.load_state()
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
            "INSERT INTO uploads VALUES (?, 'probe', ?, ?, ?, ?)",
            (
                (
                    key,
                    name,
                    sequence,
                    encode_row(Upload(key, "probe", name, sequence, round_id, "2" * 64, b"", 0, key, 1.7e9)),
                    round_id,
                )
                for key, name, sequence, round_id in iterate_keys()
            ),
        )
        connection.executemany(
            "INSERT INTO models VALUES ('probe', ?, ?, ?, ?)",
            (
                (name, version, round_id, encode_row(Model("probe", name, version, round_id, key, blend)))
                for key, name, version, round_id in iterate_keys()
            ),
        )


def run_release(directory: Path, node_count: int, sync_count: int) -> None:
    """Print a line once the cluster serves with its history, and stop it at the end of the input."""
    with LocalCluster(node_count, directory=directory) as cluster:
        command = [sys.executable, "-m", "fedkin", "bench", "burst", "--admin-file", str(cluster.admin_path)]
        subprocess.run([*command, *PRELOAD_OPTIONS.split()], check=True, stdout=subprocess.DEVNULL)
        cluster.create_federation("probe", PARAMETERS)
        (credentials,) = cluster.create_credentials("probe", ["store"])
        save_credentials(credentials, directory / "store.toml")
        time.sleep(3)
        paths = [cluster.get_data_directory(index) / "ledger.sqlite" for index in range(node_count)]
    append_rows(paths[0], node_count, sync_count)
    for path in paths[1:]:  # In place, so that the node does not take its disk for a copy.
        path.with_name("ledger.sqlite-wal").unlink(missing_ok=True)
        shutil.copyfile(paths[0], path)
    with LocalCluster(node_count, directory=directory):
        for path in paths:
            with path.open("rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        print(f"ledger.sqlite has {paths[0].stat().st_size / 1e9:.2f} GB", flush=True)
        sys.stdin.read()


def sync_until_stopped(directory: Path, times_s: list[float], stop_event: threading.Event) -> None:
    """A short timeout keeps the client's backoff out of the downtime."""
    with Client.from_credentials(
        directory / "store.toml", state_directory=directory / "state", timeout_s=1
    ) as client:
        while not stop_event.wait(0.2):
            with contextlib.suppress(FedkinError):
                client.sync(PARAMETERS)
                times_s.append(time.monotonic())


def measure_upgrade(directory: Path, options: argparse.Namespace) -> None:
    command = [options.release_python, __file__, "-", str(options.sync_count), f"--nodes={options.nodes}"]
    times_s, stop_event = list[float](), threading.Event()
    with subprocess.Popen(
        [*command, f"--prepare={directory}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as release:
        assert release.stdout
        print(release.stdout.readline(), end="")
        threading.Thread(
            target=sync_until_stopped, args=(directory, times_s, stop_event), daemon=True
        ).start()
        time.sleep(5)
    started_at_s = time.monotonic()
    with LocalCluster(options.nodes, directory=directory, archive=None) as cluster:
        while not all(
            "history_converted" in cluster.get_log_path(each).read_text() for each in range(options.nodes)
        ):
            time.sleep(1)
        stop_event.set()
        print(f"converted after {time.monotonic() - started_at_s:.0f} s")
    gaps_s = np.sort(np.diff(times_s))
    print(f"the two longest times between syncs: {gaps_s[-1]:.1f} s and {gaps_s[-2]:.1f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release_python")
    parser.add_argument("sync_count", type=int)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--prepare", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.prepare:
        run_release(arguments.prepare, arguments.nodes, arguments.sync_count)
    else:
        with tempfile.TemporaryDirectory() as name:
            measure_upgrade(Path(name), arguments)
