"""Runs the application on Granian, whose threads handle TLS and sockets outside the event loop.

journal/http-server.md has the measurements behind this choice.
"""

import asyncio
import contextlib
import resource
import socket
from pathlib import Path
from typing import Any

import structlog
from granian.constants import HTTPModes, Interfaces, SSLProtocols
from granian.http import HTTP1Settings
from granian.log import LogLevels
from granian.net import SocketHolder  # type: ignore[attr-defined]
from granian.server.embed.asyncio import Server

from fedkin.protocol.errors import ConfigurationError
from fedkin.server.http.application import Application
from fedkin.server.http.exchange import CONNECTION_BUFFER_BYTES
from fedkin.server.node import Node

LISTEN_BACKLOG = 4096
MAX_OPEN_FILE_COUNT = 2**20
DRAIN_TIMEOUT_S = 20.0

_logger = structlog.get_logger()


class _Server(Server):
    """Granian on a given socket.

    Granian's own socket has SO_REUSEPORT, so a second node on the same port would silently take half of
    the connections, and it has no timeout for a client that stops reading.
    """

    def __init__(self, listener: socket.socket, **options: Any) -> None:
        super().__init__(**options)
        self._listener = listener

    def _init_shared_socket(self) -> None:
        self._shd = SocketHolder(self._listener.detach(), False, LISTEN_BACKLOG)  # type: ignore[call-arg,assignment]


async def serve_http(node: Node, stop_event: asyncio.Event) -> None:
    """Serve until `stop_event` is set, then finish the requests in progress and return."""
    _raise_open_file_limit()
    application = Application(node)
    server = _create_server(node, application)
    serving = asyncio.create_task(server.serve())
    stopping = asyncio.create_task(stop_event.wait())
    background = asyncio.create_task(application.run())
    _logger.info("http_listening", endpoint=node.config.get_endpoint(node.config.node_index))
    try:
        done, _ = await asyncio.wait([serving, stopping, background], return_when=asyncio.FIRST_COMPLETED)
        for task in done:
            task.result()
    finally:
        stopping.cancel()
        background.cancel()
        application.admission.is_draining = True
        server.stop()  # type: ignore[no-untyped-call]
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(DRAIN_TIMEOUT_S):
            await asyncio.shield(serving)
            # A request whose client has disconnected outlives its connection.
            await application.admission.wait_until_idle()
    _logger.info("http_stopped", unfinished_request_count=application.admission.request_count)


def _create_server(node: Node, application: Application) -> Server:
    config = node.config
    return _Server(
        _create_listener(config.bind_host, config.member.http_port, config.client_timeout_s),
        target=application,
        interface=Interfaces.RSGI,
        runtime_threads=2,
        http=HTTPModes.http1,
        websockets=False,
        backlog=LISTEN_BACKLOG,
        http1_settings=HTTP1Settings(
            header_read_timeout=round(config.client_timeout_s * 1000), max_buffer_size=CONNECTION_BUFFER_BYTES
        ),
        log_level=LogLevels.error,
        log_dictconfig={"handlers": {}, "loggers": {}},
        ssl_cert=Path(config.tls.certificate_file) if config.tls else None,
        ssl_key=Path(config.tls.key_file) if config.tls else None,
        ssl_protocol_min=SSLProtocols.tls12,
    )


def _create_listener(host: str, port: int, client_timeout_s: float) -> socket.socket:
    """Return a listening socket. Accepted connections inherit its options."""
    try:
        family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        listener = socket.create_server(address, family=family, backlog=LISTEN_BACKLOG)
    except OSError as error:
        raise ConfigurationError(f"cannot listen for HTTP on {host}:{port}: {error}") from error
    listener.setblocking(False)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(client_timeout_s * 1000))
    return listener


def _raise_open_file_limit() -> None:
    """Raise the soft limit, usually 1,024, so that idle connections cannot use up the descriptors."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = max(soft_limit, min(hard_limit, MAX_OPEN_FILE_COUNT))
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
