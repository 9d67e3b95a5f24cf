"""Runs the application on Granian, whose threads handle TLS and sockets outside the event loop.

journal/http-server.md has the measurements behind the choices here.
"""

import asyncio
import contextlib
import os
import socket
from pathlib import Path
from typing import Any

import structlog
from granian.constants import HTTPModes, Interfaces, SSLProtocols
from granian.http import HTTP1Settings
from granian.log import LogLevels
from granian.net import SocketHolder  # type: ignore[attr-defined]
from granian.server.embed.asyncio import Server

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.sockets import LISTEN_BACKLOG, create_listener
from fedkin.protocol.errors import ConfigurationError
from fedkin.server.http.accept_control import AcceptControl
from fedkin.server.http.application import Application
from fedkin.server.http.exchange import CONNECTION_BUFFER_BYTES
from fedkin.server.node import Node

MAX_TLS_THREAD_COUNT = 4
DRAIN_BODY_TIMEOUT_S = 15.0
DRAIN_TIMEOUT_S = 20.0
STOP_TIMEOUT_S = 0.2

_logger = structlog.get_logger()


class _Server(Server):
    """One I/O thread that accepts from a given socket.

    Granian's own socket has SO_REUSEPORT, so a second node on the same port would silently take half of
    the connections, and it has no timeout for a client that stops reading.
    """

    def __init__(self, descriptor: int, **options: Any) -> None:
        super().__init__(**options)
        self._descriptor = descriptor

    def _init_shared_socket(self) -> None:
        self._shd = SocketHolder(self._descriptor, False, LISTEN_BACKLOG)  # type: ignore[call-arg,assignment]


async def serve_http(node: Node, stop_event: asyncio.Event) -> None:
    """Serve until `stop_event` is set, then finish the requests in progress and return."""
    config = node.config
    application = Application(node)
    # TLS with a new connection per sync saturates a thread at a few hundred syncs per second.
    thread_count = min(MAX_TLS_THREAD_COUNT, (len(os.sched_getaffinity(0)) + 1) // 2) if config.tls else 1
    listener = _create_listener(config)
    control = AcceptControl(listener, application.record_declined_handshake)
    if config.tls:
        application.admission.set_shedding = control.set_shedding
    application.connection_limit.set_paused = control.set_paused
    servers = [_create_server(config, control.create_descriptor(), application) for _ in range(thread_count)]
    serving = asyncio.gather(*(server.serve() for server in servers))
    stopping = asyncio.create_task(stop_event.wait())
    background = asyncio.create_task(application.run(listener))
    _logger.info("http_listening", endpoint=config.get_endpoint(config.node_index), thread_count=thread_count)
    try:
        futures: list[asyncio.Future[Any]] = [serving, stopping, background]
        done, _ = await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        for future in done:
            future.result()
    finally:
        stopping.cancel()
        background.cancel()
        control.close()
        listener.close()
        for server in servers:
            server.stop()  # type: ignore[no-untyped-call]
        # After a fatal error the loop closes next, and Granian logs a traceback if it is cancelled midway.
        await asyncio.wait([serving], timeout=STOP_TIMEOUT_S)
    asyncio.get_running_loop().call_later(DRAIN_BODY_TIMEOUT_S, application.admission.abort_uploads)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(DRAIN_TIMEOUT_S):
            await asyncio.shield(serving)
            # A request whose client has disconnected outlives its connection.
            while application.admission.processing_count:
                await asyncio.sleep(0.01)
    _logger.info("http_stopped", unfinished_request_count=application.admission.request_count)


def _create_server(config: NodeConfig, descriptor: int, application: Application) -> Server:
    return _Server(
        descriptor,
        target=application,
        interface=Interfaces.RSGI,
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


def _create_listener(config: NodeConfig) -> socket.socket:
    host, port = config.bind_host, config.member.http_port
    try:
        listener = create_listener(host, port)
    except OSError as error:
        raise ConfigurationError(f"cannot listen for HTTP on {host}:{port}: {error}") from error
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(config.client_timeout_s * 1000))
    # A connection stays in the kernel until its first bytes arrive, which saves a wake-up for each one.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
    return listener
