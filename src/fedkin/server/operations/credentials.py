"""An administrator's operations on clients: enrollment, revocation and erasure. Each one can be retried."""

import asyncio
import itertools
import re
from collections.abc import Iterable, Mapping

import numpy as np
from msgspec.structs import replace

from fedkin.ledger.history.piece import DamagedPieceError
from fedkin.ledger.history.rows import UPLOADS
from fedkin.ledger.records import (
    CredentialChange,
    CredentialRecord,
    ErasedInputsRecord,
    ErasureRecord,
    HistoryKey,
    Record,
)
from fedkin.ledger.rules.erasure import find_current_inputs, is_erasure_incomplete
from fedkin.ledger.state import Client, Federation
from fedkin.protocol.admin import CredentialState, CredentialsUpdate
from fedkin.protocol.errors import ConflictError, InvalidRequestError, NotFoundError, UnavailableError
from fedkin.protocol.names import validate_name
from fedkin.server.operations.admin import AdminService
from fedkin.server.operations.partitions import plan_enrollment, plan_repetition
from fedkin.server.operations.preconditions import (
    Precondition,
    check_generation,
    create_repetition_error,
    report_partial_change,
)
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import compute_counter_floor, get_time_ms, was_restored

MAX_CLIENTS_PER_FEDERATION = 1_000_000
_CLIENTS_PER_STEP = 2**17
_EARLIEST_TIME_MS = 0
"""Of an enrollment during a suspension. It must not replace a credential that the backup merely lacks."""
_TOKEN_HASH_PATTERN = re.compile(r"[0-9a-f]{64}")


