"""Recovers slices that no node can supply by decoding whole uploads, which costs N times their bytes."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import TypeAlias

from fedkin.ledger.state import Upload
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import Bytes
from fedkin.server.context import NodeContext

# The estimated cost of one decode, from measurements between machines with TLS.
_DECODE_OVERHEAD_S = 0.002
_DECODE_BYTES_PER_S = 100e6
# Only reads need displaced uploads, and a read that does not get them builds a new version from cached ones.
# Without this limit a few reads per second saturate the node. See journal/fault-testing.md.
_DISPLACED_TIME_FRACTION = 0.1
_DISPLACED_BURST_S = 1.0

PayloadReader: TypeAlias = Callable[[Upload], Awaitable[Bytes]]


class SliceDecoder:
    def __init__(self, context: NodeContext, reader: PayloadReader) -> None:
        self.backlog_s = 0.0
        """The estimated time that the decodes in progress need."""
        self._context = context
        self._reader = reader
        self._decodes: dict[bytes, asyncio.Task[Bytes | None]] = {}
        self._budget_s = _DISPLACED_BURST_S
        self._refilled_at = time.monotonic()

    async def decode_slices(self, upload: Upload, slice_indexes: set[int]) -> dict[int, Bytes]:
        """Return no slices if the upload is unreadable now. Concurrent calls share one decode."""
        runtime = self._context.registry.get_runtime(upload.federation)
        if upload.attempt_id not in self._decodes:
            cost_s = _DECODE_OVERHEAD_S + runtime.schema.size_bytes / _DECODE_BYTES_PER_S
            is_displaced = runtime.federation.clients[upload.client_id].upload != upload
            if is_displaced and not self._spend_budget(cost_s):
                return {}
            self.backlog_s += cost_s
            self._decodes[upload.attempt_id] = asyncio.create_task(self._read_payload(upload, cost_s))
        if (payload := await asyncio.shield(self._decodes[upload.attempt_id])) is None:
            return {}
        return {index: runtime.layout.get_slice(payload, index) for index in slice_indexes}

    async def _read_payload(self, upload: Upload, cost_s: float) -> Bytes | None:
        try:
            return await self._reader(upload)
        except UnavailableError:
            return None
        finally:
            self.backlog_s -= cost_s
            del self._decodes[upload.attempt_id]

    def _spend_budget(self, cost_s: float) -> bool:
        now = time.monotonic()
        refill_s = _DISPLACED_TIME_FRACTION * (now - self._refilled_at)
        self._budget_s, self._refilled_at = min(_DISPLACED_BURST_S, self._budget_s + refill_s), now
        if self._budget_s < cost_s:
            return False
        self._budget_s -= cost_s
        return True
