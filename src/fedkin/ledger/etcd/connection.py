"""A gRPC connection to one etcd member."""

import asyncio
import functools
import ssl
import time
from collections.abc import Callable
from typing import Any

from google.protobuf.message import DecodeError

from fedkin.ledger.etcd.grpc_protocol import GrpcError, GrpcProtocol, Stream, encode_headers
from fedkin.ledger.etcd.messages import METHOD_TYPES
from fedkin.ledger.etcd.timeouts import EtcdTimeouts
from fedkin.protocol.host_names import connect_to_host

_ABSENT_KEY = b"absent"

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


class EtcdWatch:
    """The stream of changes of one key."""

    def __init__(self, stream: Stream, cluster_id: int = 0) -> None:
        self._cluster_id = cluster_id
        self.is_cancelled = False
        self._stream = stream

    async def read_response(self) -> Any:
        """Return the next response, or None once the stream has failed or was cancelled."""
        try:
            response = METHOD_TYPES["Watch/Watch"][1].FromString(await self._stream.receive_message())
        except (GrpcError, DecodeError):
            return None
        # The log after the next resize but one has the same ports.
        return response if self._cluster_id in (0, response.header.cluster_id) else None

    def cancel(self) -> None:
        self.is_cancelled = True
        self._stream.cancel()


class EtcdConnection:
    """Connects on use and never resends a request. Use it on one event loop."""

    def __init__(
        self,
        host: str,
        port: int,
        ssl_context: ssl.SSLContext | None = None,
        timeouts: EtcdTimeouts | None = None,
    ) -> None:
        self.target = f"{host}:{port}"
        self.cluster_id = 0
        """Once it is set, a member of another etcd cluster at this address commits nothing for the node."""
        self.on_disconnect: Callable[[], None] = lambda: None
        """Called when the member closes the connection, as its kernel does when the process ends."""
        self.timeouts = timeouts or EtcdTimeouts()
        self._host, self._port, self._ssl_context = host, port, ssl_context
        self._protocol: GrpcProtocol | None = None
        self._connect_lock = asyncio.Lock()
        self._response_time = time.monotonic()

    async def call(self, method: str, timeout_s: float, *, require_leader: bool = True, **fields: Any) -> Any:
        """Call a unary `method`. With `require_leader`, a member that knows no leader rejects it at once."""
        stream = None
        try:
            async with asyncio.timeout(timeout_s):
                stream = await self._start_call(method, require_leader, fields)
                response = METHOD_TYPES[method][1].FromString(await stream.receive_message())
        except BaseException as error:
            if stream:
                stream.cancel()
            if isinstance(error, TimeoutError):
                self._close_if_silent()
                details = f"no response within {timeout_s:.3g} s"
            elif isinstance(error, OSError | GrpcError | DecodeError):
                self._response_time, details = time.monotonic(), str(error) or repr(error)
            else:
                raise
            raise EtcdError(self.target, method, details, was_sent=stream is not None) from None
        self._response_time = time.monotonic()
        return response

    async def get_committed_revision(self, timeout_s: float) -> int:
        """Return the revision, linearizably, by deleting an absent key: that passes through Raft's log.

        etcd's own linearizable read can be stale after a process pause (etcd-io/etcd#20418).
        """
        header = (await self.call("KV/DeleteRange", timeout_s, key=_ABSENT_KEY)).header
        if self.cluster_id not in (0, header.cluster_id):
            raise EtcdError(self.target, "read", "the member belongs to another cluster", was_sent=False)
        return int(header.revision)

    async def probe(self, timeout_s: float, *, is_local_read: bool = False) -> int:
        """Return the member's ID if it is current, or with `is_local_read` if it just knows a leader."""
        response = await self.call("KV/Range", timeout_s, key=_ABSENT_KEY, serializable=is_local_read)
        return int(response.header.member_id)

    def open_watch(self, key: bytes, start_revision: int) -> EtcdWatch | None:
        """Return None if no call has opened the connection. etcd keeps a watch open after its one request."""
        if not (self._protocol and self._protocol.is_usable):
            return None
        request = {"key": key, "start_revision": start_revision, "fragment": True}
        stream = _send_request(self._protocol, "Watch/Watch", False, {"create_request": request})
        return EtcdWatch(stream, self.cluster_id)

    def set_address(self, host: str, port: int) -> None:
        self.target, self._host, self._port = f"{host}:{port}", host, port
        self.close()

    def close(self) -> None:
        if self._protocol:
            self._protocol.close()

    async def _start_call(self, method: str, require_leader: bool, fields: dict[str, Any]) -> Stream:
        while not (self._protocol and self._protocol.is_usable):
            async with self._connect_lock:
                if not (self._protocol and self._protocol.is_usable):
                    self.close()
                    self._protocol = await connect_to_host(self._host, self._connect_to_address)
                    if not self._protocol.is_usable:
                        raise ConnectionResetError("the member has closed the new connection")
        return _send_request(self._protocol, method, require_leader, fields)

    async def _connect_to_address(self, address: str) -> GrpcProtocol:
        _, protocol = await asyncio.get_running_loop().create_connection(
            lambda: GrpcProtocol(lambda: self.on_disconnect()),
            address,
            self._port,
            ssl=self._ssl_context,
            server_hostname=self._host if self._ssl_context else None,
        )
        return protocol

    def _close_if_silent(self) -> None:
        """After a partition or a power loss, TCP may take minutes to retransmit or to give up."""
        if time.monotonic() - self._response_time > self.timeouts.silence_s:
            self._response_time = time.monotonic()
            self.close()


def _send_request(
    protocol: GrpcProtocol, method: str, require_leader: bool, fields: dict[str, Any]
) -> Stream:
    message = METHOD_TYPES[method][0](**fields).SerializeToString()
    return protocol.start_call(_encode_request_headers(method, require_leader), message)


@functools.cache
def _encode_request_headers(method: str, require_leader: bool) -> bytes:
    """etcd ignores the scheme and the authority."""
    headers = {":method": "POST", ":scheme": "http", ":path": f"/etcdserverpb.{method}", ":authority": "etcd"}
    headers |= {"content-type": "application/grpc", "te": "trailers"}
    return encode_headers((headers | {"hasleader": "true"} if require_leader else headers).items())
