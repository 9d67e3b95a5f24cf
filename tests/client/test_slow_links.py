"""Differences, round trips and resumed transfers, against a real node."""

import asyncio
import http.client
import itertools
import json
import math
import re
import socket
from types import SimpleNamespace
from urllib.parse import urlsplit

import msgspec
import numpy as np
import pytest

from faults.shaped_link import DOWN, UP, ShapedLink
from fedkin.client.http.link import Link
from fedkin.client.http.transport import Request
from fedkin.client.sync.base_file import BaseFile
from fedkin.protocol.differences import DifferenceDeclinedError
from fedkin.protocol.schema import Schema, compute_digest
from fedkin.server.http.differences import BaseLoader
from fedkin.server.http.partial_bodies import PartialBodies
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.client.fixtures import create_federation, single_node
from tests.client.scripted_server import (
    CONTINUE,
    OK,
    create_error_response,
    create_response,
    serve_connections,
)
from tests.client.scripted_server import send_request as send_transport_request
from tests.http.raw_client import read_metrics

__all__ = ["create_federation", "single_node"]

PARAMETER_COUNT = 100_000
BODY_BYTES = 4 * PARAMETER_COUNT
MAX_SYNC_COUNT = 30
"""A node on a busy machine may decline some differences."""


def draw_parameters(seed):
    return {"weights": np.random.default_rng(seed).standard_normal(PARAMETER_COUNT, np.float32)}


def train(model):
    weights = model.parameters["weights"].copy()
    weights[:2000] += draw_parameters(model.version)["weights"][:2000] / 100
    return {"weights": weights}


def create_slow_client(federation, proxy):
    """Return a new client whose previous process has measured a slow link."""
    (federation.directory / "a").mkdir(parents=True, exist_ok=True)
    (federation.directory / "a" / "link.json").write_bytes(msgspec.json.encode(Link(125_000, 125_000)))
    return federation.create_client(proxies=[proxy])


def start_slow_client(federation, proxy):
    """Return a client that has a base, and its model."""
    client = create_slow_client(federation, proxy)
    with pytest.MonkeyPatch.context() as patch:  # The plain bodies would show that the link is fast.
        patch.setattr("fedkin.client.http.link.MIN_SAMPLE_BYTES", math.inf)
        return client, client.sync(draw_parameters(1))


def list_requests(proxy):
    sent = b"".join(connection.sent for connection in proxy.connections)
    return re.findall(rb"(GET|PUT) /v1/federations/\w+/clients/a(\S*) HTTP", sent)


def send_request(federation, method, path, headers=(), body=None):
    connection = http.client.HTTPConnection(urlsplit(federation.cluster.endpoints[0]).netloc, timeout=60)
    try:
        headers = {"Authorization": f"Bearer {federation.get_credentials().token}", **dict(headers)}
        connection.request(method, f"/v1/federations/{federation.name}/clients/a{path}", body, headers)
        response = connection.getresponse()
        return response.status, response.headers, response.read()
    finally:
        connection.close()


@pytest.fixture
def federation(single_node, create_federation):
    return create_federation(single_node, draw_parameters(0))


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_client_detects_a_slow_link_and_sends_differences(single_node, create_federation, encoding):
    federation = create_federation(single_node, draw_parameters(0), encoding=encoding)
    with ShapedLink(single_node.endpoints, 300_000) as link:
        model = federation.create_client(proxies=[link]).sync(draw_parameters(1))
        for _ in range(MAX_SYNC_COUNT):
            link.reset_counts()
            model = federation.create_client(proxies=[link]).sync(parameters := train(model))
            if max(link.byte_counts) < 12_000:
                break
        assert max(link.byte_counts) < 12_000
    assert (
        model.digest
        == model.receipt.digest
        == federation.create_client(state_name="plain").get_model().digest
    )
    np.testing.assert_allclose(
        model.parameters["weights"], parameters["weights"], atol=0.1 * (encoding == "int8")
    )


def test_pause_during_an_upload_makes_no_link_slow():
    link = Link()
    for duration_s in (0.2, 0.001, 0.2, 0.001):
        link.record_upload(80_000, duration_s)
        assert not link.is_slow
    assert link == Link()


def test_next_process_confirms_a_slow_upload(federation):
    for expected_bytes_per_s in (None, 125_000):
        with federation.create_client() as client:
            base_file = BaseFile(client.directory)
            base_file.link.record_upload(200_000, 1.6)
            base_file.save_model(bytearray(8))
            assert BaseFile(client.directory).link.upload_bytes_per_s == expected_bytes_per_s


