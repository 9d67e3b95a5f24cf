"""A history's earlier years, split into a course of the whole store and each product's deviation."""

from typing import NamedTuple

import numpy as np

from fedkin.forecast.history import Dates, Floats, Indexes
from fedkin.forecast.local_effects import MONTH
from fedkin.forecast.recent_sales import RecentSales

_CHUNK_PERIOD_COUNT = 91
_TREND_DAYS = 180
# One product's sales count for the store only up to this multiple of its trend.
_MAX_PRODUCT_RATIO = 6.0
_MIN_STORE_RATIO = 0.1
# Added to a week's units, and a fraction of the usual ones, so that small counts give small log ratios.
_UNITS_OFFSET, _RELATIVE_OFFSET = 3.0, 0.02


class PastSales(NamedTuple):
    periods: Indexes
    store_log_ratios: Floats
    """By period. NaN if the store was closed."""
    weeks: Indexes
    """The result of `list_weeks`, without repetitions."""
    week_shares: Floats
    """By (period, week): the weights that average a week's periods."""
    log_ratios: Floats
    """By (product, week): the sales against the product's mean and the store's course."""
    coverage: Floats
    """By (product, week): the observed part of the week."""
    weekly_units: Floats
    """By product: the mean."""


def list_weeks(dates: Dates, period_days: int) -> Indexes:
    """Return the number of the week, from Monday to Sunday, that holds the middle of each period."""
    return (dates.astype(np.int64) + 3 + period_days // 2) // 7


def read_past_sales(recent: RecentSales, periods: Indexes) -> PastSales:
    """Remove from `periods` the effects of price, promotion and weekday that `recent` has fitted.

    Those of the position in the month stay. In a short history they are partly the course itself.
    """
    reader = recent.reader
    # A window has 13 covariates for each cell, so a whole history would need too much memory.
    chunks = np.split(periods, range(_CHUNK_PERIOD_COUNT, len(periods), _CHUNK_PERIOD_COUNT))
    parts = []
    origin = max(recent.origin, int(periods[-1]) + 1)
    for window in (reader.read_window(chunk, 0, origin) for chunk in chunks):
        window.covariates[..., MONTH] = 0
        parts.append((window.units, window.is_used * recent.compute_factors(window)))
    units, exposures = map(np.hstack, zip(*parts, strict=True))
    levels = (units.sum(axis=1) / exposures.sum(axis=1).clip(1e-9)).clip(0.01)
    exposures *= levels[:, None]

    days = (periods * reader.period_days).astype(np.float32)
    kernel = np.exp(-0.5 * np.square((days[:, None] - days) / _TREND_DAYS))
    trends = (units @ kernel + 1) / (exposures @ kernel + 1)
    weights = levels**-0.75 / np.sqrt(recent.dispersions + 1 / levels) * units.any(axis=1)
    store_exposures = weights @ exposures
    store_units = weights @ (units / trends).clip(max=_MAX_PRODUCT_RATIO * exposures)
    store_ratios = (store_units / store_exposures.clip(1e-9)).clip(_MIN_STORE_RATIO)

    period_weeks = list_weeks(reader.dates[periods], reader.period_days)
    weeks = np.unique(period_weeks)
    is_in_week = (period_weeks[:, None] == weeks).astype(np.float32)
    weekly_units = levels * (7 // reader.period_days)
    offsets = _UNITS_OFFSET + _RELATIVE_OFFSET * weekly_units[:, None]
    return PastSales(
        periods,
        np.where(store_exposures > 0, np.log(store_ratios), np.nan),
        weeks,
        is_in_week / is_in_week.sum(axis=0),
        np.log((units @ is_in_week + offsets) / (exposures * store_ratios @ is_in_week + offsets)),
        (exposures > 0) @ is_in_week / (7 // reader.period_days) * units.any(axis=1, keepdims=True),
        weekly_units,
    )
