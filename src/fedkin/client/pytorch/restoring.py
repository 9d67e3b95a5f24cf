"""Gives a module the state of the client's last sync, or raises before it loads a tensor."""

from collections.abc import Collection, Mapping
from typing import Any

import torch

from fedkin.client.pytorch.digests import compute_object_digest, compute_tensor_digest, has_equal_values
from fedkin.client.pytorch.extra_states import deserialize_state, get_state_digest, set_extra_states
from fedkin.client.pytorch.loading import load_tensors
from fedkin.client.pytorch.local_tensors import SavedTensors, select_local_tensors
from fedkin.client.pytorch.structure import ModuleStructure


class RestorePlan:
    """The local values to load, and why others cannot be loaded. All by name."""

    def __init__(
        self,
        structure: ModuleStructure,
        blended_keys: Collection[str],
        saved: SavedTensors,
        has_uploaded: bool,
    ) -> None:
        self.structure, self.saved = structure, saved
        self.tensors = dict(saved.tensors)
        self.extra_states: dict[str, Any] = {}
        self.mismatches: dict[str, str] = {}
        self._local = select_local_tensors(structure, blended_keys, include_lazy=True)
        self._keys = structure.find_keys(list(self._local))
        for name, key in self._keys.items():
            if not structure.is_replaced_by_peft(key) and (cause := self._find_mismatch(name, has_uploaded)):
                self.mismatches[name] = cause
        self._add_extra_states(structure.list_extra_state_layers())
        self.changed_constants = self._list_changed_constants()
        known_names = {*structure.names.values(), *structure.list_empty_buffers(), *saved.constant_names}
        known_names.update(structure.list_extra_state_layers())
        for name in sorted({*saved.tensors, *saved.extra_states} - known_names):
            self.mismatches[name] = "is saved, but missing in the module"

    def keep_values(self, names: Collection[str]) -> None:
        """Leave `names` as they are in the module."""
        for name in list(names):
            for values in (self.tensors, self.extra_states, self.mismatches):
                values.pop(name, None)

    def _list_changed_constants(self) -> list[str]:
        """A new constant of the program looks like the default of a value that it has fitted only once."""
        names = {*self.extra_states, *self.structure.list_empty_buffers()} | {
            name
            for name, key in self._keys.items()
            if name in self.tensors
            and self.structure.is_buffer(key)
            and not (self.structure.is_builtin_buffer(key) or torch.nn.parameter.is_lazy(self._local[name]))
            and not has_equal_values(self._local[name], self.tensors[name])
        }
        return sorted(names.intersection(self.saved.constant_names))

    def accept_mismatches(self) -> None:
        """Keep the module's values of those. Another backbone also brings its own statistics."""
        if self.mismatches.keys() & self.saved.frozen_digests.keys():
            structure = self.structure
            keys = filter(
                structure.is_builtin_buffer, filter(structure.is_in_frozen_layer, self._keys.values())
            )
            self.keep_values([structure.names[key] for key in keys])
        self.keep_values(self.mismatches)

    def load_values(self, ignores_errors: bool) -> ModuleStructure:
        """Return the new structure. Extra states come first, since they may tie or untie parameters."""
        module = self.structure.layers[""]
        set_extra_states(self.structure, self.extra_states, self.saved.tied_names, ignores_errors)
        for name, (layer, attribute) in self.structure.list_empty_buffers().items():
            if (tensor := self.tensors.get(name)) is not None:  # Training has created it.
                setattr(layer, attribute, tensor.to(next(module.parameters(), tensor).device, copy=True))
        structure = ModuleStructure(module)
        keys = structure.find_keys(list(self.tensors))
        load_tensors(structure, {key: self.tensors[name] for name, key in keys.items()})
        return structure

    def _find_mismatch(self, name: str, has_uploaded: bool) -> str | None:
        tensor, key, saved = self._local[name], self._keys[name], self.saved
        if name in saved.tensors:
            is_resizable = self.structure.is_buffer(key) or torch.nn.parameter.is_lazy(tensor)
            if not is_resizable and (shape := saved.tensors[name].shape) != tensor.shape:
                return f"has the shape {tuple(tensor.shape)}, but is saved with {tuple(shape)}"
        elif name in saved.frozen_digests:
            if compute_tensor_digest([tensor]) != saved.frozen_digests[name]:
                return "was frozen with other values"
        elif has_uploaded and tensor.requires_grad:
            return "is not saved"
        elif has_uploaded and self.structure.is_random_buffer(key):
            return "starts at random and is not saved (train before you predict without it)"
        return None

    def _add_extra_states(self, layers: Mapping[str, torch.nn.Module]) -> None:
        for name, layer in layers.items():
            state = self.saved.extra_states.get(name)
            if name in self.tensors:  # Training has replaced a state such as None by a tensor.
                self.extra_states[name] = self.tensors.pop(name).clone()
            elif state and get_state_digest(state) != compute_object_digest(layer.get_extra_state()):
                try:
                    self.extra_states[name] = deserialize_state(state)
                except Exception:  # `torch.load` raises many types.
                    if name not in self.saved.constant_names:
                        self.mismatches[name] = (
                            "has changed, and is no object that torch.load(weights_only=True) accepts "
                            "(torch.serialization.add_safe_globals allows more types)"
                        )
