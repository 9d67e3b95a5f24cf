"""The framing of the membership handshake and of calls.

A frame is a fixed prefix, the size of each attachment, a message, and the attachments. Each attachment is
received directly into its own array.
"""

import struct
from collections.abc import Sequence
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np

from fedkin.cluster.network.channel import NO_EXTENTS, Channel, ProtocolError, get_extents
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, Buffer, Bytes

PROTOCOL_VERSION = 8
"""Raising it stops all nodes for an upgrade. Instead, give a changed call or channel a new name, and use it
from a new level on."""
MAX_FRAME_BYTES = 3 * MAX_PAYLOAD_BYTES
_PREFIX = struct.Struct("<BBHIQ")  # version, kind, attachment count, message size, call id


class FrameKind(IntEnum):
    REQUEST = 1
    REPLY = 2
    ERROR = 3


class Frame(NamedTuple):
    kind: FrameKind
    call_id: int
    message: bytes
    attachments: list[Bytes]


def encode_frame(
    kind: FrameKind, call_id: int, message: bytes, attachments: Sequence[Buffer] = ()
) -> list[Buffer]:
    prefix = _PREFIX.pack(PROTOCOL_VERSION, kind, len(attachments), len(message), call_id)
    return [prefix + struct.pack(f"<{len(attachments)}I", *map(len, attachments)) + message, *attachments]


def send_buffers(channel: Channel, buffers: Sequence[Buffer]) -> None:
    channel.transfer(get_extents(*buffers), NO_EXTENTS)


def receive_frame(channel: Channel, max_frame_bytes: int = MAX_FRAME_BYTES) -> Frame:
    remaining_bytes = _PREFIX.size + max_frame_bytes

    def receive_arrays(*sizes: int) -> list[Any]:
        nonlocal remaining_bytes
        if (remaining_bytes := remaining_bytes - sum(sizes)) < 0:
            raise ProtocolError(f"a frame is too large; the limit is {max_frame_bytes} bytes")
        arrays = [np.empty(size, np.uint8) for size in sizes]
        if any(sizes):
            channel.transfer(NO_EXTENTS, get_extents(*arrays))
        return arrays

    version, kind, attachment_count, message_size, call_id = _PREFIX.unpack(*receive_arrays(_PREFIX.size))
    if version != PROTOCOL_VERSION or not FrameKind.REQUEST <= kind <= FrameKind.ERROR:
        raise ProtocolError(f"unsupported protocol version {version} or frame kind {kind}")
    sizes, message = receive_arrays(4 * attachment_count, message_size)
    return Frame(FrameKind(kind), call_id, message.tobytes(), receive_arrays(*sizes.view("<u4").tolist()))
