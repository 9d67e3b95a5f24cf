"""Makes an upload durable on the cluster, and starts its blend in the same round trip."""

import asyncio
import time
from dataclasses import dataclass
from typing import NamedTuple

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
from fedkin.server.offload import encode_fragments
from fedkin.server.slices.messages import UNCOMMITTED_UPLOAD_ID, SliceReply, SliceRequest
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


class _Targets(NamedTuple):
    """The nodes that one attempt is sent to, and the code that they can make durable."""

    statuses: dict[int, PeerStatus]
    storing_nodes: set[int]
    late_nodes: set[int]
    data_fragment_count: int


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
        self._check_storage_quorum(self._context.peers.get_serving_nodes())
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
            targets = self._choose_targets()
            attempt_id = create_attempt_id(self._context.state.cluster.position)
            code = get_code(len(payload), self._node_count, targets.data_fragment_count)
            fragments = await encode_fragments(code, payload)
            required_holder_count = targets.data_fragment_count + get_fault_tolerance(self._node_count)
            scatter = Scatter(self._stragglers, len(payload), self._quorum_size, required_holder_count)
            self._send_fragments(scatter, runtime, attempt_id, fragments, plan, targets)
            await scatter.wait(deadline)

            holders = dict(scatter.holder_incarnations)
            if scatter.is_durable:
                self._refused_at = 0.0
                return StoredUpload(
                    attempt_id=attempt_id,
                    data_fragment_count=targets.data_fragment_count,
                    holder_incarnations=holders,
                    slices=[fragment[0] for fragment in fragments],
                    blended_slices=scatter.blended_slices,
                    late_nodes=targets.late_nodes.union(scatter.pending_nodes),
                )
            if targets.data_fragment_count == 1 or loop.time() >= deadline:
                self._refused_at = time.monotonic()
                raise self._create_timeout_error(
                    f"{len(holders)} of {self._node_count} nodes synced the upload in time, "
                    f"and {required_holder_count} are needed"
                )
            # Stalled nodes are not counted in the next attempt, which therefore uses a smaller code.
            self._stragglers.record_stalled(targets.storing_nodes - holders.keys())
            _REENCODINGS.inc()

    def _create_timeout_error(self, cause: str) -> UploadRefusedError:
        """If heartbeats and the ledger still work, clients should back off instead of failing over."""
        if self._context.peers.local_status.is_ready:
            return OverloadedError(f"overloaded: {cause}")
        return UploadRefusedError(f"no quorum: {cause}")

    def _choose_targets(self) -> _Targets:
        statuses = self._exclude_backlogged_nodes(self._context.peers.get_serving_nodes())
        self._check_storage_quorum(statuses)
        storing_nodes = _get_storing_nodes(statuses)
        stalled_nodes = self._stragglers.get_stalled_nodes()
        late_nodes = self._stragglers.get_slow_nodes() | stalled_nodes
        data_fragment_count = choose_data_fragment_count(self._node_count, len(storing_nodes - stalled_nodes))
        return _Targets(statuses, storing_nodes, late_nodes, data_fragment_count)

    def _exclude_backlogged_nodes(self, statuses: dict[int, PeerStatus]) -> dict[int, PeerStatus]:
        """Return `statuses` unchanged if the other nodes are not a quorum."""
        backlogged_nodes = self._stragglers.get_backlogged_nodes()
        others = {index: status for index, status in statuses.items() if index not in backlogged_nodes}
        return others if len(_get_storing_nodes(others)) >= self._quorum_size else statuses

    def _check_storage_quorum(self, statuses: dict[int, PeerStatus]) -> None:
        storing_count = len(_get_storing_nodes(statuses))
        if storing_count >= self._quorum_size:
            return
        if len(statuses) < self._quorum_size:
            cause = f"no quorum: {len(statuses)} of {self._node_count} nodes are reachable"
        else:
            cause = f"disk full: {storing_count} of {self._node_count} nodes have free space"
        raise UploadRefusedError(f"{cause}, and {self._quorum_size} are needed")

    def _send_fragments(
        self,
        scatter: Scatter,
        runtime: FederationRuntime,
        attempt_id: bytes,
        fragments: list[list[Buffer]],
        plan: BlendPlan | None,
        targets: _Targets,
    ) -> None:
        """Send each node one request: its fragment, the slices that it caches, and the slices to blend."""
        inputs, blenders = _NO_INPUTS, []
        if plan and plan.neighbors:
            # A cache miss must not delay the acknowledgement, so loads only start in this round trip.
            position = self._context.state.cluster.position
            inputs = plan.encode_inputs(attempt_id, UNCOMMITTED_UPLOAD_ID, position, load_timeout_s=0)
            blenders = [
                choose_blender(slice_index, self._context.config, targets.statuses, targets.late_nodes)
                for slice_index in range(self._node_count)
            ]
        for node_index, status in targets.statuses.items():
            blend_slices = [index for index, blender in enumerate(blenders) if blender == node_index]
            cached_slices = get_cached_slices(node_index, self._node_count)
            attached_slices = cached_slices + [index for index in blend_slices if index not in cached_slices]
            attachments: list[Attachment] = [fragments[index][0] for index in attached_slices]
            stored_slice_count = 0
            if not status.is_disk_full:
                # With k = 1 a fragment continues with the standby slices, which are then sent only once.
                stored_slice_count = _count_shared_prefix(fragments[node_index], attachments)
                attachments.append(fragments[node_index][stored_slice_count:])
            request = SliceRequest(
                runtime.federation.name, attempt_id, attached_slices, stored_slice_count, blend_slices, inputs
            )
            call = self._context.peers.start_call(node_index, request, SliceReply, attachments)
            scatter.add_call(node_index, call, blend_slices)


def _get_storing_nodes(statuses: dict[int, PeerStatus]) -> set[int]:
    return {index for index, status in statuses.items() if not status.is_disk_full}


def _count_shared_prefix(fragment: list[Buffer], attachments: list[Attachment]) -> int:
    """Return how many leading buffers of the two lists are the same objects."""
    count = 0
    for buffer, attachment in zip(fragment, attachments, strict=False):
        if buffer is not attachment:
            break
        count += 1
    return count
