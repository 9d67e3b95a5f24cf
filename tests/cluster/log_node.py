"""A node reduced to its peers, membership and log, with the log's methods exposed over HTTP."""

import asyncio
import contextlib
import os
import signal
import ssl
import sys
import time
from functools import partial
from pathlib import Path

import uvloop
from aiohttp import web

from fedkin.cluster.config import load_config
from fedkin.cluster.membership.log_directories import prepare_data_directory
from fedkin.cluster.membership.membership import Membership
from fedkin.cluster.network.peers import Peers
from fedkin.cluster.quorum_check import QUORUM_CHANNEL_NAME, send_quorum_status
from fedkin.ledger.log.interface import (
    RETRY_DELAY_S,
    Log,
    LogTimeoutError,
    LogTrimmedError,
    LogUnavailableError,
)

_DROPPED_REQUEST_CAUSES = ("a later one overtook it", "leader", "proposal dropped")
"""The errors of an election. A stale revision or a missing quorum fails the read at once."""


async def read_committed_position(log: Log, timeout_s: float) -> int:
    """Repeat a request that Raft has dropped, as a node's read barrier does, within the same `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            return await log.get_committed_position(deadline - time.monotonic())
        except LogUnavailableError as error:
            print(f"read failed: {error}", flush=True)
            is_dropped = any(cause in str(error) for cause in _DROPPED_REQUEST_CAUSES)
            if not is_dropped or deadline - time.monotonic() < 2 * RETRY_DELAY_S:
                raise
            await asyncio.sleep(RETRY_DELAY_S)


def create_application(log: Log, membership: Membership) -> web.Application:
    async def get_readiness(request: web.Request) -> web.Response:
        await log.get_committed_position(0.5)
        return web.json_response(membership.incarnation, status=200 if membership.is_voting else 503)

    async def append_entry(request: web.Request) -> web.Response:
        await log.append(await request.read(), float(request.query["timeout_s"]))
        return web.json_response(None)

    async def read_entries(request: web.Request) -> web.Response:
        position, entries = int(request.query["after_position"]), []
        last_position = int(request.query.get("last_position") or await read_committed_position(log, 5))
        async with contextlib.aclosing(log.subscribe(position)) as subscription:
            while position < last_position:
                position, entry = await anext(subscription)
                entries.append((position, entry.decode()))
        return web.json_response(entries)

    async def trim_entries(request: web.Request) -> web.Response:
        position = await log.get_committed_position(5)
        await log.trim(position)
        return web.json_response(position)

    async def delay_syncs(request: web.Request) -> web.Response:
        fsync = os.fsync
        os.fsync = lambda descriptor: time.sleep(0.5) or fsync(descriptor)
        return web.json_response(None)

    @web.middleware
    async def report_errors(request: web.Request, handler) -> web.Response:
        try:
            return await handler(request)
        except (LogUnavailableError, LogTimeoutError, LogTrimmedError) as error:
            return web.json_response(type(error).__name__, status=503)

    application = web.Application(middlewares=[report_errors], client_max_size=2**21)
    application.router.add_get("/readyz", get_readiness)
    application.router.add_post("/append", append_entry)
    application.router.add_get("/entries", read_entries)
    application.router.add_post("/trim", trim_entries)
    application.router.add_post("/delay-syncs", delay_syncs)
    return application


async def serve_log(config_path: Path) -> None:
    config = load_config(config_path)
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    peers = Peers(config)
    prepare_data_directory(config)
    membership = Membership(config, peers)
    peers.register_channel(QUORUM_CHANNEL_NAME, partial(send_quorum_status, lambda: membership.is_voting))
    await peers.start()
    try:
        runner = web.AppRunner(create_application(await membership.join(), membership))
        await runner.setup()
        ssl_context = None
        if config.tls:
            ssl_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            ssl_context.load_cert_chain(config.tls.certificate_file, config.tls.key_file)
        await web.TCPSite(
            runner, config.member.host, config.member.http_port, ssl_context=ssl_context
        ).start()
        await membership.run()
    finally:
        await membership.close()
        await peers.close()


if __name__ == "__main__":
    with contextlib.suppress(asyncio.CancelledError):
        uvloop.run(serve_log(Path(sys.argv[-1])))
