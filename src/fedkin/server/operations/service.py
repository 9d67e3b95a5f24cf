"""The operations of a client. An upload continues in `fedkin.server.sync.round`."""

import asyncio
import time

import msgspec
import structlog

from fedkin.ledger import lookups
from fedkin.ledger.ledger import READ_TIMEOUT_S
from fedkin.ledger.outcomes import Outcome, Verdict
from fedkin.ledger.rules.retention import get_receipt_round_id
from fedkin.ledger.sequences import MAX_RANGE_COUNT, contains_sequence
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import (
    AuthenticationError,
    ConflictError,
    ExpiredError,
    InvalidUploadError,
    ModelPendingError,
    NotFoundError,
    OutcomeUnknownError,
    SequenceConflictError,
    UnavailableError,
    UploadRefusedError,
)
from fedkin.protocol.messages import ClientStatus, ModelInfo, Receipt
from fedkin.protocol.names import validate_sequence
from fedkin.protocol.schema import Buffer, Bytes, Schema, compute_digest
from fedkin.server.holder.reader import UploadLostError, UploadReader
from fedkin.server.operations.history import HistoryFinder
from fedkin.server.operations.models import CloudModel, ModelReader, ModelReply
from fedkin.server.runtime.offload import run_kernel
from fedkin.server.state.authentication import Caller, get_client
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import check_not_moved
from fedkin.server.state.storage_usage import StorageLimitError, StorageUsage
from fedkin.server.sync.assembly import ModelBytes
from fedkin.server.sync.coordinator import Coordinator
from fedkin.server.sync.pending import PendingUpload
from fedkin.server.timeouts import FAILURE_TIMEOUT_S, MIN_HEDGE_DELAY_S, UPLOAD_TIMEOUT_S

_logger = structlog.get_logger()


