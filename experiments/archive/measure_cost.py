"""Measures the archive's cost on one node: store operations when idle, a revocation, and a start.

    python experiments/archive/measure_cost.py FEDERATION_COUNT [--check-all]

With `--check-all`, every chain is checked in every interval. See journal/control-archive.md.
"""

import os
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from fedkin.testing import LocalCluster

IDLE_S = 20


def run_counting_node() -> None:
    """Append one byte to the file `operations` for each operation of the store."""
    from fedkin.cli import main
    from fedkin.object_store.directory import DirectoryStore
    from fedkin.server.archive import archiver

    if os.environ["CHECK_ALL"]:
        archiver._CHECKS_PER_INTERVAL = archiver._MAX_CHAINS_PER_CYCLE = 4096
    descriptor = os.open(Path(sys.argv[-1]).with_name("operations"), os.O_CREAT | os.O_APPEND | os.O_WRONLY)
    run_in_thread = DirectoryStore._run_in_thread

    def count_operation(store, operation):
        os.write(descriptor, b".")
        return run_in_thread(store, operation)

    DirectoryStore._run_in_thread = count_operation
    main()


def measure_cluster(federation_count: int, **options: object) -> None:
    command, settings = [sys.executable, __file__], {"archive_interval_s": 2}
    with LocalCluster(1, node_command=command, node_settings=settings, **options) as cluster:
        parameters, admin = {"w": np.zeros(4, np.float32)}, cluster.admin
        with ThreadPoolExecutor(16) as executor:
            list(
                executor.map(
                    lambda i: cluster.create_federation(f"f{i}", parameters), range(federation_count)
                )
            )
        client_ids, durations_s = [f"c{index}" for index in range(50)], []
        cluster.create_credentials("f0", client_ids)
        for client_id in client_ids:
            started_at = time.monotonic()
            admin.revoke_client("f0", client_id)
            durations_s.append(time.monotonic() - started_at)
        path, process = cluster.directory / "node-0" / "operations", psutil.Process(cluster.get_node_pid(0))
        count, cpu_s = path.stat().st_size, sum(process.cpu_times()[:2])
        time.sleep(IDLE_S)
        count, cpu_s = path.stat().st_size - count, sum(process.cpu_times()[:2]) - cpu_s
        cluster.kill_node(0)
        started_at = time.monotonic()
        cluster.start_node(0)
        start_s, revocation_ms = time.monotonic() - started_at, 1000 * statistics.median(durations_s)
        print(
            f"archive {bool(cluster.archive)}: {count / IDLE_S:.1f} operations/s, "
            f"{cpu_s / IDLE_S:.1%} of a core, revocation {revocation_ms:.1f} ms, start {start_s:.1f} s"
        )


if __name__ == "__main__":
    if sys.argv[1] == "serve":
        run_counting_node()
    else:
        os.environ["CHECK_ALL"] = "1" * ("--check-all" in sys.argv)
        measure_cluster(int(sys.argv[1]))
        if not os.environ["CHECK_ALL"]:
            measure_cluster(int(sys.argv[1]), archive=None)
