"""Collects the nodes' replies to one upload attempt, and decides how long to wait for them."""

import asyncio
from collections.abc import Callable, Collection
from functools import partial

from fedkin.cluster.peers import Call
from fedkin.cluster.stragglers import HOLDER_TIMEOUT_S, StragglerDetector
from fedkin.protocol.schema import Bytes
from fedkin.server.slices.messages import SliceReply


class Scatter:
    """The replies to one attempt. The wait for stragglers starts when a quorum has synced its fragments."""

    def __init__(
        self,
        stragglers: StragglerDetector,
        payload_size: int,
        quorum_size: int,
        required_holder_count: int,
        has_standby: Callable[[int], bool],
    ) -> None:
        self.holder_incarnations: dict[int, int] = {}
        self.blended_slices: dict[int, Bytes] = {}
        self._stragglers = stragglers
        self._payload_size = payload_size
        self._quorum_size = quorum_size
        self._required_holder_count = required_holder_count
        self._has_standby = has_standby
        self._loop = asyncio.get_running_loop()
        self._started_at = self._loop.time()
        self._pending_slices: dict[int, list[int]] = {}
        self._finished = self._loop.create_future()
        self._hedge_timer: asyncio.TimerHandle | None = None
        self._is_hedging = False

    @property
    def is_durable(self) -> bool:
        return len(self.holder_incarnations) >= self._required_holder_count

    @property
    def pending_nodes(self) -> Collection[int]:
        return self._pending_slices.keys()

    def add_call(self, node_index: int, call: Call[SliceReply], blend_slices: list[int]) -> None:
        self._pending_slices[node_index] = blend_slices
        self._stragglers.record_request(node_index)
        call.add_done_callback(partial(self._handle_reply, node_index))

    async def wait(self, deadline: float) -> None:
        timer = self._loop.call_at(deadline, self._finish)
        try:
            await self._finished
        finally:
            timer.cancel()

    def _handle_reply(self, node_index: int, call: Call[SliceReply]) -> None:
        blend_slices = self._pending_slices.pop(node_index)
        self._stragglers.record_reply(node_index, is_in_time=not self._is_hedging)
        if not call.cancelled() and not call.exception():
            self._record_result(node_index, blend_slices, *call.result())
        if self._hedge_timer is None and len(self.holder_incarnations) >= self._quorum_size:
            self._schedule_hedging()
        if not self._pending_slices:
            if self._hedge_timer:
                self._hedge_timer.cancel()
            self._finish()
        elif self._is_complete():
            self._finish()

    def _is_complete(self) -> bool:
        """A late blend without a standby is awaited: a second request would only add to its node's queue."""
        return self.is_durable and all(
            self._is_hedging and self._has_standby(node_index)
            for node_index, blend_slices in self._pending_slices.items()
            if blend_slices
        )

    def _record_result(
        self, node_index: int, blend_slices: list[int], reply: SliceReply, buffers: list[Bytes]
    ) -> None:
        if not self._finished.done():
            self.blended_slices.update(zip(blend_slices, buffers, strict=False))
        if reply.incarnation:
            self.holder_incarnations[node_index] = reply.incarnation

    def _schedule_hedging(self) -> None:
        self._stragglers.record_quorum_latency(self._loop.time() - self._started_at)
        delay_s = self._stragglers.get_hedge_delay_s(self._payload_size)
        self._hedge_timer = self._loop.call_later(delay_s, self._start_hedging)

    def _start_hedging(self) -> None:
        self._is_hedging = True
        self._stragglers.record_late(self.pending_nodes)
        if self._is_complete():
            self._finish()
        else:
            self._hedge_timer = self._loop.call_later(HOLDER_TIMEOUT_S, self._finish)

    def _finish(self) -> None:
        if not self._finished.done():
            self._finished.set_result(None)
