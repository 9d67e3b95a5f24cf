"""The in-memory cache of the slices that this node blends."""

import time
from collections import OrderedDict, defaultdict

from fedkin.protocol.schema import Bytes

DISPLACED_LIFETIME_S = 3.0
# An overloaded node applies the log seconds late. If it had evicted the slices by then, loading them again
# would keep it overloaded. See journal/scale.md.
UNCOMMITTED_LIFETIME_S = 30.0
_RECENCY_THRESHOLD = 0.9


class SliceCache:
    """Slices by attempt id, bounded in bytes.

    The slices of each client's latest upload stay until the bound evicts the least recently used. Those of a
    displaced upload stay for the blends in progress, and those of a new attempt until its commit is applied.
    """

    def __init__(self, max_bytes: int) -> None:
        self.size_bytes = 0
        self.max_bytes = max_bytes
        self._entries: OrderedDict[bytes, dict[int, Bytes]] = OrderedDict()
        self._latest_ids: set[bytes] = set()
        # One queue for each lifetime, so that each is ordered by deadline.
        self._deadlines: defaultdict[float, OrderedDict[bytes, float]] = defaultdict(OrderedDict)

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
            self._schedule_eviction(
                attempt_id, DISPLACED_LIFETIME_S if is_committed else UNCOMMITTED_LIFETIME_S
            )
        self.evict_slices()

    def mark_latest(self, attempt_id: bytes, displaced_attempt_id: bytes | None) -> None:
        self._latest_ids.add(attempt_id)
        for deadlines in self._deadlines.values():
            deadlines.pop(attempt_id, None)
        if displaced_attempt_id:
            self._latest_ids.discard(displaced_attempt_id)
            self._schedule_eviction(displaced_attempt_id, DISPLACED_LIFETIME_S)

    def reset_latest(self, attempt_ids: set[bytes]) -> None:
        self._latest_ids = attempt_ids
        self._deadlines.clear()
        for attempt_id in self._entries.keys() - attempt_ids:
            self._schedule_eviction(attempt_id, UNCOMMITTED_LIFETIME_S)

    def evict_slices(self) -> None:
        now = time.monotonic()
        for deadlines in self._deadlines.values():
            while deadlines and next(iter(deadlines.values())) <= now:
                self._remove_entry(deadlines.popitem(last=False)[0])
        while self.size_bytes > self.max_bytes:
            self._remove_entry(next(iter(self._entries)))

    def _schedule_eviction(self, attempt_id: bytes, lifetime_s: float) -> None:
        if attempt_id in self._entries:
            self._deadlines[lifetime_s].setdefault(attempt_id, time.monotonic() + lifetime_s)

    def _remove_entry(self, attempt_id: bytes) -> None:
        self.size_bytes -= sum(map(len, self._entries.pop(attempt_id, {}).values()))
