"""Up to 0.4.0, an import accepted any digest and neighbor count, also those that no row can store."""

import re
from contextlib import suppress
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from fedkin.ledger.records import ImportRowsRecord, ImportUploadsRecord, Record, UploadRecord
from fedkin.ledger.row_types import MAX_NEIGHBOR_COUNT
from fedkin.ledger.state import ClientRow, Model, Upload

_VALID_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_ZERO_DIGEST = "0" * 64
"""Like the text that it replaces, it matches no payload."""
_LAST_FORMAT_VERSION = 6
"""Of the log entries of those releases."""

_Upload = TypeVar("_Upload", Upload, UploadRecord)


def normalize_upload_digest(upload: _Upload) -> _Upload:
    return upload if _VALID_DIGEST_PATTERN.fullmatch(upload.digest) else replace(upload, digest=_ZERO_DIGEST)


def normalize_model_digest(model: Model) -> Model:
    if _VALID_DIGEST_PATTERN.fullmatch(model.blend.digest):
        return model
    return replace(model, blend=replace(model.blend, digest=_ZERO_DIGEST))


def normalize_client_row(row: ClientRow) -> ClientRow:
    """A model with too many neighbors is dropped, so the next read builds one from the latest upload."""
    if row.model and _has_excess_neighbors(row.model):
        versions = {"base_version": row.version + 1, "erasure_base_version": row.first_unerased_version}
        row = replace(row, model=None, has_erased_input=False, **versions)
    return replace(
        row,
        upload=row.upload and normalize_upload_digest(row.upload),
        model=row.model and normalize_model_digest(row.model),
    )


def _has_excess_neighbors(model: Model) -> bool:
    return len(model.blend.neighbor_upload_ids) // 8 > MAX_NEIGHBOR_COUNT


def normalize_record_digests(record: Record, format_version: int) -> Record:
    """A node that applies the record only after its upgrade must get the state of its migrated peers."""
    if format_version > _LAST_FORMAT_VERSION:
        return record
    if isinstance(record, ImportUploadsRecord):
        uploads = [replace(each, record=normalize_upload_digest(each.record)) for each in record.uploads]
        return replace(record, uploads=uploads)
    if isinstance(record, ImportRowsRecord):
        with suppress(msgspec.DecodeError, UnicodeError, RecursionError):  # Its rule rejects it.
            decoded = (msgspec.msgpack.decode(row, type=Model) for row in record.models)
            models = (normalize_model_digest(each) for each in decoded if not _has_excess_neighbors(each))
            clients = (
                normalize_client_row(msgspec.msgpack.decode(row, type=ClientRow)) for row in record.clients
            )
            encode = msgspec.msgpack.encode
            return replace(record, models=list(map(encode, models)), clients=list(map(encode, clients)))
    return record
