"""Requests to etcd's peer port, in the protocol that its members use among themselves.

etcd's API can move leadership only through the leader, and change an address only with a quorum.
"""

import asyncio
import contextlib
import email
import os
import ssl
from collections import Counter
from collections.abc import AsyncIterator, Mapping, Sequence
from email.message import Message
from typing import BinaryIO

import msgspec

from fedkin.cluster.config import Member, NodeConfig
from fedkin.cluster.etcd.process import get_member_name
from fedkin.cluster.etcd.version import EtcdVersion
from fedkin.cluster.network.tls import create_client_context
from fedkin.ledger.etcd.messages import RaftMessage
from fedkin.protocol.host_names import connect_to_host

_SILENCE_TIMEOUT_S = 5.0
"""A member sends a heartbeat on each stream every 1.7 s."""
_SNAPSHOT_TIMEOUT_S = 60.0
_CHUNK_BYTES = 2**20
_RETRY_INTERVAL_S = 0.2
_CUMULATIVE_MESSAGE_TYPES = {4, 8, 9}
"""MsgAppResp, MsgHeartbeat and MsgHeartbeatResp, of which a later one supersedes an earlier one."""
_MAX_MESSAGES_PER_TYPE = 8


class _ListedMember(msgspec.Struct):
    id: int
    peer_urls: list[str] = msgspec.field(name="peerURLs")
    name: str = ""


async def open_peer_port(
    member: Member, context: ssl.SSLContext | None
) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    return await connect_to_host(
        member.host,
        lambda address: asyncio.open_connection(
            address, member.etcd_peer_port, ssl=context, server_hostname=member.host if context else None
        ),
    )


def select_recent_messages(messages: Sequence[bytes], receiver_id: int) -> list[bytes]:
    """Return the last messages of each type, in order. Raft recovers from the loss of any message.

    Each one costs a request. On a loaded machine a backlog would otherwise grow until every commit times out.
    """
    counts: Counter[int] = Counter()
    selected = []
    for message in reversed(messages):
        fields = RaftMessage.FromString(message)
        if fields.receiver == receiver_id:  # A stream's heartbeat has none.
            counts[fields.type] += 1
            if counts[fields.type] <= (
                1 if fields.type in _CUMULATIVE_MESSAGE_TYPES else _MAX_MESSAGES_PER_TYPE
            ):
                selected.append(message)
    return selected[::-1]


def _create_headers(cluster_id: str, version: str) -> dict[str, str]:
    return {"X-Etcd-Cluster-ID": cluster_id, "X-Server-Version": version}


def _encode_head(request: str, headers: Mapping[str, str], size_bytes: int) -> bytes:
    lines = [f"{request} HTTP/1.0", f"Content-Length: {size_bytes}", *map(": ".join, headers.items())]
    return "\r\n".join([*lines, "", ""]).encode()


class _Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader = reader
        self._writer = writer
        self._buffer = bytearray()

    async def send_request(self, request: str, headers: Mapping[str, str], body: bytes = b"") -> Message:
        """Return the response's headers. Its body follows in `reader`: HTTP/1.0 has no chunks."""
        self._writer.write(_encode_head(request, headers, len(body)) + body)
        return await self._read_response(request, _SILENCE_TIMEOUT_S)

    async def post_snapshot(self, headers: Mapping[str, str], message: bytes, database: BinaryIO) -> None:
        request, prefix = "POST /raft/snapshot", len(message).to_bytes(8) + message
        size_bytes = len(prefix) + os.fstat(database.fileno()).st_size
        self._writer.write(_encode_head(request, headers, size_bytes) + prefix)
        while chunk := await asyncio.to_thread(database.read, _CHUNK_BYTES):
            self._writer.write(chunk)
            await asyncio.wait_for(self._writer.drain(), _SNAPSHOT_TIMEOUT_S)
        await self._read_response(request, _SNAPSHOT_TIMEOUT_S)

    async def read_messages(self) -> list[bytes]:
        """Wait for more of a message stream, and return all messages that are complete then."""
        async with asyncio.timeout(_SILENCE_TIMEOUT_S):
            if not (chunk := await self.reader.read(_CHUNK_BYTES)):
                raise EOFError("the member has closed the stream")
        buffer, messages = self._buffer, []
        buffer += chunk
        while len(buffer) >= (end := 8 + int.from_bytes(buffer[:8])):
            messages.append(bytes(buffer[8:end]))
            del buffer[:end]
        return messages

    async def _read_response(self, request: str, timeout_s: float) -> Message:
        try:
            async with asyncio.timeout(timeout_s):
                status_line, _, head = (await self.reader.readuntil(b"\r\n\r\n")).partition(b"\r\n")
        except (EOFError, asyncio.LimitOverrunError) as error:
            raise ConnectionError(f"{request} got no response") from error
        if b" 20" not in status_line:
            raise ConnectionRefusedError(f"{request} got {status_line.decode(errors='replace')!r}")
        return email.message_from_bytes(head)

    async def post_message(self, message: bytes, headers: Mapping[str, str]) -> None:
        await self.send_request("POST /raft", {**headers, "Connection": "keep-alive"}, message)


