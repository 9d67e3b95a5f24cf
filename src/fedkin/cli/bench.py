"""`fedkin bench`: measure a cluster under load."""

import contextlib
import signal
import time
from pathlib import Path
from typing import IO, Any

import click
import msgspec

from fedkin.cli.options.bench import add_load_options, list_failing_nodes
from fedkin.cli.options.parameter_types import EXISTING_FILE, POSITIVE_INTEGER
from fedkin.client.admin.admin_file import load_admin_file
from fedkin.protocol.messages import FederationSettings
from fedkin.simulation.burst.report import create_report, format_report
from fedkin.simulation.burst.results import RunResult, merge_results
from fedkin.simulation.burst.runner import BurstRunner, Fault
from fedkin.simulation.burst.target import enroll_fleet
from fedkin.simulation.burst.workload import Partition, Workload
from fedkin.testing.local_cluster import LocalCluster
from fedkin.testing.node_faults import kill_nodes, pause_nodes, throttle_nodes
from fedkin.testing.node_process import wait_until

RECOVERY_TIMEOUT_S = 600.0
_FAULTS = {"kill": kill_nodes, "pause": pause_nodes, "throttle": throttle_nodes}
_json_option = click.option(
    "--json", "json_file", type=click.File("wb", lazy=False), help="Write each report as one line of JSON."
)


@click.group(context_settings={"show_default": True})
def command() -> None:
    """Measure a cluster under load."""


@command.command("burst")
@add_load_options
@click.option("--admin-file", type=EXISTING_FILE, help="Load this cluster instead of starting a local one.")
@click.option("--directory", type=click.Path(file_okay=False), help="Keep the local cluster's files here.")
@click.option(
    "--fault",
    "fault_kind",
    type=click.Choice(list(_FAULTS)),
    help="Fail nodes. throttle leaves them a quarter of the time.",
)
@click.option("--archive", metavar="URL", help="The local cluster's archive, for its continuous backup.")
@click.option("--cache-bytes", type=POSITIVE_INTEGER, help="The local nodes' cache_bytes.")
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
    fault_kind: str | None,
    fault_node: int,
    fault_count: int,
    fault_start_s: float | None,
    fault_duration_s: float | None,
    archive: str | None,
    cache_bytes: int | None,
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

    The defaults need about 80 GB of disk. On an existing cluster the uploads stay in a federation named
    bench-*. The exit status is 1 if an operation failed or an answer was wrong.
    """
    workload, partition = Workload(**workload_fields), Partition(*shard)
    if admin_file and (fault_kind or tls or directory or cache_bytes or archive):
        raise click.UsageError(
            "--fault, --tls, --archive, --cache-bytes and --directory need a local cluster: omit --admin-file"
        )
    failing_nodes = list_failing_nodes(fault_node, fault_count, node_count)
    if fault_kind and workload.concurrency and fault_start_s is None:
        raise click.UsageError("--concurrency has no peak, so --fault needs --fault-at")
    if repeat_count > 1 and (start_time or results_file):
        raise click.UsageError("--start-at and --results describe one burst, so omit --repeats")
    # SIGTERM deletes the local cluster's files, like Ctrl-C.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    is_successful = True
    with contextlib.ExitStack() as stack:
        if admin_file is None:
            settings = {"cache_bytes": cache_bytes} if cache_bytes else {}
            cluster = stack.enter_context(
                LocalCluster(
                    node_count, directory=directory, tls=tls, node_settings=settings, archive=archive
                )
            )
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
            fault = None
            if fault_kind:
                wait_until(lambda: _are_all_ready(cluster), "every node is ready", RECOVERY_TIMEOUT_S)
                context = _FAULTS[fault_kind](cluster, failing_nodes)
                fault = Fault(f"{fault_kind} nodes {failing_nodes}", context, fault_start_s, fault_duration_s)
            click.echo(f"burst {repeat + 1} of {repeat_count}", err=True)
            result = runner.run_burst(start_time, fault)
            if results_file:
                results_file.write(msgspec.json.encode(result))
            is_successful &= _print_report(result, json_file)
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


def _are_all_ready(cluster: LocalCluster) -> bool:
    return all(node.state == "ready" for node in cluster.admin.get_cluster_status().nodes)


def _print_report(result: RunResult, json_file: IO[bytes] | None) -> bool:
    """Print the report and return whether every operation succeeded."""
    report = create_report(result)
    click.echo(format_report(report))
    if json_file:
        json_file.write(msgspec.json.encode(report) + b"\n")
        json_file.flush()
    return report.is_successful
