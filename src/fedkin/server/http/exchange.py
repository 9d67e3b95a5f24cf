"""One HTTP/1.1 request and its response."""

import asyncio
import contextlib
import email.utils
import functools
import http
import re
import time
from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass, field
from types import SimpleNamespace
from typing import TypeVar

import httptools
import msgspec
import numpy as np

from fedkin.protocol.errors import (
    AuthenticationError,
    InvalidRequestError,
    UploadRefusedError,
    UploadTooLargeError,
)
from fedkin.protocol.names import MAX_SEQUENCE, validate_name
from fedkin.protocol.schema import Buffer
from fedkin.server.http.admission import Admission, Reservation
from fedkin.server.http.io_kernel import BUFFER_BYTES, MIN_UPLOAD_BYTES_PER_S
from fedkin.server.http.io_thread import Connection, IoThread
from fedkin.server.state.authentication import Caller
from fedkin.server.state.principals import Principal
from fedkin.server.timeouts import FAILURE_TIMEOUT_S

MAX_HEAD_LINES = 200
JSON_TYPE = "application/json"
SAFETENSORS_TYPE = "application/octet-stream"

_IGNORE_UPGRADE = contextlib.suppress(httptools.HttpParserUpgrade)
_Message = TypeVar("_Message")


class HeadTooLargeError(InvalidRequestError):
    http_status = 431


@dataclass(slots=True)
class Response:
    body: bytes
    content_type: str = JSON_TYPE
    status: int = 200
    headers: list[tuple[str, str]] = field(default_factory=list)
    payload: Buffer = b""
    """Follows `body`, without being copied."""


def create_json_response(message: object, status: int = 200) -> Response:
    return Response(msgspec.json.encode(message), status=status)


def decode_json(name: str, data: bytes | str, message_type: type[_Message]) -> _Message:
    """Decode a client's JSON. `name` identifies it in the error."""
    try:
        return msgspec.json.decode(data, type=message_type)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InvalidRequestError(f"{name} is invalid: {str(error)[:300]}") from error


