"""The main process's side of its workers: it distributes calls and stops the node if a worker fails."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from operator import attrgetter
from typing import Concatenate, cast

import structlog

from fedkin.cluster.peers import PeerView
from fedkin.protocol.errors import FedkinError
from fedkin.server.context import NodeContext
from fedkin.server.slices.holder import SliceHolder
from fedkin.server.workers.channel import ArgumentsT, LocalChannel, ProcessChannel, ResultT
from fedkin.server.workers.heap import SharedHeap
from fedkin.server.workers.process import WORKER_COUNTERS, ForkedWorker, WorkerProcess
from fedkin.server.workers.worker import Worker

_PROBE_INTERVAL_S = 1.0
# Counted in local ticks, not in time, so a pause of the whole node is no failure.
_MAX_PROBE_TICK_COUNT = 30
_UNRESPONSIVE_TICK_COUNT = 2

_logger = structlog.get_logger()


class WorkerFailedError(FedkinError):
    """A worker process exited or stopped responding."""


class WorkerPool:
    def __init__(self, context: NodeContext, processes: Sequence[WorkerProcess]) -> None:
        self.processes = processes
        self.process_count = max(1, len(processes))
        """How many processes run the calls."""
        self._context = context
        self._heap = cast(SharedHeap, context.heap)
        self._channels = [ProcessChannel(process.call_socket, self._heap) for process in processes]
        self._responsive_channels = self._channels.copy()
        self._published_view: PeerView | None = None
        context.peers.on_update = self._publish_view
        context.registry.on_release = self._release_federation

    def call(
        self,
        method: Callable[Concatenate[Worker, ArgumentsT], Awaitable[ResultT]],
        *arguments: ArgumentsT.args,
        **options: ArgumentsT.kwargs,
    ) -> Awaitable[ResultT]:
        """Run `method` on the least busy worker that answers its probes, if there is one."""
        if not self._channels:
            return method(self._local_worker, *arguments, **options)
        channels = self._responsive_channels or self._channels
        return min(channels, key=attrgetter("pending_count")).call(method, *arguments, **options)

    async def run(self, holder: SliceHolder) -> None:
        """Serve the workers' calls on `holder`. Raises `WorkerFailedError`."""
        context = self._context
        # With worker processes it only answers nodes that have none.
        self._local_worker = Worker(context.config, context.peers, context.heap, LocalChannel(holder))
        async with asyncio.TaskGroup() as tasks:
            for process, channel in zip(self.processes, self._channels, strict=True):
                tasks.create_task(_serve_worker(process, channel, holder))
                tasks.create_task(self._probe_worker(process, channel))

    async def collect_metrics(self) -> None:
        """The counters of a worker that answers late are exported by a later call."""
        if tasks := [asyncio.create_task(_collect_counters(channel)) for channel in self._channels]:
            await asyncio.wait(tasks, timeout=_PROBE_INTERVAL_S)

    async def _probe_worker(self, process: WorkerProcess, channel: ProcessChannel) -> None:
        """A probe also carries the loans that an idle channel has not released yet, in both directions."""
        while True:
            probe = asyncio.create_task(_trim_heap(channel, self._heap))
            for tick_count in range(1, _MAX_PROBE_TICK_COUNT + 1):
                await asyncio.sleep(_PROBE_INTERVAL_S)
                if probe.done():
                    break
                if tick_count == _UNRESPONSIVE_TICK_COUNT:
                    _logger.warning("worker_unresponsive", pid=process.pid)
                    self._responsive_channels.remove(channel)
            else:
                raise WorkerFailedError(
                    f"worker process {process.pid} has not responded for "
                    f"{_MAX_PROBE_TICK_COUNT * _PROBE_INTERVAL_S:g} s"
                )
            if channel not in self._responsive_channels:
                self._responsive_channels.append(channel)

    def _release_federation(self, federation: str) -> None:
        self._local_worker.discard_layout(federation)
        for channel in self._channels:
            channel.call(ForkedWorker.release_federation, federation)

    def _publish_view(self) -> None:
        if self._channels and (view := self._context.peers.get_view()) != self._published_view:
            self._published_view = view
            for channel in self._channels:
                channel.call(ForkedWorker.set_view, view)


async def _serve_worker(process: WorkerProcess, channel: ProcessChannel, holder: SliceHolder) -> None:
    await channel.serve(holder)
    raise WorkerFailedError(f"worker process {process.pid} has exited")


async def _trim_heap(channel: ProcessChannel, heap: SharedHeap) -> None:
    with heap.take_idle_blocks() as blocks:
        await channel.call(ForkedWorker.trim_heap, blocks)


async def _collect_counters(channel: ProcessChannel) -> None:
    for counter, increase in zip(
        WORKER_COUNTERS, await channel.call(ForkedWorker.drain_counters), strict=True
    ):
        counter.inc(increase)
