"""A worker process's connections to the other nodes."""

import asyncio
import socket

import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.frames import Allocator
from fedkin.cluster.peer_calls import PeerCalls
from fedkin.cluster.peers import HEARTBEAT_INTERVAL_S, PeerView

_logger = structlog.get_logger()


class WorkerPeers(PeerCalls):
    """Has no heartbeats. It connects to the nodes that the main process is connected to."""

    def __init__(
        self, config: NodeConfig, allocate: Allocator, worker_index: int, main_socket: socket.socket
    ) -> None:
        """`main_socket` delivers the connections that the main process accepts for this worker."""
        super().__init__(config, allocate)
        # Under a light load only each node's first worker is busy, so the node index spreads their requests.
        self._route = 1 + worker_index + config.node_index
        self._connectors: dict[tuple[int, int], asyncio.Task[None]] = {}
        asyncio.get_running_loop().add_reader(main_socket, self._receive_connection, main_socket)

    def set_view(self, view: PeerView) -> None:
        self.local_status, self._statuses = view.local_status, view.statuses
        for key in self._connectors.keys() - view.connection_ids.items():
            self._connectors.pop(key).cancel()
        for key in view.connection_ids.items() - self._connectors.keys():
            self._connectors[key] = self._start_task(self._maintain_connection(key[0]))

    def _receive_connection(self, main_socket: socket.socket) -> None:
        for descriptor in socket.recv_fds(main_socket, 1, 1)[1]:
            self.serve_connection(socket.socket(fileno=descriptor))

    async def _maintain_connection(self, node_index: int) -> None:
        while True:
            try:
                connection = self._connections[node_index] = await self._connect(node_index, self._route)
            except OSError as error:
                _logger.debug("peer_connection_failed", node_index=node_index, cause=repr(error))
            else:
                try:
                    await connection.closed.wait()
                finally:
                    connection.close()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
