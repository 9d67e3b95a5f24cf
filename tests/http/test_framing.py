"""HTTP/1.1 as other clients and proxies speak it, and the I/O thread on its own."""

import asyncio
import contextlib
import email.utils
import socket
import ssl
import time

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from fedkin import OverloadedError
from fedkin.client.http.connections import ConnectionPool
from fedkin.client.http.endpoints import create_endpoint
from fedkin.cluster.network.libssl import HttpsContext
from fedkin.cluster.network.sockets import create_listener
from fedkin.server.http.io_thread import IoThread
from tests.http.raw_client import RawClient, create_body, read_response

BODY = create_body(1.0)
HEAD = b"GET / HTTP/1.1\r\n\r\n"


def exchange_bytes(cluster, data):
    """Return everything that the node sends until it ends the connection, which must be with close_notify."""
    with RawClient(cluster).connect() as connection:
        connection.suppress_ragged_eofs = False
        connection.sendall(data)
        return b"".join(iter(lambda: connection.recv(2**16), b""))


def test_pipelined_requests_are_answered_in_order(cluster, client):
    upload = client.create_head("PUT", "/uploads/1", {"Content-Length": len(BODY)}) + BODY
    reads = client.create_head("HEAD", "/model", {}) + client.create_head("GET", "", {"Connection": "Close"})
    _, receipt, model, status = exchange_bytes(cluster, upload + b"\r\n" + reads).split(b"HTTP/1.1 200 OK")
    assert b'"sequence":1' in receipt and b'"highest_sequence":1' in status
    assert model.endswith(b"\r\n\r\n") and b"content-length: 80" in model


@pytest.mark.parametrize(
    "request_bytes",
    [
        b"GET /healthz HTTP/1.0\r\n\r\n",
        b"GET https://node:7400/health%7A HTTP/1.1\r\nHost: node\r\nconnection: close\r\n\r\n",
        b"GET /healthz HTTP/1.1\r\nConnection: Upgrade, close\r\nUpgrade: h2c\r\nX: \xff\r\n\r\n",
        b"GET /healthz HTTP/1.1\r\nContent-Length: 27\r\n\r\nGET /unread HTTP/1.1\r\n\r\n\r\n ",
        b"GET /healthz HTTP/1.1\r\nConnection: close\r\nConnection: keep-alive\r\n\r\n",
    ],
    ids=["version_1_0", "absolute_target", "upgrade", "unread_body", "repeated_header"],
)
def test_unusual_request_gets_one_answer_and_ends_its_connection(cluster, request_bytes):
    head, body = exchange_bytes(cluster, request_bytes).split(b"\r\n\r\n")
    assert (head[:12], body) == (b"HTTP/1.1 200", b"ok\n")
    headers = dict(line.split(": ") for line in head.decode().splitlines()[1:])
    assert headers["connection"] == "close"
    assert email.utils.parsedate_to_datetime(headers["date"]).timestamp() == pytest.approx(
        time.time(), abs=60
    )


def test_http_1_0_gets_no_interim_response(cluster, client):
    head = client.create_head("PUT", "/uploads/1", {"Content-Length": len(BODY), "Expect": "100-continue"})
    assert exchange_bytes(cluster, head.replace(b"HTTP/1.1", b"HTTP/1.0") + BODY).startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize(
    ("request_bytes", "status"),
    [
        (b"hello\r\n\r\n", 400),
        (b"\r\n\r\n", 400),
        (b"\x16\x03\x01", 400),
        (b"PUT / HTTP/1.1\r\nContent-Length: -1\r\n\r\n", 400),
        (b"PUT / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n", 400),
        (b"PUT / HTTP/1.1\r\nContent-Length: " + b"9" * 5000 + b"\r\n\r\n", 400),
        (b"GET / HTTP/1.1\r\nX: " + b"x" * 300_000 + b"\r\n\r\n", 431),
        (b"GET / HTTP/1.1\r\n" + b"X: x\r\n" * 300 + b"\r\n", 431),
        (b"PUT / HTTP/1.1\r\nContent-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", 400),
        (b"PUT / HTTP/1.1\r\nContent-Length : 1\r\n\r\n", 400),
        (b"PUT / HTTP/1.1\r\nX: a\nContent-Length: 1\r\n\r\n", 400),
        (b"PUT / HTTP/1.1\r\nTransfer-Encoding: gzip, chunked\r\n\r\n", 400),
        (b"PUT / HTTP/1.1\r\nTransfer-Encoding: gzip\r\nTransfer-Encoding: chunked\r\n\r\n", 400),
        (b"PUT / HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: h2c\r\nTransfer-Encoding: gzip\r\n\r\n", 400),
    ],
    ids=range(14),
)
def test_malformed_head_is_refused(cluster, request_bytes, status):
    assert exchange_bytes(cluster, request_bytes).startswith(b"HTTP/1.1 %d" % status)


