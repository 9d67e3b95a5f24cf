"""A node's calls and channels to the other nodes, its handlers for theirs, and their status."""

import asyncio
import secrets
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing, suppress
from typing import Any, TypeAlias, TypeVar

import msgspec
import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.network.channel import Channel
from fedkin.cluster.network.endpoint import Endpoint
from fedkin.cluster.network.frames import FrameKind, encode_frame, receive_frame, send_buffers
from fedkin.cluster.network.loop_thread import LoopThread
from fedkin.cluster.network.round_trips import RoundTrips
from fedkin.cluster.network.silence import DEAD_TICK_COUNT, SilenceLimit
from fedkin.cluster.network.transport import (
    Handler,
    Handlers,
    InboundConnection,
    OutboundConnection,
    PeerError,
    run_handler,
)
from fedkin.protocol.members import Member
from fedkin.protocol.messages import MAX_NODE_COUNT
from fedkin.protocol.schema import Buffer, Bytes, view_bytes
from fedkin.protocol.supervision import start_supervised_task

__all__ = ["DEAD_TICK_COUNT", "Call", "GenerationPeers", "PeerError", "PeerStatus", "Peers"]

HEARTBEAT_INTERVAL_S = 0.1
# Missed heartbeats are counted in local ticks, not in time, so a stall of this node marks no peer dead.
# After a partition TCP may wait long before it retransmits, so a silent link is replaced. That ends all its
# calls, so it waits at least twice the `SilenceLimit`.
RECONNECT_TICK_COUNT = 20
# A running node is reachable again after this, even if its link had to be replaced.
_RETURN_TICK_COUNT = 2 * RECONNECT_TICK_COUNT
_PING_INTERVAL_S = 1.0

ReplyT = TypeVar("ReplyT")
Call: TypeAlias = asyncio.Future[tuple[ReplyT, list[Bytes]]]

_logger = structlog.get_logger()


class PeerStatus(msgspec.Struct, frozen=True, array_like=True):
    is_serving: bool = False
    has_quorum: bool = False
    """Whether the node reaches a quorum and follows the ledger, and so can complete a sync."""
    is_voting: bool = False
    is_disk_full: bool = False
    is_in_sync: bool = False
    """Whether the node has its fragments of the latest uploads."""
    applied_position: int = 0
    synced_position: int = 0
    repair_backlog: int = 0
    fragment_bytes: int = 0
    cache_bytes: int = 0
    is_restoring: bool = False
    """Whether the node is copying a snapshot, after which it needs the log from that position."""
    has_history_gap: bool = False
    queue_delay_s: float = 0.0
    is_repaired: bool = False
    lost_upload_count: int = 0
    store_latencies_s: tuple[float, ...] = ()
    """By node, how long this one waits for it to store a round."""
    is_partitioned: bool = False
    """Whether the node has joined but reaches no quorum. Others may still reach it."""
    reachable_nodes: tuple[int, ...] = ()
    """The nodes whose heartbeats it receives and whose etcd members it reaches."""
    linked_nodes: tuple[int, ...] = ()
    """Those of them that reach it too, serve and vote."""
    has_broken_link: bool = False
    is_short_of_space: bool = False
    """Whether it cannot write a checkpoint, or an upload of the largest model."""
    disk_usage: float = 0.0
    is_stopping: bool = False
    has_expired_certificate: bool = False
    purged_count: int = 0
    has_purge_failed: bool = False
    is_store_stalled: bool = False
    """Whether its disk makes no progress with the frames that it has received."""
    has_disk_fault: bool = False
    """Whether a read of a fragment has failed recently, or a write makes no progress or does not fit."""
    is_read_stalled: bool = False
    has_joined: bool = False
    """See `NodeContext.has_joined`."""
    permitted_trim_position: int = 0
    may_have_missed_entries: bool = False
    """Whether it may be far behind the log, as after a pause."""
    archive_id: str | None = ""
    """Of the archive that it saw last. None if its configuration has no archive."""
    archive_error: str = ""
    backup_error: str = ""
    round_trips_s: tuple[float, ...] = ()
    """See `RoundTrips.by_node_s`."""
    generation: int = 0
    """That of the configuration in its checkpoint."""
    last_generation: int = 0
    """`ClusterState.last_generation` in its checkpoint."""
    oldest_generation: int = 0
    """That of the oldest log which is still needed, according to its checkpoint."""
    is_target_voting: bool = False
    """Whether it has a working member in the log of a resize's target."""
    unconverted_count: int = 0
    resize_error: str = ""
    data_loop_delay_s: float = 0.0
    is_lagging: bool = False
    """Whether its data loop is much later than those of the others. See `LagDetector`."""
    is_target_repaired: bool = False
    """`is_repaired` in the layout of a resize's target."""
    scrub_age_s: float | None = None


