"""This node's slices in memory, for all federations and layouts. See journal/rounds.md.

One hash table maps tagged keys to allocations of any size. Its kernels hold a mutex of their own, so the
thread that receives a frame caches it without the GIL. `fedkin.server.holder.caches` decides what stays.
"""

import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numba
import numpy as np
from numba import types
from numpy.typing import NDArray

from fedkin.compiled import libc
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import INTEGERS, Integers, view_memory
from fedkin.compiled.vectors import CACHE_LINE_SIZE
from fedkin.storage.key_table import ABSENT, KEY_DTYPE, KEY_WORDS, Keys, find_row, remove_row, view_words

ENTRY_DTYPE = np.dtype(
    [("key", KEY_DTYPE)]
    + [(name, "<i8") for name in ("memory", "size", "federation_id", "client_index", "use_tick", "pin_count")]
)
"""A row of the table, which is one cache line."""
_MEMORY, _SIZE, _FEDERATION_ID, _CLIENT_INDEX, _USE_TICK, _PIN_COUNT, _ROW_WORDS = range(2, 9)
# The words of the state. A `pthread_mutex_t` of zeros is unlocked.
_ROWS, _ROW_COUNT, _ENTRY_COUNT, _SIZE_BYTES, _MAX_BYTES, _TICK, _PUT_COUNT, _MUTEX = range(8)
_MUTEX_WORDS = 8
_SAMPLE_COUNT = 32
"""A full cache evicts the least recently used of this many slices."""

CACHE_STATE: Any = types.int64[::1]
_word: Any = types.int64


class SliceCache:
    """Thread-safe. A slice never moves, and a pinned one is never evicted."""

    def __init__(self, max_bytes: int) -> None:
        self.state = np.zeros(_MUTEX + _MUTEX_WORDS, np.int64)
        """The first argument of the kernels."""
        self.state[_MAX_BYTES] = max_bytes
        if not _grow_table(self.state):
            raise MemoryError("cannot allocate the table of the slice cache")
        weakref.finalize(self, _free_table, self.state).atexit = False  # A daemon thread may still use it.

    @property
    def size_bytes(self) -> int:
        return int(self.state[_SIZE_BYTES])

    @property
    def put_count(self) -> int:
        """The number of slices that were ever added."""
        return int(self.state[_PUT_COUNT])

    def contains_keys(self, keys: Keys, slice_size: int) -> NDArray[np.bool_]:
        is_cached: NDArray[np.bool_] = _contains_keys(self.state, view_words(keys), slice_size)
        return is_cached

    @contextmanager
    def pin_slices(self, keys: Keys, slice_size: int) -> Iterator[Integers]:
        """Yield the address of each slice, or 0 if it is not cached."""
        addresses = np.empty(len(keys), np.int64)
        pin_keys(self.state, view_words(keys), slice_size, addresses)
        try:
            yield addresses.copy()
        finally:
            unpin_keys(self.state, view_words(keys), addresses)

    def put_slices(
        self, keys: Keys, federation_id: int, client_indexes: Integers, addresses: Integers, slice_size: int
    ) -> None:
        """Copy the slices at `addresses`, as far as they fit."""
        _put_slices(self.state, view_words(keys), federation_id, client_indexes, addresses, slice_size)

    def evict_keys(self, keys: Keys) -> None:
        _evict_keys(self.state, view_words(keys))

    def copy_entries(self) -> NDArray[np.void]:
        entries: NDArray[np.void] = _copy_entries(self.state).reshape(-1).view(ENTRY_DTYPE)
        return entries


@numba.njit(inline="always")
def _lock_rows(state: Integers) -> Any:
    libc.pthread_mutex_lock(state.ctypes.data + 8 * _MUTEX)
    return _view_rows(state[_ROWS], state[_ROW_COUNT])


@numba.njit(inline="always")
def _unlock_rows(state: Integers) -> None:
    libc.pthread_mutex_unlock(state.ctypes.data + 8 * _MUTEX)


