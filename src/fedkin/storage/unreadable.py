"""What a node could not read of its segments. The cause may be temporary, so the bytes stay."""

import math
import threading
import time

import numpy as np
import structlog

from fedkin.storage.index import FragmentIndex
from fedkin.storage.key_table import Keys
from fedkin.storage.segments import ENTRY_DTYPE, Entries, Segment

READ_ERROR_TIMEOUT_S = 300.0
"""After this long, a fragment whose reads fail counts as missing, so that new models do without it."""

_logger = structlog.get_logger()


class UnreadableRecords:
    """Thread-safe. A record is either in `readable`, the store's index, or here.

    It leaves when it is read again, when its replacement is synced, or when its key is deleted.
    """

    def __init__(self, readable: FragmentIndex) -> None:
        self.index = FragmentIndex(np.empty(0, ENTRY_DTYPE))
        self.added_count = 0
        self.added_at = -math.inf
        """The monotonic time at which a record last became unreadable."""
        self.unscanned_numbers: set[int] = set()
        """The segments that could not be read at start-up, and so may hold any fragment."""
        self._readable = readable
        self._error_periods: dict[int, tuple[float, float]] = {}
        """By segment, the times of the first and the last of its recent read errors."""
        self._absence_times: dict[int, float] = {}
        """By segment, the time at which compaction first found no file."""
        self._lock = threading.Lock()

    def add_entries(self, entries: Entries) -> int:
        """Take those of `entries` that are current out of the store's index, and return their number."""
        if not len(entries):
            return 0
        with self._lock:
            current = entries[self._readable.find_entries(entries["key"]) == entries]
            self.index.add_entries(distinct := np.unique(current))
            self._readable.remove_entries(distinct)
            self.added_count += len(distinct)
        if len(distinct):
            self.added_at = time.monotonic()
            _logger.warning("corrupt_fragments", count=len(distinct), segment=int(distinct["segment"][0]))
        return len(current)

    def restore_entries(self, entries: Entries) -> None:
        """Return those of `entries` that are still here to the store's index."""
        with self._lock:
            entries = entries[self.index.find_entries(entries["key"]) == entries]
            self._readable.add_entries(entries)
            self.index.remove_entries(entries)
        if len(entries):
            _logger.info("fragments_readable_again", count=len(entries))

    def delete_keys(self, keys: Keys) -> None:
        """Remove `keys` from both indexes."""
        with self._lock:
            for index in (self._readable, self.index):
                index.remove_entries(index.find_entries(keys))

    def list_entries(self) -> Entries:
        """Return the records that have no replacement, and forget the others."""
        with self._lock:
            entries = self.index.copy_entries()
            # A smaller fragment lacks parity, so it replaces no record that may become readable again.
            min_sizes = np.where(
                np.isin(entries["segment"], self._list_failing_numbers()), entries["size"], 1
            )
            is_replaced = self._readable.get_sizes(entries["key"]) >= min_sizes
            self.index.remove_entries(entries[is_replaced])
            remaining: Entries = entries[~is_replaced]
            return remaining

    def is_segment_needed(self, number: int) -> bool:
        """Whether the segment has a record in either index, or may have one."""
        with self._lock:
            has_records = self._readable.live_bytes[number] or self.index.live_bytes[number]
            return bool(has_records) or number in self.unscanned_numbers

    def record_read_error(self, number: int) -> None:
        """A read of the segment has failed, as opposed to returning bytes that differ from their checksum."""
        now = time.monotonic()
        start, end = self._error_periods.get(number, (now, now))
        self._error_periods[number] = (start if now - end < READ_ERROR_TIMEOUT_S else now), now

    def is_recently_missing(self, segment: Segment) -> bool:
        """Whether its file is missing and may still return, with the bytes that compaction removes."""
        if segment.path.exists():
            self._absence_times.pop(segment.number, None)
            return False
        now = time.monotonic()
        return now - self._absence_times.setdefault(segment.number, now) < READ_ERROR_TIMEOUT_S

    def may_become_readable(self, keys: Keys) -> bool:
        """Whether one of `keys`, which the store's index lacks, may be behind a recent read error."""
        numbers = set(self._list_failing_numbers())
        if not numbers or not len(keys):
            return False
        key_numbers = self.index.find_entries(keys)["segment"].tolist()
        return not numbers.isdisjoint([*key_numbers, *self.unscanned_numbers.copy()])

    def _list_failing_numbers(self) -> list[int]:
        """Return the segments whose read errors began within `READ_ERROR_TIMEOUT_S`."""
        min_time = time.monotonic() - READ_ERROR_TIMEOUT_S
        return [number for number, (start, _) in self._error_periods.copy().items() if start > min_time]
