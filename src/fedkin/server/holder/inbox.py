"""Collects the store frames of all coordinators, so that one thread stores them with one synced write.

A frame takes no Python. Its channel's thread stays in a compiled loop, which receives each item into the
buffer that goes to the disk, and checksums and caches it while it is in the processor's cache. It then writes
a *descriptor* of the frame to a pipe and waits on an eventfd for the reply. See journal/rounds.md.
"""

import math
import os
import select
import threading
import time
from collections.abc import Callable
from typing import Any

import numba
import numpy as np
import structlog
from numba import types

from fedkin.cluster.network.channel import Channel, Extents, transfer_extents
from fedkin.compiled import libc
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import BLOCK_BYTES, Integers, view_memory
from fedkin.server.holder.cache import CACHE_STATE, SliceCache, put_slice
from fedkin.server.holder.frames import ITEM_DTYPE, MAX_FRAME_BYTES, MAX_ITEM_COUNT, Items, StoreRequest
from fedkin.storage.records import ChecksummedBatch, RecordBatch, write_header
from fedkin.storage.segments import HEADER_BYTES

# The words of a descriptor. `_MEMORY` is one allocation with the items, and the records at `_BLOCKS`.
_EVENT, _ITEM_COUNT, _MEMORY, _BLOCKS, _BLOCKS_SIZE, _WORD_COUNT = range(6)
_FEDERATION_ID, _CLIENT_INDEX, _SIZE, _SLICE_SIZE, _ITEM_WORDS = range(2, 7)
_FRAMES_PER_CALL = 256
"""The loop returns this often, so that the channel can renew its key."""
_POLL_IN = select.POLLIN
_CLOSE_ON_EXEC = os.EFD_CLOEXEC

_word: Any = types.intp
_DESCRIPTORS: Any = types.Array(types.int64, 2, "C", readonly=True)

_logger = structlog.get_logger()


class Inbox:
    def __init__(self, cache: SliceCache, store_batch: Callable[[Items, RecordBatch], int]) -> None:
        """`store_batch` returns the reply. The memory of its batch is freed after the call."""
        self.batch_started_at = math.inf
        """The monotonic time at which the batch in progress began, or infinity without one."""
        self._cache = cache
        self._store_batch = store_batch
        self._reader, self._writer = os.pipe()
        threading.Thread(target=self._store_frames, name="inbox", daemon=True).start()

    def store_locally(self, request: StoreRequest) -> int:
        reply: int = _store_extents(self._writer, self._cache.state, request.extents)
        return reply

    def serve_channel(self, channel: Channel) -> None:
        event, is_pending = os.eventfd(0), np.zeros(1, bool)
        try:
            while True:
                arguments = self._writer, event, self._cache.state, is_pending
                channel.run_kernel(_receive_frames, *arguments, record_count=_FRAMES_PER_CALL)
        finally:
            if is_pending[0]:  # The inbox will still write to `event`.
                os.eventfd_read(event)
            os.close(event)

    def _store_frames(self) -> None:
        while True:
            data = os.read(self._reader, 8 * _WORD_COUNT * 256)
            descriptors, reply = np.frombuffer(data, np.int64).reshape(-1, _WORD_COUNT), 0
            self.batch_started_at = time.monotonic()
            try:
                words, addresses = _list_items(descriptors)
                items, buffers = words.view(ITEM_DTYPE), list(map(_view_blocks, descriptors))
                reply = self._store_batch(
                    items, ChecksummedBatch(items["key"], items["size"], addresses, buffers)
                )
            except Exception:
                _logger.exception("store_failed")
            self.batch_started_at = math.inf
            _send_replies(descriptors, reply + 1)


@numba.njit()
def _allocate_frame(items: Integers, descriptor: Integers) -> bool:
    """Complete `descriptor`. Return False if an item is invalid or there is no memory."""
    size = 0
    for item in items:
        is_valid_size = 0 < item[_SIZE] <= MAX_FRAME_BYTES - size and not item[_SIZE] % HEADER_BYTES
        if not is_valid_size or not 0 <= item[_SLICE_SIZE] <= item[_SIZE]:
            return False
        size += HEADER_BYTES + item[_SIZE]
    memory = libc.malloc(items.nbytes + size + 2 * BLOCK_BYTES)
    if not memory:
        return False
    libc.memmove(memory, items.ctypes.data, items.nbytes)
    blocks = memory + items.nbytes + -(memory + items.nbytes) % BLOCK_BYTES
    view_memory(blocks, size, -size % BLOCK_BYTES, np.uint8)[:] = 0
    descriptor[_ITEM_COUNT], descriptor[_MEMORY] = len(items), memory
    descriptor[_BLOCKS], descriptor[_BLOCKS_SIZE] = blocks, size + -size % BLOCK_BYTES
    return True


@numba.njit()
def _complete_item(cache: Integers, item: Integers, address: int) -> None:
    write_header(address, item.ctypes.data, item[_SIZE])
    size = item[_SLICE_SIZE]
    if size:
        put_slice(cache, item[0], item[1], item[_FEDERATION_ID], item[_CLIENT_INDEX], address, size)