def test_slow_uplink_alone_is_detected():
    link = Link()
    link.record_download([(0.0, 16_000), (0.001, 32_000), (3.0, 48_000), (3.001, 200_000)])  # One pause.
    link.record_upload(10_000, 1.0)
    link.record_upload(50_000, 0.09)
    assert not link.is_slow
    link.record_upload(200_000, 1.6)
    link.record_upload(200_000, 2.0)
    assert link == Link(125_000, None) and link.is_slow
    link.record_upload(60_000, 0.001)
    assert not link.is_slow


def test_new_process_on_a_slow_link_sends_only_its_upload(federation):
    _, model = start_slow_client(federation, federation.create_proxy())
    proxy = federation.create_proxy()
    assert create_slow_client(federation, proxy).sync(train(model)).version == 2
    assert set(list_requests(proxy)) == {(b"PUT", b"/uploads/2?return=model")}


def test_body_starts_before_100_continue_but_does_not_end(federation):
    proxy = federation.create_proxy()
    client, model = start_slow_client(federation, proxy)
    proxy.upload_faults = ["hold"]
    assert client.sync(train(model)).version == 2
    (held,) = [connection.sent for connection in proxy.connections if connection.fault == "hold"]
    head, _, body = held[held.rindex(b"PUT /v1/") :].partition(b"\r\n\r\n")
    assert len(body) == int(re.search(rb"Content-Length: (\d+)", head)[1]) - 1 > 0


def test_difference_from_an_unknown_base_falls_back_in_the_same_call(federation):
    proxy = federation.create_proxy()
    client, model = start_slow_client(federation, proxy)
    base_file = client._client._reader.base_file
    base = base_file.load_base()._replace(version=9)
    base_file.load_base = lambda: base
    model = client.sync(parameters := train(model))
    assert (model.version, model.receipt.sequence) == (2, 2)
    assert any(b"fedkin-difference" in connection.sent for connection in proxy.connections)
    np.testing.assert_array_equal(model.parameters["weights"], parameters["weights"])


def test_corrupt_base_file_and_lost_response_change_no_result(federation):
    proxy = federation.create_proxy()
    client, model = start_slow_client(federation, proxy)
    proxy.upload_faults = ["lose_response"]
    model = client.sync(train(model))
    (federation.directory / "a" / "base.bin").write_bytes(bytes(BODY_BYTES))
    model = client.sync(parameters := train(model))
    assert (model.version, federation.get_status().highest_sequence) == (3, 3)
    np.testing.assert_array_equal(model.parameters["weights"], parameters["weights"])


def test_invalid_differences_are_refused(federation):
    digest = federation.create_client().get_model().digest
    for base, expected in ((f"0-{digest}", 415), (f"1-{'0' * 64}", 415), ("1", 400), (None, 400)):
        headers = {"Content-Encoding": "fedkin-difference"} | ({"Fedkin-Base": base} if base else {})
        assert send_request(federation, "PUT", "/uploads/1", headers, bytes(100))[0] == expected
    assert federation.get_status().highest_sequence == 0


@pytest.mark.parametrize("direction", [UP, DOWN])
def test_sync_completes_although_no_connection_carries_a_whole_body(single_node, federation, direction):
    with ShapedLink(single_node.endpoints, math.inf) as link:
        limit_bytes = 0.3 * BODY_BYTES
        link.draw_limits = lambda: (limit_bytes, math.inf) if direction == UP else (math.inf, limit_bytes)
        model = federation.create_client(proxies=[link], timeout_s=60).sync(parameters := draw_parameters(1))
    assert model.version == 1
    np.testing.assert_array_equal(model.parameters["weights"], parameters["weights"])
    assert link.byte_counts[UP] < 1.5 * BODY_BYTES and link.byte_counts[DOWN] < 2.5 * BODY_BYTES


class RoundRobinLink(ShapedLink):
    """One address, whose connections go to the nodes in turn."""

    def __init__(self, targets):
        super().__init__(targets[:1], math.inf)
        self._ports = itertools.cycle(urlsplit(target).port for target in targets)

    async def _serve_connection(self, port, reader, writer):
        await super()._serve_connection(next(self._ports), reader, writer)


