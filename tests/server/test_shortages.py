"""A node outlasts a shortage of descriptors or memory, and the failure of a task that holds no data."""

import errno
import sys

import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import read_metrics
from tests.server.test_side_failures import FAIL_ON_MARKER, sync_model
from tests.server.test_slow_blends import create_patched_command, enroll_client

# As with a /proc that is mounted with hidepid=1.
HIDDEN_PROCESSES = """
import psutil

def list_processes(*arguments, **options):
    raise psutil.AccessDenied(1)

psutil.Process.children = psutil.process_iter = list_processes
"""
JOURNAL_SHORTAGE = """
import os, sys
from fedkin.protocol import files

def open_path(path, *arguments, original=os.open, **options):
    if str(path).endswith(".journal") and os.path.exists(sys.argv[-1] + ".fail"):
        raise OSError({error_number}, "injected shortage")
    return original(path, *arguments, **options)

os.open, files.DESCRIPTOR_TIMEOUT_S = open_path, 0.1
"""


def test_nodes_measure_etcd_without_listing_other_processes():
    with LocalCluster(3, node_command=create_patched_command(HIDDEN_PROCESSES)) as cluster:
        sync_model(enroll_client(cluster), 1)
        wait_until(
            lambda: read_metrics(cluster)["fedkin_etcd_cpu_seconds_total"] > 0, "etcd's time is counted"
        )
        assert "job_failed" not in cluster.get_log_path(0).read_text()


@pytest.mark.parametrize("error_number", [errno.EMFILE, errno.ENFILE, errno.ENOMEM])
def test_checkpoint_is_repeated_after_a_shortage(error_number):
    command = create_patched_command(JOURNAL_SHORTAGE.format(error_number=error_number))
    with LocalCluster(1, node_command=command) as cluster:
        client = enroll_client(cluster)
        (marker_path := cluster.directory / "node-0" / "node.toml.fail").touch()
        sync_model(client, 1)
        wait_until(lambda: "injected shortage" in cluster.get_log_path(0).read_text(), "a checkpoint fails")
        marker_path.unlink()
        sync_model(client, 2)
        cluster.stop_node(0)
        cluster.start_node(0)
        assert [client.send("GET", f"/uploads/{sequence}").status for sequence in (1, 2)] == [200, 200]


@pytest.mark.parametrize(
    ("module", "owner", "method"),
    [
        ("fedkin.server.monitoring", "metrics", "read_cpu_time_s"),
        ("fedkin.server.dashboard.activity", "ActivityRecorder", "_fetch_reply"),
        ("fedkin.server.http.quota_file", "QuotaFile", "save_quota"),
        ("fedkin.server.operations.audit_log", "AuditWriter", "flush_entries"),
        ("fedkin.server.http.handshakes", "HandshakeControl", "exchange_counts"),
    ],
)
def test_node_serves_after_an_exception_in_a_periodic_task(module, owner, method):
    script = FAIL_ON_MARKER.format(module=module, owner=owner, method=method)
    with LocalCluster(1, node_command=[sys.executable, "-c", script]) as cluster:
        client = enroll_client(cluster)
        (marker_path := cluster.directory / "node-0" / "node.toml.fail").touch()
        wait_until(lambda: "injected failure" in cluster.get_log_path(0).read_text(), "the task fails", 120)
        sync_model(client, 1)
        marker_path.unlink()
        sync_model(client, 2)
