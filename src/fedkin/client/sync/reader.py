"""A client's reads, and the comparison of its state with the cluster's."""

import dataclasses
from contextlib import suppress
from typing import Any, NamedTuple

from fedkin.client.credentials import Credentials
from fedkin.client.http.transport import Request, Response, decode_json
from fedkin.client.model import Model
from fedkin.client.sync.base_file import BaseFile
from fedkin.client.sync.following import FollowingTransport
from fedkin.client.sync.model_cache import ModelCache
from fedkin.client.sync.shapes import ShapeLoader
from fedkin.client.sync.state import StateDirectory
from fedkin.client.sync.verification import (
    check_status,
    check_version_digest,
    parse_any_version,
    parse_current_model,
)
from fedkin.protocol.errors import (
    ExpiredError,
    FedkinError,
    NotFoundError,
    UnavailableError,
)
from fedkin.protocol.messages import ClientStatus, ModelInfo, format_etag
from fedkin.protocol.schema import Schema, compute_digest

_MIN_RESTORE_JUMP = 2**16
"""A restore raises every version to a time in milliseconds, so a running client notices it by that."""


class ReceivedModel(NamedTuple):
    """A verified model that the state does not record yet."""

    model: Model
    schema: Schema
    body: bytearray | None
    """None if the model came from the cache."""


