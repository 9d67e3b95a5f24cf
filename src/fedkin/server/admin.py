"""The operations of an administrator. Each one can be retried."""

import asyncio
import re
from collections.abc import Callable, Mapping

from fedkin.attention import validate_settings
from fedkin.ledger.records import (
    CredentialChange,
    CredentialRecord,
    DeletionRecord,
    FederationRecord,
    InitialChunkRecord,
    Record,
    SettingsRecord,
    create_attempt_id,
)
from fedkin.ledger.state import Federation
from fedkin.ledger.state_machine import Verdict
from fedkin.protocol.errors import ConflictError, InvalidRequestError, NotFoundError, UnavailableError
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.messages import FederationInfo, FederationSettings
from fedkin.protocol.names import validate_name
from fedkin.protocol.schema import Buffer, Bytes, Schema, compute_digest, load_parameters
from fedkin.server.context import NodeContext

MAX_FEDERATION_COUNT = 256
MAX_CLIENTS_PER_FEDERATION = 1_000_000
_CHUNK_BYTES = 512 * 2**10
_CHANGES_PER_RECORD = 2000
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
        await self._wait_until_current()
        context = self._context
        if name in context.state.cluster.deleted_federations:
            raise ConflictError(f"federation {name!r} was deleted, and its name cannot be used again")
        if name not in context.state.federations:
            if len(context.state.federations) >= MAX_FEDERATION_COUNT:
                raise InvalidRequestError(
                    f"the cluster has reached its limit of {MAX_FEDERATION_COUNT} federations"
                )
            attempt_id = create_attempt_id(context.state.cluster.position)
            for offset in range(0, len(payload), _CHUNK_BYTES):
                chunk = payload[offset : offset + _CHUNK_BYTES].tobytes()
                await self._commit(InitialChunkRecord(attempt_id, offset, chunk))
            outcome = await context.ledger.commit(
                FederationRecord(attempt_id, name, schema.tensors, digest, settings)
            )
            if name not in context.state.federations:
                raise UnavailableError(f"the ledger rejected the federation: {outcome.verdict.value}")
        info = _describe_federation(context.state.federations[name])
        if (info.tensors, info.initial_digest, info.settings) != (schema.tensors, digest, settings):
            raise ConflictError(
                f"federation {name!r} already exists with other initial parameters or settings"
            )
        return info

    async def delete_federation(self, name: str) -> None:
        """Delete a federation with all of its data, unless it is deleted already."""
        await self._wait_until_current()
        if name not in self._context.state.cluster.deleted_federations:
            self._context.registry.get_active_runtime(name)  # Raises for a name that was never used.
            await self._context.ledger.commit(DeletionRecord(name))

    async def list_federations(self) -> list[FederationInfo]:
        await self._wait_until_current()
        return [
            _describe_federation(federation)
            for _, federation in sorted(self._context.state.federations.items())
        ]

    async def get_federation(self, name: str) -> FederationInfo:
        return _describe_federation(await self._read_federation(name))

    async def update_settings(
        self, name: str, change: Callable[[FederationSettings], FederationSettings]
    ) -> FederationInfo:
        """Apply `change` to the current settings. The ledger rejects the result if they change meanwhile."""
        federation = await self._read_federation(name)
        settings = change(federation.settings)
        validate_settings(settings)
        if settings.encoding != federation.settings.encoding:
            raise InvalidRequestError(
                f"encoding is fixed at creation: federation {name!r} has {federation.settings.encoding!r}. "
                f"Create another federation to use {settings.encoding!r}"
            )
        await self._commit(SettingsRecord(name, federation.settings_generation, settings))
        return _describe_federation(federation)

    async def set_credentials(self, name: str, token_hashes: Mapping[str, str], replace: bool) -> None:
        """Enroll clients. A client that already has another credential is a conflict, unless `replace`."""
        federation = await self._read_federation(name)
        changes = []
        for client_id, token_hash in token_hashes.items():
            validate_name("client_id", client_id)
            if not _TOKEN_HASH_PATTERN.fullmatch(token_hash):
                raise InvalidRequestError(
                    f"the token hash of client {client_id!r} is not a hexadecimal SHA-256"
                )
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
        for start in range(0, len(changes), _CHANGES_PER_RECORD):
            await self._commit(CredentialRecord(name, changes[start : start + _CHANGES_PER_RECORD]))

    async def revoke_client(self, name: str, client_id: str) -> None:
        """Invalidate the client's token, and exclude its upload from new models."""
        if not (client := (await self._read_federation(name)).clients.get(client_id)):
            raise NotFoundError(f"client {client_id!r} is not enrolled in federation {name!r}")
        if client.token_hash:
            await self._commit(
                CredentialRecord(name, [CredentialChange(client_id, client.credential_generation, None)])
            )

    async def _wait_until_current(self) -> None:
        self._context.check_serving()
        await self._context.ledger.wait_until_current()

    async def _read_federation(self, name: str) -> Federation:
        await self._wait_until_current()
        return self._context.registry.get_active_runtime(name).federation

    async def _commit(self, record: Record) -> None:
        verdict = (await self._context.ledger.commit(record)).verdict
        if verdict is not Verdict.APPLIED:
            raise UnavailableError(f"the ledger rejected the change: {verdict.value}")


def _parse_initial_parameters(body: Buffer) -> tuple[Schema, Bytes, str]:
    parameters = load_parameters(bytes(body))
    schema = Schema.from_parameters(parameters)
    payload = schema.pack(parameters)
    schema.check_finite(payload)
    return schema, payload, compute_digest(payload)


def _describe_federation(federation: Federation) -> FederationInfo:
    definition = federation.definition
    return FederationInfo(
        definition.name,
        definition.tensors,
        definition.initial_digest,
        federation.settings,
        len(federation.clients),
    )
