"""Detects a rolled-back disk: every node remembers the highest version of every other node's disk.

The exchange uses the peer transport and not etcd, so it also works while no member is running. For that
reason it also carries each node's timeline and etcd version.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence

import msgspec
import structlog

from fedkin.cluster.config import Member, NodeConfig
from fedkin.cluster.etcd.leadership import CommitDelays
from fedkin.cluster.etcd.member_state import StateFile, Timeline
from fedkin.cluster.etcd.process import get_member_directory
from fedkin.cluster.etcd.version import EtcdVersion, check_version
from fedkin.cluster.etcd.wal import read_log_end
from fedkin.cluster.membership.disk_marker import get_copy_time_s, read_copy_id, write_marker
from fedkin.cluster.membership.timeline import (
    DiskReport,
    choose_timeline,
    find_other_timeline,
    is_founder,
)
from fedkin.cluster.network.peers import GenerationPeers, PeerError
from fedkin.ledger.placement.durability import get_fault_tolerance
from fedkin.protocol.errors import ConfigurationError

_ANNOUNCE_INTERVAL_S = 1.0
_CALL_TIMEOUT_S = 1.0
_RETRY_INTERVAL_S = 0.05
_WARNING_INTERVAL_S = 10.0
_QUORUM_TIMEOUT_S = 10.0
WITNESS_TIMEOUT_S = 3.0
"""How long a starting node waits for f + 1 witnesses before f are enough."""

_logger = structlog.get_logger()


class ExchangeDiskVersions(msgspec.Struct, frozen=True):
    report: DiskReport
    should_save: bool
    address: Member | None = None
    """The sender's own."""


class DiskVersionsReply(msgspec.Struct, frozen=True):
    report: DiskReport
    installed_etcd_version: EtcdVersion | None
    commit_delay_s: float


def has_enough_witnesses(node_count: int, reply_count: int, witness_count: int, elapsed_s: float) -> bool:
    """Whether the replies justify trusting the local disk.

    f + 1 witnesses intersect the f peers that recorded the last start. With only f witnesses the other f
    peers have failed, so an old disk here would exceed the minority that the cluster tolerates.
    """
    minority = get_fault_tolerance(node_count)
    is_waiting_over = reply_count == node_count - 1 or elapsed_s >= WITNESS_TIMEOUT_S
    return witness_count > minority or (witness_count == minority and is_waiting_over)


