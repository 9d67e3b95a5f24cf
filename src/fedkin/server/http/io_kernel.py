"""The compiled loop of an I/O thread. It never takes the GIL. See journal/http-server.md.

It accepts a connection, does the TLS handshake, and reads a request's head. Then it reports the connection
to the event loop, whose commands receive the body and send the response. It reads only what the request
needs, so a client that has closed its end still gets its complete request handled.
"""

import errno
import mmap
import select
import socket
import time
from typing import Any

import numba
import numpy as np
from numba import types

from fedkin.cluster.network.channel import KEY_LIFETIME_BYTES, import_function
from fedkin.cluster.network.libssl import (
    BIO_C_SET_BUFF_SIZE,
    BIO_CTRL_FLUSH,
    BIO_FLAGS_SHOULD_RETRY,
    BIO_FLAGS_WRITE,
)
from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.protocol.names import DECLINABLE_PROTOCOL
from fedkin.protocol.pacing import (
    FEDERATION_PROTOCOL_PREFIX,
    MAX_DECLINE_DELAY_S,
    MIN_RETRY_DELAY_S,
    RETRY_DELAY_TRAILER,
    TAG_DIGIT_COUNT,
)
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES
from fedkin.server.timeouts import FAILURE_TIMEOUT_S, MAX_QUEUE_DELAY_S

BUFFER_BYTES = 2**16
"""Limits a request's head, and the bytes of one system call under TLS."""
MIN_UPLOAD_BYTES_PER_S = 16_000
_MAX_DISCARDED_BYTES = 2 * MAX_PAYLOAD_BYTES
"""Further bytes of an unread body do not extend its connection's timeouts."""
EXEMPT_HANDSHAKES_PER_S = 50
"""An overloaded thread still does this many handshakes without `DECLINABLE_PROTOCOL`, also in one burst."""

# The states of a connection. In HANDLING it waits for a command, which names the next state.
CLOSED, READING_HEAD, HANDLING, READING_BODY, RESPONDING, RESPONDING_LAST, DISCARDING = range(7)

COMMAND_DTYPE = np.dtype(
    [
        ("index", "i8"),
        ("state", "i8"),
        ("deadline", "f8"),  # In terms of `time.monotonic`.
        ("is_protected", "i8"),  # Whether a new connection may not displace this one.
        ("min_received_bytes", "i8"),
        ("extents", "i8", (4, 2)),  # The address and size of three buffers to send, and of one to fill.
    ]
)
CONNECTION_DTYPE = np.dtype(
    [
        (name, "i8")
        for name in ("descriptor", "bio", "socket_bio", "received_bytes", "sent_bytes", "has_long_head")
    ]
    + [("commanded_at", "f8")]
)
THREAD_DTYPE = np.dtype(
    [(name, "i8") for name in ("epoll", "listener", "channel", "context", "is_declining", "declined_count")]
    + [(name, "f8") for name in ("timeout_s", "resumed_at", "overloaded_until", "exempted_until")]
)
FEDERATION_DTYPE = np.dtype(
    [
        ("tag", "i8"),  # 0 in the unused rows, which are the last.
        ("is_declining", "i8"),
        ("fair_fraction", "f8"),  # See `compute_fair_fractions`.
        ("retry_time", "f8"),  # The last one assigned. The event loop replaces it with that of all threads.
        ("retry_interval_s", "f8"),
        ("offered_count", "i8"),  # Only the thread writes the counts.
        ("declined_count", "i8"),
    ]
)
FEDERATION_ROW_COUNT = 2**14
UNTAGGED_ROW, UNKNOWN_TAG_ROW = range(2)

