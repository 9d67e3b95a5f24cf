"""One HTTP exchange with one endpoint, and what is known about its progress."""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

import aiohttp
import msgspec

from fedkin.client.connections import Endpoint
from fedkin.protocol.errors import (
    FedkinError,
    InvalidRequestError,
    OutcomeUnknownError,
    UnavailableError,
    create_error,
)
from fedkin.protocol.messages import ErrorBody
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, Buffer, view_bytes

CHUNK_BYTES = 256 * 2**10
MAX_RESPONSE_BYTES = 4 * MAX_PAYLOAD_BYTES
MAX_RETRY_AFTER_S = 60.0
MAX_RESPONSE_TIME_S = 2.0


@dataclass(slots=True)
class Request:
    """A request that is safe to repeat."""

    method: str
    path: str
    """Path and query, starting with '/'."""
    body: Sequence[Buffer] = ()
    """Buffers whose concatenation is the body."""
    content_type: str = "application/octet-stream"
    endpoint_offset: int = 0
    """Rotates the order in which endpoints are preferred, to spread concurrent requests over the nodes."""
    accepts_encoded: bool = False
    """Sends `Accept`, which distinguishes this library from 0.1.0."""
    may_be_applied: bool = False
    """Set by the transport once an attempt may have changed the cluster. Never cleared."""

    @property
    def size_bytes(self) -> int:
        return sum(len(buffer) for buffer in self.body)


@dataclass(slots=True)
class Response:
    endpoint: str
    headers: Mapping[str, str]
    body: bytearray


@dataclass(eq=False, slots=True)
class Attempt:
    endpoint: Endpoint
    request: Request
    started_at: float = field(default_factory=time.monotonic)
    progressed_at: float = field(default_factory=time.monotonic)
    is_accepted: bool = False
    """Whether the endpoint has asked for the body or has begun its response."""
    progress: asyncio.Event = field(default_factory=asyncio.Event)
    """Set whenever bytes move."""
    may_be_applied: bool = False
    retry_after_s: float = 0.0
    response_time_s: float = 0.0
    """The longest that a node took to accept this request or to answer a probe. It rises with the load."""

    async def send(self, session: aiohttp.ClientSession, token: str, expects_continue: bool) -> Response:
        """Return a successful response, or raise the `FedkinError` that describes the failure.

        With `expects_continue` the body is sent only after the node has admitted the request, so a
        paused or overloaded node costs no upload traffic and makes the outcome certain.
        """
        request = self.request
        headers = {"Authorization": f"Bearer {token}"}
        if request.accepts_encoded:
            headers["Accept"] = "*/*"
        if request.body:
            headers |= {"Content-Type": request.content_type, "Content-Length": str(request.size_bytes)}
        elif request.method != "GET":
            self.may_be_applied = True
        try:
            async with session.request(
                request.method,
                self.endpoint.url + request.path,
                headers=headers,
                data=self._generate_chunks() if request.body else None,
                expect100=bool(request.body) and expects_continue,
                allow_redirects=False,
                ssl=self.endpoint.tls,
                proxy=self.endpoint.proxy,
            ) as response:
                self._record_progress()
                body = await self._read_body(response)
        except aiohttp.ClientHttpProxyError as error:
            # The text of this error holds the proxy URL with its password.
            raise UnavailableError(f"the HTTPS proxy answered HTTP {error.status} {error.message}") from None
        except aiohttp.ClientConnectorError as error:
            cause = error.os_error
            reason = os.strerror(cause.errno) if isinstance(cause, ConnectionError) and cause.errno else cause
            target = "through the HTTPS proxy " if self.endpoint.proxy else ""
            raise UnavailableError(f"cannot connect {target}({reason})") from error
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"{type(error).__name__}: {error}") from error
        if 200 <= response.status < 300:
            return Response(self.endpoint.url, response.headers, body)
        raise self._parse_error(response, body)

    def record_response_time(self, started_at: float) -> None:
        self.response_time_s = min(
            MAX_RESPONSE_TIME_S, max(self.response_time_s, time.monotonic() - started_at)
        )

    def _record_progress(self) -> None:
        if not self.is_accepted:
            self.record_response_time(self.started_at)
        self.is_accepted = True
        self.progress.set()
        self.progressed_at = time.monotonic()

    async def _generate_chunks(self) -> AsyncIterator[memoryview]:
        remaining_bytes = self.request.size_bytes
        for buffer in self.request.body:
            view = view_bytes(buffer).data
            for start in range(0, len(view), CHUNK_BYTES):
                chunk = view[start : start + CHUNK_BYTES]
                remaining_bytes -= len(chunk)
                self.may_be_applied = remaining_bytes == 0  # A node discards a truncated body.
                self._record_progress()
                yield chunk

    async def _read_body(self, response: aiohttp.ClientResponse) -> bytearray:
        # Copying each chunk as it arrives lets the allocator reuse the chunk's memory.
        body = bytearray(min(response.content_length or 0, MAX_RESPONSE_BYTES))
        size_bytes = 0
        async for chunk in response.content.iter_any():
            if size_bytes + len(chunk) > MAX_RESPONSE_BYTES:
                raise UnavailableError(f"response exceeds the limit of {MAX_RESPONSE_BYTES} bytes")
            if size_bytes + len(chunk) <= len(body):
                memoryview(body)[size_bytes : size_bytes + len(chunk)] = chunk
            else:
                body += chunk
            size_bytes += len(chunk)
            self._record_progress()
        return body

    def _parse_error(self, response: aiohttp.ClientResponse, body: bytearray) -> FedkinError:
        with suppress(ValueError):  # The HTTP-date form is left to the exponential backoff.
            retry_after_s = float(response.headers.get("Retry-After", 0))
            self.retry_after_s = max(0.0, min(MAX_RETRY_AFTER_S, retry_after_s))
        try:
            error_body = msgspec.json.decode(body, type=ErrorBody)
        except (msgspec.DecodeError, UnicodeDecodeError):
            # The answer of a load balancer or proxy says nothing about what a node did.
            is_transient = response.status >= 500 or response.status in (408, 429)
            error_type = UnavailableError if is_transient else InvalidRequestError
            return error_type(
                f"{self.endpoint.url} answered HTTP {response.status} without a fedkin error body: "
                f"{bytes(body[:200])!r}"
            )
        error = create_error(error_body.code, error_body.message)
        if isinstance(error, UnavailableError) or response.status < 500:
            self.may_be_applied = False
            return error
        return error if error.is_retryable else OutcomeUnknownError(f"HTTP {response.status}: {error}")
