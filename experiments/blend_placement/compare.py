"""Runs the placement prototypes under the load generator of `fedkin bench burst` and prints a table.

Usage: python experiments/blend_placement/compare.py --nodes 5
"""

import contextlib
import functools
import itertools
import logging
import multiprocessing
import socket
import tempfile
from collections.abc import Iterator, Sequence
from multiprocessing.process import BaseProcess
from typing import Any

import click
import structlog
import uvloop
from broadcast import BroadcastNode
from similarity import SimilarityNode, SimilarityStandbyNode, assign_homes
from slices import SliceNode

from fedkin.client.admin_file import AdminFile
from fedkin.client.transport import Transport
from fedkin.cluster.config import Member, NodeConfig
from fedkin.simulation.burst.generator import LoadGenerator
from fedkin.simulation.burst.report import Report, create_report
from fedkin.simulation.burst.runner import BurstRunner, Fault
from fedkin.simulation.burst.workload import Operation, Partition, Workload
from fedkin.testing.node_process import LOOPBACK_HOST, reserve_port, wait_until

PLACEMENTS = {
    "broadcast": BroadcastNode,
    "similarity": SimilarityNode,
    "similarity-standby": SimilarityStandbyNode,
    "slices": SliceNode,
}
FLEETS = {
    "clustered": {"fleet": "clustered"},
    "continuous": {"fleet": "continuous"},
    "alike": {"fleet": "alike"},
    "hub": {"fleet": "clustered", "has_hub": True},
}
COLUMNS = (
    "placement|fleet|fault|completed|peer bytes / model|CPU ms|RSS MB, max|load ratio|p50 ms|p99 ms|max ms"
)


class HomeFirstGenerator(LoadGenerator):
    """Connects each client to its home node, and then to the home's standby if there is one."""

    def __init__(self, homes: Sequence[int], preferred_count: int, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._homes = homes
        self._preferred_count = preferred_count

    def _create_transport(self, operation: Operation) -> Transport:
        transport = super()._create_transport(operation)
        urls, home = self._target.endpoints, self._homes[operation.client_index]
        ranks = {urls[(home + step) % len(urls)]: step for step in range(self._preferred_count)}
        transport._endpoints.sort(key=lambda endpoint: ranks.get(endpoint.url, len(urls)))
        return transport


def run_node(placement: str, config: NodeConfig, workload: Workload) -> None:
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.WARNING))
    logging.getLogger("aiohttp.server").disabled = True  # It reports every abandoned attempt.
    bytes(30 * 2**20)  # Freeing one large block raises glibc's mmap and trim thresholds.
    uvloop.run(PLACEMENTS[placement](config, workload).serve())


def is_listening(member: Member) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex((member.host, member.http_port)) == 0


@contextlib.contextmanager
def start_cluster(
    placement: str, node_count: int, workload: Workload
) -> Iterator[tuple[AdminFile, BaseProcess]]:
    """Yield the cluster's endpoints and the process of node 0."""
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="fedkin-placement-"))
        ports = [stack.enter_context(reserve_port()).getsockname()[1] for _ in range(4 * node_count)]
        members = [Member(LOOPBACK_HOST, *ports[index::node_count]) for index in range(node_count)]
        processes = []
        for index in range(node_count):
            config = NodeConfig(
                format_version=1,
                cluster_id="experiment",
                node_index=index,
                members=members,
                data_directory=f"{directory}/{index}",
                admin_token_hash="",
                peer_secret="experiment",
            )
            process = multiprocessing.get_context("spawn").Process(
                target=run_node, args=(placement, config, workload)
            )
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
            processes.append(process)
        wait_until(lambda: all(map(is_listening, members)), "all nodes listen", 180)
        yield (
            AdminFile(1, [config.get_endpoint(index) for index in range(node_count)], "unused"),
            processes[0],
        )


def format_row(placement: str, fleet: str, report: Report) -> str:
    latency = report.latencies["sync"]
    cells = [
        placement,
        f"hub, in {report.hub_share:.0%}" if report.workload.has_hub else fleet,
        report.fault or "none",
        f"{latency.completed_count}/{latency.count}" + (" WRONG" if report.violation_count else ""),
        f"{report.peer_bytes_per_sync / (4 * report.workload.parameter_count):.2f}",
        f"{report.server_cpu_ms_per_sync:.1f}",
        f"{max(node.resident_mb for node in report.nodes):.0f}",
        f"{report.max_node_load_ratio:.2f}",
        *(f"{value:.0f}" for value in (latency.p50_ms, latency.p99_ms, latency.max_ms)),
    ]
    return f"| {' | '.join(cells)} |"


@contextlib.contextmanager
def kill_process(process):
    process.kill()
    yield


@click.command(context_settings={"show_default": True})
@click.option("--nodes", "node_count", default=5)
@click.option("--clients", "client_count", default=1000)
@click.option("--parameters", "parameter_count", default=200_000)
@click.option("--syncs", "sync_count", default=600)
@click.option("--duration", "duration_s", default=15.0)
@click.option(
    "--placement", "placements", multiple=True, default=list(PLACEMENTS), type=click.Choice(PLACEMENTS)
)
@click.option("--fleet", "fleets", multiple=True, default=list(FLEETS), type=click.Choice(FLEETS))
def main(node_count: int, placements: Sequence[str], fleets: Sequence[str], **workload_fields: Any) -> None:
    """Preload the clients, measure one burst, and measure another with node 0 killed at its peak."""
    click.echo(f"| {COLUMNS.replace('|', ' | ')} |\n{'|---' * (COLUMNS.count('|') + 1)}|")
    for fleet, placement in itertools.product(fleets, placements):
        workload = Workload(retry_share=0, read_share=0, **FLEETS[fleet], **workload_fields)
        create_generator = LoadGenerator
        if issubclass(node_type := PLACEMENTS[placement], SimilarityNode):
            homes = assign_homes(workload, node_count)
            create_generator = functools.partial(HomeFirstGenerator, homes, 1 + node_type.has_standby)
        with (
            start_cluster(placement, node_count, workload) as (target, first_node),
            BurstRunner(target, workload, Partition(), 2, create_generator) as runner,
        ):
            for _ in range(2):  # The second pass fills the caches with each client's final neighbors.
                runner.preload_clients()
            for fault in (None, Fault("kill", kill_process(first_node))):
                click.echo(format_row(placement, fleet, create_report(runner.run_burst(fault=fault))))


if __name__ == "__main__":
    main()