# Linux's and OpenSSL's constants, as plain integers.
_EPOLL_CTL_ADD, _EPOLL_CTL_DEL, _LISTENER_KEY, _CHANNEL_KEY = 1, 2, -1, -2
_EPOLLEXCLUSIVE = 1 << 28  # `select` lacks it if Python was built against glibc 2.23 or earlier.
_ACCEPT_FLAGS = int(socket.SOCK_NONBLOCK | socket.SOCK_CLOEXEC)
_MSG_TRUNC, _MSG_WAITALL, _SHUT_WR = int(socket.MSG_TRUNC), int(socket.MSG_WAITALL), int(socket.SHUT_WR)
_USER_CANCELED_ALERT = np.array([21, 3, 3, 0, 2, 2, 90], np.uint8)  # RFC 8446: a record with a fatal alert.
_DECLINABLE_MARKER = np.frombuffer(bytes([len(DECLINABLE_PROTOCOL)]) + DECLINABLE_PROTOCOL.encode(), np.uint8)
_TAG_MARKER = np.frombuffer(
    bytes([len(FEDERATION_PROTOCOL_PREFIX) + TAG_DIGIT_COUNT]) + FEDERATION_PROTOCOL_PREFIX.encode(), np.uint8
)
_HELLO_SESSION_OFFSET, _SUPPORTED_GROUPS_TYPE, _P_256, _P_384, _P_521 = 43, 10, 23, 24, 25  # RFC 8446.
_BIO_C_GET_SSL, _SSL_CTRL_SET_GROUPS_LIST = 110, 92
_P_256_NAME = np.frombuffer(b"P-256\0", np.uint8)
_TRAILER_BYTES = RETRY_DELAY_TRAILER.size
_MSG_PEEK, _SHUT_RDWR = int(socket.MSG_PEEK), int(socket.SHUT_RDWR)
_PAGE_BYTES, _MADV_DONTNEED = mmap.PAGESIZE, mmap.MADV_DONTNEED
_TLS_HANDSHAKE_TYPE, _CR, _LF, _TCP_ESTABLISHED, _MSG_MORE = 22, 13, 10, 1, int(socket.MSG_MORE)

_int: Any = types.intc
_word: Any = types.intp
_pointer: Any = types.CPointer
_accept = import_function("accept4", _int(_int, _word, _word, _int))
_clock_gettime = import_function("clock_gettime", _int(_int, _word))
_close = import_function("close", _int(_int))
_epoll_ctl = import_function("epoll_ctl", _int(_int, _int, _int, _word))
_epoll_wait = import_function("epoll_wait", _int(_int, _word, _int, _int))
_get_errno_address = import_function("__errno_location", _pointer(_int)())
_getsockopt = import_function("getsockopt", _int(_int, _int, _int, _word, _word))
_madvise = import_function("madvise", _int(_word, _word, _int))
_memmem = import_function("memmem", _word(_word, _word, _word, _word))
_recv = import_function("recv", _word(_int, _word, _word, _int))
_send = import_function("send", _word(_int, _word, _word, _int))
_setsockopt = import_function("setsockopt", _int(_int, _int, _int, _word, _int))
_shutdown = import_function("shutdown", _int(_int, _int))
_bio_clear_flags = import_function("BIO_clear_flags", types.void(_word, _int))
_bio_ctrl = import_function("BIO_ctrl", _word(_word, _int, _word, _word))
_bio_f_buffer = import_function("BIO_f_buffer", _word())
_bio_free_all = import_function("BIO_free_all", types.void(_word))
_bio_gets = import_function("BIO_gets", _int(_word, _word, _int))
_bio_new = import_function("BIO_new", _word(_word))
_bio_new_socket = import_function("BIO_new_socket", _word(_int, _int))
_bio_new_ssl = import_function("BIO_new_ssl", _word(_word, _int))
_bio_push = import_function("BIO_push", _word(_word, _word))
_bio_read = import_function("BIO_read", _int(_word, _word, _int))
_bio_test_flags = import_function("BIO_test_flags", _int(_word, _int))
_bio_write = import_function("BIO_write", _int(_word, _word, _int))
_ssl_ctrl = import_function("SSL_ctrl", _word(_word, _int, _word, _word))
_clear_errors = import_function("ERR_clear_error", types.void())


