"""All profiles of a federation in memory, with the arrays that the search reads."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.kernels import Float32Array, Indexes, compile_kernel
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


class ProfileTable:
    """One row per client. The content depends only on each client's last `set_profile` or `remove_client`."""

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
        self._capacity = 0
        self.reserve_row(0)

    def set_profile(self, client_index: int, data: bytes, ordinal: int) -> None:
        data = upgrade_profile(client_index, data)
        self.reserve_row(client_index)
        self._row_bytes[client_index * PROFILE_SIZE : (client_index + 1) * PROFILE_SIZE] = data[:PROFILE_SIZE]
        self.suffixes[client_index] = data[PROFILE_SIZE:]
        _index_row(*self.arrays, client_index, ordinal)

    def remove_client(self, client_index: int) -> None:
        if client_index < self._capacity and self.arrays.is_eligible[client_index]:
            self.arrays.is_eligible[client_index] = False
            self.arrays.totals["eligible_count"] -= 1

    def reserve_row(self, client_index: int) -> None:
        if client_index < self._capacity:
            return
        # resize() calls realloc, which remaps the pages of a large array instead of copying them, so growth
        # does not pause the event loop. No other view of these arrays outlives a method of Attention.
        self._capacity = (client_index // _GROWTH_ROW_COUNT + 1) * _GROWTH_ROW_COUNT
        rows, ordinals, is_eligible, codes, *_ = self.arrays
        arrays: list[NDArray[Any]] = [rows, ordinals, is_eligible]
        for array in arrays:
            array.resize(self._capacity, refcheck=False)
        codes.resize((self._capacity // CODE_BLOCK_SIZE, *codes.shape[1:]), refcheck=False)
        self._row_bytes = rows.view(np.uint8).data


@compile_kernel
def fold_sketch(sketch: Sketch) -> Float32Array:
    """Return a sketch of the same upload with `CODE_SIZE` elements."""
    code = np.zeros(CODE_SIZE, np.float32)
    for start in range(0, SKETCH_SIZE, CODE_SIZE):
        for index in range(CODE_SIZE):
            code[index] += sketch[start + index]
    return code


@compile_kernel
def _index_row(
    rows: Profiles,
    ordinals: Indexes,
    is_eligible: NDArray[np.bool_],
    codes: Float32Array,
    recent_uploads: Indexes,
    totals: NDArray[np.void],
    client_index: int,
    ordinal: int,
) -> None:
    sketch, total = rows[client_index]["sketch"], totals[0]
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
