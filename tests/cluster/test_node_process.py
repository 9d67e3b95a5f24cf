"""The signals and ports of a local node."""

import os
import signal
import socket
import sys

import psutil
import pytest

from fedkin.cluster.local.node_process import NodeProcess, wait_until
from fedkin.testing import LocalCluster


def test_pause_returns_only_after_a_process_on_a_busy_core_has_stopped(tmp_path):
    core = min(os.sched_getaffinity(0))
    script = f"import os; os.sched_setaffinity(0, [{core}]); print(flush=True)\nwhile True: pass"
    log_path = tmp_path / "log"
    process, competitor = (NodeProcess([sys.executable, "-c", script], log_path) for _ in range(2))
    try:
        wait_until(lambda: log_path.read_text() == "\n\n", "both processes run")
        for _ in range(10):
            process.pause()
            assert psutil.Process(process.pid).status() == psutil.STATUS_STOPPED
            process.send_signal(signal.SIGCONT)
    finally:
        process.kill()
        competitor.kill()


def assert_reserved(ports):
    """The kernel assigns a port only if a socket without SO_REUSEADDR could bind it."""
    for port in ports:
        with socket.socket() as other, pytest.raises(OSError, match="already in use"):
            other.bind(("127.0.0.1", port))


@pytest.mark.parametrize("is_resumed", [False, True])
def test_ports_of_a_kept_cluster_stay_reserved(tmp_path, monkeypatch, is_resumed):
    if is_resumed:
        monkeypatch.setattr("fedkin.cluster.local.nodes.extend_reservations", list)  # As after 60 s.
    cluster = LocalCluster(1, directory=tmp_path)
    cluster.close()
    if is_resumed:
        cluster = LocalCluster(1, directory=tmp_path)
    assert_reserved(cluster.configs[0].member.ports)
    cluster.close()