def test_upload_behind_a_round_robin_balancer_returns_to_the_node_with_its_start(create_federation):
    with LocalCluster(3) as cluster, RoundRobinLink(cluster.endpoints) as link:
        link.draw_limits = lambda: (0.3 * BODY_BYTES, math.inf)
        client = create_federation(cluster, draw_parameters(0)).create_client(proxies=[link], timeout_s=60)
        assert client.upload(draw_parameters(1)).sequence == 1
    assert link.byte_counts[UP] < 1.5 * BODY_BYTES


async def test_upload_that_a_node_ends_for_its_slowness_continues_past_the_deadline(monkeypatch):
    monkeypatch.setattr("fedkin.client.http.attempt.MIN_SLOW_BODY_S", 0.0, raising=False)
    monkeypatch.setattr("fedkin.client.http.call.MAX_TIMEOUT_FACTOR", 0)
    body, received = draw_parameters(1)["weights"].tobytes()[:60_000], bytearray()

    async def handle_connection(reader, writer):
        while (head := await reader.readuntil(b"\r\n\r\n")).startswith(b"GET"):
            partial = {"offset": len(received), "digest": compute_digest(bytes(received))}
            writer.write(create_response(200, json.dumps(partial).encode()))
        writer.write(CONTINUE)
        offset = int(match[1]) if (match := re.search(rb"upload-offset: (\d+)", head)) else 0
        received[offset:] = (await reader.readexactly(len(body) - offset))[:20_000]
        refusal = create_error_response(503, "upload_refused", "Connection: close\r\n")
        writer.write(OK if len(received) == len(body) else refusal)

    async with serve_connections(handle_connection) as url:
        await send_transport_request([url], Request("PUT", "/uploads/1", [body], is_resumable=True))
    assert received == body


