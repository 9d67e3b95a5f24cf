"""Measures the replicated log alone: CPU and latency per append, and the stall when the leader fails.

    python experiments/ledger_log/measure_log.py appends --flag backend-batch-interval=100ms
    python experiments/ledger_log/measure_log.py failover --election-timeout-ms 300

One process plays all nodes: each has its own `EtcdLog` and subscription, and they append in turn.
"""

import asyncio
import contextlib
import importlib
import logging
import os
import random
import shlex
import signal
import statistics
import tempfile
import time
from pathlib import Path

import click
import psutil
import structlog
import uvloop

from fedkin.cluster.config import Member
from fedkin.cluster.etcd.election import EarlyElection
from fedkin.cluster.etcd.member_state import write_bootstrap_marker
from fedkin.cluster.etcd.process import connect_to_members, get_member_name, start_etcd
from fedkin.cluster.etcd.version import find_etcd
from fedkin.cluster.provision import ClusterDirectory
from fedkin.ledger.etcd.log import EtcdLog
from fedkin.ledger.log.appender import COMMIT_TIMEOUT_S
from fedkin.ledger.log.interface import LogTimeoutError, LogUnavailableError
from fedkin.testing.node_process import LOOPBACK_HOST, reserve_port


def wrap_etcd(directory: Path, variables: list[str], flags: list[str], options: dict) -> None:
    """Point FEDKIN_ETCD at a script that overrides the node's choices. etcd takes the last of two flags."""
    lines, command = ["#!/bin/sh"], ["env", *variables]
    if options["timer_slack_ns"]:
        lines.append(f"echo {options['timer_slack_ns']} > /proc/self/timerslack_ns")
    if options["sync_delay_ms"]:
        command += ["strace", "-D", "-f", "--seccomp-bpf", "-qq", "-o", os.devnull, "-e", "trace=fdatasync"]
        command += ["-e", f"inject=fdatasync:delay_enter={options['sync_delay_ms'] * 1000}"]
    lines.append(
        f'exec {shlex.join([*command, find_etcd().path])} "$@" {shlex.join(f"--{flag}" for flag in flags)}'
    )
    script = directory / "etcd-wrapper"
    script.write_text("\n".join(lines) + "\n")
    script.chmod(0o700)
    os.environ["FEDKIN_ETCD"] = str(script)


def get_cpu_s(process: psutil.Process) -> float:
    tasks = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in tasks) / 1e9


async def append_with_retries(log: EtcdLog, entry: bytes) -> float:
    """Retry as the ledger does, and return the latency."""
    start_time = time.monotonic()
    while True:
        try:
            await log.append(entry, COMMIT_TIMEOUT_S)
            return time.monotonic() - start_time
        except (LogTimeoutError, LogUnavailableError):
            await asyncio.sleep(0.001)


async def follow_log(log: EtcdLog) -> None:
    async for _ in log.subscribe(0):
        pass


async def measure_requests(logs: list[EtcdLog], connections: list, mode: str, options: dict) -> None:
    async def send_request(index: int) -> float:
        start_time = time.monotonic()
        if mode == "appends":
            await append_with_retries(logs[index], os.urandom(options["entry_bytes"]))
        elif mode == "barriers":
            await connections[index].get_committed_revision(5)
        else:
            await connections[index].probe(5)
        return time.monotonic() - start_time

    processes = [psutil.Process(), *psutil.Process().children()]

    def print_cpu(before: list[float], divisor: float, unit: str) -> None:
        client_ms, *etcd_ms = (
            1e3 * (get_cpu_s(p) - cpu_s) for p, cpu_s in zip(processes, before, strict=True)
        )
        print(
            f"etcd {sum(etcd_ms) / divisor:.2f}, client {client_ms / divisor:.2f} CPU ms per {unit}", end="; "
        )

    before = list(map(get_cpu_s, processes))
    await asyncio.sleep(options["duration_s"] / 2)
    print_cpu(before, options["duration_s"] / 2, "idle second")

    before, start_time, requests = list(map(get_cpu_s, processes)), time.monotonic(), []
    for number in range(int(options["rate"] * options["duration_s"])):
        await asyncio.sleep(start_time + number / options["rate"] - time.monotonic())
        requests.append(asyncio.create_task(send_request(number % len(logs))))
    percentiles = statistics.quantiles(await asyncio.gather(*requests), n=100)
    print_cpu(before, len(requests), "request")
    print(f"p50 {percentiles[49] * 1e3:.1f} ms, p99 {percentiles[98] * 1e3:.1f} ms")


