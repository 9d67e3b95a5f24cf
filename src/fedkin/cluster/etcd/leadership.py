"""Moves etcd's leadership away from a node that stops, is distant, or whose disk, network or CPU is slow.

Raft replaces only a leader that misses the election timeout. One that is slow but on time delays every
commit.
"""

import contextlib
from collections import deque
from collections.abc import Iterable, Mapping, Sequence

import structlog

from fedkin.cluster.network.peers import GenerationPeers
from fedkin.cluster.network.round_trips import find_central_nodes
from fedkin.cluster.network.slow_nodes import list_slow_nodes
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from fedkin.protocol.concurrency import start_calls

_SLOW_DELAY_S = 0.05
_SLOW_RATIO = 4

_logger = structlog.get_logger()


class CommitDelays:
    """Recent estimates of a commit led by this node: one disk sync and one round trip to a quorum."""

    def __init__(self) -> None:
        self._samples_s = deque([0.0] * 3, maxlen=3)
        self.peer_delays_s: Mapping[int, float] = {}

    @property
    def worst_s(self) -> float:
        return max(self._samples_s)

    @property
    def best_s(self) -> float:
        return min(self._samples_s)

    def add_sample(self, delay_s: float, peer_delays_s: Mapping[int, float]) -> None:
        """`peer_delays_s` is the `worst_s` of each peer that is reachable."""
        self._samples_s.append(delay_s)
        self.peer_delays_s = peer_delays_s

    def find_faster_peers(self) -> list[int]:
        """The best local sample is compared with each peer's worst, so that noise moves nothing."""
        if (best_s := self.best_s) < _SLOW_DELAY_S:
            return []
        return [index for index, delay_s in self.peer_delays_s.items() if 0 < _SLOW_RATIO * delay_s < best_s]


class Leadership:
    def __init__(
        self, connections: Sequence[EtcdConnection], peers: GenerationPeers, delays: CommitDelays
    ) -> None:
        self._connections = connections
        self._local = connections[peers.node_index]
        self._peers = peers.all_peers
        self._delays = delays

    async def transfer(self) -> None:
        """If the local member leads, transfer leadership to the first voter that is current."""
        await self._transfer_leadership([other for other in self._connections if other is not self._local])

    async def transfer_if_slow(self) -> None:
        indexes, slow_nodes = self._delays.find_faster_peers(), list_slow_nodes(self._peers)
        # A node that is short of CPU time answers a small probe in time, but no round.
        if self._peers.node_index in slow_nodes:
            indexes = [index for index in self._peers.get_serving_nodes() if index not in slow_nodes]
        if (
            indexes := indexes
            or [index for index in self._find_central_nodes() if index not in slow_nodes][:1]
        ):
            await self._transfer_leadership(
                [each for index, each in enumerate(self._connections) if index in indexes]
            )

    def _find_central_nodes(self) -> list[int]:
        """A node whose disk outweighs its position would pass the leadership back."""
        peers, delays = self._peers, self._delays
        round_trips_s = {index: status.round_trips_s for index, status in peers.get_serving_nodes().items()}
        indexes = find_central_nodes(round_trips_s, peers.node_index, len(self._connections))
        return [index for index in indexes if 0 < delays.peer_delays_s.get(index, 0) < 2 * delays.best_s]

    async def _transfer_leadership(self, candidates: Iterable[EtcdConnection]) -> None:
        timeouts = self._local.timeouts
        with contextlib.suppress(EtcdError):
            status = await self._local.call("Maintenance/Status", timeouts.response_s)
            if status.leader != status.header.member_id:
                return
            if successor_id := await _find_successor(candidates, timeouts.commit_s):
                await self._local.call("Maintenance/MoveLeader", timeouts.commit_s, id=successor_id)
                _logger.info("etcd_leadership_transferred", commit_delay_s=round(self._delays.worst_s, 3))


async def _find_successor(candidates: Iterable[EtcdConnection], timeout_s: float) -> int | None:
    async with start_calls(candidate.probe(timeout_s) for candidate in candidates) as probes:
        for probe in probes:
            with contextlib.suppress(EtcdError):
                return await probe
        return None
