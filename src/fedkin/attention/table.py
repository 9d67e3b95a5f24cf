"""All profiles of a federation in memory, with the arrays that the search reads."""

import ctypes
import mmap
import sys
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from fedkin.attention.kernels import Float32Array, Indexes, compile_kernel, compile_short_kernel
from fedkin.attention.profiles import PROFILE_DTYPE, PROFILE_SIZE, PROFILE_VERSION, Profiles, upgrade_profile
from fedkin.attention.sketch import SKETCH_SIZE, Sketch, is_saturated
from fedkin.compiled.vectors import convert_to_pointer

CODE_SIZE = 32
CODE_BLOCK_SIZE = 64
RECENT_UPLOAD_COUNT = 512
UPLOAD_SIZE = 120
"""The size of the caller's description of the upload that a profile belongs to."""
NO_UPLOAD = bytes(UPLOAD_SIZE)
EMPTY_PROFILE = PROFILE_VERSION.to_bytes(2, "little").ljust(PROFILE_SIZE, b"\0")
WRITE_LOCK = threading.RLock()
"""Covers the writes and short reads of all tables, so that one compiled call can write to any of them."""
_GROWTH_ROW_COUNT = 512

_TOTALS_DTYPE = np.dtype([("latest_ordinal", "<i8"), ("row_count", "<i8"), ("eligible_count", "<i8")])

