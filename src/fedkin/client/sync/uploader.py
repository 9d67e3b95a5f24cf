"""Applies each upload at most once, and reports what is known about its outcome."""

import dataclasses
import logging
from collections.abc import Callable
from typing import TypeAlias

from msgspec.structs import replace

from fedkin.client.counters import add_omitted_counters
from fedkin.client.http.transport import Request, Response, decode_json
from fedkin.client.model import Model
from fedkin.client.schemas import get_schema
from fedkin.client.sync.keys import KeyConflictError, UploadKey, compute_key_digest
from fedkin.client.sync.own_rows import OwnRows
from fedkin.client.sync.reader import ClusterReader, ReceivedModel
from fedkin.client.sync.shapes import infer_schema
from fedkin.client.sync.state import UploadEntry
from fedkin.client.sync.verification import check_receipt, parse_current_model
from fedkin.protocol.differences import encode_difference
from fedkin.protocol.errors import (
    ExpiredError,
    FedkinError,
    InvalidUploadError,
    ModelPendingError,
    ModelReplacedError,
    OutcomeUnknownError,
    SequenceConflictError,
    UnavailableError,
    UploadRefusedError,
)
from fedkin.protocol.int8 import Int8Schema
from fedkin.protocol.messages import Receipt
from fedkin.protocol.schema import Bytes, Parameters, Schema, compute_digest

StageCallback: TypeAlias = Callable[[int, int], None]
"""Gets the sequence of an upload before it is sent, and the acknowledged sequence. See `StagedFile`."""
UploadResult: TypeAlias = tuple[Receipt, Model | None]

MAX_SEQUENCE_CONFLICT_COUNT = 8

_logger = logging.getLogger("fedkin.client")