async def measure_failover(logs: list[EtcdLog], connections: list, trial_count: int) -> None:
    members = sorted(psutil.Process().children(), key=lambda process: process.pid)
    stalls = []
    for _ in range(trial_count):
        statuses = [await connection.call("Maintenance/Status", 5) for connection in connections]
        leader = next(
            index for index, status in enumerate(statuses) if status.leader == status.header.member_id
        )
        members[leader].send_signal(signal.SIGSTOP)
        survivors = [log for index, log in enumerate(logs) if index != leader]
        stalls.append(max(await asyncio.gather(*(append_with_retries(log, b"entry") for log in survivors))))
        members[leader].send_signal(signal.SIGCONT)
        await asyncio.sleep(1.5 + random.random() / 10)
    print(
        f"stall: min {min(stalls):.2f} s, median {statistics.median(stalls):.2f} s, max {max(stalls):.2f} s"
    )


async def run_measurement(directory: Path, mode: str, options: dict) -> None:
    connect = connect_to_members
    if options["client"]:
        connect = importlib.import_module(f"{options['client']}_connection").connect_to_members
    async with contextlib.AsyncExitStack() as stack:
        ports = [stack.enter_context(reserve_port()).getsockname()[1] for _ in range(4 * options["nodes"])]
        members = [Member(LOOPBACK_HOST, *ports[start : start + 4]) for start in range(0, len(ports), 4)]
        settings = (
            {"election_timeout_ms": options["election_timeout_ms"]} if options["election_timeout_ms"] else {}
        )
        files = ClusterDirectory(directory)
        files.create(members, tls=True, node_settings=settings)
        configs, logs, local_connections = files.load_configs(), [], []
        peer_urls = {
            get_member_name(index): [configs[0].get_etcd_peer_url(index)] for index in range(len(configs))
        }
        for config in configs:
            write_bootstrap_marker(config)
            stack.push_async_callback(
                (await start_etcd(config, find_etcd(), peer_urls, is_new_cluster=True)).kill
            )
            connections = connect(config)
            for connection in connections:
                stack.callback(connection.close)
            local_connections.append(connections[config.node_index])
            replace_leader = EarlyElection(config, connections).replace_silent_leader
            logs.append(
                EtcdLog(
                    connections,
                    config.node_index,
                    replace_leader if options["early_election"] else asyncio.sleep,
                )
            )
            stack.push_async_callback(logs[-1].close)
            stack.callback(asyncio.create_task(follow_log(logs[-1])).cancel)
        for log in logs:
            await append_with_retries(log, b"first")
        await asyncio.sleep(2)
        if mode == "failover":
            await measure_failover(logs, local_connections, options["trials"])
        else:
            await measure_requests(logs, local_connections, mode, options)


@click.command(help=__doc__)
@click.argument("mode", type=click.Choice(["appends", "barriers", "read-index", "failover"]))
@click.option("--nodes", default=5)
@click.option("--client", type=click.Choice(["grpcio", "grpclib"]), help="Use this gRPC library.")
@click.option("--early-election/--no-early-election", default=True)
@click.option("--timer-slack-ns", type=int, help="50000 is Linux's default.")
@click.option("--rate", default=67.0, help="Requests per second.")
@click.option("--entry-bytes", default=3500)
@click.option("--duration-s", default=6.0)
@click.option("--trials", default=15)
@click.option("--election-timeout-ms", type=int)
@click.option("--sync-delay-ms", type=int, help="Delay every fdatasync of etcd. Needs strace.")
@click.option("--env", "variables", multiple=True, help="NAME=VALUE for etcd.")
@click.option("--flag", "flags", multiple=True, help="name=value for etcd.")
def main(mode: str, variables: list[str], flags: list[str], **options) -> None:
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.ERROR))
    with tempfile.TemporaryDirectory() as directory:
        wrap_etcd(Path(directory), variables, flags, options)
        uvloop.run(run_measurement(Path(directory), mode, options))


if __name__ == "__main__":
    main()
