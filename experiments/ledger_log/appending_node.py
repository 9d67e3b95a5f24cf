"""A node reduced to its ledger appender and its subscription, for `measure_nodes.py`.

It commits at the interval that its parent sets over HTTP, and records every latency.
"""

import asyncio
import contextlib
import ctypes
import os
import random
import signal
import sys
import time
from pathlib import Path

import uvloop
from aiohttp import web

from faults.network import FIRST_GROUP_ID
from fedkin.cluster.config import load_config
from fedkin.cluster.membership.membership import Membership
from fedkin.cluster.network.peers import Peers
from fedkin.ledger.log.appender import Appender
from fedkin.ledger.records import DeletionRecord, decode_entry
from fedkin.protocol.errors import FedkinError


async def serve(config):
    peers = Peers(config)
    membership = Membership(config, peers)
    await peers.start()
    log = await membership.join()
    appender, samples = Appender(log), []
    load, counts = {"interval_s": 0, "size_bytes": 0}, {"entries": 0}

    async def follow_log():
        async for _, data in log.subscribe(await log.get_committed_position(60)):
            counts["entries"] += 1
            appender.resolve_batch(decode_entry(data).batch_id, [None] * 64)

    async def commit_records():
        while True:
            await asyncio.sleep((load["interval_s"] or 0.2) * random.uniform(0.5, 1.5))
            started_at = time.monotonic()
            while load["interval_s"]:
                with contextlib.suppress(FedkinError):
                    await appender.commit([DeletionRecord("x" * load["size_bytes"])])
                    samples.append((started_at, time.monotonic() - started_at))
                    break

    async def exchange_state(request):
        load.update(await request.json())
        reply = web.json_response({"samples": samples, "cpu_s": time.thread_time(), **counts})
        samples.clear()
        return reply

    async def get_readiness(request):
        return web.Response(status=200 if membership.is_voting else 503)

    application = web.Application()
    application.add_routes([web.get("/readyz", get_readiness), web.post("/state", exchange_state)])
    await (runner := web.AppRunner(application, access_log=None)).setup()
    await web.TCPSite(runner, config.member.host, config.member.http_port).start()
    await asyncio.gather(follow_log(), commit_records(), appender.run(), membership.run())


if __name__ == "__main__":
    node_config = load_config(Path(sys.argv[-1]))
    if os.geteuid() == 0:
        os.setgid(FIRST_GROUP_ID + node_config.node_index)
        ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # setgid has cleared the parent's death signal.
    uvloop.run(serve(node_config))