class Uploader:
    """All methods need the lock of the state directory."""

    def __init__(self, reader: ClusterReader, own_rows: OwnRows) -> None:
        self._reader, self._own_rows = reader, own_rows
        self._directory = reader.directory
        self._is_returned = True
        """Whether the model of the current `submit_upload` goes to the program."""

    async def submit_upload(
        self,
        parameters: Parameters,
        returns_model: bool,
        stage_files: StageCallback | None,
        key: UploadKey | None,
        base_version: int | None,
        is_returned: bool = True,
    ) -> UploadResult:
        """Retry the upload of `key` or the undelivered one of `parameters`, or else start a new one."""
        self._is_returned = is_returned
        try:
            return await self._deliver_parameters(parameters, returns_model, stage_files, key, base_version)
        except ModelPendingError:
            raise
        except (UnavailableError, OutcomeUnknownError) as error:
            parameters = add_omitted_counters(parameters, self._directory.state.tensors)
            entry = self._find_earlier_upload(parameters, key)
            if entry and (receipt := self._get_known_receipt(entry)):
                if not returns_model:
                    return receipt, None
                raise _create_model_pending_error(receipt, error) from error
            if isinstance(error, OutcomeUnknownError):
                raise
            if entry := entry or self._directory.state.get_pending_upload():
                raise _create_unknown_outcome_error(entry, error) from error
            if isinstance(error, UploadRefusedError):
                raise
            raise UploadRefusedError(f"the upload was not sent: {error}") from error

    async def complete_pending_upload(self) -> None:
        """Retry the upload whose outcome an earlier call or process did not learn. Raises if that fails."""
        if (entry := self._directory.state.get_pending_upload()) is None:
            return
        try:
            if (payload := self._directory.read_pending_payload()) is None:
                await self._resolve_lost_payload(entry)
            else:
                await self._send_unless_superseded(entry, payload)
        except UnavailableError as error:
            raise _create_unknown_outcome_error(entry, error) from error
        except ModelReplacedError as error:
            _logger.warning("upload %d is discarded: %s", entry.sequence, error)
        except ExpiredError as error:
            raise OutcomeUnknownError(f"{error}. Call again to continue without it") from error

    async def select_shape(self, parameters: Parameters | None) -> Schema:
        """Make the shape of `parameters`, or the newest one, the client's own, and return it."""
        if schema := await self._reader.shapes.find_other_schema(parameters):
            await self.complete_pending_upload()
            await self._directory.save_schema(schema)
        return await self._reader.shapes.load_schema()

    async def _deliver_parameters(
        self,
        parameters: Parameters,
        returns_model: bool,
        stage_files: StageCallback | None,
        key: UploadKey | None,
        base_version: int | None,
    ) -> UploadResult:
        directory, reader, key_digest = self._directory, self._reader, compute_key_digest(key)
        parameters = add_omitted_counters(parameters, directory.state.tensors)
        if schema := directory.load_schema():
            # Parameters that no shape could accept need no cluster to be refused.
            infer_schema(schema.declared, parameters).encode(parameters, "", 0)
        if not reader.is_reconciled:
            await reader.reconcile_state()
        if not directory.state.tensors or self._own_rows.needs_previous_model(parameters):
            await self._own_rows.restore_rows(await reader.read_model(is_returned=False))
            parameters = add_omitted_counters(parameters, directory.state.tensors)
        schema = await self.select_shape(parameters)
        entry = self._find_earlier_upload(parameters, key)
        if entry and key_digest and entry.key_digest is None:
            entry = await self._assign_key(entry, key_digest)
        if entry is None or entry != directory.state.get_pending_upload():
            await self.complete_pending_upload()
        state = directory.state
        sequence = entry.sequence if entry else state.highest_sequence + 1
        if stage_files and (entry is None or entry == state.uploads[-1]):
            await directory.run_write(lambda: stage_files(sequence, state.acknowledged_sequence))
        if entry:
            if (payload := _encode_again(schema, parameters, state.client_id, entry)) is None:
                raise OutcomeUnknownError(f"parameters changed during the retry of upload {entry.sequence}")
            return await self._send_until_unused(entry, payload, returns_model, is_retry=True)
        payload = schema.encode(parameters, state.client_id, sequence)
        digest = compute_digest(payload)
        # Before any `await`, during which the caller may change its arrays.
        parameter_digest = (
            digest if schema is schema.declared else _compute_parameter_digest(schema, parameters)
        )
        await self._own_rows.stage_upload(parameters, sequence, digest)
        base_version = (reader.get_base_version() or 0) if base_version is None else base_version
        entry = await directory.add_pending_upload(
            payload, digest, parameter_digest, sequence, key_digest, base_version=base_version
        )
        return await self._send_until_unused(entry, payload, returns_model, is_retry=False)

    def _find_earlier_upload(self, parameters: Parameters, key: UploadKey | None) -> UploadEntry | None:
        """Return the upload of `key`, or else an undelivered one of `parameters` that has no other key."""
        state, key_digest = self._directory.state, compute_key_digest(key)
        keyed = [entry for entry in state.uploads if key_digest and entry.key_digest == key_digest]
        entries = keyed or [
            entry
            for entry in self._directory.list_undelivered_uploads()
            if not (key_digest and entry.key_digest)
        ]
        if not entries or not state.tensors:
            return None
        schema = self._directory.load_schema()
        parameter_digest = _compute_parameter_digest(
            infer_schema(get_schema(state.tensors), parameters), parameters
        )
        for entry in reversed(entries):
            if entry.parameter_digest == parameter_digest:
                return entry
            is_legacy = entry.parameter_digest is None
            if is_legacy and schema and _encode_again(schema, parameters, state.client_id, entry) is not None:
                return entry
        if keyed:
            raise KeyConflictError(
                f"key {key!r} belongs to upload {keyed[0].sequence}, which has other parameters. Call "
                "get_model() for the result of that upload, or pass a new key for a new one"
            )
        return None

    async def _assign_key(self, entry: UploadEntry, key_digest: str) -> UploadEntry:
        keyed = replace(entry, key_digest=key_digest)
        uploads = tuple(keyed if other == entry else other for other in self._directory.state.uploads)
        await self._directory.update(uploads=uploads)
        return keyed

    async def _send_unless_superseded(self, entry: UploadEntry, payload: Bytes) -> None:
        """No caller passes these parameters now, so they must not displace a later upload of another copy."""
        try:
            await self._send_upload(entry, payload, returns_model=False, is_retry=True)
        except SequenceConflictError as error:
            await self._reader.reconcile_state()
            if self._directory.state.highest_sequence > entry.sequence:
                await self._remove_upload(entry)
                raise SequenceConflictError(
                    f"upload {entry.sequence} was never applied, and another copy of this client has made "
                    f"later ones. Call again to continue without it: {error}"
                ) from error
            await self._send_until_unused(entry, payload, returns_model=False, is_retry=True)

    async def _send_until_unused(
        self, entry: UploadEntry, payload: Bytes, returns_model: bool, is_retry: bool
    ) -> UploadResult:
        """Take a higher sequence only while the upload is certain not to be applied under its own."""
        client_id = self._directory.state.client_id
        for _ in range(MAX_SEQUENCE_CONFLICT_COUNT):
            try:
                return await self._send_upload(entry, payload, returns_model, is_retry)
            except (SequenceConflictError, ExpiredError) as error:
                if isinstance(error, ExpiredError) and is_retry:
                    raise
                _logger.warning("%s: %s; retrying with a higher sequence", client_id, error)
            if not is_retry:
                await self._remove_upload(entry)
            await self._reader.reconcile_state()
            entry = await self._directory.add_pending_upload(
                payload,
                entry.digest,
                entry.parameter_digest,
                entry.rounding_seed,
                entry.key_digest,
                replaces=entry,
                base_version=entry.base_version,
            )
        await self._remove_upload(entry)
        raise SequenceConflictError(
            f"{MAX_SEQUENCE_CONFLICT_COUNT} sequences in a row were already used: another process uploads "
            f"as client {client_id!r} with another state_directory"
        )

    async def _send_upload(
        self, entry: UploadEntry, payload: Bytes, returns_model: bool, is_retry: bool
    ) -> UploadResult:
        path = f"{self._reader.path}/uploads/{entry.sequence}{'?return=model' if returns_model else ''}"
        body = (await self._reader.shapes.load_schema()).header, payload
        request = Request("PUT", path, body, may_be_applied=is_retry, digest=entry.digest, is_resumable=True)
        request.min_version = self._directory.state.version or 0
        # A rollback that the client has not seen is above `min_version`, which refuses the upload too.
        request.base_version = entry.base_version if self._directory.state.rollback_version else None
        request.range_path = f"{self._reader.path}/model" if returns_model else None
        if base := self._reader.base_file.load_base():
            difference = encode_difference(base, *body)
            request.base, request.difference = base, difference if len(difference) < len(payload) else None
        try:
            return await self._send_request(entry, request, returns_model)
        except (SequenceConflictError, ExpiredError) as error:
            self._reader.invalidate_reconciliation()
            if isinstance(error, ExpiredError) and is_retry:
                return await self._resolve_expired_retry(entry, returns_model, error)
            raise
        except InvalidUploadError as error:
            # A node gives a repeated refusal this error, since releases up to 0.4.0 know no other final one.
            may_be_replaced = request.base_version is None and request.may_be_applied and not returns_model
            if may_be_replaced and (await self._reader.fetch_status()).rollback_version > entry.base_version:
                raise ModelReplacedError(str(error)) from error
            raise

    async def _send_request(self, entry: UploadEntry, request: Request, returns_model: bool) -> UploadResult:
        """The upload stays pending exactly as long as its outcome is unknown."""

        def parse_response(response: Response) -> tuple[Receipt, ReceivedModel | None]:
            if not returns_model:
                return check_receipt(self._directory, entry, decode_json(response.body, Receipt)), None
            received = self._parse_model(entry, response)
            return check_receipt(self._directory, entry, received.model.receipt), received

        try:
            receipt, received = await self._reader.shapes.request_model(request, parse_response)
        except ModelPendingError as error:
            receipt, received = check_receipt(self._directory, entry, error.receipt), None
        except SequenceConflictError:
            raise
        except ExpiredError:
            if not returns_model:
                raise
            # The error may concern only the model, so the upload's own outcome is asked for.
            request = dataclasses.replace(request, path=request.path.partition("?")[0], may_be_applied=True)
            (receipt, _), received = await self._send_request(entry, request, returns_model=False), None
        except FedkinError as error:
            is_final = isinstance(error, InvalidUploadError | ModelReplacedError) and not entry.round_id
            if is_final or not request.may_be_applied:
                await self._remove_upload(entry)
            raise
        return await self._record_receipt(entry, receipt, received, returns_model)

    async def _record_receipt(
        self, entry: UploadEntry, receipt: Receipt, received: ReceivedModel | None, returns_model: bool
    ) -> UploadResult:
        if received is None:
            await self._directory.update(**self._list_changes(entry, receipt, entry.sequence))
            if not returns_model:
                return receipt, None
            path = f"{self._reader.path}/model"
            try:  # Without `min_version`, no node answers with a stale model.
                received = await self._reader.shapes.request_model(
                    Request("GET", path, range_path=path, base=self._reader.base_file.load_base()),
                    lambda response: self._parse_model(entry, response),
                )
            except (UnavailableError, ExpiredError) as error:
                raise _create_model_pending_error(receipt, error) from error
        if _is_reset_model(received.model):
            await self._directory.update(**self._list_changes(entry, receipt, entry.sequence))
            self._directory.set_delivered(receipt)  # Without a key, the next call is a new upload.
            raise ExpiredError(
                f"upload {entry.sequence} was applied, but the cluster no longer has any upload of client "
                f"{receipt.client_id!r}, as after an erasure. Call again with a new key, or without one"
            )
        # Another copy of this client may have uploaded a higher sequence.
        changes = self._list_changes(entry, receipt, received.model.get_upload_sequence())
        model = await self._reader.save_model(received, self._is_returned, **changes)
        return receipt, dataclasses.replace(model, receipt=receipt)

    def _list_changes(self, entry: UploadEntry, receipt: Receipt, sequence: int) -> dict[str, object]:
        """Return the fields of the state once `entry` is applied, and the cluster is at `sequence`."""
        state = self._directory.state
        return {
            "pending_digest": None,
            "highest_sequence": max(state.highest_sequence, sequence),
            "acknowledged_sequence": max(state.acknowledged_sequence, sequence),
            "uploads": tuple(
                replace(other, round_id=receipt.round_id) if other.sequence == entry.sequence else other
                for other in state.uploads
            ),
        }

    async def _remove_upload(self, entry: UploadEntry) -> None:
        """Forget an upload that will never be applied."""
        uploads = tuple(other for other in self._directory.state.uploads if other.sequence != entry.sequence)
        await self._directory.update(pending_digest=None, uploads=uploads)

    async def _resolve_expired_retry(
        self, entry: UploadEntry, returns_model: bool, error: ExpiredError
    ) -> UploadResult:
        if receipt := self._get_known_receipt(entry):
            return await self._record_receipt(entry, receipt, None, returns_model)
        await self._directory.update(pending_digest=None)
        raise ExpiredError(
            f"upload {entry.sequence} may be applied, but a later upload has superseded it and its receipt "
            f"has expired, so its parameters are not sent again: {error}"
        ) from error

    async def _resolve_lost_payload(self, entry: UploadEntry) -> None:
        """The entry stays, so that a caller who has the parameters can still retry it."""
        for own in (await self._reader.fetch_model(allows_stale=False)).model.lineage[:1]:
            if (own.sequence, own.digest) == (entry.sequence, entry.digest):
                receipt = Receipt(own.client_id, own.sequence, own.round_id, own.digest)
                await self._record_receipt(entry, receipt, None, returns_model=False)
                return
        await self._directory.update(pending_digest=None)
        raise OutcomeUnknownError(
            f"upload {entry.sequence} cannot be completed, since its outbox in {self._directory.path} is "
            "corrupt. Repeat its parameters, or call again to continue without it"
        )

    def _get_known_receipt(self, entry: UploadEntry) -> Receipt | None:
        if entry.round_id is None:
            return None
        return Receipt(self._directory.state.client_id, entry.sequence, entry.round_id, entry.digest)

    def _parse_model(self, entry: UploadEntry, response: Response) -> ReceivedModel:
        model, schema = parse_current_model(self._directory, response.body)
        if model.get_upload_sequence() < entry.sequence and not _is_reset_model(model):
            raise UnavailableError(f"model version {model.version} is older than upload {entry.sequence}")
        return ReceivedModel(model, schema, response.body)