class Request:
    caller: Caller
    """Set before the handler of a route with client access runs."""
    principal: Principal
    """Set before the handler runs, if the token is the admin token or a named one."""
    on_body: Callable[[bytes], Awaitable[None]] | None = None
    """`receive_body` awaits it before it returns."""

    def __init__(self, connection: Connection, admission: Admission, client_timeout_s: float) -> None:
        self.method = self.path = self.query_string = ""
        """The path is still percent-encoded."""
        self.headers: dict[str, str] = {}
        self.parameters: dict[str, str] = {}
        """The path and query parameters, once the request is routed."""
        self.is_authorized = False
        self.federation = admission.administrator
        """The federation whose share the request uses."""
        self.partial_body: memoryview | None = None
        """The start of a body of known size, if `receive_buffer` did not get the rest."""
        self._connection, self._admission, self._client_timeout_s = connection, admission, client_timeout_s
        self._reservation: Reservation | None = None
        self._is_reusable = False
        self._unread_bytes = 0

    def parse_head(self, head: bytes) -> None:
        if len(head) >= BUFFER_BYTES - 1 or head.count(b"\n") > MAX_HEAD_LINES:
            raise HeadTooLargeError(
                f"request head exceeds {BUFFER_BYTES - 2} bytes or {MAX_HEAD_LINES} lines"
            )
        targets: list[bytes] = []
        parser = httptools.HttpRequestParser(
            SimpleNamespace(on_url=targets.append, on_header=self._add_header)
        )
        try:
            with _IGNORE_UPGRADE:
                parser.feed_data(head)
            url = httptools.parse_url(b"".join(targets))
        except httptools.HttpParserError as error:
            raise InvalidRequestError(f"request is not valid HTTP/1.1: {str(error)[:200]}") from error
        self.method, self.path = parser.get_method().decode(), (url.path or b"/").decode("latin-1")
        self.query_string = (url.query or b"").decode("latin-1")
        if self.headers.get("transfer-encoding", "chunked").lower() != "chunked":
            raise InvalidRequestError("Transfer-Encoding is not supported, except for 'chunked' alone")
        if not (is_http_1_1 := parser.get_http_version() == "1.1"):
            self.headers.pop("expect", None)  # HTTP/1.0 has no interim responses.
        # The parser has validated Content-Length, but int() refuses over 4,300 digits.
        self._unread_bytes = int(self.headers.get("content-length", "").lstrip("0") or 0)
        self._is_reusable = (
            is_http_1_1
            and "close" not in self.headers.get("connection", "").lower()
            and "transfer-encoding" not in self.headers  # `_receive_chunks` may read past the body's end.
        )

    def _add_header(self, raw_name: bytes, raw_value: bytes) -> None:
        """Repeated fields form one list (RFC 9110, 5.3), so that none hides another."""
        name, value = raw_name.decode().lower(), raw_value.strip().decode("latin-1")
        self.headers[name] = f"{self.headers[name]}, {value}" if name in self.headers else value

    @property
    def io_thread(self) -> IoThread:
        return self._connection.thread

    @property
    def token(self) -> str:
        scheme, _, token = self.headers.get("authorization", "").partition(" ")
        if scheme.lower() != "bearer" or not token:
            raise AuthenticationError("request lacks the header 'Authorization: Bearer TOKEN'")
        return token.strip()

    def is_abandoned(self) -> bool:
        return self._connection.is_closed_by_peer()

    def get_peer_address(self) -> str:
        return self._connection.get_peer_address()

    def abort_receiving(self) -> None:
        """Make a running `receive_buffer` stop waiting for the body."""
        self._connection.abort_receiving()

    def get_age_s(self) -> float:
        """Return the time since the request's last byte reached this machine."""
        return self._connection.get_receive_age_s()

    def has_preference(self, name: str) -> bool:
        return name in _split_preferences(self.headers.get("prefer", ""))

    def get_name(self, name: str) -> str:
        validate_name(name, self.parameters[name])
        return self.parameters[name]

    def get_integer(
        self, name: str, *, minimum: int = 0, maximum: int = MAX_SEQUENCE, default: int = 0
    ) -> int:
        """Return a parameter, or the header `name` if it begins with `fedkin-`."""
        text = (self.headers if name.startswith("fedkin-") else self.parameters).get(name)
        if text is None:
            return default
        if not (len(text) <= 19 and text.isascii() and text.isdigit() and minimum <= int(text) <= maximum):
            raise InvalidRequestError(
                f"{name} {text[:80]!r} is invalid: expected an integer from {minimum} to {maximum}"
            )
        return int(text)

    def admit(self, client_key: Hashable | None, response_bytes: int) -> None:
        """Admit a request without a body. Its memory is reserved until the response has left the process.

        This replaces an earlier admission of the request, and does not count against the client's rate again.
        """
        is_repeated = self._reservation is not None
        self.release()
        self._reservation = self._admission.admit(
            client_key,
            "read" if response_bytes else "query",
            response_bytes,
            federation=self.federation,
            is_repeated=is_repeated,
        )

    def admit_response(self, response: Response) -> Response:
        """Admit an administrator's read whose size was not known before. It must have changed nothing."""
        if len(response.body) > BUFFER_BYTES:
            self.admit(None, len(response.body))
        return response

    async def receive_body(self, client_key: Hashable | None, max_body_bytes: int) -> bytes:
        body = bytes(await self.receive_buffer(client_key, max_body_bytes))
        if self.on_body:
            await self.on_body(body)
        return body

    async def receive_buffer(
        self,
        client_key: Hashable | None,
        max_body_bytes: int,
        prefix: bytes = b"",
        coding: str = "identity",
        extra_bytes: int = 0,
    ) -> memoryview:
        """Check the declared size, admit the request, and only then read the body.

        A client that has disconnected cannot read a refusal and retry, so its upload exceeds a full queue.
        Without `Expect` the body is on its way in any case, and the disconnect arrives only behind it.

        The result starts with `prefix`, and is not decoded from `coding`. `extra_bytes` are reserved with it.
        """
        if (size_bytes := len(prefix) + self._unread_bytes) > max_body_bytes:
            raise UploadTooLargeError(f"body has {size_bytes} bytes; the limit is {max_body_bytes}")
        if self.headers.get("content-encoding", "identity") not in ("identity", coding):
            raise InvalidRequestError("Content-Encoding is not supported: send the body uncompressed")
        connection, is_chunked = self._connection, "transfer-encoding" in self.headers
        if prefix and not self._unread_bytes:
            raise InvalidRequestError("Upload-Offset needs a Content-Length above 0")
        size_bytes = max_body_bytes if is_chunked else size_bytes
        expects_continue = "100-continue" in self.headers.get("expect", "").lower()
        is_queue_full = size_bytes > 0 and self._admission.is_queue_full("upload", self.federation)
        is_abandoned = is_queue_full and self.is_abandoned()
        is_provisional = is_queue_full and not expects_continue and not is_abandoned
        if is_repeated := self._reservation is not None:
            self.release()
        self._reservation = self._admission.admit(
            client_key,
            "upload",
            size_bytes + extra_bytes,
            connection.abort_receiving,
            is_repeated=is_repeated,
            federation=self.federation,
            exceeds_queue=is_abandoned or is_provisional,
            is_provisional=is_provisional,
        )
        start_time = time.monotonic()
        connection.deadline = start_time + self._client_timeout_s + size_bytes / MIN_UPLOAD_BYTES_PER_S
        interim = b"HTTP/1.1 100 Continue\r\n\r\n" if expects_continue else b""
        if is_chunked:
            body = await _receive_chunks(connection, max_body_bytes, interim)
        else:
            body = np.empty(size_bytes, np.uint8).data
            body[: len(prefix)] = prefix
            self._unread_bytes -= await connection.receive_into(
                body[len(prefix) :], self._unread_bytes, interim
            )
            if self._unread_bytes:
                self.partial_body = body[: size_bytes - self._unread_bytes]
        if is_provisional and body is not None and not self._unread_bytes and not self.is_abandoned():
            await asyncio.sleep(FAILURE_TIMEOUT_S)
            if not self.is_abandoned():
                self._admission.check_queue("upload", self.federation)
        if body is None or self._unread_bytes or not self._admission.start_processing(self._reservation):
            raise UploadRefusedError(
                f"body of up to {size_bytes} bytes was incomplete after {time.monotonic() - start_time:.1f} s"
            )
        return body.toreadonly()

    async def send_response(self, response: Response, is_last: bool) -> None:
        """Return when `response` has reached the kernel. With `is_last` the connection then ends."""
        if self._reservation is not None:
            self._admission.start_sending(self._reservation, self._connection, response.status >= 500)
        body, payload = response.body, response.payload
        lines = [_format_status(response.status, int(time.time())), *map(": ".join, response.headers)]
        if has_content := response.status not in (204, 304):
            lines += f"content-type: {response.content_type}", f"content-length: {len(body) + len(payload)}"
        if self.method == "HEAD" or not has_content:
            body = payload = b""
        if is_last := is_last or self._unread_bytes > 0 or not self._is_reusable:
            lines.append("connection: close")
        head = "\r\n".join([*lines, "\r\n"]).encode()
        # Only admission bounds the responses that wait for their readers, so any other may be displaced.
        await self._connection.send_response(head, body, payload, is_last, self._reservation is not None)

    def release(self) -> None:
        if self._reservation is not None:
            self._admission.release(self._reservation)
            self._reservation = None


