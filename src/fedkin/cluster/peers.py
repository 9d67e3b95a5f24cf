"""A node's calls to the other nodes, its handlers for their calls, and their status from heartbeats."""

import asyncio
import hmac
import math
import socket
from collections.abc import Coroutine, Sequence
from typing import Any, TypeAlias, TypeVar

import msgspec
import structlog
from OpenSSL import SSL

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.sockets import connect_to_peer, create_peer_listener
from fedkin.cluster.tls import PeerContext
from fedkin.cluster.transport import (
    HANDSHAKE_TIMEOUT_S,
    Handler,
    Handlers,
    InboundConnection,
    OutboundConnection,
    PeerError,
    run_handler,
)
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Buffer, Bytes, view_bytes

__all__ = ["Call", "PeerError", "PeerStatus", "Peers"]

HEARTBEAT_INTERVAL_S = 0.1
# Missed heartbeats are counted in local ticks, not in time, so a stall of this node marks no peer dead.
DEAD_TICK_COUNT = 5
# After a partition TCP may wait long before it retransmits, so a silent connection is replaced.
RECONNECT_TICK_COUNT = 20
CONNECT_TIMEOUT_S = 2.0
MAX_UNAUTHENTICATED_COUNT = 128
"""Accepted connections that have not proved their membership. The oldest is closed for a new one."""

ReplyT = TypeVar("ReplyT")
Call: TypeAlias = asyncio.Future[tuple[ReplyT, list[Bytes]]]

_logger = structlog.get_logger()


class Heartbeat(msgspec.Struct):
    pass


class PeerStatus(msgspec.Struct, frozen=True, array_like=True):
    is_serving: bool = False
    has_quorum: bool = False
    """Whether the node reaches a quorum and follows the ledger, and so can load uncached slices."""
    is_voting: bool = False
    is_disk_full: bool = False
    warm_slices: tuple[int, ...] = ()
    """Indexes of the slices that the node has cached for nearly all latest uploads."""
    missing_counts: dict[int, int] = {}
    """By resident slice, the latest uploads that are not cached. A large round needs almost any of them."""
    applied_position: int = 0
    synced_position: int = 0
    repair_backlog: int = 0
    fragment_bytes: int = 0
    cache_bytes: int = 0
    is_restoring: bool = False
    """Whether the node is copying a snapshot, after which it needs the log from that position."""
    has_history_gap: bool = False
    queue_delay_s: float = 0.0
    is_repaired: bool = False
    lost_upload_count: int = 0
    suspected_nodes: tuple[int, ...] = ()
    """The nodes that answer this one much more slowly than the others do."""

    def get_missing_count(self, slice_index: int) -> float:
        return self.missing_counts.get(slice_index, math.inf)


