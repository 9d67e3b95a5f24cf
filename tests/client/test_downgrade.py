"""A client that was enrolled with TLS never sends its token in clear text."""

import contextlib
import json

import pytest

from fedkin import AsyncClient, ConfigurationError, Credentials
from fedkin.cluster.network.tls import create_authority
from fedkin.protocol.schema import compute_digest
from tests.client.scripted_server import create_response, create_server_context, run_server

STATUS = create_response(200, b'{"client_id": "store", "highest_sequence": 0, "version": 0}')


@pytest.fixture
def authority():
    return create_authority("cluster")


@pytest.mark.parametrize("scheme", ["https", "HTTPS", "Https", " https"])
async def test_move_to_clear_text_is_refused_however_the_scheme_is_written(tmp_path, authority, scheme):
    async with contextlib.AsyncExitStack() as stack:
        clear_url, clear_heads = await stack.enter_async_context(run_server(lambda head: STATUS))
        location = {"cluster_id": "new", "endpoints": [clear_url], "ca_certificate": None}
        body = json.dumps({"code": "federation_moved", "message": "moved", "location": location}).encode()
        context = create_server_context(authority, tmp_path / "node.pem")
        url, _ = await stack.enter_async_context(run_server(lambda head: create_response(421, body), context))
        credentials = Credentials(
            [url.replace("https", scheme)], "chain", "store", "t", authority.certificate
        )
        client = await stack.enter_async_context(AsyncClient(credentials, tmp_path / "state"))
        with pytest.raises(ConfigurationError, match="does not follow a move"):
            await client.get_status()
    assert not clear_heads


async def test_saved_clear_text_endpoints_are_not_used(tmp_path, authority):
    async with contextlib.AsyncExitStack() as stack:
        clear_url, clear_heads = await stack.enter_async_context(run_server(lambda head: STATUS))
        context = create_server_context(authority, tmp_path / "node.pem")
        url, heads = await stack.enter_async_context(run_server(lambda head: STATUS, context))
        endpoints = [url.replace("https", "HTTPS")]
        digest = compute_digest(json.dumps([endpoints, authority.certificate], separators=",:").encode())
        saved = {"credentials_digest": digest, "endpoints": [clear_url], "ca_certificate": None}
        (tmp_path / "endpoints.json").write_text(json.dumps({"format_version": 1, "node_count": 1, **saved}))
        credentials = Credentials(endpoints, "chain", "store", "t", authority.certificate)
        await (await stack.enter_async_context(AsyncClient(credentials, tmp_path))).get_status()
    assert heads and not clear_heads
