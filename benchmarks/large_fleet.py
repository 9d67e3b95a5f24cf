"""Measures what may not grow with the fleet: stalls of the event loop, transactions, and memory per client.

A stall is the delay of a 5 ms timer in a node. It includes the time in which the node has no core.
"""

import argparse
import contextlib
import sys
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np
import psutil

from benchmarks.synthetic_fleet import PARAMETERS, add_clients, get_client_id
from fedkin.client.admin.local_files import LocalFiles
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until

NODE_SCRIPT = """
import asyncio, sys, time, uvloop
from fedkin.cli import main

async def record_stalls():
    with open(sys.argv[-1] + ".stalls", "a", buffering=1) as file:
        while True:
            started_at, cpu_s = time.monotonic(), time.thread_time()
            await asyncio.sleep(0.005)
            if (stall_s := time.monotonic() - started_at - 0.005) > 0.002:
                print(started_at, stall_s, time.thread_time() - cpu_s, file=file)

async def run_with_recorder(coroutine):
    task = asyncio.create_task(record_stalls())
    await coroutine

uvloop.run = lambda coroutine, run=uvloop.run: run(run_with_recorder(coroutine))
main()
"""
NODE_INDEXES = range(3)
SYNCING_CLIENT_COUNT = 4
"""They are enrolled later, and must fit within the limit of a federation."""
TIMEOUT_S = 1800
POLL_INTERVAL_S = 0.02


def get_node_processes(cluster: LocalCluster) -> list[psutil.Process]:
    return [psutil.Process(cluster.get_node_pid(index)) for index in NODE_INDEXES]


def read_longest_stall_ms(cluster: LocalCluster, index: int, since: float) -> str:
    """The number in parentheses is the most CPU time that the event loop itself has used in one stall."""
    lines = cluster.get_log_path(index).with_name("node.toml.stalls").read_text().splitlines()
    rows = np.array([line.split() for line in lines], float).reshape(-1, 3)
    _, stall_ms, cpu_ms = 1e3 * rows[rows[:, 0] >= since].max(axis=0, initial=0)
    return f"{stall_ms:.0f} ({cpu_ms:.0f})"


@contextlib.contextmanager
def report_phase(cluster: LocalCluster, label: str) -> Iterator[None]:
    """Print the duration, and for each node the longest stall and the largest write-ahead log."""
    wal_paths = [cluster.get_data_directory(index) / "ledger.sqlite-wal" for index in NODE_INDEXES]
    wal_sizes, is_finished = [0] * len(wal_paths), threading.Event()

    def follow_wal_sizes() -> None:
        while not is_finished.wait(POLL_INTERVAL_S):
            for index, path in enumerate(wal_paths):
                with contextlib.suppress(FileNotFoundError):
                    wal_sizes[index] = max(wal_sizes[index], path.stat().st_size)

    started_at = time.monotonic()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(follow_wal_sizes)
        try:
            yield
            duration_s = time.monotonic() - started_at
            time.sleep(2)
        finally:
            is_finished.set()
    stalls_ms = ", ".join(read_longest_stall_ms(cluster, index, started_at) for index in NODE_INDEXES)
    sizes_mib = [size >> 20 for size in wal_sizes]
    print(f"{label}: {duration_s:.1f} s, stalls {stalls_ms} ms, write-ahead logs {sizes_mib} MiB", flush=True)


def measure_idle_node(cluster: LocalCluster, label: str, duration_s: float) -> int:
    """Return the median resident memory of the nodes, without their slice caches."""
    processes = get_node_processes(cluster)
    cpu_s = [sum(each.cpu_times()[:2]) for each in processes]
    with report_phase(cluster, label):
        time.sleep(duration_s)
        shares = [
            (sum(each.cpu_times()[:2]) - start) / duration_s
            for each, start in zip(processes, cpu_s, strict=True)
        ]
    size_bytes = int(np.median([each.memory_info().rss for each in processes]))
    size_bytes -= cluster.admin.get_cluster_status().nodes[0].cache_bytes
    print(f"  {np.median(shares):.1%} of a core, {size_bytes >> 20} MiB", flush=True)
    return size_bytes


