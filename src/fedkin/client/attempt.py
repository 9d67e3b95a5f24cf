"""One HTTP exchange, and what is known about its progress."""

import asyncio
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec

from fedkin.client.connections import ConnectionPool
from fedkin.client.endpoints import Endpoint
from fedkin.client.http_connection import Connection
from fedkin.client.http_response import Headers, IncomingResponse
from fedkin.client.race import race_endpoints
from fedkin.protocol.errors import (
    FederationMovedError,
    FedkinError,
    InvalidRequestError,
    ModelPendingError,
    OutcomeUnknownError,
    UnavailableError,
    create_error,
)
from fedkin.protocol.messages import ErrorBody
from fedkin.protocol.schema import Buffer, view_bytes

CHUNK_BYTES = 256 * 2**10
MAX_RETRY_AFTER_S = 60.0
MAX_RESPONSE_TIME_S = 2.0
LATE_STEP_COUNT = 4
"""About half of the event loop's iterations between a request's start and its first reply."""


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
    digest: str | None = None
    """The digest of an upload, by which a node recognizes a retry without its body. With it,
    `ModelPendingError` ends the request, and the caller reads the model."""
    etag: str | None = None
    """The entity tag of the response that the caller has. If that is current, the status is 304."""

    @property
    def size_bytes(self) -> int:
        return sum(len(buffer) for buffer in self.body)


@dataclass(slots=True)
class Response:
    endpoint: str
    headers: Mapping[str, str]
    body: bytearray
    status: int = 200

    def list_healthy_endpoints(self) -> list[str]:
        return self.headers.get("Fedkin-Endpoints", "").replace(",", " ").split()


