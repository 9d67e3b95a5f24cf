"""The one path for a blend: a holder of each slice blends it for several models, and this node joins them."""

import functools
import math
import random
import threading
import time
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from prometheus_client import Counter

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, PeerStatus
from fedkin.compiled.memory import Integers, copy_ranges, get_row_addresses
from fedkin.protocol.errors import FedkinError, UnavailableError
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.holder.frames import BlendReply, BlendRequest, InputState
from fedkin.server.holder.reader import UploadLostError
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.links import Call, Links
from fedkin.server.sync.plan import BlendPlan, create_rows
from fedkin.server.timeouts import (
    BLEND_TIMEOUT_S,
    FAILURE_TIMEOUT_S,
    MIN_HEDGE_DELAY_S,
    TRANSFER_TIMEOUT_S,
    UPLOAD_TIMEOUT_S,
    extend_timeout_s,
    get_hedge_delay_s,
)

_STAND_INS = -1
"""In place of a node index, all stand-ins of a slice together."""

_BLEND_RETRIES = Counter(
    "fedkin_blend_retries", "Further requests for a blend, after a holder declined or was late.", ["cause"]
)


class ModelBytes(NamedTuple):
    payload: Bytes
    digest: str


@dataclass
class _Slice:
    index: int
    addresses: Integers
    """By row, the address of the blended slice, or 0."""
    requested_nodes: set[int] = field(default_factory=set)
    pending_nodes: set[int] = field(default_factory=set)
    failed_nodes: set[int] = field(default_factory=set)
    """The nodes whose call has failed, and the holders that lacked a committed input."""
    replied_at: dict[int, float] = field(default_factory=dict)
    """By node that is not pending, the time of its incomplete reply, the oldest first."""
    late_at: float = 0.0


