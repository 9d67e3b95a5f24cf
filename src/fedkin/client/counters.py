"""Recognizes step and sample counters, which reveal how much data a client has and so never leave it."""

import re
from collections.abc import Sequence

import numpy as np

from fedkin.protocol.schema import DTYPES, Parameters, TensorSpec

_COUNTER_NAME = re.compile(
    r"(^|[._/]|(?-i:[a-z](?=[A-Z])))"
    r"(counts?|counters?|steps?|seen|tracked|(n|num)_?(samples|examples|batches|updates))(\.value)?$",
    re.IGNORECASE,
)


def is_batch_counter(name: str, dtype: np.dtype) -> bool:
    """Whether a tensor is PyTorch's `num_batches_tracked`, which `load_state_dict` does not require.

    Without an adapter, the federation may have the only saved copy of any other counter.
    """
    return dtype.kind in "iu" and name.rpartition(".")[2] == "num_batches_tracked"


def add_omitted_counters(parameters: Parameters, tensors: Sequence[TensorSpec]) -> Parameters:
    """Return `parameters` with zeros for the batch counters of `tensors`, if it lacks no other tensor."""
    shapes = {tensor.name: tensor.shape for tensor in tensors}
    counters = {
        tensor.name: np.zeros(tensor.shape, DTYPES[tensor.dtype])
        for tensor in tensors
        if tensor.name not in parameters and is_batch_counter(tensor.name, DTYPES[tensor.dtype])
    }
    is_complete = counters and shapes == {
        name: array.shape for name, array in (parameters | counters).items()
    }
    return parameters | counters if is_complete else parameters


def is_counter(name: str, is_integer: bool, element_count: int) -> bool:
    """Whether an untrained number tensor is a single integer, or an integer or scalar named as a count."""
    is_scalar = element_count == 1
    return (is_integer or is_scalar) if _COUNTER_NAME.search(name) else (is_integer and is_scalar)
