"""Makes the uploads of a round durable: one frame for each node, and more parity if too many are late."""

import functools
import math
import threading
import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from prometheus_client import Counter

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.placement.grid import Grid, create_node_mask
from fedkin.protocol.errors import UploadRefusedError
from fedkin.server.state.context import NodeContext
from fedkin.server.sync.links import Call, Links
from fedkin.server.sync.store_frames import StoredValue, create_store_requests
from fedkin.server.timeouts import FAILURE_TIMEOUT_S, TRANSFER_TIMEOUT_S, extend_timeout_s, get_hedge_delay_s

_SECOND_TRIPS = Counter("fedkin_second_trips", "Rounds that were sent again with more parity.")


class Placement(NamedTuple):
    """The nodes that have synced a round's fragments in one layout, which proves the durability rule."""

    layout_tag: int
    holder_incarnations: dict[int, int]
    parity_count: int


@dataclass(slots=True)
class _Layout:
    tag: int
    grid: Grid
    holders: dict[int, dict[int, int]] = field(default_factory=dict)
    """By the parity count of each trip, the incarnations that have synced at least that much."""
    late_at: float = math.inf
    placement: Placement | None = None


class Distribution:
    """The constructor sends the frames, in each layout of the cluster's configurations.

    Every node also stores all of `replicated_values`. The items of a refused round are collected later.
    """

    def __init__(
        self,
        context: NodeContext,
        links: Links,
        payloads: Sequence[StoredValue],
        replicated_values: Sequence[StoredValue] = (),
    ) -> None:
        self._layouts = [
            _Layout(each.layout_tag, each.grid) for each in context.state.cluster.list_configurations()
        ]
        self.targets = list_storing_nodes(context, [layout.grid.node_count for layout in self._layouts])
        self._context = context
        self._links = links
        self._values = payloads, replicated_values
        self._started_at = time.monotonic()
        self._is_finished = False
        self._has_reply = threading.Event()
        self._lock = threading.Lock()
        self._failed_nodes: set[int] = set()
        self._sent_counts: dict[tuple[int, int], int] = {}
        """By layout tag and node. Two configurations can share a tag, and then a frame counts for both."""
        trips = []
        for layout in self._layouts:
            nodes = [node for node in self.targets if node < layout.grid.node_count]
            timely_nodes = links.list_timely_nodes(nodes, get_quorum_size(layout.grid.node_count))
            trips.append((layout, nodes, self._start_trip(layout, timely_nodes)))
        for trip in trips:
            self._send_frames(*trip)

    def wait_until_durable(self) -> list[Placement]:
        """Return one placement for each configuration. Raises `UploadRefusedError`."""
        try:
            while layouts := [layout for layout in self._layouts if not layout.placement]:
                now = time.monotonic()
                timeouts_s = [layout.late_at - now for layout in layouts if now < layout.late_at]
                self._has_reply.wait(min([*timeouts_s, HEARTBEAT_INTERVAL_S]))
                self._has_reply.clear()
                for layout in layouts:
                    if not layout.placement:
                        self._continue_layout(layout)
            return [layout.placement for layout in self._layouts if layout.placement]
        finally:
            self._is_finished = True

    def _continue_layout(self, layout: _Layout) -> None:
        """Send more parity if nodes have failed or are late, or raise `UploadRefusedError`."""
        now, grid = time.monotonic(), layout.grid
        serving_nodes = self._context.peers.get_serving_nodes(grid.node_count)
        quorum_size = get_quorum_size(grid.node_count)
        with self._lock:
            last_holders = list(layout.holders[max(layout.holders)])
            nodes = [
                node
                for node in self.targets
                if node < grid.node_count and node in serving_nodes and node not in self._failed_nodes
            ]
            # Fewer nodes than a quorum get no further trip, but may complete an earlier one.
            can_succeed = len(nodes) >= quorum_size or any(
                grid.is_durable(create_node_mask({*nodes, *holders}), count)
                for count, holders in layout.holders.items()
            )
        if not can_succeed:
            raise UploadRefusedError("no quorum: too few nodes could store the upload")
        if now >= (deadline := self._started_at + TRANSFER_TIMEOUT_S) and (
            now >= extend_timeout_s(deadline, sum(len(payload.data) for payload in self._values[0]))
            or not has_storing_quorum(self._context)
        ):
            raise self._context.create_refusal("too few nodes synced the upload in time")
        # Before a quorum has answered the last trip, the delay is not that of single nodes.
        timely_nodes = [node for node in nodes if node in last_holders]
        if now >= layout.late_at and len(timely_nodes) >= quorum_size:
            nodes = timely_nodes
        if len(nodes) >= quorum_size:
            self._send_frames(layout, nodes, self._start_trip(layout, nodes))

    def _start_trip(self, layout: _Layout, counted_nodes: Collection[int]) -> int:
        """Return the parity count that `counted_nodes` need, but no less than that of an earlier trip."""
        parity_count = max([_choose_parity_count(layout.grid, tuple(counted_nodes)), *layout.holders])
        if parity_count not in layout.holders:
            if layout.holders:
                _SECOND_TRIPS.inc()
            layout.late_at = time.monotonic() + get_hedge_delay_s(self._links.get_typical_store_latency_s())
            with self._lock:
                layout.holders[parity_count] = {}
        return parity_count

    def _send_frames(self, layout: _Layout, nodes: list[int], parity_count: int) -> None:
        """Send `parity_count` symbols to those of `nodes` that were sent fewer."""
        if not (
            nodes := [node for node in nodes if self._sent_counts.get((layout.tag, node), -1) < parity_count]
        ):
            return
        requests = create_store_requests(layout.grid, layout.tag, nodes, parity_count, *self._values)
        now = time.monotonic()
        for node, request in zip(nodes, requests, strict=True):
            self._sent_counts[layout.tag, node] = parity_count
            on_reply = functools.partial(self._record_reply, layout.tag, node, parity_count)
            self._links.stores[node].submit_call(Call(request, on_reply, self._is_overdue, now))

    def _is_overdue(self) -> bool:
        """A spare frame is still sent, so that its node stays in sync. A node that is later catches up."""
        return self._is_finished and time.monotonic() - self._started_at > FAILURE_TIMEOUT_S

    def _record_reply(self, tag: int, node: int, parity_count: int, incarnation: int | None) -> None:
        with self._lock:
            if not incarnation:
                self._failed_nodes.add(node)
                self._has_reply.set()
                return
            for layout in self._layouts:
                if layout.placement or layout.tag != tag or node >= layout.grid.node_count:
                    continue
                for count, holders in layout.holders.items():
                    if count <= parity_count:
                        holders[node] = incarnation
                        if layout.grid.is_durable(create_node_mask(holders), count):
                            layout.placement = Placement(tag, holders, count)
                            self._has_reply.set()
                            break


