"""Measures CPU per sync and throughput of any release's nodes, with this checkout's checked load generator.

The nodes use TLS and `int8`, and each sync opens a connection. It needs 32 cores and 20 GB of disk.

    python benchmarks/sync_throughput.py
    python benchmarks/sync_throughput.py --python ../release-0.4.0/.venv/bin/python --rows small,federations
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import click

# Release 0.4.0 has no archive by default, and no argument for it.
CLUSTER_PROGRAM = """
import inspect, sys
from fedkin.testing import LocalCluster
options = {"archive": None} if "archive" in inspect.signature(LocalCluster).parameters else {}
with LocalCluster(int(sys.argv[1]), directory=sys.argv[2], tls=True, **options):
    print(flush=True)
    sys.stdin.read()
"""
COMMON_OPTIONS = "--encoding int8 --retry-share 0 --read-share 0 --front-share 0"
SATURATION = "--syncs 200000 --time-limit 7 --concurrency"
ROWS = {
    "low": (5, "--parameters 200000 --clients 1000 --syncs 700 --duration 7 --processes 2"),
    "large": (5, f"--parameters 200000 --clients 2000 {SATURATION} 480 --processes 12"),
    "small": (5, f"--parameters 11000 --clients 6000 {SATURATION} 720 --processes 18"),
    "federations": (
        5,
        f"--parameters 11000 --clients 6000 --federations 200 {SATURATION} 720 --processes 18",
    ),
    "fifteen": (15, f"--parameters 200000 --clients 2000 {SATURATION} 1200 --processes 10"),
}


def run_row(name: str, directory: Path) -> None:
    path = directory / f"{name}.json"
    options = f"{COMMON_OPTIONS} {ROWS[name][1]}".split()
    command = [sys.executable, "-m", "fedkin", "bench", "burst", *options, "--json", path]
    result = subprocess.run(
        [*command, "--admin-file", directory / "admin.toml"], capture_output=True, text=True
    )
    if not path.exists() or not path.stat().st_size:
        raise click.ClickException(f"row {name} has no report: {result.stderr[-500:]}")
    report = json.loads(path.read_text())
    syncs = report["latencies"]["sync"]
    print(
        f"{name}: {report['syncs_per_s']:.0f} syncs/s, {report['server_cpu_ms_per_sync']:.2f} ms CPU "
        f"(etcd {report['etcd_cpu_ms_per_sync']:.2f}), p50 {syncs['p50_ms']:.0f} ms, "
        f"p99 {syncs['p99_ms']:.0f} ms, "
        f"{syncs['completed_count']} of {syncs['count']} complete, {report['violation_count']} wrong, "
        f"{report['mean_input_count']:.1f} inputs, "
        f"generator {report['generator_cpu_ms_per_operation']:.1f} ms",
        flush=True,
    )


@click.command()
@click.option("--python", default=sys.executable, help="The interpreter of the nodes.")
@click.option("--rows", default=",".join(ROWS))
def main(python: str, rows: str) -> None:
    for node_count in (5, 15):
        if not (names := [name for name in rows.split(",") if ROWS[name][0] == node_count]):
            continue
        with tempfile.TemporaryDirectory() as directory:
            command = [python, "-c", CLUSTER_PROGRAM, str(node_count), directory]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as cluster:
                if not cluster.stdout.readline():
                    raise click.ClickException("the cluster did not start")
                for name in names:
                    run_row(name, Path(directory))


if __name__ == "__main__":
    main()
