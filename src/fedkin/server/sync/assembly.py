"""The one path for a blend: the nodes blend their slices of several models, and this node joins them."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from prometheus_client import Counter

from fedkin.cluster.hedging import get_transfer_timeout_s
from fedkin.cluster.peers import HEARTBEAT_INTERVAL_S, Call, PeerStatus
from fedkin.ledger.placement import get_chain
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.offload import run_kernel
from fedkin.server.slices.messages import BlendSlices
from fedkin.server.slices.reader import UploadLostError
from fedkin.server.sync.blend_plan import BlendPlan, encode_inputs

LOAD_TIMEOUT_S = 6.0
_FIRST_LOAD_TIMEOUT_S = 0.5

_BLEND_RETRIES = Counter(
    "fedkin_blend_retries",
    "Further requests for a blend, after a node lacked an input or was late.",
    ["cause"],
)


class ModelBytes(NamedTuple):
    payload: Bytes
    digest: str


class _Request(NamedTuple):
    node: int
    message: BlendSlices
    late_at: float


class Assembly:
    def __init__(
        self,
        context: NodeContext,
        runtime: FederationRuntime,
        plans: list[BlendPlan],
        sent_parts: Mapping[int, set[int]] | None = None,
    ) -> None:
        """`sent_parts` is for uncommitted uploads, whose slices only the nodes that were sent them have."""
        self._context = context
        self._runtime = runtime
        self._plans = plans
        self._sent_parts = sent_parts
        self._inputs = encode_inputs(plans, context.state.cluster.position)
        self._size_bytes = len(plans) * runtime.schema.size_bytes
        self._requests: dict[Call[list[int]], _Request] = {}
        self._failed_nodes: set[int] = set()
        self._last_error = "too few nodes are reachable"
        self._open_slices = set(range(context.config.node_count))
        self._replies: list[tuple[list[int], list[Bytes]]] = []

    async def blend_models(self) -> list[ModelBytes]:
        """Return a complete model for each plan. Raises `UnavailableError` or `UploadLostError`."""
        loop = asyncio.get_running_loop()
        timeout_s = LOAD_TIMEOUT_S + get_transfer_timeout_s(self._runtime.schema.size_bytes)
        deadline = loop.time() + timeout_s
        check_at = 0.0
        while self._open_slices:
            if (now := loop.time()) >= deadline:
                raise UnavailableError(f"the inputs of the model were not loaded within {timeout_s:.1f} s")
            if now >= check_at:
                self._request_open_slices(now)
                late_times = (each.late_at for each in self._requests.values() if each.late_at > now)
                check_at = min([now + HEARTBEAT_INTERVAL_S, *late_times])
            done, _ = await asyncio.wait(
                self._requests, timeout=check_at - now, return_when=asyncio.FIRST_COMPLETED
            )
            for call in done:
                if not self._record_reply(call):
                    check_at = 0.0
        return await run_kernel(self._size_bytes, _join_slices, self._runtime, self._replies)

    def _request_open_slices(self, now: float) -> None:
        """Ask a node for each slice that no node is expected to return in time."""
        statuses = self._context.peers.get_serving_nodes()
        pending = [each for each in self._requests.values() if each.node in statuses]
        timely_slices = {
            index for each in pending if each.late_at > now for index in each.message.slice_indexes
        }
        pending_slices = {index for each in pending for index in each.message.slice_indexes}
        for excluded in self._failed_nodes.union(each.node for each in pending if each.late_at <= now):
            statuses.pop(excluded, None)
        skipped_nodes = self._context.list_skipped_nodes()
        slices_by_node: defaultdict[int, list[int]] = defaultdict(list)
        own_index, node_count = self._context.config.node_index, self._context.config.node_count
        # Each coordinator starts at its own slice, so that they prefer different nodes.
        for slice_index in sorted(
            self._open_slices - timely_slices, key=lambda index: (index - own_index) % node_count
        ):
            preferred_nodes = [own_index, *slices_by_node]
            node = choose_blender(
                slice_index, self._list_candidates(slice_index, statuses), preferred_nodes, skipped_nodes
            )
            # A cold node would load every input, which takes longer than waiting for the late one.
            if node is not None and (
                slice_index not in pending_slices or slice_index in statuses[node].warm_slices
            ):
                slices_by_node[node].append(slice_index)
            elif slice_index not in pending_slices:
                raise UnavailableError(f"no node can blend slice {slice_index}: {self._last_error}")
        if slices_by_node and (self._requests or self._replies):
            _BLEND_RETRIES.labels("late").inc()
        # The other nodes' requests come first, so that they overlap a blend on this node's event loop.
        for node in sorted(slices_by_node, key=own_index.__eq__):
            self._send_request(node, sorted(slices_by_node[node]), 0.0)

    def _list_candidates(self, slice_index: int, statuses: dict[int, PeerStatus]) -> dict[int, PeerStatus]:
        return {
            node: statuses[node]
            for node in get_chain(self._context.config.node_count, slice_index)
            if node in statuses
            and (self._sent_parts is None or slice_index in self._sent_parts.get(node, ()))
        }

    def _send_request(self, node: int, slice_indexes: list[int], load_timeout_s: float) -> None:
        message = BlendSlices(self._runtime.federation.name, slice_indexes, load_timeout_s, self._inputs)
        delay_s = load_timeout_s + self._context.hedging.get_delay_s(self._size_bytes)
        call = self._context.peers.start_call(node, message, list[int])
        self._requests[call] = _Request(node, message, asyncio.get_running_loop().time() + delay_s)

    def _record_reply(self, call: Call[list[int]]) -> bool:
        """Return whether the node has blended its slices."""
        node, message, _ = self._requests.pop(call)
        if error := call.exception():
            self._failed_nodes.add(node)
            self._last_error = f"node {node}: {error}"
            return False
        lost_ids, buffers = call.result()
        if lost_ids:
            for plan in self._plans:
                self._runtime.exclude_uploads(each for each in plan.neighbors if each.upload_id in lost_ids)
            raise UploadLostError(lost_ids)
        if buffers:
            self._replies.append((message.slice_indexes, buffers))
            self._open_slices.difference_update(message.slice_indexes)
        elif slice_indexes := [index for index in message.slice_indexes if index in self._open_slices]:
            _BLEND_RETRIES.labels("cache_miss").inc()
            self._send_request(node, slice_indexes, 2 * message.load_timeout_s or _FIRST_LOAD_TIMEOUT_S)
        return bool(buffers)


def choose_blender(
    slice_index: int,
    candidates: Mapping[int, PeerStatus],
    preferred_nodes: list[int],
    skipped_nodes: list[int],
) -> int | None:
    """Return the best of `candidates`, which are in chain order.

    The preferred nodes are the coordinator, which saves a transfer, and those that get a request anyway.
    """

    def rank_node(node: int) -> tuple[bool, bool, float, bool, bool, int]:
        is_cold = slice_index not in candidates[node].warm_slices
        missing_count = candidates[node].get_missing_count(slice_index)
        preference = (
            len(preferred_nodes) if is_cold or node not in preferred_nodes else preferred_nodes.index(node)
        )
        return (
            not candidates[node].has_quorum,
            is_cold,
            missing_count if is_cold else 0,
            node in skipped_nodes,
            missing_count > 0,
            preference,
        )

    return min(candidates, key=rank_node, default=None)


def _join_slices(
    runtime: FederationRuntime, replies: list[tuple[list[int], list[Bytes]]]
) -> list[ModelBytes]:
    models = []
    for row in range(len(replies[0][1])):
        if len(replies) == 1:
            padded = replies[0][1][row]
        else:
            padded = np.empty((runtime.node_count, runtime.slice_size), np.uint8)
            for slice_indexes, buffers in replies:
                padded[slice_indexes] = buffers[row].reshape(len(slice_indexes), -1)
        payload = padded.reshape(-1)[: runtime.schema.size_bytes]
        models.append(ModelBytes(payload, compute_digest(payload)))
    return models
