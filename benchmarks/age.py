"""Measures a three-node cluster with a long synthetic history. Each step starts with a cold page cache."""

import argparse
import contextlib
import os
import random
import shutil
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np
import psutil

from benchmarks.synthetic_history import CLIENT_COUNT, append_history
from fedkin.client.transfer import back_up_federation, restore_federation
from fedkin.ledger.database import Database, create_checkpoint
from fedkin.ledger.history.policy import Erasure
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.state import Retention, Upload
from fedkin.testing import LocalCluster

LOOKUP_COUNT = 30
NAME = "f0000"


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


def measure_lookups(directory: Path, sync_count: int) -> None:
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
                (upload,) = database.history.find_uploads([generator.randint(1, sync_count)])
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
        retention = Retention(sync_count, b"", view.position // 2, 0.0, view.position // 2)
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


def copy_ledger(source: Path, destination: Path) -> None:
    """The database is overwritten in place, so that the node does not take its disk for a copy."""
    shutil.copyfile(source / "ledger.sqlite", destination / "ledger.sqlite")
    (destination / "ledger.sqlite-wal").unlink(missing_ok=True)
    (destination / "ledger-history").mkdir(exist_ok=True)
    for path in source.glob("ledger-history/*"):
        copy_file = shutil.copyfile if path.suffix == ".journal" else os.link
        copy_file(path, destination / "ledger-history" / path.name)


def measure_cluster(sync_count: int, federation_count: int) -> None:
    print(f"\n{sync_count:,} syncs in {federation_count} federations")
    with LocalCluster(3, archive=None) as cluster:
        for index in range(federation_count):
            cluster.create_federation(f"f{index:04}", {"weights": np.zeros(10, np.float32)})
        back_up_federation(cluster.admin, NAME, backup_path := cluster.directory / "backup")
        time.sleep(2)
        directories = [cluster.get_data_directory(index) for index in range(3)]
        for index in range(3):
            cluster.stop_node(index)
        with open_database(directories[0]) as database, report_cost("generate and append", sync_count):
            append_history(database, sync_count)
        sizes = [path.stat().st_size for path in directories[0].glob("ledger-history/*")]
        print(f"stored: {sum(sizes) / sync_count:.0f} B for each sync, in {len(sizes)} files")
        measure_lookups(directories[0], sync_count)
        for directory in directories[1:]:
            copy_ledger(directories[0], directory)
        with report_cost("start all nodes"):
            for index in range(3):
                cluster.start_node(index, wait=False)
            cluster.wait_until_ready()
        # Only a node that is behind the log's trim point copies the history.
        while "history_copied" not in cluster.get_log_path(2).read_text():
            time.sleep(10)
            cluster.wipe_node(2)
            evict_files(directories[0])
            with report_cost("a wiped node is ready"):
                cluster.start_node(2, wait=False)
                cluster.wait_until_ready(timeout_s=3600)
        (copy_directory := cluster.directory / "copy").mkdir()
        cluster.stop_node(0)
        copy_ledger(directories[0], copy_directory)
        cluster.start_node(0)
        with report_cost("restore --replace"):
            restore_federation(cluster.admin, backup_path, replaces=True)
        for index in range(3):
            cluster.stop_node(index)
        measure_removal(copy_directory, sync_count)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sync_counts", nargs="*", type=int, default=[1_200_000, 12_000_000])
    parser.add_argument("--federations", type=int, default=1, help="their sizes follow Zipf's law")
    arguments = parser.parse_args()
    for count in arguments.sync_counts:
        measure_cluster(count - count % CLIENT_COUNT, arguments.federations)
