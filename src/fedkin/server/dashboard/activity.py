"""The recent sync rate and latency of the whole cluster, and its nodes' use of their capacity.

Each node fetches the Prometheus counters of all nodes in every interval and appends the sum of their
increases to its own history. So the sync path does no extra work, and a failure changes no past sample.
"""

import asyncio
import collections
import itertools
import time
from collections.abc import Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fedkin.cluster.network.peers import PeerError
from fedkin.protocol.schema import Bytes
from fedkin.server.dashboard.capacity import CapacityMeter, NodeCapacity
from fedkin.server.monitoring import metrics
from fedkin.server.node import Node

INTERVAL_S = 2.0
SAMPLE_COUNT = 300
PEER_TIMEOUT_S = 1.5
MAX_MISSED_COUNT = 2
"""After more missed replies a node's increase is dropped, since it would appear as a burst."""
_TIMER_MARGIN_S = 0.01
"""The event loop's timers can fire a millisecond early."""
_COLUMN_COUNT = len(metrics.DURATION_BUCKETS_S) + 2
"""A sample holds the cumulative latency buckets, the last of which counts all syncs, then the errors."""


class ActivityPoint(Struct, frozen=True, gc=False):
    """Latencies run from the last body byte to the response, and are interpolated from a histogram."""

    syncs_per_s: float
    errors_per_s: float
    p50_s: float | None
    p99_s: float | None


class Activity(Struct, frozen=True):
    """`points` are consecutive intervals, oldest first. `nodes` are those that answered the last poll."""

    interval_s: float
    points: list[ActivityPoint]
    last_minute: ActivityPoint
    nodes: list[NodeCapacity]


class ActivityRequest(Struct):
    includes_history: bool


class ActivityReply(Struct):
    counters: list[int]
    history: list[list[float]]
    capacity: NodeCapacity | None = None


class ActivityRecorder:
    def __init__(self, node: Node) -> None:
        self._peers = peers = node.context.peers
        self._jobs = node.context.jobs
        self._meter = CapacityMeter(node, SAMPLE_COUNT)
        self._capacities: list[NodeCapacity] = []
        self._samples: collections.deque[list[float]] = collections.deque(maxlen=SAMPLE_COUNT)
        self._counters: dict[int, tuple[int, NDArray[np.int64]]] = {}
        """By node: the number of the poll that it last answered, and its counters then."""
        peers.register(ActivityRequest, self._answer_request)

    async def run(self) -> None:
        await asyncio.gather(
            self._jobs.run_task("capacity", lambda: self._meter.run(INTERVAL_S)),
            self._jobs.run_task("activity", self._poll_nodes),
        )

    async def _poll_nodes(self) -> None:
        peers, needs_history = self._peers, True
        sample_time = time.monotonic()
        for poll_number in itertools.count():
            request = ActivityRequest(needs_history)
            replies = await asyncio.gather(*(self._fetch_reply(i, request) for i in range(peers.node_count)))
            self._capacities = [reply.capacity for reply in replies if reply and reply.capacity]
            # A restarted node continues the history of a peer.
            histories = [reply.history for reply in replies if reply]
            if needs_history and len(histories) > 1:
                longest_history = max(histories, key=len)
                self._samples = collections.deque(longest_history, SAMPLE_COUNT)
                needs_history = False
            needs_history &= len(self._samples) < SAMPLE_COUNT
            increase = np.zeros(_COLUMN_COUNT)
            for node_index, reply in enumerate(replies):
                if reply:
                    increase += self._update_counters(node_index, poll_number, np.array(reply.counters))
            # After a stall of this node, the increase belongs to several intervals.
            if interval_count := int((time.monotonic() - sample_time) // INTERVAL_S):
                self._samples.extend(
                    [(increase / interval_count).tolist()] * min(interval_count, SAMPLE_COUNT)
                )
                sample_time += interval_count * INTERVAL_S
            await asyncio.sleep(sample_time + INTERVAL_S + _TIMER_MARGIN_S - time.monotonic())

    def get_cluster_activity(self) -> Activity:
        samples = list(self._samples) or [[0.0] * _COLUMN_COUNT]
        recent = samples[-round(60 / INTERVAL_S) :]
        return Activity(
            INTERVAL_S,
            [_create_point(sample, INTERVAL_S) for sample in samples],
            _create_point(np.sum(recent, axis=0).tolist(), len(recent) * INTERVAL_S),
            self._capacities,
        )

    def _update_counters(
        self, node_index: int, poll_number: int, counters: NDArray[np.int64]
    ) -> NDArray[np.int64]:
        """Return the increase since the node's last reply. A decrease means that the node has restarted."""
        last_number, previous = self._counters.get(node_index, (poll_number, counters))
        self._counters[node_index] = poll_number, counters
        if poll_number - last_number - 1 > MAX_MISSED_COUNT:
            return np.zeros_like(counters)
        return counters if (counters < previous).any() else counters - previous

    async def _fetch_reply(self, node_index: int, request: ActivityRequest) -> ActivityReply | None:
        try:
            reply, _ = await self._peers.call(node_index, request, ActivityReply, timeout_s=PEER_TIMEOUT_S)
        except PeerError:
            return None
        return reply

    async def _answer_request(
        self, request: ActivityRequest, buffers: list[Bytes]
    ) -> tuple[ActivityReply, tuple[()]]:
        history = list(self._samples) if request.includes_history else []
        return ActivityReply(_read_counters(), history, self._meter.capacity), ()


def estimate_quantile(cumulative_counts: Sequence[float], quantile: float) -> float | None:
    """Interpolate as Prometheus's `histogram_quantile` does. Past the last bound, return that bound."""
    rank = quantile * cumulative_counts[-1]
    if rank == 0:
        return None
    lower_bound, lower_count = 0.0, 0.0
    for bound, count in zip(metrics.DURATION_BUCKETS_S, cumulative_counts, strict=False):
        if count >= rank:
            return lower_bound + (bound - lower_bound) * (rank - lower_count) / (count - lower_count)
        lower_bound, lower_count = bound, count
    return lower_bound


def _create_point(sample: list[float], duration_s: float) -> ActivityPoint:
    *buckets, error_count = sample
    return ActivityPoint(
        buckets[-1] / duration_s,
        error_count / duration_s,
        estimate_quantile(buckets, 0.5),
        estimate_quantile(buckets, 0.99),
    )


def _read_counters() -> list[int]:
    (durations,), (errors,) = metrics.SYNC_DURATION.collect(), metrics.REQUEST_ERRORS.collect()
    buckets = [sample.value for sample in durations.samples if "le" in sample.labels]
    error_count = sum(sample.value for sample in errors.samples if sample.labels["operation"] == "put_upload")
    return list(map(int, [*buckets, error_count]))
