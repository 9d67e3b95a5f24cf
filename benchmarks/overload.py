"""Offers a multiple of a cluster's capacity for a minute, with a TLS handshake for each attempt.

All nodes share --server-cores, and the generators get the others. The peak is the best of three closed loops.
After the overload a light load goes on until the backlog has ended, and then the best loop runs again,
which shows a drift of the machine. Goodput is also given per second of the nodes' CPU time.

A generator core makes about 400 attempts a second, and an overloaded sync takes several. If the generators
cannot keep up, the offered load is below the factor: add cores, or lower the capacity with --nodes.

    python benchmarks/overload.py --factor 2
    python benchmarks/overload.py --factor 4 --duration 15 --nodes 5
    python benchmarks/overload.py --factor 2 --small-federations 20

With --small-federations, those offer a tenth of the capacity together, from a process of their own.
"""

import asyncio
import gc
import itertools
import multiprocessing
import os
import random
import sys
import time
from typing import NamedTuple

import click
import numpy as np
import psutil
import uvloop

from fedkin import Credentials, FedkinError
from fedkin.client.http.transport import Request, Transport
from fedkin.protocol.schema import Schema
from fedkin.testing import LocalCluster

CLIENT_COUNT = 30_000
"""Each sync has a new client. Of two in a backlog, the overtaken one would cost a blend from the disk."""
SMALL_CLIENT_COUNT = 10
SETTLING_TIME_S = 3.0
PEAK_CONCURRENCIES = (36, 120, 300)
PEAK_DURATION_S = 10.0
LIGHT_LOAD_FACTOR = 0.1
RECOVERY_WINDOW_S = 8.0
RECOVERED_LATENCY_S = 1.0


class Sample(NamedTuple):
    start_time: float
    end_time: float
    attempt_count: int
    is_complete: bool


