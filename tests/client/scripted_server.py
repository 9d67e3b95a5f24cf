"""A loopback HTTP server that answers with given bytes."""

import asyncio
import contextlib
import ssl

from fedkin.client.http.transport import Transport
from fedkin.cluster.network.tls import issue_certificate

OK = b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\ndone"
CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"
UPLOAD = b"parameters"
STREAM_ERRORS = (OSError, asyncio.IncompleteReadError, asyncio.CancelledError)


def create_response(status, body=b"", headers=""):
    return f"HTTP/1.1 {status} X\r\n{headers}Content-Length: {len(body)}\r\n\r\n".encode() + body


def create_error_response(status, code, headers=""):
    return create_response(status, f'{{"code": "{code}", "message": "cause"}}'.encode(), headers)


def create_server_context(authority, path):
    pair = issue_certificate(authority, 0, ["127.0.0.1"])
    path.write_text(pair.certificate + pair.key)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(path)
    return context


@contextlib.asynccontextmanager
async def serve_connections(handle_connection, context=None):
    """Yield the URL. Each connection is closed when `handle_connection(reader, writer)` ends."""

    async def handle_and_close(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(*STREAM_ERRORS):
            await handle_connection(reader, writer)

    async with await asyncio.start_server(handle_and_close, "127.0.0.1", 0, ssl=context) as server:
        yield f"{'https' if context else 'http'}://127.0.0.1:{server.sockets[0].getsockname()[1]}"


@contextlib.asynccontextmanager
async def run_server(answer, context=None):
    """Yield the URL and the request heads. `answer(head)` returns bytes, or None to close the connection."""
    heads = []

    async def handle_connection(reader, writer):
        while True:
            heads.append((await reader.readuntil(b"\r\n\r\n")).decode())
            if (response := answer(heads[-1])) is None:
                return
            writer.write(response)
            if response == CONTINUE:
                heads.append((await reader.readexactly(len(UPLOAD))).decode())
                writer.write(OK)

    async with serve_connections(handle_connection, context) as url:
        yield url, heads


async def send_request(urls, request, timeout_s=30, ca_certificate=None):
    """Prefer the endpoints in the order of `urls`."""
    transport = Transport(urls, "token", ca_certificate, timeout_s=timeout_s, keep_alive=False)
    transport._endpoints.sort(key=lambda endpoint: urls.index(endpoint.url))
    return await transport.send(request, lambda response: response)
