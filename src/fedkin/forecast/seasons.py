"""Each product's seasonal index: its sales in earlier years, as far as this year has repeated them."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fedkin.forecast.history import Floats, Indexes
from fedkin.forecast.windows import Window, WindowReader

YEAR_DAYS = 364
MAX_YEAR_COUNT = 3
YEAR_DECAY = 0.7

# By `period_days`: the recent periods that get an index, and the radius that smooths it.
_LENGTHS, _RADII = {1: 112, 7: 39}, {1: 5, 7: 2}
_MIN_COVERED_SHARE = 0.25
_MAX_LOG_INDEX = 2.0
# For the smooth part and for the peaks: the prior slope, and its deviation for a store and for a product.
_PRIOR_SLOPES = (0.4, 0.2)
_STORE_DEVIATION, _PRODUCT_DEVIATION = 0.3, 0.25
# The smooth part's errors are correlated over about this many days.
_CORRELATION_DAYS = 28
_MAX_INDEPENDENT_PRODUCT_COUNT = 16


class Seasons(NamedTuple):
    """Arrays have one row per product."""

    recent: Floats
    """The factors of the given periods."""
    future: Floats
    """The factors of the horizon."""
    smooth_slopes: Floats
    """From 0 to 1: how much of the earlier years' smooth course the factors hold. 0 without such years."""
    peak_slopes: Floats
    """The same for their single periods."""
    unexplained_shares: Floats
    """Of the variance from one period to the next."""


def fit_seasons(
    reader: WindowReader,
    origin: int,
    start: int,
    periods: Indexes,
    window: Window,
    compute_factors: Callable[[Window], Floats],
) -> Seasons:
    """Regress the sales of `periods` on the smooth course and on the peaks of the earlier years."""
    length = min(_LENGTHS[reader.period_days], len(periods))
    all_periods = np.concatenate([periods[-length:], origin + np.arange(reader.max_horizon)])
    radius = _RADII[reader.period_days]
    kernel = (1 - np.abs(all_periods[:, None] - all_periods) / (radius + 1)).clip(0).astype(np.float32)
    parts = np.zeros((2, reader.product_count, len(all_periods)), np.float32)
    weights = np.zeros(parts.shape[1:], np.float32)
    for year in range(1, MAX_YEAR_COUNT + 1):
        earlier_periods = all_periods - year * YEAR_DAYS // reader.period_days
        if np.mean(earlier_periods[:length] >= start) < _MIN_COVERED_SHARE:
            break
        earlier = reader.read_window(earlier_periods, start, origin)
        log_ratios, smooth = _split_log_ratios(
            earlier.units, earlier.is_used * compute_factors(earlier), kernel, length
        )
        is_known = (earlier.is_used @ kernel > 0) & earlier.units[:, :length].any(axis=1, keepdims=True)
        parts += YEAR_DECAY ** (year - 1) * is_known * np.array([smooth, log_ratios - smooth])
        weights += YEAR_DECAY ** (year - 1) * is_known
    log_indexes = np.zeros((reader.product_count, len(periods) + reader.max_horizon), np.float32)
    slopes = np.zeros((2, reader.product_count), np.float32)
    unexplained_shares = np.ones(reader.product_count, np.float32)
    if weights.any():
        parts /= weights.clip(1e-6)
        exposures = (window.is_used * compute_factors(window))[:, -length:]
        log_ratios, smooth = _split_log_ratios(
            window.units[:, -length:], exposures, kernel[:length, :length], length
        )
        is_used = window.is_used[:, -length:] * (weights[:, :length] > 0)
        peaks, correlation_length = log_ratios - smooth, _CORRELATION_DAYS / reader.period_days
        slopes[0] = _fit_slopes(parts[0, :, :length], smooth, is_used, _PRIOR_SLOPES[0], correlation_length)
        slopes[1] = _fit_slopes(parts[1, :, :length], peaks, is_used, _PRIOR_SLOPES[1], 1)
        log_indexes[:, -len(all_periods) :] = (slopes[..., None] * parts).sum(axis=0)
        before, after = (
            np.square(np.diff(values) * is_used[:, 1:] * is_used[:, :-1]).sum(axis=1) + 1e-3
            for values in (log_ratios, log_ratios - log_indexes[:, len(periods) - length : len(periods)])
        )
        unexplained_shares = (after / before).clip(0.05, 1)
    indexes = np.exp(log_indexes.clip(-_MAX_LOG_INDEX, _MAX_LOG_INDEX))
    slopes *= weights.any(axis=1)
    recent, future = np.split(indexes, [len(periods)], axis=1)
    return Seasons(recent, future, slopes[0], slopes[1], unexplained_shares)


def _split_log_ratios(units: Floats, exposures: Floats, kernel: Floats, length: int) -> tuple[Floats, Floats]:
    """Return log ratios of single and of smoothed periods to the mean of the latest of the first `length`."""
    decays = np.linspace(0.1, 1, length, dtype=np.float32)[:, None] ** 2
    levels = (units[:, :length] @ decays / (exposures[:, :length] @ decays).clip(1e-9)).clip(0.01)
    offsets = 0.02 * levels + 1

    def compare_means(sums: Floats, counts: Floats) -> Floats:
        means = np.where(counts > 0, sums / counts.clip(1e-9), levels)
        return np.asarray(
            np.log((means + offsets) / (levels + offsets)).clip(-_MAX_LOG_INDEX, _MAX_LOG_INDEX)
        )

    smooth = compare_means(units @ kernel, exposures @ kernel)
    return np.where(exposures > 0, compare_means(units, exposures), smooth), smooth


def _fit_slopes(
    earlier: Floats, recent: Floats, is_used: Floats, prior_slope: float, correlation_length: float
) -> Floats:
    """Return each product's slope of `recent` on `earlier`, shrunk toward the store's, from 0 to 1."""
    counts = is_used.sum(axis=1)
    earlier, recent = (
        (values - (np.vecdot(values, is_used) / counts.clip(1))[:, None]) * is_used
        for values in (earlier, recent)
    )
    squares, products = np.vecdot(earlier, earlier), np.vecdot(earlier, recent)
    errors = np.vecdot(recent, recent) - products**2 / squares.clip(1e-9)
    variances = (errors.clip(0) + 0.2 * squares + 1e-3) / counts.clip(1) * correlation_length
    precisions, slopes = squares / variances, products / squares.clip(1e-9)
    weights = precisions / (1 + precisions * _PRODUCT_DEVIATION**2)
    weights *= min(1, _MAX_INDEPENDENT_PRODUCT_COUNT / len(weights))
    store_slope = (weights @ slopes + prior_slope / _STORE_DEVIATION**2) / (
        weights.sum() + _STORE_DEVIATION**-2
    )
    shrunk = (precisions * slopes + store_slope / _PRODUCT_DEVIATION**2) / (
        precisions + _PRODUCT_DEVIATION**-2
    )
    return np.asarray(shrunk.clip(0, 1))
