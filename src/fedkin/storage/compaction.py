"""Frees the space of deleted fragments by copying the others."""

from collections.abc import Collection

import numpy as np
import structlog

from fedkin.compiled.memory import BLOCK_BYTES, copy_ranges
from fedkin.storage.errors import DiskFullError, StoreClosedError
from fedkin.storage.fragments import FragmentStore
from fedkin.storage.records import RecordBatch
from fedkin.storage.segments import HEADER_BYTES, Entries, split_entries
from fedkin.storage.unreadable import READ_ERROR_TIMEOUT_S

GARBAGE_FRACTION = 0.5
"""A segment with this fraction of deleted bytes is compacted, which copies at most 1 byte per byte freed."""
GARBAGE_FRACTION_WHEN_FULL = 0.1
_MIN_GARBAGE_BYTES = 2 * BLOCK_BYTES
_BATCH_BYTES = 2 * 2**20
"""This bounds the delay that compaction adds to a live write."""

_logger = structlog.get_logger()


def compact_segments(
    store: FragmentStore, *, should_purge: bool = False, required_numbers: Collection[int] = ()
) -> bool:
    """Compact `required_numbers` and the segments with much garbage, or with `should_purge` with any.

    Return False on failure. Copies may use the disk's reserve, and the cheapest segments go first.
    """
    with store.compaction_lock:
        return _compact_segments(store, should_purge, required_numbers)


def _compact_segments(store: FragmentStore, should_purge: bool, required_numbers: Collection[int]) -> bool:
    fraction = GARBAGE_FRACTION_WHEN_FULL if store.needs_space else GARBAGE_FRACTION
    segments, live_bytes = store.segments.copy(), store.index.live_bytes
    numbers = [
        number
        for number, (_, size) in segments.items()
        if should_purge
        or number in required_numbers
        or not live_bytes[number]
        or size - live_bytes[number] >= max(fraction * size, _MIN_GARBAGE_BYTES)
    ]
    is_complete = True
    try:
        if not numbers:
            return True
        if max(segments, default=0) in numbers:
            store.seal_segment()
        entries = store.index.copy_entries()
        entries = entries[np.lexsort((entries["offset"], entries["segment"]))]
        entry_numbers = entries["segment"].astype(np.int64)
        for number in sorted(numbers, key=live_bytes.__getitem__):
            start, end = entry_numbers.searchsorted([number, number + 1])
            try:
                _compact_segment(store, number, entries[start:end], should_purge)
            except OSError as error:
                _logger.warning("compaction_stopped", segment=number, cause=str(error))
                is_complete = False
    except (DiskFullError, StoreClosedError, OSError) as error:
        _logger.warning("compaction_stopped", cause=str(error))
        return False
    finally:
        store.space.measure_capacity()
    return is_complete


def _compact_segment(store: FragmentStore, number: int, live: Entries, should_purge: bool) -> None:
    """The file is deleted only once each of its records is copied, replaced or deleted."""
    segment, size = store.segments[number]
    may_return = store.unreadable.is_recently_missing(segment)
    if may_return and should_purge:
        raise OSError(f"{segment.path} is missing, and counts as lost after {READ_ERROR_TIMEOUT_S:g} s")
    if should_purge and len(live) and segment.contains_only(live):
        return
    for run in split_entries(live, _BATCH_BYTES):
        fragments = store.read_fragments(run["key"], thread_count=1)
        if (is_intact := fragments.sizes > 0).any():
            batch = RecordBatch(run["key"][is_intact], fragments.sizes[is_intact])
            copy_ranges(batch.addresses, fragments.addresses[is_intact], batch.sizes)
            store.write_batch(batch, run[is_intact])
    with store.recovery_lock:
        unreadable = store.unreadable.list_entries()
        if not (may_return or store.unreadable.is_segment_needed(number)):
            segment.remove()
            del store.segments[number], store.index.live_bytes[number]
            store.space.removed_bytes += size
        elif should_purge:
            kept = unreadable[unreadable["segment"] == number]
            kept_bytes = (kept["size"] + HEADER_BYTES).sum()
            has_other_records = (
                store.index.live_bytes[number] or store.unreadable.index.live_bytes[number] != kept_bytes
            )
            if has_other_records or number in store.unreadable.unscanned_numbers:
                raise OSError(f"{segment.path} may hold fragments that have no copy yet")
            segment.overwrite_other_records(kept)
