"""A blend outside a round can wait seconds for its inputs, so the number of such blends is bounded."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from fedkin.protocol.errors import (
    OverloadedError,
)
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.sync.assembly import Assembly, ModelBytes
from fedkin.server.sync.blend_plan import BlendPlan


class BlendQueue:
    def __init__(self, context: NodeContext, *, slot_count: int, max_pending_count: int) -> None:
        self._context = context
        self._max_pending_count = max_pending_count
        self._slots = asyncio.Semaphore(slot_count)
        self._pending_count = 0

    @asynccontextmanager
    async def acquire_slot(self) -> AsyncIterator[None]:
        if self._pending_count >= self._max_pending_count:
            raise OverloadedError(f"node is computing its limit of {self._max_pending_count} models")
        self._pending_count += 1
        try:
            async with self._slots:
                yield
        finally:
            self._pending_count -= 1

    async def blend_model(self, runtime: FederationRuntime, plan: BlendPlan) -> ModelBytes:
        (model,) = await Assembly(self._context, runtime, [plan]).blend_models()
        return model
