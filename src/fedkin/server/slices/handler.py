"""A worker's part of a slice request: it has the fragment stored, and blends the slices."""

from collections.abc import Awaitable, Callable
from contextlib import suppress

from fedkin.attention.blend import blend_range
from fedkin.cluster.peer_calls import PeerCalls
from fedkin.protocol.errors import NotFoundError, UnavailableError
from fedkin.protocol.schema import Bytes
from fedkin.server.federations import PayloadLayout
from fedkin.server.offload import MIN_BLEND_OFFLOAD_BYTES, run_kernel
from fedkin.server.slices.holder import FoundInputs, SliceHolder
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
        attached = dict(zip(request.attached_slices, buffers, strict=False))
        store = None
        if attached:
            count = request.stored_slice_count
            fragment = [*buffers[:count], buffers[-1]] if count else []
            store = self._holder.call(SliceHolder.store_slices, request.attempt_id, attached, fragment)

        blended: list[Bytes] = []
        missing_inputs: list[int] = []
        if request.blend_slices:
            with suppress(NotFoundError, UnavailableError):
                inputs = await self._holder.call(SliceHolder.find_inputs, request, attached)
                missing_inputs = inputs.missing_inputs
                blended = await self._blend_slices(await self._get_layout(request.federation), inputs)
        return SliceReply(await store if store else 0, missing_inputs), blended

    async def _blend_slices(self, layout: PayloadLayout, inputs: FoundInputs) -> list[Bytes]:
        outputs = [self._heap.allocate(layout.slice_size) for _ in inputs.slices]
        size_bytes = len(outputs) * len(inputs.weights) * layout.slice_size
        await run_kernel(
            size_bytes, _blend_inputs, layout, inputs, outputs, min_offload_bytes=MIN_BLEND_OFFLOAD_BYTES
        )
        return outputs


def _blend_inputs(layout: PayloadLayout, inputs: FoundInputs, outputs: list[Bytes]) -> None:
    for (slice_index, slices), output in zip(inputs.slices.items(), outputs, strict=True):
        blend_range(layout.schema, slice_index * layout.slice_size, slices, inputs.weights, output)
