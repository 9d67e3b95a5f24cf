"""Stores with held-out sales, and their training as a task that simulations and evaluations share."""

import functools
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.accuracy import compute_bias, compute_total_wape, compute_wape, forecast_seasonal_naive
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import Floats, Indexes, SalesHistory
from fedkin.forecast.model import forecast_demand
from fedkin.forecast.sharing import SECRET_SIZE_BYTES
from fedkin.forecast.training import TrainingSettings, refit_private_model, train_model
from fedkin.protocol.schema import Parameters


class Scores(NamedTuple):
    """Fractions of the units sold in the held-out intervals."""

    error: float
    """The WAPE of single periods."""
    total_error: float
    """The WAPE of each product's total over an interval."""
    bias: float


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
        cls,
        client_id: str,
        label: str,
        history: SalesHistory,
        training_period_count: int,
        horizon: int,
        region: str | None = None,
        *,
        is_masked: bool = False,
    ) -> Self:
        """Hold out the periods after `training_period_count`, to be forecast `horizon` periods at a time.

        `is_masked` says that `history` comes from sales rows, whose unobserved periods depend on later sales.
        """
        table, backtests = None, []
        for origin in range(training_period_count, history.period_count, horizon):
            known = history.mask_as_of(origin) if is_masked else history
            if table is None or not np.array_equal(table.history.units, known.units, equal_nan=True):
                table = FeatureTable(known, region, assumes_restocking=False)
            backtests.append((table.truncate(origin), known.units[origin : origin + horizon]))
        return cls(client_id, label, backtests[0][0], backtests)

    def score_forecasts(self, forecast: Callable[[FeatureTable, int], Floats]) -> Scores:
        """`forecast` maps the sales before a held-out interval, and its length, to (period, product)."""
        forecasts = [forecast(table, len(units)) for table, units in self.backtests]
        units = [units for _, units in self.backtests]
        cells = np.vstack(forecasts), np.vstack(units)
        return Scores(compute_wape(*cells), compute_total_wape(forecasts, units), compute_bias(*cells))

    def score_model(self, parameters: Parameters) -> Scores:
        return self.score_forecasts(
            functools.partial(forecast_demand, refit_private_model(parameters, self.table))
        )

    def compute_error(self, parameters: Parameters) -> float:
        """Return the WAPE of the model's forecasts of the held-out sales."""
        return self.score_model(parameters).error

    def compute_naive_error(self) -> float:
        return self.score_forecasts(
            lambda table, horizon: forecast_seasonal_naive(table.history, horizon)
        ).error


@dataclass(frozen=True)
class StoreTask:
    """The demand forecaster on a set of stores. Implements `evaluation.task.Task`."""

    client_count: int
    get_store: Callable[[int], Store]
    """Called on use, so that a shard generates only its own stores."""
    initial_parameters: Parameters
    seed: int
    settings: TrainingSettings = field(default_factory=TrainingSettings)

    has_secret: bool = True
    """False for stores that upload nothing, and therefore add no noise."""

    def train_store(self, store_index: int, parameters: Parameters, round_index: int) -> Parameters:
        generator = np.random.default_rng([self.seed, 2, store_index, round_index])
        secret = np.random.default_rng([self.seed, 6, store_index]).bytes(SECRET_SIZE_BYTES)
        return train_model(
            parameters,
            self.get_store(store_index).table,
            seed=generator,
            secret=secret if self.has_secret else None,
            settings=self.settings,
        )

    def train(self, client_indexes: Indexes, stacked: Parameters, round_index: int) -> Parameters:
        models = [
            self.train_store(store_index, _get_row(stacked, row), round_index)
            for row, store_index in enumerate(client_indexes.tolist())
        ]
        return {name: np.stack([model[name] for model in models]) for name in stacked}

    def create_local_task(self) -> Self:
        return replace(self, has_secret=False)

    def compute_errors(self, stacked: Parameters) -> NDArray[np.floating]:
        return np.array([scores.error for scores in self.compute_scores(stacked)])

    def compute_scores(self, stacked: Parameters) -> list[Scores]:
        return [
            self.get_store(index).score_model(_get_row(stacked, index)) for index in range(self.client_count)
        ]

    def compute_naive_error(self) -> float:
        errors = [self.get_store(index).compute_naive_error() for index in range(self.client_count)]
        return float(np.mean(errors))


def _get_row(stacked: Parameters, row: int) -> Parameters:
    return {name: tensor[row] for name, tensor in stacked.items()}
