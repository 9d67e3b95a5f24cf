"""Frees the space of deleted fragments by copying the others. One thread at a time may call it."""

import numpy as np
import structlog

from fedkin.compiled.memory import BLOCK_BYTES, copy_ranges, round_up
from fedkin.storage.errors import DiskFullError, StoreClosedError
from fedkin.storage.fragments import FragmentStore
from fedkin.storage.records import RecordBatch
from fedkin.storage.segments import HEADER_BYTES, Entries

GARBAGE_FRACTION = 0.5
"""A segment with this fraction of deleted bytes is compacted, which copies at most 1 byte per byte freed."""
GARBAGE_FRACTION_WHEN_FULL = 0.1
_MIN_GARBAGE_BYTES = 2 * BLOCK_BYTES
_BATCH_BYTES = 2 * 2**20
"""This bounds the delay that compaction adds to a live write."""

_logger = structlog.get_logger()


def compact_segments(store: FragmentStore, *, should_purge: bool = False) -> bool:
    """Compact the segments with much garbage, or with `should_purge` with any. Return False on failure.

    Copies may use the disk's reserve, and the cheapest segments go first.
    """
    fraction = GARBAGE_FRACTION_WHEN_FULL if store.is_full else GARBAGE_FRACTION
    segments, live_bytes = store.segments.copy(), store.index.live_bytes
    numbers = [
        number
        for number, (_, size) in segments.items()
        if should_purge
        or not live_bytes[number]
        or size - live_bytes[number] >= max(fraction * size, _MIN_GARBAGE_BYTES)
    ]
    try:
        if max(segments, default=0) in numbers:
            store.seal_segment()
        for number in sorted(numbers, key=live_bytes.__getitem__):
            _compact_segment(store, number, should_purge)
    except (DiskFullError, StoreClosedError, OSError) as error:
        _logger.warning("compaction_stopped", cause=str(error))
        return False
    finally:
        store.space.measure_capacity()
    return True


def split_entries(entries: Entries, size_bytes: int) -> list[Entries]:
    """Return runs of `entries` whose records have about `size_bytes`."""
    run_indexes = (entries["size"] + HEADER_BYTES).cumsum() // size_bytes
    return np.split(entries, np.flatnonzero(np.diff(run_indexes)) + 1) if len(entries) else []


def _compact_segment(store: FragmentStore, number: int, should_purge: bool) -> None:
    segment, size = store.segments[number]
    entries = segment.load_entries() if segment.path.exists() else store.index.copy_entries()[:0]
    live = entries[store.index.find_entries(entries["key"]) == entries]
    if should_purge and 0 < len(live) == len(entries):
        # Anything beyond the last record is the rest of a torn write.
        end = round_up(int(live["offset"][-1] + live["size"][-1]) + HEADER_BYTES, BLOCK_BYTES)
        if end == size and store.index.live_bytes[number] == (live["size"] + HEADER_BYTES).sum():
            return
    for run in split_entries(live, _BATCH_BYTES):
        fragments = store.read_fragments(run["key"], thread_count=1)
        if (is_intact := fragments.sizes > 0).any():
            batch = RecordBatch(run["key"][is_intact], fragments.sizes[is_intact])
            copy_ranges(batch.addresses, fragments.addresses[is_intact], batch.sizes)
            store.write_batch(batch, run[is_intact])
    if store.index.live_bytes[number]:
        # The index file is damaged and the scan found these records damaged too.
        remaining = store.index.copy_entries()
        store.drop_corrupt(remaining[remaining["segment"] == number])
    del store.segments[number], store.index.live_bytes[number]
    try:
        segment.remove()
    finally:
        store.space.removed_bytes += size
