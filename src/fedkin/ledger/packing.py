"""Converts single uploads and models to the bytes of their rows and back."""

import re
import struct
from typing import Any

from fedkin.ledger.client_row import Model, Upload
from fedkin.ledger.records import Blend
from fedkin.ledger.row_types import MAX_NEIGHBOR_COUNT, MODEL_ROW_DTYPE, UPLOAD_ROW_DTYPE, create_struct

UPLOAD_STRUCT = create_struct(UPLOAD_ROW_DTYPE)
MODEL_STRUCT = create_struct(MODEL_ROW_DTYPE)
NO_ATTEMPT_ID = bytes(16)
"""In the row of an upload that was imported after its bytes had expired."""
_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")


def pack_digest(digest: str) -> bytes:
    """Raises `ValueError` unless `digest` has 64 lowercase hexadecimal digits."""
    if not _DIGEST_PATTERN.fullmatch(digest):
        raise ValueError(f"digest is {digest!r:.80}, expected 64 lowercase hexadecimal digits")
    return bytes.fromhex(digest)


def pack_upload(upload: Upload, federation_id: int, client_index: int) -> bytes:
    """Raises `ValueError` if a field does not fit its column."""
    try:
        return UPLOAD_STRUCT.pack(
            upload.upload_id,
            federation_id,
            upload.sequence,
            upload.round_id,
            upload.ordinal,
            upload.received_at_s,
            upload.gap_start,
            pack_digest(upload.digest),
            upload.attempt_id,
            client_index,
            upload.holder_mask,
            upload.target_mask,
            upload.parity_count,
            upload.data_fragment_count,
        )
    except struct.error as error:
        raise ValueError(f"a field of upload {upload.upload_id} is out of range: {error}") from None


def unpack_upload(values: tuple[Any, ...], federation: str, client_id: str) -> Upload:
    """`values` are the fields of `UPLOAD_ROW_DTYPE`."""
    upload_id, _, sequence, round_id, ordinal, received_at_s, gap_start, digest, attempt_id = values[:9]
    holder_mask, target_mask, parity_count, data_fragment_count = values[10:]
    return Upload(
        upload_id,
        federation,
        client_id,
        sequence,
        round_id,
        digest.hex(),
        b"" if attempt_id == NO_ATTEMPT_ID else attempt_id,
        data_fragment_count,
        ordinal,
        received_at_s,
        target_mask,
        parity_count,
        holder_mask,
        gap_start,
    )


def pack_model(model: Model, federation_id: int, client_index: int) -> bytes:
    """Return the row without the neighbors. Raises `ValueError` if a field does not fit its column."""
    blend = model.blend
    if (neighbor_count := len(blend.neighbor_upload_ids) // 8) > MAX_NEIGHBOR_COUNT:
        raise ValueError(f"a model has {neighbor_count} neighbors; the limit is {MAX_NEIGHBOR_COUNT}")
    try:
        return MODEL_STRUCT.pack(
            federation_id,
            model.version,
            model.round_id,
            model.own_upload_id,
            model.time_ms,
            blend.omitted_weight,
            pack_digest(blend.digest),
            client_index,
            neighbor_count,
            -1 if blend.node_index is None else blend.node_index,
        )
    except struct.error as error:
        raise ValueError(f"a field of model version {model.version} is out of range: {error}") from None


def unpack_model(
    values: tuple[Any, ...], neighbor_upload_ids: bytes, weights: bytes, federation: str, client_id: str
) -> Model:
    """`values` are the fields of `MODEL_ROW_DTYPE`."""
    _, version, round_id, own_upload_id, time_ms, omitted_weight, digest, _, _, node_index = values
    blend = Blend(
        digest.hex(), neighbor_upload_ids, weights, omitted_weight, None if node_index < 0 else node_index
    )
    return Model(federation, client_id, version, round_id, own_upload_id, blend, time_ms)
