"""A request, its response, and what is known about the progress of one attempt to send it."""

import asyncio
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from fedkin.client.http.endpoints import Endpoint
from fedkin.client.http.http_response import IncomingResponse
from fedkin.client.http.link import Link
from fedkin.client.http.resumption import MIN_RESUMED_BODY_BYTES, PartialDownload, Resumption
from fedkin.protocol.differences import Base
from fedkin.protocol.schema import Buffer

MAX_RESPONSE_TIME_S = 2.0
MIN_SLOW_BODY_S = 5.0
"""A refusal takes less. A later error that closes the connection may be a timeout within the body."""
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
    may_be_applied: bool = False
    """Set by the transport once an attempt may have changed the cluster. Never cleared."""
    digest: str | None = None
    """The digest of an upload, by which a node recognizes a retry without its body. With it,
    `ModelPendingError` ends the request, and the caller reads the model."""
    min_version: int | None = None
    """The highest version that the sender of an upload has received."""
    base_version: int | None = None
    """The version that an upload was trained from."""
    etag: str | None = None
    """The entity tag of the response that the caller has. If that is current, the status is 304."""
    base: Base | None = None
    """A model that the caller has. The response may be a difference from it."""
    difference: bytes | None = None
    """`body` as a difference from `base`. It is sent instead until an endpoint declines it."""
    range_path: str | None = None
    """The path at which `GET` with `Range` continues an interrupted response."""
    is_resumable: bool = False
    """Whether an interrupted body is continued."""
    token: str | None = field(default=None, repr=False)
    """It is sent instead of the transport's."""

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

    def get_resized_node_count(self) -> int | None:
        """Return None unless the cluster has been resized."""
        text = self.headers.get("Fedkin-Node-Count", "")
        return int(text) if len(text) <= 2 and text.isdecimal() else None


@dataclass(eq=False, slots=True)
class Attempt:
    endpoint: Endpoint
    """Changes to one of `alternatives` if that answers first."""
    request: Request
    link: Link = field(default_factory=Link)
    resumption: Resumption = field(default_factory=Resumption)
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
    node_delay_s: float = 0.0
    """The longest that this node took to accept the request or to answer a probe. It rises with the load.

    Until the request is accepted, it is that of the previous attempt.
    """
    timer_lateness_s: float = 0.0
    """That of the last timer only, so that one pause of this process delays no later hedge."""
    upload_offset: int | None = None
    """The offset from which the body is sent. None before that."""
    body_arrival_time: float = 0.0
    """When the body should have crossed a slow link. Buffers on the way hide its progress."""
    download: PartialDownload | None = None
    """What `response` continues."""
    response: IncomingResponse | None = None
    arrivals: list[tuple[float, int]] = field(default_factory=list)
    """The time of each part of `response`, and the size of its body by then."""

    @property
    def response_time_s(self) -> float:
        """A process that is short of CPU time sees replies late too. More connections would not help."""
        return min(MAX_RESPONSE_TIME_S, max(self.node_delay_s, LATE_STEP_COUNT * self.timer_lateness_s))

    def record_handshake(self) -> None:
        self.has_handshake = True

    def record_progress(self) -> None:
        self.progressed_at = time.monotonic()
        if not self.is_accepted:
            self.node_delay_s = self.progressed_at - self.started_at
        self.is_accepted = True
        self.progress.set()
        if self.response and self.response.status:
            self.arrivals.append((self.progressed_at, self.response.received_bytes))

    def record_interruption(self) -> bool:
        """Keep what this failed attempt has transferred. Return whether it has advanced the request."""
        request, response = self.request, self.response
        is_answered = False
        if response and response.status:
            is_answered = response.status in (408, 504) or (
                response.status >= 500 and not response.is_keep_alive
            )
            if not is_answered:
                return bool(request.range_path) and self.resumption.record_download(self.download, response)
        if (
            self.upload_offset is None
            or not request.is_resumable
            or request.size_bytes < MIN_RESUMED_BODY_BYTES
        ):
            return False
        self.resumption.upload_duration_s += time.monotonic() - self.started_at
        has_progressed = self.resumption.record_upload(self.endpoint.url, self.upload_offset)
        return has_progressed and (not is_answered or time.monotonic() > self.started_at + MIN_SLOW_BODY_S)
