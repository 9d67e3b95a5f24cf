"""Listening and connecting sockets, without a protocol."""

import socket
from contextlib import suppress

from fedkin.protocol.host_names import resolve_host

LISTEN_BACKLOG = 4096
# A connection whose sent data stays unacknowledged this long is closed, and then replaced.
_PEER_TIMEOUT_S = 20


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
    return _configure_peer_socket(create_listener(host, port))


def connect_to_peer(host: str, port: int, timeout_s: float) -> socket.socket:
    *addresses, last_address = resolve_host(host).result()
    for address in addresses:
        with suppress(OSError):
            return _configure_peer_socket(socket.create_connection((address, port), timeout_s))
    return _configure_peer_socket(socket.create_connection((last_address, port), timeout_s))


def _configure_peer_socket(connection: socket.socket) -> socket.socket:
    """Keepalives are needed because a peer's reset is lost in a partition or a power loss."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _PEER_TIMEOUT_S * 1000)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        connection.setsockopt(socket.IPPROTO_TCP, option, _PEER_TIMEOUT_S // 2)
    return connection
