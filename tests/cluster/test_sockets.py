import asyncio
import socket
import threading

import pytest

from fedkin.cluster.network.sockets import connect_to_peer, create_peer_listener
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
async def test_accepted_peer_connection_sends_keepalives(host):
    loop = asyncio.get_running_loop()
    with create_peer_listener(host, 0) as listener, connect_to_peer(host, listener.getsockname()[1], 60):
        connection, _ = await loop.sock_accept(listener)
        with connection:
            assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
            assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) <= 60


async def test_connections_use_the_last_address_while_the_resolver_is_silent(monkeypatch):
    is_responding, getaddrinfo = threading.Event(), socket.getaddrinfo

    def resolve_name(host, *arguments, **options):
        if host == "node.test":
            is_responding.wait(60)
        return getaddrinfo("127.0.0.1", *arguments, **options)

    loop = asyncio.get_running_loop()
    with create_peer_listener("127.0.0.1", 0) as listener:
        port = listener.getsockname()[1]
        monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
        is_responding.set()
        connect_to_peer("node.test", port, 60).close()
        is_responding.clear()
        try:
            (await asyncio.wait_for(asyncio.to_thread(connect_to_peer, "node.test", port, 60), 20)).close()
            with pytest.raises(EtcdError):
                await EtcdConnection("node.test", port).get_committed_revision(1)
            for _ in range(3):
                (await asyncio.wait_for(loop.sock_accept(listener), 20))[0].close()
        finally:
            is_responding.set()
