"""One process's calls to the other nodes, and its handlers for their calls."""

import asyncio
import hmac
import socket
from collections.abc import Coroutine, Sequence
from typing import Any, TypeAlias, TypeVar

import msgspec
import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.frames import Allocator, Attachment, join_buffers
from fedkin.cluster.sockets import connect_to_peer
from fedkin.cluster.tls import create_peer_contexts
from fedkin.cluster.transport import (
    HANDSHAKE_TIMEOUT_S,
    Handler,
    Handlers,
    InboundConnection,
    OutboundConnection,
    PeerError,
    run_handler,
)
from fedkin.protocol.schema import Bytes, view_bytes

CONNECT_TIMEOUT_S = 2.0

ReplyT = TypeVar("ReplyT")
Call: TypeAlias = asyncio.Future[tuple[ReplyT, list[Bytes]]]

_logger = structlog.get_logger()


class PeerStatus(msgspec.Struct, frozen=True, array_like=True):
    is_serving: bool = False
    is_ready: bool = False
    """Whether the node reaches a quorum and follows the ledger, and so can load uncached slices."""
    is_voting: bool = False
    is_disk_full: bool = False
    warm_slices: tuple[int, ...] = ()
    """Indexes of the slices that the node has cached for nearly all latest uploads."""
    applied_position: int = 0
    synced_position: int = 0
    repair_backlog: int = 0
    fragment_bytes: int = 0
    cache_bytes: int = 0
    is_restoring: bool = False
    """Whether the node is copying a snapshot, after which it needs the log from that position."""
    queue_delay_s: float = 0.0

    def omit_counters(self) -> "PeerStatus":
        """Return what a sync depends on, which rarely changes."""
        return PeerStatus(self.is_serving, self.is_ready, self.is_voting, self.is_disk_full, self.warm_slices)


class PeerCalls:
    """A subclass maintains the connections and the statuses."""

    def __init__(self, config: NodeConfig, allocate: Allocator) -> None:
        self.node_index = config.node_index
        self.node_count = config.node_count
        self.local_status = PeerStatus()
        self._config = config
        self._allocate = allocate
        contexts = create_peer_contexts(config)
        self._server_context = contexts[0] if contexts else None
        self._client_context = contexts[1] if contexts else None
        self._handlers: Handlers = {}
        self._connections: dict[int, OutboundConnection] = {}
        self._inbound_connections: set[InboundConnection] = set()
        self._statuses: dict[int, PeerStatus] = {}
        self._tasks: set[asyncio.Task[Any]] = set()

    def register(self, request_type: type[msgspec.Struct], handler: Handler) -> None:
        """Serve `request_type`, whose class name identifies it on the wire."""
        self._handlers[request_type.__name__] = (request_type, handler)

    def serve_connection(self, connection: socket.socket) -> None:
        """Take ownership of an accepted socket whose route has been read."""
        self._start_task(self._secure_connection(connection))

    async def close(self) -> None:
        for connection in list(self._inbound_connections):
            connection.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    @property
    def is_connecting(self) -> bool:
        """Whether this process lacks a connection to a node that answers heartbeats."""
        return not all(map(self.is_alive, self._statuses))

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
        buffers: Sequence[Attachment] = (),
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
        buffers: Sequence[Attachment] = (),
        *,
        timeout_s: float,
    ) -> tuple[ReplyT, list[Bytes]]:
        try:
            async with asyncio.timeout(timeout_s):
                return await self.start_call(node_index, request, reply_type, buffers)
        except TimeoutError:
            raise PeerError(f"node {node_index} did not answer within {timeout_s} s") from None

    async def _call_locally(
        self, request: msgspec.Struct, buffers: Sequence[Attachment]
    ) -> tuple[Any, list[Bytes]]:
        _, handler = self._handlers[type(request).__name__]
        reply, attachments = await run_handler(handler, request, self._join_attachments(buffers))
        return reply, self._join_attachments(attachments)

    def _join_attachments(self, attachments: Sequence[Attachment]) -> list[Bytes]:
        return [
            join_buffers(attachment, self._allocate)
            if isinstance(attachment, list)
            else view_bytes(attachment)
            for attachment in attachments
        ]

    async def _connect(self, node_index: int, route: int) -> OutboundConnection:
        member = self._config.members[node_index]
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            _, connection = await asyncio.get_running_loop().create_connection(
                lambda: OutboundConnection(self._compute_handshake(node_index), self._allocate),
                sock=await connect_to_peer(member.host, member.peer_port, route),
                ssl=self._client_context,
                server_hostname=member.host if self._client_context else None,
            )
        return connection

    async def _secure_connection(self, connection: socket.socket) -> None:
        handshake = self._compute_handshake(self.node_index)
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                await asyncio.get_running_loop().connect_accepted_socket(
                    lambda: InboundConnection(
                        handshake, self._handlers, self._inbound_connections, self._allocate
                    ),
                    connection,
                    ssl=self._server_context,
                )
        except OSError as error:
            _logger.debug("peer_handshake_failed", cause=repr(error))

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
