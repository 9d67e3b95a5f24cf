"""The forecast of a store before its first sale. journal/opening-order.md has the measurements.

No upload holds units, so the store states its volume. The cloud model divides it among products and days.
"""

import dataclasses
import datetime
from collections.abc import Sequence
from statistics import NormalDist

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedkin.forecast.catalog import Catalog
from fedkin.forecast.history import MAX_HORIZON, Floats
from fedkin.forecast.lead_time import LeadTimeDemand
from fedkin.forecast.local_data import LocalData
from fedkin.forecast.model import predict_units, prepare_forecast
from fedkin.forecast.order_plan import OrderPlan
from fedkin.forecast.sales import SalesTable
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Parameters

STATED_DAY_COUNT = 7
"""The stated volume is the mean of the first open days."""
_REFERENCE_UNITS = 10.0
# Of a product's log level: one store's around the chain's, and at least that among products without a level.
_STORE_DEVIATION, _UNKNOWN_LEVEL_DEVIATION = 0.5, 1.0
_ESTIMATE_DEVIATION = 0.5
"""Of a shared log level around the chain's. It often comes from one store, and does not move the median."""


def is_before_opening(sales: SalesTable, plan: OrderPlan) -> bool:
    """Whether the store has stated its volume, and no complete day has a sale."""
    is_complete_sale = (pl.col("units") > 0) & (pl.col("date") < plan.first_running_date)
    return plan.expected_daily_units is not None and sales.rows.filter(is_complete_sale).is_empty()


class OpeningData(LocalData):
    """Its history is one reference day before the opening, with equal units at regular prices.

    The model's forecast from there, relative to its levels, gives the effects of dates and planned offers.
    """

    def __init__(self, sales: SalesTable, catalog: Catalog, region: str | None, plan: OrderPlan) -> None:
        assert plan.expected_daily_units is not None
        self._daily_units = plan.expected_daily_units
        first_date = plan.order_date or max(plan.first_date, sales.rows.select(pl.min("date")).item())
        plan = dataclasses.replace(plan, today=first_date, includes_today=False, order_date=None)
        super().__init__(_create_reference_sales(sales, plan), catalog, region, plan)
        self._last_week_units = np.zeros_like(self._last_week_units)

    def list_products_by_state(self) -> dict[str, list[str]]:
        return {state: self.products * (state == "new") for state in super().list_products_by_state()}

    def describe_limits(self, parameters: Parameters) -> list[str]:
        warnings = [
            f"the store has no sales yet, so {self._daily_units:g} units a day are divided by the model"
        ]
        if unknown_count := int((~self._forecast_opening(parameters)[1]).sum()):
            warnings.append(
                f"the model has no level for {unknown_count} of {len(self.products)} products, which get the "
                "mean of the others. Head office gives a new store levels with 'fedkin client enroll --like'"
            )
        return warnings

    def _forecast_demand(self, parameters: Parameters, horizon: int) -> Floats:
        return self._forecast_opening(parameters)[0][:horizon]

    def _forecast_order(
        self, parameters: Parameters, probabilities: Sequence[float], shares: Floats
    ) -> tuple[LeadTimeDemand, pl.Series]:
        """No past error is known. Demand is log-normal, with the variances of level, estimate and count."""
        units, has_level = self._forecast_opening(parameters)
        means = (units[: len(shares)] * shares).sum(axis=0)
        levels = units.mean(axis=0)[has_level]
        spread = max(_UNKNOWN_LEVEL_DEVIATION, float(np.log(levels).std()) if len(levels) else 0)
        variances = np.log(np.exp(np.where(has_level, _STORE_DEVIATION, spread) ** 2) + 1 / means.clip(1))
        errors = np.array([NormalDist().inv_cdf(each) for each in probabilities])[:, None]
        deviations = np.sqrt(variances + has_level * _ESTIMATE_DEVIATION**2)
        quantiles = means * np.exp(errors * deviations - variances / 2)
        return LeadTimeDemand(means, quantiles), pl.Series(~has_level)

    def _forecast_opening(self, parameters: Parameters) -> tuple[Floats, NDArray[np.bool_]]:
        """Return the mean units by (day, product), and whether the model has each product's level."""
        parameters, table = prepare_forecast(self._add_local_rows(parameters), self._table)
        examples, priors = table.create_forecast_examples(day_count := MAX_HORIZON[1]), table.reader.priors
        assert priors is not None
        levels, has_level = np.exp(priors.relative_levels), priors.has_relative_level
        levels[~has_level] = levels[has_level].mean() if has_level.any() else 1
        units = (predict_units(parameters, examples) / examples.levels).reshape(day_count, -1) * levels
        totals = (units * self.window.compute_period_shares(day_count)).sum(axis=1)
        stated_totals = totals[totals > 0][:STATED_DAY_COUNT]
        return units * self._daily_units / (stated_totals.mean() if len(stated_totals) else 1), has_level


def _create_reference_sales(sales: SalesTable, plan: OrderPlan) -> SalesTable:
    """Return the reference day of each listed product, and the plan rows from the opening on."""
    rows = sales.rows.filter(pl.col("in_stock").fill_null(True).any().over("product"))
    stated = pl.DataFrame({"product": [*plan.new_products, *plan.listing_dates]}, {"product": pl.String})
    is_sale = (pl.col("units") != 0).fill_null(False)
    planned = {*rows.filter(~is_sale)["product"], *stated["product"]}
    if len(unplanned := {*rows["product"]} - planned) > len(planned):
        raise ConfigurationError(
            f"the sales file has plan rows for {len(planned)} products, and only an unfinished day's sales "
            f"for {len(unplanned)}. Until a day is complete, --expected-daily-units needs a plan row for "
            "each product"
        )
    is_regular = (pl.col("promotion").fill_null(0) == 0) & pl.col("price").is_not_null()
    reference = (
        pl.concat([rows, stated], how="diagonal_relaxed")
        .group_by("product")
        .agg(pl.col("price").filter(is_regular).first())
        .with_columns(date=plan.today - datetime.timedelta(days=1), units=_REFERENCE_UNITS)
    )
    if reference.is_empty():
        raise ConfigurationError("the sales file has neither a sale nor a plan row of a product in stock")
    plan_rows = rows.filter(pl.col("date") >= plan.today).with_columns(units=None, in_stock=None)
    rows = pl.concat([sales.rows.clear(), plan_rows, reference], how="diagonal_relaxed").sort(
        "date", "product"
    )
    return dataclasses.replace(sales, rows=rows, period_days=1)
