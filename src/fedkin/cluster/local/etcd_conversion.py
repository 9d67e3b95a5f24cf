"""Prepares an etcd cluster without TLS for a restart with TLS. See journal/etcd-supervision.md."""

import asyncio
import time

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.process import connect_to_members
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError

_RETRY_INTERVAL_S = 0.1


async def add_https_peer_urls(config: NodeConfig, timeout_s: float) -> None:
    """Give each member an https:// peer URL beside its http:// one. Raises `EtcdError` after `timeout_s`.

    etcd tries a peer's URLs in turn, so the members then have a quorum with either scheme. All must be up.
    """
    connections, deadline = connect_to_members(config), time.monotonic() + timeout_s
    try:
        while True:
            try:
                return await _update_members(connections)
            except EtcdError:
                if time.monotonic() > deadline:
                    raise
                await asyncio.sleep(_RETRY_INTERVAL_S)
    finally:
        for connection in connections:
            connection.close()


async def _update_members(connections: list[EtcdConnection]) -> None:
    first, timeout_s = connections[0], connections[0].timeouts.commit_s
    await first.get_committed_revision(timeout_s)  # In etcd 3.4 MemberList is a local read.
    for member in (await first.call("Cluster/MemberList", timeout_s)).members:
        if (url := member.peer_urls[0]).startswith("http:"):
            peer_urls = [url, url.replace("http:", "https:", 1)]
            await first.call("Cluster/MemberUpdate", timeout_s, id=member.id, peer_urls=peer_urls)
    # A restarted member applies its log up to the commit index that it synced, which it does only with a
    # later entry. It may apply that entry before the sync ends, but not a second one.
    for connection in 2 * connections:
        await connection.get_committed_revision(timeout_s)
