"""A userspace link with a rate, a delay and resets, in front of loopback ports.

Like a modem or a proxy, it buffers what the client sends. It models neither packet loss nor slow start.
"""

import asyncio
import contextlib
import functools
import math
import socket
import threading
from collections.abc import Callable, Sequence
from typing import Self
from urllib.parse import urlsplit

UP, DOWN = 0, 1
SEGMENT_BYTES = 1448
SEGMENT_OVERHEAD_BYTES = 52
"""The headers of IPv4 and of TCP with timestamps."""


class ShapedLink:
    """`endpoints` lead to `targets`. All connections share each direction's rate."""

    def __init__(self, targets: Sequence[str], bytes_per_s: float, round_trip_s: float = 0.0) -> None:
        self.bytes_per_s, self.round_trip_s = [bytes_per_s, bytes_per_s], round_trip_s
        self.draw_limits: Callable[[], tuple[float, float]] = lambda: (math.inf, math.inf)
        """Returns for a new connection the bytes in each direction after which it is reset."""
        self.byte_counts, self.connection_count = [0, 0], 0
        self._target_ports = [urlsplit(target).port or 0 for target in targets]
        self._listeners = [socket.create_server(("127.0.0.1", 0)) for _ in targets]
        self.endpoints = [
            f"{urlsplit(target).scheme}://127.0.0.1:{listener.getsockname()[1]}"
            for target, listener in zip(targets, self._listeners, strict=True)
        ]
        self._free_times = [0.0, 0.0]
        self._stop = threading.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve()), daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stop.set()
        self._thread.join()

    @property
    def endpoint(self) -> str:
        return self.endpoints[0]

    def reset_counts(self) -> None:
        self.byte_counts, self.connection_count = [0, 0], 0

    async def _serve(self) -> None:
        servers = [
            await asyncio.start_server(functools.partial(self._serve_connection, port), sock=listener)
            for port, listener in zip(self._target_ports, self._listeners, strict=True)
        ]
        await asyncio.to_thread(self._stop.wait)
        for server in servers:
            server.close()

    async def _serve_connection(
        self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.connection_count += 1
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.sleep(self.round_trip_s)  # TCP's handshake.
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
            limits = self.draw_limits()
            with contextlib.closing(node_writer):
                tasks = [
                    asyncio.create_task(self._forward_stream(UP, reader, node_writer, limits[UP])),
                    asyncio.create_task(self._forward_stream(DOWN, node_reader, writer, limits[DOWN])),
                ]
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in tasks:
                    task.cancel()
                await asyncio.gather(*tasks, return_exceptions=True)

    async def _forward_stream(
        self, direction: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, limit_bytes: float
    ) -> None:
        loop = asyncio.get_running_loop()

        def deliver_segment(segment: bytes) -> None:
            if not writer.is_closing():
                writer.write(segment)

        arrival_time = 0.0
        while limit_bytes > 0 and (segment := await reader.read(int(min(SEGMENT_BYTES, limit_bytes)))):
            limit_bytes -= len(segment)
            self.byte_counts[direction] += len(segment)
            duration_s = (len(segment) + SEGMENT_OVERHEAD_BYTES) / self.bytes_per_s[direction]
            free_time = self._free_times[direction] = (
                max(loop.time(), self._free_times[direction]) + duration_s
            )
            loop.call_at(arrival_time := free_time + self.round_trip_s / 2, deliver_segment, segment)
            if (backlog_s := free_time - loop.time()) > 0.04:  # A late timer then leaves the link busy.
                await asyncio.sleep(backlog_s - 0.03)
        await asyncio.sleep(arrival_time - loop.time() + 0.001)
