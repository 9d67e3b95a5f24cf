"""One HTTP/1.1 connection of a client.

The retry logic must hold a body until `100 Continue`, and know whether it has left. journal/http-clients.md
compares the libraries that allow this.
"""

import asyncio
import ssl
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import cast

from fedkin.client.http.http_response import IncomingResponse


class _ReadBuffers(threading.local):
    """The connections of a thread share these, since each read is consumed before the next."""

    def __init__(self) -> None:
        self.ciphertext = memoryview(bytearray(256 * 2**10))
        self.plaintext = memoryview(bytearray(16 * 2**10))


_buffers = _ReadBuffers()


class _TlsSession:
    """The event loop's TLS would allocate 256 KiB for each connection and copy each byte twice more.

    uvloop's also logs a fatal error in a race with `close`.
    """

    def __init__(self, context: ssl.SSLContext, host: str) -> None:
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_hostname=host)
        self.is_established = False


class Connection(asyncio.BufferedProtocol):
    """Carries one request at a time. Its waits raise `OSError` once the connection is lost."""

    transport: asyncio.Transport

    def __init__(self) -> None:
        self.response: IncomingResponse | None = None
        self._on_progress: Callable[[], None] | None = None
        self._sessions: list[_TlsSession] = []
        """Outermost first. There are two in the tunnel of an https:// proxy."""
        self._is_writable = True
        self._error: Exception | None = None
        self._waiter: asyncio.Future[None] | None = None

    @property
    def is_open(self) -> bool:
        return self._error is None and not self.transport.is_closing()

    async def start_tls(self, context: ssl.SSLContext, host: str) -> None:
        self._sessions.append(session := _TlsSession(context, host))
        self._decrypt_records(len(self._sessions) - 1)
        while not session.is_established:
            await self._wait_for_event()

    def read_alert_trailer(self) -> bytes:
        """Return the bytes that followed the alert which ended the handshake."""
        return self._sessions[-1].incoming.read()

    def write(self, data: bytes | memoryview) -> None:
        if not self.is_open:
            raise ConnectionError(str(self._error or "the server closed the connection"))
        self._send_through(self._sessions, data)

    def start_request(self, head: bytes, on_progress: Callable[[], None] | None = None) -> IncomingResponse:
        """Send `head`. `on_progress` is called whenever a part of the response arrives."""
        self.response, self._on_progress = IncomingResponse(), on_progress
        self.write(head)
        return self.response

    def finish_request(self) -> None:
        self.response = self._on_progress = None

    async def wait_until_writable(self) -> None:
        """Return when more of the body may be written, or when the final response has begun."""
        await self.wait_until(
            lambda response: bool(response.status) or (self._is_writable and self.is_open),
        )

    async def wait_until(self, condition: Callable[[IncomingResponse], bool]) -> None:
        assert self.response is not None
        while not condition(self.response):
            await self._wait_for_event()

    def close(self) -> None:
        """Close at once. Unsent bytes are dropped, so that a cancelled body stays incomplete."""
        self.finish_request()
        self.transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        # Under TLS only the closure alert ends a body of unknown length (RFC 9112, section 9.8).
        if self.response and not error and not self._error and not self._sessions:
            self.response.handle_end_of_stream()
        self._error = self._error or error or ConnectionError("the server closed the connection")
        self._wake_waiter()

    def get_buffer(self, size_hint: int) -> memoryview:
        return _buffers.ciphertext if self._sessions else self._get_plaintext_buffer()

    def buffer_updated(self, size_bytes: int) -> None:
        try:
            if self._sessions:
                self._sessions[0].incoming.write(_buffers.ciphertext[:size_bytes])
                for index in range(len(self._sessions)):
                    self._decrypt_records(index)
            else:
                self._consume_plaintext(size_bytes)
        except OSError as error:
            self._error = error.with_traceback(None)
            self.transport.abort()
        self._wake_waiter()

    def pause_writing(self) -> None:
        self._is_writable = False

    def resume_writing(self) -> None:
        self._is_writable = True
        self._wake_waiter()

    def _send_through(self, sessions: list[_TlsSession], data: bytes | memoryview) -> None:
        for session in reversed(sessions):
            session.tls.write(data)
            data = session.outgoing.read()
        self.transport.write(data)

    def _decrypt_records(self, session_index: int) -> None:
        """Pass what the session has received to the next session, or from the last one to the response."""
        session, *inner_sessions = self._sessions[session_index:]
        with suppress(ssl.SSLWantReadError):
            if not session.is_established:
                session.tls.do_handshake()
                session.is_established = True
            while session.incoming.pending or session.tls.pending():
                buffer = _buffers.plaintext if inner_sessions else self._get_plaintext_buffer()
                if not (size_bytes := cast(int, session.tls.read(len(buffer), cast(bytearray, buffer)))):
                    if self.response and not inner_sessions:
                        self.response.handle_end_of_stream()
                    self.transport.close()
                    return
                if inner_sessions:
                    inner_sessions[0].incoming.write(buffer[:size_bytes])
                else:
                    self._consume_plaintext(size_bytes)
        if session.outgoing.pending:
            self._send_through(self._sessions[:session_index], session.outgoing.read())

    def _get_plaintext_buffer(self) -> memoryview:
        return (self.response and self.response.get_unfilled_body()) or _buffers.plaintext

    def _consume_plaintext(self, size_bytes: int) -> None:
        if self.response is None:
            raise ConnectionError("the server sent data without a request")
        if self.response.get_unfilled_body():
            self.response.advance_body(size_bytes)
        else:
            self.response.parse(_buffers.plaintext[:size_bytes])
        if self._on_progress:
            self._on_progress()

    async def _wait_for_event(self) -> None:
        if self._error is not None:
            raise self._error if isinstance(self._error, OSError) else ConnectionError(str(self._error))
        self._waiter = asyncio.get_running_loop().create_future()
        await self._waiter

    def _wake_waiter(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)
