"""A non-blocking socket on the event loop, whose TLS reads and writes use the frames' own buffers.

asyncio's TLS transport copies every byte twice more. Threads would hand over the GIL for each record.
See journal/peer-transport.md.
"""

import asyncio
import socket
import ssl
from collections import deque
from collections.abc import Callable, Iterable

from fedkin.cluster.frames import FrameError, FrameParser

_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
_MAX_RECORD_BYTES = 2**14
# Other connections and requests get their turn after this many reads.
_MAX_READ_COUNT = 512


class Stream:
    def __init__(
        self, connection: socket.socket, parser: FrameParser, on_close: Callable[[Exception | None], None]
    ) -> None:
        """Take ownership of a connected socket whose TLS handshake, if any, is complete."""
        self.unsent_bytes = 0
        self._loop = asyncio.get_running_loop()
        self._socket = connection
        self._descriptor = connection.fileno()
        self._parser = parser
        self._on_close = on_close
        self._unsent: deque[bytes | memoryview] = deque()
        self._is_waiting_to_write = False
        self._is_open = True
        self._loop.add_reader(self._descriptor, self._receive_available)

    def send_buffers(self, buffers: Iterable[bytes | memoryview]) -> None:
        """The frames of one event loop iteration are sent together."""
        if not self._unsent:
            self._loop.call_soon(self._send_available)
        for buffer in filter(len, buffers):
            self._unsent.append(buffer)
            self.unsent_bytes += len(buffer)

    def close(self, error: Exception | None = None) -> None:
        if self._is_open:
            self._is_open = False
            self._loop.remove_reader(self._descriptor)
            self._loop.remove_writer(self._descriptor)
            self._socket.close()
            self._unsent.clear()
            self._loop.call_soon(self._parser.close)
            self._on_close(error)

    def _send_available(self) -> None:
        if not self._is_open:
            return
        try:
            # TLS writes each record with its own system call, and these would otherwise be as many packets.
            if is_corked := self.unsent_bytes > _MAX_RECORD_BYTES:
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            self._send_unsent()
            if is_corked:
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        except OSError as error:
            self.close(error)
            return
        if self._unsent and not self._is_waiting_to_write:
            self._loop.add_writer(self._descriptor, self._send_available)
        elif self._is_waiting_to_write and not self._unsent:
            self._loop.remove_writer(self._descriptor)
        self._is_waiting_to_write = bool(self._unsent)

    def _send_unsent(self) -> None:
        unsent = self._unsent
        while unsent:
            # A blocked TLS write may be repeated with more bytes, as long as it starts with the same ones.
            buffers = [unsent.popleft()]
            size_bytes = len(buffers[0])
            while unsent and size_bytes + len(unsent[0]) <= _MAX_RECORD_BYTES:
                size_bytes += len(unsent[0])
                buffers.append(unsent.popleft())
            data = buffers[0] if len(buffers) == 1 else b"".join(buffers)
            try:
                sent_bytes = self._socket.send(data)
            except _WOULD_BLOCK:
                sent_bytes = 0
            self.unsent_bytes -= sent_bytes
            if sent_bytes < size_bytes:
                unsent.appendleft(memoryview(data)[sent_bytes:])
                return

    def _receive_available(self) -> None:
        if not self._is_open:
            return
        try:
            for _ in range(_MAX_READ_COUNT):
                self._parser.receive_bytes(self._socket.recv_into)
                if not self._is_open:
                    return
            # The socket is not readable if the remaining bytes are in OpenSSL's buffer.
            self._loop.call_soon(self._receive_available)
        except _WOULD_BLOCK:
            pass
        except (OSError, FrameError) as error:
            self.close(error)


async def start_tls(connection: socket.socket, context: ssl.SSLContext, host: str | None) -> ssl.SSLSocket:
    """Complete the handshake, or close the socket. `host` is the server's name, or None on the server."""
    loop = asyncio.get_running_loop()
    with connection:
        secured = context.wrap_socket(
            connection, server_side=host is None, server_hostname=host, do_handshake_on_connect=False
        )
    descriptor, is_ready = secured.fileno(), asyncio.Event()
    try:
        while True:
            try:
                secured.do_handshake()
                return secured
            except ssl.SSLWantReadError:
                loop.add_reader(descriptor, is_ready.set)
            except ssl.SSLWantWriteError:
                loop.add_writer(descriptor, is_ready.set)
            try:
                await is_ready.wait()
            finally:
                is_ready.clear()
                loop.remove_reader(descriptor)
                loop.remove_writer(descriptor)
    except BaseException:
        secured.close()
        raise
