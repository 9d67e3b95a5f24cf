"""Keeps a client's own values in the rows of an embedding that no other client trains.

A blend has one weight per upload, so it would reduce the training of such a row to the self weight.
journal/own-rows.md has the measurements.
"""

import dataclasses
import logging
import re
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedkin.client.model import Model
from fedkin.client.parameters import describe_tensors
from fedkin.client.sync.staged_file import StagedFile
from fedkin.client.sync.state import StateDirectory
from fedkin.protocol.files import remove_temporary_files, write_atomically
from fedkin.protocol.schema import Parameters, Schema, compute_digest, load_parameters
from fedkin.protocol.shapes import fill_parameters

FORMAT_VERSION = 2
_PREVIOUS_KEY = f"{FORMAT_VERSION} previous"
# The lookahead excludes words such as "member", "ensemble", "membrane" and "embargo".
_EMBEDDING_NAME = re.compile(r"emb(?!er|l[eiya](?!y)|ran|ry|ar|od)|wte", re.IGNORECASE)
# In a narrower row, another client's training is often parallel to the client's own by chance.
_MIN_ROW_SIZE = 4
# A trained row has changed this much more than the least changed quarter, which only weight decay moves.
_MIN_CHANGE_RATIO = 10.0
_MIN_COSINE = 0.8

_logger = logging.getLogger("fedkin.client")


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
    """Stores the embeddings of each upload with those of the blend that it was trained from.

    The own rows of any model of that upload follow from them, whichever call or process receives it.
    """

    def __init__(self, directory: StateDirectory) -> None:
        self._directory = directory
        self._file = StagedFile(directory.path / "own-rows.bin")
        self._previous_path = directory.path / "own-rows-previous.bin"

    def needs_previous_model(self, upload: Parameters) -> bool:
        with self._directory.translate_os_errors():
            return bool(_select_embeddings(upload)) and not _read_tensors(self._previous_path, _PREVIOUS_KEY)

    async def stage_upload(self, upload: Parameters, sequence: int, digest: str) -> None:
        """Call this before the upload with the payload `digest` is sent."""
        acknowledged_sequence = self._directory.state.acknowledged_sequence

        def write_file() -> None:
            tensors = {}
            for name, previous in _read_tensors(self._previous_path, _PREVIOUS_KEY).items():
                if name in upload:  # Rows that an extension has added count as untrained.
                    tensors[f"previous/{name}"] = fill_parameters({name: previous}, {name: upload[name]})[
                        name
                    ]
                    tensors[f"upload/{name}"] = upload[name]
            content = _encode_tensors(tensors, f"{FORMAT_VERSION} {digest}")
            self._file.stage(sequence, acknowledged_sequence, lambda file: file.write(content))

        if _select_embeddings(upload):
            await self._directory.run_write(write_file)

    async def restore_rows(self, model: Model) -> Model:
        """Return `model` with its own rows, and record it as the blend that the caller trains from."""
        blend = {name: array.copy() for name, array in model.parameters.items()}

        def update_files() -> None:
            self._file.commit(model.get_upload_sequence())
            if model.lineage and not model.replacement:
                self._replace_rows(model)
            content = _encode_tensors(embeddings, _PREVIOUS_KEY)
            try:
                if not self._previous_path.exists() or self._previous_path.read_bytes() != content:
                    remove_temporary_files(self._directory.path, self._previous_path.name)
                    write_atomically(self._previous_path, content, 0o600)
            except OSError as error:  # A full disk must not withhold the model. The older blend is kept.
                _logger.warning("cannot write %s: %s", self._previous_path, error)

        if embeddings := _select_embeddings(blend):
            await self._directory.run_write(update_files)
        return dataclasses.replace(model, replaced_tensors=model.replaced_tensors or blend)

    async def restore_version_rows(self, model: Model) -> Model:
        """Like `restore_rows`, for any version. Only those of the latest upload have own rows."""
        blend = {name: array.copy() for name, array in model.parameters.items()}

        def replace_rows() -> None:
            self._file.commit(self._directory.state.acknowledged_sequence)
            self._replace_rows(model)

        if model.lineage and not model.replacement and _select_embeddings(blend):
            await self._directory.run_write(replace_rows)
        return dataclasses.replace(model, replaced_tensors=model.replaced_tensors or blend)

    def _replace_rows(self, model: Model) -> None:
        stored = _read_tensors(self._file.path, f"{FORMAT_VERSION} {model.lineage[0].digest}")
        # Format 1 has the rows themselves.
        stored = stored or _read_tensors(self._file.path, f"1 {model.version} {model.digest}")
        for name, array in _select_embeddings(model.parameters).items():
            if (upload := stored.get(f"upload/{name}")) is not None:
                count = min(len(upload), len(array))  # The upload may have another shape.
                mask = find_own_rows(stored[f"previous/{name}"][:count], upload[:count], array[:count])
                array[:count][mask] = upload[:count][mask]
            elif f"mask/{name}" in stored:
                array[stored[f"mask/{name}"]] = stored[f"rows/{name}"]


def _select_embeddings(parameters: Parameters) -> Parameters:
    return {name: array for name, array in parameters.items() if is_embedding(name, array)}


def _encode_tensors(tensors: Parameters, key: str) -> bytes:
    """The checksum also covers `key`, which names the format version and what the tensors belong to."""
    schema = Schema(describe_tensors(tensors))
    body = schema.header + schema.pack(tensors).tobytes()
    return compute_digest(key.encode() + body).encode() + b"\n" + body


def _read_tensors(path: Path, key: str) -> Parameters:
    """Return no tensors if the file is missing, corrupt or has another `key`."""
    try:
        checksum, _, body = path.read_bytes().partition(b"\n")
    except FileNotFoundError:
        return {}
    return load_parameters(body) if checksum == compute_digest(key.encode() + body).encode() else {}
