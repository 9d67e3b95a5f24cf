"""Requests, latency and storage by federation, for the administrator and for Prometheus."""

import asyncio
import bisect
import heapq
import itertools
import operator
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress

import msgspec
from prometheus_client import Gauge

from fedkin.cluster.network.peers import PeerError
from fedkin.protocol.schema import Bytes
from fedkin.protocol.usage import USAGE_WINDOW_S, FederationUsage
from fedkin.server.state.context import NodeContext
from fedkin.server.state.storage_usage import StorageUsage
from fedkin.server.timeouts import COMPLETION_TIMEOUT_S

DURATION_BUCKETS_S = (0.005, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2, 3, 5, 10)
MAX_SERIES_COUNT = 20
"""Each gauge has only the federations with the highest values, so a scrape's size is bounded."""

_STORAGE = Gauge("fedkin_federation_storage_bytes", "Size of the retained uploads.", ["federation"])
_STORAGE_RATIO = Gauge(
    "fedkin_federation_storage_ratio", "The part of `max_storage_bytes` that is used.", ["federation"]
)
_UPLOADS = Gauge("fedkin_federation_recent_uploads", "Uploads in the last 5 to 10 minutes.", ["federation"])
_REFUSALS = Gauge(
    "fedkin_federation_recent_refusals",
    "Refusals in that time for overload, rate or storage.",
    ["federation"],
)
_LATENCY = Gauge(
    "fedkin_federation_p99_latency_seconds", "p99 of the uploads' duration in that time.", ["federation"]
)
_REFUSED_FEDERATIONS = Gauge(
    "fedkin_storage_limited_federations", "Federations whose uploads a storage limit refuses."
)


class RequestCounts(msgspec.Struct, array_like=True, gc=False):
    refusal_count: int = 0
    bucket_counts: list[int] = msgspec.field(default_factory=lambda: [0] * len(DURATION_BUCKETS_S))
    """Uploads by duration. The last bucket has the longer ones too."""


class GetRequestCounts(msgspec.Struct, frozen=True):
    pass


class NodeRequestCounts(msgspec.Struct, frozen=True):
    windows: list[dict[str, RequestCounts]]


class UsageReport:
    """A federation without recent requests costs nothing here."""

    def __init__(self, context: NodeContext, storage: StorageUsage) -> None:
        self._context = context
        self._storage = storage
        self._current: dict[str, RequestCounts] = defaultdict(RequestCounts)
        self._previous: dict[str, RequestCounts] = {}
        context.peers.register(GetRequestCounts, self._serve_counts)

    def record_upload(self, federation: str, duration_s: float) -> None:
        bucket_index = bisect.bisect_left(DURATION_BUCKETS_S, duration_s, 0, len(DURATION_BUCKETS_S) - 1)
        self._current[federation].bucket_counts[bucket_index] += 1

    def record_refusals(self, federation: str, count: int) -> None:
        self._current[federation].refusal_count += count

    async def run(self) -> None:
        while True:
            await asyncio.sleep(USAGE_WINDOW_S)
            self._previous, self._current = self._current, defaultdict(RequestCounts)

    async def list_cluster_usage(self) -> list[FederationUsage]:
        nodes = self._context.peers.get_serving_nodes()
        windows = await asyncio.gather(*map(self._fetch_windows, nodes))
        return self._list_usage(await asyncio.to_thread(_merge_windows, itertools.chain(*windows)))

    async def update_metrics(self) -> None:
        """The request figures are those of this node."""
        usages = self._list_usage(await asyncio.to_thread(_merge_windows, self._copy_windows()))
        _REFUSED_FEDERATIONS.set(sum(each.storage_refusal is not None for each in usages))
        _set_highest(_STORAGE, {each.name: each.storage_bytes or 0 for each in usages})
        _set_highest(_UPLOADS, {each.name: each.upload_count for each in usages})
        _set_highest(_REFUSALS, {each.name: each.refusal_count for each in usages})
        _set_highest(_LATENCY, {each.name: each.p99_latency_s for each in usages if each.p99_latency_s})
        limits = ((each, each.max_storage_bytes) for each in usages)
        _set_highest(
            _STORAGE_RATIO, {each.name: (each.storage_bytes or 0) / limit for each, limit in limits if limit}
        )

    def _list_usage(self, counts_by_name: dict[str, RequestCounts]) -> list[FederationUsage]:
        usages, no_requests = [], RequestCounts(0, [])
        for name, runtime in sorted(self._context.registry.runtimes.items()):
            counts, settings = counts_by_name.get(name, no_requests), runtime.federation.settings
            cumulative_counts = list(itertools.accumulate(counts.bucket_counts, initial=0))
            usages.append(
                FederationUsage(
                    name,
                    settings.share,
                    self._storage.get_storage_bytes(runtime),
                    settings.max_storage_bytes,
                    self._storage.find_refusal(runtime),
                    cumulative_counts[-1],
                    counts.refusal_count,
                    _find_quantile_s(cumulative_counts, 0.5),
                    _find_quantile_s(cumulative_counts, 0.99),
                    runtime.latest_count * runtime.schema.size_bytes,
                )
            )
        return usages

    def _copy_windows(self) -> list[dict[str, RequestCounts]]:
        """The copy may be read on another thread."""
        current = {
            name: RequestCounts(each.refusal_count, each.bucket_counts.copy())
            for name, each in self._current.items()
        }
        return [dict(self._previous), current]

    async def _fetch_windows(self, node_index: int) -> list[dict[str, RequestCounts]]:
        with suppress(PeerError):
            reply, _ = await self._context.peers.call(
                node_index, GetRequestCounts(), NodeRequestCounts, timeout_s=COMPLETION_TIMEOUT_S
            )
            return reply.windows
        return []

    async def _serve_counts(
        self, request: GetRequestCounts, buffers: list[Bytes]
    ) -> tuple[NodeRequestCounts, tuple[()]]:
        return NodeRequestCounts(self._copy_windows()), ()


def _merge_windows(windows: Iterable[dict[str, RequestCounts]]) -> dict[str, RequestCounts]:
    merged: dict[str, RequestCounts] = {}
    for window in windows:
        for name, counts in window.items():
            if total := merged.get(name):
                bucket_counts = list(map(operator.add, total.bucket_counts, counts.bucket_counts))
                merged[name] = RequestCounts(total.refusal_count + counts.refusal_count, bucket_counts)
            else:
                merged[name] = counts
    return merged


def _find_quantile_s(cumulative_counts: list[int], quantile: float) -> float | None:
    if not cumulative_counts[-1]:
        return None
    return DURATION_BUCKETS_S[bisect.bisect_left(cumulative_counts, quantile * cumulative_counts[-1]) - 1]


def _set_highest(gauge: Gauge, values: dict[str, float]) -> None:
    gauge.clear()
    for name in heapq.nlargest(MAX_SERIES_COUNT, values, key=values.__getitem__):
        gauge.labels(name).set(values[name])
