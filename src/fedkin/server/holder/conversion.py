"""This node's fragments during a resize: the target layout's, and the removal of retired ones.

`CatchUp` starts the copying by itself once the ledger names a target. The fragments on the disk are its only
state, so a restart continues it. See journal/layouts.md.
"""

import asyncio
import collections
from contextlib import suppress

import numpy as np
import structlog

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.ledger.placement.configuration import Configuration
from fedkin.protocol.errors import UnavailableError
from fedkin.server.holder.caches import SliceCaches
from fedkin.server.holder.catch_up import CatchUp
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.holder.reader import list_active_tags, select_retired_keys
from fedkin.server.state.context import NodeContext
from fedkin.server.timeouts import FAILURE_TIMEOUT_S
from fedkin.storage.compaction import compact_segments
from fedkin.storage.segments import ENTRY_DTYPE, HEADER_BYTES

_logger = structlog.get_logger()


class Conversion:
    def __init__(self, context: NodeContext, catch_up: CatchUp, caches: SliceCaches) -> None:
        self._context = context
        self._catch_up = catch_up
        self._caches = caches
        # The segments that still have the bytes of removed fragments.
        self._retired_numbers: set[int] = set()

    async def convert_fragments(self, target: Configuration) -> None:
        """Return once this node has its fragment in `target` of every retained upload that is not lost."""
        await self._wait_until_copied(target)
        await self._caches.warm_layout(target)
        await self._wait_until_copied(target)

    def get_progress(self, target: Configuration) -> tuple[int, int]:
        """Return about the numbers of the remaining uploads and of all."""
        if not (copier := self._catch_up.find_copier(target)):
            return 1, 1
        return copier.get_backlog_size(), max(copier.get_backlog_size(), copier.scanned_count)

    async def estimate_space_bytes(self, target: Configuration) -> int:
        """Return the size of the retained uploads on one node of `target`."""
        counts = collections.Counter[str]()
        await self._context.replica.write_checkpoint()
        async for uploads in self._context.replica.iterate_verified_uploads():
            counts.update(upload.federation for upload in uploads)
        grid, overhead_bytes = target.grid, HEADER_BYTES + ENTRY_DTYPE.itemsize
        return sum(
            counts[name]
            * (
                overhead_bytes
                + FragmentCodec(grid, each.schema.size_bytes).get_fragment_size(grid.standard_parity_count)
            )
            for name, each in self._context.registry.runtimes.items()
        )

    async def remove_retired_layouts(self) -> None:
        """Remove them at the start, after a switch or a cancellation, and again once no frame can follow."""
        removed_tags, changed_position = None, None
        while True:
            await asyncio.sleep(2 * FAILURE_TIMEOUT_S)
            cluster = self._context.state.cluster
            tags = cluster.last_generation, list_active_tags(self._context)
            is_final = changed_position is not None and cluster.attempt_horizon > changed_position
            if tags != removed_tags or is_final or self._retired_numbers:
                with suppress(UnavailableError):
                    await self._remove_fragments()
                    if tags != removed_tags:
                        removed_tags, changed_position = tags, cluster.position
                    elif is_final:
                        changed_position = None

    async def _wait_until_copied(self, target: Configuration) -> None:
        while not ((copier := self._catch_up.find_copier(target)) and copier.is_repaired):
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def _remove_fragments(self) -> None:
        """Raises `UnavailableError`. It rewrites the segments, since a tag returns after 191 resizes."""
        context, store = self._context, self._context.fragments
        keys = await asyncio.to_thread(lambda: select_retired_keys(context, store.copy_keys()))
        if len(keys):
            # A frame can arrive before this node has applied the beginning of its resize.
            await context.ledger.wait_until_current()
            keys = await asyncio.to_thread(select_retired_keys, context, keys)
            if not await context.replica.write_checkpoint() and not store.needs_space:
                raise UnavailableError("this node cannot write a checkpoint")
            numbers = await asyncio.to_thread(lambda: np.unique(store.index.find_entries(keys)["segment"]))
            self._retired_numbers.update(numbers.tolist())
            await asyncio.to_thread(store.delete_keys, keys)
            _logger.info("retired_layouts_removed", fragment_count=len(keys))
        if self._retired_numbers:
            await asyncio.to_thread(compact_segments, store, required_numbers=self._retired_numbers)
            self._retired_numbers &= store.segments.copy().keys()