_UPLOAD_DTYPE = np.dtype([("words", "<i8", UPLOAD_SIZE // 8)])
_ARRAY_NAMES = ("rows", "ordinals", "is_eligible", "codes", "recent_uploads", "totals", "uploads")
_HEADER_DTYPE = np.dtype([(name, "<i8") for name in ("writable_count", *_ARRAY_NAMES)])
"""The number of rows that `try_store_profile` may write, and the addresses of the arrays."""


class TableArrays(NamedTuple):
    rows: Profiles
    """All zeros for a client without a profile."""
    ordinals: Indexes
    is_eligible: NDArray[np.bool_]
    """Whether a client can be a neighbor: it has an unsaturated upload and is not removed."""
    codes: Float32Array
    """Smaller sketches, with the axes (block, element, client in the block), so that a scan vectorizes."""
    recent_uploads: Indexes
    """A ring buffer of (ordinal, client), indexed by ordinal."""
    totals: NDArray[np.void]
    members: Indexes
    """All row indexes, sorted by partition. This and `member_ranges` are empty without partitions."""
    member_ranges: Indexes
    """For each row, the start and the stop of its partition in `members`."""


class _Write(NamedTuple):
    profile: bytes
    """A valid profile of the current version, or empty to change only the eligibility."""
    ordinal: int
    upload: bytes
    is_included: bool


class ProfileTable:
    """One row per client. The content depends only on each client's last write.

    A reader holds the table with `lock_arrays`, and may then release the GIL. A writer never waits for it:
    while the table is held, its write is queued. So a reader sees every write that returned before it began,
    and no part of a later one.
    """

    def __init__(self) -> None:
        self.arrays = TableArrays(
            np.zeros(0, PROFILE_DTYPE),
            np.zeros(0, np.int64),
            np.zeros(0, np.bool_),
            np.zeros((0, CODE_SIZE, CODE_BLOCK_SIZE), np.float32),
            np.zeros((RECENT_UPLOAD_COUNT, 2), np.int64),
            np.zeros(1, _TOTALS_DTYPE),
            *_group_members({}, 0),
        )
        self._partitions: dict[int, str] = {}
        self._has_outdated_members = False
        self.suffixes: dict[int, bytes] = {}
        """State of the `fedaghn` rule, which follows the row in a profile's bytes."""
        self.uploads = np.zeros(0, _UPLOAD_DTYPE)
        self._header = np.zeros(_HEADER_DTYPE.itemsize // 8, np.int64)
        self.header_address = self._header.ctypes.data
        self._row_bytes = memoryview(b"")
        self._reader_lock = threading.Lock()
        self._is_held = False
        self._queued_writes: dict[int, _Write] = {}

    def set_profiles(
        self, client_indexes: Sequence[int], profiles: Sequence[bytes], ordinals: Sequence[int]
    ) -> None:
        """Raise `ValueError`, and store nothing, if one of the profiles is invalid."""
        if not len(client_indexes) == len(profiles) == len(ordinals):
            raise ValueError(
                f"got {len(client_indexes)} client indexes, {len(profiles)} profiles and {len(ordinals)} "
                "ordinals; expected equal counts"
            )
        if min(client_indexes, default=0) < 0:  # The kernels check no bounds.
            raise ValueError(f"client indexes must not be negative, got {min(client_indexes)}")
        upgraded = list(map(upgrade_profile, client_indexes, profiles))
        with WRITE_LOCK:
            for client_index, profile, ordinal in zip(client_indexes, upgraded, ordinals, strict=True):
                self.store_profile(int(client_index), profile, int(ordinal), NO_UPLOAD, True)

    def store_profile(
        self, client_index: int, profile: bytes, ordinal: int, upload: bytes, is_included: bool
    ) -> None:
        """`profile` must be valid in the current version, and `upload` must have `UPLOAD_SIZE` bytes."""
        assert client_index >= 0 and len(profile) >= PROFILE_SIZE and len(upload) == UPLOAD_SIZE
        with WRITE_LOCK:
            if self._is_held:
                self._queued_writes[client_index] = _Write(profile, ordinal, upload, is_included)
                return
            self._reserve_row(client_index)
            _store_bytes(self.header_address, client_index, profile, ordinal, upload, is_included)
            if self.suffixes or len(profile) > PROFILE_SIZE:
                self.suffixes.pop(client_index, None)
                if suffix := profile[PROFILE_SIZE:]:
                    self.suffixes[client_index] = suffix
                self._update_writable_count()

    def set_inclusion(self, client_index: int, is_included: bool) -> None:
        """Exclude a client from all selections until its next profile, or undo that."""
        with WRITE_LOCK:
            if self._is_held:
                write = self._queued_writes.get(client_index, _Write(b"", 0, NO_UPLOAD, False))
                self._queued_writes[client_index] = write._replace(is_included=is_included)
            elif client_index < len(self.uploads):
                _update_eligibility(self.header_address, int(client_index), is_included)

    def set_partition(self, client_index: int, partition: str) -> None:
        """A client's candidates are the clients of its partition. The default partition is the empty name."""
        with WRITE_LOCK:
            self._has_outdated_members |= self._partitions.pop(client_index, "") != partition
            if partition:
                self._partitions[client_index] = partition

    def erase_client(self, client_index: int) -> None:
        """Other clients' profiles may still link to the row, so it gets an empty profile."""
        self.store_profile(client_index, EMPTY_PROFILE, 0, NO_UPLOAD, False)

    @contextmanager
    def lock_arrays(self, max_client_index: int) -> Iterator[TableArrays]:
        """Wait for any other reader, and yield arrays that have a row for `max_client_index`."""
        with self._reader_lock:
            with WRITE_LOCK:
                self._reserve_row(max_client_index)
                self._is_held = True
                self._update_writable_count()
                partitions = self._partitions.copy() if self._has_outdated_members else None
                self._has_outdated_members = False
            try:
                if partitions is not None:
                    members, ranges = _group_members(partitions, len(self.uploads))
                    self.arrays = self.arrays._replace(members=members, member_ranges=ranges)
                yield self.arrays
            finally:
                self._release_arrays()

    def describe_arrays(self) -> tuple[int, int, int, int, int]:
        """Return the arguments of `view_table`. They are valid while the caller holds the table."""
        members, ranges = self.arrays.members, self.arrays.member_ranges
        addresses = (members.ctypes.data, ranges.ctypes.data) if len(members) else (0, 0)
        return self.header_address, len(self.uploads), len(members), *addresses

    def get_profile(self, client_index: int) -> bytes:
        """Return the latest profile, or zeros, without waiting for a reader."""
        with WRITE_LOCK:
            if (write := self._queued_writes.get(client_index)) and write.profile:
                return write.profile
            row = bytes(self._row_bytes[client_index * PROFILE_SIZE : (client_index + 1) * PROFILE_SIZE])
            return (row or bytes(PROFILE_SIZE)) + self.suffixes.get(client_index, b"")

    def is_row_complete(self, client_index: int) -> bool:
        """Whether `arrays.rows` has the whole result of `get_profile`. The caller holds `WRITE_LOCK`."""
        return client_index not in self._queued_writes and client_index not in self.suffixes

    def get_sketches(self, client_indexes: Sequence[int]) -> Float32Array:
        data = b"".join([self.get_profile(client_index)[:PROFILE_SIZE] for client_index in client_indexes])
        return np.frombuffer(data, PROFILE_DTYPE)["sketch"].astype(np.float32)

    def _release_arrays(self) -> None:
        with WRITE_LOCK:
            self._is_held = False
            self._update_writable_count()
            writes, self._queued_writes = self._queued_writes, {}
            for client_index, write in writes.items():
                if write.profile:
                    self.store_profile(client_index, *write)
                else:
                    self.set_inclusion(client_index, write.is_included)

    def _update_writable_count(self) -> None:
        self._header[0] = 0 if self._is_held or self.suffixes else len(self.uploads)

    def _reserve_row(self, client_index: int) -> None:
        """The arrays move, so no view of them may be used without holding the table or `WRITE_LOCK`."""
        if client_index < len(self.uploads):
            return
        capacity = (client_index // _GROWTH_ROW_COUNT + 1) * _GROWTH_ROW_COUNT
        rows, ordinals, is_eligible, codes, *_ = self.arrays
        self._has_outdated_members |= bool(self._partitions)
        try:
            _grow_array(codes, capacity // CODE_BLOCK_SIZE)
            for array in (ordinals, is_eligible, rows, self.uploads):
                _grow_array(array, capacity)
        finally:  # After a `MemoryError`, some of the arrays have moved.
            self._row_bytes = rows.view(np.uint8).data
            self._header[1:] = [array.ctypes.data for array in (*self.arrays[:-2], self.uploads)]
        self._update_writable_count()


def _group_members(partitions: dict[int, str], row_count: int) -> tuple[Indexes, Indexes]:
    """Return the fields `members` and `member_ranges` of `TableArrays`."""
    numbers = {name: number for number, name in enumerate(set(partitions.values()), 1)}
    keys = np.zeros(max(row_count, max(partitions) + 1) if partitions else 0, np.int64)
    keys[list(partitions)] = list(map(numbers.__getitem__, partitions.values()))
    counts = np.bincount(keys := keys[:row_count])
    stops = counts.cumsum()
    return np.argsort(keys, kind="stable"), np.column_stack([stops - counts, stops])[keys]


@numba.njit(inline="always")
def can_be_candidate(table: TableArrays, client_index: int, other: int) -> Any:
    ranges = table.member_ranges
    return table.is_eligible[other] and (not len(ranges) or ranges[client_index, 0] == ranges[other, 0])


def _grow_array(array: NDArray[Any], length: int) -> None:
    """Append zeros in place. On Linux they take neither time nor memory until they are written.

    `resize` calls realloc, which remaps the pages of a large array instead of copying them. It fills the new
    part only if the array is writeable, and private pages read as zeros after `MADV_DONTNEED`.
    """
    old_bytes = array.nbytes
    array.flags.writeable = False
    try:
        array.resize((length, *array.shape[1:]), refcheck=False)
    finally:
        array.flags.writeable = True
    added = array.reshape(-1).view(np.uint8)[old_bytes:]
    start = -added.ctypes.data % mmap.PAGESIZE
    size = max(0, len(added) - start) // mmap.PAGESIZE * mmap.PAGESIZE
    if sys.platform != "linux" or ctypes.CDLL(None).madvise(
        ctypes.c_void_p(added.ctypes.data + start), ctypes.c_size_t(size), mmap.MADV_DONTNEED
    ):
        size = 0
    added[:start] = added[start + size :] = 0


@compile_kernel
def fold_sketch(sketch: Sketch) -> Float32Array:
    """Return a sketch of the same upload with `CODE_SIZE` elements."""
    code = np.zeros(CODE_SIZE, np.float32)
    for start in range(0, SKETCH_SIZE, CODE_SIZE):
        for index in range(CODE_SIZE):
            code[index] += sketch[start + index]
    return code


@numba.njit(inline="always")
def view_array(address: int, shape: int | tuple[int, ...], dtype: Any) -> Any:
    return numba.carray(convert_to_pointer(np.intp(address)), shape, dtype)  # type: ignore[attr-defined]


@compile_kernel
def view_table(
    header_address: int, row_count: int, member_count: int, members_address: int, ranges_address: int
) -> TableArrays:
    """So one call of a kernel can read any number of tables."""
    header = view_array(header_address, 1, _HEADER_DTYPE)[0]
    return TableArrays(
        view_array(header["rows"], row_count, PROFILE_DTYPE),
        view_array(header["ordinals"], row_count, np.int64),
        view_array(header["is_eligible"], row_count, np.bool_),
        view_array(header["codes"], (row_count // CODE_BLOCK_SIZE, CODE_SIZE, CODE_BLOCK_SIZE), np.float32),
        view_array(header["recent_uploads"], (RECENT_UPLOAD_COUNT, 2), np.int64),
        view_array(header["totals"], 1, _TOTALS_DTYPE),
        view_array(members_address, member_count, np.int64),
        view_array(ranges_address, (member_count, 2), np.int64),
    )


@compile_short_kernel
def try_store_profile(
    header_address: int,
    client_index: int,
    profile_address: int,
    ordinal: int,
    upload_address: int,
    is_included: bool,
) -> bool:
    """The caller holds `WRITE_LOCK`. If this returns False, it must call `ProfileTable.store_profile`."""
    if client_index >= view_array(header_address, 1, _HEADER_DTYPE)[0]["writable_count"]:
        return False
    _store_row(header_address, client_index, profile_address, ordinal, upload_address, is_included)
    return True


@compile_short_kernel
def _store_bytes(
    header_address: int, client_index: int, profile: bytes, ordinal: int, upload: bytes, is_included: bool
) -> None:
    profile_address: Any = np.intp(np.frombuffer(profile, np.uint8).ctypes.data)
    upload_address: Any = np.intp(np.frombuffer(upload, np.uint8).ctypes.data)
    _store_row(header_address, client_index, profile_address, ordinal, upload_address, is_included)


@compile_short_kernel
def _store_row(
    header_address: int,
    client_index: int,
    profile_address: int,
    ordinal: int,
    upload_address: int,
    is_included: bool,
) -> None:
    header, count = view_array(header_address, 1, _HEADER_DTYPE)[0], client_index + 1
    rows, total = (
        view_array(header["rows"], count, PROFILE_DTYPE),
        view_array(header["totals"], 1, _TOTALS_DTYPE)[0],
    )
    rows[client_index] = view_array(profile_address, 1, PROFILE_DTYPE)[0]
    uploads = view_array(header["uploads"], count, _UPLOAD_DTYPE)
    uploads[client_index] = view_array(upload_address, 1, _UPLOAD_DTYPE)[0]
    view_array(header["ordinals"], count, np.int64)[client_index] = ordinal
    code, (block, column) = fold_sketch(rows[client_index]["sketch"]), divmod(client_index, CODE_BLOCK_SIZE)
    codes = view_array(header["codes"], (block + 1) * CODE_SIZE * CODE_BLOCK_SIZE, np.float32)
    for index in range(CODE_SIZE):
        codes[(block * CODE_SIZE + index) * CODE_BLOCK_SIZE + column] = code[index]
    _update_eligibility(header_address, client_index, is_included)
    total["latest_ordinal"] = max(total["latest_ordinal"], ordinal)
    total["row_count"] = max(total["row_count"], count)
    recent = view_array(header["recent_uploads"] + ordinal % RECENT_UPLOAD_COUNT * 16, 2, np.int64)
    if ordinal >= recent[0]:
        recent[0], recent[1] = ordinal, client_index


@compile_short_kernel
def _update_eligibility(header_address: int, client_index: int, is_included: bool) -> None:
    header, count = view_array(header_address, 1, _HEADER_DTYPE)[0], client_index + 1
    row = view_array(header["rows"], count, PROFILE_DTYPE)[client_index]
    is_eligible = view_array(header["is_eligible"], count, np.bool_)
    total = view_array(header["totals"], 1, _TOTALS_DTYPE)[0]
    total["eligible_count"] -= is_eligible[client_index]
    is_eligible[client_index] = is_included and row["version"] != 0 and not is_saturated(row["sketch"])
    total["eligible_count"] += is_eligible[client_index]
