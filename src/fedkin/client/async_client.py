"""The client's side of a sync. `Client` runs the same code on a background event loop."""

import dataclasses
import logging
import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Self

from numpy.typing import ArrayLike

from fedkin.client.credentials import Credentials, load_credentials
from fedkin.client.http.transport import DEFAULT_TIMEOUT_S, Request, Response, decode_json
from fedkin.client.model import Model
from fedkin.client.parameters import convert_to_arrays
from fedkin.client.sync.following import FollowingTransport
from fedkin.client.sync.model_cache import ModelCache
from fedkin.client.sync.own_rows import OwnRows
from fedkin.client.sync.state import StateDirectory
from fedkin.client.sync.verification import (
    check_receipt,
    check_status,
    parse_any_version,
    parse_current_model,
)
from fedkin.protocol.errors import (
    EncodingRequiredError,
    ExpiredError,
    FedkinError,
    InvalidUploadError,
    ModelPendingError,
    OutcomeUnknownError,
    SequenceConflictError,
    UnavailableError,
    UploadRefusedError,
)
from fedkin.protocol.messages import ClientStatus, LineageEntry, ModelInfo, Receipt, format_etag
from fedkin.protocol.schema import Bytes, Schema, compute_digest

MAX_SEQUENCE_CONFLICT_COUNT = 8
READ_RECOVERY_TIMEOUT_S = 1.0

_logger = logging.getLogger("fedkin.client")


