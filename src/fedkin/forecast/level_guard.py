"""Moves an outdated level to a product's latest weeks. journal/level-guard.md has the measurements."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.history import Floats
from fedkin.forecast.windows import Window

# By `period_days`. A shorter change is more often a holiday, or a promotion that the export does not flag.
_WEEK_COUNTS = {1: 2, 7: 3}
# A change of the log level exceeds this minimum, and this multiple of both a quantile of the product's
# week-to-week steps and the Poisson deviation.
_MIN_CHANGE, _NOISE_MULTIPLE, _STEP_QUANTILE = np.log(1.3), 2, 0.7
# Fewer steps often have one direction by chance.
_MIN_TREND_STEP_COUNT = 3
_MIN_RETURN_CHANGE = np.log(1.4)
# By `period_days`. A change has ended if these last periods show less than this share of it.
_LAST_PERIOD_COUNTS, _MIN_REMAINING_SHARE = {1: 4, 7: 1}, 0.6


def compute_guard_factors(window: Window, factors: Floats, decays: Floats, period_days: int) -> Floats:
    """Return by (product, period) the ratio of each earlier week to the latest weeks, or 1.

    The ratios apply where all latest weeks lie far to one side of the earlier mean under `decays`.
    """
    week_length, week_count = 7 // period_days, _WEEK_COUNTS[period_days]
    exposures, ages = window.is_used * factors, np.arange(len(decays))[::-1]

    def compute_means(weights: NDArray[Any]) -> Floats:
        return np.asarray(window.units @ weights / (exposures @ weights).clip(1e-9))

    is_latest = ages < week_count * week_length
    levels, latest, last = map(
        compute_means, (decays * ~is_latest, is_latest, ages < _LAST_PERIOD_COUNTS[period_days])
    )
    unit_sums, exposure_sums, counts = (
        values.reshape(len(levels), -1, week_length).sum(axis=2)
        for values in (window.units, exposures, window.is_used)
    )
    weeks = np.log1p(week_length * unit_sums / exposure_sums.clip(1e-9))
    weeks[counts < min(week_length, 2)] = np.nan
    log_levels = np.log1p(week_length * levels)
    ranked = np.sort(weeks[:, -week_count:])  # NaN is last, so `nearest` needs two observed weeks.
    nearest = log_levels.clip(ranked[:, 0], np.fmax(ranked[:, 1], ranked[:, -1]))
    noise = _estimate_noise(weeks, week_count, log_levels, nearest)
    is_outdated = np.abs(nearest - log_levels) > np.maximum(_NOISE_MULTIPLE * noise, _MIN_CHANGE)
    is_outdated &= (last - levels) * (latest - levels) > _MIN_REMAINING_SHARE * np.square(latest - levels)
    # The mean of the latest weeks counts only as far as each of them confirms it.
    latest = latest.clip(*(np.expm1(nearest + sign * _MIN_CHANGE) / week_length for sign in (-1, 1)))
    ratios = (unit_sums + 0.5) / (exposure_sums * latest[:, None] + 0.5)
    ratios[~is_outdated] = ratios[:, -week_count:] = 1
    return np.asarray(ratios.repeat(week_length, axis=1), np.float32)


def _estimate_noise(weeks: Floats, latest_count: int, log_levels: Floats, nearest: Floats) -> Floats:
    """Return by product the usual step between log weeks, for a change from `log_levels` to `nearest`."""
    earlier_weeks, signs = weeks[:, :-latest_count], np.sign(nearest - log_levels)[:, None]
    steps = np.diff(earlier_weeks) * signs
    step_counts = (~np.isnan(steps)).sum(axis=1)
    step_variances = np.exp(-np.maximum(earlier_weeks[:, 1:], earlier_weeks[:, :-1]))
    # Steps that all lead toward the change are its beginning, and no noise. Large ones that the latest weeks
    # continue need one step less.
    is_steep = (steps > _MIN_CHANGE / 2 + _NOISE_MULTIPLE * np.sqrt(step_variances)).sum(1) == step_counts
    is_steep &= (np.diff(weeks[:, -latest_count:]) * signs > 0).all(axis=1)
    is_trend = (steps > 0).sum(axis=1) >= np.maximum(step_counts, _MIN_TREND_STEP_COUNT - is_steep)
    # Nor are the steps of a single peak or dip, if the latest weeks are like most of the earlier ones.
    usual_counts = (np.abs(earlier_weeks - nearest[:, None]) < _MIN_CHANGE).sum(axis=1)
    has_returned = 2 * usual_counts >= (~np.isnan(earlier_weeks)).sum(axis=1).clip(4)
    is_event = (nearest[:, None] - earlier_weeks) * signs > _MIN_RETURN_CHANGE
    has_returned &= np.count_nonzero(np.diff(is_event, prepend=False, append=False), axis=1) == 2
    is_trend |= has_returned & (np.abs(nearest - log_levels) > _MIN_RETURN_CHANGE)
    # The Poisson part of a step is smaller at a higher level. The larger of its two weeks determines it,
    # since a week without sales beside a large one is lumpy demand.
    min_variance = (_MIN_CHANGE / _NOISE_MULTIPLE) ** 2
    poisson_variances = np.exp(-np.maximum(nearest, log_levels))
    variance_ratios = (min_variance + poisson_variances[:, None]) / (min_variance + step_variances)
    steps = np.sort(np.abs(steps) * np.sqrt(variance_ratios.clip(max=1)))
    ranks = (_STEP_QUANTILE * step_counts).astype(int)  # `nanquantile` would loop over the products.
    return np.asarray(np.maximum(steps[np.arange(len(ranks)), ranks] * ~is_trend, np.sqrt(poisson_variances)))
