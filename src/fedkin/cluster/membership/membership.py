"""Decides when a node may vote and answer, and keeps its etcd member running. See docs/recovery.md."""

import asyncio
import contextlib

import msgspec

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.member_state import StateFile, get_etcd_directory
from fedkin.cluster.etcd.purge import purge_etcd_files
from fedkin.cluster.etcd.version import find_etcd
from fedkin.cluster.membership.disk_marker import write_marker
from fedkin.cluster.membership.remote_log import LogServer
from fedkin.cluster.membership.supervisor import EtcdSupervisor
from fedkin.cluster.membership.timeline import UNUSED_LOG_PREFIX
from fedkin.cluster.membership.witness import DiskWitness
from fedkin.cluster.network.peers import GenerationPeers, Peers
from fedkin.ledger.etcd.log import EtcdLog
from fedkin.ledger.log.embedded import EmbeddedLog
from fedkin.ledger.log.interface import Log
from fedkin.migrations.cluster import upgrade_check
from fedkin.protocol.concurrency import ThreadPool
from fedkin.protocol.errors import ConfigurationError

_MARKER_INTERVAL_S = 1.0
_PURGE_POLL_INTERVAL_S = 0.2


class GetEtcdClusterId(msgspec.Struct, frozen=True):
    """Asked by a node that uses the log without being its member."""


class Membership:
    """A node's member in the log of `config.generation`. Call `join`, `run` and `close`."""

    def __init__(self, config: NodeConfig, peers: Peers) -> None:
        self._config = config
        etcd_version = find_etcd().version if config.node_count > 1 else None
        self._state_file = StateFile(config)
        self._peers = GenerationPeers(peers, config.generation)
        self._witness = DiskWitness(config, self._peers, self._state_file, etcd_version)
        peers.register_channel(upgrade_check.CHANNEL_NAME, lambda channel: None)
        self._supervisor: EtcdSupervisor | None = None
        self._embedded_log: EmbeddedLog | None = None
        self._marker_writer = ThreadPool(1, "disk-marker")
        self._resources = contextlib.AsyncExitStack()

    @property
    def incarnation(self) -> int:
        """Positive after `join`. It rises whenever the disk was empty or old."""
        return self._state_file.state.incarnation

    @property
    def restored_timeline_id(self) -> str:
        """After `join`, the id of the node's timeline if it began with copies of a used log, or empty."""
        timeline = self._state_file.state.timeline
        if timeline and timeline.founders and not timeline.id.startswith(UNUSED_LOG_PREFIX):
            return timeline.id
        return ""

    @property
    def has_member(self) -> bool:
        return self._state_file.state.phase == "member"

    @property
    def is_rejoining(self) -> bool:
        return self._state_file.state.phase == "replace"

    @property
    def was_copied(self) -> bool:
        return self._witness.was_copied

    @property
    def is_voting(self) -> bool:
        """Whether the local member is a voter and its process answers."""
        return self._supervisor.is_voting if self._supervisor else self._config.node_count == 1

    @property
    def quota_usage(self) -> float:
        """See `EtcdMaintenance.quota_usage`. The log of a single node has no quota."""
        return self._supervisor.quota_usage if self._supervisor else 0.0

    def get_timeline_id(self) -> str:
        timeline = self._state_file.state.timeline
        return timeline.id if timeline else ""

    def list_reachable_nodes(self) -> tuple[int, ...]:
        """Return the nodes that answer both as peers and as etcd members."""
        indexes = (
            self._supervisor.reachability.node_indexes if self._supervisor else {self._config.node_index}
        )
        return tuple(filter(self._peers.is_alive, sorted(indexes)))

    async def join(self, *, is_log_unused: bool = False) -> Log:
        """Return the log once the node may vote and answer. See `UNUSED_LOG_PREFIX` for `is_log_unused`."""
        self._witness.is_log_unused = is_log_unused
        log: Log
        if self._config.node_count == 1:
            log = self._embedded_log = await self._open_embedded_log()
            LogServer(self._peers, log)
        else:
            self._supervisor = EtcdSupervisor(self._config, self._peers, self._state_file, self._witness)
            self._resources.push_async_callback(self._supervisor.close)
            await self._supervisor.wait_until_joined()
            connections, election = self._supervisor.connections, self._supervisor.election
            self._peers.register(GetEtcdClusterId, self._get_cluster_id)
            log = EtcdLog(
                connections, self._config.node_index, election.replace_silent_leader, election.is_partitioned
            )
        self._resources.push_async_callback(self._renew_marker)
        self._resources.push_async_callback(log.close)
        return log

    async def run(self) -> None:
        """Wait until cancelled. Raises if supervision fails."""
        renewals = asyncio.create_task(self._renew_marker_repeatedly())
        try:
            await asyncio.gather(
                renewals, *([asyncio.shield(self._supervisor.task)] if self._supervisor else [])
            )
        finally:
            renewals.cancel()

    async def purge_log(self, position: int) -> None:
        """Return once no file of this member holds an entry up to `position`. Call it after `join`."""
        if not self._embedded_log:
            return await purge_etcd_files(self._config, position)
        while not await self._embedded_log.purge(position):
            await asyncio.sleep(_PURGE_POLL_INTERVAL_S)

    def stop_answering(self) -> None:
        self._peers.close()

    async def close(self) -> None:
        """Close the log, hand over etcd's leadership and stop etcd."""
        self.stop_answering()
        await self._resources.aclose()

    async def _get_cluster_id(self, request: GetEtcdClusterId, buffers: object) -> tuple[int, tuple[()]]:
        assert self._supervisor
        return self._supervisor.connections[0].cluster_id, ()

    async def _renew_marker_repeatedly(self) -> None:
        while True:
            await asyncio.sleep(_MARKER_INTERVAL_S)
            await self._renew_marker()

    async def _renew_marker(self) -> None:
        with contextlib.suppress(OSError):  # The previous marker stays valid.
            await asyncio.get_running_loop().run_in_executor(
                self._marker_writer, write_marker, self._config.data_path
            )

    async def _open_embedded_log(self) -> EmbeddedLog:
        state, path = self._state_file.state, get_etcd_directory(self._config) / "log.sqlite"
        if state.phase != "bootstrap" and not (state.phase == "member" and path.exists()):
            raise ConfigurationError(
                f"data_directory {self._config.data_path} holds no log, and one node has no peer to "
                "recover from: restore a backup, or for a new cluster empty the directory and run "
                "'fedkin cluster bootstrap'. If a resize has added nodes, copy the present node.toml"
            )
        await self._witness.verify_timeline()
        log = await asyncio.to_thread(EmbeddedLog, path)
        state.phase = "member"
        await self._state_file.save()
        return log
