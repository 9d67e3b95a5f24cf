"""Measures renewals, a rotation of a list, and a full audit log. Run `python -m benchmarks.access`."""

import asyncio
import statistics
import tempfile
import time
import tracemalloc
from pathlib import Path

import numpy as np
import psutil

from fedkin import AsyncClient
from fedkin.client.admin.enrollment import rotate_into_directory
from fedkin.client.credentials import Credentials
from fedkin.ledger.audit_log import MAX_LOG_BYTES, AuditLog
from fedkin.protocol.audit_log import AuditEntry
from fedkin.testing import LocalCluster

RENEWING_COUNT = 2000
ROTATED_COUNT = 12_000
CONCURRENT_COUNT = 50


def get_cpu_time_s(cluster: LocalCluster) -> float:
    indexes = range(cluster.node_count)
    pids = [*map(cluster.get_node_pid, indexes), *map(cluster.get_etcd_pid, indexes)]
    return sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)


async def read_statuses(clients: list[Credentials], directory: Path) -> None:
    remaining = iter(clients)

    async def read_remaining() -> None:
        for credentials in remaining:
            async with AsyncClient(credentials, directory / credentials.client_id) as client:
                await client.get_status()

    await asyncio.gather(*(read_remaining() for _ in range(CONCURRENT_COUNT)))


def measure_cluster(cluster: LocalCluster, directory: Path) -> None:
    admin = cluster.admin
    cluster.create_federation("chain", {"weights": np.zeros(16, np.float32)})
    clients = admin.enroll_clients("chain", [f"store-{index}" for index in range(ROTATED_COUNT)])
    for name, lifetime_s in [("no lifetime", None), ("renewal", 86_400), ("renewed token", 86_400)]:
        admin.update_settings("chain", {"token_lifetime_s": lifetime_s})
        record_count, cpu_time_s = len(list(directory.rglob("control/0*"))), get_cpu_time_s(cluster)
        asyncio.run(read_statuses(clients[:RENEWING_COUNT], directory))
        print(
            f"status with {name}: {1000 * (get_cpu_time_s(cluster) - cpu_time_s) / RENEWING_COUNT:.2f} ms of "
            f"CPU on all nodes, {len(list(directory.rglob('control/0*'))) - record_count} archive records"
        )
    started_at = time.monotonic()
    new_clients = [admin.generate_credentials("chain", each.client_id) for each in clients]
    rotate_into_directory(admin, "chain", new_clients, directory)
    print(f"rotation of {ROTATED_COUNT:,} clients: {time.monotonic() - started_at:.1f} s")
    for name, call in [
        ("unlogged read", lambda client_id: admin.get_client_status("chain", client_id)),
        ("logged download", lambda client_id: admin.rebuild_models("chain", [client_id])),
    ]:
        durations_s = []
        for client in clients[:200]:
            started_at = time.monotonic()
            call(client.client_id)
            durations_s.append(time.monotonic() - started_at)
        print(f"{name}: median {1000 * statistics.median(durations_s):.1f} ms")


def measure_full_log() -> None:
    tracemalloc.start()
    log, entry_id = AuditLog(), 2**52
    while len(log.add_entry(create_entry(entry_id := entry_id + 1), 0, "/alice")) == 1:
        pass
    memory_bytes = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    started_at = time.process_time()
    log.list_rows(0, 1000)
    print(
        f"{MAX_LOG_BYTES >> 20} MiB hold {len(log.rows):,} entries in {memory_bytes >> 20} MiB of memory; "
        f"a page is selected in {1000 * (time.process_time() - started_at):.0f} ms"
    )


def create_entry(entry_id: int) -> AuditEntry:
    return AuditEntry(
        entry_id=entry_id,
        time_s=time.time(),
        kind="change",
        actor="alice",
        token_id="0" * 16,
        address="10.0.4.17",
        node_index=0,
        operation="revoke_client",
        federation="demand",
        client_ids=["store-17"],
        outcome="ok",
    )


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as name,
        LocalCluster(3, archive=Path(name) / "archive") as local_cluster,
    ):
        measure_cluster(local_cluster, Path(name))
    measure_full_log()
