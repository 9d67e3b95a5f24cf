"""Which waiting connections an I/O thread gives a handshake. benchmarks/overload.py measures the effect."""

import asyncio
import math
import socket
import time

import pytest

from fedkin.cluster.network.libssl import HttpsContext
from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.cluster.network.sockets import create_listener
from fedkin.server.http.io_thread import IoThread
from fedkin.server.timeouts import MAX_QUEUE_DELAY_S

DECLINING_ALERT = bytes([21, 3, 3, 0, 2, 2, 90])


@pytest.mark.parametrize(
    ("wait_s", "was_paused", "is_overloaded", "is_declined"),
    [
        (3 * HEARTBEAT_INTERVAL_S, False, False, False),
        (3 * HEARTBEAT_INTERVAL_S, False, True, True),
        (MAX_QUEUE_DELAY_S + HEARTBEAT_INTERVAL_S, False, False, True),
        (MAX_QUEUE_DELAY_S + HEARTBEAT_INTERVAL_S, True, False, False),
    ],
    ids=["burst", "overload", "start_of_overload", "pause"],
)
async def test_connection_is_declined_by_its_wait(cluster, wait_s, was_paused, is_overloaded, is_declined):
    thread, context = IoThread(4, print), HttpsContext(cluster.configs[0].tls)
    with create_listener("127.0.0.1", 0) as listener, socket.socket() as spare_listener:
        socket.create_connection(listener.getsockname()).close()  # A client that has left counts for nothing.
        reader, writer = await asyncio.open_connection(*listener.getsockname())
        writer.write(b"not a handshake")
        # The thread finds no connection until it is given `listener`.
        spare_listener.bind(("127.0.0.1", 0))
        spare_listener.listen()
        task = asyncio.create_task(thread.run(spare_listener, context, 600))
        while not thread.status["resumed_at"]:
            await asyncio.sleep(0.01)
        await asyncio.sleep(wait_s)
        thread.status["resumed_at"] = time.monotonic() if was_paused else 0
        thread.status["overloaded_until"] = math.inf if is_overloaded else 0
        thread.status["listener"] = listener.fileno()
        answer = await reader.read()
        writer.close()
        task.cancel()
        await asyncio.wait([task])
    assert (answer == DECLINING_ALERT, thread.status["declined_count"]) == (is_declined, is_declined)
    assert (thread.status["overloaded_until"] > 0) == is_declined
