"""A blocking connection between two nodes, which moves many buffers in one call without the GIL."""

import ctypes
import socket
import threading
import weakref
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeAlias

import llvmlite.binding
import numba
import numpy as np
from numba import types
from numpy.typing import NDArray
from prometheus_client import Counter

from fedkin.cluster.network.libssl import (
    BIO_CTRL_FLUSH,
    BIO_FLAGS_SHOULD_RETRY,
    BIO_TYPE_SOCKET,
    RECORD_BYTES,
    BioChain,
    TlsContext,
    libssl,
    pop_error,
)
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.protocol.schema import Buffer

Extents: TypeAlias = NDArray[np.int64]
"""Shape (n, 2): the address and the size of each buffer. The caller keeps the buffers alive."""

NO_EXTENTS: Extents = np.empty((0, 2), np.int64)
KEY_LIFETIME_BYTES = 2**34
"""Each end renews its sending key after this much, which is at most 2^21 records. RFC 8446 allows 2^24.5."""
SENT_BYTES = Counter("fedkin_peer_sent_bytes", "Bytes sent to other nodes, without etcd's traffic.")
_CROSS_ZONE_BYTES = Counter(
    "fedkin_cross_zone_sent_bytes", "Bytes sent to nodes in other zones, without etcd's traffic."
)

_int: Any = types.intc
_word: Any = types.intp
_array: Any = types.Array


class ProtocolError(ConnectionError):
    """TLS, the membership handshake or the framing failed. Unlike a lost connection, this is logged."""


def import_function(name: str, signature: Any) -> Any:
    """Compiled code refers to the function by a symbol, so that numba can cache it."""
    llvmlite.binding.add_symbol(f"fedkin_{name}", ctypes.cast(libssl[name], ctypes.c_void_p).value)
    return types.ExternalFunction(f"fedkin_{name}", signature)


_read = import_function("BIO_read", _int(_word, _word, _int))
_write = import_function("BIO_write", _int(_word, _word, _int))
_control = import_function("BIO_ctrl", _word(_word, _int, _word, _word))
_find_type = import_function("BIO_find_type", _word(_word, _int))
_test_flags = import_function("BIO_test_flags", _int(_word, _int))


@numba.njit()
def _move_extents(bio: int, extents: Extents, is_write: bool) -> bool:
    for index in range(len(extents)):
        address, size = extents[index, 0], extents[index, 1]
        while size > 0:
            count = min(size, 2**30)
            count = _write(bio, address, count) if is_write else _read(bio, address, count)
            if count > 0:
                address, size = address + count, size - count
            elif not _test_flags(bio, BIO_FLAGS_SHOULD_RETRY):  # It is set if a signal interrupted the call.
                return False
    return True


@numba.njit(  # type: ignore[untyped-decorator]
    _word(_word, *[_array(types.int64, 2, "A", readonly=True)] * 2), nogil=True, cache=IS_CACHE_WRITABLE
)
def transfer_extents(bio: int, sent: Extents, received: Extents) -> int:
    """Return the number of bytes sent, or -1."""
    if not _move_extents(bio, sent, True):
        return -1
    while len(sent) and _control(bio, BIO_CTRL_FLUSH, 0, 0) <= 0:
        # Before OpenSSL 3.2, a flush does not pass the socket's flag up the chain.
        if not _test_flags(_find_type(bio, BIO_TYPE_SOCKET), BIO_FLAGS_SHOULD_RETRY):
            return -1
    return sent[:, 1].sum() if _move_extents(bio, received, False) else -1


@numba.njit((types.int64[:, ::1], _word, _array(types.uint8, 1, "C", readonly=True)), cache=IS_CACHE_WRITABLE)
def _set_extent(extents: Extents, index: int, data: NDArray[np.uint8]) -> None:
    extents[index, 0], extents[index, 1] = data.ctypes.data, len(data)


def get_extents(*buffers: Buffer | NDArray[Any]) -> Extents:
    """Return the extents of bytes and of C-contiguous arrays of any dtype and shape."""
    extents = np.empty((len(buffers), 2), np.int64)
    for index, buffer in enumerate(buffers):
        _set_extent(extents, index, np.frombuffer(buffer, np.uint8))
    return extents


