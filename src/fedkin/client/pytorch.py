"""Adapter for PyTorch modules. Needs the package `torch`."""

from collections.abc import Mapping
from typing import Any

import ml_dtypes
import numpy as np
import torch
from numpy.typing import NDArray

from fedkin.client.client import Client
from fedkin.client.model import Model
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Parameters


def convert_to_parameters(state_dict: Mapping[str, torch.Tensor]) -> Parameters:
    """Return a NumPy copy of each tensor, with the same dtype."""
    return {name: _convert_to_array(tensor) for name, tensor in state_dict.items()}


def convert_to_state_dict(parameters: Parameters) -> dict[str, torch.Tensor]:
    """Return a CPU copy of each array, with the same dtype."""
    return {name: _convert_to_tensor(array) for name, array in parameters.items()}


def export_parameters(module: torch.nn.Module, *, include_buffers: bool = True) -> Parameters:
    """Return the initial parameters for a federation of `module`. Only these tensors are ever uploaded.

    `num_batches_tracked` is always left out, since it would reveal a client's sample count. Without
    `include_buffers` the running means and variances of BatchNorm stay with each client too.
    """
    parameter_names = {name for name, _ in module.named_parameters(remove_duplicate=False)}
    return convert_to_parameters(
        {
            name: tensor
            for name, tensor in module.state_dict().items()
            if name in parameter_names or (include_buffers and not name.endswith("num_batches_tracked"))
        }
    )


class TorchAdapter:
    """Keeps `module` in step with a client's cloud model. The constructor loads the current one.

    Tensors are overwritten in place, so the module's device and its optimizer stay valid.
    """

    def __init__(self, client: Client, module: torch.nn.Module, *, proximal_weight: float = 0.01) -> None:
        self._client = client
        self._module = module
        self._proximal_weight = proximal_weight
        self._load_model(client.get_model())

    def compute_proximal_loss(self) -> torch.Tensor:
        """Return FedAMP's term: `proximal_weight` / 2 times the squared distance from the cloud model."""
        squared_distance = torch.zeros(())
        for name, parameter in self._module.named_parameters():
            if parameter.requires_grad and name in self._cloud_tensors:
                cloud_tensor = self._cloud_tensors[name] = self._cloud_tensors[name].to(parameter.device)
                dtype = torch.promote_types(parameter.dtype, torch.float32)  # float16 would overflow.
                squared_distance = squared_distance + (parameter.to(dtype) - cloud_tensor).square().sum()
        return self._proximal_weight / 2 * squared_distance

    def sync(self) -> Model:
        """Upload the module's tensors and load the blended model into it. On an error it is unchanged."""
        state_dict = self._module.state_dict()
        model = self._client.sync(
            convert_to_parameters({name: state_dict[name] for name in self._cloud_tensors})
        )
        self._load_model(model)
        return model

    def _load_model(self, model: Model) -> None:
        cloud_tensors = convert_to_state_dict(model.parameters)
        state_dict = self._module.state_dict()
        trainable_names = [name for name, tensor in self._module.named_parameters() if tensor.requires_grad]
        for name in (*cloud_tensors, *trainable_names):
            local, cloud = (_describe_tensor(tensors.get(name)) for tensors in (state_dict, cloud_tensors))
            if local != cloud:
                raise ConfigurationError(
                    f"tensor {name!r} is {local} in the module but {cloud} in the federation"
                )
        state_dict.update(cloud_tensors)
        self._module.load_state_dict(state_dict)
        self._cloud_tensors: dict[str, torch.Tensor] = cloud_tensors
        self.model = model


def _describe_tensor(tensor: torch.Tensor | None) -> str:
    return "missing" if tensor is None else f"{tensor.dtype} {tuple(tensor.shape)}"


def _convert_to_array(tensor: torch.Tensor) -> NDArray[Any]:
    tensor = tensor.detach().to("cpu", copy=True)
    is_bfloat16 = tensor.dtype == torch.bfloat16  # NumPy has no native bfloat16.
    array: NDArray[Any] = (
        tensor.view(torch.int16).numpy().view(ml_dtypes.bfloat16) if is_bfloat16 else tensor.numpy()
    )
    return array


def _convert_to_tensor(array: NDArray[Any]) -> torch.Tensor:
    if array.dtype == ml_dtypes.bfloat16:
        return torch.from_numpy(np.array(array).view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(np.array(array))
