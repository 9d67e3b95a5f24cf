"""Starts the election of a new etcd leader as soon as a majority answers and the leader does not.

Raft's own timeout must be long, because a leader sends no heartbeat while it syncs its disk. Its status
needs no disk, so silence there shows a failure much sooner. An election is safe at any time, and if this one
fails, Raft's own follows. See journal/ledger-log.md.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import msgspec
import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.raft_transport import RaftTransport
from fedkin.cluster.network.peers import GenerationPeers, PeerError, PeerStatus
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from fedkin.ledger.etcd.messages import RaftMessage
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.protocol.concurrency import start_calls

_TIMEOUT_NOW = 14
"""The type of the message with which a leader hands over. Its receiver stands for election at once."""

_logger = structlog.get_logger()


class ProbeMembers(msgspec.Struct, frozen=True):
    """Asks a node whether a quorum of members answers on the connections that it has opened."""


def choose_successor(statuses: Mapping[int, Any], node_count: int) -> int | None:
    """Return the most current voter if a majority follows a leader that has not answered.

    All nodes choose the same one from the same `statuses`, which are by node index.
    """
    voters = {index: status for index, status in statuses.items() if not status.is_learner}
    # `raft_term` is that of the last applied entry, so it can differ between the followers of one leader.
    leader_ids = {status.leader for status in voters.values()}
    if len(voters) < get_quorum_size(node_count) or len(leader_ids) > 1:
        return None
    (leader_id,) = leader_ids
    if not leader_id or any(status.header.member_id == leader_id for status in voters.values()):
        return None
    return max(sorted(voters), key=lambda index: voters[index].raft_index)


class EarlyElection:
    def __init__(
        self,
        config: NodeConfig,
        connections: Sequence[EtcdConnection],
        get_peer_status: Callable[[int], PeerStatus | None] = lambda node_index: None,
    ) -> None:
        self._get_peer_status = get_peer_status
        self._config = config
        self._connections = connections
        self._timeout_s = connections[0].timeouts.election_s
        self._transport = RaftTransport(config)
        self._peers: GenerationPeers | None = None

    def register_peers(self, peers: GenerationPeers) -> None:
        async def handle_request(
            request: ProbeMembers, buffers: Sequence[object]
        ) -> tuple[bool, Sequence[bytes]]:
            return await self.reaches_quorum(), ()

        self._peers = peers
        peers.register(ProbeMembers, handle_request)

    def is_partitioned(self, node_index: int) -> bool:
        return bool((status := self._get_peer_status(node_index)) and status.is_partitioned)

    async def reaches_quorum(self) -> bool:
        missing_count = get_quorum_size(self._config.node_count)
        requests = (each.call("Maintenance/Status", self._timeout_s) for each in self._connections)
        async with start_calls(requests, self._timeout_s / 2) as calls:
            for call in calls:
                with contextlib.suppress(EtcdError, TimeoutError):
                    await call
                    if not (missing_count := missing_count - 1):
                        return True
            return False

    async def can_lead(self, node_index: int) -> bool:
        """Heartbeats show a node that opens no connections too late. A member whose node is down may lead."""
        peers = self._peers
        if not peers or node_index == peers.node_index or not peers.is_alive(node_index):
            return True
        with contextlib.suppress(PeerError):
            return (await peers.call(node_index, ProbeMembers(), bool, timeout_s=self._timeout_s))[0]
        return False

    async def replace_silent_leader(self, min_silence_s: float, *, is_disconnected: bool = False) -> None:
        """The caller cancels this when any member commits, since the leader then works for the others.

        With `is_disconnected`, a member has just closed its connection, and a leader that refuses a new one
        gets no further time. Otherwise a firewall between two nodes could depose each of them in turn.
        """
        statuses: dict[int, Any] = {}
        has_quorum, started_at = asyncio.Event(), time.monotonic()
        # A node that accepts connections but opens none answers, and can win an election, but not lead.
        nodes = [index for index in range(self._config.node_count) if not self.is_partitioned(index)]

        async def read_status(index: int) -> None:
            with contextlib.suppress(EtcdError):
                statuses[index] = await self._connections[index].call("Maintenance/Status", self._timeout_s)
                if len(statuses) >= get_quorum_size(self._config.node_count):
                    has_quorum.set()

        with contextlib.suppress(OSError):
            async with asyncio.timeout(self._timeout_s):
                calls = asyncio.gather(*map(read_status, nodes))
                try:
                    await has_quorum.wait()
                    # The leader gets twice the time of the majority, so a stall of this node blames nobody.
                    elapsed_s = time.monotonic() - started_at
                    delay_s = max(elapsed_s, min_silence_s - elapsed_s)
                    await (
                        asyncio.wait([calls], timeout=delay_s) if is_disconnected else asyncio.sleep(delay_s)
                    )
                finally:
                    calls.cancel()
                    calls.add_done_callback(lambda _: calls.cancelled() or calls.exception())
                index = choose_successor(statuses, self._config.node_count)
                # More nodes may be partitioned than have noticed it. Only this one has just reached a quorum.
                is_trusted = len(nodes) == self._config.node_count or index == self._config.node_index
                if index is None or not is_trusted or not await self.can_lead(index):
                    return
                if await self._is_log_stalled(index, statuses[index]):
                    _logger.info("etcd_election_requested", successor_index=index)
                    await self.request_election(index, statuses[index])

    async def _is_log_stalled(self, index: int, earlier_status: Any) -> bool:
        """Whether the member answers, and has seen no commit and no other leader since `earlier_status`.

        A working leader is silent too if it is busy, or if this node is still connecting to it.
        """
        try:
            status = await self._connections[index].call("Maintenance/Status", self._timeout_s)
        except EtcdError:
            return False
        return (status.leader, status.raft_index) == (earlier_status.leader, earlier_status.raft_index)

    async def request_election(self, index: int, status: Any, min_term: int = 0) -> None:
        """Make a member stand for election, in a term above `min_term`.

        The message names the term, so the member ignores those of other nodes once an election has begun.
        """
        member_id = status.header.member_id
        term = max(status.raft_term, min_term)
        message = RaftMessage(type=_TIMEOUT_NOW, receiver=member_id, sender=member_id, term=term)
        cluster_id = f"{status.header.cluster_id:x}"
        try:
            await self._transport.post_message(index, message.SerializeToString(), cluster_id, status.version)
        except OSError as error:
            _logger.warning("etcd_election_refused", response=str(error))
