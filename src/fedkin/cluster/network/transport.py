"""Multiplexed calls between the event loops of two nodes, on one channel for each direction."""

import asyncio
import itertools
import queue
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing, suppress
from typing import Any, TypeAlias

import msgspec
import structlog

from fedkin.cluster.network.channel import Channel, ChannelGroup
from fedkin.cluster.network.frames import Frame, FrameKind, encode_frame, receive_frame, send_buffers
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import Buffer, Bytes

MAX_CONCURRENT_REQUESTS = 4096
MAX_UNSENT_BYTES = 512 * 2**20

Handler: TypeAlias = Callable[[Any, list[Bytes]], Awaitable[tuple[Any, Sequence[Buffer]]]]
Handlers: TypeAlias = dict[str, tuple[type[msgspec.Struct], Handler]]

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


class _Connection(ChannelGroup):
    """`send_frames` and `receive_frames` each occupy a thread. The private methods run on `loop`."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        super().__init__()
        self._loop = loop
        self._unsent: queue.SimpleQueue[list[Buffer]] = queue.SimpleQueue()
        self._queued_bytes = self._sent_bytes = 0

    def send_frames(self, channel: Channel) -> None:
        with closing(self):
            self.add(channel)
            while self.is_open:
                buffers = [part for _ in range(self._unsent.qsize() or 1) for part in self._unsent.get()]
                send_buffers(channel, buffers)
                self._sent_bytes += sum(map(len, buffers))
                del buffers

    def receive_frames(self, channel: Channel) -> None:
        with closing(self):
            self.add(channel)
            while True:
                self._call_on_loop(self._handle_frame, receive_frame(channel))

    def close(self) -> None:
        super().close()
        self._unsent.put([])

    def _send_frame(
        self, kind: FrameKind, call_id: int, message: bytes, attachments: Sequence[Buffer] = ()
    ) -> None:
        """The attachments must not change afterwards."""
        if self._queued_bytes - self._sent_bytes > MAX_UNSENT_BYTES:
            self.close()
        if self.is_open:
            buffers = encode_frame(kind, call_id, message, attachments)
            self._queued_bytes += sum(map(len, buffers))
            self._unsent.put(buffers)

    def _call_on_loop(self, callback: Callable[..., None], *arguments: object) -> None:
        with suppress(RuntimeError):  # The event loop is closed.
            self._loop.call_soon_threadsafe(callback, *arguments)

    def _handle_frame(self, frame: Frame) -> None:
        raise NotImplementedError


class OutboundConnection(_Connection):
    """Sends requests to one peer."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        super().__init__(loop)
        self._call_ids = itertools.count(1)
        self._calls: dict[int, tuple[asyncio.Future[Any], Any]] = {}

    def start_call(
        self, request: msgspec.Struct, reply_type: Any, attachments: Sequence[Buffer], scope: str = ""
    ) -> asyncio.Future[Any]:
        """Call it on the event loop, after checking `is_open`."""
        future, call_id = self._loop.create_future(), next(self._call_ids)
        message = msgspec.msgpack.encode((scope + type(request).__name__, request))
        self._send_frame(FrameKind.REQUEST, call_id, message, attachments)
        self._calls[call_id] = (future, reply_type)
        return future

    def close(self) -> None:
        super().close()
        self._call_on_loop(self._fail_calls)

    def _fail_calls(self) -> None:
        for future, _ in self._calls.values():
            if not future.done():
                future.set_exception(PeerError("the connection was closed"))
        self._calls.clear()

    def _handle_frame(self, frame: Frame) -> None:
        if frame.call_id not in self._calls:
            return self.close()
        future, reply_type = self._calls.pop(frame.call_id)
        if future.done():
            return
        if frame.kind != FrameKind.REPLY:
            return future.set_exception(PeerError(frame.message.decode(errors="replace")))
        try:
            future.set_result((msgspec.msgpack.decode(frame.message, type=reply_type), frame.attachments))
        except ValueError as error:
            future.set_exception(PeerError(f"invalid reply: {error}"))


class InboundConnection(_Connection):
    """Serves the requests of one peer."""

    def __init__(self, loop: asyncio.AbstractEventLoop, handlers: Handlers) -> None:
        super().__init__(loop)
        self._handlers = handlers
        self._tasks: set[asyncio.Task[None]] = set()

    def _handle_frame(self, frame: Frame) -> None:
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
