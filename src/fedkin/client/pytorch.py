"""Adapter for PyTorch modules. Needs the package `torch`."""

import fnmatch
from collections.abc import Iterable, Mapping
from typing import Any

import ml_dtypes
import numpy as np
import torch
from numpy.typing import NDArray

from fedkin.client.client import Client
from fedkin.client.model import Model
from fedkin.client.pytorch_proximal import compute_squared_distance
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Parameters

_PARALLEL_TYPES = (torch.nn.DataParallel, torch.nn.parallel.DistributedDataParallel)
# The attributes in which torch.compile and Opacus hold the module that they wrap.
_WRAPPED_MODULE_NAMES = ("_orig_mod", "_module")


def convert_to_parameters(state_dict: Mapping[str, torch.Tensor]) -> Parameters:
    """Return a C-contiguous NumPy copy of each tensor, with the same dtype."""
    return {name: _convert_to_array(tensor) for name, tensor in state_dict.items()}


def convert_to_state_dict(parameters: Parameters) -> dict[str, torch.Tensor]:
    """Return a CPU copy of each array, with the same dtype."""
    return {name: _convert_to_tensor(array) for name, array in parameters.items()}


def export_parameters(
    module: torch.nn.Module,
    *,
    include_buffers: bool = True,
    include_frozen: bool = False,
    exclude: str | Iterable[str] = (),
) -> Parameters:
    """Return the initial parameters for a federation of `module`. Only these tensors are ever uploaded.

    `exclude` names submodules, tensors or shell patterns that stay local, such as "head" or "*.bn?". Frozen
    parameters and the buffers of frozen layers stay local without `include_frozen`, and all buffers without
    `include_buffers`. `num_batches_tracked` always does, since it would reveal a client's sample count, and
    so does a buffer with infinities, such as an attention mask.
    """
    unwrapped_names = _get_unwrapped_names(module)
    tensors = {}
    for key, tensor in module.state_dict(keep_vars=True).items():
        if isinstance(tensor, torch.nn.Parameter):
            is_exported = tensor.requires_grad or include_frozen
        else:
            is_exported = (
                include_buffers
                and isinstance(tensor, torch.Tensor)
                and not key.endswith("num_batches_tracked")
                and (include_frozen or not _is_in_frozen_layer(module, key))
                and bool(tensor.isfinite().all())
            )
        if is_exported:
            tensors[unwrapped_names[key]] = tensor
    # By identity, so that a tied tensor is not uploaded under its other name.
    excluded_ids = {
        id(tensors[name])
        for pattern in ([exclude] if isinstance(exclude, str) else exclude)
        for name in _match_names(unwrapped_names.values(), pattern)
        if name in tensors
    }
    tensors = {name: tensor for name, tensor in tensors.items() if id(tensor) not in excluded_ids}
    if not tensors:
        raise ConfigurationError(
            f"every tensor of the module is frozen or excluded (include_frozen={include_frozen})"
        )
    return convert_to_parameters(tensors)


class TorchAdapter:
    """Keeps `module` in step with a client's cloud model. The constructor loads the current one.

    Tensors are overwritten in place, so the module's device and its optimizer stay valid. Those that the
    federation lacks stay local.
    """

    def __init__(self, client: Client, module: torch.nn.Module, *, proximal_weight: float = 0.01) -> None:
        self._client = client
        self._module = module
        self._proximal_weight = proximal_weight
        self._load_model(client.get_model())

    def compute_proximal_loss(self) -> torch.Tensor:
        """Return FedAMP's term: `proximal_weight` / 2 times the squared distance from the cloud model."""
        return self._proximal_weight / 2 * compute_squared_distance(self._module, self._cloud_tensors)

    def sync(self) -> Model:
        """Upload the module's tensors and load the blended model into it. On an error it is unchanged."""
        state_dict = self._module.state_dict()
        keys = self._find_keys(state_dict, convert_to_state_dict(self.model.parameters))
        model = self._client.sync(
            convert_to_parameters({name: state_dict[key] for name, key in keys.items()})
        )
        self._load_model(model)
        return model

    def _load_model(self, model: Model) -> None:
        cloud_tensors = convert_to_state_dict(model.parameters)
        state_dict = self._module.state_dict()
        keys = self._find_keys(state_dict, cloud_tensors)
        self._cloud_tensors = {key: cloud_tensors[name] for name, key in keys.items()}
        state_dict.update(self._cloud_tensors)
        self._module.load_state_dict(state_dict)
        self.model = model

    def _find_keys(
        self, state_dict: Mapping[str, torch.Tensor], cloud_tensors: Mapping[str, torch.Tensor]
    ) -> dict[str, str]:
        """Return the `state_dict` key of each cloud tensor. Raises if one has no counterpart."""
        keys = {name: key for key, name in _get_unwrapped_names(self._module).items()}
        for name, cloud_tensor in cloud_tensors.items():
            # A federation may also have been created from the keys of a wrapped module.
            key = keys.setdefault(name, name)
            local, cloud = _describe_tensor(state_dict.get(key)), _describe_tensor(cloud_tensor)
            if local != cloud:
                raise ConfigurationError(
                    f"tensor {name!r} is {local} in the module but {cloud} in the federation"
                )
        return {name: keys[name] for name in cloud_tensors}


def _get_unwrapped_names(module: torch.nn.Module) -> dict[str, str]:
    """Return, for each `state_dict` key, the name that it has without wrappers at any depth."""
    names = {}
    for key in module.state_dict():
        layer, parts = module, []
        for part in key.split("."):
            wrapped_names = ["module"] if isinstance(layer, _PARALLEL_TYPES) else _WRAPPED_MODULE_NAMES
            is_wrapper = part in wrapped_names and [*layer._modules, *layer._parameters] == [part]
            if not is_wrapper:
                parts.append(part)
            if (child := layer._modules.get(part)) is not None:
                layer = child
        names[key] = ".".join(parts)
    return names


def _is_in_frozen_layer(module: torch.nn.Module, key: str) -> bool:
    """Whether the closest layer around a buffer that has parameters has only frozen ones."""
    layers = [module]
    for part in key.split(".")[:-1]:
        if (layer := layers[-1]._modules.get(part)) is not None:
            layers.append(layer)
    for layer in reversed(layers):
        if flags := [parameter.requires_grad for parameter in layer.parameters()]:
            return not any(flags)
    return False


def _match_names(names: Iterable[str], pattern: str) -> list[str]:
    """A pattern without a match is an error, since the tensors that it was meant for would be uploaded."""
    matches = [name for name in names if any(fnmatch.fnmatchcase(name, pattern + end) for end in ("", ".*"))]
    if not matches:
        raise ConfigurationError(
            f"exclude has the pattern {pattern!r}, which matches no tensor of the module"
        )
    return matches


def _describe_tensor(tensor: torch.Tensor | None) -> str:
    return "missing" if tensor is None else f"{tensor.dtype} {tuple(tensor.shape)}"


def _convert_to_array(tensor: torch.Tensor) -> NDArray[Any]:
    tensor = tensor.detach().to("cpu", copy=True, memory_format=torch.contiguous_format)
    is_bfloat16 = tensor.dtype == torch.bfloat16  # NumPy has no native bfloat16.
    array: NDArray[Any] = (
        tensor.view(torch.int16).numpy().view(ml_dtypes.bfloat16) if is_bfloat16 else tensor.numpy()
    )
    return array


def _convert_to_tensor(array: NDArray[Any]) -> torch.Tensor:
    if array.dtype == ml_dtypes.bfloat16:
        return torch.from_numpy(np.array(array).view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(np.array(array))
