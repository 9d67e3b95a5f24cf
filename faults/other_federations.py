"""Further recorded federations, so that the rounds have rows of several sizes, encodings and rules."""

import contextlib
import itertools
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from faults.checker import Violation
from faults.history import FaultEvent, History, load_history
from faults.report import Report, create_report, format_report
from fedkin.testing.local_cluster import LocalCluster
from fedkin.testing.node_process import wait_until

_VARIANTS = (
    ("--encoding=float32", "--parameter-count=700", "--weighting-rule=fedamp"),
    ("--encoding=int8", "--parameter-count=9000"),
)
_LOAD_OPTIONS = ("--client-count=32", "--syncs-per-s=8", "--credential-change-interval-s=5", "--no-check")
_START_TIMEOUT_S = 120


@contextlib.contextmanager
def run_other_federations(cluster: LocalCluster, directory: Path, count: int, seed: int) -> Iterator[None]:
    """Record their histories for `check_other_federations`. They do not permit a restore."""
    processes: dict[Path, subprocess.Popen[bytes]] = {}
    try:
        for index, variant in zip(range(count), itertools.cycle(_VARIANTS)):
            path = directory / f"other-{index}.jsonl"
            command = [sys.executable, "-m", "faults", "load", str(cluster.admin_path), str(path)]
            command += [f"--federation={path.stem}", f"--seed={seed + index}", "--duration-s=inf"]
            processes[path] = subprocess.Popen([*command, *_LOAD_OPTIONS, *variant])
        wait_until(
            lambda: all(path.exists() and path.read_bytes().count(b"\n") > 1 for path in processes),
            "the other federations have traffic",
            _START_TIMEOUT_S,
        )
        yield
        for process in processes.values():
            process.send_signal(signal.SIGUSR1)
        for path, process in processes.items():
            assert process.wait() == 0, f"the load of {path.stem} exited with status {process.returncode}"
    finally:
        for process in processes.values():
            process.kill()
            process.wait()


def check_other_federations(
    directory: Path, faults: list[FaultEvent], checks_timing: bool, report: Report
) -> None:
    """Check each history with the cluster's `faults`, save its report, and add its violations to `report`."""
    for path in sorted(directory.glob("other-*.jsonl")):
        history = load_history([path])
        other = create_report(History(history.header, [*history.events, *faults]), checks_timing)
        path.with_suffix(".report").write_text(format_report(other))
        report.violations += [
            Violation(each.promise, f"{path.stem}: {each.message}") for each in other.violations
        ]
        for promise, count in other.violation_counts.items():
            report.violation_counts[promise] = report.violation_counts.get(promise, 0) + count
