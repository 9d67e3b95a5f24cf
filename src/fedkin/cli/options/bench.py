"""The options that describe a benchmark's load, its local cluster and the extent of its fault."""

from collections.abc import Callable
from typing import Any, TypeVar, get_args

import click

from fedkin.cli.options.parameter_types import POSITIVE_INTEGER
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, Encoding
from fedkin.simulation.burst.workload import FleetKind, Workload

F = TypeVar("F", bound=Callable[..., None])

_DEFAULTS = Workload()
_SHARE = click.FloatRange(0, 1)
_SECONDS = click.FloatRange(0, 1e9, min_open=True)
_TIME = click.FloatRange(0, 1e9)


def _create_workload_option(flag: str, field: str, help_text: str, **options: Any) -> Callable[[Any], Any]:
    return click.option(flag, field, default=getattr(_DEFAULTS, field), help=help_text, **options)


_OPTIONS = [
    _create_workload_option("--clients", "client_count", "Enrolled clients.", type=POSITIVE_INTEGER),
    _create_workload_option(
        "--parameters",
        "parameter_count",
        "float32 values per model.",
        type=click.IntRange(1, MAX_PAYLOAD_BYTES // 4),
    ),
    _create_workload_option(
        "--federations",
        "federation_count",
        "Federations, which share the clients by Zipf's law.",
        type=POSITIVE_INTEGER,
    ),
    _create_workload_option(
        "--min-parameters",
        "min_parameter_count",
        "Spread several federations' model sizes from this to --parameters.",
        type=POSITIVE_INTEGER,
    ),
    _create_workload_option(
        "--encoding", "encoding", "The federation's encoding.", type=click.Choice(get_args(Encoding))
    ),
    _create_workload_option(
        "--syncs", "sync_count", "Syncs in the burst, over all shards.", type=POSITIVE_INTEGER
    ),
    _create_workload_option("--duration", "duration_s", "Seconds in which the syncs arrive.", type=_SECONDS),
    _create_workload_option(
        "--concurrency",
        "concurrency",
        "Keep this many syncs in progress instead (saturation).",
        type=POSITIVE_INTEGER,
    ),
    _create_workload_option(
        "--time-limit", "time_limit_s", "Seconds after which --concurrency stops.", type=_SECONDS
    ),
    _create_workload_option(
        "--front-share", "front_share", "Syncs in four fronts at 9 x the mean rate.", type=_SHARE
    ),
    _create_workload_option("--retry-share", "retry_share", "Repeated uploads per sync.", type=_SHARE),
    _create_workload_option("--read-share", "read_share", "Model reads per sync.", type=_SHARE),
    _create_workload_option(
        "--slow-link-share", "slow_link_share", "Clients on 1 to 3 Mbit/s links.", type=_SHARE
    ),
    _create_workload_option(
        "--storm-share", "storm_share", "Clients that reconnect at the peak.", type=_SHARE
    ),
    _create_workload_option(
        "--storm-duration", "storm_duration_s", "Seconds in which they reconnect.", type=_SECONDS
    ),
    _create_workload_option(
        "--surge",
        "surge_syncs_per_s",
        "Further syncs per second from the peak on.",
        type=click.FloatRange(0, 1e5),
    ),
    _create_workload_option(
        "--surge-duration", "surge_duration_s", "Seconds of the surge.", type=click.FloatRange(0, 3600)
    ),
    _create_workload_option(
        "--fleet", "fleet", "How clients resemble each other.", type=click.Choice(get_args(FleetKind))
    ),
    _create_workload_option(
        "--hub", "has_hub", "Make one client every client's nearest neighbor.", is_flag=True
    ),
    _create_workload_option("--keep-alive", "keep_alive", "Reuse connections between syncs.", is_flag=True),
    _create_workload_option("--timeout", "timeout_s", "The clients' timeout_s.", type=_SECONDS),
    _create_workload_option(
        "--seed", "seed", "Seed of the fleet and the schedule.", type=click.IntRange(0, 2**32)
    ),
    click.option(
        "--processes", "process_count", default=3, type=POSITIVE_INTEGER, help="Generator processes."
    ),
    click.option(
        "--nodes", "node_count", default=5, type=POSITIVE_INTEGER, help="Size of the local cluster."
    ),
    click.option("--tls", is_flag=True, help="Use TLS in the local cluster."),
    click.option(
        "--fault-node", default=0, type=click.IntRange(min=0), help="Index of the first failing node."
    ),
    click.option("--fault-count", default=1, type=POSITIVE_INTEGER, help="Number of adjacent failing nodes."),
    click.option(
        "--fault-at", "fault_start_s", type=_TIME, help="Seconds until the fault.  [default: the peak]"
    ),
    click.option(
        "--fault-duration",
        "fault_duration_s",
        type=_TIME,
        help="Seconds until the nodes return.  [default: never]",
    ),
]


def add_load_options(function: F) -> F:
    for option in reversed(_OPTIONS):
        function = option(function)
    return function


def list_failing_nodes(first_index: int, count: int, node_count: int) -> list[int]:
    if first_index >= node_count or count > node_count:
        raise click.UsageError(
            f"--fault needs a --fault-node below {node_count} and a --fault-count of at most {node_count}"
        )
    return [(first_index + offset) % node_count for offset in range(count)]
