"""The framing of the peer protocol.

A frame is a fixed prefix, the size of each attachment, a MessagePack message, and the attachments.
Each attachment is received directly into its own array, so a node caches a slice without copying it.
"""

import struct
from collections import deque
from collections.abc import Callable, Sequence
from enum import IntEnum
from typing import NamedTuple, NoReturn, TypeAlias

import numpy as np

from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, Buffer, Bytes

PROTOCOL_VERSION = 2
MAX_FRAME_BYTES = 3 * MAX_PAYLOAD_BYTES
_PREFIX = struct.Struct("<BBHIQ")  # version, kind, attachment count, message size, call id
_READ_AHEAD_BYTES = 2**14

Receiver: TypeAlias = Callable[[Sequence[Bytes], bool], int]
"""Fills the arrays, or if its second argument is true, reads at least one byte. Returns the byte count."""


class FrameKind(IntEnum):
    REQUEST = 1
    REPLY = 2
    ERROR = 3


class Frame(NamedTuple):
    kind: FrameKind
    call_id: int
    message: bytes
    attachments: list[Bytes]


class FrameError(Exception):
    """The byte stream is not a valid frame. The connection must be closed."""


def encode_frame(
    kind: FrameKind, call_id: int, message: bytes, attachments: Sequence[Buffer] = ()
) -> list[Buffer]:
    prefix = _PREFIX.pack(PROTOCOL_VERSION, kind, len(attachments), len(message), call_id)
    return [prefix + struct.pack(f"<{len(attachments)}I", *map(len, attachments)) + message, *attachments]


class FrameParser:
    def __init__(self, on_frame: Callable[[Frame], None], max_frame_bytes: int) -> None:
        self.max_frame_bytes = max_frame_bytes
        self._on_frame = on_frame
        self._buffer = np.empty(_READ_AHEAD_BYTES, np.uint8)
        self._unread = self._buffer[:0]

    def parse_stream(self, receive_into: Receiver) -> NoReturn:
        """Call `on_frame` with each frame, until `receive_into` raises or a frame is invalid."""
        while True:
            self._on_frame(self._read_frame(receive_into))

    def _read_frame(self, receive_into: Receiver) -> Frame:
        (prefix,) = self._read_arrays(receive_into, [_PREFIX.size])
        version, kind, attachment_count, message_size, call_id = _PREFIX.unpack(prefix.data)
        if version != PROTOCOL_VERSION or not FrameKind.REQUEST <= kind <= FrameKind.ERROR:
            raise FrameError(f"unsupported protocol version {version} or frame kind {kind}")
        self._check_size(4 * attachment_count + message_size)
        (header,) = self._read_arrays(receive_into, [4 * attachment_count + message_size])
        sizes = struct.unpack_from(f"<{attachment_count}I", header.data)
        self._check_size(len(header) + sum(sizes))
        message = header[4 * attachment_count :].tobytes()
        return Frame(FrameKind(kind), call_id, message, self._read_arrays(receive_into, sizes))

    def _read_arrays(self, receive_into: Receiver, sizes: Sequence[int]) -> list[Bytes]:
        """Small reads go through the read-ahead buffer, so that one call receives a whole small frame."""
        arrays = [np.empty(size, np.uint8) for size in sizes]
        targets, remaining_bytes = deque(filter(len, arrays)), sum(sizes)
        while targets:
            if not len(self._unread):
                if remaining_bytes >= _READ_AHEAD_BYTES:
                    receive_into(targets, False)
                    break
                self._unread = self._buffer[: receive_into([self._buffer], True)]
            target = targets.popleft()
            size = min(len(target), len(self._unread))
            # NumPy would release the GIL for the copy.
            target.data[:size], self._unread = self._unread.data[:size], self._unread[size:]
            remaining_bytes -= size
            if size < len(target):
                targets.appendleft(target[size:])
        return arrays

    def _check_size(self, size_bytes: int) -> None:
        if size_bytes > self.max_frame_bytes:
            raise FrameError(f"frame has {size_bytes} bytes; the limit is {self.max_frame_bytes}")
