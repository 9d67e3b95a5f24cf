"""Separates the prices of past sales into a regular price, a ratio for each weekday, and temporary cuts."""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

_MIN_MARKDOWN_RATIO = 0.85
_WEEK_COUNT, _MAX_CUT_DAYS = 8, 4


def estimate_regular_prices(
    prices: NDArray[np.float32], period_days: int
) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
    """Return the regular prices after `prices` (period, product), or NaN, and the ratios to them.

    The ratios are by (kind, period % week length, product). The kinds are the expected ratio, the lowest
    recent one, and 1.
    """
    if period_days == 7:
        return _select_last_known(prices, 1)[0], np.ones((1, 1, prices.shape[1]), np.float32)
    padding = (7 * (_WEEK_COUNT + 2), -len(prices) % 7), (0, 0)
    weeks = np.pad(prices, padding, constant_values=np.nan).reshape(-1, 7, prices.shape[1])
    # A weekday's discount recurs if it had one in each of the last three weeks with a price, or in both.
    ratios = np.sort(_select_last_known(_compare_with_week(weeks[-_WEEK_COUNT - 2 :]), 3), axis=0)
    is_recurring = (ratios[1] < 1) & (ratios[2] != 1)
    ratios = np.where(is_recurring, ratios[[1, 0]], 1)
    ratios /= np.median(ratios[0], axis=0)
    # The depth of a discount varies, so only the usual weekdays show the regular price.
    is_usual = np.abs(np.log(ratios[0])) < -np.log(_MIN_MARKDOWN_RATIO) / 2
    prices = np.where(is_usual, weeks / ratios[0], np.nan).reshape(-1, prices.shape[1])
    prices = _select_last_known(prices, 7 * _WEEK_COUNT)
    # A cut is temporary until it has outlasted the ended ones. The median of 2n + 1 days ignores n of them.
    maxima = sliding_window_view(prices, _MAX_CUT_DAYS, axis=0).max(axis=2)
    references = np.minimum(maxima[: -_MAX_CUT_DAYS - 1], maxima[_MAX_CUT_DAYS + 1 :])
    is_cut = prices[_MAX_CUT_DAYS:-_MAX_CUT_DAYS] < _MIN_MARKDOWN_RATIO * references
    medians = np.median(prices[-3:], axis=0)
    for day_count in range(1, _MAX_CUT_DAYS + 1):
        has_cut = sliding_window_view(is_cut, day_count, axis=0).all(axis=2).any(axis=0)
        medians[has_cut] = np.median(prices[-2 * max(day_count, 2) - 1 :, has_cut], axis=0)
    # A few reduced units lower one day's mean price a little.
    is_temporary = is_cut.any(axis=0) | (prices[-1] > _MIN_MARKDOWN_RATIO * medians)
    regular_prices = np.where(is_temporary, np.fmax(medians, prices[-1]), prices[-1])
    return regular_prices, np.concatenate([ratios, np.ones_like(ratios[:1])])


def _compare_with_week(weeks: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return all but the first two `weeks` (week, weekday, product) as ratios to the highest nearby price.

    It must occur in the weeks before and after the day, so that a lasting change is no discount.
    A day without a price, such as a future one, counts with that of a week earlier.
    """
    later_weeks = np.concatenate([weeks[1:], np.full_like(weeks[:1], np.nan)])
    days = np.where(np.isnan(later_weeks), weeks, later_weeks).reshape(-1, weeks.shape[2])
    maxima = np.fmax.reduce(sliding_window_view(days, 7, axis=0), axis=2)
    return np.asarray(weeks[2:] / np.minimum(maxima[1:-7], maxima[7:-1]).reshape(weeks[2:].shape), np.float32)


def _select_last_known(values: NDArray[np.float32], count: int) -> NDArray[np.float32]:
    """Return the last `count` values along the first axis that are not NaN, preceded by NaN."""
    return np.take_along_axis(values, np.argsort(~np.isnan(values), axis=0, kind="stable")[-count:], axis=0)
