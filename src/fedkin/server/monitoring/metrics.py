"""Prometheus metrics of the HTTP interface and of the node as a whole. No label names a client."""

import asyncio
import contextlib
import shutil
import threading
from collections.abc import Iterator

import prometheus_client
import psutil
from prometheus_client import Counter, Gauge, Histogram, Info
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from fedkin.cluster.etcd.process import EtcdProcess
from fedkin.ledger.levels import MAX_LEVEL, RELEASE
from fedkin.server.node import Node
from fedkin.server.operations.usage import DURATION_BUCKETS_S as DURATION_BUCKETS_S
from fedkin.server.state.health import has_full_disk

prometheus_client.disable_created_metrics()  # type: ignore[no-untyped-call]

REQUESTS = Counter("fedkin_requests", "Requests that were served without an error.", ["operation"])
REQUEST_ERRORS = Counter(
    "fedkin_request_errors", "Requests that were answered with an error.", ["operation", "code"]
)
REDIRECTS = Counter("fedkin_redirects", "Requests that were sent to another node.", ["operation"])
DIFFERENCES = Counter(
    "fedkin_differences",
    "Requests that named a base: `used`, or declined as `busy` or `missing`.",
    ["result"],
)
RESUMED_UPLOADS = Counter("fedkin_resumed_uploads", "Requests that continued an interrupted body.")
PARTIAL_BODY_BYTES = Gauge("fedkin_partial_body_bytes", "Memory of the starts of interrupted bodies.")
SYNC_DURATION = Histogram(
    "fedkin_sync_duration_seconds",
    "Time from a sync's last body byte to its response.",
    buckets=DURATION_BUCKETS_S,
)
UPLOAD_DURATION = Histogram(
    "fedkin_upload_duration_seconds",
    "The same for uploads that request no model.",
    buckets=DURATION_BUCKETS_S,
)
ADMITTED_BYTES = Gauge("fedkin_admitted_bytes", "Memory reserved by admitted requests.")
ADMITTED_REQUESTS = Gauge("fedkin_admitted_requests", "Admitted requests in progress.")
LOOP_DELAY = Histogram(
    "fedkin_event_loop_delay_seconds", "Lateness of a periodic timer.", buckets=DURATION_BUCKETS_S
)

_NODE_INFO = Info("fedkin_node", "The node's `cluster_id`, `node_index` and `release`.")
_MAX_LEVEL = Gauge("fedkin_node_max_level", "The highest level at which the node's release runs.")
_LEVEL = Gauge("fedkin_cluster_level", "The level that selects the formats which the nodes write.")
_READY = Gauge("fedkin_node_ready", "1 if the node serves, votes and is repaired.")
_DISK_FULL = Gauge("fedkin_disk_full", "1 if the node stores no new fragments.")
_HAS_QUORUM = Gauge("fedkin_has_quorum", "1 if the node sees a quorum.")
_TOLERABLE_FAILURES = Gauge("fedkin_tolerable_failures", "Further nodes that can be lost now.")
_ZONES = Gauge("fedkin_zones", "Configured zones.")
_CAN_LOSE_ANY_ZONE = Gauge("fedkin_can_lose_any_zone", "1 if there are zones, and any one can be lost now.")
_ZONE_ROUND_TRIP = Gauge(
    "fedkin_zone_round_trip_seconds", "Round trip from this node to a zone.", ["peer_zone"]
)
_NODES = Gauge("fedkin_nodes", "Configured nodes.")
_READY_NODES = Gauge("fedkin_ready_nodes", "Nodes that this node sees as ready.")
_APPLIED_POSITION = Gauge("fedkin_applied_position", "Last ledger position that the node has applied.")
_LEDGER_LAG = Gauge("fedkin_ledger_lag_seconds", "How much later than its peers the node applies the ledger.")
_REPAIR_BACKLOG = Gauge("fedkin_repair_backlog", "Retained uploads of which the node lacks its fragment.")
_FRAGMENT_BYTES = Gauge("fedkin_fragment_bytes", "Size of the node's segment files.")
_CACHE_BYTES = Gauge("fedkin_cache_bytes", "Size of the node's cached slices.")
_CACHE_SHORTFALL = Gauge(
    "fedkin_cache_shortfall_bytes",
    "Bytes by which the node's slices of the latest uploads exceed cache_bytes.",
)
_LOST_UPLOADS = Gauge("fedkin_lost_uploads", "Retained uploads that the node lacks and no node can restore.")
_SUSPENDED = Gauge("fedkin_suspended_federations", "Restored federations that have not been resumed.")
_ARCHIVE_CONFIGURED = Gauge("fedkin_archive_configured", "1 if the cluster has an archive.")
_ARCHIVE_FAILING = Gauge("fedkin_archive_failing", "1 if this node or a peer cannot use the archive.")
_ARCHIVE_PENDING = Gauge("fedkin_archive_pending_federations", "Federations with unarchived changes.")
_SLOW = Gauge("fedkin_node_slow", "1 if this node stores rounds much later than the others do.")
_DISK_FREE_BYTES = Gauge("fedkin_disk_free_bytes", "Free space on the data directory's file system.")
_DISK_TOTAL_BYTES = Gauge("fedkin_disk_total_bytes", "Size of the data directory's file system.")


