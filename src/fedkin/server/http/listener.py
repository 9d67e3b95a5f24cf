"""Starts and stops the HTTP server, whose I/O threads handle TLS and sockets outside the event loop."""

import asyncio
import functools
import os
import resource
import socket
from contextlib import ExitStack

import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.network.libssl import HttpsContext
from fedkin.cluster.network.sockets import create_listener
from fedkin.cluster.network.tls import ContextLoader
from fedkin.protocol.errors import ConfigurationError
from fedkin.server.http.application import Application
from fedkin.server.http.io_thread import IoThread
from fedkin.server.node import Node

MAX_CONNECTION_COUNT = 8192
MAX_TLS_THREAD_COUNT = 4
_RELOAD_INTERVAL_S = 1.0

_logger = structlog.get_logger()


async def serve_http(node: Node, stop_event: asyncio.Event) -> None:
    """Serve until `stop_event` is set, then finish the requests in progress and return."""
    config = node.config
    # TLS with a new connection per sync saturates a thread at a few hundred syncs per second.
    thread_count = min(MAX_TLS_THREAD_COUNT, (len(os.sched_getaffinity(0)) + 1) // 2) if config.tls else 1
    connection_count = min(MAX_CONNECTION_COUNT, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)
    application = Application(node, thread_count, connection_count)
    await application.quota_file.load_quota()
    threads_by_port = [(config.member.http_port, application.threads)]
    if config.monitoring_port:
        threads_by_port.append((config.monitoring_port, [application.monitoring_thread]))
    loader = ContextLoader(config, HttpsContext) if config.tls else None
    context = loader.get_context() if loader else None
    contexts = [context] if context else []
    with ExitStack() as stack:
        listeners = [(_create_listener(config, port, stack), threads) for port, threads in threads_by_port]
        endpoint = config.get_endpoint(config.node_index)
        _logger.info("http_listening", endpoint=endpoint, thread_count=thread_count)
        async with asyncio.TaskGroup() as tasks:
            runs = [
                thread.run(listener, context, config.client_timeout_s)
                for listener, threads in listeners
                for thread in threads
            ]
            if loader:
                all_threads = [thread for _, threads in listeners for thread in threads]
                reload = functools.partial(_reload_certificates, loader, contexts, all_threads)
                runs.append(node.context.jobs.run_task("https_reload", reload))
            running = [tasks.create_task(run) for run in (*runs, application.run())]
            await stop_event.wait()
            node.is_stopping = True
            for listener, *_ in listeners:
                listener.shutdown(socket.SHUT_RDWR)
            await application.finish_requests()
            for task in running:
                task.cancel()
    await application.quota_file.save_quota()
    _logger.info("http_stopped", unfinished_request_count=application.admission.request_count)


async def _reload_certificates(
    loader: ContextLoader[HttpsContext], contexts: list[HttpsContext], threads: list[IoThread]
) -> None:
    """`contexts` keeps one entry for each renewal, since a thread may have just read an older pointer."""
    while True:
        await asyncio.sleep(_RELOAD_INTERVAL_S)
        if (context := await asyncio.to_thread(loader.get_context)) is not contexts[-1]:
            contexts.append(context)
            for thread in threads:
                thread.replace_context(context)
            _logger.info("certificate_reloaded")


def _create_listener(config: NodeConfig, port: int, stack: ExitStack) -> socket.socket:
    host = config.bind_host
    try:
        listener = stack.enter_context(create_listener(host, port))
    except OSError as error:
        raise ConfigurationError(f"cannot listen for HTTP on {host}:{port}: {error}") from error
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(config.client_timeout_s * 1000))
    # That timeout needs unacknowledged data, of which a wait for a body over a failed link has none.
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        listener.setsockopt(socket.IPPROTO_TCP, option, max(1, round(config.client_timeout_s / 3)))
    # A connection stays in the kernel until its first bytes arrive, which saves a wake-up for each one.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
    return listener
