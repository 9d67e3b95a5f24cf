"""Decoded parts in memory. Each is loaded once, in a batch, however many requests wait for it."""

import asyncio
import itertools
import time
from collections import deque
from collections.abc import Awaitable, Callable, Hashable, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeAlias, TypeVar

import numpy as np

from fedkin.cluster.network.peers import PeerError
from fedkin.protocol.schema import Bytes
from fedkin.protocol.supervision import start_supervised_task
from fedkin.server.holder.symbols import create_packed_fragments
from fedkin.server.stand_ins.parts import Part
from fedkin.storage.records import Fragments

Item: TypeAlias = tuple[bytes, Part]
"""An attempt id, and a part of its upload."""
SourceT = TypeVar("SourceT", bound=Hashable)

ENTRY_BYTES = 300
"""The Python objects of one item."""
_MIN_LOAD_INTERVAL_S = 0.1
"""Of a stream, unless several batches wait. Calls for single items would fill the event loop."""
_PACED_STREAM_COUNT = 2
"""Further streams exist only while several batches wait."""


@dataclass(eq=False, slots=True)
class _Batch:
    items: list[Item] = field(default_factory=list)
    slice_bytes: int = 0
    is_finished: asyncio.Event = field(default_factory=asyncio.Event)
    addresses: list[int] = field(default_factory=list)
    """By item, or 0 for one that could not be loaded."""
    buffer: Bytes | None = None
    size_bytes: int = 0


@dataclass
class _Queue:
    batches: deque[_Batch] = field(default_factory=deque)
    stream_count: int = 0


Entry: TypeAlias = tuple[_Batch, int]
"""While it is referenced, its item's memory stays, also after an eviction."""


class PartCache(Generic[SourceT]):
    """Use it on the data loop. The oldest batches are evicted: most of their uploads are superseded."""

    def __init__(
        self,
        load_items: Callable[[SourceT, list[Item]], Awaitable[Fragments]],
        get_max_bytes: Callable[[], int],
        *,
        batch_slice_bytes: int,
        stream_count: int,
    ) -> None:
        """A source has up to `stream_count` loads, each of items whose slices have `batch_slice_bytes`."""
        self.size_bytes = 0
        self.used_at = time.monotonic()
        self._load_items = load_items
        self._get_max_bytes = get_max_bytes
        self._batch_slice_bytes = batch_slice_bytes
        self._stream_count = stream_count
        self._entries: dict[Item, Entry] = {}
        self._loaded: deque[_Batch] = deque()
        self._queues: dict[SourceT, _Queue] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def request_entries(
        self, part: Part, attempt_ids: Sequence[bytes], get_source: Callable[[bytes], SourceT]
    ) -> list[Entry]:
        """Start to load the items that are neither cached nor being loaded."""
        self.used_at, get_entry = time.monotonic(), self._entries.get
        return [
            get_entry(item) or self._queue_item(item, get_source(item[0]))
            for item in zip(attempt_ids, itertools.repeat(part))
        ]

    def add_items(self, part: Part, attempt_ids: Sequence[bytes], data: Bytes) -> None:
        """`data` has `part` of each upload. It stays at least until the caller awaits."""
        batch = _Batch([(each, part) for each in attempt_ids])
        self._entries.update((item, (batch, index)) for index, item in enumerate(batch.items))
        self._finish_batch(batch, create_packed_fragments(np.full(len(attempt_ids), part.size), data))

    def evict_batches(self, max_bytes: int | None = None) -> None:
        max_bytes = self._get_max_bytes() if max_bytes is None else max_bytes
        while self.size_bytes > max_bytes:
            batch = self._loaded.popleft()
            self.size_bytes -= batch.size_bytes
            self._remove_entries(batch, batch.items)

    def _queue_item(self, item: Item, source: SourceT) -> Entry:
        if not (queue := self._queues.get(source)):
            queue = self._queues[source] = _Queue()
        if not queue.batches or queue.batches[-1].slice_bytes >= self._batch_slice_bytes:
            queue.batches.append(_Batch())
            is_needed = queue.stream_count < _PACED_STREAM_COUNT or len(queue.batches) > 1
            if is_needed and queue.stream_count < self._stream_count:
                queue.stream_count += 1
                self._tasks.add(task := start_supervised_task(self._load_batches(source, queue)))
                task.add_done_callback(self._tasks.discard)
        batch = queue.batches[-1]
        entry = self._entries[item] = batch, len(batch.items)
        batch.items.append(item)
        batch.slice_bytes += item[1].slice_size
        return entry

    async def _load_batches(self, source: SourceT, queue: _Queue) -> None:
        while queue.batches:
            batch, started_at = queue.batches.popleft(), time.monotonic()
            try:
                self._finish_batch(batch, await self._load_items(source, batch.items))
            except PeerError:
                # The waiting requests choose another source, instead of a timeout for each batch.
                for each in (batch, *queue.batches):
                    self._finish_batch(each, create_packed_fragments(np.zeros(len(each.items), np.int64)))
                queue.batches.clear()
            self.evict_batches()
            if len(queue.batches) < 2:
                if queue.stream_count > _PACED_STREAM_COUNT:
                    break
                await asyncio.sleep(started_at + _MIN_LOAD_INTERVAL_S - time.monotonic())
        queue.stream_count -= 1
        if not queue.stream_count:
            del self._queues[source]

    def _finish_batch(self, batch: _Batch, fragments: Fragments) -> None:
        is_loaded = fragments.sizes == [part.size for _, part in batch.items]
        batch.addresses, batch.buffer = (fragments.addresses * is_loaded).tolist(), fragments.buffer
        batch.size_bytes = len(fragments.buffer) + ENTRY_BYTES * len(batch.items)
        self._remove_entries(batch, list(itertools.compress(batch.items, (~is_loaded).tolist())))
        self._loaded.append(batch)
        self.size_bytes += batch.size_bytes
        batch.is_finished.set()

    def _remove_entries(self, batch: _Batch, items: list[Item]) -> None:
        for item in items:
            if (entry := self._entries.get(item)) and entry[0] is batch:
                del self._entries[item]


async def wait_for_entries(entries: list[Entry]) -> None:
    for batch in {batch for batch, _ in entries if not batch.addresses}:
        await batch.is_finished.wait()


async def wait_for_addresses(entries: list[Entry]) -> list[int]:
    """Return the address of each entry's bytes, or 0 if they could not be loaded."""
    await wait_for_entries(entries)
    return [batch.addresses[index] for batch, index in entries]