class SyncService:
    def __init__(
        self,
        context: NodeContext,
        coordinator: Coordinator,
        models: ModelReader,
        reader: UploadReader,
        history: HistoryFinder,
        storage: StorageUsage,
    ) -> None:
        self._storage = storage
        self._context = context
        self._coordinator = coordinator
        self._models = models
        self._reader = reader
        self._history = history

    async def upload(self, caller: Caller, sequence: int, body: Buffer, min_version: int = 0) -> Receipt:
        receipt, _ = await self._commit_upload(caller, sequence, body, min_version, should_blend=False)
        return receipt

    async def sync(self, caller: Caller, sequence: int, body: Buffer, min_version: int = 0) -> ModelReply:
        """Raises `ModelPendingError` if the upload is saved but its complete model is not ready in time."""
        deadline = time.monotonic() + UPLOAD_TIMEOUT_S - caller.waited_s
        receipt, model = await self._commit_upload(caller, sequence, body, min_version, should_blend=True)
        if model is None:
            return await self.read_synced_model(caller, receipt, deadline)
        return model.create_reply(receipt=receipt)

    async def read_synced_model(self, caller: Caller, receipt: Receipt, deadline: float) -> ModelReply:
        """Return the current model for a saved upload, or raise `ModelPendingError`."""
        try:
            model = await asyncio.wait_for(
                self._models.read_current_model(caller), deadline - time.monotonic()
            )
        except (TimeoutError, UnavailableError, AuthenticationError) as error:
            cause = str(error) or "it is still being blended"
            message = (
                f"the upload is saved in round {receipt.round_id}, but its model is unavailable: {cause}"
            )
            raise ModelPendingError(message, receipt) from error
        return model.create_reply(receipt=receipt)

    async def get_model(self, caller: Caller, min_version: int | None) -> ModelReply:
        reply = await self._models.get_model(caller, min_version)
        check_not_moved(self._context.state, caller.federation)
        return reply

    async def get_lineage(self, caller: Caller, version: int) -> ModelInfo:
        await self._context.ledger.wait_until_current()
        return await self._models.get_lineage(caller, version)

    async def get_version(self, caller: Caller, version: int) -> ModelReply:
        await self._context.ledger.wait_until_current()
        return (await self._models.read_version(caller, version)).create_reply()

    async def check_shapes_current(self, caller: Caller, arrived_at: float) -> None:
        """Call it before an upload is called invalid: it may have a shape that this node has not seen yet."""
        try:
            await self._wait_until_current(arrived_at)
        except UnavailableError as error:
            raise UploadRefusedError(f"the upload has no shape that this node knows: {error}") from error
        if get_client(self._context, caller)[0].shapes.newest_index != caller.shapes.newest_index:
            raise UploadRefusedError(f"federation {caller.federation!r} was extended during the request")

    async def get_client_status(self, caller: Caller) -> ClientStatus:
        await self._context.ledger.wait_until_current()
        runtime, client = get_client(self._context, caller)
        check_not_moved(self._context.state, caller.federation)
        fingerprints = runtime.federation.settings.catalog_fingerprints or ()
        return msgspec.structs.replace(client.get_status(), catalog_fingerprints=fingerprints)

    async def get_upload(self, caller: Caller, sequence: int) -> tuple[Schema, Bytes]:
        await self._context.ledger.wait_until_current()
        try:
            upload = await self._find_upload(caller, sequence)
        except ExpiredError:
            if not await self._was_never_applied(caller, sequence):
                raise
            upload = None
        if not upload:
            raise NotFoundError(f"client {caller.client_id!r} has no upload with sequence {sequence}")
        self._check_retained(caller, upload)
        schema = get_client(self._context, caller)[0].get_schema(upload.attempt_id)
        try:
            return schema, await self._reader.read_payload(upload)
        except UploadLostError:  # The holders may have deleted it since the barrier.
            await self._context.ledger.wait_until_current()
            self._check_retained(caller, upload)
            raise

    def _check_retained(self, caller: Caller, upload: Upload) -> None:
        sequence = upload.sequence
        if self._describe_erasure(caller, sequence):
            raise ExpiredError(f"the parameters of sequence {sequence} were erased")
        if not self._context.is_retained(upload):
            raise ExpiredError(f"the parameters of sequence {sequence} are older than upload_retention_s")

    async def _commit_upload(
        self, caller: Caller, sequence: int, body: Buffer, min_version: int, *, should_blend: bool
    ) -> tuple[Receipt, CloudModel | None]:
        """Commit an upload exactly once. Return its receipt, and its model if this call built one."""
        validate_sequence(sequence)
        arrived_at = time.monotonic() - caller.waited_s
        try:
            shape_index, payload = await run_kernel(len(body), caller.shapes.parse_body, body)
        except InvalidUploadError:
            await self.check_shapes_current(caller, arrived_at)
            raise
        verdict = Verdict.DUPLICATE
        runtime, client = get_client(self._context, caller)
        if min_version > client.version and not contains_sequence(client.used_sequences, sequence):
            await self._check_min_version(caller, min_version, arrived_at)
            runtime, client = get_client(self._context, caller)
        is_counted = self._storage.get_storage_bytes(runtime) is not None
        if not contains_sequence(client.used_sequences, sequence):

            def create_upload() -> PendingUpload:
                max_ordinal = self._storage.get_max_ordinal(runtime)
                return PendingUpload(
                    runtime, caller, sequence, payload, should_blend, arrived_at, max_ordinal, shape_index
                )

            outcome = await self._coordinator.commit_upload(pending := create_upload())
            if outcome.verdict is Verdict.STORAGE_LIMIT and not is_counted:  # This node has just started.
                deadline = arrived_at + UPLOAD_TIMEOUT_S - FAILURE_TIMEOUT_S
                if is_counted := await self._storage.wait_until_counted(runtime, deadline):
                    outcome = await self._coordinator.commit_upload(pending := create_upload())
            if outcome.verdict is Verdict.NOT_DURABLE:  # A resize has advanced, or a holder has a new disk.
                outcome = await self._repeat_upload(pending := create_upload())
            if (upload := outcome.upload) and outcome.model and pending.draft:
                assert isinstance(pending.model, ModelBytes)
                info = pending.draft.plan.describe_model(upload, outcome.model)
                return upload.get_receipt(), CloudModel(
                    info, pending.model.payload, caller.shapes.get_schema(shape_index)
                )
            if upload:
                return upload.get_receipt(), None
            verdict = outcome.verdict

        # This attempt has committed nothing, so only a read barrier shows a revocation that this node missed.
        digest = await run_kernel(len(payload), compute_digest, payload)
        try:
            await self._wait_until_current(arrived_at)
        except UnavailableError as error:
            raise OutcomeUnknownError(f"the retry could not be confirmed: {error}") from error
        if receipt := await self._find_receipt(caller, sequence, digest):
            return receipt, None
        if verdict is Verdict.STORAGE_LIMIT and not is_counted:
            raise UploadRefusedError(
                f"node {self._context.config.node_index} has not counted the federation's expired uploads yet"
            )
        error_type = StorageLimitError if verdict is Verdict.STORAGE_LIMIT else UploadRefusedError
        raise error_type(f"the ledger rejected the upload: {verdict.value}")

    async def _repeat_upload(self, upload: PendingUpload) -> Outcome:
        """It is never refused: the log can get the first record again, after a resize has been suspended."""
        try:
            outcome = await self._coordinator.commit_upload(upload)
        except UnavailableError as error:
            raise OutcomeUnknownError(f"the upload's second attempt has failed: {error}") from error
        if outcome.verdict is Verdict.NOT_DURABLE:
            raise OutcomeUnknownError(f"the ledger rejected the upload twice: {outcome.verdict.value}")
        return outcome

    async def _check_min_version(self, caller: Caller, min_version: int, arrived_at: float) -> None:
        """Refuse an upload whose model could get a version that the client has received for another."""
        try:
            await self._wait_until_current(arrived_at)
        except UnavailableError as error:
            raise UploadRefusedError(str(error)) from error
        if (version := get_client(self._context, caller)[1].version) < min_version:
            _logger.warning(
                "rollback_suspected",
                federation=caller.federation,
                client_id=caller.client_id,
                version=version,
                min_version=min_version,
            )
            raise ConflictError(
                f"client {caller.client_id!r} has received version {min_version}, but the cluster has only "
                f"version {version}. If the cluster was rolled back, its administrator must run "
                "'fedkin federation suspend' and 'resume'"
            )

    async def _wait_until_current(self, arrived_at: float) -> None:
        remaining_s = arrived_at + UPLOAD_TIMEOUT_S - time.monotonic()
        await self._context.ledger.wait_until_current(
            min(READ_TIMEOUT_S, max(remaining_s, MIN_HEDGE_DELAY_S))
        )

    async def _find_receipt(self, caller: Caller, sequence: int, digest: str) -> Receipt | None:
        try:
            upload = await self._find_upload(caller, sequence)
        except ExpiredError:
            if not await self._was_never_applied(caller, sequence):
                raise
            erasure = self._describe_erasure(caller, sequence)
            cause = erasure or f"{MAX_RANGE_COUNT - 1} later ranges were skipped"
            raise SequenceConflictError(
                f"sequence {sequence} of client {caller.client_id!r} was never applied, and is closed since "
                f"{cause}: upload under a higher sequence"
            ) from None
        if upload and upload.digest != digest:
            raise SequenceConflictError(
                f"sequence {sequence} of client {caller.client_id!r} was already used for other parameters: "
                f"digest {upload.digest}, not {digest}"
            )
        return upload.get_receipt() if upload else None

    def _describe_erasure(self, caller: Caller, sequence: int) -> str | None:
        """Return None unless an erasure covers `sequence`. It closes the gaps below its last sequence too."""
        last_sequence = get_client(self._context, caller)[1].erased_sequence
        return f"the client was erased up to sequence {last_sequence}" if sequence <= last_sequence else None

    async def _was_never_applied(self, caller: Caller, sequence: int) -> bool:
        """Call it for a used `sequence` without a receipt.

        If it was unused at a round whose history is retained, any receipt of it would be retained too.
        """
        replica = self._context.replica
        upload = await lookups.find_skipping_upload(replica, caller.federation, caller.client_id, sequence)
        federation = get_client(self._context, caller)[0].federation
        return upload is not None and upload.round_id > get_receipt_round_id(federation)

    async def _find_upload(self, caller: Caller, sequence: int) -> Upload | None:
        """Return None if the sequence is unused according to this node's state."""
        runtime, client = get_client(self._context, caller)
        if not contains_sequence(client.used_sequences, sequence):
            return None
        if not (upload := await self._history.find_upload(runtime, caller.client_id, sequence)):
            erasure = self._describe_erasure(caller, sequence)
            cause = f"has no receipt ({erasure})" if erasure else "is older than the retained receipts"
            raise ExpiredError(
                f"sequence {sequence} of client {caller.client_id!r} {cause} and is never applied again"
            )
        return upload
