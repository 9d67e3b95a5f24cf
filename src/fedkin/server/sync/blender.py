"""Assembles a cloud model from the slices that the nodes blend."""

import asyncio
from asyncio import FIRST_COMPLETED
from dataclasses import dataclass

import numpy as np
from prometheus_client import Counter

from fedkin.cluster.peers import Call
from fedkin.cluster.placement import rank_blenders
from fedkin.cluster.stragglers import StragglerDetector
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import Buffer, Bytes, compute_digest
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.offload import MIN_JOIN_OFFLOAD_BYTES, run_kernel
from fedkin.server.slices.messages import OWN_INPUT_INDEX, UNCOMMITTED_UPLOAD_ID, SliceReply, SliceRequest
from fedkin.server.sync.blend_plan import BlendPlan
from fedkin.server.sync.distributor import StoredUpload

# How long nodes may load uncached inputs in each pass. Inputs still missing after a pass are left out.
LOAD_TIMEOUTS_S = (1.5, 0.3, 0.3)
_REPLY_TIMEOUT_S = 1.0
_SLOWEST_BYTES_PER_S = 2e6

_SLICE_REQUESTS = Counter("fedkin_slice_requests", "Slices requested outside the round trip of an upload.")
_OMITTED_INPUTS = Counter(
    "fedkin_omitted_inputs", "Neighbor uploads left out because they were unreadable in time."
)


class MissingInputsError(UnavailableError):
    def __init__(self, input_indexes: set[int]) -> None:
        super().__init__(f"{len(input_indexes)} inputs of the model could not be read in time")
        self.input_indexes = input_indexes


@dataclass(frozen=True)
class BlendResult:
    plan: BlendPlan
    payload: Bytes
    digest: str


class Blender:
    def __init__(self, context: NodeContext, stragglers: StragglerDetector) -> None:
        self._context = context
        self._stragglers = stragglers

    async def build_model(
        self, runtime: FederationRuntime, own: Upload | StoredUpload, plan: BlendPlan
    ) -> BlendResult:
        """Blend a new model, leaving out neighbors that cannot be read. Raises `UnavailableError`."""
        slices = own.blended_slices if isinstance(own, StoredUpload) else {}
        for load_timeout_s in LOAD_TIMEOUTS_S:
            try:
                return await self.compute_blend(runtime, own, plan, slices, load_timeout_s)
            except MissingInputsError as error:
                if OWN_INPUT_INDEX in error.input_indexes:
                    raise
                _OMITTED_INPUTS.inc(len(error.input_indexes))
                plan, slices = plan.omit_inputs(error.input_indexes), {}
        raise UnavailableError(f"inputs of the model were still missing after {len(LOAD_TIMEOUTS_S)} passes")

    async def compute_blend(
        self,
        runtime: FederationRuntime,
        own: Upload | StoredUpload,
        plan: BlendPlan,
        slices: dict[int, Bytes],
        load_timeout_s: float,
    ) -> BlendResult:
        """Blend exactly `plan`, of which `slices` are already blended. Raises `MissingInputsError`."""
        slice_indexes = range(self._context.config.node_count)
        if absent_slices := [index for index in slice_indexes if index not in slices]:
            slices = slices | await self._fetch_slices(runtime, own, plan, absent_slices, load_timeout_s)
        size_bytes = runtime.schema.size_bytes
        ordered_slices = [slices[index] for index in slice_indexes]
        payload, digest = await run_kernel(
            size_bytes, _join_slices, ordered_slices, size_bytes, min_offload_bytes=MIN_JOIN_OFFLOAD_BYTES
        )
        return BlendResult(plan, payload, digest)

    async def _fetch_slices(
        self,
        runtime: FederationRuntime,
        own: Upload | StoredUpload,
        plan: BlendPlan,
        slice_indexes: list[int],
        load_timeout_s: float,
    ) -> dict[int, Bytes]:
        """Raises `MissingInputsError` with the inputs that any of the slices lacks."""
        load_timeout_s += runtime.slice_size / _SLOWEST_BYTES_PER_S
        results = await asyncio.gather(
            *(self._fetch_slice(runtime, own, plan, index, load_timeout_s) for index in slice_indexes)
        )
        slices: dict[int, Bytes] = {}
        missing_inputs: set[int] = set()
        for slice_index, result in zip(slice_indexes, results, strict=True):
            if isinstance(result, list):
                missing_inputs.update(result)
            else:
                slices[slice_index] = result
        if missing_inputs:
            raise MissingInputsError(missing_inputs)
        return slices

    async def _fetch_slice(
        self,
        runtime: FederationRuntime,
        own: Upload | StoredUpload,
        plan: BlendPlan,
        slice_index: int,
        load_timeout_s: float,
    ) -> Bytes | list[int]:
        """Return the blended slice or the missing inputs. Another node is asked after each hedge delay."""
        peers, loop = self._context.peers, asyncio.get_running_loop()
        request, attachments = self._create_request(runtime, own, plan, slice_index, load_timeout_s)
        late_nodes = self._stragglers.get_slow_nodes()
        if isinstance(own, StoredUpload):
            late_nodes |= own.late_nodes
        deadline = loop.time() + load_timeout_s + _REPLY_TIMEOUT_S
        hedge_delay_s = self._stragglers.get_hedge_delay_s(runtime.schema.size_bytes)

        pending_calls: dict[Call[SliceReply], int] = {}
        failed_nodes: set[int] = set()
        while loop.time() < deadline:
            serving_nodes = peers.get_serving_nodes()
            statuses = {index: status for index, status in serving_nodes.items() if index not in failed_nodes}
            if not statuses:
                break
            ranked_nodes = rank_blenders(slice_index, peers.node_count, statuses, late_nodes)
            if unasked_nodes := [index for index in ranked_nodes if index not in pending_calls.values()]:
                _SLICE_REQUESTS.inc()
                call = peers.start_call(unasked_nodes[0], request, SliceReply, attachments)
                pending_calls[call] = unasked_nodes[0]

            done, _ = await asyncio.wait(pending_calls, timeout=hedge_delay_s, return_when=FIRST_COMPLETED)
            for call in done:
                failed_nodes.add(pending_calls.pop(call))
                if call.exception():
                    continue
                reply, buffers = call.result()
                if buffers:
                    return buffers[0]
                is_another_reply_expected = any(index in statuses for index in pending_calls.values())
                if reply.missing_inputs and not is_another_reply_expected:
                    return reply.missing_inputs
        raise UnavailableError(f"no node blended slice {slice_index} in time")

    def _create_request(
        self,
        runtime: FederationRuntime,
        own: Upload | StoredUpload,
        plan: BlendPlan,
        slice_index: int,
        load_timeout_s: float,
    ) -> tuple[SliceRequest, list[Buffer]]:
        """No node can load an uncommitted upload, so its slice is attached to the request."""
        if isinstance(own, StoredUpload):
            upload_id, attached = UNCOMMITTED_UPLOAD_ID, {slice_index: own.slices[slice_index]}
        else:
            upload_id, attached = own.upload_id, {}
        position = self._context.state.cluster.position
        request = SliceRequest(
            federation=runtime.federation.name,
            attempt_id=own.attempt_id,
            attached_slices=list(attached),
            stored_slice_count=0,
            blend_slices=[slice_index],
            inputs=plan.encode_inputs(own.attempt_id, upload_id, position, load_timeout_s),
        )
        return request, list(attached.values())


def _join_slices(slices: list[Bytes], size_bytes: int) -> tuple[Bytes, str]:
    payload = (np.concatenate(slices) if len(slices) > 1 else slices[0])[:size_bytes]
    return payload, compute_digest(payload)
