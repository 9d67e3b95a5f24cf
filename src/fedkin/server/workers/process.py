"""Forks the worker processes, and runs each one's event loop."""

import multiprocessing
import signal
import socket
from contextlib import ExitStack
from dataclasses import dataclass

import structlog
import uvloop

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.peers import PeerView
from fedkin.cluster.transport import SENT_BYTES
from fedkin.cluster.worker_peers import WorkerPeers
from fedkin.server.sync.assembler import SLICE_REQUESTS
from fedkin.server.sync.distributor import REENCODINGS
from fedkin.server.workers.channel import ProcessChannel
from fedkin.server.workers.heap import Block, SharedHeap
from fedkin.server.workers.worker import Worker

WORKER_COUNTERS = (SENT_BYTES, REENCODINGS, SLICE_REQUESTS)
"""The metrics that workers count and the main process exports."""


@dataclass(frozen=True)
class WorkerProcess:
    """The main process's handle of a worker."""

    pid: int
    call_socket: socket.socket
    connection_socket: socket.socket
    """Passes accepted peer connections to the worker."""


class ForkedWorker(Worker):
    def __init__(
        self, config: NodeConfig, peers: WorkerPeers, heap: SharedHeap, main: ProcessChannel
    ) -> None:
        super().__init__(config, peers, heap, main)
        self._peers = peers
        self._shared_heap = heap

    async def set_view(self, view: PeerView) -> None:
        self._peers.set_view(view)

    async def release_federation(self, federation: str) -> None:
        self.discard_layout(federation)

    async def trim_heap(self, main_blocks: list[Block]) -> None:
        """Discard this process's idle blocks, and those of the main process."""
        with self._shared_heap.take_idle_blocks() as blocks:
            self._shared_heap.discard_pages(main_blocks + blocks)

    async def drain_counters(self) -> list[float]:
        """Return the increase of each of `WORKER_COUNTERS` since the last call."""
        increases = [next(iter(counter.collect())).samples[0].value for counter in WORKER_COUNTERS]
        for counter in WORKER_COUNTERS:
            counter.reset()
        return increases


def fork_workers(config: NodeConfig, heap: SharedHeap, count: int, stack: ExitStack) -> list[WorkerProcess]:
    """Call this before any thread or event loop starts. Closing `stack` kills the workers."""
    handles: list[WorkerProcess] = []
    main_sockets: list[socket.socket] = []
    for index in range(count):
        call_socket, worker_call_socket = socket.socketpair()
        connection_socket, worker_connection_socket = socket.socketpair(type=socket.SOCK_DGRAM)
        connection_socket.setblocking(False)
        main_sockets += call_socket, connection_socket
        process = multiprocessing.get_context("fork").Process(
            target=_run_worker,
            args=(config, heap, index, worker_call_socket, worker_connection_socket, main_sockets),
        )
        with worker_call_socket, worker_connection_socket:
            process.start()
        stack.callback(process.join)
        stack.callback(process.kill)
        handles.append(WorkerProcess(process.pid or 0, call_socket, connection_socket))
    return handles


def _run_worker(
    config: NodeConfig,
    heap: SharedHeap,
    index: int,
    call_socket: socket.socket,
    connection_socket: socket.socket,
    main_sockets: list[socket.socket],
) -> None:
    """Serve until `call_socket` closes, which also happens when the main process is killed."""
    for inherited_socket in main_sockets:
        inherited_socket.close()
    # The main process drains its requests after these signals, and needs its workers for that.
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, signal.SIG_IGN)
    heap.select_region(1 + index)
    structlog.contextvars.bind_contextvars(worker_index=index)

    async def serve() -> None:
        main = ProcessChannel(call_socket, heap)
        peers = WorkerPeers(config, heap.allocate, index, connection_socket)
        await main.serve(ForkedWorker(config, peers, heap, main))

    uvloop.run(serve())