@numba.njit()
def _get_time() -> float:
    timespec = np.empty(2, np.intp)
    _clock_gettime(time.CLOCK_MONOTONIC, timespec.ctypes.data)
    return float(timespec[0] + timespec[1] / 1e9)


@numba.njit()
def _watch_descriptor(thread: Any, descriptor: int, events: int, key: int) -> None:
    # The data of `struct epoll_event` starts at the second integer on x86-64, and elsewhere at the third.
    event = np.full(4, key, np.int32)
    event[0] = events
    _epoll_ctl(thread.epoll, _EPOLL_CTL_ADD, descriptor, event.ctypes.data)
    event[0] = 0  # Without a later use, numba could free the array before the call.


@numba.njit()
def _get_tcp_info(descriptor: int) -> Any:
    """Return `tcp_info` up to `tcpi_last_data_sent`, `tcpi_last_ack_sent` and `tcpi_last_data_recv`."""
    info, size = np.zeros(14, np.uint32), np.full(1, 56, np.uint32)
    _getsockopt(descriptor, socket.IPPROTO_TCP, socket.TCP_INFO, info.ctypes.data, size.ctypes.data)
    size[0] = 0  # As in `_watch_descriptor`.
    return info


@numba.njit()
def _report_size(thread: Any, command: Any, size_bytes: int) -> None:
    message = np.empty(2, np.int32)
    message[0], message[1] = command.index, size_bytes
    _send(thread.channel, message.ctypes.data, message.nbytes, 0)
    message[0] = 0  # As in `_watch_descriptor`.


@numba.njit()
def _start_waiting(thread: Any, connection: Any, command: Any, state: int) -> None:
    command.state, command.deadline, command.is_protected = state, _get_time() + thread.timeout_s, False
    if state == READING_HEAD:
        connection.received_bytes = 0


@numba.njit()
def _close_connection(thread: Any, connection: Any, command: Any) -> None:
    if command.state in (RESPONDING, RESPONDING_LAST):
        _report_size(thread, command, 0)
    _bio_free_all(connection.bio)
    # A child process holds the descriptor until its exec, and `close` alone would leave it registered.
    _epoll_ctl(thread.epoll, _EPOLL_CTL_DEL, connection.descriptor, 0)
    _close(connection.descriptor)
    connection.bio, command.state = 0, CLOSED


@numba.njit()
def _select_index(commands: Any) -> int:
    """Return an unused index, else that of the unprotected connection with the first deadline, else -1."""
    selected = -1
    for index, command in enumerate(commands):
        if command.state == CLOSED:
            return index
        if not command.is_protected and (selected < 0 or command.deadline < commands[selected].deadline):
            selected = index
    return selected


@numba.njit()
def _has_waited_too_long(thread: Any, waited_s: float, burst_wait_s: float, fair_fraction: float) -> bool:
    """A burst may wait in the accept queue, but once that wait is too long it is kept short.

    Clients that wait there try other nodes too, which multiplies the handshakes. A pause does not count.
    The federation with the most handshakes for its share has the shortest limit, and so is declined first.
    """
    now = _get_time()
    waited_s = min(waited_s, now - thread.resumed_at)
    max_wait_s = HEARTBEAT_INTERVAL_S if now < thread.overloaded_until else burst_wait_s
    is_too_long = waited_s * fair_fraction > max_wait_s or waited_s > MAX_QUEUE_DELAY_S
    if is_too_long:
        thread.overloaded_until = now + MAX_QUEUE_DELAY_S
    return is_too_long


@numba.njit()
def _find_marker_end(hello: Any, marker: Any) -> int:
    """Return the offset after `marker`, or 0."""
    address = _memmem(hello.ctypes.data, len(hello), marker.ctypes.data, len(marker))
    return int(address - np.intp(hello.ctypes.data) + len(marker)) if address else 0


