"""The framing of the peer protocol.

A frame is a fixed prefix, the size of each attachment, a MessagePack message, and the attachments.
Each attachment is received directly into its own array, so a node caches a slice without copying it.
"""

import struct
from collections.abc import Callable, Generator, Sequence
from enum import IntEnum
from operator import attrgetter
from typing import NamedTuple, NoReturn

import numpy as np

from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, Buffer, Bytes

PROTOCOL_VERSION = 2
MAX_FRAME_BYTES = 3 * MAX_PAYLOAD_BYTES
_PREFIX = struct.Struct("<BBHIQ")  # version, kind, attachment count, message size, call id
_READ_AHEAD_BYTES = 8192
_get_memoryview = attrgetter("data")


class FrameKind(IntEnum):
    REQUEST = 1
    REPLY = 2
    ERROR = 3


class Frame(NamedTuple):
    kind: FrameKind
    call_id: int
    message: bytearray
    attachments: list[Bytes]


class FrameError(Exception):
    """The byte stream is not a valid frame. The connection must be closed."""


def allocate_attachment(size_bytes: int) -> Bytes:
    return np.empty(size_bytes, np.uint8)


def encode_frame(
    kind: FrameKind, call_id: int, message: bytes, attachments: Sequence[Buffer] = ()
) -> list[bytes | memoryview]:
    views = list(map(memoryview, attachments))
    prefix = _PREFIX.pack(PROTOCOL_VERSION, kind, len(views), len(message), call_id)
    return [prefix + struct.pack(f"<{len(views)}I", *map(len, views)) + message, *views]


def _raise_closed() -> NoReturn:
    raise ConnectionError("the peer has closed the connection")


class FrameParser:
    """An incremental parser that calls `on_frame` with each complete frame."""

    def __init__(self, on_frame: Callable[[Frame], None], max_frame_bytes: int) -> None:
        self.max_frame_bytes = max_frame_bytes
        self._on_frame = on_frame
        self._read_ahead = memoryview(bytearray(_READ_AHEAD_BYTES))
        self._targets = self._generate_targets()
        self._target = next(self._targets)

    def receive_bytes(self, receive_into: Callable[[memoryview], int]) -> None:
        """Fill the current buffer of the frame. `receive_into` is like that of a socket, and may raise."""
        if len(target := self._target) >= _READ_AHEAD_BYTES:
            try:
                while target:
                    target = target[receive_into(target) or _raise_closed() :]
            finally:
                self._advance(len(self._target) - len(target))
            return
        offset, byte_count = 0, receive_into(self._read_ahead) or _raise_closed()
        while offset < byte_count:
            size = min(len(self._target), byte_count - offset)
            self._target[:size] = self._read_ahead[offset : offset + size]
            offset += size
            self._advance(size)

    def close(self) -> None:
        """Release the attachments of an incomplete frame. Only the cycle collector frees the parser."""
        self._targets.close()
        self._target = memoryview(b"")

    def _advance(self, byte_count: int) -> None:
        self._target = self._target[byte_count:]
        while not self._target:
            self._target = next(self._targets)

    def _generate_targets(self) -> Generator[memoryview, None, None]:
        """Yield each buffer to fill, and deliver a frame when its last buffer is full."""
        prefix = bytearray(_PREFIX.size)
        while True:
            yield memoryview(prefix)
            version, kind, attachment_count, message_size, call_id = _PREFIX.unpack(prefix)
            if version != PROTOCOL_VERSION or not FrameKind.REQUEST <= kind <= FrameKind.ERROR:
                raise FrameError(f"unsupported protocol version {version} or frame kind {kind}")
            self._check_size(4 * attachment_count + message_size)
            header = bytearray(4 * attachment_count + message_size)
            yield memoryview(header)
            sizes = struct.unpack_from(f"<{attachment_count}I", header)
            self._check_size(len(header) + sum(sizes))
            attachments = list(map(allocate_attachment, sizes))
            yield from map(_get_memoryview, attachments)
            self._on_frame(Frame(FrameKind(kind), call_id, header[4 * attachment_count :], attachments))
            del attachments  # An idle connection would keep them in memory.

    def _check_size(self, size_bytes: int) -> None:
        if size_bytes > self.max_frame_bytes:
            raise FrameError(f"frame has {size_bytes} bytes; the limit is {self.max_frame_bytes}")
