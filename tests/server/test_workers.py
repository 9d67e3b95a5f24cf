"""Nodes with worker processes, on real clusters."""

import os
import resource
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters, read_metrics
from tests.server.test_sync_service import Fleet


def has_exited(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize("tls", [False, True])
def test_nodes_with_different_worker_counts_serve_each_other(tls):
    cluster = LocalCluster(3, tls=tls, node_settings={"worker_count": 1})
    for index, count in enumerate([0, 1, 3]):
        path = cluster.directory / f"node-{index}" / "node.toml"
        path.write_text(path.read_text().replace("worker_count = 1", f"worker_count = {count}"))
    with cluster:
        assert [len(cluster.get_worker_pids(index)) for index in range(3)] == [0, 1, 3]
        fleet = Fleet(cluster, "demand", client_count=12)
        digests = [model.digest for model in fleet.sync_all()]
        cluster.wipe_node(2)
        cluster.start_node(2)
        wait_until(lambda: cluster.admin.get_cluster_status().tolerable_failure_count, "node 2 is repaired")
        cluster.kill_node(0)
        assert fleet.read_digests() == digests
        assert len(fleet.sync_all()[-1].lineage) > 1


def test_node_stops_when_a_worker_exits_and_workers_exit_with_their_node():
    with LocalCluster(1, node_settings={"worker_count": 2}) as cluster:
        fleet = Fleet(cluster, "demand")
        digests = [model.digest for model in fleet.sync_all()]
        killed_pid, other_pid = cluster.get_worker_pids(0)
        os.kill(killed_pid, signal.SIGKILL)
        wait_until(lambda: not cluster.is_node_running(0), "the node exits")
        assert f"worker process {killed_pid} has exited" in cluster.get_log_tail(0)
        assert has_exited(other_pid)

        cluster.start_node(0)
        assert fleet.read_digests() == digests
        worker_pids = cluster.get_worker_pids(0)
        os.kill(cluster.get_node_pid(0), signal.SIGKILL)
        wait_until(lambda: all(map(has_exited, worker_pids)), "the workers exit")


def test_metrics_include_the_workers():
    size = 100_000
    with LocalCluster(3, node_settings={"worker_count": 1}) as cluster:
        sync_count = len(Fleet(cluster, "demand", size=size).sync_all())
        metrics = [read_metrics(cluster, index) for index in range(3)]
        assert sum(item["fedkin_peer_sent_bytes_total"] for item in metrics) > sync_count * 4 * size
        for item in metrics:
            other_cpu_s = item["process_cpu_seconds_total"] + item["fedkin_etcd_cpu_seconds_total"]
            assert item["fedkin_node_cpu_seconds_total"] > other_cpu_s - 0.05 > 0


def test_workers_have_the_open_file_limit_of_their_node():
    command = ["sh", "-c", 'ulimit -Sn 256 && exec "$@"', "sh", sys.executable, "-m", "fedkin"]
    with LocalCluster(1, node_settings={"worker_count": 1}, node_command=command) as cluster:
        pids = [cluster.get_node_pid(0), *cluster.get_worker_pids(0)]
        main_limit, worker_limit = (resource.prlimit(pid, resource.RLIMIT_NOFILE)[0] for pid in pids)
        assert worker_limit == main_limit > 256


def test_paused_worker_gets_no_new_requests():
    with ThreadPoolExecutor(8) as executor, LocalCluster(1, node_settings={"worker_count": 2}) as cluster:
        cluster.create_federation("demand", create_parameters())
        clients = [RawClient.enroll(cluster, "demand") for _ in range(32)]
        os.kill(cluster.get_worker_pids(0)[0], signal.SIGSTOP)
        wait_until(lambda: "worker_unresponsive" in cluster.get_log_tail(0), "a probe is overdue")
        responses = executor.map(lambda client: client.send("PUT", "/uploads/1", create_body()), clients)
        assert {response.status for response in responses} == {200}
