"""Checks what an import sends, stores its payloads and commits its rows. Every step can be repeated."""

import asyncio
from array import array
from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from fedkin.attention import Attention, validate_settings
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import (
    ImportedUpload,
    ImportPageRecord,
    ImportRowsRecord,
    ImportUploadsRecord,
    Record,
    UploadRecord,
)
from fedkin.ledger.rules.imports import CLIENT_DECODER, MODEL_DECODER
from fedkin.ledger.state import Client, ImportProgress, Model
from fedkin.protocol.errors import ConflictError, InvalidRequestError, UnavailableError
from fedkin.protocol.names import validate_name, validate_sequence
from fedkin.protocol.schema import Schema, compute_digest, view_bytes
from fedkin.protocol.transfer import ExportDefinition, ExportedUpload, ImportStatus, PageRows, UploadBatch
from fedkin.server.node import Node

_RECORD_BYTES = 512 * 2**10
_PREDECESSOR_TIMEOUT_S = 10.0


class Importer:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._context = node.context

    async def start_import(self, definition: ExportDefinition) -> ImportStatus:
        """Create the federation in the phase `importing`, or return the progress of the same import."""
        body = Schema(definition.tensors).header + definition.initial_payload
        name, source_id = definition.name, definition.source_id
        await self._node.admin.create_federation(name, body, definition.settings, source_id)
        progress = self._get_progress(name)
        return ImportStatus(source_id, progress.last_source_upload_id, progress.cursor)

    async def import_uploads(self, name: str, batch: UploadBatch) -> None:
        """Concurrent batches store their payloads in parallel, and then commit in order."""
        await self._node.admin.read_federation(name)
        last_id = self._get_progress(name).last_source_upload_id
        uploads = [upload for upload in batch.uploads if upload.upload_id > last_id]
        runtime = self._context.registry.get_runtime(name)
        if sizes := set(map(len, batch.payloads.values())) - {runtime.schema.size_bytes}:
            raise InvalidRequestError(
                f"a payload has {min(sizes)} bytes, expected {runtime.schema.size_bytes}"
            )
        records = await asyncio.to_thread(_create_upload_records, name, uploads, batch.payloads)
        stored_ids = [upload_id for upload_id in records if upload_id in batch.payloads]
        stored = await self._node.coordinator.store_payloads(
            runtime,
            [view_bytes(batch.payloads[upload_id]) for upload_id in stored_ids],
        )
        for upload_id, each in zip(stored_ids, stored, strict=True):
            records[upload_id] = msgspec.structs.replace(records[upload_id], **each._asdict())
        await self._wait_for_upload(name, batch.after_upload_id)
        imported = [
            ImportedUpload(each.upload_id, each.receipt.round_id, each.ordinal, records[each.upload_id])
            for each in uploads
        ]
        await self._commit(ImportUploadsRecord(name, batch.after_upload_id, imported))

    async def import_rows(self, name: str, rows: PageRows) -> None:
        validate_settings(rows.summary.settings)
        await self._node.admin.read_federation(name)
        for group in _split_rows(rows.models):
            await self._commit(ImportRowsRecord(name, self._convert_models(name, group), []))
        for group in _split_rows(rows.clients):
            await self._commit(ImportRowsRecord(name, [], self._convert_clients(name, group)))
        await self._commit(ImportPageRecord(name, rows.summary, rows.next_cursor, rows.is_complete))

    def _convert_models(self, name: str, rows: list[bytes]) -> list[bytes]:
        progress = self._get_progress(name)
        try:
            models = [_convert_model(name, progress, MODEL_DECODER.decode(row)) for row in rows]
        except (msgspec.DecodeError, ValueError, TypeError) as error:
            raise InvalidRequestError(f"a model of the import is invalid: {error}") from error
        return list(map(msgspec.msgpack.encode, models))

    def _convert_clients(self, name: str, rows: list[bytes]) -> list[bytes]:
        runtime = self._context.registry.get_runtime(name)
        # Every node would fail at a committed profile that is invalid, so each is tried on a scratch index.
        attention = Attention(runtime.federation.settings, runtime.attention.sketcher)
        try:
            clients = [self._convert_client(name, CLIENT_DECODER.decode(row)) for row in rows]
            for client in clients:
                if client.upload:
                    attention.set_profile(0, client.profile, client.upload.ordinal)
        except (msgspec.DecodeError, ValueError, TypeError) as error:
            raise InvalidRequestError(f"a client of the import is invalid: {error}") from error
        return list(map(msgspec.msgpack.encode, clients))

    def _convert_client(self, name: str, client: Client) -> Client:
        validate_name("client_id", client.client_id)
        progress = self._get_progress(name)
        if client.index < 0:
            raise ValueError(f"client {client.client_id!r} has the index {client.index}")
        if client.model:
            client.model = _convert_model(name, progress, client.model)
        if client.upload:
            upload_id = progress.get_upload_id(client.upload.upload_id)
            if not (uploads := self._context.replica.find_uploads([upload_id])):
                self._context.replica.check_history_complete()
                raise ValueError(f"the latest upload of client {client.client_id!r} is not imported")
            # If its bytes expired after the page was read, the client has changed, and a later page has it.
            client.upload = uploads[0] if uploads[0].attempt_id else None
        return client

    def _get_progress(self, name: str) -> ImportProgress:
        lifecycle = self._context.registry.get_runtime(name).federation.lifecycle
        if lifecycle.phase != "importing" or not lifecycle.imported:
            raise ConflictError(
                f"federation {name!r} already exists in this cluster, and is {lifecycle.phase}"
            )
        return lifecycle.imported

    async def _wait_for_upload(self, name: str, source_upload_id: int) -> None:
        try:
            async with asyncio.timeout(_PREDECESSOR_TIMEOUT_S):
                while self._get_progress(name).last_source_upload_id < source_upload_id:
                    await self._context.ledger.wait_for_position(self._context.state.cluster.position + 1)
        except TimeoutError:
            raise UnavailableError(
                f"upload {source_upload_id} was not imported within {_PREDECESSOR_TIMEOUT_S} s"
            ) from None

    async def _commit(self, record: Record) -> None:
        verdict = (await self._context.ledger.commit(record)).verdict
        if verdict not in (Verdict.APPLIED, Verdict.DUPLICATE):
            raise UnavailableError(f"the ledger rejected a part of the import: {verdict.value}")


