"""The in-memory cache of the slices that this node blends. See journal/slice-cache.md."""

import itertools
import struct
import time
from collections import OrderedDict, deque
from collections.abc import Iterable, Sequence
from typing import NamedTuple, TypeAlias

from fedkin.attention.blend import get_address
from fedkin.ledger.state import Upload
from fedkin.protocol.schema import Bytes

TRANSIENT_LIFETIME_S = 5.0
"""How long a slice stays until its upload is committed, or after it was loaded for a read."""
DISPLACED_LIFETIME_S = 0.5
"""How long a slice stays for the rounds in progress once its client has uploaded again."""
_EXTENSION_PER_MISS_S = 0.01
"""Above 100 misses a second both lifetimes grow, since the models of one period share their inputs."""
_MAX_EXTENSION_S = 60.0
_MAX_PINNED_FRACTION = 0.9
_MAX_WARM_MISSING_COUNT = 32
_MAX_WARM_BYTES = 32 * 2**20
_EXTENT = struct.Struct("NN")

SliceKey: TypeAlias = tuple[int, bytes]
"""A slice index and an attempt id."""


class CachedSlice(NamedTuple):
    extent: bytes
    """The address and the size of `data`, packed so that a blend joins those of all inputs in one call."""
    data: Bytes


def create_cached_slice(data: Bytes) -> CachedSlice:
    return CachedSlice(_EXTENT.pack(get_address(data), len(data)), data)


