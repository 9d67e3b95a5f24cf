"""Checks which etcd members this machine reaches on the port that Raft uses.

etcd reports only whether it has a leader. Two followers that cannot reach each other both have one.
"""

import asyncio
import contextlib

from fedkin.cluster.config import Member, NodeConfig
from fedkin.cluster.etcd.raft_transport import open_peer_port
from fedkin.cluster.network.tls import create_client_context
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError

_PROBE_INTERVAL_S = 1.0
_RETRY_DELAY_S = 0.2


class EtcdReachability:
    def __init__(self, config: NodeConfig, local: EtcdConnection) -> None:
        self.node_indexes: set[int] = set()
        """The members that answered their last probe, and the local one if it is current."""
        self._config = config
        self._local = local
        self._timeout_s = local.timeouts.commit_s
        self._ssl_context = create_client_context(config, alpn_protocols=["http/1.1"])

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for index in range(self._config.node_count):
                tasks.create_task(self._monitor_member(index))

    async def _monitor_member(self, index: int) -> None:
        while True:
            try:
                with contextlib.suppress(OSError, EOFError, asyncio.LimitOverrunError, EtcdError):
                    if index == self._config.node_index:
                        await self._probe_local_member()
                    else:
                        await self._probe_remote_member(index, self._config.members[index])
            finally:
                self.node_indexes.discard(index)
            await asyncio.sleep(_RETRY_DELAY_S)

    async def _probe_local_member(self) -> None:
        while True:
            await self._local.probe(self._timeout_s)
            self.node_indexes.add(self._config.node_index)
            await asyncio.sleep(_PROBE_INTERVAL_S)

    async def _probe_remote_member(self, index: int, member: Member) -> None:
        """Repeat the request with which members probe each other, on one connection, until it fails."""
        request = f"HEAD /raft/probing HTTP/1.1\r\nHost: {member.get_address(member.etcd_peer_port)}\r\n\r\n"
        async with asyncio.timeout(self._timeout_s):
            reader, writer = await open_peer_port(member, self._ssl_context)
        try:
            while True:
                writer.write(request.encode())
                async with asyncio.timeout(self._timeout_s):
                    if not (await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 200 "):
                        return
                self.node_indexes.add(index)
                await asyncio.sleep(_PROBE_INTERVAL_S)
        finally:
            writer.transport.abort()
