"""One node: its parts, its start-up order, and its status."""

import asyncio
import functools
import math
import os
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import UTC, datetime

import structlog
from msgspec.structs import replace

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.generations import apply_configured_members
from fedkin.cluster.history_exchange import HistoryExchange
from fedkin.cluster.membership.log_chain import LogChain
from fedkin.cluster.membership.log_directories import prepare_data_directory
from fedkin.cluster.membership.membership import Membership
from fedkin.cluster.network.peers import DEAD_TICK_COUNT, HEARTBEAT_INTERVAL_S, Peers, PeerStatus
from fedkin.cluster.network.slow_nodes import list_slow_nodes
from fedkin.cluster.quorum_check import (
    LEDGER_CHANNEL_NAME,
    QUORUM_CHANNEL_NAME,
    is_ledger_served_by_peers,
    send_ledger_position,
    send_quorum_status,
    wait_for_peer_ledger,
)
from fedkin.cluster.replica_check import ReplicaCheck
from fedkin.cluster.snapshots import SnapshotExchange
from fedkin.ledger.lag import LagEstimator
from fedkin.ledger.ledger import Ledger
from fedkin.ledger.outcomes import Outcome
from fedkin.ledger.packing import pack_upload
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.records import CopiedModelsRecord, IncarnationRecord, Record
from fedkin.ledger.replica import open_replica
from fedkin.ledger.state import NodeState
from fedkin.migrations.server.chain_layout import ReadParts, read_chain_payloads
from fedkin.migrations.server.erased_inputs import mark_erased_inputs
from fedkin.migrations.server.old_segments import OldSegments
from fedkin.migrations.server.reused_directory import ReusedDirectoryCheck
from fedkin.migrations.server.space_check import SPACE_CHANNEL_NAME, send_estimate
from fedkin.protocol.admin import Shard
from fedkin.protocol.errors import ConfigurationError, OutcomeUnknownError, UnavailableError
from fedkin.protocol.messages import ClusterStatus, FragmentReport, NodeStatus
from fedkin.server.archive.service import ArchiveService
from fedkin.server.holder.caches import SliceCaches
from fedkin.server.holder.catch_up import CatchUp
from fedkin.server.holder.conversion import Conversion
from fedkin.server.holder.holder import Holder
from fedkin.server.holder.last_copies import LAST_COPIES_CHANNEL_NAME, fetch_last_copies, offer_last_copies
from fedkin.server.holder.reader import UploadReader
from fedkin.server.maintenance.collection import collect_fragments
from fedkin.server.maintenance.copied_disk import confirm_disk
from fedkin.server.maintenance.disk_space import is_short_of_space, monitor_disk_space
from fedkin.server.maintenance.history import maintain_history, scrub_history
from fedkin.server.maintenance.ledger_tasks import report_progress, write_checkpoints
from fedkin.server.maintenance.old_inputs import release_old_inputs
from fedkin.server.maintenance.purge import SNAPSHOT_DIRECTORY_NAME, Purge
from fedkin.server.maintenance.scrubbing import FragmentScrubber, recover_fragments
from fedkin.server.maintenance.trimming import LogTrimmer, read_trim_bound
from fedkin.server.maintenance.verification import verify_uploads
from fedkin.server.operations.admin import AdminService
from fedkin.server.operations.credentials import CredentialService
from fedkin.server.operations.history import HistoryFinder
from fedkin.server.operations.lineage_check import LineageCheck
from fedkin.server.operations.models import ModelReader
from fedkin.server.operations.service import SyncService
from fedkin.server.operations.usage import UsageReport
from fedkin.server.replacement.driver import run_rollbacks
from fedkin.server.replacement.first_models import FirstModels
from fedkin.server.resize.driver import ResizeDriver
from fedkin.server.resize.generation_check import GenerationCheck
from fedkin.server.resize.service import get_resize_status
from fedkin.server.stand_ins.stand_ins import StandIns
from fedkin.server.state.certificate_files import CertificateFiles
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRegistry
from fedkin.server.state.health import LinkCheck, classify_status, is_usable_endpoint, list_zone_statuses
from fedkin.server.state.stale_reads import StaleReadTracker
from fedkin.server.state.storage_usage import StorageUsage, get_disk_usage
from fedkin.server.sync.coordinator import Coordinator
from fedkin.server.sync.links import Links
from fedkin.server.sync.mixed_blender import MixedBlender
from fedkin.storage.fragments import FragmentStore

