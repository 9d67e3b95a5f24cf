"""How a product's weeks differ from its store's in every year, and how much of a blend's row is noise."""

from typing import NamedTuple

import numpy as np

from fedkin.forecast.calendar_features import EASTER_EVENTS, CalendarFeatures
from fedkin.forecast.history import Floats, Indexes
from fedkin.forecast.pooling.past_sales import PastSales, list_weeks
from fedkin.forecast.pooling.store_season import compute_circular_distances
from fedkin.forecast.pooling.tables import EASTER_WEEK_COUNT, WEEK_COUNT
from fedkin.forecast.windows import WindowReader

PRIOR_SLOPES = np.array([1, 0.3, 1, 0.2], np.float32)
"""Of the components that `split_seasons` returns."""

# Prior standard deviations of log sales. They are wide, since noise is removed after the blend.
_SMOOTH_DEVIATION, _SMOOTH_WEEKS = 0.35, 6
_TREND_DEVIATION, _TREND_WEEKS = 0.12, 26
_PEAK_DEVIATION = 0.5
_NOISE_DEVIATION, _NOISE_DOUBLING_WEEKS = 0.1, 104
_CHUNK_PRODUCT_COUNT = 64
# A component counts half as distinct where its local variance is this multiple of the row's noise.
_SMOOTH_THRESHOLD, _PEAK_THRESHOLD = 9, 6
# The latest weeks often hold no distinct season, so they say less about those components.
_SLOPE_PRIOR_WEIGHTS = np.array([30, 8, 30, 8])
_MAX_SLOPE = 1.1
_MAX_INDEPENDENT_PRODUCT_COUNT = 32


class RecentWeeks(NamedTuple):
    """The latest weeks of `PastSales`, which no table contains yet."""

    design: Floats
    log_ratios: Floats
    coverage: Floats
    weights: Floats


