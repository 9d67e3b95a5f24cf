"""Makes an upload durable on the cluster, and starts its blend in the same round trip."""

import asyncio
import operator
import time
from dataclasses import dataclass
from itertools import takewhile

import msgspec
from prometheus_client import Counter

from fedkin.cluster.frames import Attachment
from fedkin.cluster.peers import HEARTBEAT_INTERVAL_S, PeerStatus
from fedkin.cluster.placement import choose_blender, get_cached_slices
from fedkin.cluster.stragglers import StragglerDetector
from fedkin.ledger.appender import COMMIT_TIMEOUT_S
from fedkin.ledger.durability import choose_data_fragment_count, get_fault_tolerance, get_quorum_size
from fedkin.ledger.records import create_attempt_id
from fedkin.protocol.errors import OverloadedError, UploadRefusedError
from fedkin.protocol.schema import Buffer, Bytes
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.offload import run_kernel
from fedkin.server.slices.worker import SliceReply, SliceRequest
from fedkin.server.sync.blend_plan import BlendPlan
from fedkin.server.sync.scatter import Scatter
from fedkin.storage.erasure import get_code

STORE_TIMEOUT_S = 2.0
_SLOWEST_BYTES_PER_S = 5e6
# A node that has just joined is known to its peers after this many heartbeats at most.
_QUORUM_WAIT_HEARTBEAT_COUNT = 4
_NO_INPUTS = msgspec.Raw(msgspec.msgpack.encode(None))

_REENCODINGS = Counter(
    "fedkin_upload_reencodings", "Attempts repeated with a smaller code after a node failed."
)


@dataclass(frozen=True)
class StoredUpload:
    """An upload that meets the durability rule and is not committed yet."""

    attempt_id: bytes
    data_fragment_count: int
    holder_incarnations: dict[int, int]
    slices: list[Buffer]
    blended_slices: dict[int, Bytes]
    late_nodes: set[int]


