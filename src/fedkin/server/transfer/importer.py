"""Checks what an import sends, stores its payloads and commits its rows. Every step can be repeated."""

import asyncio
import itertools
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import msgspec

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import (
    HistoryKey,
    ImportedUpload,
    ImportPageRecord,
    ImportRowsRecord,
    ImportUploadsRecord,
    Record,
    UploadRecord,
)
from fedkin.ledger.rules.ages import find_age
from fedkin.ledger.rules.export_checks import check_batch, check_export_definition, decode_rows
from fedkin.ledger.rules.imports import check_rows
from fedkin.ledger.rules.validation import VALIDATION_ERRORS
from fedkin.ledger.state import Federation, ImportProgress
from fedkin.protocol.errors import ConflictError, InvalidRequestError, UnavailableError
from fedkin.protocol.schema import view_bytes
from fedkin.protocol.transfer import ExportDefinition, ExportedUpload, ImportStatus, PageRows, UploadBatch
from fedkin.server.node import Node
from fedkin.server.operations.admin import create_deletion_record
from fedkin.server.operations.preconditions import Precondition
from fedkin.server.state.phases import get_history_id
from fedkin.server.transfer.conversion import check_required_uploads, convert_rows

_RECORD_BYTES = 512 * 2**10
_PREDECESSOR_TIMEOUT_S = 10.0


