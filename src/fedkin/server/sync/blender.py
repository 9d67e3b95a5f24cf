"""Assembles a cloud model from the slices that the nodes blend."""

import asyncio
from dataclasses import dataclass

import numpy as np
from prometheus_client import Counter

from fedkin.cluster.peers import Call
from fedkin.cluster.placement import rank_blenders
from fedkin.cluster.stragglers import StragglerDetector
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.offload import run_kernel
from fedkin.server.slices.worker import SliceReply, SliceRequest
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
                if 0 in error.input_indexes:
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
        node_count = self._context.config.node_count
        if absent_slices := [index for index in range(node_count) if index not in slices]:
            load_timeout_s += runtime.slice_size / _SLOWEST_BYTES_PER_S
            results = await asyncio.gather(
                *(self._fetch_slice(runtime, own, plan, index, load_timeout_s) for index in absent_slices)
            )
            if missing_inputs := {
                index for result in results if isinstance(result, list) for index in result
            }:
                raise MissingInputsError(missing_inputs)
            fetched = zip(absent_slices, results, strict=True)
            slices = slices | {index: result for index, result in fetched if not isinstance(result, list)}
        size_bytes = runtime.schema.size_bytes
        ordered_slices = [slices[index] for index in range(node_count)]
        return BlendResult(plan, *await run_kernel(size_bytes // 2, _join_slices, ordered_slices, size_bytes))

    async def _fetch_slice(
        self,
        runtime: FederationRuntime,
        own: Upload | StoredUpload,
        plan: BlendPlan,
        slice_index: int,
        load_timeout_s: float,
    ) -> Bytes | list[int]:
        """Return the blended slice or the missing inputs. Another node is asked after each hedge delay."""
        context, loop = self._context, asyncio.get_running_loop()
        late_nodes, own_upload_id, attached = self._stragglers.get_slow_nodes(), 0, {}
        if isinstance(own, StoredUpload):
            late_nodes, attached = late_nodes | own.late_nodes, {slice_index: own.slices[slice_index]}
        else:
            own_upload_id = own.upload_id
        inputs = plan.encode_inputs(
            own.attempt_id, own_upload_id, context.state.cluster.position, load_timeout_s
        )
        request = SliceRequest(
            runtime.federation.name, own.attempt_id, list(attached), 0, [slice_index], inputs
        )

        deadline = loop.time() + load_timeout_s + _REPLY_TIMEOUT_S
        hedge_delay_s = self._stragglers.get_hedge_delay_s(runtime.schema.size_bytes)
        calls: dict[Call[SliceReply], int] = {}
        failed_nodes: set[int] = set()
        while loop.time() < deadline:
            serving_nodes = context.peers.get_serving_nodes()
            if not (
                statuses := {
                    index: status for index, status in serving_nodes.items() if index not in failed_nodes
                }
            ):
                break
            for node_index in rank_blenders(slice_index, context.config.node_count, statuses, late_nodes):
                if node_index not in calls.values():
                    _SLICE_REQUESTS.inc()
                    calls[context.peers.start_call(node_index, request, SliceReply, [*attached.values()])] = (
                        node_index
                    )
                    break
            done, _ = await asyncio.wait(calls, timeout=hedge_delay_s, return_when=asyncio.FIRST_COMPLETED)
            for call in done:
                failed_nodes.add(calls.pop(call))
                if not call.exception():
                    reply, buffers = call.result()
                    if buffers:
                        return buffers[0]
                    if reply.missing_inputs and not any(index in statuses for index in calls.values()):
                        return reply.missing_inputs
        raise UnavailableError(f"no node blended slice {slice_index} in time")


def _join_slices(slices: list[Bytes], size_bytes: int) -> tuple[Bytes, str]:
    payload = (np.concatenate(slices) if len(slices) > 1 else slices[0])[:size_bytes]
    return payload, compute_digest(payload)
