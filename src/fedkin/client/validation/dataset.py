"""A client's rows, which the library reaches only through the caller's callbacks."""

import math
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import CancelledError
from dataclasses import dataclass
from typing import NamedTuple, SupportsFloat, TypeAlias, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedkin.client.counters import is_batch_counter
from fedkin.client.parameters import convert_to_arrays
from fedkin.client.validation.tensors import cast_parameters, copy_parameters, is_finite
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Parameters

RowIndexes: TypeAlias = NDArray[np.int64]
TrainCallback: TypeAlias = Callable[[Parameters, RowIndexes], Mapping[str, ArrayLike]]
LossCallback: TypeAlias = Callable[[Parameters, RowIndexes], SupportsFloat]
Folds: TypeAlias = int | Iterable[ArrayLike | tuple[ArrayLike, ArrayLike]] | None

FOLD_COUNT = 5

T = TypeVar("T")


class Split(NamedTuple):
    training_rows: RowIndexes
    validation_rows: RowIndexes


@dataclass
class Dataset:
    """The arguments of one call of `fit`. The callbacks get copies, and their results are copied."""

    train: TrainCallback
    compute_loss: LossCallback
    row_count: int
    new_row_count: int = 0
    folds: Folds = None
    pass_count: int = 0
    """The number of calls of `train` so far."""
    is_cancelled: bool = False

    def __post_init__(self) -> None:
        _check_count("row_count", self.row_count, 1, math.inf)
        _check_count("new_row_count", self.new_row_count, 0, self.row_count)
        self._splits = None
        if isinstance(self.folds, Iterable):
            self._splits = [self._parse_fold(fold) for fold in self.folds]
            if not self._splits:
                raise ConfigurationError("folds is empty, expected at least one array of row indexes")
        elif self.folds is not None:
            _check_count("folds", self.folds, 2, math.inf)
            self._splits = list(map(self._parse_fold, split_rows(self.list_rows(), self.folds)))

    def list_rows(self) -> RowIndexes:
        return np.arange(self.row_count, dtype=np.int64)

    def list_splits(self) -> list[Split]:
        """Return the splits that have rows on both sides. By default, the folds are random."""
        if (splits := self._splits) is None:
            folds = split_rows(np.random.default_rng(0).permutation(self.row_count), FOLD_COUNT)
            splits = [self._parse_fold(np.sort(fold)) for fold in folds]
        return [split for split in splits if all(map(len, split))]

    def run_passes(self, parameters: Parameters, rows: RowIndexes, pass_count: int = 1) -> Parameters:
        """Return `parameters`, in the same dtypes, after `pass_count` passes or the first that diverges."""
        for _ in range(pass_count):
            self.pass_count += 1
            trained = convert_to_arrays(self._run_callback(self.train, parameters, rows))
            counters = {name: each for name, each in parameters.items() if is_batch_counter(name, each.dtype)}
            parameters = cast_parameters("the result of train", counters | trained, parameters)
            if not is_finite(parameters):
                break
        return parameters

    def compute_losses(self, parameters: Parameters, batches: Iterable[RowIndexes]) -> NDArray[np.float64]:
        """Return the loss on each of `batches`. It is NaN if it or any parameter is not finite."""
        is_valid = is_finite(parameters)
        losses = [self._compute_scalar(parameters, rows) if is_valid else math.nan for rows in batches]
        return np.where(np.isfinite(losses), losses, np.nan)

    def _run_callback(
        self, callback: Callable[[Parameters, RowIndexes], T], parameters: Parameters, rows: RowIndexes
    ) -> T:
        if self.is_cancelled:
            raise CancelledError
        return callback(copy_parameters(parameters), rows.copy())

    def _compute_scalar(self, parameters: Parameters, rows: RowIndexes) -> float:
        loss = self._run_callback(self.compute_loss, parameters, rows)
        try:
            return float(loss)
        except (TypeError, ValueError) as error:
            raise ConfigurationError(
                f"compute_loss returned a {type(loss).__name__}, expected the mean loss as one number"
            ) from error

    def _parse_fold(self, fold: ArrayLike | tuple[ArrayLike, ArrayLike]) -> Split:
        if isinstance(fold, tuple | list) and len(fold) == 2 and np.ndim(fold[0]):
            return Split(*map(self._parse_indexes, fold))
        rows = self._parse_indexes(fold)
        return Split(np.delete(self.list_rows(), rows), rows)

    def _parse_indexes(self, indexes: object) -> RowIndexes:
        rows = np.asarray(indexes)
        is_integer_vector = rows.ndim == 1 and (rows.dtype.kind in "iu" or not rows.size)
        if not is_integer_vector or ((rows < 0) | (rows >= self.row_count)).any():
            raise ConfigurationError(
                f"folds contains {rows!r}, expected an array of row indexes from 0 to {self.row_count - 1}"
            )
        return rows.astype(np.int64)


def split_rows(rows: RowIndexes, max_batch_count: int) -> list[RowIndexes]:
    """Return consecutive batches, none of them empty."""
    return np.array_split(rows, min(max_batch_count, len(rows)))


def _check_count(name: str, value: object, minimum: int, maximum: float) -> None:
    if not isinstance(value, int | np.integer) or not minimum <= int(value) <= maximum:
        bounds = f"of at least {minimum}" if maximum == math.inf else f"from {minimum} to {maximum}"
        raise ConfigurationError(f"{name} is {value!r}, expected an integer {bounds}")