class Assembly:
    """The constructor sends the requests. `nodes` are those that were sent the round's own uploads."""

    def __init__(
        self,
        context: NodeContext,
        links: Links,
        runtime: FederationRuntime,
        plans: list[BlendPlan],
        nodes: Collection[int],
        own_payloads: Mapping[bytes, Bytes],
    ) -> None:
        self._own_payloads = own_payloads
        self._context = context
        self._links = links
        self._runtime = runtime
        self._plans = plans
        self._nodes = nodes
        self._rows = create_rows(plans)
        self._started_at = self._blended_at = time.monotonic()
        self._slices = [
            _Slice(index, np.zeros(len(plans), np.int64)) for index in range(context.grid.slice_count)
        ]
        self._open_indexes = set(range(len(self._slices)))
        self._replies: list[BlendReply] = []
        self._lagging_at = math.inf
        self._lost_ids: set[int] = set()
        self._has_reply = threading.Event()
        self._lock = threading.Lock()
        self.is_finished = False
        self.models: list[ModelBytes | FedkinError] = []
        self._request_open_slices()

    def wait_for_models(self, late_at: float = math.inf) -> None:
        """Set `models` to each plan's complete model, or its error once every holder of a slice has declined.

        If the blend is unfinished at `late_at`, or is declined before, `models` stays
        empty, and a call without `late_at` continues it.
        """
        while (timeout_s := self._request_open_slices()) is not None:
            if (now := time.monotonic()) >= self._started_at + self._get_timeout_s():
                break
            if now >= late_at or (late_at < math.inf and self._is_declined()):
                return
            self._has_reply.wait(min(timeout_s, late_at - now))
            self._has_reply.clear()
        with self._lock:
            self.is_finished = True
        self._links.record_blend(self._runtime.federation_id, self._blended_at - self._started_at)
        self.models = self._join_slices()

    def set_upload_ids(self, upload_ids: dict[bytes, int]) -> None:
        """Name the round's uploads, by attempt id, after their commit. A holder needs that to copy one."""
        inputs = self._rows.inputs
        for index in np.flatnonzero(inputs["upload_id"] == 0):
            inputs["upload_id"][index] = upload_ids.get(inputs["key"][index].tobytes(), 0)

    def _is_declined(self) -> bool:
        return any(not each.pending_nodes and not each.addresses.all() for each in self._slices)

    def _get_timeout_s(self) -> float:
        """A holder gets the time to read all inputs, unless the blend is open because another declined."""
        size_bytes = len(self._rows.inputs) * self._runtime.codec.slice_size
        if not any(each.replied_at and not each.addresses.all() for each in self._slices):
            return extend_timeout_s(BLEND_TIMEOUT_S, size_bytes)
        if np.stack([each.addresses for each in self._slices]).all(axis=0).any():
            return TRANSFER_TIMEOUT_S  # Complete models do not wait for the declined ones.
        return extend_timeout_s(BLEND_TIMEOUT_S, size_bytes // len(self._plans))

    def _request_open_slices(self) -> float | None:
        """Ask the next holder of each slice that no holder is expected to return in time.

        Return the time until the next check, or None if no reply is expected.
        """
        if not self._open_indexes:
            return None
        statuses, now = self._context.peers.get_serving_nodes(), time.monotonic()
        timeouts_s = []
        with self._lock:
            for each in map(self._slices.__getitem__, self._open_indexes):
                each.pending_nodes.intersection_update([*statuses, _STAND_INS])
                is_due = not each.pending_nodes or now >= min(each.late_at, self._lagging_at)
                if is_due and (nodes := self._list_candidates(each, statuses, now)):
                    self._send_request(each, nodes[0], statuses, now)
                if each.pending_nodes or self._awaits_stand_in(each, now):
                    timeouts_s.append(each.late_at - now if now < each.late_at else HEARTBEAT_INTERVAL_S)
        return min([*timeouts_s, HEARTBEAT_INTERVAL_S]) if timeouts_s else None

    def _list_candidates(self, each: _Slice, statuses: dict[int, PeerStatus], now: float) -> list[int]:
        """Return the nodes to ask next for a slice, the best one first."""
        grid = self._context.grid
        holders = [node for node in grid.list_holders(each.index) if node in statuses]
        if nodes := [node for node in holders if node not in each.requested_nodes]:
            return sorted(
                nodes, key=lambda node: (node not in self._nodes, self._rank_node(node, statuses[node]))
            )
        if _STAND_INS not in each.requested_nodes and self._needs_stand_ins(each, statuses, now):
            return [_STAND_INS]
        if not each.pending_nodes and not self._awaits_stand_in(each, now):
            return []
        # The pending nodes may hang, and a node that has declined may have caught up since.
        return [
            node
            for node, replied_at in each.replied_at.items()
            if node in (*statuses, _STAND_INS)
            and now >= replied_at + min(replied_at - self._started_at, FAILURE_TIMEOUT_S)
        ]

    def _awaits_stand_in(self, each: _Slice, now: float) -> bool:
        """Whether the stand-ins are asked again. A new blend would repeat the other slices."""
        return (
            _STAND_INS in each.replied_at
            and not self._lost_ids
            and now < self._started_at + TRANSFER_TIMEOUT_S
        )

    def _needs_stand_ins(self, each: _Slice, statuses: dict[int, PeerStatus], now: float) -> bool:
        """Whether all holders have failed, are full, hang or are cut off from the ledger.

        If another slice was blended long ago, a read hangs unreported.
        """
        storing_nodes = [node for node, status in statuses.items() if not status.is_disk_full]
        current_nodes = [node for node in storing_nodes if statuses[node].has_quorum] or storing_nodes
        nodes = set(self._links.list_timely_nodes(current_nodes)) - each.failed_nodes
        holders = nodes.intersection(self._context.grid.list_holders(each.index))
        is_unusable = now >= self._lagging_at or all(statuses[node].is_read_stalled for node in holders)
        return is_unusable and len(self._slices) > 1

    def _rank_node(self, node: int, status: PeerStatus) -> tuple[bool, bool, float]:
        """A blend on this node saves a transfer. The random factor spreads the others over equal holders."""
        delay_s = self._links.estimate_blend_delay_s(node)
        is_local = node == self._context.config.node_index
        delay_s = delay_s - MIN_HEDGE_DELAY_S if is_local else delay_s * random.uniform(1, 2)
        if node in self._context.peers.cross_zone_nodes:
            delay_s = 2 * delay_s + MIN_HEDGE_DELAY_S  # It ranks after every equal holder in this zone.
        return status.is_read_stalled, not status.is_in_sync, delay_s

    def _send_request(self, each: _Slice, node: int, statuses: dict[int, PeerStatus], now: float) -> None:
        if each.requested_nodes:
            _BLEND_RETRIES.labels("late" if each.pending_nodes else "declined").inc()
        for late_node in each.pending_nodes - {_STAND_INS}:
            self._links.record_late_blend(late_node)
        each.requested_nodes.add(node)
        each.pending_nodes.add(node)
        each.replied_at.pop(node, None)
        on_reply = functools.partial(self._record_reply, each, node)
        if node == _STAND_INS:
            each.late_at, configuration = now + FAILURE_TIMEOUT_S, self._context.state.cluster.configuration
            self._links.stand_ins.start_blend(
                configuration, each.index, self._runtime, self._rows, self._own_payloads, on_reply
            )
            return
        typical_latency_s = self._links.get_typical_blend_latency_s(self._runtime.federation_id)
        typical_latency_s = max(typical_latency_s, self._context.peers.round_trips_s[node])
        # A node whose reads hang answers at once if it has the inputs in memory, and otherwise never.
        each.late_at = now + get_hedge_delay_s(0.0 if statuses[node].is_read_stalled else typical_latency_s)
        request = BlendRequest(
            self._runtime.federation_id, each.index, self._runtime.codec.slice_size, self._rows
        )
        call = Call(request, on_reply, lambda: self.is_finished or each.index not in self._open_indexes, now)
        self._links.blends[node].submit_call(call, self._runtime.federation_id)

    def _record_reply(self, each: _Slice, node: int, reply: BlendReply | None) -> None:
        with self._lock:
            each.pending_nodes.discard(node)
            each.replied_at[node] = time.monotonic()
            if self.is_finished or each.index not in self._open_indexes:
                return
            rows = self._rows.list_complete_rows(reply.states) if reply else []
            if reply and not each.addresses[rows].all():
                self._replies.append(reply)
                each.addresses[rows] = get_row_addresses(reply.slices)[rows]
            if each.addresses.all():
                self._open_indexes.remove(each.index)
                self._blended_at = time.monotonic()
                delay_s = UPLOAD_TIMEOUT_S + get_hedge_delay_s(self._blended_at - self._started_at)
                self._lagging_at = min(self._lagging_at, self._started_at + delay_s)
            else:
                self._record_decline(each, node, reply)
            if not self._open_indexes or each.index in self._open_indexes:
                self._has_reply.set()

    def _record_decline(self, each: _Slice, node: int, reply: BlendReply | None) -> None:
        """An input without an upload id is uncommitted: it may be in flight, which is no reason to decode."""
        if node == _STAND_INS:
            return
        self._links.record_late_blend(node)
        upload_ids = self._rows.inputs["upload_id"]
        if reply:
            self._lost_ids.update(upload_ids[reply.states == InputState.LOST].tolist())
        if not reply or upload_ids[reply.states == InputState.MISSING].any():
            each.failed_nodes.add(node)

    def _join_slices(self) -> list[ModelBytes | FedkinError]:
        codec = self._runtime.codec
        sources = np.stack([each.addresses for each in self._slices], axis=1)
        is_complete = sources.min(axis=1) > 0
        if len(self._replies) == len(self._slices) == 1:
            padded = self._replies[0].slices
        else:
            padded = np.empty((len(sources), codec.padded_size), np.uint8)
            targets = get_row_addresses(padded.reshape(-1, codec.slice_size))
            copy_ranges(
                targets, sources.reshape(-1), is_complete.repeat(len(self._slices)) * codec.slice_size
            )
        # A response can wait long for its client, and a view would keep the whole round in memory.
        payloads = [row.copy() if len(padded) > 1 else row for row in padded[:, : codec.payload_size]]
        return [
            ModelBytes(payloads[row], compute_digest(payloads[row]))
            if is_blended
            else self._explain_failure(plan)
            for row, (plan, is_blended) in enumerate(zip(self._plans, is_complete.tolist(), strict=True))
        ]

    def _explain_failure(self, plan: BlendPlan) -> FedkinError:
        if lost_ids := self._lost_ids & {plan.own_input[1], *(upload.upload_id for upload in plan.neighbors)}:
            self._runtime.exclude_uploads(upload for upload in plan.neighbors if upload.upload_id in lost_ids)
            return UploadLostError(sorted(lost_ids))
        return UnavailableError("the nodes that hold its inputs are catching up or unreachable")
