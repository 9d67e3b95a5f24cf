"""A failure beside a node's data costs nothing, or stops the node with its cause."""

import fcntl
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters

FAIL_ON_MARKER = """
import os, sys
from {module} import {owner}
from fedkin.cli import main
original = {owner}.{method}
def fail_on_marker(*arguments):
    if os.path.exists(sys.argv[-1] + ".fail"):
        raise RuntimeError("injected failure")
    return original(*arguments)
{owner}.{method} = fail_on_marker
main()
"""


def sync_model(client, sequence):
    path, body = f"/uploads/{sequence}?return=model", create_body(sequence, 10)
    wait_until(lambda: client.send("PUT", path, body).status == 200, f"upload {sequence} is acknowledged")


def create_full_pipe(path, stack):
    os.mkfifo(path)
    stack.callback(os.close, descriptor := os.open(path, os.O_RDWR | os.O_NONBLOCK))
    fcntl.fcntl(descriptor, fcntl.F_SETPIPE_SZ, 4096)
    with suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")


@pytest.mark.parametrize("fault", ["full", "frozen"])
def test_nodes_with_unwritable_logs_survive_a_peer_restart_and_an_etcd_crash(fault):
    cluster = LocalCluster(3)
    cluster.get_log_tail = lambda index: "the log is not readable"
    with ExitStack() as stack:
        for path in map(cluster.get_log_path, range(3)):
            path.symlink_to("/dev/full") if fault == "full" else create_full_pipe(path, stack)
        stack.enter_context(cluster)
        cluster.create_federation("f", create_parameters(size=10))
        client = RawClient.enroll(cluster, "f")
        cluster.kill_node(2)
        sync_model(client, 1)
        cluster.start_node(2)
        os.kill(etcd_pid := cluster.get_etcd_pid(0), 9)
        wait_until(lambda: cluster.get_etcd_pid(0) not in (None, etcd_pid), "etcd is restarted")
        for index in range(3):
            sync_model(client.select_node(index), 2 + index)


@pytest.mark.parametrize(
    ("module", "owner", "method"),
    [
        ("fedkin.cluster.network.peers", "Peers", "_maintain_link"),
        ("fedkin.server.sync.links", "Link", "_send_request"),
    ],
)
def test_node_exits_with_the_error_that_ends_a_task_or_thread(module, owner, method):
    script = FAIL_ON_MARKER.format(module=module, owner=owner, method=method)
    with LocalCluster(3, node_command=[sys.executable, "-c", script]) as cluster:
        cluster.create_federation("f", create_parameters(size=10))
        client = RawClient.enroll(cluster, "f")
        (cluster.directory / "node-0" / "node.toml.fail").touch()
        with suppress(OSError):
            client.send("PUT", "/uploads/1", create_body(1, 10))
        wait_until(lambda: not cluster.is_node_running(0), "node 0 exits", 30)
        assert "RuntimeError: injected failure" in cluster.get_log_path(0).read_text()


def test_node_creates_no_file_in_the_temporary_directory(tmp_path, monkeypatch):
    (temporary_directory := tmp_path / "temporary").mkdir()
    os.utime(temporary_directory, (0, 0))
    monkeypatch.setenv("SQLITE_TMPDIR", str(temporary_directory))
    with LocalCluster(1) as cluster, ThreadPoolExecutor(16) as executor:
        cluster.create_federation("f", create_parameters(size=10))
        client_ids = [f"store-{index}" for index in range(200)]
        cluster.create_credentials("f", client_ids)
        clients = [RawClient.enroll(cluster, "f", client_id) for client_id in client_ids]
        for sequence in (1, 2, 3):
            list(executor.map(sync_model, clients, [sequence] * len(clients)))
        cluster.admin.erase_client("f", client_ids[0], confirm=client_ids[0])
        wait_until(lambda: "purge_finished" in cluster.get_log_path(0).read_text(), "it purges", 120)
    assert temporary_directory.stat().st_mtime == 0


def test_time_without_a_quorum_does_not_count_as_age():
    retention_s = 30
    with LocalCluster(3) as cluster:
        cluster.create_federation(
            "f", create_parameters(size=10), upload_retention_s=retention_s, history_retention_s=retention_s
        )
        client, started_at = RawClient.enroll(cluster, "f"), time.monotonic()
        for sequence in (1, 2):
            sync_model(client, sequence)
        time.sleep(3)
        for index in (1, 2):
            cluster.pause_node(index)
        time.sleep(outage_s := retention_s + 5)
        for index in (1, 2):
            cluster.resume_node(index)
        wait_until(lambda: client.send("GET", "/uploads/1").status == 410, "upload 1 expires", 120)
        # Of the outage, one interval between two reports counts.
        assert time.monotonic() - started_at - outage_s > retention_s - 4
