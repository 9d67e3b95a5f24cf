"""A store with held-out sales, as simulations and evaluations use it."""

from dataclasses import dataclass
from typing import Self

import numpy as np

from fedkin.forecast.accuracy import compute_wape, forecast_seasonal_naive
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import Floats, SalesHistory
from fedkin.forecast.model import forecast_demand
from fedkin.protocol.schema import Parameters


@dataclass(frozen=True)
class Store:
    client_id: str
    group: str
    """The store type of a synthetic store, for reports only."""
    table: FeatureTable
    """The sales that training may use."""
    backtests: list[tuple[FeatureTable, Floats]]
    """For each held-out interval, the sales before it and the sales in it."""

    @classmethod
    def from_history(
        cls, client_id: str, group: str, history: SalesHistory, training_period_count: int, horizon: int
    ) -> Self:
        """Hold out the periods after `training_period_count`, to be forecast `horizon` periods at a time."""
        backtests = [
            (FeatureTable(history.slice_periods(0, origin)), history.units[origin : origin + horizon])
            for origin in range(training_period_count, history.period_count, horizon)
        ]
        return cls(client_id, group, backtests[0][0], backtests)

    def compute_error(self, parameters: Parameters) -> float:
        """Return the WAPE of the model's forecasts of the held-out sales."""
        return self._score(
            [forecast_demand(parameters, table, len(units)) for table, units in self.backtests]
        )

    def compute_naive_error(self) -> float:
        return self._score(
            [forecast_seasonal_naive(table.history, len(units)) for table, units in self.backtests]
        )

    def _score(self, forecasts: list[Floats]) -> float:
        return compute_wape(np.vstack(forecasts), np.vstack([units for _, units in self.backtests]))


def is_store_online(seed: int, store_index: int, pass_index: int, offline_fraction: float) -> bool:
    """Decide from the arguments alone, so that all shards and all compared methods share one schedule."""
    return np.random.default_rng([seed, 1, store_index, pass_index]).random() >= offline_fraction


def create_training_generator(seed: int, store_index: int, pass_index: int) -> np.random.Generator:
    return np.random.default_rng([seed, 2, store_index, pass_index])
