"""Failover, hedging and backoff, against real nodes behind faulty links."""

import asyncio
import collections
import gc
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as HttpServer

from fedkin import UnavailableError, UploadRefusedError
from fedkin.client.http.transport import Request, Transport
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.client.fixtures import PARAMETER_COUNT, create_parameters

BODY_BYTES = 4 * PARAMETER_COUNT


@pytest.fixture(scope="module")
def three_nodes():
    with LocalCluster(3) as cluster:
        yield cluster


def test_sync_is_hedged_when_its_node_pauses_after_accepting_the_body(three_nodes, create_federation):
    federation = create_federation(three_nodes)
    proxies = [federation.create_proxy(index) for index in range(3)]
    client = federation.create_client(proxies=proxies, timeout_s=60)
    client.sync(create_parameters(1))
    faults = ["hold_body"]
    for proxy in proxies:
        proxy.upload_faults = faults

    def find_holding_node():
        for index, proxy in enumerate(proxies):
            if any(item.fault and not item.sent.endswith(b"\r\n\r\n") for item in proxy.connections):
                return [index]

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(client.sync, create_parameters(2))
        (node_index,) = wait_until(find_holding_node, "the body is sent")
        three_nodes.pause_node(node_index)
        proxies[node_index].release.set()
        try:
            model = future.result()
        finally:
            three_nodes.resume_node(node_index)
    three_nodes.wait_until_ready()
    assert (model.receipt.sequence, federation.get_status().highest_sequence) == (2, 2)
    assert client.get_lineage(model.version) == model.lineage


def test_without_a_quorum_uploads_are_refused_and_reads_are_stale(three_nodes, create_federation):
    federation = create_federation(three_nodes)
    version = federation.create_client().sync(create_parameters(1)).version
    proxy = federation.create_proxy(0)
    federation.create_client(proxies=[proxy]).get_model()
    running = federation.create_client(timeout_s=2)
    running.get_model()
    three_nodes.kill_node(1)
    three_nodes.pause_node(2)
    try:
        wait_until(lambda: not three_nodes.is_node_ready(0), "node 0 has lost its quorum")
        for client in (running, federation.create_client(timeout_s=2)):
            with pytest.raises(UploadRefusedError):
                client.sync(create_parameters(2))
        stale = federation.create_client().get_model()
        assert (stale.is_stale, stale.version) == (True, version)
        with pytest.raises(UnavailableError):
            federation.create_client(state_name="lost", timeout_s=2).get_model()
    finally:
        three_nodes.resume_node(2)
        three_nodes.start_node(1)
        three_nodes.wait_until_ready()
    np.testing.assert_array_equal(running.get_model().parameters["weights"], 1)


def test_slow_link_sends_the_body_once(federation):
    """The proxy takes the whole body at once, so the client sees 4 s of silence."""
    federation.create_client().get_model()
    proxies = [federation.create_proxy(bytes_per_s=BODY_BYTES / 4) for _ in range(3)]
    assert federation.create_client(proxies=proxies).upload(create_parameters(1)).sequence == 1
    assert BODY_BYTES < sum(proxy.sent_byte_count for proxy in proxies) < 1.1 * BODY_BYTES


@pytest.mark.parametrize("faults", [["hold"], ["drop_continue"] * 3, ["corrupt_response"]], ids=str)
def test_single_endpoint_recovers_on_a_new_connection(federation, faults):
    proxy = federation.create_proxy()
    proxy.upload_faults = list(faults)
    model = federation.create_client(proxies=[proxy]).sync(create_parameters(1))
    assert (model.version, proxy.upload_faults) == (1, [])
    np.testing.assert_array_equal(model.parameters["weights"], 1)


async def test_overload_waits_for_retry_after_and_outlasts_the_timeout():
    request_times = []

    async def handle_request(request):
        request_times.append(time.monotonic())
        if len(request_times) > 3:
            return web.Response(text="done")
        body = {"code": "overloaded", "message": "queue is full"}
        return web.json_response(body, status=503, headers={"Retry-After": "1"})

    application = web.Application()
    application.router.add_get("/{node}/resource", handle_request)
    async with HttpServer(application) as server:
        endpoints = [str(server.make_url(f"/{node}")) for node in range(5)]
        transport = Transport(endpoints, "token", timeout_s=2, keep_alive=False)
        assert await transport.send(Request("GET", "/resource"), lambda response: response.body) == b"done"
    assert np.diff(request_times).min() >= 1


async def test_clients_of_a_failed_node_spread_evenly_over_the_others():
    async def handle_request(request):
        node = request.match_info["node"]
        return web.Response(text=node, status=502 if node == "0" else 200)

    application = web.Application()
    application.router.add_get("/{node}/resource", handle_request)
    counts = collections.Counter()
    async with HttpServer(application) as server:
        endpoints = [str(server.make_url(f"/{node}")) for node in range(5)]
        transports = [Transport(endpoints, "token", seed=f"store-{index}") for index in range(800)]
        for transport in transports:
            counts[
                await transport.send(Request("GET", "/resource"), lambda response: bytes(response.body))
            ] += 1
        for transport in transports:
            await transport.close()
    assert len(counts) == 4 and all(160 < count < 240 for count in counts.values())


async def test_consecutive_responses_without_a_body():
    async def handle_request(request):
        return web.Response(status=204)

    application = web.Application()
    application.router.add_delete("/resource", handle_request)
    async with HttpServer(application) as server:
        transport = Transport([str(server.make_url("/"))], "token", keep_alive=False)
        for _ in range(3):
            assert await transport.send(Request("DELETE", "/resource"), lambda response: response.body) == b""


async def test_connection_that_closes_before_the_request_logs_nothing(caplog):
    async with await asyncio.start_server(lambda reader, writer: writer.close(), "127.0.0.1", 0) as server:
        transport = Transport(
            [f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"], "token", timeout_s=0.3
        )
        results = await asyncio.gather(
            *(transport.send(Request("PUT", "/", [b"body"]), lambda response: None) for _ in range(50)),
            return_exceptions=True,
        )
        await transport.close()
    assert {type(result) for result in results} == {UploadRefusedError}
    del results
    gc.collect()
    assert not caplog.records
