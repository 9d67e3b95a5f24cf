"""The event loop's side of an I/O thread. They exchange commands and reports through a socket pair."""

import asyncio
import contextlib
import math
import mmap
import select
import signal
import socket
import struct
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from fedkin.cluster.network.libssl import HttpsContext
from fedkin.compiled.memory import get_address
from fedkin.protocol.schema import Buffer
from fedkin.server.http import io_kernel as kernel

_FIELDS, _EXTENT = struct.Struct("qqdqq"), struct.Struct("qq")
_LAST_DATA_SENT = struct.Struct("=44xI")
"""`tcpi_last_data_sent` of `struct tcp_info`, in milliseconds."""
_LAST_DATA_RECEIVED = struct.Struct("=52xI")
"""`tcpi_last_data_recv`, likewise."""


class IoThread(asyncio.Protocol):
    """Serves up to `connection_count` connections, and calls `on_request` with the head of each request."""

    _transport: asyncio.Transport

    def __init__(self, connection_count: int, on_request: Callable[["Connection", bytes], None]) -> None:
        self.status = np.zeros(1, kernel.THREAD_DTYPE)
        self.federations = np.zeros(kernel.FEDERATION_ROW_COUNT, kernel.FEDERATION_DTYPE)
        self.connections = np.zeros(connection_count, kernel.CONNECTION_DTYPE)
        memory = mmap.mmap(-1, connection_count * kernel.BUFFER_BYTES, mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):  # In a huge page, a head of one byte would occupy its whole row.
            memory.madvise(mmap.MADV_NOHUGEPAGE)
        self._heads = np.frombuffer(memory, np.uint8).reshape(connection_count, -1)
        self._on_request = on_request
        self._commands: list[bytes] = []
        self._waiters: dict[int, tuple[asyncio.Future[int], object]] = {}
        """By connection index, the result of the running command, and the buffers that it uses."""

    async def run(self, listener: socket.socket, context: HttpsContext | None, timeout_s: float) -> None:
        """Serve until cancelled, and then close all connections. `timeout_s` limits the wait for a head."""
        self._loop = loop = asyncio.get_running_loop()
        own_channel, channel = socket.socketpair()
        # A signal must not interrupt the thread's blocking calls on the channel.
        executor = ThreadPoolExecutor(
            1, "http", signal.pthread_sigmask, (signal.SIG_BLOCK, signal.valid_signals())
        )
        with channel, select.epoll() as epoll, executor:
            self._transport, _ = await loop.create_connection(lambda: self, sock=own_channel)
            descriptors = epoll.fileno(), listener.fileno(), channel.fileno()
            self.status[0] = (*descriptors, context.pointer if context else 0, False, 0, timeout_s, 0, 0, 0)
            try:
                await loop.run_in_executor(
                    executor,
                    kernel.serve_connections,
                    self.status,
                    self.federations,
                    self.connections,
                    self._heads,
                )
            finally:
                channel.shutdown(socket.SHUT_RDWR)
                self._transport.abort()

    def replace_context(self, context: HttpsContext) -> None:
        """Use `context` for new connections. The caller keeps the previous one, which may be in use."""
        self.status["context"] = context.pointer

    def data_received(self, data: bytes) -> None:
        for index, size_bytes in struct.iter_unpack("ii", data):
            if not (waiter := self._waiters.pop(index, None)):
                self._on_request(Connection(self, index), self._heads[index, :size_bytes].tobytes())
            elif not waiter[0].cancelled():
                waiter[0].set_result(size_bytes)

    def send_command(self, fields: tuple[int, int, float, bool, int], *buffers: Buffer) -> None:
        """The arguments are the fields of `COMMAND_DTYPE`. One write sends those of a loop iteration."""
        if not self._commands:
            self._loop.call_soon(self._flush_commands)
        self._commands.append(_FIELDS.pack(*fields))
        for buffer in buffers:
            size_bytes = len(buffer)
            address = get_address(np.frombuffer(buffer, np.uint8)) if size_bytes else 0
            self._commands.append(_EXTENT.pack(address, size_bytes))

    def _flush_commands(self) -> None:
        data, self._commands = b"".join(self._commands), []
        if not self._transport.is_closing():
            self._transport.write(data)

    def run_command(self, fields: tuple[int, int, float, bool, int], *buffers: Buffer) -> asyncio.Future[int]:
        self.send_command(fields, *buffers)
        self._waiters[fields[0]] = (result := self._loop.create_future()), buffers
        return result


@dataclass(slots=True, eq=False)
class Connection:
    """A connection, from the head of a request until `send_response`."""

    thread: IoThread
    index: int
    deadline: float = math.inf
    """The time at which `receive_into` stops waiting."""
    is_answered: bool = False

    def receive_into(self, buffer: Buffer, min_size_bytes: int, interim: bytes) -> asyncio.Future[int]:
        """Send `interim`, and return the size received. It is less at the deadline or the stream's end."""
        fields = self.index, kernel.READING_BODY, self.deadline, True, min_size_bytes
        return self.thread.run_command(fields, interim, b"", b"", buffer)

    def is_closed_by_peer(self) -> bool:
        """Call it before `send_response`. Until then the thread keeps the descriptor open."""
        poll = select.poll()
        poll.register(int(self.thread.connections["descriptor"][self.index]), select.POLLRDHUP)
        return bool(poll.poll(0))

    def get_stall_duration_s(self) -> float:
        """Return the time since TCP last sent data. The thread may just have closed the connection."""
        return self._read_duration_s(_LAST_DATA_SENT)

    def get_receive_age_s(self) -> float:
        """Return the time since the kernel last received data, which it also does for a stopped process."""
        return self._read_duration_s(_LAST_DATA_RECEIVED)

    def get_peer_address(self) -> str:
        """Call it before `send_response`. The result is empty after a reset."""
        with contextlib.suppress(OSError), self._borrow_socket() as connection:
            return str(connection.getpeername()[0])
        return ""

    @contextlib.contextmanager
    def _borrow_socket(self) -> Iterator[socket.socket]:
        connection = socket.socket(fileno=int(self.thread.connections["descriptor"][self.index]))
        try:
            yield connection
        finally:
            connection.detach()

    def _read_duration_s(self, field: struct.Struct) -> float:
        try:
            with self._borrow_socket() as connection:
                info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, field.size)
        except OSError:
            return math.inf
        return float(field.unpack(info)[0]) / 1000

    def abort_receiving(self) -> None:
        self.deadline = 0.0
        self.thread.send_command((self.index, kernel.HANDLING, 0.0, True, 0), b"", b"", b"", b"")

    def abort_sending(self) -> None:
        """Close the connection if its response is still unsent. The state selects what is aborted."""
        self.abort_receiving()

    def send_response(
        self, head: bytes, body: bytes, payload: Buffer, is_last: bool, is_protected: bool
    ) -> asyncio.Future[int]:
        """The result is set once the bytes have reached the kernel, or the connection has failed."""
        state = kernel.RESPONDING_LAST if is_last else kernel.RESPONDING
        result = self.thread.run_command(
            (self.index, state, math.inf, is_protected, 0), head, body, payload, b""
        )
        self.is_answered = True
        return result
