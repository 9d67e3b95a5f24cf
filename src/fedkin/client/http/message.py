"""Sends one HTTP message of an attempt, awaits its response, and measures the link meanwhile."""

import re
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

from fedkin.client.http.attempt import Attempt
from fedkin.client.http.connections import ConnectionPool
from fedkin.client.http.endpoints import Endpoint
from fedkin.client.http.http_connection import Connection
from fedkin.client.http.http_response import IncomingResponse
from fedkin.client.http.race import race_endpoints
from fedkin.client.http.resumption import slice_buffers
from fedkin.protocol.schema import Buffer

CHUNK_BYTES = 256 * 2**10
EARLY_BODY_DURATION_S = 0.15
"""A slow link carries this much of a body while `100 Continue` is on its way, but never the last byte."""
TRANSIT_MARGIN_FACTOR = 1.5
_SERVER_TIMING_PATTERN = re.compile(r"total;dur=([0-9]{1,9}\.[0-9])")


class Message(NamedTuple):
    method: str
    path: str
    headers: dict[str, str]
    body: Sequence[Buffer] = ()
    offset: int = 0
    """The number of bytes at the start of `body` that are not sent."""

    @property
    def size_bytes(self) -> int:
        return sum(map(len, self.body))


async def exchange_message(
    attempt: Attempt,
    pool: ConnectionPool,
    message: Message,
    keeps_connection: Callable[[IncomingResponse], bool] = lambda response: True,
) -> IncomingResponse:
    headers, size_bytes = message.headers, message.size_bytes
    if message.method != "GET":
        headers = headers | {"Content-Length": str(size_bytes - message.offset)}
    early_bytes = int(EARLY_BODY_DURATION_S * (attempt.link.get_upload_bytes_per_s() or 0))
    early_stop = min(message.offset + early_bytes, size_bytes - 1)
    early_connection: Connection | None = None
    head_times: dict[Connection, float] = {}
    attempt.response, attempt.arrivals = None, []

    def start_request(connection: Connection, endpoint: Endpoint) -> IncomingResponse:
        head_times[connection] = time.monotonic()
        head = endpoint.format_head(message.method, message.path, headers)
        return connection.start_request(head, attempt.record_progress)

    async def open_connection(endpoint: Endpoint) -> Connection:
        """Go as far with `endpoint` as is possible without giving it a complete request."""
        nonlocal early_connection
        connection = await pool.acquire(endpoint, attempt.record_handshake)
        if "Expect" in headers:
            try:
                start_request(connection, endpoint)
                if early_bytes and not early_connection and "Fedkin-Digest" not in headers:
                    early_connection, attempt.upload_offset = connection, message.offset
                    connection.write(b"".join(slice_buffers(message.body, message.offset, early_stop)))
                await connection.wait_until(lambda response: response.has_continue or bool(response.status))
            except BaseException:
                connection.close()
                raise
        return connection

    connection = await race_endpoints(attempt, open_connection)
    attempt.is_dispatched, dispatched_at = True, time.monotonic()
    try:
        response = attempt.response = connection.response or start_request(connection, attempt.endpoint)
        attempt.may_be_applied |= not message.body and message.method != "GET"
        is_early = connection is early_connection
        is_sent = await _send_body(attempt, connection, message, early_stop if is_early else message.offset)
        await connection.wait_until(lambda response: response.is_complete)
        if is_sent and keeps_connection(response):
            pool.release(attempt.endpoint, connection)
    finally:
        if connection.response is not None:
            connection.close()
    attempt.link.record_download(attempt.arrivals)
    timing = _SERVER_TIMING_PATTERN.match(response.headers.get("server-timing", ""))
    if is_sent and response.has_continue and attempt.arrivals and timing:
        # The wait for `100 Continue` shows the round trip, and the delays of a busy node.
        overhead_s = (dispatched_at - head_times[connection]) * (1 if is_early else 2) + float(
            timing[1]
        ) / 1000
        duration_s = attempt.arrivals[0][0] - head_times[connection] - overhead_s
        attempt.link.record_upload(size_bytes - message.offset, duration_s)
    return response


async def _send_body(attempt: Attempt, connection: Connection, message: Message, offset: int) -> bool:
    """Send the body from `offset`. Return False if the final response came before its end."""
    response, size_bytes = connection.response, message.size_bytes
    assert response is not None
    if bytes_per_s := attempt.link.get_upload_bytes_per_s():
        transit_s = TRANSIT_MARGIN_FACTOR * (size_bytes - message.offset) / bytes_per_s
        attempt.body_arrival_time = time.monotonic() + transit_s
    for view in slice_buffers(message.body, offset, size_bytes):
        for start in range(0, len(view), CHUNK_BYTES):
            await connection.wait_until_writable()
            if response.status:
                return False
            offset += len(chunk := view[start : start + CHUNK_BYTES])
            attempt.may_be_applied |= offset == size_bytes  # A node applies no truncated body.
            attempt.upload_offset = message.offset
            attempt.record_progress()
            connection.write(chunk)
    return True
