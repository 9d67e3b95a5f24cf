"""Bounds the time for which any node can answer from a state that lacks a committed change.

A node without a quorum answers for `max_stale_read_s` after the start of its last committed progress report.
If it lacks a change, that report precedes the change in the log, so every current node has applied it.

A node gives up the rest of that lease when it hears of a change that it cannot apply, and after a pause in
which it may have missed such a message. So only a node behind a partition makes a change wait.
"""

import asyncio
import itertools
import math
import time
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, PeerError
from fedkin.ledger.outcomes import Outcome
from fedkin.ledger.records import CopiedDiskRecord, ProgressRecord, Record, ResizeRecord, ResizeStepRecord
from fedkin.ledger.rules.resize import is_acting
from fedkin.protocol.admin import StaleReads
from fedkin.protocol.messages import MAX_NODE_COUNT
from fedkin.server.state.context import MAX_LEASE_PAUSE_S, NodeContext
from fedkin.server.state.retired_leases import MAX_CLOCK_RATE_RATIO, MachineStop, RetiredLease, RetiredLeases
from fedkin.server.timeouts import FAILURE_TIMEOUT_S

_MAX_REMAINING_S = 1e9
"""`max_stale_read_s` may be infinite, which JSON cannot hold."""
_NOTIFICATION_TIMEOUT_S = MAX_LEASE_PAUSE_S + FAILURE_TIMEOUT_S


class WaitForPosition(msgspec.Struct, frozen=True):
    position: int


class PositionReply(msgspec.Struct, frozen=True):
    is_applied: bool
    """Also true if the node has given up its lease instead."""
    retired_leases: list[RetiredLease] = []
    stops: list[MachineStop] = []


