"""The node's slice caches: their shares of `cache_bytes`, and their loads from the node's own disk."""

import asyncio
import resource
import threading

import numpy as np
import psutil
from numpy.typing import NDArray
from prometheus_client import Counter

from fedkin.compiled.memory import Integers
from fedkin.ledger.placement.configuration import Configuration
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.cache import SliceCache, get_target_count
from fedkin.server.holder.frames import Uploads
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime, get_start_positions
from fedkin.server.timeouts import FAILURE_TIMEOUT_S

_WARM_BATCH_BYTES = 16 * 2**20

_LOADS = Counter("fedkin_slice_loads", "Slices that were read from this node's disk into its cache.")


class SliceCaches:
    """One cache for each federation."""

    def __init__(self, context: NodeContext) -> None:
        memory_bytes = psutil.virtual_memory().total
        self.max_bytes = min(context.config.cache_bytes or memory_bytes // 2, memory_bytes)
        if (address_limit := resource.getrlimit(resource.RLIMIT_AS)[0]) != resource.RLIM_INFINITY:
            # Threads and requests need address space too.
            free_bytes = max(0, address_limit - psutil.Process().memory_info().vms)
            self.max_bytes = min(self.max_bytes, free_bytes // 2)
        self.needs_warming = True
        """Whether latest uploads may have reached the disk without passing through the caches."""
        self._context = context
        self._own_slice = context.grid.get_slice_index(context.config.node_index)
        self._caches: dict[tuple[int, int], SliceCache] = {}
        self._lock = threading.Lock()

    @property
    def size_bytes(self) -> int:
        return sum(cache.size_bytes for cache in list(self._caches.values()))

    @property
    def shortfall_bytes(self) -> int:
        runtimes = self._context.registry.runtimes.values()
        return max(0, sum(each.latest_count * each.codec.slice_size for each in runtimes) - self.max_bytes)

    def get_cache(self, runtime: FederationRuntime, slice_index: int) -> SliceCache:
        key = runtime.federation_id, slice_index
        if (cache := self._caches.get(key)) is None:
            with self._lock:
                cache = SliceCache(
                    runtime.codec.slice_size, self.max_bytes, lambda uploads: self._find_live(key[0], uploads)
                )
                cache = self._caches.setdefault(key, cache)
            self._divide_memory()
        return cache

    def load_slices(
        self, runtime: FederationRuntime, slice_index: int, uploads: Uploads, **options: int
    ) -> tuple[Bytes, Integers]:
        """Read slices from the disk and cache them. Return a buffer, and each one's address in it, or 0."""
        keys, indexes, inverse = np.unique(uploads["key"], return_index=True, return_inverse=True)
        fragments = self._context.fragments.read_fragments(keys, **options)
        is_loaded = fragments.sizes >= runtime.codec.slice_size
        addresses = fragments.addresses * is_loaded
        self.get_cache(runtime, slice_index).put_slices(uploads[indexes[is_loaded]], addresses[is_loaded])
        _LOADS.inc(int(is_loaded.sum()))
        return fragments.buffer, addresses[inverse]

    async def run(self) -> None:
        """Keep the latest uploads in memory, as far as they fit."""
        while True:
            for federation_id, slice_index in list(self._caches):
                if not self._context.registry.find_runtime(federation_id):
                    del self._caches[federation_id, slice_index]
            await asyncio.to_thread(self._divide_memory)
            if self.needs_warming:
                self.needs_warming = False
                await self._warm_caches()
            await asyncio.to_thread(self._add_spare_slots)
            await asyncio.sleep(2 * FAILURE_TIMEOUT_S)

    async def warm_layout(self, configuration: Configuration) -> None:
        if configuration == self._context.state.cluster.configuration:
            await self._warm_caches()

    async def _warm_caches(self) -> None:
        for runtime in list(self._context.registry.runtimes.values()):
            for uploads in await asyncio.to_thread(self._list_uncached, runtime):
                await asyncio.to_thread(self._warm_cache, runtime, uploads)

    def _list_uncached(self, runtime: FederationRuntime) -> list[Uploads]:
        cache, uploads = self.get_cache(runtime, self._own_slice), runtime.copy_latest_uploads()
        uploads = uploads[~cache.contains_keys(uploads["key"])][: max(0, cache.free_count)]
        count = max(1, _WARM_BATCH_BYTES // cache.slice_size)
        return [uploads[start : start + count] for start in range(0, len(uploads), count)]

    def _warm_cache(self, runtime: FederationRuntime, uploads: Uploads) -> None:
        is_cached = self.get_cache(runtime, self._own_slice).contains_keys(uploads["key"])
        self.load_slices(runtime, self._own_slice, uploads[~is_cached], thread_count=2)

    def _add_spare_slots(self) -> None:
        for runtime in list(self._context.registry.runtimes.values()):
            self.get_cache(runtime, self._own_slice).add_spare_slots(runtime.latest_count)

    def _divide_memory(self) -> None:
        """Each cache gets a share in proportion to its federation's needs."""
        needs = {
            cache: get_target_count(runtime.latest_count) * cache.slice_size
            for (federation_id, _), cache in list(self._caches.items())
            if (runtime := self._context.registry.find_runtime(federation_id))
        }
        total_bytes = sum(needs.values())
        for cache, size_bytes in needs.items():
            cache.set_limit(self.max_bytes * size_bytes // total_bytes)

    def _find_live(self, federation_id: int, uploads: Uploads) -> NDArray[np.bool_]:
        if not (runtime := self._context.registry.find_runtime(federation_id)):
            return np.zeros(len(uploads), bool)
        latest = get_start_positions(runtime.latest_uploads).take(uploads["client_index"], mode="clip")
        positions, horizon = get_start_positions(uploads), self._context.state.cluster.attempt_horizon
        is_live: NDArray[np.bool_] = (positions == latest) | (positions > latest) & (positions >= horizon)
        return is_live
