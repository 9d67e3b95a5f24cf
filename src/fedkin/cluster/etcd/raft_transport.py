"""Requests to etcd's peer port, in the protocol that its members use among themselves.

etcd's API can move leadership only through the leader, and change an address only with a quorum.
"""

import asyncio
import contextlib
import email
import ssl
from collections.abc import AsyncIterator, Mapping
from email.message import Message

import msgspec

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.process import get_member_name
from fedkin.cluster.etcd.version import EtcdVersion
from fedkin.cluster.network.tls import create_client_context
from fedkin.ledger.etcd.messages import RaftMessage

_SILENCE_TIMEOUT_S = 5.0
"""A member sends a heartbeat on each stream every 1.7 s."""
_RETRY_INTERVAL_S = 0.2


class _ListedMember(msgspec.Struct):
    id: int
    peer_urls: list[str] = msgspec.field(name="peerURLs")
    name: str = ""


class RaftTransport:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._ssl_context: ssl.SSLContext | None = create_client_context(config, alpn_protocols=["http/1.1"])

    async def post_message(self, node_index: int, message: bytes, cluster_id: str, version: str) -> None:
        """Raises `OSError`."""
        headers = {"X-Etcd-Cluster-ID": cluster_id, "X-Server-Version": version}
        async with self._open_response(node_index, "POST /raft", headers, message):
            pass

    async def relay_messages(self, version: EtcdVersion) -> None:
        """Carry messages from the members that have moved to the local one, which has moved too.

        Two members can talk if one knows the other's address. This runs until cancelled.
        """
        async with asyncio.TaskGroup() as tasks:
            for node_index in set(range(self._config.node_count)) - {self._config.node_index}:
                tasks.create_task(self._relay_repeatedly(node_index, "{}.{}.{}".format(*version)))

    async def _relay_repeatedly(self, sender_index: int, version: str) -> None:
        while True:
            with contextlib.suppress(OSError, EOFError, msgspec.DecodeError):
                await self._relay_stream(sender_index, version)
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def _relay_stream(self, sender_index: int, version: str) -> None:
        local_index = self._config.node_index
        async with self._open_response(local_index, "GET /members", {}) as (response_headers, reader):
            cluster_id = response_headers["X-Etcd-Cluster-ID"]
            listed = msgspec.json.decode(await reader.read(), type=list[_ListedMember])
        members = {each.name: each for each in listed if each.peer_urls[0].startswith("http")}
        local, sender = (members.get(get_member_name(index)) for index in (local_index, sender_index))
        if not (local and sender) or self._config.get_etcd_peer_url(sender_index) in sender.peer_urls:
            return
        headers = {
            "X-Etcd-Cluster-ID": cluster_id,
            "X-Server-Version": version,
            "X-Raft-To": f"{sender.id:x}",
        }
        request = f"GET /raft/stream/message/{local.id:x}"
        async with self._open_response(sender_index, request, headers) as (_, reader):
            while True:
                async with asyncio.timeout(_SILENCE_TIMEOUT_S):
                    message = await reader.readexactly(int.from_bytes(await reader.readexactly(8)))
                if RaftMessage.FromString(message).receiver == local.id:  # A stream's heartbeat has none.
                    await self.post_message(local_index, message, cluster_id, version)

    @contextlib.asynccontextmanager
    async def _open_response(
        self, node_index: int, request: str, headers: Mapping[str, str], body: bytes = b""
    ) -> AsyncIterator[tuple[Message, asyncio.StreamReader]]:
        """Yield the headers and the body, which HTTP/1.0 sends without chunks. Raises `OSError`."""
        member = self._config.members[node_index]
        headers = {
            **headers,
            "Host": member.get_address(member.etcd_peer_port),
            "Content-Length": str(len(body)),
        }
        lines = [f"{request} HTTP/1.0", *(f"{name}: {value}" for name, value in headers.items()), "", ""]
        with contextlib.ExitStack() as resources:
            async with asyncio.timeout(_SILENCE_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(
                    member.host, member.etcd_peer_port, ssl=self._ssl_context
                )
                resources.callback(writer.close)
                writer.write("\r\n".join(lines).encode() + body)
                try:
                    status_line, _, head = (await reader.readuntil(b"\r\n\r\n")).partition(b"\r\n")
                except (EOFError, asyncio.LimitOverrunError) as error:
                    raise ConnectionError(f"{request} got no response") from error
            if b" 20" not in status_line:
                raise ConnectionRefusedError(f"{request} got {status_line.decode(errors='replace')!r}")
            yield email.message_from_bytes(head), reader
