"""Bounds the connections that requests without a valid token can occupy.

An I/O thread cannot displace a connection whose request the event loop has not answered yet.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from fedkin.protocol.errors import UploadRefusedError
from fedkin.server.http.exchange import Request


class TokenlessRequests:
    """One I/O thread's requests, until their token is accepted or their response is sent."""

    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._requests: set[Request] = set()
        self._timeouts: dict[Request, asyncio.Timeout] = {}

    def add_request(self, request: Request) -> None:
        self._requests.add(request)

    def is_excess(self, request: Request) -> bool:
        """Whether the request's connection must end, since it could follow with its next request at once."""
        return request in self._requests and len(self._requests) > self._max_count

    @contextlib.asynccontextmanager
    async def allow_displacement(self, request: Request) -> AsyncIterator[None]:
        """Enclose a wait without a token. Raises `UploadRefusedError` if newer requests displace it."""
        if len(self._timeouts) >= self._max_count:
            self._timeouts.pop(next(iter(self._timeouts))).reschedule(0)
        try:
            async with asyncio.timeout(None) as self._timeouts[request]:
                yield
        except TimeoutError as error:
            if request in self._timeouts:
                raise
            raise UploadRefusedError(f"node has {self._max_count} newer requests without a token") from error
        finally:
            self._timeouts.pop(request, None)

    def remove_request(self, request: Request) -> None:
        self._requests.discard(request)
