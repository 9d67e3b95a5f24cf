"""An administrator's operations on clients: enrollment, revocation and erasure. Each one can be retried."""

import asyncio
import re
from collections.abc import Mapping

from fedkin.ledger.records import (
    CredentialChange,
    CredentialRecord,
    ErasureRecord,
)
from fedkin.ledger.rules.erasure import find_current_inputs
from fedkin.ledger.state import Client, Federation
from fedkin.protocol.admin import CredentialState
from fedkin.protocol.errors import ConflictError, InvalidRequestError, NotFoundError, UnavailableError
from fedkin.protocol.names import validate_name
from fedkin.server.operations.admin import AdminService
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import compute_counter_floor, get_time_ms, was_restored

MAX_CLIENTS_PER_FEDERATION = 1_000_000
_CHANGES_PER_RECORD = 2000
_RECENT_ERASED_UPLOAD_COUNT = 256
_TOKEN_HASH_PATTERN = re.compile(r"[0-9a-f]{64}")


class CredentialService:
    def __init__(self, context: NodeContext, admin: AdminService) -> None:
        self._context = context
        self._admin = admin

    async def set_credentials(self, name: str, token_hashes: Mapping[str, str], replace: bool) -> None:
        """Enroll clients. A client that already has another credential is a conflict, unless `replace`."""
        federation = await self._admin.read_changeable_federation(name)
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
        federation = await self._admin.read_changeable_federation(name)
        if not (client := federation.clients.get(client_id)):
            raise NotFoundError(f"client {client_id!r} is not enrolled in federation {name!r}")
        if client.token_hash:
            change = CredentialChange(client_id, client.credential_generation, None)
            await self._commit_credentials(federation, [change])

    async def erase_client(self, name: str, client_id: str) -> list[str]:
        """Revoke the client and erase its data. Return the clients whose models have an erased input."""
        await self.revoke_client(name, client_id)
        federation = await self._admin.read_federation(name)
        if (client := federation.clients[client_id]).token_hash:
            raise UnavailableError(f"client {client_id!r} was readmitted during its erasure")
        await self._commit_erasure(federation, client, get_time_ms(), is_repeated=False)
        return self._list_dependent_ids(name)

    async def repeat_changes(self, name: str, states: Mapping[str, CredentialState]) -> list[str]:
        """Apply those of `states` that are later than a suspended federation's. Return as `erase_client`.

        They keep their times, so an interruption changes no result, and logs can be applied in any order.
        """
        federation = await self._admin.read_federation(name)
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
            await self._admin.commit_record(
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
        await self._admin.commit_record(
            ErasureRecord(name, client_id, generation, input_ids + recent_ids, time_ms, is_repeated)
        )

    def _list_dependent_ids(self, name: str) -> list[str]:
        federation = self._context.registry.get_runtime(name).federation
        return [each.client_id for each in federation.clients_by_index if each.has_erased_input]


def _validate_credential(client_id: str, token_hash: str | None) -> None:
    validate_name("client_id", client_id)
    if token_hash is not None and not _TOKEN_HASH_PATTERN.fullmatch(token_hash):
        raise InvalidRequestError(f"the token hash of client {client_id!r} is not a hexadecimal SHA-256")
