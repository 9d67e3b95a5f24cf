"""Runs a workload with several generator processes while it monitors the cluster."""

import asyncio
import contextlib
import functools
import multiprocessing
import os
import resource
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import Any, Self, TypeAlias

import msgspec
import uvloop

from fedkin.client.admin.admin_file import AdminFile
from fedkin.client.model import Model
from fedkin.protocol.errors import ConfigurationError, UnavailableError
from fedkin.simulation.burst.fleet import SyntheticFleet
from fedkin.simulation.burst.generator import LoadGenerator
from fedkin.simulation.burst.monitor import ClusterMonitor
from fedkin.simulation.burst.results import Measurements, RunResult
from fedkin.simulation.burst.target import list_node_endpoints
from fedkin.simulation.burst.workload import Operation, Partition, Workload, create_schedule

GeneratorFactory: TypeAlias = Callable[[AdminFile, Workload, SyntheticFleet, list[Operation]], LoadGenerator]

PRELOAD_CONCURRENCY_PER_NODE = 48
SCRAPE_INTERVAL_S = 10.0
QUORUM_TIMEOUT_S = 120.0
START_DELAY_S = 0.5
"""The first scrape happens this long before the start, and one more this long before a fault."""


@dataclass(frozen=True)
class Fault:
    description: str
    context: contextlib.AbstractContextManager[object]
    """Entering it injects the fault, and leaving it heals the fault."""
    start_s: float | None = None
    """By default the workload's peak."""
    duration_s: float | None = None
    """By default until the burst has ended."""


class BurstRunner:
    """Owns the generator processes of one shard. Each process serves a fixed part of the clients."""

    def __init__(
        self,
        target: AdminFile,
        workload: Workload,
        shard: Partition,
        process_count: int,
        create_generator: GeneratorFactory = LoadGenerator,
    ) -> None:
        if workload.concurrency is not None:
            if workload.concurrency < shard.count:
                raise ConfigurationError(f"concurrency {workload.concurrency} is below {shard.count} shards")
            process_count = min(process_count, shard.divide_total(workload.concurrency))
        self._target = target
        self._workload = workload
        self._shard = shard
        self._node_endpoints = list_node_endpoints(target)
        context = multiprocessing.get_context("spawn")
        # The workers exit when this process closes the pipe or dies, also in the middle of a run.
        self._exit_reader, self._exit_writer = context.Pipe(duplex=False)
        self._executors = [
            ProcessPoolExecutor(
                1, context, _start_worker, (self._exit_reader, target, workload, partition, create_generator)
            )
            for partition in shard.split(process_count)
        ]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        if exception_info[0] is not None:
            self._exit_writer.close()
        for executor in self._executors:
            executor.shutdown()

    def preload_clients(self) -> None:
        """Sync every client of the shard once. Raises `UnavailableError` if a sync fails or is wrong."""
        node_count = len(self._node_endpoints)
        measurements = asyncio.run(self._collect_measurements(_Worker.preload_clients, node_count))
        problems = measurements.violations + [
            sample.error for sample in measurements.samples if sample.error and not sample.input_count
        ]
        if problems:
            raise UnavailableError(f"the preload had {len(problems)} failures; the first is {problems[0]}")

    def set_workload(self, workload: Workload) -> None:
        """Change the load of later bursts. `workload` must have the same fleet."""
        self._workload = workload

    def run_burst(self, start_time: float | None = None, fault: Fault | None = None) -> RunResult:
        """Run the workload from the Unix time `start_time`, or at once, and inject `fault` meanwhile."""
        with contextlib.ExitStack() as fault_stack:
            return asyncio.run(self._run_burst(start_time, fault, fault_stack))

    async def _run_burst(
        self, start_time: float | None, fault: Fault | None, fault_stack: contextlib.ExitStack
    ) -> RunResult:
        await self._collect_measurements(_Worker.prepare_burst, self._workload)
        if start_time is None:
            start_time = time.time() + 2 * START_DELAY_S
        elif start_time < time.time():
            raise ConfigurationError(f"start_time passed {time.time() - start_time:.1f} s ago")
        monitor = ClusterMonitor(self._target, self._node_endpoints)
        is_monitoring = self._shard.index == 0
        async with asyncio.TaskGroup() as tasks:
            scraper = tasks.create_task(_scrape_periodically(monitor, start_time)) if is_monitoring else None
            injection = fault and tasks.create_task(
                self._inject_fault(monitor, fault, fault_stack, start_time)
            )
            measurements = await self._collect_measurements(_Worker.run_burst, start_time)
            if scraper is not None:
                scraper.cancel()
                await monitor.scrape_nodes()
        measurements.extend(await self._collect_measurements(_Worker.recompute_models))
        return RunResult(
            workload=self._workload,
            shard_indexes=[self._shard.index],
            shard_count=self._shard.count,
            start_time=start_time,
            fault=fault.description if fault else None,
            quorum_time_s=injection.result() if injection else None,
            nodes=list(monitor.nodes) if monitor.has_samples else [],
            measurements=measurements,
        )

    async def _inject_fault(
        self, monitor: ClusterMonitor, fault: Fault, fault_stack: contextlib.ExitStack, start_time: float
    ) -> float | None:
        """Return `RunResult.quorum_time_s`."""
        fault_time = start_time + (self._workload.peak_time_s if fault.start_s is None else fault.start_s)
        await asyncio.sleep(fault_time - START_DELAY_S - time.time())
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(monitor.scrape_nodes())
            await asyncio.sleep(fault_time - time.time())
            await asyncio.to_thread(fault_stack.enter_context, fault.context)
        if fault.duration_s is None:
            return None
        await asyncio.sleep(fault_time + fault.duration_s - time.time())
        await asyncio.to_thread(fault_stack.close)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(monitor.wait_for_quorum(), QUORUM_TIMEOUT_S)
            return time.time() - start_time
        return None

    async def _collect_measurements(
        self, method: Callable[..., Measurements], *arguments: Any
    ) -> Measurements:
        """Call a method of `_Worker` in every process and merge the results."""
        call = functools.partial(_call_worker, method, *arguments)
        futures = [asyncio.wrap_future(pool.submit(call)) for pool in self._executors]
        total = Measurements()
        for part in await asyncio.gather(*futures):
            total.extend(part)
        return total


