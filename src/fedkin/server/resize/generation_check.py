"""Stops a node whose log has been sealed without it. See journal/bugs/restored-node-splits-grown-cluster.md.

Old disks with old node.toml files can be a quorum of an earlier generation. They know no later machine, so
the later ones tell them. A node without such a quorum gets the present members instead, and rejoins.
"""

import asyncio
from contextlib import suppress

import msgspec

from fedkin.cluster.membership.log_chain import LogChain
from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, RECONNECT_TICK_COUNT, Peers
from fedkin.protocol.errors import ConfigurationError, UnavailableError
from fedkin.protocol.members import Member
from fedkin.server.state.context import NodeContext

_LISTENING_TICK_COUNT = RECONNECT_TICK_COUNT + 5
"""A running peer begins a new connection within `RECONNECT_TICK_COUNT` ticks, also to a silent machine."""


class AnnounceGeneration(msgspec.Struct, frozen=True):
    generation: int
    """That of the sender's checkpoint, so the log of each earlier one is sealed."""
    node_index: int


class AnnounceMembers(msgspec.Struct, frozen=True):
    """From a node that serves in a quorum."""

    generation: int
    members: tuple[Member, ...]


class GenerationCheck:
    def __init__(self, context: NodeContext, logs: LogChain) -> None:
        self._context = context
        self._logs = logs
        self._announced_peer = 0, 0
        self._tick_count = 0
        self._is_new_ledger = not context.state.cluster.position
        context.peers.register(AnnounceGeneration, self._handle_announcement)
        context.peers.register(AnnounceMembers, self._handle_members)

    async def run(self) -> None:
        """Announce this node's generation to each peer with an earlier one. Call it after `Peers.start`."""
        peers = self._context.peers
        while True:
            request = AnnounceGeneration(peers.local_status.generation, peers.node_index)
            for index, status in peers.get_statuses().items():
                if status.generation < request.generation:
                    peers.start_call(index, request, bool)
                    if peers.local_status.has_quorum:
                        current = self._context.state.cluster.configuration
                        peers.start_call(index, AnnounceMembers(current.generation, current.members), bool)
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            self._tick_count += 1

    async def wait_for_members(self) -> None:
        """A single node with an empty disk cannot start, unless nodes that a resize has added connect."""
        peers = self._context.peers
        while (
            self._logs.has_empty_disk and peers.linked_count == 1 and self._tick_count < _LISTENING_TICK_COUNT
        ):
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def verify_repeatedly(self) -> None:
        while True:
            with suppress(UnavailableError):
                await self.verify_generation()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def wait_until_verified(self) -> None:
        """Call it before the node writes to its log. A serving peer has already listened for later ones."""
        peers = self._context.peers
        while True:
            has_listened = self._tick_count >= _LISTENING_TICK_COUNT or _has_serving_peer(peers)
            with suppress(UnavailableError):
                await self.verify_generation()
                if has_listened or self._is_new_ledger:
                    return
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def verify_generation(self) -> None:
        """Raises `ConfigurationError` if this log lacks a peer's resize or seal, or `UnavailableError`."""
        context = self._context
        connected_peer = context.peers.get_newest_peer()
        linked_peers = [(status.generation, index) for index, status in context.peers.get_statuses().items()]
        sealed_peer = max(self._announced_peer, *linked_peers)

        def find_later_peer() -> tuple[int, int] | None:
            if connected_peer[0] > context.state.cluster.last_generation:
                return connected_peer
            return sealed_peer if sealed_peer[0] > context.state.cluster.configuration.generation else None

        if find_later_peer():
            await context.ledger.wait_until_current()
            if later_peer := find_later_peer():
                generation, node_index = later_peer
                raise ConfigurationError(
                    f"node {node_index} belongs to generation {generation}, but this node's data and "
                    "node.toml are older: copy the present node.toml to this machine. To restore the "
                    "cluster from older copies, stop the nodes that were added since"
                )

    async def _handle_announcement(
        self, request: AnnounceGeneration, buffers: object
    ) -> tuple[bool, tuple[()]]:
        self._announced_peer = max(self._announced_peer, (request.generation, request.node_index))
        return True, ()

    async def _handle_members(self, request: AnnounceMembers, buffers: object) -> tuple[bool, tuple[()]]:
        self._logs.link_later_members(request.generation, request.members)
        return True, ()


def _has_serving_peer(peers: Peers) -> bool:
    return bool(peers.get_serving_nodes().keys() - {peers.node_index})
