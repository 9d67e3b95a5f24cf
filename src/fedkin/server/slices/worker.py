"""A node's part of every sync: it stores its fragment and blends its slices."""

import asyncio
from contextlib import suppress
from typing import NamedTuple, cast

import msgspec
import numpy as np

from fedkin.attention.blend import blend_range
from fedkin.protocol.errors import NotFoundError, UnavailableError
from fedkin.protocol.schema import Bytes
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.offload import MIN_BLEND_OFFLOAD_BYTES, run_kernel
from fedkin.server.slices.loader import SliceLoader
from fedkin.server.slices.messages import OWN_INPUT_INDEX, BlendInputs, SliceReply, SliceRequest
from fedkin.storage.fragments import DiskFullError, WriteQueueFullError

_INPUTS_DECODER = msgspec.msgpack.Decoder(BlendInputs)

# By slice index, that slice of each input, or None while it is not loaded.
_InputSlices = dict[int, list[Bytes | None]]


class _InputSliceKey(NamedTuple):
    slice_index: int
    input_index: int


class SliceWorker:
    def __init__(self, context: NodeContext, loader: SliceLoader) -> None:
        self._context = context
        self._loader = loader
        context.peers.register(SliceRequest, self._serve_request)

    async def _serve_request(
        self, request: SliceRequest, buffers: list[Bytes]
    ) -> tuple[SliceReply, list[Bytes]]:
        context = self._context
        context.check_serving()
        write = None
        if request.stored_slice_count:
            fragment = [*buffers[: request.stored_slice_count], buffers[-1]]
            write = context.fragments.write(request.attempt_id, fragment)
        attached = dict(zip(request.attached_slices, buffers, strict=False))
        for slice_index, data in attached.items():
            context.cache.put_slice(request.attempt_id, slice_index, data, is_committed=False)

        blended: list[Bytes] = []
        missing_inputs: list[int] = []
        incarnation = 0
        if request.blend_slices:
            with suppress(NotFoundError, UnavailableError):
                blended, missing_inputs = await self._blend_slices(request, attached)
        if write:
            with suppress(DiskFullError, WriteQueueFullError):
                await write
                incarnation = context.incarnation
        return SliceReply(incarnation, missing_inputs), blended

    async def _blend_slices(
        self, request: SliceRequest, attached: dict[int, Bytes]
    ) -> tuple[list[Bytes], list[int]]:
        """Return the blended slices, or else the indexes of the missing inputs."""
        registry = self._context.registry
        inputs = _INPUTS_DECODER.decode(request.inputs)
        input_slices = self._get_cached_inputs(inputs, request.blend_slices, attached)
        if request.federation not in registry.runtimes or _find_missing(input_slices):
            await self._load_missing(inputs, input_slices)
            if missing := _find_missing(input_slices):
                return [], sorted({input_index for _, input_index in missing})

        runtime = registry.get_runtime(request.federation)
        size_bytes = len(input_slices) * len(inputs.weights) * runtime.slice_size
        blended = await run_kernel(
            size_bytes,
            _blend_inputs,
            runtime,
            cast(dict[int, list[Bytes]], input_slices),
            inputs.weights,
            min_offload_bytes=MIN_BLEND_OFFLOAD_BYTES,
        )
        return blended, []

    def _get_cached_inputs(
        self, inputs: BlendInputs, slice_indexes: list[int], attached: dict[int, Bytes]
    ) -> _InputSlices:
        input_slices = {}
        for slice_index in slice_indexes:
            slices = self._context.cache.get_slices(inputs.attempt_ids, slice_index)
            if slice_index in attached:
                slices[OWN_INPUT_INDEX] = attached[slice_index]
            input_slices[slice_index] = slices
        return input_slices

    async def _load_missing(self, inputs: BlendInputs, input_slices: _InputSlices) -> None:
        """Fill `input_slices` until `load_timeout_s` expires. Unfinished loads continue for later blends."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + inputs.load_timeout_s
        with suppress(TimeoutError):
            async with asyncio.timeout_at(deadline):
                await self._context.ledger.wait_for_position(inputs.position)
        # A node that is behind the log cannot start loads, but other coordinators' slices still reach it.
        for slice_index, input_index in _find_missing(input_slices):
            (data,) = self._context.cache.get_slices([inputs.attempt_ids[input_index]], slice_index)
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


def _blend_inputs(
    runtime: FederationRuntime, input_slices: dict[int, list[Bytes]], weights: list[float]
) -> list[Bytes]:
    outputs = [np.empty(runtime.slice_size, np.uint8) for _ in input_slices]
    for (slice_index, slices), output in zip(input_slices.items(), outputs, strict=True):
        blend_range(runtime.schema, slice_index * runtime.slice_size, slices, weights, output)
    return outputs
