"""Digests of tensors and other objects, which show whether they have changed."""

import io
import pickle
from collections.abc import Iterable
from contextlib import suppress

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


def compute_object_digest(value: object) -> str:
    return blake3.blake3(_encode_for_digest(value)).hexdigest()


def has_equal_values(tensor: torch.Tensor, other: torch.Tensor) -> bool:
    """Whether copying the readable `other` into `tensor` would change nothing."""
    if not is_readable(tensor) or tensor.shape != other.shape:
        return False
    return compute_tensor_digest([tensor]) == compute_tensor_digest([other.to(tensor.dtype)])


class _DigestPickler(pickle.Pickler):
    def persistent_id(self, value: object) -> object:
        """The pickles of these types differ between processes."""
        if isinstance(value, torch.Tensor):
            return f"{value.dtype} {value.shape} {compute_tensor_digest([value])}"
        return sorted(map(_encode_for_digest, value)) if isinstance(value, set | frozenset) else None


def _encode_for_digest(value: object) -> bytes:
    """Without the memo, the bytes do not depend on which objects are identical. A cycle needs it."""
    for omits_memo in (True, False):
        with suppress(Exception):  # `__reduce__` may raise any type.
            pickler = _DigestPickler(file := io.BytesIO(), protocol=4)
            pickler.fast = omits_memo
            pickler.dump(value)
            return file.getvalue()
    return ascii(value).encode()
