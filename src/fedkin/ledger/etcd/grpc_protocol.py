"""The client side of gRPC over HTTP/2 (RFC 9113), for calls that send one message.

Every node reads every log entry on its event loop, where a general HTTP/2 library costs twice as
much (journal/ledger-log.md). This client turns header compression off in both directions, so it encodes a
method's headers once and decodes those of a response only after an error.
"""

import asyncio
import struct
from collections import deque
from collections.abc import Callable, Iterable
from typing import cast
from urllib.parse import unquote

import hpack

MAX_STREAM_ID = 2**31 - 1
# A bound on the message count would also bound the entries per event loop iteration, and a busy node would
# fall behind the log. See journal/scale.md.
STREAM_WINDOW_BYTES = 8 * 2**20
"""The server sends a stream this much more than its reader has taken."""
_CONNECTION_WINDOW_BYTES = 2**30
_DEFAULT_WINDOW_BYTES = 65_535
_MAX_FRAME_BYTES = 16_384

_DATA, _HEADERS, _RST_STREAM, _SETTINGS, _PING, _GOAWAY, _WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
_END_STREAM = _ACK = 1
_END_HEADERS, _PADDED = 4, 8
_HEADER_TABLE_SIZE, _ENABLE_PUSH, _INITIAL_WINDOW_SIZE = 1, 2, 4
_CANCEL_CODE = 8
_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_FRAME_HEADER = struct.Struct(">IBI")  # 24 bits of length and 8 of type, the flags, the stream id
_SETTING = struct.Struct(">HI")
_MESSAGE_HEADER_BYTES = 5


class GrpcError(Exception):
    """The call has ended without a further message. The text is the server's, if it has sent one."""


def encode_headers(headers: Iterable[tuple[str, str]]) -> bytes:
    """Return a block that is valid on any connection."""
    return hpack.Encoder().encode([hpack.NeverIndexedHeaderTuple(*each) for each in headers], huffman=False)


class Stream:
    def __init__(self, protocol: "GrpcProtocol", stream_id: int, message: bytes, send_window: int) -> None:
        self.stream_id = stream_id
        self.unsent = memoryview(len(message).to_bytes(_MESSAGE_HEADER_BYTES) + message)
        self.send_window = send_window
        self._protocol = protocol
        self._received = bytearray()
        self._messages: deque[bytes] = deque()
        self._granted_bytes = self._received_bytes = 0
        self._end: str | bytes | None = None
        self._waiter: asyncio.Future[None] | None = None

    async def receive_message(self) -> bytes:
        """Raises `GrpcError`."""
        while not self._messages:
            if self._end is not None:
                raise GrpcError(self._end if isinstance(self._end, str) else _decode_error(self._end))
            if (taken_bytes := self._received_bytes - self._granted_bytes) > STREAM_WINDOW_BYTES // 2:
                self._granted_bytes = self._received_bytes
                self._protocol.send_frame(_WINDOW_UPDATE, 0, self.stream_id, taken_bytes.to_bytes(4))
            self._waiter = asyncio.get_running_loop().create_future()
            await self._waiter
        return self._messages.popleft()

    def cancel(self) -> None:
        if self._end is None:
            self._protocol.send_frame(_RST_STREAM, 0, self.stream_id, _CANCEL_CODE.to_bytes(4))
            self.handle_end("the call was cancelled")

    def handle_data(self, data: bytes) -> None:
        self._received += data
        self._received_bytes += len(data)
        while len(self._received) >= (end := _MESSAGE_HEADER_BYTES + int.from_bytes(self._received[1:5])):
            self._messages.append(bytes(self._received[_MESSAGE_HEADER_BYTES:end]))
            del self._received[:end]
        if self._messages or self._received_bytes - self._granted_bytes > STREAM_WINDOW_BYTES // 2:
            self._wake_reader()

    def handle_end(self, cause: str | bytes) -> None:
        """`cause` is a description, or the header block of the trailers."""
        self._end = cause
        self._protocol.streams.pop(self.stream_id, None)
        self._wake_reader()

    def _wake_reader(self) -> None:
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)


