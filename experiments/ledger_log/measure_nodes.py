"""Measures the log with one process for each node: latency and CPU per entry, and the stall in each fault.

    PYTHONPATH=. python experiments/ledger_log/measure_nodes.py cost --nodes 15
    PYTHONPATH=. unshare --net python experiments/ledger_log/measure_nodes.py stall --faults kill,pause,cut

`cut` needs root and nftables. A stall is the longest commit of a surviving node during one fault.
"""

import argparse
import asyncio
import contextlib
import json
import os
import socket
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import psutil

from faults.network import Network
from fedkin.cluster.etcd.process import connect_to_members
from fedkin.testing import LocalCluster
from fedkin.testing.node_faults import kill_nodes, pause_nodes


def exchange_state(cluster, indexes, **load):
    def send_request(index):
        with urllib.request.urlopen(f"{cluster.endpoints[index]}/state", json.dumps(load).encode()) as reply:
            return json.load(reply)

    return list(map(send_request, indexes))


def get_status(cluster, index):
    async def call_member():
        with contextlib.closing(connect_to_members(cluster.configs[index])[index]) as connection:
            return await connection.call("Maintenance/Status", 10, require_leader=False)

    return asyncio.run(call_member())


def measure_cost(cluster, options):
    """Node 0 only watches, so the others' additional CPU time is that of their appends."""
    indexes = range(cluster.node_count)
    members = [psutil.Process(cluster.get_etcd_pid(index)) for index in indexes]

    def measure_period():
        before, etcd_s = exchange_state(cluster, indexes), sum(sum(each.cpu_times()[:2]) for each in members)
        time.sleep(options.duration_s)
        after = exchange_state(cluster, indexes)
        cpu_s = [new["cpu_s"] - old["cpu_s"] for old, new in zip(before, after, strict=True)]
        latencies_s = [latency_s for state in after for _, latency_s in state["samples"]]
        etcd_s = sum(sum(each.cpu_times()[:2]) for each in members) - etcd_s
        return cpu_s, etcd_s, latencies_s, after[0]["entries"] - before[0]["entries"]

    idle_s, idle_etcd_s, _, _ = measure_period()
    term = get_status(cluster, 0).raft_term
    exchange_state(cluster, indexes[1:], interval_s=options.interval_s, size_bytes=options.entry_bytes)
    time.sleep(1)
    cpu_s, etcd_s, latencies_s, entry_count = measure_period()
    percentiles = statistics.quantiles(latencies_s, n=100)
    append_s = (sum(cpu_s[1:]) - cpu_s[0] * len(cpu_s[1:])) / len(latencies_s)
    print(
        f"{len(latencies_s) / options.duration_s:.0f} commits/s in {entry_count / options.duration_s:.0f} "
        f"entries/s, p50 {1e3 * percentiles[49]:.1f} ms, p99 {1e3 * percentiles[98]:.1f} ms, "
        f"{get_status(cluster, 0).raft_term - term} elections. CPU ms: "
        f"{1e3 * append_s:.3f} per append, "
        f"{1e3 * (cpu_s[0] - idle_s[0]) / entry_count:.3f} per watched entry, "
        f"{1e3 * (etcd_s - idle_etcd_s) / entry_count:.2f} in all members per entry; per idle second "
        f"{1e3 * statistics.mean(idle_s) / options.duration_s:.1f} in a node's loop"
    )


def measure_stalls(cluster, options, network):
    indexes = range(cluster.node_count)

    def cut_off(cluster, nodes):
        others = set(indexes) - set(nodes)
        return network.drop_packets([link for other in others for link in ((*nodes, other), (other, *nodes))])

    def run_trial(inject_fault, hits_leader):
        cluster.wait_until_ready()
        exchange_state(cluster, indexes, interval_s=options.interval_s, size_bytes=options.entry_bytes)
        time.sleep(0.6 * cluster.node_count)
        statuses = [get_status(cluster, index) for index in indexes]
        victim = next(
            index
            for index, status in enumerate(statuses)
            if (status.leader == status.header.member_id) == hits_leader
        )
        survivors = [index for index in indexes if index != victim]
        exchange_state(cluster, survivors)
        with inject_fault(cluster, [victim]):
            time.sleep(2.5)
            states = exchange_state(cluster, survivors)
        return max(max((each for _, each in state["samples"]), default=2.5) for state in states)

    for name in options.faults.split(","):
        inject_fault = {"kill": kill_nodes, "pause": pause_nodes, "cut": cut_off}[name]
        for role, trial_count in ("leader", options.trials), ("follower", options.trials // 3):
            stalls_s = sorted(run_trial(inject_fault, role == "leader") for _ in range(trial_count))
            print(f"{name} {role}, stalls in ms:", *(round(1e3 * each) for each in stalls_s), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mode", choices=["cost", "stall"])
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--interval-s", type=float, default=0.025, help="between a node's commits")
    parser.add_argument("--entry-bytes", type=int, default=10_000)
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("--faults", default="kill,pause")
    parser.add_argument("--trials", type=int, default=9)
    parser.add_argument("--election-timeout-ms", type=int, default=500)
    options = parser.parse_args()
    is_isolated = [name for _, name in socket.if_nameindex()] == ["lo"] and os.geteuid() == 0
    if "cut" in options.faults:
        if not is_isolated:
            parser.error("the fault 'cut' needs root and 'unshare --net'")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    command = [sys.executable, str(Path(__file__).with_name("appending_node.py"))]
    settings = {"election_timeout_ms": options.election_timeout_ms}
    cluster = LocalCluster(options.nodes, node_command=command, node_settings=settings)
    network = Network(cluster.configs[0].members) if "cut" in options.faults else None
    with cluster:
        if options.mode == "cost":
            measure_cost(cluster, options)
        else:
            measure_stalls(cluster, options, network)


if __name__ == "__main__":
    main()
