"""How each product's sales moved over the same weeks of up to three earlier years."""

from typing import NamedTuple

import numpy as np

from fedkin.forecast.history import Floats
from fedkin.forecast.recent_sales import HALF_LIVES, LEVEL, MEDIUM, LogRatios, RecentSales, divide_sums
from fedkin.forecast.seasons import MAX_YEAR_COUNT, YEAR_DAYS, YEAR_DECAY

# By `period_days`: the periods before the origin that give a year's level, and the smoothing radius.
_LEVEL_LENGTHS, _RADII = {1: 56, 7: 13}, {1: 7, 7: 2}
_MAX_LOG_RATIO = 1.5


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
    for year in range(1, MAX_YEAR_COUNT + 1):
        origin = recent.origin - year * YEAR_DAYS // period_days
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
        weights = has_level * np.float32(YEAR_DECAY ** (year - 1))
        sums += weights * np.stack(np.broadcast_arrays(*ratios)).clip(-_MAX_LOG_RATIO, _MAX_LOG_RATIO)
        total_weights += weights
    season, weekday, date, trend = (
        LogRatios(*pair) for pair in (sums / (total_weights + 0.1)).reshape(4, 2, -1, horizon)
    )
    is_known = (total_weights[:, 0] > 0).astype(np.float32)
    return EarlierYears(season, weekday, date, trend, is_known)
