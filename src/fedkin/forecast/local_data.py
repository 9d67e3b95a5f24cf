"""One store's sales, ready for training, backtests and forecasts."""

import datetime
import math
from dataclasses import dataclass

import numpy as np
import polars as pl

from fedkin.forecast.accuracy import compute_wape, forecast_seasonal_naive
from fedkin.forecast.catalog import Catalog, normalize_code
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import Floats
from fedkin.forecast.model import forecast_demand, get_product_capacity, resize_product_capacity
from fedkin.forecast.sales import SalesTable
from fedkin.forecast.training import train_model
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Parameters

HOLDOUT_PERIOD_COUNTS = {1: 14, 7: 6}
"""By `period_days`. At most a quarter of the history is held out."""
MAX_PRODUCT_COUNT = 20_000


@dataclass(frozen=True)
class Backtest:
    first_date: datetime.date
    last_date: datetime.date
    wape: float
    seasonal_naive_wape: float


class LocalData:
    """Holds out the latest periods from training, so that they can judge any model without bias.

    Products that the catalog or the model's capacity lacks get embedding rows that exist only during
    training. They are forecast as an average product with their own sales history.
    """

    def __init__(self, sales: SalesTable, catalog: Catalog) -> None:
        if (store_count := sales.rows["store"].drop_nulls().n_unique()) > 1:
            raise ConfigurationError(f"the sales file has {store_count} stores, expected the rows of one")
        if (product_count := sales.rows["product"].n_unique()) > MAX_PRODUCT_COUNT:
            raise ConfigurationError(
                f"the sales file has {product_count} products; the limit is {MAX_PRODUCT_COUNT}"
            )
        self.unlisted_products = catalog.find_unlisted_products(sales)
        if len(self.unlisted_products) == product_count:
            raise ConfigurationError(
                f"no product of the sales file is in the catalog: "
                f"the sales have {self.unlisted_products[:3]}, the catalog has {catalog.products[:3]}"
            )
        self._catalog_size = len(catalog)
        catalog_keys = set(map(normalize_code, catalog.products))
        # Spellings of one new product are merged, unless they resemble several listed products.
        local_products = {
            code if normalize_code(code) in catalog_keys else normalize_code(code): code
            for code in self.unlisted_products
        }
        local_catalog = Catalog([*catalog.products, *local_products.values()])
        self.history = history = local_catalog.create_history(sales)
        self.products = [local_catalog.products[index] for index in history.product_indexes]
        self._local_capacity = len(local_catalog)
        holdout_count = min(HOLDOUT_PERIOD_COUNTS[history.period_days], history.period_count // 4)
        self._training_count = history.period_count - holdout_count
        self._training_table = FeatureTable(history.slice_periods(0, self._training_count))
        self._holdout_units = history.units[self._training_count :]

    @property
    def is_trainable(self) -> bool:
        return len(self._holdout_units) > 0 and self._training_table.is_trainable

    def train(self, parameters: Parameters, seed: int) -> Parameters:
        trained = train_model(self._add_local_rows(parameters), self._training_table, seed=seed)
        listed = resize_product_capacity(trained, self._catalog_size)
        return resize_product_capacity(listed, get_product_capacity(parameters))

    def compute_holdout_error(self, parameters: Parameters) -> float:
        """Return the WAPE on the held-out periods: infinite for a broken model, 0 without such periods."""
        if not len(self._holdout_units):
            return 0.0
        forecast = forecast_demand(
            self._add_local_rows(parameters), self._training_table, len(self._holdout_units)
        )
        return compute_wape(forecast, self._holdout_units) if np.isfinite(forecast).all() else math.inf

    def create_backtest(self, wape: float) -> Backtest | None:
        if not len(self._holdout_units):
            return None
        naive_forecast = forecast_seasonal_naive(self._training_table.history, len(self._holdout_units))
        first_date, last_date = self.history.get_dates([self._training_count, self.history.period_count - 1])
        return Backtest(
            first_date.item(), last_date.item(), wape, compute_wape(naive_forecast, self._holdout_units)
        )

    def forecast(self, parameters: Parameters, horizon_days: int) -> pl.DataFrame:
        """Return `date`, `product` and `units` for the periods after the last sale, from all the sales."""
        horizon = math.ceil(horizon_days / self.history.period_days)
        table = FeatureTable(self.history.fill_regular_prices(horizon))
        units: Floats = forecast_demand(self._add_local_rows(parameters), table, horizon)
        dates = self.history.get_dates(self.history.period_count + np.arange(horizon))
        return pl.DataFrame(
            {
                "date": dates.repeat(len(self.products)),
                "product": self.products * horizon,
                "units": units.ravel().astype(np.float64).round(3),
            }
        )

    def _add_local_rows(self, parameters: Parameters) -> Parameters:
        # Rows past this store's catalog may belong to products that a newer catalog lists.
        capacity = max(get_product_capacity(parameters), self._local_capacity)
        return resize_product_capacity(resize_product_capacity(parameters, self._catalog_size), capacity)