def test_half_open_upload_is_continued_only_with_its_own_prefix(federation):
    schema = Schema.from_parameters(parameters := draw_parameters(1))
    body = schema.header + (payload := schema.pack(parameters).tobytes())
    head = (
        f"PUT /v1/federations/{federation.name}/clients/a/uploads/1 HTTP/1.1\r\nExpect: 100-continue\r\n"
        f"Authorization: Bearer {federation.get_credentials().token}\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    with socket.create_connection(("127.0.0.1", urlsplit(federation.cluster.endpoints[0]).port), 60) as first:
        first.sendall(head.encode() + body[:20_000])
        assert first.recv(12) == b"HTTP/1.1 100"
        partial = json.loads(send_request(federation, "GET", "/uploads/1/partial")[2])
    assert partial == {"offset": 20_000, "digest": compute_digest(body[:20_000])}
    assert federation.get_status().highest_sequence == 0
    headers = {"Upload-Offset": "20000", "Fedkin-Prefix-Digest": partial["digest"]}
    for path, changes in (
        ("/uploads/2", {}),
        ("/uploads/1", {"Upload-Offset": "x"}),
        ("/uploads/1", {"Fedkin-Prefix-Digest": "0"}),
    ):
        assert send_request(federation, "PUT", path, headers | changes, body[20_000:])[0] == 503
    assert send_request(federation, "PUT", "/uploads/1", headers, body)[0] == 413
    status, _, receipt = send_request(federation, "PUT", "/uploads/1", headers, body[20_000:])
    assert (status, json.loads(receipt)["digest"]) == (200, compute_digest(payload))
    assert json.loads(send_request(federation, "GET", "/uploads/1/partial")[2])["offset"] == 0


def test_erasure_drops_saved_and_unfinished_bodies_of_its_client(single_node, federation):
    body = bytes(Schema.from_parameters(draw_parameters(1)).size_bytes)
    port, size_name = urlsplit(single_node.endpoints[0]).port, "fedkin_partial_body_bytes"

    def start_upload(sequence):
        connection = socket.create_connection(("127.0.0.1", port), 60)
        head = (
            f"PUT /v1/federations/{federation.name}/clients/a/uploads/{sequence} HTTP/1.1\r\n"
            f"Authorization: Bearer {federation.get_credentials().token}\r\nExpect: 100-continue\r\n"
            f"Content-Length: {len(body)}\r\n\r\n"
        )
        connection.sendall(head.encode() + body[:20_000])
        assert connection.recv(25) == b"HTTP/1.1 100 Continue\r\n\r\n"
        return connection

    other_bytes = read_metrics(single_node)[size_name]
    with start_upload(1), start_upload(2) as unfinished:
        assert json.loads(send_request(federation, "GET", "/uploads/1/partial")[2])["offset"] == 20_000
        single_node.admin.erase_client(federation.name, "a", confirm="a")
        wait_until(lambda: read_metrics(single_node)[size_name] <= other_bytes, "the saved body is dropped")
        unfinished.shutdown(socket.SHUT_WR)
        assert unfinished.recv(12) == b"HTTP/1.1 503"
    assert read_metrics(single_node)[size_name] <= other_bytes


async def test_partial_bodies_are_bounded_and_expire():
    bodies = PartialBodies(25_000, retention_s=0.01)
    for client_key, size_bytes in (("a", 10_000), ("b", 9_000), ("b", 10_000), ("c", 10_000), ("d", 30_000)):
        bodies.save_body(client_key, 1, memoryview(bytes(size_bytes)))
    assert [(await bodies.describe_body(key, 1)).offset for key in "abcd"] == [0, 10_000, 10_000, 0]
    async with asyncio.timeout(60):
        while bodies.size_bytes:
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("path", ["/model", "/initial-model", "/uploads/1"])
def test_ranges_select_bytes_of_the_body(federation, path):
    federation.create_client().sync(draw_parameters(1))
    size_bytes = len(body := send_request(federation, "GET", path)[2])
    spans = {
        "0-3": (0, 4),
        "5-9999": (5, 10_000),
        "9999-": (9999, size_bytes),
        "-7": (size_bytes - 7, size_bytes),
    }
    for value, (start, stop) in spans.items():
        status, headers, part = send_request(federation, "GET", path, {"Range": f"bytes={value}"})
        assert (status, headers["Content-Range"]) == (206, f"bytes {start}-{stop - 1}/{size_bytes}")
        assert part == body[start:stop]
    assert send_request(federation, "GET", path, {"Range": f"bytes={size_bytes}-"})[0] == 416
    for headers in ({"Range": "bytes=0-1,5-6"}, {"Range": "bytes=1-", "If-Range": '"1"'}):
        assert send_request(federation, "GET", path, headers)[::2] == (200, body)


async def test_busy_node_declines_differences_before_it_blends_a_base():
    """A node is busy above `MAX_QUEUE_DELAY_S`, and once bases have used up its budget."""
    blended_federations = []

    async def recompute_base(caller, version, digest):
        blended_federations.append(caller.federation)
        return SimpleNamespace(schema=None, payload=b"payload")

    def create_request(federation, coding="identity"):
        caller = SimpleNamespace(federation=federation, schema=SimpleNamespace(size_bytes=2**30))
        headers = {"fedkin-base": f"1-{'0' * 64}", "content-encoding": coding}
        return SimpleNamespace(caller=caller, headers=headers, admit=lambda key, size_bytes: None)

    node = SimpleNamespace(queue_delay_s=0.3, models=SimpleNamespace(recompute_base=recompute_base))
    loader = BaseLoader(node)
    assert await loader.load_base(create_request("first"), None) is None
    with pytest.raises(DifferenceDeclinedError, match="this node is busy"):
        await loader.load_base(create_request("first", "fedkin-difference"), None)
    node.queue_delay_s = 0.2
    assert (await loader.load_base(create_request("first"), None)).payload == b"payload"
    with pytest.raises(DifferenceDeclinedError, match="this node is busy"):
        await loader.load_base(create_request("first", "fedkin-difference"), None)
    assert blended_federations == ["first"]


async def test_search_for_a_lost_prefix_ends_after_its_timeout():
    body, methods = draw_parameters(1)["weights"].tobytes()[:60_000], []

    async def handle_connection(reader, writer):
        while (head := await reader.readuntil(b"\r\n\r\n")).startswith(b"GET"):
            is_query = b"/partial" in head
            methods.extend(["GET"] * is_query)
            await asyncio.sleep(0.5 * is_query)
            writer.write(create_response(200, json.dumps({"offset": 0, "digest": ""}).encode()))
        methods.append("PUT")
        writer.write(CONTINUE)
        await reader.readexactly(len(body))
        if len(methods) == 1:
            writer.transport.abort()
        else:
            writer.write(OK)

    async with serve_connections(handle_connection) as url:
        request = Request("PUT", "/uploads/1", [body], is_resumable=True)
        await send_transport_request([url], request, timeout_s=60)
    assert (methods[0], methods[-1]) == ("PUT", "PUT")
    assert 1 < methods.count("GET") < 16
