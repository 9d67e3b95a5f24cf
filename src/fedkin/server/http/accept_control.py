"""Keeps new connections away from Granian while the node is short of descriptors or of CPU time.

A refusal with `Retry-After` needs a TLS handshake, so under heavy overload connections are declined before
it. See journal/admission.md.
"""

import asyncio
import contextlib
import os
import select
import socket
from collections.abc import Callable

_USER_CANCELED_ALERT = bytes([21, 3, 3, 0, 2, 2, 90])  # RFC 8446: a record with one fatal alert.
_MAX_CLIENT_HELLO_BYTES = 4096
_MAX_BATCH_SIZE = 1024
_BATCH_INTERVAL_S = 0.025
"""A wake-up for each connection would cost more than declining it."""


class AcceptControl:
    """Granian cannot pause its accept loop, so its descriptors are pointed at a listener without clients."""

    def __init__(self, listener: socket.socket, on_decline: Callable[[], None]) -> None:
        self._listener = listener
        self._on_decline = on_decline
        self._descriptors: list[int] = []
        self._is_paused = False
        self._poller = select.poll()
        self._poller.register(listener, select.POLLIN)
        self._decline_timer: asyncio.TimerHandle | None = None
        self._unused_listener = socket.socket(socket.AF_UNIX)
        self._unused_listener.bind("")
        self._unused_listener.listen(0)
        self._unused_listener.setblocking(False)

    def create_descriptor(self) -> int:
        """Return a descriptor for a server to accept from. It must stay open until `close`."""
        self._descriptors.append(os.dup(self._listener.fileno()))
        return self._descriptors[-1]

    def set_paused(self, is_paused: bool) -> None:
        """Leave new connections in the kernel's queue."""
        self._is_paused = is_paused
        self._update_descriptors()

    def set_shedding(self, is_shedding: bool) -> None:
        """Answer new connections with a TLS alert."""
        if is_shedding == (self._decline_timer is not None) or not self._descriptors:
            return
        if self._decline_timer is None:
            self._decline_periodically()
        else:
            self._decline_timer.cancel()
            self._decline_timer = None
        self._update_descriptors()

    def close(self) -> None:
        self.set_shedding(False)
        self.set_paused(False)
        self._descriptors.clear()
        self._unused_listener.close()

    def _update_descriptors(self) -> None:
        is_accepting = not self._is_paused and self._decline_timer is None
        source = self._listener if is_accepting else self._unused_listener
        for descriptor in self._descriptors:
            os.dup2(source.fileno(), descriptor, inheritable=False)
        if is_accepting and self._poller.poll(0):
            self._wake_servers()

    def _wake_servers(self) -> None:
        """Granian polls edge-triggered, so it notices the waiting connections only when one more arrives."""
        try:
            with socket.socket(self._listener.family) as connection:
                connection.setblocking(False)
                connection.connect_ex(self._listener.getsockname())
                connection.getpeername()
        except OSError:  # The kernel's queue is full. With room in it, the next arrival succeeds.
            self._decline_connections()

    def _decline_periodically(self) -> None:
        loop = asyncio.get_running_loop()
        self._decline_timer = loop.call_later(_BATCH_INTERVAL_S, self._decline_periodically)
        self._decline_connections()

    def _decline_connections(self) -> None:
        for _ in range(_MAX_BATCH_SIZE):
            try:
                connection, _ = self._listener.accept()
            except OSError:
                return
            self._on_decline()
            with connection, contextlib.suppress(OSError):
                # Closing with unread data would reset the connection, and the alert could be lost.
                connection.recv(_MAX_CLIENT_HELLO_BYTES, socket.MSG_DONTWAIT)
                connection.send(_USER_CANCELED_ALERT, socket.MSG_DONTWAIT)
