"""The seasonal-naive reference forecast and the error measures."""

from collections.abc import Sequence

import numpy as np

from fedkin.forecast.history import Floats, SalesHistory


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
