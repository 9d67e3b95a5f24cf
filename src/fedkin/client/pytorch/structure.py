"""The layers of a module, and the names and kinds of the tensors in its `state_dict`."""

import itertools
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

import torch

from fedkin.client.counters import is_counter
from fedkin.protocol.errors import ConfigurationError

_PARALLEL_TYPES = (torch.nn.DataParallel, torch.nn.parallel.DistributedDataParallel)
# The attributes in which torch.compile and Opacus hold the module that they wrap.
_WRAPPED_MODULE_NAMES = ("_orig_mod", "_module")
# Activation checkpointing removes it from the keys of a `state_dict`.
_CHECKPOINT_PREFIX = "_checkpoint_wrapped_module."

is_internal_read = ContextVar("is_internal_read", default=False)
"""True during a `state_dict()` call of this package, which is no checkpoint."""


@contextmanager
def mark_internal_read() -> Iterator[None]:
    token = is_internal_read.set(True)
    try:
        yield
    finally:
        is_internal_read.reset(token)


def read_state_dict(module: torch.nn.Module, keep_vars: bool = False) -> dict[str, Any]:
    with mark_internal_read():
        return module.state_dict(keep_vars=keep_vars)


def list_own_tensors(layer: torch.nn.Module) -> dict[str, torch.Tensor]:
    """Return the parameters and buffers of `layer` itself, by attribute name."""
    members = (*layer._parameters.items(), *layer._buffers.items())
    return {name: tensor for name, tensor in members if tensor is not None}


