"""What the slice cache holds: the latest uploads of all federations, as far as `cache_bytes` allows.

No timer decides what stays. The ledger's state tells which slices are *live*: each client's latest upload,
and later attempts that can still commit. The others stay for retries until the cache exceeds its target.
"""

import asyncio
import collections
import itertools
import math
import resource
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
import psutil
from numpy.typing import NDArray
from prometheus_client import Counter

from fedkin.attention.blend import create_blend_program
from fedkin.cluster.network.peers import DEAD_TICK_COUNT, HEARTBEAT_INTERVAL_S
from fedkin.compiled.memory import Integers
from fedkin.ledger.placement.configuration import Configuration
from fedkin.ledger.placement.grid import Grid
from fedkin.ledger.placement.keys import create_keys, get_attempt_ids, get_tags
from fedkin.ledger.records import ATTEMPT_ID_DTYPE
from fedkin.protocol.schema import Bytes, Schema
from fedkin.server.holder.cache import SliceCache
from fedkin.server.holder.codec import FragmentCodec, get_slice_size
from fedkin.server.holder.frames import MAX_ROUND_ROWS, Uploads
from fedkin.server.holder.memory_limit import read_memory_limit
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.timeouts import FAILURE_TIMEOUT_S
from fedkin.storage.key_table import KEY_DTYPE, Keys

_WARM_BATCH_BYTES = 16 * 2**20
_SPARE_FRACTION = 1.0
"""Memory beyond the latest uploads. Reads and retries blend a model again, mostly from the previous ones."""
_EVICTED_FRACTION = 1 / 16
"""A scan of all slices frees this much of the target, so that it is rare."""

_LOADS = Counter("fedkin_slice_loads", "Slices that were read from this node's disk into its cache.")


class SliceFormat(NamedTuple):
    """This node's slice of one shape of a federation, in one layout."""

    program_address: int
    slice_size: int
    layout_tag: int
    program: Integers
    schema: Schema