@dataclass(eq=False, slots=True)
class Attempt:
    endpoint: Endpoint
    """Changes to one of `alternatives` if that answers first."""
    request: Request
    alternatives: Sequence[Endpoint] = ()
    preference: str | None = None
    """The value of the `Prefer` header."""
    expects_continue: bool = True
    """Whether the body waits until a node has admitted the request. A paused or overloaded node then costs
    no upload traffic and leaves the outcome certain."""
    started_at: float = field(default_factory=time.monotonic)
    progressed_at: float = field(default_factory=time.monotonic)
    is_dispatched: bool = False
    """Whether the race of the endpoints has ended."""
    is_accepted: bool = False
    """Whether the endpoint has asked for the body or has begun its response."""
    has_handshake: bool = False
    """Whether an endpoint has shown, with a TLS handshake, that its process runs."""
    progress: asyncio.Event = field(default_factory=asyncio.Event)
    """Set whenever bytes move."""
    may_be_applied: bool = False
    retry_after_s: float = 0.0
    redirect_url: str | None = None
    queued_s: float = 0.0
    """The part of the silence in which probes showed the endpoint ready."""
    response_time_s: float = 0.0
    """The longest that a node took to accept this request or to answer a probe. It rises with the load."""

    async def send(self, pool: ConnectionPool, token: str) -> Response:
        """Return a successful response, or raise the `FedkinError` that describes the failure."""
        headers = self._create_headers(token)
        try:
            connection = await race_endpoints(self, lambda endpoint: self._open(pool, endpoint, headers))
            self.is_dispatched = True
            try:
                response = connection.response or self._start_request(connection, self.endpoint, headers)
                self.may_be_applied = not self.request.body and self.request.method != "GET"
                is_sent = await self._send_body(connection, response)
                await connection.wait_until(lambda response: response.is_complete)
                if is_sent:
                    pool.release(self.endpoint, connection)
            finally:
                if connection.response is not None:
                    connection.close()
        except OSError as error:
            raise UnavailableError(f"{type(error).__name__}: {error}") from error
        if 200 <= response.status < 300 or (response.status == 304 and self.request.etag):
            return Response(self.endpoint.url, Headers(response.headers), response.body, response.status)
        raise self._parse_error(response)

    def record_response_time(self, started_at: float) -> None:
        self.response_time_s = min(
            MAX_RESPONSE_TIME_S, max(self.response_time_s, time.monotonic() - started_at)
        )

    def record_timer_lateness(self, due_time: float) -> None:
        """A process that is short of CPU time sees replies late too. More connections would not help."""
        self.record_response_time(time.monotonic() - LATE_STEP_COUNT * (time.monotonic() - due_time))

    def _create_headers(self, token: str) -> dict[str, str]:
        request = self.request
        headers = {"Authorization": f"Bearer {token}"}
        if request.method != "GET":
            headers["Content-Length"] = str(request.size_bytes)
        if request.body:
            headers["Content-Type"] = request.content_type
        if request.body and self.expects_continue:
            headers["Expect"] = "100-continue"
        if request.digest and request.may_be_applied:
            headers["Fedkin-Digest"] = request.digest
        if request.accepts_encoded:
            headers["Accept"] = "*/*"
        if request.etag:
            headers["If-None-Match"] = request.etag
        if self.preference:
            headers["Prefer"] = self.preference
        return headers

    async def _open(self, pool: ConnectionPool, endpoint: Endpoint, headers: dict[str, str]) -> Connection:
        """Go as far with `endpoint` as is possible without giving it any work."""
        connection = await pool.acquire(endpoint, self._record_handshake)
        if "Expect" in headers:
            try:
                self._start_request(connection, endpoint, headers)
                await connection.wait_until(lambda response: response.has_continue or bool(response.status))
            except BaseException:
                connection.close()
                raise
        return connection

    def _start_request(
        self, connection: Connection, endpoint: Endpoint, headers: dict[str, str]
    ) -> IncomingResponse:
        head = endpoint.format_head(self.request.method, self.request.path, headers)
        return connection.start_request(head, self._record_progress)

    async def _send_body(self, connection: Connection, response: IncomingResponse) -> bool:
        """Return False if the final response came before the whole body was sent."""
        remaining_bytes = self.request.size_bytes
        for chunk in self._split_body():
            await connection.wait_until_writable()
            if response.status:
                return False
            remaining_bytes -= len(chunk)
            self.may_be_applied = remaining_bytes == 0  # A node discards a truncated body.
            self._record_progress()
            connection.write(chunk)
        return True

    def _split_body(self) -> Iterator[memoryview]:
        for buffer in self.request.body:
            view = view_bytes(buffer).data
            yield from (view[start : start + CHUNK_BYTES] for start in range(0, len(view), CHUNK_BYTES))

    def _record_handshake(self) -> None:
        self.has_handshake = True

    def _record_progress(self) -> None:
        if not self.is_accepted:
            self.record_response_time(self.started_at)
        self.is_accepted = True
        self.progress.set()
        self.progressed_at = time.monotonic()

    def _parse_error(self, response: IncomingResponse) -> FedkinError:
        with suppress(ValueError):  # The HTTP-date form is left to the exponential backoff.
            retry_after_s = float(response.headers.get("retry-after", 0))
            self.retry_after_s = max(0.0, min(MAX_RETRY_AFTER_S, retry_after_s))
        try:
            body = msgspec.json.decode(response.body, type=ErrorBody)
        except (msgspec.DecodeError, UnicodeDecodeError):
            # The answer of a load balancer or proxy says nothing about what a node did.
            is_transient = response.status >= 500 or response.status in (408, 429)
            error_type = UnavailableError if is_transient else InvalidRequestError
            return error_type(
                f"{self.endpoint.url} answered HTTP {response.status} without a fedkin error body: "
                f"{bytes(response.body[:200])!r}"
            )
        if body.code == ModelPendingError.code:
            self.may_be_applied = True
            return ModelPendingError(body.message, body.receipt)
        error = create_error(body.code, body.message)
        if isinstance(error, FederationMovedError):
            error.location = body.location
        if response.status == 307:
            self.redirect_url = response.headers.get("location", "").removesuffix(self.request.path)
        if isinstance(error, UnavailableError) or response.status < 500:
            self.may_be_applied = False
            return error
        return error if error.is_retryable else OutcomeUnknownError(f"HTTP {response.status}: {error}")