def measure_start(cluster: LocalCluster) -> None:
    """Start all nodes, and report the longest time in which node 0 did not answer `/healthz`."""
    answer_times = [time.monotonic()]
    for index in NODE_INDEXES:
        cluster.start_node(index, wait=False)
    while not cluster.is_node_ready(0) and cluster.is_node_running(0):
        with (
            contextlib.suppress(OSError),
            urllib.request.urlopen(f"{cluster.endpoints[0]}/healthz", timeout=1),
        ):
            answer_times.append(time.monotonic())
        time.sleep(0.1)
    first_s, *gaps_s = np.diff([*answer_times, time.monotonic()]).tolist()
    cluster.wait_until_ready(timeout_s=TIMEOUT_S)
    print(
        f"start: ready after {time.monotonic() - answer_times[0]:.1f} s; /healthz answers after "
        f"{first_s:.1f} s, then at least every {max(gaps_s, default=0):.1f} s",
        flush=True,
    )


def run_syncs(cluster: LocalCluster, names: list[str], sync_count: int) -> None:
    """Enroll a client in each federation of `names`, and let it sync."""

    def sync_client(index: int) -> None:
        generator = np.random.default_rng(index)
        with cluster.create_client(names[index], f"new-{index}") as client:
            for _ in range(sync_count):
                client.sync({"weights": generator.standard_normal(PARAMETERS["weights"].shape, np.float32)})

    with ThreadPoolExecutor(SYNCING_CLIENT_COUNT) as executor:
        list(executor.map(sync_client, range(len(names))))


def measure_snapshot(cluster: LocalCluster, idle_s: float) -> None:
    """The purge has trimmed the log, so an empty node needs a snapshot."""
    cluster.wipe_node(2)
    with report_phase(cluster, "node 2 installs a snapshot and begins its repair"):
        cluster.start_node(2, wait=False)
        wait_until(
            lambda: "snapshot_installed" in cluster.get_log_path(2).read_text(), "it has one", TIMEOUT_S
        )
        time.sleep(idle_s)


def measure_fleet(client_count: int, federation_count: int, idle_s: float) -> None:
    print(f"\n{client_count:,} clients in {federation_count:,} federations", flush=True)
    names, shares = (
        [f"f{index:04}" for index in range(federation_count)],
        1 / np.arange(1, federation_count + 1),
    )
    counts = np.diff(
        (max(0, client_count - SYNCING_CLIENT_COUNT) * shares.cumsum() / shares.sum()).round().astype(int),
        prepend=0,
    )
    with LocalCluster(3, archive=None, node_command=[sys.executable, "-c", NODE_SCRIPT]) as cluster:
        # Without an archive, each change would list all clients to save their credentials in a local file.
        cluster.admin.local_files = LocalFiles(cluster.admin, None)
        empty_bytes = measure_idle_node(cluster, "idle without federations", 5)
        with report_phase(cluster, "create the federations"):
            for name in names:
                cluster.create_federation(name, PARAMETERS)
        if client_count:
            for index in NODE_INDEXES:
                cluster.stop_node(index)
            directories = list(map(cluster.get_data_directory, NODE_INDEXES))
            with ProcessPoolExecutor(1) as executor:  # Its memory is free again afterwards.
                executor.submit(
                    add_clients, directories, dict(zip(names, counts.tolist(), strict=True))
                ).result()
            measure_start(cluster)
        added_bytes = measure_idle_node(cluster, "idle", idle_s) - empty_bytes
        unit, count = ("client", client_count) if client_count else ("federation", federation_count)
        print(f"  {added_bytes // count:,} B for each {unit}")
        with report_phase(cluster, "enroll and sync"):
            run_syncs(
                cluster,
                names * SYNCING_CLIENT_COUNT if federation_count == 1 else names,
                100 if federation_count == 1 else 1,
            )
        measure_idle_node(cluster, "idle after the syncs", 5)
        with report_phase(cluster, "status and metrics"):
            cluster.admin.get_cluster_status()
            urllib.request.urlopen(f"{cluster.endpoints[0]}/metrics").close()
        if client_count:
            with report_phase(cluster, "erase a client and purge"):
                cluster.admin.erase_client(names[0], get_client_id(1000), confirm=get_client_id(1000))
                while any(
                    node.purge_state != "finished" for node in cluster.admin.get_cluster_status().nodes
                ):
                    time.sleep(1)
            with report_phase(cluster, "expiry scan"):
                cluster.admin.update_settings(names[0], {"upload_retention_s": 1})
                time.sleep(idle_s)
            measure_snapshot(cluster, idle_s)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("client_counts", nargs="*", type=int, default=[100_000, 1_000_000])
    parser.add_argument("--federations", type=int, default=1, help="their sizes follow Zipf's law")
    parser.add_argument("--idle", type=float, default=20, help="seconds of each phase without requests")
    arguments = parser.parse_args()
    for count in arguments.client_counts:
        measure_fleet(count, arguments.federations, arguments.idle)
