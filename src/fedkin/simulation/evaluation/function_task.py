"""A task that is defined by a caller's functions for one client's model."""

import functools
from collections.abc import Callable, Iterable, Mapping, Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedkin.client.name_patterns import match_names
from fedkin.client.parameters import convert_to_arrays
from fedkin.client.validation.dataset import Dataset, RowIndexes
from fedkin.protocol.errors import ConfigurationError, InvalidUploadError
from fedkin.protocol.schema import FLOAT_DTYPES, Parameters, Schema
from fedkin.simulation.evaluation.task import Indexes


class FunctionTask:
    """Implements `Task`. Float tensors are blended as float32. Each client keeps the others and `exclude`."""

    def __init__(
        self,
        initial_parameters: Mapping[str, ArrayLike],
        train: Callable[[int, Parameters], Mapping[str, ArrayLike]],
        compute_error: Callable[[int, Parameters], float],
        client_count: int,
        exclude: Iterable[str] = (),
    ) -> None:
        arrays = convert_to_arrays(initial_parameters)
        self._local_names = {name for pattern in exclude for name in match_names(arrays.keys(), pattern)}
        self._schema = Schema.from_parameters(self._select_shared(arrays))
        self._check_parameters(arrays)
        self._dtypes = {name: array.dtype for name, array in arrays.items()}
        self._train, self._compute_error = train, compute_error
        self.client_count = client_count
        self.initial_parameters = {
            tensor.name: arrays[tensor.name].astype(np.float32)
            for tensor in self._schema.tensors
            if tensor.dtype in FLOAT_DTYPES
        }
        if not any(array.size for array in self.initial_parameters.values()):
            raise ConfigurationError("initial_parameters has no floating-point value, so nothing is blended")
        self._unblended = [self._copy_unblended(arrays)] * client_count
        self.error_history: list[NDArray[np.float64]] = []
        """The result of each call of `compute_errors`."""

    def train(self, client_indexes: Indexes, stacked: Parameters, round_index: int) -> Parameters:
        trained = {name: np.empty_like(tensor) for name, tensor in stacked.items()}
        for row, client in enumerate(client_indexes.tolist()):
            result = self._train(client, self.get_parameters(client, stacked, row))
            try:
                arrays = convert_to_arrays(result)
                self._check_parameters(arrays)
            except InvalidUploadError as error:
                raise InvalidUploadError(
                    f"the result of train for client {client} in round {round_index} is invalid: {error}"
                ) from error
            self._unblended[client] = self._copy_unblended(arrays)
            for name, tensor in trained.items():
                tensor[row] = arrays[name]
        return trained

    def compute_errors(self, stacked: Parameters) -> NDArray[np.floating]:
        return self.evaluate_models(
            self.get_parameters(index, stacked, index) for index in range(self.client_count)
        )

    def evaluate_models(self, models: Iterable[Parameters]) -> NDArray[np.float64]:
        """`models` has all tensors of each client. The caller's function may modify them."""
        errors = np.array([float(self._compute_error(client, model)) for client, model in enumerate(models)])
        if not np.isfinite(errors).all():
            client = np.isfinite(errors).argmin()
            raise ConfigurationError(
                f"compute_error returned {errors[client]} for client {client}, expected a finite number"
            )
        self.error_history.append(errors)
        return errors

    def _select_shared(self, arrays: Parameters) -> Parameters:
        return {name: array for name, array in arrays.items() if name not in self._local_names}

    def _check_parameters(self, arrays: Parameters) -> None:
        if missing_names := sorted(self._local_names - arrays.keys()):
            raise InvalidUploadError(f"the excluded tensors {missing_names[:10]} are missing")
        self._schema.check_finite(self._schema.pack(self._select_shared(arrays)))

    def get_parameters(self, client: int, stacked: Parameters, row: int) -> Parameters:
        """Return copies, in the caller's order and dtypes."""
        tensors = {name: tensor[row] for name, tensor in stacked.items()} | self._unblended[client]
        return {name: np.array(tensors[name], dtype) for name, dtype in self._dtypes.items()}

    def _copy_unblended(self, arrays: Parameters) -> Parameters:
        return {name: array.copy() for name, array in arrays.items() if name not in self.initial_parameters}


class RowFunctionTask(FunctionTask):
    """Implements `DatasetTask`, for functions that take row indexes."""

    def __init__(
        self,
        initial_parameters: Mapping[str, ArrayLike],
        train: Callable[[int, Parameters, RowIndexes], Mapping[str, ArrayLike]],
        compute_error: Callable[[int, Parameters], float],
        compute_loss: Callable[[int, Parameters, RowIndexes], float],
        row_counts: Sequence[int],
        exclude: Iterable[str] = (),
    ) -> None:
        self._callbacks, self._row_counts = (train, compute_loss), row_counts
        rows = [self.get_dataset(client, 0, 0).list_rows() for client in range(len(row_counts))]
        super().__init__(
            initial_parameters,
            lambda client, parameters: train(client, parameters, rows[client].copy()),
            compute_error,
            len(row_counts),
            exclude,
        )

    def get_dataset(self, client: int, round_index: int, previous_round_index: int) -> Dataset:
        train, compute_loss = self._callbacks
        return Dataset(
            functools.partial(train, client),
            functools.partial(compute_loss, client),
            self._row_counts[client],
        )
