"""The main process's connections to the other nodes, and their liveness and status from heartbeats."""

import asyncio
import socket
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.frames import allocate_private
from fedkin.cluster.peer_calls import Call, PeerCalls, PeerStatus, retrieve_exception
from fedkin.cluster.sockets import create_peer_listener
from fedkin.cluster.transport import HANDSHAKE_TIMEOUT_S, OutboundConnection, PeerError
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Bytes

__all__ = ["Call", "PeerError", "PeerStatus", "Peers"]

HEARTBEAT_INTERVAL_S = 0.1
# Missed heartbeats are counted in local ticks, not in time, so a stall of this node marks no peer dead.
DEAD_TICK_COUNT = 5
# After a partition TCP may wait long before it retransmits, so a silent connection is replaced.
RECONNECT_TICK_COUNT = 20
MAIN_PROCESS_ROUTE = 0

_logger = structlog.get_logger()


class Heartbeat(msgspec.Struct):
    pass


class PeerView(NamedTuple):
    """What the main process knows about the nodes."""

    local_status: PeerStatus
    statuses: dict[int, PeerStatus]
    connection_ids: dict[int, int]
    """The connected nodes. An id changes when the connection is replaced."""


class Peers(PeerCalls):
    def __init__(self, config: NodeConfig, worker_sockets: Sequence[socket.socket] = ()) -> None:
        """Connections from other nodes' workers are passed to this node's through `worker_sockets`."""
        super().__init__(config, allocate_private)
        self.on_update: Callable[[], None] = lambda: None
        """Called whenever the result of `get_view` may have changed."""
        self._worker_sockets = worker_sockets
        self._connection_ids: dict[int, int] = {}
        self.register(Heartbeat, self._answer_heartbeat)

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

    def set_local_status(self, status: PeerStatus) -> None:
        self.local_status = status
        self.on_update()

    def get_view(self) -> PeerView:
        statuses = {index: status.omit_counters() for index, status in self._statuses.items()}
        return PeerView(self.local_status.omit_counters(), statuses, dict(self._connection_ids))

    async def _accept_connections(self, listener: socket.socket) -> None:
        while True:
            try:
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError as error:
                _logger.warning("peer_accept_failed", cause=repr(error))
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            else:
                self._start_task(self._route_connection(connection))

    async def _route_connection(self, connection: socket.socket) -> None:
        with connection, suppress(OSError, ValueError):
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                (route,) = await asyncio.get_running_loop().sock_recv(connection, 1)
            if route == MAIN_PROCESS_ROUTE or not self._worker_sockets:
                self.serve_connection(connection.dup())
            else:
                worker_socket = self._worker_sockets[route % len(self._worker_sockets)]
                socket.send_fds(worker_socket, [bytes([route])], [connection.fileno()])

    async def _answer_heartbeat(
        self, request: Heartbeat, buffers: list[Bytes]
    ) -> tuple[PeerStatus, tuple[()]]:
        return self.local_status, ()

    async def _maintain_connections(self, node_index: int) -> None:
        """Keep two connections to a node, so that heartbeats do not queue behind fragments."""
        connection_id = 0
        while True:
            connections = []
            try:
                for _ in range(2):
                    connections.append(await self._connect(node_index, MAIN_PROCESS_ROUTE))
                heartbeat_connection, self._connections[node_index] = connections
                self._connection_ids[node_index] = connection_id = connection_id + 1
                self.on_update()
                await self._exchange_heartbeats(node_index, heartbeat_connection)
            except (OSError, PeerError) as error:
                _logger.debug("peer_connection_failed", node_index=node_index, cause=repr(error))
            finally:
                self._connection_ids.pop(node_index, None)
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

    def _set_status(self, node_index: int, status: PeerStatus | None) -> None:
        previous = self._statuses.pop(node_index, None)
        if (previous is None) != (status is None):
            _logger.info("peer_reachable" if status else "peer_unreachable", peer_index=node_index)
        if status:
            self._statuses[node_index] = status
        if not (previous and status and previous.omit_counters() == status.omit_counters()):
            self.on_update()
