"""Sends one attempt, and interprets the response."""

import time
from collections.abc import Mapping
from contextlib import suppress
from email.utils import mktime_tz, parsedate_tz

import msgspec

from fedkin.client.http.attempt import Attempt, Response
from fedkin.client.http.connections import ConnectionPool
from fedkin.client.http.http_response import Headers, IncomingResponse
from fedkin.client.http.message import Message, exchange_message
from fedkin.client.http.resumption import slice_buffers
from fedkin.protocol.differences import (
    BASE_HEADER,
    CONTENT_CODING,
    DifferenceDeclinedError,
    decode_difference,
)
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
from fedkin.protocol.resumption import OFFSET_HEADER, PREFIX_DIGEST_HEADER, PartialUpload
from fedkin.protocol.schema import compute_digest

MAX_RETRY_AFTER_S = 60.0
MAX_PREFIX_QUERY_COUNT = 16
"""Of new connections through a load balancer, to reach the node that has the start of a body."""
MIN_PREFIX_SEARCH_TIMEOUT_S = 2.0
"""Beyond this, the queries end once they have taken as long as the interrupted uploads."""
_DECLINING_STATUSES = (400, 403, 415, 501)
"""A node declines a difference with 415. Earlier releases and proxies use the others."""


async def send_attempt(attempt: Attempt, pool: ConnectionPool, token: str) -> Response:
    """Return a successful response, or raise the `FedkinError` that describes the failure."""
    request, headers = attempt.request, {"Authorization": f"Bearer {token}", "Accept": "*/*"}
    base = request.base
    try:
        response = await _resume_download(attempt, pool, headers) or await _send_request(
            attempt, pool, headers
        )
    except OSError as error:
        raise UnavailableError(f"{type(error).__name__}: {error}") from error
    if not (200 <= response.status < 300 or (response.status == 304 and request.etag)):
        raise _parse_error(attempt, response)
    body = response.body
    if base and body and response.headers.get("content-encoding") == CONTENT_CODING:
        try:
            body = decode_difference(base, body)
        except DifferenceDeclinedError as error:
            request.base = request.difference = None
            raise UnavailableError(f"response is malformed: {error}") from error
    return Response(attempt.endpoint.url, Headers(response.headers), body, response.status)


async def _send_request(attempt: Attempt, pool: ConnectionPool, headers: dict[str, str]) -> IncomingResponse:
    """Repeat the request at once without `Expect`, or with the plain body, if the endpoint requires that."""
    request = attempt.request
    while True:
        message = _create_message(attempt, headers)
        if attempt.endpoint.url in attempt.resumption.upload_offsets:
            message = await _omit_received_prefix(attempt, pool, headers, message)
        response = await exchange_message(attempt, pool, message)
        if response.status == 417 and attempt.expects_continue:
            attempt.endpoint.supports_expect = attempt.expects_continue = False
        elif response.status in _DECLINING_STATUSES and "Content-Encoding" in message.headers:
            request.base = request.difference = None
        else:
            return response
        attempt.alternatives = ()


async def _omit_received_prefix(
    attempt: Attempt, pool: ConnectionPool, headers: dict[str, str], message: Message
) -> Message:
    """Return `message` without the start of its body, if the endpoint has exactly that."""
    query = Message("GET", f"{message.path.partition('?')[0]}/partial", headers)
    is_balanced = attempt.endpoint.may_be_proxy or attempt.endpoint in attempt.alternatives
    attempt.alternatives = ()
    # Other nodes may have the shorter starts of earlier attempts.
    min_offset = max(1, attempt.resumption.upload_offsets[attempt.endpoint.url])
    remaining_count = MAX_PREFIX_QUERY_COUNT if is_balanced else 1
    deadline = time.monotonic() + max(MIN_PREFIX_SEARCH_TIMEOUT_S, attempt.resumption.upload_duration_s)

    def is_final(response: IncomingResponse) -> bool:
        partial = _parse_partial_upload(response)
        return partial is None or partial.offset >= min_offset or remaining_count == 1

    while not is_final(response := await exchange_message(attempt, pool, query, is_final)):
        remaining_count = remaining_count - 1 if time.monotonic() < deadline else 1
    if (partial := _parse_partial_upload(response)) is None:
        return message
    prefix = b"".join(slice_buffers(message.body, 0, partial.offset))
    if not 0 < partial.offset < message.size_bytes or compute_digest(prefix) != partial.digest:
        return message
    headers = message.headers | {OFFSET_HEADER: str(partial.offset), PREFIX_DIGEST_HEADER: partial.digest}
    return message._replace(headers=headers, offset=partial.offset)


def _parse_partial_upload(response: IncomingResponse) -> PartialUpload | None:
    try:
        return msgspec.json.decode(response.body, type=PartialUpload)
    except msgspec.DecodeError:  # An error, such as that of a release without the route.
        return None


async def _resume_download(
    attempt: Attempt, pool: ConnectionPool, headers: dict[str, str]
) -> IncomingResponse | None:
    """Return the interrupted response with its rest, or a temporary error. None means to start again."""
    request, download = attempt.request, attempt.resumption.download
    if not (download and request.range_path):
        return None
    attempt.download = download
    headers = headers | {"Range": f"bytes=-{download.missing_bytes}"}
    if request.base and "content-encoding" in download.headers:
        headers[BASE_HEADER] = request.base.format_header()
    response = await exchange_message(attempt, pool, Message("GET", request.range_path, headers))
    if response.status in (429, 502, 503, 504):
        return response
    attempt.download = attempt.resumption.download = None
    if not download.is_continued_by(response):
        return None
    attempt.response = None
    response.status, response.headers, response.body = 200, download.headers, download.content + response.body
    return response


def _create_message(attempt: Attempt, common_headers: dict[str, str]) -> Message:
    request, headers = attempt.request, dict(common_headers)
    if request.body:
        headers["Content-Type"] = request.content_type
    if request.body and attempt.expects_continue:
        headers["Expect"] = "100-continue"
    if request.digest and request.may_be_applied:
        headers["Fedkin-Digest"] = request.digest
    if request.min_version is not None:
        headers["Fedkin-Min-Version"] = str(request.min_version)
    if request.base_version is not None:
        headers["Fedkin-Base-Version"] = str(request.base_version)
    if request.etag:
        headers["If-None-Match"] = request.etag
    if attempt.preference:
        headers["Prefer"] = attempt.preference
    if request.base:
        headers[BASE_HEADER] = request.base.format_header()
    if request.difference:
        headers["Content-Encoding"] = CONTENT_CODING
    body = [request.difference] if request.difference else request.body
    return Message(request.method, request.path, headers, body)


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
