"""When a store was closed, and on which future days it will be."""

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.calendar_features import list_holidays
from fedkin.forecast.history import Indexes, SalesHistory

_CLOSED_WEEK_COUNT = 3
_MIN_CLOSED_WEEK_COUNT = 2


def find_trading_periods(is_open: NDArray[np.bool_], period_days: int) -> Indexes:
    """Return the periods outside closures of a week or more."""
    week = np.ones(7 // period_days, int)
    if len(is_open) < len(week):
        return np.arange(len(is_open))
    starts_closed_week = np.convolve(is_open, week, "valid") == 0
    return np.flatnonzero(np.convolve(starts_closed_week, week) == 0)


def predict_closures(history: SalesHistory, horizon: int, region: str | None) -> NDArray[np.bool_]:
    """Return whether each of the next `horizon` periods is a closed weekday or a closed holiday.

    A closure of a week or more says nothing about the weekdays and holidays in it.
    """
    is_open, day_count = history.is_open, history.period_count
    if history.period_days != 1:
        return np.zeros(horizon, np.bool_)
    trading_days = find_trading_periods(is_open, 1)
    is_weekday_closed = np.zeros(7, np.bool_)
    for weekday in range(7):
        days = trading_days[trading_days % 7 == weekday][-_CLOSED_WEEK_COUNT:]
        is_weekday_closed[weekday] = len(days) >= _MIN_CLOSED_WEEK_COUNT and not is_open[days].any()
    is_closed = is_weekday_closed[(day_count + np.arange(horizon)) % 7]
    if region is not None:
        dates = history.get_dates(np.arange(day_count + horizon))
        names = list_holidays(region, range(dates[0].item().year, dates[-1].item().year + 1))
        was_closed = {
            names[dates[day]]: not is_open[day]
            for day in trading_days[~is_weekday_closed[trading_days % 7]]
            if dates[day] in names
        }
        is_closed |= [was_closed.get(names.get(date, ""), False) for date in dates[day_count:]]
    return is_closed