class Importer:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._context = node.context

    async def start_import(
        self, definition: ExportDefinition, replaced_history_id: str, precondition: Precondition
    ) -> ImportStatus:
        """Create the federation in the phase `importing`, or return the progress of the same import."""
        with _reject_invalid():
            schema = await asyncio.to_thread(check_export_definition, definition)
        await self._node.admin.wait_until_current()
        name, source_id, state = definition.name, definition.source_id, self._context.state
        old, deletions = state.federations.get(name), []
        precondition.check_history(self._context, old)
        if old and self._get_history_id(old) == replaced_history_id:
            deletions = [create_deletion_record(old)]
        if deletions or not old:
            payload, settings = view_bytes(definition.initial_payload), definition.settings
            await self._node.admin.commit_creation(
                name,
                schema.declared,
                payload,
                settings,
                definition.origin_id,
                source_id,
                deletions,
                definition.branches,
            )
        federation = self._context.registry.get_runtime(name).federation
        if (progress := self._get_progress(name, federation.lifecycle.history_key)).source_id != source_id:
            raise ConflictError(
                f"federation {name!r} already exists in this cluster, as an unfinished import from another "
                "source: finish it, or end it with 'move --cancel' or 'fedkin federation delete' here"
            )
        history_id = self._get_history_id(federation)
        return ImportStatus(source_id, progress.last_source_upload_id, progress.cursor, history_id)

    async def import_uploads(self, name: str, batch: UploadBatch, precondition: Precondition) -> None:
        """Concurrent batches store their payloads in parallel, and then commit in order."""
        history = (await self._read_federation(name, precondition)).lifecycle.history_key
        last_id = self._get_progress(name, history).last_source_upload_id
        uploads = [upload for upload in batch.uploads if upload.upload_id > last_id]
        runtime = self._context.registry.get_runtime(name)
        with _reject_invalid():
            await asyncio.to_thread(check_batch, runtime.schema, batch)
        records = {upload.upload_id: _create_upload_record(name, upload) for upload in uploads}
        payloads = {key: view_bytes(payload) for key in records if (payload := batch.payloads.get(key))}
        stored = await self._node.coordinator.store_payloads(runtime, list(payloads.values()))
        for upload_id, each in zip(payloads, stored, strict=True):
            records[upload_id] = msgspec.structs.replace(records[upload_id], **each)
        await self._wait_for_upload(name, history, batch.after_upload_id)
        imported = [
            ImportedUpload(
                key,
                each.receipt.round_id,
                each.ordinal,
                record,
                batch.is_lost(each),
                each.gap_start,
                each.expiry_age_s,
            )
            for each, (key, record) in zip(uploads, records.items(), strict=True)
        ]
        await self._commit_record(ImportUploadsRecord(name, batch.after_upload_id, imported, history))

    async def import_rows(self, name: str, rows: PageRows, precondition: Precondition) -> None:
        """A page counts as complete, which permits the import's end, only if every model can be served."""
        federation = await self._read_federation(name, precondition)
        history = federation.lifecycle.history_key
        replica, progress = self._context.replica, self._get_progress(name, history)
        with _reject_invalid():
            models, clients = await asyncio.to_thread(decode_rows, name, federation.settings, rows)
            await replica.sync_history()
            models, clients = await asyncio.to_thread(
                convert_rows, replica.database, name, progress, models, clients
            )
            check_rows(federation, [], clients)
        # A lineage expires by its position here, so each age needs an entry of its own.
        for age_s, run in itertools.groupby(models, lambda each: find_age(rows.model_ages, each.round_id)):
            for group in _encode_rows(list(run)):
                await self._commit_record(ImportRowsRecord(name, group, [], history, age_s))
        for group in _encode_rows(clients):
            await self._commit_record(ImportRowsRecord(name, [], group, history))
        if rows.is_complete:
            await self._check_complete(name, rows.summary.client_count)
        await self._commit_record(
            ImportPageRecord(
                name, rows.summary, rows.next_cursor, rows.is_complete, history, rows.upload_ages
            )
        )

    async def _check_complete(self, name: str, client_count: int) -> None:
        replica = self._context.replica
        await replica.sync_history()
        clients = self._context.registry.get_runtime(name).federation.clients_by_index.copy()
        with _reject_invalid():
            if len(clients) != client_count:
                raise ValueError(f"it has {len(clients)} clients, expected {client_count}")
            await asyncio.to_thread(check_required_uploads, replica.database, name, clients)

    async def _read_federation(self, name: str, precondition: Precondition) -> Federation:
        federation = await self._node.admin.read_federation(name)
        precondition.check_history(self._context, federation)
        return federation

    def _get_history_id(self, federation: Federation) -> str:
        return get_history_id(self._context.config.cluster_id, self._context.state, federation)

    def _get_progress(self, name: str, history: HistoryKey) -> ImportProgress:
        lifecycle = self._context.registry.get_runtime(name).federation.lifecycle
        if lifecycle.history_key != history:
            raise ConflictError(f"the import of federation {name!r} was replaced meanwhile")
        if lifecycle.phase != "importing" or not lifecycle.imported:
            raise ConflictError(
                f"federation {name!r} already exists in this cluster, and is {lifecycle.phase}"
            )
        return lifecycle.imported

    async def _wait_for_upload(self, name: str, history: HistoryKey, source_upload_id: int) -> None:
        try:
            async with asyncio.timeout(_PREDECESSOR_TIMEOUT_S):
                while self._get_progress(name, history).last_source_upload_id < source_upload_id:
                    await self._context.ledger.wait_for_position(self._context.state.cluster.position + 1)
        except TimeoutError:
            raise UnavailableError(
                f"upload {source_upload_id} was not imported within {_PREDECESSOR_TIMEOUT_S} s"
            ) from None

    async def _commit_record(self, record: Record) -> None:
        verdict = (await self._context.ledger.commit(record)).verdict
        if verdict is Verdict.INVALID:
            raise InvalidRequestError(f"the import is invalid: {verdict.value}")
        if verdict not in (Verdict.APPLIED, Verdict.DUPLICATE):
            raise UnavailableError(f"the ledger rejected a part of the import: {verdict.value}")


@contextmanager
def _reject_invalid() -> Iterator[None]:
    try:
        yield
    except VALIDATION_ERRORS as error:
        raise InvalidRequestError(f"the import is invalid: {error}") from error


def _create_upload_record(name: str, upload: ExportedUpload) -> UploadRecord:
    """Return a record without fragments."""
    receipt = upload.receipt
    return UploadRecord(
        federation=name,
        client_id=receipt.client_id,
        credential_generation=0,
        sequence=receipt.sequence,
        digest=receipt.digest,
        attempt_id=b"",
        data_fragment_count=0,
        holder_incarnations={},
        received_at_s=upload.received_at_s,
        profile=b"",
        blend=None,
    )


def _encode_rows(rows: Sequence[msgspec.Struct]) -> Iterator[list[bytes]]:
    """Yield the encoded rows in groups that fit in a record."""
    group: list[bytes] = []
    size_bytes = 0
    for row in map(msgspec.msgpack.encode, rows):
        group.append(row)
        if (size_bytes := size_bytes + len(row)) >= _RECORD_BYTES:
            yield group
            group, size_bytes = [], 0
    if group:
        yield group
