"""`fedkin bench`: measure a cluster under load."""

import contextlib
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import IO, Any, TypeVar, get_args

import click
import msgspec

from fedkin.cli.parameter_types import EXISTING_FILE, POSITIVE_INTEGER
from fedkin.client.admin import load_admin_file
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES
from fedkin.simulation.burst.local_faults import FaultKind, create_fault, recover_node
from fedkin.simulation.burst.report import create_report, format_report
from fedkin.simulation.burst.results import RunResult, merge_results
from fedkin.simulation.burst.runner import BurstRunner
from fedkin.simulation.burst.target import enroll_fleet
from fedkin.simulation.burst.workload import FleetKind, Partition, Workload
from fedkin.testing.local_cluster import LocalCluster

F = TypeVar("F", bound=Callable[..., None])

_DEFAULTS = Workload()
_SHARE = click.FloatRange(0, 1)
_SECONDS = click.FloatRange(0, 1e9, min_open=True)
_json_option = click.option(
    "--json", "json_file", type=click.File("wb", lazy=False), help="Write each report as one line of JSON."
)


def _workload_option(flag: str, field: str, help_text: str, **options: Any) -> Callable[[F], F]:
    return click.option(flag, field, default=getattr(_DEFAULTS, field), help=help_text, **options)


@click.group(context_settings={"show_default": True})
def command() -> None:
    """Measure a cluster under load."""


