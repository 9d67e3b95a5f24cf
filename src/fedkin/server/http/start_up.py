"""Answers `/healthz` while a node loads its files, so that a liveness probe does not restart it for ever."""

import asyncio
import socket
import ssl
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

import msgspec

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.network.sockets import create_listener
from fedkin.protocol.errors import UnavailableError, UploadRefusedError
from fedkin.protocol.messages import ErrorBody
from fedkin.protocol.pacing import FEDERATION_PROTOCOL_PREFIX

LISTEN_DELAY_S = 2.0
"""Until then the ports stay closed, which is the fastest way to send a client to another node."""
_MAX_CONNECTION_COUNT = 64
_TIMEOUT_S = 2.0
_POLL_INTERVAL_S = 0.01
_READ_BYTES = 2**16


@contextmanager
def answer_health_checks(config: NodeConfig) -> Iterator[None]:
    """Listen in another thread during the block. Every other request gets status 503."""
    is_finished = threading.Event()

    def run_server() -> None:
        if not is_finished.wait(LISTEN_DELAY_S):
            with suppress(OSError):  # `serve_http` reports an unusable port or certificate.
                asyncio.run(_serve_ports(config, is_finished))

    thread = threading.Thread(target=run_server, name="start-up-http")
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


async def _serve_ports(config: NodeConfig, is_finished: threading.Event) -> None:
    context = None
    if config.tls:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(config.tls.certificate_file, config.tls.key_file)
    with ExitStack() as stack:
        ports = filter(None, (config.member.http_port, config.monitoring_port))
        listeners = [stack.enter_context(create_listener(config.bind_host, port)) for port in ports]
        tasks: set[asyncio.Task[None]] = set()
        while not is_finished.is_set():
            for listener in listeners:
                with suppress(OSError):
                    while True:
                        connection, _ = listener.accept()
                        if len(tasks) >= _MAX_CONNECTION_COUNT:
                            connection.close()
                            continue
                        tasks.add(task := asyncio.create_task(_serve_connection(connection, context)))
                        task.add_done_callback(tasks.discard)
            await asyncio.sleep(_POLL_INTERVAL_S)
    await asyncio.gather(*tasks)


async def _serve_connection(connection: socket.socket, context: ssl.SSLContext | None) -> None:
    loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
    connection.setblocking(False)
    with connection, suppress(OSError, EOFError, asyncio.LimitOverrunError):
        async with asyncio.timeout(_TIMEOUT_S):
            # The library leaves after a failed handshake, before it has sent an upload over a slow link.
            if context and FEDERATION_PROTOCOL_PREFIX.encode() in await _peek_bytes(connection):
                return
            transport, _ = await loop.connect_accepted_socket(
                lambda: asyncio.StreamReaderProtocol(reader), connection, ssl=context
            )
            try:
                transport.write(_create_response(await reader.readuntil(b"\r\n\r\n")))
                while await reader.read(_READ_BYTES):  # A reset could discard the response.
                    pass
            finally:
                transport.abort()


async def _peek_bytes(connection: socket.socket) -> bytes:
    while True:
        with suppress(BlockingIOError):
            return connection.recv(_READ_BYTES, socket.MSG_PEEK)
        await asyncio.sleep(_POLL_INTERVAL_S)


def _create_response(head: bytes) -> bytes:
    method, _, target = head.partition(b" HTTP/")[0].partition(b" ")
    if method in (b"GET", b"HEAD") and target.partition(b"?")[0] == b"/healthz":
        status, content_type, body = "200 OK", "text/plain", b"ok\n"
    else:
        code = (
            UploadRefusedError.code if b"/uploads/" in target and method == b"PUT" else UnavailableError.code
        )
        status, content_type = "503 Service Unavailable", "application/json"
        body = msgspec.json.encode(ErrorBody(code, "this node is loading its files"))
    headers = f"content-type: {content_type}\r\ncontent-length: {len(body)}\r\nconnection: close"
    return f"HTTP/1.1 {status}\r\n{headers}\r\n\r\n".encode() + (b"" if method == b"HEAD" else body)