class ModuleStructure:
    """A snapshot, which holds the module's own tensors and no copies."""

    def __init__(self, module: torch.nn.Module) -> None:
        self.layers = dict(module.named_modules(remove_duplicate=False))
        """By path. The module itself has the empty one."""
        self.tensors = {
            key: value
            for key, value in read_state_dict(module, keep_vars=True).items()
            if isinstance(value, torch.Tensor)
        }
        """By `state_dict` key."""
        self.names = {key: self._remove_wrappers(key) for key in self.tensors}
        """For each key, the name that it has without wrappers at any depth."""
        self._parameter_ids = {id(parameter) for parameter in module.parameters()}
        # By identity, since a hook may rename keys, as that of activation checkpointing does.
        owners: dict[int, list[tuple[str, str]]] = {}
        for path, layer in self.layers.items():
            for attribute, tensor in list_own_tensors(layer).items():
                owners.setdefault(id(tensor), []).append((path, attribute))
        self._owners = {
            key: _choose_owner(key, owners[id(tensor)])
            for key, tensor in self.tensors.items()
            if id(tensor) in owners
        }

    def is_buffer(self, key: str) -> bool:
        """The parameters of a loaded TorchScript module are plain tensors."""
        tensor = self.tensors[key]
        return not isinstance(tensor, torch.nn.Parameter) and id(tensor) not in self._parameter_ids

    def is_mask(self, key: str) -> bool:
        """Whether the tensor is a float buffer such as the `weight_mask` of a pruned layer."""
        return key.endswith("mask") and self.is_buffer(key) and self.tensors[key].is_floating_point()

    def is_counter(self, key: str) -> bool:
        tensor = self.tensors[key]
        if not self.is_buffer(key) or tensor.dtype == torch.bool or torch.nn.parameter.is_lazy(tensor):
            return False
        return is_counter(key, not tensor.is_floating_point(), tensor.numel())

    def is_in_frozen_layer(self, key: str) -> bool:
        """Whether the closest layer around a buffer that has parameters has only frozen ones."""
        for layer in self.list_enclosing_layers(key):
            if flags := [parameter.requires_grad for parameter in layer.parameters()]:
                return not any(flags)
        return False

    def is_builtin_buffer(self, key: str) -> bool:
        """Whether PyTorch sets the buffer: running statistics, a quantizer's or a parametrization's."""
        layers = self.list_enclosing_layers(key)
        attribute = self.get_attribute_name(key) or ""
        if attribute in ("running_mean", "running_var", "num_batches_tracked") or hasattr(
            layers[0], "calculate_qparams"
        ):
            return True
        weight_name = attribute.rpartition("_")[0]
        return hasattr(layers[0], f"{weight_name}_orig") or any(
            isinstance(layer, torch.nn.utils.parametrize.ParametrizationList) for layer in layers
        )

    def is_random_buffer(self, key: str) -> bool:
        """Whether it is a vector of `spectral_norm` or the base of `orthogonal`, in a trained layer."""
        is_random = (self.get_attribute_name(key) or "").endswith(("_u", "_v", "base"))
        return is_random and self.is_builtin_buffer(key) and not self.is_in_frozen_layer(key)

    def is_small_buffer(self, key: str) -> bool:
        """The buffers of a frozen layer, other than PyTorch's own, may be its quantized weights."""
        return self.is_buffer(key) and (self.is_builtin_buffer(key) or not self.is_in_frozen_layer(key))

    def is_replaced_by_peft(self, key: str) -> bool:
        """Whether the tensor is in the unused original of one of PEFT's `modules_to_save`."""
        peft = sys.modules.get("peft")
        return peft is not None and any(
            isinstance(outer, peft.utils.ModulesToSaveWrapper) and outer.original_module is inner
            for inner, outer in itertools.pairwise(self.list_enclosing_layers(key))
        )

    def list_empty_buffers(self) -> dict[str, tuple[torch.nn.Module, str]]:
        """Return, by name, the layer and attribute of each buffer that is still `None`."""
        return {
            self._remove_wrappers(f"{path}.{attribute}".lstrip(".")): (layer, attribute)
            for path, layer in self.layers.items()
            for attribute, buffer in layer._buffers.items()
            if buffer is None
        }

    def list_tied_names(self) -> list[str]:
        """Return the names of the tensors that have several."""
        key_counts = Counter(map(id, self.tensors.values()))
        return [self.names[key] for key, tensor in self.tensors.items() if key_counts[id(tensor)] > 1]

    def list_extra_state_layers(self) -> dict[str, torch.nn.Module]:
        """Return the layers whose extra state is not one of `tensors`, by the name of that state."""
        base_method, tensor_names = torch.nn.Module.get_extra_state, set(self.names.values())
        layers = {
            self._remove_wrappers(f"{path}._extra_state".lstrip(".")).replace(_CHECKPOINT_PREFIX, ""): layer
            for path, layer in self.layers.items()
            if getattr(type(layer), "get_extra_state", base_method) is not base_method
        }
        return {name: layer for name, layer in layers.items() if name not in tensor_names}

    def get_attribute_name(self, key: str) -> str | None:
        """Return the tensor's name in its innermost layer, or None if `state_dict()` has created it."""
        return self._owners[key][1] if key in self._owners else None

    def list_enclosing_layers(self, key: str) -> list[torch.nn.Module]:
        """Return the layers around a tensor, from the innermost to the module itself."""
        parts = (self._owners[key][0] if key in self._owners else key.rpartition(".")[0]).split(".")
        paths = (".".join(parts[:depth]) for depth in range(len(parts), 0, -1) if parts[0])
        return [self.layers[path] for path in (*paths, "") if path in self.layers]

    def find_keys(self, names: list[str]) -> dict[str, str]:
        """Return the key of each name that is a plain name, a key itself, or in a PEFT checkpoint."""
        keys = {key: key for key in self.tensors} | {name: key for key, name in self.names.items()}
        if missing_names := set(names) - keys.keys():
            keys = dict(self._list_peft_keys(missing_names)) | keys
        return {name: keys[name] for name in names if name in keys}

    def _list_peft_keys(self, missing_names: set[str]) -> Iterator[tuple[str, str]]:
        """`get_peft_model_state_dict` leaves the adapter's name out."""
        peft, keys = sys.modules.get("peft"), {id(tensor): key for key, tensor in self.tensors.items()}
        for layer in self.layers.values():
            if peft and isinstance(layer, peft.PeftModel):
                saved = peft.get_peft_model_state_dict(
                    layer,
                    read_state_dict(layer, keep_vars=True),
                    layer.active_adapter,
                    save_embedding_layers=False,
                )
                yield from ((name, keys[id(tensor)]) for name, tensor in saved.items() if id(tensor) in keys)
                computed_names = {name for name, tensor in saved.items() if id(tensor) not in keys}
                if "prompt_embeddings" in computed_names & missing_names:  # The encoder may be only a table.
                    tables = list(layer.prompt_encoder[layer.active_adapter].parameters())
                    if len(tables) != 1:
                        raise ConfigurationError(
                            "the federation's tensor 'prompt_embeddings' is the output of a prompt encoder "
                            f"with {len(tables)} parameter tensors, and cannot be loaded into it. Create the "
                            "federation from export_parameters(module), which exports those tensors"
                        )
                    yield "prompt_embeddings", keys[id(tables[0])]

    def _remove_wrappers(self, key: str) -> str:
        parts = key.split(".")
        return ".".join(
            part
            for index, part in enumerate(parts)
            if not _is_wrapper(self.layers.get(".".join(parts[:index])), part)
        )


def is_binary(tensor: torch.Tensor) -> bool:
    return bool(((tensor == 0) | (tensor == 1)).all())


def _choose_owner(key: str, owners: list[tuple[str, str]]) -> tuple[str, str]:
    """Of the layer paths and attribute names of a tied tensor, return those that resemble `key` most."""
    parts = set(key.split("."))
    return min(owners, key=lambda owner: len(parts ^ {*owner[0].split("."), owner[1]}))


def _is_wrapper(layer: torch.nn.Module | None, child_name: str) -> bool:
    wrapped_names = ["module"] if isinstance(layer, _PARALLEL_TYPES) else _WRAPPED_MODULE_NAMES
    if layer is None or child_name not in wrapped_names:
        return False
    members = (*layer.named_children(), *layer.named_parameters(recurse=False))
    return [name for name, _ in members] == [child_name]