class SliceCaches:
    def __init__(self, context: NodeContext) -> None:
        memory_bytes = read_memory_limit()
        self.max_bytes = min(context.config.cache_bytes or memory_bytes // 2, memory_bytes)
        if (address_limit := resource.getrlimit(resource.RLIMIT_AS)[0]) != resource.RLIM_INFINITY:
            # Threads and requests need address space too.
            free_bytes = max(0, address_limit - psutil.Process().memory_info().vms)
            self.max_bytes = min(self.max_bytes, free_bytes // 2)
        self.cache = SliceCache(self.max_bytes)
        self.needs_warming = True
        """Whether latest uploads may have reached the disk without passing through the cache."""
        self.unwarmed_names: set[str] = set()
        """The same for single federations. Use it on the event loop."""
        self.shortfall_bytes = 0
        self._context = context
        self._formats = WeakKeyDictionary[FederationRuntime, dict[tuple[int, ...], SliceFormat]]()
        self._target_bytes = self.max_bytes
        self._scanned_put_count = 0
        self._erasure_count, self._erased_at, self._purged_position = 0, 0, 0
        """`_erased_at` is that of a pending purge. Displaced slices before `_purged_position` are evicted."""
        self._owner_key: object = None
        """It changes when a federation or a layout ends."""
        self._upload_key: object = None
        """It changes with the latest uploads, so that idle federations need no pass."""

    @property
    def size_bytes(self) -> int:
        return self.cache.size_bytes

    def list_configurations(self) -> list[Configuration]:
        """Return one configuration for each layout in which this node holds a slice."""
        node, configurations = (
            self._context.config.node_index,
            self._context.state.cluster.list_configurations(),
        )
        return list({each.layout_tag: each for each in configurations if node < each.node_count}.values())

    def get_format(
        self, runtime: FederationRuntime, configuration: Configuration, shape_index: int
    ) -> SliceFormat:
        slice_index = configuration.slice_by_node[self._context.config.node_index]
        key = configuration.layout_tag, len(configuration.slice_by_node), slice_index, shape_index
        formats = self._formats.get(runtime) or self._formats.setdefault(runtime, {})
        if key not in formats:
            schema = runtime.shapes.get_schema(shape_index)
            size = FragmentCodec(configuration.grid, schema.size_bytes).slice_size
            program = create_blend_program(schema, slice_index * size, size)
            formats.setdefault(
                key, SliceFormat(program.ctypes.data, size, configuration.layout_tag, program, schema)
            )
        return formats[key]

    def load_slices(
        self, federation_id: int, slice_format: SliceFormat, uploads: Uploads, **options: int
    ) -> tuple[Bytes, Integers]:
        """Read slices from the disk and cache them. Return a buffer, and each one's address in it, or 0."""
        size, keys = slice_format.slice_size, create_keys(uploads["key"], slice_format.layout_tag)
        keys, indexes, inverse = np.unique(keys, return_index=True, return_inverse=True)
        fragments = self._context.fragments.read_fragments(keys, **options)
        is_loaded = fragments.sizes >= size
        addresses, client_indexes = (
            fragments.addresses * is_loaded,
            uploads["client_index"][indexes[is_loaded]],
        )
        self.cache.put_slices(keys[is_loaded], federation_id, client_indexes, addresses[is_loaded], size)
        _LOADS.inc(int(is_loaded.sum()))
        return fragments.buffer, addresses[inverse]

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._limit_size())
            while True:
                if self.needs_warming or self.unwarmed_names:
                    names = None if self.needs_warming else self.unwarmed_names
                    self.needs_warming, self.unwarmed_names = False, set()
                    for configuration in self.list_configurations():
                        await self.warm_layout(configuration, names)
                await asyncio.sleep(FAILURE_TIMEOUT_S)

    async def warm_layout(self, configuration: Configuration, names: set[str] | None = None) -> None:
        """Load this node's slice of the latest uploads as far as they fit, by default of all federations."""
        for batch in await asyncio.to_thread(self._list_uncached, configuration, names):
            await asyncio.to_thread(self._warm_slices, *batch)

    def update_target(self) -> bool:
        """Derive the target size from the latest uploads. Return whether slices must leave in any case."""
        cluster, configurations = self._context.state.cluster, self.list_configurations()
        owner_key = len(cluster.deleted_federations), [each.layout_tag for each in configurations]
        has_ended, self._owner_key = owner_key != self._owner_key, owner_key
        if has_ended or (cluster.last_upload_id, cluster.erasure_count) != self._upload_key:
            self._upload_key = cluster.last_upload_id, cluster.erasure_count
            self._compute_target([each.grid for each in configurations])
        return self._follow_erasures() or has_ended

    def _compute_target(self, grids: list[Grid]) -> None:
        counts = collections.Counter[int]()
        for runtime in list(self._context.registry.runtimes.values()):
            counts[runtime.schema.size_bytes] += runtime.latest_count
        slices = [(get_slice_size(grid, size), count) for grid in grids for size, count in (+counts).items()]
        latest_bytes, max_slice_size = sum(map(math.prod, slices)), max(slices, default=(0,))[0]
        spare_bytes = max(int(_SPARE_FRACTION * latest_bytes), MAX_ROUND_ROWS * max_slice_size)
        # A full cache also evicts live slices, so the others must leave before it is full.
        self._target_bytes = min(latest_bytes + spare_bytes, (latest_bytes + self.max_bytes) // 2)
        self._target_bytes = min(self._target_bytes, int((1 - _EVICTED_FRACTION) * self.max_bytes))
        self.shortfall_bytes = max(0, latest_bytes - self.max_bytes)

    def evict_displaced_slices(self) -> None:
        """Evict the slices of unknown federations and layouts, and displaced ones above the target."""
        entries = self.cache.copy_entries()
        is_known, is_live = self._classify_entries(entries)
        is_known &= is_live | (_get_start_positions(entries["key"]) >= self._purged_position)
        displaced = entries[is_known & ~is_live]
        displaced = displaced[np.argsort(displaced["use_tick"])]
        excess_bytes = entries["size"][is_known].sum() - (1 - _EVICTED_FRACTION) * self._target_bytes
        self.cache.evict_keys(entries["key"][~is_known])
        self.cache.evict_keys(displaced["key"][displaced["size"].cumsum() - displaced["size"] < excess_bytes])

    async def check_size(self, *, is_target_due: bool) -> None:
        """A scan needs a current target: one from before a burst would evict the inputs of its models."""
        if (is_target_due or self._exceeds_target()) and (self.update_target() or self._exceeds_target()):
            self._scanned_put_count = self.cache.put_count
            await asyncio.to_thread(self.evict_displaced_slices)
            # Live slices above the target, as in a first burst, must not cause a scan at each tick.
            next_bytes = min(int((1 + _EVICTED_FRACTION) * self.size_bytes), self.max_bytes)
            self._target_bytes = max(self._target_bytes, next_bytes)

    async def _limit_size(self) -> None:
        for tick in itertools.count():
            await self.check_size(is_target_due=tick % (2 * DEAD_TICK_COUNT) == 0)
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def _follow_erasures(self) -> bool:
        """Return True once no attempt from before an erasure can commit, so that its slices are displaced."""
        cluster = self._context.state.cluster
        if not self._erased_at and cluster.erasure_count != self._erasure_count:
            self._erasure_count, self._erased_at = cluster.erasure_count, cluster.position
        if is_due := 0 < self._erased_at < cluster.attempt_horizon:
            self._purged_position, self._erased_at = self._erased_at + 1, 0
        return is_due

    def _exceeds_target(self) -> bool:
        return self.cache.put_count > self._scanned_put_count and self.size_bytes > self._target_bytes

    def _classify_entries(self, entries: NDArray[np.void]) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        """Return whether each entry's federation and layout exist, and whether it is live if they do."""
        runtimes = list(self._context.registry.runtimes.values())
        # Federation id -1 has one client without an upload, for the entries of unknown federations.
        tables = {-1: bytes(KEY_DTYPE.itemsize)}
        tables |= sorted((each.federation_id, each.latest_uploads["key"].tobytes()) for each in runtimes)
        ids, counts = (
            np.array(list(tables)),
            np.array(list(map(len, tables.values()))) // KEY_DTYPE.itemsize,
        )
        groups = np.searchsorted(ids, entries["federation_id"]) % len(ids)
        has_client = (entries["client_index"] >= 0) & (entries["client_index"] < counts[groups])
        rows = ((counts.cumsum() - counts)[groups] + entries["client_index"]) * has_client
        latest = _get_start_positions(np.frombuffer(b"".join(tables.values()), KEY_DTYPE)[rows])
        positions, horizon = _get_start_positions(entries["key"]), self._context.state.cluster.attempt_horizon
        is_known = np.isin(get_tags(entries["key"]), [each.layout_tag for each in self.list_configurations()])
        is_known &= ids[groups] == entries["federation_id"]
        return is_known, (positions == latest) | (positions > latest) & (positions >= horizon)

    def _list_uncached(
        self, configuration: Configuration, names: set[str] | None
    ) -> list[tuple[int, SliceFormat, Uploads]]:
        """Return batches, each with its federation id and its format."""
        batches = []
        for name, runtime in list(self._context.registry.runtimes.items()):
            if (names is None or name in names) and runtime.latest_count and self.size_bytes < self.max_bytes:
                latest = runtime.copy_latest_uploads()
                indexes = runtime.shapes.get_upload_indexes(latest["key"])
                for index in np.unique(indexes).tolist():
                    slice_format = self.get_format(runtime, configuration, index)
                    uploads = self._select_uncached(slice_format, latest[indexes == index])
                    count = max(1, _WARM_BATCH_BYTES // slice_format.slice_size)
                    batches += [
                        (runtime.federation_id, slice_format, uploads[start:][:count])
                        for start in range(0, len(uploads), count)
                    ]
        return batches

    def _warm_slices(self, federation_id: int, slice_format: SliceFormat, uploads: Uploads) -> None:
        if len(uploads := self._select_uncached(slice_format, uploads)):
            self.load_slices(federation_id, slice_format, uploads, thread_count=2)

    def _select_uncached(self, slice_format: SliceFormat, uploads: Uploads) -> Uploads:
        """Return as many as fit without an eviction."""
        size = slice_format.slice_size
        is_cached = self.cache.contains_keys(create_keys(uploads["key"], slice_format.layout_tag), size)
        return uploads[~is_cached][: max(0, self.max_bytes - self.size_bytes) // size]


def _get_start_positions(keys: Keys) -> Integers:
    return get_attempt_ids(keys).view(ATTEMPT_ID_DTYPE)["start_position"].astype(np.int64)
