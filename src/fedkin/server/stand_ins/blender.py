"""Blends this node's part of a lost slice. It keeps that part of the requested uploads in memory."""

import asyncio
import functools
import itertools
import operator
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, nullcontext

import msgspec
import numpy as np

from fedkin.attention.blend import create_blend_program
from fedkin.cluster.network.frames import MAX_FRAME_BYTES
from fedkin.cluster.network.peers import PeerError
from fedkin.compiled.memory import get_address
from fedkin.ledger.placement.keys import KEY_BYTES
from fedkin.protocol.schema import Bytes, Schema
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.holder.reader import UploadReader
from fedkin.server.stand_ins.decoder import DecodeParts, find_configuration, list_stand_ins
from fedkin.server.stand_ins.kernel import blend_ranges
from fedkin.server.stand_ins.part_cache import Entry, Item, PartCache, wait_for_addresses
from fedkin.server.stand_ins.parts import Part, assign_buckets, find_part_bucket
from fedkin.server.stand_ins.prefetch import Prefetcher
from fedkin.server.state.context import NodeContext
from fedkin.server.timeouts import BLEND_TIMEOUT_S
from fedkin.storage.key_table import KEY_DTYPE
from fedkin.storage.records import Fragments

MAX_INPUT_BYTES = 256 * 2**20
"""The inputs of the requests in progress, unless one alone has more. They stay in memory beyond the cache."""
_MAX_LOAD_ATTEMPT_COUNT = 3


class PartBlend(msgspec.Struct, frozen=True, array_like=True):
    """One part of several models of a federation."""

    federation_id: int
    part: Part
    input_counts: list[int]
    attempt_ids: bytes
    weights: bytes
    own_attempt_ids: bytes
    """The uploads of the round itself, which no node may have yet. The attachment has their part."""
    shape_index: int = 0

    def __post_init__(self) -> None:
        count = sum(self.input_counts)
        sizes = len(self.attempt_ids), len(self.weights), len(self.own_attempt_ids) % KEY_BYTES
        if min(self.input_counts, default=1) < 1 or sizes != (count * KEY_BYTES, count * 8, 0):
            raise ValueError("expected an attempt id and a weight for each of the input_counts")


class BlendParts(msgspec.Struct, frozen=True, array_like=True):
    """Request and reply have an attachment for each blend. The reply marks each missing input with a 1."""

    blends: list[PartBlend]


