"""Conditional reads, and uploads that are saved before their model is ready."""

import asyncio
import contextlib

import aiohttp
import msgspec
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as HttpServer

from fedkin import AsyncClient, ModelPendingError, UploadRefusedError
from fedkin.client.sync.model_cache import ModelCache
from fedkin.client.sync.state import StateDirectory
from fedkin.protocol.schema import compute_digest
from tests.client.fixtures import PARAMETER_COUNT, create_parameters

BODY_BYTES = 4 * PARAMETER_COUNT


def count_received_bytes(proxy):
    return sum(connection.received_bytes for connection in proxy.connections)


def test_current_version_is_not_downloaded_again_also_after_a_restart(federation):
    synced = federation.create_client().sync(create_parameters(1))
    synced.parameters["weights"] += 5
    proxy = federation.create_proxy()
    for _ in range(2):
        model = federation.create_client(proxies=[proxy]).get_model()
        assert (model.version, model.lineage, model.receipt) == (1, synced.lineage, None)
        np.testing.assert_array_equal(model.parameters["weights"], 1)
        model.parameters["weights"] += 5
    assert count_received_bytes(proxy) < BODY_BYTES / 10


@pytest.mark.parametrize("change", ["upload", "other_copy", "corrupt", "truncated", "missing"])
def test_cached_model_is_never_returned_in_place_of_the_current_one(federation, change):
    client = federation.create_client()
    client.sync(create_parameters(1))
    path = federation.directory / "a" / "outbox.bin"
    body = path.read_bytes()
    if change == "upload":
        client.upload(create_parameters(2))
    elif change == "other_copy":
        federation.create_client(state_name="copy").sync(create_parameters(2))
    elif change == "missing":
        path.unlink()
    else:
        path.write_bytes(body[:-1] + b"\1" * (change == "corrupt"))
    expected = 2 if change in ("upload", "other_copy") else 1
    model = client.get_model()
    assert model.version == expected
    np.testing.assert_array_equal(model.parameters["weights"], expected)


def test_cached_model_never_replaces_a_pending_upload(federation):
    federation.create_client().sync(create_parameters(1))
    directory = StateDirectory(federation.directory / "a", federation.name, "a")
    cache, payload = ModelCache(directory), create_parameters(2)["weights"].view(np.uint8)
    body = cache.read_body()
    asyncio.run(directory.add_pending_upload(payload, compute_digest(payload)))
    cache.write_body(body)
    assert len(body) > BODY_BYTES
    np.testing.assert_array_equal(directory.read_pending_payload(), payload)


def test_retry_of_a_saved_upload_sends_no_body(federation):
    federation.create_client().get_model()
    proxy = federation.create_proxy()
    proxy.upload_faults = ["lose_response"]
    model = federation.create_client(proxies=[proxy]).sync(create_parameters(1))
    assert (model.version, model.receipt.sequence) == (1, 1)
    assert BODY_BYTES < proxy.sent_byte_count < 1.1 * BODY_BYTES


class SlowBlendProxy:
    """Saves each upload on a real node, but answers a sync with `model_pending`."""

    def __init__(self, session, endpoint):
        self.body_count = 0
        self.refuses_reads = self.refuses_uploads = False
        self._session, self._endpoint = session, endpoint

    async def handle_request(self, request):
        body = await request.read()
        if self.refuses_uploads if body else self.refuses_reads and request.path.endswith("/model"):
            error = {"code": "unavailable", "message": "refused"}
            return web.json_response(error, status=503, headers={"Fedkin-Node": str(request.url.origin())})
        self.body_count += bool(body)
        headers = {"Authorization": request.headers["Authorization"]}
        url = self._endpoint + request.path
        async with self._session.request(request.method, url, data=body, headers=headers) as response:
            if request.query.get("return") == "model":
                error = {"code": "model_pending", "message": "late", "receipt": await response.json()}
                return web.json_response(error, status=504, headers={"Retry-After": "0"})
            return web.Response(status=response.status, body=await response.read())


@contextlib.asynccontextmanager
async def create_slow_blend_client(federation):
    async with aiohttp.ClientSession() as session:
        proxy = SlowBlendProxy(session, federation.cluster.endpoints[0])
        application = web.Application()
        application.router.add_route("*", "/{path:.*}", proxy.handle_request)
        async with HttpServer(application) as server:
            credentials = await asyncio.to_thread(federation.get_credentials)
            credentials = msgspec.structs.replace(credentials, endpoints=[str(server.make_url(""))])
            async with AsyncClient(credentials, federation.directory, timeout_s=2) as client:
                await client.get_model()
                yield client, proxy


async def test_pending_model_is_read_without_sending_the_body_again(federation):
    async with create_slow_blend_client(federation) as (client, proxy):
        for sequence in (1, 2):
            model = await client.sync(create_parameters(sequence))
            assert (model.receipt.sequence, model.lineage[0].sequence) == (sequence, sequence)
            np.testing.assert_array_equal(model.parameters["weights"], sequence)
        assert proxy.body_count == 2


async def test_model_that_stays_pending_reports_the_receipt_and_the_upload_stays_known(federation):
    async with create_slow_blend_client(federation) as (client, proxy):
        proxy.refuses_reads = True
        with pytest.raises(ModelPendingError) as failure:
            await client.sync(create_parameters(1))
        proxy.refuses_reads = False
        assert (await client.sync(create_parameters(1))).receipt == failure.value.receipt
        proxy.refuses_reads = True
        with pytest.raises(ModelPendingError):
            await client.sync(create_parameters(2))
        proxy.refuses_uploads = True
        with pytest.raises(UploadRefusedError):
            await client.sync(create_parameters(3))
    assert federation.get_status().highest_sequence == 2
