"""Measures the continuous backup: its cost in a burst, its requests, and the time until a restore serves.

All further arguments go to `fedkin bench burst`.
"""

import argparse
import collections
import math
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from fedkin.client.transfer import restore_from_archive
from fedkin.testing import LocalCluster

SETTINGS = {"archive_interval_s": 2.0}
"""The default of a real cluster."""


def count_requests(cluster: LocalCluster) -> dict[str, float]:
    counts = collections.defaultdict[str, float](float)
    for endpoint in cluster.endpoints:
        with urllib.request.urlopen(f"{endpoint}/metrics") as response:
            for family in text_string_to_metric_families(response.read().decode()):
                for sample in (
                    each for each in family.samples if each.name == "fedkin_backup_requests_total"
                ):
                    counts[sample.labels["operation"]] += sample.value
    return dict(counts)


def get_lag_s(cluster: LocalCluster) -> float:
    archive = cluster.admin.get_cluster_status().archive
    return max(archive.backup_lags_s.values(), default=0.0) if archive else 0.0


def run_burst(node_count: int, archive: Path | None, arguments: list[str]) -> str:
    """Return the name of the largest federation."""
    with LocalCluster(node_count, archive=archive, node_settings=SETTINGS) as cluster:
        command = [sys.executable, "-m", "fedkin", "bench", "burst", "--admin-file", str(cluster.admin_path)]
        started_at, max_lag_s = time.monotonic(), 0.0
        with subprocess.Popen([*command, *arguments]) as burst:
            while (lag_s := get_lag_s(cluster)) or burst.poll() is None:
                max_lag_s = max(max_lag_s, lag_s)
                time.sleep(1)
        print(
            f"In {time.monotonic() - started_at:.0f} s: highest lag {max_lag_s:.1f} s, "
            f"requests {count_requests(cluster)}"
        )
        return max(cluster.admin.list_federations(), key=lambda each: each.client_count).name


def run_restore(node_count: int, archive: Path, name: str, timeout_s: float = math.inf) -> None:
    paths = list(archive.glob("backups/*/*"))
    print(f"The backups have {len(paths)} objects and {sum(path.stat().st_size for path in paths):,} bytes")
    with LocalCluster(node_count, archive=archive, node_settings=SETTINGS) as cluster:
        started_at = time.monotonic()
        restore_from_archive(cluster.admin, name)
        print(f"Restored after {time.monotonic() - started_at:.1f} s")
        cluster.admin.resume_federation(name, confirm=name, take_over=True)
        print(f"Resumed after {time.monotonic() - started_at:.1f} s")
        while (
            cursor := cluster.admin.get_phase(name).backfill
        ) and time.monotonic() < started_at + timeout_s:
            time.sleep(0.2)
        progress = f"is at {cursor.describe_progress()}" if cursor else "ended"
        print(f"The backfill {progress} after {time.monotonic() - started_at:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--no-archive", action="store_true", help="The baseline for the cost.")
    options, arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        name = run_burst(options.nodes, None if options.no_archive else Path(directory), arguments)
        if not options.no_archive:
            run_restore(options.nodes, Path(directory), name)


if __name__ == "__main__":
    main()
