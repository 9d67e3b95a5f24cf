"""Measures a three-node cluster with a long synthetic history. Each step starts with a cold page cache.

A history of 0 syncs gives the baseline for the burst. The steps `wipe` and `erase` need its space once more,
and `archive` 1.7 times.
"""

import argparse
import asyncio
import contextlib
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np
import psutil

from benchmarks import backup, synthetic_history
from fedkin.client.transfer import back_up_federation, restore_federation
from fedkin.ledger.database import Database, create_checkpoint
from fedkin.ledger.history.piece import Piece
from fedkin.ledger.history.policy import Erasure
from fedkin.ledger.history.rows import UPLOADS
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.state import Retention, Upload
from fedkin.simulation.burst.fleet import create_initial_parameters
from fedkin.testing import LocalCluster

STEPS = ("lookups", "wipe", "burst", "archive", "erase")
LOOKUP_COUNT = 30
NODE_INDEXES = range(3)
PARAMETER_COUNT = 20_000
NAME = f"bench-clustered-12000x{PARAMETER_COUNT}-int8-0"
"""The federation of `FLEET_OPTIONS`."""
UPLOAD_RETENTION_S = 60
FLEET_OPTIONS = (
    f"--parameters {PARAMETER_COUNT} --encoding int8 --upload-retention {UPLOAD_RETENTION_S} --processes 1"
)
BURST_OPTIONS = "--no-preload --syncs 4000 --duration 60 --front-share 0"
"""Fronts would saturate the cores that the nodes and the generator share."""
BURST_COUNT = 3
EXPIRED_SHARE = 0.05
"""Of the history, in each burst."""


def evict_files(directory: Path) -> None:
    for path in filter(Path.is_file, directory.glob("ledger-history/*")):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def report_cost(label: str, sync_count: int | None = None) -> Iterator[None]:
    """With `sync_count`, also report this process's CPU time and writes."""
    process = psutil.Process()
    start_s, cpu_s, written_bytes = time.monotonic(), time.process_time(), process.io_counters().write_bytes
    yield
    text = f"{label}: {time.monotonic() - start_s:.2f} s"
    if sync_count:
        text += (
            f"; for each sync {1e6 * (time.process_time() - cpu_s) / sync_count:.2f} µs of CPU and "
            f"{(process.io_counters().write_bytes - written_bytes) / sync_count:.0f} B written"
        )
    print(text, flush=True)


def measure_lookups(directory: Path, last_upload_id: int) -> None:
    """The database is opened again for each lookup, so that its own caches are cold too."""

    def read_lineage(database: Database, upload: Upload) -> object:
        (model,) = database.history.list_models(upload.federation, upload.client_id, upload.sequence, 1)
        return database.history.find_uploads(model.get_upload_ids(), upload.federation)

    lookups: dict[str, Callable[[Database, Upload], object]] = {
        "upload by id": lambda each, row: each.history.find_uploads([row.upload_id], row.federation),
        "receipt by sequence": lambda each, row: each.history.find_upload(
            row.federation, row.client_id, row.sequence
        ),
        "lineage with inputs": read_lineage,
        "absent receipt": lambda each, row: (
            not each.history.find_upload(row.federation, row.client_id, 2**40)
        ),
    }
    generator = random.Random(0)
    for label, run_lookup in lookups.items():
        durations_s = []
        for _ in range(LOOKUP_COUNT):
            with open_database(directory) as database:
                (upload,) = database.history.find_uploads([generator.randint(1, last_upload_id)])
            with open_database(directory) as database:
                evict_files(directory)
                start_s = time.monotonic()
                assert run_lookup(database, upload)
                durations_s.append(time.monotonic() - start_s)
        print(
            f"{label}: median {1e3 * np.median(durations_s):.1f} ms, maximum {1e3 * max(durations_s):.1f} ms"
        )


@contextlib.contextmanager
def open_database(directory: Path) -> Iterator[Database]:
    with contextlib.closing(Database(directory / "ledger.sqlite", 3)) as database:
        database.load_state()
        yield database


