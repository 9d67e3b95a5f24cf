"""The commands of the fault tests.

Each exits with status 1 if a promise was violated, and else with 3 if a sync missed the latency target.
"""

import asyncio
import contextlib
import functools
import os
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, get_args

import click
import msgspec

from faults.history import load_history
from faults.injector import IsolatedInjector
from faults.report import LATE_SYNC_STATUS, Report, create_report, format_report
from faults.resize import Scenario, run_resizes
from faults.runner import LAUNCHER, run_faults
from faults.schedule import DISK_FAULTS, NETWORK_FAULTS, count_round_faults, generate_episodes
from faults.suite import STAGE_NAMES, create_stages, run_stage
from faults.traffic import TrafficSettings, open_traffic, verify_durability
from fedkin.cli.options.bench import add_load_options, list_failing_nodes
from fedkin.client.admin import AdminClient
from fedkin.client.admin.admin_file import load_admin_file
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Encoding
from fedkin.simulation.burst import report as burst_report
from fedkin.simulation.burst.runner import BurstRunner, Fault
from fedkin.simulation.burst.target import enroll_fleet
from fedkin.simulation.burst.workload import Partition, Workload
from fedkin.testing import LocalCluster

MIN_FAULT_COUNT = 70
BURST_FAULTS = (*NETWORK_FAULTS, *DISK_FAULTS, "wipe", "throttle_cpu", "throttle_link", "throttle_disk")
BURST_DISK_SIZE_BYTES = 32 * 2**30
_COMMAND = (sys.executable, "-m", "faults")
_ISOLATION_VARIABLE = "FEDKIN_FAULTS_PARENT_NAMESPACE"
_EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


def _add_traffic_options(function: Callable[..., None]) -> Callable[..., None]:
    """Give a command one option for each field of `TrafficSettings`, and pass them as `settings`."""
    fields = msgspec.structs.fields(TrafficSettings)

    @functools.wraps(function)
    def call_with_settings(**options: Any) -> None:
        function(
            settings=TrafficSettings(**{item.name: options.pop(item.name) for item in fields}), **options
        )

    for field in reversed(fields):
        option_type = click.Choice(choices) if (choices := get_args(field.type)) else None
        click.option(f"--{field.name.replace('_', '-')}", default=field.default, type=option_type)(
            call_with_settings
        )
    return call_with_settings


def _enter_namespaces() -> None:
    """Run this command again in new network and mount namespaces, unless it already runs in them."""
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.get(_ISOLATION_VARIABLE, namespace) != namespace:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return
    if os.geteuid() != 0:
        raise click.UsageError("disk and network faults need root; pass --no-isolate to run without them")
    os.environ[_ISOLATION_VARIABLE] = namespace
    os.execvp("unshare", ["unshare", "--net", "--mount", *_COMMAND, *sys.argv[1:]])


def _create_output_directory(path: Path) -> Path:
    try:
        path.mkdir(parents=True)
    except OSError as error:
        raise click.UsageError(f"cannot create the new directory {path}: {error}") from error
    return path.resolve()


def _exit_with_report(report: Report) -> None:
    click.echo(format_report(report))
    sys.exit(1 if report.violations else LATE_SYNC_STATUS if report.late_sync_count else 0)


@click.group(context_settings={"show_default": True})
def main() -> None:
    """Inject faults under load, record what the clients see, and check it against each promise."""