class Generator:
    def __init__(self, clients: list[Credentials], parameter_count: int) -> None:
        self._clients = itertools.cycle(clients)
        self._values = np.random.default_rng().random(2 * parameter_count, np.float32)
        self._schema = Schema.from_parameters({"weights": self._values[:parameter_count]})
        self.samples: list[Sample] = []

    async def sync_once(self) -> None:
        client, start_time = next(self._clients), time.time()
        transport = Transport(
            client.endpoints,
            client.token,
            client.ca_certificate,
            keep_alive=False,
            federation=client.federation,
        )
        payload = self._values[random.randrange(len(self._values) // 2) :].view(np.uint8)
        sequence = time.time_ns() // 1000
        path = (
            f"/v1/federations/{client.federation}/clients/{client.client_id}/uploads/{sequence}?return=model"
        )
        request = Request("PUT", path, (self._schema.header, payload[: self._schema.size_bytes]))
        try:
            is_complete = await transport.send(request, lambda response: True)
        except FedkinError:
            is_complete = False
        self.samples.append(Sample(start_time, time.time(), transport.attempt_count, is_complete))

    async def run_closed_loop(self, concurrency: int, end_time: float) -> None:
        async def repeat_syncs() -> None:
            while time.time() < end_time:
                await self.sync_once()

        await asyncio.gather(*(repeat_syncs() for _ in range(concurrency)))

    async def run_open_loop(self, rate_per_s: float, light_rate_per_s: float, end_time: float) -> None:
        backlog: set[asyncio.Task[None]] = set()
        arrival_time = backlog_time = time.time()
        async with asyncio.TaskGroup() as tasks:
            while arrival_time < max(end_time, backlog_time + RECOVERY_WINDOW_S):
                task = tasks.create_task(self.sync_once())
                if is_overload := arrival_time < end_time:
                    backlog.add(task)
                    task.add_done_callback(backlog.discard)
                backlog_time = arrival_time if backlog else backlog_time
                arrival_time += random.expovariate(rate_per_s if is_overload else light_rate_per_s)
                if (delay_s := arrival_time - time.time()) > 0:
                    await asyncio.sleep(delay_s)


def run_generator(clients: list[Credentials], parameter_count: int, method: str, *arguments) -> list[Sample]:
    generator = Generator(clients, parameter_count)
    gc.set_threshold(100_000)  # Thousands of waiting syncs make each collection long.
    uvloop.run(getattr(generator, method)(*arguments))
    return generator.samples


def get_cpu_s(cluster: LocalCluster) -> float:
    nodes = [psutil.Process(cluster.get_node_pid(index)) for index in range(cluster.node_count)]
    return sum(sum(process.cpu_times()[:2]) for node in nodes for process in [node, *node.children()])


def print_latencies(name: str, samples: list[Sample]) -> None:
    latencies_s = np.percentile([sample.end_time - sample.start_time for sample in samples], [50, 99, 100])
    print(
        f"{name}: {sum(sample.is_complete for sample in samples)} of {len(samples)} complete, "
        f"{np.mean([sample.attempt_count for sample in samples]):.2f} attempts each; "
        f"p50, p99 and maximum {', '.join(f'{each:.2f}' for each in latencies_s)} s"
    )


@click.command()
@click.option("--factor", default=2.0)
@click.option("--nodes", "node_count", default=3)
@click.option("--parameters", "parameter_count", default=52_500)
@click.option("--duration", "duration_s", default=60.0)
@click.option("--small-federations", "small_count", default=0)
@click.option("--server-cores", "core_count", default=1)
def main(
    factor: float, node_count: int, parameter_count: int, duration_s: float, small_count: int, core_count: int
) -> None:
    cores = sorted(os.sched_getaffinity(0))
    server_cores, generator_cores = ",".join(map(str, cores[:core_count])), cores[core_count:]
    os.sched_setaffinity(0, generator_cores)
    command = ["taskset", "--cpu-list", server_cores, sys.executable, "-m", "fedkin"]
    count = len(generator_cores)
    with (
        multiprocessing.Pool(
            count + 1, os.setsid
        ) as pool,  # The scheduler shares cores equally between sessions.
        LocalCluster(node_count, tls=True, node_command=command, archive=None) as cluster,
    ):

        def enroll_clients(name: str, client_count: int) -> list[Credentials]:
            cluster.create_federation(name, {"weights": np.zeros(parameter_count, np.float32)})
            return cluster.create_credentials(name, [f"store-{index}" for index in range(client_count)])

        clients = enroll_clients("load", CLIENT_COUNT)
        small_fleets = [enroll_clients(f"small-{index}", SMALL_CLIENT_COUNT) for index in range(small_count)]

        def run_phase(name: str, phase_s: float, *arguments) -> tuple[list[Sample], float, float, float]:
            """Return the samples, the phase's end, and its goodput per second and per CPU second."""
            end_time = time.time() + phase_s
            jobs = [(clients[index::count], parameter_count, *arguments, end_time) for index in range(count)]
            results = pool.starmap_async(run_generator, jobs, chunksize=1)
            time.sleep(SETTLING_TIME_S)  # The queues fill.
            start_time, start_cpu_s = time.time(), get_cpu_s(cluster)
            time.sleep(end_time - start_time)
            cpu_s = get_cpu_s(cluster) - start_cpu_s
            samples = list(itertools.chain(*results.get()))
            done = sum(sample.is_complete and start_time < sample.end_time < end_time for sample in samples)
            clients[:] = clients[len(samples) % CLIENT_COUNT :] + clients[: len(samples) % CLIENT_COUNT]
            rate_per_s = done / (end_time - start_time)
            print(f"{name}: {rate_per_s:.0f} syncs/s, {done / cpu_s:.0f} per CPU second", flush=True)
            return samples, end_time, rate_per_s, done / cpu_s

        def measure_peak(name: str, concurrency: int) -> tuple[float, float, int]:
            arguments = PEAK_DURATION_S, "run_closed_loop", concurrency // count
            return *run_phase(f"{name}, {concurrency} clients", *arguments)[2:], concurrency

        measure_peak("warm-up", PEAK_CONCURRENCIES[1])
        peak, peak_per_cpu_s, concurrency = max(measure_peak("before", each) for each in PEAK_CONCURRENCIES)
        rates = factor * peak / count, LIGHT_LOAD_FACTOR * peak / count
        if small_fleets:
            small_clients, small_rate = (
                list(itertools.chain(*zip(*small_fleets, strict=True))),
                count * rates[1],
            )
            arguments = "run_open_loop", small_rate, small_rate, time.time() + duration_s
            small_job = pool.apply_async(run_generator, (small_clients, parameter_count, *arguments))
        samples, end_time, goodput, per_cpu_s = run_phase("overload", duration_s, "run_open_loop", *rates)
        if small_fleets:
            print_latencies(
                "small federations", [each for each in small_job.get() if each.start_time < end_time]
            )
        measure_peak("after", concurrency)
    backlog = [sample for sample in samples if sample.start_time < end_time]
    backlog_end = max(sample.end_time for sample in backlog)
    drain_rate = sum(each.is_complete and end_time < each.end_time <= backlog_end for each in samples) / (
        backlog_end - end_time
    )
    slow_starts = [
        sample.start_time for sample in samples if sample.end_time - sample.start_time > RECOVERED_LATENCY_S
    ]
    print(
        f"offered {len(backlog) / duration_s / peak:.1f} times the peak; goodput {goodput / peak:.0%} of it, "
        f"{per_cpu_s / peak_per_cpu_s:.0%} per CPU second; "
        f"{sum(sample.is_complete for sample in backlog)} of {len(backlog)} complete; "
        f"{np.mean([sample.attempt_count for sample in backlog]):.1f} attempts each\n"
        f"the backlog ended {backlog_end - end_time:.0f} s after the overload, at {drain_rate / peak:.0%} of "
        "the peak, and the last sync over "
        f"{RECOVERED_LATENCY_S:g} s started {max(slow_starts) - backlog_end:+.0f} s from that"
    )


if __name__ == "__main__":
    main()