def measure_removal(directory: Path, sync_count: int) -> None:
    """It gives the history an erasure and an expiry that the state lacks, so the node must stay stopped."""
    with open_database(directory) as database:
        checkpoint, view = create_checkpoint(database.load_state(), Changes()), database.history.store.view
        policy = view.policies[federation_id := view.federation_ids[NAME]]
        (upload,) = database.history.list_uploads(NAME, 0, sync_count, 1)
        position = sync_count // synthetic_history.SYNCS_PER_POSITION // 2
        retention = Retention(sync_count, b"", position, 0.0, position)
        for label, changed in {
            "erase a client": replace(policy, erasures={upload.client_id.encode(): Erasure(2**40, 2**40)}),
            "expire half": replace(policy, retention=retention),
        }.items():
            evict_files(directory)
            update = checkpoint.history._replace(policies={federation_id: changed})
            database.write_checkpoint(checkpoint._replace(history=update))
            with report_cost(label, sync_count):
                while database.history_maintenance.run_step():
                    pass


def start_nodes(cluster: LocalCluster) -> None:
    for index in NODE_INDEXES:
        cluster.start_node(index, wait=False)
    cluster.wait_until_ready(timeout_s=3600)


def report_memory(cluster: LocalCluster) -> None:
    node = psutil.Process(cluster.get_node_pid(0))
    etcd_bytes = sum(each.memory_info().rss for each in node.children())
    print(f"resident: node {node.memory_info().rss / 1e6:.0f} MB, etcd {etcd_bytes / 1e6:.0f} MB", flush=True)


def start_burst(cluster: LocalCluster, options: str) -> "subprocess.Popen[str]":
    command = [sys.executable, "-m", "fedkin", "bench", "burst", "--admin-file", str(cluster.admin_path)]
    return subprocess.Popen(
        [*command, *FLEET_OPTIONS.split(), *options.split()], stdout=subprocess.PIPE, text=True
    )


def measure_bursts(cluster: LocalCluster, sync_count: int) -> None:
    """Uploads expire throughout, and in each burst a shorter retention removes a part of the history."""
    for index in range(1, BURST_COUNT + 1):
        evict_files(cluster.get_data_directory(0))
        burst = start_burst(cluster, BURST_OPTIONS)
        time.sleep(10)
        age_s = sync_count / synthetic_history.SYNCS_PER_S or 86_400
        cluster.admin.update_settings(NAME, {"history_retention_s": age_s * (1 - EXPIRED_SHARE * index)})
        lines = burst.communicate()[0].splitlines()
        print(*(each for each in lines if each.startswith(("operation", "sync ", "server CPU"))), sep="\n")
    sizes = [path.stat().st_size for path in cluster.get_data_directory(0).glob("ledger-history/*.*")]
    print(f"history after the bursts: {sum(sizes) / 1e9:.2f} GB")


def measure_wiped_node(cluster: LocalCluster) -> None:
    cluster.wipe_node(2)
    evict_files(cluster.get_data_directory(0))
    with report_cost("a wiped node is ready"):
        cluster.start_node(2, wait=False)
        cluster.wait_until_ready(timeout_s=3600)
    assert "history_copied" in cluster.get_log_path(2).read_text(), "the log was not trimmed"


def measure_first_backup(cluster: LocalCluster, timeout_s: float) -> None:
    """A burst runs meanwhile, so the lag is that of a writer which also copies the old rows."""
    started_at, max_lag_s = time.monotonic(), 0.0
    burst = start_burst(cluster, BURST_OPTIONS)
    while (archive := cluster.admin.get_cluster_status().archive) and (
        burst.poll() is None
        or backup.get_lag_s(cluster)
        or (archive.incomplete_backups and time.monotonic() < started_at + timeout_s)
    ):
        max_lag_s = max(max_lag_s, *archive.backup_lags_s.values(), 0.0)
        time.sleep(1)
    burst.communicate()
    state = "incomplete" if archive and archive.incomplete_backups else "complete"
    print(f"first backup: {state} after {time.monotonic() - started_at:.0f} s, highest lag {max_lag_s:.0f} s")


