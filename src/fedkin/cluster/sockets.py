"""Listening and connecting sockets, without a protocol."""

import asyncio
import socket

LISTEN_BACKLOG = 4096
# A connection whose sent data stays unacknowledged this long is closed, and then replaced.
_PEER_TIMEOUT_MS = 20_000


def create_listener(host: str, port: int) -> socket.socket:
    """Return a non-blocking listening socket. Accepted connections inherit its options."""
    family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
    listener = socket.create_server(
        address, family=family, backlog=LISTEN_BACKLOG, dualstack_ipv6=host == "::"
    )
    listener.setblocking(False)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return listener


async def connect_to_peer(host: str, port: int, route: int) -> socket.socket:
    """Connect and send the one-byte `route`, by which the peer chooses a process before TLS starts."""
    transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, host, port)
    try:
        connection: socket.socket = transport.get_extra_info("socket").dup()
    finally:
        transport.close()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _PEER_TIMEOUT_MS)
    connection.send(bytes([route]))
    return connection
