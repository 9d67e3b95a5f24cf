"""Detects a rolled-back disk: every node remembers the highest version of every other node's disk.

The exchange uses the peer transport and not etcd, so it also works while no member is running. For that
reason it also carries each node's etcd version.
"""

import asyncio
import contextlib
import time
from collections.abc import Sequence

import msgspec
import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.leadership import CommitDelays
from fedkin.cluster.etcd.member_state import DiskVersion, StateFile
from fedkin.cluster.etcd.version import EtcdVersion, check_version
from fedkin.cluster.network.peers import PeerError, Peers
from fedkin.ledger.placement.durability import get_fault_tolerance

_ANNOUNCE_INTERVAL_S = 1.0
_CALL_TIMEOUT_S = 1.0
_RETRY_INTERVAL_S = 0.05
_WARNING_INTERVAL_S = 10.0
WITNESS_TIMEOUT_S = 3.0
"""How long a starting node waits for f + 1 witnesses before f are enough."""

_logger = structlog.get_logger()


class ExchangeDiskVersions(msgspec.Struct, frozen=True):
    disk_versions: list[DiskVersion]
    etcd_versions: dict[int, EtcdVersion]
    should_save: bool


class DiskVersionsReply(msgspec.Struct, frozen=True):
    disk_versions: list[DiskVersion]
    etcd_versions: dict[int, EtcdVersion]
    installed_etcd_version: EtcdVersion | None
    is_witness: bool
    """False if the peer's own disk is known to be empty or old."""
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
        self, config: NodeConfig, peers: Peers, state_file: StateFile, etcd_version: EtcdVersion | None
    ) -> None:
        self._config = config
        self._peers = peers
        self._state_file = state_file
        self._state = state_file.state
        # Peers only ever see a version that is on this disk.
        self._saved_version = self._state.disk_versions[config.node_index]
        self._installed_etcd_versions = {config.node_index: etcd_version}
        self.commit_delays = CommitDelays()
        peers.register(ExchangeDiskVersions, self._handle_exchange)

    async def verify_disk(self) -> bool:
        """Wait for enough witnesses, and return whether none has seen a later version of this disk."""
        replies = await self._collect_replies(should_save=False)
        seen_version = max(reply.disk_versions[self._config.node_index] for reply in replies)
        if seen_version > self._saved_version:
            _logger.warning("old_disk_detected", disk_version=self._saved_version, seen_version=seen_version)
        return seen_version <= self._saved_version

    async def record_start(self, generation: int = 0) -> None:
        """Advance the disk's version and have the peers sync it, so that every earlier copy is detected."""
        await self._advance_version(generation)
        await self._collect_replies(should_save=True, is_minority_enough=True)

    async def check_etcd_version(self, version: EtcdVersion, *, uses_data: bool) -> None:
        """Raise `ConfigurationError` unless `version` can run beside the peers' and, if used, on the data.

        Without `uses_data` this node is to get a new member, so it cannot be the one with the lowest version.
        """
        await self._collect_replies(should_save=False, is_minority_enough=True)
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
            if len(replies) >= minority:
                peer_delays_s = {index: reply.commit_delay_s for index, reply in replies.items()}
                self.commit_delays.add_sample(arrival_times[minority - 1] - start_time, peer_delays_s)

    async def _advance_version(self, generation: int = 0) -> None:
        index = self._config.node_index
        current_generation, counter = self._state.disk_versions[index]
        version = self._state.disk_versions[index] = (max(generation, current_generation), counter + 1)
        await self._state_file.save()
        self._saved_version = max(self._saved_version, version)

    async def _collect_replies(
        self, *, should_save: bool, is_minority_enough: bool = False
    ) -> list[DiskVersionsReply]:
        replies: dict[int, DiskVersionsReply] = {}
        start_time = warning_time = time.monotonic()
        while True:
            replies |= await self._exchange_with_peers(should_save=should_save)
            witness_count = sum(reply.is_witness for reply in replies.values())
            elapsed_s = WITNESS_TIMEOUT_S if is_minority_enough else time.monotonic() - start_time
            if has_enough_witnesses(self._config.node_count, len(replies), witness_count, elapsed_s):
                return list(replies.values())
            if time.monotonic() - warning_time > _WARNING_INTERVAL_S:
                warning_time = time.monotonic()
                _logger.warning("waiting_for_peers", replied=sorted(replies), witness_count=witness_count)
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def _exchange_with_peers(
        self, *, should_save: bool, arrival_times: list[float] | None = None
    ) -> dict[int, DiskVersionsReply]:
        request = ExchangeDiskVersions(self._get_public_versions(), self._state.etcd_versions, should_save)
        replies = {}

        async def call_peer(index: int) -> None:
            with contextlib.suppress(PeerError):
                reply, _ = await self._peers.call(
                    index, request, DiskVersionsReply, timeout_s=_CALL_TIMEOUT_S
                )
                self._merge_versions(reply)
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
        self._merge_versions(request)
        if request.should_save:
            # A full or slow disk here must not keep the peer from starting. The version is then only in
            # memory.
            with contextlib.suppress(OSError):
                await asyncio.wait_for(asyncio.shield(self._state_file.save()), _CALL_TIMEOUT_S / 2)
        reply = DiskVersionsReply(
            self._get_public_versions(),
            self._state.etcd_versions,
            self._installed_etcd_versions[self._config.node_index],
            is_witness=self._state.phase != "replace",
            commit_delay_s=self.commit_delays.worst_s,
        )
        return reply, ()

    def _get_public_versions(self) -> list[DiskVersion]:
        versions = list(self._state.disk_versions)
        versions[self._config.node_index] = self._saved_version
        return versions

    def _merge_versions(self, message: ExchangeDiskVersions | DiskVersionsReply) -> None:
        for index, version in enumerate(message.disk_versions):
            if index != self._config.node_index and version >= self._state.disk_versions[index]:
                self._state.disk_versions[index] = version
                if index in message.etcd_versions:
                    self._state.etcd_versions[index] = message.etcd_versions[index]
