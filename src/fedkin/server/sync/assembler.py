"""Assembles a cloud model from the slices that the nodes blend."""

import asyncio
from asyncio import FIRST_COMPLETED
from typing import NamedTuple

import numpy as np
from prometheus_client import Counter

from fedkin.cluster.peer_calls import Call, PeerCalls
from fedkin.cluster.placement import rank_blenders
from fedkin.cluster.stragglers import StragglerDetector
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.federations import PayloadLayout
from fedkin.server.offload import MIN_JOIN_OFFLOAD_BYTES, run_kernel
from fedkin.server.slices.messages import SliceReply, SliceRequest
from fedkin.server.workers.heap import Heap

_REPLY_TIMEOUT_S = 1.0
_SLOWEST_BYTES_PER_S = 2e6

SLICE_REQUESTS = Counter("fedkin_slice_requests", "Slices requested outside the round trip of an upload.")


class MissingInputsError(UnavailableError):
    def __init__(self, input_indexes: set[int]) -> None:
        super().__init__(input_indexes)
        self.input_indexes = input_indexes

    def __str__(self) -> str:
        return f"{len(self.input_indexes)} inputs of the model could not be read in time"


class AssemblyTask(NamedTuple):
    attempt_id: bytes
    """That of the client's own upload."""
    inputs: bytes
    load_timeout_s: float
    uncommitted_payload: Bytes | None
    """No node can load an uncommitted upload, so its slices are attached to the requests."""
    blended_slices: dict[int, Bytes]
    late_nodes: set[int]


class ModelBytes(NamedTuple):
    payload: Bytes
    digest: str


class Assembler:
    def __init__(self, peers: PeerCalls, heap: Heap, stragglers: StragglerDetector) -> None:
        self._peers = peers
        self._heap = heap
        self._stragglers = stragglers

    async def assemble_model(self, layout: PayloadLayout, task: AssemblyTask) -> ModelBytes:
        """Fetch the slices that are not blended yet. Raises `MissingInputsError` with all that any lacks."""
        slices = dict(task.blended_slices)
        absent_slices = [index for index in range(layout.node_count) if index not in slices]
        results = await asyncio.gather(*(self._fetch_slice(layout, task, index) for index in absent_slices))
        missing_inputs: set[int] = set()
        for slice_index, result in zip(absent_slices, results, strict=True):
            if isinstance(result, list):
                missing_inputs.update(result)
            else:
                slices[slice_index] = result
        if missing_inputs:
            raise MissingInputsError(missing_inputs)
        return await self.join_slices(layout, slices)

    async def join_slices(self, layout: PayloadLayout, slices: dict[int, Bytes]) -> ModelBytes:
        ordered_slices = [slices[index] for index in range(layout.node_count)]
        output = self._heap.allocate(len(slices) * layout.slice_size) if len(slices) > 1 else None
        size_bytes = layout.schema.size_bytes
        return await run_kernel(
            size_bytes,
            _join_slices,
            ordered_slices,
            output,
            size_bytes,
            min_offload_bytes=MIN_JOIN_OFFLOAD_BYTES,
        )

    async def _fetch_slice(
        self, layout: PayloadLayout, task: AssemblyTask, slice_index: int
    ) -> Bytes | list[int]:
        """Return the blended slice or the missing inputs. Another node is asked after each hedge delay."""
        peers, loop = self._peers, asyncio.get_running_loop()
        request, attachments = _create_request(layout, task, slice_index)
        late_nodes = self._stragglers.get_slow_nodes() | task.late_nodes
        deadline = loop.time() + request.load_timeout_s + _REPLY_TIMEOUT_S
        hedge_delay_s = self._stragglers.get_hedge_delay_s(layout.schema.size_bytes)

        pending_calls: dict[Call[SliceReply], int] = {}
        failed_nodes: set[int] = set()
        while loop.time() < deadline:
            serving_nodes = peers.get_serving_nodes()
            statuses = {index: status for index, status in serving_nodes.items() if index not in failed_nodes}
            if not statuses:
                break
            ranked_nodes = rank_blenders(slice_index, peers.node_count, statuses, late_nodes)
            if unasked_nodes := [index for index in ranked_nodes if index not in pending_calls.values()]:
                SLICE_REQUESTS.inc()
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
    layout: PayloadLayout, task: AssemblyTask, slice_index: int
) -> tuple[SliceRequest, list[Bytes]]:
    payload = task.uncommitted_payload
    attached = {} if payload is None else {slice_index: layout.get_slice(payload, slice_index)}
    request = SliceRequest(
        federation=layout.federation,
        attempt_id=task.attempt_id,
        attached_slices=list(attached),
        stored_slice_count=0,
        blend_slices=[slice_index],
        inputs=task.inputs,
        load_timeout_s=task.load_timeout_s + layout.slice_size / _SLOWEST_BYTES_PER_S,
    )
    return request, list(attached.values())


def _join_slices(slices: list[Bytes], output: Bytes | None, size_bytes: int) -> ModelBytes:
    payload = (slices[0] if output is None else np.concatenate(slices, out=output))[:size_bytes]
    return ModelBytes(payload, compute_digest(payload))
