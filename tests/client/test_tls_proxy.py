"""Requests through an https:// proxy, whose tunnel nests one TLS session in another."""

import asyncio
import contextlib
import random

import pytest

from fedkin import UnavailableError
from fedkin.client.http.connections import ConnectionPool
from fedkin.client.http.endpoints import create_tls_context
from fedkin.client.http.transport import Request, Transport
from fedkin.cluster.network.tls import create_authority
from tests.client.scripted_server import STREAM_ERRORS, create_server_context

BODY = random.Random(0).randbytes(800_000)


async def echo_body(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(*STREAM_ERRORS):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        body = await reader.readexactly(len(BODY))
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
        await reader.read()


async def forward_stream(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(*STREAM_ERRORS):
        while data := await reader.read(2**16):
            writer.write(data)
            await writer.drain()


@pytest.fixture
async def proxied_transport(tmp_path, monkeypatch):
    """The proxy's CA is in the system's store, and the node's is not."""
    cluster_authority, proxy_authority = create_authority("cluster"), create_authority("proxy")
    node_context = create_server_context(cluster_authority, tmp_path / "node.pem")
    node = await asyncio.start_server(echo_body, "127.0.0.1", 0, ssl=node_context)
    node_port = node.sockets[0].getsockname()[1]

    async def open_tunnel(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(*STREAM_ERRORS):
            await reader.readuntil(b"\r\n\r\n")
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", node_port)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(forward_stream(reader, node_writer), forward_stream(node_reader, writer))

    proxy_context = create_server_context(proxy_authority, tmp_path / "proxy.pem")
    proxy = await asyncio.start_server(open_tunnel, "127.0.0.1", 0, ssl=proxy_context)
    (tmp_path / "system-ca.pem").write_text(proxy_authority.certificate)
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "system-ca.pem"))
    monkeypatch.setenv("https_proxy", f"https://127.0.0.1:{proxy.sockets[0].getsockname()[1]}")
    monkeypatch.setenv("no_proxy", "example.invalid")
    create_tls_context.cache_clear()
    yield Transport([f"https://127.0.0.1:{node_port}"], "t", cluster_authority.certificate, keep_alive=False)
    create_tls_context.cache_clear()
    node.close()
    proxy.close()


def send_body(transport, timeout_s=None):
    return transport.send(Request("PUT", "/", [BODY]), lambda response: response.body, timeout_s=timeout_s)


async def test_large_body_passes_the_tunnel_in_both_directions(proxied_transport):
    assert await send_body(proxied_transport) == BODY


async def test_proxy_with_an_untrusted_certificate_is_refused(proxied_transport, monkeypatch):
    monkeypatch.delenv("SSL_CERT_FILE")
    with pytest.raises(UnavailableError, match=r"through the HTTPS proxy.*CERTIFICATE_VERIFY_FAILED"):
        await send_body(proxied_transport, timeout_s=1)


async def test_event_loop_handles_no_tls(proxied_transport):
    """uvloop's TLS logs a fatal error in a rare race with `close`."""
    async with contextlib.aclosing(ConnectionPool()) as pool:
        with contextlib.closing(await pool.acquire(proxied_transport._endpoints[0])) as connection:
            assert connection.transport.get_extra_info("sslcontext") is None