class StaleReadTracker:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._report_times_s: list[float] = []
        """By node, a monotonic time that is not before the start of its last applied report."""
        self._reported_positions = [0] * MAX_NODE_COUNT
        self._change_position = 0
        """Of the last record that has ended an access. A node that has reported it needs no request."""
        self._retired_leases = RetiredLeases(context.config.data_path)
        self._may_lack_leases = False
        """A snapshot has no retired leases. True from its restore until all peers have sent theirs."""
        context.peers.register(WaitForPosition, self._handle_request)
        context.peers.register(MachineStop, self._handle_stop)
        self._detect_pause()

    def _detect_pause(self) -> None:
        """Repeats for as long as the event loop runs."""
        context = self._context
        if context.has_missed_heartbeats or not context.incarnation:  # A superseded machine may act again.
            context.lease_revoked_at = time.monotonic()
        self._retired_leases.add_inactive_statuses(
            context.state.cluster, context.peers.get_inactive_statuses()
        )
        self._retired_leases.save_leases()
        self._announce_stop()
        context.listening_at = time.monotonic() if context.has_peer_quorum else math.inf
        asyncio.get_running_loop().call_later(HEARTBEAT_INTERVAL_S, self._detect_pause)

    def _announce_stop(self) -> None:
        """A machine that has had a lease tells the others that it no longer acts, until it exits."""
        context, cluster = self._context, self._context.state.cluster
        stop = MachineStop(
            context.config.node_index, context.config.member.first_generation, cluster.position
        )
        has_reported = hasattr(context, "ledger") and context.ledger.confirmed_at > -math.inf
        if has_reported and not is_acting(cluster, stop.node_index, stop.first_generation):
            for index in context.peers.get_statuses():
                context.peers.start_call(index, stop, bool)

    async def _handle_stop(self, request: MachineStop, buffers: object) -> tuple[bool, tuple[()]]:
        self._retired_leases.add_stops([request])
        return True, ()

    def handle_applied(self, record: Record, outcome: Outcome) -> None:
        if isinstance(record, ProgressRecord):
            self._report_times_s[record.node_index] = time.monotonic()
            self._reported_positions[record.node_index] = record.applied_position
            end_time_s = time.monotonic() + record.max_stale_read_s * MAX_CLOCK_RATE_RATIO
            self._retired_leases.handle_report(record.node_index, record.incarnation, end_time_s)
        elif isinstance(record, ResizeRecord | ResizeStepRecord | CopiedDiskRecord):
            self._retired_leases.handle_step(self._context.state.cluster, self._get_end_times_s())
        if outcome.ends_access:
            self._change_position = self._context.state.cluster.position

    def handle_reset(self) -> None:
        """A loaded state does not tell when its reports were made."""
        self._report_times_s = [time.monotonic()] * MAX_NODE_COUNT
        self._change_position = self._context.state.cluster.position
        self._retired_leases.handle_reset(self._context.state.cluster)
        self._may_lack_leases |= hasattr(self._context, "ledger") and self._context.ledger.is_restoring

    async def notify_nodes(self) -> StaleReads:
        """Return the nodes behind a partition that can serve without the changes that this one has."""
        deadline = time.monotonic() + _NOTIFICATION_TIMEOUT_S
        while (stale_reads := await self.find_stale_reads()).node_indexes and time.monotonic() < deadline:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        return stale_reads

    async def find_stale_reads(self) -> StaleReads:
        """The caller has passed a read barrier. Return the bound for all changes before that barrier."""
        cluster, now_s = self._context.state.cluster, time.monotonic()
        end_times_s = {
            index: end_s
            for index, end_s in self._get_end_times_s().items()
            if end_s > now_s and self._reported_positions[index] < self._change_position
        }
        # Another node may have heard of a replaced machine's stop.
        asks_peers = self._may_lack_leases or self._retired_leases.list_end_times_s()
        informed_nodes = self._context.peers.get_serving_nodes() if asks_peers else {}
        asked_nodes = list({*end_times_s, *informed_nodes})
        results = await asyncio.gather(*(self._has_applied(index, cluster.position) for index in asked_nodes))
        applied_nodes = set(itertools.compress(asked_nodes, results))
        if len(applied_nodes | {self._context.config.node_index}) >= self._context.peers.node_count:
            self._may_lack_leases = False
        leases = [(index, end_s) for index, end_s in end_times_s.items() if index not in applied_nodes]
        leases += self._retired_leases.list_end_times_s()
        indexes = sorted({index for index, _ in leases})
        remaining_s = max((end_s for _, end_s in leases), default=0.0) - time.monotonic()
        remaining_s = min(remaining_s, _MAX_REMAINING_S)
        return StaleReads(indexes, remaining_s) if indexes and remaining_s > 0 else StaleReads([], 0.0)

    def _get_end_times_s(self) -> dict[int, float]:
        nodes = zip(self._context.state.cluster.nodes, self._report_times_s, strict=False)
        return {
            index: time_s + node.max_stale_read_s * MAX_CLOCK_RATE_RATIO
            for index, (node, time_s) in enumerate(nodes)
        }

    async def _has_applied(self, node_index: int, position: int) -> bool:
        try:
            reply, _ = await self._context.peers.call(
                node_index, WaitForPosition(position), PositionReply, timeout_s=2 * FAILURE_TIMEOUT_S
            )
        except PeerError:
            return False
        self._retired_leases.import_leases(reply.retired_leases)
        self._retired_leases.add_stops(reply.stops)
        return reply.is_applied

    async def _handle_request(
        self, request: WaitForPosition, buffers: Sequence[object]
    ) -> tuple[PositionReply, Sequence[bytes]]:
        context = self._context
        if context.is_serving:
            with suppress(TimeoutError):
                await asyncio.wait_for(context.ledger.wait_for_position(request.position), FAILURE_TIMEOUT_S)
                leases = self._retired_leases
                return PositionReply(True, leases.export_leases(), leases.list_stops()), ()
        # The next lease begins with a report that follows the position in the log.
        context.lease_revoked_at = time.monotonic()
        return PositionReply(True), ()
