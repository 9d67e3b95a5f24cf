"""Slow, stalled and flooding clients, against a node with small limits."""

import contextlib
import itertools
import select

import psutil
import pytest

from fedkin.server.http.admission import MAX_CLIENT_REQUEST_COUNT
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import (
    SOCKET_TIMEOUT_S,
    RawClient,
    create_body,
    create_parameters,
    read_metrics,
    read_response,
)

BODY = create_body(1.0)
LARGE_PARAMETER_COUNT = 2_000_000  # More than the kernel buffers for a socket.


@pytest.fixture(scope="module")
def node():
    settings = {"client_timeout_s": 2, "client_rate_per_s": 5, "max_admitted_bytes": 12_000_000}
    with LocalCluster(1, node_settings=settings) as node:
        node.create_federation("chain", create_parameters())
        node.create_federation("tiny", create_parameters(size=4))
        node.create_federation("large", create_parameters(size=LARGE_PARAMETER_COUNT))
        yield node


@pytest.fixture
def connections(node):
    with contextlib.ExitStack() as stack:
        yield stack
    wait_until(lambda: read_metrics(node)["fedkin_admitted_requests"] == 0, "every request is released")
    assert read_metrics(node)["fedkin_admitted_bytes"] == 0


def sync_with_retries(client):
    return wait_until(
        lambda: client.send("PUT", "/uploads/1?return=model", BODY).status == 200, "the sync succeeds"
    )


def test_stalled_bodies_give_way_to_a_new_upload(node, connections):
    clients = [RawClient.enroll(node, "chain") for _ in range(12_000_000 // len(BODY))]
    stalled = [connections.enter_context(client.start_upload(1, len(BODY))) for client in clients]
    sync_with_retries(RawClient.enroll(node, "chain"))
    (evicted,), _, _ = select.select(stalled, [], [], SOCKET_TIMEOUT_S)
    response = read_response(evicted)
    response.assert_error(503, "upload_refused", "incomplete")
    assert "Retry-After" in response.headers
    stalled[1].sendall(BODY)
    assert read_response(stalled[1]).status == 200
    assert clients[stalled.index(evicted)].get_highest_sequence() == 0


def test_slow_body_is_accepted_while_others_sync(node, connections):
    connection = connections.enter_context(RawClient.enroll(node, "chain").start_upload(1, len(BODY)))
    for start in range(0, len(BODY), 200_000):
        assert RawClient.enroll(node, "chain").send("PUT", "/uploads/1?return=model", BODY).status == 200
        connection.sendall(BODY[start : start + 200_000])
    assert read_response(connection).status == 200


def test_stalled_body_times_out(node, connections):
    connection = connections.enter_context(RawClient.enroll(node, "tiny").start_upload(1, 100))
    read_response(connection).assert_error(503, "upload_refused", "incomplete")
    assert connection.recv(1) == b""


def test_one_client_cannot_take_more_than_its_share_of_requests(node, connections):
    client = RawClient.enroll(node, "chain")
    for sequence in range(1, MAX_CLIENT_REQUEST_COUNT + 1):
        connections.enter_context(client.start_upload(sequence, len(BODY)))
    client.send("PUT", "/uploads/99", BODY).assert_error(429, "rate_limited", MAX_CLIENT_REQUEST_COUNT)
    assert RawClient.enroll(node, "chain").send("PUT", "/uploads/1", BODY).status == 200


def test_connections_with_unfinished_headers_block_nobody_and_are_closed(node, connections):
    client = RawClient.enroll(node, "chain")
    idle = [connections.enter_context(client.connect()) for _ in range(300)]
    for connection in idle[::2]:
        connection.sendall(b"PUT /v1/federations HTTP/1.1\r\nHost")
    assert client.send("PUT", "/uploads/1?return=model", BODY).status == 200
    assert {connection.recv(1) for connection in idle} == {b""}


def test_client_that_reads_no_response_is_charged_for_it_and_disconnected(node, connections):
    reader = RawClient.enroll(node, "large")
    connection = connections.enter_context(reader.connect(receive_buffer_bytes=4096))
    connection.sendall(reader.create_head("GET", "/model", {}))
    assert connection.recv(12) == b"HTTP/1.1 200"
    assert read_metrics(node)["fedkin_admitted_bytes"] > 4 * LARGE_PARAMETER_COUNT
    sync_with_retries(RawClient.enroll(node, "chain"))
    wait_until(lambda: read_metrics(node)["fedkin_admitted_bytes"] == 0, "the response is dropped")
    peers = [each.raddr for each in psutil.Process(node.get_node_pid(0)).net_connections()]
    assert connection.getsockname() not in peers


def test_flooding_client_is_limited_with_jitter_and_others_are_not(node, connections):
    client = RawClient.enroll(node, "tiny")
    responses = (client.send("GET") for _ in itertools.count())
    limited = list(itertools.islice((response for response in responses if response.status != 200), 40))
    for response in limited:
        response.assert_error(429, "rate_limited", "client_rate_per_s")
    assert len({int(response.headers["Retry-After"]) for response in limited}) > 1
    assert RawClient.enroll(node, "tiny").send("GET").status == 200
    assert RawClient(node, node.admin_token, client.prefix).send("GET").status == 200
    wait_until(lambda: client.send("GET").status == 200, "the client may send again")
