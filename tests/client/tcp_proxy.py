"""A loopback TCP proxy that records bytes and injects link faults. It can also act as an HTTPS proxy."""

import asyncio
import contextlib
import socket
import threading
from dataclasses import dataclass, field
from urllib.parse import urlsplit


@dataclass(eq=False)
class Connection:
    sent: bytearray = field(default_factory=bytearray)
    """Everything that the client sent."""
    received_bytes: int = 0
    fault: str | None = None


class TcpProxy:
    """Forwards to `endpoint`, or with `endpoint=None` serves CONNECT to loopback ports.

    Each upload takes the next entry of `upload_faults`:
    - "cut": close the connection in the middle of the body
    - "lose_response": close the connection when the node answers
    - "corrupt_response": flip a bit near the end of the first large read of the response
    - "hold": forward nothing of the request, ever
    - "hold_body": forward the body only after `release` is set
    - "drop_continue": remove the interim response 100
    """

    def __init__(self, endpoint: str | None, bytes_per_s: float | None = None) -> None:
        self.target_port = urlsplit(endpoint).port if endpoint else None
        self.bytes_per_s = bytes_per_s
        self.upload_faults: list[str] = []
        self.is_refusing = False
        self.refuses_after_fault = False
        self.release = threading.Event()
        self.connections: list[Connection] = []
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=2048)
        scheme = urlsplit(endpoint).scheme if endpoint else "http"
        self.endpoint = f"{scheme}://127.0.0.1:{self._listener.getsockname()[1]}"
        self._stop = threading.Event()
        self.link_free_at = {True: 0.0, False: 0.0}
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve()), daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *exception_info):
        self._stop.set()
        self._thread.join()

    @property
    def sent_byte_count(self) -> int:
        return sum(len(connection.sent) for connection in self.connections)

    async def _serve(self):
        server = await asyncio.start_server(self._handle_connection, sock=self._listener, backlog=2048)
        await asyncio.to_thread(self._stop.wait)
        server.close()

    async def _handle_connection(self, reader, writer):
        connection = Connection()
        self.connections.append(connection)
        errors = (OSError, asyncio.IncompleteReadError, asyncio.CancelledError)
        with contextlib.closing(writer), contextlib.suppress(*errors):
            port = self.target_port
            if port is None:
                connection.sent += await reader.readuntil(b"\r\n\r\n")
                port = int(connection.sent.split()[1].removeprefix(b"127.0.0.1:"))
                writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
            with contextlib.closing(node_writer):
                tasks = [
                    asyncio.create_task(self._forward_requests(connection, reader, node_writer)),
                    asyncio.create_task(self._forward_responses(connection, node_reader, writer)),
                ]
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in tasks:
                    task.cancel()
                await asyncio.gather(*tasks, return_exceptions=True)

    async def _forward_requests(self, connection, reader, writer):
        while (data := await reader.read(self._get_read_size())) and not self.is_refusing:
            is_head = data.startswith((b"PUT /", b"GET /"))
            if is_head:
                is_upload = data.startswith(b"PUT") and self.upload_faults
                connection.fault = self.upload_faults.pop(0) if is_upload else None
            connection.sent += data
            if connection.fault == "cut" and not is_head:
                writer.write(data[: len(data) // 2])
                return
            while connection.fault == "hold_body" and not is_head and not self.release.is_set():
                await asyncio.sleep(0.01)
            if connection.fault != "hold":
                await self._write(writer, data, is_upstream=True)

    async def _forward_responses(self, connection, reader, writer):
        while data := await reader.read(self._get_read_size()):
            if data.startswith(b"HTTP/1.1 100"):
                if connection.fault == "drop_continue":
                    continue
            elif connection.fault == "lose_response":
                self.is_refusing = self.refuses_after_fault
                return
            elif connection.fault == "corrupt_response" and len(data) > 4000:
                data, connection.fault = data[:-9] + bytes([data[-9] ^ 1]) + data[-8:], None
            connection.received_bytes += len(data)
            await self._write(writer, data, is_upstream=False)

    def _get_read_size(self) -> int:
        return 4096 if self.bytes_per_s else 2**18

    async def _write(self, writer, data, is_upstream):
        if self.bytes_per_s:
            now = asyncio.get_running_loop().time()
            free_at = max(now, self.link_free_at[is_upstream]) + len(data) / self.bytes_per_s
            self.link_free_at[is_upstream] = free_at
            await asyncio.sleep(free_at - now)
        writer.write(data)
        await writer.drain()
