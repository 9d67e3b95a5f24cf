"""Collects the store frames of all coordinators, so that one thread stores them with one synced write.

A frame takes no Python. Its channel's thread stays in a compiled loop, which writes a *descriptor* of the
frame to a pipe and waits on an eventfd for the reply. See journal/grid.md.
"""

import math
import os
import select
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import numba
import numpy as np
import structlog
from numba import types

from fedkin.cluster.network.channel import Channel, Extents, get_extents, transfer_extents
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import Integers, copy_ranges, view_memory
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, Bytes
from fedkin.server.holder.codec import EncodedFragments
from fedkin.server.holder.frames import MAX_ROUND_ROWS, UPLOAD_DTYPE, Uploads
from fedkin.storage.records import RecordBatch
from fedkin.storage.segments import HEADER_BYTES

# The words of a descriptor. The first three are the frame's prefix.
_FEDERATION_ID, _UPLOAD_COUNT, _FRAGMENT_SIZE, _EVENT, _UPLOADS, _EXTENTS, _EXTENT_COUNT, _WORD_COUNT = range(
    8
)
_UPLOAD_BYTES = UPLOAD_DTYPE.itemsize
_FRAMES_PER_CALL = 256
"""The loop returns this often, so that the channel can renew its key."""
_POLL_IN = select.POLLIN

_word: Any = types.intp
_read: Any = types.ExternalFunction("read", _word(types.intc, _word, _word))
_write: Any = types.ExternalFunction("write", _word(types.intc, _word, _word))
_poll: Any = types.ExternalFunction("poll", types.intc(_word, _word, types.intc))

_logger = structlog.get_logger()


class Inbox:
    def __init__(self, store_batch: Callable[[Integers, Uploads, RecordBatch], int]) -> None:
        """`store_batch` takes the uploads' federation ids, the uploads and their records, and replies."""
        self.batch_started_at = math.inf
        """The monotonic time at which the batch in progress began, or infinity without one."""
        self._store_batch = store_batch
        self._reader, self._writer = os.pipe()
        threading.Thread(target=self._store_frames, name="inbox", daemon=True).start()

    def store_locally(self, federation_id: int, uploads: Uploads, fragments: EncodedFragments) -> int:
        with _open_event() as event:
            addresses = get_extents(uploads, fragments.extents)[:, 0].tolist()
            prefix = federation_id, len(uploads), fragments.fragment_size
            os.write(self._writer, np.array([*prefix, event, *addresses, len(fragments.extents)]).data)
            return os.eventfd_read(event) - 1

    def serve_channel(self, channel: Channel) -> None:
        descriptor, buffer = np.zeros(_WORD_COUNT, np.int64), np.empty(0, np.uint8)
        uploads, extent = np.empty(MAX_ROUND_ROWS, UPLOAD_DTYPE), np.zeros((1, 2), np.int64)
        is_pending = np.zeros(1, bool)
        with _open_event() as event:
            descriptor[_EVENT:] = event, *get_extents(uploads, extent)[:, 0], 1
            try:
                while True:
                    _, count, size = descriptor[:_EVENT].tolist()
                    if count and not _is_valid_prefix(count, size):
                        raise ConnectionError(f"invalid frame: {count} fragments of {size} bytes")
                    if count * size > len(buffer):
                        buffer = np.empty(2 * count * size, np.uint8)
                    arguments = self._writer, descriptor, extent, buffer, is_pending
                    channel.run_kernel(_receive_frames, *arguments, record_count=_FRAMES_PER_CALL)
            finally:
                if is_pending[0]:  # The buffers are still being read.
                    os.eventfd_read(event)

    def _store_frames(self) -> None:
        while True:
            data = os.read(self._reader, 8 * _WORD_COUNT * 256)
            descriptors, reply = np.frombuffer(data, np.int64).reshape(-1, _WORD_COUNT), 0
            self.batch_started_at = time.monotonic()
            try:
                reply = self._store_batch(*_create_batch(descriptors))
            except Exception:
                _logger.exception("store_failed")
            self.batch_started_at = math.inf
            _send_replies(descriptors, reply + 1)


@contextmanager
def _open_event() -> Iterator[int]:
    event = os.eventfd(0)
    try:
        yield event
    finally:
        os.close(event)


def _create_batch(descriptors: Integers) -> tuple[Integers, Uploads, RecordBatch]:
    federation_ids, sizes, upload_bytes = _list_uploads(descriptors)
    uploads = upload_bytes.view(UPLOAD_DTYPE)
    batch = RecordBatch(uploads["key"], sizes)
    copy_ranges(*_list_copies(descriptors, batch.addresses))
    return federation_ids, uploads, batch


_DESCRIPTORS: Any = types.Array(types.int64, 2, "C", readonly=True)


@numba.njit((types.int64, types.int64), cache=IS_CACHE_WRITABLE)
def _is_valid_prefix(count: int, size: int) -> bool:
    return (
        0 < count <= MAX_ROUND_ROWS and 0 < size <= 2 * MAX_PAYLOAD_BYTES // count and not size % HEADER_BYTES
    )


