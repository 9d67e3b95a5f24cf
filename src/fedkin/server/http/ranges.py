"""Answers a `Range` request (RFC 9110, section 14) with a part of a response that is in memory."""

import re

from fedkin.protocol.errors import InvalidRequestError
from fedkin.server.http.exchange import Request, Response

_RANGE_PATTERN = re.compile(r"bytes=(?:([0-9]{1,19})-([0-9]{0,19})|-([0-9]{1,19}))", re.IGNORECASE)


class RangeNotSatisfiableError(InvalidRequestError):
    http_status = 416


def parse_range(value: str, size_bytes: int) -> tuple[int, int] | None:
    """Return the start and the stop. Return None for several ranges or an invalid one, which are ignored."""
    if not (match := _RANGE_PATTERN.fullmatch(value)):
        return None
    first, last, suffix = match.groups()
    if last and int(last) < int(first):
        return None
    start = max(0, size_bytes - int(suffix)) if suffix else int(first)
    if start >= size_bytes:
        raise RangeNotSatisfiableError(f"Range {value!r} selects none of the body's {size_bytes} bytes")
    return start, min(int(last) + 1, size_bytes) if last else size_bytes


def select_range(request: Request, response: Response) -> Response:
    """No response has a strong validator, so `If-Range` never matches."""
    headers, header_bytes = request.headers, len(response.body)
    if "range" not in headers or "if-range" in headers or (request.method, response.status) != ("GET", 200):
        return response
    if span := parse_range(headers["range"], size_bytes := header_bytes + len(response.payload)):
        start, stop = span
        response.status, response.body = 206, response.body[start:stop]
        response.payload = response.payload[max(0, start - header_bytes) : max(0, stop - header_bytes)]
        response.headers.append(("content-range", f"bytes {start}-{stop - 1}/{size_bytes}"))
    return response
