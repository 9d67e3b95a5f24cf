import asyncio
import socket

import pytest

from fedkin.cluster.network.sockets import connect_to_peer, create_peer_listener


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
async def test_accepted_peer_connection_sends_keepalives(host):
    loop = asyncio.get_running_loop()
    with create_peer_listener(host, 0) as listener, connect_to_peer(host, listener.getsockname()[1], 60):
        connection, _ = await loop.sock_accept(listener)
        with connection:
            assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
            assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) <= 60
