"""Evaluates (fleet, method) pairs in parallel processes."""

import multiprocessing
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import contextmanager
from multiprocessing.queues import SimpleQueue

from fedkin.simulation.evaluation.comparison import MethodResult, evaluate_method
from fedkin.simulation.evaluation.task import Fleet


@contextmanager
def start_workers(job_count: int) -> Iterator[ProcessPoolExecutor]:
    """Start one process per available CPU, or `job_count` if that is fewer.

    Each process gets CPUs of its own, because JAX and BLAS size their thread pools by CPU affinity.
    """
    cpus = sorted(os.sched_getaffinity(0))
    worker_count = min(len(cpus), job_count)
    context = multiprocessing.get_context("spawn")
    cpu_sets: SimpleQueue[list[int]] = context.SimpleQueue()
    for index in range(worker_count):
        cpu_sets.put(cpus[index::worker_count])
    # BLAS is loaded while a worker imports its modules, before `_pin_process` runs.
    os.environ.setdefault("OMP_NUM_THREADS", "1")
    executor = ProcessPoolExecutor(worker_count, context, _pin_process, (cpu_sets,))
    other_processes = set(multiprocessing.active_children())
    try:
        yield executor
    except BaseException:
        # A worker takes an interrupt for its job's result, and `shutdown` cannot cancel its next job.
        for worker in set(multiprocessing.active_children()) - other_processes:
            worker.terminate()
        raise
    finally:
        executor.shutdown(cancel_futures=True)


def evaluate_fleets(
    fleet_factories: Mapping[str, Callable[[int], Fleet]],
    methods: Sequence[str],
    seeds: Sequence[int],
    report_progress: Callable[[], None],
) -> dict[str, dict[str, MethodResult]]:
    """Return results by fleet and method. A factory maps a seed to a fleet and must be picklable."""
    with start_workers(len(fleet_factories) * len(methods)) as executor:
        futures = {
            (fleet, method): executor.submit(_evaluate_method, factory, method, seeds)
            for fleet, factory in fleet_factories.items()
            for method in methods
        }
        for future in as_completed(futures.values()):
            future.result()
            report_progress()
    return {
        fleet: {method: futures[fleet, method].result() for method in methods} for fleet in fleet_factories
    }


def _pin_process(cpu_sets: "SimpleQueue[list[int]]") -> None:
    os.sched_setaffinity(0, cpu_sets.get())


def _evaluate_method(create_fleet: Callable[[int], Fleet], method: str, seeds: Sequence[int]) -> MethodResult:
    return evaluate_method(method, [create_fleet(seed) for seed in seeds])
