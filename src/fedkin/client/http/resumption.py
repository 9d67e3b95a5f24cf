"""What the failed attempts of one request have transferred, so that the next one continues it."""

from collections.abc import Sequence
from typing import NamedTuple

from fedkin.client.http.http_response import IncomingResponse
from fedkin.protocol.resumption import MIN_PARTIAL_BYTES
from fedkin.protocol.schema import Buffer, get_payload_start, view_bytes

MIN_RESUMED_BODY_BYTES = 32 * 2**10
"""A smaller upload is sent again, to the next endpoint."""


class PartialDownload(NamedTuple):
    """The start of a model's body. It includes the header, which is the only part that varies by request."""

    headers: dict[str, str]
    content: bytearray
    missing_bytes: int

    def is_continued_by(self, response: IncomingResponse) -> bool:
        return (response.status, len(response.body)) == (206, self.missing_bytes) and all(
            response.headers.get(name) == self.headers.get(name) for name in ("etag", "content-encoding")
        )


class Resumption:
    def __init__(self) -> None:
        self.upload_offsets: dict[str, int] = {}
        """By the URL of an endpoint that may have the body's start, the offset of the last attempt there."""
        self.upload_duration_s = 0.0
        """The total duration of the interrupted uploads, which estimates the cost of sending them again."""
        self.download: PartialDownload | None = None
        self._max_download_bytes = 0

    def record_upload(self, url: str, offset: int) -> bool:
        """Return whether the interrupted attempt was the first at `url`, or started later in the body."""
        previous_offset = self.upload_offsets.get(url, -1)
        self.upload_offsets[url] = max(offset, previous_offset)
        return offset > previous_offset

    def record_download(self, continued: PartialDownload | None, response: IncomingResponse) -> bool:
        """Keep what has arrived of `response`. Return whether no earlier attempt got as far."""
        content, headers = response.body[: response.received_bytes], response.headers
        if continued and continued.is_continued_by(response):
            content, headers = continued.content + content, continued.headers
        elif continued or response.status != 200:
            return False
        missing_bytes = len(response.body) - response.received_bytes
        if not missing_bytes or len(content) < max(MIN_PARTIAL_BYTES, get_payload_start(content)):
            return False
        self.download = PartialDownload(headers, content, missing_bytes)
        has_progressed = len(content) > self._max_download_bytes
        self._max_download_bytes = max(self._max_download_bytes, len(content))
        return has_progressed


def slice_buffers(buffers: Sequence[Buffer], start: int, stop: int) -> list[memoryview]:
    """Return that range of their concatenation, without a copy."""
    views = []
    for buffer in buffers:
        views.append(view_bytes(buffer).data[max(0, start) : max(0, stop)])
        start, stop = start - len(buffer), stop - len(buffer)
    return [view for view in views if view]
