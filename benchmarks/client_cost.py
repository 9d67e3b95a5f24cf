"""Measures what the client library adds: CPU per sync, import time, and memory per idle client.

python benchmarks/client_cost.py
"""

import argparse
import statistics
import subprocess
import sys
import time
import tracemalloc

import numpy as np

from fedkin.testing import LocalCluster

PARAMETER_COUNTS = (1000, 52_500, 200_000)
SYNC_COUNT = 100
NEIGHBOR_COUNT = 32
IDLE_CLIENT_COUNT = 1000


def measure_import_ms(statement: str) -> tuple[float, float]:
    """Return the median wall time and CPU time of the importing thread, in fresh interpreters."""
    script = (
        "import time; start = time.perf_counter(), time.thread_time()\n"
        f"{statement}\n"
        "print(time.perf_counter() - start[0], time.thread_time() - start[1])"
    )
    runs = [subprocess.check_output([sys.executable, "-c", script]).split() for _ in range(9)]
    wall_ms, cpu_ms = (1000 * statistics.median(map(float, column)) for column in zip(*runs, strict=True))
    return wall_ms, cpu_ms


def create_parameters(parameter_count: int) -> dict[str, np.ndarray]:
    generator = np.random.default_rng()
    return {f"layer{index}": generator.random(parameter_count // 4, np.float32) for index in range(4)}


def measure_sync_ms(cluster: LocalCluster, federation: str, parameter_count: int, keep_alive: bool) -> float:
    client = cluster.create_client(federation, "measured", keep_alive=keep_alive)
    client.sync(create_parameters(parameter_count))
    cpu_times = []
    for _ in range(SYNC_COUNT):
        parameters = create_parameters(parameter_count)
        start = time.process_time()
        client.sync(parameters)
        cpu_times.append(time.process_time() - start)
    return 1000 * statistics.median(cpu_times)


def measure_syncs(tls: bool) -> None:
    with LocalCluster(1, tls=tls, node_settings={"client_rate_per_s": 10_000}) as cluster:
        for parameter_count in PARAMETER_COUNTS:
            federation = f"cost-{parameter_count}"
            cluster.create_federation(federation, create_parameters(parameter_count))
            for index in range(NEIGHBOR_COUNT):
                cluster.create_client(federation, f"neighbor-{index}").upload(
                    create_parameters(parameter_count)
                )
            for keep_alive in (True, False):
                cpu_ms = measure_sync_ms(cluster, federation, parameter_count, keep_alive)
                print(f"sync, {parameter_count=}, {tls=}, {keep_alive=}: {cpu_ms:.2f} ms CPU")
        client_ids = [f"idle-{index}" for index in range(IDLE_CLIENT_COUNT)]
        cluster.create_credentials(federation, client_ids)
        tracemalloc.start()
        clients = [cluster.create_client(federation, client_id) for client_id in client_ids]
        print(f"idle client, tls={tls}: {tracemalloc.get_traced_memory()[0] / len(clients) / 1000:.1f} KB")
        tracemalloc.stop()


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    for import_statement in ("import fedkin", "from fedkin import Client", "import numpy"):
        print("{}: {:.0f} ms, {:.0f} ms CPU".format(import_statement, *measure_import_ms(import_statement)))
    measure_syncs(tls=False)
    measure_syncs(tls=True)
