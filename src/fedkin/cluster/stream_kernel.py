"""The compiled loop that moves a peer connection's bytes without the GIL. See journal/peer-transport.md.

Python's `ssl` returns after each record of 16 KiB, and takes the GIL again each time. This loop calls the
OpenSSL of pyOpenSSL directly. An *extent* is the address and the size of a buffer.
"""

import errno
import select
import socket
from typing import Any

import llvmlite.binding
import numba
import numpy as np
from cryptography.hazmat.bindings.openssl.binding import Binding
from numba import types
from numpy.typing import NDArray

from fedkin.attention.kernel_cache import IS_CACHE_WRITABLE

SENT, QUEUED = 0, 1
"""Indexes of `counts`: the extents that are completely sent, and those that the loop knows to be queued."""
FAILED = -1

_WANT_READ, _WANT_WRITE = Binding.lib.SSL_ERROR_WANT_READ, Binding.lib.SSL_ERROR_WANT_WRITE
_TCP, _CORK, _POLL_IN, _POLL_OUT = socket.IPPROTO_TCP, socket.TCP_CORK, select.POLLIN, select.POLLOUT
_RETRYABLE_ERRORS = errno.EAGAIN, errno.EINTR
_int: Any = types.intc
_word: Any = types.intp


def get_pointer_value(pointer: Any) -> int:
    """Return the value of a cffi pointer."""
    return int(Binding.ffi.cast("intptr_t", pointer))


def _import_openssl_function(name: str, *argument_types: Any) -> Any:
    """Compiled code refers to the function by a symbol, so that numba can cache it."""
    library = getattr(Binding.lib, name).__self__
    llvmlite.binding.add_symbol(f"fedkin_{name}", get_pointer_value(Binding.ffi.addressof(library, name)))
    return types.ExternalFunction(f"fedkin_{name}", _int(*argument_types))


_ssl_read = _import_openssl_function("SSL_read", _word, _word, _int)
_ssl_write = _import_openssl_function("SSL_write", _word, _word, _int)
_ssl_get_error = _import_openssl_function("SSL_get_error", _word, _int)
_read: Any = types.ExternalFunction("read", _word(_int, _word, _word))
_write: Any = types.ExternalFunction("write", _word(_int, _word, _word))
_poll: Any = types.ExternalFunction("poll", _int(_word, _word, _int))
_set_option: Any = types.ExternalFunction("setsockopt", _int(_int, _int, _int, _word, _int))
_find_errno: Any = types.ExternalFunction("__errno_location", types.CPointer(_int)())  # type: ignore[no-untyped-call]


@numba.njit()
def _transfer_extent(descriptor: int, session: int, extent: NDArray[np.int64], is_write: bool) -> int:
    """Advance `extent` by one call. Return the byte count, 0 if the socket would block, or `FAILED`."""
    address, size = extent[0], extent[1]
    if session:
        count: int = _ssl_write(session, address, size) if is_write else _ssl_read(session, address, size)
        if count <= 0:
            return 0 if _ssl_get_error(session, count) in (_WANT_READ, _WANT_WRITE) else FAILED
    else:
        count = _write(descriptor, address, size) if is_write else _read(descriptor, address, size)
        if count <= 0:
            return 0 if count < 0 and _find_errno()[0] in _RETRYABLE_ERRORS else FAILED
    extent[0] += count
    extent[1] -= count
    return count


@numba.njit()
def _send_available(descriptor: int, session: int, ring: NDArray[np.int64], counts: NDArray[np.int64]) -> int:
    """Return 0 or `FAILED`."""
    # TLS writes each record with its own system call, and these would otherwise be as many packets.
    is_corked = np.ones(1, np.intc)
    _set_option(descriptor, _TCP, _CORK, is_corked.ctypes.data, is_corked.nbytes)
    count = 1
    while count > 0 and counts[SENT] < counts[QUEUED]:
        extent = ring[counts[SENT] % len(ring)]
        count = _transfer_extent(descriptor, session, extent, True)
        counts[SENT] += extent[1] == 0
    is_corked[0] = 0
    _set_option(descriptor, _TCP, _CORK, is_corked.ctypes.data, is_corked.nbytes)
    return min(count, 0)


@numba.njit(  # type: ignore[untyped-decorator]
    _word(_int, _word, _int, types.int64[:, ::1], types.int64[::1], types.int64[:, ::1], types.boolean),
    nogil=True,
    cache=IS_CACHE_WRITABLE,
)
def transfer_bytes(
    descriptor: int,
    session: int,
    event_descriptor: int,
    ring: NDArray[np.int64],
    counts: NDArray[np.int64],
    targets: NDArray[np.int64],
    is_partial: bool,
) -> int:
    """Fill the extents in `targets`, or only read once if `is_partial`. Return the byte count or `FAILED`.

    Meanwhile it sends the extents in `ring`, whose number another thread adds to the eventfd. `descriptor` is
    a non-blocking socket, and `session` is its `SSL` pointer, or 0 without TLS. No extent is empty.
    """
    # Each row is a `struct pollfd`: the descriptor, then the requested and the returned events.
    polled = np.zeros((2, 2), np.intc)
    events = polled.view(np.int16)
    polled[0, 0], polled[1, 0], events[1, 2] = descriptor, event_descriptor, _POLL_IN
    increment = np.zeros(1, np.int64)
    target_index = received_bytes = 0
    is_readable = True
    while True:
        if counts[SENT] < counts[QUEUED] and _send_available(descriptor, session, ring, counts) == FAILED:
            return FAILED
        while is_readable:
            count = _transfer_extent(descriptor, session, targets[target_index], False)
            if count == FAILED:
                return FAILED
            if count == 0:
                break
            received_bytes += count
            target_index += targets[target_index, 1] == 0
            if is_partial or target_index == len(targets):
                return received_bytes
        events[0, 2] = _POLL_IN | (_POLL_OUT if counts[SENT] < counts[QUEUED] else 0)
        _poll(polled.ctypes.data, len(polled), -1)
        is_readable = events[0, 3] & ~_POLL_OUT != 0
        if events[1, 3] and _read(event_descriptor, increment.ctypes.data, increment.nbytes) > 0:
            counts[QUEUED] += increment[0]
