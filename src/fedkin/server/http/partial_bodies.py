"""The starts of interrupted uploads, in one node's memory. Losing one costs only a retransmission."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Hashable
from typing import NamedTuple

from fedkin.protocol.errors import UploadRefusedError
from fedkin.protocol.resumption import MIN_PARTIAL_BYTES, OFFSET_HEADER, PREFIX_DIGEST_HEADER, PartialUpload
from fedkin.protocol.schema import compute_digest
from fedkin.server.http.exchange import Request
from fedkin.server.monitoring import metrics
from fedkin.server.runtime.offload import run_kernel

RETENTION_S = 300.0
MEMORY_FRACTION = 1 / 8
"""Of `max_admitted_bytes`, in addition to it."""


class _PartialBody(NamedTuple):
    sequence: int
    content: bytes
    is_authorized: Callable[[], bool]
    expiry: asyncio.TimerHandle


class PartialBodies:
    """Holds one for each client. Above `max_size_bytes` the oldest are dropped."""

    def __init__(self, max_size_bytes: int, retention_s: float = RETENTION_S) -> None:
        self._max_size_bytes, self._retention_s = max_size_bytes, retention_s
        self._bodies: OrderedDict[Hashable, _PartialBody] = OrderedDict()
        self._receiving: dict[tuple[Hashable, int], Request] = {}
        self._ends: dict[Request, asyncio.Event] = {}
        self.size_bytes = 0

    async def receive_body(
        self,
        request: Request,
        client_key: Hashable,
        sequence: int,
        coding: str,
        extra_bytes: int,
        is_authorized: Callable[[], bool],
    ) -> memoryview:
        """Return the whole body, of which `request` has the part from `Upload-Offset`.

        An interrupted one is kept while `is_authorized` holds, which an erasure of its client ends.
        """
        prefix = b""
        if request.headers.get(OFFSET_HEADER, "0") != "0":
            prefix = await self._find_named_prefix(request, client_key, sequence)
        self._receiving[key := (client_key, sequence)] = request
        try:
            body = await request.receive_buffer(
                client_key, request.caller.schema.max_body_bytes, prefix, coding, extra_bytes
            )
        finally:
            if self._receiving.get(key) is request:
                del self._receiving[key]
            if request.partial_body:
                self.save_body(client_key, sequence, request.partial_body, is_authorized)
                request.partial_body = None
            if self._ends and (end := self._ends.pop(request, None)):
                end.set()
        if self._bodies:
            self._remove_body(client_key)
        return body

    async def describe_body(self, client_key: Hashable, sequence: int) -> PartialUpload:
        """End the upload's reception first: a reset may have reached only the client."""
        if request := self._receiving.get((client_key, sequence)):
            request.abort_receiving()
            await self._ends.setdefault(request, asyncio.Event()).wait()
        return await _describe_content(self._get_content(client_key, sequence))

    def remove_unauthorized_bodies(self) -> None:
        for client_key in [key for key, body in self._bodies.items() if not body.is_authorized()]:
            self._remove_body(client_key)

    def save_body(
        self,
        client_key: Hashable,
        sequence: int,
        content: memoryview,
        is_authorized: Callable[[], bool] = lambda: True,
    ) -> None:
        if not MIN_PARTIAL_BYTES <= len(content) <= self._max_size_bytes or not is_authorized():
            return
        self._remove_body(client_key)
        while self.size_bytes + len(content) > self._max_size_bytes:
            self._remove_body(next(iter(self._bodies)))
        expiry = asyncio.get_running_loop().call_later(self._retention_s, self._remove_body, client_key)
        self._bodies[client_key] = _PartialBody(sequence, bytes(content), is_authorized, expiry)
        self.size_bytes += len(content)
        metrics.PARTIAL_BODY_BYTES.set(self.size_bytes)

    async def _find_named_prefix(self, request: Request, client_key: Hashable, sequence: int) -> bytes:
        partial = await _describe_content(content := self._get_content(client_key, sequence))
        named = request.headers[OFFSET_HEADER], request.headers.get(PREFIX_DIGEST_HEADER)
        if named != (str(partial.offset), partial.digest):
            raise UploadRefusedError(
                f"Upload-Offset and Fedkin-Prefix-Digest do not match the {partial.offset} bytes that this "
                f"node has of upload {sequence}"
            )
        metrics.RESUMED_UPLOADS.inc()
        return content

    def _get_content(self, client_key: Hashable, sequence: int) -> bytes:
        body = self._bodies.get(client_key)
        return body.content if body and body.sequence == sequence else b""

    def _remove_body(self, client_key: Hashable) -> None:
        if body := self._bodies.pop(client_key, None):
            body.expiry.cancel()
            self.size_bytes -= len(body.content)
            metrics.PARTIAL_BODY_BYTES.set(self.size_bytes)


async def _describe_content(content: bytes) -> PartialUpload:
    return PartialUpload(len(content), await run_kernel(len(content), compute_digest, content))
