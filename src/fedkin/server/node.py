"""One node: its parts, its start-up order, and its status."""

import asyncio
import math
from contextlib import suppress
from typing import Literal

import psutil
import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.hedging import choose_slow_nodes
from fedkin.cluster.membership import Membership
from fedkin.cluster.peers import DEAD_TICK_COUNT, HEARTBEAT_INTERVAL_S, Peers, PeerStatus
from fedkin.cluster.snapshots import SnapshotExchange
from fedkin.ledger.durability import get_quorum_size
from fedkin.ledger.ledger import Ledger
from fedkin.ledger.outcomes import Outcome
from fedkin.ledger.records import DeletionRecord, ErasureRecord, IncarnationRecord, Record, UploadRecord
from fedkin.ledger.replica import open_replica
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
from fedkin.server.model_cache import ModelCache
from fedkin.server.models import ModelReader
from fedkin.server.service import SyncService
from fedkin.server.slices.cache import SliceCache
from fedkin.server.slices.holder import SliceHolder
from fedkin.server.slices.loader import SliceLoader
from fedkin.server.slices.reader import UploadReader
from fedkin.server.sync.coordinator import Coordinator
from fedkin.storage.fragments import FragmentStore

# Longer than an election, so that a change of leader does not take every node out of the load balancer.
_MAX_READY_STALL_S = 1.5
_MODEL_CACHE_FRACTION = 1 / 16

_logger = structlog.get_logger()


class Node:
    """Construct it on the event loop that runs it."""

    def __init__(self, config: NodeConfig) -> None:
        self.config = config
        self._fatal_error: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        peers = Peers(config)
        self._membership = Membership(config, peers)
        replica = open_replica(config.data_path / "ledger.sqlite", config.node_count)
        fragments = FragmentStore(
            config.data_path / "fragments",
            reserve_bytes=config.disk_reserve_bytes,
            max_bytes=config.max_fragment_bytes,
            on_fatal_error=self._handle_fatal_error,
        )
        cache_bytes = config.cache_bytes or psutil.virtual_memory().total // 2
        model_cache_bytes = int(_MODEL_CACHE_FRACTION * cache_bytes)
        cache = SliceCache(cache_bytes - model_cache_bytes, config.node_count)
        context = self.context = NodeContext(
            config, peers, replica, FederationRegistry(replica), fragments, cache
        )
        self._snapshots = SnapshotExchange(peers, replica, config.data_path / "snapshots")
        self.reader = UploadReader(context)
        self._loader = SliceLoader(context, self.reader)
        self._holder = SliceHolder(context, self._loader)
        self._repairer = Repairer(context, self.reader, self._loader)
        self._model_cache = ModelCache(model_cache_bytes)
        self.coordinator = Coordinator(context)
        self.service = SyncService(
            context, self.coordinator, ModelReader(context, self._model_cache), self.reader
        )
        self.admin = AdminService(self.context)
        self._ready_tick_count = 0
        self.queue_delay_s = 0.0
        """The time that a sync now spends on this node. The HTTP layer updates it."""
        self.handle_reset()

    @property
    def is_ready(self) -> bool:
        """Whether this node no longer counts as failed, so that an operator may take down the next one."""
        return self.is_serving and self._repairer.is_repaired and self._ready_tick_count >= DEAD_TICK_COUNT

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
                tasks.create_task(self._loader.warm_cache())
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
                tasks.create_task(self.coordinator.run())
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
            holders = record.holder_incarnations if isinstance(record, UploadRecord) else {}
            if holders.get(self.config.node_index) != self.context.incarnation:
                self._repairer.handle_upload(upload)
            client = self.context.state.federations[upload.federation].clients[upload.client_id]
            if client.upload is upload:
                runtime = self.context.registry.runtimes[upload.federation]
                self.context.cache.add_latest(upload, runtime.slice_size)
            if outcome.displaced_upload:
                self.context.cache.remove_latest(outcome.displaced_upload.attempt_id)
        elif isinstance(record, DeletionRecord | ErasureRecord):
            self._reset_cache()

    def handle_reset(self) -> None:
        self.context.registry.rebuild_runtimes()
        self._reset_cache()
        self._repairer.handle_reset()

    def get_healthy_endpoints(self) -> list[str]:
        if self.config.public_endpoint:
            return [self.config.public_endpoint]
        return [self.config.get_endpoint(index) for index in self.context.peers.get_serving_nodes()]

    def get_queue_delays_s(self) -> dict[int, float]:
        """Return the `queue_delay_s` of each node that can complete a sync, by node index.

        That of a slow node is infinite, because it also applies the ledger late.
        """
        statuses = self.context.peers.get_serving_nodes()
        return {
            index: math.inf if index in self.context.slow_nodes else status.queue_delay_s
            for index, status in statuses.items()
            if status.has_quorum
        }

    def get_local_status(self) -> NodeStatus:
        return self._get_node_status(self.config.node_index)

    async def get_cluster_status(self) -> ClusterStatus:
        nodes = [self._get_node_status(index) for index in range(self.config.node_count)]
        spare_count = sum(node.state == "ready" for node in nodes) - get_quorum_size(len(nodes))
        tolerable_count = max(spare_count, 0) if self.is_serving else 0
        return ClusterStatus(
            nodes, self.is_serving, tolerable_count, self.context.state.list_suspended_names()
        )

    async def verify_uploads(self, after_upload_id: int, limit: int, shard: Shard) -> list[FragmentReport]:
        return await verify_uploads(self.context, self.reader, after_upload_id, limit, shard)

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

    def _reset_cache(self) -> None:
        self._model_cache.clear()
        self.context.cache.reset_latest(
            (client.upload, runtime.slice_size)
            for runtime in self.context.registry.runtimes.values()
            for client in runtime.federation.clients_by_index
            if client.upload
        )

    async def _publish_status(self) -> None:
        while True:
            self.context.peers.local_status = status = self._get_peer_status()
            suspicions = [each.suspected_nodes for each in self.context.peers.get_serving_nodes().values()]
            self.context.slow_nodes = choose_slow_nodes(self.config.node_count, suspicions)
            # The other nodes learn of a change from heartbeats, so this node reports readiness after them.
            is_ready = _classify_status(status) == "ready"
            self._ready_tick_count = self._ready_tick_count + 1 if is_ready else 0
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def _get_peer_status(self) -> PeerStatus:
        context = self.context
        return PeerStatus(
            is_serving=context.is_serving,
            has_quorum=self.is_serving,
            is_voting=self._membership.is_voting,
            is_disk_full=context.fragments.is_full,
            warm_slices=context.cache.get_warm_slices(),
            missing_counts=context.cache.get_missing_counts(),
            applied_position=context.state.cluster.position,
            synced_position=context.replica.synced_position,
            repair_backlog=self._repairer.get_backlog_size(),
            fragment_bytes=context.fragments.size_bytes,
            cache_bytes=context.cache.size_bytes + self._model_cache.size_bytes,
            is_restoring=context.is_restoring,
            has_history_gap=context.replica.history_gap is not None,
            queue_delay_s=self.queue_delay_s,
            is_repaired=self._repairer.is_repaired,
            lost_upload_count=len(self._repairer.lost_ids),
            suspected_nodes=context.hedging.get_suspected_nodes(),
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
            status.lost_upload_count,
            node_index in self.context.slow_nodes,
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
    return "ready" if status.is_repaired else "repairing"
