"""The steps that an import shares with its backfill."""

import asyncio
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

import msgspec

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import ImportedUpload, Record, UploadRecord
from fedkin.ledger.rules.export_checks import check_batch
from fedkin.ledger.rules.validation import VALIDATION_ERRORS
from fedkin.protocol.errors import InvalidRequestError, UnavailableError
from fedkin.protocol.schema import view_bytes
from fedkin.protocol.transfer import ExportedUpload, UploadBatch
from fedkin.server.node import Node
from fedkin.server.state.context import NodeContext

_RECORD_BYTES = 512 * 2**10
_PREDECESSOR_TIMEOUT_S = 10.0


async def store_uploads(
    node: Node, name: str, batch: UploadBatch, uploads: list[ExportedUpload]
) -> list[ImportedUpload]:
    """Check `batch`, and make the payloads of its `uploads` durable."""
    runtime = node.context.registry.get_runtime(name)
    with reject_invalid():
        await asyncio.to_thread(check_batch, runtime.shapes, batch)
    records = {upload.upload_id: _create_upload_record(name, upload) for upload in uploads}
    payloads = {key: view_bytes(payload) for key in records if (payload := batch.payloads.get(key))}
    shape_indexes = [upload.shape_index for upload in uploads if upload.upload_id in payloads]
    stored = await node.coordinator.store_payloads(
        runtime, list(zip(shape_indexes, payloads.values(), strict=True))
    )
    for upload_id, each in zip(payloads, stored, strict=True):
        records[upload_id] = msgspec.structs.replace(records[upload_id], **each)
    return [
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


async def wait_for_upload(
    context: NodeContext, source_upload_id: int, get_last_id: Callable[[], int]
) -> None:
    try:
        async with asyncio.timeout(_PREDECESSOR_TIMEOUT_S):
            while get_last_id() < source_upload_id:
                await context.ledger.wait_for_position(context.state.cluster.position + 1)
    except TimeoutError:
        raise UnavailableError(
            f"upload {source_upload_id} was not imported within {_PREDECESSOR_TIMEOUT_S} s"
        ) from None


async def commit_import_record(context: NodeContext, record: Record) -> None:
    verdict = (await context.ledger.commit(record)).verdict
    if verdict is Verdict.INVALID:
        raise InvalidRequestError(f"the import is invalid: {verdict.value}")
    if verdict not in (Verdict.APPLIED, Verdict.DUPLICATE):
        raise UnavailableError(f"the ledger rejected a part of the import: {verdict.value}")


@contextmanager
def reject_invalid() -> Iterator[None]:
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


def encode_rows(rows: Sequence[msgspec.Struct]) -> Iterator[list[bytes]]:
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
