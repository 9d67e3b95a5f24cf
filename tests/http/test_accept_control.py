"""Declined handshakes, between the real listener and the client's connection pool."""

import asyncio
import socket

import pytest

from fedkin import OverloadedError
from fedkin.client.connections import ConnectionPool
from fedkin.client.endpoints import create_endpoint
from fedkin.server.http.accept_control import AcceptControl


async def test_declined_handshake_is_an_overload_and_the_server_accepts_only_afterwards():
    declined = []
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
        endpoint = create_endpoint(f"https://127.0.0.1:{listener.getsockname()[1]}", None)
        endpoint.proxy = None
        control = AcceptControl(listener, lambda: declined.append(True))
        with socket.socket(fileno=control.create_descriptor()) as server:
            control.set_shedding(True)
            control.set_paused(False)
            with pytest.raises(OverloadedError):
                await ConnectionPool().acquire(endpoint)
            with pytest.raises(BlockingIOError):
                server.accept()
            control.set_shedding(False)
            with socket.create_connection(listener.getsockname()) as connection:
                connection.sendall(b"hello")
                server.setblocking(False)
                accepted, _ = await asyncio.get_running_loop().sock_accept(server)
                accepted.close()
            control.close()
    assert len(declined) == 1
