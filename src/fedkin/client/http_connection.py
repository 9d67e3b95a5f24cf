"""One HTTP/1.1 connection of a client. OpenSSL encrypts, and llhttp frames the responses.

A general HTTP client hides what the retry logic must know: whether a request has left, and whether it was
repeated. It also costs more CPU than the rest of a sync. See journal/client-transport.md.
"""

import asyncio
import ssl
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from typing import cast

import httptools

from fedkin.protocol.schema import MAX_PAYLOAD_BYTES

MAX_HEAD_BYTES = 256 * 2**10
MAX_RESPONSE_BYTES = 4 * MAX_PAYLOAD_BYTES


class _ReadBuffers(threading.local):
    """The connections of a thread share these, since each read is consumed before the next."""

    def __init__(self) -> None:
        self.ciphertext = memoryview(bytearray(256 * 2**10))
        self.plaintext = memoryview(bytearray(16 * 2**10))


_buffers = _ReadBuffers()


class Headers(Mapping[str, str]):
    """Header values by case-insensitive name."""

    def __init__(self, values: dict[str, str]) -> None:
        self._values = values

    def __getitem__(self, name: str) -> str:
        return self._values[name.lower()]

    def __iter__(self) -> Iterator[str]:
        return iter(self._values)

    def __len__(self) -> int:
        return len(self._values)


class IncomingResponse:
    """Collects the response to one request. The `on_` methods are the parser's callbacks."""

    def __init__(self) -> None:
        self.has_continue = False
        self.status = 0
        """0 until the head of the final response is complete."""
        self.headers: dict[str, str] = {}
        self.body = bytearray()
        self.is_complete = False
        self.is_keep_alive = False
        self._parser: httptools.HttpResponseParser | None = httptools.HttpResponseParser(self)
        self._head_bytes = 0
        self._body_bytes = 0

    def get_unfilled_body(self) -> memoryview:
        """Return the rest of a body of known length, which is read in place and bypasses the parser."""
        return memoryview(self.body)[self._body_bytes :]

    def advance_body(self, size_bytes: int) -> None:
        self._body_bytes += size_bytes
        if self._body_bytes == len(self.body):
            self._finish()

    def parse(self, data: memoryview) -> None:
        if self._parser is None:
            raise ConnectionError("the server sent data after its response")
        self._head_bytes += 0 if self.status else len(data)
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            raise ConnectionError(f"response is invalid: {error.__context__ or error}") from None
        if self._head_bytes > MAX_HEAD_BYTES:
            raise ConnectionError(f"response headers exceed the limit of {MAX_HEAD_BYTES} bytes")

    def handle_end_of_stream(self) -> None:
        if self.status and not self.headers.keys() & {"content-length", "transfer-encoding"}:
            self._finish()

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers[name.decode("latin-1").lower()] = value.decode("latin-1")

    def on_headers_complete(self) -> None:
        if self._parser is None:
            raise ValueError("it follows another response")
        if (status := self._parser.get_status_code()) < 200:
            self.has_continue |= status == 100
            self.headers.clear()
            return
        size_bytes = 0 if status in (204, 304) else int(self.headers.get("content-length", 0))
        _check_body_size(size_bytes)
        self.status, self.body = status, bytearray(size_bytes)
        self.is_keep_alive = self._parser.should_keep_alive()

    def on_body(self, data: bytes) -> None:
        start, self._body_bytes = self._body_bytes, self._body_bytes + len(data)
        _check_body_size(self._body_bytes)
        self.body[start : self._body_bytes] = data

    def on_message_complete(self) -> None:
        if self.status:
            self._finish()

    def _finish(self) -> None:
        # Dropping the parser breaks a reference cycle, which would keep the body until a collection.
        self.is_complete, self._parser = True, None


class Connection(asyncio.BufferedProtocol):
    """Carries one request at a time. Its waits raise `OSError` once the connection is lost."""

    transport: asyncio.Transport

    def __init__(self) -> None:
        self.response: IncomingResponse | None = None
        self._on_progress: Callable[[], None] | None = None
        self._tls: ssl.SSLObject | None = None
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._is_in_handshake = False
        self._is_writable = True
        self._error: Exception | None = None
        self._waiter: asyncio.Future[None] | None = None

    @property
    def is_open(self) -> bool:
        return self._error is None and not self.transport.is_closing()

    async def start_tls(self, context: ssl.SSLContext, host: str) -> None:
        """asyncio's TLS would allocate 256 KiB for each connection and copy each byte twice more."""
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_hostname=host)
        self._is_in_handshake = True
        self._decrypt(self._tls)
        while self._is_in_handshake:
            await self._wait_for_event()

    def write(self, data: bytes | memoryview) -> None:
        if not self.is_open:
            raise ConnectionError(str(self._error or "the server closed the connection"))
        if self._tls:
            self._tls.write(data)
            data = self._outgoing.read()
        self.transport.write(data)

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
        if self.response and not error and not self._error:
            self.response.handle_end_of_stream()
        self._error = self._error or error or ConnectionError("the server closed the connection")
        self._wake_waiter()

    def get_buffer(self, size_hint: int) -> memoryview:
        return _buffers.ciphertext if self._tls else self._get_plaintext_buffer()

    def buffer_updated(self, size_bytes: int) -> None:
        try:
            if self._tls:
                self._incoming.write(_buffers.ciphertext[:size_bytes])
                self._decrypt(self._tls)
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

    def _decrypt(self, tls: ssl.SSLObject) -> None:
        with suppress(ssl.SSLWantReadError):
            if self._is_in_handshake:
                tls.do_handshake()
                self._is_in_handshake = False
            while self._incoming.pending or tls.pending():
                buffer = self._get_plaintext_buffer()
                if not (size_bytes := cast(int, tls.read(len(buffer), cast(bytearray, buffer)))):
                    self.transport.close()
                    return
                self._consume_plaintext(size_bytes)
        if self._outgoing.pending:
            self.transport.write(self._outgoing.read())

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


def _check_body_size(size_bytes: int) -> None:
    if size_bytes > MAX_RESPONSE_BYTES:
        raise ValueError(f"its body exceeds the limit of {MAX_RESPONSE_BYTES} bytes")