@numba.njit()
def _find_federation_row(federations: Any, hello: Any) -> int:
    """The path is still unknown, but the client library names its federation in the ALPN list."""
    offset, tag = _find_marker_end(hello, _TAG_MARKER), 0
    if not offset:
        return UNTAGGED_ROW
    for digit in hello[offset : offset + TAG_DIGIT_COUNT]:
        tag = 16 * tag + (int(digit) & 15) + (9 if digit >= ord("a") else 0)
    for index in range(UNKNOWN_TAG_ROW + 1, len(federations)):
        if not federations[index].tag:
            break
        if federations[index].tag == tag:
            return index
    return UNKNOWN_TAG_ROW


@numba.njit()
def _read_integer(hello: Any, offset: int, size_bytes: int) -> int:
    """Bytes beyond the end of `hello` are omitted."""
    value = 0
    for byte in hello[offset : offset + size_bytes]:
        value = 256 * value + int(byte)
    return value


@numba.njit()
def _should_request_p_256(hello: Any) -> bool:
    """Whether the client supports P-256, but prefers a group that costs the node six times as much.

    OpenSSL accepts the client's first group. Removing the large ones would exclude clients without P-256.
    """
    offset = _HELLO_SESSION_OFFSET
    for length_bytes in (1, 2, 1):  # The session id, the cipher suites and the compression methods.
        offset += length_bytes + _read_integer(hello, offset, length_bytes)
    offset += 2
    while offset < len(hello) and _read_integer(hello, offset, 2) != _SUPPORTED_GROUPS_TYPE:
        offset += 4 + _read_integer(hello, offset + 2, 2)
    groups = hello[offset + 6 : offset + 6 + _read_integer(hello, offset + 4, 2)]
    has_p_256 = False
    for index in range(0, len(groups), 2):
        has_p_256 |= _read_integer(groups, index, 2) == _P_256
    return has_p_256 and _read_integer(groups, 0, 2) in (_P_384, _P_521)


@numba.njit()
def _create_tls_filter(thread: Any, hello: Any) -> int:
    bio, session = _bio_new_ssl(thread.context, False), np.zeros(1, np.intp)
    if _should_request_p_256(hello) and _bio_ctrl(bio, _BIO_C_GET_SSL, 0, session.ctypes.data) > 0:
        _ssl_ctrl(session[0], _SSL_CTRL_SET_GROUPS_LIST, 0, _P_256_NAME.ctypes.data)
    return int(bio)


@numba.njit()
def _try_exempt(thread: Any, hello: Any) -> bool:
    """Whether a handshake may be that of a health check, a scrape or an administrator, within the rate."""
    now = _get_time()
    if thread.exempted_until >= now + 1:
        return False
    if not len(hello) or hello[0] != _TLS_HANDSHAKE_TYPE or _find_marker_end(hello, _DECLINABLE_MARKER):
        return False
    thread.exempted_until = max(thread.exempted_until, now) + 1 / EXEMPT_HANDSHAKES_PER_S
    return True


@numba.njit()
def _classify_handshake(thread: Any, federations: Any, hello: Any, waited_s: float) -> tuple[int, bool]:
    """Return the index of its federation's row, and whether to decline it."""
    row_index = _find_federation_row(federations, hello)
    federation = federations[row_index]
    federation.offered_count += 1
    if row_index == UNTAGGED_ROW:
        is_late = _has_waited_too_long(thread, waited_s, MAX_QUEUE_DELAY_S, 1.0)
        return row_index, (is_late or thread.is_declining != 0) and not _try_exempt(thread, hello)
    is_late = _has_waited_too_long(thread, waited_s, FAILURE_TIMEOUT_S, federation.fair_fraction)
    return row_index, is_late or federation.is_declining != 0


