"""Makes the uploads of a round durable: one frame for each node, and a second trip if a node is late."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Collection
from functools import partial
from typing import NamedTuple

from prometheus_client import Counter

from fedkin.cluster.hedging import HedgingPolicy, get_transfer_timeout_s
from fedkin.cluster.peers import HEARTBEAT_INTERVAL_S, Call
from fedkin.ledger.durability import get_quorum_size
from fedkin.ledger.placement import Placement, choose_placement
from fedkin.protocol.errors import UploadRefusedError
from fedkin.protocol.schema import Bytes
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.offload import run_kernel
from fedkin.server.slices.messages import StoreParts

_SECOND_TRIPS = Counter("fedkin_second_trips", "Rounds whose parts went to other nodes after one was late.")


class StoredUpload(NamedTuple):
    """An upload that meets the durability rule and is not committed yet."""

    attempt_id: bytes
    data_fragment_count: int
    target_mask: int
    holder_incarnations: dict[int, int]


class Distribution:
    """The parts of a refused round are collected later."""

    def __init__(
        self,
        context: NodeContext,
        runtime: FederationRuntime,
        attempt_ids: list[bytes],
        payloads: list[Bytes],
    ) -> None:
        self.sent_parts: defaultdict[int, set[int]] = defaultdict(set)
        """By node."""
        self._context = context
        self._runtime = runtime
        self._attempt_ids = attempt_ids
        self._payloads = payloads
        self._size_bytes = sum(map(len, payloads))
        self._quorum_size = get_quorum_size(context.config.node_count)
        self._placements: list[Placement] = []
        self._calls: dict[Call[int], tuple[int, list[int]]] = {}
        self._synced_parts: defaultdict[int, set[int]] = defaultdict(set)
        self._incarnations: dict[int, int] = {}
        self._skipped_nodes = context.list_skipped_nodes()
        self._failed_nodes: set[int] = set()

    async def send_parts(self, late_nodes: Collection[int] = ()) -> None:
        """Choose a placement, and send each of its targets the parts that it has not been sent."""
        context = self._context
        targets = [node for node in list_storing_nodes(context) if node not in self._failed_nodes]
        # A node that is skipped only since this round was sent may still answer it in time.
        for node in (*late_nodes, *self._skipped_nodes):
            if (
                node in targets
                and len(targets) > self._quorum_size
                and (node in late_nodes or self._has_standby(node, targets))
            ):
                targets.remove(node)
        if len(targets) < self._quorum_size:
            raise context.create_refusal(f"only {len(targets)} nodes could store the upload")
        placement = choose_placement(context.config.node_count, targets)
        if placement in self._placements:
            return
        _SECOND_TRIPS.inc(bool(self._placements))
        self._placements.append(placement)
        size_bytes = self._size_bytes if placement.has_parity else 0
        encoded = await run_kernel(size_bytes, self._runtime.encode_parts, placement, self._payloads)
        for node in targets:
            if parts := [part for part in placement.parts[node] if part not in self.sent_parts[node]]:
                buffers = [each[node][part] for each in encoded for part in parts]
                if node == context.config.node_index and placement.node_count > 1:
                    buffers = [data.copy() for data in buffers]  # A cached view would keep the whole payload.
                call = context.peers.start_call(node, StoreParts(self._attempt_ids, parts), int, buffers)
                self._calls[call] = node, parts
                if node != context.config.node_index:
                    call.add_done_callback(
                        partial(_record_latency, context.hedging, node, context.hedging.record_request(node))
                    )
                self.sent_parts[node].update(parts)

    async def wait_until_durable(self) -> list[StoredUpload]:
        """Return once any placement that was sent is durable. Raises `UploadRefusedError`."""
        hedging, loop = self._context.hedging, asyncio.get_running_loop()
        started_at = loop.time()
        deadline = started_at + get_transfer_timeout_s(self._size_bytes)
        late_at, check_at = math.inf, started_at + HEARTBEAT_INTERVAL_S
        while not (stored := self._find_durable()):
            if (now := loop.time()) >= deadline:
                raise self._context.create_refusal("too few nodes synced the upload in time")
            # Before a quorum has answered, the delay is not that of single nodes.
            if late_at == math.inf and len(self._incarnations) >= self._quorum_size:
                late_at = now + hedging.get_delay_s(self._size_bytes, now - started_at)
            if now >= check_at or not self._failed_nodes.isdisjoint(self._placements[-1].targets):
                silent_nodes = {node for node, _ in self._calls.values()} - self._incarnations.keys()
                late_nodes = silent_nodes if now >= late_at else set()
                await self.send_parts(late_nodes)
                check_at = now + HEARTBEAT_INTERVAL_S
            if now < late_at:
                check_at = min(check_at, late_at)
            if not self._calls:
                raise self._context.create_refusal("too few nodes synced the upload")
            done, _ = await asyncio.wait(
                self._calls, timeout=check_at - now, return_when=asyncio.FIRST_COMPLETED
            )
            for call in done:
                self._record_reply(call)
        return stored

    def _has_standby(self, node: int, targets: list[int]) -> bool:
        """Whether other targets have cached as much of each of the node's slices, which blends would load."""
        statuses = self._context.peers.get_serving_nodes()
        others = [statuses[each] for each in targets if each != node]
        return all(
            any(index in each.warm_slices or each.get_missing_count(index) <= count for each in others)
            for index, count in statuses[node].missing_counts.items()
        )

    def _record_reply(self, call: Call[int]) -> None:
        node, parts = self._calls.pop(call)
        incarnation = 0 if call.exception() else call.result()[0]
        # Parts on two different disks of a node do not add up.
        if incarnation and self._incarnations.setdefault(node, incarnation) == incarnation:
            self._synced_parts[node].update(parts)
        else:
            self._failed_nodes.add(node)

    def _find_durable(self) -> list[StoredUpload]:
        for placement in self._placements if len(self._incarnations) >= self._quorum_size else ():
            holders = {
                node: incarnation
                for node, incarnation in self._incarnations.items()
                if self._synced_parts[node].issuperset(placement.parts[node])
            }
            if placement.is_durable(holders):
                fields = placement.data_fragment_count, placement.target_mask, holders
                return [StoredUpload(attempt_id, *fields) for attempt_id in self._attempt_ids]
        return []


def _record_latency(hedging: HedgingPolicy, node: int, started_at: float, call: Call[int]) -> None:
    """Also called for a spare reply that arrives after its round."""
    hedging.record_reply(node, started_at)


def list_storing_nodes(context: NodeContext) -> list[int]:
    """Return the serving nodes with free space. Raises `UploadRefusedError` if they are no quorum."""
    statuses, node_count = context.peers.get_serving_nodes(), context.config.node_count
    nodes = [node for node, status in statuses.items() if not status.is_disk_full]
    quorum_size = get_quorum_size(node_count)
    if len(nodes) >= quorum_size:
        return nodes
    if len(statuses) < quorum_size:
        cause = f"no quorum: {len(statuses)} of {node_count} nodes are reachable"
    else:
        cause = f"disk full: {len(nodes)} of {node_count} nodes have free space"
    raise UploadRefusedError(f"{cause}, and {quorum_size} are needed")
