"""Bounds the connections that have shown no token, so that they cannot use up the node's descriptors.

Granian accepts without a limit and does not list its connections. So the node finds them in its own
descriptor table, and shuts down those that have been silent longest. A burst can still take the
last descriptor for a moment, which `open_descriptor` waits out.
"""

import asyncio
import contextlib
import math
import os
import resource
import socket
import struct
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

from fedkin.cluster.config import format_address

MAX_CONNECTION_COUNT = 8192
MAX_ACCEPT_RATE_PER_S = 100_000
"""More than Granian reaches. The descriptors are checked before this rate can use up the spare ones."""
MAX_CHECK_INTERVAL_S = 0.1
PAUSE_FACTOR = 1.75
RESERVE_COUNT = 16
_CLOSE_WAIT_S = 0.01
_SCAN_BATCH_SIZE = 512
_LAST_DATA_RECEIVED = struct.Struct("52xI")  # `tcpi_last_data_recv` of `struct tcp_info`, in ms.


class _Connection(NamedTuple):
    received_at: float
    descriptor: int
    peer: str


class ConnectionLimit:
    """Gives HTTP connections half of the descriptors that the rest of the node does not use."""

    def __init__(self, port: int) -> None:
        self.set_paused: Callable[[bool], None] = lambda is_paused: None
        """Told whether connections arrive faster than they are closed, so that accepting must stop."""
        self._port = port
        self._descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._other_count = 0
        self._reserve: list[int] = []
        self._protected_until: dict[str, float] = {}

    @property
    def max_connection_count(self) -> int:
        return min(MAX_CONNECTION_COUNT, (self._descriptor_limit - self._other_count) // 2)

    def protect(self, peer: str, duration_s: float = math.inf) -> None:
        """Keep the connection from `peer`, which has shown a token, for `duration_s` from now."""
        self._protected_until[peer] = time.monotonic() + duration_s

    async def run(self, listener: socket.socket) -> None:
        self._fill_reserve()
        await self._close_idle_connections()
        while True:
            spare_count = self._descriptor_limit - self._other_count - self.max_connection_count
            await asyncio.sleep(min(MAX_CHECK_INTERVAL_S, spare_count / MAX_ACCEPT_RATE_PER_S))
            now = time.monotonic()
            self._protected_until = {peer: end for peer, end in self._protected_until.items() if end > now}
            connection_count = _find_free_descriptor(listener) - self._other_count
            if connection_count >= PAUSE_FACTOR * self.max_connection_count:
                self.set_paused(True)
                # Without a free descriptor Granian retries `accept` forever, and closes no connection.
                while self._reserve:
                    os.close(self._reserve.pop())
                while await self._close_idle_connections() >= self.max_connection_count:
                    await asyncio.sleep(_CLOSE_WAIT_S)
                self._fill_reserve()
                self.set_paused(False)
            elif connection_count >= self.max_connection_count:
                await self._close_idle_connections()

    def _fill_reserve(self) -> None:
        with contextlib.suppress(OSError):
            while len(self._reserve) < RESERVE_COUNT:
                self._reserve.append(os.open(os.devnull, os.O_RDONLY))

    async def _close_idle_connections(self) -> int:
        """Reduce the connections to 3/4 of the limit, so that one scan pays for many. Return their number."""
        connections, other_count = [], 0
        for start in range(0, self._descriptor_limit, _SCAN_BATCH_SIZE):
            descriptors = list(filter(_is_open, range(start, start + _SCAN_BATCH_SIZE)))
            if not descriptors and start > self._other_count + 2 * self.max_connection_count:
                break
            found = list(filter(None, map(self._describe_connection, descriptors)))
            connections += found
            other_count += len(descriptors) - len(found)
            await asyncio.sleep(0)
        self._other_count = other_count
        open_count = sum(bool(entry.peer) for entry in connections)
        excess_count = max(0, open_count - self.max_connection_count * 3 // 4)
        unprotected = [
            entry for entry in connections if entry.peer and entry.peer not in self._protected_until
        ]
        for entry in sorted(unprotected)[:excess_count]:
            with contextlib.suppress(OSError), _borrow_socket(entry.descriptor) as connection:
                if format_address(*connection.getpeername()[:2]) == entry.peer:
                    connection.shutdown(socket.SHUT_RDWR)
        return len(connections)

    def _describe_connection(self, descriptor: int) -> _Connection | None:
        with contextlib.suppress(OSError), _borrow_socket(descriptor) as connection:
            address = connection.getsockname()
            if isinstance(address, tuple) and address[1] == self._port:
                info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECEIVED.size)
                peer = ""  # A listener, or a connection that has ended.
                with contextlib.suppress(OSError):
                    peer = format_address(*connection.getpeername()[:2])
                (silence_ms,) = _LAST_DATA_RECEIVED.unpack(info)
                return _Connection(time.monotonic() - silence_ms / 1000, descriptor, peer)
        return None


@contextlib.contextmanager
def _borrow_socket(descriptor: int) -> Iterator[socket.socket]:
    borrowed = socket.socket(fileno=descriptor)
    try:
        yield borrowed
    finally:
        borrowed.detach()


def _is_open(descriptor: int) -> bool:
    try:
        os.get_inheritable(descriptor)
    except OSError:
        return False
    return True


def _find_free_descriptor(listener: socket.socket) -> float:
    """Return the lowest free descriptor, below which all are in use."""
    try:
        descriptor = os.dup(listener.fileno())
    except OSError:
        return math.inf
    os.close(descriptor)
    return descriptor
