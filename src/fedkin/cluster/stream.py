"""One peer connection's socket, on a thread that takes the GIL only once or twice for a received frame."""

import asyncio
import os
import select
import socket
import threading
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray
from OpenSSL import SSL
from service_identity import CertificateError, VerificationError

from fedkin.attention.blend import get_address
from fedkin.cluster import stream_kernel
from fedkin.cluster.frames import FrameError, FrameParser
from fedkin.cluster.tls import verify_peer_host
from fedkin.protocol.schema import Buffer, Bytes, view_bytes

MAX_UNSENT_BYTES = 512 * 2**20
_MAX_UNSENT_BUFFER_COUNT = 2**15
_RECORD_BYTES = 2**14


class Stream:
    """`parser` runs on the thread. The methods and `on_close` are called on the event loop."""

    def __init__(
        self,
        connection: socket.socket,
        context: SSL.Context | None,
        host: str | None,
        parser: FrameParser,
        on_close: Callable[[Exception | None], None],
    ) -> None:
        """Take ownership of a connected socket. `host` is the server's name, or None on the server."""
        self._loop = asyncio.get_running_loop()
        self._socket = connection
        self._event_descriptor = os.eventfd(0)
        self._on_close = on_close
        self._is_open = True
        self._ring = np.empty((_MAX_UNSENT_BUFFER_COUNT, 2), np.int64)
        self._counts = np.zeros(2, np.int64)
        self._pending: list[Buffer] = []
        self._queued_count = 0
        # The buffers that the thread may still read: the end of their extents, their size, and themselves.
        self._unsent: deque[tuple[int, int, list[Bytes]]] = deque()
        self._unsent_bytes = 0
        connection.setblocking(False)
        threading.Thread(
            target=self._run, args=(context, host, parser), name="peer-stream", daemon=True
        ).start()

    def send_buffers(self, buffers: Sequence[Buffer]) -> None:
        """The buffers must not change afterwards. Those of one event loop iteration are sent together."""
        if not self._pending:
            self._loop.call_soon(self._queue_pending)
        self._pending += buffers

    def release_sent(self) -> None:
        while self._unsent and self._unsent[0][0] <= self._counts[stream_kernel.SENT]:
            self._unsent_bytes -= self._unsent.popleft()[1]

    def close(self, error: Exception | None = None) -> None:
        if self._is_open:
            self._is_open = False
            with suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)
            self._on_close(error)

    def _queue_pending(self) -> None:
        buffers, self._pending = self._pending, []
        size_bytes = sum(map(len, buffers))
        # Each buffer costs at least one record and one system call.
        if size_bytes < _RECORD_BYTES * len(buffers):
            buffers = [b"".join(buffers)]  # type: ignore[arg-type]
        arrays = [view_bytes(buffer) for buffer in buffers if len(buffer)]
        self.release_sent()
        end = self._queued_count + len(arrays)
        if self._unsent_bytes > MAX_UNSENT_BYTES or end - self._counts[stream_kernel.SENT] > len(self._ring):
            self.close(ConnectionError(f"the peer has not received {self._unsent_bytes} bytes"))
        if self._is_open:
            self._ring[np.arange(self._queued_count, end) % len(self._ring)] = _list_extents(arrays)
            self._unsent.append((end, size_bytes, arrays))
            self._queued_count, self._unsent_bytes = end, self._unsent_bytes + size_bytes
            os.eventfd_write(self._event_descriptor, len(arrays))

    def _run(self, context: SSL.Context | None, host: str | None, parser: FrameParser) -> None:
        error = None
        try:
            session = self._start_session(context, host) if context else None
            address = stream_kernel.get_pointer_value(session._ssl) if session else 0
            arguments = self._socket.fileno(), address, self._event_descriptor, self._ring, self._counts

            def receive_into(targets: Sequence[Bytes], is_partial: bool) -> int:
                size_bytes: int = stream_kernel.transfer_bytes(*arguments, _list_extents(targets), is_partial)
                if size_bytes == stream_kernel.FAILED:
                    raise ConnectionError("the connection was closed")
                return size_bytes

            parser.parse_stream(receive_into)
        except (OSError, SSL.Error, CertificateError, VerificationError, FrameError) as caught:
            error = caught.with_traceback(None)
        finally:
            with suppress(RuntimeError):  # The event loop is closed.
                self._loop.call_soon_threadsafe(self._release_resources, error)

    def _start_session(self, context: SSL.Context, host: str | None) -> SSL.Connection:
        session, poller = SSL.Connection(context, self._socket), select.poll()
        session.set_connect_state() if host else session.set_accept_state()
        while True:
            try:
                session.do_handshake()
                break
            except (SSL.WantReadError, SSL.WantWriteError) as error:
                poller.register(
                    self._socket, select.POLLIN if isinstance(error, SSL.WantReadError) else select.POLLOUT
                )
                poller.poll()
        if host:
            verify_peer_host(session, host)
        return session

    def _release_resources(self, error: Exception | None) -> None:
        """Called once the thread uses neither the descriptors nor the buffers."""
        self.close(error)
        self._socket.close()
        os.close(self._event_descriptor)
        self._unsent.clear()


def _list_extents(arrays: Sequence[Bytes]) -> NDArray[np.int64]:
    return np.array([(get_address(array), len(array)) for array in arrays], np.int64)