class _ProcessCollector(Collector):
    """Reports the resources of the node and its etcd, including etcd processes that have exited."""

    def __init__(self) -> None:
        self._cpu_seconds = 0.0
        self._etcd_cpu_seconds = 0.0
        self._memory_bytes = 0
        self._lock = threading.Lock()

    def update(self) -> float:
        """Return the CPU time. Any thread may call it."""
        with self._lock:
            self._read_processes()
            return self._cpu_seconds

    def _read_processes(self) -> None:
        main = psutil.Process()
        times = main.cpu_times()
        cpu_seconds, etcd_cpu_seconds = sum(times[:2]), sum(times[2:4])
        memory_bytes = _get_private_bytes(main)
        for pid in EtcdProcess.running_pids.copy():
            with contextlib.suppress(psutil.NoSuchProcess):
                child = psutil.Process(pid)
                memory_bytes += _get_private_bytes(child)
                etcd_cpu_seconds += sum(child.cpu_times()[:2])
        self._etcd_cpu_seconds = max(self._etcd_cpu_seconds, etcd_cpu_seconds)
        self._cpu_seconds = max(self._cpu_seconds, cpu_seconds + etcd_cpu_seconds)
        self._memory_bytes = memory_bytes

    def collect(self) -> Iterator[Metric]:
        yield CounterMetricFamily(
            "fedkin_node_cpu_seconds", "CPU time of the node and its etcd.", self._cpu_seconds
        )
        yield CounterMetricFamily("fedkin_etcd_cpu_seconds", "CPU time of etcd.", self._etcd_cpu_seconds)
        yield GaugeMetricFamily(
            "fedkin_node_memory_bytes",
            "Resident memory of the node and its etcd, without mapped files.",
            self._memory_bytes,
        )


def _get_private_bytes(process: psutil.Process) -> int:
    memory = process.memory_info()
    return memory.rss - memory.shared


_PROCESSES = _ProcessCollector()
prometheus_client.REGISTRY.register(_PROCESSES)


def read_cpu_time_s() -> float:
    return _PROCESSES.update()


async def update_node_metrics(node: Node) -> None:
    """Refresh the gauges before a scrape."""
    await asyncio.to_thread(_update_system_metrics, node)
    await node.usage.update_metrics()
    status = node.get_local_status()
    config = node.config
    _NODE_INFO.info(
        {"cluster_id": config.cluster_id, "node_index": str(config.node_index), "release": RELEASE}
    )
    _READY.set(node.is_ready)
    _DISK_FULL.set(has_full_disk(node.context.peers.local_status))
    _APPLIED_POSITION.set(status.applied_position)
    _LEDGER_LAG.set(node.context.ledger_lag_s)
    _REPAIR_BACKLOG.set(status.repair_backlog)
    _FRAGMENT_BYTES.set(status.fragment_bytes)
    _CACHE_BYTES.set(status.cache_bytes)
    _CACHE_SHORTFALL.set(node.caches.shortfall_bytes)
    _LOST_UPLOADS.set(status.lost_upload_count)
    _SLOW.set(status.is_slow)
    cluster = await node.get_cluster_status()
    _MAX_LEVEL.set(MAX_LEVEL)
    _LEVEL.set(cluster.level)
    _HAS_QUORUM.set(node.is_serving)
    _TOLERABLE_FAILURES.set(cluster.tolerable_failure_count)
    _SUSPENDED.set(len(cluster.suspended_federations))
    archive = cluster.archive
    _ARCHIVE_CONFIGURED.set(archive is not None)
    _ARCHIVE_FAILING.set(bool(archive and archive.errors))
    _ARCHIVE_PENDING.set(len(archive.pending_federations) if archive else 0)
    _ZONES.set(len(cluster.zones))
    _CAN_LOSE_ANY_ZONE.set(cluster.can_lose_any_zone)
    for zone in cluster.zones:
        _ZONE_ROUND_TRIP.labels(zone.name).set(zone.round_trip_s)
    _NODES.set(len(cluster.nodes))
    _READY_NODES.set(sum(item.state == "ready" for item in cluster.nodes))


def _update_system_metrics(node: Node) -> None:
    _PROCESSES.update()
    usage = shutil.disk_usage(node.config.data_path)
    _DISK_FREE_BYTES.set(usage.free)
    _DISK_TOTAL_BYTES.set(usage.total)
