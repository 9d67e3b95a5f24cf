"""Secret noise on the sales themselves, which hides single days and weeks from every estimate made of them.

A date keeps its noise for good, so no series of uploads removes it. It is independent between stores, so the
blend does. journal/bugs/daily-sales-in-upload.md has the attacks and the costs.
"""

import copy
import math
from typing import NamedTuple

import numpy as np

from fedkin.forecast.history import Floats, Indexes
from fedkin.forecast.pooling.past_sales import PastSales, list_weeks, read_past_sales
from fedkin.forecast.recent_sales import RecentSales
from fedkin.forecast.seasons import YEAR_DAYS
from fedkin.forecast.sharing import draw_secret_noise
from fedkin.forecast.windows import WindowReader

DAY_NOISE_RATIO, WEEK_NOISE_RATIO = 2.0, 1.5
"""Of the noise to the sales' own variation. The best estimate then has 89% and 83% of a guess's error."""
MIN_DAY_DEVIATION, MIN_WEEK_DEVIATION = 0.1, 0.04
# More than the days and the weeks of any history, so that each has its own noise.
_DAY_COUNT, _WEEK_COUNT = 2048, 256
_VARIANCE_LEVELS = 0.0126**2 * 2 ** (np.arange(53) / 4)
_MIN_CHANGE_COUNT = 12
"""Of fewer, one holiday would decide the median."""


class StoreNoise(NamedTuple):
    factors: Floats
    """By period of the reader. Their expectation is 1."""
    variance: float
    """Of the logarithm of one factor."""
    weekly_variance: float
    """The same for the mean of a week."""

    def apply_factors(self, reader: WindowReader) -> WindowReader:
        noisy_reader = copy.copy(reader)
        noisy_reader.units = reader.units * self.factors[:, None]
        return noisy_reader


def draw_store_noise(
    reader: WindowReader, origin: int, secret: bytes | None, min_factor: float = 1
) -> StoreNoise:
    """Return the noise of all periods, as large as the variation in the year before `origin` requires."""
    if secret is None:
        return StoreNoise(np.ones(len(reader.dates), np.float32), 0, 0)
    periods = np.flatnonzero(reader.is_open[:origin])[-YEAR_DAYS // reader.period_days :]
    past = read_past_sales(
        RecentSales(reader, origin, 0), np.arange(periods[0] if len(periods) else 0, origin)
    )
    is_open = ~np.isnan(past.store_log_ratios)
    counts = is_open @ past.week_shares
    weekly_ratios = (np.nan_to_num(past.store_log_ratios) @ past.week_shares)[counts > 0] / counts[counts > 0]
    log_factors, day_variance = np.zeros(len(reader.dates), np.float32), 0.0
    if reader.period_days == 1:
        deviation = DAY_NOISE_RATIO * _measure_deviation(past.store_log_ratios[is_open])
        days = reader.dates.astype(np.int64)
        variance = max(deviation, min_factor * MIN_DAY_DEVIATION) ** 2
        log_factors, day_variance = _draw_nested_noise(secret, "days", days, _DAY_COUNT, variance)
    deviation = max(WEEK_NOISE_RATIO * _measure_deviation(weekly_ratios), min_factor * MIN_WEEK_DEVIATION)
    variance = deviation**2 - day_variance / 7
    weeks = list_weeks(reader.dates, reader.period_days)
    week_noise, week_variance = _draw_nested_noise(secret, "weeks", weeks, _WEEK_COUNT, variance)
    variance = day_variance + week_variance
    return StoreNoise(
        np.exp(log_factors + week_noise - np.float32(variance / 2)),
        variance,
        week_variance + day_variance / 7,
    )


def draw_product_noise(past: PastSales, columns: Indexes, keys: list[bytes], secret: bytes | None) -> Floats:
    """Return the noise for `past.log_ratios` of the products `columns`. `keys` identifies every product."""
    noise = np.empty((len(columns), len(past.weeks)), np.float32)
    for row, column in zip(noise, columns.tolist(), strict=True):
        units = float(past.weekly_units[column])
        deviation = _measure_deviation(past.log_ratios[column, past.coverage[column] > 0])
        variance = (WEEK_NOISE_RATIO * max(deviation, math.sqrt(units) / (units + 3))) ** 2
        row[:] = _draw_nested_noise(
            secret, f"season {keys[column].hex()}", past.weeks, _WEEK_COUNT, variance
        )[0]
    return noise


def _measure_deviation(values: Floats) -> float:
    """Return the standard deviation of single values, without their slow course and rare peaks."""
    changes = np.abs(np.diff(values, 2))
    return float(np.median(changes)) / 0.675 / math.sqrt(6) if len(changes) >= _MIN_CHANGE_COUNT else 0


def _draw_nested_noise(
    secret: bytes | None, purpose: str, indexes: Indexes, index_count: int, min_variance: float
) -> tuple[Floats, float]:
    """Return noise for `indexes`, and its variance, which is the first level from `min_variance`.

    Each level adds independent noise to the one below. Scaling the same noise would let two uploads of
    different variance be solved for the sales.
    """
    variances = _VARIANCE_LEVELS[: 1 + np.searchsorted(_VARIANCE_LEVELS, min_variance)]
    deviations = np.sqrt(np.diff(variances, prepend=0)).astype(np.float32)
    values = deviations @ draw_secret_noise(secret, purpose, (len(variances), index_count))
    return values[indexes % index_count], float(variances[-1])
