"""Converts between PyTorch tensors and NumPy arrays."""

from collections.abc import Mapping
from typing import Any

import ml_dtypes
import numpy as np
import torch
from numpy.typing import NDArray

from fedkin.client.counters import is_batch_counter
from fedkin.protocol.schema import Parameters


def convert_to_parameters(state_dict: Mapping[str, torch.Tensor]) -> Parameters:
    """Like `copy_to_arrays`, but without `num_batches_tracked`, which reveals how much data a client has."""
    arrays = copy_to_arrays(state_dict)
    return {name: array for name, array in arrays.items() if not is_batch_counter(name, array.dtype)}


def copy_to_arrays(state_dict: Mapping[str, torch.Tensor]) -> Parameters:
    """Return a C-contiguous NumPy copy of each tensor, with the same dtype."""
    return {name: _convert_to_array(tensor) for name, tensor in state_dict.items()}


def convert_to_state_dict(parameters: Parameters) -> dict[str, torch.Tensor]:
    """Like `copy_to_tensors`, but without `num_batches_tracked`, so that a module keeps its own value."""
    return copy_to_tensors(
        {name: array for name, array in parameters.items() if not is_batch_counter(name, array.dtype)}
    )


def copy_to_tensors(parameters: Parameters) -> dict[str, torch.Tensor]:
    """Return a CPU copy of each array, with the same dtype."""
    return {name: _convert_to_tensor(array) for name, array in parameters.items()}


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
