"""Times every interface but the sync itself, on a local cluster with a loaded fleet.

Usage: python benchmarks/interfaces.py
The fleet has small models, so that 120,000 clients fit on one machine. A second federation of 100
clients with full-size models serves the reads, the audit and the client's CPU time.
"""

import functools
import statistics
import subprocess
import sys
import time
from collections.abc import Callable

import click
import psutil

from fedkin import Client, Credentials
from fedkin.client.admin.admin_file import load_admin_file
from fedkin.client.http.event_loop import run_blocking
from fedkin.client.http.transport import Request, Transport
from fedkin.protocol.messages import FederationSettings
from fedkin.simulation.burst.fleet import SyntheticFleet
from fedkin.simulation.burst.runner import BurstRunner
from fedkin.simulation.burst.target import derive_token, enroll_fleet
from fedkin.simulation.burst.workload import Partition, Workload, get_client_id
from fedkin.testing import LocalCluster

FULL_SIZE_WORKLOAD = Workload(client_count=100)
CLIENT_ID = get_client_id(1)


def print_duration(
    name: str, run: Callable[[], object], repeat_count: int = 1, clock=time.perf_counter
) -> None:
    durations_ms = []
    for _ in range(repeat_count):
        start = clock()
        run()
        durations_ms.append(1000 * (clock() - start))
    click.echo(f"| {name} | {statistics.median(durations_ms):,.1f} | {max(durations_ms):,.1f} |")


def run_python(*arguments: str) -> None:
    subprocess.run([sys.executable, *arguments], check=True, stdout=subprocess.DEVNULL)


def load_fleet(cluster: LocalCluster, workload: Workload) -> None:
    target = load_admin_file(cluster.admin_path)
    size = f"{workload.client_count:,} clients"
    print_duration(
        f"Enroll {size}", lambda: enroll_fleet(target, workload, Partition(), FederationSettings())
    )
    with BurstRunner(target, workload, Partition(), 3) as runner:
        print_duration(f"Sync {size} once", runner.preload_clients)


def measure_client(cluster: LocalCluster) -> None:
    federation, fleet = FULL_SIZE_WORKLOAD.federation, SyntheticFleet(FULL_SIZE_WORKLOAD)
    token = derive_token(load_admin_file(cluster.admin_path), federation, 1)
    uploads = iter([fleet.schema.unpack(fleet.generate_payload(1, sequence)) for sequence in range(61)])
    credentials = Credentials(cluster.endpoints, federation, CLIENT_ID, token)
    with Client(credentials, cluster.directory / "client") as client:
        version = client.sync(next(uploads)).version
        print_duration("Client.sync", lambda: client.sync(next(uploads)), 30)
        print_duration("Client.sync, client CPU", lambda: client.sync(next(uploads)), 30, time.process_time)
        print_duration("Client.get_model", client.get_model, 30)
        print_duration("Client.get_lineage", lambda: client.get_lineage(version), 30)


def measure_administration(cluster: LocalCluster, federation: str) -> None:
    transport = Transport(cluster.endpoints[:1], cluster.admin_token, timeout_s=120)
    prefix = f"/v1/federations/{federation}"
    paths = ["/metrics", "/v1/cluster", "/v1/cluster/activity", "/v1/cluster/uploads?limit=100"]
    for path in [*paths, f"{prefix}/fleet", f"{prefix}/signals", f"{prefix}/clients/{CLIENT_ID}/history"]:
        request = Request("GET", path)
        name = f"GET {path.replace(prefix, '...')}"
        print_duration(name, lambda request=request: run_blocking(transport.send(request, bool)), 5)
    run_blocking(transport.close())
    print_duration("List all clients", lambda: cluster.admin.list_clients(federation), 3)
    print_duration("Rotate a token", lambda: cluster.admin.rotate_client(federation, get_client_id(2)), 10)
    audit = ["-m", "fedkin", "audit", "model", "--admin-file", str(cluster.admin_path)]
    print_duration(
        "fedkin audit model", lambda: run_python(*audit, FULL_SIZE_WORKLOAD.federation, CLIENT_ID), 3
    )


def measure_restarts(cluster: LocalCluster) -> None:
    for name, stop_node in (("SIGTERM", cluster.stop_node), ("SIGKILL", cluster.kill_node)):
        stop_node(0)
        print_duration(f"Node ready after {name}", functools.partial(cluster.start_node, 0))
    resident_bytes = psutil.Process(cluster.get_node_pid(0)).memory_info().rss
    click.echo(f"\nThe restarted node has {resident_bytes / 1e6:,.0f} MB resident.")


@click.command(context_settings={"show_default": True})
@click.option("--nodes", "node_count", default=3)
@click.option("--clients", "client_count", default=120_000, type=click.IntRange(min=3))
@click.option("--parameters", "parameter_count", default=1000, type=click.IntRange(min=1))
def main(node_count: int, client_count: int, parameter_count: int) -> None:
    """Print a table of durations."""
    click.echo("| Operation | Median ms | Maximum ms |\n|---|---|---|")
    for statement in ("pass", "import fedkin", "from fedkin import Client"):
        print_duration(f"python -c '{statement}'", functools.partial(run_python, "-c", statement), 5)
    workload = Workload(client_count=client_count, parameter_count=parameter_count)
    with LocalCluster(node_count) as cluster:
        load_fleet(cluster, workload)
        load_fleet(cluster, FULL_SIZE_WORKLOAD)
        measure_client(cluster)
        measure_administration(cluster, workload.federation)
        measure_restarts(cluster)


if __name__ == "__main__":
    main()