async def _scrape_periodically(monitor: ClusterMonitor, start_time: float) -> None:
    await asyncio.sleep(start_time - START_DELAY_S - time.time())
    while True:
        await monitor.scrape_nodes()
        await asyncio.sleep(SCRAPE_INTERVAL_S)


class _Worker:
    """The state of one generator process."""

    def __init__(
        self, target: AdminFile, workload: Workload, partition: Partition, create_generator: GeneratorFactory
    ) -> None:
        self._target = target
        self._workload = workload
        self._partition = partition
        self._create_generator = create_generator
        self._fleet = SyntheticFleet(workload)
        self._received_models: dict[str, Model] = {}

    def preload_clients(self, node_count: int) -> Measurements:
        workload = msgspec.structs.replace(self._workload, keep_alive=True, time_limit_s=None)
        clients = self._partition.list_clients(workload.client_count)
        operations = [Operation(0.0, "sync", client_index) for client_index in clients]
        generator = self._create_generator(self._target, workload, self._fleet, operations)
        generator.received_models = self._received_models
        concurrency = max(1, self._partition.divide_total(PRELOAD_CONCURRENCY_PER_NODE * node_count))
        return uvloop.run(generator.run(time.time(), concurrency, stops_on_failure=True))

    def prepare_burst(self, workload: Workload) -> Measurements:
        self._workload = workload
        operations = create_schedule(self._workload, self._partition)
        self._generator = self._create_generator(self._target, self._workload, self._fleet, operations)
        self._generator.received_models = self._received_models
        return Measurements()

    def run_burst(self, start_time: float) -> Measurements:
        concurrency = self._workload.concurrency
        own_concurrency = None if concurrency is None else max(1, self._partition.divide_total(concurrency))
        return uvloop.run(self._generator.run(start_time, own_concurrency))

    def recompute_models(self) -> Measurements:
        return self._generator.recompute_models()


_worker: _Worker


def _exit_on_close(connection: Connection) -> None:
    connection.poll(None)
    os._exit(1)


def _start_worker(
    exit_reader: Connection,
    target: AdminFile,
    workload: Workload,
    partition: Partition,
    create_generator: GeneratorFactory,
) -> None:
    global _worker
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_on_close, args=(exit_reader,), daemon=True).start()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    # Freeing one large block raises glibc's mmap and trim thresholds, so bodies stop causing page faults.
    bytes(30 * 2**20)
    _worker = _Worker(target, workload, partition, create_generator)


def _call_worker(method: Callable[..., Measurements], *arguments: Any) -> Measurements:
    return method(_worker, *arguments)
