"""Measures the slowest syncs around repeated failures, from their scheduled arrival to their model.

    python -m experiments.failover.measure_tail --nodes 5 --faults kill:leader,pause:minority

The victims are `leader`, `follower`, `minority` (with the leader) or `zone` (the leader's, of three). Each
sync opens its own connection and knows of no earlier failure, unless `--keep-alive` is set.
"""

import argparse
import asyncio
import contextvars
import random
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from faults.injector import Injector
from fedkin import AsyncClient, FedkinError
from fedkin.client.http import call, connections
from fedkin.testing import LocalCluster

ATTEMPTS = contextvars.ContextVar("attempts")


def trace_attempts(endpoints):
    send_attempt, acquire = call.send_attempt, connections.ConnectionPool.acquire

    async def record_attempt(attempt, *arguments):
        started_at, result = time.time(), "ok"
        try:
            return await send_attempt(attempt, *arguments)
        except BaseException as error:
            result = f"{type(error).__name__}: {error}"[:110]
            raise
        finally:
            node = endpoints.index(attempt.endpoint.url)
            ATTEMPTS.get([]).append((started_at, time.time(), attempt.request.method, node, result))

    async def record_connection(pool, endpoint, *arguments):
        step = (time.time(), time.time(), "connect", endpoints.index(endpoint.url))
        ATTEMPTS.get([]).append(step)
        return await acquire(pool, endpoint, *arguments)

    call.send_attempt, connections.ConnectionPool.acquire = record_attempt, record_connection


async def send_syncs(credentials, directory, options, samples):
    generator, idle = random.Random(1), asyncio.Queue()
    clients = [AsyncClient(each, directory / each.client_id) for each in credentials]
    for client in clients:
        idle.put_nowait(client)

    async def sync_once(scheduled_at):
        client, attempts = await idle.get(), []
        ATTEMPTS.set(attempts)
        if not options.keep_alive:
            for endpoint in client.transport._endpoints:
                endpoint.avoid_until = 0.0
        try:
            await client.sync({"w": np.random.standard_normal(options.parameters).astype("f4")})
        except FedkinError as error:
            print("raised", repr(error))
        samples.append((scheduled_at, time.time() - scheduled_at, attempts))
        idle.put_nowait(client)

    scheduled_at = time.time()
    async with asyncio.TaskGroup() as tasks:
        while True:
            scheduled_at += generator.expovariate(options.rate)
            await asyncio.sleep(scheduled_at - time.time())
            tasks.create_task(sync_once(scheduled_at))


def run_trial(injector, name, role, duration_s):
    """Return the victims, and the times of the failure, the return and the end."""
    cluster, leader = injector.cluster, injector.find_leader()
    others = [index for index in range(cluster.node_count) if index != leader]
    random.shuffle(others)
    victims = {
        "leader": [leader],
        "follower": others[:1],
        "minority": [leader, *others][: cluster.node_count // 2],
        "zone": list(range(leader % 3, cluster.node_count, 3)),
    }[role]
    failed_at = time.time()
    with getattr(injector, name)(victims):
        time.sleep(duration_s)
        returned_at = time.time()
    cluster.wait_until_ready()
    time.sleep(3)
    return victims, failed_at, returned_at, time.time()


def print_window(title, samples, windows, trace_above_s):
    maxima_ms, latencies_s = [], []
    for victims, start, end in windows:
        selected = [each for each in samples if start - 0.1 <= each[0] < end - 0.1]
        scheduled_at, latency_s, attempts = max(selected, key=lambda each: each[1])
        maxima_ms.append(round(1000 * latency_s))
        latencies_s += [each[1] for each in selected]
        if latency_s > trace_above_s:
            print(
                f"  {victims} at {time.strftime('%M:%S', time.gmtime(start))}{start % 1:.3f}".replace(
                    "0.", "."
                )
            )
            print(f"    scheduled {scheduled_at - start:.3f}")
            for first, last, *rest in sorted(attempts):
                print(f"    {first - start:.3f} to {last - start:.3f}", *rest)
    p50_ms, p99_ms = (1000 * np.percentile(latencies_s, [50, 99])).round()
    print(
        f"{title}: p50 {p50_ms:.0f}, p99 {p99_ms:.0f}, median maximum {statistics.median(maxima_ms):.0f} ms",
        sorted(maxima_ms),
        flush=True,
    )


async def measure_tail(cluster, options):
    cluster.create_federation("f", {"w": np.zeros(options.parameters, "f4")}, encoding="int8")
    credentials = cluster.create_credentials("f", [f"store-{index}" for index in range(options.clients)])
    trace_attempts(cluster.endpoints)
    if not options.keep_alive:
        connections.ConnectionPool.release = lambda pool, endpoint, connection: connection.close()
    samples, injector, loop = [], Injector(cluster, 0), asyncio.get_running_loop()
    load = asyncio.create_task(
        send_syncs(credentials, Path(tempfile.mkdtemp(dir=cluster.directory)), options, samples)
    )
    await asyncio.sleep(2 + options.clients / options.rate)
    # A node ends with the thread that has started it.
    with ThreadPoolExecutor(1) as executor:
        for fault in options.faults.split(","):
            arguments = run_trial, injector, *fault.split(":"), options.duration_s
            trials = [await loop.run_in_executor(executor, *arguments) for _ in range(options.trials)]
            print_window(f"{fault}, failure", samples, [each[:3] for each in trials], options.trace_above_s)
            print_window(
                f"{fault}, return", samples, [(each[0], *each[2:]) for each in trials], options.trace_above_s
            )
        load.cancel()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--faults", default="kill:leader,pause:leader,pause:minority")
    parser.add_argument("--trials", type=int, default=7)
    parser.add_argument("--rate", type=float, default=50, help="syncs per second")
    parser.add_argument("--clients", type=int, default=150)
    parser.add_argument("--parameters", type=int, default=20_000)
    parser.add_argument("--duration-s", type=float, default=3)
    parser.add_argument("--trace-above-s", type=float, default=1, help="print the attempts of such a sync")
    parser.add_argument("--keep-alive", action="store_true")
    parser.add_argument("--plain", action="store_true", help="without TLS")
    parser.add_argument("--directory")
    options = parser.parse_args()
    zones = ["abc"[index % 3] for index in range(options.nodes)] if "zone" in options.faults else None
    with LocalCluster(
        options.nodes, tls=not options.plain, zones=zones, directory=options.directory
    ) as cluster:
        asyncio.run(measure_tail(cluster, options))


if __name__ == "__main__":
    main()
