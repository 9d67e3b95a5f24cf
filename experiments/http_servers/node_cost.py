"""Measures a real node's CPU time, GIL time and GIL hand-overs for each sync, for several source trees.

Each sync has a new TLS connection. The trees take turns, one second at a time, so that they see the same
machine. With --http-only the node answers each sync with a model that it has built before, which leaves
the cost of the HTTP layer. Needs a C compiler and CPython 3.11.

The trees must have the stored formats of the one that runs this script. For Granian against the I/O threads:

    git worktree add ../granian f626070 && git worktree add ../own f7586c6 && cd ../own
    PYTHONPATH=src python experiments/http_servers/node_cost.py ../granian/src src
"""

import asyncio
import contextlib
import itertools
import multiprocessing
import os
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path

import click
import numpy as np
import uvloop

from fedkin.client.http.transport import Request, Transport
from fedkin.protocol.schema import Schema
from fedkin.testing import LocalCluster

CLIENT_COUNT = 200
PROCESS_COUNT = 3
COLUMNS = ["CPU", "loop CPU", "GIL on the loop", "GIL elsewhere", "acquisitions", "hand-overs"]
HTTP_ONLY_LAUNCHER = """
from fedkin.cli import main
from fedkin.server.kernels import compile_kernels
compile_kernels()
from fedkin.server.operations.service import SyncService
replies, run_sync = [], SyncService.sync
async def repeat_reply(*arguments):
    if len(replies) < 100:
        replies.append(await run_sync(*arguments))
    return replies[-1]
SyncService.sync = repeat_reply
main()
"""


async def send_syncs(clients, parameter_count, concurrency):
    values = np.random.default_rng().random(2 * parameter_count, np.float32)
    schema = Schema.from_parameters({"weights": values[:parameter_count]})
    end_time, sync_count, cycle = time.monotonic() + 1, 0, itertools.cycle(clients)

    async def repeat_syncs():
        nonlocal sync_count
        while time.monotonic() < end_time:
            client, sync_count = next(cycle), sync_count + 1
            transport = Transport(client.endpoints, client.token, client.ca_certificate, keep_alive=False)
            path = f"/v1/federations/f/clients/{client.client_id}/uploads/{time.time_ns() // 1000}"
            payload = values[sync_count:][:parameter_count].view(np.uint8)
            await transport.send(Request("PUT", f"{path}?return=model", (schema.header, payload)), bool)

    await asyncio.gather(*(repeat_syncs() for _ in range(concurrency)))
    return sync_count


def run_generator(*arguments):
    return uvloop.run(send_syncs(*arguments))


def read_counters(pid, gil_path):
    cpu_ns = {int(path.parent.name): int(path.read_text().split()[0]) for path in list_schedstats(pid)}
    gil = np.fromfile(gil_path, np.int64).reshape(2, 3)
    times_ns = [sum(cpu_ns.values()), cpu_ns[pid], *gil[:, 0]]
    return np.array([*np.divide(times_ns, 1e6), *gil[:, 1:].sum(axis=0)])


def list_schedstats(pid):
    return Path(f"/proc/{pid}/task").glob("*/schedstat")


@click.command(help=__doc__)
@click.argument("sources", nargs=-1, type=click.Path(exists=True, resolve_path=True))
@click.option("--parameters", "parameter_count", default=52_500)
@click.option("--concurrency", default=8, help="For each of three generator processes.")
@click.option("--turns", "turn_count", default=10)
@click.option("--http-only", is_flag=True)
def main(sources, parameter_count, concurrency, turn_count, http_only):
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[4:])
    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(multiprocessing.Pool(PROCESS_COUNT))
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        probe_path, include_path = directory / "probe.so", sysconfig.get_path("include")
        source_path = Path(__file__).with_name("gil_probe.c")
        subprocess.check_call(["cc", "-shared", "-fPIC", "-I", include_path, source_path, "-o", probe_path])
        nodes = []
        for index, source in enumerate(sources):
            (gil_path := directory / str(index)).write_bytes(bytes(48))
            command = ["taskset", "--cpu-list", ",".join(map(str, cores[:4])), "env", f"PYTHONPATH={source}"]
            command += [f"LD_PRELOAD={probe_path}", f"GIL_COUNTERS={gil_path}", sys.executable]
            command += ["-c", HTTP_ONLY_LAUNCHER] if http_only else ["-m", "fedkin"]
            cluster = stack.enter_context(LocalCluster(1, tls=True, node_command=command))
            cluster.create_federation("f", {"weights": np.zeros(parameter_count, np.float32)})
            clients = cluster.create_credentials("f", [f"store-{number}" for number in range(CLIENT_COUNT)])
            nodes.append((cluster.get_node_pid(0), gil_path, clients, []))
        for _, (pid, gil_path, clients, costs) in itertools.product(range(turn_count + 2), nodes):
            before = read_counters(pid, gil_path)
            jobs = [(clients[i::PROCESS_COUNT], parameter_count, concurrency) for i in range(PROCESS_COUNT)]
            sync_count = sum(pool.starmap(run_generator, jobs, chunksize=1))
            costs.append([*(read_counters(pid, gil_path) - before) / sync_count, sync_count])
    print("Medians for each sync, times in ms:", *COLUMNS, "syncs/s", sep=" | ")
    for source, (*_, costs) in zip(sources, nodes, strict=True):
        print(source, *(f"{value:.3f}" for value in np.median(costs[2:], axis=0)), sep=" | ")


if __name__ == "__main__":
    main()
