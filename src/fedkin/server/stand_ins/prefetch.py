"""Loads a stand-in's parts of all latest uploads while their slice has no holder.

A blend of ten models has over 300 inputs. With loads only on request, nearly every blend would wait for one
until the rarest neighbors are decoded too. See journal/lost-slice.md.
"""

import asyncio
import functools
import time
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fedkin.cluster.network.peers import PeerError
from fedkin.server.stand_ins.decoder import list_stand_ins
from fedkin.server.stand_ins.part_cache import ENTRY_BYTES, Entry, wait_for_entries
from fedkin.server.stand_ins.parts import Part
from fedkin.server.state.context import NodeContext
from fedkin.server.timeouts import FAILURE_TIMEOUT_S

IDLE_TIMEOUT_S = 60.0
_STEP_SLICE_BYTES = 256 * 2**20
"""Of the slices that one step has all nodes decode. A request waits behind two steps at most."""
_MAX_STEP_COUNT = 8192


@dataclass
class _Progress:
    used_at: float
    last_upload_id: int = 0


class Prefetcher:
    """All stand-ins load in the order of the upload ids, so they share each decode, and read few segments."""

    def __init__(
        self,
        context: NodeContext,
        request_entries: Callable[[Part, list[bytes]], list[Entry]],
        is_assigned: Callable[[int, Part], bool],
        get_max_bytes: Callable[[], int],
    ) -> None:
        """`is_assigned` tells whether this node blends a part of the federation with that id."""
        self._context = context
        self._request_entries = request_entries
        self._is_assigned = is_assigned
        self._get_max_bytes = get_max_bytes
        self._parts: dict[tuple[int, int, Part], _Progress] = {}
        """By federation id, shape index and part."""
        self._nodes = frozenset[int]()

    def record_use(self, federation_id: int, shape_index: int, part: Part) -> None:
        now = time.monotonic()
        self._parts.setdefault((federation_id, shape_index, part), _Progress(now)).used_at = now

    async def run(self) -> None:
        while True:
            await asyncio.sleep(FAILURE_TIMEOUT_S / 2)
            await self.load_new_uploads()

    async def load_new_uploads(self) -> None:
        """An upload that fails or is evicted is left to the requests, until the stand-ins change."""
        if (nodes := list_stand_ins(self._context, self._context.grid)) != self._nodes:
            self._nodes = nodes
            for progress in self._parts.values():
                progress.last_upload_id = 0
        free_bytes, previous_step, step, step_bytes = (
            self._get_max_bytes() // 2,
            list[Entry](),
            list[Entry](),
            0,
        )
        for (federation_id, shape_index, part), progress in self._list_needed_parts():
            runtime = self._context.registry.find_runtime(federation_id)
            if not runtime or (size_bytes := runtime.latest_count * (part.size + ENTRY_BYTES)) > free_bytes:
                continue
            free_bytes, latest = free_bytes - size_bytes, runtime.latest_uploads
            if not len(rows := np.flatnonzero(latest["upload_id"] > progress.last_upload_id)):
                continue
            rows = rows[np.argsort(latest["upload_id"][rows])]
            keys, progress.last_upload_id = latest["key"][rows], int(latest["upload_id"][rows[-1]])
            attempt_ids = keys[runtime.shapes.get_upload_indexes(keys) == shape_index].tolist()
            count = max(1, min(_STEP_SLICE_BYTES // part.slice_size, _MAX_STEP_COUNT))
            for start in range(0, len(attempt_ids), count):
                if not self._is_slice_lost(part):
                    break
                try:
                    step += (entries := self._request_entries(part, attempt_ids[start : start + count]))
                except PeerError:  # The main loop has replaced the layout of `part` since `_is_slice_lost`.
                    break
                step_bytes += len(entries) * part.slice_size
                if len(step) >= count or step_bytes >= _STEP_SLICE_BYTES:
                    await wait_for_entries(previous_step)
                    await asyncio.sleep(0)
                    previous_step, step, step_bytes = step, [], 0
        await wait_for_entries(previous_step)

    def _list_needed_parts(self) -> list[tuple[tuple[int, int, Part], _Progress]]:
        """Forget the others. Holders that are slow or decline cause no prefetch."""
        idle_since, is_slice_lost = time.monotonic() - IDLE_TIMEOUT_S, functools.cache(self._is_slice_lost)
        self._parts = {
            key: progress
            for key, progress in self._parts.items()
            if progress.used_at > idle_since and is_slice_lost(key[2]) and self._is_assigned(key[0], key[2])
        }
        return list(self._parts.items())

    def _is_slice_lost(self, part: Part) -> bool:
        configuration = self._context.state.cluster.configuration
        holders = configuration.grid.list_holders(part.slice_index)
        return configuration.layout_tag == part.layout_tag and not any(
            map(self._context.peers.is_alive, holders)
        )
