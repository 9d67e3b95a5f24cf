"""The one path for a blend: a holder of each slice blends it for several models, and this node joins them."""

import functools
import itertools
import math
import random
import threading
import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from prometheus_client import Counter

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, PeerStatus
from fedkin.compiled.digests import compute_digests
from fedkin.compiled.memory import Integers, copy_ranges, get_address, get_row_addresses
from fedkin.protocol.errors import FedkinError, OverloadedError, UnavailableError
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.codec import get_slice_size
from fedkin.server.holder.frames import BlendReply, BlendRequest, BlendRows, InputState, allocate_outputs
from fedkin.server.holder.reader import UploadLostError
from fedkin.server.stand_ins.slice_blend import SliceBlend
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.links import SHARED_QUEUE_KEY, Call, Links
from fedkin.server.sync.plan import BlendPlan, create_rows
from fedkin.server.timeouts import (
    BLEND_TIMEOUT_S,
    FAILURE_TIMEOUT_S,
    MIN_HEDGE_DELAY_S,
    STAND_IN_DELAY_S,
    TRANSFER_TIMEOUT_S,
    UPLOAD_TIMEOUT_S,
    extend_timeout_s,
    get_hedge_delay_s,
)

_STAND_INS = -1
"""The stand-ins of a slice count as one more node."""
_MAX_SEPARATED_COUNT = 2
"""If a holder leaves more federations open, asking the next holder costs less than separating them."""

_BLEND_RETRIES = Counter(
    "fedkin_blend_retries", "Further requests for a blend, after a holder declined or was late.", ["cause"]
)


class BlendTimeoutError(OverloadedError):
    """Running nodes still work on the blend. Unlike `unavailable`, this code extends a client's call."""

    def __init__(self, duration_s: float) -> None:
        super().__init__(f"the model is still being blended after {duration_s:.0f} s")


class ModelBytes(NamedTuple):
    payload: Bytes
    digest: str


class BlendRow(NamedTuple):
    runtime: FederationRuntime
    plan: BlendPlan
    waiter: Any
    """The upload or the read that gets the model."""
    own_payload: Bytes | None = None
    """That of an upload of this round."""


@dataclass(slots=True)
class _Slice:
    index: int
    addresses: list[int]
    """By row, the address of the blended slice, or 0."""
    requested_nodes: set[int] = field(default_factory=set)
    pending_nodes: set[int] = field(default_factory=set)
    replied_at: dict[int, float] = field(default_factory=dict)
    """By node that is not pending, the time of its incomplete reply, the oldest first."""
    late_at: float = 0.0
    stand_in_call_count: int = 0