class Ping(msgspec.Struct, frozen=True):
    """Measures the round trip to another zone."""


class _Link(OutboundConnection):
    """All channels that this node has opened to one peer, until the peer is silent or a call's channel fails.

    The peer writes its status to `heartbeats` at each of its ticks, as a 4-byte size and MessagePack. This
    node reads it at its own ticks, so that no heartbeat wakes a thread or waits behind a large call.
    """

    heartbeats: Channel | None = None
    status: PeerStatus | None = None
    silent_tick_count = 0
    _has_heartbeat = False
    _unread = b""

    def read_heartbeats(self, limit: SilenceLimit) -> None:
        self.silent_tick_count += 1
        if self.heartbeats:
            self._unread += self.heartbeats.receive_now()
        while len(self._unread) >= (end := 4 + int.from_bytes(self._unread[:4])):
            self.status = msgspec.msgpack.decode(self._unread[4:end], type=PeerStatus)
            limit.record_gap(self.silent_tick_count * self._has_heartbeat)
            self._has_heartbeat = True
            self._unread, self.silent_tick_count = self._unread[end:], 0
        if self.silent_tick_count >= limit.tick_count:
            self.status = None
        if self.silent_tick_count >= max(RECONNECT_TICK_COUNT, 2 * limit.tick_count):
            self.close()


