"""Parses the HTTP/1.1 response to one request, with llhttp."""

from collections.abc import Iterator, Mapping

import httptools

from fedkin.protocol.schema import MAX_PAYLOAD_BYTES

MAX_HEAD_BYTES = 256 * 2**10
MAX_RESPONSE_BYTES = 4 * MAX_PAYLOAD_BYTES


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
        self.received_bytes = 0

    def get_unfilled_body(self) -> memoryview:
        """Return the rest of a body of known length, which is read in place and bypasses the parser."""
        return memoryview(self.body)[self.received_bytes :]

    def advance_body(self, size_bytes: int) -> None:
        self.received_bytes += size_bytes
        if self.received_bytes == len(self.body):
            self._finish_response()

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
            self._finish_response()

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
        start, self.received_bytes = self.received_bytes, self.received_bytes + len(data)
        _check_body_size(self.received_bytes)
        self.body[start : self.received_bytes] = data

    def on_message_complete(self) -> None:
        if self.status:
            self._finish_response()

    def _finish_response(self) -> None:
        # Dropping the parser breaks a reference cycle, which would keep the body until a collection.
        self.is_complete, self._parser = True, None


def _check_body_size(size_bytes: int) -> None:
    if size_bytes > MAX_RESPONSE_BYTES:
        raise ValueError(f"its body exceeds the limit of {MAX_RESPONSE_BYTES} bytes")
