"""Zones that fail, and zones with a real packet delay between them."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from faults.history import FaultEvent, load_history
from faults.network import Network
from faults.report import format_report
from faults.runner import HISTORY_NAME, LAUNCHER, run_faults
from faults.schedule import ZONE_FAILURE, generate_episodes
from faults.suite import ISOLATION_COMMAND
from fedkin.testing import LocalCluster
from fedkin.testing.node_faults import kill_nodes
from fedkin.testing.node_process import wait_until
from tests.faults.test_fault_suite import SETTINGS
from tests.http.raw_client import read_metrics
from tests.server.test_grid import Fleet, sum_metric

ROUND_TRIP_S = 0.07


def test_promises_hold_while_zones_fail_and_return(tmp_path):
    episodes = itertools.islice(generate_episodes(5, False, 1, {ZONE_FAILURE}, has_zones=True), 3)
    report = run_faults(tmp_path, 5, episodes, SETTINGS, zones=list("abcab"))
    assert not report.violations, format_report(report)
    failures = [
        each.node_indexes for each in load_history([tmp_path / HISTORY_NAME]).select_events(FaultEvent)
    ]
    assert len(failures) == 3 and all(nodes in ([0, 3], [1, 4], [2]) for nodes in failures)


@pytest.mark.skipif(
    os.geteuid() != 0 or not (Path("/dev/net/tun").exists() and shutil.which("nft") and shutil.which("ip")),
    reason="needs root, a TUN device, nftables and iproute2",
)
def test_distant_zone_is_measured_and_is_not_slow():
    subprocess.run(
        [*ISOLATION_COMMAND, sys.executable, "-m", "tests.faults.test_distant_zones"],
        check=True,
        cwd=Path(__file__).parents[2],
    )


def read_election_timeout_ms(cluster, previous_pid):
    with contextlib.suppress(psutil.Error):
        if (pid := cluster.get_etcd_pid(0)) not in (None, previous_pid):
            flags = dict(each.partition("=")[::2] for each in psutil.Process(pid).cmdline())
            return int(flags.get("--election-timeout", 0))
    return 0


def check_distant_zone():
    with LocalCluster(zones=list("abc"), node_command=LAUNCHER) as cluster:
        network = Network(cluster.configs[0].members)
        with network.delay_packets([(0, 2), (1, 2), (2, 0), (2, 1)], ROUND_TRIP_S / 2):
            with kill_nodes(cluster, range(3)):
                pass  # Only new connections are delayed.
            cluster.wait_until_ready()
            fleet = Fleet(cluster)
            for _ in range(30):
                fleet.sync_all()
            assert read_metrics(cluster, 0)["fedkin_zone_round_trip_seconds", "c"] >= ROUND_TRIP_S
            assert sum_metric(cluster, "fedkin_node_slow", [2]) == 0
            fleet.wait_until_all_nodes_hold_all()
            fleet.audit_models()
            os.kill(etcd_pid := cluster.get_etcd_pid(0), signal.SIGKILL)
            assert wait_until(lambda: read_election_timeout_ms(cluster, etcd_pid), "etcd restarts") >= 700


if __name__ == "__main__":
    check_distant_zone()
