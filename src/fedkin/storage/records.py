"""Writes and reads the records of segments as arrays, with no Python for each one."""

import errno
import itertools
import os
from collections.abc import Sequence
from typing import Any, NamedTuple

import numba
import numpy as np
from numba import types

from fedkin.compiled import libc
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import (
    BLOCK_BYTES,
    INTEGERS,
    Integers,
    allocate_aligned,
    compute_checksum,
    get_address,
    round_up,
    view_memory,
)
from fedkin.compiled.vectors import load_scalar
from fedkin.protocol.schema import Bytes
from fedkin.storage.key_table import Keys
from fedkin.storage.segments import (
    ENTRY_DTYPE,
    FORMAT_VERSION,
    HEADER_BYTES,
    HEADER_DTYPE,
    RECORD_MAGIC,
    Entries,
    Segment,
    open_direct,
)

_CHECKED_HEADER_BYTES = HEADER_BYTES - 8
_FIELD_OFFSETS = {name: field[1] for name, field in dict(HEADER_DTYPE.fields or ()).items()}
_FRAGMENT_CHECKSUM_OFFSET = _FIELD_OFFSETS["fragment_checksum"]
_SIZE_WORD, _KEY_WORD = _FIELD_OFFSETS["size"] // 4, _FIELD_OFFSETS["key"] // 4
_MAGIC_WORD = int.from_bytes(RECORD_MAGIC, "little")
_read_range: Any = types.ExternalFunction("pread", types.intp(types.intc, types.intp, types.intp, types.intp))
_open_file: Any = types.ExternalFunction("open", types.intc(types.intp, types.intc))
_READ_FLAGS = os.O_RDONLY | os.O_DIRECT | os.O_CLOEXEC
_INVALID, _INTACT, _READ_FAILED, _OPEN_FAILED = range(4)
"""The states of a read."""


class Fragments(NamedTuple):
    """Fragments in one buffer. A missing one has the size 0."""

    buffer: Bytes
    offsets: Integers
    sizes: Integers

    @property
    def addresses(self) -> Integers:
        addresses: Integers = get_address(self.buffer) + self.offsets
        return addresses


class RecordBatch:
    """Whole blocks of a segment. The caller fills the fragments at `addresses` before the write."""

    def __init__(self, keys: Keys, sizes: Integers) -> None:
        self.keys, self.sizes = keys, sizes
        buffer, self.addresses = _allocate_records(len(keys), sizes)
        self.buffers: list[Bytes] = [buffer]
        """The records in order. Each buffer is aligned, and padded with zeros to whole blocks."""

    @property
    def size_bytes(self) -> int:
        return sum(map(len, self.buffers))

    def compute_checksums(self) -> None:
        """Write the headers, except for their own checksums."""
        _write_headers(self.addresses, np.frombuffer(self.keys.tobytes(), np.uint8), self.sizes)

    def assign_position(self, segment: Segment, offset: int) -> Entries:
        """Complete the records for a write at `offset`, and return their entries."""
        sizes = np.array(list(map(len, self.buffers)))
        starts = np.array(list(map(get_address, self.buffers)))
        words = _seal_headers(starts, sizes, self.addresses, segment.number, segment.salt, offset)
        entries: Entries = np.frombuffer(words, ENTRY_DTYPE)
        return entries


class ChecksummedBatch(RecordBatch):
    """Records in several buffers, for which the caller has called `write_header`."""

    def __init__(self, keys: Keys, sizes: Integers, addresses: Integers, buffers: list[Bytes]) -> None:
        self.keys, self.sizes, self.addresses, self.buffers = keys, sizes, addresses, buffers

    def compute_checksums(self) -> None:
        pass


def allocate_fragments(offsets: Integers, sizes: Integers) -> Fragments:
    """Return room for the blocks that contain the records at the file positions `offsets`."""
    margins = offsets % BLOCK_BYTES + HEADER_BYTES
    spans = round_up(margins + sizes, BLOCK_BYTES) * (sizes > 0)
    return Fragments(allocate_aligned(int(spans.sum())), spans.cumsum() - spans + margins, sizes.copy())


def read_records(
    segments: Sequence[Segment], offsets: Integers, sizes: Integers, addresses: Integers
) -> tuple[Any, Any]:
    """Read fragments to the `addresses` of `allocate_fragments`, with one release of the GIL.

    `segments` has the segment of each, and equal ones are adjacent. Return for each whether it is intact, and
    whether its read has failed. A missing file is no failed read.
    """
    starts = [row for row, each in enumerate(segments) if not row or each is not segments[row - 1]]
    runs, states = list(itertools.pairwise([*starts, len(segments)])), np.empty(len(segments), np.uint8)
    paths = [np.frombuffer(os.fsencode(segments[start].path) + b"\0", np.uint8) for start in starts]
    rows = [(get_address(path), segments[run[0]].salt, *run) for path, run in zip(paths, runs, strict=True)]
    _read_files(np.array(rows, np.int64).reshape(-1, 4), offsets, sizes, addresses, states)
    for start, end in runs:
        if states[start] == _OPEN_FAILED:
            run = slice(start, end)
            _retry_file(segments[start], offsets[run], sizes[run], addresses[run], states[run])
    return states == _INTACT, states == _READ_FAILED


def _retry_file(
    segment: Segment, offsets: Integers, sizes: Integers, addresses: Integers, states: Bytes
) -> None:
    """A kernel cannot tell why `open` has failed, and `open_direct` handles some of the causes."""
    try:
        descriptor = open_direct(segment.path, os.O_RDONLY)
    except OSError as error:
        states[:] = _INVALID if error.errno == errno.ENOENT else _READ_FAILED
        return
    try:
        _read_records(descriptor, segment.salt, offsets, sizes, addresses, states)
    finally:
        os.close(descriptor)


