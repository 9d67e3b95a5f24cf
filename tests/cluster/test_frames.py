import contextlib
import io
import itertools
import socket
import threading

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.cluster.network.channel import Channel, ProtocolError
from fedkin.cluster.network.frames import FrameKind, encode_frame, receive_frame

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


def parse_stream(stream, write_sizes, frames, max_frame_bytes=MAX_FRAME_BYTES):
    sender, receiver = socket.socketpair()

    def send_stream():
        source, sizes = io.BytesIO(stream), itertools.cycle(write_sizes)
        with sender, contextlib.suppress(ConnectionError):
            while chunk := source.read(next(sizes)):
                sender.sendall(chunk)

    threading.Thread(target=send_stream).start()
    with contextlib.closing(Channel(receiver)) as channel:
        try:
            while True:
                frames.append(receive_frame(channel, max_frame_bytes))
        except ConnectionError as error:
            if isinstance(error, ProtocolError):
                raise


@settings(derandomize=True, deadline=None)
@given(_frames, st.lists(st.integers(5, 30_000), min_size=1, max_size=5))
def test_frames_survive_any_segmentation(expected, write_sizes):
    frames = []
    parse_stream(encode_stream(expected), write_sizes, frames)
    assert [(*frame[:3], [data.tobytes() for data in frame.attachments]) for frame in frames] == expected


@settings(derandomize=True, deadline=None, max_examples=300)
@given(_frames, st.lists(st.tuples(st.integers(0, 40), st.integers(0, 255)), min_size=1, max_size=4))
def test_corrupt_stream_raises_only_protocol_errors_and_respects_the_limit(original, mutations):
    stream = bytearray(encode_stream(original))
    for offset, value in mutations:
        stream[offset % len(stream)] = value
    frames = []
    with contextlib.suppress(ProtocolError):
        parse_stream(stream, [4096], frames)
    assert all(len(frame.message) + sum(map(len, frame.attachments)) <= MAX_FRAME_BYTES for frame in frames)


def test_oversized_frame_is_rejected_from_its_header():
    header = encode_frame(FrameKind.REQUEST, 1, b"", [bytes(MAX_FRAME_BYTES + 1)])[0]
    with pytest.raises(ProtocolError, match=f"the limit is {MAX_FRAME_BYTES}"):
        parse_stream(header, [100], [])