class CredentialService:
    def __init__(self, context: NodeContext, admin: AdminService) -> None:
        self._context = context
        self._admin = admin

    async def set_credentials(self, name: str, update: CredentialsUpdate, precondition: Precondition) -> None:
        """Enroll clients. A client that already has another credential is a conflict, unless `replace`."""
        federation = await self._admin.read_changeable_federation(name, precondition)
        is_suspended, changes = federation.lifecycle.phase == "suspended", []
        for client_id, token_hash in update.token_hashes.items():
            _validate_credential(client_id, token_hash)
            client, expected = federation.clients.get(client_id), update.expected_generations.get(client_id)
            generation = client.credential_generation if client else 0
            # During a suspension even the same token is a change, which outranks the logged ones.
            is_override = is_suspended and update.replace and expected in (None, generation)
            if client and client.token_hash == token_hash and not is_override:
                continue
            if client and not update.replace:
                raise ConflictError(
                    f"client {client_id!r} is already enrolled; rotate its credential to replace it"
                )
            check_generation(f"the credential of client {client_id!r}", generation, expected)
            if client and expected is None and client.has_retired_token(token_hash):
                raise create_repetition_error(
                    f"client {client_id!r} has had this token before", "expected_generations"
                )
            if client and not client.token_hash and is_erasure_incomplete(client):
                raise ConflictError(
                    f"client {client_id!r} is not readmitted, because it still has the copied model from "
                    "before its erasure: first run 'fedkin cluster finalize'"
                )
            time_ms = _EARLIEST_TIME_MS if is_suspended and not update.replace else None
            changes.append(CredentialChange(client_id, generation, token_hash, time_ms))
        new_count = sum(client_id not in federation.clients for client_id in update.token_hashes)
        if len(federation.clients) + new_count > MAX_CLIENTS_PER_FEDERATION:
            raise InvalidRequestError(f"a federation has at most {MAX_CLIENTS_PER_FEDERATION} clients")
        partitions = plan_enrollment(federation, update.token_hashes, update.partition)
        await self._commit_credentials(federation, federation.lifecycle.history_key, changes, *partitions)

    async def revoke_client(self, name: str, client_id: str, precondition: Precondition) -> None:
        """Invalidate the client's token, and exclude its upload from new models."""
        federation, client = await self._read_client(name, client_id, precondition)
        if client.token_hash or precondition.generation in (None, client.credential_generation):
            await self._commit_revocation(federation, client, precondition)

    async def erase_client(self, name: str, client_id: str, precondition: Precondition) -> list[str]:
        """Revoke the client and erase its data. Return the clients whose models have an erased input."""
        dependent_ids = await self._erase_client(name, client_id, precondition)
        client = self._context.registry.get_runtime(name).federation.clients.get(client_id)
        if client and client.has_copied_model and self._context.state.cluster.level < 2:
            raise ConflictError(
                f"client {client_id!r} is revoked, but its copied model stays until 'fedkin cluster "
                "finalize', which completes this erasure"
            )
        return dependent_ids

    async def _erase_client(self, name: str, client_id: str, precondition: Precondition) -> list[str]:
        federation, client = await self._read_client(name, client_id, precondition)
        history, generation = federation.lifecycle.history_key, client.credential_generation
        is_readmitted = client.token_hash or client.highest_sequence > client.erased_sequence
        if (
            precondition.generation is None
            and is_readmitted
            and (client.erased_time_ms or client.erased_sequence)
        ):
            raise create_repetition_error(
                f"client {client_id!r} was erased and readmitted", "history_id and generation"
            )
        change_count = 0 if precondition.generation is None else generation - precondition.generation
        is_erased = 0 < client.erased_time_ms == client.credential_time_ms
        # An earlier attempt of the same request may have committed the revocation, or both steps.
        if change_count > 1 and is_erased and not client.token_hash:
            return self.list_dependent_ids(name)
        erased_time_ms, sequence = client.erased_time_ms, client.highest_sequence

        def is_revoked_concurrently() -> bool:
            """Whether another revocation or erasure has come first, and the client has no new data."""
            return (
                self._context.state.federations.get(name) is federation
                and federation.lifecycle.history_key == history
                and client.credential_generation > generation
                and (client.token_hash, client.highest_sequence) == (None, sequence)
            )

        if change_count != 1 or client.token_hash:
            try:
                await self._commit_revocation(federation, client, precondition)
            except UnavailableError:
                if not is_revoked_concurrently():
                    raise
            generation, sequence = generation + 1, client.highest_sequence
        with report_partial_change():
            while True:
                upload_ids, others = await self._find_inputs(federation, history, client)
                try:
                    await self._admin.commit_record(
                        ErasureRecord(name, client_id, generation, upload_ids, get_time_ms(), False, history),
                        *others,
                    )
                except UnavailableError:
                    if not is_revoked_concurrently():
                        raise
                    if client.erased_time_ms == erased_time_ms:
                        generation = client.credential_generation
                        continue
                return self.list_dependent_ids(name)

    async def repeat_changes(
        self,
        name: str,
        states: Mapping[str, CredentialState],
        precondition: Precondition,
        archived_override_ids: Iterable[str] = (),
    ) -> list[str]:
        """Apply those of `states` that are later than a suspended federation's. Return as `erase_client`.

        They keep their times, so an interruption changes no result, and logs can be applied in any order.
        Missing clients get their indexes in the order of `states`.
        """
        federation = await self._admin.read_federation(name)
        precondition.check_history(self._context, federation)
        lifecycle = federation.lifecycle
        if lifecycle.phase != "suspended":
            raise ConflictError(f"federation {name!r} is {lifecycle.phase}, expected suspended")
        history = lifecycle.history_key
        overriding_ids = set(lifecycle.overriding_client_ids).difference(archived_override_ids)
        steps: list[tuple[CredentialChange, int]] = []  # Each has the time of its erasure, or 0.
        for client_id, state in states.items():
            _validate_credential(client_id, state.token_hash)
            client = federation.clients.get(client_id)
            current = federation.get_credential(client_id)
            latest = current.add_logged_state(state, client_id in overriding_ids)
            change = CredentialChange(client_id, current.generation, latest.token_hash, latest.time_ms)
            if latest.erased_time_ms > current.erased_time_ms:
                steps.append((change, latest.erased_time_ms))
            # A revoked client that the backup lacks is added too, or an enrollment would readmit its file.
            elif not client or (latest.token_hash, latest.time_ms) != (current.token_hash, current.time_ms):
                steps.append((change, 0))
        with report_partial_change():
            for time_ms, group in itertools.groupby(steps, key=lambda step: step[1]):
                changes = [change for change, _ in group]
                if time_ms:
                    for change in changes:
                        await self._repeat_erasure(federation, history, change, states[change.client_id])
                else:
                    await self._commit_credentials(federation, history, changes)
            if partitions := plan_repetition(federation, states):
                await self._admin.commit_record(*(replace(each, history=history) for each in partitions))
        return self.list_dependent_ids(name)

    async def _read_client(
        self, name: str, client_id: str, precondition: Precondition
    ) -> tuple[Federation, Client]:
        federation = await self._admin.read_changeable_federation(name, precondition)
        if not (client := federation.clients.get(client_id)):
            raise NotFoundError(f"client {client_id!r} is not enrolled in federation {name!r}")
        return federation, client

    async def _commit_revocation(
        self, federation: Federation, client: Client, precondition: Precondition
    ) -> None:
        """Even that of a revoked client is a change: it excludes a readmission that is late or logged."""
        generation = client.credential_generation
        check_generation(
            f"the credential of client {client.client_id!r}", generation, precondition.generation
        )
        change = CredentialChange(client.client_id, generation, None)
        await self._commit_credentials(federation, federation.lifecycle.history_key, [change])

    async def _commit_credentials(
        self, federation: Federation, history: HistoryKey, changes: list[CredentialChange], *others: Record
    ) -> None:
        if changes:
            await self._admin.commit_record(_create_credential_record(federation, history, changes), *others)

    async def _repeat_erasure(
        self, federation: Federation, history: HistoryKey, change: CredentialChange, state: CredentialState
    ) -> None:
        """One entry erases the client and sets its later credential, so no interruption separates them."""
        records: list[Record] = []
        generation, upload_ids = change.expected_generation, list[int]()
        if generation:
            client = federation.clients[change.client_id]
            upload_ids, records = await self._find_inputs(federation, history, client)
        else:
            records.append(_create_credential_record(federation, history, [replace(change, token_hash=None)]))
            generation = 1
        records += [
            ErasureRecord(
                federation.name,
                change.client_id,
                generation,
                upload_ids,
                state.erased_time_ms,
                True,
                history,
                state.erasure_floor_version,
            ),
            _create_credential_record(
                federation, history, [replace(change, expected_generation=generation + 1)]
            ),
        ]
        await self._admin.commit_record(*records)

    async def _find_inputs(
        self, federation: Federation, history: HistoryKey, client: Client
    ) -> tuple[list[int], list[Record]]:
        """Return the `upload_ids` of the client's `ErasureRecord`, and the other records of its entry."""
        replica, upload_ids = self._context.replica, []
        records: list[Record] = []
        if client.highest_sequence > client.erased_sequence:
            await replica.sync_history()
            try:
                upload_ids = await asyncio.to_thread(
                    replica.database.history.list_retained_ids, federation.name, client.client_id
                )
            except DamagedPieceError:
                statuses = self._context.peers.get_statuses()
                del statuses[self._context.config.node_index]
                if len(statuses) + 1 < self._context.peers.node_count or any(
                    each.is_repaired for each in statuses.values()
                ):
                    raise
                upload_ids, unknown_ids = await self._split_input_ids(federation, client)
                # Their models are rebuilt, but they stay valid inputs, since they may be other clients'.
                records.append(ErasedInputsRecord(federation.name, unknown_ids, history))
        # The client is revoked, and no new model takes its uploads, or the federation is suspended, and a new
        # model takes only its latest one.
        input_ids: set[int] = set()
        for start in range(0, len(federation.clients), _CLIENTS_PER_STEP):
            input_ids |= find_current_inputs(federation, upload_ids[:-1], start, start + _CLIENTS_PER_STEP)
            await asyncio.sleep(0)
        return sorted(input_ids) + upload_ids[-1:], records

    async def _split_input_ids(self, federation: Federation, client: Client) -> tuple[list[int], list[int]]:
        """Return the client's inputs of current models, and the superseded ones with unreadable receipts."""
        history, table = self._context.replica.database.history, federation.table
        rows = table.columns[: table.client_count]
        input_ids = np.append(table.list_neighbor_ids(0, len(rows))[0], rows["model"]["own_upload_id"])
        input_ids = np.setdiff1d(input_ids[input_ids > 0], rows["upload"]["upload_id"])
        is_unreadable = np.zeros(len(input_ids), bool)
        for piece in history.store.list_damaged_pieces():
            if piece.table is UPLOADS and piece.info.federation_id == federation.federation_id:
                is_unreadable |= (piece.first_key <= input_ids) & (input_ids <= piece.last_key)
        uploads = await asyncio.to_thread(
            history.find_uploads, input_ids[~is_unreadable].tolist(), federation.name
        )
        own_ids = [
            each.upload_id
            for each in (*uploads, client.upload)
            if each and each.client_id == client.client_id
        ]
        return own_ids, input_ids[is_unreadable].tolist()

    def list_dependent_ids(self, name: str) -> list[str]:
        federation = self._context.registry.get_runtime(name).federation
        (indexes,) = federation.table.columns["has_erased_input"].nonzero()
        return [federation.clients_by_index[index].client_id for index in indexes]


def _create_credential_record(
    federation: Federation, history: HistoryKey, changes: list[CredentialChange]
) -> CredentialRecord:
    floor = (
        max(compute_counter_floor(), federation.lifecycle.counter_floor) if was_restored(federation) else 0
    )
    return CredentialRecord(
        federation.name, changes, MAX_CLIENTS_PER_FEDERATION, get_time_ms(), floor, history
    )


def _validate_credential(client_id: str, token_hash: str | None) -> None:
    validate_name("client_id", client_id)
    if token_hash is not None and not _TOKEN_HASH_PATTERN.fullmatch(token_hash):
        raise InvalidRequestError(f"the token hash of client {client_id!r} is not a hexadecimal SHA-256")
