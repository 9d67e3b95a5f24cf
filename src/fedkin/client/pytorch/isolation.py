"""Keeps the passes that `fit` does not upload from changing the module's modes and unsaved tensors."""

import inspect
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from typing import TypeAlias

import torch

from fedkin.client.pytorch.digests import compute_tensor_digest, copy_tensor, is_readable
from fedkin.client.pytorch.loading import BASE_ATTRIBUTE_NAMES, is_library_code, load_tensors
from fedkin.client.pytorch.snapshots import Snapshot, has_equal_bits
from fedkin.client.pytorch.structure import ModuleStructure
from fedkin.protocol.errors import ConfigurationError

Modes: TypeAlias = list[tuple[torch.nn.Module, bool]]
"""The value of `training` for each layer, parents first."""

MAX_COPIED_FROZEN_BYTES = 2**30
"""Larger backbones are only verified, except in layers whose `train` method may change them."""
MAX_COPIED_ATTRIBUTE_BYTES = 2**22
"""For each layer."""


def list_modes(module: torch.nn.Module) -> Modes:
    """`torch.jit.freeze` removes the attribute `training`."""
    layers = (layer for _, layer in module.named_modules(remove_duplicate=False))
    return [(layer, layer.training) for layer in layers if hasattr(layer, "training")]


def set_modes(modes: Modes) -> None:
    """A program calls `eval()` on the outermost layer in evaluation mode, which calls `train(False)`."""
    inner_ids = {id(child) for layer, is_training in modes if not is_training for child in layer.children()}
    for layer, is_training in modes:
        if layer.training != is_training:
            with suppress(NotImplementedError):  # From a graph of `torch.export`, whose mode is constant.
                if is_training or id(layer) in inner_ids or not _is_eval_inverse_of_train(layer):
                    _call_train(layer, is_training)
                else:
                    layer.eval()
            layer.training = is_training


@contextmanager
def preserve_modes(module: torch.nn.Module) -> Iterator[Modes]:
    """Undo any `train()` and `eval()` at the exit."""
    modes = list_modes(module)
    try:
        yield modes
    finally:
        set_modes(modes)


def check_evaluation_mode(module: torch.nn.Module) -> None:
    """Raise `ConfigurationError` if `module.eval()` reaches a graph of `torch.export`, which refuses it."""
    if any(isinstance(layer, torch.fx.GraphModule) for layer in module.modules()):
        try:
            with preserve_modes(module):
                module.eval()
        except NotImplementedError as error:
            raise ConfigurationError(f"fit() needs module.eval(), so call sync(): {error}") from error


@contextmanager
def leave_evaluation_mode(module: torch.nn.Module) -> Iterator[Modes]:
    """Enclose reads and writes of tensors, and yield the modes from before.

    In evaluation mode a layer may have merged its tensors, as loralib's do, or cached values from them.
    """
    with preserve_modes(module) as modes:
        for layer, _ in modes:
            if not layer.training and _has_mode_code(layer):
                _call_train(layer, True)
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
            if not has_equal_bits(structure.tensors[key].cpu(), self._copies[name])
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


class UnsavedState:
    """What the layers have outside `state_dict()`: non-persistent buffers, and plain attributes.

    Those of a library's layer are included only beside such a buffer, which they may describe.
    """

    def __init__(self, module: torch.nn.Module) -> None:
        persistent_addresses = {
            tensor.untyped_storage().data_ptr()
            for layer in module.modules()
            for name, tensor in (*layer._parameters.items(), *layer._buffers.items())
            if tensor is not None and name not in layer._non_persistent_buffers_set and is_readable(tensor)
        }
        self._snapshots = [
            _LayerSnapshot(layer, persistent_addresses)
            for layer in module.modules()
            if layer._non_persistent_buffers_set or not is_library_code(type(layer))
        ]

    def restore_values(self) -> None:
        for snapshot in self._snapshots:
            snapshot.restore_values()


class _LayerSnapshot:
    """Large attributes are left alone, and then so are the others, which may describe them.

    If a buffer of such a layer has changed, it is reset with all but the contents of the large attributes.
    Objects other than containers keep their contents, such as a context that other threads change.
    """

    def __init__(self, layer: torch.nn.Module, persistent_addresses: Collection[int]) -> None:
        self._layer = layer
        self._buffers = {
            name: buffer
            for name, buffer in layer._buffers.items()
            if name in layer._non_persistent_buffers_set
        }
        self._buffer_snapshot = Snapshot((), persistent_addresses)
        self._buffer_snapshot.add_value(tuple(self._buffers.values()))
        self._attribute_snapshots = _copy_small_values(layer, [vars(layer)], persistent_addresses)
        self._is_large = not self._attribute_snapshots
        if self._is_large and self._buffers:
            bindings = Snapshot(set(map(id, vars(layer).values())))
            bindings.add_value(vars(layer))
            contents = _copy_small_values(layer, list(vars(layer).values()), persistent_addresses)
            self._attribute_snapshots = [bindings, *contents]

    def restore_values(self) -> None:
        if self._is_large and not self._has_changed_buffer():
            return
        for name, original in self._buffers.items():
            self._layer._buffers[name] = original
        for snapshot in (self._buffer_snapshot, *self._attribute_snapshots):
            snapshot.restore_values()

    def _has_changed_buffer(self) -> bool:
        is_rebound = any(self._layer._buffers.get(name) is not each for name, each in self._buffers.items())
        return is_rebound or self._buffer_snapshot.has_changed_tensor()


def _copy_small_values(
    layer: torch.nn.Module, values: list[object], persistent_addresses: Collection[int]
) -> list[Snapshot]:
    """Return a snapshot for each of `values` that does not exceed `MAX_COPIED_ATTRIBUTE_BYTES`."""
    base_ids, snapshots = {id(vars(layer).get(name)) for name in BASE_ATTRIBUTE_NAMES}, []
    for value in values:
        with suppress(OverflowError):
            snapshot = Snapshot(base_ids, persistent_addresses, MAX_COPIED_ATTRIBUTE_BYTES)
            snapshot.add_value(value)
            snapshots.append(snapshot)
    return snapshots


def _call_train(layer: torch.nn.Module, is_training: bool) -> None:
    """An override of `train` without the parameter `mode` has one of `eval` beside it."""
    if inspect.signature(layer.train).parameters:
        layer.train(is_training)
    else:
        (layer.train if is_training else layer.eval)()


def _is_eval_inverse_of_train(layer: torch.nn.Module) -> bool:
    """Beside the library's `train`, or with required parameters, an own `eval` has another purpose."""
    with suppress(TypeError):
        inspect.signature(layer.eval).bind()
        return not is_library_code(type(layer).train)
    return False


def _has_mode_code(layer: torch.nn.Module) -> bool:
    return not (is_library_code(type(layer).train) and is_library_code(type(layer).eval))
