"""A client's rows, which the library reaches only through the caller's callbacks."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import SupportsFloat, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedkin.protocol.schema import Parameters

RowIndexes: TypeAlias = NDArray[np.int64]
TrainCallback: TypeAlias = Callable[[Parameters, RowIndexes], Mapping[str, ArrayLike]]
LossCallback: TypeAlias = Callable[[Parameters, RowIndexes], SupportsFloat]


@dataclass(frozen=True)
class Dataset:
    """The arguments of one call of `fit`."""

    train: TrainCallback
    compute_loss: LossCallback
    row_count: int
    new_row_count: int = 0
    folds: Sequence[ArrayLike] | None = None
