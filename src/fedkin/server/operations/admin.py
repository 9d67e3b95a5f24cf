"""The operations of an administrator. Each one can be retried."""

import asyncio
import re
import secrets
from collections.abc import Callable, Mapping, Sequence

from fedkin.attention import validate_settings
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import (
    CredentialChange,
    CredentialRecord,
    DeletionRecord,
    ErasureRecord,
    FederationRecord,
    InitialChunkRecord,
    Record,
    SettingsRecord,
    create_attempt_id,
)
from fedkin.ledger.rules.erasure import find_current_inputs
from fedkin.ledger.state import Client, Federation
from fedkin.protocol.admin import CredentialState
from fedkin.protocol.errors import ConflictError, InvalidRequestError, NotFoundError, UnavailableError
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.messages import MAX_CATALOG_FINGERPRINT_COUNT, FederationInfo, FederationSettings
from fedkin.protocol.names import validate_name
from fedkin.protocol.schema import Buffer, Bytes, Schema, compute_digest, load_parameters
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import check_not_moved, compute_counter_floor, get_time_ms, was_restored

MAX_FEDERATION_COUNT = 256
MAX_CLIENTS_PER_FEDERATION = 1_000_000
_CHUNK_BYTES = 512 * 2**10
_CHANGES_PER_RECORD = 2000
_RECENT_ERASED_UPLOAD_COUNT = 256
_TOKEN_HASH_PATTERN = re.compile(r"[0-9a-f]{64}")