@numba.njit(
    (_word, _word, _word, types.int64[::1], types.int64[:, ::1], types.uint8[::1], types.boolean[::1]),
    nogil=True,
    cache=IS_CACHE_WRITABLE,
)
def _receive_frames(
    bio: int, socket: int, pipe: int, descriptor: Integers, extent: Extents, buffer: Bytes, is_pending: Any
) -> int:
    """Return the number of bytes sent, or -1.

    Unless its upload count is 0, `descriptor` then has a prefix that is invalid or needs a larger buffer.
    """
    reply, extents = np.zeros(1, np.uint64), np.zeros((3, 2), np.int64)
    # Each row is a `struct pollfd`: the descriptor, then the requested and the returned events.
    polled = np.array([[descriptor[_EVENT], _POLL_IN], [socket, 0]], np.intc)
    for frame_count in range(_FRAMES_PER_CALL):
        if not descriptor[_UPLOAD_COUNT]:
            extents[0, 0], extents[0, 1] = descriptor.ctypes.data, 8 * _EVENT
            if transfer_extents(bio, extents[:0], extents[:1]) < 0 or not descriptor[_UPLOAD_COUNT]:
                return -1
        count, size = descriptor[_UPLOAD_COUNT], descriptor[_FRAGMENT_SIZE]
        if not _is_valid_prefix(count, size) or count * size > len(buffer):
            return 8 * frame_count
        extents[0, 0], extents[0, 1] = descriptor[_UPLOADS], count * _UPLOAD_BYTES
        extent[0, 0], extent[0, 1] = extents[1, 0], extents[1, 1] = buffer.ctypes.data, count * size
        if transfer_extents(bio, extents[:0], extents[:2]) < 0:
            return -1
        is_pending[0] = _write(pipe, descriptor.ctypes.data, descriptor.nbytes) > 0
        while _poll(polled.ctypes.data, len(polled), -1) < 0:
            pass
        # A closed socket ends the wait, so that closing a channel never waits for the disk.
        if polled[0, 1] >> 16 == 0 or _read(descriptor[_EVENT], reply.ctypes.data, reply.nbytes) <= 0:
            return -1
        is_pending[0], descriptor[_UPLOAD_COUNT] = False, 0
        reply[0] -= np.uint64(1)
        extents[2, 0], extents[2, 1] = reply.ctypes.data, reply.nbytes
        if transfer_extents(bio, extents[2:], extents[:0]) < 0:
            return -1
    return reply.nbytes * _FRAMES_PER_CALL


@numba.njit((_DESCRIPTORS,), cache=IS_CACHE_WRITABLE)
def _list_uploads(descriptors: Integers) -> tuple[Integers, Integers, Bytes]:
    """Return the federation id, the fragment size and the bytes of each upload."""
    counts = descriptors[:, _UPLOAD_COUNT]
    upload_bytes, end = np.empty(counts.sum() * _UPLOAD_BYTES, np.uint8), 0
    for descriptor in descriptors:
        start, end = end, end + descriptor[_UPLOAD_COUNT] * _UPLOAD_BYTES
        upload_bytes[start:end] = view_memory(descriptor[_UPLOADS], 0, end - start, np.uint8)
    return (
        descriptors[:, _FEDERATION_ID].repeat(counts),
        descriptors[:, _FRAGMENT_SIZE].repeat(counts),
        upload_bytes,
    )


@numba.njit((_DESCRIPTORS, types.int64[::1]), cache=IS_CACHE_WRITABLE)
def _list_copies(descriptors: Integers, addresses: Integers) -> tuple[Integers, Integers, Integers]:
    """Return the targets, sources and sizes that cut the frames' extents into fragments at `addresses`."""
    copies = np.zeros((3, len(addresses) + descriptors[:, _EXTENT_COUNT].sum()), np.int64)
    count = row = offset = 0
    for descriptor in descriptors:
        extents = view_memory(descriptor[_EXTENTS], 0, 2 * descriptor[_EXTENT_COUNT], np.int64)
        for source, remaining in extents.reshape(-1, 2):
            while remaining:
                size = min(remaining, descriptor[_FRAGMENT_SIZE] - offset)
                copies[0, count], copies[1, count], copies[2, count] = addresses[row] + offset, source, size
                count, source, remaining, offset = count + 1, source + size, remaining - size, offset + size
                if offset == descriptor[_FRAGMENT_SIZE]:
                    row, offset = row + 1, 0
    return copies[0, :count], copies[1, :count], copies[2, :count]


@numba.njit((_DESCRIPTORS, types.uint64), cache=IS_CACHE_WRITABLE)
def _send_replies(descriptors: Integers, value: int) -> None:
    values = np.full(1, value)
    for descriptor in descriptors:
        _write(descriptor[_EVENT], values.ctypes.data, values.nbytes)
    values[0] = 0  # Without a later use, numba would free the array early.