class Distributor:
    def __init__(self, context: NodeContext, stragglers: StragglerDetector) -> None:
        self._context = context
        self._stragglers = stragglers
        self._refused_at = 0.0
        self._node_count = context.config.node_count
        self._quorum_size = get_quorum_size(self._node_count)

    async def wait_for_quorum(self) -> None:
        """Raise `UploadRefusedError` soon if an upload cannot succeed."""
        for _ in range(_QUORUM_WAIT_HEARTBEAT_COUNT):
            is_stalled = self._context.ledger.appender.get_stall_duration_s() > COMMIT_TIMEOUT_S
            if self._context.has_peer_quorum and not is_stalled:
                return
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        self._get_storing_nodes(self._context.peers.get_serving_nodes())
        if is_stalled:
            raise UploadRefusedError("the ledger has no quorum")

    async def store_upload(
        self, runtime: FederationRuntime, payload: Bytes, plan: BlendPlan | None, arrived_at: float
    ) -> StoredUpload:
        """Raises `UploadRefusedError`. Fragments of a failed attempt are collected later."""
        if self._refused_at > arrived_at:
            # Each upload in the queue would otherwise wait for its own timeout.
            raise self._create_timeout_error("too few nodes synced the uploads ahead of this one in time")
        loop = asyncio.get_running_loop()
        deadline = loop.time() + STORE_TIMEOUT_S + len(payload) / _SLOWEST_BYTES_PER_S
        while True:
            statuses = self._get_target_nodes()
            storing_nodes = self._get_storing_nodes(statuses)
            stalled_nodes = self._stragglers.get_stalled_nodes()
            late_nodes = self._stragglers.get_slow_nodes() | stalled_nodes
            data_fragment_count = choose_data_fragment_count(
                self._node_count, len(storing_nodes - stalled_nodes)
            )
            attempt_id = create_attempt_id(self._context.state.cluster.position)
            code = get_code(len(payload), self._node_count, data_fragment_count)
            fragments = await run_kernel(len(payload) // 16, code.encode, payload)
            required_holder_count = data_fragment_count + get_fault_tolerance(self._node_count)
            scatter = Scatter(self._stragglers, len(payload), self._quorum_size, required_holder_count)
            self._send_fragments(scatter, runtime, attempt_id, fragments, plan, statuses, late_nodes)
            await scatter.wait(deadline)
            holders = dict(scatter.holder_incarnations)
            if scatter.is_durable:
                self._refused_at = 0.0
                slices = [fragment[0] for fragment in fragments]
                late_nodes.update(scatter.pending_nodes)
                return StoredUpload(
                    attempt_id, data_fragment_count, holders, slices, scatter.blended_slices, late_nodes
                )
            if data_fragment_count == 1 or loop.time() >= deadline:
                self._refused_at = time.monotonic()
                raise self._create_timeout_error(
                    f"{len(holders)} of {self._node_count} nodes synced the upload in time, "
                    f"and {required_holder_count} are needed"
                )
            _REENCODINGS.inc()
            self._stragglers.record_stalled(storing_nodes - holders.keys())

    def _create_timeout_error(self, cause: str) -> UploadRefusedError:
        """If heartbeats and the ledger still work, clients should back off instead of failing over."""
        if self._context.peers.local_status.is_ready:
            return OverloadedError(f"overloaded: {cause}")
        return UploadRefusedError(f"no quorum: {cause}")

    def _get_target_nodes(self) -> dict[int, PeerStatus]:
        statuses = self._context.peers.get_serving_nodes()
        backlogged_nodes = self._stragglers.get_backlogged_nodes()
        others = {index: status for index, status in statuses.items() if index not in backlogged_nodes}
        return (
            others
            if sum(not status.is_disk_full for status in others.values()) >= self._quorum_size
            else statuses
        )

    def _get_storing_nodes(self, statuses: dict[int, PeerStatus]) -> set[int]:
        storing_nodes = {index for index, status in statuses.items() if not status.is_disk_full}
        if len(storing_nodes) >= self._quorum_size:
            return storing_nodes
        if len(statuses) < self._quorum_size:
            cause = f"no quorum: {len(statuses)} of {self._node_count} nodes are reachable"
        else:
            cause = f"disk full: {len(storing_nodes)} of {self._node_count} nodes have free space"
        raise UploadRefusedError(f"{cause}, and {self._quorum_size} are needed")

    def _send_fragments(
        self,
        scatter: Scatter,
        runtime: FederationRuntime,
        attempt_id: bytes,
        fragments: list[list[Buffer]],
        plan: BlendPlan | None,
        statuses: dict[int, PeerStatus],
        late_nodes: set[int],
    ) -> None:
        blend_slices: dict[int, list[int]] = {index: [] for index in statuses}
        inputs = _NO_INPUTS
        if plan and plan.neighbors:
            # A cache miss must not delay the acknowledgement, so loads only start in this round trip.
            inputs = plan.encode_inputs(attempt_id, 0, self._context.state.cluster.position, load_timeout_s=0)
            for slice_index in range(self._node_count):
                blender = choose_blender(slice_index, self._context.config, statuses, late_nodes)
                blend_slices[blender].append(slice_index)
        for node_index, status in statuses.items():
            attached_slices = list(
                dict.fromkeys(get_cached_slices(node_index, self._node_count) + blend_slices[node_index])
            )
            attachments: list[Attachment] = [fragments[slice_index][0] for slice_index in attached_slices]
            stored_slice_count = 0
            if not status.is_disk_full:
                # A full copy continues with the standby slices, which are then sent only once.
                parts = fragments[node_index]
                stored_slice_count = len(list(takewhile(bool, map(operator.is_, parts, attachments))))
                attachments.append(parts[stored_slice_count:])
            request = SliceRequest(
                runtime.federation.name,
                attempt_id,
                attached_slices,
                stored_slice_count,
                blend_slices[node_index],
                inputs,
            )
            call = self._context.peers.start_call(node_index, request, SliceReply, attachments)
            scatter.add_call(node_index, call, blend_slices[node_index])
