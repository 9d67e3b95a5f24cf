"""The main process's side of storing an upload and building a model. The workers move the bytes."""

import asyncio
import time
from typing import NamedTuple

from prometheus_client import Counter

from fedkin.cluster.peers import HEARTBEAT_INTERVAL_S
from fedkin.ledger.appender import COMMIT_TIMEOUT_S
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import OverloadedError, UnavailableError, UploadRefusedError
from fedkin.protocol.schema import Bytes
from fedkin.server.context import NodeContext
from fedkin.server.slices.messages import OWN_INPUT_INDEX, UNCOMMITTED_UPLOAD_ID
from fedkin.server.sync.assembler import AssemblyTask, MissingInputsError, ModelBytes
from fedkin.server.sync.blend_plan import BlendPlan
from fedkin.server.sync.distributor import (
    QUORUM_WAIT_HEARTBEAT_COUNT,
    StoredUpload,
    StoreTimeoutError,
    check_storage_quorum,
)
from fedkin.server.workers.pool import WorkerPool
from fedkin.server.workers.worker import Worker

# How long nodes may load uncached inputs in each pass. Inputs still missing after a pass are left out.
LOAD_TIMEOUTS_S = (1.5, 0.3, 0.3)

_OMITTED_INPUTS = Counter(
    "fedkin_omitted_inputs", "Neighbor uploads left out because they were unreadable in time."
)


class UncommittedUpload(NamedTuple):
    federation: str
    payload: Bytes
    digest: str
    stored: StoredUpload


class BlendResult(NamedTuple):
    plan: BlendPlan
    payload: Bytes
    digest: str


class Coordinator:
    def __init__(self, context: NodeContext, workers: WorkerPool) -> None:
        self._context = context
        self._workers = workers
        self._refused_at = 0.0

    async def wait_for_quorum(self) -> None:
        """Raise `UploadRefusedError` soon if an upload cannot succeed."""
        context = self._context
        for _ in range(QUORUM_WAIT_HEARTBEAT_COUNT):
            is_stalled = context.ledger.appender.get_stall_duration_s() > COMMIT_TIMEOUT_S
            if context.has_peer_quorum and not is_stalled:
                return
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        check_storage_quorum(context.config.node_count, context.peers.get_serving_nodes())
        if is_stalled:
            raise UploadRefusedError("the ledger has no quorum")

    async def store_upload(
        self, federation: str, payload: Bytes, plan: BlendPlan | None, arrived_at: float
    ) -> tuple[StoredUpload, ModelBytes | None]:
        """Make `payload` durable, and blend `plan` if its inputs are cached. Raises `UploadRefusedError`."""
        if self._refused_at > arrived_at:
            # Each upload in the queue would otherwise wait for its own timeout.
            raise self._create_timeout_error("too few nodes synced the uploads ahead of this one in time")
        position = self._context.state.cluster.position
        inputs = plan.encode_inputs(UNCOMMITTED_UPLOAD_ID, position) if plan and plan.neighbors else b""
        try:
            result = await self._workers.call(Worker.store_upload, federation, payload, inputs, position)
        except StoreTimeoutError as error:
            self._refused_at = time.monotonic()
            raise self._create_timeout_error(str(error)) from error
        self._refused_at = 0.0
        return result

    async def build_model(self, own: Upload | UncommittedUpload, plan: BlendPlan) -> BlendResult:
        """Blend a new model, leaving out neighbors that cannot be read. Raises `UnavailableError`."""
        for load_timeout_s in LOAD_TIMEOUTS_S:
            try:
                return await self.compute_blend(own, plan, load_timeout_s)
            except MissingInputsError as error:
                if OWN_INPUT_INDEX in error.input_indexes:
                    raise
                _OMITTED_INPUTS.inc(len(error.input_indexes))
                plan = plan.omit_inputs(error.input_indexes)
                if isinstance(own, UncommittedUpload):
                    own.stored.blended_slices.clear()
        raise UnavailableError(f"inputs of the model were still missing after {len(LOAD_TIMEOUTS_S)} passes")

    async def compute_blend(
        self, own: Upload | UncommittedUpload, plan: BlendPlan, load_timeout_s: float
    ) -> BlendResult:
        """Blend exactly `plan`. Raises `MissingInputsError`."""
        position = self._context.state.cluster.position
        if isinstance(own, UncommittedUpload):
            inputs, stored = plan.encode_inputs(UNCOMMITTED_UPLOAD_ID, position), own.stored
            task = AssemblyTask(
                stored.attempt_id,
                inputs,
                load_timeout_s,
                own.payload,
                stored.blended_slices,
                stored.late_nodes,
            )
        else:
            inputs = plan.encode_inputs(own.upload_id, position)
            task = AssemblyTask(own.attempt_id, inputs, load_timeout_s, None, {}, set())
        return BlendResult(plan, *await self._workers.call(Worker.assemble_model, own.federation, task))

    def _create_timeout_error(self, cause: str) -> UploadRefusedError:
        """If heartbeats and the ledger still work, clients should back off instead of failing over."""
        if self._context.peers.local_status.is_ready:
            return OverloadedError(f"overloaded: {cause}")
        return UploadRefusedError(f"no quorum: {cause}")