@numba.njit((types.int64, INTEGERS), cache=IS_CACHE_WRITABLE)
def _allocate_records(key_count: int, sizes: Integers) -> tuple[Bytes, Integers]:
    """Return an aligned buffer whose padding is zero, and the fragments' addresses in it."""
    if not key_count or key_count != len(sizes) or sizes.min() < 1 or (sizes % HEADER_BYTES).any():
        raise ValueError("expected a positive multiple of 64 as the size of each key's fragment")
    ends = (sizes + HEADER_BYTES).cumsum()
    memory = np.empty(ends[-1] + 2 * BLOCK_BYTES, np.uint8)
    buffer = memory[-np.intp(memory.ctypes.data) % BLOCK_BYTES :][: ends[-1] + -ends[-1] % BLOCK_BYTES]
    buffer[ends[-1] :] = 0
    return buffer, np.intp(buffer.ctypes.data) + ends - sizes


@numba.njit(types.void(types.intp, types.intp, types.intp), nogil=True, cache=IS_CACHE_WRITABLE)
def write_header(address: int, key_address: int, size: int) -> None:
    """Write the header before the fragment at `address`, except for the header's own checksum."""
    words = view_memory(address - HEADER_BYTES, 0, HEADER_BYTES // 4, np.uint32)
    words[:] = 0
    words[0], words[1], words[_SIZE_WORD] = _MAGIC_WORD, FORMAT_VERSION, size
    for index in range(4):
        words[_KEY_WORD + index] = load_scalar(key_address + 4 * index, np.uint32)
    checksum = compute_checksum(address, size, 0)
    view_memory(address - HEADER_BYTES, _FRAGMENT_CHECKSUM_OFFSET, 1, np.uint64)[0] = checksum


@numba.njit(
    (INTEGERS, types.Array(types.uint8, 1, "C", readonly=True), INTEGERS), nogil=True, cache=IS_CACHE_WRITABLE
)
def _write_headers(addresses: Integers, key_bytes: Bytes, sizes: Integers) -> None:
    for index, address in enumerate(addresses):
        write_header(address, key_bytes[16 * index :].ctypes.data, sizes[index])


@numba.njit((INTEGERS, INTEGERS, INTEGERS, types.int64, types.int64, types.int64), cache=IS_CACHE_WRITABLE)
def _seal_headers(
    buffer_addresses: Integers,
    buffer_sizes: Integers,
    addresses: Integers,
    number: int,
    salt: int,
    position: int,
) -> Any:
    """Store each header's checksum, and return the words of the entries."""
    entries, buffer = np.empty((len(addresses), 7), np.uint32), 0
    for index, address in enumerate(addresses):
        if not 0 <= address - buffer_addresses[buffer] < buffer_sizes[buffer]:
            position, buffer = position + buffer_sizes[buffer], buffer + 1
        offset = position + address - HEADER_BYTES - buffer_addresses[buffer]
        checksum = compute_checksum(address - HEADER_BYTES, _CHECKED_HEADER_BYTES, salt + offset)
        view_memory(address - HEADER_BYTES, _CHECKED_HEADER_BYTES, 1, np.uint64)[0] = checksum
        header, entry = view_memory(address - HEADER_BYTES, 0, HEADER_BYTES // 4, np.uint32), entries[index]
        for word in range(4):
            entry[word] = header[_KEY_WORD + word]
        entry[4], entry[5], entry[6] = number, offset, header[_SIZE_WORD]
    return entries


@numba.njit(
    (types.intc, types.int64, INTEGERS, INTEGERS, INTEGERS, types.uint8[::1]),
    nogil=True,
    cache=IS_CACHE_WRITABLE,
)
def _read_records(
    descriptor: int, salt: int, offsets: Integers, sizes: Integers, addresses: Integers, states: Bytes
) -> None:
    """Each record has its own read, so that a bad sector does not count against those beside it."""
    for index, offset in enumerate(offsets):
        header, margin = addresses[index] - HEADER_BYTES, offset % BLOCK_BYTES
        end = margin + HEADER_BYTES + sizes[index]
        read_bytes = _read_range(descriptor, header - margin, end + -end % BLOCK_BYTES, offset - margin)
        is_intact = (
            read_bytes >= end
            and compute_checksum(header, _CHECKED_HEADER_BYTES, salt + offset)
            == load_scalar(header + _CHECKED_HEADER_BYTES, np.uint64)
            and compute_checksum(addresses[index], sizes[index], 0)
            == load_scalar(header + _FRAGMENT_CHECKSUM_OFFSET, np.uint64)
        )
        states[index] = _READ_FAILED if read_bytes < 0 else _INTACT if is_intact else _INVALID


@numba.njit(
    (types.int64[:, ::1], INTEGERS, INTEGERS, INTEGERS, types.uint8[::1]), nogil=True, cache=IS_CACHE_WRITABLE
)
def _read_files(
    files: Integers, offsets: Integers, sizes: Integers, addresses: Integers, states: Bytes
) -> None:
    """A row of `files` has the address of a path, the segment's salt, and the range of its records."""
    for file in files:
        run = slice(file[2], file[3])
        descriptor = _open_file(file[0], _READ_FLAGS)
        if descriptor < 0:
            states[run] = _OPEN_FAILED
        else:
            _read_records(descriptor, file[1], offsets[run], sizes[run], addresses[run], states[run])
            libc.close(descriptor)