@functools.lru_cache(maxsize=1024)
def _choose_parity_count(grid: Grid, nodes: tuple[int, ...]) -> int:
    return grid.choose_parity_count(nodes)


def has_storing_quorum(context: NodeContext) -> bool:
    """Return whether a quorum's disks make progress. Only then does an upload get the time of its bytes."""
    statuses = context.peers.get_serving_nodes(max(_list_node_counts(context)))
    nodes = [node for node, each in statuses.items() if not each.is_disk_full and not each.is_store_stalled]
    return all(
        sum(node < count for node in nodes) >= get_quorum_size(count) for count in _list_node_counts(context)
    )


def list_storing_nodes(context: NodeContext, node_counts: Sequence[int] = ()) -> list[int]:
    """Return the serving nodes with free space.

    Raises `UploadRefusedError` unless they are a quorum of each of `node_counts`, or of the current ones.
    """
    node_counts = node_counts or _list_node_counts(context)
    statuses = context.peers.get_serving_nodes(max(node_counts))
    nodes = [node for node, status in statuses.items() if not status.is_disk_full]
    for node_count in node_counts:
        quorum_size = get_quorum_size(node_count)
        if (storing_count := sum(node < node_count for node in nodes)) >= quorum_size:
            continue
        if (serving_count := sum(node < node_count for node in statuses)) < quorum_size:
            cause = f"no quorum: {serving_count} of {node_count} nodes are reachable"
        else:
            cause = f"disk full: {storing_count} of {node_count} nodes have free space"
        raise UploadRefusedError(f"{cause}, and {quorum_size} are needed")
    return nodes


def _list_node_counts(context: NodeContext) -> list[int]:
    return [each.node_count for each in context.state.cluster.list_configurations()]
