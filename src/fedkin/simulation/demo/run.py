"""The demo's steps and its terminal output."""

import asyncio
import functools
import tempfile
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray
from rich import box
from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress, TimeElapsedColumn
from rich.table import Table

from fedkin.client.model import Model
from fedkin.cluster.etcd.version import find_etcd
from fedkin.protocol.errors import ConfigurationError
from fedkin.simulation.demo.baselines import (
    FINE_TUNING_PASS_COUNT,
    ErrorsByMethod,
    compute_fedavg_errors,
    compute_local_errors,
)
from fedkin.simulation.demo.plot import write_plot
from fedkin.simulation.evaluation.task import Fleet
from fedkin.simulation.evaluation.workers import start_workers
from fedkin.simulation.retail import STORE_TYPES, create_retail_task
from fedkin.simulation.simulator import RECORD_FORMAT_VERSION, Simulator, StoreResult, SyncRecord
from fedkin.simulation.stores import StoreTask
from fedkin.testing import LocalCluster

_FEDERATION = "demo"
_LINEAGE_STORE_TYPE = "ski town"
_MAX_LINEAGE_ROW_COUNT = 10


def run_demo(store_count: int, round_count: int, seed: int, output_directory: Path) -> None:
    console = Console(highlight=False, markup=False)
    start_s = time.monotonic()
    task = create_retail_task(seed, store_count)
    fleet = Fleet(task, seed, round_count)
    records: list[SyncRecord] = []
    console.print(f"{store_count} synthetic stores with 3 to 7 weeks of sales; 30% are offline per round.")
    columns = (*Progress.get_default_columns()[:2], MofNCompleteColumn(), TimeElapsedColumn())
    baselines = compute_local_errors, compute_fedavg_errors
    create_fleet = functools.partial(_create_fleet, store_count, round_count, seed)
    with start_workers(len(baselines)) as executor, Progress(*columns, console=console) as progress:
        futures = [executor.submit(compute_errors, create_fleet) for compute_errors in baselines]
        simulator = _train_on_cluster(task, fleet, records, progress)
        results = simulator.compute_results()
        errors: ErrorsByMethod = {}
        for future in progress.track(futures, description="Baselines"):
            errors |= future.result()
    errors["fedkin"] = np.array([result.wape for result in results])
    mean_errors = {method: float(values.mean()) for method, values in errors.items()}
    failed_count = sum(record.error is not None for record in records)
    console.print(f"{len(records) - failed_count} of {len(records)} syncs completed.\n")
    _print_errors(console, results, errors)
    store_index = max(simulator.models, key=lambda index: results[index].label == _LINEAGE_STORE_TYPE)
    _print_lineage(console, results[store_index].client_id, simulator.models[store_index])

    plot_path = output_directory / "who-learned-from-whom.png"
    write_plot(results, mean_errors | {"seasonal naive": task.compute_naive_error()}, plot_path)
    summary = {
        "format_version": RECORD_FORMAT_VERSION,
        "mean_wape": mean_errors,
        "stores": results,
        "syncs": records,
    }
    (output_directory / "results.json").write_bytes(msgspec.json.encode(summary))
    console.print(f"Done in {time.monotonic() - start_s:.0f} s. Plot: {plot_path}", soft_wrap=True)


def _create_fleet(store_count: int, round_count: int, seed: int) -> Fleet:
    return Fleet(create_retail_task(seed, store_count), seed, round_count)


def _train_on_cluster(
    task: StoreTask, fleet: Fleet, records: list[SyncRecord], progress: Progress
) -> Simulator:
    try:
        find_etcd()
        node_count = 3
        progress.print("Starting 3 nodes.")
    except ConfigurationError:
        node_count = 1
        progress.print(
            "etcd is not installed: starting 1 node with an embedded ledger, not 3 replicated nodes."
        )
    with ExitStack() as stack:
        # JAX compiles the training while the nodes start.
        executor = stack.enter_context(ThreadPoolExecutor(1))
        compilation = executor.submit(task.train_store, 0, task.initial_parameters, 0)
        cluster = stack.enter_context(LocalCluster(node_count))
        compilation.result()
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="fedkin-demo-"))
        cluster.create_federation(_FEDERATION, task.initial_parameters, encoding="int8")
        client_ids = [task.get_store(index).client_id for index in range(task.client_count)]
        credentials = dict(enumerate(cluster.create_credentials(_FEDERATION, client_ids)))
        simulator = Simulator(task, credentials, Path(directory), records.append)
        asyncio.run(_run_rounds(simulator, fleet, cluster, progress))
    return simulator


async def _run_rounds(simulator: Simulator, fleet: Fleet, cluster: LocalCluster, progress: Progress) -> None:
    """Kill a node midway. Three nodes continue without it; a single node is restarted at once."""
    kill_round = fleet.round_count * 2 // 5
    restart_round = fleet.round_count * 3 // 5 if len(cluster.endpoints) > 1 else kill_round
    for round_index in progress.track(range(fleet.round_count), description="fedkin"):
        syncs = asyncio.create_task(
            simulator.run_round(round_index, fleet.draw_sync_order(round_index).tolist())
        )
        if round_index == kill_round:
            await asyncio.to_thread(cluster.kill_node, 0)
            progress.print(f"Round {round_index + 1}: killed node 0 with SIGKILL.")
        if round_index == restart_round:
            await asyncio.to_thread(cluster.start_node, 0)
            progress.print(f"Round {round_index + 1}: node 0 has restarted and caught up.")
        await syncs


def _print_errors(
    console: Console, results: Sequence[StoreResult], errors: Mapping[str, NDArray[np.floating]]
) -> None:
    table = Table(
        "store type",
        box=box.SIMPLE_HEAD,
        title="Forecast error on two held-out weeks (WAPE, lower is better)",
    )
    for header in ("stores", *errors):
        table.add_column(header, justify="right")
    labels = np.array([result.label for result in results])
    groups = {store_type.name: labels == store_type.name for store_type in STORE_TYPES}
    for name, is_member in (groups | {"all": np.full(len(labels), True)}).items():
        if is_member.any():
            cells = [f"{values[is_member].mean():.1%}" for values in errors.values()]
            table.add_row(name, str(is_member.sum()), *cells, style="bold" if name == "all" else None)
    console.print(table)
    console.print(
        "All methods train on the same schedule. Each baseline is stopped at its lowest held-out error, and "
        f"fine-tuning adds up to {FINE_TUNING_PASS_COUNT} passes. fedkin is the last model served.\n"
    )


def _print_lineage(console: Console, client_id: str, model: Model) -> None:
    table = Table(box=box.SIMPLE_HEAD, title=f"Lineage of {client_id}, version {model.version}")
    for header in ("input", "sequence", "round id", "digest", "weight"):
        table.add_column(header, justify="left" if header == "input" else "right")
    entries = sorted(model.lineage, key=lambda entry: -entry.weight)
    for entry in entries[:_MAX_LINEAGE_ROW_COUNT]:
        table.add_row(
            entry.client_id,
            str(entry.sequence),
            str(entry.round_id),
            entry.digest[:12],
            f"{entry.weight:.3f}",
        )
    if others := entries[_MAX_LINEAGE_ROW_COUNT:]:
        table.add_row(f"{len(others)} more", "", "", "", f"{sum(entry.weight for entry in others):.3f}")
    console.print(table)
