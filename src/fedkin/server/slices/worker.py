"""A node's share of every sync: store its fragment and blend its slice."""

import asyncio
from contextlib import suppress
from typing import cast

import msgspec
import numpy as np

from fedkin.attention.blend import blend_range
from fedkin.protocol.errors import NotFoundError, UnavailableError
from fedkin.protocol.schema import Bytes
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.offload import run_kernel
from fedkin.server.slices.loader import SliceLoader
from fedkin.storage.fragments import DiskFullError, WriteQueueFullError


class BlendInputs(msgspec.Struct, frozen=True, array_like=True):
    """The inputs of a blend, the client's own upload first."""

    attempt_ids: list[bytes]
    upload_ids: list[int]
    """0 for the upload of the sync in progress, which is not committed yet."""
    weights: list[float]
    position: int
    """A log position at which the other inputs are committed."""
    load_timeout_s: float


class SliceRequest(msgspec.Struct, frozen=True, array_like=True):
    """Attachments: one for each of `attached_slices`, then the rest of the fragment, if there is one."""

    federation: str
    attempt_id: bytes
    attached_slices: list[int]
    stored_slice_count: int
    """How many of the first attachments begin this node's fragment. 0 if there is nothing to sync."""
    blend_slices: list[int]
    inputs: msgspec.Raw
    """`BlendInputs`, encoded once for all nodes."""


class SliceReply(msgspec.Struct, frozen=True, array_like=True):
    """Attachments: one for each of `blend_slices`, or none if the node could not blend them."""

    incarnation: int
    """The disk that has synced the fragment, or 0."""
    missing_inputs: list[int]
    """Indexes of the inputs that could not be loaded within `load_timeout_s`."""


_INPUTS_DECODER = msgspec.msgpack.Decoder(BlendInputs)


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
        inputs = _INPUTS_DECODER.decode(request.inputs)
        rows = {
            index: self._context.cache.get_slices(inputs.attempt_ids, index) for index in request.blend_slices
        }
        for slice_index, row in rows.items():
            row[0] = attached.get(slice_index, row[0])
        if request.federation not in self._context.registry.runtimes or _find_missing(rows):
            await self._load_missing(inputs, rows)
            if missing := _find_missing(rows):
                return [], sorted({input_index for _, input_index in missing})
        runtime = self._context.registry.get_runtime(request.federation)
        size_bytes = len(rows) * len(inputs.weights) * runtime.slice_size
        complete_rows = cast(dict[int, list[Bytes]], rows)
        return await run_kernel(size_bytes // 16, _blend_rows, runtime, complete_rows, inputs.weights), []

    async def _load_missing(self, inputs: BlendInputs, rows: dict[int, list[Bytes | None]]) -> None:
        """Fill `rows` as far as possible within the timeout. Loads that are late go on for later blends."""
        context = self._context
        loop = asyncio.get_running_loop()
        deadline = loop.time() + inputs.load_timeout_s
        with suppress(TimeoutError):
            async with asyncio.timeout_at(deadline):
                await context.ledger.wait_for_position(inputs.position)
        missing = _find_missing(rows)
        if self._loader.is_congested:
            # A new model omits the neighbors, and a read builds a new version from the cached uploads.
            missing = [(slice_index, input_index) for slice_index, input_index in missing if input_index == 0]
        found = context.replica.find_uploads([inputs.upload_ids[input_index] for _, input_index in missing])
        uploads = {upload.upload_id: upload for upload in found}
        loads = {
            (slice_index, input_index): self._loader.start_load(upload, slice_index)
            for slice_index, input_index in missing
            if (upload := uploads.get(inputs.upload_ids[input_index]))
        }
        if loads:
            await asyncio.wait(loads.values(), timeout=max(deadline - loop.time(), 0))
        for (slice_index, input_index), load in loads.items():
            rows[slice_index][input_index] = load.result() if load.done() else None


def _find_missing(rows: dict[int, list[Bytes | None]]) -> list[tuple[int, int]]:
    return [
        (slice_index, input_index)
        for slice_index, row in rows.items()
        for input_index, data in enumerate(row)
        if data is None
    ]


def _blend_rows(
    runtime: FederationRuntime, rows: dict[int, list[Bytes]], weights: list[float]
) -> list[Bytes]:
    outputs = [np.empty(runtime.slice_size, np.uint8) for _ in rows]
    for (slice_index, row), output in zip(rows.items(), outputs, strict=True):
        blend_range(runtime.schema, slice_index * runtime.slice_size, row, weights, output)
    return outputs
