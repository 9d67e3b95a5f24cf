"""Measures what the dashboard costs the node that serves it, and how fast it answers.

Usage: python benchmarks/dashboard.py --clients 120000
The latency of /healthz, requested in a loop, is the probe of the node's event loop.
"""

import functools
import http.client
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import click
import numpy as np
import psutil

from fedkin.client.admin.admin_file import load_admin_file
from fedkin.protocol.messages import FederationSettings
from fedkin.server.dashboard.cache import MAX_LIFETIME_S
from fedkin.simulation.burst.runner import BurstRunner
from fedkin.simulation.burst.target import enroll_fleet
from fedkin.simulation.burst.workload import Partition, Workload, get_client_id
from fedkin.testing import LocalCluster

PROBE_PAUSE_S = 0.02
SUSTAINED_DURATION_S = 60
CONCURRENT_REQUEST_COUNT = 16


def time_request(cluster: LocalCluster, path: str) -> float:
    member = cluster.configs[0].member
    start_time = time.perf_counter()
    with closing(http.client.HTTPConnection(member.host, member.http_port)) as connection:
        connection.request("GET", path, headers={"Authorization": f"Bearer {cluster.admin_token}"})
        response = connection.getresponse()
        body = response.read()
    assert response.status == 200, body
    return time.perf_counter() - start_time


def print_cost(cluster: LocalCluster, name: str, run: Callable[[], object]) -> None:
    process = psutil.Process(cluster.get_node_pid(0))
    start_time, start_cpu_s = time.perf_counter(), sum(process.cpu_times()[:2])
    probes_s = []
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(lambda: (run(), time.perf_counter() - start_time)[1])
        while not (future.done() and probes_s):
            probes_s.append(time_request(cluster, "/healthz"))
            time.sleep(PROBE_PAUSE_S)
    cpu_s = sum(process.cpu_times()[:2]) - start_cpu_s
    figures = (future.result(), cpu_s, np.quantile(probes_s, 0.99), max(probes_s))
    click.echo(f"| {name} | {' | '.join(f'{1000 * figure:,.0f}' for figure in figures)} |")


def poll_like_browser(cluster: LocalCluster, intervals_s: dict[str, int]) -> None:
    start_time = time.monotonic()
    for second in range(SUSTAINED_DURATION_S):
        for path in (path for path, interval_s in intervals_s.items() if second % interval_s == 0):
            time_request(cluster, path)
        time.sleep(max(0, start_time + second + 1 - time.monotonic()))


@click.command(context_settings={"show_default": True})
@click.option("--clients", "client_count", default=12_000, type=click.IntRange(min=3))
def main(client_count: int) -> None:
    """Print a table of costs."""
    workload = Workload(client_count=client_count, parameter_count=1000)
    prefix = f"/v1/federations/{workload.federation}"
    page_path, client_path = f"{prefix}/fleet/clients?limit=15", f"{prefix}/clients/{get_client_id(1)}"
    paths = {
        "Overview": "/v1/cluster/overview",
        "Activity": "/v1/cluster/activity",
        "Client list, first": page_path,
        "Client list, cached": page_path,
        "Client search": f"{page_path}&search=77",
        "Client list, new order": f"{page_path}&order=self_weight",
        "Client list, last page": f"{page_path}&direction=descending&offset={client_count - 3}",
        "Map, first": f"{prefix}/fleet",
        "Map, cached": f"{prefix}/fleet",
        "Signals": f"{prefix}/signals",
        "History": f"{client_path}/history",
        "Neighbors": f"{client_path}/neighbors",
    }
    intervals_s = {"/v1/cluster/overview": 2, "/v1/cluster/activity": 5, page_path: 5}
    intervals_s |= {f"{prefix}/signals": 10, f"{prefix}/fleet": 30}
    with LocalCluster(3) as cluster:
        target = load_admin_file(cluster.admin_path)
        enroll_fleet(target, workload, Partition(), FederationSettings())
        with BurstRunner(target, workload, Partition(), 3) as runner:
            runner.preload_clients()
        click.echo("| Activity | Duration, ms | Node CPU, ms | Probe p99, ms | Probe maximum, ms |")
        click.echo("|---|---|---|---|---|")
        print_cost(cluster, "No dashboard", lambda: poll_like_browser(cluster, {}))
        for name, path in paths.items():
            print_cost(cluster, name, lambda path=path: time_request(cluster, path))
        time.sleep(MAX_LIFETIME_S)  # Lets the caches expire.
        print_cost(cluster, "One open dashboard", lambda: poll_like_browser(cluster, intervals_s))
        time.sleep(MAX_LIFETIME_S)
        with ThreadPoolExecutor(CONCURRENT_REQUEST_COUNT) as executor:
            requests = CONCURRENT_REQUEST_COUNT * list(paths.values())
            send_request = functools.partial(time_request, cluster)
            name = f"All requests, {CONCURRENT_REQUEST_COUNT} at a time"
            print_cost(cluster, name, lambda: list(executor.map(send_request, requests)))


if __name__ == "__main__":
    main()
