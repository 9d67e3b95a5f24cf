"""Makes the uploads of a round durable: one frame for each node, and more parity if too many are late."""

import functools
import math
import threading
import time
from collections.abc import Collection, Sequence
from typing import NamedTuple

from prometheus_client import Counter

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.placement.grid import create_node_mask
from fedkin.protocol.errors import UploadRefusedError
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.frames import StoreRequest, Uploads
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.links import Call, Links
from fedkin.server.timeouts import FAILURE_TIMEOUT_S, TRANSFER_TIMEOUT_S, extend_timeout_s, get_hedge_delay_s

_SECOND_TRIPS = Counter("fedkin_second_trips", "Rounds that were sent again with more parity.")


class Placement(NamedTuple):
    """The nodes that have synced a round's fragments in one layout, which proves the durability rule."""

    layout_tag: int
    holder_incarnations: dict[int, int]
    parity_count: int


class Distribution:
    """The constructor sends the frames. The fragments of a refused round are collected later."""

    def __init__(
        self,
        context: NodeContext,
        links: Links,
        runtime: FederationRuntime,
        uploads: Uploads,
        payloads: Sequence[Bytes],
    ) -> None:
        self.targets = list_storing_nodes(context)
        self._context = context
        self._links = links
        self._runtime = runtime
        self._uploads = uploads
        self._padded = runtime.codec.pad_payloads(payloads)
        self._quorum_size = get_quorum_size(context.config.node_count)
        self._started_at = time.monotonic()
        self._is_finished = False
        self._has_reply = threading.Event()
        self._lock = threading.Lock()
        self._result: Placement | None = None
        self._failed_nodes: set[int] = set()
        self._sent_counts: dict[int, int] = {}
        # By the parity count of each trip, the incarnations that have synced at least that much.
        self._holders: dict[int, dict[int, int]] = {}
        timely_nodes = links.list_timely_nodes(self.targets)
        self._send_fragments(self.targets, timely_nodes)

    def wait_until_durable(self) -> Placement:
        """Raises `UploadRefusedError`."""
        try:
            while True:
                now, late_at = time.monotonic(), self._late_at
                self._has_reply.wait(min(late_at - now if now < late_at else math.inf, HEARTBEAT_INTERVAL_S))
                self._has_reply.clear()
                if self._result:
                    return self._result
                now, serving_nodes = time.monotonic(), self._context.peers.get_serving_nodes()
                with self._lock:
                    last_holders = list(self._holders[max(self._holders)])
                    nodes = [
                        each
                        for each in self.targets
                        if each in serving_nodes and each not in self._failed_nodes
                    ]
                    # Fewer nodes than a quorum get no further trip, but may complete an earlier one.
                    can_succeed = len(nodes) >= self._quorum_size or any(
                        self._context.grid.is_durable(create_node_mask({*nodes, *holders}), count)
                        for count, holders in self._holders.items()
                    )
                if not can_succeed:
                    raise UploadRefusedError("no quorum: too few nodes could store the upload")
                if now >= (deadline := self._started_at + TRANSFER_TIMEOUT_S) and (
                    now >= extend_timeout_s(deadline, self._padded.nbytes)
                    or not has_storing_quorum(self._context)
                ):
                    raise self._context.create_refusal("too few nodes synced the upload in time")
                # Before a quorum has answered the last trip, the delay is not that of single nodes.
                timely = [each for each in nodes if each in last_holders]
                if now >= late_at and len(timely) >= self._quorum_size:
                    nodes = timely
                if len(nodes) >= self._quorum_size:
                    self._send_fragments(nodes, nodes)
        finally:
            self._is_finished = True

    def _send_fragments(self, nodes: Collection[int], counted_nodes: Collection[int]) -> None:
        """Send the parity that `counted_nodes` need to those of `nodes` that were sent less."""
        grid = self._context.grid
        parity_count = max([grid.choose_parity_count(counted_nodes), *self._holders])
        counts = {node: parity_count for node in nodes if self._sent_counts.get(node, -1) < parity_count}
        if not counts:
            return
        self._sent_counts |= counts
        if parity_count not in self._holders:
            _SECOND_TRIPS.inc(bool(self._holders))
            self._late_at = time.monotonic() + get_hedge_delay_s(self._links.get_typical_store_latency_s())
            with self._lock:
                self._holders[parity_count] = {}
        now = time.monotonic()
        for node, fragments in self._runtime.codec.encode_fragments(self._padded, counts).items():
            request = StoreRequest(self._runtime.federation_id, self._uploads, fragments)
            on_reply = functools.partial(self._record_reply, node, parity_count)
            self._links.stores[node].submit_call(Call(request, on_reply, self._is_overdue, now))

    def _is_overdue(self) -> bool:
        """A spare frame is still sent, so that its node stays in sync. A node that is later catches up."""
        return self._is_finished and time.monotonic() - self._started_at > FAILURE_TIMEOUT_S

    def _record_reply(self, node: int, parity_count: int, incarnation: int | None) -> None:
        with self._lock:
            if self._result:
                return
            if not incarnation:
                self._failed_nodes.add(node)
                self._has_reply.set()
                return
            for count, holders in self._holders.items():
                if count <= parity_count:
                    holders[node] = incarnation
                    if self._context.grid.is_durable(create_node_mask(holders), count):
                        self._result = Placement(0, holders, count)
                        self._has_reply.set()
                        return


def has_storing_quorum(context: NodeContext) -> bool:
    """Return whether a quorum's disks make progress. Only then does an upload get the time of its bytes."""
    statuses = context.peers.get_serving_nodes().values()
    storing_count = sum(not status.is_disk_full and not status.is_store_stalled for status in statuses)
    return storing_count >= get_quorum_size(context.config.node_count)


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