class Peers:
    data_thread: LoopThread
    """The *data loop*, from `start` to `close`. It serves fragments while clients delay the main loop."""

    def __init__(self, config: NodeConfig) -> None:
        self.node_index = config.node_index
        self._first_generation = config.member.first_generation
        self.node_count = config.node_count
        """That of the current configuration."""
        self.linked_count = config.node_count
        """It includes the nodes that a resize adds or removes."""
        self.local_status = PeerStatus()
        self.cross_zone_nodes = config.configuration.get_cross_zone_nodes(config.node_index)
        self._round_trips = _create_round_trips(config.members)
        self._endpoint = Endpoint(config)
        self._handlers: Handlers = {}
        self._data_request_names: set[str] = set()
        self._links: dict[int, _Link] = {}
        self._inactive_members: Mapping[int, Member] = {}
        self._inactive_links: dict[int, _Link] = {}
        self._inactive_scope: str | None = None
        self._inbound: dict[int, InboundConnection] = {}
        self._subscribers: set[Channel] = set()
        self._reachable: set[int] = set()
        self._silence_limit = SilenceLimit()
        self._unreachable_tick_counts = [0] * MAX_NODE_COUNT
        self._tasks: set[asyncio.Task[Any]] = set()
        self.register_channel("requests", self._serve_requests)
        self.register_channel("replies", self._serve_replies)
        self.register_channel("heartbeats", self._serve_heartbeats)
        self.register(Ping, _answer_ping)

    @property
    def round_trips_s(self) -> tuple[float, ...]:
        return self._round_trips.by_node_s

    @property
    def members(self) -> list[Member]:
        """The last known address of each node that this process has been linked to."""
        return self._endpoint.members

    def get_newest_peer(self) -> tuple[int, int]:
        """See `Endpoint.newest_peer`."""
        return self._endpoint.newest_peer

    def set_members(self, members: Sequence[Member], node_count: int) -> None:
        """Keep links to `members`, of which the first `node_count` are the current configuration."""
        zones = [member.zone for member in members]
        if zones != [member.zone for member in self.members[: self.linked_count]]:
            self._round_trips = _create_round_trips(members)
        previous_members = self.members
        self._endpoint.members = [*members, *previous_members[len(members) :]]
        self.node_count, self.linked_count = node_count, len(members)
        self.cross_zone_nodes = self._endpoint.cross_zone_nodes = frozenset(
            index for index, zone in enumerate(zones) if zone != self.members[self.node_index].zone
        )
        for index, link in self._links.items():
            if (
                index >= len(members)
                or members[index].first_generation != previous_members[index].first_generation
            ):
                link.close()

    def set_inactive_members(self, members: Mapping[int, Member], generation: int) -> None:
        """Send the calls of the log of `generation` to `members`, which do not act as their nodes."""
        if members != self._inactive_members:
            for link in self._inactive_links.values():
                link.close()
        self._inactive_members, self._inactive_scope = members, _get_scope(generation)

    def register(self, request_type: type[msgspec.Struct], handler: Handler, scope: str = "") -> None:
        """Serve `request_type`, whose class name identifies it on the wire.

        The handlers of one node's requests start in the order of the requests.
        """
        self._handlers[scope + request_type.__name__] = (request_type, handler)

    def register_on_data_loop(self, request_type: type[msgspec.Struct], handler: Handler) -> None:
        """Like `register`. `handler` runs on `data_thread`, so it may use only thread-safe state."""
        self.register(request_type, handler)
        self._data_request_names.add(request_type.__name__)

    def unregister_scope(self, scope: str) -> None:
        for name, (request_type, _) in list(self._handlers.items()):
            if name == scope + request_type.__name__:
                del self._handlers[name]

    def register_channel(self, name: str, serve: Callable[[Channel], None]) -> None:
        """`serve` runs on a thread of its own for each authenticated channel, which is closed afterwards."""
        self._endpoint.servers[name] = serve

    def open_channel(self, node_index: int, name: str) -> Channel:
        """Connect to `name` on another node, or raise `ConnectionError`. It blocks, so use a worker thread.

        The channel is closed when the node is silent for `RECONNECT_TICK_COUNT` ticks, or by `close`.
        """
        if node_index not in self._links:
            raise ConnectionError(f"node {node_index} is not connected")
        return self._endpoint.open_channel(node_index, name, self._links[node_index])

    async def start(self) -> None:
        self._loop = asyncio.get_running_loop()
        listener = self._endpoint.create_listener()
        self.data_thread = LoopThread("data-loop")
        accepting = self._add_task(start_supervised_task(self._endpoint.accept_channels(listener)))
        accepting.add_done_callback(lambda _: listener.close())
        self._add_task(start_supervised_task(self._exchange_heartbeats()))
        for node_index in range(MAX_NODE_COUNT):
            self._add_task(start_supervised_task(self._measure_round_trips(node_index)))

    async def close(self) -> None:
        is_started = bool(self._tasks)
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        for link in (*self._links.values(), *self._inactive_links.values()):
            link.close()
        if is_started:
            await self.data_thread.close()

    def is_alive(self, node_index: int) -> bool:
        return self.get_status(node_index) is not None

    async def wait_until_alive(self, node_index: int) -> bool:
        """Return False if the node is not alive within `_RETURN_TICK_COUNT` ticks of its failure."""
        while not self.is_alive(node_index):
            is_removed = node_index >= self.linked_count
            if is_removed or self._unreachable_tick_counts[node_index] >= _RETURN_TICK_COUNT:
                return False
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        return True

    def get_status(self, node_index: int) -> PeerStatus | None:
        """Return the status in the node's last heartbeat, or None if the node is unreachable."""
        if node_index == self.node_index:
            return self.local_status
        link = self._links.get(node_index)
        return link.status if link and link.is_open else None

    def get_statuses(self) -> dict[int, PeerStatus]:
        """Return those of all reachable nodes, including this one and those that a resize adds or removes."""
        return {index: status for index in range(MAX_NODE_COUNT) if (status := self.get_status(index))}

    def get_inactive_statuses(self) -> dict[int, PeerStatus]:
        """Return those of the reachable machines that stand by for their nodes, or have been superseded."""
        statuses = {}
        for index, member in self._inactive_members.items():
            if self._is_local_machine(index, member):
                statuses[index] = self.local_status
            elif (link := self._inactive_links.get(index)) and link.is_open and link.status:
                statuses[index] = link.status
        return statuses

    def list_subscribed_nodes(self) -> set[int]:
        """Return the nodes that have connected to this machine and read its heartbeats."""
        return {channel.peer_index for channel in list(self._subscribers)}

    def get_serving_nodes(self, node_count: int | None = None) -> dict[int, PeerStatus]:
        """Return those among the first `node_count` nodes, by default those of the current configuration."""
        statuses = ((index, self.get_status(index)) for index in range(node_count or self.node_count))
        return {index: status for index, status in statuses if status and status.is_serving}

    def start_call(
        self,
        node_index: int,
        request: msgspec.Struct,
        reply_type: type[ReplyT],
        buffers: Sequence[Buffer] = (),
        scope: str = "",
    ) -> Call[ReplyT]:
        """Send `request` now, from any loop. The future fails with `PeerError`, and need not be awaited."""
        is_inactive = scope == self._inactive_scope and node_index in self._inactive_members
        link = (self._inactive_links if is_inactive else self._links).get(node_index)
        call: Call[ReplyT]
        if node_index == self.node_index and type(request).__name__ in self._data_request_names:
            call = self.data_thread.run_coroutine(self._call_locally(request, buffers, scope))
        elif node_index == self.node_index:
            call = self._add_task(asyncio.create_task(self._call_locally(request, buffers, scope)))
        elif link and link.is_open and link.heartbeats:
            call = link.start_call(request, reply_type, buffers, scope)
        else:
            call = asyncio.get_running_loop().create_future()
            call.set_exception(PeerError(f"node {node_index} is not connected"))
        call.add_done_callback(retrieve_exception)
        return call

    async def call(
        self,
        node_index: int,
        request: msgspec.Struct,
        reply_type: type[ReplyT],
        buffers: Sequence[Buffer] = (),
        *,
        timeout_s: float,
        scope: str = "",
    ) -> tuple[ReplyT, list[Bytes]]:
        try:
            async with asyncio.timeout(timeout_s):
                return await self.start_call(node_index, request, reply_type, buffers, scope)
        except TimeoutError:
            raise PeerError(f"node {node_index} did not answer within {timeout_s} s") from None

    async def _call_locally(
        self, request: msgspec.Struct, buffers: Sequence[Buffer], scope: str
    ) -> tuple[Any, list[Bytes]]:
        _, handler = self._handlers[scope + type(request).__name__]
        reply, attachments = await run_handler(handler, request, list(map(view_bytes, buffers)))
        return reply, list(map(view_bytes, attachments))

    async def _exchange_heartbeats(self) -> None:
        """No exception may end this loop, which also replaces every closed link."""
        while True:
            try:
                self._send_heartbeats()
            except Exception as error:
                self._endpoint.log_failure(self.node_index, error)
            self._silence_limit.record_tick()
            for node_index in range(self.linked_count):
                if node_index != self.node_index:
                    self._maintain_link(node_index)
            for node_index, member in self._inactive_members.items():
                if not self._is_local_machine(node_index, member):
                    self._poll_link(self._inactive_links, node_index, member)
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def _is_local_machine(self, node_index: int, member: Member) -> bool:
        return (node_index, member.first_generation) == (self.node_index, self._first_generation)

    async def _measure_round_trips(self, node_index: int) -> None:
        """The timeout bounds the samples, and so every timeout that derives from them."""
        while True:
            while node_index not in self.cross_zone_nodes:
                await asyncio.sleep(_PING_INTERVAL_S)
            started_at = time.monotonic()
            try:
                await self.call(node_index, Ping(), bool, timeout_s=DEAD_TICK_COUNT * HEARTBEAT_INTERVAL_S)
            except PeerError:
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            else:
                self._round_trips.add_sample(node_index, time.monotonic() - started_at)
                await asyncio.sleep(_PING_INTERVAL_S)

    def _send_heartbeats(self) -> None:
        message = msgspec.msgpack.encode(self.local_status)
        for channel in list(self._subscribers):
            with suppress(ConnectionError):
                channel.send_now(len(message).to_bytes(4) + message)

    def _poll_link(self, links: dict[int, _Link], node_index: int, member: Member) -> None:
        """Read the link's heartbeats, or replace it if it is closed."""
        link = links.get(node_index)
        try:
            if link and link.is_open:
                link.read_heartbeats(self._silence_limit)
            else:
                link = links[node_index] = _Link()
                self._endpoint.start_thread(node_index, self._run_link, node_index, member, link)
        except Exception as error:
            self._endpoint.log_failure(node_index, error)
            if link:
                link.close()

    def _maintain_link(self, node_index: int) -> None:
        self._poll_link(self._links, node_index, self.members[node_index])
        if (is_alive := self.is_alive(node_index)) != (node_index in self._reachable):
            self._reachable ^= {node_index}
            _logger.info("peer_reachable" if is_alive else "peer_unreachable", peer_index=node_index)
        tick_counts = self._unreachable_tick_counts
        tick_counts[node_index] = 0 if is_alive else tick_counts[node_index] + 1

    def _run_link(self, node_index: int, member: Member, link: _Link) -> None:
        def open_channel(name: str) -> Channel:
            channel = self._endpoint.open_channel(node_index, name, link, member)
            link.silent_tick_count = 0
            return channel

        with closing(link):
            requests, replies, heartbeats = map(open_channel, ["requests", "replies", "heartbeats"])
            # The peer pairs the two channels of the calls by the id in this frame.
            send_buffers(replies, encode_frame(*receive_frame(requests)))
            self._endpoint.start_thread(node_index, link.send_frames, requests)
            heartbeats.disable_blocking()
            link.heartbeats = heartbeats
            link.receive_frames(replies)

    def _serve_requests(self, channel: Channel) -> None:
        connection_id = secrets.randbits(64)
        connection = InboundConnection(self._loop, self._handlers, self._find_handler_loop)
        self._inbound[connection_id] = connection
        try:
            send_buffers(channel, encode_frame(FrameKind.REPLY, connection_id, b""))
            connection.receive_frames(channel)
        finally:
            self._inbound.pop(connection_id, None)

    def _find_handler_loop(self, name: str) -> asyncio.AbstractEventLoop | None:
        return self.data_thread.loop if name in self._data_request_names else None

    def _serve_replies(self, channel: Channel) -> None:
        if connection := self._inbound.pop(receive_frame(channel).call_id, None):
            connection.send_frames(channel)

    def _serve_heartbeats(self, channel: Channel) -> None:
        channel.disable_blocking()
        self._subscribers.add(channel)
        channel.closed.wait()
        self._subscribers.discard(channel)

    def _add_task(self, task: asyncio.Task[Any]) -> asyncio.Task[Any]:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


