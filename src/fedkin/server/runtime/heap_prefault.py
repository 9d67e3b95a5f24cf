"""Faults in the pages by which malloc extends the heap, before an allocation reaches them.

Otherwise malloc's own write of a chunk header takes the fault, while it holds the lock of the only arena.
In a virtual machine a new huge page can take 6 ms, and the holder of the GIL waits for that lock.
See journal/vendor-bottleneck.md.
"""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numba
import numpy as np
from numba import types
from numpy.typing import NDArray

from fedkin.compiled import libc
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE

_POLL_INTERVAL_US = 20_000
_HUGE_PAGE_BYTES = 2 * 2**20
_MADV_POPULATE_WRITE = 23
"""It changes no data, and fails without an effect on an unmapped range or before Linux 5.14."""

_sbrk: Any = types.ExternalFunction("sbrk", types.intp(types.intp))
_madvise: Any = types.ExternalFunction("madvise", types.intc(types.intp, types.intp, types.intc))


@contextmanager
def prefault_heap() -> Iterator[None]:
    is_stopping = np.zeros(1, np.int64)
    thread = threading.Thread(target=_populate_new_pages, args=(is_stopping,), name="heap-prefault")
    thread.start()
    try:
        yield
    finally:
        is_stopping[0] = True
        thread.join()


@numba.njit((types.int64[::1],), nogil=True, cache=IS_CACHE_WRITABLE)
def _populate_new_pages(is_stopping: NDArray[np.int64]) -> None:
    """Each call of `madvise` blocks `mmap` and `brk`, so it covers one huge page."""
    address = _sbrk(0) & -_HUGE_PAGE_BYTES
    while not is_stopping[0]:
        heap_end = _sbrk(0) & -_HUGE_PAGE_BYTES
        if address < heap_end:
            _madvise(address, _HUGE_PAGE_BYTES, _MADV_POPULATE_WRITE)
            address += _HUGE_PAGE_BYTES
        else:
            address = heap_end
            libc.usleep(_POLL_INTERVAL_US)
