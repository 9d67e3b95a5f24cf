"""Keeps a client's own values in the rows of an embedding that no other client trains.

A blend has one weight per upload, so it would reduce the training of such a row to the self weight.
journal/own-rows.md has the measurements.
"""

import dataclasses
import re
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedkin.client.model import Model
from fedkin.protocol.errors import InvalidUploadError
from fedkin.protocol.schema import Parameters, Schema, compute_digest, load_parameters

FORMAT_VERSION = 1
_EMBEDDING_NAME = re.compile(r"emb|wte", re.IGNORECASE)
# In a narrower row, another client's training is often parallel to the client's own by chance.
_MIN_ROW_SIZE = 4
# A trained row has changed this much more than the least changed quarter, which only weight decay moves.
_MIN_CHANGE_RATIO = 10.0
_MIN_COSINE = 0.8


def is_embedding(name: str, array: NDArray[Any]) -> bool:
    is_matrix = array.ndim >= 2 and array.shape[-1] >= _MIN_ROW_SIZE and array.size > 0
    return is_matrix and array.dtype.kind not in "biu" and _EMBEDDING_NAME.search(name) is not None


def find_own_rows(previous: NDArray[Any], upload: NDArray[Any], blend: NDArray[Any]) -> NDArray[np.bool_]:
    """Return a mask of the trained rows in which `blend` moved only along the client's own change.

    `previous` is the blend before. Another client's training would have moved the row in another direction.
    """
    change, step = (np.subtract(array, previous, dtype=np.float32) for array in (upload, blend))
    with np.errstate(over="ignore", invalid="ignore"):
        change_norms, step_norms = np.linalg.norm(change, axis=-1), np.linalg.norm(step, axis=-1)
        is_trained = change_norms > _MIN_CHANGE_RATIO * np.quantile(change_norms, 0.25)
        is_parallel = np.abs((change * step).sum(axis=-1)) >= _MIN_COSINE * change_norms * step_norms
    is_own: NDArray[np.bool_] = is_trained & is_parallel & (step_norms < change_norms)
    return is_own


class OwnRows:
    """The own rows of the latest model. Their file is not synced: without it, the rows are the blend's."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "own-rows.bin"
        self._previous: Parameters = {}

    def keep_rows(self, model: Model, upload: Parameters) -> Model:
        """Return the blend `model` with the own rows of `upload`, and store those."""
        stored: Parameters = {}
        for name, previous in self._previous.items():
            if (mask := find_own_rows(previous, upload[name], model.parameters[name])).any():
                stored[f"mask/{name}"], stored[f"rows/{name}"] = mask, upload[name][mask]
        with suppress(OSError, InvalidUploadError):
            if stored:
                schema = Schema.from_parameters(stored)
                body = schema.header + schema.pack(stored).tobytes()
                self._path.touch(0o600)
                self._path.write_bytes(_compute_checksum(model, body) + b"\n" + body)
            elif self._previous:
                self._path.unlink()
        return self._replace_rows(model, stored)

    def restore_rows(self, model: Model) -> Model:
        """Return `model` with the rows that `keep_rows` stored for it."""
        stored: Parameters = {}
        with suppress(OSError):
            checksum, _, body = self._path.read_bytes().partition(b"\n")
            if checksum == _compute_checksum(model, body):
                stored = load_parameters(body)
        return self._replace_rows(model, stored)

    def _replace_rows(self, model: Model, stored: Parameters) -> Model:
        self._previous = {
            name: array.copy() for name, array in model.parameters.items() if is_embedding(name, array)
        }
        replaced = {
            name: model.parameters[name].copy() for name in self._previous if f"mask/{name}" in stored
        }
        for name in replaced:
            model.parameters[name][stored[f"mask/{name}"]] = stored[f"rows/{name}"]
        return dataclasses.replace(model, replaced_tensors=replaced) if replaced else model


def _compute_checksum(model: Model, body: bytes) -> bytes:
    """Return a checksum that also differs for another format version or another model."""
    return compute_digest(f"{FORMAT_VERSION} {model.version} {model.digest}".encode() + body).encode()