@command.command("burst")
@_workload_option("--clients", "client_count", "Enrolled clients.", type=POSITIVE_INTEGER)
@_workload_option(
    "--parameters",
    "parameter_count",
    "float32 values per model.",
    type=click.IntRange(1, MAX_PAYLOAD_BYTES // 4),
)
@_workload_option("--syncs", "sync_count", "Syncs in the burst, over all shards.", type=POSITIVE_INTEGER)
@_workload_option("--duration", "duration_s", "Seconds in which the syncs arrive.", type=_SECONDS)
@_workload_option(
    "--concurrency",
    "concurrency",
    "Keep this many syncs in progress instead (saturation).",
    type=POSITIVE_INTEGER,
)
@_workload_option("--front-share", "front_share", "Syncs in four fronts at 9 x the mean rate.", type=_SHARE)
@_workload_option("--retry-share", "retry_share", "Repeated uploads per sync.", type=_SHARE)
@_workload_option("--read-share", "read_share", "Model reads per sync.", type=_SHARE)
@_workload_option("--slow-link-share", "slow_link_share", "Clients on 1 to 3 Mbit/s links.", type=_SHARE)
@_workload_option(
    "--fleet", "fleet", "How clients resemble each other.", type=click.Choice(get_args(FleetKind))
)
@_workload_option("--hub", "has_hub", "Make one client every client's nearest neighbor.", is_flag=True)
@_workload_option("--keep-alive", "keep_alive", "Reuse connections between syncs.", is_flag=True)
@_workload_option("--timeout", "timeout_s", "The clients' timeout_s.", type=_SECONDS)
@_workload_option("--seed", "seed", "Seed of the fleet and the schedule.", type=click.IntRange(0, 2**32))
@click.option("--admin-file", type=EXISTING_FILE, help="Load this cluster instead of starting a local one.")
@click.option("--nodes", "node_count", default=5, type=POSITIVE_INTEGER, help="Size of the local cluster.")
@click.option("--tls", is_flag=True, help="Use TLS in the local cluster.")
@click.option("--directory", type=click.Path(file_okay=False), help="Keep the local cluster's files here.")
@click.option(
    "--fault", "fault_kind", type=click.Choice(get_args(FaultKind)), help="Fail a node at the peak."
)
@click.option("--fault-node", default=0, type=click.IntRange(min=0), help="Index of the failing local node.")
@click.option(
    "--upload-retention",
    "upload_retention_s",
    default=FederationSettings().upload_retention_s,
    type=click.FloatRange(0, 1e10),
    help="The federation's upload_retention_s.",
)
@click.option("--preload/--no-preload", default=True, help="First enroll every client and sync it once.")
@click.option(
    "--repeats", "repeat_count", default=1, type=click.IntRange(min=0), help="Bursts; 0 only preloads."
)
@click.option("--processes", "process_count", default=3, type=POSITIVE_INTEGER, help="Generator processes.")
@click.option(
    "--shard", nargs=2, type=int, default=(0, 1), metavar="INDEX COUNT", help="This machine's part."
)
@click.option("--start-at", "start_time", type=float, help="Unix time at which all shards start.")
@click.option(
    "--results", "results_file", type=click.File("wb", lazy=False), help="Write all samples, for merge."
)
@_json_option
def run_burst(
    admin_file: Path | None,
    node_count: int,
    tls: bool,
    directory: str | None,
    fault_kind: FaultKind | None,
    fault_node: int,
    upload_retention_s: float,
    preload: bool,
    repeat_count: int,
    process_count: int,
    shard: tuple[int, int],
    start_time: float | None,
    results_file: IO[bytes] | None,
    json_file: IO[bytes] | None,
    **workload_fields: Any,
) -> None:
    """Send a closing burst of syncs, check the answers, and report latency, CPU and bytes.

    The defaults need about 42 GB of disk. On an existing cluster the uploads stay in a federation named
    bench-*. The exit status is 1 if an operation failed or an answer was wrong.
    """
    workload, partition = Workload(**workload_fields), Partition(*shard)
    if admin_file and (fault_kind or tls or directory):
        raise click.UsageError("--fault, --tls and --directory need a local cluster, so omit --admin-file")
    if fault_kind and (workload.concurrency or fault_node >= node_count):
        raise click.UsageError(f"--fault needs a --fault-node below {node_count} and no --concurrency")
    if repeat_count > 1 and (start_time or results_file):
        raise click.UsageError("--start-at and --results describe one burst, so omit --repeats")
    signal.signal(
        signal.SIGTERM, signal.default_int_handler
    )  # Deletes the local cluster's files, like Ctrl-C.
    is_successful = True
    with contextlib.ExitStack() as stack:
        if admin_file is None:
            cluster = stack.enter_context(LocalCluster(node_count, directory=directory, tls=tls))
            admin_file = cluster.admin_path
        target = load_admin_file(admin_file)
        runner = stack.enter_context(BurstRunner(target, workload, partition, process_count))
        if preload:
            click.echo(f"preloading {workload.federation}", err=True)
            preload_start = time.monotonic()
            enroll_fleet(
                target, workload, partition, FederationSettings(upload_retention_s=upload_retention_s)
            )
            runner.preload_clients()
            click.echo(f"preloaded in {time.monotonic() - preload_start:.1f} s", err=True)
        for repeat in range(repeat_count):
            if fault_kind and repeat:
                recover_node(cluster, fault_kind, fault_node)
            click.echo(f"burst {repeat + 1} of {repeat_count}", err=True)
            fault = create_fault(cluster, fault_kind, fault_node) if fault_kind else None
            result = runner.run_burst(start_time, fault)
            if results_file:
                results_file.write(msgspec.json.encode(result))
            is_successful &= _print_report(result, json_file)
        if fault_kind == "pause":
            cluster.resume_node(fault_node)
    click.get_current_context().exit(0 if is_successful else 1)


@command.command("merge")
@click.argument("paths", nargs=-1, required=True, type=EXISTING_FILE)
@_json_option
def merge_shards(paths: tuple[Path, ...], json_file: IO[bytes] | None) -> None:
    """Report on one burst from the --results files of all its shards."""
    results = []
    for path in paths:
        try:
            results.append(msgspec.json.decode(path.read_bytes(), type=RunResult))
        except msgspec.DecodeError as error:
            raise click.ClickException(f"{path} is not a --results file: {error}") from error
    click.get_current_context().exit(0 if _print_report(merge_results(results), json_file) else 1)


def _print_report(result: RunResult, json_file: IO[bytes] | None) -> bool:
    """Print the report and return whether every operation succeeded."""
    report = create_report(result)
    click.echo(format_report(report))
    if json_file:
        json_file.write(msgspec.json.encode(report) + b"\n")
        json_file.flush()
    return report.is_successful