@numba.njit()
def _view_rows(address: int, row_count: int) -> Any:
    return view_memory(_align_address(address), 0, row_count * _ROW_WORDS, np.int64).reshape(-1, _ROW_WORDS)


@numba.njit(inline="always")
def _align_address(address: int) -> int:
    return address + -address % CACHE_LINE_SIZE


@numba.njit((CACHE_STATE,), cache=IS_CACHE_WRITABLE)
def _grow_table(state: Integers) -> bool:
    row_count = max(64, 2 * state[_ROW_COUNT])
    address = libc.malloc(row_count * 8 * _ROW_WORDS + CACHE_LINE_SIZE)
    if not address:
        return False
    rows = _view_rows(address, row_count)
    rows[:, _MEMORY] = ABSENT
    if state[_ROWS]:
        for row in _view_rows(state[_ROWS], state[_ROW_COUNT]):
            if row[_MEMORY] != ABSENT:
                libc.memmove(rows[find_row(rows, row[0], row[1])].ctypes.data, row.ctypes.data, row.nbytes)
    libc.free(state[_ROWS])
    state[_ROWS], state[_ROW_COUNT] = address, row_count
    return True


@numba.njit((CACHE_STATE,), cache=IS_CACHE_WRITABLE)
def _free_table(state: Integers) -> None:
    for row in _view_rows(state[_ROWS], state[_ROW_COUNT]):
        if row[_MEMORY] != ABSENT:
            libc.free(row[_MEMORY])
    libc.free(state[_ROWS])


@numba.njit()
def _evict_row(state: Integers, rows: Integers, index: int) -> None:
    libc.free(rows[index, _MEMORY])
    state[_SIZE_BYTES] -= rows[index, _SIZE]
    state[_ENTRY_COUNT] -= 1
    remove_row(rows, index)


@numba.njit()
def _evict_sampled_row(state: Integers, rows: Integers) -> bool:
    """Return False if every slice is pinned."""
    start, victim, sample_count = np.random.randint(len(rows)), ABSENT, 0
    for offset in range(len(rows)):
        index = start + offset & len(rows) - 1
        if rows[index, _MEMORY] != ABSENT and not rows[index, _PIN_COUNT]:
            if victim == ABSENT or rows[index, _USE_TICK] < rows[victim, _USE_TICK]:
                victim = index
            sample_count += 1
            if sample_count == _SAMPLE_COUNT:
                break
    if victim != ABSENT:
        _evict_row(state, rows, victim)
    return victim != ABSENT


@numba.njit((CACHE_STATE, _word, _word, _word, _word, _word, _word), nogil=True, cache=IS_CACHE_WRITABLE)
def put_slice(
    state: Integers, low: int, high: int, federation_id: int, client_index: int, address: int, size: int
) -> None:
    """`low` and `high` are the words of the key. The mutex is not held during the copy."""
    if size > state[_MAX_BYTES]:
        return
    memory = libc.malloc(size + CACHE_LINE_SIZE)
    while not memory:
        has_evicted = _evict_sampled_row(state, _lock_rows(state))
        _unlock_rows(state)
        if not has_evicted:
            return
        memory = libc.malloc(size + CACHE_LINE_SIZE)
    libc.memmove(_align_address(memory), address, size)
    rows = _lock_rows(state)
    is_added = rows[find_row(rows, low, high), _MEMORY] == ABSENT
    while is_added and state[_SIZE_BYTES] + size > state[_MAX_BYTES]:
        is_added = _evict_sampled_row(state, rows)
    if is_added and (3 * state[_ENTRY_COUNT] < 2 * state[_ROW_COUNT] or _grow_table(state)):
        rows = _view_rows(state[_ROWS], state[_ROW_COUNT])
        row = rows[find_row(rows, low, high)]
        state[_TICK] += 1
        state[_PUT_COUNT] += 1
        state[_ENTRY_COUNT] += 1
        state[_SIZE_BYTES] += size
        row[0], row[1], row[_MEMORY], row[_SIZE] = low, high, memory, size
        row[_FEDERATION_ID], row[_CLIENT_INDEX] = federation_id, client_index
        row[_USE_TICK], row[_PIN_COUNT] = state[_TICK], 0
    else:
        libc.free(memory)
    _unlock_rows(state)