@pytest.mark.parametrize(
    ("coding", "chunks"), [("chunked", b"zz\r\n"), ("chunked", b"1\r\nab\r\n"), ("gzip", b"0\r\n\r\n")]
)
def test_malformed_chunks_are_refused(client, coding, chunks):
    with client.connect() as connection:
        connection.sendall(client.create_head("PUT", "/uploads/1", {"Transfer-Encoding": coding}) + chunks)
        read_response(connection).assert_error(400, "invalid_request")


@settings(max_examples=25, derandomize=True, deadline=None, suppress_health_check=list(HealthCheck))
@given(st.lists(st.integers(0, 400) | st.integers(0, len(BODY)), max_size=8), st.booleans())
def test_request_may_arrive_in_any_pieces(client, offsets, is_chunked):
    sequence = client.get_highest_sequence() + 1
    framing = {"Transfer-Encoding": "chunked"} if is_chunked else {"Content-Length": len(BODY)}
    body = b"%x;name=value\r\n%b\r\n0\r\nTrailer: 1\r\n\r\n" % (len(BODY), BODY) if is_chunked else BODY
    data = client.create_head("PUT", f"/uploads/{sequence}", framing) + body
    with client.connect() as connection:
        for start, end in zip([0, *sorted(offsets)], [*sorted(offsets), len(data)], strict=True):
            connection.sendall(data[start:end])
            time.sleep(0.001)
        assert read_response(connection).status == 200
    assert client.send("GET", f"/uploads/{sequence}").body == BODY


@pytest.mark.parametrize("ciphers", ["ECDHE+AES128+AESGCM", "ECDHE+CHACHA20", "ECDHE+AES128+SHA256:!AESGCM"])
def test_tls_1_2_has_only_authenticated_encryption(cluster, ciphers):
    context, member = ssl.create_default_context(cadata=cluster.ca_certificate), cluster.configs[0].member
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_ciphers(ciphers)
    with (
        socket.create_connection((member.host, member.http_port)) as connection,
        pytest.raises(ssl.SSLError) if "!" in ciphers else contextlib.nullcontext(),
    ):
        context.wrap_socket(connection, server_hostname=member.host).close()


@contextlib.asynccontextmanager
async def run_thread(connection_count, context=None):
    requests = asyncio.Queue()
    thread = IoThread(connection_count, lambda *request: requests.put_nowait(request))
    with create_listener("127.0.0.1", 0) as listener:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
        task = asyncio.create_task(thread.run(listener, context, 600))
        while not thread.status["epoll"]:
            await asyncio.sleep(0)
        try:
            yield thread, listener.getsockname(), requests
        finally:
            task.cancel()
            await asyncio.wait([task])


async def test_declined_handshake_is_an_overload_and_the_server_accepts_only_afterwards(cluster):
    async with run_thread(4, HttpsContext(cluster.configs[0].tls)) as (thread, (host, port), _):
        endpoint = create_endpoint(f"https://{host}:{port}", cluster.ca_certificate)
        endpoint.proxy = None
        thread.status["is_declining"] = True
        with pytest.raises(OverloadedError):
            await ConnectionPool().acquire(endpoint)
        thread.status["is_declining"] = False
        (await ConnectionPool().acquire(endpoint)).close()
    assert thread.status["declined_count"] == 1


async def test_new_connection_displaces_the_longest_idle_one_but_never_a_request():
    async with run_thread(3) as (_, address, requests), contextlib.AsyncExitStack() as stack:

        async def send_request():
            reader, writer = await asyncio.open_connection(*address)
            stack.callback(writer.close)
            writer.write(HEAD)
            return reader

        readers = [await send_request(), await send_request(), await send_request()]
        connections = [(await requests.get())[0] for _ in readers]
        assert await (await send_request()).read() == b""
        for index in (2, 1):
            await connections[index].send_response(b"answer", b"", b"", False, True)
        await send_request()
        await requests.get()
        assert await readers[2].read() == b"answer"
        await connections[0].send_response(b"answer", b"", b"", True, True)
        assert await readers[0].read() == await readers[1].readexactly(6) == b"answer"
        assert not readers[1].at_eof()