@main.command("run")
@click.argument("output_directory", type=click.Path(path_type=Path))
@click.option("--nodes", "node_count", type=click.IntRange(3, 31), default=5)
@click.option(
    "--faults",
    "fault_count",
    type=int,
    help="Minimum number of faults. 0 runs only the load. By default one of every episode, and at least 70.",
)
@click.option("--syncs", "sync_count", default=0, help="Minimum number of syncs.")
@click.option("--duration-s", default=0.0, help="Minimum duration.")
@click.option(
    "--only",
    multiple=True,
    help="Run only the episodes that include this fault, 'zone', 'slice' or 'upgrade'.",
)
@click.option(
    "--zones", "has_zones", is_flag=True, help="Assign the zones a, b, c, a ..., and fail whole zones."
)
@click.option(
    "--zone-round-trips-ms",
    type=click.FloatRange(0, 1000),
    nargs=3,
    help="Round trips to add between zones a and b, a and c, and b and c. Implies --zones.",
)
@click.option("--isolate/--no-isolate", default=True, help="Add disk and network faults, which need root.")
@click.option("--tls/--no-tls", default=True)
@click.option(
    "--resize-from",
    "first_node_count",
    type=click.IntRange(1, 31),
    help="Create the cluster with this many nodes, and resize it before the run.",
)
@click.option(
    "--noisy-clients",
    "noisy_client_count",
    default=0,
    help="Clients of a second federation, which never pause.",
)
@click.option(
    "--replaced-clients",
    "replaced_client_count",
    default=0,
    help="Clients of a second federation with rollbacks, partitions and first models.",
)
@click.option(
    "--other-federations",
    "other_federation_count",
    default=0,
    help="Further recorded federations. The episodes with a restore are skipped.",
)
@click.option("--seal-history", "seals_history", is_flag=True, help="Seal the history every 32 rows.")
@click.option("--access", "has_access_traffic", is_flag=True, help="Also renew and revoke tokens.")
@click.option(
    "--from-previous-release",
    "starts_with_previous_release",
    is_flag=True,
    help="Create the cluster with the previous release, for --only=upgrade.",
)
@_add_traffic_options
def run_local(
    output_directory: Path,
    node_count: int,
    fault_count: int | None,
    sync_count: int,
    duration_s: float,
    only: tuple[str, ...],
    has_zones: bool,
    zone_round_trips_ms: tuple[float, ...] | None,
    isolate: bool,
    tls: bool,
    settings: TrafficSettings,
    noisy_client_count: int,
    first_node_count: int | None,
    replaced_client_count: int,
    has_access_traffic: bool,
    other_federation_count: int,
    seals_history: bool,
    starts_with_previous_release: bool,
) -> None:
    """Run seeded faults on one local cluster."""
    if zone_round_trips_ms and not isolate:
        raise click.UsageError("--zone-round-trips-ms and --no-isolate exclude each other")
    has_zones |= bool(zone_round_trips_ms)
    if fault_count is None:
        fault_count = max(MIN_FAULT_COUNT, count_round_faults(node_count, isolate, has_zones=has_zones))
    if isolate:
        _enter_namespaces()
    try:
        episodes = generate_episodes(node_count, isolate, settings.seed, only, has_zones=has_zones)
    except ValueError as error:
        raise click.BadParameter(str(error), param_hint="--only") from error
    report = run_faults(
        _create_output_directory(output_directory),
        node_count,
        episodes if fault_count else [],
        settings,
        is_isolated=isolate,
        tls=tls,
        min_fault_count=fault_count,
        min_sync_count=sync_count,
        min_duration_s=duration_s,
        checks_timing=True,
        zones=["abc"[index % 3] for index in range(node_count)] if has_zones else None,
        zone_round_trips_s=[each / 1000 for each in zone_round_trips_ms or ()],
        noisy_client_count=noisy_client_count,
        first_node_count=first_node_count,
        replaced_client_count=replaced_client_count,
        has_access_traffic=has_access_traffic,
        other_federation_count=other_federation_count,
        seals_history=seals_history,
        starts_with_previous_release=starts_with_previous_release,
    )
    _exit_with_report(report)


@main.command("resize")
@click.argument("output_directory", type=click.Path(path_type=Path))
@click.argument("node_counts", nargs=-1, required=True, type=click.IntRange(1, 31))
@click.option(
    "--step-faults",
    "scenario",
    type=click.Choice(get_args(Scenario)),
    default="none",
    is_flag=False,
    flag_value="failures",
    help="In each step of each resize, fail or partition a minority, or upgrade a third of the nodes.",
)
@click.option("--tls/--no-tls", default=True)
@_add_traffic_options
def resize_local(
    output_directory: Path,
    node_counts: tuple[int, ...],
    scenario: Scenario,
    tls: bool,
    settings: TrafficSettings,
) -> None:
    """Resize one local cluster to each of NODE_COUNTS under load, and wipe a minority after each."""
    if settings.encoding != "float32":
        raise click.UsageError("resize supports only --encoding float32")
    if scenario == "upgrade" and min(node_counts) < 3:
        raise click.UsageError("--step-faults=upgrade needs NODE_COUNTS of at least 3")
    if scenario == "partitions":
        _enter_namespaces()
    directory = _create_output_directory(output_directory)
    _exit_with_report(run_resizes(directory, node_counts, settings, scenario=scenario, tls=tls))