def create_aged_cluster(directory: Path, pieces: list[Piece], sync_count: int) -> None:
    with LocalCluster(3, directory=directory, archive=None) as cluster:
        parameters = create_initial_parameters(PARAMETER_COUNT)
        cluster.create_federation(NAME, parameters, encoding="int8", upload_retention_s=UPLOAD_RETENTION_S)
        back_up_federation(cluster.admin, NAME, directory / "empty.backup")
        asyncio.run(synthetic_history.advance_log(cluster.configs[0], sync_count))
        while sync_count and not all(
            (config.data_path / "trim-bound.1").exists()
            and int((config.data_path / "trim-bound.1").read_bytes())
            > sync_count // synthetic_history.SYNCS_PER_POSITION
            for config in cluster.configs
        ):
            time.sleep(1)
        for index in NODE_INDEXES:
            cluster.stop_node(index)
        with open_database(cluster.configs[-1].data_path):  # Closing it empties its write-ahead log.
            pass
        *earlier_paths, last_path = (each.data_path / "ledger.sqlite" for each in cluster.configs)
        for path in earlier_paths:  # The states must change at one position.
            path.with_name("ledger.sqlite-wal").unlink(missing_ok=True)
            shutil.copyfile(last_path, path)  # In place, so that the node does not take its disk for a copy.
        for config in cluster.configs if sync_count else ():
            with open_database(config.data_path) as database:
                synthetic_history.adopt_history(database, pieces, sync_count)


def measure_cluster(
    directory: Path, pieces: list[Piece], sync_count: int, options: argparse.Namespace
) -> None:
    create_aged_cluster(directory, pieces, sync_count)
    with LocalCluster(3, directory=directory, archive=None) as cluster:
        for index in NODE_INDEXES:
            cluster.stop_node(index)
        if "lookups" in options.steps:
            last_upload_id = max(each.last_key for each in pieces if each.table is UPLOADS)
            measure_lookups(cluster.get_data_directory(0), last_upload_id)
        evict_files(cluster.get_data_directory(0))
        with report_cost("start all nodes"):
            start_nodes(cluster)
        start_burst(cluster, "--repeats 0").communicate()
        report_memory(cluster)
        if "wipe" in options.steps:
            measure_wiped_node(cluster)
        if "burst" in options.steps:
            measure_bursts(cluster, sync_count)
            report_memory(cluster)
    if "archive" in options.steps:
        with LocalCluster(
            3, directory=directory, archive=directory / "archive", node_settings=backup.SETTINGS
        ) as cluster:
            measure_first_backup(cluster, options.backup_timeout)
        backup.run_restore(3, directory / "archive", NAME, options.backup_timeout)
    with LocalCluster(3, directory=directory) as cluster, report_cost("restore --replace"):
        restore_federation(cluster.admin, directory / "empty.backup", replaces=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sync_count", type=int)
    parser.add_argument("--steps", nargs="*", choices=STEPS, default=STEPS)
    parser.add_argument("--history", type=Path, help="keep the history here, or use a prefix of it again")
    parser.add_argument(
        "--backup-timeout", type=float, default=600, help="seconds for old rows to and from the archive"
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory, sync_count = Path(name), options.sync_count
        history_directory = options.history or directory / "history"
        if not history_directory.exists():
            history_directory.mkdir()
            with report_cost("generate and append", sync_count):
                synthetic_history.write_history(history_directory, [NAME], sync_count)
        pieces = synthetic_history.list_pieces(history_directory, sync_count)
        row_count, size_bytes = (
            sum(each.info.row_count for each in pieces),
            sum(each.info.size_bytes for each in pieces),
        )
        print(f"{row_count // 2:,} syncs in {len(pieces)} pieces of {size_bytes / 1e9:.2f} GB", flush=True)
        with tempfile.TemporaryDirectory() as name:
            measure_cluster(Path(name), pieces, sync_count, options)
        if "erase" in options.steps:
            create_aged_cluster(directory / "erasure", pieces, sync_count)
            with LocalCluster(3, directory=directory / "erasure", archive=None) as cluster:
                data_directory = cluster.get_data_directory(0)
            measure_removal(data_directory, sync_count)


if __name__ == "__main__":
    main()
