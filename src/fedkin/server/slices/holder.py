"""The main process's part of a slice request: it stores the fragment and provides the inputs of a blend."""

import asyncio
from contextlib import suppress
from typing import NamedTuple, cast

import msgspec

from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import Bytes
from fedkin.server.context import NodeContext
from fedkin.server.federations import PayloadLayout
from fedkin.server.slices.loader import SliceLoader
from fedkin.server.slices.messages import OWN_INPUT_INDEX, BlendInputs, SliceReply, SliceRequest
from fedkin.server.workers.channel import SliceList
from fedkin.storage.fragments import DiskFullError, WriteQueueFullError

_INPUTS_DECODER = msgspec.msgpack.Decoder(BlendInputs)

# By slice index, that slice of each input, or None while it is not loaded.
_InputSlices = dict[int, list[Bytes | None]]


class _InputSliceKey(NamedTuple):
    slice_index: int
    input_index: int


class PreparedSlices(NamedTuple):
    reply: SliceReply
    weights: list[float]
    inputs: dict[int, SliceList]
    """By slice index, that slice of each input. Empty if the node cannot blend."""


class SliceHolder:
    def __init__(self, context: NodeContext, loader: SliceLoader) -> None:
        self._context = context
        self._loader = loader

    async def get_layout(self, federation: str) -> PayloadLayout:
        return self._context.registry.get_runtime(federation).layout

    async def read_fragment(self, attempt_id: bytes) -> Bytes | None:
        fragment = await self._context.fragments.read(attempt_id)
        return None if fragment is None else self._context.heap.adopt(fragment)

    async def prepare_slices(self, request: SliceRequest, buffers: list[Bytes]) -> PreparedSlices:
        """Cache the attached slices, sync the fragment, and find the inputs of the blend."""
        context = self._context
        context.check_serving()
        write = None
        if request.stored_slice_count:
            fragment = [*buffers[: request.stored_slice_count], buffers[-1]]
            write = context.fragments.write(request.attempt_id, fragment)
        attached = dict(zip(request.attached_slices, buffers, strict=False))
        for slice_index, data in attached.items():
            context.cache.put_slice(request.attempt_id, slice_index, data, is_committed=False)

        weights: list[float] = []
        input_slices: _InputSlices = {}
        if request.blend_slices:
            with suppress(UnavailableError):
                weights, input_slices = await self._find_inputs(request, attached)
        incarnation = 0
        if write:
            with suppress(DiskFullError, WriteQueueFullError):
                await write
                incarnation = context.incarnation
        if missing_inputs := {input_index for _, input_index in _find_missing(input_slices)}:
            return PreparedSlices(SliceReply(incarnation, sorted(missing_inputs)), [], {})
        inputs = {index: SliceList(cast(list[Bytes], slices)) for index, slices in input_slices.items()}
        return PreparedSlices(SliceReply(incarnation, []), weights, inputs)

    async def _find_inputs(
        self, request: SliceRequest, attached: dict[int, Bytes]
    ) -> tuple[list[float], _InputSlices]:
        context = self._context
        inputs = _INPUTS_DECODER.decode(request.inputs)
        attempt_ids = [request.attempt_id, *inputs.neighbor_attempt_ids]
        input_slices = {index: context.cache.get_slices(attempt_ids, index) for index in request.blend_slices}
        for slice_index in attached.keys() & input_slices.keys():
            input_slices[slice_index][OWN_INPUT_INDEX] = attached[slice_index]
        if request.federation not in context.registry.runtimes or _find_missing(input_slices):
            await self._load_missing(inputs, attempt_ids, input_slices, request.load_timeout_s)
        return inputs.weights, input_slices

    async def _load_missing(
        self, inputs: BlendInputs, attempt_ids: list[bytes], input_slices: _InputSlices, timeout_s: float
    ) -> None:
        """Fill `input_slices` until `timeout_s` expires. Unfinished loads continue for later blends."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_s
        with suppress(TimeoutError):
            async with asyncio.timeout_at(deadline):
                await self._context.ledger.wait_for_position(inputs.position)
        # A node that is behind the log cannot start loads, but other coordinators' slices still reach it.
        for slice_index, input_index in _find_missing(input_slices):
            (data,) = self._context.cache.get_slices([attempt_ids[input_index]], slice_index)
            input_slices[slice_index][input_index] = data
        loads = self._start_loads(inputs, _find_missing(input_slices))
        if loads:
            await asyncio.wait(loads.values(), timeout=max(deadline - loop.time(), 0))
        for (slice_index, input_index), load in loads.items():
            input_slices[slice_index][input_index] = load.result() if load.done() else None

    def _start_loads(
        self, inputs: BlendInputs, missing: list[_InputSliceKey]
    ) -> dict[_InputSliceKey, asyncio.Task[Bytes | None]]:
        if self._loader.is_congested:
            # A new model omits the neighbors, and a read builds a new version from the cached uploads.
            missing = [key for key in missing if key.input_index == OWN_INPUT_INDEX]
        upload_ids = [inputs.upload_ids[key.input_index] for key in missing]
        uploads = {upload.upload_id: upload for upload in self._context.replica.find_uploads(upload_ids)}
        return {
            key: self._loader.start_load(uploads[upload_id], key.slice_index)
            for key, upload_id in zip(missing, upload_ids, strict=True)
            if upload_id in uploads
        }


def _find_missing(input_slices: _InputSlices) -> list[_InputSliceKey]:
    return [
        _InputSliceKey(slice_index, input_index)
        for slice_index, slices in input_slices.items()
        for input_index, data in enumerate(slices)
        if data is None
    ]
