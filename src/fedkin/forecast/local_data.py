"""One store's sales, ready for training, backtests and forecasts."""

import dataclasses
import datetime
import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import polars as pl

from fedkin.forecast.accuracy import compute_bias, compute_wape, flag_disagreements, forecast_seasonal_naive
from fedkin.forecast.bulk_sales import BulkSales, clear_bulk_prices, find_bulk_sales
from fedkin.forecast.catalog import Catalog, normalize_code
from fedkin.forecast.closures import predict_closures
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import MAX_HORIZON, Floats
from fedkin.forecast.lead_time import LeadTimeDemand, forecast_lead_time_demand
from fedkin.forecast.model import forecast_demand, get_product_capacity, resize_product_capacity
from fedkin.forecast.order_plan import OrderPlan, OrderWindow
from fedkin.forecast.product_states import find_product_states
from fedkin.forecast.sales import SalesTable
from fedkin.forecast.sharing import StoreSecret
from fedkin.forecast.training import TrainingSettings, refit_private_model, share_estimates, train_model
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Parameters

HOLDOUT_PERIOD_COUNTS = {1: 14, 7: 6}
"""By `period_days`. No upload is trained on these. At most a quarter of the history judges the models."""
MAX_PRODUCT_COUNT = 20_000


@dataclass(frozen=True)
class Backtest:
    first_date: datetime.date
    last_date: datetime.date
    wape: float
    seasonal_naive_wape: float
    bias: float
    """The summed error divided by the units sold. Positive if the forecast was too high."""


@dataclass(frozen=True)
class BulkSale:
    product: str
    date: datetime.date
    units: float
    usual_units: float