@numba.njit()
def _decline_connection(thread: Any, federations: Any, row_index: int, descriptor: int) -> None:
    """Under TLS, send an alert, and to a tagged client its retry delay."""
    federation, now, alert_bytes = federations[row_index], _get_time(), len(_USER_CANCELED_ALERT)
    delay_s = max(federation.retry_time - now, MIN_RETRY_DELAY_S) + federation.retry_interval_s
    if delay_s <= MAX_DECLINE_DELAY_S:
        federation.retry_time = now + delay_s
    else:
        delay_s = np.random.uniform(0.75, 1.0) * MAX_DECLINE_DELAY_S
    message = np.empty(alert_bytes + (0 if row_index == UNTAGGED_ROW else _TRAILER_BYTES), np.uint8)
    for index in range(alert_bytes):
        message[index] = _USER_CANCELED_ALERT[index]
    for index in range(len(message) - alert_bytes):
        message[alert_bytes + index] = int(1000 * delay_s) >> 8 * index & 255
    thread.declined_count += 1
    federation.declined_count += 1
    _recv(descriptor, 0, BUFFER_BYTES, _MSG_TRUNC)  # Closing with unread data would reset the connection.
    _send(descriptor, message.ctypes.data, len(message) * (thread.context != 0), _MSG_MORE)
    message[0] = 0  # As in `_watch_descriptor`.
    _close(descriptor)


@numba.njit()
def _accept_connection(
    thread: Any, federations: Any, connections: Any, commands: Any, descriptor: int
) -> bool:
    """Return False if it is closed at once."""
    row_index, is_declined, hello = UNTAGGED_ROW, False, np.empty(_PAGE_BYTES, np.uint8)
    if thread.context:
        info = _get_tcp_info(descriptor)
        if info.view(np.uint8)[0] != _TCP_ESTABLISHED:  # The client has left.
            _close(descriptor)
            return False
        hello = hello[: max(0, _recv(descriptor, hello.ctypes.data, len(hello), _MSG_PEEK))]
        row_index, is_declined = _classify_handshake(thread, federations, hello, info[-1] / 1000)
    index = -1 if is_declined else _select_index(commands)
    if index < 0:
        _decline_connection(thread, federations, row_index, descriptor)
        return False
    connection, command = connections[index], commands[index]
    if command.state != CLOSED:
        _close_connection(thread, connection, command)
    bio = connection.socket_bio = _bio_new_socket(descriptor, False)
    if thread.context:
        bio = _bio_push(_bio_new(_bio_f_buffer()), bio)
        _bio_ctrl(bio, BIO_C_SET_BUFF_SIZE, BUFFER_BYTES, 0)
        bio = _bio_push(_create_tls_filter(thread, hello), bio)
    connection.bio = _bio_push(_bio_new(_bio_f_buffer()), bio)  # It keeps what follows a head.
    connection.descriptor, connection.sent_bytes, command.index = descriptor, 0, index
    _start_waiting(thread, connection, command, READING_HEAD)
    _watch_descriptor(thread, descriptor, select.EPOLLIN | select.EPOLLOUT | select.EPOLLET, index)
    return True


@numba.njit()
def _read_head(connection: Any, head: Any) -> bool:
    """Return True after an empty line, or once the bytes cannot become a valid head."""
    while True:
        size = connection.received_bytes
        count = _bio_gets(connection.bio, head[size:].ctypes.data, len(head) - size)
        if count <= 0:
            return False
        size = connection.received_bytes = size + count
        connection.has_long_head |= size > _PAGE_BYTES
        if size >= len(head) - 1 or head[0] == _TLS_HANDSHAKE_TYPE:
            return True
        if size > 2 and head[size - 1] == _LF and head[size - 2 - (head[size - 2] == _CR)] == _LF:
            return True


@numba.njit()
def _read_body(connection: Any, command: Any) -> bool:
    address, size = command.extents[3]
    while connection.received_bytes < command.min_received_bytes:
        count = _bio_read(
            connection.bio, address + connection.received_bytes, size - connection.received_bytes
        )
        if count <= 0:
            return False
        connection.received_bytes += count
    return True


