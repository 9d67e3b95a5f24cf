"""The in-memory map from fragment keys to locations."""

import threading
from collections import Counter
from typing import Any

import numba
import numpy as np
from numba import types

from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import Integers
from fedkin.storage.key_table import Keys, KeyTable
from fedkin.storage.segments import ENTRY_DTYPE, HEADER_BYTES, Entries

_OFFSET_BITS = 32
_ENTRY_WORDS = ENTRY_DTYPE.itemsize // 4
_KEYS_PER_CALL = 2**14
"""The table's kernels keep the GIL, for about a millisecond with this many keys."""


class FragmentIndex:
    """Thread-safe. The table's values are the segment with the offset, and the size."""

    def __init__(self, entries: Entries) -> None:
        """Of several entries with one key, the largest fragment is kept, and of those the last."""
        self.live_bytes: Counter[int] = Counter()
        """The total size of the indexed records in each segment."""
        self._lock = threading.Lock()
        self._table = KeyTable(2)
        entries = entries[np.argsort(entries["size"], kind="stable")]
        self._table.set_values(entries["key"], _encode_locations(entries))
        self._count_bytes(self._table.copy_items()[1], 1)

    def find_entries(self, keys: Keys) -> Entries:
        """Return an entry for each key. That of a missing key has the size 0."""
        return _decode_entries(keys, self._find_locations(keys))

    def get_sizes(self, keys: Keys) -> Integers:
        return np.maximum(self._find_locations(keys)[:, 1], 0)

    def copy_keys(self) -> Keys:
        with self._lock:
            return self._table.copy_keys()

    def copy_entries(self) -> Entries:
        with self._lock:
            items = self._table.copy_items()
        return _decode_entries(*items)

    def add_entries(self, entries: Entries) -> None:
        """A key's fragment is replaced unless it is larger."""
        keys, locations = entries["key"], _encode_locations(entries)
        with self._lock:
            added = self._table.add_absent(keys, locations)
            self._count_bytes(locations.take(added, axis=0), 1)
            for index in set(range(len(keys))).difference(added.data):
                current, location = self._table.get_values(keys[index:][:1]), locations[index:][:1]
                if current[0, 1] <= location[0, 1]:
                    self._replace_locations(keys[index:][:1], current, location)

    def move_entries(self, entries: Entries, predecessors: Entries) -> None:
        """Replace those of `predecessors` that are current. Their keys are distinct."""
        locations, expected = _encode_locations(entries), _encode_locations(predecessors)
        with self._lock:
            is_current = self._table.get_values(entries["key"])[:, 0] == expected[:, 0]
            self._replace_locations(entries["key"][is_current], expected[is_current], locations[is_current])

    def remove_entries(self, entries: Entries) -> int:
        """Remove those of `entries` that are current, and return their number."""
        removed_count = 0
        for part in np.split(entries, range(_KEYS_PER_CALL, len(entries), _KEYS_PER_CALL)):
            locations = _encode_locations(part)
            with self._lock:
                is_current = self._table.get_values(part["key"])[:, 0] == locations[:, 0]
                self._table.remove_keys(part["key"][is_current])
                self._count_bytes(locations[is_current], -1)
            removed_count += int(is_current.sum())
        return removed_count

    def _replace_locations(self, keys: Keys, previous: Integers, locations: Integers) -> None:
        self._table.set_values(keys, locations)
        self._count_bytes(previous, -1)
        self._count_bytes(locations, 1)

    def _find_locations(self, keys: Keys) -> Integers:
        if len(keys) > _KEYS_PER_CALL:
            return np.concatenate([self._find_locations(half) for half in np.array_split(keys, 2)])
        with self._lock:
            return self._table.get_values(keys)

    def _count_bytes(self, locations: Integers, sign: int) -> None:
        for number, size_bytes in _sum_by_segment(locations).tolist():
            self.live_bytes[number] += sign * size_bytes


def _encode_locations(entries: Entries) -> Integers:
    locations: Integers = _pack_locations(np.frombuffer(entries.tobytes(), np.uint32))
    return locations


@numba.njit((types.Array(types.uint32, 1, "C", readonly=True),), cache=IS_CACHE_WRITABLE)
def _pack_locations(words: Any) -> Integers:
    locations = np.empty((len(words) // _ENTRY_WORDS, 2), np.int64)
    for index, location in enumerate(locations):
        number, offset, size = words[index * _ENTRY_WORDS :][_ENTRY_WORDS - 3 : _ENTRY_WORDS]
        location[0], location[1] = np.int64(number) << _OFFSET_BITS | np.int64(offset), size
    return locations


@numba.njit((types.int64[:, :],), cache=IS_CACHE_WRITABLE)
def _sum_by_segment(locations: Integers) -> Integers:
    """Return rows of a segment number and the size of its records."""
    numbers = locations[:, 0] >> _OFFSET_BITS
    first_number, last_number = (numbers.min(), numbers.max()) if len(numbers) else (0, -1)
    totals = np.zeros((last_number - first_number + 1, 2), np.int64)
    for number, size in zip(numbers, locations[:, 1]):  # noqa: B905
        totals[number - first_number, 0] = number
        totals[number - first_number, 1] += size + HEADER_BYTES
    return totals[totals[:, 1] > 0]


def _decode_entries(keys: Keys, locations: Integers) -> Entries:
    entries, locations = np.empty(len(keys), ENTRY_DTYPE), np.maximum(locations, 0)
    entries["key"], entries["size"] = keys, locations[:, 1]
    entries["segment"], entries["offset"] = np.divmod(locations[:, 0], 2**_OFFSET_BITS)
    return entries
