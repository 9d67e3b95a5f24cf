"""A gRPC connection to one etcd member.

grpclib runs on the event loop. grpcio wakes several threads for each message, which costs more CPU than
grpclib's Python does (journal/ledger-log.md).
"""

import asyncio
import contextlib
import ssl
import time
from typing import Any

from grpclib.client import Channel
from grpclib.const import Cardinality
from grpclib.exceptions import GRPCError
from h2.exceptions import NoAvailableStreamIDError

from fedkin.ledger.etcd_messages import METHOD_TYPES

_ABSENT_KEY = b"absent"
_REQUIRE_LEADER = {"hasleader": "true"}
_MAX_SILENCE_S = 5.0
# A bound on the count would also bound the entries per event loop iteration, and a busy node would fall
# behind the log. See journal/scale.md.
_MAX_QUEUED_BYTES = 8 * 2**20

# etcd returns these before it proposes the request to Raft. "database space exceeded" is not among them:
# the apply path stores the value and then reports that error.
_REJECTION_MESSAGES = {
    "etcdserver: no leader",
    "etcdserver: not capable",
    "etcdserver: request is too large",
    "etcdserver: rpc not supported for learner",
    "etcdserver: too many requests",
}


class EtcdError(Exception):
    """A call failed. Unless `is_rejected`, the request may have been applied."""

    def __init__(self, target: str, method: str, details: str, *, was_sent: bool) -> None:
        super().__init__(f"etcd {method} at {target} failed: {details}")
        self.details = details
        self.is_rejected = not was_sent or details in _REJECTION_MESSAGES


class EtcdConnection:
    """Connects on use and never resends a request. Create it on the event loop that uses it."""

    def __init__(self, host: str, port: int, ssl_context: ssl.SSLContext | None = None) -> None:
        self.target = f"{host}:{port}"
        self._channel = Channel(host, port, ssl=ssl_context)
        self._response_time = time.monotonic()

    async def call(self, method: str, timeout_s: float, *, require_leader: bool = True, **fields: Any) -> Any:
        """Call a unary `method`. With `require_leader`, a member that knows no leader rejects it at once."""
        request_type, response_type = METHOD_TYPES[method]
        path, metadata = f"/etcdserverpb.{method}", _REQUIRE_LEADER if require_leader else None
        request, was_sent = request_type(**fields), False

        async def exchange_messages() -> Any:
            nonlocal was_sent
            try:
                async with self._channel.request(
                    path, Cardinality.UNARY_UNARY, request_type, response_type, metadata=metadata
                ) as stream:
                    await stream.send_request()
                    was_sent = True
                    await stream.send_message(request)
                    return await stream.recv_message()
            except Exception as error:
                # A connection that closes during a call can also raise AttributeError or RuntimeError.
                return error

        # grpclib interrupts a call by cancelling its task, which therefore must not be the caller's.
        task = asyncio.create_task(exchange_messages())
        try:
            await asyncio.wait([task], timeout=timeout_s)
        finally:
            task.cancel()
        if not task.done() or task.cancelled():
            self._close_if_silent()
            raise EtcdError(self.target, method, f"no response within {timeout_s:.3g} s", was_sent=was_sent)
        self._response_time = time.monotonic()
        if isinstance(result := task.result(), Exception):
            if isinstance(result, NoAvailableStreamIDError):
                self._channel.close()  # grpclib would keep the exhausted connection forever.
            details = result.message if isinstance(result, GRPCError) else None
            raise EtcdError(self.target, method, details or repr(result), was_sent=was_sent)
        return result

    async def get_committed_revision(self, timeout_s: float) -> int:
        """Return the revision, linearizably, by deleting an absent key: that passes through Raft's log.

        etcd's own linearizable read can be stale after a process pause (etcd-io/etcd#20418).
        """
        return int((await self.call("KV/DeleteRange", timeout_s, key=_ABSENT_KEY)).header.revision)

    async def probe(self, timeout_s: float, *, is_local_read: bool = False) -> int:
        """Return the member's ID if it is current, or with `is_local_read` if it just knows a leader."""
        response = await self.call("KV/Range", timeout_s, key=_ABSENT_KEY, serializable=is_local_read)
        return int(response.header.member_id)

    def open_watch(self, key: bytes, start_revision: int) -> "EtcdWatch":
        return EtcdWatch(self._channel, {"key": key, "start_revision": start_revision, "fragment": True})

    def close(self) -> None:
        self._channel.close()

    def _close_if_silent(self) -> None:
        """After a partition or a power loss, TCP may take minutes to retransmit or to give up."""
        if time.monotonic() - self._response_time > _MAX_SILENCE_S:
            self._response_time = time.monotonic()
            self._channel.close()


class EtcdWatch:
    """The stream of changes of one key."""

    def __init__(self, channel: Channel, create_request: dict[str, Any]) -> None:
        self.is_cancelled = False
        self._responses: asyncio.Queue[Any] = asyncio.Queue()
        self._queued_bytes = 0
        self._is_drained = asyncio.Event()
        self._task = asyncio.create_task(self._receive_responses(channel, create_request))
        self._task.add_done_callback(lambda _: self._responses.put_nowait(None))

    async def read_response(self) -> Any:
        """Return the next response, or None once the stream has failed or was cancelled."""
        if self._responses.empty():
            self._queued_bytes = 0
            self._is_drained.set()
        return await self._responses.get()

    def cancel(self) -> None:
        self.is_cancelled = True
        self._task.cancel()

    async def _receive_responses(self, channel: Channel, create_request: dict[str, Any]) -> None:
        request_type, response_type = METHOD_TYPES["Watch/Watch"]
        with contextlib.suppress(Exception):
            # etcd keeps a watch open after the client has closed its direction of the stream.
            async with channel.request(
                "/etcdserverpb.Watch/Watch", Cardinality.UNARY_STREAM, request_type, response_type
            ) as stream:
                await stream.send_message(request_type(create_request=create_request))
                async for response in stream:
                    self._responses.put_nowait(response)
                    self._queued_bytes += response.ByteSize()
                    if self._queued_bytes > _MAX_QUEUED_BYTES:
                        self._is_drained.clear()
                        await self._is_drained.wait()