@numba.njit()
def _send_buffers(connection: Any, command: Any) -> bool:
    for extent in command.extents[:3]:
        while extent[1]:
            count = _bio_write(connection.bio, extent[0], min(extent[1], 2**30))
            if count <= 0:
                return False
            extent[0], extent[1] = extent[0] + count, extent[1] - count
            connection.sent_bytes += count
    return bool(_bio_ctrl(connection.bio, BIO_CTRL_FLUSH, 0, 0) > 0)


@numba.njit()
def _discard_input(thread: Any, connection: Any, command: Any) -> None:
    """Drop an unread body. Its client may read the response only after it has written all of the body.

    So the time in which the body arrives, at `MIN_UPLOAD_BYTES_PER_S` or more, counts toward no timeout.
    """
    count = _recv(connection.descriptor, 0, 2**30, _MSG_TRUNC)
    if count <= 0:
        return
    connection.received_bytes = min(connection.received_bytes + count, _MAX_DISCARDED_BYTES)
    timeout_s = thread.timeout_s + min(
        _get_time() - connection.commanded_at, connection.received_bytes / MIN_UPLOAD_BYTES_PER_S
    )
    command.deadline = max(command.deadline, connection.commanded_at + timeout_s)
    timeout_ms = np.full(1, int(1000 * timeout_s), np.int32)
    _setsockopt(connection.descriptor, socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms.ctypes.data, 4)
    # Each arriving segment postpones the kernel's check of that timeout.
    is_stalled = _get_tcp_info(connection.descriptor)[-3] > timeout_ms[0]
    if is_stalled and _get_time() > connection.commanded_at + timeout_s:
        _shutdown(connection.descriptor, _SHUT_RDWR)


@numba.njit()
def _advance_connection(thread: Any, connection: Any, command: Any, head: Any, events: int) -> None:
    """Move bytes until the socket would block. A deadline counts only then, in case the node was paused."""
    is_in_time = _get_time() < command.deadline
    _clear_errors()
    if command.state == READING_BODY:
        _send_buffers(connection, command)  # Even if `100 Continue` fails, the body may have arrived.
        _clear_errors()
        is_read = _read_body(connection, command)
        if is_read or not (is_in_time and _bio_test_flags(connection.bio, BIO_FLAGS_SHOULD_RETRY)):
            command.state = HANDLING
            _report_size(thread, command, connection.received_bytes)
    elif command.state in (RESPONDING, RESPONDING_LAST):
        if command.state == RESPONDING_LAST:
            _discard_input(thread, connection, command)
        _bio_clear_flags(connection.socket_bio, BIO_FLAGS_WRITE)  # A failed TLS session never resets it.
        if not _send_buffers(connection, command) and _bio_test_flags(connection.socket_bio, BIO_FLAGS_WRITE):
            return  # TCP_USER_TIMEOUT ends this wait.
        _report_size(thread, command, 0)
        if command.state == RESPONDING and connection.sent_bytes < KEY_LIFETIME_BYTES:
            _start_waiting(thread, connection, command, READING_HEAD)
        else:
            _start_waiting(thread, connection, command, DISCARDING)
            _bio_free_all(connection.bio)  # This sends close_notify.
            connection.bio = 0
            _shutdown(connection.descriptor, _SHUT_WR)
    if command.state == READING_HEAD:
        if _read_head(connection, head):
            command.state, command.is_protected = HANDLING, True
            _report_size(thread, command, connection.received_bytes)
        elif not (is_in_time and _bio_test_flags(connection.bio, BIO_FLAGS_SHOULD_RETRY)):
            _close_connection(thread, connection, command)
    elif command.state == DISCARDING:
        # Closing with unread data would reset the connection, and the client could lose the response.
        _discard_input(thread, connection, command)
        if events & select.EPOLLHUP or _get_time() >= command.deadline:
            _close_connection(thread, connection, command)
    if command.state == CLOSED and connection.has_long_head:
        _madvise(head.ctypes.data, len(head), _MADV_DONTNEED)
        connection.has_long_head = False