def _is_reset_model(model: Model) -> bool:
    """Whether an erasure or a restore has given the initial model a version above 0."""
    return model.version > 0 and not (model.lineage or model.is_stale or model.replacement)


def _encode_again(schema: Schema, parameters: Parameters, client_id: str, entry: UploadEntry) -> Bytes | None:
    """Return the payload of `entry`, or None if it is not that of `parameters`."""
    if entry.parameter_digest is None and isinstance(schema, Int8Schema):
        seeds = (entry.rounding_seed, entry.rounding_seed - 1)  # Format 2 did not record the seed.
        payloads = [schema.encode(parameters, client_id, seed, is_legacy=True) for seed in seeds]
    else:
        payloads = [schema.encode(parameters, client_id, entry.rounding_seed)]
    return next((payload for payload in payloads if compute_digest(payload) == entry.digest), None)


def _compute_parameter_digest(schema: Schema, parameters: Parameters) -> str:
    return compute_digest(schema.declared.pack(parameters))


def _create_unknown_outcome_error(entry: UploadEntry, cause: FedkinError) -> OutcomeUnknownError:
    return OutcomeUnknownError(f"the outcome of upload {entry.sequence} is still unknown: {cause}")


def _create_model_pending_error(receipt: Receipt, cause: FedkinError) -> ModelPendingError:
    return ModelPendingError(
        f"upload {receipt.sequence} is saved in round {receipt.round_id}, "
        f"but its model is not ready: {cause}",
        receipt,
    )
