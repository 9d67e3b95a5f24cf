"""Blends the rows of any federations from the slice cache, in one call without the GIL."""

import numba
import numpy as np
from numba import types
from numpy.typing import NDArray

from fedkin.attention.blend import blend_row
from fedkin.compiled import libc
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import INTEGERS, Integers
from fedkin.server.holder.cache import CACHE_STATE, pin_keys, unpin_keys
from fedkin.storage.key_table import KEY_WORDS

_POLL_INTERVAL_US = 150
_MAX_WAIT_US = 10_000
"""After this time the caller looks for the awaited inputs on the disk, since they may not fit the cache."""


# Unlike NumPy, it keeps the GIL, for less time than a thread needs to get it back.
@numba.njit((KEY_WORDS, types.int64), cache=IS_CACHE_WRITABLE)
def start_inputs(input_words: Integers, tag: int) -> tuple[Integers, NDArray[np.bool_], NDArray[np.bool_]]:
    """Return `key_words`, `is_awaited` and `is_uncached` for rows of `UPLOAD_DTYPE`."""
    key_words, is_awaited = np.empty((len(input_words), 2), np.int64), np.empty(len(input_words), np.bool_)
    for index, words in enumerate(input_words):
        key_words[index, 0], key_words[index, 1] = words[0] & ~255 | tag, words[1]
        is_awaited[index] = words[2] == 0
    return key_words, is_awaited, np.ones(len(input_words), np.bool_)


@numba.njit(
    (
        CACHE_STATE,
        types.int64[:, ::1],
        INTEGERS,
        INTEGERS,
        KEY_WORDS,
        types.Array(types.float64, 1, "C", readonly=True),
        types.boolean[::1],
        types.boolean[::1],
    ),
    nogil=True,
    cache=IS_CACHE_WRITABLE,
)
def blend_cached_rows(
    cache: Integers,
    formats: Integers,
    outputs: Integers,
    input_counts: Integers,
    key_words: Integers,
    weights: NDArray[np.float64],
    is_awaited: NDArray[np.bool_],
    is_uncached: NDArray[np.bool_],
) -> int:
    """Try each row that has an `is_uncached` input, update those flags, and return the rows still open.

    A row of `formats` is the address of a program of `create_blend_program`, or 0, and the slice size.
    """
    open_count = waited_us = end = 0
    for row, count in enumerate(input_counts):
        start, end = end, end + count
        addresses, row_weights = np.empty(count, np.int64), weights[start:end].copy()
        is_open = bool(is_uncached[start:end].any())
        while is_open and formats[row, 0]:
            pin_keys(cache, key_words[start:end], formats[row, 1], addresses)
            is_open = should_wait = False
            for index in range(count):
                is_uncached[start + index] = not addresses[index]
                is_open |= is_uncached[start + index]
                should_wait |= is_uncached[start + index] and is_awaited[start + index]
            if not is_open:
                blend_row(formats[row, 0], addresses.view(np.uintp), row_weights, outputs[row])
            unpin_keys(cache, key_words[start:end], addresses)
            if not should_wait or waited_us >= _MAX_WAIT_US:
                break
            delay_us = _POLL_INTERVAL_US + waited_us // 4
            libc.usleep(delay_us)
            waited_us += delay_us
        open_count += is_open
    return open_count
