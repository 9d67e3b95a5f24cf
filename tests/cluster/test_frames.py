import contextlib
import itertools
import weakref
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.cluster.frames import FrameError, FrameKind, FrameParser, allocate_attachment, encode_frame
from fedkin.cluster.peers import Heartbeat
from fedkin.cluster.transport import OutboundConnection

MAX_FRAME_BYTES = 200_000
_contents = st.builds(lambda pattern, count: pattern * count, st.binary(max_size=9), st.integers(0, 3000))
_frames = st.lists(
    st.tuples(
        st.sampled_from(FrameKind), st.integers(0, 2**64 - 1), _contents, st.lists(_contents, max_size=3)
    ),
    min_size=1,
    max_size=4,
)


def encode_stream(frames):
    return b"".join(part for frame in frames for part in encode_frame(*frame))


def parse_stream(stream, read_sizes, frames):
    parser = FrameParser(frames.append, MAX_FRAME_BYTES)
    offset, read_sizes = 0, itertools.cycle(read_sizes)
    while offset < len(stream):
        buffer = parser.get_buffer()
        chunk = stream[offset : offset + min(len(buffer), next(read_sizes))]
        buffer[: len(chunk)] = chunk
        parser.buffer_updated(len(chunk))
        offset += len(chunk)


@settings(derandomize=True, deadline=None)
@given(_frames, st.lists(st.integers(5, 30_000), min_size=1, max_size=5))
def test_frames_survive_any_segmentation(expected, read_sizes):
    frames = []
    parse_stream(encode_stream(expected), read_sizes, frames)
    assert [(*frame[:3], [data.tobytes() for data in frame.attachments]) for frame in frames] == expected


@settings(derandomize=True, deadline=None, max_examples=300)
@given(_frames, st.lists(st.tuples(st.integers(0, 40), st.integers(0, 255)), min_size=1, max_size=4))
def test_corrupt_stream_raises_only_frame_errors_and_respects_the_limit(original, mutations):
    stream = bytearray(encode_stream(original))
    for offset, value in mutations:
        stream[offset % len(stream)] = value
    frames = []
    with contextlib.suppress(FrameError):
        parse_stream(stream, [4096], frames)
    assert all(len(frame.message) + sum(map(len, frame.attachments)) <= MAX_FRAME_BYTES for frame in frames)


def test_oversized_frame_is_rejected_from_its_header():
    header = encode_frame(FrameKind.REQUEST, 1, b"", [bytes(MAX_FRAME_BYTES + 1)])[0]
    with pytest.raises(FrameError, match=f"the limit is {MAX_FRAME_BYTES}"):
        parse_stream(header, [100], [])


async def test_connection_keeps_no_attachment_of_a_delivered_or_incomplete_frame(monkeypatch):
    references = []

    def allocate(size_bytes):
        array = allocate_attachment(size_bytes)
        references.append(weakref.ref(array))
        return array

    def receive_reply(call_id, missing_byte_count):
        connection.start_call(Heartbeat(), bool, ()).cancel()
        stream = encode_stream([(FrameKind.REPLY, call_id, b"", [bytes(100), bytes(100)])])
        size_bytes = len(stream) - missing_byte_count
        connection.get_buffer(-1)[:size_bytes] = stream[:size_bytes]
        connection.buffer_updated(size_bytes)

    monkeypatch.setattr("fedkin.cluster.frames.allocate_attachment", allocate)
    connection = OutboundConnection(b"secret")
    connection.connection_made(Mock())
    receive_reply(1, missing_byte_count=0)
    assert [reference() is None for reference in references] == [True, True]
    receive_reply(2, missing_byte_count=1)
    connection.connection_lost(None)
    assert [reference() is None for reference in references] == [True] * 4
