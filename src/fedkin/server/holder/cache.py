"""One slice of a federation's uploads, in memory. Every cached slice is also on this node's disk.

No timer decides what stays. When slots are needed, the ledger's state tells which slices are *live*: each
client's latest upload, and later attempts that can still commit. See journal/grid.md.
"""

import itertools
import mmap
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import numba
import numpy as np
from numba import types
from numpy.typing import NDArray

from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import INTEGERS, Integers, copy_ranges, get_address, round_up
from fedkin.server.holder.frames import MAX_ROUND_ROWS, UPLOAD_DTYPE, Uploads
from fedkin.storage.key_table import ABSENT, Keys, KeyTable

_MAX_SLOT_COUNT = 2**21
_HUGE_PAGE_BYTES = 2**21
_SPARE_FRACTION = 0.25
"""Slots beyond the latest uploads, for rounds in progress and for retries of recent syncs."""


def get_target_count(latest_count: int) -> int:
    """Return the slots that a federation needs. Beyond these, a new upload reuses a displaced one's."""
    return latest_count + max(int(_SPARE_FRACTION * latest_count), 4 * MAX_ROUND_ROWS)


class SliceCache:
    """Thread-safe. Slots are mapped in growing extents, and never move. Memory is used as they fill."""

    def __init__(
        self, slice_size: int, max_bytes: int, find_live: Callable[[Uploads], NDArray[np.bool_]]
    ) -> None:
        self.slice_size = slice_size
        self._find_live = find_live
        self._max_count = self._capacity = min(max_bytes // slice_size, _MAX_SLOT_COUNT)
        self._extents: dict[int, mmap.mmap] = {}
        """By the first slot of each."""
        self._uploads: Uploads = np.zeros(0, UPLOAD_DTYPE)
        # By mapped slot, its address, and the tick of its last use or 0. The last elements are for `ABSENT`.
        self._addresses: Integers = np.zeros(1, np.int64)
        self._use_ticks: Integers = np.zeros(1, np.int64)
        self._ticks = itertools.count(1)
        self._slot_count = 0
        self._free_slots: list[int] = []
        self._pinned_slots: dict[int, Integers] = {}
        self._table = KeyTable(1)
        self._lock = threading.Lock()

    @property
    def size_bytes(self) -> int:
        return self._slot_count * self.slice_size

    @property
    def free_count(self) -> int:
        return self._max_count - len(self._table)

    def contains_keys(self, keys: Keys) -> NDArray[np.bool_]:
        with self._lock:
            is_cached: NDArray[np.bool_] = self._table.get_values(keys)[:, 0] != ABSENT
        return is_cached

    def find_uncached(self, keys: Keys) -> Integers:
        """Return the indexes of the keys that are not cached."""
        with self._lock:
            return self._table.find_absent(keys)

    @contextmanager
    def pin_slices(self, keys: Keys) -> Iterator[Integers]:
        """Yield the address of each slice, or 0 if it is not cached."""
        with self._lock:
            tick, slots = next(self._ticks), self._table.get_values(keys)[:, 0]
            addresses, self._pinned_slots[tick] = self._use_slots(slots, tick), slots
        try:
            yield addresses
        finally:
            del self._pinned_slots[tick]

    def put_slices(self, uploads: Uploads, addresses: Integers, target_count: int | None = None) -> bool:
        """Copy the slices, and return whether all fit. Past `target_count`, slots are reused."""
        with self._lock:
            slots = self._take_slots(len(uploads), min(target_count or self._max_count, self._max_count))
            tick = next(self._ticks)
            targets, self._pinned_slots[tick] = self._use_slots(slots, tick), slots
        copy_ranges(targets, addresses, np.array([self.slice_size] * len(slots), np.int64))
        with self._lock:
            del self._pinned_slots[tick]
            new_uploads = uploads[: len(slots)]
            if len(new_indexes := self._table.add_absent(new_uploads["key"], slots[:, None])) < len(slots):
                self._release_slots(np.delete(slots, new_indexes))
                new_uploads, slots = new_uploads[new_indexes], slots[new_indexes]
            self._uploads.put(slots, new_uploads)
        return len(targets) == len(uploads)

    def add_spare_slots(self, latest_count: int) -> None:
        """Touch the memory of the spare slots, which would otherwise delay the rounds of the first burst."""
        with self._lock:
            first, tick = self._slot_count, next(self._ticks)
            self._add_slots(min(int((1 + _SPARE_FRACTION) * latest_count), self._max_count))
            end, extents = self._slot_count, self._extents.copy()
            self._pinned_slots[tick] = np.arange(first, end)
        for base, memory in extents.items():
            start, stop = (max(0, slot - base) * self.slice_size for slot in (first, end))
            np.frombuffer(memory, np.uint8)[start : stop : mmap.PAGESIZE] = 0
        with self._lock:
            self._free_slots += self._pinned_slots.pop(tick).tolist()

    def set_limit(self, max_bytes: int) -> None:
        """Change the share of the node's memory. While a slot above it is in use, nothing changes."""
        with self._lock:
            count = min(max_bytes // self.slice_size, self._capacity)
            if count < self._slot_count:
                if any(slots.max(initial=0) >= count for slots in list(self._pinned_slots.values())):
                    return
                self._evict_slots(count + np.flatnonzero(self._use_ticks[count : self._slot_count]))
                self._slot_count, self._free_slots = (
                    count,
                    [slot for slot in self._free_slots if slot < count],
                )
                self._free_unused_memory()
            self._max_count = count

    def _add_slots(self, slot_count: int) -> None:
        """Raise the number of slots to `slot_count`, as far as the process can map them."""
        if slot_count > (mapped_count := len(self._uploads)):
            growth_count = max(int(_SPARE_FRACTION * mapped_count), _HUGE_PAGE_BYTES // self.slice_size)
            with suppress(OSError, MemoryError):  # Then slots are reused, and inputs come from the disk.
                self._map_extent(max(slot_count, min(mapped_count + growth_count, self._max_count)))
        self._slot_count = max(self._slot_count, min(slot_count, len(self._uploads)))

    def _map_extent(self, mapped_count: int) -> None:
        base = len(self._uploads)
        count = mapped_count - base
        memory = mmap.mmap(-1, round_up(count * self.slice_size, _HUGE_PAGE_BYTES), mmap.MAP_PRIVATE)
        with suppress(OSError):  # The kernel may lack transparent huge pages.
            memory.madvise(mmap.MADV_HUGEPAGE)
        addresses = get_address(np.frombuffer(memory, np.uint8)) + np.arange(count) * self.slice_size
        self._uploads, self._addresses, self._use_ticks = (
            np.concatenate([self._uploads, np.zeros(count, UPLOAD_DTYPE)]),
            np.concatenate([self._addresses[:base], addresses, [0]]),
            np.concatenate([self._use_ticks[:base], np.zeros(count + 1, np.int64)]),
        )
        self._extents[base] = memory

    def _free_unused_memory(self) -> None:
        for base, memory in reversed(list(self._extents.items())):
            if base < self._slot_count:
                if (start := round_up((self._slot_count - base) * self.slice_size, mmap.PAGESIZE)) < len(
                    memory
                ):
                    memory.madvise(mmap.MADV_DONTNEED, start)
                return
            del self._extents[base]
            self._uploads, self._addresses = self._uploads[:base], np.append(self._addresses[:base], 0)
            self._use_ticks = self._use_ticks[: base + 1]

    def _use_slots(self, slots: Integers, tick: int) -> Integers:
        addresses: Integers = _mark_slots(self._use_ticks, slots, tick, self._addresses)
        return addresses

    def _take_slots(self, count: int, target_count: int) -> Integers:
        """Prefer new slots up to `target_count`, slices that are not live, new slots, and live slices."""
        free_slots = self._free_slots
        for max_count, may_evict_live in ((target_count, False), (self._max_count, True)):
            if len(free_slots) >= count:
                break
            first = self._slot_count
            self._add_slots(min(first + count - len(free_slots), max_count))
            free_slots += range(first, self._slot_count)
            if len(free_slots) < count:
                self._evict_slots(self._choose_victims(count, may_evict_live))
        return np.array([free_slots.pop() for _ in range(min(count, len(free_slots)))], np.int64)

    def _choose_victims(self, count: int, may_evict_live: bool) -> Integers:
        """Return the least recently used slots. A scan of all slots frees many, so that it is rare."""
        ticks = self._use_ticks[: self._slot_count]
        is_victim = np.append(ticks > 0, False)
        for slots in list(self._pinned_slots.values()):
            is_victim[slots] = False
        if not may_evict_live:
            is_victim[:-1] &= ~self._find_live(self._uploads[: self._slot_count])
        slots = np.flatnonzero(is_victim)
        count = max(count, int(_SPARE_FRACTION**2 * self._slot_count))
        return slots[np.argpartition(ticks[slots], count)[:count]] if count < len(slots) else slots

    def _evict_slots(self, slots: Integers) -> None:
        self._table.remove_keys(self._uploads["key"][slots])
        self._release_slots(slots)

    def _release_slots(self, slots: Integers) -> None:
        self._use_ticks[slots] = 0
        self._free_slots += slots.tolist()


@numba.njit((types.int64[::1], INTEGERS, types.int64, INTEGERS), cache=IS_CACHE_WRITABLE)
def _mark_slots(use_ticks: Integers, slots: Integers, tick: int, slot_addresses: Integers) -> Integers:
    """Record the use of `slots` and return their addresses. NumPy would release the GIL at each step."""
    use_ticks[slots] = tick
    addresses: Integers = slot_addresses[slots]
    return addresses