@functools.lru_cache(maxsize=16)
def _split_preferences(value: str) -> list[str]:
    return re.split(r"[\s,;]+", value.lower())


@functools.lru_cache(maxsize=16)
def _format_status(status: int, time_s: int) -> str:
    """A cached answer could take a client back to an older version, and an error quotes the request."""
    return (
        f"HTTP/1.1 {status} {http.HTTPStatus(status).phrase}\r\n"
        f"date: {email.utils.formatdate(time_s, usegmt=True)}\r\n"
        "cache-control: no-store\r\nx-content-type-options: nosniff"
    )


async def _receive_chunks(connection: Connection, max_body_bytes: int, interim: bytes) -> memoryview | None:
    """Return None if the body is incomplete. The chunks' framing may be as large as the limit again."""
    body, buffer, raw_bytes = bytearray(), memoryview(bytearray(BUFFER_BYTES)), 0
    end_sizes: list[int] = []
    parser = httptools.HttpRequestParser(
        SimpleNamespace(on_body=body.extend, on_message_complete=lambda: end_sizes.append(len(body)))
    )
    parser.feed_data(b"PUT / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n")
    while not end_sizes:
        size_bytes = await connection.receive_into(buffer, 1, b"" if raw_bytes else interim)
        if not size_bytes or time.monotonic() > connection.deadline:
            return None
        try:
            parser.feed_data(buffer[:size_bytes])
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            if not end_sizes:
                raise InvalidRequestError(f"body is not validly chunked: {error}") from error
        del body[min(end_sizes, default=len(body)) :]
        if (
            len(body) > max_body_bytes
            or (raw_bytes := raw_bytes + size_bytes) > 2 * max_body_bytes + BUFFER_BYTES
        ):
            raise UploadTooLargeError(
                f"body has at least {max(len(body), raw_bytes)} bytes; the limit is {max_body_bytes}"
            )
    return memoryview(body)
