"""Orders the starts of etcd members, so that members with short logs elect no leader among themselves.

A file system that is rolled back to its last second passes the disk check, and its member lacks entries that
it has acknowledged. Raft would let it vote for another member without them.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence

import msgspec
import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.process import get_member_directory
from fedkin.cluster.etcd.raft_transport import RaftTransport
from fedkin.cluster.etcd.wal import read_log_end
from fedkin.cluster.network.peers import GenerationPeers, PeerError
from fedkin.ledger.placement.durability import get_fault_tolerance

_RETRY_INTERVAL_S = 0.05
_TIMEOUT_ELECTION_COUNT = 20
"""After this many election timeouts without a quorum, a member that should provide it counts as failed."""
_MAX_LOADING_TIME_S = 45.0
"""The time in which a peer's etcd reads its data does not count toward that, up to this limit."""

_logger = structlog.get_logger()


class GetMemberStart(msgspec.Struct, frozen=True):
    should_read_log: bool


class MemberStart(msgspec.Struct, frozen=True):
    has_started: bool
    last_entry: tuple[int, int] = (0, 0)
    """The (term, index) at which the member's Raft log ends, if it was requested and is readable."""
    is_loading: bool = False
    """Whether its first etcd process runs, and does not answer yet."""


def may_start_member(node_index: int, members: Mapping[int, MemberStart], node_count: int) -> bool:
    """At most f members that are behind start, so each quorum has one with the most current log."""
    last_entry = max(member.last_entry for member in members.values())
    behind = [index for index in sorted(members) if members[index].last_entry < last_entry]
    behind.sort(key=lambda index: (members[index].has_started, members[index].last_entry), reverse=True)
    return node_index not in behind[get_fault_tolerance(node_count) :]


class StartOrder:
    def __init__(self, config: NodeConfig, peers: GenerationPeers) -> None:
        self._config = config
        self._peers = peers
        self.has_started = False
        self.is_first_run = True
        self._log_reading: asyncio.Future[tuple[int, int]] | None = None
        peers.register(GetMemberStart, self._handle_request)

    async def wait_for_turn(
        self, witness_indexes: Collection[int], has_remote_quorum: Callable[[], Awaitable[bool]]
    ) -> None:
        """Return once the member is needed for a quorum, or the others have committed without it."""
        config, minority = self._config, get_fault_tolerance(self._config.node_count)
        if len(witness_indexes) <= minority:
            return
        timeout_s = _TIMEOUT_ELECTION_COUNT * config.election_timeout_ms / 1000
        loop = asyncio.get_running_loop()
        loading_deadline = loop.time() + _MAX_LOADING_TIME_S
        try:
            async with asyncio.timeout(timeout_s) as timeout:
                members = await self._collect_members(witness_indexes, should_read_log=False)
                # Only nodes without a quorum read their logs, since that takes up to a second.
                if sum(member.has_started for member in members.values()) <= minority:
                    indexes = [config.node_index, *members]
                    members = await self._collect_members(indexes, should_read_log=True)
                    if config.node_index in members and may_start_member(
                        config.node_index, members, config.node_count
                    ):
                        return
                while not await has_remote_quorum():
                    members = await self._collect_members(witness_indexes, should_read_log=False)
                    if any(each.is_loading for each in members.values()) and loop.time() < loading_deadline:
                        timeout.reschedule(loop.time() + timeout_s)
                    await asyncio.sleep(_RETRY_INTERVAL_S)
        except TimeoutError:
            _logger.warning("etcd_member_started_without_quorum")

    async def _collect_members(
        self, indexes: Collection[int], should_read_log: bool
    ) -> dict[int, MemberStart]:
        members = {}
        timeout_s = _TIMEOUT_ELECTION_COUNT * self._config.election_timeout_ms / 2000

        async def call_node(index: int) -> None:
            with contextlib.suppress(PeerError):
                members[index], _ = await self._peers.call(
                    index, GetMemberStart(should_read_log), MemberStart, timeout_s=timeout_s
                )

        await asyncio.gather(*map(call_node, indexes))
        return members

    async def _handle_request(
        self, request: GetMemberStart, buffers: Sequence[object]
    ) -> tuple[MemberStart, Sequence[bytes]]:
        if not request.should_read_log:
            is_loading = self.has_started and self.is_first_run
            is_loading = is_loading and not await RaftTransport(self._config).probe_local_member()
            return MemberStart(self.has_started, is_loading=is_loading), ()
        # The requests of all starting nodes share a reading, unless the log may have grown since.
        if not self._log_reading or (self.has_started and self._log_reading.done()):
            self._log_reading = asyncio.ensure_future(asyncio.to_thread(self._read_last_entry))
        last_entry = await asyncio.shield(self._log_reading)
        return MemberStart(self.has_started, last_entry), ()

    def _read_last_entry(self) -> tuple[int, int]:
        log_end = read_log_end(get_member_directory(self._config))
        return log_end.last_entry if log_end else (0, 0)
