"""What an operator relies on: the API description, metrics, alerts, a load balancer and restarts."""

import contextlib
import itertools
import os
import re
import select
import signal
import socket
import socketserver
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import psutil
import pytest
import safetensors.numpy

from fedkin import Client
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters, read_metrics, read_response

REPOSITORY = Path(__file__).parents[2]
BODY = create_body(1.0)


class LoadBalancer(socketserver.ThreadingTCPServer):
    """Forwards each TCP connection to the next node that accepts it. It has no health checks."""

    daemon_threads = True

    def __init__(self, cluster):
        super().__init__(("127.0.0.1", 0), None)
        self._addresses = [(config.member.host, config.member.http_port) for config in cluster.configs]
        self._connection_counter = itertools.count()

    def finish_request(self, request, client_address):
        start = next(self._connection_counter) % len(self._addresses)
        for address in self._addresses[start:] + self._addresses[:start]:
            with contextlib.suppress(ConnectionRefusedError), socket.create_connection(address) as upstream:
                return self._forward_bytes({request: upstream, upstream: request})

    def _forward_bytes(self, destinations):
        with contextlib.suppress(OSError):
            while True:
                for source in select.select(destinations, [], [])[0]:
                    if not (data := source.recv(2**18)):
                        return
                    destinations[source].sendall(data)


def test_rolling_restart_fails_no_sync_directly_or_behind_a_load_balancer(tmp_path):
    stop_event = threading.Event()
    sync_counts = [0] * 6

    def run_client(index, credentials):
        with Client(credentials, tmp_path / str(index), keep_alive=index < 2) as client:
            while not stop_event.wait(0.05):
                model = client.sync(create_parameters(sync_counts[index] + index / 10, size=1000))
                sync_counts[index] += 1
                assert model.receipt.sequence == sync_counts[index] <= model.version
                assert not model.is_stale

    def wait_for_syncs():
        start_counts = sync_counts.copy()
        wait_until(
            lambda: (
                any(future.done() for future in futures) or all(map(int.__gt__, sync_counts, start_counts))
            ),
            "every client has synced again",
        )

    with (
        LocalCluster(3, tls=True) as cluster,
        LoadBalancer(cluster) as balancer,
        ThreadPoolExecutor(7) as executor,
    ):
        cluster.create_federation("chain", create_parameters(size=1000))
        credentials = cluster.create_credentials("chain", [f"store-{index}" for index in range(6)])
        balancer_url = f"https://127.0.0.1:{balancer.server_address[1]}"
        credentials[::2] = [
            msgspec.structs.replace(each, endpoints=[balancer_url]) for each in credentials[::2]
        ]
        executor.submit(balancer.serve_forever)
        futures = [executor.submit(run_client, *entry) for entry in enumerate(credentials)]
        try:
            for index in range(3):
                wait_for_syncs()
                cluster.stop_node(index)
                wait_for_syncs()
                cluster.start_node(index)
                wait_until(
                    lambda: cluster.admin.get_cluster_status().tolerable_failure_count == 1,
                    "the node is repaired",
                )
            wait_for_syncs()
        finally:
            stop_event.set()
            errors = [future.exception() for future in futures]
            balancer.shutdown()
        assert errors == [None] * 6
        assert [each.sequence for each in cluster.admin.list_clients("chain")] == sync_counts


def test_stopping_node_finishes_an_admitted_sync_and_takes_no_new_connection():
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters())
        client = RawClient.enroll(cluster, "chain")
        with client.connect(), client.start_upload(1, len(BODY)) as connection:
            os.kill(cluster.get_node_pid(0), signal.SIGTERM)
            wait_until(lambda: not cluster.is_node_ready(0), "the node drains")
            connection.sendall(BODY)
            response = read_response(connection)
            assert (response.status, response.body[-800_012:]) == (200, BODY[-800_012:])
            wait_until(lambda: not cluster.is_node_running(0), "the node has exited")
        assert "node_stopped" in cluster.get_log_tail(0)


