"""A hash table from 16-byte keys to rows of integers, whose operations take arrays."""

import random
from typing import Any, TypeAlias

import numba
import numpy as np
from numba import types
from numpy.typing import NDArray

from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import Integers

KEY_DTYPE = np.dtype("V16")
Keys: TypeAlias = NDArray[np.void]
ABSENT = -1

_MULTIPLIERS = np.uint64(0x9E3779B97F4A7C15), np.uint64(0xC2B2AE3D27D4EB4F)
_WORD_PAIR = np.dtype((np.int64, 2))
_ROWS: Any = types.int64[:, ::1]
KEY_WORDS: Any = types.Array(types.int64, 2, "A", readonly=True)


class KeyTable:
    """Open addressing with linear probing. A row is a key's two words and its values. Not thread-safe."""

    def __init__(self, value_count: int) -> None:
        self._rows = np.full((16, 2 + value_count), ABSENT)
        self._count = 0
        # All nodes store the same keys, and should not all grow their tables at the same moment.
        self._max_load = random.uniform(0.6, 0.8)

    def __len__(self) -> int:
        return self._count

    def get_values(self, keys: Keys) -> Integers:
        """Return one row for each key. It starts with `ABSENT` for a key that is not in the table."""
        values: Integers = _get_values(self._rows, view_words(keys))
        return values

    def find_absent(self, keys: Keys) -> Integers:
        """Return the indexes of the keys that are not in the table."""
        indexes: Integers = _find_absent(self._rows, view_words(keys))
        return indexes

    def set_values(self, keys: Keys, values: Integers) -> None:
        """Of repeated keys, the last one counts."""
        self._insert_keys(keys, values, True)

    def add_absent(self, keys: Keys, values: Integers) -> Integers:
        """Add the keys that are not in the table yet, and return their indexes."""
        return self._insert_keys(keys, values, False)

    def remove_keys(self, keys: Keys) -> None:
        self._count -= _remove_keys(self._rows, view_words(keys))

    def copy_keys(self) -> Keys:
        keys: Keys = self._rows[:, :2].view(KEY_DTYPE)[:, 0][self._rows[:, 2] != ABSENT]
        return keys

    def copy_items(self) -> tuple[Keys, Integers]:
        rows = self._rows[self._rows[:, 2] != ABSENT]
        return np.ascontiguousarray(rows[:, :2]).view(KEY_DTYPE).reshape(-1), rows[:, 2:]

    def _insert_keys(self, keys: Keys, values: Integers, should_replace: bool) -> Integers:
        required_count = (self._count + len(keys)) / self._max_load
        if required_count > len(self._rows):
            self._rows = _resize_rows(self._rows, 2 ** int(required_count).bit_length())
        indexes: Integers = _insert_keys(self._rows, view_words(keys), values, should_replace)
        self._count += len(indexes)
        return indexes


def view_words(keys: Keys) -> Integers:
    return keys.view(_WORD_PAIR)


@numba.njit(inline="always")
def _hash_key(low: int, high: int) -> Any:
    mixed = (np.uint64(low) * _MULTIPLIERS[0] ^ np.uint64(high)) * _MULTIPLIERS[1]
    return np.int64((mixed ^ mixed >> np.uint64(32)) * _MULTIPLIERS[0] >> np.uint64(32))


@numba.njit(inline="always")
def find_row(rows: Integers, low: int, high: int) -> Any:
    """Return the key's row, or the free row at which it belongs."""
    index = _hash_key(low, high) & len(rows) - 1
    while rows[index, 2] != ABSENT and (rows[index, 0] != low or rows[index, 1] != high):
        index = index + 1 & len(rows) - 1
    return index


@numba.njit(inline="always")
def _copy_row(target: Integers, source: Integers) -> None:
    for column in range(len(source)):
        target[column] = source[column]


@numba.njit()
def remove_row(rows: Integers, gap: int) -> None:
    """Each later row of the run moves into the gap, unless its probe starts after the gap."""
    mask = len(rows) - 1
    later = gap + 1 & mask
    while rows[later, 2] != ABSENT:
        if later - _hash_key(rows[later, 0], rows[later, 1]) & mask >= later - gap & mask:
            _copy_row(rows[gap], rows[later])
            gap = later
        later = later + 1 & mask
    rows[gap, 2:] = ABSENT


# The next four kernels keep the GIL, since they take less time than a thread needs to get it back.
@numba.njit((_ROWS, KEY_WORDS), cache=IS_CACHE_WRITABLE)
def _get_values(rows: Integers, words: Integers) -> Integers:
    values = np.empty((len(words), rows.shape[1] - 2), np.int64)
    for index in range(len(words)):
        _copy_row(values[index], rows[find_row(rows, words[index, 0], words[index, 1]), 2:])
    return values


@numba.njit((_ROWS, KEY_WORDS), cache=IS_CACHE_WRITABLE)
def _find_absent(rows: Integers, words: Integers) -> Integers:
    return np.flatnonzero(_get_values(rows, words)[:, 0] == ABSENT)


@numba.njit((_ROWS, KEY_WORDS, KEY_WORDS, types.boolean), cache=IS_CACHE_WRITABLE)
def _insert_keys(rows: Integers, words: Integers, values: Integers, should_replace: bool) -> Integers:
    """Return the indexes of the new keys."""
    is_new = np.empty(len(words), np.bool_)
    for index in range(len(words)):
        row = rows[find_row(rows, words[index, 0], words[index, 1])]
        is_new[index] = row[2] == ABSENT
        if is_new[index] or should_replace:
            _copy_row(row, words[index])
            _copy_row(row[2:], values[index])
    return np.flatnonzero(is_new)


@numba.njit((_ROWS, KEY_WORDS), cache=IS_CACHE_WRITABLE)
def _remove_keys(rows: Integers, words: Integers) -> int:
    """Return the number of removed keys."""
    removed_count = 0
    for index in range(len(words)):
        row = find_row(rows, words[index, 0], words[index, 1])
        if rows[row, 2] != ABSENT:
            remove_row(rows, row)
            removed_count += 1
    return removed_count


@numba.njit((_ROWS, types.int64), nogil=True, cache=IS_CACHE_WRITABLE)
def _resize_rows(rows: Integers, row_count: int) -> Integers:
    resized = np.full((row_count, rows.shape[1]), ABSENT)
    for row in rows:
        if row[2] != ABSENT:
            _copy_row(resized[find_row(resized, row[0], row[1])], row)
    return resized
