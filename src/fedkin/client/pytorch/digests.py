"""Digests of tensors, which show whether they have changed."""

from collections.abc import Iterable

import blake3
import torch


def is_readable(tensor: torch.Tensor) -> bool:
    """False for a tensor without plain values in memory: lazy, offloaded, sharded, sparse or quantized."""
    return (
        type(tensor).__torch_dispatch__ is torch.Tensor.__torch_dispatch__
        and not torch.nn.parameter.is_lazy(tensor)
        and tensor.layout == torch.strided
        and not (tensor.is_meta or tensor.is_quantized)
    )


def copy_tensor(tensor: torch.Tensor) -> torch.Tensor:
    """Return a plain, contiguous CPU copy of a readable tensor."""
    copy = tensor.detach().to("cpu", copy=True, memory_format=torch.contiguous_format)
    return copy.as_subclass(torch.Tensor)


def compute_tensor_digest(tensors: Iterable[torch.Tensor]) -> str:
    hasher = blake3.blake3()
    for tensor in tensors:
        if is_readable(tensor) and tensor.numel():
            # `numpy()` makes a storage unresizable, which would break a quantizer's buffers.
            hasher.update(copy_tensor(tensor).view(-1).view(torch.uint8).numpy().data)
    return hasher.hexdigest()
