"""Makes an upload durable on the cluster, and starts its blend in the same round trip."""

import asyncio
from functools import partial
from typing import NamedTuple

from prometheus_client import Counter

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.frames import Attachment
from fedkin.cluster.peer_calls import PeerCalls, PeerStatus
from fedkin.cluster.peers import HEARTBEAT_INTERVAL_S
from fedkin.cluster.placement import choose_blender, get_cached_slices, is_replaceable
from fedkin.cluster.stragglers import StragglerDetector
from fedkin.ledger.durability import choose_data_fragment_count, get_fault_tolerance, get_quorum_size
from fedkin.ledger.records import create_attempt_id
from fedkin.protocol.errors import UploadRefusedError
from fedkin.protocol.schema import Buffer, Bytes
from fedkin.server.federations import PayloadLayout
from fedkin.server.offload import encode_fragments
from fedkin.server.slices.messages import SliceReply, SliceRequest
from fedkin.server.sync.scatter import Scatter

STORE_TIMEOUT_S = 2.0
# A node that has just joined is known to its peers after this many heartbeats at most.
QUORUM_WAIT_HEARTBEAT_COUNT = 4
_SLOWEST_BYTES_PER_S = 5e6

REENCODINGS = Counter(
    "fedkin_upload_reencodings", "Attempts repeated with a smaller code after a node failed."
)


class StoreTimeoutError(UploadRefusedError):
    """Too few nodes synced their fragments in time."""


class StoredUpload(NamedTuple):
    """An upload that meets the durability rule and is not committed yet."""

    attempt_id: bytes
    data_fragment_count: int
    holder_incarnations: dict[int, int]
    blended_slices: dict[int, Bytes]
    late_nodes: set[int]


class _Targets(NamedTuple):
    """The nodes that one attempt is sent to, and the code that they can make durable."""

    statuses: dict[int, PeerStatus]
    storing_nodes: set[int]
    late_nodes: set[int]
    data_fragment_count: int


class Distributor:
    def __init__(self, config: NodeConfig, peers: PeerCalls, stragglers: StragglerDetector) -> None:
        self._config = config
        self._peers = peers
        self._stragglers = stragglers
        self._node_count = config.node_count
        self._quorum_size = get_quorum_size(self._node_count)

    async def store_upload(
        self, layout: PayloadLayout, payload: Bytes, inputs: bytes, position: int
    ) -> StoredUpload:
        """Empty `inputs` request no blend. Fragments of a failed attempt are collected later."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + STORE_TIMEOUT_S + len(payload) / _SLOWEST_BYTES_PER_S
        while True:
            targets = self._choose_targets(await self._wait_for_connections())
            attempt_id = create_attempt_id(position)
            fragments = await encode_fragments(layout.get_code(targets.data_fragment_count), payload)
            required_holder_count = targets.data_fragment_count + get_fault_tolerance(self._node_count)
            has_standby = partial(is_replaceable, node_count=self._node_count, statuses=targets.statuses)
            scatter = Scatter(
                self._stragglers, len(payload), self._quorum_size, required_holder_count, has_standby
            )
            self._send_fragments(scatter, layout.federation, attempt_id, fragments, inputs, targets)
            await scatter.wait(deadline)

            holders = dict(scatter.holder_incarnations)
            if scatter.is_durable:
                return StoredUpload(
                    attempt_id=attempt_id,
                    data_fragment_count=targets.data_fragment_count,
                    holder_incarnations=holders,
                    blended_slices=scatter.blended_slices,
                    late_nodes=targets.late_nodes.union(scatter.pending_nodes),
                )
            if targets.data_fragment_count == 1 or loop.time() >= deadline:
                raise StoreTimeoutError(
                    f"{len(holders)} of {self._node_count} nodes synced the upload in time, "
                    f"and {required_holder_count} are needed"
                )
            # Stalled nodes are not counted in the next attempt, which therefore uses a smaller code.
            self._stragglers.record_stalled(targets.storing_nodes - holders.keys())
            REENCODINGS.inc()

    async def _wait_for_connections(self) -> dict[int, PeerStatus]:
        """Return the serving nodes. A worker connects to a node later than the main process does."""
        for _ in range(QUORUM_WAIT_HEARTBEAT_COUNT):
            statuses = self._peers.get_serving_nodes()
            if len(statuses) >= self._quorum_size or not self._peers.is_connecting:
                break
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        return statuses

    def _choose_targets(self, statuses: dict[int, PeerStatus]) -> _Targets:
        statuses = self._exclude_backlogged_nodes(statuses)
        check_storage_quorum(self._node_count, statuses)
        storing_nodes = _get_storing_nodes(statuses)
        stalled_nodes = self._stragglers.get_stalled_nodes()
        late_nodes = self._stragglers.get_slow_nodes() | stalled_nodes
        data_fragment_count = choose_data_fragment_count(self._node_count, len(storing_nodes - stalled_nodes))
        return _Targets(statuses, storing_nodes, late_nodes, data_fragment_count)

    def _exclude_backlogged_nodes(self, statuses: dict[int, PeerStatus]) -> dict[int, PeerStatus]:
        """A node stays if the quorum needs it, or if its slices would then be cached nowhere."""
        for node_index in self._stragglers.get_backlogged_nodes() & statuses.keys():
            others = {index: status for index, status in statuses.items() if index != node_index}
            has_quorum = len(_get_storing_nodes(others)) >= self._quorum_size
            if has_quorum and is_replaceable(node_index, self._node_count, statuses):
                statuses = others
        return statuses

    def _send_fragments(
        self,
        scatter: Scatter,
        federation: str,
        attempt_id: bytes,
        fragments: list[list[Buffer]],
        inputs: bytes,
        targets: _Targets,
    ) -> None:
        """Send each node one request: its fragment, the slices that it caches, and the slices to blend."""
        blenders = [
            choose_blender(slice_index, self._config, targets.statuses, targets.late_nodes)
            for slice_index in range(self._node_count if inputs else 0)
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
            # A cache miss must not delay the acknowledgement, so loads only start in this round trip.
            request = SliceRequest(
                federation,
                attempt_id,
                attached_slices,
                stored_slice_count,
                blend_slices,
                inputs,
                load_timeout_s=0,
            )
            call = self._peers.start_call(node_index, request, SliceReply, attachments)
            scatter.add_call(node_index, call, blend_slices)


def check_storage_quorum(node_count: int, statuses: dict[int, PeerStatus]) -> None:
    quorum_size, storing_count = get_quorum_size(node_count), len(_get_storing_nodes(statuses))
    if storing_count >= quorum_size:
        return
    if len(statuses) < quorum_size:
        cause = f"no quorum: {len(statuses)} of {node_count} nodes are reachable"
    else:
        cause = f"disk full: {storing_count} of {node_count} nodes have free space"
    raise UploadRefusedError(f"{cause}, and {quorum_size} are needed")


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
