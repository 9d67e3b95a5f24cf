"""Declines connections before their TLS handshake while the node is far over its capacity.

A refusal with `Retry-After` needs a handshake, and costs ten times as much. See journal/admission.md.
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable

_USER_CANCELED_ALERT = bytes([21, 3, 3, 0, 2, 2, 90])  # RFC 8446: a record with one fatal alert.
_MAX_CLIENT_HELLO_BYTES = 4096
_MAX_BATCH_SIZE = 256


class HandshakeShedder:
    """Granian cannot pause its accept loop, so its descriptors are pointed at a listener without clients."""

    def __init__(self, listener: socket.socket, on_decline: Callable[[], None]) -> None:
        self._listener = listener
        self._on_decline = on_decline
        self._descriptors: list[int] = []
        self._is_shedding = False
        self._unused_listener = socket.socket(socket.AF_UNIX)
        self._unused_listener.bind("")
        self._unused_listener.listen(0)
        self._unused_listener.setblocking(False)

    def create_descriptor(self) -> int:
        """Return a descriptor for a server to accept from. It must stay open until `close`."""
        self._descriptors.append(os.dup(self._listener.fileno()))
        return self._descriptors[-1]

    def set_shedding(self, is_shedding: bool) -> None:
        if is_shedding == self._is_shedding or not self._descriptors:
            return
        self._is_shedding = is_shedding
        source = self._unused_listener if is_shedding else self._listener
        for descriptor in self._descriptors:
            os.dup2(source.fileno(), descriptor, inheritable=False)
        if is_shedding:
            asyncio.get_running_loop().add_reader(self._listener, self._decline_connections)
        else:
            asyncio.get_running_loop().remove_reader(self._listener)
            self._decline_connections()  # Granian has already had their readiness events.

    def close(self) -> None:
        self.set_shedding(False)
        self._descriptors.clear()
        self._unused_listener.close()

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
