"""A node's use of its CPU, cache and disk, against their limits."""

import asyncio
import collections
import os
import time

from msgspec import Struct

from fedkin.server.monitoring import metrics
from fedkin.server.node import Node


class NodeCapacity(Struct, frozen=True):
    """CPU time includes etcd's, and `max_disk_bytes` is what the fragments can have now."""

    node_index: int
    core_count: int
    used_core_count: float
    peak_core_count: float
    cache_bytes: int
    max_cache_bytes: int
    cache_shortfall_bytes: int
    disk_bytes: int
    max_disk_bytes: int


class CapacityMeter:
    def __init__(self, node: Node, sample_count: int) -> None:
        self._node = node
        self._used_core_counts = collections.deque[float](maxlen=sample_count)
        self.capacity: NodeCapacity | None = None

    async def run(self, interval_s: float) -> None:
        node, previous = self._node, None
        while True:
            cpu_time_s, now_s = await asyncio.to_thread(metrics.read_cpu_time_s), time.monotonic()
            if previous:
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
                )
            previous = cpu_time_s, now_s
            await asyncio.sleep(interval_s)
