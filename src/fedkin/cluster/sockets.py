"""Listening and connecting sockets, without a protocol."""

import asyncio
import socket

LISTEN_BACKLOG = 4096
# A connection whose sent data stays unacknowledged this long is closed, and then replaced.
_PEER_TIMEOUT_MS = 20_000
_KEEPALIVE_INTERVAL_S = 10


def create_listener(host: str, port: int) -> socket.socket:
    """Return a non-blocking listening socket. Accepted connections inherit its options."""
    family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
    listener = socket.create_server(
        address, family=family, backlog=LISTEN_BACKLOG, dualstack_ipv6=host == "::"
    )
    listener.setblocking(False)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return listener


def create_peer_listener(host: str, port: int) -> socket.socket:
    """Accepted connections send keepalives, because a peer's reset is lost in a partition or a power loss."""
    listener = create_listener(host, port)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        listener.setsockopt(socket.IPPROTO_TCP, option, _KEEPALIVE_INTERVAL_S)
    return listener


async def connect_to_peer(host: str, port: int) -> socket.socket:
    transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, host, port)
    try:
        connection: socket.socket = transport.get_extra_info("socket").dup()
    finally:
        transport.close()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _PEER_TIMEOUT_MS)
    return connection
