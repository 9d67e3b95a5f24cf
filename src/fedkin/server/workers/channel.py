"""Method calls between a node's main process and one of its workers.

Arguments and results are pickled, which is safe because both ends are forks of one process on a private
socket pair. An array in the shared heap is lent instead of copied: the sender keeps it referenced until the
receiver reports that it has no view of it left.
"""

import asyncio
import copyreg
import io
import itertools
import pickle
import socket
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, Concatenate, Generic, ParamSpec, Protocol, TypeVar

import numpy as np
import structlog

from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import Bytes
from fedkin.server.workers.heap import ReleaseTracker, SharedHeap

_PREFIX_BYTES = 8

ServiceT = TypeVar("ServiceT", covariant=True)
ResultT = TypeVar("ResultT")
ArgumentsT = ParamSpec("ArgumentsT")

_logger = structlog.get_logger()


class SliceList(list[Bytes]):
    """Arrays of one size in the heap. They are lent together, at a fraction of the cost."""


class Channel(Protocol[ServiceT]):
    def call(
        self,
        method: Callable[Concatenate[ServiceT, ArgumentsT], Awaitable[ResultT]],
        *arguments: ArgumentsT.args,
        **options: ArgumentsT.kwargs,
    ) -> Awaitable[ResultT]:
        """Run `method` on the service at the other end. The result must be awaited."""


class LocalChannel(Generic[ServiceT]):
    def __init__(self, service: ServiceT) -> None:
        self._service = service

    def call(self, method: Callable[..., Awaitable[Any]], *arguments: Any, **options: Any) -> Awaitable[Any]:
        return method(self._service, *arguments, **options)


class ProcessChannel(asyncio.Protocol):
    """Calls start in the order in which they are made. Cancellation does not reach the other process."""

    def __init__(self, connection: socket.socket, heap: SharedHeap) -> None:
        self._connection = connection
        self._heap = heap
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._closed = asyncio.Event()
        self._received = bytearray()
        self._ids = itertools.count()
        self._calls: dict[int, asyncio.Future[Any]] = {}
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._unsent_requests: list[tuple[int, Callable[..., Awaitable[Any]], Any, Any]] = []
        self._unsent_replies: list[tuple[int, Any]] = []
        self._is_flush_scheduled = False
        self._lent: dict[int, object] = {}
        self._released_ids: deque[int] = deque()
        self._borrowed = ReleaseTracker[int](self._released_ids.append)
        self._reducers: Any = {
            **copyreg.dispatch_table,
            np.ndarray: self._lend_array,
            SliceList: self._lend_slices,
        }

    @property
    def pending_count(self) -> int:
        return len(self._calls)

    def call(self, method: Callable[..., Awaitable[Any]], *arguments: Any, **options: Any) -> Awaitable[Any]:
        call_id = next(self._ids)
        future = self._calls[call_id] = self._loop.create_future()
        self._unsent_requests.append((call_id, method, arguments, options))
        self._schedule_flush()
        return future

    async def serve(self, service: object) -> None:
        """Run the other end's calls on `service`. Return when that process has exited."""
        self._service = service
        self._transport, _ = await self._loop.create_unix_connection(lambda: self, sock=self._connection)
        self._flush_messages()
        try:
            await self._closed.wait()
        finally:
            self._transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._closed.set()

    def data_received(self, data: bytes) -> None:
        received = self._received
        received += data
        while len(received) >= (end := _PREFIX_BYTES + int.from_bytes(received[:_PREFIX_BYTES])):
            self._receive_messages(bytes(received[_PREFIX_BYTES:end]))
            del received[:end]

    def _receive_messages(self, data: bytes) -> None:
        requests, replies, released_ids = _Unpickler(data, self).load()
        for loan_id in released_ids:
            del self._lent[loan_id]
        for call_id, method, arguments, options in requests:
            call = partial(method, self._service, *arguments, **options)
            self._tasks[call_id] = self._loop.create_task(self._send_result(call_id, call))
        for call_id, result in replies:
            future = self._calls.pop(call_id)
            if future.done():
                continue
            if isinstance(result, Exception):
                future.set_exception(result)
            else:
                future.set_result(result)

    async def _send_result(self, call_id: int, call: Callable[[], Awaitable[Any]]) -> None:
        try:
            result = await call()
        except FedkinError as error:
            result = error.with_traceback(None)
        except Exception as error:
            _logger.exception("worker_call_failed")
            result = RuntimeError(repr(error))
        del self._tasks[call_id]
        self._unsent_replies.append((call_id, result))
        self._schedule_flush()

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush_messages)

    def _flush_messages(self) -> None:
        """Write all messages of one event loop iteration with one system call."""
        if self._transport is None or self._transport.is_closing():
            return
        released_ids = [self._released_ids.popleft() for _ in range(len(self._released_ids))]
        messages = self._unsent_requests, self._unsent_replies, released_ids
        self._unsent_requests, self._unsent_replies, self._is_flush_scheduled = [], [], False
        file = io.BytesIO()
        pickler = pickle.Pickler(file, pickle.HIGHEST_PROTOCOL)
        pickler.dispatch_table = self._reducers
        pickler.dump(messages)
        self._transport.write(file.tell().to_bytes(_PREFIX_BYTES) + file.getvalue())

    def _lend_array(self, array: Bytes) -> Any:
        if array.dtype != np.uint8 or array.strides != (1,) or not self._heap.contains(array):
            return array.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
        loan_id = next(self._ids)
        self._lent[loan_id] = array
        return ProcessChannel.borrow_array, (loan_id, self._heap.get_offset(array), len(array))

    def _lend_slices(self, slices: SliceList) -> Any:
        loan_id = next(self._ids)
        self._lent[loan_id] = slices
        return ProcessChannel.borrow_slices, (loan_id, self._heap.get_offsets(slices), len(slices[0]))

    def borrow_array(self, loan_id: int, offset: int, size_bytes: int) -> Bytes:
        return self._borrowed.track_array(self._heap.view_range(offset, size_bytes), loan_id)

    def borrow_slices(self, loan_id: int, offsets: list[int], size_bytes: int) -> list[Bytes]:
        heap = self.borrow_array(loan_id, 0, self._heap.size_bytes)
        return [heap[offset : offset + size_bytes] for offset in offsets]


class _Unpickler(pickle.Unpickler):
    """Binds the `borrow` methods in a message to the channel that received it."""

    def __init__(self, data: bytes, channel: ProcessChannel) -> None:
        super().__init__(io.BytesIO(data))
        self._channel = channel

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return found.__get__(self._channel) if module == __name__ else found
