"""The operations of a client. `SyncService._ingest` is the sync path."""

import asyncio
import math
import time

import msgspec

from fedkin.attention import Sketch
from fedkin.cluster.peer_calls import retrieve_exception
from fedkin.ledger.records import UploadRecord
from fedkin.ledger.sequences import contains_sequence
from fedkin.ledger.state import Upload
from fedkin.ledger.state_machine import Outcome
from fedkin.protocol.errors import (
    AuthenticationError,
    ExpiredError,
    ModelPendingError,
    NotFoundError,
    OutcomeUnknownError,
    SequenceConflictError,
    UnavailableError,
    UploadRefusedError,
)
from fedkin.protocol.messages import ClientStatus, ModelEnvelope, ModelInfo, Receipt
from fedkin.protocol.names import validate_sequence
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, Buffer, Bytes
from fedkin.server.authentication import Caller, authenticate, get_client
from fedkin.server.context import NodeContext
from fedkin.server.models import CloudModel, ModelReader, ModelReply, describe_model
from fedkin.server.offload import run_kernel
from fedkin.server.sync.assembler import ModelBytes
from fedkin.server.sync.batch_gate import BatchGate
from fedkin.server.sync.blend_plan import BlendPlan
from fedkin.server.sync.coordinator import BlendResult, Coordinator, UncommittedUpload
from fedkin.server.workers.pool import WorkerPool
from fedkin.server.workers.worker import Worker

# Requests past these numbers wait in order, so the timeouts between nodes measure failures and not queues.
# Every node takes part in every upload, so the limit is mainly one for the cluster.
_CLUSTER_SLOT_COUNT = 120
_SLOT_COUNT_PER_PROCESS = 12
_QUORUM_CHECK_INTERVAL_S = 0.5


