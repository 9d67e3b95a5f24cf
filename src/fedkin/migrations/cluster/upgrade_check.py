"""Keeps a node from converting the data of an earlier release until a majority has this release.

A conversion cannot be undone, and nodes of different releases cannot talk to each other. So a node that
converted its data among them could neither join them nor return to their release.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from typing import Literal

import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.member_state import read_protocol_version
from fedkin.cluster.network.channel import ChannelGroup
from fedkin.cluster.network.endpoint import HANDSHAKE_TIMEOUT_S, Endpoint
from fedkin.cluster.network.frames import PROTOCOL_VERSION
from fedkin.cluster.network.sockets import connect_to_peer
from fedkin.ledger.placement.durability import get_quorum_size

CHANNEL_NAME = "upgrade-check"
"""Its handshake shows that the peer has this node's protocol version. It carries no data."""
_RETRY_INTERVAL_S = 0.2

_logger = structlog.get_logger()


async def wait_for_upgraded_peers(config: NodeConfig) -> None:
    """Return once the ledger and the fragments may be opened. It changes no file."""
    has_data = (config.data_path / "ledger.sqlite").exists()
    # Only this release resizes a cluster.
    if config.node_count == 1 or not has_data or config.generation or any(config.data_path.glob("etcd-*")):
        return
    if read_protocol_version(config) >= PROTOCOL_VERSION:
        return
    async with accept_waiting_peers(config) as endpoint:
        await _wait_for_peers(config, endpoint)


@asynccontextmanager
async def accept_waiting_peers(config: NodeConfig) -> AsyncIterator[Endpoint]:
    """Listen on `peer_port` before the node has opened its data."""
    endpoint = Endpoint(config)
    # A proxy accepts connections for a node that does not listen, so waiting nodes must answer each other.
    endpoint.servers[CHANNEL_NAME] = lambda channel: None
    with endpoint.create_listener() as listener:
        accepting = asyncio.create_task(endpoint.accept_channels(listener))
        try:
            yield endpoint
        finally:
            accepting.cancel()
            await asyncio.wait([accepting])


async def _wait_for_peers(config: NodeConfig, endpoint: Endpoint) -> None:
    """A node that does not accept connections may be cut off, and still run the earlier release."""
    peer_indexes = [index for index in range(config.node_count) if index != config.node_index]
    logged_indexes: list[int] | None = None
    upgraded_indexes = {config.node_index}
    while True:
        results = await asyncio.gather(*(_probe_peer(config, endpoint, index) for index in peer_indexes))
        states = dict(zip(peer_indexes, results, strict=True))
        upgraded_indexes.update(index for index in states if states[index] == "upgraded")
        indexes = [index for index in states if states[index] == "blocking"]
        if not indexes and len(upgraded_indexes) >= get_quorum_size(config.node_count):
            return
        if not indexes and logged_indexes != []:
            logged_indexes = []
            _logger.info("upgrade_waiting_for_quorum")
        if indexes != logged_indexes:
            logged_indexes = indexes
            _logger.error(
                "upgrade_blocked",
                node_indexes=indexes,
                hint="these nodes run another release, are frozen, or fail the handshake because of an "
                "expired certificate, another peer_secret or other zones: stop all nodes for an upgrade. "
                "This node's data is unchanged and is converted as soon as they stop. To return to the "
                "earlier release, stop this node first",
            )
        await asyncio.sleep(_RETRY_INTERVAL_S)


async def _probe_peer(
    config: NodeConfig, endpoint: Endpoint, node_index: int
) -> Literal["absent", "blocking", "upgraded"]:
    """`blocking`: the node accepts connections but completes no handshake, as earlier releases do."""
    member = config.members[node_index]
    try:
        (await asyncio.to_thread(connect_to_peer, member.host, member.peer_port, HANDSHAKE_TIMEOUT_S)).close()
    except OSError:
        return "absent"
    with closing(ChannelGroup()) as group:
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                await asyncio.to_thread(endpoint.open_channel, node_index, CHANNEL_NAME, group)
        except OSError:
            return "blocking"
    return "upgraded"
