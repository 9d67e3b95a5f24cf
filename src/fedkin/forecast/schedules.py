"""Finds changes of the weekdays on which a product sells. Each origin uses only the days before it."""

from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

_WEEK = range(7)
# If fewer weekdays become empty or start to sell, the earlier sales still tell the level and the lifts.
_MIN_EMPTIED_COUNT, _MIN_ADDED_COUNT = 4, 3


class Schedules(NamedTuple):
    """Arrays by (origin, product), which are 0 without a change."""

    starts: NDArray[np.int16]
    """The first day of a schedule with fewer selling weekdays than before."""
    empty_counts: NDArray[np.int16]
    """Its number of empty weekdays. Since `starts`, no run of zeros up to that length is a stock-out."""
    history_starts: NDArray[np.int16]
    """The first day after a change that outdates the earlier sales."""


class _Patterns(NamedTuple):
    """Arrays by (day, product). The last two describe the three weeks that end with the day."""

    is_zero: NDArray[np.bool_]
    has_sale: NDArray[np.bool_]
    is_improbable: NDArray[np.bool_]
    is_empty: NDArray[np.bool_]
    """Whether the day's weekday had only zeros."""
    is_regular: NDArray[np.bool_]
    """Whether the weekdays that are not empty had few zeros."""


def find_schedules(
    is_zero: NDArray[np.bool_], has_sale: NDArray[np.bool_], is_improbable: NDArray[np.bool_]
) -> Schedules:
    """The arguments are by (day, product). `is_improbable` marks improbable runs of under a week."""
    zeros, sales = (_sum_lags(each, (0, 7, 14)) for each in (is_zero, has_sale))
    is_empty = (sales == 0) & (zeros >= 2)
    # A stock-out, or a slow seller, has many zeros on the other weekdays too.
    is_regular = 2 * _sum_lags(zeros * ~is_empty, _WEEK) < _sum_lags(sales, _WEEK)
    patterns = _Patterns(is_zero, has_sale, is_improbable, is_empty, is_regular)
    starts, empty_counts = _find_emptied_weekdays(patterns)
    history_starts = np.maximum(starts * (empty_counts >= _MIN_EMPTIED_COUNT), _find_added_weekdays(patterns))
    return Schedules(starts, empty_counts, history_starts)


def _find_emptied_weekdays(patterns: _Patterns) -> NDArray[np.int16]:
    """Return `starts` and `empty_counts` of `Schedules`."""
    is_zero, has_sale, is_improbable, is_empty, is_regular = patterns
    had_sales = _sum_lags(has_sale, range(21, 49, 7)) > 2 * _sum_lags(is_zero, range(21, 49, 7))
    is_changed = _sum_lags(is_empty & had_sales, _WEEK) >= _MIN_EMPTIED_COUNT
    is_changed |= _sum_lags(is_improbable, range(14, 21)) > 0
    new_counts = _sum_lags(is_empty, _WEEK) * (is_regular & is_changed)
    week_zeros, week_sales = _sum_lags(is_zero, _WEEK), _sum_lags(has_sale, _WEEK)
    result = np.zeros((2, len(is_zero) + 1, is_zero.shape[1]), np.int16)
    for day in range(20, len(is_zero)):
        result[:, day + 1] = result[:, day]
        starts, counts = result[:, day + 1]
        is_new = new_counts[day] > counts
        starts[is_new], counts[is_new] = day - 20, new_counts[day, is_new]
        # Once most of the empty weekdays have sales, the runs of zeros are stock-outs again.
        is_ended = (2 * week_zeros[day] < counts) & (week_sales[day] > 7 - counts)
        starts[is_ended] = counts[is_ended] = 0
    return result


def _find_added_weekdays(patterns: _Patterns) -> NDArray[np.int16]:
    """Return by (origin, product) the first of two weeks in which empty weekdays began to sell, or 0."""
    is_zero, has_sale, is_improbable, is_empty, is_regular = patterns
    is_added = _sum_lags(has_sale, (0, 7)) > 2 * _sum_lags(is_zero, (0, 7))
    is_added &= _sum_lags(is_empty, (14, 21)) == 2
    # Earlier zeros that count as stock-outs lower no estimate, so that history can stay.
    was_regular = (_sum_lags(is_regular, [14]) > 0) & (_sum_lags(is_improbable, range(14, 28)) == 0)
    counts = _sum_lags(is_added, _WEEK) * was_regular
    # Fewer weekdays matter only if they double the selling days, and need a longer schedule before them.
    is_doubled = _sum_lags(is_added & (_sum_lags(is_empty, [35]) > 0), _WEEK) >= _sum_lags(
        has_sale, range(14, 21)
    )
    is_doubled &= _sum_lags(is_regular, (21, 28, 35)) == 3
    counts *= (counts >= _MIN_ADDED_COUNT) | is_doubled
    result = np.zeros((len(is_zero) + 1, is_zero.shape[1]), np.int16)
    starts, is_new_weekday = np.zeros_like(result[0]), np.zeros((7, is_zero.shape[1]), np.bool_)
    for day in range(20, len(is_zero)):
        week, is_new = np.arange(day - 6, day + 1), counts[day] > counts[day - 1]
        starts[is_new] = day - 13
        is_new_weekday[np.ix_(week % 7, is_new)] = is_added[np.ix_(week, is_new)]
        has_returned = has_sale[week].any(axis=0) & ~(has_sale[week] & is_new_weekday[week % 7]).any(axis=0)
        result[day + 1] = starts * ~has_returned
    return result


def _sum_lags(values: NDArray[Any], lags: Iterable[int]) -> NDArray[np.int8]:
    """Return for each day the sum of `values` on the days that are `lags` earlier."""
    sums = np.zeros(values.shape, np.int8)
    for lag in lags:
        sums[lag:] += values[: max(0, len(values) - lag)]
    return sums
