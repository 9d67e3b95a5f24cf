"""Measures a lost slice and the repair of a wiped node on a local cluster.

Local nodes share their cores and disk. So only their bytes and CPU time predict separate machines.
"""

import contextlib
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np
import psutil

from fedkin.client.admin.admin_file import load_admin_file
from fedkin.protocol.files import write_atomically
from fedkin.protocol.messages import FederationSettings
from fedkin.simulation.burst.report import create_report, format_report
from fedkin.simulation.burst.runner import BurstRunner, Fault
from fedkin.simulation.burst.target import enroll_fleet
from fedkin.simulation.burst.workload import Partition, Workload
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("lost-slice")
@click.option("--nodes", "node_count", default=15)
@click.option("--clients", "client_count", default=2400)
@click.option("--syncs-per-s", default=40)
@click.option("--duration-s", default=20)
@click.option(
    "--gil-hold-ms", default=0.0, help="Added to each handover of the GIL; tenfold on two survivors."
)
def measure_lost_slice(
    node_count: int, client_count: int, syncs_per_s: int, duration_s: int, gil_hold_ms: float
) -> None:
    """Run a burst without a failure, one in which all holders of a slice die, and one more without them."""
    workload = Workload(
        client_count=client_count,
        encoding="int8",
        sync_count=syncs_per_s * duration_s,
        duration_s=duration_s,
        front_share=0,
        read_share=0,
        retry_share=0,
        timeout_s=60,
    )
    command = [sys.executable, str(Path(__file__).with_name("throttled_node.py"))]
    with LocalCluster(node_count, tls=True, node_command=command) as cluster, contextlib.ExitStack() as stack:
        target, shard = load_admin_file(cluster.admin_path), Partition(0, 1)
        runner = stack.enter_context(BurstRunner(target, workload, shard, 1))
        enroll_fleet(target, workload, shard, FederationSettings())
        runner.preload_clients()
        for node in range(node_count if gil_hold_ms else 0):
            hold_ms = gil_hold_ms * (10 if node in (2, node_count - 1) else 1)
            write_atomically(cluster.directory / f"node-{node}" / "gil_hold_ms", str(hold_ms).encode())

        @contextlib.contextmanager
        def kill_holders() -> Iterator[None]:
            for node in range(1, node_count, node_count // 3):
                cluster.kill_node(node)
            yield

        for name, fault in (
            ("healthy", None),
            ("failure", Fault("kill slice 1", kill_holders(), 1)),
            ("degraded", None),
        ):
            result = runner.run_burst(None, fault)
            click.echo(f"{name}\n{format_report(create_report(result))}")


@main.command("repair")
@click.option("--nodes", "node_count", default=9)
@click.option("--federations", "federation_count", default=1)
@click.option("--uploads", "upload_count", default=3000)
@click.option("--parameters", "parameter_count", default=51_500)
def measure_repair(node_count: int, federation_count: int, upload_count: int, parameter_count: int) -> None:
    """Wipe the last node, and time it from its first answer until it is ready."""
    with LocalCluster(node_count, tls=True) as cluster:
        sizes = [parameter_count + 64 * index for index in range(federation_count)]
        for index, size in enumerate(sizes):
            cluster.create_federation(f"f{index}", {"w": np.zeros(size, np.float32)})
        client_count = max(32, federation_count)
        clients = [
            cluster.create_client(f"f{index % federation_count}", f"c{index}")
            for index in range(client_count)
        ]

        def send_upload(index: int) -> None:
            clients[index].upload(
                {"w": np.random.default_rng().random(sizes[index % federation_count], np.float32)}
            )

        with ThreadPoolExecutor(32) as executor:
            for _ in range(upload_count // client_count):
                list(executor.map(send_upload, range(client_count)))
        cluster.wipe_node(node := node_count - 1)
        log_path = cluster.get_log_path(node)
        start_count = log_path.read_text().count("node_serving")
        cluster.start_node(node, wait=False)
        wait_until(lambda: log_path.read_text().count("node_serving") > start_count, "the node serves", 120)
        started_at = time.monotonic()
        processes = [psutil.Process(cluster.get_node_pid(index)) for index in range(node_count)]
        start_times_s = [sum(each.cpu_times()[:2]) for each in processes]
        wait_until(
            lambda: cluster.admin.get_cluster_status().nodes[node].state == "ready", "it is ready", 600
        )
        duration_s, size_bytes = (
            time.monotonic() - started_at,
            cluster.admin.get_cluster_status().nodes[node].fragment_bytes,
        )
        times_s = np.array([sum(each.cpu_times()[:2]) for each in processes]) - start_times_s
        click.echo(
            f"{size_bytes / 1e6:.0f} MB in {duration_s:.2f} s, {upload_count / duration_s:.0f} uploads/s"
        )
        click.echo(f"CPU seconds by node: {times_s.round(2).tolist()}")


if __name__ == "__main__":
    main()
