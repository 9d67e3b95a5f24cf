"""A node's use of its CPU, cache and disk, against their limits."""

import asyncio
import collections
import os
import time
from contextlib import suppress

import psutil
from msgspec import Struct

from fedkin.server.monitoring import metrics
from fedkin.server.node import Node


class NodeCapacity(Struct, frozen=True):
    """CPU time includes etcd's, and `max_disk_bytes` is what the fragments can have now.

    `cpu_usage` is the busy fraction of the node's cores, including other processes. It is 0 in release 0.5.0.
    """

    node_index: int
    core_count: int
    used_core_count: float
    peak_core_count: float
    cache_bytes: int
    max_cache_bytes: int
    cache_shortfall_bytes: int
    disk_bytes: int
    max_disk_bytes: int
    cpu_usage: float = 0.0
    peak_cpu_usage: float = 0.0


class CapacityMeter:
    def __init__(self, node: Node, sample_count: int) -> None:
        self._node = node
        self._used_core_counts = collections.deque[float](maxlen=sample_count)
        self._cpu_usages = collections.deque[float](maxlen=sample_count)
        self.capacity: NodeCapacity | None = None

    async def run(self, interval_s: float) -> None:
        node, previous = self._node, None
        while True:
            cpu_time_s, now_s = await asyncio.to_thread(metrics.read_cpu_time_s), time.monotonic()
            busy_s, total_s = await asyncio.to_thread(_read_core_times_s)
            if previous:
                usage = (busy_s - previous[2]) / max(total_s - previous[3], 1e-3)
                self._cpu_usages.append(min(max(usage, 0.0), 1.0))
                self._used_core_counts.append((cpu_time_s - previous[0]) / (now_s - previous[1]))
                space = node.context.fragments.space
                self.capacity = NodeCapacity(
                    node.config.node_index,
                    len(os.sched_getaffinity(0)),
                    self._used_core_counts[-1],
                    max(self._used_core_counts),
                    node.caches.size_bytes,
                    node.caches.max_bytes,
                    node.caches.shortfall_bytes,
                    space.size_bytes,
                    space.size_bytes + max(0, space.available_bytes),
                    self._cpu_usages[-1],
                    max(self._cpu_usages),
                )
            previous = cpu_time_s, now_s, busy_s, total_s
            await asyncio.sleep(interval_s)


def _read_core_times_s() -> tuple[float, float]:
    """Return the busy and the total time of the cores that this process may use, or 0 if they are hidden."""
    core_indexes, cores = os.sched_getaffinity(0), []
    with suppress(OSError):
        cores = [each for index, each in enumerate(psutil.cpu_times(percpu=True)) if index in core_indexes]
    total_s = sum(sum(each) - each.guest - each.guest_nice for each in cores)
    return total_s - sum(each.idle + each.iowait for each in cores), total_s