class GrpcProtocol(asyncio.Protocol):
    def __init__(self, on_disconnect: Callable[[], None] = lambda: None) -> None:
        """`on_disconnect` is called if the connection ends without a call of `close`."""
        self._on_disconnect = on_disconnect
        self.streams: dict[int, Stream] = {}
        self.next_stream_id = 1
        self._is_closed = False
        self._unparsed = b""
        self._send_window = self._initial_send_window = _DEFAULT_WINDOW_BYTES
        self._ungranted_bytes = 0

    @property
    def is_usable(self) -> bool:
        return not self._is_closed and self.next_stream_id <= MAX_STREAM_ID

    def start_call(self, headers: bytes, message: bytes) -> Stream:
        """Call it only if `is_usable`. `headers` comes from `encode_headers`."""
        stream = Stream(self, self.next_stream_id, message, self._initial_send_window)
        self.streams[stream.stream_id] = stream
        self.next_stream_id += 2
        frames = _encode_frame(_HEADERS, _END_HEADERS, stream.stream_id, headers), *self._take_data(stream)
        self._transport.write(b"".join(frames))
        return stream

    def send_frame(self, kind: int, flags: int, stream_id: int, payload: bytes = b"") -> None:
        if not self._is_closed:
            self._transport.write(_encode_frame(kind, flags, stream_id, payload))

    def close(self, cause: str = "the connection was closed") -> None:
        if not self._is_closed:
            self._is_closed = True
            self._transport.abort()
        for stream in list(self.streams.values()):
            stream.handle_end(cause)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.write(_PREFACE)
        settings = {_HEADER_TABLE_SIZE: 0, _ENABLE_PUSH: 0, _INITIAL_WINDOW_SIZE: STREAM_WINDOW_BYTES}
        self.send_frame(_SETTINGS, 0, 0, b"".join(_SETTING.pack(*each) for each in settings.items()))
        self.send_frame(_WINDOW_UPDATE, 0, 0, _CONNECTION_WINDOW_BYTES.to_bytes(4))

    def connection_lost(self, error: Exception | None) -> None:
        was_closed, self._is_closed = self._is_closed, True
        self.close(f"the connection was lost: {error!r}")
        if not was_closed:
            self._on_disconnect()

    def data_received(self, data: bytes) -> None:
        data, start = self._unparsed + data, 0
        while len(data) - start >= _FRAME_HEADER.size and not self._is_closed:
            size_and_kind, flags, stream_id = _FRAME_HEADER.unpack_from(data, start)
            size_bytes, kind = divmod(size_and_kind, 256)
            if size_bytes > _MAX_FRAME_BYTES or (kind == _DATA and flags & _PADDED):
                return self.close("the server has sent an oversized or padded HTTP/2 frame")
            if (end := start + _FRAME_HEADER.size + size_bytes) > len(data):
                break
            self._handle_frame(kind, flags, stream_id, data[end - size_bytes : end])
            start = end
        self._unparsed = data[start:]

    def _handle_frame(self, kind: int, flags: int, stream_id: int, payload: bytes) -> None:
        stream = self.streams.get(stream_id)
        if kind == _DATA:
            self._ungranted_bytes += len(payload)
            if self._ungranted_bytes > STREAM_WINDOW_BYTES:
                self.send_frame(_WINDOW_UPDATE, 0, 0, self._ungranted_bytes.to_bytes(4))
                self._ungranted_bytes = 0
            if stream:
                stream.handle_data(payload)
        elif kind == _HEADERS and flags & _END_STREAM and stream:
            stream.handle_end(payload)
        elif kind == _RST_STREAM and stream:
            stream.handle_end(f"the server has reset the stream with code {int.from_bytes(payload)}")
        elif kind == _WINDOW_UPDATE and (stream or not stream_id):
            if stream:
                stream.send_window += int.from_bytes(payload)
            else:
                self._send_window += int.from_bytes(payload)
            self._send_waiting_data()
        elif kind == _SETTINGS and len(payload) % _SETTING.size:
            self.close(f"the server has sent a SETTINGS frame of {len(payload)} bytes")
        elif kind == _SETTINGS and not flags & _ACK:
            window = dict(_SETTING.iter_unpack(payload)).get(_INITIAL_WINDOW_SIZE, self._initial_send_window)
            for each in self.streams.values():
                each.send_window += window - self._initial_send_window
            self._initial_send_window = window
            self.send_frame(_SETTINGS, _ACK, 0)
            self._send_waiting_data()
        elif kind == _PING and not flags & _ACK:
            self.send_frame(_PING, _ACK, 0, payload)
        elif kind == _GOAWAY:
            self.close(f"the server is closing the connection: {payload[8:100]!r}")

    def _send_waiting_data(self) -> None:
        for stream in self.streams.values():
            if stream.unsent:
                self._transport.writelines(self._take_data(stream))

    def _take_data(self, stream: Stream) -> list[bytes]:
        """Return the frames of as much of the request as both flow control windows admit."""
        frames = []
        while (size := min(len(stream.unsent), stream.send_window, self._send_window, _MAX_FRAME_BYTES)) > 0:
            payload, stream.unsent = stream.unsent[:size], stream.unsent[size:]
            stream.send_window -= size
            self._send_window -= size
            frames.append(
                _encode_frame(_DATA, 0 if stream.unsent else _END_STREAM, stream.stream_id, payload)
            )
        return frames


def _encode_frame(kind: int, flags: int, stream_id: int, payload: bytes | memoryview) -> bytes:
    return _FRAME_HEADER.pack(len(payload) << 8 | kind, flags, stream_id) + payload


def _decode_error(trailers: bytes) -> str:
    try:
        fields = {str(name): str(value) for name, value in hpack.Decoder().decode(trailers)}
    except hpack.HPACKError as error:
        return f"invalid trailers: {error!r}"
    return unquote(fields.get("grpc-message", "")) or f"the call has ended with {fields}"
