"""What sketches and the top-k limit cost, against the same rule on exact parameters and all pairs.

    python -m experiments.weighting.exact_pairs

A sketch with at least as many elements as the model is exact. Its size is compiled into the kernels, so
the exact runs use a temporary copy of the package with a larger SKETCH_SIZE.
"""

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

# fleet: (exact sketch size, seeds)
FLEETS = {"types": (1024, 3), "ring": (1024, 3), "subtle-types": (1024, 3), "types-wide": (204800, 1)}


def print_errors(label: str, fleet_name: str, neighbor_count: int) -> None:
    settings = FederationSettings(neighbor_count=neighbor_count)
    seeds = range(1, FLEETS[fleet_name][1] + 1)
    errors = [run_rounds(ServerAggregator(create_fleet(fleet_name, seed), settings)).error for seed in seeds]
    print(f"{fleet_name:14}{label:22}{sum(errors) / len(errors):.4f}", flush=True)


def start_run(directory: Path, label: str, fleet_name: str, neighbor_count: int) -> subprocess.Popen[bytes]:
    command = [sys.executable, __file__, label, fleet_name, str(neighbor_count)]
    return subprocess.Popen(command, env=os.environ | {"PYTHONPATH": str(directory), "OMP_NUM_THREADS": "1"})


def compare_runs(temporary_directory: Path) -> None:
    package = Path(fedkin.__file__).parent
    processes = []
    for fleet_name, (sketch_size, _) in FLEETS.items():
        directory = temporary_directory / fleet_name
        shutil.copytree(package, directory / "fedkin", ignore=shutil.ignore_patterns("__pycache__"))
        path = directory / "fedkin/attention/sketch.py"
        path.write_text(re.sub(r"(?m)^SKETCH_SIZE = \d+", f"SKETCH_SIZE = {sketch_size}", path.read_text()))
        processes.append(start_run(package.parent, "sketches, top 32", fleet_name, 32))
        processes.append(start_run(directory, "exact, all pairs", fleet_name, 256))
    if any([process.wait() for process in processes]):  # noqa: C419 (waits for every process)
        sys.exit("a run failed")


if __name__ == "__main__":
    if len(sys.argv) > 1:
        print_errors(sys.argv[1], sys.argv[2], int(sys.argv[3]))
    else:
        with tempfile.TemporaryDirectory() as name:
            compare_runs(Path(name))
