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

DecodeFunction: TypeAlias = Callable[[Upload, set[int]], Awaitable[dict[int, Bytes]]]


class SliceDecoder:
    def __init__(self, context: NodeContext, decode: DecodeFunction) -> None:
        self.backlog_s = 0.0
        """The estimated time that the decodes in progress need."""
        self._context = context
        self._decode = decode
        self._decodes: dict[bytes, tuple[set[int], asyncio.Task[dict[int, Bytes]]]] = {}
        self._budget_s = _DISPLACED_BURST_S
        self._refilled_at = time.monotonic()

    async def decode_slices(self, upload: Upload, slice_indexes: set[int]) -> dict[int, Bytes]:
        """Return no slices if the upload is unreadable now. Concurrent calls share one decode."""
        while upload.attempt_id in self._decodes:
            requested_indexes, task = self._decodes[upload.attempt_id]
            requested_indexes.update(slice_indexes)  # This has no effect once the task has started.
            slices = await asyncio.shield(task)
            if not slices or slice_indexes <= slices.keys():
                return slices
        runtime = self._context.registry.get_runtime(upload.federation)
        cost_s = _DECODE_OVERHEAD_S + runtime.schema.size_bytes / _DECODE_BYTES_PER_S
        is_displaced = runtime.federation.clients[upload.client_id].upload != upload
        if is_displaced and not self._spend_budget(cost_s):
            return {}
        self.backlog_s += cost_s
        task = asyncio.create_task(self._run_decode(upload, slice_indexes, cost_s))
        self._decodes[upload.attempt_id] = slice_indexes, task
        return await asyncio.shield(task)

    async def _run_decode(self, upload: Upload, slice_indexes: set[int], cost_s: float) -> dict[int, Bytes]:
        try:
            return await self._decode(upload, slice_indexes.copy())
        except UnavailableError:
            return {}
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