class SyncService:
    def __init__(self, context: NodeContext, workers: WorkerPool) -> None:
        self._context = context
        self._workers = workers
        self._coordinator = Coordinator(context, workers)
        self._models = ModelReader(context, self._coordinator, workers.process_count)
        self._reads: set[asyncio.Task[CloudModel]] = set()
        slot_count = min(
            _SLOT_COUNT_PER_PROCESS * workers.process_count,
            math.ceil(_CLUSTER_SLOT_COUNT / context.config.node_count),
        )
        self._upload_slots = BatchGate(slot_count)
        # A large upload takes several slots, so that its fragments fit the write queues of sockets and disks.
        self._bytes_per_slot = MAX_PAYLOAD_BYTES // slot_count

    async def authenticate(
        self, federation: str, client_id: str, token: str, allow_admin: bool = False
    ) -> Caller:
        return await authenticate(self._context, federation, client_id, token, allow_admin)

    async def upload(self, caller: Caller, sequence: int, body: Buffer) -> Receipt:
        receipt, _ = await self._ingest(caller, sequence, body, should_blend=False)
        return receipt

    async def sync(self, caller: Caller, sequence: int, body: Buffer) -> ModelReply:
        receipt, model = await self._ingest(caller, sequence, body, should_blend=True)
        if model is None:
            try:
                await self._context.ledger.wait_until_current()
                model = await self._read_model_with_quorum(caller)
            except (UnavailableError, AuthenticationError) as error:
                raise ModelPendingError(
                    f"the upload is saved in round {receipt.round_id}, but its model is unavailable: {error}",
                    receipt,
                ) from error
        return ModelReply(ModelEnvelope(model.info, receipt=receipt), model.payload)

    async def get_model(self, caller: Caller, min_version: int | None) -> ModelReply:
        return await self._models.get_model(caller, min_version)

    async def get_lineage(self, caller: Caller, version: int) -> ModelInfo:
        await self._context.ledger.wait_until_current()
        return self._models.get_lineage(caller, version)

    async def get_client_status(self, caller: Caller) -> ClientStatus:
        await self._context.ledger.wait_until_current()
        runtime, client = get_client(self._context, caller)
        fingerprints = runtime.federation.settings.catalog_fingerprints or ()
        return msgspec.structs.replace(client.get_status(), catalog_fingerprints=fingerprints)

    async def get_upload(self, caller: Caller, sequence: int) -> Bytes:
        await self._context.ledger.wait_until_current()
        if not (upload := self._find_upload(caller, sequence)):
            raise NotFoundError(f"client {caller.client_id!r} has no upload with sequence {sequence}")
        if not self._context.is_retained(upload):
            raise ExpiredError(f"the parameters of sequence {sequence} are older than upload_retention_s")
        return await self._workers.call(Worker.read_payload, upload)

    async def _ingest(
        self, caller: Caller, sequence: int, body: Buffer, *, should_blend: bool
    ) -> tuple[Receipt, CloudModel | None]:
        """Commit an upload exactly once. Return its receipt, and its model if this call built one."""
        validate_sequence(sequence)
        arrived_at = time.monotonic()
        with self._context.ledger.appender.expect_record():
            payload = await self._parse_body(caller, body)
            digest, sketch = await self._workers.call(Worker.summarize_payload, caller.federation, payload)
            if receipt := self._find_receipt(caller, sequence, digest):
                if not should_blend:  # `sync` does the same before it reads the model.
                    await self._confirm_credential(caller)
                return receipt, None

            await self._coordinator.wait_for_quorum()
            async with self._upload_slots.acquire(1 + len(payload) // self._bytes_per_slot):
                # A retry on another node may have committed while this attempt waited.
                if receipt := self._find_receipt(caller, sequence, digest):
                    return receipt, None
                plan, profile = self._plan_blend(caller, sketch, should_blend)
                stored, model = await self._coordinator.store_upload(
                    caller.federation, payload, plan, arrived_at
                )

            # Waiting for uncached inputs uses no CPU on this node, so it holds no upload slot.
            upload = UncommittedUpload(caller.federation, payload, digest, stored)
            blended = await self._finish_blend(upload, plan, model) if plan else None
            outcome = await self._commit_upload(caller, sequence, upload, profile, blended)
        receipt = self._get_committed_receipt(caller, sequence, digest, outcome)
        return receipt, _get_committed_model(outcome, blended)

    async def _confirm_credential(self, caller: Caller) -> None:
        """A retry commits nothing, so only a read barrier shows a revocation that this node has missed."""
        try:
            await self._context.ledger.wait_until_current()
        except UnavailableError as error:
            raise OutcomeUnknownError(f"the retry could not be confirmed: {error}") from error
        get_client(self._context, caller)

    async def _read_model_with_quorum(self, caller: Caller) -> CloudModel:
        """Raise `UnavailableError` once the quorum is lost. With cold caches a read can queue for 20 s."""
        # The read is never cancelled, because it may be committing a model record.
        read = asyncio.create_task(self._models.read_current_model(caller))
        self._reads.add(read)
        read.add_done_callback(self._reads.discard)
        read.add_done_callback(retrieve_exception)
        while True:
            await asyncio.wait([read], timeout=_QUORUM_CHECK_INTERVAL_S)
            if read.done():
                return read.result()
            await self._coordinator.wait_for_quorum()

    async def _parse_body(self, caller: Caller, body: Buffer) -> Bytes:
        return self._context.heap.adopt(await run_kernel(len(body), caller.schema.parse_body, body))

    def _plan_blend(
        self, caller: Caller, sketch: Sketch, should_blend: bool
    ) -> tuple[BlendPlan | None, bytes]:
        """Return the neighbors and weights, and the client's new attention profile."""
        runtime, client = get_client(self._context, caller)
        if not should_blend:
            return None, runtime.attention.update_profile(client.index, sketch)
        selection = runtime.attention.select_neighbors(client.index, sketch)
        return BlendPlan.from_selection(runtime.federation, selection), selection.profile

    async def _finish_blend(
        self, upload: UncommittedUpload, plan: BlendPlan, model: ModelBytes | None
    ) -> BlendResult | None:
        """Return None if the blend fails. The upload is then committed without a model."""
        if model:
            return BlendResult(plan, *model)
        if not plan.neighbors:
            return BlendResult(plan, upload.payload, upload.digest)
        try:
            return await self._coordinator.build_model(upload, plan)
        except UnavailableError:
            return None

    async def _commit_upload(
        self,
        caller: Caller,
        sequence: int,
        upload: UncommittedUpload,
        profile: bytes,
        blended: BlendResult | None,
    ) -> Outcome:
        record = UploadRecord(
            federation=caller.federation,
            client_id=caller.client_id,
            credential_generation=caller.credential_generation or 0,
            sequence=sequence,
            digest=upload.digest,
            attempt_id=upload.stored.attempt_id,
            data_fragment_count=upload.stored.data_fragment_count,
            holder_incarnations=upload.stored.holder_incarnations,
            received_at_s=time.time(),
            profile=profile,
            blend=blended.plan.create_blend(blended.digest) if blended else None,
        )
        try:
            return await self._context.ledger.commit(record)
        except UnavailableError as error:
            raise UploadRefusedError(str(error)) from error

    def _get_committed_receipt(self, caller: Caller, sequence: int, digest: str, outcome: Outcome) -> Receipt:
        """Return the receipt of this attempt, or of a concurrent attempt that committed first."""
        if outcome.upload:
            return outcome.upload.get_receipt()
        if receipt := self._find_receipt(caller, sequence, digest):
            return receipt
        raise UploadRefusedError(f"the ledger rejected the upload: {outcome.verdict.value}")

    def _find_receipt(self, caller: Caller, sequence: int, digest: str) -> Receipt | None:
        upload = self._find_upload(caller, sequence)
        if upload and upload.digest != digest:
            raise SequenceConflictError(
                f"sequence {sequence} of client {caller.client_id!r} was already used for other parameters: "
                f"digest {upload.digest}, not {digest}"
            )
        return upload.get_receipt() if upload else None

    def _find_upload(self, caller: Caller, sequence: int) -> Upload | None:
        """Return None if the sequence is unused according to this node's state."""
        _, client = get_client(self._context, caller)
        if not contains_sequence(client.used_sequences, sequence):
            return None
        if not (upload := self._context.replica.find_upload(caller.federation, client, sequence)):
            raise ExpiredError(
                f"sequence {sequence} of client {caller.client_id!r} is older than the retained receipts "
                "and is never applied again"
            )
        return upload


def _get_committed_model(outcome: Outcome, blended: BlendResult | None) -> CloudModel | None:
    if not (blended and outcome.upload and outcome.model):
        return None
    inputs = [outcome.upload, *blended.plan.neighbors]
    return CloudModel(describe_model(outcome.model, inputs), blended.payload)
