"""Server CPU per sync at saturation: Flower beside fedkin on one and five nodes, on loopback without TLS.

Usage: python benchmarks/flower/compare.py
The first run installs Flower from PyPI into its own virtual environment.
"""

import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import click

from fedkin.testing.node_process import reserve_port

DIRECTORY = Path(__file__).parent
FLOWER_ENVIRONMENT = {
    "FLWR_TELEMETRY_ENABLED": "0",
    "FLWR_DISABLE_UPDATE_CHECK": "1",
    "FLWR_LOG_LEVEL": "ERROR",
    # fedkin's nodes tune malloc in the same way, and idle BLAS threads would add CPU time.
    "MALLOC_MMAP_THRESHOLD_": str(32 * 2**20),
    "MALLOC_TRIM_THRESHOLD_": str(2**34),
    "OMP_NUM_THREADS": "1",
}
WARM_UP_ROUND_COUNT = 2
CLIENT_PROCESS_COUNT = 2
FLOWER_TIMEOUT_S = 900


def install_flower(environment_directory: Path) -> Path:
    python = environment_directory / "bin" / "python"
    if not python.exists():
        subprocess.run([sys.executable, "-m", "venv", environment_directory], check=True)
    subprocess.run(
        [
            python,
            "-m",
            "pip",
            "install",
            "-q",
            "-r",
            DIRECTORY / "requirements.txt",
            "-e",
            DIRECTORY.parents[1],
        ],
        check=True,
    )
    return python


def measure_flower(
    python: Path, encoding: str, client_count: int, parameter_count: int, repeat_count: int
) -> list[tuple]:
    """Return (CPU ms per sync, syncs per second) of each round after the warm-up."""
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(reserve_port()).getsockname()[1]
        environment = os.environ | FLOWER_ENVIRONMENT
        environment["FLWR_HOME"] = stack.enter_context(tempfile.TemporaryDirectory())

        def start_script(name: str, *arguments: int) -> subprocess.Popen:
            command = [python, DIRECTORY / name, *map(str, (port, encoding, *arguments))]
            process = stack.enter_context(subprocess.Popen(command, env=environment, stdout=subprocess.PIPE))
            stack.callback(process.kill)
            return process

        server = start_script("server.py", client_count, parameter_count, WARM_UP_ROUND_COUNT + repeat_count)
        for part in range(CLIENT_PROCESS_COUNT):
            first, stop = (client_count * index // CLIENT_PROCESS_COUNT for index in (part, part + 1))
            start_script("clients.py", first, stop - first, parameter_count)
        output, _ = server.communicate(timeout=FLOWER_TIMEOUT_S)
        if server.returncode:
            raise click.ClickException(f"the Flower server exited with code {server.returncode}")
    rounds = [json.loads(line) for line in output.splitlines()[WARM_UP_ROUND_COUNT:]]
    return [(item["cpu_ms_per_sync"], item["syncs_per_s"]) for item in rounds]


def measure_fedkin(
    node_count: int, encoding: str, client_count: int, parameter_count: int, repeat_count: int
) -> list[tuple]:
    """The same figures for passes in which every client syncs four times, after as many warm-up passes.

    Flower has all clients in one round. The generator needs this concurrency to fill fedkin's rounds too.
    """
    with tempfile.NamedTemporaryFile() as file:
        options = {
            "--nodes": node_count,
            "--encoding": encoding,
            "--clients": client_count,
            "--parameters": parameter_count,
            "--syncs": 4 * client_count,
            "--concurrency": min(128 * node_count, client_count),
            "--processes": 8,
            "--repeats": WARM_UP_ROUND_COUNT - 1 + repeat_count,
            "--json": file.name,
        }
        arguments = [f"{name}={value}" for name, value in options.items()]
        command = [sys.executable, "-m", "fedkin", "bench", "burst", "--keep-alive", *arguments]
        subprocess.run(command, check=True, stdout=sys.stderr)
        reports = [json.loads(line) for line in file][-repeat_count:]
    return [(report["server_cpu_ms_per_sync"], report["syncs_per_s"]) for report in reports]


@click.command(context_settings={"show_default": True})
@click.option("--clients", "client_count", default=1000, type=click.IntRange(100, 1000))
@click.option("--parameters", "parameter_count", default=200_000, type=click.IntRange(min=1000))
@click.option("--repeats", "repeat_count", default=3, type=click.IntRange(min=1))
@click.option("--flower-environment", default=".tools/flower", type=click.Path(path_type=Path))
@click.option("--flower-python", type=click.Path(exists=True), help="An interpreter that already has Flower.")
@click.option("--encoding", default="float32", type=click.Choice(["float32", "int8"]))
@click.option("--nodes", "node_counts", default=[1, 5], multiple=True, type=click.IntRange(1, 31))
def main(
    flower_environment: Path, flower_python: str | None, encoding: str, node_counts: list[int], **sizes: int
) -> None:
    """Print a table of server CPU per sync. Flower's gRPC server accepts at most 1,000 clients."""
    python = Path(flower_python) if flower_python else install_flower(flower_environment)
    results = {
        f"Flower, {name}": measure_flower(python, name, **sizes) for name in sorted({"float32", encoding})
    }
    baselines_ms = {name: statistics.median(cpu_ms for cpu_ms, _ in rows) for name, rows in results.items()}
    for node_count in node_counts:
        results[f"fedkin, {encoding}, N = {node_count}"] = measure_fedkin(node_count, encoding, **sizes)
    columns = [
        "System",
        "CPU ms per sync, median",
        "Range",
        *(f"Ratio to {name}" for name in baselines_ms),
        "Syncs/s",
    ]
    click.echo(f"| {' | '.join(columns)} |\n{'|---' * len(columns)}|")
    for name, rows in results.items():
        cpu_ms, rates = zip(*rows, strict=True)
        median_ms = statistics.median(cpu_ms)
        ratios = " | ".join(f"{median_ms / baseline_ms:.2f}" for baseline_ms in baselines_ms.values())
        click.echo(
            f"| {name} | {median_ms:.1f} | {min(cpu_ms):.1f} to {max(cpu_ms):.1f} | "
            f"{ratios} | {statistics.median(rates):.0f} |"
        )


if __name__ == "__main__":
    main()
