"""Declines connections before their TLS handshake, while the node is short of CPU time or descriptors.

A refusal with `Retry-After` needs a handshake, and costs ten times as much. See journal/admission.md.
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable

_USER_CANCELED_ALERT = bytes([21, 3, 3, 0, 2, 2, 90])  # RFC 8446: a record with one fatal alert.
_MAX_CLIENT_HELLO_BYTES = 4096
_MAX_BATCH_SIZE = 1024
_BATCH_INTERVAL_S = 0.025
"""A wake-up for each connection would cost more than declining it."""


class HandshakeShedder:
    """Granian cannot pause its accept loop, so its descriptors are pointed at a listener without clients."""

    def __init__(self, listener: socket.socket, on_decline: Callable[[], None]) -> None:
        self._listener = listener
        self._on_decline = on_decline
        self._descriptors: list[int] = []
        self._causes: set[str] = set()
        self._timer: asyncio.TimerHandle | None = None
        self._unused_listener = socket.socket(socket.AF_UNIX)
        self._unused_listener.bind("")
        self._unused_listener.listen(0)
        self._unused_listener.setblocking(False)

    def create_descriptor(self) -> int:
        """Return a descriptor for a server to accept from. It must stay open until `close`."""
        self._descriptors.append(os.dup(self._listener.fileno()))
        return self._descriptors[-1]

    def set_shedding(self, cause: str, is_present: bool) -> None:
        """Decline connections while any cause is present."""
        if is_present:
            self._causes.add(cause)
        else:
            self._causes.discard(cause)
        is_shedding = bool(self._causes)
        if is_shedding == (self._timer is not None) or not self._descriptors:
            return
        source = self._unused_listener if is_shedding else self._listener
        for descriptor in self._descriptors:
            os.dup2(source.fileno(), descriptor, inheritable=False)
        if self._timer is None:
            self._decline_periodically()
        else:
            self._timer.cancel()
            self._timer = None
            self._decline_connections()  # Granian has already had their readiness events.

    def close(self) -> None:
        for cause in list(self._causes):
            self.set_shedding(cause, False)
        self._descriptors.clear()
        self._unused_listener.close()

    def _decline_periodically(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(_BATCH_INTERVAL_S, self._decline_periodically)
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