@numba.njit(
    (_word, _word, _word, _word, CACHE_STATE, types.boolean[::1]), nogil=True, cache=IS_CACHE_WRITABLE
)
def _receive_frames(bio: int, socket: int, pipe: int, event: int, cache: Integers, is_pending: Any) -> int:
    """Return the number of bytes sent, or -1 after a failure or an invalid frame."""
    descriptor, word = np.full(_WORD_COUNT, event), np.zeros(1, np.int64)
    item_buffer, extents = np.empty((MAX_ITEM_COUNT, _ITEM_WORDS), np.int64), np.zeros((1, 2), np.int64)
    # Each row is a `struct pollfd`: the descriptor, then the requested and the returned events.
    polled = np.array([[event, _POLL_IN], [socket, 0]], np.intc)

    def receive_bytes(address: int, size: int) -> bool:
        extents[0, 0], extents[0, 1] = address, size
        return bool(transfer_extents(bio, extents[:0], extents) >= 0)

    for _ in range(_FRAMES_PER_CALL):
        if not receive_bytes(word.ctypes.data, 8) or not 0 < word[0] <= MAX_ITEM_COUNT:
            return -1
        items = item_buffer[: word[0]]
        if not receive_bytes(items.ctypes.data, items.nbytes) or not _allocate_frame(items, descriptor):
            return -1
        address = descriptor[_BLOCKS] + HEADER_BYTES
        for item in items:
            if not receive_bytes(address, item[_SIZE]):
                libc.free(descriptor[_MEMORY])
                return -1
            _complete_item(cache, item, address)
            address += item[_SIZE] + HEADER_BYTES
        is_pending[0] = libc.write(pipe, descriptor.ctypes.data, descriptor.nbytes) > 0
        while libc.poll(polled.ctypes.data, len(polled), -1) < 0:
            pass
        # A closed socket ends the wait, so that closing a channel never waits for the disk.
        if polled[0, 1] >> 16 == 0 or libc.read(descriptor[_EVENT], word.ctypes.data, 8) <= 0:
            return -1
        is_pending[0] = False
        word[0] -= 1
        extents[0, 0], extents[0, 1] = word.ctypes.data, 8
        if transfer_extents(bio, extents, extents[:0]) < 0:
            return -1
    return word.nbytes * _FRAMES_PER_CALL


@numba.njit((_word, CACHE_STATE, types.int64[:, :]), nogil=True, cache=IS_CACHE_WRITABLE)
def _store_extents(pipe: int, cache: Integers, extents: Extents) -> int:
    """Like one pass of `_receive_frames` for a frame in memory. Return the reply."""
    item_count = view_memory(extents[0, 0], 0, 1, np.int64)[0]
    items = view_memory(extents[0, 0], 8, item_count * _ITEM_WORDS, np.int64).reshape(-1, _ITEM_WORDS)
    descriptor, reply = np.full(_WORD_COUNT, np.int64(libc.eventfd(0, _CLOSE_ON_EXEC))), np.ones(1, np.int64)
    if descriptor[_EVENT] >= 0 and _allocate_frame(items, descriptor):
        address, index = descriptor[_BLOCKS] + HEADER_BYTES, 1
        for item in items:
            offset = 0
            while offset < item[_SIZE]:
                libc.memmove(address + offset, extents[index, 0], extents[index, 1])
                offset, index = offset + extents[index, 1], index + 1
            _complete_item(cache, item, address)
            address += offset + HEADER_BYTES
        libc.write(pipe, descriptor.ctypes.data, descriptor.nbytes)
        while libc.read(descriptor[_EVENT], reply.ctypes.data, 8) < 0:
            pass
    libc.close(descriptor[_EVENT])
    return int(reply[0] - 1)


@numba.njit((_DESCRIPTORS,), cache=IS_CACHE_WRITABLE)
def _list_items(descriptors: Integers) -> tuple[Integers, Integers]:
    """Return the words of all items, and the address of each one's bytes."""
    count, row = descriptors[:, _ITEM_COUNT].sum(), 0
    items, addresses = np.empty((count, _ITEM_WORDS), np.int64), np.empty(count, np.int64)
    for descriptor in descriptors:
        libc.memmove(items[row].ctypes.data, descriptor[_MEMORY], descriptor[_ITEM_COUNT] * 8 * _ITEM_WORDS)
        address = descriptor[_BLOCKS] + HEADER_BYTES
        for _ in range(descriptor[_ITEM_COUNT]):
            addresses[row] = address
            address, row = address + items[row, _SIZE] + HEADER_BYTES, row + 1
    return items.reshape(-1), addresses


@numba.njit((types.Array(types.int64, 1, "C", readonly=True),), cache=IS_CACHE_WRITABLE)
def _view_blocks(descriptor: Integers) -> Any:
    return view_memory(descriptor[_BLOCKS], 0, descriptor[_BLOCKS_SIZE], np.uint8)


@numba.njit((_DESCRIPTORS, types.uint64), nogil=True, cache=IS_CACHE_WRITABLE)
def _send_replies(descriptors: Integers, value: int) -> None:
    values = np.full(1, value)
    for descriptor in descriptors:
        libc.write(descriptor[_EVENT], values.ctypes.data, values.nbytes)
        libc.free(descriptor[_MEMORY])
    values[0] = 0  # Without a later use, numba would free the array early.