class AsyncClient:
    """One client of a federation. Concurrent calls on it run one after another.

    A request is retried for `timeout_s` while the cluster is unreachable or refuses it, and for up to
    ten times as long while the cluster works but is overloaded. `keep_alive` is that of `Transport`.
    """

    def __init__(
        self,
        credentials: Credentials,
        state_directory: str | os.PathLike[str],
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        keep_alive: bool = True,
    ) -> None:
        self.credentials = credentials
        self.transport = FollowingTransport(
            credentials, Path(state_directory), timeout_s=timeout_s, keep_alive=keep_alive
        )
        self.directory = StateDirectory(Path(state_directory), credentials.federation, credentials.client_id)
        self._model_cache = ModelCache(self.directory)
        self._own_rows = OwnRows(self.directory.path)
        self._received_body: bytearray | None = None
        self._path = f"/v1/federations/{credentials.federation}/clients/{credentials.client_id}"
        self._is_reconciled = False

    @classmethod
    def from_credentials(
        cls,
        path: str | os.PathLike[str],
        state_directory: str | os.PathLike[str],
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> Self:
        return cls(load_credentials(path), state_directory, timeout_s=timeout_s)

    async def get_model(self) -> Model:
        """Return the current cloud model, after completing an upload whose outcome is unknown.

        Without a quorum the model may be stale, but is never below a version returned before.
        """
        async with self.directory.lock(self.transport.timeout_s):
            recovery_timeout_s = min(READ_RECOVERY_TIMEOUT_S, self.transport.timeout_s)
            with suppress(UnavailableError, OutcomeUnknownError):  # A stale read needs no quorum.
                await self._reconcile_state(recovery_timeout_s)
                await self._complete_pending_upload(recovery_timeout_s)
            return self._own_rows.restore_rows(await self._read_model())

    async def sync(self, parameters: Mapping[str, ArrayLike]) -> Model:
        """Upload `parameters` and return the model blended from them and their neighbors."""
        arrays = convert_to_arrays(parameters)
        result = await self._submit_upload(arrays, returns_model=True)
        assert isinstance(result, Model)
        result = self._own_rows.keep_rows(result, arrays)
        return dataclasses.replace(result, parameters={name: result.parameters[name] for name in parameters})

    async def upload(self, parameters: Mapping[str, ArrayLike]) -> Receipt:
        """Upload `parameters` and return the durable acknowledgement."""
        result = await self._submit_upload(parameters, returns_model=False)
        assert isinstance(result, Receipt)
        return result

    async def get_lineage(self, version: int) -> list[LineageEntry]:
        """Return the inputs of one version of this client's model."""
        request = Request("GET", f"{self._path}/models/{version:d}/lineage")
        return await self.transport.send(
            request, lambda response: decode_json(response.body, ModelInfo).lineage
        )

    async def get_status(self) -> ClientStatus:
        """Return this client's highest sequence and version in the cluster."""
        return await self._fetch_status()

    async def close(self) -> None:
        await self.transport.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def _submit_upload(
        self, parameters: Mapping[str, ArrayLike], returns_model: bool
    ) -> Model | Receipt:
        parameters = convert_to_arrays(parameters)
        async with self.directory.lock(self.transport.timeout_s):
            try:
                if not self.directory.state.tensors:
                    await self._reconcile_state()
                    await self._read_model()
                schema, state = await self._load_schema(), self.directory.state
                # The sequence seeds the rounding. It is constant until the outcome is known, so a caller
                # that repeats the parameters repeats the bytes.
                payload = schema.encode(parameters, state.client_id, state.acknowledged_sequence + 1)
                return await self._deliver_payload(payload, returns_model)
            except UnavailableError as error:
                state = self.directory.state
                if state.has_unknown_outcome:
                    raise OutcomeUnknownError(
                        f"the outcome of upload {state.highest_sequence} is still unknown: {error}"
                    ) from error
                if isinstance(error, UploadRefusedError):
                    raise
                raise UploadRefusedError(f"the upload was not sent: {error}") from error

    async def _deliver_payload(self, payload: Bytes, returns_model: bool) -> Model | Receipt:
        digest = compute_digest(payload)
        for _ in range(MAX_SEQUENCE_CONFLICT_COUNT):
            await self._reconcile_state()
            is_retry = self.directory.state.pending_digest == digest
            if not is_retry:
                await self._complete_pending_upload()
                await self._reconcile_state()
                await self.directory.add_pending_upload(payload, digest)
            try:
                return await self._send_pending_upload(payload, returns_model, is_retry)
            except (SequenceConflictError, ExpiredError) as error:
                _logger.warning("%s: %s; retrying with a higher sequence", self.credentials.client_id, error)
        raise SequenceConflictError(
            f"{MAX_SEQUENCE_CONFLICT_COUNT} sequences in a row were already used: another process uploads "
            f"as client {self.credentials.client_id!r} with another state_directory"
        )

    async def _complete_pending_upload(self, timeout_s: float | None = None) -> None:
        """Retry the upload whose outcome an earlier call or process did not learn."""
        state = self.directory.state
        if state.pending_digest is None:
            return
        if not state.has_unknown_outcome:
            await self.directory.update(pending_digest=None, acknowledged_sequence=state.highest_sequence)
            return
        payload = self.directory.read_pending_payload()
        if payload is None:
            _logger.warning("%s: the outbox of upload %d is corrupt", state.client_id, state.highest_sequence)
            await self.directory.update(pending_digest=None)
            return
        try:
            await self._send_pending_upload(payload, returns_model=False, is_retry=True, timeout_s=timeout_s)
        except (SequenceConflictError, ExpiredError, InvalidUploadError) as error:
            _logger.warning("%s: upload %d is dropped: %s", state.client_id, state.highest_sequence, error)

    async def _send_pending_upload(
        self, payload: Bytes, returns_model: bool, is_retry: bool, timeout_s: float | None = None
    ) -> Model | Receipt:
        """Send the outbox. It stays pending exactly as long as its outcome is unknown."""
        sequence = self.directory.state.highest_sequence
        path = f"{self._path}/uploads/{sequence}{'?return=model' if returns_model else ''}"
        schema = await self._load_schema(timeout_s)
        digest = self.directory.state.pending_digest
        request = Request("PUT", path, (schema.header, payload), may_be_applied=is_retry, digest=digest)
        parse = self._parse_sync_response if returns_model else self._parse_upload_response
        try:
            result: Model | Receipt = await self.transport.send(request, parse, timeout_s=timeout_s)
        except ModelPendingError as error:
            result = await self._read_pending_model(check_receipt(self.directory, error.receipt))
        except FedkinError as error:
            is_sequence_used = isinstance(error, SequenceConflictError | ExpiredError)
            self._is_reconciled &= not is_sequence_used
            if is_sequence_used or isinstance(error, InvalidUploadError) or not request.may_be_applied:
                await self.directory.update(pending_digest=None)
            raise
        if isinstance(result, Model):
            # Another copy of this client may have uploaded a higher sequence.
            sequence = max(sequence, result.lineage[0].sequence)
            changes = {"version": result.version, "version_digest": result.digest}
        else:
            changes = {}
        await self.directory.update(
            pending_digest=None, highest_sequence=sequence, acknowledged_sequence=sequence, **changes
        )
        self._cache_received_model()
        return result

    async def _read_pending_model(self, receipt: Receipt) -> Model:
        """Return the model of a saved upload. Without `min_version`, no node answers with a stale one."""
        await self.directory.update(saved_sequence=receipt.sequence)
        request = Request("GET", f"{self._path}/model")
        try:
            return await self.transport.send(
                request, lambda response: self._parse_sync_response(response, receipt)
            )
        except UnavailableError as error:
            raise ModelPendingError(
                f"upload {receipt.sequence} is saved in round {receipt.round_id}, "
                f"but its model is not ready: {error}",
                receipt,
            ) from error

    async def _reconcile_state(self, timeout_s: float | None = None) -> None:
        """Compare the state with the cluster's, once: it may be lost, restored or another cluster's."""
        if self._is_reconciled and self.directory.state.tensors:
            return
        status = await self._fetch_status(timeout_s)
        check_status(self.directory, status)
        state = self.directory.state
        if status.restored_sequence is not None:
            await self.transport.accept_any_node_count()
        # After a restore, a client with its own state continues its sequence, which shows what was lost.
        is_continued = status.restored_sequence is not None and state.highest_sequence >= max(
            1, status.restored_sequence
        )
        if status.highest_sequence > state.highest_sequence and not is_continued:
            # A pending upload is superseded, so that a retry could not change any model.
            # A client that loses its state before every sync would otherwise always round with one seed.
            acknowledged = state.acknowledged_sequence if state.highest_sequence else status.highest_sequence
            await self.directory.update(
                highest_sequence=status.highest_sequence,
                acknowledged_sequence=acknowledged,
                pending_digest=None,
            )
        if state.version is not None and status.version > state.version:
            await self.directory.update(version=status.version, version_digest=None)
        self._is_reconciled = True

    async def _fetch_status(self, timeout_s: float | None = None) -> ClientStatus:
        return await self.transport.send(
            Request("GET", self._path),
            lambda response: decode_json(response.body, ClientStatus),
            timeout_s=timeout_s,
        )

    async def _read_model(self) -> Model:
        floor = self.directory.state.version
        query = "" if floor is None else f"?min_version={floor}"
        request = Request("GET", f"{self._path}/model{query}")
        if cached := self._load_cached_model():
            request.etag = format_etag(cached[0].version, cached[0].digest)

        def parse_response(response: Response) -> tuple[Model, Schema]:
            if cached and response.status == 304:
                is_stale = response.headers.get("Fedkin-Stale") == "true"
                return dataclasses.replace(cached[0], is_stale=is_stale, receipt=None), cached[1]
            result = parse_current_model(self.directory, response.body)
            self._received_body = response.body
            return result

        try:
            model, schema = await self.transport.send(request, parse_response)
        except EncodingRequiredError:
            await self._fetch_schema()
            model, schema = await self.transport.send(request, parse_response)
        await self.directory.save_schema(schema, version=model.version, version_digest=model.digest)
        self._cache_received_model()
        return model

    def _cache_received_model(self) -> None:
        """Call this after the state is saved, and before the caller can change the model's arrays."""
        body, self._received_body = self._received_body, None
        if body is not None:
            self._model_cache.write_body(body)

    def _load_cached_model(self) -> tuple[Model, Schema] | None:
        """Return None if the cache is missing, corrupt or below the version floor."""
        try:
            return parse_current_model(self.directory, self._model_cache.read_body())
        except FedkinError:
            return None

    async def _load_schema(self, timeout_s: float | None = None) -> Schema:
        return self.directory.load_schema() or await self._fetch_schema(timeout_s)

    async def _fetch_schema(self, timeout_s: float | None = None) -> Schema:
        """Download and save the initial parameters, which an encoded payload is relative to."""
        request = Request("GET", f"{self._path}/initial-model")
        _, schema = await self.transport.send(
            request, lambda response: parse_any_version(self.directory, response.body), timeout_s=timeout_s
        )
        await self.directory.save_schema(schema)
        return schema

    def _parse_sync_response(self, response: Response, receipt: Receipt | None = None) -> Model:
        model, _ = parse_current_model(self.directory, response.body)
        receipt = check_receipt(self.directory, receipt or model.receipt)
        if not model.lineage or model.lineage[0].sequence < receipt.sequence:
            raise UnavailableError(f"model version {model.version} is older than upload {receipt.sequence}")
        self._received_body = response.body
        return dataclasses.replace(model, receipt=receipt)

    def _parse_upload_response(self, response: Response) -> Receipt:
        return check_receipt(self.directory, decode_json(response.body, Receipt))