class AdminService:
    def __init__(self, context: NodeContext) -> None:
        self._context = context

    async def create_federation(
        self, name: str, body: Buffer, settings: FederationSettings
    ) -> FederationInfo:
        """Create a federation, or return it if it exists with the same initial parameters and settings."""
        validate_name("federation", name)
        validate_settings(settings)
        schema, payload, digest = await asyncio.to_thread(_parse_initial_parameters, body)
        await asyncio.to_thread(create_schema, settings.encoding, schema, payload)  # Checks the tensor names.
        await self.wait_until_current()
        if name in self._context.state.cluster.deleted_federations:
            raise ConflictError(f"federation {name!r} was deleted, and its name cannot be used again")
        if name not in self._context.state.federations:
            await self.commit_creation(name, schema, payload, settings, secrets.token_hex(16))
        info = _describe_federation(self._context.registry.get_runtime(name).federation)
        if (info.tensors, info.initial_digest, info.settings) != (schema.tensors, digest, settings):
            raise ConflictError(
                f"federation {name!r} already exists with other initial parameters or settings"
            )
        return info

    async def commit_creation(
        self,
        name: str,
        schema: Schema,
        payload: Bytes,
        settings: FederationSettings,
        origin_id: str,
        source_id: str | None = None,
        deletions: Sequence[DeletionRecord] = (),
    ) -> None:
        """`deletions` share the creation's entry, so that no client finds the name deleted in between."""
        context = self._context
        if len(context.state.federations) - len(deletions) >= MAX_FEDERATION_COUNT:
            raise _create_federation_limit_error()
        digest = await asyncio.to_thread(compute_digest, payload)
        attempt_id = create_attempt_id(context.state.cluster.position)
        for offset in range(0, len(payload), _CHUNK_BYTES):
            chunk = payload[offset : offset + _CHUNK_BYTES].tobytes()
            await self._commit(InitialChunkRecord(attempt_id, offset, chunk))
        record = FederationRecord(
            attempt_id,
            name,
            schema.tensors,
            digest,
            settings,
            MAX_FEDERATION_COUNT,
            source_id,
            origin_id,
            get_time_ms(),
        )
        *_, outcome = await context.ledger.commit_all([*deletions, record])
        if outcome.verdict is Verdict.LIMIT_REACHED:
            raise _create_federation_limit_error()
        if name not in context.state.federations:
            raise UnavailableError(f"the ledger rejected the federation: {outcome.verdict.value}")

    async def delete_federation(self, name: str) -> None:
        """Delete a federation with all of its data, unless it is deleted already."""
        await self.wait_until_current()
        if name not in self._context.state.cluster.deleted_federations:
            lifecycle = self._context.registry.get_runtime(name).federation.lifecycle
            await self._commit(DeletionRecord(name, lifecycle.import_position, lifecycle.phase))

    async def list_federations(self) -> list[FederationInfo]:
        await self.wait_until_current()
        return [
            _describe_federation(federation)
            for _, federation in sorted(self._context.state.federations.items())
        ]

    async def get_federation(self, name: str) -> FederationInfo:
        return _describe_federation(await self.read_federation(name))

    async def get_initial_parameters(self, name: str) -> bytes:
        """Return a safetensors file."""
        definition = (await self.read_federation(name)).definition
        return Schema(definition.tensors).header + definition.initial_payload

    async def update_settings(
        self, name: str, change: Callable[[FederationSettings], FederationSettings]
    ) -> FederationInfo:
        """Apply `change` to the current settings. The ledger rejects the result if they change meanwhile."""
        federation = await self.read_changeable_federation(name)
        settings = change(federation.settings)
        validate_settings(settings)
        if settings.encoding != federation.settings.encoding:
            raise InvalidRequestError(
                f"encoding is fixed at creation: federation {name!r} has {federation.settings.encoding!r}. "
                f"Create another federation to use {settings.encoding!r}"
            )
        _check_catalog_extension(federation.settings, settings)
        await self._commit(SettingsRecord(name, federation.settings_generation, settings))
        return _describe_federation(federation)

    async def set_credentials(self, name: str, token_hashes: Mapping[str, str], replace: bool) -> None:
        """Enroll clients. A client that already has another credential is a conflict, unless `replace`."""
        federation = await self.read_changeable_federation(name)
        changes = []
        for client_id, token_hash in token_hashes.items():
            _validate_credential(client_id, token_hash)
            client = federation.clients.get(client_id)
            if client and client.token_hash == token_hash:
                continue
            if client and not replace:
                raise ConflictError(
                    f"client {client_id!r} is already enrolled; rotate its credential to replace it"
                )
            changes.append(
                CredentialChange(client_id, client.credential_generation if client else 0, token_hash)
            )
        if len(federation.clients.keys() | token_hashes.keys()) > MAX_CLIENTS_PER_FEDERATION:
            raise InvalidRequestError(f"a federation has at most {MAX_CLIENTS_PER_FEDERATION} clients")
        await self._commit_credentials(federation, changes)

    async def revoke_client(self, name: str, client_id: str) -> None:
        """Invalidate the client's token, and exclude its upload from new models."""
        federation = await self.read_changeable_federation(name)
        if not (client := federation.clients.get(client_id)):
            raise NotFoundError(f"client {client_id!r} is not enrolled in federation {name!r}")
        if client.token_hash:
            change = CredentialChange(client_id, client.credential_generation, None)
            await self._commit_credentials(federation, [change])

    async def erase_client(self, name: str, client_id: str) -> list[str]:
        """Revoke the client and erase its data. Return the clients whose models have an erased input."""
        await self.revoke_client(name, client_id)
        federation = await self.read_federation(name)
        if (client := federation.clients[client_id]).token_hash:
            raise UnavailableError(f"client {client_id!r} was readmitted during its erasure")
        await self._commit_erasure(federation, client, get_time_ms(), is_repeated=False)
        return self._list_dependent_ids(name)

    async def repeat_changes(self, name: str, states: Mapping[str, CredentialState]) -> list[str]:
        """Apply those of `states` that are later than a suspended federation's. Return as `erase_client`.

        They keep their times, so an interruption changes no result, and logs can be applied in any order.
        """
        federation = await self.read_federation(name)
        if federation.lifecycle.phase != "suspended":
            raise ConflictError(f"federation {name!r} is {federation.lifecycle.phase}, expected suspended")
        for client_id, state in states.items():
            _validate_credential(client_id, state.token_hash)
        # A revoked client that the backup lacks is added too, or an enrollment would readmit its old file.
        new_ids = [client_id for client_id in states if client_id not in federation.clients]
        await self._commit_credentials(federation, [CredentialChange(each, 0, None, 0) for each in new_ids])
        changes = []
        for client_id, state in states.items():
            client = federation.clients[client_id]
            latest = state.merge(client.get_credential())
            if latest.erased_time_ms > client.erased_time_ms:
                await self._commit_erasure(federation, client, latest.erased_time_ms, is_repeated=True)
            if (latest.token_hash, latest.time_ms) != (client.token_hash, client.credential_time_ms):
                generation = client.credential_generation
                changes.append(CredentialChange(client_id, generation, latest.token_hash, latest.time_ms))
        await self._commit_credentials(federation, changes)
        return self._list_dependent_ids(name)

    async def _commit_credentials(self, federation: Federation, changes: list[CredentialChange]) -> None:
        floor = compute_counter_floor() if was_restored(federation) else 0
        for start in range(0, len(changes), _CHANGES_PER_RECORD):
            group = changes[start : start + _CHANGES_PER_RECORD]
            await self._commit(
                CredentialRecord(federation.name, group, MAX_CLIENTS_PER_FEDERATION, get_time_ms(), floor)
            )

    async def _commit_erasure(
        self, federation: Federation, client: Client, time_ms: int, is_repeated: bool
    ) -> None:
        name, client_id, replica = federation.name, client.client_id, self._context.replica
        generation, upload_ids = client.credential_generation, []
        if client.highest_sequence > client.erased_sequence:
            await replica.sync_history()
            upload_ids = await asyncio.to_thread(replica.database.list_retained_ids, name, client_id)
        # A new model takes only latest uploads as neighbors, so older ones matter only if in use.
        recent_ids = upload_ids[-_RECENT_ERASED_UPLOAD_COUNT:]
        input_ids = find_current_inputs(federation, upload_ids[:-_RECENT_ERASED_UPLOAD_COUNT])
        await self._commit(
            ErasureRecord(name, client_id, generation, input_ids + recent_ids, time_ms, is_repeated)
        )

    def _list_dependent_ids(self, name: str) -> list[str]:
        federation = self._context.registry.get_runtime(name).federation
        return [each.client_id for each in federation.clients_by_index if each.has_erased_input]

    async def read_changeable_federation(self, name: str) -> Federation:
        """A pause is short, so it is left to the ledger's retryable verdict."""
        federation = await self.read_federation(name)
        check_not_moved(self._context.state, name)
        if federation.lifecycle.phase == "importing":
            raise ConflictError(f"federation {name!r} cannot be changed until its import is complete")
        return federation

    async def wait_until_current(self) -> None:
        self._context.check_serving()
        await self._context.ledger.wait_until_current()

    async def read_federation(self, name: str) -> Federation:
        await self.wait_until_current()
        return self._context.registry.get_runtime(name).federation

    async def _commit(self, record: Record) -> None:
        verdict = (await self._context.ledger.commit(record)).verdict
        if verdict is not Verdict.APPLIED:
            raise UnavailableError(f"the ledger rejected the change: {verdict.value}")


