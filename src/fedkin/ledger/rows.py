"""Uploads and models as arrays, with conversions from and to `Upload` and `Model`."""

from collections.abc import Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from fedkin.ledger.packing import NO_ATTEMPT_ID as NO_ATTEMPT_ID
from fedkin.ledger.packing import pack_model, pack_upload, unpack_model, unpack_upload
from fedkin.ledger.row_types import MODEL_ROW_DTYPE as MODEL_ROW_DTYPE
from fedkin.ledger.row_types import UPLOAD_ROW_DTYPE as UPLOAD_ROW_DTYPE
from fedkin.ledger.state import Model, Upload

UploadRows: TypeAlias = NDArray[np.void]
"""An array of `UPLOAD_ROW_DTYPE`."""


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
    data = bytearray().join(map(pack_upload, uploads, federation_ids, client_indexes))
    return np.frombuffer(data, UPLOAD_ROW_DTYPE, len(uploads))


def create_upload(row: Any, federation: str, client_id: str) -> Upload:
    return unpack_upload(row.item(), federation, client_id)


def create_model_rows(
    models: Sequence[Model], federation_ids: Sequence[int], client_indexes: Sequence[int]
) -> ModelRows:
    data = bytearray().join(map(pack_model, models, federation_ids, client_indexes))
    return ModelRows(
        np.frombuffer(data, MODEL_ROW_DTYPE, len(models)),
        np.frombuffer(b"".join(model.blend.neighbor_upload_ids for model in models), np.int64),
        np.frombuffer(b"".join(model.blend.weights for model in models), np.float64),
    )


def create_model(
    row: Any, neighbor_upload_ids: bytes, weights: bytes, federation: str, client_id: str
) -> Model:
    return unpack_model(row.item(), neighbor_upload_ids, weights, federation, client_id)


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
