"""Operations on all tensors of a model."""

import numpy as np

from fedkin.protocol.errors import InvalidUploadError
from fedkin.protocol.schema import Parameters


def copy_parameters(parameters: Parameters) -> Parameters:
    return {name: array.copy() for name, array in parameters.items()}


def is_finite(parameters: Parameters) -> bool:
    return all(np.isfinite(array).all() for array in parameters.values())


def cast_parameters(label: str, parameters: Parameters, template: Parameters) -> Parameters:
    """Return a copy in the dtypes of `template`. Floats are rounded, but no other value may change."""
    _check_shapes(label, parameters, {name: array.shape for name, array in template.items()})
    result = {}
    for name, target in template.items():
        array = parameters[name]
        is_valid = array.dtype.kind not in "cSUMm"
        if is_valid:
            with np.errstate(invalid="ignore"):
                result[name] = array.astype(target.dtype)
            is_valid = target.dtype.kind not in "biu" or np.array_equal(result[name], array)
        if not is_valid:
            raise InvalidUploadError(
                f"tensor {name!r} of {label} has {array.dtype} values that its dtype {target.dtype} cannot "
                "represent. Give a trained tensor initial values of a float dtype"
            )
    return result


def _check_shapes(label: str, parameters: Parameters, expected: dict[str, tuple[int, ...]]) -> None:
    shapes = {name: array.shape for name, array in parameters.items()}
    if shapes != expected:
        name = next(name for name in expected | shapes if shapes.get(name) != expected.get(name))
        raise InvalidUploadError(
            f"tensor {name!r} of {label} is {shapes.get(name, 'missing')}, "
            f"expected {expected.get(name, 'no such tensor')}"
        )


def interpolate_parameters(start: Parameters, end: Parameters, end_weight: float) -> Parameters:
    """Integer and boolean tensors are those of the nearer model, or of `end` at equal weights."""
    result = dict(start if end_weight < 0.5 else end)
    if 0 < end_weight < 1:
        for name, array in start.items():
            if array.dtype.kind not in "biu":
                mean = (1 - end_weight) * array.astype(np.float64) + end_weight * end[name].astype(np.float64)
                result[name] = np.asarray(mean).astype(array.dtype)
    return result
