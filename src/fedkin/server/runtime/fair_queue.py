"""A queue that serves its keys in proportion to their shares: self-clocked fair queuing (Golestani, 1994)."""

import heapq
import itertools
from collections.abc import Hashable, Iterator
from typing import Generic, TypeVar

Item = TypeVar("Item")


class FairQueue(Generic[Item]):
    """The items of one key leave in order. A key without items uses no memory and accumulates no credit.

    Each operation takes logarithmic time. It is not thread-safe.
    """

    def __init__(self) -> None:
        self._heap: list[tuple[float, int, Hashable, Item]] = []
        self._last_entries: dict[Hashable, tuple[float, int]] = {}
        self._virtual_time = 0.0
        self._serial_numbers = itertools.count()

    def __len__(self) -> int:
        return len(self._heap)

    def __iter__(self) -> Iterator[Item]:
        """Iterate in no particular order."""
        return (entry[3] for entry in self._heap)

    def push_item(self, key: Hashable, item: Item, share: float, cost: float = 1.0) -> None:
        """Among the keys that have items, the sum of the `cost` served is proportional to `share`."""
        last_entry = self._last_entries.get(key)
        finish_time = (last_entry[0] if last_entry else self._virtual_time) + cost / share
        serial_number = next(self._serial_numbers)
        self._last_entries[key] = finish_time, serial_number
        heapq.heappush(self._heap, (finish_time, serial_number, key, item))

    def peek_item(self) -> Item:
        """Return what `pop_item` would. Both raise `IndexError` if the queue is empty."""
        return self._heap[0][3]

    def pop_item(self) -> Item:
        finish_time, serial_number, key, item = heapq.heappop(self._heap)
        if self._last_entries[key][1] == serial_number:
            del self._last_entries[key]
        # The restart at 0 keeps the precision of small costs.
        self._virtual_time = finish_time if self._heap else 0.0
        return item