class SliceCache:
    """Pins the *resident* slices of each client's latest upload. All other entries are transient.

    The resident slices are as many of the node's assigned slices as fit whole. A small cache therefore stops
    being a standby before it misses an input of its own slice.
    """

    def __init__(self, max_bytes: int, node_count: int) -> None:
        self.max_bytes = max_bytes
        self.size_bytes = 0
        self.required_bytes = 0
        """The `max_bytes` with which every assigned slice would be resident."""
        self.tables: list[dict[bytes, CachedSlice]] = [{} for _ in range(node_count)]
        """By slice index and attempt id."""
        self._pinned_bytes = 0
        self._extended_until = 0.0
        self._transient: OrderedDict[SliceKey, float] = OrderedDict()
        self._displaced: deque[tuple[float, bytes]] = deque()
        self._latest: dict[bytes, tuple[Upload, int]] = {}
        self._bytes_per_slice_index = 0
        self._missing: dict[int, dict[bytes, Upload]] = {}
        """For each resident slice, the latest uploads that are not pinned."""

    def get_missing_counts(self) -> dict[int, int]:
        return {index: len(missing) for index, missing in self._missing.items()}

    def get_warm_slices(self) -> tuple[int, ...]:
        return tuple(index for index, each in self._missing.items() if len(each) <= _MAX_WARM_MISSING_COUNT)

    def list_missing_slices(self, attempt_id: bytes) -> list[int]:
        return [index for index, missing in self._missing.items() if attempt_id in missing]

    def take_missing(self, count: int, index_count: int | None = None) -> dict[SliceKey, Upload]:
        """Return slices to load, of the most important of the first `index_count` resident indexes.

        They move to the end of their queue.
        """
        available_bytes = _MAX_PINNED_FRACTION * self.max_bytes - self._pinned_bytes
        for slice_index, missing in itertools.islice(self._missing.items(), index_count):
            if attempt_ids := list(itertools.islice(missing, count)):
                available_bytes = min(available_bytes, max(_MAX_WARM_BYTES, self._latest[attempt_ids[0]][1]))
                missing.update([(attempt_id, missing.pop(attempt_id)) for attempt_id in attempt_ids])
                return {
                    (slice_index, attempt_id): missing[attempt_id]
                    for attempt_id in attempt_ids
                    if (available_bytes := available_bytes - self._latest[attempt_id][1]) >= 0
                }
        return {}

    def put_slice(self, slice_index: int, attempt_id: bytes, data: Bytes) -> None:
        table = self.tables[slice_index]
        if attempt_id not in table:
            table[attempt_id] = create_cached_slice(data)
            self.size_bytes += len(data)
            self._transient[slice_index, attempt_id] = time.monotonic()
        if attempt_id in self._missing.get(slice_index, ()):
            self._pin_slice(slice_index, attempt_id)
        while self.size_bytes > self.max_bytes:
            self._remove_slice(*next(iter(self._transient)))

    def add_latest(self, upload: Upload, slice_size: int) -> None:
        self._latest[upload.attempt_id] = upload, slice_size
        self._bytes_per_slice_index += slice_size
        for slice_index, missing in self._missing.items():
            missing[upload.attempt_id] = upload
            self._pin_slice(slice_index, upload.attempt_id)

    def remove_latest(self, attempt_id: bytes) -> None:
        if latest := self._latest.pop(attempt_id, None):
            self._bytes_per_slice_index -= latest[1]
            for slice_index in self._missing:
                self._unpin_slice(slice_index, attempt_id)
            self._displaced.append((time.monotonic(), attempt_id))

    def reset_latest(self, uploads: Iterable[tuple[Upload, int]]) -> None:
        """Replace the latest uploads, given with their slice sizes."""
        latest = {upload.attempt_id: (upload, slice_size) for upload, slice_size in uploads}
        for attempt_id in self._latest.keys() - latest.keys():
            self.remove_latest(attempt_id)
        # Attempt ids sort by time, so the slices are loaded in their order on the disk.
        for attempt_id in sorted(latest.keys() - self._latest.keys()):
            self.add_latest(*latest[attempt_id])

    def assign_slices(self, slice_indexes: Sequence[int]) -> None:
        """Make the first of `slice_indexes` resident, and the following ones as far as they fit."""
        bytes_per_index = self._bytes_per_slice_index / _MAX_PINNED_FRACTION
        self.required_bytes = round(len(slice_indexes) * bytes_per_index)
        resident = slice_indexes[: max(1, int(self.max_bytes / max(bytes_per_index, 1)))]
        for slice_index in self._missing.keys() - resident:
            for attempt_id in self._latest:
                self._unpin_slice(slice_index, attempt_id)
        added = [index for index in resident if index not in self._missing]
        self._missing = {index: self._missing.get(index, {}) for index in resident}
        for slice_index in added:
            for attempt_id, (upload, _) in self._latest.items():
                self._missing[slice_index][attempt_id] = upload
                self._pin_slice(slice_index, attempt_id)

    def record_misses(self, miss_count: int) -> None:
        """Keep transient slices longer while blends have to load many. See journal/promise-check.md."""
        now = time.monotonic()
        extension_s = max(0.0, self._extended_until - now) + miss_count * _EXTENSION_PER_MISS_S
        self._extended_until = now + min(extension_s, _MAX_EXTENSION_S)

    def evict_slices(self, min_extension_s: float = 0.0) -> None:
        now, transient = time.monotonic(), self._transient
        now -= max(min_extension_s, self._extended_until - now)
        while self._displaced and self._displaced[0][0] < now - DISPLACED_LIFETIME_S:
            _, attempt_id = self._displaced.popleft()
            for slice_index in self._missing:
                if (slice_index, attempt_id) in transient:
                    self._remove_slice(slice_index, attempt_id)
        while transient and next(iter(transient.values())) < now - TRANSIENT_LIFETIME_S:
            self._remove_slice(*next(iter(transient)))

    def _remove_slice(self, slice_index: int, attempt_id: bytes) -> None:
        del self._transient[slice_index, attempt_id]
        self.size_bytes -= len(self.tables[slice_index].pop(attempt_id).data)

    def _pin_slice(self, slice_index: int, attempt_id: bytes) -> None:
        entry = self.tables[slice_index].get(attempt_id)
        if entry and self._pinned_bytes + len(entry.data) <= _MAX_PINNED_FRACTION * self.max_bytes:
            del self._missing[slice_index][attempt_id], self._transient[slice_index, attempt_id]
            self._pinned_bytes += len(entry.data)

    def _unpin_slice(self, slice_index: int, attempt_id: bytes) -> None:
        if not self._missing[slice_index].pop(attempt_id, None):
            self._pinned_bytes -= len(self.tables[slice_index][attempt_id].data)
            self._transient[slice_index, attempt_id] = time.monotonic()
