"""The seasonal-naive reference forecast and the error measure."""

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
    total_units = np.nansum(units, dtype=np.float64)
    if not total_units:
        return float("nan")
    return float(np.nansum(np.abs(forecast - units), dtype=np.float64) / total_units)
