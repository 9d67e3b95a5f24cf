"""Writes values into a module in place, and finds the load code that this bypasses."""

import copy
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from fedkin.client.pytorch.digests import compute_object_digest, has_equal_values
from fedkin.client.pytorch.structure import ModuleStructure, mark_internal_read, read_state_dict
from fedkin.protocol.errors import ConfigurationError

_LIBRARY_NAMES = ("torch", "torchvision", "opacus", "peft", "transformers")
"""Their load code only renames keys and converts old checkpoints, and their modes change no tensor."""
BASE_ATTRIBUTE_NAMES = frozenset(vars(torch.nn.Module()))


def is_library_code(function: object) -> bool:
    return str(getattr(function, "__module__", "")).partition(".")[0] in _LIBRARY_NAMES


def load_tensors(structure: ModuleStructure, tensors: Mapping[str, torch.Tensor]) -> None:
    """Copy `tensors`, by key. Only an entry that `state_dict()` computes needs the module's load code."""
    module, unowned = structure.layers[""], {}
    try:
        for key, values in tensors.items():
            target, attribute = structure.tensors[key], structure.get_attribute_name(key)
            if torch.nn.parameter.is_lazy(target):
                target.materialize(values.shape)
            if attribute is None:
                unowned[key] = values
            if has_equal_values(target, values):
                continue
            if target.shape == values.shape and not (structure.is_buffer(key) and 0 in target.stride()):
                with torch.inference_mode(target.is_inference()):
                    target.detach().copy_(values)
            elif attribute:  # The buffer is an expanded view, or training has resized it.
                setattr(
                    structure.list_enclosing_layers(key)[0], attribute, values.to(target.device, copy=True)
                )
        state_dict = read_state_dict(module) if unowned else {}
        computed = {
            key: values for key, values in unowned.items() if not has_equal_values(state_dict[key], values)
        }
        for key in [key for key in computed if key.endswith("_extra_state")]:
            structure.list_enclosing_layers(key)[0].set_extra_state(computed.pop(key).clone())
        if computed:
            module.load_state_dict(read_state_dict(module) | computed)
    except RuntimeError as error:
        raise ConfigurationError(f"the module does not accept its tensors: {error}") from error


def list_load_code(structure: ModuleStructure) -> Iterator[str]:
    """Name the program's functions that may derive values from the tensors in `load_state_dict`."""
    for layer in structure.layers[""].modules():
        functions = [type(layer).load_state_dict, type(layer)._load_from_state_dict]
        functions += [*layer._load_state_dict_pre_hooks.values(), *layer._load_state_dict_post_hooks.values()]
        for function in functions:
            for wrapper_attribute in ("hook", "func"):
                function = getattr(function, wrapper_attribute, function)
            if not is_library_code(function):
                yield getattr(function, "__qualname__", type(function).__name__)
        has_setter = type(layer).set_extra_state is not torch.nn.Module.set_extra_state
        if has_setter and _may_derive_values(layer, structure):
            yield f"{type(layer).__name__}.set_extra_state"


class _ParameterReads(TorchFunctionMode):
    """Notices a call that returns values of one of `parameters`, as opposed to its shape or device."""

    def __init__(self, parameters: Iterable[torch.Tensor]) -> None:
        super().__init__()
        self._parameter_ids, self.has_read = set(map(id, parameters)), False

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = function(*args, **(kwargs or {}))
        if isinstance(result, torch.Tensor | float | list):
            self.has_read |= not self._parameter_ids.isdisjoint(map(id, tree_leaves((args, kwargs))))
        return result


def _may_derive_values(layer: torch.nn.Module, structure: ModuleStructure) -> bool:
    """Whether the effect of `set_extra_state` on a copy of `layer` depends on any parameter.

    The copy includes the layers that its attributes refer to. A function or a weak reference still leads to
    the original ones.
    """
    reads = _ParameterReads(structure.layers[""].parameters())

    def compute_effect(changes_parameters: bool) -> str:
        copies: dict[int, object] = {}
        duplicate = copy.deepcopy(layer, copies)
        parameters = [each for each in copies.values() if isinstance(each, torch.nn.Parameter)]
        state = copy.deepcopy(duplicate.get_extra_state())
        for parameter in parameters if changes_parameters else ():
            parameter.mul_(-2).add_(1)
        with reads:
            duplicate.set_extra_state(state)
        for parameter in parameters:
            parameter.zero_()
        attributes = [{**vars(each), **each._buffers} for each in duplicate.modules() if parameters]
        return compute_object_digest(
            [
                compute_object_digest(each[name])
                for each in attributes
                for name in each
                if name not in BASE_ATTRIBUTE_NAMES
            ]
        )

    try:
        with torch.no_grad(), mark_internal_read():
            return compute_effect(False) != compute_effect(True) or reads.has_read
    except Exception:  # The methods are the program's.
        return reads.has_read or bool(list(layer.parameters()))
