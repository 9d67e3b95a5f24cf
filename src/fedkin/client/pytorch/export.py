"""Chooses the tensors of a module that a federation exchanges."""

import warnings
from collections.abc import Iterable
from typing import TypeAlias

import torch

from fedkin.client.name_patterns import match_names
from fedkin.client.pytorch.conversion import copy_to_arrays
from fedkin.client.pytorch.digests import is_readable
from fedkin.client.pytorch.structure import ModuleStructure, is_binary
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Parameters

Exclusion: TypeAlias = str | type[torch.nn.Module]


def export_parameters(
    module: torch.nn.Module,
    *,
    include_buffers: bool = True,
    include_frozen: bool = False,
    exclude: Exclusion | Iterable[Exclusion] = (),
) -> Parameters:
    """Return the initial parameters for a federation of `module`. Only these tensors are ever uploaded.

    `exclude` has the layer types, submodules, tensors or shell patterns that stay local, such as
    `nn.BatchNorm2d` or "head". Frozen parameters and the buffers of frozen layers stay local without
    `include_frozen`, and all buffers without `include_buffers`. A binary mask is exported as boolean, so
    that it is not blended.
    """
    structure = ModuleStructure(module)
    # By identity, so that a tied tensor is not uploaded under its other name.
    excluded_ids = {
        id(structure.tensors[key])
        for exclusion in ([exclude] if isinstance(exclude, str | type) else exclude)
        for key in _match_keys(structure, exclusion)
    }
    tensors = {}
    for key, tensor in structure.tensors.items():
        if id(tensor) in excluded_ids:
            continue
        if structure.is_buffer(key):
            is_exported = (
                include_buffers
                and is_shareable_buffer(structure, key)
                and (include_frozen or not structure.is_in_frozen_layer(key))
            )
        else:
            is_exported = tensor.requires_grad or include_frozen
        if is_exported:
            if torch.nn.parameter.is_lazy(tensor):
                raise ConfigurationError(f"tensor {key!r} is uninitialized: run a forward pass first")
            is_mask = structure.is_mask(key) and is_binary(tensor)
            tensors[structure.names[key]] = tensor.bool() if is_mask else tensor
    if not tensors:
        raise ConfigurationError(
            f"every tensor of the module is frozen or excluded (include_frozen={include_frozen})"
        )
    return copy_to_arrays(tensors)


def is_shareable_buffer(structure: ModuleStructure, key: str) -> bool:
    """A counter reveals a sample count. Empty buffers and a quantizer's change their shapes."""
    tensor, layer = structure.tensors[key], structure.list_enclosing_layers(key)[0]
    return (
        is_readable(tensor)
        and not structure.is_counter(key)
        and not (hasattr(layer, "calculate_qparams") or hasattr(layer, "_packed_params"))
        and tensor.numel() > 0
        and bool(tensor.isfinite().all())
    )


def _match_keys(structure: ModuleStructure, exclusion: Exclusion) -> list[str]:
    if isinstance(exclusion, str):
        names = set(match_names(structure.names.values(), exclusion))
        keys = [key for key, name in structure.names.items() if name in names]
        return _extend_to_batch_norm_layers(structure, exclusion, keys) if exclusion[:1] == "*" else keys
    if not isinstance(exclusion, type):
        raise ConfigurationError(f"exclude has a {type(exclusion).__name__}, expected a name or a layer type")
    keys = [
        key
        for key in structure.tensors
        if any(_has_type(layer, exclusion) for layer in structure.list_enclosing_layers(key))
    ]
    if not keys:
        raise ConfigurationError(f"exclude has the type {exclusion.__name__}, which matches no tensor")
    return keys


def _has_type(layer: torch.nn.Module, layer_type: type[torch.nn.Module]) -> bool:
    if isinstance(layer, torch.jit.ScriptModule):
        return bool(layer.original_name == layer_type.__name__)
    return isinstance(layer, layer_type)


def _extend_to_batch_norm_layers(structure: ModuleStructure, pattern: str, keys: list[str]) -> list[str]:
    """A pattern such as "*.bn?", which matches whole BatchNorm layers and nothing else, stands for all.

    Names do not cover the type: a ResNet also has BatchNorm layers named `bn1` and `downsample.1`.
    """
    paths = {
        key: key.rpartition(".")[0]
        for key in structure.tensors
        if hasattr(structure.list_enclosing_layers(key)[0], "running_mean")
    }
    matched_paths = {paths.get(key) for key in keys}
    if set(keys) != {key for key, path in paths.items() if path in matched_paths}:
        return keys
    if other_paths := sorted(set(paths.values()) - matched_paths):
        warnings.warn(
            f"exclude has the pattern {pattern!r}, which matches only BatchNorm layers, so {other_paths} "
            "stay local too. To exclude only some, name them without a leading '*'.",
            stacklevel=2,
        )
    return list(paths)
