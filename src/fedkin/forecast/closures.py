"""When a store was closed, and on which future days it will be."""

import datetime

import numpy as np
from dateutil.easter import easter
from numpy.typing import NDArray

from fedkin.forecast.history import Indexes, SalesHistory
from fedkin.forecast.holiday_keys import identify_holidays

_CLOSED_WEEK_COUNT = 3
# Stores that open on most holidays still close on three in a row: Thanksgiving, Christmas and New Year.
_MIN_CLOSED_HOLIDAY_COUNT = 4
# A closure with more ordinary days than this has another cause than the holidays in it.
_MAX_BRIDGE_DAY_COUNT = 4
_EASTER_DAYS = {"Good Friday": -2, "Easter Sunday": 0, "Easter Monday": 1}
"""Stores close on these days also where they are no public holidays."""
# A partly closed week sells less than this share of the weeks around it: elsewhere, and beside a closed week.
_MAX_PARTIAL_WEEK_SHARES = (1 / 3, 1 / 2)
_REFERENCE_WEEK_COUNT, _YEAR_WEEK_COUNT = 4, 52
# Between the square roots of the store's weekly units: 6 Poisson deviations.
_MIN_ROOT_DIFFERENCE = 3.0


class PartialWeeks:
    """The first and last week of a closure, whose closed days weekly sales show only as a deep dip.

    A dip that a public holiday explains, or that another year repeats, is a season instead.
    """

    def __init__(self, history: SalesHistory, has_holiday: NDArray[np.bool_]) -> None:
        self._recovery_periods: dict[int, int] = {}
        """By partial week, the first complete week after it."""
        if history.period_days == 1:
            return
        periods = np.flatnonzero(history.is_open)
        totals, follows_closure = np.nansum(history.units[periods], axis=1), np.diff(periods) > 1
        for start in range(len(periods) - 1):
            earlier = totals[max(0, start - _REFERENCE_WEEK_COUNT) : start]
            # A store can open, and an export begin, within the first week.
            earlier_units = min(np.median(earlier), earlier[-1]) if start else np.inf
            for stop in range(start + 1, min(start + 3 if start else 2, len(periods))):
                has_closure = bool(follows_closure[max(0, start - 1) : stop].any())
                units = totals[start:stop].max()
                usual_units = min(earlier_units, totals[stop])
                if (
                    units < _MAX_PARTIAL_WEEK_SHARES[has_closure] * usual_units
                    and usual_units**0.5 - units**0.5 >= _MIN_ROOT_DIFFERENCE
                    and (has_closure or not has_holiday[periods[start:stop]].any())
                ):
                    self._recovery_periods |= dict.fromkeys(periods[start:stop].tolist(), int(periods[stop]))

    def list_periods(self, origin: int) -> list[int]:
        """Return the partial weeks that the sales before `origin` show."""
        known = {period for period, recovery in self._recovery_periods.items() if recovery < origin}
        return [each for each in known if not known & {each - _YEAR_WEEK_COUNT, each + _YEAR_WEEK_COUNT}]


def find_trading_periods(is_open: NDArray[np.bool_], period_days: int) -> Indexes:
    """Return the periods outside closures of a week or more."""
    week = np.ones(7 // period_days, int)
    if len(is_open) < len(week):
        return np.arange(len(is_open))
    starts_closed_week = np.convolve(is_open, week, "valid") == 0
    return np.flatnonzero(np.convolve(starts_closed_week, week) == 0)


def predict_closures(history: SalesHistory, horizon: int, region: str | None) -> NDArray[np.bool_]:
    """Return whether each of the next `horizon` periods is a closed weekday or a closed holiday.

    A closure of a week or more says nothing about the weekdays in it. A weekday that was open before
    its stated closures reopens after them.
    """
    is_open, day_count = history.is_open, history.period_count
    if history.period_days != 1:
        return np.zeros(horizon, np.bool_)
    if history.first_running_date is not None:
        known_count = int((history.first_running_date - history.start_date).astype(np.int64))
        if (pending_count := day_count - known_count) > 0:
            known = history.slice_periods(0, known_count)
            return predict_closures(known, pending_count + horizon, region)[pending_count:]
    trading_days = find_trading_periods(is_open, 1)
    is_weekday_closed = np.zeros(7, np.bool_)
    is_stated = np.isin(history.get_dates(np.arange(day_count)), history.stated_closure_dates)
    for weekday in range(7):
        days = trading_days[trading_days % 7 == weekday]
        last_unstated_day = days[~is_stated[days]][-1:]
        days = days[-_CLOSED_WEEK_COUNT:]
        is_weekday_closed[weekday] = len(days) == _CLOSED_WEEK_COUNT and not is_open[days].any()
        is_weekday_closed[weekday] &= not is_open[last_unstated_day].any()
    is_closed = is_weekday_closed[(day_count + np.arange(horizon)) % 7]
    return is_closed | np.array(
        _predict_closed_holidays(history, horizon, region, is_weekday_closed), np.bool_
    )


def _predict_closed_holidays(
    history: SalesHistory, horizon: int, region: str | None, is_weekday_closed: NDArray[np.bool_]
) -> list[bool]:
    """A holiday repeats its last occurrence. One without any is closed if all others were."""
    is_open, day_count = history.is_open, history.period_count
    dates = history.get_dates(np.arange(day_count + horizon)).tolist()
    years = range(dates[0].year, dates[-1].year + 1)
    holidays = {} if region is None else identify_holidays(region, years)
    easter_keys = {
        easter(year) + datetime.timedelta(days=day): [key]
        for year in years
        for key, day in _EASTER_DAYS.items()
    }
    keys = [
        [holiday.key for holiday in holidays.get(date, [])] or easter_keys.get(date, []) for date in dates
    ]
    is_holiday = np.array([bool(each) for each in keys[:day_count]])
    is_usual_weekday = ~is_weekday_closed[np.arange(day_count) % 7]
    runs = np.cumsum(is_open)
    unexplained_counts = np.bincount(runs, ~is_open & is_usual_weekday & ~is_holiday)[runs]
    is_evidence = is_open | (unexplained_counts <= _MAX_BRIDGE_DAY_COUNT)
    was_closed: dict[str, bool] = {}
    for day in np.flatnonzero(is_holiday & is_usual_weekday & is_evidence):
        for key in keys[day]:
            # A closure on two holidays at once does not show which of them caused it.
            was_closed[key] = not is_open[day] and (len(keys[day]) == 1 or was_closed.get(key, True))
    public = [is_closed for key, is_closed in was_closed.items() if key not in _EASTER_DAYS]
    is_always_closed = len(public) >= _MIN_CLOSED_HOLIDAY_COUNT and all(public)
    return [
        any(was_closed.get(key, is_always_closed and key not in _EASTER_DAYS) for key in each)
        for each in keys[day_count:]
    ]