def test_http_port_is_not_shared_with_another_process(cluster):
    member = cluster.configs[0].member
    with pytest.raises(OSError, match="in use"):
        socket.create_server((member.host, member.http_port), reuse_port=True)


def test_sync_response_has_the_documented_headers(cluster, client):
    response = client.send("PUT", "/uploads/5?return=model", BODY)
    receipt = client.send("PUT", "/uploads/5", BODY).json
    assert response.headers["Fedkin-Round-Id"] == str(receipt["round_id"])
    assert (response.headers["Fedkin-Version"], response.headers["Fedkin-Stale"]) == ("1", "false")
    assert (
        {cluster.endpoints[0]}
        <= set(response.headers["Fedkin-Endpoints"].split(","))
        <= set(cluster.endpoints)
    )
    assert response.headers["Cache-Control"] == "no-store"
    assert re.fullmatch(r"total;dur=[0-9.]+", response.headers["Server-Timing"])


def test_openapi_document_is_closed_and_every_route_is_in_the_manual(admin):
    response = admin.send("GET", "/openapi.json")
    document = response.json
    for section, name in re.findall(r'"#/components/(\w+)/(\w+)"', response.body.decode()):
        assert name in document["components"][section]
    manual = (REPOSITORY / "docs" / "api.md").read_text()
    for path, operations in document["paths"].items():
        assert all(operation["summary"] for operation in operations.values())
        assert re.sub(r"^/v1/federations/\{federation\}(/clients/\{client_id\})?", "", path) in manual


def test_metrics_count_syncs_errors_and_the_cpu_time_of_etcd(cluster, client):
    before = read_metrics(cluster)
    client.send("PUT", "/uploads/1?return=model", BODY)
    client.send("PUT", "/uploads/1", create_body(2.0))
    processes = [psutil.Process(cluster.get_node_pid(0)), psutil.Process(cluster.get_etcd_pid(0))]
    cpu_seconds = sum(sum(process.cpu_times()[:2]) for process in processes)
    after = read_metrics(cluster)
    for key in [
        "fedkin_sync_duration_seconds_count",
        ("fedkin_request_errors_total", "sequence_conflict", "put_upload"),
    ]:
        assert after[key] == before.get(key, 0) + 1
    assert after["fedkin_node_cpu_seconds_total"] >= cpu_seconds - 0.01
    assert after["fedkin_nodes"] == 3
    assert 0 < after["fedkin_disk_free_bytes"] <= after["fedkin_disk_total_bytes"]


@pytest.mark.parametrize("file_name", ["deploy/alerts.yml", "docs/monitoring.md"])
def test_alerts_and_manual_name_only_existing_metrics(admin, file_name):
    exported_names = re.findall(r"# TYPE (\w+)", admin.send("GET", "/metrics").body.decode())
    used_names = set(re.findall(r"\bfedkin_[a-z_]+", (REPOSITORY / file_name).read_text()))
    assert used_names
    assert {re.sub("_(bucket|count)$", "", name) for name in used_names} <= set(exported_names)


def test_curl_session_of_the_manual(cluster, tmp_path):
    script = re.search(r"```sh\n(.*?)```", (REPOSITORY / "docs" / "api.md").read_text(), re.DOTALL)[1]
    (tmp_path / "fedkin-cluster").symlink_to(cluster.directory)
    result = subprocess.run(
        ["sh", "-ec", script.replace("https://127.0.0.1:7400", cluster.endpoints[0])],
        cwd=tmp_path,
        env=os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr
    round_id = re.search(r"fedkin-round-id: (\d+)", result.stdout)[1]
    assert result.stdout.count(f'"round_id":{round_id},') == 2
    assert result.stdout.endswith('"highest_sequence":1,"version":1}')
    assert safetensors.numpy.load_file(tmp_path / "model-1.safetensors")["w"].tolist() == [1, 1, 1, 1]
