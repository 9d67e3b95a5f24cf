"""Delays every disk sync of the leader's node by 200 ms, and prints the latency of appends at another node.

PYTHONPATH=. python experiments/ledger_log/measure_slow_leader.py      # needs strace and root
"""

import argparse
import os
import statistics
import subprocess
import time

from tests.cluster.log_cluster import LogCluster


def main():
    with LogCluster(3) as cluster:
        leader = cluster.get_leader_index()
        command = ["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync"]
        command += ["-e", "inject=fsync,fdatasync:delay_enter=200000"]
        command += ["-p", str(cluster.get_node_pid(leader)), "-p", str(cluster.get_etcd_pid(leader))]
        with subprocess.Popen(command) as tracer:
            for second in range(0, 14, 2):
                end_time, latencies_ms = time.monotonic() + 2, []
                while (start_time := time.monotonic()) < end_time:
                    cluster.commit_entries((leader + 1) % 3, 1)
                    latencies_ms.append(1e3 * (time.monotonic() - start_time))
                median_ms = statistics.median(latencies_ms)
                print(f"{second:2} s: median {median_ms:.0f} ms, max {max(latencies_ms):.0f} ms")
            tracer.terminate()


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    main()
