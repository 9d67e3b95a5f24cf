"""The memory of payloads, slices and fragments."""

import mmap
import os
import time
import weakref
from collections import defaultdict, deque
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from typing import Generic, TypeAlias, TypeVar

import numpy as np
import psutil

from fedkin.attention.blend import get_address
from fedkin.cluster.frames import allocate_private
from fedkin.protocol.schema import Bytes

_ALIGNMENT_BYTES = 64
# A block that stays free this long returns its pages to the kernel.
IDLE_TIMEOUT_S = 10.0
_MAX_DISCARDED_BLOCK_COUNT = 128
_MAX_OWNER_SIZE_RATIO = 1.25

Block: TypeAlias = tuple[int, int]
"""An offset and a size in bytes."""
KeyT = TypeVar("KeyT", bound=Hashable)


class ReleaseTracker(Generic[KeyT]):
    """Calls `on_release`, on any thread, once an array and all its views are unreferenced."""

    def __init__(self, on_release: Callable[[KeyT], None]) -> None:
        references: dict[KeyT, weakref.KeyedRef[KeyT, Bytes]] = {}

        def release(reference: "weakref.KeyedRef[KeyT, Bytes]") -> None:
            del references[reference.key]
            on_release(reference.key)

        self._references = references
        self._release = release

    def track_array(self, array: Bytes, key: KeyT) -> Bytes:
        self._references[key] = weakref.KeyedRef(array, self._release, key)
        return array


class Heap:
    """The private memory of a node without worker processes."""

    def allocate(self, size_bytes: int) -> Bytes:
        return allocate_private(size_bytes)

    def contains(self, data: Bytes) -> bool:
        return True

    def get_shared_bytes(self) -> int:
        return 0

    def adopt(self, data: Bytes) -> Bytes:
        """Return `data`, or a copy if it is outside the heap or would keep a larger array in memory."""
        owner = data.base if isinstance(data.base, np.ndarray) else data
        if owner.nbytes <= _MAX_OWNER_SIZE_RATIO * len(data) and self.contains(data):
            return data
        copy = self.allocate(len(data))
        copy[:] = data
        return copy


class SharedHeap(Heap):
    """One sparse mapping that all processes of a node inherit. Each allocates from its own region.

    Blocks have only a few sizes for each federation, so a free list for each size is sufficient.
    """

    def __init__(self, region_count: int) -> None:
        self._region_bytes = 4 * psutil.virtual_memory().total // mmap.PAGESIZE * mmap.PAGESIZE
        self._descriptor = os.memfd_create("fedkin-heap")
        os.ftruncate(self._descriptor, region_count * self._region_bytes)
        self._mapping = mmap.mmap(self._descriptor, 0)
        self._mapping.madvise(mmap.MADV_DONTDUMP)
        self.size_bytes = len(self._mapping)
        self._address = get_address(self.view_range(0, 1))
        # By size, the offsets of free blocks with the times at which they were freed, oldest first.
        self._free_blocks: defaultdict[int, deque[tuple[int, float]]] = defaultdict(deque)
        self._unbacked_offsets: defaultdict[int, list[int]] = defaultdict(list)
        self._tracker = ReleaseTracker(self._free_block)
        self.select_region(0)

    def select_region(self, region_index: int) -> None:
        """Call this in a forked process before any process allocates."""
        self._next_offset = region_index * self._region_bytes
        self._end_offset = self._next_offset + self._region_bytes

    def allocate(self, size_bytes: int) -> Bytes:
        if not size_bytes:
            return super().allocate(0)
        if free_blocks := self._free_blocks[size_bytes]:
            offset, _ = free_blocks.pop()
        elif unbacked_offsets := self._unbacked_offsets[size_bytes]:
            offset = unbacked_offsets.pop()
        else:
            offset = self._next_offset
            if offset + size_bytes > self._end_offset:
                raise MemoryError(f"the shared heap has no address range for {size_bytes} bytes")
            self._next_offset += size_bytes + -size_bytes % _ALIGNMENT_BYTES
        return self._tracker.track_array(self.view_range(offset, size_bytes), (offset, size_bytes))

    def contains(self, data: Bytes) -> bool:
        return 0 <= self.get_offset(data) < self.size_bytes

    def get_shared_bytes(self) -> int:
        return 512 * os.fstat(self._descriptor).st_blocks

    def get_offset(self, data: Bytes) -> int:
        return get_address(data) - self._address

    def get_offsets(self, arrays: list[Bytes]) -> list[int]:
        return [address - self._address for address in map(get_address, arrays)]

    def view_range(self, offset: int, size_bytes: int) -> Bytes:
        """Return a new array that becomes the `base` of its views.

        `np.frombuffer` would add two objects that every full garbage collection has to visit.
        """
        return np.ndarray(size_bytes, np.uint8, self._mapping, offset)

    @contextmanager
    def take_idle_blocks(self) -> Iterator[list[Block]]:
        """Provide blocks for `discard_pages`, which are not allocated in the meantime."""
        blocks: list[Block] = []
        cutoff_time = time.monotonic() - IDLE_TIMEOUT_S
        for size_bytes, free_blocks in self._free_blocks.items():
            while (
                free_blocks and free_blocks[0][1] <= cutoff_time and len(blocks) < _MAX_DISCARDED_BLOCK_COUNT
            ):
                blocks.append((free_blocks.popleft()[0], size_bytes))
        yield blocks
        for offset, size_bytes in blocks:
            self._unbacked_offsets[size_bytes].append(offset)

    def discard_pages(self, blocks: list[Block]) -> None:
        """Return the pages to the kernel. That is slow, since it unmaps them in every process."""
        for offset, size_bytes in blocks:
            start = offset + -offset % mmap.PAGESIZE
            if (length := (offset + size_bytes - start) // mmap.PAGESIZE * mmap.PAGESIZE) > 0:
                self._mapping.madvise(mmap.MADV_REMOVE, start, length)

    def _free_block(self, block: Block) -> None:
        offset, size_bytes = block
        self._free_blocks[size_bytes].append((offset, time.monotonic()))