class Peers:
    def __init__(self, config: NodeConfig) -> None:
        self.node_index = config.node_index
        self.node_count = config.node_count
        self.local_status = PeerStatus()
        self._config = config
        self._tls = config.tls and PeerContext(config.tls)
        self._handlers: Handlers = {}
        self._connections: dict[int, OutboundConnection] = {}
        self._unauthenticated: dict[asyncio.Task[None], None] = {}
        self._statuses: dict[int, PeerStatus] = {}
        self._tasks: set[asyncio.Task[Any]] = set()
        self.register(Heartbeat, self._answer_heartbeat)

    def register(self, request_type: type[msgspec.Struct], handler: Handler) -> None:
        """Serve `request_type`, whose class name identifies it on the wire.

        The handlers of one node's requests start in the order of the requests.
        """
        self._handlers[request_type.__name__] = (request_type, handler)

    async def start(self) -> None:
        host, port = self._config.bind_host, self._config.member.peer_port
        try:
            listener = create_peer_listener(host, port)
        except OSError as error:
            raise ConfigurationError(f"cannot listen on peer_port {host}:{port}: {error}") from error
        self._start_task(self._accept_connections(listener)).add_done_callback(lambda _: listener.close())
        for node_index in range(self.node_count):
            if node_index != self.node_index:
                self._start_task(self._maintain_connections(node_index))

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def is_alive(self, node_index: int) -> bool:
        return self.get_status(node_index) is not None

    def get_status(self, node_index: int) -> PeerStatus | None:
        """Return the status in the node's last heartbeat, or None if the node is unreachable."""
        if node_index == self.node_index:
            return self.local_status
        connection = self._connections.get(node_index)
        return self._statuses.get(node_index) if connection and connection.is_open else None

    def get_serving_nodes(self) -> dict[int, PeerStatus]:
        statuses = ((index, self.get_status(index)) for index in range(self.node_count))
        return {index: status for index, status in statuses if status and status.is_serving}

    def start_call(
        self,
        node_index: int,
        request: msgspec.Struct,
        reply_type: type[ReplyT],
        buffers: Sequence[Buffer] = (),
    ) -> Call[ReplyT]:
        """Send `request` now. The future fails with `PeerError`, and need not be awaited."""
        connection = self._connections.get(node_index)
        call: Call[ReplyT]
        if node_index == self.node_index:
            call = self._start_task(self._call_locally(request, buffers))
        elif connection and connection.is_open:
            call = connection.start_call(request, reply_type, buffers)
        else:
            call = asyncio.get_running_loop().create_future()
            call.set_exception(PeerError(f"node {node_index} is not connected"))
        call.add_done_callback(retrieve_exception)
        return call

    async def call(
        self,
        node_index: int,
        request: msgspec.Struct,
        reply_type: type[ReplyT],
        buffers: Sequence[Buffer] = (),
        *,
        timeout_s: float,
    ) -> tuple[ReplyT, list[Bytes]]:
        try:
            async with asyncio.timeout(timeout_s):
                return await self.start_call(node_index, request, reply_type, buffers)
        except TimeoutError:
            raise PeerError(f"node {node_index} did not answer within {timeout_s} s") from None

    async def _call_locally(
        self, request: msgspec.Struct, buffers: Sequence[Buffer]
    ) -> tuple[Any, list[Bytes]]:
        _, handler = self._handlers[type(request).__name__]
        reply, attachments = await run_handler(handler, request, list(map(view_bytes, buffers)))
        return reply, list(map(view_bytes, attachments))

    async def _accept_connections(self, listener: socket.socket) -> None:
        while True:
            try:
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError as error:
                _logger.warning("peer_accept_failed", cause=repr(error))
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
                continue
            if len(self._unauthenticated) >= MAX_UNAUTHENTICATED_COUNT:
                next(iter(self._unauthenticated)).cancel()
            self._start_task(self._serve_connection(connection))
            await asyncio.sleep(0)

    async def _serve_connection(self, accepted: socket.socket) -> None:
        task = asyncio.current_task()
        assert task
        connection = InboundConnection(
            accepted, self._get_context(), self._compute_handshake(self.node_index), self._handlers
        )
        self._unauthenticated[task] = None
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                await connection.authenticated.wait()
            del self._unauthenticated[task]
            await connection.closed.wait()
        except OSError as error:
            _logger.debug("peer_handshake_failed", cause=repr(error))
        finally:
            self._unauthenticated.pop(task, None)
            connection.close()

    async def _connect(self, node_index: int) -> OutboundConnection:
        member = self._config.members[node_index]
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            connection = await connect_to_peer(member.host, member.peer_port)
        return OutboundConnection(
            connection, self._get_context(), member.host, self._compute_handshake(node_index)
        )

    def _get_context(self) -> SSL.Context | None:
        return self._tls.get_context() if self._tls else None

    async def _maintain_connections(self, node_index: int) -> None:
        """Keep two connections to a node, so that heartbeats do not queue behind slices."""
        while True:
            connections = []
            try:
                for _ in range(2):
                    connections.append(await self._connect(node_index))
                heartbeat_connection, self._connections[node_index] = connections
                await self._exchange_heartbeats(node_index, heartbeat_connection)
            except (OSError, PeerError) as error:
                _logger.debug("peer_connection_failed", node_index=node_index, cause=repr(error))
            finally:
                self._set_status(node_index, None)
                for connection in connections:
                    connection.close()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def _exchange_heartbeats(self, node_index: int, connection: OutboundConnection) -> None:
        while connection.is_open and self._connections[node_index].is_open:
            call = connection.start_call(Heartbeat(), PeerStatus, ())
            call.add_done_callback(retrieve_exception)
            for tick_count in range(1, RECONNECT_TICK_COUNT + 1):
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
                if call.done():
                    break
                if tick_count == DEAD_TICK_COUNT:
                    self._set_status(node_index, None)
            else:
                return
            self._set_status(node_index, call.result()[0])

    async def _answer_heartbeat(
        self, request: Heartbeat, buffers: list[Bytes]
    ) -> tuple[PeerStatus, tuple[()]]:
        return self.local_status, ()

    def _set_status(self, node_index: int, status: PeerStatus | None) -> None:
        previous = self._statuses.pop(node_index, None)
        if (previous is None) != (status is None):
            _logger.info("peer_reachable" if status else "peer_unreachable", peer_index=node_index)
        if status:
            self._statuses[node_index] = status

    def _compute_handshake(self, target_index: int) -> bytes:
        subject = f"{self._config.cluster_id}/{self.node_count}/{target_index}"
        return hmac.digest(self._config.peer_secret.encode(), subject.encode(), "sha256")

    def _start_task(self, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


def retrieve_exception(future: asyncio.Future[Any]) -> None:
    """Prevent asyncio's warning about a failed call that is never awaited."""
    if not future.cancelled():
        future.exception()
