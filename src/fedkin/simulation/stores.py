"""Stores with held-out sales, and their training as a task that simulations and evaluations share."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.accuracy import compute_wape, forecast_seasonal_naive
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import Floats, Indexes, SalesHistory
from fedkin.forecast.model import forecast_demand
from fedkin.forecast.training import train_model
from fedkin.protocol.schema import Parameters


@dataclass(frozen=True)
class Store:
    client_id: str
    label: str
    """The type of a synthetic store, or a real store's code. Used in reports only."""
    table: FeatureTable
    """The sales that training may use."""
    backtests: list[tuple[FeatureTable, Floats]]
    """For each held-out interval, the sales before it and the sales in it."""

    @classmethod
    def from_history(
        cls, client_id: str, label: str, history: SalesHistory, training_period_count: int, horizon: int
    ) -> Self:
        """Hold out the periods after `training_period_count`, to be forecast `horizon` periods at a time."""
        table = FeatureTable(history)
        backtests = [
            (table.truncate(origin), history.units[origin : origin + horizon])
            for origin in range(training_period_count, history.period_count, horizon)
        ]
        return cls(client_id, label, backtests[0][0], backtests)

    def compute_error(self, parameters: Parameters) -> float:
        """Return the WAPE of the model's forecasts of the held-out sales."""
        return self._compute_wape(lambda table, horizon: forecast_demand(parameters, table, horizon))

    def compute_naive_error(self) -> float:
        return self._compute_wape(lambda table, horizon: forecast_seasonal_naive(table.history, horizon))

    def _compute_wape(self, forecast: Callable[[FeatureTable, int], Floats]) -> float:
        return compute_wape(
            np.vstack([forecast(table, len(units)) for table, units in self.backtests]),
            np.vstack([units for _, units in self.backtests]),
        )


@dataclass(frozen=True)
class StoreTask:
    """The demand forecaster on a set of stores. Implements `evaluation.task.Task`."""

    client_count: int
    get_store: Callable[[int], Store]
    """Called on use, so that a shard generates only its own stores."""
    initial_parameters: Parameters
    seed: int

    def train_store(self, store_index: int, parameters: Parameters, round_index: int) -> Parameters:
        generator = np.random.default_rng([self.seed, 2, store_index, round_index])
        return train_model(parameters, self.get_store(store_index).table, seed=generator)

    def train(self, client_indexes: Indexes, stacked: Parameters, round_index: int) -> Parameters:
        models = [
            self.train_store(store_index, _get_row(stacked, row), round_index)
            for row, store_index in enumerate(client_indexes.tolist())
        ]
        return {name: np.stack([model[name] for model in models]) for name in stacked}

    def compute_errors(self, stacked: Parameters) -> NDArray[np.floating]:
        indexes = range(self.client_count)
        return np.array([self.get_store(index).compute_error(_get_row(stacked, index)) for index in indexes])

    def compute_naive_error(self) -> float:
        errors = [self.get_store(index).compute_naive_error() for index in range(self.client_count)]
        return float(np.mean(errors))


def _get_row(stacked: Parameters, row: int) -> Parameters:
    return {name: tensor[row] for name, tensor in stacked.items()}
