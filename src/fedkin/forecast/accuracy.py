"""Plain reference forecasts and the error measures."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.history import Floats, SalesHistory

_PLAIN_WEEK_COUNT = 4
# An order is far from a plain forecast beyond this ratio, and beyond four Poisson deviations.
_MAX_PLAIN_RATIO, _MAX_ROOT_DIFFERENCE = 1.5, 2.0


def forecast_seasonal_naive(history: SalesHistory, horizon: int) -> Floats:
    """Repeat each product's last observed sales: on the same weekday if the data is daily. Default: 0."""
    season_length = 7 // history.period_days
    forecast = np.zeros((horizon, history.units.shape[1]), np.float32)
    for step in range(min(season_length, horizon)):
        candidates = history.units[(history.period_count + step) % season_length :: season_length][::-1]
        if len(candidates):
            rows = (~np.isnan(candidates)).argmax(axis=0)
            forecast[step::season_length] = np.nan_to_num(candidates[rows, np.arange(len(rows))])
    return forecast


def flag_disagreements(history: SalesHistory, units: Floats, shares: Floats) -> NDArray[np.bool_]:
    """Return by product whether the last week, or the mean of the last weeks, is far from the order `units`.

    `shares` is, by (period, product), the part of each period after `history` that the order covers.
    """
    week_length, open_periods = 7 // history.period_days, np.flatnonzero(history.is_open)
    periods = open_periods[open_periods > open_periods[-1] - _PLAIN_WEEK_COUNT * week_length]
    is_same_weekday = (history.period_count + np.arange(len(shares))[:, None] - periods) % week_length == 0
    weights = np.array([is_same_weekday, is_same_weekday & (periods > periods[-1] - week_length)], np.float32)
    sums, counts = (
        weights @ np.nan_to_num(history.units[periods]),
        weights @ ~np.isnan(history.units[periods]),
    )
    # A method without an observation of a weekday agrees with the order on it.
    means = np.where(counts > 0, sums / counts.clip(1), units / shares.sum(axis=0).clip(1e-9))
    plain_units = (means * shares).sum(axis=1)
    lows, highs = np.minimum(plain_units, units), np.maximum(plain_units, units)
    is_far = (highs > _MAX_PLAIN_RATIO * lows) & (np.sqrt(highs) - np.sqrt(lows) > _MAX_ROOT_DIFFERENCE)
    return np.asarray(is_far.any(axis=0))


def compute_wape(forecast: Floats, units: Floats) -> float:
    """Return the sum of absolute errors divided by the sum of `units`, over the observed cells.

    The result is NaN if no unit was sold.
    """
    return _divide_by_sales(np.abs(forecast - units), units)


def compute_bias(forecast: Floats, units: Floats) -> float:
    """Return the sum of errors divided by the sum of `units`, which is positive for too high a forecast."""
    return _divide_by_sales(forecast - units, units)


def compute_total_wape(forecasts: Sequence[Floats], units: Sequence[Floats]) -> float:
    """Return the WAPE of each product's total over each of several backtests."""
    errors = [np.nansum(forecast - actual, axis=0) for forecast, actual in zip(forecasts, units, strict=True)]
    return _divide_by_sales(np.abs(errors), np.vstack(units))


def _divide_by_sales(errors: Floats, units: Floats) -> float:
    total_units = np.nansum(units, dtype=np.float64)
    return float(np.nansum(errors, dtype=np.float64) / total_units) if total_units else float("nan")
