"""The recent sync rate and latency of the whole cluster.

Each node samples its own Prometheus counters, so the sync path does no extra work. Samples are aligned by
their age, not by clocks. An unreachable or restarted node's samples are missing from the sum.
"""

import asyncio
import collections
from collections.abc import Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fedkin.cluster.peers import PeerError, Peers
from fedkin.protocol.schema import Bytes
from fedkin.server import metrics

INTERVAL_S = 2.0
SAMPLE_COUNT = 300
PEER_TIMEOUT_S = 1.0
_COLUMN_COUNT = len(metrics.DURATION_BUCKETS_S) + 2
"""A sample holds the cumulative latency buckets, the last of which counts all syncs, then the errors."""


class ActivityPoint(Struct, frozen=True, gc=False):
    """Latencies run from the last body byte to the response, and are interpolated from a histogram."""

    syncs_per_s: float
    errors_per_s: float
    p50_s: float | None
    p99_s: float | None


class Activity(Struct, frozen=True):
    """`points` are consecutive intervals, oldest first."""

    interval_s: float
    points: list[ActivityPoint]
    last_minute: ActivityPoint


class ActivityRequest(Struct):
    pass


class ActivityReply(Struct):
    samples: list[list[int]]


class ActivityRecorder:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._samples: collections.deque[list[int]] = collections.deque(maxlen=SAMPLE_COUNT)
        peers.register(ActivityRequest, self._answer_request)

    async def run(self) -> None:
        previous_counts = _read_counters()
        while True:
            await asyncio.sleep(INTERVAL_S)
            counts = _read_counters()
            self._samples.append((counts - previous_counts).tolist())
            previous_counts = counts

    async def get_cluster_activity(self) -> Activity:
        histories = await asyncio.gather(*map(self._fetch_samples, range(self._peers.node_count)))
        totals = np.zeros((max(1, *map(len, histories)), _COLUMN_COUNT), np.int64)
        for samples in filter(None, histories):
            totals[-len(samples) :] += samples
        recent = totals[-round(60 / INTERVAL_S) :]
        return Activity(
            INTERVAL_S,
            [_create_point(sample, INTERVAL_S) for sample in totals.tolist()],
            _create_point(recent.sum(axis=0).tolist(), len(recent) * INTERVAL_S),
        )

    async def _fetch_samples(self, node_index: int) -> list[list[int]]:
        try:
            reply, _ = await self._peers.call(
                node_index, ActivityRequest(), ActivityReply, timeout_s=PEER_TIMEOUT_S
            )
        except PeerError:
            return []
        return reply.samples

    async def _answer_request(
        self, request: ActivityRequest, buffers: list[Bytes]
    ) -> tuple[ActivityReply, tuple[()]]:
        return ActivityReply(list(self._samples)), ()


def estimate_quantile(cumulative_counts: Sequence[int], quantile: float) -> float | None:
    """Interpolate as Prometheus's `histogram_quantile` does. Past the last bound, return that bound."""
    rank = quantile * cumulative_counts[-1]
    if rank == 0:
        return None
    lower_bound, lower_count = 0.0, 0
    for bound, count in zip(metrics.DURATION_BUCKETS_S, cumulative_counts, strict=False):
        if count >= rank:
            return lower_bound + (bound - lower_bound) * (rank - lower_count) / (count - lower_count)
        lower_bound, lower_count = bound, count
    return lower_bound


def _create_point(sample: list[int], duration_s: float) -> ActivityPoint:
    *buckets, error_count = sample
    return ActivityPoint(
        buckets[-1] / duration_s,
        error_count / duration_s,
        estimate_quantile(buckets, 0.5),
        estimate_quantile(buckets, 0.99),
    )


def _read_counters() -> NDArray[np.int64]:
    (durations,), (errors,) = metrics.SYNC_DURATION.collect(), metrics.REQUEST_ERRORS.collect()
    buckets = [sample.value for sample in durations.samples if "le" in sample.labels]
    error_count = sum(sample.value for sample in errors.samples if sample.labels["operation"] == "put_upload")
    return np.array([*buckets, error_count], np.int64)
