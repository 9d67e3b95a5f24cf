"""Starts the local etcd member once its data is known to be current, restarts it, and replaces it."""

import asyncio
import contextlib
import shutil
import signal
import time
from typing import Any

import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.election import EarlyElection
from fedkin.cluster.etcd.leadership import Leadership
from fedkin.cluster.etcd.maintenance import EtcdMaintenance
from fedkin.cluster.etcd.member_state import StateFile, Timeline
from fedkin.cluster.etcd.process import (
    EtcdProcess,
    connect_to_members,
    get_member_directory,
    get_member_name,
    start_etcd,
)
from fedkin.cluster.etcd.raft_transport import RaftTransport
from fedkin.cluster.etcd.reachability import EtcdReachability
from fedkin.cluster.etcd.snapshot_relay import SnapshotRelay
from fedkin.cluster.etcd.version import EtcdProgram, find_etcd
from fedkin.cluster.etcd.wal import read_log_end
from fedkin.cluster.etcd.wal_edits import create_empty_wal, derive_cluster_id, distinguish_learner_urls
from fedkin.cluster.membership.diagnosis import find_environment_fault
from fedkin.cluster.membership.log_conflict import wait_for_log_conflict
from fedkin.cluster.membership.member_check import verify_member
from fedkin.cluster.membership.replacement import Learner, MemberReplacement, get_address, get_plain_url
from fedkin.cluster.membership.start_order import StartOrder
from fedkin.cluster.membership.witness import DiskWitness, log_rejoin
from fedkin.cluster.network.peers import GenerationPeers
from fedkin.cluster.network.round_trips import get_min_election_timeout_ms
from fedkin.ledger.etcd.connection import EtcdError
from fedkin.protocol.errors import ConfigurationError

_MIN_BACKOFF_S = 0.1
_MAX_BACKOFF_S = 5.0
_STABLE_RUN_S = 30.0
_MAX_CRASH_COUNT = 3
"""Consecutive short runs on a working machine after which etcd's data counts as corrupt."""

_logger = structlog.get_logger()