# Longer than an election, so that a change of leader does not take every node out of the load balancer.
_MAX_READY_STALL_S = 1.5

_logger = structlog.get_logger()


class Node:
    """Construct it on the event loop that runs it."""

    def __init__(self, config: NodeConfig) -> None:
        self.config = config
        self._fatal_error: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        peers = Peers(config)
        prepare_data_directory(config)
        self._membership = Membership(config, peers)
        self._old_segments = OldSegments(config)
        peers.register_channel(SPACE_CHANNEL_NAME, functools.partial(send_estimate, self._old_segments))
        peers.register_channel(
            QUORUM_CHANNEL_NAME, functools.partial(send_quorum_status, self._has_whole_ledger)
        )
        peers.register_channel(
            LEDGER_CHANNEL_NAME, functools.partial(send_ledger_position, self._get_exportable_position)
        )
        peers.register(ReadParts, self._old_segments.serve_parts)
        replica = open_replica(
            config.data_path / "ledger.sqlite",
            config.node_count,
            config.configuration.slice_by_node,
            is_copy=self._membership.was_copied,
            has_quorum=functools.partial(is_ledger_served_by_peers, config),
            has_peer_ledger=lambda: wait_for_peer_ledger(config, read_trim_bound(config.data_path)),
        )
        fragments = FragmentStore(
            config.data_path / "segments",
            reserve_bytes=config.disk_reserve_bytes,
            max_bytes=config.max_fragment_bytes,
            on_fatal_error=self._handle_fatal_error,
        )
        context = self.context = NodeContext(config, peers, replica, FederationRegistry(replica), fragments)
        self._replica_check = ReplicaCheck(peers, replica, config.data_path / "ledger.sqlite")
        self.logs = LogChain(config, peers, replica, self._membership)
        self._replica_check.get_timeline_id = self.logs.get_timeline_id
        self._snapshots = SnapshotExchange(
            peers, replica, config.data_path / SNAPSHOT_DIRECTORY_NAME, lambda: self._replica_check.can_export
        )
        self._history_exchange = HistoryExchange(peers, replica, self._snapshots)
        self.reader = UploadReader(context, read_chain_payloads)
        self.caches = SliceCaches(context)
        self._catch_up = CatchUp(context, self.reader, self.caches)
        peers.register_channel(
            LAST_COPIES_CHANNEL_NAME, functools.partial(fetch_last_copies, context, self._catch_up)
        )
        self._directory_check = ReusedDirectoryCheck(context, self.reader)
        self.conversion = Conversion(context, self._catch_up, self.caches)
        self.stand_ins = StandIns(context, self.reader, self.caches.max_bytes)
        holder = self._holder = Holder(context, self.caches, self._catch_up)
        mixed_blender = MixedBlender(context, self.reader, self.caches.cache)
        thread_count = max(1, len(os.sched_getaffinity(0)) // 2)
        self._links = Links(peers, holder, thread_count, self.stand_ins, mixed_blender)
        self.coordinator = Coordinator(context, self._links)
        history = HistoryFinder(context)
        lineages = LineageCheck(context, self.reader, history)
        self.first_models = FirstModels(context, self.coordinator, history)
        self.models = ModelReader(
            context, self.coordinator, history, lineages, self.first_models.remove_erased_inputs
        )
        self.storage = StorageUsage(context)
        self.service = SyncService(context, self.coordinator, self.models, self.reader, history, self.storage)
        self.admin = AdminService(self.context)
        self.credentials = CredentialService(self.context, self.admin)
        self._purge = Purge(
            context, is_copy=self._membership.was_copied, evict_caches=self.stand_ins.evict_caches
        )
        self._scrubber = FragmentScrubber(fragments, config)
        self._trimmer = LogTrimmer(context, lambda: each.quota_usage if (each := self.logs.membership) else 0)
        self.stale_reads = StaleReadTracker(context)
        self.archive = ArchiveService(context, self._replica_check)
        self.usage = UsageReport(context, self.storage)
        self._resize = ResizeDriver(context, self.logs, self.conversion, self._catch_up)
        self._generation_check = GenerationCheck(context, self.logs)
        self.is_stopping = False
        self._link_check = LinkCheck(config.node_index, config.node_count)
        self.certificates = CertificateFiles(config)
        self._ready_tick_count = 0
        self._slow_nodes: list[int] = []
        self.queue_delay_s = 0.0
        """The time that a sync now spends on this node. The HTTP layer updates it."""
        self.handle_reset()

    @property
    def is_ready(self) -> bool:
        """Whether this node no longer counts as failed, so that an operator may take down the next one."""
        return (
            self.is_serving
            and not self.context.may_have_missed_entries
            and self._catch_up.is_repaired
            and self._ready_tick_count >= DEAD_TICK_COUNT
        )

    @property
    def is_serving(self) -> bool:
        """Whether this node can complete a sync now. Load balancers and clients route by it."""
        context = self.context
        return (
            context.peers.local_status.is_serving
            and context.is_serving
            and context.is_member
            and context.has_peer_quorum
            and context.ledger.appender.get_stall_duration_s() < _MAX_READY_STALL_S
        )

    async def run(self) -> None:
        """Join the cluster and serve until cancelled.

        An exception in a task of the ledger, the log or the rounds stops the node. The others are restarted.
        """
        context, tasks = self.context, asyncio.TaskGroup()
        start_task = functools.partial(self._start_restarted_task, tasks)
        try:
            async with tasks:
                start_task("caches", self.caches.run)
                start_task("status", self._publish_status)
                start_task("disk_space", monitor_disk_space, context)
                await context.peers.start()
                start_task("generation", self._generation_check.run)
                await self._generation_check.wait_for_members()
                tasks.create_task(self.logs.run())
                start_task("last_copies", offer_last_copies, context, self.logs.may_have_last_copies)
                await self.logs.wait_until_joined()
                context.ledger = Ledger(
                    self.logs,
                    context.replica,
                    self,
                    functools.partial(self._snapshots.restore_snapshot, self.logs.needs_snapshot),
                    2 * self.config.election_timeout_ms / 1000,
                )
                tasks.create_task(context.ledger.run())
                tasks.create_task(write_checkpoints(context))
                tasks.create_task(maintain_history(context))
                tasks.create_task(self._replica_check.run(context.ledger))
                await self._replica_check.wait_until_confirmed()
                tasks.create_task(self._history_exchange.run())  # A new log opens only after that copy.
                await self._generation_check.wait_until_verified()
                tasks.create_task(self._generation_check.verify_repeatedly())
                if membership := self.logs.membership:
                    await confirm_disk(context, membership)
                start_task("resize", self._resize.run)
                if is_standby := not self.logs.is_acting:  # It copies the fragments before it registers.
                    self._start_disk_maintenance(tasks)
                else:
                    await self._register_disk()
                start_task("repair", self._catch_up.run)
                tasks.create_task(self._directory_check.run())
                await self._register_disk()
                tasks.create_task(self._register_disk_after_standby())
                start_task("trimming", self._trimmer.run)
                await self.archive.wait_for_start_check()
                _logger.info("node_serving", position=context.state.cluster.position)
                start_task("progress", report_progress, context)
                tasks.create_task(self.archive.run())
                start_task("storage_usage", self.storage.run)
                start_task("usage", self.usage.run)
                start_task("erased_inputs", mark_erased_inputs, context)
                tasks.create_task(release_old_inputs(context, self.storage, self.models.rebuild_model))
                tasks.create_task(run_rollbacks(context, self.coordinator, self.reader))
                if not is_standby:
                    self._start_disk_maintenance(tasks)
                start_task("old_segments", self._old_segments.remove_when_unused, context.peers)
                tasks.create_task(self.coordinator.run())
                tasks.create_task(self.stand_ins.run())
                start_task("retired_layouts", self.conversion.remove_retired_layouts)
                await self._fatal_error
        finally:
            context.incarnation = 0
            await context.peers.close()
            await asyncio.to_thread(context.fragments.close)
            await asyncio.to_thread(context.replica.database.close)

    def handle_applied(self, record: Record, outcome: Outcome) -> None:
        self.context.registry.handle_applied(record)
        self.archive.handle_applied(record)
        self._catch_up.handle_applied(record)
        self.stale_reads.handle_applied(record, outcome)
        self._purge.handle_applied(record)
        if isinstance(record, CopiedModelsRecord):
            self.caches.needs_warming = True
        if outcome.applied_round:
            self._catch_up.handle_round(outcome.applied_round.upload_rows)
        elif outcome.upload:
            self._catch_up.handle_round(pack_upload(outcome.upload, 0, 0))

    def handle_entry_end(self) -> None:
        self.logs.update_peers()
        self._check_incarnation()
        self._catch_up.update_copiers()

    def handle_reset(self) -> None:
        cluster = self.context.state.cluster
        cluster.configuration = apply_configured_members(self.config, cluster.configuration)
        self.logs.update_peers()
        self._check_incarnation()
        self.context.registry.rebuild_runtimes()
        self.caches.needs_warming = True
        self._catch_up.handle_reset()
        self.stale_reads.handle_reset()
        self._purge.handle_reset()

    def get_healthy_endpoints(self) -> list[str]:
        if self.config.public_endpoint:
            return [self.config.public_endpoint]
        statuses = self.context.peers.get_serving_nodes()
        return [self.context.get_endpoint(index) for index in statuses if is_usable_endpoint(statuses[index])]

    def get_queue_delays_s(self) -> dict[int, float]:
        """Return the `queue_delay_s` of each node that can complete a sync, by node index.

        That of a slow node is infinite, because it also applies the ledger late.
        """
        return {
            index: math.inf if index in self._slow_nodes else status.queue_delay_s
            for index, status in self.context.peers.get_serving_nodes().items()
            if is_usable_endpoint(status)
        }

    def get_local_status(self) -> NodeStatus:
        return self._get_node_status(self.config.node_index)

    async def get_cluster_status(self, federation: str | None = None) -> ClusterStatus:
        """With `federation`, the nodes' `purge_state` covers only its purges."""
        nodes = [self._get_node_status(index, federation) for index in range(self.context.peers.node_count)]
        spare_count = sum(node.state == "ready" for node in nodes) - get_quorum_size(len(nodes))
        state = self.context.state
        phases = {name: federation.lifecycle.phase for name, federation in sorted(state.federations.items())}
        zones = list_zone_statuses(state.cluster.configuration, nodes, self.context.peers.round_trips_s)
        return ClusterStatus(
            nodes,
            any(status.has_quorum for status in self.context.peers.get_serving_nodes().values()),
            max(spare_count, 0),
            state.list_suspended_names(),
            importing_federations=[name for name, phase in phases.items() if phase == "importing"],
            backfilling_federations=[
                name for name in phases if state.federations[name].lifecycle.pending_backfill
            ],
            pending_moves=state.cluster.pending_moves,
            paused_federations=[name for name, phase in phases.items() if phase == "paused"],
            zones=zones,
            can_lose_any_zone=bool(zones) and all(zone.can_be_lost for zone in zones),
            archive=self.archive.get_status(),
            resize=get_resize_status(self.context) if state.cluster.resize else None,
            rehearsal_federations=[name for name in phases if state.federations[name].lifecycle.is_rehearsal],
            fenced_federations=[name for name in phases if state.federations[name].lifecycle.is_fenced],
            level=state.cluster.level,
        )

    async def verify_uploads(self, after_upload_id: int, limit: int, shard: Shard) -> list[FragmentReport]:
        return await verify_uploads(self.context, self.reader, after_upload_id, limit, shard)

    def _start_restarted_task(
        self, tasks: asyncio.TaskGroup, kind: str, run: Callable[..., Awaitable[None]], *arguments: object
    ) -> None:
        tasks.create_task(self.context.jobs.run_task(kind, functools.partial(run, *arguments)))

    def _start_disk_maintenance(self, tasks: asyncio.TaskGroup) -> None:
        context, start_task = self.context, functools.partial(self._start_restarted_task, tasks)
        tasks.create_task(collect_fragments(context, self._purge, lambda: self._old_segments.is_present))
        start_task("fragment_scrub", self._scrubber.run)
        start_task("history_scrub", scrub_history, context.replica, self.config.scrub_bytes_per_s)
        start_task("recovery", recover_fragments, context.fragments, lambda: self._catch_up.is_complete)

    async def _register_disk(self) -> None:
        """Apply the whole log and register this node's disk. Only then may the node answer."""
        context, node_index = self.context, self.config.node_index
        while not context.incarnation:
            while not self.logs.is_acting:
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            with suppress(UnavailableError, OutcomeUnknownError):
                await context.ledger.wait_until_current()
                await self._generation_check.verify_generation()
                if not self.logs.is_acting:
                    continue
                registered, incarnation = (
                    context.state.cluster.nodes[node_index].incarnation,
                    self.logs.incarnation,
                )
                if registered == incarnation:
                    context.incarnation = incarnation
                    self._catch_up.handle_reset()  # Until now, a holder's bit could mean another disk.
                else:
                    first_generation = self.config.member.first_generation
                    await context.ledger.commit(
                        IncarnationRecord(node_index, registered, incarnation, first_generation)
                    )

    async def _register_disk_after_standby(self) -> None:
        """A machine acts again if its replacement is suspended or cancelled."""
        while True:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            await self._register_disk()

    def _has_whole_ledger(self) -> bool:
        """Whether this node serves in a quorum, with all history. Any thread may call it."""
        return self.context.peers.local_status.has_quorum and self._get_exportable_position() > 0

    def _get_exportable_position(self) -> int:
        """Return 0 unless this node has the whole history. Any thread may call it."""
        replica = self.context.replica
        is_incomplete = replica.history_gap or replica.database.damage or self.context.is_restoring
        return 0 if is_incomplete else replica.state.cluster.position

    def _check_incarnation(self) -> None:
        """The fragments of a superseded incarnation make no upload durable."""
        context, node_index = self.context, self.config.node_index
        if not self.logs.is_acting:
            context.incarnation = 0
        elif (
            context.incarnation and context.incarnation != context.state.cluster.nodes[node_index].incarnation
        ):
            raise ConfigurationError(
                f"another machine has registered its disk as node {node_index}: stop one of the two"
            )

    async def _publish_status(self) -> None:
        try:
            await self._update_status_repeatedly()
        except Exception:  # The peers must not rely on an outdated status.
            peers, self._ready_tick_count = self.context.peers, 0
            peers.local_status = replace(peers.local_status, is_serving=False, has_quorum=False)
            raise

    async def _update_status_repeatedly(self) -> None:
        lag_estimator = LagEstimator()
        while True:
            statuses = self.context.peers.get_serving_nodes()
            self.context.ledger_lag_s = lag_estimator.update_lag_s(
                self.context.state.cluster.position,
                [status.applied_position for status in statuses.values()],
                time.monotonic(),
            )
            self._link_check.node_count = self.context.peers.node_count
            self._link_check.update_links(statuses)
            self.context.peers.local_status = status = self._get_peer_status()
            self._slow_nodes = list_slow_nodes(self.context.peers)
            # The other nodes learn of a change from heartbeats, so this node reports readiness after them.
            is_ready = classify_status(status) == "ready"
            self._ready_tick_count = self._ready_tick_count + 1 if is_ready else 0
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def _get_peer_status(self) -> PeerStatus:
        context, database = self.context, self.context.replica.database
        has_damage = database.has_damaged_rows or database.is_unreadable
        return PeerStatus(
            is_serving=context.is_serving,
            has_quorum=self.is_serving,
            is_voting=self.logs.is_voting(context.state.cluster.configuration.generation),
            is_disk_full=context.fragments.is_full,
            is_in_sync=self._catch_up.is_in_sync,
            applied_position=context.state.cluster.position,
            synced_position=context.replica.synced_position,
            repair_backlog=self._catch_up.get_backlog_size(),
            fragment_bytes=context.fragments.space.size_bytes,
            cache_bytes=self.caches.size_bytes + self.stand_ins.size_bytes,
            is_restoring=context.is_restoring,
            has_history_gap=context.replica.history_gap is not None,
            queue_delay_s=self.queue_delay_s,
            data_loop_delay_s=self.stand_ins.lag.delay_s,
            is_lagging=self.stand_ins.lag.is_lagging,
            is_repaired=self._catch_up.is_repaired and self._directory_check.has_passed and not has_damage,
            lost_upload_count=len(self._catch_up.lost_ids),
            store_latencies_s=self._links.get_store_latencies_s(),
            round_trips_s=context.peers.round_trips_s,
            is_partitioned=context.is_serving and not context.has_peer_quorum,
            reachable_nodes=self.logs.membership.list_reachable_nodes() if self.logs.membership else (),
            generation=self.logs.synced_status.generation,
            last_generation=self.logs.synced_status.last_generation,
            oldest_generation=self.logs.synced_status.oldest_generation,
            is_target_voting=self._resize.is_target_voting,
            is_target_repaired=self._resize.is_target_repaired,
            unconverted_count=self._resize.count_unconverted_uploads(),
            resize_error=self._resize.error,
            linked_nodes=self._link_check.linked_nodes,
            has_broken_link=self._link_check.has_broken_link or bool(self.certificates.rejection),
            is_short_of_space=is_short_of_space(context),
            disk_usage=get_disk_usage(context.fragments.space),
            is_stopping=self.is_stopping,
            is_store_stalled=self._holder.is_store_stalled,
            has_disk_fault=self._holder.has_disk_fault,
            is_read_stalled=self._holder.is_read_stalled,
            has_joined=context.has_joined,
            permitted_trim_position=self._trimmer.permitted_position,
            may_have_missed_entries=context.is_serving and context.may_have_missed_entries,
            purged_count=self._purge.purged_count,
            has_purge_failed=self._purge.has_failed,
            scrub_age_s=self._scrubber.get_age_s(),
            archive_id=self.archive.archiver.archive_id if self.archive.archiver else None,
            archive_error=self.archive.error,
            backup_error=self.archive.backup_error,
            has_expired_certificate=any(
                expiry_time <= datetime.now(UTC) for expiry_time in self.certificates.expiry_times.values()
            ),
        )

    def _get_node_status(self, node_index: int, federation: str | None = None) -> NodeStatus:
        (report,) = self.context.state.cluster.nodes[node_index : node_index + 1] or [NodeState()]
        endpoint, zone = self.context.get_endpoint(node_index), self.context.peers.members[node_index].zone
        if not (status := self.context.peers.get_status(node_index)):
            return NodeStatus(
                node_index,
                endpoint,
                "unreachable",
                zone=zone,
                release=report.release,
                max_level=report.max_level,
            )
        # The other machine of a replaced node has the erased data too.
        machines = [status, self.context.peers.get_inactive_statuses().get(node_index, status)]
        return NodeStatus(
            node_index,
            endpoint,
            classify_status(status),
            status.applied_position,
            status.repair_backlog,
            status.fragment_bytes,
            status.cache_bytes,
            status.lost_upload_count,
            node_index in self._slow_nodes,
            self._purge.classify_progress(
                min(each.purged_count for each in machines),
                any(each.has_purge_failed for each in machines),
                federation,
            ),
            zone,
            report.release,
            report.max_level,
            scrub_age_s=status.scrub_age_s,
        )

    def _handle_fatal_error(self, error: BaseException) -> None:
        self._fatal_error.get_loop().call_soon_threadsafe(self._set_fatal_error, error)

    def _set_fatal_error(self, error: BaseException) -> None:
        if not self._fatal_error.done():
            self._fatal_error.set_exception(error)
