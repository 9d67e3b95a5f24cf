"""Reads the nodes' resource counters from /metrics."""

import asyncio
from collections.abc import Sequence

from prometheus_client.parser import text_string_to_metric_families

from fedkin.client.admin.admin_file import AdminFile
from fedkin.client.http.transport import Request, Transport
from fedkin.protocol.errors import FedkinError
from fedkin.simulation.burst.results import NodeUsage

SCRAPE_TIMEOUT_S = 2.0
QUORUM_POLL_INTERVAL_S = 0.1
QUORUM_SCRAPE_TIMEOUT_S = 0.5
"""Short, so that the transport's backoff does not delay the detection."""
_COUNTER_FIELDS = {
    "fedkin_node_cpu_seconds_total": "cpu_s",
    "fedkin_etcd_cpu_seconds_total": "etcd_cpu_s",
    "fedkin_peer_sent_bytes_total": "peer_sent_bytes",
    "fedkin_sync_duration_seconds_sum": "sync_duration_s",
    "fedkin_sync_duration_seconds_count": "sync_count",
}


class ClusterMonitor:
    """Sums the increases of counters between scrapes, across restarts of a node."""

    def __init__(self, target: AdminFile, node_endpoints: Sequence[str]) -> None:
        """`node_endpoints` are the nodes' own. A load balancer would mix the counters of several nodes."""
        self._target = target
        self._previous: dict[str, dict[str, float]] = {}
        self.nodes: Sequence[NodeUsage] = list(map(NodeUsage, node_endpoints))

    @property
    def has_samples(self) -> bool:
        return bool(self._previous)

    async def scrape_nodes(self) -> None:
        await asyncio.gather(*map(self._scrape_node, self.nodes))

    async def wait_for_quorum(self) -> None:
        """Return as soon as any node reports a quorum."""

        async def poll_node(node: NodeUsage) -> None:
            while True:
                await self._scrape_node(node, QUORUM_SCRAPE_TIMEOUT_S)
                if node.is_reachable and node.has_quorum:
                    return
                await asyncio.sleep(QUORUM_POLL_INTERVAL_S)

        polls = [asyncio.create_task(poll_node(node)) for node in self.nodes]
        try:
            await next(asyncio.as_completed(polls))
        finally:
            for poll in polls:
                poll.cancel()

    async def _scrape_node(self, node: NodeUsage, timeout_s: float = SCRAPE_TIMEOUT_S) -> None:
        transport = Transport(
            [node.endpoint], self._target.admin_token, self._target.ca_certificate, keep_alive=False
        )
        try:
            async with asyncio.timeout(timeout_s):
                text = await transport.send(
                    Request("GET", "/metrics"), lambda response: response.body.decode()
                )
        except (FedkinError, TimeoutError):
            node.is_reachable = False
            return
        values = {
            sample.name: sample.value
            for family in text_string_to_metric_families(text)
            for sample in family.samples
        }
        previous = self._previous.get(node.endpoint, values)
        if previous["process_start_time_seconds"] != values["process_start_time_seconds"]:
            previous = {}
        for name, field in _COUNTER_FIELDS.items():
            setattr(node, field, getattr(node, field) + values[name] - previous.get(name, 0.0))
        node.resident_bytes = max(node.resident_bytes, values["fedkin_node_memory_bytes"])
        node.is_reachable, node.has_quorum = True, bool(values["fedkin_has_quorum"])
        self._previous[node.endpoint] = values
