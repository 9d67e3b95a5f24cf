"""Sends one attempt, and interprets the response."""

import time
from collections.abc import Iterator, Mapping
from contextlib import suppress
from email.utils import mktime_tz, parsedate_tz

import msgspec

from fedkin.client.http.attempt import Attempt, Request, Response
from fedkin.client.http.connections import ConnectionPool
from fedkin.client.http.endpoints import Endpoint
from fedkin.client.http.http_connection import Connection
from fedkin.client.http.http_response import Headers, IncomingResponse
from fedkin.client.http.race import race_endpoints
from fedkin.protocol.errors import (
    FederationMovedError,
    FedkinError,
    ModelPendingError,
    OutcomeUnknownError,
    OverloadedError,
    UnavailableError,
    create_error,
)
from fedkin.protocol.messages import ErrorBody
from fedkin.protocol.pacing import RETRY_DELAY_HEADER
from fedkin.protocol.schema import view_bytes

CHUNK_BYTES = 256 * 2**10
MAX_RETRY_AFTER_S = 60.0


async def send_attempt(attempt: Attempt, pool: ConnectionPool, token: str) -> Response:
    """Return a successful response, or raise the `FedkinError` that describes the failure."""
    try:
        response = await _exchange_messages(attempt, pool, token)
        if response.status == 417 and attempt.expects_continue:
            attempt.endpoint.supports_expect = attempt.expects_continue = False
            attempt.alternatives = ()
            response = await _exchange_messages(attempt, pool, token)
    except OSError as error:
        raise UnavailableError(f"{type(error).__name__}: {error}") from error
    if 200 <= response.status < 300 or (response.status == 304 and attempt.request.etag):
        return Response(attempt.endpoint.url, Headers(response.headers), response.body, response.status)
    raise _parse_error(attempt, response)


async def _exchange_messages(attempt: Attempt, pool: ConnectionPool, token: str) -> IncomingResponse:
    request, headers = attempt.request, _create_headers(attempt, token)

    def start_request(connection: Connection, endpoint: Endpoint) -> IncomingResponse:
        head = endpoint.format_head(request.method, request.path, headers)
        return connection.start_request(head, attempt.record_progress)

    async def open_connection(endpoint: Endpoint) -> Connection:
        """Go as far with `endpoint` as is possible without giving it any work."""
        connection = await pool.acquire(endpoint, attempt.record_handshake)
        if "Expect" in headers:
            try:
                start_request(connection, endpoint)
                await connection.wait_until(lambda response: response.has_continue or bool(response.status))
            except BaseException:
                connection.close()
                raise
        return connection

    connection = await race_endpoints(attempt, open_connection)
    attempt.is_dispatched = True
    try:
        response = connection.response or start_request(connection, attempt.endpoint)
        attempt.may_be_applied |= not request.body and request.method != "GET"
        is_sent = await _send_body(attempt, connection, response)
        await connection.wait_until(lambda response: response.is_complete)
        if is_sent:
            pool.release(attempt.endpoint, connection)
    finally:
        if connection.response is not None:
            connection.close()
    return response


def _create_headers(attempt: Attempt, token: str) -> dict[str, str]:
    request = attempt.request
    headers = {"Authorization": f"Bearer {token}", "Accept": "*/*"}
    if request.method != "GET":
        headers["Content-Length"] = str(request.size_bytes)
    if request.body:
        headers["Content-Type"] = request.content_type
    if request.body and attempt.expects_continue:
        headers["Expect"] = "100-continue"
    if request.digest and request.may_be_applied:
        headers["Fedkin-Digest"] = request.digest
    if request.min_version:
        headers["Fedkin-Min-Version"] = str(request.min_version)
    if request.etag:
        headers["If-None-Match"] = request.etag
    if attempt.preference:
        headers["Prefer"] = attempt.preference
    return headers


async def _send_body(attempt: Attempt, connection: Connection, response: IncomingResponse) -> bool:
    """Return False if the final response came before the whole body was sent."""
    remaining_bytes = attempt.request.size_bytes
    for chunk in _split_body(attempt.request):
        await connection.wait_until_writable()
        if response.status:
            return False
        remaining_bytes -= len(chunk)
        attempt.may_be_applied |= remaining_bytes == 0  # A node discards a truncated body.
        attempt.record_progress()
        connection.write(chunk)
    return True


def _split_body(request: Request) -> Iterator[memoryview]:
    for buffer in request.body:
        view = view_bytes(buffer).data
        yield from (view[start : start + CHUNK_BYTES] for start in range(0, len(view), CHUNK_BYTES))


def _parse_error(attempt: Attempt, response: IncomingResponse) -> FedkinError:
    endpoint = attempt.endpoint
    attempt.retry_after_s = max(0.0, min(MAX_RETRY_AFTER_S, _parse_retry_after_s(response.headers)))
    endpoint.is_node = response.headers.get("fedkin-node") == endpoint.url
    try:
        body = msgspec.json.decode(response.body, type=ErrorBody)
    except (msgspec.DecodeError, UnicodeDecodeError):
        # The answer of a load balancer or proxy says nothing about what a node did.
        return UnavailableError(
            f"{endpoint.url} answered HTTP {response.status} without a fedkin error body: "
            f"{bytes(response.body[:200])!r}"
        )
    if body.code == ModelPendingError.code:
        attempt.may_be_applied = True
        return ModelPendingError(body.message, body.receipt)
    error = create_error(body.code, body.message)
    if error.code != body.code and "fedkin-node" not in response.headers:  # A gateway's own JSON.
        return UnavailableError(f"{endpoint.url} answered HTTP {response.status} {body.code!r}: {error}")
    if isinstance(error, FederationMovedError):
        error.location = body.location
    if isinstance(error, OverloadedError):
        with suppress(KeyError, ValueError, OverflowError):
            error.retry_delay_s = int(response.headers[RETRY_DELAY_HEADER]) / 1000
    if response.status == 307:
        attempt.redirect_url = response.headers.get("location", "").removesuffix(attempt.request.path)
    if isinstance(error, UnavailableError) or response.status < 500:
        # A proxy that has the whole request may have sent it to another node before the one that refused it.
        attempt.may_be_applied &= not endpoint.is_node
        return error
    return error if error.is_retryable else OutcomeUnknownError(f"HTTP {response.status}: {error}")


def _parse_retry_after_s(headers: Mapping[str, str]) -> float:
    """A date counts from the response's `Date`, if it has one, since the client's clock may be wrong."""
    value = headers.get("retry-after", "")
    with suppress(ValueError):
        return float(value)
    with suppress(ValueError, OverflowError):
        if retry_time := parsedate_tz(value):
            response_time = parsedate_tz(headers.get("date", ""))
            return mktime_tz(retry_time) - (mktime_tz(response_time) if response_time else time.time())
    return 0.0