def _create_federation_limit_error() -> InvalidRequestError:
    return InvalidRequestError(f"the cluster has reached its limit of {MAX_FEDERATION_COUNT} federations")


def _validate_credential(client_id: str, token_hash: str | None) -> None:
    validate_name("client_id", client_id)
    if token_hash is not None and not _TOKEN_HASH_PATTERN.fullmatch(token_hash):
        raise InvalidRequestError(f"the token hash of client {client_id!r} is not a hexadecimal SHA-256")


def _parse_initial_parameters(body: Buffer) -> tuple[Schema, Bytes, str]:
    parameters = load_parameters(bytes(body))
    schema = Schema.from_parameters(parameters)
    payload = schema.pack(parameters)
    schema.check_finite(payload)
    return schema, payload, compute_digest(payload)


def _check_catalog_extension(current: FederationSettings, changed: FederationSettings) -> None:
    """Refuse all but appending one fingerprint, so that two extensions of one catalog cannot both succeed."""
    old, new = current.catalog_fingerprints or (), changed.catalog_fingerprints or ()
    if new not in (old, (*old, *new[-1:])[-MAX_CATALOG_FINGERPRINT_COUNT:]):
        raise ConflictError("catalog_fingerprints must be the current entries and at most one more")


def _describe_federation(federation: Federation) -> FederationInfo:
    definition = federation.definition
    return FederationInfo(
        definition.name,
        definition.tensors,
        definition.initial_digest,
        federation.settings,
        len(federation.clients),
        federation.lifecycle.phase,
    )