class GenerationPeers:
    """The calls among the members of one generation's log. During a resize a node can be in two."""

    def __init__(self, peers: Peers, generation: int) -> None:
        self.all_peers = peers
        self.node_index = peers.node_index
        self.is_alive, self.get_status = peers.is_alive, peers.get_status
        self._scope = _get_scope(generation)

    def register(self, request_type: type[msgspec.Struct], handler: Handler) -> None:
        self.all_peers.register(request_type, handler, self._scope)

    async def call(
        self, node_index: int, request: msgspec.Struct, reply_type: type[ReplyT], *, timeout_s: float
    ) -> tuple[ReplyT, list[Bytes]]:
        return await self.all_peers.call(
            node_index, request, reply_type, timeout_s=timeout_s, scope=self._scope
        )

    def close(self) -> None:
        self.all_peers.unregister_scope(self._scope)


def _get_scope(generation: int) -> str:
    return f"{generation}/"


def _create_round_trips(members: Sequence[Member]) -> RoundTrips:
    return RoundTrips([member.zone for member in members] + [None] * (MAX_NODE_COUNT - len(members)))


async def _answer_ping(request: Ping, buffers: list[Bytes]) -> tuple[bool, Sequence[Buffer]]:
    return True, ()


def retrieve_exception(future: asyncio.Future[Any]) -> None:
    """Prevent asyncio's warning about a failed call that is never awaited."""
    if not future.cancelled():
        future.exception()