class Assembly:
    """The rows of one federation are adjacent, and have one shape. `nodes` were sent the round's uploads.

    An assembly of several federations is *shared*. Its holders use only their memory, so that no federation
    waits for the disk reads of another. `split_open_rows` continues what remains. `is_shared` makes one
    federation's assembly shared too.
    """

    def __init__(
        self,
        context: NodeContext,
        links: Links,
        rows: list[BlendRow],
        nodes: Collection[int],
        *,
        is_shared: bool = False,
    ) -> None:
        self.rows = rows
        self.is_shared = is_shared or rows[0].runtime is not rows[-1].runtime
        self.is_finished = False
        self._context = context
        self._links = links
        self._nodes = nodes
        self._configuration = context.state.cluster.configuration
        self._grid = grid = self._configuration.grid
        self._queue_key = SHARED_QUEUE_KEY if self.is_shared else rows[0].runtime.federation_id
        self._arrays = create_rows([row.plan for row in rows])
        self._federation_ids = np.array([row.runtime.federation_id for row in rows])
        indexes = [row.runtime.shapes.get_upload_index(row.plan.own_input[0]) for row in rows]
        self._shape_indexes = np.array(indexes)
        self._sizes = [
            row.runtime.shapes.get_schema(index).size_bytes for row, index in zip(rows, indexes, strict=True)
        ]
        self._slice_sizes = np.array([get_slice_size(grid, size) for size in self._sizes])
        self._slices = [_Slice(index, [0] * len(rows)) for index in range(grid.slice_count)]
        self._open_indexes = set(range(grid.slice_count))
        # A response can wait long for its client, so no model shares its memory with another one.
        self._payloads: list[Bytes] = []
        self._reply_buffers: list[Any] = []
        self._lagging_at = math.inf
        self._lost_ids: set[int] = set()
        self._has_reply = threading.Event()
        self._lock = threading.Lock()

    def send_requests(self) -> None:
        if not self._payloads:
            sizes = (self._slice_sizes * len(self._slices)).tolist()
            self._payloads = [np.empty(size, np.uint8) for size in sizes]
            self._payload_addresses = np.array(list(map(get_address, self._payloads)), np.int64)
            self._started_at = self._blended_at = time.monotonic()
            if len(self._open_indexes) < len(self._slices):
                self._lagging_at = self._started_at + UPLOAD_TIMEOUT_S
            self._request_open_slices()

    def wait_for_replies(self, deadline: float = math.inf) -> bool:
        """Return False if a reply is still expected at `deadline`. A later call continues the blend."""
        self.send_requests()
        while (timeout_s := self._request_open_slices()) is not None:
            if (now := time.monotonic()) >= self._started_at + self._get_timeout_s():
                break
            if now >= deadline:
                return False
            self._has_reply.wait(min(timeout_s, deadline - now))
            self._has_reply.clear()
        self._links.record_blend(self._queue_key, self._blended_at - self._started_at)
        return True

    def join_slices(self) -> list[tuple[BlendRow, ModelBytes | FedkinError]]:
        """End the blend. Return each row's model or error, except for the open rows of a shared assembly."""
        with self._lock:
            self.is_finished = True
        complete_rows, payloads = [], []
        errors: list[tuple[BlendRow, FedkinError]] = []
        sources = zip(*(each.addresses for each in self._slices), strict=True)
        for row, size_bytes, payload, start, addresses in zip(
            self.rows, self._sizes, self._payloads, self._payload_addresses.tolist(), sources, strict=True
        ):
            if not all(addresses):
                errors += [] if self.is_shared else [(row, self._explain_failure(row))]
                continue
            size = len(payload) // len(addresses)
            if addresses != tuple(range(start, start + len(payload), size)):
                # The first holder of a slice may still write to `payload`.
                payload = np.empty_like(payload)
                targets = get_row_addresses(payload.reshape(-1, size))
                copy_ranges(targets, np.array(addresses), np.array([size] * len(addresses)))
            complete_rows.append(row)
            payloads.append(payload[:size_bytes])
        return [
            *zip(complete_rows, map(ModelBytes, payloads, compute_digests(payloads)), strict=True),
            *errors,
        ]

    def split_open_rows(self) -> list["Assembly"]:
        """Call it after `join_slices`. The slices that are blended already are not requested again."""
        sources = zip(*(each.addresses for each in self._slices), strict=True)
        open_rows = [row for row, addresses in enumerate(sources) if self.is_shared and not all(addresses)]
        assemblies = []
        for _, group in itertools.groupby(open_rows, lambda row: self.rows[row].runtime):
            rows = list(group)
            assembly = Assembly(self._context, self._links, [self.rows[row] for row in rows], self._nodes)
            if assembly._configuration is self._configuration:
                assembly._adopt_slices(self, rows)
            assemblies.append(assembly)
        return assemblies

    def set_upload_ids(self, upload_ids: dict[bytes, int]) -> None:
        """Name the round's uploads, by attempt id, after their commit. A holder needs that to copy one."""
        inputs = self._arrays.inputs
        for index in np.flatnonzero(inputs["upload_id"] == 0):
            inputs["upload_id"][index] = upload_ids.get(inputs["key"][index].tobytes(), 0)

    def _adopt_slices(self, source: "Assembly", rows: list[int]) -> None:
        self._reply_buffers += source._reply_buffers
        for each, blended in zip(self._slices, source._slices, strict=True):
            each.addresses = [blended.addresses[row] for row in rows]
            if all(each.addresses):
                self._open_indexes.remove(each.index)

    def _get_timeout_s(self) -> float:
        """A holder gets the time to read all inputs, unless the blend is open because another declined."""
        size_bytes = len(self._arrays.inputs) * int(self._slice_sizes[0])
        if not any(each.replied_at and not all(each.addresses) for each in self._slices):
            return extend_timeout_s(BLEND_TIMEOUT_S, size_bytes)
        if any(map(all, zip(*(each.addresses for each in self._slices), strict=True))):
            return TRANSFER_TIMEOUT_S  # Complete models do not wait for the declined ones.
        return extend_timeout_s(BLEND_TIMEOUT_S, size_bytes // len(self.rows))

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
                each.pending_nodes &= {*statuses, _STAND_INS}
                if not each.pending_nodes or now >= min(each.late_at, self._lagging_at):
                    if nodes := self._list_candidates(each, statuses, now):
                        if not each.pending_nodes or self._links.try_hedge(now):
                            self._send_request(each, nodes[0], statuses[nodes[0]], now)
                    elif self._needs_stand_ins(each, statuses, now):
                        self._call_stand_ins(each)
                if self._expects_reply(each, statuses, now):
                    timeouts_s.append(each.late_at - now if now < each.late_at else HEARTBEAT_INTERVAL_S)
        return min([*timeouts_s, HEARTBEAT_INTERVAL_S]) if timeouts_s else None

    def _list_candidates(self, each: _Slice, statuses: dict[int, PeerStatus], now: float) -> list[int]:
        """Return the holders to ask next for a slice, the best one first."""
        if nodes := [
            node
            for node, index in enumerate(self._configuration.slice_by_node)
            if index == each.index
            and node in statuses
            and node in self._nodes
            and node not in each.requested_nodes
        ]:
            return sorted(nodes, key=lambda node: self._rank_node(node, statuses[node]))
        if self.is_shared or not self._expects_reply(each, statuses, now):
            return []
        # The pending nodes may hang, and a node that has declined may have caught up since.
        return [node for node in each.replied_at if node in statuses and self._may_repeat(each, node, now)]

    def _expects_reply(self, each: _Slice, statuses: dict[int, PeerStatus], now: float) -> bool:
        is_awaited = self._awaits_stand_ins(each, now) or self._awaits_holder(each, statuses, now)
        return is_awaited or bool(each.pending_nodes)

    def _awaits_holder(self, each: _Slice, statuses: dict[int, PeerStatus], now: float) -> bool:
        """Whether a healthy holder has declined. Stand-ins would add disk reads to a load that delays it."""
        if self.is_shared or len(self._slices) == 1 or self._lost_ids:
            return False
        return now < self._started_at + STAND_IN_DELAY_S and any(
            status.is_repaired and not (status.has_disk_fault or status.is_read_stalled)
            for status in filter(None, map(statuses.get, each.replied_at))
        )

    def _may_repeat(self, each: _Slice, node: int, now: float) -> bool:
        replied_at = each.replied_at[node]
        return now >= replied_at + min(replied_at - self._started_at, FAILURE_TIMEOUT_S)

    def _needs_stand_ins(self, each: _Slice, statuses: dict[int, PeerStatus], now: float) -> bool:
        """Whether every holder has declined or hangs. If another slice was blended long ago, one hangs."""
        if (
            len(self._slices) == 1
            or _STAND_INS in each.pending_nodes
            or (self.is_shared and each.requested_nodes)
            or self._awaits_holder(each, statuses, now)
        ):
            return False
        if _STAND_INS in each.requested_nodes:
            is_awaited = bool(each.pending_nodes) or self._awaits_stand_ins(each, now)
            return is_awaited and self._may_repeat(each, _STAND_INS, now)
        return now >= self._lagging_at or all(statuses[node].is_read_stalled for node in each.pending_nodes)

    def _awaits_stand_ins(self, each: _Slice, now: float) -> bool:
        """Whether the stand-ins get another request. A new blend would repeat the other slices meanwhile."""
        is_early = now < self._started_at + TRANSFER_TIMEOUT_S
        return is_early and _STAND_INS in each.requested_nodes and not self._lost_ids and not self.is_shared

    def _rank_node(self, node: int, status: PeerStatus) -> tuple[bool, bool, float]:
        """A blend on this node saves a transfer. The random factor spreads the others over equal holders."""
        delay_s = self._links.estimate_blend_delay_s(node, self._queue_key)
        is_local = node == self._context.config.node_index
        delay_s = delay_s - MIN_HEDGE_DELAY_S if is_local else delay_s * random.uniform(1, 2)
        if node in self._context.peers.cross_zone_nodes:
            delay_s = 2 * delay_s + MIN_HEDGE_DELAY_S  # It ranks after every equal holder in this zone.
        return status.is_read_stalled, not status.is_in_sync, delay_s

    def _send_request(self, each: _Slice, node: int, status: PeerStatus, now: float) -> None:
        outputs: tuple[Integers, Any]
        columns, arrays = [self._federation_ids, self._shape_indexes, self._slice_sizes], self._arrays
        rows = [row for row, address in enumerate(each.addresses) if not address]
        if len(rows) < len(self.rows):
            columns, arrays = [column[rows] for column in columns], arrays.select_rows(rows)
        if each.requested_nodes:
            _BLEND_RETRIES.labels("late" if each.pending_nodes else "declined").inc()
        if each.requested_nodes or arrays is not self._arrays:
            outputs = allocate_outputs(columns[2])
        else:
            outputs = self._payload_addresses + each.index * self._slice_sizes, self._payloads
        for late_node in each.pending_nodes - {_STAND_INS}:
            self._links.record_late_blend(late_node)
        _add_request(each, node)
        typical_latency_s = self._links.get_typical_blend_latency_s(self._queue_key)
        typical_latency_s = max(typical_latency_s, self._context.peers.round_trips_s[node])
        # A node whose reads hang answers at once if it has the inputs in memory, and otherwise never.
        each.late_at = now + get_hedge_delay_s(0.0 if status.is_read_stalled else typical_latency_s)
        prefix = self._configuration.layout_tag, each.index, not self.is_shared
        request = BlendRequest(*prefix, columns[0], columns[1], columns[2], arrays, *outputs)
        on_reply = functools.partial(self._record_reply, each, node, rows, request)
        call = Call(request, on_reply, lambda: self.is_finished or each.index not in self._open_indexes, now)
        self._links.blends[node].submit_call(call, self._queue_key)

    def _call_stand_ins(self, each: _Slice) -> None:
        _add_request(each, _STAND_INS)
        (counts, inputs, weights), first_row = self._arrays, 0
        for rows in _group_rows(self.rows):
            span = slice(counts[:first_row].sum(), counts[: first_row + len(rows)].sum())
            arrays = BlendRows(counts[first_row:][: len(rows)], inputs[span], weights[span])
            payloads = {row.plan.own_input[0]: row.own_payload for row in rows if row.own_payload is not None}
            on_reply = functools.partial(self._record_stand_in_reply, each, first_row, arrays)
            each.stand_in_call_count += 1
            self._links.stand_ins.start_blend(
                SliceBlend(self._configuration, each.index, rows[0].runtime, arrays, payloads, on_reply)
            )
            first_row += len(rows)

    def _record_reply(
        self, each: _Slice, node: int, rows: list[int], request: BlendRequest, states: Bytes | None
    ) -> None:
        """`rows` are the assembly's indexes of the request's rows."""
        with self._lock:
            if self.is_finished or each.index not in self._open_indexes:
                return
            if states is not None:
                complete_rows = request.rows.list_complete_rows(states)
                self._record_slices(each, rows, complete_rows, request.outputs, request.buffers)
                if len(complete_rows) < len(rows):
                    self._lost_ids.update(
                        request.rows.inputs["upload_id"][states == InputState.LOST].tolist()
                    )
            self._finish_request(each, node)
            if each.index in self._open_indexes:
                self._links.record_late_blend(node)

    def _record_stand_in_reply(
        self, each: _Slice, first_row: int, arrays: BlendRows, reply: BlendReply | None
    ) -> None:
        with self._lock:
            if self.is_finished or each.index not in self._open_indexes:
                return
            if reply:
                rows = arrays.list_complete_rows(reply.states)
                self._record_slices(
                    each, range(first_row, len(self.rows)), rows, get_row_addresses(reply.slices), reply
                )
            each.stand_in_call_count -= 1
            if not each.stand_in_call_count:
                self._finish_request(each, _STAND_INS)

    def _record_slices(
        self, each: _Slice, own_rows: Sequence[int], rows: list[int], outputs: Integers, buffers: Any
    ) -> None:
        """`rows` index `outputs`, and `own_rows`, which has the assembly's index of each."""
        if rows := [row for row in rows if not each.addresses[own_rows[row]]]:
            self._reply_buffers.append(buffers)
            addresses = outputs.tolist()
            for row in rows:
                each.addresses[own_rows[row]] = addresses[row]

    def _finish_request(self, each: _Slice, node: int) -> None:
        """A shared assembly asks another holder only if most rows or several federations are open."""
        each.pending_nodes.discard(node)
        each.replied_at[node] = now = time.monotonic()
        runtimes = [
            row.runtime for row, address in zip(self.rows, each.addresses, strict=True) if not address
        ]
        if (
            len(runtimes) <= self.is_shared * len(self.rows) // 2
            and len(set(runtimes)) <= _MAX_SEPARATED_COUNT
        ):
            self._open_indexes.remove(each.index)
            self._blended_at = now
            delay_s = UPLOAD_TIMEOUT_S + get_hedge_delay_s(now - self._started_at)
            self._lagging_at = min(self._lagging_at, self._started_at + delay_s)
        if not self._open_indexes or each.index in self._open_indexes:
            self._has_reply.set()

    def _explain_failure(self, row: BlendRow) -> FedkinError:
        plan = row.plan
        if lost_ids := self._lost_ids & {plan.own_input[1], *(upload.upload_id for upload in plan.neighbors)}:
            row.runtime.exclude_uploads(upload for upload in plan.neighbors if upload.upload_id in lost_ids)
            return UploadLostError(sorted(lost_ids))
        if all(self._slices[index].pending_nodes for index in self._open_indexes):
            return BlendTimeoutError(time.monotonic() - self._started_at)
        return UnavailableError("the nodes that hold its inputs are catching up or unreachable")


def separate_rows(
    context: NodeContext, links: Links, rows: list[BlendRow], nodes: Collection[int]
) -> list[Assembly]:
    """Return one assembly for each federation."""
    return [Assembly(context, links, group, nodes) for group in _group_rows(rows)]


def _group_rows(rows: list[BlendRow]) -> list[list[BlendRow]]:
    return [list(group) for _, group in itertools.groupby(rows, lambda row: row.runtime)]


def _add_request(each: _Slice, node: int) -> None:
    each.requested_nodes.add(node)
    each.pending_nodes.add(node)
    each.replied_at.pop(node, None)
