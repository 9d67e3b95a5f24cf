"""The in-memory cache of the slices that this node blends."""

import time
from collections import OrderedDict

from fedkin.protocol.schema import Bytes

# An overloaded node applies the log seconds late, and a retry reads its model seconds after the sync. Loading
# the slices again would add to the overload. See journal/scale.md.
LIFETIME_S = 30.0
# Displaced uploads above this fraction of the latest ones stay only for the blends in progress.
_MAX_DISPLACED_FRACTION = 0.25
_MIN_DISPLACED_LIFETIME_S = 3.0
_RECENCY_THRESHOLD = 0.9


class SliceCache:
    """Slices by attempt id, bounded in bytes.

    The slices of each client's latest upload stay until the bound evicts the least recently used. Those of a
    displaced upload stay for recent models, and those of a new attempt until its commit is applied.
    """

    def __init__(self, max_bytes: int) -> None:
        self.size_bytes = 0
        self.max_bytes = max_bytes
        self._entries: OrderedDict[bytes, dict[int, Bytes]] = OrderedDict()
        self._latest_ids: set[bytes] = set()
        # When each of the other entries was added or displaced, oldest first.
        self._uncommitted_times: OrderedDict[bytes, float] = OrderedDict()
        self._displaced_times: OrderedDict[bytes, float] = OrderedDict()

    def get_slices(self, attempt_ids: list[bytes], slice_index: int) -> list[Bytes | None]:
        # Recency matters only near the bound, and recording it costs as much as the lookups.
        if self.size_bytes > _RECENCY_THRESHOLD * self.max_bytes:
            for attempt_id in filter(self._entries.__contains__, attempt_ids):
                self._entries.move_to_end(attempt_id)
        return [entry.get(slice_index) if entry else None for entry in map(self._entries.get, attempt_ids)]

    def has_slice(self, attempt_id: bytes, slice_index: int) -> bool:
        return slice_index in self._entries.get(attempt_id, ())

    def put_slice(self, attempt_id: bytes, slice_index: int, data: Bytes, *, is_committed: bool) -> None:
        """`data` must be a result of `Heap.adopt`."""
        entry = self._entries.setdefault(attempt_id, {})
        if slice_index in entry:
            return
        entry[slice_index] = data
        self.size_bytes += len(data)
        if attempt_id not in self._latest_ids:
            times = self._displaced_times if is_committed else self._uncommitted_times
            times.setdefault(attempt_id, time.monotonic())
        if self.size_bytes > self.max_bytes:
            self.evict_slices()

    def mark_latest(self, attempt_id: bytes, displaced_attempt_id: bytes | None) -> None:
        self._latest_ids.add(attempt_id)
        self._uncommitted_times.pop(attempt_id, None)
        self._displaced_times.pop(attempt_id, None)
        if displaced_attempt_id:
            self._latest_ids.discard(displaced_attempt_id)
            self._displaced_times[displaced_attempt_id] = time.monotonic()
        self.evict_slices()

    def reset_latest(self, attempt_ids: set[bytes]) -> None:
        self._latest_ids = attempt_ids
        self._displaced_times.clear()
        self._uncommitted_times = OrderedDict.fromkeys(self._entries.keys() - attempt_ids, time.monotonic())

    def evict_slices(self) -> None:
        now = time.monotonic()
        for times in (self._uncommitted_times, self._displaced_times):
            while times and next(iter(times.values())) <= now - LIFETIME_S:
                self._remove_entry(times.popitem(last=False)[0])
        while self._has_excess_displaced(now):
            self._remove_entry(self._displaced_times.popitem(last=False)[0])
        while self.size_bytes > self.max_bytes:
            self._remove_entry(next(iter(self._entries)))

    def _has_excess_displaced(self, now: float) -> bool:
        times = self._displaced_times
        is_over_limit = (
            len(times) > _MAX_DISPLACED_FRACTION * len(self._latest_ids)
            or self.size_bytes > _RECENCY_THRESHOLD * self.max_bytes
        )
        return is_over_limit and next(iter(times.values()), now) <= now - _MIN_DISPLACED_LIFETIME_S

    def _remove_entry(self, attempt_id: bytes) -> None:
        self.size_bytes -= sum(map(len, self._entries.pop(attempt_id, {}).values()))