class PartBlender:
    def __init__(self, context: NodeContext, reader: UploadReader, get_max_bytes: Callable[[], int]) -> None:
        self.cache = PartCache(self._fetch_parts, get_max_bytes, batch_slice_bytes=2**23, stream_count=4)
        self.prefetcher = Prefetcher(context, self._request_entries, self._is_assigned, get_max_bytes)
        self._context = context
        self._reader = reader
        self._input_bytes = 0
        self._has_released = asyncio.Event()
        self._admission_lock = asyncio.Lock()
        context.peers.register_on_data_loop(BlendParts, self._serve_blends)

    async def _serve_blends(
        self, request: BlendParts, buffers: list[Bytes]
    ) -> tuple[list[bytes], list[Bytes]]:
        blends = request.blends
        own_sizes = [len(each.own_attempt_ids) // KEY_BYTES * each.part.size for each in blends]
        if (
            list(map(len, buffers)) != own_sizes
            or sum(len(each.input_counts) * each.part.size for each in blends) > MAX_FRAME_BYTES
        ):
            raise PeerError(
                f"expected attachments of {own_sizes} bytes, and a reply of at most {MAX_FRAME_BYTES}"
            )
        schemas = list(map(self._find_schema, blends))
        input_bytes = sum(sum(each.input_counts) * each.part.size for each in blends)
        async with self._reserve_inputs(input_bytes) if input_bytes else nullcontext():
            entries, addresses = await self._load_inputs(blends, buffers, schemas)
            return await asyncio.to_thread(_blend_parts, blends, schemas, addresses, entries)

    async def _load_inputs(
        self, blends: list[PartBlend], buffers: list[Bytes], schemas: list[Schema | None]
    ) -> tuple[list[list[Entry]], list[list[int]]]:
        """Missing inputs are requested again if the decoders have changed meanwhile."""
        for _ in range(_MAX_LOAD_ATTEMPT_COUNT):
            decoders = list_stand_ins(self._context, self._context.grid)
            entries = [
                self._request_inputs(blend, data) if schema else []
                for blend, data, schema in zip(blends, buffers, schemas, strict=True)
            ]
            self.cache.evict_batches()
            addresses = [await wait_for_addresses(each) for each in entries]
            if all(map(all, addresses)) or decoders == list_stand_ins(self._context, self._context.grid):
                break
        return entries, addresses

    def _is_assigned(self, federation_id: int, part: Part) -> bool:
        grid, node = self._context.grid, self._context.config.node_index
        nodes = list_stand_ins(self._context, grid)
        if node not in nodes or part.slice_index >= grid.slice_count or grid.slice_count == 1:
            return False
        bucket = find_part_bucket(grid, federation_id, part)
        return bucket is not None and assign_buckets(grid, part.slice_index, nodes)[bucket] == node

    def _find_schema(self, blend: PartBlend) -> Schema | None:
        """Return None for a federation or shape that this node does not know yet, or any more."""
        part, runtime = blend.part, self._context.registry.find_runtime(blend.federation_id)
        grid = find_configuration(self._context, part.layout_tag, part.slice_index).grid
        if not (runtime and 0 <= blend.shape_index <= runtime.shapes.newest_index):
            return None
        schema = runtime.shapes.get_schema(blend.shape_index)
        return schema if FragmentCodec(grid, schema.size_bytes).symbol_size == part.symbol_size else None

    @asynccontextmanager
    async def _reserve_inputs(self, size_bytes: int) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(BLEND_TIMEOUT_S), self._admission_lock:
                while self._input_bytes and self._input_bytes + size_bytes > MAX_INPUT_BYTES:
                    self._has_released.clear()
                    await self._has_released.wait()
        except TimeoutError:
            raise PeerError(
                f"no memory for inputs of {size_bytes} bytes within {BLEND_TIMEOUT_S:g} s"
            ) from None
        self._input_bytes += size_bytes
        try:
            yield
        finally:
            self._input_bytes -= size_bytes
            self._has_released.set()

    def _request_inputs(self, blend: PartBlend, own_data: Bytes) -> list[Entry]:
        part = blend.part
        if blend.input_counts:
            self.prefetcher.record_use(blend.federation_id, blend.shape_index, part)
        if blend.own_attempt_ids:
            self.cache.add_items(part, np.frombuffer(blend.own_attempt_ids, KEY_DTYPE).tolist(), own_data)
        return self._request_entries(part, np.frombuffer(blend.attempt_ids, KEY_DTYPE).tolist())

    def _request_entries(self, part: Part, attempt_ids: list[bytes]) -> list[Entry]:
        grid = find_configuration(self._context, part.layout_tag, part.slice_index).grid

        @functools.cache
        def list_decoders() -> tuple[int, ...]:
            nodes = list_stand_ins(self._context, grid) or frozenset([self._context.config.node_index])
            return assign_buckets(grid, part.slice_index, nodes)

        return self.cache.request_entries(
            part, attempt_ids, lambda attempt_id: list_decoders()[attempt_id[-1]]
        )

    async def _fetch_parts(self, node: int, items: list[Item]) -> Fragments:
        status = self._context.peers.get_status(node)
        if status and status.is_lagging and node not in list_stand_ins(self._context, self._context.grid):
            raise PeerError(f"node {node} has started to lag")
        size_bytes = self._context.grid.slice_count * sum(part.slice_size for _, part in items)
        groups = itertools.groupby(items, operator.itemgetter(1))
        request = DecodeParts([(part, b"".join([each for each, _ in group])) for part, group in groups])
        return await self._reader.request_fragments(node, request, size_bytes, BLEND_TIMEOUT_S)


def _blend_parts(
    blends: list[PartBlend],
    schemas: list[Schema | None],
    addresses: list[list[int]],
    entries: list[list[Entry]],
) -> tuple[list[bytes], list[Bytes]]:
    """Return by blend the missing inputs, and a row for each model that lacks none.

    `entries` own the `addresses`. Lists are used, since NumPy releases the GIL for each large array.
    """
    states, outputs, programs = [], [], []
    rows, inputs, weights = list[tuple[int, int, int, int]](), list[int](), bytearray()
    for blend, schema, sources in zip(blends, schemas, addresses, strict=True):
        part, sources = blend.part, sources or [0] * sum(blend.input_counts)
        ranges = itertools.pairwise(itertools.accumulate(blend.input_counts, initial=0))
        complete_ranges = [(start, end) for start, end in ranges if all(sources[start:end])]
        states.append(bytes(map(operator.not_, sources)))
        outputs.append(output := np.empty(len(complete_ranges) * part.size, np.uint8))
        if schema:
            offset, output_address = part.slice_index * part.slice_size + part.start, get_address(output)
            programs.append(program := create_blend_program(schema, offset, part.size))
            program_address, first = program.ctypes.data, len(inputs)
            rows += [
                (program_address, output_address + row * part.size, first + start, first + end)
                for row, (start, end) in enumerate(complete_ranges)
            ]
            inputs += sources
            weights += blend.weights
    if rows:
        blend_ranges(np.array(rows), np.array(inputs, np.uintp), np.frombuffer(weights))
    return states, outputs