@numba.njit((CACHE_STATE, KEY_WORDS, _word, INTEGERS, INTEGERS, _word), nogil=True, cache=IS_CACHE_WRITABLE)
def _put_slices(
    state: Integers, words: Integers, federation_id: int, clients: Integers, addresses: Integers, size: int
) -> None:
    for index in range(len(words)):
        key = words[index]
        put_slice(state, key[0], key[1], federation_id, clients[index], addresses[index], size)


@numba.njit((CACHE_STATE, KEY_WORDS, _word, types.int64[::1]), nogil=True, cache=IS_CACHE_WRITABLE)
def pin_keys(state: Integers, words: Integers, size: int, addresses: Integers) -> None:
    """Store the address of each slice of `size` bytes, or 0. They are valid until `unpin_keys`."""
    rows = _lock_rows(state)
    state[_TICK] += 1
    for position in range(len(words)):
        index, addresses[position] = find_row(rows, words[position, 0], words[position, 1]), 0
        if rows[index, _MEMORY] != ABSENT and rows[index, _SIZE] == size:
            addresses[position], rows[index, _USE_TICK] = _align_address(rows[index, _MEMORY]), state[_TICK]
            rows[index, _PIN_COUNT] += 1
    _unlock_rows(state)


@numba.njit((CACHE_STATE, KEY_WORDS, types.int64[::1]), nogil=True, cache=IS_CACHE_WRITABLE)
def unpin_keys(state: Integers, words: Integers, addresses: Integers) -> None:
    rows = _lock_rows(state)
    for position in range(len(words)):
        if addresses[position]:
            rows[find_row(rows, words[position, 0], words[position, 1]), _PIN_COUNT] -= 1
    _unlock_rows(state)


@numba.njit((CACHE_STATE, KEY_WORDS, _word), nogil=True, cache=IS_CACHE_WRITABLE)
def _contains_keys(state: Integers, words: Integers, size: int) -> NDArray[np.bool_]:
    is_cached = np.empty(len(words), np.bool_)
    for position in range(len(words)):
        rows = _lock_rows(state)
        index = find_row(rows, words[position, 0], words[position, 1])
        is_cached[position] = rows[index, _MEMORY] != ABSENT and rows[index, _SIZE] == size
        _unlock_rows(state)
    return is_cached


@numba.njit((CACHE_STATE, KEY_WORDS), nogil=True, cache=IS_CACHE_WRITABLE)
def _evict_keys(state: Integers, words: Integers) -> None:
    for position in range(len(words)):
        rows = _lock_rows(state)
        index = find_row(rows, words[position, 0], words[position, 1])
        if rows[index, _MEMORY] != ABSENT and not rows[index, _PIN_COUNT]:
            _evict_row(state, rows, index)
        _unlock_rows(state)


@numba.njit((CACHE_STATE,), nogil=True, cache=IS_CACHE_WRITABLE)
def _copy_entries(state: Integers) -> Integers:
    """Slices that are added meanwhile may be missing: an allocation must not fail under the mutex."""
    entries, count = np.empty((state[_ENTRY_COUNT] + 1024, _ROW_WORDS), np.int64), 0
    rows = _lock_rows(state)
    for index in range(len(rows)):
        if rows[index, _MEMORY] != ABSENT and count < len(entries):
            for word in range(_ROW_WORDS):
                entries[count, word] = rows[index, word]
            count += 1
    _unlock_rows(state)
    return entries[:count]
