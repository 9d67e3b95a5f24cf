"""Every node's side of a round: one synced write, and one blend call for each slice index."""

import asyncio
import itertools
from operator import itemgetter
from typing import cast

import msgspec
import numpy as np

from fedkin.attention.blend import blend_rows, get_address
from fedkin.cluster.peers import PeerError
from fedkin.ledger.placement import PARITY_PART, get_part_key
from fedkin.protocol.schema import Bytes
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.offload import run_kernel
from fedkin.server.slices.cache import CachedSlice, create_cached_slice
from fedkin.server.slices.loader import SliceLoader
from fedkin.server.slices.messages import BlendInputs, BlendSlices, StoreParts
from fedkin.server.slices.reader import UploadLostError
from fedkin.storage.fragments import DiskFullError, WriteQueueFullError

_BLEND_SPEED_FACTOR = 6
"""The blend reads a byte this many times faster than the other kernels process one."""
_INPUTS_DECODER = msgspec.msgpack.Decoder(BlendInputs)


class SliceHolder:
    def __init__(self, context: NodeContext, loader: SliceLoader) -> None:
        self._context = context
        self._loader = loader
        context.peers.register(StoreParts, self._store_parts)
        context.peers.register(BlendSlices, self._blend_slices)

    async def _store_parts(self, request: StoreParts, buffers: list[Bytes]) -> tuple[int, tuple[()]]:
        context = self._context
        context.check_serving()
        fragments = {}
        addresses = itertools.product(request.attempt_ids, request.parts)
        for (attempt_id, part), data in zip(addresses, buffers, strict=True):
            fragments[get_part_key(attempt_id, part)] = (data,)
            if part < PARITY_PART:
                context.cache.put_slice(part, attempt_id, data)
        try:
            await context.fragments.write_all(fragments)
        except (DiskFullError, WriteQueueFullError) as error:
            raise PeerError(str(error)) from error
        return context.incarnation, ()

    async def _blend_slices(
        self, request: BlendSlices, buffers: list[Bytes]
    ) -> tuple[list[int], list[Bytes]]:
        context = self._context
        context.check_serving()
        inputs = _INPUTS_DECODER.decode(request.inputs)
        entries = {
            index: list(map(context.cache.tables[index].get, inputs.attempt_ids))
            for index in request.slice_indexes
        }
        if not all(map(all, entries.values())) or request.federation not in context.registry.runtimes:
            try:
                async with asyncio.timeout(request.load_timeout_s):
                    await self._load_inputs(inputs, entries)
                    if request.federation not in context.registry.runtimes:
                        await context.ledger.wait_for_position(inputs.position)
            except TimeoutError:
                return [], []
            except UploadLostError as error:
                return error.upload_ids, []
        runtime = context.registry.get_runtime(request.federation)
        size_bytes = len(entries) * len(inputs.attempt_ids) * runtime.slice_size // _BLEND_SPEED_FACTOR
        loaded = cast(dict[int, list[CachedSlice]], entries)
        return [], await run_kernel(size_bytes, _blend_inputs, runtime, inputs, loaded)

    async def _load_inputs(self, inputs: BlendInputs, entries: dict[int, list[CachedSlice | None]]) -> None:
        """Fill the gaps in `entries`. After a timeout the loads continue, for the next request."""
        upload_ids = memoryview(inputs.upload_ids).cast("q")
        gaps = [
            (index, row) for index, rows in entries.items() for row, entry in enumerate(rows) if not entry
        ]
        self._context.cache.record_misses(len(gaps))
        slices = await self._loader.load_slices(
            {(index, inputs.attempt_ids[row]): upload_ids[row] for index, row in gaps}, inputs.position
        )
        for index, row in gaps:
            entries[index][row] = create_cached_slice(slices[index, inputs.attempt_ids[row]])


def _blend_inputs(
    runtime: FederationRuntime, inputs: BlendInputs, entries: dict[int, list[CachedSlice]]
) -> list[Bytes]:
    """Return each model's slices, in the order of `entries`, which keeps the inputs in memory."""
    slice_size = runtime.slice_size
    counts = np.array(inputs.input_counts, np.int64)
    if counts.min() < 1 or counts.sum() != len(inputs.attempt_ids):
        raise PeerError(f"input_counts does not describe {len(inputs.attempt_ids)} inputs")
    is_input = np.arange(counts.max()) < counts[:, None]
    weights, addresses = np.zeros(is_input.shape), np.zeros(is_input.shape, np.uintp)
    weights[is_input] = np.frombuffer(inputs.weights, np.float64)
    outputs = [np.empty(len(entries) * slice_size, np.uint8) for _ in counts]
    output_addresses = np.fromiter(map(get_address, outputs), np.uintp, len(outputs))
    for slice_index, slices in entries.items():
        extents = np.frombuffer(b"".join(map(itemgetter(0), slices)), np.uintp).reshape(-1, 2)
        if (extents[:, 1] != slice_size).any():
            raise PeerError(f"an input's slice {slice_index} does not have {slice_size} bytes")
        addresses[is_input] = extents[:, 0]
        blend_rows(
            runtime.schema, slice_index * slice_size, slice_size, addresses, weights, counts, output_addresses
        )
        output_addresses += slice_size
    return outputs