class RaftTransport:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._ssl_context = create_client_context(config, alpn_protocols=["http/1.1"])

    async def post_message(self, node_index: int, message: bytes, cluster_id: str, version: str) -> None:
        """Raises `OSError`."""
        async with self._open_connection(node_index) as connection:
            await connection.post_message(message, _create_headers(cluster_id, version))

    async def probe_local_member(self) -> bool:
        """Return whether it answers, for which it needs no quorum."""
        with contextlib.suppress(OSError):
            async with self._open_connection(self._config.node_index) as connection:
                await connection.send_request("GET /raft/probing", {})
                return True
        return False

    async def post_snapshot(
        self,
        node_index: int,
        message: bytes,
        database: BinaryIO,
        cluster_id: str,
        version: EtcdVersion,
    ) -> None:
        """Raises `OSError`."""
        headers = _create_headers(cluster_id, "{}.{}.{}".format(*version))
        async with self._open_connection(node_index) as connection:
            await connection.post_snapshot(headers, message, database)

    async def relay_messages(self, version: EtcdVersion) -> None:
        """Carry messages to the local member from those that have moved and do not know its address.

        Two members can talk if one knows the other's address. This returns once that holds for all.
        """
        async with asyncio.TaskGroup() as tasks:
            for node_index in set(range(self._config.node_count)) - {self._config.node_index}:
                tasks.create_task(self._relay_repeatedly(node_index, "{}.{}.{}".format(*version)))

    async def _relay_repeatedly(self, sender_index: int, version: str) -> None:
        while True:
            with contextlib.suppress(OSError, EOFError, msgspec.DecodeError):
                return await self._relay_stream(sender_index, version)
            await self._wait_for_peer_port(sender_index)

    async def _wait_for_peer_port(self, node_index: int) -> None:
        """Poll without TLS: each attempt to relay costs a handshake, which would slow the starting nodes."""
        while True:
            await asyncio.sleep(_RETRY_INTERVAL_S)
            with contextlib.suppress(OSError):
                async with asyncio.timeout(_SILENCE_TIMEOUT_S):
                    _, writer = await open_peer_port(self._config.members[node_index], None)
                writer.close()
                return

    async def _relay_stream(self, sender_index: int, version: str) -> None:
        """Return if either member knows the other's address. Otherwise relay until an error is raised."""
        local_index = self._config.node_index
        cluster_id, local_members = await self._list_members(local_index)
        if not (local := local_members.get(local_index)):
            raise ConnectionError("the local member has not loaded the member list")
        if all(self._has_current_url(local_members, index) for index in (local_index, sender_index)):
            return
        # A member that has missed a replacement lists a member id that no longer exists.
        sender_cluster_id, sender_members = await self._list_members(sender_index)
        if not (sender := sender_members.get(sender_index)) or sender_cluster_id != cluster_id:
            raise ConnectionError(f"node {sender_index} has no member in this cluster")
        if any(
            self._has_current_url(members, index) and members[index].id == member_id
            for members, index, member_id in (
                (local_members, sender_index, sender.id),
                (sender_members, local_index, local.id),
            )
        ):
            return
        headers = _create_headers(cluster_id, version)
        # With these, a member can answer a sender that it does not list yet.
        sender_headers = headers | {
            "X-Server-From": f"{sender.id:x}",
            "X-PeerURLs": self._config.get_etcd_peer_url(sender_index),
        }
        async with self._open_connection(sender_index) as source, self._open_connection(local_index) as sink:
            request = f"GET /raft/stream/message/{local.id:x}"
            await source.send_request(request, headers | {"X-Raft-To": f"{sender.id:x}"})
            while True:
                for message in select_recent_messages(await source.read_messages(), local.id):
                    await sink.post_message(message, sender_headers)

    async def _list_members(self, node_index: int) -> tuple[str, dict[int, _ListedMember]]:
        """Return the cluster id of a member, and by node index the members that it lists."""
        async with self._open_connection(node_index) as connection:
            cluster_id = (await connection.send_request("GET /members", {}))["X-Etcd-Cluster-ID"]
            # The body is one line. etcd may close the connection only after its read timeout of 5 s.
            async with asyncio.timeout(_SILENCE_TIMEOUT_S):
                body = await connection.reader.readline()
        listed = msgspec.json.decode(body, type=list[_ListedMember])
        members = {each.name: each for each in listed if not each.peer_urls[0].startswith("unix")}
        names = map(get_member_name, range(self._config.node_count))
        return cluster_id, {index: members[name] for index, name in enumerate(names) if name in members}

    def _has_current_url(self, members: Mapping[int, _ListedMember], node_index: int) -> bool:
        scheme, _, address = self._config.get_etcd_peer_url(node_index).partition("://")
        return node_index in members and any(
            url.lower().startswith(f"{scheme}:") and url.endswith((f"/{address}", f"@{address}"))
            for url in members[node_index].peer_urls
        )

    @contextlib.asynccontextmanager
    async def _open_connection(self, node_index: int) -> AsyncIterator[_Connection]:
        member = self._config.members[node_index]
        async with asyncio.timeout(_SILENCE_TIMEOUT_S):
            reader, writer = await open_peer_port(member, self._ssl_context)
        with contextlib.closing(writer):
            yield _Connection(reader, writer)
