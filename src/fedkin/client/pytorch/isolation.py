"""Keeps the passes that `fit` does not upload from changing the module's modes and unsaved tensors."""

from collections.abc import Collection, Iterator
from contextlib import contextmanager
from typing import TypeAlias

import torch

from fedkin.client.pytorch.digests import compute_tensor_digest, copy_tensor, is_readable
from fedkin.client.pytorch.loading import is_library_code, load_tensors
from fedkin.client.pytorch.structure import ModuleStructure
from fedkin.protocol.errors import ConfigurationError

Modes: TypeAlias = list[tuple[torch.nn.Module, bool]]
"""The value of `training` for each layer, parents first."""

MAX_COPIED_FROZEN_BYTES = 2**30
"""Larger backbones are only verified, except in layers whose `train` method may change them."""


def list_modes(module: torch.nn.Module) -> Modes:
    return [(layer, layer.training) for _, layer in module.named_modules(remove_duplicate=False)]


def set_modes(modes: Modes) -> None:
    for layer, is_training in modes:
        if layer.training != is_training:
            layer.train(is_training)
            layer.training = is_training


@contextmanager
def preserve_modes(module: torch.nn.Module) -> Iterator[Modes]:
    """Undo any `train()` and `eval()` at the exit."""
    modes = list_modes(module)
    try:
        yield modes
    finally:
        set_modes(modes)


@contextmanager
def leave_evaluation_mode(module: torch.nn.Module) -> Iterator[Modes]:
    """Enclose reads and writes of tensors, and yield the modes from before.

    In evaluation mode a layer may have merged its tensors, as loralib's do, or cached values from them.
    """
    with preserve_modes(module) as modes:
        for layer, _ in modes:
            if not layer.training and _has_mode_code(layer):
                layer.train(True)
        yield modes


class FrozenTensors:
    """Copies of the local tensors that `LocalTensors` omits, since no uploaded pass has changed them."""

    def __init__(self, structure: ModuleStructure, names: Collection[str]) -> None:
        self._copies: dict[str, torch.Tensor] = {}
        remaining_bytes = MAX_COPIED_FROZEN_BYTES
        for name, key in structure.find_keys(list(names)).items():
            tensor = structure.tensors[key]
            if any(map(_has_mode_code, structure.list_enclosing_layers(key))):
                self._copies[name] = copy_tensor(tensor)
            elif tensor.nbytes <= remaining_bytes:
                self._copies[name] = copy_tensor(tensor)
                remaining_bytes -= tensor.nbytes

    def restore_values(self, structure: ModuleStructure, names: Collection[str]) -> None:
        changed = {
            key: self._copies[name]
            for name, key in structure.find_keys([name for name in names if name in self._copies]).items()
            if not torch.equal(structure.tensors[key].cpu(), self._copies[name])
        }
        load_tensors(structure, changed)

    def verify_others(self, structure: ModuleStructure, digests: dict[str, str]) -> None:
        """Raise if a tensor without a copy differs from its entry of `digests`."""
        for name, key in structure.find_keys(sorted(digests.keys() - self._copies.keys())).items():
            if compute_tensor_digest([structure.tensors[key]]) != digests[name]:
                raise ConfigurationError(
                    f"train or compute_loss has changed the frozen tensor {name!r} during validation, and "
                    f"fit copies only {MAX_COPIED_FROZEN_BYTES} bytes of frozen tensors. Load it again, and "
                    "leave it unchanged in these callbacks or use sync()"
                )


class NonPersistentBuffers:
    """Copies of the buffers outside `state_dict()`. One that changes its shape is a cache, and stays."""

    def __init__(self, module: torch.nn.Module) -> None:
        self._copies = [
            (layer, name, buffer.detach().clone())
            for layer in module.modules()
            for name in layer._non_persistent_buffers_set
            if (buffer := getattr(layer, name, None)) is not None and is_readable(buffer)
        ]

    def restore_values(self) -> None:
        for layer, name, values in self._copies:
            buffer = getattr(layer, name, None)
            if buffer is None or (buffer.shape, buffer.device) != (values.shape, values.device):
                continue
            if not torch.equal(buffer, values):
                buffer.data = values.to(buffer.dtype, copy=True)


def _has_mode_code(layer: torch.nn.Module) -> bool:
    return not (is_library_code(type(layer).train) and is_library_code(type(layer).eval))
