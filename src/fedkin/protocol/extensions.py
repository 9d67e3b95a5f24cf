"""What a restore knows of the extensions that its backup lacks."""

import itertools
from collections.abc import Sequence

from msgspec import Struct

from fedkin.protocol.messages import Shape
from fedkin.protocol.schema import TensorSpec

_MAX_TENSOR_COUNT = 3


class Extension(Struct, frozen=True, array_like=True):
    initial_digest: str
    """Of the resulting shape."""
    summary: str
    """See `summarize_extension`."""
    client_count: int
    """The clients that were enrolled before it."""


def summarize_extension(old_tensors: Sequence[TensorSpec], new_tensors: Sequence[TensorSpec]) -> str:
    """Name the first tensors that were added or have grown, with their new dimensions."""
    changed = sorted(set(new_tensors).difference(old_tensors), key=lambda tensor: tensor.name)
    text = ", ".join(f"{tensor.name[:100]} {list(tensor.shape)}" for tensor in changed[:_MAX_TENSOR_COUNT])
    return text + f" and {len(changed) - _MAX_TENSOR_COUNT} more" * (len(changed) > _MAX_TENSOR_COUNT)


def list_extensions(shapes: Sequence[Shape]) -> list[Extension]:
    return [
        Extension(new.initial_digest, summarize_extension(old.tensors, new.tensors), old.client_count)
        for old, new in itertools.pairwise(shapes)
    ]


def count_missing_extensions(
    present: Sequence[Extension], later: Sequence[Extension], later_count: int
) -> int:
    """One that was repeated with other values counts as missing. Release 0.5.0 kept only `later_count`."""
    pairs = enumerate(
        zip(*([each.initial_digest for each in side] for side in (present, later)), strict=False)
    )
    common_count = next((index for index, (first, second) in pairs if first != second), len(present))
    return max(0, later_count - common_count)
