"""A caller's tensors as NumPy arrays, and as a file."""

import os
from collections.abc import Mapping
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike

from fedkin.protocol.errors import InvalidUploadError
from fedkin.protocol.files import write_atomically
from fedkin.protocol.schema import DTYPES, Parameters, Schema, TensorSpec


def convert_to_arrays(parameters: Mapping[str, ArrayLike]) -> Parameters:
    """Return `parameters` as arrays, without copying where possible. Raises `InvalidUploadError`."""
    if not isinstance(parameters, Mapping):
        raise InvalidUploadError(
            f"parameters is a {type(parameters).__name__}, expected a mapping from tensor name to array"
        )
    arrays = {}
    for name, value in parameters.items():
        try:
            arrays[name] = np.asarray(value)
        except (RuntimeError, TypeError, ValueError) as error:
            raise InvalidUploadError(
                f"tensor {name!r} is a {type(value).__name__} that NumPy cannot convert (for PyTorch, use "
                f"fedkin.client.pytorch.convert_to_parameters): {error}"
            ) from error
    return arrays


def describe_tensors(arrays: Parameters) -> list[TensorSpec]:
    """Return the specifications for a local file, to which the limits of a federation do not apply."""
    dtype_names = {dtype.name: name for name, dtype in DTYPES.items()}
    for name, array in arrays.items():
        if array.dtype.name not in dtype_names:
            raise InvalidUploadError(
                f"tensor {name!r} has the dtype {array.dtype}, expected one of {', '.join(dtype_names)}"
            )
    return [TensorSpec(name, dtype_names[array.dtype.name], array.shape) for name, array in arrays.items()]


def save_parameters(parameters: Mapping[str, ArrayLike], path: str | os.PathLike[str]) -> None:
    """Write a safetensors file, after checking `parameters` against the limits of a federation.

    Arrays may have any memory layout. `safetensors.numpy.save_file` ignores strides, and so scrambles a
    transposed, sliced or Fortran-order array.
    """
    arrays = convert_to_arrays(parameters)
    schema = Schema.from_parameters(arrays)
    payload = schema.pack(arrays)
    schema.check_finite(payload)
    write_atomically(Path(path), schema.header + payload.tobytes())