def _create_upload_records(
    name: str, uploads: list[ExportedUpload], payloads: dict[int, bytes]
) -> dict[int, UploadRecord]:
    """Return records without fragments, by source upload id."""
    records: dict[int, UploadRecord] = {}
    for upload in uploads:
        receipt, payload = upload.receipt, payloads.get(upload.upload_id)
        validate_name("client_id", receipt.client_id)
        validate_sequence(receipt.sequence)
        if upload.upload_id <= next(reversed(records), 0):
            raise InvalidRequestError(f"upload {upload.upload_id} of the batch is out of order")
        if payload is not None and compute_digest(payload) != receipt.digest:
            raise InvalidRequestError(
                f"upload {receipt.sequence} of client {receipt.client_id!r} differs from its digest"
            )
        records[upload.upload_id] = UploadRecord(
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
    return records


def _convert_model(name: str, progress: ImportProgress, model: Model) -> Model:
    own_id, *neighbor_ids = map(progress.get_upload_id, model.get_upload_ids())
    blend = replace(model.blend, neighbor_upload_ids=array("q", neighbor_ids).tobytes(), node_index=None)
    return replace(model, federation=name, own_upload_id=own_id, blend=blend)


def _split_rows(rows: list[bytes]) -> Iterator[list[bytes]]:
    group: list[bytes] = []
    size_bytes = 0
    for row in rows:
        group.append(row)
        if (size_bytes := size_bytes + len(row)) >= _RECORD_BYTES:
            yield group
            group, size_bytes = [], 0
    if group:
        yield group
