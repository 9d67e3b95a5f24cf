"""A coordinator's queues of requests to each node. Each has threads that send one request at a time."""

import math
import queue
import statistics
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import structlog

from fedkin.cluster.network.channel import Channel
from fedkin.cluster.network.peers import Peers
from fedkin.protocol.messages import MAX_NODE_COUNT
from fedkin.server.holder.frames import BlendRequest, FrameHandler, StoreRequest
from fedkin.server.stand_ins.stand_ins import StandIns
from fedkin.server.sync.mixed_blender import MixedBlender
from fedkin.server.timeouts import FAILURE_TIMEOUT_S

STORE_CHANNEL_COUNT = 2
"""One frame travels while the previous one is written."""
SLOT_ROUND_TRIP_S = 0.02
"""A channel has one call in flight, so each multiple of this in a round trip adds `thread_count` channels."""
MAX_RUNNING_KEYS = 4
"""Federations with a call in progress on one link. It bounds a node's threads and channels."""
_HEDGE_BURST, _HEDGES_PER_S = 20, 10
"""A token bucket. A few hedges make the next rounds avoid a late node. Under overload every node is late."""
_SMOOTHING_COUNT = 8
SHARED_QUEUE_KEY = -1
"""The queue of the requests for several federations. That of one federation's blends has its id."""

_logger = structlog.get_logger()


class Call(NamedTuple):
    request: StoreRequest | BlendRequest
    on_reply: Callable[[Any], None]
    """Called on the link's thread, with None after a failure."""
    is_obsolete: Callable[[], bool]
    """Whether the call may be dropped. That bounds the queue."""
    started_at: float


@dataclass
class _CallQueue:
    key: int
    calls: deque[Call] = field(default_factory=deque)
    thread_count: int = 0
    is_waiting: bool = False
    running_start_times: list[float] = field(default_factory=list)


class Link:
    """Each queue key has up to `thread_count` calls in progress.

    The shared key waits for no other, and the others take turns beyond `MAX_RUNNING_KEYS`.
    """

    def __init__(
        self, peers: Peers, holder: FrameHandler, node: int, name: str, thread_count: int = 1
    ) -> None:
        self.latency_s = 0.0
        """The smoothed time from a request to its reply, including the queue."""
        self._peers = peers
        self._holder = holder
        self._node = node
        self._name = name
        self._idle_channels: list[Channel] = []
        self._queues: dict[int, _CallQueue] = {}
        self._waiting_queues: deque[_CallQueue] = deque()
        self._running_key_count = 0
        self._max_thread_count = thread_count
        self._idle_thread_count = 0
        self._wakeups: queue.SimpleQueue[_CallQueue] = queue.SimpleQueue()
        self._lock = threading.Lock()

    @property
    def has_free_key(self) -> bool:
        return self._running_key_count < MAX_RUNNING_KEYS

    def get_waiting_time_s(self, queue_key: int = SHARED_QUEUE_KEY) -> float:
        """Return the age of the queue's oldest call that is being answered."""
        if not (call_queue := self._queues.get(queue_key)):
            return 0.0
        now = time.monotonic()
        return now - min(call_queue.running_start_times.copy(), default=now)

    def submit_call(self, call: Call, queue_key: int = SHARED_QUEUE_KEY) -> None:
        with self._lock:
            if not (call_queue := self._queues.get(queue_key)):
                call_queue = self._queues[queue_key] = _CallQueue(queue_key)
                if queue_key != SHARED_QUEUE_KEY:
                    call_queue.is_waiting = not self.has_free_key
                    self._running_key_count += not call_queue.is_waiting
                    self._waiting_queues += [call_queue] * call_queue.is_waiting
            while call_queue.calls and call_queue.calls[0].is_obsolete():
                call_queue.calls.popleft()
            call_queue.calls.append(call)
            # A node that a resize adds has no round trip yet.
            factor = 1 + sum(self._peers.round_trips_s[self._node : self._node + 1]) // SLOT_ROUND_TRIP_S
            if not call_queue.is_waiting and call_queue.thread_count < factor * self._max_thread_count:
                call_queue.thread_count += 1
                self._idle_thread_count -= 1
                self._wakeups.put(call_queue)
            missing_count = max(0, -self._idle_thread_count)
            self._idle_thread_count += missing_count
        for _ in range(missing_count):
            try:
                threading.Thread(target=self._run_calls, name=f"{self._name}-link", daemon=True).start()
            except RuntimeError:  # At the system's limit of threads. The next call tries again.
                with self._lock:
                    self._idle_thread_count -= 1

    def _run_calls(self) -> None:
        while True:
            call_queue: _CallQueue | None = self._wakeups.get()
            while call_queue:
                self._run_next_call(call_queue)
                call_queue = self._choose_next_queue(call_queue)

    def _choose_next_queue(self, call_queue: _CallQueue) -> _CallQueue | None:
        """Return None if this thread is idle now."""
        with self._lock:
            is_limited = call_queue.key != SHARED_QUEUE_KEY
            if call_queue.calls and not (is_limited and self._waiting_queues):
                return call_queue
            call_queue.thread_count -= 1
            if not call_queue.thread_count:
                if call_queue.calls:
                    call_queue.is_waiting = True
                    self._waiting_queues.append(call_queue)
                else:
                    del self._queues[call_queue.key]
                if is_limited and self._waiting_queues:
                    call_queue = self._waiting_queues.popleft()
                    call_queue.is_waiting, call_queue.thread_count = False, 1
                    return call_queue
                self._running_key_count -= is_limited
            self._idle_thread_count += 1
            return None

    def _run_next_call(self, call_queue: _CallQueue) -> None:
        with self._lock:
            if not call_queue.calls:
                return
            call = call_queue.calls.popleft()
        if not call.is_obsolete():
            call_queue.running_start_times.append(call.started_at)
            reply = self._send_request(call.request)
            call_queue.running_start_times.remove(call.started_at)
            latency_s = min(time.monotonic() - call.started_at, self.latency_s + FAILURE_TIMEOUT_S)
            self.latency_s += (latency_s - self.latency_s) / _SMOOTHING_COUNT
            call.on_reply(reply)

    def _send_request(self, request: StoreRequest | BlendRequest) -> Any:
        try:
            if self._node == self._peers.node_index:
                return request.call_locally(self._holder)
            # An idle channel fails if the peer has restarted since its last call.
            with suppress(IndexError, ConnectionError):
                return self._call_peer(request, self._idle_channels.pop())
            return self._call_peer(request, self._peers.open_channel(self._node, self._name))
        except OSError as error:
            _logger.debug("link_failed", peer_index=self._node, cause=repr(error))
        except Exception:
            _logger.exception("link_crashed", peer_index=self._node)
        return None

    def _call_peer(self, request: StoreRequest | BlendRequest, channel: Channel) -> Any:
        try:
            reply = request.call_peer(channel)
        except BaseException:
            channel.close()
            raise
        self._idle_channels.append(channel)
        return reply