class Channel:
    """One thread uses it at a time. Every failure closes it and raises `ConnectionError`."""

    def __init__(
        self, connection: socket.socket, context: TlsContext | None = None, host: str | None = None
    ) -> None:
        """Take ownership of a connected socket. `host` is the server's name, or None on the server."""
        connection.setblocking(True)
        self.closed = threading.Event()
        self.is_cross_zone = False
        self.peer_index = -1
        """Of the node that has opened an accepted channel, after its handshake."""
        self._socket = connection
        self._chain = BioChain(connection.fileno(), context, host)
        self._use_lock, self._close_lock = threading.Lock(), threading.Lock()
        self._key_usage_bytes = 0
        self._reply = np.zeros(1, np.uint64)
        self._reply_extents = get_extents(self._reply)

    def transfer(self, sent: Extents, received: Extents) -> None:
        """Send all of `sent`, then fill all of `received`, with one release of the GIL."""
        self._run_operation(transfer_extents, sent, received)

    def request_integer(self, sent: Extents) -> int:
        """Send all of `sent`, and return the 8 bytes of the reply."""
        self._run_operation(transfer_extents, sent, self._reply_extents)
        return int(self._reply.item())

    def run_kernel(self, kernel: Callable[..., int], *arguments: Any, record_count: int) -> None:
        """Run a compiled loop of `transfer_extents` that sends at most `record_count` small records.

        It takes the BIO, the socket's descriptor and `arguments`, and returns like `transfer_extents`.
        """
        self._key_usage_bytes += record_count * RECORD_BYTES
        self._run_operation(lambda bio: kernel(bio, self._socket.fileno(), *arguments))

    def disable_blocking(self) -> None:
        """Use `send_now` and `receive_now` instead of `transfer`. They keep the GIL."""
        self._socket.setblocking(False)

    def send_now(self, data: bytes) -> None:
        """Fail if the socket has no room for `data`."""

        def send(bio: int) -> int:
            is_buffered = libssl.BIO_write(bio, data, len(data)) == len(data)
            return len(data) if is_buffered and libssl.BIO_ctrl(bio, BIO_CTRL_FLUSH, 0, None) > 0 else -1

        self._run_operation(send)

    def receive_now(self) -> bytes:
        """Return up to `RECORD_BYTES` of what has arrived, which may be nothing."""
        buffer, count = ctypes.create_string_buffer(RECORD_BYTES), 0

        def receive(bio: int) -> int:
            nonlocal count
            count = libssl.BIO_read(bio, buffer, len(buffer))
            return 0 if count > 0 or libssl.BIO_test_flags(bio, BIO_FLAGS_SHOULD_RETRY) else -1

        self._run_operation(receive)
        return ctypes.string_at(buffer, max(count, 0))

    def close(self) -> None:
        """From any thread. A blocked `transfer` raises, and no longer uses its buffers when this returns."""
        with self._close_lock:
            self.closed.set()
            with suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)
            with self._use_lock:
                self._chain.free()
                self._socket.close()

    def _run_operation(self, operation: Callable[..., int], *arguments: Extents) -> None:
        """`operation` takes the BIO and `arguments`, and returns the number of bytes sent, or -1."""
        chain, cause = self._chain, ""
        with self._use_lock:
            if not self.closed.is_set():
                libssl.ERR_clear_error()
                if (sent_bytes := operation(chain.pointer, *arguments)) >= 0:
                    return self._count_sent_bytes(sent_bytes) if sent_bytes else None
                cause = pop_error(chain.session)
        self.close()
        raise ProtocolError(f"TLS: {cause}") if cause else ConnectionError("the connection was closed")

    def _count_sent_bytes(self, size_bytes: int) -> None:
        SENT_BYTES.inc(size_bytes)
        if self.is_cross_zone:
            _CROSS_ZONE_BYTES.inc(size_bytes)
        self._key_usage_bytes += size_bytes + RECORD_BYTES  # The last record counts as a full one.
        if self._chain.session and self._key_usage_bytes >= KEY_LIFETIME_BYTES:
            # The next call sends the KeyUpdate, which does not ask the other end for one.
            is_scheduled = libssl.SSL_key_update(self._chain.session, False)
            self._key_usage_bytes = 0 if is_scheduled else self._key_usage_bytes


class ChannelGroup:
    """Channels that are closed together. Every method may be called from any thread."""

    def __init__(self) -> None:
        self.is_open = True
        self._channels: weakref.WeakSet[Channel] = weakref.WeakSet()
        self._lock = threading.Lock()

    def add(self, channel: Channel) -> Channel:
        with self._lock:
            self._channels.add(channel)
        if not self.is_open:
            channel.close()
        return channel

    def close(self) -> None:
        with self._lock:
            self.is_open, channels = False, list(self._channels)
        for channel in channels:
            channel.close()
