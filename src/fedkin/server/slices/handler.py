"""A worker's part of a slice request: it has the fragment stored, and blends the slices."""

from collections.abc import Awaitable, Callable
from contextlib import suppress

from fedkin.attention.blend import blend_range
from fedkin.cluster.peer_calls import PeerCalls
from fedkin.protocol.errors import NotFoundError
from fedkin.protocol.schema import Bytes
from fedkin.server.federations import PayloadLayout
from fedkin.server.offload import MIN_BLEND_OFFLOAD_BYTES, run_kernel
from fedkin.server.slices.holder import PreparedSlices, SliceHolder
from fedkin.server.slices.messages import SliceReply, SliceRequest
from fedkin.server.workers.channel import Channel
from fedkin.server.workers.heap import Heap


class SliceHandler:
    def __init__(
        self,
        peers: PeerCalls,
        heap: Heap,
        holder: Channel[SliceHolder],
        get_layout: Callable[[str], Awaitable[PayloadLayout]],
    ) -> None:
        self._heap = heap
        self._holder = holder
        self._get_layout = get_layout
        peers.register(SliceRequest, self._serve_request)

    async def _serve_request(
        self, request: SliceRequest, buffers: list[Bytes]
    ) -> tuple[SliceReply, list[Bytes]]:
        buffers = list(map(self._heap.adopt, buffers))
        prepared = await self._holder.call(SliceHolder.prepare_slices, request, buffers)
        if prepared.inputs:
            # A node that is behind the log can store the fragment of a federation that it does not know.
            with suppress(NotFoundError):
                layout = await self._get_layout(request.federation)
                return prepared.reply, await self._blend_slices(layout, prepared)
        return prepared.reply, []

    async def _blend_slices(self, layout: PayloadLayout, prepared: PreparedSlices) -> list[Bytes]:
        outputs = [self._heap.allocate(layout.slice_size) for _ in prepared.inputs]
        size_bytes = len(outputs) * len(prepared.weights) * layout.slice_size
        await run_kernel(
            size_bytes, _blend_inputs, layout, prepared, outputs, min_offload_bytes=MIN_BLEND_OFFLOAD_BYTES
        )
        return outputs


def _blend_inputs(layout: PayloadLayout, prepared: PreparedSlices, outputs: list[Bytes]) -> None:
    for (slice_index, slices), output in zip(prepared.inputs.items(), outputs, strict=True):
        blend_range(layout.schema, slice_index * layout.slice_size, slices, prepared.weights, output)