def create_design(reader: WindowReader, periods: Indexes) -> Floats:
    """Return each period's share of each column of the table.

    The weeks repeat after 364 days, so that they keep their weekdays. The last ones end on Easter Sunday.
    """
    weeks = list_weeks(reader.dates[periods], reader.period_days) % WEEK_COUNT
    dates = (reader.dates[periods, None] + np.arange(reader.period_days)).ravel()
    days = CalendarFeatures(dates, 1, reader.region).event_indexes[:, 1] - EASTER_EVENTS[0]
    is_in_week = (-days // 7)[:, None] == np.arange(EASTER_WEEK_COUNT)
    easter_shares = is_in_week.reshape(len(periods), reader.period_days, -1).mean(axis=1)
    return np.hstack([np.eye(WEEK_COUNT)[weeks], easter_shares]).astype(np.float32)


def fit_product_seasons(
    reader: WindowReader, past: PastSales, columns: Indexes, noise: Floats
) -> tuple[Floats, Floats]:
    """Return the rows of the products `columns` and their precisions. `noise` is added to the log ratios."""
    design = past.week_shares.T @ create_design(reader, past.periods)
    prior = _PEAK_DEVIATION**2 * np.eye(design.shape[1])
    prior[:WEEK_COUNT, :WEEK_COUNT] += _SMOOTH_DEVIATION**2 * np.exp(
        -compute_circular_distances(WEEK_COUNT) / _SMOOTH_WEEKS
    )
    covariance = design @ prior @ design.T + 1
    covariance += _TREND_DEVIATION**2 * np.exp(-np.abs(past.weeks[:, None] - past.weeks) / _TREND_WEEKS)
    coverage, log_ratios = past.coverage[columns], past.log_ratios[columns] + noise
    variances = _NOISE_DEVIATION**2 * 2 ** ((past.weeks[-1] - past.weeks) / _NOISE_DOUBLING_WEEKS)
    variances = variances / coverage.clip(1e-6)
    rows = np.empty((len(columns), design.shape[1]), np.float32)
    for start in range(0, len(columns), _CHUNK_PRODUCT_COUNT):
        chunk = slice(start, start + _CHUNK_PRODUCT_COUNT)
        matrices = covariance + variances[chunk, :, None] * np.eye(len(covariance))
        rows[chunk] = np.linalg.solve(matrices, log_ratios[chunk, :, None])[..., 0] @ design @ prior
    rows[:, :WEEK_COUNT] -= rows[:, :WEEK_COUNT].mean(axis=1, keepdims=True)
    year_counts = coverage @ design[:, :WEEK_COUNT]
    # A precision that followed the product's noise would show its absolute units.
    return rows, year_counts.clip(max=1).mean(axis=1) ** 2 / (1 + 1 / year_counts.mean(axis=1).clip(0.1))


def split_seasons(rows: Floats) -> Floats:
    """Return, in a last axis, the distinct and the faint part of the smooth course, and of the peaks.

    Most weeks have no peak, so the median size of a row's peaks measures its noise.
    """
    weeks, easter = np.split(rows, [WEEK_COUNT], axis=1)
    narrow, wide = (
        (1 - compute_circular_distances(WEEK_COUNT) / radius).clip(0) / radius for radius in (3, 6)
    )
    smooth = weeks @ narrow
    peaks = weeks - smooth
    noise = np.square(np.median(np.abs(peaks), axis=1, keepdims=True) / 0.675) + 1e-6
    smooth_variances = 0.7 * np.square(smooth) @ wide + 0.3 * np.square(smooth).mean(axis=1, keepdims=True)
    peak_variances = np.hstack([np.square(peaks) + np.square(peaks) @ wide, np.square(easter)]) / 2
    distinct_smooth = smooth * smooth_variances**2 / (smooth_variances**2 + (_SMOOTH_THRESHOLD * noise) ** 2)
    smooth, distinct_smooth = (np.hstack([each, 0 * easter]) for each in (smooth, distinct_smooth))
    peaks = np.hstack([peaks, easter])
    distinct_peaks = peaks * peak_variances**2 / (peak_variances**2 + (_PEAK_THRESHOLD * noise) ** 2)
    return np.stack([distinct_smooth, smooth - distinct_smooth, distinct_peaks, peaks - distinct_peaks], -1)


def select_recent_weeks(reader: WindowReader, past: PastSales) -> RecentWeeks:
    weights = np.sqrt(past.weekly_units)
    weights *= min(len(weights), _MAX_INDEPENDENT_PRODUCT_COUNT) / weights.sum()
    design = past.week_shares.T @ create_design(reader, past.periods)
    return RecentWeeks(design, past.log_ratios, past.coverage, weights)


def fit_season_slopes(weeks: RecentWeeks, rows: Floats) -> Floats:
    """Regress the store's latest `weeks` on the components of the blend's `rows`.

    This is an out-of-sample test. It measures at once how many stores the blend averages, how well their
    seasons repeat, and how much they resemble this store's.
    """
    shares = weeks.coverage / weeks.coverage.sum(axis=1, keepdims=True).clip(1e-9)
    values = np.concatenate([weeks.design @ split_seasons(rows), weeks.log_ratios[..., None]], axis=2)
    values -= shares[:, None] @ values
    components, log_ratios = values[..., :-1], values[..., -1]
    variances = np.vecdot(shares, np.square(log_ratios) + 2 * np.square(components.sum(axis=2))) + 0.002
    weighted = components * (weeks.coverage * (weeks.weights / variances)[:, None])[..., None]
    moments = np.tensordot(weighted, values, ((0, 1), (0, 1))).astype(np.float64)
    gram = moments[:, :-1] + np.diag(_SLOPE_PRIOR_WEIGHTS)
    slopes = np.linalg.solve(gram, moments[:, -1] + _SLOPE_PRIOR_WEIGHTS * PRIOR_SLOPES)
    return np.asarray(slopes.clip(0, _MAX_SLOPE), np.float32)
