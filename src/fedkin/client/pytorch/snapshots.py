"""Restores the contents of containers, tensors and objects in place."""

import math
import operator
from collections import OrderedDict, deque
from collections.abc import Callable, Collection
from contextlib import suppress
from itertools import takewhile
from typing import Any

import numpy as np
import torch

from fedkin.client.pytorch.digests import is_readable

_INTEGER_DTYPES = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64}
_MEMBER_SIZE_BYTES = 64


class Snapshot:
    """Skips the objects of `excluded_ids`, and tensors whose storage is at one of `excluded_addresses`."""

    def __init__(
        self,
        excluded_ids: Collection[int],
        excluded_addresses: Collection[int] = (),
        max_bytes: float = math.inf,
    ) -> None:
        self._contents: list[tuple[Any, Any]] = []
        self._visited_ids, self._excluded_addresses = set(excluded_ids), excluded_addresses
        self._remaining_bytes = max_bytes

    def add_value(self, value: Any, includes_object: Callable[[object], bool] = lambda _: False) -> None:
        """Copy `value` and its members. Raises `OverflowError` beyond `max_bytes`."""
        pending_values = [value]
        while pending_values:
            if id(value := pending_values.pop()) not in self._visited_ids:
                self._visited_ids.add(id(value))
                pending_values += reversed(self._copy_content(value, includes_object))

    def _copy_content(self, value: Any, includes_object: Callable[[object], bool]) -> list[Any]:
        """Return the members of `value`."""
        members: Collection[Any] = ()
        if isinstance(value, torch.Tensor) and not torch.nn.parameter.is_lazy(value):
            if not (is_readable(value) and value.untyped_storage().data_ptr() in self._excluded_addresses):
                self._reserve_bytes(value.numel() * value.element_size())
                self._contents.append((value, value.detach().clone()))
        elif isinstance(value, np.ndarray) and value.flags.writeable:
            self._reserve_bytes(value.nbytes)
            self._contents.append((value, value.copy()))
        elif isinstance(value, dict):
            self._contents.append((value, content := dict(_get_dict_type(value).items(value))))
            members = content.values()
        elif isinstance(value, list | deque | set):
            self._contents.append((value, members := list(value)))
        elif isinstance(value, tuple):
            members = value
        elif not callable(value) and hasattr(value, "__dict__") and includes_object(value):
            members = [vars(value)]
        self._reserve_bytes(_MEMBER_SIZE_BYTES * len(members))
        return list(members)

    def restore_values(self) -> None:
        """Uses the methods of the built-in types: a subclass may forbid them, and `Counter.update` adds."""
        for target, content in self._contents:
            if isinstance(target, torch.Tensor):
                _restore_tensor(target, content)
            elif isinstance(target, np.ndarray):
                target[...] = content
            elif isinstance(target, dict):
                _restore_dict(target, content)
            elif isinstance(target, list):
                list.__setitem__(target, slice(None), content)
            elif isinstance(target, set):
                set.clear(target)
                set.update(target, content)
            else:
                deque.clear(target)
                deque.extend(target, content)

    def has_changed_tensor(self) -> bool:
        return any(
            isinstance(target, torch.Tensor) and not _is_unchanged(target, content)
            for target, content in self._contents
        )

    def _reserve_bytes(self, size_bytes: int) -> None:
        self._remaining_bytes -= size_bytes
        if self._remaining_bytes < 0:
            raise OverflowError("the values exceed max_bytes")


def has_equal_bits(tensor: torch.Tensor, other: torch.Tensor) -> bool:
    """`torch.equal` is not implemented for every dtype, and is false for NaN."""
    dtype = _INTEGER_DTYPES.get(tensor.dtype.itemsize, tensor.dtype)
    return tensor.dtype == other.dtype and torch.equal(
        *(each.detach().resolve_conj().resolve_neg().view(dtype) for each in (tensor, other))
    )


def _get_dict_type(value: dict[Any, Any]) -> Any:
    """An `OrderedDict` has its own list of keys, which the methods of `dict` do not update."""
    return OrderedDict if isinstance(value, OrderedDict) else dict


def _restore_dict(target: dict[Any, Any], content: dict[Any, Any]) -> None:
    if type(target) is not (dict_type := _get_dict_type(target)):
        # A subclass may keep a second structure, which only its own methods update. It may also forbid them.
        items = dict(dict_type.items(target))
        with suppress(Exception):
            for key in items.keys() - content.keys():
                del target[key]
            for key, member in content.items():
                if key not in items or items[key] is not member:
                    target[key] = member
    # Removing only the keys from the first difference on keeps the others visible to other threads.
    keys = list(dict_type.keys(target))
    equal_count = sum(takewhile(bool, map(operator.is_, keys, content)))
    for key in keys[equal_count:]:
        dict_type.__delitem__(target, key)
    for key, member in content.items():
        dict_type.__setitem__(target, key, member)


def _has_dense_layout(tensor: torch.Tensor, values: torch.Tensor) -> bool:
    """Whether `tensor` is dense, with the shape and dtype of `values`."""
    is_dense = is_readable(tensor) and not tensor.is_nested
    return is_dense and (tensor.shape, tensor.dtype) == (values.shape, values.dtype)


def _is_unchanged(tensor: torch.Tensor, values: torch.Tensor) -> bool:
    return tensor.is_meta or (
        _has_dense_layout(tensor, values) and has_equal_bits(tensor, values.to(tensor.device))
    )


def _restore_tensor(tensor: torch.Tensor, values: torch.Tensor) -> None:
    """Keep the storage if possible, since other tensors may share it. An unchanged one may be read-only."""
    if _is_unchanged(tensor, values):
        return
    if _has_dense_layout(tensor, values) and 0 not in tensor.stride():
        with torch.inference_mode(tensor.is_inference()):
            tensor.data.copy_(values)
    else:
        tensor.data = values.clone()
