"""Fills the slice cache in the background, after a restart, an outage or a takeover."""

import asyncio
from collections import OrderedDict
from itertools import islice

from fedkin.cluster.placement import list_assigned_slices
from fedkin.ledger.state import Upload
from fedkin.server.context import NodeContext
from fedkin.server.slices.loader import MAX_CONCURRENT_LOADS, SliceLoader

_BATCH_SIZE = 8
_INTERVAL_S = 0.2
_MAX_WARM_BACKLOG = 32
_MAX_CACHE_FRACTION = 0.9


class SliceWarmer:
    def __init__(self, context: NodeContext, loader: SliceLoader) -> None:
        self._context = context
        self._loader = loader
        # For each assigned slice, the latest uploads that the cache lacks, by attempt id.
        self._backlogs: dict[int, OrderedDict[bytes, Upload]] = {
            index: OrderedDict() for index in loader.assigned_slices
        }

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
        cache, uploads = self._context.cache, self._list_latest_uploads()
        cache.reset_latest(set(uploads))
        for slice_index in self._backlogs:
            self._backlogs[slice_index] = OrderedDict(
                item for item in uploads.items() if not cache.has_slice(item[0], slice_index)
            )

    async def run(self) -> None:
        """Load the slices of the latest uploads, newest first, until the cache is nearly full."""
        while True:
            await asyncio.sleep(_INTERVAL_S)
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
        self._loader.assigned_slices = slices
        self._backlogs = {
            index: self._backlogs[index] if index in self._backlogs else self._list_latest_uploads()
            for index in slices
        }
        return [index for index in slices if self._backlogs[index]]

    def _list_latest_uploads(self) -> OrderedDict[bytes, Upload]:
        uploads = [
            client.upload
            for federation in self._context.state.federations.values()
            for client in federation.clients_by_index
            if client.upload
        ]
        uploads.sort(key=lambda upload: upload.upload_id)
        return OrderedDict((upload.attempt_id, upload) for upload in uploads)

    async def _warm_batch(self, slice_index: int) -> bool:
        """Return whether the backlog became shorter."""
        cache, backlog = self._context.cache, self._backlogs[slice_index]
        if cache.size_bytes > _MAX_CACHE_FRACTION * cache.max_bytes:
            backlog.clear()
        if self._loader.load_count > MAX_CONCURRENT_LOADS // 2:
            return False
        uploads = list(islice(reversed(backlog.values()), _BATCH_SIZE))
        loads = [asyncio.shield(self._loader.start_load(upload, slice_index)) for upload in uploads]
        slices = await asyncio.gather(*loads)
        for upload, data in zip(uploads, slices, strict=True):
            if data is not None:
                backlog.pop(upload.attempt_id, None)
            elif upload.attempt_id in backlog:
                backlog.move_to_end(upload.attempt_id, last=False)
        return any(data is not None for data in slices)
