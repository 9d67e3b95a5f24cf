"""Opens and accepts a node's channels: TLS, then a handshake that proves membership and names the server."""

import asyncio
import hmac
import socket
import struct
import threading
import time
import zlib
from collections.abc import Callable
from contextlib import closing

import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.network.channel import Channel, ChannelGroup, ProtocolError
from fedkin.cluster.network.frames import FrameKind, encode_frame, receive_frame, send_buffers
from fedkin.cluster.network.libssl import TlsContext
from fedkin.cluster.network.sockets import connect_to_peer, create_peer_listener
from fedkin.cluster.network.tls import ContextLoader
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.members import Member

HANDSHAKE_TIMEOUT_S = 5.0
MAX_UNAUTHENTICATED_COUNT = 128
"""Accepted connections that have not proved their membership. The oldest is closed for a new one."""
_MAX_HANDSHAKE_BYTES = 256
_FILE_SUMMARY = struct.Struct("<QI")
"""The generation in a node.toml, and the checksum of its slices."""
_MAX_LOGGED_FAILURES_PER_MINUTE = 64

_logger = structlog.get_logger()


class Endpoint:
    def __init__(self, config: NodeConfig) -> None:
        self.servers: dict[str, Callable[[Channel], None]] = {}
        self._config = config
        self.members = list(config.members)
        """By node index. It includes the nodes that a resize adds or removes."""
        self.cross_zone_nodes = config.configuration.get_cross_zone_nodes(config.node_index)
        slices_checksum = zlib.crc32(bytes(config.configuration.slice_by_node))
        self._file_summary = _FILE_SUMMARY.pack(config.generation, slices_checksum)
        self.newest_peer = 0, 0
        """The highest generation in the node.toml of a node that has connected, and that node's index."""
        self._tls = config.tls and ContextLoader(config, TlsContext)
        self._unauthenticated: dict[Channel, None] = {}
        self._log_window_end = 0.0
        self._logged_failures: set[tuple[int | str, str]] = set()

    def create_listener(self) -> socket.socket:
        host, port = self._config.bind_host, self._config.member.peer_port
        try:
            return create_peer_listener(host, port)
        except OSError as error:
            raise ConfigurationError(f"cannot listen on peer_port {host}:{port}: {error}") from error

    async def accept_channels(self, listener: socket.socket) -> None:
        """Cancelling it closes the accepted channels."""
        loop = asyncio.get_running_loop()
        with closing(ChannelGroup()) as accepted:
            while True:
                try:
                    connection, (host, *_) = await loop.sock_accept(listener)
                    self._start_serving(host, accepted.add(self._create_channel(connection, None)))
                    await asyncio.sleep(0)
                except Exception as error:
                    self.log_failure("listener", error)
                    await asyncio.sleep(0.1)

    def open_channel(
        self, node_index: int, name: str, group: ChannelGroup, member: Member | None = None
    ) -> Channel:
        """Closing `group` ends the wait for the handshake, whose call id is this node's index."""
        member = member or self.members[node_index]
        try:
            connection = connect_to_peer(member.host, member.peer_port, HANDSHAKE_TIMEOUT_S)
        except OSError as error:
            raise ConnectionError(f"cannot connect to node {node_index}: {error}") from error
        channel = group.add(self._create_channel(connection, member.host))
        channel.is_cross_zone = node_index in self.cross_zone_nodes
        message = self._compute_proof(node_index) + name.encode()
        send_buffers(channel, encode_frame(FrameKind.REQUEST, self._config.node_index, message))
        if rejection := receive_frame(channel, _MAX_HANDSHAKE_BYTES).message:
            channel.close()
            raise ProtocolError(rejection.decode(errors="replace"))
        return channel

    def start_thread(self, peer: int | str, target: Callable[..., None], *arguments: object) -> None:
        def run() -> None:
            try:
                target(*arguments)
            except Exception as error:
                self.log_failure(peer, error)

        threading.Thread(target=run, name="peer-channel", daemon=True).start()

    def log_failure(self, peer: int | str, error: Exception) -> None:
        """Log each cause once a minute for each `peer`, a node index or an address. Skip lost connections."""
        is_expected = isinstance(error, ProtocolError)
        if isinstance(error, ConnectionError) and not is_expected:
            return
        if (now := time.monotonic()) >= self._log_window_end:
            self._log_window_end, self._logged_failures = now + 60, set()
        failure = (peer, repr(error))
        if failure in self._logged_failures or len(self._logged_failures) >= _MAX_LOGGED_FAILURES_PER_MINUTE:
            return
        self._logged_failures.add(failure)
        if is_expected:
            _logger.warning("peer_connection_rejected", peer=peer, cause=str(error))
        else:
            _logger.error("peer_channel_failed", peer=peer, exc_info=error)

    def _start_serving(self, host: str, channel: Channel) -> None:
        self._unauthenticated[channel] = None
        try:
            self.start_thread(host, self._serve_channel, channel)
        except Exception:
            self._close_unauthenticated(channel)
            raise
        asyncio.get_running_loop().call_later(HANDSHAKE_TIMEOUT_S, self._close_unauthenticated, channel)
        for oldest in list(self._unauthenticated)[:-MAX_UNAUTHENTICATED_COUNT]:
            self._close_unauthenticated(oldest)

    def _serve_channel(self, channel: Channel) -> None:
        with closing(channel):
            try:
                _, peer_index, message, _ = receive_frame(channel, _MAX_HANDSHAKE_BYTES)
            finally:
                self._unauthenticated.pop(channel, None)
            proof = self._compute_proof(self._config.node_index)
            name, rejection = message[len(proof) :].decode(errors="replace"), ""
            if not _is_valid_proof(message[: len(proof)], proof):
                rejection = "the nodes differ in cluster_id, peer_secret or member list, including its zones"
            elif name not in self.servers:
                rejection = f"no channel is registered as {name!r:.100}"
            send_buffers(channel, encode_frame(FrameKind.REPLY, 0, rejection.encode()))
            if rejection:
                raise ProtocolError(rejection)
            if (generation := _FILE_SUMMARY.unpack_from(message)[0]) > self.newest_peer[0]:
                self.newest_peer = generation, peer_index
            channel.peer_index, channel.is_cross_zone = peer_index, peer_index in self.cross_zone_nodes
            self.servers[name](channel)

    def _close_unauthenticated(self, channel: Channel) -> None:
        if self._unauthenticated.pop(channel, True) is None:
            channel.close()

    def _create_channel(self, connection: socket.socket, host: str | None) -> Channel:
        return Channel(connection, self._tls.get_context() if self._tls else None, host)

    def _compute_proof(self, target_index: int) -> bytes:
        subject = f"{self._config.cluster_id}/{target_index}"
        return self._file_summary + hmac.digest(self._config.peer_secret.encode(), subject.encode(), "sha256")


def _is_valid_proof(received: bytes, expected: bytes) -> bool:
    """Nodes that disagree on the slices of one generation would misread each other's fragments."""
    if not hmac.compare_digest(received[_FILE_SUMMARY.size :], expected[_FILE_SUMMARY.size :]):
        return False
    generations = {_FILE_SUMMARY.unpack_from(proof)[0] for proof in (received, expected)}
    return len(generations) > 1 or received == expected