@main.command("suite")
@click.argument("output_directory", type=click.Path(path_type=Path))
@click.option("--seed", default=1)
@click.option("--encoding", default="float32", type=click.Choice(get_args(Encoding)))
@click.option("--stage", "stage_names", multiple=True, type=click.Choice(STAGE_NAMES), default=STAGE_NAMES)
def run_suite(output_directory: Path, seed: int, encoding: Encoding, stage_names: tuple[str, ...]) -> None:
    """Run the stages in turn, each on several clusters in parallel. Needs root."""
    stages = create_stages(_create_output_directory(output_directory), seed, encoding)
    statuses = set().union(*(run_stage(stages[name]) for name in stage_names))
    sys.exit(1 if statuses - {0, LATE_SYNC_STATUS} else max(statuses))


@main.command("burst")
@click.argument("output_directory", type=click.Path(path_type=Path))
@click.option("--fault", "fault_name", required=True, type=click.Choice(BURST_FAULTS))
@add_load_options
def run_burst(
    output_directory: Path,
    fault_name: str,
    process_count: int,
    node_count: int,
    tls: bool,
    fault_node: int,
    fault_count: int,
    fault_start_s: float | None,
    fault_duration_s: float | None,
    **workload_fields: Any,
) -> None:
    """Run the load of `fedkin bench burst` with a fault that needs root."""
    workload, nodes = Workload(**workload_fields), list_failing_nodes(fault_node, fault_count, node_count)
    _enter_namespaces()
    directory = _create_output_directory(output_directory)
    with LocalCluster(node_count, directory=directory, tls=tls, node_command=LAUNCHER) as cluster:
        injector = IsolatedInjector(cluster, workload.seed, BURST_DISK_SIZE_BYTES)
        target = load_admin_file(cluster.admin_path)
        enroll_fleet(target, workload, Partition(), FederationSettings())
        with BurstRunner(target, workload, Partition(), process_count) as runner:
            runner.preload_clients()
            context = getattr(injector, fault_name)(nodes)
            fault = Fault(f"{fault_name} nodes {nodes}", context, fault_start_s, fault_duration_s)
            report = burst_report.create_report(runner.run_burst(fault=fault))
    click.echo(burst_report.format_report(report))
    sys.exit(not report.is_successful)


@main.command("load")
@click.argument("admin_file", type=_EXISTING_FILE)
@click.argument("history_path", type=click.Path(path_type=Path))
@click.option("--duration-s", default=60.0, help="SIGUSR1 ends the traffic earlier.")
@click.option("--read-back-delay-s", default=0.0, help="Wait before the read-back. SIGUSR1 ends the wait.")
@click.option(
    "--verify/--no-verify", default=True, help="Also require every upload to be durable at the end."
)
@click.option(
    "--check/--no-check", default=True, help="With several machines, use the command check instead."
)
@_add_traffic_options
def load_cluster(
    admin_file: Path,
    history_path: Path,
    duration_s: float,
    read_back_delay_s: float,
    verify: bool,
    check: bool,
    settings: TrafficSettings,
) -> None:
    """Create a federation on an existing cluster, load it, and read back. The faults are up to you."""

    async def wait_for_signal(timeout_s: float) -> None:
        event = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, event.set)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(event.wait(), timeout_s)

    async def run_traffic(admin: AdminClient) -> None:
        admin_token = load_admin_file(admin_file).admin_token
        async with open_traffic(admin, settings, history_path, admin_token) as traffic:
            async with traffic.run_clients():
                await wait_for_signal(duration_s)
            click.echo("the traffic has ended", err=True)
            await wait_for_signal(read_back_delay_s)
            await traffic.read_back()
            if verify:
                traffic.recorder.writer.write_event(verify_durability(admin))

    if history_path.exists():
        raise click.UsageError(f"history_path {history_path} already exists")
    with AdminClient.from_file(admin_file) as admin:
        asyncio.run(run_traffic(admin))
    if check:
        _exit_with_report(create_report(load_history([history_path])))


@main.command("check")
@click.argument("history_paths", nargs=-1, required=True, type=_EXISTING_FILE)
@click.option(
    "--timing", is_flag=True, help="Add the checks of timing.py. The histories must list every fault."
)
def check_files(history_paths: tuple[Path, ...], timing: bool) -> None:
    """Merge saved histories of one federation and check them."""
    _exit_with_report(create_report(load_history(history_paths), timing))


if __name__ == "__main__":
    try:
        main()
    except FedkinError as error:
        sys.exit(f"Error: {error}")
