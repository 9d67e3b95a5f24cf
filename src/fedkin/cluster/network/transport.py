"""Multiplexed calls between the event loops of two nodes, on one channel for each direction."""

import asyncio
import itertools
import queue
import threading
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing, suppress
from typing import Any, TypeAlias

import msgspec
import structlog

from fedkin.cluster.network.channel import Channel, ChannelGroup
from fedkin.cluster.network.frames import Frame, FrameKind, encode_frame, receive_frame, send_buffers
from fedkin.cluster.network.loop_thread import call_on_loop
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
    """`send_frames` and `receive_frames` each occupy a thread. Frames are sent from any event loop."""

    def __init__(self) -> None:
        super().__init__()
        self._send_lock = threading.Lock()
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
                self._dispatch_frame(receive_frame(channel))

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
            with self._send_lock:
                self._queued_bytes += sum(map(len, buffers))
            self._unsent.put(buffers)

    def _dispatch_frame(self, frame: Frame) -> None:
        """Pass `frame` from the receiving thread to its event loop."""
        raise NotImplementedError


class OutboundConnection(_Connection):
    """Sends requests to one peer."""

    def __init__(self) -> None:
        super().__init__()
        self._call_ids = itertools.count(1)
        self._calls: dict[int, tuple[asyncio.Future[Any], Any]] = {}
        self._calls_lock = threading.Lock()

    def start_call(
        self, request: msgspec.Struct, reply_type: Any, attachments: Sequence[Buffer], scope: str = ""
    ) -> asyncio.Future[Any]:
        """The result belongs to the running event loop."""
        future = asyncio.get_running_loop().create_future()
        message = msgspec.msgpack.encode((scope + type(request).__name__, request))
        with self._calls_lock:
            self._calls[call_id := next(self._call_ids)] = (future, reply_type)
        self._send_frame(FrameKind.REQUEST, call_id, message, attachments)
        if not self.is_open:
            self._fail_calls()
        return future

    def close(self) -> None:
        super().close()
        self._fail_calls()

    def _fail_calls(self) -> None:
        with self._calls_lock:
            calls, self._calls = self._calls, {}
        for call_id, call in calls.items():
            frame = Frame(FrameKind.ERROR, call_id, b"the connection was closed", [])
            call_on_loop(call[0].get_loop(), _finish_call, *call, frame)

    def _dispatch_frame(self, frame: Frame) -> None:
        with self._calls_lock:
            call = self._calls.pop(frame.call_id, None)
        if not call:
            return self.close()
        call_on_loop(call[0].get_loop(), _finish_call, *call, frame)


def _finish_call(future: asyncio.Future[Any], reply_type: Any, frame: Frame) -> None:
    if future.done():
        return
    if frame.kind != FrameKind.REPLY:
        return future.set_exception(PeerError(frame.message.decode(errors="replace")))
    try:
        future.set_result((msgspec.msgpack.decode(frame.message, type=reply_type), frame.attachments))
    except ValueError as error:
        future.set_exception(PeerError(f"invalid reply: {error}"))


class InboundConnection(_Connection):
    """Serves the requests of one peer on `loop`, unless `find_loop` returns another for a request's name."""

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        handlers: Handlers,
        find_loop: Callable[[str], asyncio.AbstractEventLoop | None] = lambda name: None,
    ) -> None:
        super().__init__()
        self._loop = loop
        self._handlers = handlers
        self._find_loop = find_loop
        self._tasks: set[asyncio.Task[None]] = set()

    def _dispatch_frame(self, frame: Frame) -> None:
        loop = None
        with suppress(ValueError, RecursionError):  # `_serve_request` reports it.
            loop = self._find_loop(_REQUEST_DECODER.decode(frame.message)[0])
        call_on_loop(loop or self._loop, self._start_request, frame)

    def _start_request(self, frame: Frame) -> None:
        if len(self._tasks) >= MAX_CONCURRENT_REQUESTS:
            self._send_frame(FrameKind.ERROR, frame.call_id, b"too many concurrent requests")
        else:
            task = asyncio.create_task(self._serve_request(frame))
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
