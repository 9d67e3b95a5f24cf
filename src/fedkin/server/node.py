"""One node: its parts, its start-up order, and its status."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import Literal

import psutil
import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.membership import Membership
from fedkin.cluster.peers import HEARTBEAT_INTERVAL_S, Peers, PeerStatus
from fedkin.cluster.snapshots import SnapshotExchange
from fedkin.ledger.durability import get_quorum_size
from fedkin.ledger.ledger import Ledger
from fedkin.ledger.records import DeletionRecord, IncarnationRecord, Record
from fedkin.ledger.replica import open_replica
from fedkin.ledger.state_machine import Outcome
from fedkin.protocol.admin import Shard
from fedkin.protocol.errors import OutcomeUnknownError, UnavailableError
from fedkin.protocol.messages import ClusterStatus, FragmentReport, NodeStatus
from fedkin.server.admin import AdminService
from fedkin.server.context import NodeContext
from fedkin.server.copied_disk import confirm_disk
from fedkin.server.federations import FederationRegistry
from fedkin.server.maintenance.collection import collect_fragments
from fedkin.server.maintenance.ledger_tasks import report_progress, trim_log, write_checkpoints
from fedkin.server.maintenance.repair import Repairer
from fedkin.server.maintenance.verification import verify_uploads
from fedkin.server.service import SyncService
from fedkin.server.slices.cache import SliceCache
from fedkin.server.slices.holder import SliceHolder
from fedkin.server.slices.loader import SliceLoader
from fedkin.server.slices.warmer import SliceWarmer
from fedkin.server.workers.heap import Heap
from fedkin.server.workers.pool import WorkerPool
from fedkin.server.workers.process import WorkerProcess
from fedkin.server.workers.worker import Worker
from fedkin.storage.fragments import FragmentStore

# Longer than an election, so that a change of leader does not take every node out of the load balancer.
_MAX_READY_STALL_S = 1.5

_logger = structlog.get_logger()


class Node:
    """Construct it on the event loop that runs it."""

    def __init__(self, config: NodeConfig, heap: Heap, processes: Sequence[WorkerProcess]) -> None:
        self.config = config
        self._fatal_error: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        peers = Peers(config, [process.connection_socket for process in processes])
        self._membership = Membership(config, peers)
        replica = open_replica(config.data_path / "ledger.sqlite", config.node_count)
        fragments = FragmentStore(
            config.data_path / "fragments",
            reserve_bytes=config.disk_reserve_bytes,
            max_bytes=config.max_fragment_bytes,
            on_fatal_error=self._handle_fatal_error,
        )
        cache = SliceCache(config.cache_bytes or psutil.virtual_memory().total // 2)
        self.context = NodeContext(
            config, peers, replica, FederationRegistry(replica), fragments, cache, heap
        )
        self._snapshots = SnapshotExchange(peers, replica, config.data_path / "snapshots")
        self.workers = WorkerPool(self.context, processes)
        loader = SliceLoader(
            self.context, lambda upload, indexes: self.workers.call(Worker.decode_slices, upload, indexes)
        )
        self._warmer = SliceWarmer(self.context, loader)
        self._holder = SliceHolder(self.context, loader)
        self._repairer = Repairer(self.context, self.workers)
        self.service = SyncService(self.context, self.workers)
        self.admin = AdminService(self.context)
        self.queue_delay_s = 0.0
        """The time that a sync now spends on this node. The HTTP layer updates it."""
        self.handle_reset()

    @property
    def is_ready(self) -> bool:
        return self.is_serving

    @property
    def is_serving(self) -> bool:
        """Whether this node can complete a sync now. Load balancers and clients route by it."""
        context = self.context
        return (
            context.peers.local_status.is_serving
            and context.is_serving
            and context.has_peer_quorum
            and context.ledger.appender.get_stall_duration_s() < _MAX_READY_STALL_S
        )

    async def run(self) -> None:
        """Join the cluster and serve until cancelled. Any failure of a background task stops the node."""
        context = self.context
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.workers.run(self._holder))
                tasks.create_task(self._publish_status())
                await context.peers.start()
                log = await self._membership.join()
                context.ledger = Ledger(log, context.replica, self, self._snapshots.restore_snapshot)
                tasks.create_task(self._membership.run())
                tasks.create_task(context.ledger.run())
                tasks.create_task(write_checkpoints(context))
                await confirm_disk(context)
                await self._catch_up(self._membership.incarnation)
                _logger.info("node_serving", position=context.state.cluster.position)
                tasks.create_task(report_progress(context))
                tasks.create_task(trim_log(context))
                tasks.create_task(self._snapshots.copy_history())
                tasks.create_task(collect_fragments(context))
                tasks.create_task(self._warmer.run())
                tasks.create_task(self._repairer.run())
                await self._fatal_error
        finally:
            context.incarnation = 0
            await context.peers.close()
            await self._membership.close()
            await context.fragments.close()
            await asyncio.to_thread(context.replica.database.close)

    def handle_applied(self, record: Record, outcome: Outcome) -> None:
        self.context.registry.handle_applied(record)
        if upload := outcome.upload:
            self._repairer.handle_upload(upload)
            client = self.context.state.federations[upload.federation].clients[upload.client_id]
            if client.upload is upload:
                self._warmer.handle_latest_upload(upload, outcome.displaced_upload)
        elif isinstance(record, DeletionRecord):
            self._warmer.handle_reset()

    def handle_reset(self) -> None:
        self.context.registry.rebuild_runtimes()
        self._warmer.handle_reset()
        self._repairer.handle_reset()

    def get_healthy_endpoints(self) -> list[str]:
        if self.config.public_endpoint:
            return [self.config.public_endpoint]
        return [self.config.get_endpoint(index) for index in self.context.peers.get_serving_nodes()]

    def get_queue_delays_s(self) -> dict[int, float]:
        """Return the `queue_delay_s` of each node that can complete a sync, by node index."""
        statuses = self.context.peers.get_serving_nodes()
        return {index: status.queue_delay_s for index, status in statuses.items() if status.is_ready}

    def get_local_status(self) -> NodeStatus:
        return self._get_node_status(self.config.node_index)

    async def get_cluster_status(self) -> ClusterStatus:
        nodes = [self._get_node_status(index) for index in range(self.config.node_count)]
        spare_count = sum(node.state == "ready" for node in nodes) - get_quorum_size(len(nodes))
        return ClusterStatus(nodes, self.is_ready, max(spare_count, 0) if self.is_ready else 0)

    async def verify_uploads(self, after_upload_id: int, limit: int, shard: Shard) -> list[FragmentReport]:
        return await verify_uploads(self.context, self.workers, after_upload_id, limit, shard)

    async def _catch_up(self, incarnation: int) -> None:
        """Apply the whole log and register this node's disk. Only then may the node answer."""
        context, node_index = self.context, self.config.node_index
        while not context.incarnation:
            with suppress(UnavailableError, OutcomeUnknownError):
                await context.ledger.wait_until_current()
                registered = context.state.cluster.nodes[node_index].incarnation
                if registered == incarnation:
                    context.incarnation = incarnation
                else:
                    await context.ledger.commit(IncarnationRecord(node_index, registered, incarnation))

    async def _publish_status(self) -> None:
        while True:
            self.context.peers.set_local_status(self._get_peer_status())
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def _get_peer_status(self) -> PeerStatus:
        context = self.context
        return PeerStatus(
            is_serving=context.is_serving,
            is_ready=self.is_serving,
            is_voting=self._membership.is_voting,
            is_disk_full=context.fragments.is_full,
            warm_slices=self._warmer.get_warm_slices(),
            applied_position=context.state.cluster.position,
            synced_position=context.replica.synced_position,
            repair_backlog=self._repairer.get_backlog_size(),
            fragment_bytes=context.fragments.size_bytes,
            cache_bytes=context.cache.size_bytes,
            is_restoring=context.is_restoring,
            queue_delay_s=self.queue_delay_s,
        )

    def _get_node_status(self, node_index: int) -> NodeStatus:
        endpoint = self.config.get_endpoint(node_index)
        if not (status := self.context.peers.get_status(node_index)):
            return NodeStatus(node_index, endpoint, "unreachable")
        return NodeStatus(
            node_index,
            endpoint,
            _classify_status(status),
            status.applied_position,
            status.repair_backlog,
            status.fragment_bytes,
            status.cache_bytes,
        )

    def _handle_fatal_error(self, error: BaseException) -> None:
        if not self._fatal_error.done():
            self._fatal_error.set_exception(error)


def _classify_status(status: PeerStatus) -> Literal["ready", "repairing", "disk_full", "joining"]:
    if not status.is_serving:
        return "joining"
    if status.is_disk_full:
        return "disk_full"
    if not status.is_voting:
        return "joining"
    return "repairing" if status.repair_backlog else "ready"
