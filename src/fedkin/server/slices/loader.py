"""Fills the slice cache: on a miss, and in the background after a restart or an outage."""

import asyncio
import time
from collections import OrderedDict

import msgspec
from prometheus_client import Counter

from fedkin.cluster.peers import PeerError
from fedkin.cluster.placement import get_cached_slices, get_caching_nodes, list_assigned_slices
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import Bytes
from fedkin.server.context import NodeContext
from fedkin.server.slices.decoder import SliceDecoder
from fedkin.server.upload_reader import UploadReader

MAX_CONCURRENT_LOADS = 4096
# Loads queue here and not on the link, so only a failed peer times out. Decoding costs N times the bytes.
_MAX_CONCURRENT_PEER_READS = 16
_PEER_READ_TIMEOUT_S = 1.0
_WARM_UP_BATCH_SIZE = 8
_WARM_UP_INTERVAL_S = 0.2
_MAX_WARM_BACKLOG = 32
_MAX_LOAD_DELAY_S = 1.0

_LOADS = Counter("fedkin_slice_loads", "Slices loaded into the cache, by source.", ["source"])


class ReadSlice(msgspec.Struct, array_like=True):
    federation: str
    attempt_id: bytes
    slice_index: int


class SliceLoader:
    def __init__(self, context: NodeContext, reader: UploadReader) -> None:
        self._context = context
        self._decoder = SliceDecoder(context, reader)
        self._loads: dict[tuple[bytes, int], asyncio.Task[Bytes | None]] = {}
        self._start_times: OrderedDict[tuple[bytes, int], float] = OrderedDict()
        self._peer_read_slots = asyncio.Semaphore(_MAX_CONCURRENT_PEER_READS)
        config = context.config
        # For each slice that this node caches, the latest uploads that it lacks, by attempt id.
        self._backlogs: dict[int, OrderedDict[bytes, Upload]] = {
            index: OrderedDict() for index in get_cached_slices(config.node_index, config.node_count)
        }
        context.peers.register(ReadSlice, self._read_slice)

    def get_warm_slices(self) -> tuple[int, ...]:
        return tuple(index for index, backlog in self._backlogs.items() if len(backlog) <= _MAX_WARM_BACKLOG)

    def handle_latest_upload(self, upload: Upload, displaced_upload: Upload | None) -> None:
        cache = self._context.cache
        cache.mark_latest(upload.attempt_id, displaced_upload.attempt_id if displaced_upload else None)
        for slice_index, backlog in self._backlogs.items():
            if displaced_upload:
                backlog.pop(displaced_upload.attempt_id, None)
            if not cache.has_slice(upload.attempt_id, slice_index):
                backlog[upload.attempt_id] = upload

    def handle_reset(self) -> None:
        uploads = self._list_latest_uploads()
        self._context.cache.reset_latest(set(uploads))
        for slice_index in self._backlogs:
            self._backlogs[slice_index] = uploads.copy()

    @property
    def is_congested(self) -> bool:
        """Whether loading is so far behind that a sync would wait in vain."""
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
            self._loads[key].add_done_callback(lambda _: (self._loads.pop(key), self._start_times.pop(key)))
        return self._loads[key]

    async def run(self) -> None:
        """Load the slices of the latest uploads, newest first, while the cache has room."""
        while True:
            await asyncio.sleep(_WARM_UP_INTERVAL_S)
            self._context.cache.evict_slices()
            while await self._warm_next_batch():
                pass

    async def _warm_next_batch(self) -> bool:
        for slice_index in self._update_assignment():
            if await self._warm_batch(slice_index):
                return True
        return False

    def _update_assignment(self) -> list[int]:
        """Follow takeovers. Return the slices that have a backlog, this node's own first."""
        peers = self._context.peers
        slices = list_assigned_slices(peers.node_index, peers.node_count, peers.get_serving_nodes())
        self._backlogs = {
            index: self._backlogs[index] if index in self._backlogs else self._list_latest_uploads()
            for index in slices
        }
        return [index for index in slices if self._backlogs[index]]

    def _list_latest_uploads(self) -> OrderedDict[bytes, Upload]:
        federations = self._context.state.federations.values()
        uploads = [client.upload for each in federations for client in each.clients_by_index if client.upload]
        uploads.sort(key=lambda upload: upload.upload_id)
        return OrderedDict((upload.attempt_id, upload) for upload in uploads)

    async def _warm_batch(self, slice_index: int) -> bool:
        """Return whether the backlog became shorter."""
        cache, backlog = self._context.cache, self._backlogs[slice_index]
        if cache.size_bytes > 0.9 * cache.max_bytes:
            backlog.clear()
        if len(self._loads) > MAX_CONCURRENT_LOADS // 2:
            return False
        uploads = [
            upload for upload, _ in zip(reversed(backlog.values()), range(_WARM_UP_BATCH_SIZE), strict=False)
        ]
        slices = await asyncio.gather(
            *(asyncio.shield(self.start_load(each, slice_index)) for each in uploads)
        )
        for upload, data in zip(uploads, slices, strict=True):
            if data is not None:
                backlog.pop(upload.attempt_id, None)
            elif upload.attempt_id in backlog:
                backlog.move_to_end(upload.attempt_id, last=False)
        return any(data is not None for data in slices)

    async def _load_slice(self, upload: Upload, slice_index: int) -> Bytes | None:
        context = self._context
        request = ReadSlice(upload.federation, upload.attempt_id, slice_index)
        data, source = await self._find_local_slice(request), "local"
        if data is None:
            async with self._peer_read_slots:
                data, source = await self._fetch_slice(request), "peer"
        slices = {slice_index: data} if data is not None else {}
        if not slices:
            # A node that has taken over several slices would otherwise decode the upload once for each.
            absent = {
                index for index in self._backlogs if not context.cache.has_slice(upload.attempt_id, index)
            }
            slices, source = await self._decoder.decode_slices(upload, {slice_index, *absent}), "decode"
        for index, loaded in slices.items():
            _LOADS.labels(source).inc()
            context.cache.put_slice(upload.attempt_id, index, loaded, is_committed=True)
        return slices.get(slice_index)

    async def _find_local_slice(self, request: ReadSlice) -> Bytes | None:
        context = self._context
        (data,) = context.cache.get_slices([request.attempt_id], request.slice_index)
        if data is None and request.slice_index == context.config.node_index:
            fragment = await context.fragments.read(request.attempt_id)
            if fragment is not None:
                return fragment[: context.registry.get_runtime(request.federation).slice_size]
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

    async def _read_slice(self, request: ReadSlice, buffers: list[Bytes]) -> tuple[bool, list[Bytes]]:
        data = await self._find_local_slice(request)
        if data is None:
            raise PeerError("the slice is neither cached nor stored on this node")
        return True, [data]
