"""Multiplexed request and reply connections between nodes."""

import asyncio
import hmac
import itertools
import socket
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Any, TypeAlias

import msgspec
import structlog
from OpenSSL import SSL
from prometheus_client import Counter

from fedkin.cluster.frames import (
    MAX_FRAME_BYTES,
    Frame,
    FrameError,
    FrameKind,
    FrameParser,
    encode_frame,
)
from fedkin.cluster.stream import Stream
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import Buffer, Bytes

MAX_CONCURRENT_REQUESTS = 4096
HANDSHAKE_TIMEOUT_S = 5.0
_MAX_HANDSHAKE_BYTES = 256

Handler: TypeAlias = Callable[[Any, list[Bytes]], Awaitable[tuple[Any, Sequence[Buffer]]]]
Handlers: TypeAlias = dict[str, tuple[type[msgspec.Struct], Handler]]

SENT_BYTES = Counter("fedkin_peer_sent_bytes", "Bytes sent to other nodes, without etcd's traffic.")
_REQUEST_DECODER = msgspec.msgpack.Decoder(tuple[str, msgspec.Raw])
_logger = structlog.get_logger()


class PeerError(Exception):
    """A call failed or timed out. The peer may or may not have processed it."""


async def run_handler(
    handler: Handler, request: msgspec.Struct, attachments: list[Bytes]
) -> tuple[Any, Sequence[Buffer]]:
    """Run `handler` and report each of its failures as `PeerError`."""
    try:
        return await handler(request, attachments)
    except (PeerError, FedkinError) as error:
        raise PeerError(str(error)) from error
    except Exception as error:
        _logger.exception("peer_handler_failed", request=type(request).__name__)
        raise PeerError(repr(error)) from error


class _Connection:
    """Takes ownership of a connected socket. All methods but `_pass_frame` are called on the event loop."""

    def __init__(
        self, connection: socket.socket, context: SSL.Context | None, host: str | None, max_frame_bytes: int
    ) -> None:
        self.is_open = True
        self.closed = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._parser = FrameParser(self._pass_frame, max_frame_bytes)
        self._stream = Stream(connection, context, host, self._parser, self._handle_close)

    def close(self) -> None:
        self._stream.close()

    def _handle_close(self, error: Exception | None) -> None:
        if isinstance(error, FrameError):
            _logger.warning("peer_frame_rejected", cause=str(error))
        self.is_open = False
        self.closed.set()

    def _send_frame(
        self, kind: FrameKind, call_id: int, message: bytes, attachments: Sequence[Buffer] = ()
    ) -> None:
        if self.is_open:
            buffers = encode_frame(kind, call_id, message, attachments)
            SENT_BYTES.inc(sum(map(len, buffers)))
            self._stream.send_buffers(buffers)

    def _pass_frame(self, frame: Frame) -> None:
        self._call_on_loop(self._receive_frame, frame)

    def _call_on_loop(self, callback: Callable[..., None], *arguments: object) -> None:
        with suppress(RuntimeError):  # The event loop is closed.
            self._loop.call_soon_threadsafe(callback, *arguments)

    def _receive_frame(self, frame: Frame) -> None:
        raise NotImplementedError


class OutboundConnection(_Connection):
    """Sends requests to one peer. Its first frame is the handshake, which proves membership."""

    def __init__(
        self, connection: socket.socket, context: SSL.Context | None, host: str, handshake: bytes
    ) -> None:
        super().__init__(connection, context, host, MAX_FRAME_BYTES)
        self._call_ids = itertools.count(1)
        self._calls: dict[int, tuple[asyncio.Future[Any], Any]] = {}
        self._send_frame(FrameKind.REQUEST, 0, handshake)

    def _handle_close(self, error: Exception | None) -> None:
        super()._handle_close(error)
        for future, _ in self._calls.values():
            if not future.done():
                future.set_exception(PeerError("the connection was closed"))
        self._calls.clear()

    def start_call(
        self, request: msgspec.Struct, reply_type: Any, attachments: Sequence[Buffer]
    ) -> asyncio.Future[Any]:
        future = self._loop.create_future()
        call_id = next(self._call_ids)
        self._calls[call_id] = (future, reply_type)
        message = msgspec.msgpack.encode((type(request).__name__, request))
        self._send_frame(FrameKind.REQUEST, call_id, message, attachments)
        return future

    def _receive_frame(self, frame: Frame) -> None:
        self._stream.release_sent()
        if frame.call_id not in self._calls:
            self._stream.close(FrameError(f"reply to the unknown call {frame.call_id}"))
            return
        future, reply_type = self._calls.pop(frame.call_id)
        if future.done():
            return
        if frame.kind != FrameKind.REPLY:
            future.set_exception(PeerError(frame.message.decode(errors="replace")))
            return
        try:
            future.set_result((msgspec.msgpack.decode(frame.message, type=reply_type), frame.attachments))
        except ValueError as error:
            future.set_exception(PeerError(f"invalid reply: {error}"))


class InboundConnection(_Connection):
    """Serves the requests of one peer, after it has sent `expected_handshake`."""

    def __init__(
        self,
        connection: socket.socket,
        context: SSL.Context | None,
        expected_handshake: bytes,
        handlers: Handlers,
    ) -> None:
        self.authenticated = asyncio.Event()
        self._expected_handshake = expected_handshake
        self._handlers = handlers
        self._tasks: set[asyncio.Task[None]] = set()
        super().__init__(connection, context, None, _MAX_HANDSHAKE_BYTES)

    def _pass_frame(self, frame: Frame) -> None:
        if self._parser.max_frame_bytes == MAX_FRAME_BYTES:
            super()._pass_frame(frame)
        elif hmac.compare_digest(frame.message, self._expected_handshake):
            self._parser.max_frame_bytes = MAX_FRAME_BYTES
            self._call_on_loop(self.authenticated.set)
        else:
            raise FrameError("the peer has another cluster_id, peer_secret or member list")

    def _receive_frame(self, frame: Frame) -> None:
        if len(self._tasks) >= MAX_CONCURRENT_REQUESTS:
            self._send_frame(FrameKind.ERROR, frame.call_id, b"too many concurrent requests")
        else:
            task = self._loop.create_task(self._serve_request(frame))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def _serve_request(self, frame: Frame) -> None:
        try:
            name, encoded_request = _REQUEST_DECODER.decode(frame.message)
            request_type, handler = self._handlers[name]
            request = msgspec.msgpack.decode(encoded_request, type=request_type)
            reply, attachments = await run_handler(handler, request, frame.attachments)
        except (KeyError, ValueError, RecursionError) as error:
            self._send_frame(FrameKind.ERROR, frame.call_id, f"invalid request: {error!r:.200}".encode())
        except PeerError as error:
            self._send_frame(FrameKind.ERROR, frame.call_id, str(error).encode())
        else:
            self._send_frame(FrameKind.REPLY, frame.call_id, msgspec.msgpack.encode(reply), attachments)
