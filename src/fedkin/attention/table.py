"""All profiles of a federation in memory, with the arrays that the search reads."""

import ctypes
import mmap
import sys
import threading
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.kernels import Float32Array, Indexes, compile_kernel, compile_short_kernel
from fedkin.attention.profiles import PROFILE_DTYPE, PROFILE_SIZE, Profiles, upgrade_profile
from fedkin.attention.sketch import SKETCH_SIZE, Sketch, is_saturated

CODE_SIZE = 32
CODE_BLOCK_SIZE = 64
RECENT_UPLOAD_COUNT = 512
_GROWTH_ROW_COUNT = 512

_TOTALS_DTYPE = np.dtype([("latest_ordinal", "<i8"), ("row_count", "<i8"), ("eligible_count", "<i8")])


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


class _Write(NamedTuple):
    client_indexes: list[int]
    profiles: list[bytes]
    """Valid profiles of the current version. Empty if the write removes the clients."""
    clients_and_ordinals: Indexes | None = None
    uploads: Sequence[Any] = ()


class ProfileTable:
    """One row per client. The content depends only on each client's last write.

    A reader holds the table with `lock_arrays`, and may then release the GIL. A writer never waits: while
    the table is held, its write is queued. So a reader sees every write that returned before it began,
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
        )
        self.suffixes: dict[int, bytes] = {}
        """State of the `fedaghn` rule, which follows the row in a profile's bytes."""
        self.uploads: dict[int, Any] = {}
        """The caller's handle for the upload that each row describes."""
        self._lock = threading.Lock()
        self._growth_lock = threading.Lock()
        self._queued_writes: deque[_Write] = deque()
        self._reserve_row(0)

    def set_profiles(
        self,
        client_indexes: Sequence[int],
        profiles: Sequence[bytes],
        ordinals: Sequence[int],
        uploads: Sequence[Any],
    ) -> None:
        """Raise `ValueError`, and store nothing, if one of the profiles is invalid."""
        if not len(client_indexes) == len(profiles) == len(ordinals) == len(uploads):
            raise ValueError(
                f"got {len(client_indexes)} client indexes, {len(profiles)} profiles, {len(ordinals)} "
                f"ordinals and {len(uploads)} uploads; expected equal counts"
            )
        if min(client_indexes, default=0) < 0:  # The kernels check no bounds.
            raise ValueError(f"client indexes must not be negative, got {min(client_indexes)}")
        if profiles:
            upgraded = list(map(upgrade_profile, client_indexes, profiles))
            clients_and_ordinals = np.array([client_indexes, ordinals], np.int64)
            self._queued_writes.append(_Write(list(client_indexes), upgraded, clients_and_ordinals, uploads))
            self._flush_unless_locked()

    def remove_client(self, client_index: int) -> None:
        self._queued_writes.append(_Write([client_index], []))
        self._flush_unless_locked()

    @contextmanager
    def lock_arrays(self, max_client_index: int) -> Iterator[TableArrays]:
        """Wait for any other reader, and yield arrays that have a row for `max_client_index`."""
        try:
            with self._lock:
                self._flush_writes()
                self._reserve_row(max_client_index)
                yield self.arrays
        finally:
            self._flush_unless_locked()

    def get_sketches(self, client_indexes: Sequence[int]) -> Float32Array:
        """Return the latest sketch of each client without waiting for a reader."""
        writes = self._queued_writes.copy()
        with self._growth_lock:
            sketches = _copy_sketches(self.arrays.rows, np.array(client_indexes, np.int64))
        for write in writes:
            for client_index, profile in zip(write.client_indexes, write.profiles, strict=False):
                sketch = np.frombuffer(profile, PROFILE_DTYPE, 1)["sketch"]
                sketches[np.equal(client_indexes, client_index)] = sketch
        return sketches

    def _flush_unless_locked(self) -> None:
        if self._queued_writes and self._lock.acquire(blocking=False):
            try:
                self._flush_writes()
            finally:
                self._lock.release()

    def _flush_writes(self) -> None:
        while self._queued_writes:
            client_indexes, profiles, clients_and_ordinals, uploads = self._queued_writes[0]
            if clients_and_ordinals is not None:
                self._reserve_row(max(client_indexes))
                for client_index, profile in zip(client_indexes, profiles, strict=True):
                    self.suffixes[client_index] = profile[PROFILE_SIZE:]
                self.uploads.update(zip(client_indexes, uploads, strict=True))
                data = b"".join([profile[:PROFILE_SIZE] for profile in profiles])
                _store_rows(*self.arrays, data, clients_and_ordinals)
            else:
                self._remove_row(client_indexes[0])
            self._queued_writes.popleft()  # Not earlier, since `get_sketches` must find the write.

    def _remove_row(self, client_index: int) -> None:
        if client_index < len(self.arrays.rows) and self.arrays.is_eligible[client_index]:
            self.arrays.is_eligible[client_index] = False
            self.arrays.totals["eligible_count"] -= 1

    def _reserve_row(self, client_index: int) -> None:
        if client_index < len(self.arrays.rows):
            return
        # No view of these arrays is used without the lock or the GIL.
        capacity = (client_index // _GROWTH_ROW_COUNT + 1) * _GROWTH_ROW_COUNT
        rows, ordinals, is_eligible, codes, *_ = self.arrays
        _grow_array(codes, capacity // CODE_BLOCK_SIZE)
        _grow_array(ordinals, capacity)
        _grow_array(is_eligible, capacity)
        with self._growth_lock:  # `get_sketches` must not see the new rows before they are zeros.
            _grow_array(rows, capacity)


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


@compile_short_kernel
def _store_rows(
    rows: Profiles,
    ordinals: Indexes,
    is_eligible: NDArray[np.bool_],
    codes: Float32Array,
    recent_uploads: Indexes,
    totals: NDArray[np.void],
    data: bytes,
    clients_and_ordinals: Indexes,
) -> None:
    profiles, total = np.frombuffer(data, PROFILE_DTYPE), totals[0]
    for position in range(len(profiles)):
        client_index, ordinal = clients_and_ordinals[0, position], clients_and_ordinals[1, position]
        rows[client_index] = profiles[position]
        sketch = profiles[position]["sketch"]
        code = fold_sketch(sketch)
        for index in range(CODE_SIZE):
            codes[client_index // CODE_BLOCK_SIZE, index, client_index % CODE_BLOCK_SIZE] = code[index]
        ordinals[client_index] = ordinal
        total["eligible_count"] -= is_eligible[client_index]
        is_eligible[client_index] = not is_saturated(sketch)
        total["eligible_count"] += is_eligible[client_index]
        total["latest_ordinal"] = max(total["latest_ordinal"], ordinal)
        total["row_count"] = max(total["row_count"], client_index + 1)
        recent = recent_uploads[ordinal % RECENT_UPLOAD_COUNT]
        if ordinal >= recent[0]:
            recent[0], recent[1] = ordinal, client_index


@compile_short_kernel
def _copy_sketches(rows: Profiles, client_indexes: Indexes) -> Float32Array:
    """Holds the GIL, unlike NumPy's indexing, so that no writer can move `rows` meanwhile."""
    sketches = np.zeros((len(client_indexes), SKETCH_SIZE), np.float32)
    for position, client_index in enumerate(client_indexes):
        if client_index < len(rows):
            sketch = rows[client_index]["sketch"]
            for index in range(SKETCH_SIZE):
                sketches[position, index] = sketch[index]
    return sketches