class ClusterReader:
    """All methods but `fetch_status` and `fetch_model_info` need the lock of `directory`."""

    def __init__(
        self, credentials: Credentials, transport: FollowingTransport, directory: StateDirectory
    ) -> None:
        self.transport, self.directory = transport, directory
        self.path = f"/v1/federations/{credentials.federation}/clients/{credentials.client_id}"
        self._token_digest = compute_digest(credentials.token.encode())[:32]
        self.shapes = ShapeLoader(transport, directory, self.path)
        self._model_cache = ModelCache(directory)
        self._returned_version: int | None = None
        self.base_file = BaseFile(directory)
        transport.link = self.base_file.link
        # On a slow link, a new process continues like the one that last wrote the files, without a status.
        self._is_reconciled = transport.link.is_slow and directory.state.token_digest == self._token_digest

    def set_issued_token(self, token: str) -> None:
        """The next call checks that the new credentials belong to this directory's federation."""
        self._token_digest, self._is_reconciled = compute_digest(token.encode())[:32], False

    @property
    def is_reconciled(self) -> bool:
        return self._is_reconciled and self.directory.is_confirmed and bool(self.directory.state.tensors)

    def get_base_version(self) -> int | None:
        """Return the version that the caller has. Another process of the directory may have a later one."""
        version = self._returned_version
        return self.directory.state.base_version if version is None else version

    def invalidate_reconciliation(self) -> None:
        self._is_reconciled = False

    async def reconcile_state(self, timeout_s: float | None = None) -> None:
        """Compare the state with the cluster's: it may be lost, restored or another cluster's."""
        status = await self.fetch_status(timeout_s)
        check_status(self.directory, status)
        changes = await self._verify_federation(status, timeout_s)
        state = self.directory.state
        has_jumped = state.version is not None and status.version > state.version + _MIN_RESTORE_JUMP
        if status.restored_sequence is not None or has_jumped:
            await self.transport.accept_any_node_count()
        # After a restore, a client with its own state continues its sequence, which shows what was lost.
        is_continued = status.restored_sequence is not None and state.highest_sequence >= max(
            1, status.restored_sequence
        )
        if status.highest_sequence > state.highest_sequence and not is_continued:
            changes["highest_sequence"] = max(status.highest_sequence, status.sequence_floor)
        if state.version is not None and status.version > state.version:
            changes |= {"version": status.version, "version_digest": None}
        if status.rollback_version > state.rollback_version:
            changes["rollback_version"] = status.rollback_version
        if status.has_unread_rollback and state.base_version is None:
            # Without its state, a caller may still hold a replaced model.
            changes["base_version"] = max(0, status.rollback_version - 1)
        await self.directory.update(**changes)
        self.directory.confirm()
        self._is_reconciled = True

    async def fetch_status(self, timeout_s: float | None = None) -> ClientStatus:
        return await self.transport.send(
            Request("GET", self.path),
            lambda response: decode_json(response.body, ClientStatus),
            timeout_s=timeout_s,
        )

    async def fetch_model_info(self, version: int, timeout_s: float | None = None) -> ModelInfo:
        return await self.transport.send(
            Request("GET", f"{self.path}/models/{version:d}/lineage"),
            lambda response: decode_json(response.body, ModelInfo),
            timeout_s=timeout_s,
        )

    async def read_model(
        self, is_returned: bool = True, allows_stale: bool = True, needs_uploads: bool = False
    ) -> Model:
        received, floor = await self.fetch_model(allows_stale, needs_uploads), self.directory.state.version
        model = received.model
        # After a restore or an erasure, only the status tells which versions are replaced.
        min_jump = _MIN_RESTORE_JUMP if model.lineage or model.replacement else 0
        if floor is not None and model.version > floor + min_jump and not model.is_stale:
            version = max(self.directory.state.rollback_version, (await self.fetch_status()).rollback_version)
            await self.directory.update(rollback_version=version)
        return await self.save_model(received, is_returned)

    async def read_version(self, version: int) -> Model:
        """Return a retained version. It changes neither the version floor nor the base of the next upload."""
        if not self.directory.state.tensors:  # The current model decides the own shape.
            await self.read_model(is_returned=False)

        def parse_response(response: Response) -> Model:
            model, _ = parse_any_version(self.directory, response.body)
            if model.version != version:
                raise UnavailableError(f"the response has model version {model.version}, expected {version}")
            return model

        request = Request("GET", path := f"{self.path}/models/{version:d}", range_path=path)
        return await self.shapes.request_model(request, parse_response)

    async def fetch_model(self, allows_stale: bool = True, needs_uploads: bool = False) -> ReceivedModel:
        """With `needs_uploads`, a stale model must have the pending and the acknowledged uploads."""
        pending = self.directory.state.get_pending_upload()
        sequence = max(self.directory.state.acknowledged_sequence, pending.sequence if pending else 0)
        # The floor of a restored directory may be below a version that the caller has received.
        floor = self.directory.state.version if allows_stale and self.directory.is_confirmed else None
        query = "" if floor is None else f"?min_version={floor}"
        request = Request(
            "GET", path := f"{self.path}/model{query}", range_path=path, base=self.base_file.load_base()
        )
        if cached := self._load_cached_model():
            request.etag = format_etag(cached[0].version, cached[0].digest)

        def parse_response(response: Response) -> ReceivedModel:
            if cached and response.status == 304:
                is_stale = response.headers.get("Fedkin-Stale") == "true"
                model = dataclasses.replace(cached[0], is_stale=is_stale, receipt=None)
                received = ReceivedModel(model, cached[1], None)
            else:
                received = ReceivedModel(*parse_current_model(self.directory, response.body), response.body)
            if needs_uploads and received.model.is_stale and received.model.get_upload_sequence() < sequence:
                raise UnavailableError(
                    f"the stale model version {received.model.version} lacks upload {sequence}"
                )
            return received

        return await self.shapes.request_model(request, parse_response)

    async def save_model(self, received: ReceivedModel, is_returned: bool = True, **changes: Any) -> Model:
        """Raise the version floor, together with `changes`, before the caller can change the arrays.

        Without `is_returned`, the caller does not get the model, and keeps training from an earlier one.
        """
        model, state = received.model, self.directory.state
        changes["rollback_version"] = max(state.rollback_version, model.rollback_version)
        if is_returned or state.base_version is None:
            changes["base_version"] = model.version
        if (floor := self.directory.state.version) is not None and model.version > floor + _MIN_RESTORE_JUMP:
            await self.transport.accept_any_node_count()
        if self._is_reconciled:
            changes["token_digest"] = self._token_digest
        if not model.lineage:
            changes["version_0_digest"] = model.digest
        await self.directory.save_schema(
            received.schema, version=model.version, version_digest=model.digest, **changes
        )
        if is_returned:
            self._returned_version = model.version
        if received.body is not None:
            self._model_cache.write_body(received.body)
            self.base_file.save_model(received.body)
        return model

    async def set_returned_version(self, version: int) -> None:
        """Record that the caller gets a model that was saved without `is_returned`."""
        await self.directory.update(base_version=max(version, self.directory.state.base_version or 0))
        self._returned_version = version

    async def _verify_federation(self, status: ClientStatus, timeout_s: float | None) -> dict[str, object]:
        """Return the changes of the state. Another federation has another token, which starts this check."""
        state = self.directory.state
        if state.token_digest == self._token_digest or not state.generation:
            return {}
        known_digests = {0: state.version_0_digest or state.initial_digest}
        # A version from before a restore may be lost, which the cluster can tell only after its backfill.
        if (
            state.version is not None
            and state.version_digest
            and status.version <= state.version + _MIN_RESTORE_JUMP
        ):
            known_digests[state.version] = state.version_digest
        for version, expected in known_digests.items():
            if expected is not None:
                with suppress(ExpiredError, NotFoundError):  # The retention or a restore has removed it.
                    info = await self.fetch_model_info(version, timeout_s)
                    if version == 0 and info.digest != expected:
                        shapes = await self.shapes.fetch_shapes(timeout_s)
                        if any(shape.initial_digest == expected for shape in shapes):
                            continue
                    check_version_digest(self.directory, version, info.digest, expected)
        changes: dict[str, object] = {"token_digest": self._token_digest}
        if state.format_version == 1 and not state.acknowledged_sequence:
            changes["tensors"] = ()  # Release 0.1.0 saved the tensors of an `int8` federation as plain ones.
        return changes

    def _load_cached_model(self) -> tuple[Model, Schema] | None:
        """Return None if the cache is missing, corrupt or below the version floor."""
        try:
            return parse_current_model(self.directory, self._model_cache.read_body())
        except FedkinError:
            return None