class Links:
    """Stores and blends have separate links, so that a blend that reads a slow disk delays no store."""

    def __init__(
        self,
        peers: Peers,
        holder: FrameHandler,
        local_thread_count: int,
        stand_ins: StandIns,
        mixed_blender: MixedBlender,
    ) -> None:
        self.stand_ins = stand_ins
        self.mixed_blender = mixed_blender
        self._peers = peers
        nodes = range(MAX_NODE_COUNT)  # A link has no thread and no channel before its first call.
        self.stores = [Link(peers, holder, node, "store", STORE_CHANNEL_COUNT) for node in nodes]
        self.blends = [
            Link(peers, holder, node, "blend", local_thread_count if node == peers.node_index else 1)
            for node in nodes
        ]
        self._blend_latencies_s: dict[int, float] = {}
        self._blended_late_at = [-math.inf] * MAX_NODE_COUNT
        self._hedges_refilled_at = 0.0
        self._hedge_lock = threading.Lock()

    def get_store_latencies_s(self) -> tuple[float, ...]:
        """Return 0 for a node that has not been called yet."""
        return tuple(
            max(link.latency_s, link.get_waiting_time_s()) for link in self.stores[: self._peers.node_count]
        )

    def list_timely_nodes(self, nodes: list[int], quorum_size: int) -> list[int]:
        """Leave out the nodes whose stores hang, unless the others are no quorum."""
        timely = [node for node in nodes if self.stores[node].get_waiting_time_s() < FAILURE_TIMEOUT_S]
        return timely if len(timely) >= quorum_size else nodes

    def has_free_blend_keys(self, nodes: Iterable[int]) -> bool:
        """Whether a further federation's blend would start at once on each of `nodes`."""
        return all(self.blends[node].has_free_key for node in nodes)

    def get_typical_store_latency_s(self) -> float:
        """Durability can need the farthest zone, of which the median says nothing."""
        return max(
            statistics.median_low(link.latency_s for link in self.stores[: self._peers.node_count]),
            *self._peers.round_trips_s,
        )

    def get_typical_blend_latency_s(self, queue_key: int) -> float:
        """Return the smoothed time in which all slices of a round are blended, at first the lowest one."""
        latencies_s = self._blend_latencies_s
        return latencies_s.get(queue_key) or min(list(latencies_s.values()), default=0.0)

    def record_blend(self, queue_key: int, latency_s: float) -> None:
        typical_s = self.get_typical_blend_latency_s(queue_key)
        change_s = min(latency_s - typical_s, FAILURE_TIMEOUT_S)
        self._blend_latencies_s[queue_key] = typical_s + change_s / _SMOOTHING_COUNT

    def try_hedge(self, now: float) -> bool:
        """Return whether a blend may be requested from a further node while the first is pending."""
        with self._hedge_lock:
            if is_allowed := self._hedges_refilled_at - now < _HEDGE_BURST / _HEDGES_PER_S:
                self._hedges_refilled_at = max(self._hedges_refilled_at, now) + 1 / _HEDGES_PER_S
        return is_allowed

    def record_late_blend(self, node: int) -> None:
        self._blended_late_at[node] = time.monotonic()

    def estimate_blend_delay_s(self, node: int, queue_key: int = SHARED_QUEUE_KEY) -> float:
        """Every round measures the store links. A late or declined blend counts too, and less as it ages."""
        age_s = time.monotonic() - self._blended_late_at[node]
        store, blend = self.stores[node], self.blends[node]
        store_delay_s = max(store.latency_s, store.get_waiting_time_s())
        return (
            store_delay_s
            + blend.get_waiting_time_s(queue_key)
            + FAILURE_TIMEOUT_S * math.exp(-age_s / FAILURE_TIMEOUT_S)
        )
