"""What sketches and the top-k limit cost, against the same rule on exact parameters and all pairs.

    python -m experiments.weighting.exact_pairs

A sketch with at least as many elements as the model is exact. Its size is compiled into the kernels, so
the exact runs use a temporary copy of the package with a larger SKETCH_SIZE.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import fedkin
from fedkin.protocol.messages import FederationSettings
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.fleets import create_fleet
from fedkin.simulation.evaluation.runner import run_rounds

EXACT_SKETCH_SIZES = {"types-wide": 204800}
SEEDS = (1, 2, 3)


def print_error(label: str, fleet_name: str, neighbor_count: int, seed: int) -> None:
    aggregator = ServerAggregator(
        create_fleet(fleet_name, seed), FederationSettings(neighbor_count=neighbor_count)
    )
    print(f"{fleet_name:14}seed {seed}  {label:18}{run_rounds(aggregator).error:.4f}", flush=True)


def start_runs(
    directory: Path, label: str, fleet_name: str, neighbor_count: int
) -> list[subprocess.Popen[bytes]]:
    command = [sys.executable, __file__, "--run", label, fleet_name, str(neighbor_count)]
    environment = os.environ | {"PYTHONPATH": str(directory), "OMP_NUM_THREADS": "1"}
    return [subprocess.Popen([*command, str(seed)], env=environment) for seed in SEEDS]


def compare_runs(temporary_directory: Path) -> None:
    package = Path(fedkin.__file__).parent
    processes = []
    for fleet_name, sketch_size in EXACT_SKETCH_SIZES.items():
        directory = temporary_directory / fleet_name
        shutil.copytree(package, directory / "fedkin", ignore=shutil.ignore_patterns("__pycache__"))
        path = directory / "fedkin/attention/sketch.py"
        path.write_text(re.sub(r"(?m)^SKETCH_SIZE = \d+", f"SKETCH_SIZE = {sketch_size}", path.read_text()))
        processes += start_runs(package.parent, "sketches, top 32", fleet_name, 32)
        processes += start_runs(directory, "exact, all pairs", fleet_name, 256)
    if any([process.wait() for process in processes]):  # noqa: C419 (waits for every process)
        sys.exit("a run failed")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--run", nargs=4, help="Internal: label, fleet, neighbor count and seed of one run.")
    if run := parser.parse_args().run:
        print_error(run[0], run[1], int(run[2]), int(run[3]))
    else:
        with tempfile.TemporaryDirectory() as name:
            compare_runs(Path(name))
