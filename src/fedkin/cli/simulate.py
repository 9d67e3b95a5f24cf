"""`fedkin simulate`: many stores in one process against any cluster."""

import asyncio
import contextlib
import tempfile
import time
import typing
from pathlib import Path
from typing import BinaryIO

import click
import msgspec
import numpy as np

from fedkin.cli.options.admin import pass_admin_client
from fedkin.cli.options.output_directory import create_output_directory
from fedkin.cli.options.parameter_types import DIRECTORY_PATH, EXISTING_FILE, POSITIVE_INTEGER
from fedkin.client.admin import AdminClient
from fedkin.forecast.model import ModelSize
from fedkin.forecast.sales.options import DateOrder
from fedkin.protocol.errors import ConfigurationError, ConflictError
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.names import validate_name
from fedkin.protocol.schema import Encoding
from fedkin.simulation.evaluation.task import Fleet
from fedkin.simulation.retail import DEFAULT_PRODUCT_COUNT, DEFAULT_STORE_COUNT, create_retail_task
from fedkin.simulation.sales_file import create_sales_task
from fedkin.simulation.simulator import DEFAULT_CONCURRENCY, Simulator, SyncRecord
from fedkin.simulation.stores import StoreTask


@click.command(context_settings={"show_default": True})
@click.option("--federation", help="Name of the federation to create. Default: simulation-<Unix time>.")
@click.option(
    "--stores",
    "store_count",
    type=POSITIVE_INTEGER,
    help=f"Stores over all shards. Default: {DEFAULT_STORE_COUNT}, or all of --sales.",
)
@click.option(
    "--rounds", "round_count", type=POSITIVE_INTEGER, default=30, help="In each, 70% of the stores sync."
)
@click.option("--products", "product_count", type=POSITIVE_INTEGER, default=DEFAULT_PRODUCT_COUNT)
@click.option(
    "--model-size",
    type=click.Choice(typing.get_args(ModelSize)),
    help="Default: large from 500 products, else small.",
)
@click.option(
    "--sales",
    "sales_path",
    type=EXISTING_FILE,
    help="Use the stores of this sales file, which has a store column, in place of synthetic ones.",
)
@click.option("--history-days", type=POSITIVE_INTEGER, help="With --sales: train on only this many days.")
@click.option("--date-order", type=click.Choice(typing.get_args(DateOrder)), help="With --sales.")
@click.option("--encoding", type=click.Choice(typing.get_args(Encoding)), default="int8")
@click.option("--compare-local", is_flag=True, help="Also train each store alone, and report that error.")
@click.option("--shard-index", type=click.IntRange(min=0), default=0)
@click.option("--shard-count", type=POSITIVE_INTEGER, default=1, help="Processes that share the fleet.")
@click.option("--round-interval-s", type=click.FloatRange(min=0), default=0, help="Least time per round.")
@click.option(
    "--concurrency", type=POSITIVE_INTEGER, default=DEFAULT_CONCURRENCY, help="Stores in progress at once."
)
@click.option("--seed", type=click.IntRange(min=0), default=0)
@click.option(
    "--output-directory",
    type=DIRECTORY_PATH,
    default="output/simulate",
    help="Receives FEDERATION/syncs-SHARD.jsonl and FEDERATION/stores-SHARD.jsonl.",
)
@pass_admin_client
def command(
    admin: AdminClient,
    federation: str | None,
    store_count: int | None,
    round_count: int,
    product_count: int,
    model_size: ModelSize | None,
    sales_path: Path | None,
    history_days: int | None,
    date_order: DateOrder | None,
    encoding: Encoding,
    compare_local: bool,
    shard_index: int,
    shard_count: int,
    round_interval_s: float,
    concurrency: int,
    seed: int,
    output_directory: Path,
) -> None:
    """Train and sync many stores through the real client, with 30% offline in each round.

    Shards need no shared disk and do not wait for each other: give all the same options except
    --shard-index. The exit status is 1 if any sync failed.
    """
    if shard_index >= shard_count:
        raise click.UsageError(f"--shard-index {shard_index} must be below --shard-count {shard_count}")
    if shard_count > 1 and federation is None:
        raise click.UsageError("--shard-count above 1 needs --federation, so that all shards use one name")
    if sales_path:
        task = create_sales_task(
            sales_path,
            seed,
            history_days=history_days,
            store_count=store_count,
            size=model_size,
            date_order=date_order,
        )
    elif history_days or date_order:
        raise click.UsageError("--history-days and --date-order need --sales")
    else:
        task = create_retail_task(seed, store_count or DEFAULT_STORE_COUNT, product_count, model_size)
    if shard_count > task.client_count:
        raise click.UsageError(f"--shard-count {shard_count} exceeds the {task.client_count} stores")

    federation = federation or f"simulation-{time.time():.0f}"
    # Before the federation is created, since its name can never be used again.
    validate_name("federation", federation)
    output_directory /= federation
    create_output_directory(output_directory)
    store_indexes = range(shard_index, task.client_count, shard_count)
    client_ids = [task.get_store(index).client_id for index in store_indexes]
    try:
        admin.create_federation(federation, task.initial_parameters, FederationSettings(encoding=encoding))
        credentials = dict(zip(store_indexes, admin.enroll_clients(federation, client_ids), strict=True))
    except ConflictError as error:
        raise ConfigurationError(f"{error}; a simulation needs an unused --federation name") from error

    with contextlib.ExitStack() as stack:
        sync_log = _SyncLog(stack.enter_context((output_directory / f"syncs-{shard_index}.jsonl").open("wb")))
        state_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fedkin-simulate-")))
        simulator = Simulator(task, credentials, state_directory, sync_log.append, concurrency)
        asyncio.run(_run_rounds(task, simulator, sync_log, round_count, round_interval_s))
    results = simulator.compute_results(compare_local)
    (output_directory / f"stores-{shard_index}.jsonl").write_bytes(
        msgspec.json.Encoder().encode_lines(results)
    )
    errors = {
        "fedkin": [result.wape for result in results],
        "local-only": [result.local_only_wape for result in results if result.local_only_wape is not None],
        "seasonal naive": [result.seasonal_naive_wape for result in results],
    }
    summary = ", ".join(f"{method} {np.mean(values):.2%}" for method, values in errors.items() if values)
    click.echo(f"Mean WAPE of {len(results)} stores: {summary}\nResults are in {output_directory}")
    if sync_log.errors:
        raise click.ClickException(
            f"{len(sync_log.errors)} syncs failed, the last with {sync_log.errors[-1]}"
        )


class _SyncLog:
    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self.sync_count = 0
        self.errors: list[str] = []

    def append(self, record: SyncRecord) -> None:
        self._file.write(msgspec.json.encode(record) + b"\n")
        self._file.flush()
        if record.error:
            self.errors.append(record.error)
        else:
            self.sync_count += 1


async def _run_rounds(
    task: StoreTask, simulator: Simulator, sync_log: _SyncLog, round_count: int, round_interval_s: float
) -> None:
    fleet = Fleet(task, task.seed)
    start_s = next_round_s = time.monotonic()
    for round_index in range(round_count):
        await asyncio.sleep(next_round_s - time.monotonic())
        next_round_s = time.monotonic() + round_interval_s
        await simulator.run_round(round_index, fleet.draw_sync_order(round_index).tolist())
        click.echo(
            f"round {round_index + 1}/{round_count}: {sync_log.sync_count} syncs, "
            f"{len(sync_log.errors)} failed, {time.monotonic() - start_s:.0f} s",
            err=True,
        )
