"""What an overloaded node still does."""

import asyncio
import select
import socket
import ssl
import time
from contextlib import ExitStack, closing

import pytest

from fedkin import OverloadedError
from fedkin.client.admin import AdminClient
from fedkin.client.http.call import MAX_TIMEOUT_FACTOR
from fedkin.client.http.connections import ConnectionPool
from fedkin.client.http.endpoints import create_endpoint
from fedkin.client.http.transport import Request, Transport
from fedkin.cluster.network.libssl import HttpsContext
from fedkin.server.http.io_kernel import EXEMPT_HANDSHAKES_PER_S
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, read_metrics
from tests.http.test_accept_queue import DECLINING_ALERT
from tests.http.test_framing import run_thread
from tests.server.test_separate_failures import inject_fault
from tests.server.test_slow_blends import create_patched_command, enroll_client

SHEDDING_STATEMENTS = """
import os, sys
from fedkin.server.http import retry_schedule
from fedkin.server.http.admission import Admission
def should_shed(self, federation, now):
    federation.retry_schedules["upload"].last_retry_time = now + 500
    return federation.name == "f" and os.path.exists(sys.argv[-1] + ".shed")
Admission._should_shed = should_shed
retry_schedule.BACKLOG_RESET_DELAY_S = float("inf")
"""
FULL_QUEUE_STATEMENTS = """
import os, sys
from fedkin.server.http.admission import Admission
Admission._get_processing_limit = lambda self, kind: 256 * (
    kind != "upload" or not os.path.exists(sys.argv[-1] + ".full")
)
"""


@pytest.fixture(scope="module")
def shedding_node():
    with LocalCluster(1, tls=True, node_command=create_patched_command(SHEDDING_STATEMENTS)) as cluster:
        client = enroll_client(cluster)
        (cluster.directory / "node-0" / "node.toml.shed").touch()
        client.send("GET")
        yield cluster


async def test_health_check_succeeds_while_a_node_sheds_uploads(shedding_node):
    endpoint = create_endpoint(shedding_node.endpoints[0], shedding_node.ca_certificate)
    endpoint.proxy = None
    for path in ("/healthz", "/servingz", "/readyz", "/metrics"):
        for _ in range(100):
            with pytest.raises(OverloadedError):
                await ConnectionPool().acquire(endpoint)
        assert RawClient(shedding_node).send("GET", path).status == 200


def test_administrator_gets_the_status_while_a_node_sheds_uploads(shedding_node):
    endpoints, ca_certificate = shedding_node.endpoints, shedding_node.ca_certificate
    with closing(AdminClient(endpoints, shedding_node.admin_token, ca_certificate, timeout_s=3)) as admin:
        assert [node.state for node in admin.get_cluster_status().nodes] == ["ready"]


async def test_crowd_of_other_tls_clients_is_declined_too(cluster):
    outgoing = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="a").do_handshake()
    hello, accepted_count, start_time = outgoing.read(), 0, time.monotonic()
    async with run_thread(8, HttpsContext(cluster.configs[0].tls)) as (thread, address, _):
        thread.status["is_declining"] = True
        for _ in range(10 * EXEMPT_HANDSHAKES_PER_S):
            with socket.create_connection(address, 60) as connection:
                connection.sendall(hello)
                accepted_count += connection.recv(7) != DECLINING_ALERT
    max_count = EXEMPT_HANDSHAKES_PER_S * (1 + time.monotonic() - start_time) + 1
    assert EXEMPT_HANDSHAKES_PER_S <= accepted_count <= max_count


def test_complete_uploads_of_disconnected_clients_are_applied_under_overload():
    statements = "from fedkin.server.http import admission\nadmission.MAX_PROCESSING_COUNTS['upload'] = 1"
    with LocalCluster(1, node_command=create_patched_command(statements)) as cluster:
        clients = [enroll_client(cluster), *(RawClient.enroll(cluster, "f") for _ in range(4))]
        body, round_metric = create_body(1, 10), ("fedkin_round_phase_seconds_count", "prepare")
        with inject_fault(cluster, [0], "delay_frames"):
            for client in clients:
                with client.connect() as connection:
                    head = client.create_head("PUT", "/uploads/1", {"Content-Length": len(body)})
                    connection.sendall(head + body)
                # Uploads that arrive together are all admitted, so the others follow the first one's round.
                wait_until(lambda: read_metrics(cluster).get(round_metric), "the first upload is in a round")
        wait_until(lambda: all(each.get_highest_sequence() == 1 for each in clients), "all are applied", 20)


def test_full_queue_refuses_only_clients_that_can_read_the_refusal():
    size = 2_000_000  # The close arrives only after the node has read most of the body.
    with LocalCluster(1, tls=True, node_command=create_patched_command(FULL_QUEUE_STATEMENTS)) as cluster:
        departed, connected = enroll_client(cluster, size=size), RawClient.enroll(cluster, "f")
        body = create_body(1, size)
        (cluster.directory / "node-0" / "node.toml.full").touch()
        connected.send("PUT", "/uploads/1", body).assert_error(503, "overloaded")
        headers = {"Content-Length": len(body), "Expect": "100-continue"}
        connected.send("PUT", "/uploads/1", b"", headers).assert_error(503, "overloaded")
        with departed.connect() as connection:
            connection.sendall(
                departed.create_head("PUT", "/uploads/1", {"Content-Length": len(body)}) + body
            )
        wait_until(lambda: departed.get_highest_sequence() == 1, "the upload is applied", 20)
        assert connected.get_highest_sequence() == 0


def test_bodies_that_a_full_queue_will_refuse_do_not_block_reads():
    size, command = 100_000, create_patched_command(FULL_QUEUE_STATEMENTS)
    body = create_body(1, size)
    settings = {"max_admitted_bytes": 16 * len(body)}
    with LocalCluster(1, node_command=command, node_settings=settings) as cluster, ExitStack() as stack:
        reader = enroll_client(cluster, size=size)
        assert reader.send("PUT", "/uploads/1?return=model", body).status == 200
        clients = [RawClient.enroll(cluster, "f") for _ in range(16)]
        (cluster.directory / "node-0" / "node.toml.full").touch()
        connections = [stack.enter_context(client.connect()) for client in clients]
        for client, connection in zip(clients, connections, strict=True):
            connection.sendall(client.create_head("PUT", "/uploads/1", {"Content-Length": len(body)}))
        wait_until(
            lambda: len(select.select(connections, [], [], 0)[0]) == 14,
            "14 are refused before their body",
            10,
        )
        assert reader.send("GET", "/model").status == 200


async def test_sync_outlasts_a_long_overload():
    with LocalCluster(1, node_command=create_patched_command(FULL_QUEUE_STATEMENTS)) as cluster:
        enroll_client(cluster)
        credentials, timeout_s = cluster.create_credentials("f", ["late"])[0], 0.5
        (marker := cluster.directory / "node-0" / "node.toml.full").touch()
        transport = Transport(cluster.endpoints, credentials.token, timeout_s=timeout_s, keep_alive=False)
        request = Request("PUT", "/v1/federations/f/clients/late/uploads/1", (create_body(1, 10),))
        timer = asyncio.get_running_loop().call_later(4 * MAX_TIMEOUT_FACTOR * timeout_s, marker.unlink)
        try:
            assert await transport.send(request, lambda response: response.status) == 200
        finally:
            timer.cancel()
