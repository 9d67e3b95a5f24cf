"""Uploads and models as arrays, with conversions from and to `Upload` and `Model`."""

from collections.abc import Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from fedkin.ledger.records import Blend
from fedkin.ledger.row_types import MODEL_ROW_DTYPE as MODEL_ROW_DTYPE
from fedkin.ledger.row_types import UPLOAD_ROW_DTYPE as UPLOAD_ROW_DTYPE
from fedkin.ledger.state import Model, Upload

UploadRows: TypeAlias = NDArray[np.void]
"""An array of `UPLOAD_ROW_DTYPE`."""
NO_ATTEMPT_ID = bytes(16)
"""In the row of an upload that was imported after its bytes had expired."""


class ModelRows(NamedTuple):
    rows: NDArray[np.void]
    """An array of `MODEL_ROW_DTYPE`."""
    neighbor_upload_ids: NDArray[np.int64]
    """`neighbor_count` ids for each row."""
    weights: NDArray[np.float64]
    """1 + `neighbor_count` weights for each row, the self weight first."""

    def get_offsets(self) -> NDArray[np.int64]:
        """Return `len(rows) + 1` offsets into `neighbor_upload_ids`. Add a row's index for `weights`."""
        return np.concatenate([np.zeros(1, np.int64), np.cumsum(self.rows["neighbor_count"], dtype=np.int64)])

    def select_rows(self, selection: NDArray[Any] | slice) -> "ModelRows":
        indexes = np.arange(len(self.rows))[selection]
        starts, counts = self.get_offsets()[indexes], self.rows["neighbor_count"][indexes].astype(np.int64)
        return ModelRows(
            self.rows[indexes],
            self.neighbor_upload_ids[expand_ranges(starts, counts)],
            self.weights[expand_ranges(starts + indexes, counts + 1)],
        )


def expand_ranges(starts: NDArray[np.int64], counts: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the concatenation of `range(start, start + count)` over all pairs."""
    indexes: NDArray[np.int64] = np.repeat(starts - (np.cumsum(counts) - counts), counts)
    indexes += np.arange(len(indexes))
    return indexes


def concatenate_model_rows(batches: Sequence[ModelRows]) -> ModelRows:
    if not batches:
        return create_model_rows([], [], [])
    return ModelRows(*map(np.concatenate, zip(*batches, strict=True)))


def create_upload_rows(
    uploads: Sequence[Upload], federation_ids: Sequence[int], client_indexes: Sequence[int]
) -> UploadRows:
    return np.array(
        [
            (
                upload.upload_id,
                federation_id,
                upload.sequence,
                upload.round_id,
                upload.ordinal,
                upload.received_at_s,
                upload.gap_start,
                bytes.fromhex(upload.digest),
                upload.attempt_id or NO_ATTEMPT_ID,
                client_index,
                upload.holder_mask,
                upload.target_mask,
                upload.parity_count,
                upload.data_fragment_count,
            )
            for upload, federation_id, client_index in zip(
                uploads, federation_ids, client_indexes, strict=True
            )
        ],
        UPLOAD_ROW_DTYPE,
    )


def create_upload(row: Any, federation: str, client_id: str) -> Upload:
    upload_id, _, sequence, round_id, ordinal, received_at_s, gap_start, digest, attempt_id, *rest = (
        row.item()
    )
    _, holder_mask, target_mask, parity_count, data_fragment_count = rest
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


def create_model_rows(
    models: Sequence[Model], federation_ids: Sequence[int], client_indexes: Sequence[int]
) -> ModelRows:
    rows = [
        (
            federation_id,
            model.version,
            model.round_id,
            model.own_upload_id,
            model.time_ms,
            model.blend.omitted_weight,
            bytes.fromhex(model.blend.digest),
            client_index,
            len(model.blend.neighbor_upload_ids) // 8,
            -1 if model.blend.node_index is None else model.blend.node_index,
        )
        for model, federation_id, client_index in zip(models, federation_ids, client_indexes, strict=True)
    ]
    return ModelRows(
        np.array(rows, MODEL_ROW_DTYPE),
        np.frombuffer(b"".join(model.blend.neighbor_upload_ids for model in models), np.int64),
        np.frombuffer(b"".join(model.blend.weights for model in models), np.float64),
    )


def create_model(
    row: Any, neighbor_upload_ids: bytes, weights: bytes, federation: str, client_id: str
) -> Model:
    _, version, round_id, own_upload_id, time_ms, omitted_weight, digest, _, _, node_index = row.item()
    blend = Blend(
        digest.hex(), neighbor_upload_ids, weights, omitted_weight, None if node_index < 0 else node_index
    )
    return Model(federation, client_id, version, round_id, own_upload_id, blend, time_ms)


def create_models(batch: ModelRows, federations: Sequence[str], client_ids: Sequence[str]) -> list[Model]:
    """`federations` and `client_ids` have one name for each row."""
    offsets = batch.get_offsets().tolist()
    return [
        create_model(
            row,
            batch.neighbor_upload_ids[offsets[index] : offsets[index + 1]].tobytes(),
            batch.weights[offsets[index] + index : offsets[index + 1] + index + 1].tobytes(),
            federations[index],
            client_ids[index],
        )
        for index, row in enumerate(batch.rows)
    ]
