"""Connects a machine that a resize adds to the current log, of which it is not a member."""

import asyncio
from contextlib import AsyncExitStack, suppress

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.process import connect_to_members
from fedkin.cluster.membership.membership import GetEtcdClusterId
from fedkin.cluster.membership.remote_log import RemoteLog
from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, GenerationPeers, PeerError, Peers
from fedkin.ledger.etcd.log import EtcdLog
from fedkin.ledger.log.interface import Log

_CALL_TIMEOUT_S = 1.0


async def connect_to_log(config: NodeConfig, peers: Peers, resources: AsyncExitStack) -> Log:
    """Return the log of `config` for a node that is not one of its members."""
    members = GenerationPeers(peers, config.generation)
    if config.node_count == 1:
        return RemoteLog(members)
    cluster_id = await _fetch_cluster_id(members, config.node_count)
    for connection in (connections := connect_to_members(config)):
        connection.cluster_id = cluster_id
        resources.callback(connection.close)
    log = EtcdLog(connections, config.node_index, _wait_for_election)
    resources.push_async_callback(log.close)
    return log


async def _wait_for_election(delay_s: float, /, *, is_disconnected: bool = False) -> None:
    """Only members replace a leader."""
    await asyncio.sleep(delay_s)


async def _fetch_cluster_id(members: GenerationPeers, node_count: int) -> int:
    """A later generation may use the same ports."""
    while True:
        for index in filter(members.is_alive, set(range(node_count)) - {members.node_index}):
            with suppress(PeerError):
                return (await members.call(index, GetEtcdClusterId(), int, timeout_s=_CALL_TIMEOUT_S))[0]
        await asyncio.sleep(HEARTBEAT_INTERVAL_S)