class LocalData:
    """Holds out the latest periods from training, so that they can judge any model without bias.

    Products that the catalog or the model's capacity lacks get zero rows that exist only locally. They are
    forecast as an average product with their own sales history.
    """

    def __init__(
        self, sales: SalesTable, catalog: Catalog, region: str | None = None, plan: OrderPlan | None = None
    ) -> None:
        """`sales` comes from `plan.prepare_sales`."""
        sales.check_single_store()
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
        # Spellings of one new product are merged, unless they can be those of several products.
        ambiguous_keys = {*map(normalize_code, catalog.products), *_find_concurrent_keys(sales)}
        local_products = {
            code if normalize_code(code) in ambiguous_keys else normalize_code(code): code
            for code in self.unlisted_products
        }
        local_catalog = Catalog([*catalog.products, *local_products.values()])
        history, plan = local_catalog.create_history(sales), plan or OrderPlan()
        self.window = OrderWindow(plan, history, local_catalog)
        week_start = history.get_dates([history.period_count - 7 // history.period_days])[0].item()
        last_week = sales.rows.filter(
            pl.col("date").is_between(week_start, self.window.gap_start, "left"), pl.col("units") > 0
        )
        indexes = np.array(list(map(local_catalog.find_index, last_week["product"])), np.int64)
        self._last_week_units = np.bincount(indexes, last_week["units"], len(local_catalog))[
            history.product_indexes
        ].astype(np.float32)
        self.history = history = self.window.mask_stated_closures(history)
        self.products = [local_catalog.products[index] for index in history.product_indexes]
        self._local_capacity = len(local_catalog)
        # Periods of a stated closure cannot judge a model.
        holdout_stop = history.period_count - int(history.is_open[::-1].argmax())
        self._training_count = holdout_stop - min(
            HOLDOUT_PERIOD_COUNTS[history.period_days], holdout_stop // 4
        )
        running_date, gap_count = (
            max(plan.first_running_date, self.window.gap_start),
            self.window.gap_period_count,
        )
        running_step = min(gap_count, (running_date - self.window.gap_start).days // history.period_days)
        # `exclude_running_periods` has marked the rows of running sales as not in stock.
        first_rows = sales.rows.filter(pl.col("date") == running_date)
        running = first_rows.filter(~pl.col("in_stock").fill_null(True).any().over("product"))["product"]
        running_indexes = np.array(list(map(local_catalog.find_index, running)), np.int64)
        is_running = np.isin(history.product_indexes, running_indexes)
        # The discount of a bulk sale is no regular price.
        extended = dataclasses.replace(history, prices=clear_bulk_prices(history, find_bulk_sales(history)))
        horizon = gap_count + MAX_HORIZON[history.period_days]
        extended = extended.fill_regular_prices(horizon, is_running, running_step)
        extended = extended.append_closed_periods(gap_count, np.datetime64(running_date))
        self._table = FeatureTable(extended, region)
        self._training_table = self._table.truncate(self._training_count)
        self._training_table.assumes_restocking = False
        self._holdout_units = history.units[self._training_count : holdout_stop]

    @property
    def is_trainable(self) -> bool:
        return len(self._holdout_units) > 0 and self._training_table.is_trainable

    def train(
        self, parameters: Parameters, seed: int, secret: StoreSecret | None, shared_fraction: float
    ) -> Parameters:
        """Return the upload. It depends on no product that the catalog lacks."""
        table, count = self._table, self.history.period_count
        columns = np.flatnonzero(self.history.product_indexes < self._catalog_size)
        if not (self.history.units[:, columns] > 0).any():
            return parameters
        if len(columns) < len(self.products):
            table = FeatureTable(table.history.select_columns(columns), table.region)
        table, is_original = table.truncate(count), secret is not None and not secret.is_replacement
        if secret is not None:
            keys = secret.list_product_keys([normalize_code(self.products[column]) for column in columns])
            table.history = dataclasses.replace(table.history, product_keys=keys)
        holdout_stop = self._training_count + len(self._holdout_units)
        training_table = table.truncate(
            max(1, holdout_stop - HOLDOUT_PERIOD_COUNTS[self.history.period_days])
        )
        local_parameters, key = self._add_local_rows(parameters), secret.key if secret else None
        settings = TrainingSettings(shared_fraction=shared_fraction * is_original, shares_dates=is_original)
        if training_table.is_trainable:
            trained = train_model(
                local_parameters, training_table, seed=seed, secret=key, settings=settings, full_table=table
            )
        else:
            trained = share_estimates(local_parameters, training_table, table, key, settings)
        listed = resize_product_capacity(trained, self._catalog_size)
        return resize_product_capacity(listed, get_product_capacity(parameters))

    def refit(self, parameters: Parameters) -> Parameters:
        """Return `refit_private_model`, which like an upload is not trained on the held-out periods."""
        return refit_private_model(self._add_local_rows(parameters), self._training_table)

    def compute_holdout_error(self, parameters: Parameters) -> float:
        """Return the WAPE on the held-out periods: infinite for a broken model, 0 without such periods."""
        if not len(self._holdout_units):
            return 0.0
        forecast = self._forecast_holdout(parameters, is_bounded=False)
        return compute_wape(forecast, self._holdout_units) if np.isfinite(forecast).all() else math.inf

    def create_backtest(self, parameters: Parameters) -> Backtest | None:
        if not len(units := self._holdout_units):
            return None
        forecast = self._forecast_holdout(parameters, is_bounded=True)
        naive_forecast = forecast_seasonal_naive(self._training_table.history, len(units))
        first_date, last_date = self.history.get_dates(self._training_count + np.array([0, len(units) - 1]))
        wapes = compute_wape(forecast, units), compute_wape(naive_forecast, units)
        return Backtest(first_date.item(), last_date.item(), *wapes, compute_bias(forecast, units))

    def list_products_by_state(self) -> dict[str, list[str]]:
        return {
            state: [self.products[column] for column in np.flatnonzero(is_in_state)]
            for state, is_in_state in find_product_states(self._table).items()
        }

    def list_bulk_sales(self) -> list[BulkSale]:
        reader = self._table.reader
        seconds = reader.list_second_bulk_sales(self._table.history.period_count)
        parts = [reader.bulk_sales, seconds]
        periods, columns, usual_units = BulkSales._make(map(np.concatenate, zip(*parts, strict=True)))
        products, dates = (
            [self.products[column] for column in columns],
            self.history.get_dates(periods).tolist(),
        )
        units = _round_units(self.history.units[periods, columns])
        sales = map(BulkSale, products, dates, units, _round_units(usual_units))
        return sorted(sales, key=lambda sale: sale.date)

    def count_unexplained_days(self, today: datetime.date) -> int:
        """Return the days between the last sale and `today` that no regular or stated closure explains."""
        day_count = (min(today, self.window.first_date) - self.window.gap_start).days
        is_closed = predict_closures(
            self.history, max(0, day_count // self.history.period_days), self._table.region
        )
        is_closed = is_closed.repeat(self.history.period_days)
        dates = np.datetime64(self.window.gap_start) + np.arange(len(is_closed))
        return int((~is_closed & ~self.window.find_stated_closures(dates)).sum())

    def forecast(self, parameters: Parameters, horizon_days: int) -> pl.DataFrame:
        """Return `date`, `product` and `units` for the periods from the order date, from all the sales."""
        shares = self.window.compute_period_shares(horizon_days)
        horizon = len(shares)
        units = self._forecast_demand(parameters, horizon) * shares
        dates = self.history.get_dates(self._table.history.period_count + np.arange(horizon))
        return pl.DataFrame(
            {
                "date": dates.repeat(len(self.products)),
                "product": self.products * horizon,
                "units": _round_units(units.ravel()),
            }
        )

    def forecast_lead_time(
        self, parameters: Parameters, lead_time_days: int, service_levels: Sequence[float]
    ) -> pl.DataFrame:
        """Return a row per product, with a column `units_95` for a service level of 95 percent."""
        shares, last_date = self.window.compute_order_shares(lead_time_days)
        demand, needs_check = self._forecast_order(
            parameters, [level / 100 for level in service_levels], shares
        )
        states = {code: state for state, codes in self.list_products_by_state().items() for code in codes}
        return pl.DataFrame(
            {
                "product": self.products,
                "first_date": self.window.first_date,
                "last_date": last_date,
                "mean_units": _round_units(demand.means),
                **{
                    f"units_{level:g}": _round_units(units)
                    for level, units in zip(service_levels, demand.quantiles, strict=True)
                },
                "state": [states.get(code, "selling") for code in self.products],
                "last_week_units": _round_units(self._last_week_units),
                "check": needs_check,
            }
        )

    def describe_limits(self, parameters: Parameters) -> list[str]:
        """Return warnings about what a forecast from `parameters` cannot know."""
        return []

    def _forecast_demand(self, parameters: Parameters, horizon: int) -> Floats:
        return forecast_demand(self._add_local_rows(parameters), self._table, horizon)

    def _forecast_order(
        self, parameters: Parameters, probabilities: Sequence[float], shares: Floats
    ) -> tuple[LeadTimeDemand, pl.Series]:
        """Return the demand of the lead time, and the column `check`."""
        table, parameters = self._table, self._add_local_rows(parameters)
        demand = forecast_lead_time_demand(parameters, table, len(shares), probabilities, shares)
        open_shares = shares * ~predict_closures(table.history, len(shares), table.region)[:, None]
        return demand, pl.Series(flag_disagreements(table.history, demand.means, open_shares))

    def _forecast_holdout(self, parameters: Parameters, is_bounded: bool) -> Floats:
        return forecast_demand(
            self._add_local_rows(parameters),
            self._training_table,
            len(self._holdout_units),
            is_bounded=is_bounded,
        )

    def _add_local_rows(self, parameters: Parameters) -> Parameters:
        # Rows past this store's catalog may belong to products that a newer catalog lists.
        capacity = max(get_product_capacity(parameters), self._local_capacity)
        return resize_product_capacity(resize_product_capacity(parameters, self._catalog_size), capacity)


def _find_concurrent_keys(sales: SalesTable) -> set[str]:
    """Return the normalized codes that were sold with different leading zeros during the same time."""
    spans = sales.rows.group_by("product").agg(
        first=pl.col("date").filter(pl.col("units") > 0).min(),
        last=pl.col("date").filter(pl.col("units") > 0).max(),
    )
    keys: set[str] = set()
    latest: dict[str, tuple[datetime.date, int]] = {}
    for code, first_date, last_date in spans.drop_nulls().sort("first", "product").iter_rows():
        key, span_end = normalize_code(code), (last_date, len(code))
        previous = latest.get(key, span_end)
        if previous[1] != len(code) and first_date < previous[0]:
            keys.add(key)
        latest[key] = max(previous, span_end)
    return keys


def _round_units(units: Floats) -> pl.Series:
    return pl.Series(units.astype(np.float64).round(3))
