"""The runs of the long suite. Those of one stage run in parallel, each in its own network namespace."""

import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import TypeAlias

SYNC_COUNTS = {3: 95_000, 5: 65_000, 9: 40_000}
"""By node count. A sync costs more CPU on more nodes."""
DURATION_S = 900
LARGE_PARAMETER_COUNT = 4_200_000
"""Above 16 MB in float32, at which the nodes extend their timeouts."""
RESIZE_NODE_COUNTS = ("1", "3", "5", "9", "15", "5", "1")
STAGE_NAMES = (
    "faults",
    "models",
    "differences",
    "upgrades",
    "transfers",
    "access",
    "overload",
    "resize",
    "resize-faults",
)
ISOLATION_COMMAND = ("unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh")

Stage: TypeAlias = dict[Path, list[str]]
"""The command of each run, by its output directory."""


def create_stages(output_directory: Path, seed: int, encoding: str) -> dict[str, Stage]:
    def create_fault_run(name: str, node_count: int, *options: str) -> Stage:
        command = [sys.executable, "-m", "faults", "run", str(output_directory / name)]
        command += [f"--nodes={node_count}", f"--encoding={encoding}", f"--seed={100 * seed + node_count}"]
        return {output_directory / name: [*command, "--credential-change-interval-s=3", *options]}

    def create_scenario_run(name: str, duration_s: int = 150) -> Stage:
        command = [sys.executable, "-m", "experiments.promise_check.run_local", name]
        options = [f"--duration-s={duration_s}", "--writes-per-s=6"]
        return {
            output_directory / name: [*ISOLATION_COMMAND, *command, str(output_directory / name), *options]
        }

    def create_resize_run(name: str, *options: str, node_counts: Sequence[str] = RESIZE_NODE_COUNTS) -> Stage:
        command = [
            sys.executable,
            "-m",
            "faults",
            "resize",
            str(output_directory / name),
            *node_counts,
        ]
        return {
            output_directory / name: [
                *command,
                f"--seed={seed}",
                "--syncs-per-s=10",
                "--client-count=40",
                *options,
            ]
        }

    faults: Stage = {}
    for node_count, sync_count in SYNC_COUNTS.items():
        load = (f"--syncs={sync_count}", f"--syncs-per-s={1.3 * sync_count / DURATION_S:.0f}")
        faults |= create_fault_run(f"nodes-{node_count}", node_count, *load, *["--zones"] * (node_count == 9))
    large_load = (f"--parameter-count={LARGE_PARAMETER_COUNT}", "--client-count=12", "--syncs-per-s=1")
    node_faults = [f"--only={name}" for name in ("kill", "pause", "wipe", "partition", "cut_power")]
    return {
        "faults": faults,
        "models": create_fault_run("large", 3, *large_load)
        | create_fault_run("fedamp", 7, "--weighting-rule=fedamp", "--syncs-per-s=50")
        | create_fault_run("rollback", 5, "--replaced-clients=24", "--syncs-per-s=20", *node_faults)
        | create_fault_run("extension", 5, "--extension-count=6", "--syncs-per-s=30", *node_faults)
        | create_fault_run("shared", 5, "--other-federations=2", "--seal-history", "--syncs-per-s=20")
        | create_fault_run("slice", 9, "--only=slice", "--syncs-per-s=30"),
        "differences": create_fault_run("differences", 3, "--uses-differences=true", "--syncs-per-s=30"),
        "upgrades": create_fault_run("upgrade", 5, "--only=upgrade", "--syncs-per-s=50")
        | create_fault_run(
            "release-upgrade",
            5,
            "--only=upgrade",
            "--from-previous-release",
            "--faults=19",
            "--syncs-per-s=50",
        ),
        "transfers": create_scenario_run("move")
        | create_scenario_run("restore")
        | create_scenario_run("site-loss", 270),
        "access": create_fault_run("access", 3, "--access", "--syncs-per-s=20", "--faults=30"),
        "overload": create_fault_run("noisy", 3, "--noisy-clients=1500", "--syncs-per-s=20", "--faults=20"),
        "resize": create_resize_run("resize"),
        "resize-faults": create_resize_run("resize-faults", "--step-faults")
        | create_resize_run("resize-partitions", "--step-faults=partitions", node_counts=("3", "5", "9", "3"))
        | create_resize_run("resize-upgrade", "--step-faults=upgrade", node_counts=("3", "5", "9", "3"))
        | create_fault_run("resized", 3, "--resize-from=1", "--syncs-per-s=20"),
    }


def run_stage(stage: Stage) -> set[int]:
    """Print each run's report, and return the exit statuses."""
    processes = {}
    for directory, command in stage.items():
        with (
            directory.with_suffix(".report").open("w") as report,
            directory.with_suffix(".log").open("w") as log,
        ):
            processes[directory] = subprocess.Popen(command, stdout=report, stderr=log)
    for directory, process in processes.items():
        print(f"{directory} exited with status {process.wait()}")
        print(directory.with_suffix(".report").read_text(), flush=True)
    return {process.returncode for process in processes.values()}