class EtcdSupervisor:
    def __init__(
        self, config: NodeConfig, peers: GenerationPeers, state_file: StateFile, witness: DiskWitness
    ) -> None:
        self.connections = connect_to_members(config)
        self._is_voter = False
        self._config = config
        self._peers = peers
        self._state_file = state_file
        self._state = state_file.state
        self._witness = witness
        self._peer_url = config.get_etcd_peer_url(config.node_index)
        self._replacement = MemberReplacement(config, peers, self.connections)
        self._start_order = StartOrder(config, peers)
        self._snapshot_relay = SnapshotRelay(config, peers)
        self.election = EarlyElection(config, self.connections, peers.get_status)
        self.election.register_peers(peers)
        self._leadership = Leadership(self.connections, peers, witness.commit_delays)
        self._maintenance = EtcdMaintenance(config, self.connections[config.node_index], self._leadership)
        self.reachability = EtcdReachability(config, self.connections[config.node_index])
        witness.on_peer_moved = lambda index: self.connections[index].set_address(
            config.members[index].host, config.members[index].etcd_client_port
        )
        self._is_verified = False
        self._has_joined = asyncio.Event()
        self.task = asyncio.create_task(self._supervise_member())

    @property
    def is_voting(self) -> bool:
        return self._is_voter and self._maintenance.is_responsive

    @property
    def quota_usage(self) -> float:
        return self._maintenance.quota_usage if self._is_voter else 1.0

    async def wait_until_joined(self) -> None:
        await _wait_for_first(self._has_joined.wait(), asyncio.shield(self.task))

    async def close(self) -> None:
        if self._is_voter:
            await self._leadership.transfer()
        self.task.cancel()
        await asyncio.wait([self.task])
        for connection in self.connections:
            connection.close()

    async def _supervise_member(self) -> None:
        backoff_s, crash_count = _MIN_BACKOFF_S, 0
        while True:
            start_time = time.monotonic()
            try:
                await self._verify_disk()
                program = await _wait_for_program()
                return_code = await self._run_member(program)
                if return_code is not None and self._state.phase == "replace":
                    await self._replacement.remove_learner()
                if time.monotonic() - start_time > _STABLE_RUN_S:
                    backoff_s, crash_count = _MIN_BACKOFF_S, 0
                crash_count = crash_count + 1 if await self._is_data_suspect(program, return_code) else 0
                # Without a quorum of the other members, only this data can restore the cluster.
                if crash_count >= _MAX_CRASH_COUNT and await self._replacement.has_remote_quorum():
                    crash_count = 0
                    # Data that was written by a newer etcd looks corrupt too.
                    await self._witness.check_etcd_version(program.version, uses_data=False)
                    await self._abandon_member("etcd cannot run on its data")
            except OSError as error:
                _logger.error("etcd_supervision_failed", error=str(error))
            self._start_order.is_first_run = False
            await asyncio.sleep(backoff_s)
            backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)

    async def _is_data_suspect(self, program: EtcdProgram, return_code: int | None) -> bool:
        if return_code in (None, -signal.SIGKILL, -signal.SIGTERM):
            return False
        if fault := await find_environment_fault(self._config, program):
            _logger.error("etcd_cannot_run", cause=fault)
        return fault is None

    async def _admit_version(self, program: EtcdProgram) -> None:
        """Raises `ConfigurationError`, which stops the node, before `program` touches data or a peer."""
        index, uses_data = self._config.node_index, self._state.phase != "replace"
        started = self._state.etcd_versions.get(index)
        if not uses_data or not started or started.series != program.version.series:
            await self._witness.check_etcd_version(program.version, uses_data=uses_data)
            is_founder = self._state.phase == "bootstrap" and not started  # It has no data to repair.
            self._state.etcd_versions[index] = program.version if is_founder else program.version.series
            await self._state_file.save()

    async def _verify_disk(self) -> None:
        """Runs once per process: a disk is not rolled back below a running node."""
        if self._is_verified:
            return
        await self._witness.verify_timeline(self._replacement.has_remote_quorum)
        if self._state.may_resume_member:
            has_data = get_member_directory(self._config).exists()
            if has_data and await self._witness.should_resume_member(self._replacement.has_remote_quorum):
                _logger.warning("etcd_member_resumed")
                self._state.phase, self._state.incarnation = "member", 0
            self._state.may_resume_member = False
        if self._state.phase == "replace":
            # Such a disk is not checked, so it counts as old.
            self._state.incarnation = 0
        elif not await self._witness.verify_disk():
            self._state.incarnation = 0
            await self._abandon_member("the disk is older than the peers remember")
        else:
            await self._witness.record_start()
            if self._state.phase == "member":
                witness_indexes = self._witness.witness_indexes
                await self._start_order.wait_for_turn(witness_indexes, self._replacement.has_remote_quorum)
        self._start_order.has_started = self._state.phase != "replace"
        self._is_verified = True

    async def _abandon_member(self, reason: str) -> None:
        _logger.warning("etcd_member_abandoned", reason=reason)
        self._state.abandon_member()
        await self._state_file.save()

    async def _run_member(self, program: EtcdProgram) -> int | None:
        """Run etcd until it exits, and return its exit code. Return None if the node has no member then."""
        config, generation = self._config, 0
        if self._state.phase == "replace":
            log_rejoin()
            await self._state_file.save()
        await self._admit_version(program)
        assert self._state.timeline
        peer_url = self._peer_url
        if self._state.phase == "replace":
            learner = await self._replacement.add_learner(
                self._state.etcd_peer_url, self._witness.record_start
            )
            peer_url, generation = learner.peer_url, learner.generation
            try:
                await asyncio.to_thread(self._create_member_directory, learner)
            except OSError as error:
                await self._replacement.remove_learner()
                _logger.error("etcd_cannot_run", cause=str(error))
                return None
        elif self._state.phase == "member":
            await asyncio.to_thread(self._edit_wal, self._state.timeline, program)
            # Without a quorum this takes a timeout for each peer, so a mere change of scheme skips it.
            if get_address(self._state.etcd_peer_url) != get_address(self._peer_url):
                await self._replacement.release_address()
        if self._state.phase == "bootstrap":
            peer_urls = {get_member_name(i): [config.get_etcd_peer_url(i)] for i in range(config.node_count)}
        else:
            # With no peer to ask, an etcd whose data has disappeared exits instead of voting with an
            # empty log.
            peer_urls = {get_member_name(config.node_index): [peer_url]}
        process = await start_etcd(
            config,
            program,
            peer_urls,
            is_new_cluster=self._state.phase == "bootstrap",
            timeline_id=self._state.timeline.id,
            min_election_timeout_ms=get_min_election_timeout_ms(self._peers.all_peers.round_trips_s),
        )
        self._snapshot_relay.process = process
        try:
            return_code: int | None = await _wait_for_first(
                process.wait(),
                self._kill_if_frozen(process),
                self._relay_messages(program),
                self._operate_member(program, peer_url, generation),
            )
            return return_code
        finally:
            self._is_voter = False
            await process.kill()

    async def _operate_member(self, program: EtcdProgram, peer_url: str, generation: int) -> None:
        """Make a running etcd a voter and maintain it. Returns only if the member is abandoned."""
        if self._state.phase == "replace":
            await self._replacement.wait_until_caught_up()
            # Saved before the promotion, because a voter's data must survive a restart of the node.
            self._state.phase, self._state.etcd_peer_url = "member", peer_url
            self._state.incarnation = self._state.incarnation or generation
            await self._witness.record_start(generation)
        # etcd sends a moved member no Raft snapshot before this update, and its client port may stay closed.
        if self._has_moved() and not await _wait_for_first(
            self._update_peer_url(), self._snapshot_relay.request_snapshots(program.version)
        ):
            return await self._abandon_member("the cluster has removed the member")
        if not (status := await _wait_for_first(self._wait_for_status(), self._wait_until_overtaken())):
            return await self._abandon_member("its committed entries conflict with the leader's log")
        for connection in self.connections:
            connection.cluster_id = status.header.cluster_id
        if status.is_learner and not await self._replacement.promote_learner(status.header.member_id):
            return await self._abandon_member("the cluster has removed the member")
        if self._state.phase == "bootstrap" or not self._state.incarnation:
            self._state.phase = "member"
            self._state.incarnation = self._state.incarnation or status.raft_index
            await self._state_file.save()
        if self._state.etcd_peer_url != self._peer_url and not await self._update_peer_url():
            return await self._abandon_member("the cluster has removed the member")
        await self._replacement.revert_retirement(status.header.member_id)
        await self._raise_term(status)
        if not await verify_member(self.connections, self._config.node_index):
            _logger.error("etcd_member_corrupt", error="its log differs from that of a quorum")
            return await self._abandon_member("its log differs from that of a quorum")
        # The patch release counts only now, since it repairs the data at its start.
        if self._state.etcd_versions[self._config.node_index] != program.version:
            self._state.etcd_versions[self._config.node_index] = program.version
            await self._witness.record_start()
        self._is_voter = self._start_order.has_started = True
        self._start_order.is_first_run = False
        self._has_joined.set()
        _logger.info("etcd_member_voting", member_id=f"{status.header.member_id:x}")
        await _wait_for_first(
            self._maintenance.run(), self.reachability.run(), self._witness.announce_versions()
        )
        raise AssertionError("maintenance and announcements run until cancelled")

    async def _kill_if_frozen(self, process: EtcdProcess) -> int:
        await process.wait_until_frozen()
        # The process may be a wrapper that waits for etcd.
        while await RaftTransport(self._config).probe_local_member():
            await process.wait_until_frozen()
        _logger.error("etcd_frozen")
        await process.kill()
        return await process.wait()

    def _has_moved(self) -> bool:
        """A member with an http:// URL is as unreachable as one with another address."""
        return self._state.phase != "replace" and get_plain_url(self._state.etcd_peer_url) != self._peer_url

    async def _relay_messages(self, program: EtcdProgram) -> None:
        """Runs until cancelled. A member that has moved at an earlier start may need the relay too."""
        if self._state.phase != "replace":
            await RaftTransport(self._config).relay_messages(program.version)
        await asyncio.Future()

    async def _update_peer_url(self) -> bool:
        """`etcd_peer_url` is empty while it is unknown which URL the member has."""
        self._state.etcd_peer_url = ""
        await self._state_file.save()
        if peer_url := await self._replacement.update_peer_url():
            self._state.etcd_peer_url = peer_url
            await self._state_file.save()
        return bool(peer_url)

    async def _raise_term(self, status: Any) -> None:
        """Keep a disk that joins a timeline of copies late from winning an election by its earlier term."""
        assert self._state.timeline
        while status.raft_term < (min_term := self._state.timeline.min_term):
            await self.election.request_election(self._config.node_index, status, min_term)
            await asyncio.sleep(self._config.election_timeout_ms / 1000)
            status = await self._wait_for_status()

    async def _wait_for_status(self) -> Any:
        """etcd opens its client port once it has applied an entry of its own, which needs a quorum."""
        while True:
            with contextlib.suppress(EtcdError):
                return await self._maintenance.get_status()
            await asyncio.sleep(_MIN_BACKOFF_S)

    async def _wait_until_overtaken(self) -> None:
        """Return if the member has entries that a majority on copies lacks, and that commits without it.

        Raft never replaces an entry that a member has committed, so that member would never start.
        """
        timeline, directory = self._state.timeline, get_member_directory(self._config)
        if timeline and not timeline.id:
            return await wait_for_log_conflict(directory, self._replacement.has_remote_quorum)
        while timeline and timeline.last_raft_entry:
            had_quorum = await self._replacement.has_remote_quorum()
            await asyncio.sleep(self.connections[0].timeouts.silence_s)
            log_end = await asyncio.to_thread(read_log_end, directory)
            if not (log_end and timeline.last_raft_entry < log_end.last_entry < (timeline.min_term, 0)):
                break
            if had_quorum and await self._replacement.has_remote_quorum():
                return
        await asyncio.Future()

    def _edit_wal(self, timeline: Timeline, program: EtcdProgram) -> None:
        directory = get_member_directory(self._config)
        try:
            if timeline.founders:
                derive_cluster_id(directory, timeline.id)
            if program.version >= (3, 6):
                distinguish_learner_urls(directory)
        except OSError as error:
            # etcd's exits decide whether the data is corrupt, and each restart repeats the edit.
            _logger.error("etcd_wal_not_edited", error=str(error))

    def _create_member_directory(self, learner: Learner) -> None:
        directory = get_member_directory(self._config)
        if directory.exists():
            shutil.rmtree(directory)
        create_empty_wal(directory, learner.member_id, learner.cluster_id)


async def _wait_for_program() -> EtcdProgram:
    """The package may have been upgraded since the last start. The node serves on while it is missing."""
    while True:
        try:
            return await asyncio.to_thread(find_etcd)
        except ConfigurationError as error:
            _logger.error("etcd_cannot_run", cause=str(error))
            await asyncio.sleep(_MAX_BACKOFF_S)


async def _wait_for_first(*awaitables: Any) -> Any:
    """Return the result of the first awaitable to finish, and cancel the others."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return done.pop().result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
