"""The squared distance of a module from its cloud model, with a gradient that every optimizer can use."""

from typing import Any, NamedTuple

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.weak import WeakIdKeyDictionary


class _DeferredGradient(NamedTuple):
    received: torch.Tensor
    """From the last backward pass, so with any factor that the program has applied to its loss."""
    cloud_tensor: torch.Tensor
    weight: float


# For each parameter that Opacus manages.
_deferred_gradients: Any = WeakIdKeyDictionary()


def compute_proximal_term(
    module: torch.nn.Module, pairs: list[tuple[torch.nn.Parameter, torch.Tensor]], weight: float
) -> torch.Tensor:
    """Sum over the trainable parameters in `pairs`, whose cloud values are moved to their devices."""
    sparse_ids = {
        id(layer.weight)
        for layer in module.modules()
        if isinstance(layer, torch.nn.Embedding | torch.nn.EmbeddingBag) and layer.sparse
    }
    squared_distance = torch.zeros(())
    for index, (parameter, cloud_tensor) in enumerate(pairs):
        if parameter.requires_grad:
            tensor: torch.Tensor = parameter
            cloud_tensor = cloud_tensor.to(parameter.device)
            pairs[index] = parameter, cloud_tensor
            if hasattr(parameter, "grad_sample"):
                tensor = _defer_gradient(parameter, cloud_tensor, weight)
            elif id(parameter) in sparse_ids:
                # The other rows have no gradient, and SparseAdam refuses a dense one.
                (rows,) = (parameter != cloud_tensor).any(dim=1).nonzero(as_tuple=True)
                tensor = torch.nn.functional.embedding(rows, parameter, sparse=True)
                cloud_tensor = cloud_tensor[rows]
            dtype = torch.promote_types(parameter.dtype, torch.float32)  # float16 would overflow.
            squared_distance = squared_distance + (tensor.to(dtype) - cloud_tensor).square().sum()
    return weight / 2 * squared_distance


def _defer_gradient(parameter: torch.nn.Parameter, cloud_tensor: torch.Tensor, weight: float) -> torch.Tensor:
    """Opacus overwrites `grad` with the clipped and noised per-sample gradients, which lack this term.

    The term depends on no sample, so it is added afterwards, when Opacus calls the optimizer that it wraps.
    """

    def record_gradient(gradient: torch.Tensor) -> None:
        _deferred_gradients[parameter] = _DeferredGradient(gradient, cloud_tensor, weight)

    detached_copy = parameter.detach().requires_grad_()
    # The hook runs only in a backward pass, so a loss that is computed for logging replaces nothing.
    detached_copy.register_hook(record_gradient)  # type: ignore[no-untyped-call]
    return detached_copy


def _add_deferred_gradients(optimizer: torch.optim.Optimizer, arguments: Any, options: Any) -> None:
    for group in optimizer.param_groups if _deferred_gradients else ():
        for parameter in group["params"]:
            deferred = _deferred_gradients.pop(parameter, None)
            if deferred is None or parameter.grad is None:
                continue
            if not hasattr(parameter, "_norm_sample"):
                parameter.grad += deferred.received
            else:
                # Ghost clipping weights its backward pass with factors that depend on the private samples.
                parameter.grad += deferred.weight * (parameter.detach() - deferred.cloud_tensor)


# At the import, since every `step()` of any thread iterates over the global hooks.
register_optimizer_step_pre_hook(_add_deferred_gradients)
