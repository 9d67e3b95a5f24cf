"""The in-memory map from fragment keys to locations, at about 30 bytes per fragment.

Each hash bucket is one `bytearray` of packed entries, searched with `bytearray.find`. A `dict` needs
four times the memory and twice the load time. See journal/segments.md.
"""

import struct
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fedkin.storage.segments import ENTRY_DTYPE, HEADER_BYTES, KEY_BYTES, Entries, get_record_size

_BUCKET_BITS = 14
_BUCKET_SHIFT = 64 - _BUCKET_BITS
_LOW_MULTIPLIER = 0x9E3779B97F4A7C15
_HIGH_MULTIPLIER = 0xC2B2AE3D27D4EB4F
_KEY_WORDS = struct.Struct("<QQ")
_LOCATION = struct.Struct("<III")
_ENTRY_BYTES = ENTRY_DTYPE.itemsize


class Location(NamedTuple):
    segment: int
    offset: int
    size: int


class FragmentIndex:
    def __init__(self, entries: Entries) -> None:
        """Index `entries`. Of several entries with one key, the last one is kept."""
        words = entries.view([("low", "<u8"), ("high", "<u8"), ("location", f"V{_LOCATION.size}")])
        hashes = words["low"] * np.uint64(_LOW_MULTIPLIER) + words["high"] * np.uint64(_HIGH_MULTIPLIER)
        order = np.argsort(hashes)
        hashes = hashes[order]
        is_shared = np.zeros(len(entries), bool)
        is_shared[1:] = hashes[1:] == hashes[:-1]
        is_shared[:-1] |= is_shared[1:]
        unique = entries.take(order[~is_shared])
        starts = np.searchsorted(
            hashes[~is_shared] >> _BUCKET_SHIFT, np.arange(1, 2**_BUCKET_BITS, dtype="u8")
        )
        self._buckets = [bytearray(part.data) for part in np.split(unique.view("u1"), starts * _ENTRY_BYTES)]

        record_sizes = HEADER_BYTES + unique["size"] + -unique["size"] % HEADER_BYTES
        first_segment = int(unique["segment"].min(initial=2**32 - 1))
        totals = np.bincount(unique["segment"] - first_segment, record_sizes)
        self.live_bytes = Counter({first_segment + int(i): int(totals[i]) for i in np.flatnonzero(totals)})
        """The total size of the indexed records in each segment."""
        for key, *location in entries[np.sort(order[is_shared])].tolist():
            self.set_location(key, Location(*location))

    def get_location(self, key: bytes) -> Location | None:
        bucket, position = self._find_entry(key)
        return None if position < 0 else Location(*_LOCATION.unpack_from(bucket, position + KEY_BYTES))

    def set_location(self, key: bytes, location: Location) -> None:
        self.remove_key(key)
        self.add_location(key, location)

    def add_location(self, key: bytes, location: Location) -> None:
        """Do nothing if `key` has a location."""
        bucket, position = self._find_entry(key)
        if position < 0:
            bucket += key + _LOCATION.pack(*location)
            self.live_bytes[location.segment] += get_record_size(location.size)

    def remove_key(self, key: bytes) -> None:
        bucket, position = self._find_entry(key)
        if position < 0:
            return
        segment, _, size = _LOCATION.unpack_from(bucket, position + KEY_BYTES)
        del bucket[position : position + _ENTRY_BYTES]
        self.live_bytes[segment] -= get_record_size(size)
        if not self.live_bytes[segment]:
            del self.live_bytes[segment]

    def iterate_keys(self) -> Iterator[bytes]:
        """Yield every key that stays in the index during the iteration. The index may change meanwhile."""
        for bucket in filter(None, self._buckets):
            yield from np.frombuffer(bytes(bucket), ENTRY_DTYPE)["key"].tolist()

    def copy_entries(self) -> Entries:
        return np.frombuffer(b"".join(self._buckets), ENTRY_DTYPE)

    def _get_bucket(self, key: bytes) -> bytearray:
        if len(key) != KEY_BYTES:
            raise ValueError(f"key has {len(key)} bytes, expected {KEY_BYTES}")
        low, high = _KEY_WORDS.unpack(key)
        bucket_index: int = (low * _LOW_MULTIPLIER + high * _HIGH_MULTIPLIER) % 2**64 >> _BUCKET_SHIFT
        return self._buckets[bucket_index]

    def _find_entry(self, key: bytes) -> tuple[bytearray, int]:
        bucket = self._get_bucket(key)
        position = bucket.find(key)
        while position > 0 and position % _ENTRY_BYTES:
            position = bucket.find(key, position + 1)
        return bucket, position
