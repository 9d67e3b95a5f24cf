"""Keeps a module's trained tensors that are not blended, such as a personal head, across restarts."""

from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import torch

from fedkin.client.pytorch.digests import compute_tensor_digest, copy_tensor, is_readable
from fedkin.client.pytorch.extra_states import SavedStates
from fedkin.client.pytorch.structure import ModuleStructure
from fedkin.client.sync.staged_file import StagedFile
from fedkin.client.sync.uploader import StageCallback
from fedkin.protocol.errors import ConfigurationError, InvalidUploadError

FORMAT_VERSION = 3
"""3 added `sequence` and `extra_states`."""
FILE_NAME = "local-tensors.pt"


class SavedTensors(NamedTuple):
    tensors: dict[str, torch.Tensor]
    frozen_digests: dict[str, str]
    """Of the tensors of frozen layers that the program loads itself, and that the file therefore omits."""
    constant_names: list[str]
    """The saved buffers that training has not changed."""
    extra_states: SavedStates
    sequence: int | None
    """That of the upload which staged them, or lower if that upload met a conflict."""


class LocalTensors:
    """The file always belongs to the upload behind the cloud model, since a head fits only its own body.

    So the tensors are staged before an upload, and take effect once it is known to be applied.
    """

    def __init__(self, directory: Path, tensors: Mapping[str, torch.Tensor], saved: SavedTensors) -> None:
        """`tensors` are the local ones by name, as the program has passed them."""
        self.path = directory / FILE_NAME
        self.names = set(saved.tensors)
        """The tensors that were restored or staged."""
        self.initial_digests = {
            name: compute_tensor_digest([tensor])
            for name, tensor in tensors.items()
            if not tensor.requires_grad
        }
        self._trained_names = self.names.difference(saved.constant_names)
        """The tensors that were saved as changed by training, whatever they start with in this process."""
        self._file = StagedFile(self.path)

    def add_kept_statistics(self, structure: ModuleStructure) -> None:
        """Those of a kept module may be trained, even in a frozen layer."""
        keys = structure.find_keys(list(self.initial_digests))
        self.names |= {name for name, key in keys.items() if structure.is_small_buffer(key)}

    def add_trained_buffers(self, names: Collection[str], saved: SavedTensors) -> None:
        """These come from a checkpoint and differ from the first start's. A saved constant stays one."""
        for name in self.initial_digests.keys() & names:
            is_constant = name in saved.constant_names
            if not is_constant or compute_tensor_digest([saved.tensors[name]]) != self.initial_digests[name]:
                self.names.add(name)
                self._trained_names.add(name)

    def prepare_staging(
        self, structure: ModuleStructure, tensors: Mapping[str, torch.Tensor], extra_states: SavedStates
    ) -> StageCallback | None:
        """Copy the tensors of trainable layers, and those that have changed. A backbone has neither."""
        keys = structure.find_keys(list(tensors))
        # A constant buffer may be random, as the base of an orthogonal weight is.
        small_names = {name for name, key in keys.items() if structure.is_small_buffer(key)}
        buffer_names = {
            name for name in small_names if name in self.names or not structure.is_in_frozen_layer(keys[name])
        }
        constant_names = [
            name
            for name in buffer_names - self._trained_names
            if compute_tensor_digest([tensors[name]]) == self.initial_digests.get(name)
        ]
        changed_names = {
            name
            for name, tensor in tensors.items()
            if name not in self.names
            and not tensor.requires_grad
            and compute_tensor_digest([tensor]) != self.initial_digests.get(name)
        }
        parameter_names = {name for name, tensor in tensors.items() if isinstance(tensor, torch.nn.Parameter)}
        # A layer with a changed parameter is trained between the syncs, so it is no part of a backbone.
        trained_paths = {name.rpartition(".")[0] for name in changed_names & parameter_names}
        self.names |= (
            changed_names
            | buffer_names
            | {
                name
                for name, tensor in tensors.items()
                if tensor.requires_grad
                or (name in parameter_names and name.rpartition(".")[0] in trained_paths)
            }
        )
        copies = {name: copy_tensor(tensors[name]) for name in self.names & tensors.keys()}
        for name in parameter_names & copies.keys():
            if copies[name].isnan().any():
                raise InvalidUploadError(f"the local tensor {name!r} contains NaN")
        frozen_digests = {
            name: self.initial_digests[name] for name in tensors.keys() - self.names - small_names
        }
        content = {
            "format_version": FORMAT_VERSION,
            "tensors": copies,
            "frozen_digests": frozen_digests,
            "constant_names": constant_names,
            "extra_states": extra_states,
        }

        def stage_file(sequence: int, acknowledged_sequence: int) -> None:
            content["sequence"] = sequence
            try:
                self._file.stage(sequence, acknowledged_sequence, lambda file: torch.save(content, file))
            except (OSError, RuntimeError) as error:  # PyTorch reports a full disk as `RuntimeError`.
                raise ConfigurationError(f"cannot write {self.path}: {error}") from error

        return stage_file if copies or frozen_digests or extra_states or self.path.exists() else None

    def commit(self, model_sequence: int) -> None:
        _commit_file(self._file, model_sequence)

    def find_mismatches(
        self, tensors: Mapping[str, torch.Tensor], saved: SavedTensors, has_uploaded: bool
    ) -> dict[str, str]:
        """Return, by name, why local `tensors` cannot get the values that they had at the last sync."""
        causes = {}
        for name, tensor in tensors.items():
            if name in saved.tensors:
                shape = saved.tensors[name].shape
                if not torch.nn.parameter.is_lazy(tensor) and shape != tensor.shape:
                    causes[name] = f"has the shape {tuple(tensor.shape)}, but is saved with {tuple(shape)}"
            elif name in saved.frozen_digests:
                digest = self.initial_digests.get(name) or compute_tensor_digest([tensor])
                if digest != saved.frozen_digests[name]:
                    causes[name] = "was frozen with other values"
            elif tensor.requires_grad and has_uploaded:
                causes[name] = "is not saved"
        return causes


def read_saved_tensors(directory: Path, model_sequence: int) -> SavedTensors:
    """Return the tensors that belong to the cloud model whose own upload is `model_sequence`."""
    file = StagedFile(directory / FILE_NAME)
    if (path := directory / f"staged-{FILE_NAME}").exists():  # Format 1.
        with suppress(FileNotFoundError):
            path.replace(file.get_staged_path(_read_file(path)["model_sequence"] + 1))
    _commit_file(file, model_sequence)
    content = _read_file(file.path) if file.path.exists() else {}
    return SavedTensors(
        content.get("tensors", {}),
        content.get("frozen_digests", {}),
        content.get("constant_names", []),
        content.get("extra_states", {}),
        content.get("sequence"),
    )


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
        if content["format_version"] not in (1, 2, FORMAT_VERSION) or "tensors" not in content:
            raise ValueError(f"it has the format version {content['format_version']}")
        return content
    except Exception as error:  # `torch.load` raises many types for a damaged file.
        raise ConfigurationError(
            f"cannot read {path} (delete it and pass keep_unsaved_tensors=True to start with the module's "
            f"own local tensors): {error}"
        ) from error