class DiskWitness:
    def __init__(
        self,
        config: NodeConfig,
        peers: GenerationPeers,
        state_file: StateFile,
        etcd_version: EtcdVersion | None,
    ) -> None:
        self._config = config
        self._peers = peers
        self._state_file = state_file
        self._state = state_file.state
        # Peers only ever see a version that is on this disk.
        self._saved_version = self._state.disk_versions[config.node_index]
        self._installed_etcd_versions = {config.node_index: etcd_version}
        self._first_exchange_time: float | None = None
        self._copy_id = read_copy_id(config.data_path)
        self.was_copied = bool(self._copy_id)
        log_end = read_log_end(get_member_directory(config)) if self.was_copied else None
        self._last_raft_entry = log_end.last_entry if log_end else None
        if not self._has_member() or is_founder(self._get_report(), self._state.timeline):
            self._copy_id = ""
        self.is_log_unused = False
        self.witness_indexes: list[int] = []
        """The peers that took part in `verify_disk`."""
        self._peer_addresses: dict[int, Member] = {}
        self.on_peer_moved: Callable[[int], None] = lambda node_index: None
        self.commit_delays = CommitDelays()
        peers.register(ExchangeDiskVersions, self._handle_exchange)

    async def verify_timeline(self, has_remote_quorum: Callable[[], Awaitable[bool]] | None = None) -> None:
        """Wait until the node's timeline is known, and set the phase `replace` if its member is not in it.

        Raises `ConfigurationError` if the disk may have entries that the timeline lacks.
        """
        warning_time = time.monotonic()
        has_logged_rejoin = False
        while True:
            reports = _get_reports(await self._exchange_with_peers(should_save=False))
            is_waiting_over = (
                len(reports) == self._config.node_count - 1 or self._get_elapsed_s() >= WITNESS_TIMEOUT_S
            )
            action, timeline = choose_timeline(
                self._get_report(), reports, is_waiting_over=is_waiting_over, is_log_unused=self.is_log_unused
            )
            if action == "refuse":
                raise ConfigurationError(
                    f"data_directory {self._config.data_path} belongs to an earlier timeline: a majority of "
                    "the nodes has since been bootstrapped again or has started from copies. It is "
                    "unchanged, and may hold acknowledged uploads that the others lack. Move it away, and "
                    "start this node on an empty data directory"
                )
            if action == "keep" and timeline != self._state.timeline:
                # It is final once a quorum has chosen it.
                self._state.timeline, self._copy_id = timeline, ""
                await self._state_file.save()
                continue
            if action == "replace" and self._needs_remote_quorum(timeline, reports):
                assert has_remote_quorum
                action = "replace" if await has_remote_quorum() else "wait"
            if action != "wait":
                break
            if not has_logged_rejoin and (self._state.phase == "replace" or self._is_disk_old(reports)):
                has_logged_rejoin = True
                log_rejoin()
            if time.monotonic() - warning_time > _WARNING_INTERVAL_S:
                warning_time = time.monotonic()
                _logger.warning("waiting_for_peers", replied=sorted(reports), is_copy=bool(self._copy_id))
            await asyncio.sleep(_RETRY_INTERVAL_S)
        if action == "replace":
            if self._state.phase != "replace":
                _logger.warning("old_disk_detected", is_copy=bool(self._copy_id))
            is_late = timeline != self._state.timeline and bool(timeline and timeline.founders)
            self._state.may_resume_member = is_late and self._has_member()
            self._state.abandon_member()
        self._state.timeline, self._copy_id = timeline, ""
        await self._state_file.save()
        try:
            await asyncio.to_thread(write_marker, self._config.data_path)
        except OSError as error:  # A node with a full disk still serves reads.
            _logger.warning("disk_marker_not_saved", error=str(error))

    async def verify_disk(self) -> bool:
        """Wait for enough witnesses, and return whether none has seen a later version of this disk."""
        reports = await self._collect_reports(should_save=False)
        self.witness_indexes = [
            index for index, report in reports.items() if report.is_witness_of(self._state.timeline)
        ]
        if is_old := self._is_disk_old(reports):
            _logger.warning("old_disk_detected", disk_version=self._saved_version)
        return not is_old

    async def should_resume_member(self, has_remote_quorum: Callable[[], Awaitable[bool]]) -> bool:
        """Return whether the member of a disk with `may_resume_member` is needed for a quorum, and current.

        If an earlier release has abandoned it, the cause is unknown, so every node must confirm that the disk
        is not old. A disk that is late for a timeline of copies has acknowledged nothing in it. It votes only
        if the founders' members reach no quorum, and never if it has committed entries that they lack.
        """
        if await self._has_extra_entries():
            return False
        node_count, start_time = self._config.node_count, time.monotonic()
        minority = get_fault_tolerance(node_count)
        is_late = bool(self._state.timeline and self._state.timeline.founders)
        while True:
            reports = _get_reports(await self._exchange_with_peers(should_save=False))
            witness_count = sum(report.is_witness_of(self._state.timeline) for report in reports.values())
            if self._is_disk_old(reports):
                return False
            if witness_count > minority and (not is_late or await has_remote_quorum()):
                return False
            if witness_count <= minority and len(reports) == node_count - 1:
                return True
            # Other late disks count, or they would wait for each other. They are witnesses once they resume.
            late_count = sum(
                report.timeline == self._state.timeline and report.may_resume_member
                for report in reports.values()
            )
            can_form_quorum = witness_count > 0 and witness_count + late_count >= minority
            if is_late and can_form_quorum and time.monotonic() - start_time > _QUORUM_TIMEOUT_S:
                return True
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def record_start(self, generation: int = 0) -> None:
        """Advance the disk's version and have the peers sync it, so that every earlier copy is detected."""
        await self._advance_version(generation)
        await self._collect_reports(should_save=True, is_minority_enough=True)

    async def check_etcd_version(self, version: EtcdVersion, *, uses_data: bool) -> None:
        """Raise `ConfigurationError` unless `version` can run beside the peers' and, if used, on the data.

        Without `uses_data` this node is to get a new member, so it cannot be the one with the lowest version.
        """
        await self._collect_reports(should_save=False, is_minority_enough=True)
        index = self._config.node_index
        others = {other: item for other, item in self._state.etcd_versions.items() if other != index}
        installed = self._installed_etcd_versions
        check_version(
            version,
            self._state.etcd_versions if uses_data else others,
            is_complete=len(others) == self._config.node_count - 1,
            waiting_versions=[
                item for other, item in installed.items() if item and other != index and other not in others
            ],
        )

    async def announce_versions(self) -> None:
        """Advance and announce the version periodically, to detect a copy that was taken while running.

        Each round is a disk sync and a round trip to every peer, so it also measures `commit_delays`.
        """
        minority = get_fault_tolerance(self._config.node_count)
        while True:
            await asyncio.sleep(_ANNOUNCE_INTERVAL_S)
            start_time = time.monotonic()
            try:
                await self._advance_version()
            except OSError as error:
                _logger.warning("membership_state_not_saved", error=str(error))
            arrival_times: list[float] = []
            replies = await self._exchange_with_peers(should_save=False, arrival_times=arrival_times)
            self._check_timeline(_get_reports(replies))
            if len(replies) >= minority:
                peer_delays_s = {index: reply.commit_delay_s for index, reply in replies.items()}
                self.commit_delays.add_sample(arrival_times[minority - 1] - start_time, peer_delays_s)

    async def _advance_version(self, generation: int = 0) -> None:
        index = self._config.node_index
        current_generation, counter = self._state.disk_versions[index]
        version = self._state.disk_versions[index] = (max(generation, current_generation), counter + 1)
        await self._state_file.save()
        self._saved_version = max(self._saved_version, version)

    async def _has_extra_entries(self) -> bool:
        """Whether the member may have committed entries that the founders lack.

        Raft would acknowledge a leader's entries up to its commit index without storing them.
        """
        founders_entry = self._state.timeline and self._state.timeline.last_raft_entry
        if not founders_entry:
            return False
        log_end = await asyncio.to_thread(read_log_end, get_member_directory(self._config))
        if log_end and (log_end.last_entry[0], log_end.commit_index) > founders_entry:
            _logger.warning("etcd_member_not_resumed", reason="its Raft log is ahead of the copies")
            return True
        return False

    def _needs_remote_quorum(self, timeline: Timeline | None, reports: Mapping[int, DiskReport]) -> bool:
        """Whether the disk must stay a copy until the other members have a quorum."""
        if not self._copy_id or timeline == self._state.timeline:
            # While it is a copy, it can still found a timeline with copies of the other disks.
            return bool(self._copy_id)
        # An earlier restore of the same copy may have resumed the member, which only a silent founder knows.
        # That takes `_QUORUM_TIMEOUT_S` from the founding, half of which is left for a difference of clocks.
        assert timeline
        is_new = get_copy_time_s(self._copy_id) > timeline.min_term / 1000 + _QUORUM_TIMEOUT_S / 2
        return is_new and not timeline.founders.keys() <= {self._config.node_index, *reports}

    def _has_member(self) -> bool:
        return self._state.phase == "member" or self._state.may_resume_member

    def _is_disk_old(self, reports: Mapping[int, DiskReport]) -> bool:
        return any(
            report.disk_versions[self._config.node_index] > self._saved_version
            for report in reports.values()
            if report.timeline == self._state.timeline
        )

    def _get_elapsed_s(self) -> float:
        self._first_exchange_time = self._first_exchange_time or time.monotonic()
        return time.monotonic() - self._first_exchange_time

    def _check_timeline(self, reports: Mapping[int, DiskReport]) -> None:
        if find_other_timeline(self._get_report(), reports):
            raise ConfigurationError(
                "a majority of the nodes has been bootstrapped again or has started from copies while this "
                "node was running. Its data is unchanged. Start it again to learn whether it can join them"
            )

    async def _collect_reports(
        self, *, should_save: bool, is_minority_enough: bool = False
    ) -> dict[int, DiskReport]:
        reports: dict[int, DiskReport] = {}
        warning_time = time.monotonic()
        while True:
            reports |= _get_reports(await self._exchange_with_peers(should_save=should_save))
            self._check_timeline(reports)
            witness_count = sum(report.is_witness_of(self._state.timeline) for report in reports.values())
            elapsed_s = WITNESS_TIMEOUT_S if is_minority_enough else self._get_elapsed_s()
            if has_enough_witnesses(self._config.node_count, len(reports), witness_count, elapsed_s):
                return reports
            if time.monotonic() - warning_time > _WARNING_INTERVAL_S:
                warning_time = time.monotonic()
                _logger.warning("waiting_for_peers", replied=sorted(reports), witness_count=witness_count)
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def _exchange_with_peers(
        self, *, should_save: bool, arrival_times: list[float] | None = None
    ) -> dict[int, DiskVersionsReply]:
        request = ExchangeDiskVersions(self._get_report(), should_save, self._config.member)
        replies = {}

        async def call_peer(index: int) -> None:
            with contextlib.suppress(PeerError):
                reply, _ = await self._peers.call(
                    index, request, DiskVersionsReply, timeout_s=_CALL_TIMEOUT_S
                )
                self._merge_versions(reply.report)
                self._installed_etcd_versions[index] = reply.installed_etcd_version
                replies[index] = reply
                if arrival_times is not None:
                    arrival_times.append(time.monotonic())

        indexes = set(range(self._config.node_count)) - {self._config.node_index}
        await asyncio.gather(*map(call_peer, indexes))
        return replies

    async def _handle_exchange(
        self, request: ExchangeDiskVersions, buffers: Sequence[object]
    ) -> tuple[DiskVersionsReply, Sequence[bytes]]:
        self._merge_versions(request.report)
        self._follow_move(request)
        if request.should_save:
            # A full or slow disk here must not keep the peer from starting. The version is then only in
            # memory.
            with contextlib.suppress(OSError):
                await asyncio.wait_for(asyncio.shield(self._state_file.save()), _CALL_TIMEOUT_S / 2)
        installed_version = self._installed_etcd_versions[self._config.node_index]
        return DiskVersionsReply(self._get_report(), installed_version, self.commit_delays.worst_s), ()

    def _follow_move(self, request: ExchangeDiskVersions) -> None:
        """Use a peer's new address until the next start. Only a change counts: `members` may name a proxy."""
        report, index = request.report, request.report.node_index
        is_current = (
            report.is_witness_of(self._state.timeline)
            and report.disk_version >= self._state.disk_versions[index]
        )
        if request.address and is_current:
            # The zones of one file are valid together, but not mixed with those of another.
            address = msgspec.structs.replace(request.address, zone=self._config.members[index].zone)
            if self._peer_addresses.get(index, address) != address:
                _logger.info("peer_moved", peer_index=index, host=address.host)
                self._config.members[index] = self._peers.all_peers.members[index] = address
                self.on_peer_moved(index)
            self._peer_addresses[index] = address

    def _get_report(self) -> DiskReport:
        state, versions = self._state, list(self._state.disk_versions)
        versions[state.node_index] = self._saved_version
        return DiskReport(
            state.node_index,
            state.phase,
            state.timeline,
            self._copy_id,
            versions,
            state.etcd_versions,
            state.may_resume_member,
            self._last_raft_entry,
        )

    def _merge_versions(self, report: DiskReport) -> None:
        """A copy keeps the versions of its own time, with which it may found a timeline."""
        if report.timeline != self._state.timeline or self._copy_id:
            return
        for index, version in enumerate(report.disk_versions):
            if index != self._config.node_index and version >= self._state.disk_versions[index]:
                self._state.disk_versions[index] = version
                if index in report.etcd_versions:
                    self._state.etcd_versions[index] = report.etcd_versions[index]


def log_rejoin() -> None:
    _logger.warning(
        "rejoining_cluster",
        hint="needs a quorum of the other nodes; for a new cluster run 'fedkin cluster bootstrap'",
    )


def _get_reports(replies: Mapping[int, DiskVersionsReply]) -> dict[int, DiskReport]:
    return {index: reply.report for index, reply in replies.items()}
