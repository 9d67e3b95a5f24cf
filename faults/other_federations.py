"""Further recorded federations, so that the rounds have rows of several sizes, encodings and rules."""

import contextlib
import itertools
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from faults.report import LATE_SYNC_STATUS
from fedkin.testing.local_cluster import LocalCluster
from fedkin.testing.node_process import wait_until

_VARIANTS = (
    ("--encoding=float32", "--parameter-count=700", "--weighting-rule=fedamp"),
    ("--encoding=int8", "--parameter-count=9000"),
)
_LOAD_OPTIONS = ("--client-count=32", "--syncs-per-s=8", "--credential-change-interval-s=5")
_START_TIMEOUT_S = 120


@contextlib.contextmanager
def run_other_federations(cluster: LocalCluster, directory: Path, count: int, seed: int) -> Iterator[None]:
    """Raises `AssertionError` at its end if a check fails. Those checks do not permit a restore."""
    processes: dict[Path, subprocess.Popen[bytes]] = {}
    try:
        for index, variant in zip(range(count), itertools.cycle(_VARIANTS)):
            path = directory / f"other-{index}.jsonl"
            command = [sys.executable, "-m", "faults", "load", str(cluster.admin_path), str(path)]
            command += [f"--federation={path.stem}", f"--seed={seed + index}", "--duration-s=inf"]
            with path.with_suffix(".report").open("w") as report:
                processes[path] = subprocess.Popen([*command, *_LOAD_OPTIONS, *variant], stdout=report)
        wait_until(
            lambda: all(path.exists() and path.read_bytes().count(b"\n") > 1 for path in processes),
            "the other federations have traffic",
            _START_TIMEOUT_S,
        )
        yield
        for process in processes.values():
            process.send_signal(signal.SIGUSR1)
        for path, process in processes.items():
            # Their histories lack the faults, so they count the syncs during an outage as late.
            assert process.wait() in (0, LATE_SYNC_STATUS), f"see {path.with_suffix('.report')}"
    finally:
        for process in processes.values():
            process.kill()
            process.wait()
