"""Releases up to 0.4.0 imported any text as a digest from a malformed backup, and no column can store it."""

import re
from contextlib import suppress
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from fedkin.ledger.records import ImportRowsRecord, ImportUploadsRecord, Record, UploadRecord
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


def normalize_client_digests(row: ClientRow) -> ClientRow:
    return replace(
        row,
        upload=row.upload and normalize_upload_digest(row.upload),
        model=row.model and normalize_model_digest(row.model),
    )


def normalize_record_digests(record: Record, format_version: int) -> Record:
    """A node that applies the record only after its upgrade must get the state of its migrated peers."""
    if format_version > _LAST_FORMAT_VERSION:
        return record
    if isinstance(record, ImportUploadsRecord):
        uploads = [replace(each, record=normalize_upload_digest(each.record)) for each in record.uploads]
        return replace(record, uploads=uploads)
    if isinstance(record, ImportRowsRecord):
        with suppress(msgspec.DecodeError, UnicodeError, RecursionError):  # Its rule rejects it.
            models = (
                normalize_model_digest(msgspec.msgpack.decode(row, type=Model)) for row in record.models
            )
            clients = (
                normalize_client_digests(msgspec.msgpack.decode(row, type=ClientRow))
                for row in record.clients
            )
            encode = msgspec.msgpack.encode
            return replace(record, models=list(map(encode, models)), clients=list(map(encode, clients)))
    return record
