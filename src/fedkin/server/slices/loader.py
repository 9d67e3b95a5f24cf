"""Loads uncached slices from this node's fragment, from a peer, or by decoding the upload."""

import asyncio
import time
from collections import OrderedDict

from prometheus_client import Counter

from fedkin.cluster.peers import PeerError
from fedkin.cluster.placement import get_cached_slices, get_caching_nodes
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import Bytes
from fedkin.server.context import NodeContext
from fedkin.server.slices.decoder import DecodeFunction, SliceDecoder
from fedkin.server.slices.messages import ReadSlice

MAX_CONCURRENT_LOADS = 4096
# Loads queue here and not on the link, so only a failed peer times out. Decoding costs N times the bytes.
_MAX_CONCURRENT_PEER_READS = 16
_PEER_READ_TIMEOUT_S = 1.0
_MAX_LOAD_DELAY_S = 1.0

_LOADS = Counter("fedkin_slice_loads", "Slices loaded into the cache, by source.", ["source"])

# An attempt id and a slice index.
_SliceKey = tuple[bytes, int]


class SliceLoader:
    def __init__(self, context: NodeContext, decode: DecodeFunction) -> None:
        self._context = context
        self._decoder = SliceDecoder(context, decode)
        self._loads: dict[_SliceKey, asyncio.Task[Bytes | None]] = {}
        self._start_times: OrderedDict[_SliceKey, float] = OrderedDict()
        self._peer_read_slots = asyncio.Semaphore(_MAX_CONCURRENT_PEER_READS)
        config = context.config
        self.assigned_slices = get_cached_slices(config.node_index, config.node_count)
        """The slices that this node caches or has taken over. `SliceWarmer` updates the list."""
        context.peers.register(ReadSlice, self._serve_read)

    @property
    def load_count(self) -> int:
        return len(self._loads)

    @property
    def is_congested(self) -> bool:
        """Whether loading is so far behind that a new load would miss its blend's timeout."""
        now = time.monotonic()
        oldest_age_s = now - next(iter(self._start_times.values()), now)
        return max(oldest_age_s, self._decoder.backlog_s) > _MAX_LOAD_DELAY_S

    def start_load(self, upload: Upload, slice_index: int) -> asyncio.Task[Bytes | None]:
        """Load a slice, or None if it is unreadable now. Concurrent loads of one slice are merged."""
        key = (upload.attempt_id, slice_index)
        if key not in self._loads:
            if len(self._loads) >= MAX_CONCURRENT_LOADS:
                raise UnavailableError(f"{len(self._loads)} slices are being loaded")
            self._loads[key] = asyncio.create_task(self._load_slice(upload, slice_index))
            self._start_times[key] = time.monotonic()
            self._loads[key].add_done_callback(lambda _: self._remove_load(key))
        return self._loads[key]

    def _remove_load(self, key: _SliceKey) -> None:
        del self._loads[key], self._start_times[key]

    async def _load_slice(self, upload: Upload, slice_index: int) -> Bytes | None:
        slices, source = await self._read_cheapest_source(upload, slice_index)
        slices = {index: self._context.heap.adopt(data) for index, data in slices.items()}
        for index, data in slices.items():
            _LOADS.labels(source).inc()
            self._context.cache.put_slice(upload.attempt_id, index, data, is_committed=True)
        return slices.get(slice_index)

    async def _read_cheapest_source(self, upload: Upload, slice_index: int) -> tuple[dict[int, Bytes], str]:
        """Return the slices that were read, by index, and the name of their source."""
        request = ReadSlice(upload.federation, upload.attempt_id, slice_index)
        if (data := await self._find_local_slice(request)) is not None:
            return {slice_index: data}, "local"
        async with self._peer_read_slots:
            if (data := await self._fetch_slice(request)) is not None:
                return {slice_index: data}, "peer"
        # A node that has taken over several slices would otherwise decode the upload once for each.
        cache = self._context.cache
        uncached = {index for index in self.assigned_slices if not cache.has_slice(upload.attempt_id, index)}
        return await self._decoder.decode_slices(upload, {slice_index, *uncached}), "decode"

    async def _find_local_slice(self, request: ReadSlice) -> Bytes | None:
        context = self._context
        (data,) = context.cache.get_slices([request.attempt_id], request.slice_index)
        if data is None and request.slice_index == context.config.node_index:
            fragment = await context.fragments.read(request.attempt_id)
            if fragment is not None:
                return fragment[: context.registry.get_runtime(request.federation).layout.slice_size]
        return data

    async def _fetch_slice(self, request: ReadSlice) -> Bytes | None:
        peers = self._context.peers
        for node_index in get_caching_nodes(request.slice_index, peers.node_count):
            if node_index != peers.node_index and peers.is_alive(node_index):
                try:
                    _, (data,) = await peers.call(node_index, request, bool, timeout_s=_PEER_READ_TIMEOUT_S)
                except PeerError:
                    continue
                return data
        return None

    async def _serve_read(self, request: ReadSlice, buffers: list[Bytes]) -> tuple[bool, list[Bytes]]:
        data = await self._find_local_slice(request)
        if data is None:
            raise PeerError("the slice is neither cached nor stored on this node")
        return True, [data]
