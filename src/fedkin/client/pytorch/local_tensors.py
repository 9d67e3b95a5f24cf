"""Keeps a module's state that is not blended, such as a personal head, across restarts."""

from collections.abc import Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import torch

from fedkin.client.pytorch.digests import compute_tensor_digest, copy_tensor, is_readable
from fedkin.client.pytorch.extra_states import SavedState, compute_state_digests, serialize_states
from fedkin.client.pytorch.structure import ModuleStructure
from fedkin.client.sync.staged_file import StagedFile
from fedkin.client.sync.uploader import StageCallback
from fedkin.protocol.errors import ConfigurationError, InvalidUploadError

FORMAT_VERSION = 4
"""3 added `sequence` and `extra_states`. 4 has all extra states and statistics, and the later fields."""
FILE_NAME = "local-tensors.pt"


@dataclass(frozen=True)
class SavedTensors:
    format_version: int = FORMAT_VERSION
    tensors: dict[str, torch.Tensor] = field(default_factory=dict)
    frozen_digests: dict[str, str] = field(default_factory=dict)
    """Of the tensors of frozen layers that the program loads itself, and that the file therefore omits."""
    constant_names: list[str] = field(default_factory=list)
    """The saved buffers and extra states that have never changed under an adapter."""
    sequence: int | None = None
    """That of the upload which staged them, or lower if that upload met a conflict."""
    extra_states: dict[str, SavedState] = field(default_factory=dict)
    tied_names: list[str] = field(default_factory=list)
    is_from_fit: bool = False
    """If so, the program's checkpoints have the private model."""


class LocalTensors:
    """The file always belongs to the upload behind the cloud model, since a head fits only its own body.

    So the tensors are staged before an upload, and take effect once it is known to be applied.
    """

    def __init__(self, directory: Path, values: Mapping[str, torch.Tensor], trained_names: set[str]) -> None:
        """`values` has the local tensors and the digests of the extra states by name, before any training."""
        self.trained_names = trained_names
        self._initial_digests = {
            name: compute_tensor_digest([value]) for name, value in values.items() if not value.requires_grad
        }
        self._file = StagedFile(directory / FILE_NAME)

    def copy_state(self, structure: ModuleStructure, tensors: Mapping[str, torch.Tensor]) -> SavedTensors:
        """Copy the extra states and the local `tensors`, except those of an unchanged frozen backbone."""
        keys = structure.find_keys(list(tensors))
        states = serialize_states(structure.list_extra_state_layers())
        values = {**tensors, **{name: digest for name, (digest, _) in states.items()}}
        self.trained_names |= {name for name, tensor in tensors.items() if tensor.requires_grad}
        changed_names = {
            name
            for name in values.keys() - self.trained_names
            if compute_tensor_digest([values[name]]) != self._initial_digests.get(name)
        }
        parameter_names = {name for name, key in keys.items() if not structure.is_buffer(key)}
        # A layer with a changed parameter is trained between the syncs, so it is no part of a backbone.
        paths = {name.rpartition(".")[0] for name in changed_names & parameter_names}
        self.trained_names |= changed_names | {
            name for name in parameter_names if name.rpartition(".")[0] in paths
        }
        copies = {
            name: copy_tensor(tensor)
            for name, tensor in tensors.items()
            if name in self.trained_names or structure.is_small_buffer(keys[name])
        }
        return SavedTensors(
            tensors=copies,
            frozen_digests={name: self._initial_digests[name] for name in tensors.keys() - copies.keys()},
            constant_names=sorted({*copies, *states} - self.trained_names),
            extra_states=states,
            tied_names=structure.list_tied_names(),
        )

    def prepare_staging(self, structure: ModuleStructure, state: SavedTensors) -> StageCallback | None:
        for name, key in structure.find_keys(list(state.tensors)).items():
            if not structure.is_buffer(key) and state.tensors[name].isnan().any():
                raise InvalidUploadError(f"the local tensor {name!r} contains NaN")

        def stage_file(sequence: int, acknowledged_sequence: int) -> None:
            content = vars(state) | {"sequence": sequence}
            try:
                self._file.stage(sequence, acknowledged_sequence, lambda file: torch.save(content, file))
            except (OSError, RuntimeError) as error:  # PyTorch reports a full disk as `RuntimeError`.
                raise ConfigurationError(f"cannot write {self._file.path}: {error}") from error

        return stage_file if state != SavedTensors() or self._file.path.exists() else None

    def commit(self, model_sequence: int) -> None:
        _commit_file(self._file, model_sequence)


def read_saved_tensors(directory: Path, model_sequence: int) -> SavedTensors:
    """Return the tensors that belong to the cloud model whose own upload is `model_sequence`."""
    file = StagedFile(directory / FILE_NAME)
    if (path := directory / f"staged-{FILE_NAME}").exists():  # Format 1.
        with suppress(FileNotFoundError):
            path.replace(file.get_staged_path(_read_file(path)["model_sequence"] + 1))
    _commit_file(file, model_sequence)
    content = _read_file(file.path) if file.path.exists() else {}
    return SavedTensors(**{name: content[name] for name in vars(SavedTensors()) if name in content})


def compute_buffer_digests(structure: ModuleStructure) -> dict[str, str]:
    """Return the digest of each buffer and extra state by name."""
    values = {
        structure.names[key]: item for key, item in structure.tensors.items() if structure.is_buffer(key)
    }
    values |= compute_state_digests(structure.list_extra_state_layers())
    return {name: compute_tensor_digest([value]) for name, value in values.items()}


def merge_states(saved: SavedTensors, current: SavedTensors, changed_names: Collection[str]) -> SavedTensors:
    """Return `saved`, with the values of `current` for `changed_names` and for the names that it lacks."""
    tensors = {name: item for name, item in saved.tensors.items() if name not in changed_names}
    states = {name: item for name, item in saved.extra_states.items() if name not in changed_names}
    return replace(saved, tensors=current.tensors | tensors, extra_states=current.extra_states | states)


def select_local_tensors(
    structure: ModuleStructure, blended_keys: Collection[str], include_lazy: bool = False
) -> dict[str, torch.Tensor]:
    """Return, by name, the tensors that are neither in `blended_keys` nor tied to one that is."""
    blended_ids = {id(structure.tensors[key]) for key in blended_keys}
    return {
        structure.names[key]: tensor
        for key, tensor in structure.tensors.items()
        if id(tensor) not in blended_ids
        and (is_readable(tensor) or (include_lazy and torch.nn.parameter.is_lazy(tensor)))
    }


def _commit_file(file: StagedFile, model_sequence: int) -> None:
    try:
        file.commit(model_sequence)
    except OSError as error:
        raise ConfigurationError(f"cannot replace {file.path}: {error}") from error


def _read_file(path: Path) -> dict[str, Any]:
    try:
        content: dict[str, Any] = torch.load(path, map_location="cpu", weights_only=True)
        if content["format_version"] not in (1, 2, 3, FORMAT_VERSION) or "tensors" not in content:
            raise ValueError(f"it has the format version {content['format_version']}")
        return content
    except Exception as error:  # `torch.load` raises many types for a damaged file.
        raise ConfigurationError(
            f"cannot read {path} (delete it and pass keep_unsaved_tensors=True to start with the module's "
            f"own local tensors): {error}"
        ) from error
