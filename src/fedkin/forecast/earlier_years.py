"""How each product's sales moved over the same weeks of up to three earlier years."""

from typing import NamedTuple

import numpy as np

from fedkin.forecast.history import Floats, Indexes
from fedkin.forecast.recent_sales import HALF_LIVES, LEVEL, MEDIUM, LogRatios, RecentSales, divide_sums

_YEAR_DAYS = 364
_MAX_YEAR_COUNT = 3
_YEAR_DECAY = 0.7
# By `period_days`: the periods before the origin that give a year's level, and the smoothing radius.
_LEVEL_LENGTHS, _RADII = {1: 56, 7: 13}, {1: 7, 7: 2}
_MAX_LOG_RATIO = 1.5
_PRIOR_REPEATABILITY = 0.4
_PRIOR_WEEK_COUNT = 10


class EarlierYears(NamedTuple):
    """Log ratios by (product, step of the horizon). They are 0 for a product without such sales."""

    season: LogRatios
    """The weeks around the target, against the level at the origin."""
    weekday: LogRatios
    """The target's weekday, against the weeks around it."""
    date: LogRatios
    """The target's date, or the week before it in weekly data, against the weeks around it."""
    trend: LogRatios
    """The last weeks before the origin, against the level."""
    is_known: Floats
    repeatabilities: Floats
    """Per product, from 0 to 1: how closely its recent weeks have followed those of a year ago."""


def compare_earlier_years(recent: RecentSales) -> EarlierYears:
    reader, period_days = recent.reader, recent.reader.period_days
    level_length, radius, horizon = _LEVEL_LENGTHS[period_days], _RADII[period_days], reader.max_horizon
    offsets = np.arange(-level_length, horizon + radius)
    level_decays, trend_decays = (
        (0.5 ** ((-1 - offsets) / HALF_LIVES[period_days][index]) * (offsets < 0)).astype(np.float32)[:, None]
        for index in (LEVEL, MEDIUM)
    )
    kernel = (1 - np.abs(offsets[:, None] - np.arange(horizon)) / (radius + 1)).clip(0).astype(np.float32)
    sums = np.zeros((8, reader.product_count, horizon), np.float32)
    total_weights = np.zeros((reader.product_count, 1), np.float32)
    for year in range(1, _MAX_YEAR_COUNT + 1):
        origin = recent.origin - year * _YEAR_DAYS // period_days
        if origin - recent.start < level_length // 4:
            break
        window = reader.read_window(origin + offsets, recent.start, recent.origin)
        units, exposures = recent.weigh_periods(window, recent.compute_factors(window))
        levels = divide_sums(units @ level_decays, exposures @ level_decays)
        smoothed = units @ kernel, exposures @ kernel
        # 364 days ago was the same weekday, and 365.25 days ago the same date.
        date_shift = round(1.25 * year) if period_days == 1 else 1
        weekdays, dates = (level_length - shift + np.arange(horizon) for shift in (0, date_shift))
        ratios = [
            *recent.compare_sales(*smoothed, levels),
            *recent.compare_sales(units[:, weekdays], exposures[:, weekdays], divide_sums(*smoothed)),
            *recent.compare_sales(units[:, dates], exposures[:, dates], divide_sums(*smoothed)),
            *recent.compare_sales(units @ trend_decays, exposures @ trend_decays, levels),
        ]
        has_level = (window.is_used @ level_decays > level_decays.sum() / 4) & (units @ level_decays > 0)
        weights = has_level * np.float32(_YEAR_DECAY ** (year - 1))
        sums += weights * np.stack(np.broadcast_arrays(*ratios)).clip(-_MAX_LOG_RATIO, _MAX_LOG_RATIO)
        total_weights += weights
    season, weekday, date, trend = (
        LogRatios(*pair) for pair in (sums / (total_weights + 0.1)).reshape(4, 2, -1, horizon)
    )
    is_known = (total_weights[:, 0] > 0).astype(np.float32)
    return EarlierYears(season, weekday, date, trend, is_known, _estimate_repeatabilities(recent))


def _estimate_repeatabilities(recent: RecentSales) -> Floats:
    """Correlate the detrended weekly sales with those of a year before, shrunk toward the store's mean."""
    week_length = 7 // recent.reader.period_days
    earlier_periods = recent.periods[-52 * week_length :] - 52 * week_length
    week_count = np.count_nonzero(earlier_periods >= recent.start) // week_length
    prior = _PRIOR_REPEATABILITY / (1 + recent.store_weights @ recent.effects.variances)
    if week_count < 4:
        return np.full(len(recent.levels), prior, np.float32)
    length = week_count * week_length
    earlier = recent.reader.read_window(earlier_periods[-length:], recent.start, recent.origin)

    def sum_weeks(values: Floats) -> Floats:
        sums: Floats = values[:, -length:].reshape(len(values), week_count, week_length).sum(axis=2)
        return sums

    is_used = (sum_weeks(earlier.is_used) > 0) & (sum_weeks(recent.window.is_used) > 0)
    used_counts = is_used.sum(axis=1, keepdims=True)

    def subtract_mean(values: Floats | Indexes) -> Floats:
        means = (values * is_used).sum(axis=1, keepdims=True) / used_counts.clip(1)
        centered: Floats = ((values - means) * is_used).astype(np.float32)
        return centered

    times, series = subtract_mean(np.arange(week_count)), []
    for window, factors in ((earlier, recent.compute_factors(earlier)), (recent.window, recent.factors)):
        units, exposures = sum_weeks(window.units), sum_weeks(window.is_used * factors)
        levels = divide_sums(units.sum(axis=1), exposures.sum(axis=1))[:, None]
        log_ratios = subtract_mean(
            recent.compare_sales(units, exposures, levels).raw.clip(-_MAX_LOG_RATIO, _MAX_LOG_RATIO)
        )
        series.append(
            log_ratios - times * (np.vecdot(log_ratios, times) / np.vecdot(times, times).clip(1e-6))[:, None]
        )
    squares = (np.vecdot(series[0], series[0]) + np.vecdot(series[1], series[1])) / 2
    variances = (squares + 0.005) / (used_counts[:, 0] + 0.5)
    products, squares = np.vecdot(series[0], series[1]) / variances, squares / variances
    weights = recent.store_weights
    store_products = weights @ products + _PRIOR_WEEK_COUNT * prior
    store_value = store_products / (weights @ squares + _PRIOR_WEEK_COUNT)
    values: Floats = (products + _PRIOR_WEEK_COUNT * store_value) / (squares + _PRIOR_WEEK_COUNT)
    return values.clip(0, 1)