@numba.njit()
def _receive_commands(thread: Any, incoming: Any) -> int:
    """Return their number, or 0 after a shutdown. One command for each event would lag behind `accept`."""
    size = max(0, _recv(thread.channel, incoming.ctypes.data, incoming.nbytes, 0))
    count, partial_bytes = divmod(size, incoming.itemsize)
    if partial_bytes:
        missing_bytes = incoming.itemsize - partial_bytes
        count += (
            _recv(thread.channel, incoming.ctypes.data + size, missing_bytes, _MSG_WAITALL) == missing_bytes
        )
    return int(count)


@numba.njit(
    (
        *(numba.from_dtype(dtype)[::1] for dtype in (THREAD_DTYPE, FEDERATION_DTYPE, CONNECTION_DTYPE)),
        types.uint8[:, ::1],
    ),
    nogil=True,
    cache=IS_CACHE_WRITABLE,
)
def serve_connections(threads: Any, federations: Any, connections: Any, heads: Any) -> None:
    """Run until the channel is shut down. `threads` has one row, the last two one for each connection."""
    commands: Any = np.zeros(len(heads), COMMAND_DTYPE)
    thread, event, incoming, scan_time = threads[0], np.zeros(4, np.int32), commands.copy(), 0.0
    _watch_descriptor(thread, thread.channel, select.EPOLLIN, _CHANNEL_KEY)
    while True:
        # One event at a time, so that none refers to a connection that an earlier one has replaced.
        event_count = _epoll_wait(thread.epoll, event.ctypes.data, 1, int(1000 * HEARTBEAT_INTERVAL_S))
        now = _get_time()
        if now > scan_time + FAILURE_TIMEOUT_S:
            thread.resumed_at = now
        if now > scan_time:
            scan_time = now + HEARTBEAT_INTERVAL_S
            _watch_descriptor(thread, thread.listener, select.EPOLLIN | _EPOLLEXCLUSIVE, _LISTENER_KEY)
            for index, command in enumerate(commands):
                if command.state != CLOSED and command.deadline < now:
                    _advance_connection(thread, connections[index], command, heads[index], 0)
        if event_count <= 0:
            continue
        events, index = event[0], event[2]
        if index == _LISTENER_KEY:
            # The kernel wakes the thread that registered first, so registering again makes them take turns.
            _epoll_ctl(thread.epoll, _EPOLL_CTL_DEL, thread.listener, 0)
            for _ in range(64):  # Declining is so cheap that an event for each would double its cost.
                descriptor = _accept(thread.listener, 0, 0, _ACCEPT_FLAGS)
                if descriptor < 0 or _accept_connection(
                    thread, federations, connections, commands, descriptor
                ):
                    break
            if descriptor < 0 and _get_errno_address()[0] not in (errno.EAGAIN, errno.ECONNABORTED):
                continue  # An error such as EMFILE would repeat at once, so the next scan registers it.
            _watch_descriptor(thread, thread.listener, select.EPOLLIN | _EPOLLEXCLUSIVE, index)
        elif index != _CHANNEL_KEY:
            _advance_connection(thread, connections[index], commands[index], heads[index], events)
        else:
            count = _receive_commands(thread, incoming)
            if not count:
                break
            for command in incoming[:count]:
                index = command.index
                if command.state != HANDLING:
                    commands[index], connections[index].received_bytes = command, 0
                    connections[index].commanded_at = now
                elif commands[index].state == READING_BODY:  # HANDLING ends the wait for a body, if any.
                    commands[index].deadline = 0
                elif commands[index].state in (RESPONDING, RESPONDING_LAST):  # Or that for a reader.
                    _close_connection(thread, connections[index], commands[index])
                _advance_connection(thread, connections[index], commands[index], heads[index], 0)
    for index, command in enumerate(commands):
        if command.state != CLOSED:
            _close_connection(thread, connections[index], command)
