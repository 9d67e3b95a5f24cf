"""Measure the CPU time of an idle cluster with TLS: of whole nodes, or of processes that run only `Peers`."""

import argparse
import asyncio
import contextlib
import multiprocessing
import time

import numpy as np
import psutil
import uvloop

from fedkin.cluster.network.peers import Peers
from fedkin.testing import LocalCluster


async def run_peers(config):
    await Peers(config).start()
    await asyncio.Event().wait()


def measure_processes(process_ids, duration_s):
    def read_counters():
        # The first field is the CPU time in nanoseconds, and the third counts the thread's wake-ups.
        paths = [
            f"/proc/{each}/task/{thread.id}/schedstat"
            for each in process_ids
            for thread in psutil.Process(each).threads()
        ]
        return np.sum([np.loadtxt(path) for path in paths], axis=0)

    time.sleep(10)
    before = read_counters()
    time.sleep(duration_s)
    cpu_ns, _, wake_count = (read_counters() - before) / len(process_ids) / duration_s
    print(f"each node: {cpu_ns / 1e6:.1f} ms of CPU and {wake_count:.0f} wake-ups a second")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=15)
    parser.add_argument("--duration-s", type=float, default=15)
    parser.add_argument("--peers-only", action="store_true")
    options = parser.parse_args()
    with contextlib.closing(LocalCluster(options.nodes, tls=True)) as cluster:
        if options.peers_only:
            for config in cluster.configs:
                context = multiprocessing.get_context("fork")
                context.Process(
                    target=lambda each: uvloop.run(run_peers(each)), args=[config], daemon=True
                ).start()
            process_ids = [process.pid for process in multiprocessing.active_children()]
        else:
            cluster.__enter__()
            process_ids = list(map(cluster.get_node_pid, range(options.nodes)))
        measure_processes(process_ids, options.duration_s)


if __name__ == "__main__":
    main()
