"""A lasting jump of a product's sales, which a moving average would follow only after weeks.

journal/bugs/ended-peak-inflates-order.md has the measurements.
"""

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.history import Floats, Indexes
from fedkin.forecast.windows import Window

# The second leaves a margin for the sampling error of a fivefold fall.
_MIN_RISE_RATIO, _MIN_FALL_RATIO = 5.0, 4.0
# By `period_days`. A shorter rise is more often a holiday, or a promotion that the export does not flag.
_MIN_SHIFT_LENGTHS = {1: 14, 7: 4}
# By `period_days`: the observed periods of a run, and how many of them must differ from the current level.
_RUN_LENGTHS, _MIN_DISTANT_COUNTS = {1: 10, 7: 3}, {1: 9, 7: 2}
_LATEST_PERIOD_COUNTS = {1: 3, 7: 1}
_MAX_OUTLIER_SHARE = 0.15
# Of the square root of a period's units: a relative part, and 2.5 Poisson deviations.
_ROOT_TOLERANCE, _POISSON_ROOT_TOLERANCE = 0.2, 1.25
# Between the square roots of a run's units and of those at the current level: 7 Poisson deviations.
_MIN_ROOT_DIFFERENCE = 3.5
# Sales beyond this multiple or fraction of the current level do not belong to it.
_TRANSITION_RATIO = 2.0
# Of the observed periods. Sales that alternate between both levels more often have recurring peaks.
_MAX_CROSSING_SHARE = 0.2
# Of the square root of a period's units from the boundary between both levels: one Poisson deviation.
_MIN_CROSSING_ROOT_DIFFERENCE = 0.5


def compute_shift_factors(window: Window, factors: Floats, period_days: int) -> Floats:
    """Return by (product, period) the ratio of that period's level to the current one, or 1 without a shift.

    The periods before a shift can have several levels, so each block of them gets its own ratio.
    """
    block_length, exposures = _MIN_SHIFT_LENGTHS[period_days], window.is_used * factors
    ratios = np.ones(factors.shape, np.float32)
    for row, split in zip(*_find_shifts(window.units, exposures, period_days), strict=True):
        starts = np.unique(np.arange(split, -block_length, -block_length).clip(0))
        unit_sums, exposure_sums = (np.add.reduceat(each[row], starts) for each in (window.units, exposures))
        level = (unit_sums[-1] + 0.5) / exposure_sums[-1]
        ratios[row, :split] = ((unit_sums + 0.5) / (exposure_sums * level + 0.5))[:-1].repeat(np.diff(starts))
    return ratios


def _find_shifts(units: Floats, exposures: Floats, period_days: int) -> tuple[Indexes, Indexes]:
    """Return the rows that have a shift, and the first period of each one's current level."""
    # Unobserved periods move to the front, so that closures and stock-outs interrupt no run.
    periods = np.argsort(exposures > 0, axis=1, kind="stable")
    units, exposures = (np.take_along_axis(each, periods, axis=1) for each in (units, exposures))
    rows, starts, earlier_levels, levels = _find_distant_runs(units, exposures, period_days)
    units, exposures, periods = units[rows], exposures[rows], periods[rows]
    indexes = np.arange(units.shape[1])

    def find_splits(other_levels: Floats) -> Indexes:
        """Return the most likely first index of `levels`, if the Poisson rate was `other_levels` before."""
        log_ratios = units * np.log(other_levels / levels) - exposures * (other_levels - levels)
        sums = np.where(indexes >= starts, log_ratios.cumsum(axis=1), -np.inf)
        return np.asarray(sums.argmax(axis=1, keepdims=True) + 1)

    is_old = (exposures == 0) | (periods < len(indexes) - _MIN_SHIFT_LENGTHS[period_days])
    max_splits = is_old.sum(axis=1, keepdims=True).clip(max=len(indexes) - _RUN_LENGTHS[period_days])
    is_shift = (find_splits(earlier_levels) <= max_splits)[:, 0]
    transition_levels = earlier_levels.clip(levels / _TRANSITION_RATIO, levels * _TRANSITION_RATIO)
    splits = np.minimum(find_splits(transition_levels), max_splits)
    is_later, is_rise = indexes >= splits, earlier_levels < levels
    levels = ((np.vecdot(units, is_later) + 0.5) / np.vecdot(exposures, is_later))[:, None]

    # A holiday's sales form a peak. After a rise they stay near one level.
    roots = np.sqrt(exposures * levels)
    is_distant = np.abs(np.sqrt(units) - roots) > np.hypot(_ROOT_TOLERANCE * roots, _POISSON_ROOT_TOLERANCE)
    boundary_differences = np.sqrt(units) - np.sqrt(exposures * np.sqrt(levels * earlier_levels))
    is_high = boundary_differences > 0
    counts = (exposures > 0).sum(axis=1, keepdims=True)
    # High sales end a dip, but do not restore a peak.
    is_usually_high = 2 * is_high.sum(axis=1, keepdims=True) > counts
    is_outlier = is_later & is_distant & (is_rise | (is_high & is_usually_high))
    is_shift &= is_outlier.sum(axis=1) <= _MAX_OUTLIER_SHARE * is_later.sum(axis=1)
    is_shift &= ~is_outlier[:, -_LATEST_PERIOD_COUNTS[period_days] :].any(axis=1)
    # Small counts cross the boundary by chance, so a period near it keeps the side of the previous one.
    is_decisive = np.abs(boundary_differences) > _MIN_CROSSING_ROOT_DIFFERENCE
    is_high = np.take_along_axis(is_high, np.maximum.accumulate(indexes * is_decisive, axis=1), axis=1)
    is_shift &= np.diff(is_high).sum(axis=1) <= 2 + _MAX_CROSSING_SHARE * counts[:, 0]  # One peak has 2.
    return rows[is_shift], np.take_along_axis(periods, splits, axis=1)[is_shift, 0]


def _find_distant_runs(
    units: Floats, exposures: Floats, period_days: int
) -> tuple[Indexes, Indexes, Floats, Floats]:
    """Find each row's latest run of observed periods whose level is far from that of the last run.

    Return the rows that have one, and as columns its first index, its level and the last run's level.
    The levels must differ with and without `exposures`, and in most periods of the run.
    """
    run_length = _RUN_LENGTHS[period_days]

    def sum_runs(values: Floats | NDArray[np.bool_]) -> Floats:
        sums = np.pad(values.cumsum(axis=1, dtype=np.float64), ((0, 0), (1, 0)))
        return np.asarray(sums[:, run_length:] - sums[:, :-run_length], np.float32)

    unit_sums, exposure_sums = sum_runs(units) + 0.5, sum_runs(exposures).clip(1e-9)
    levels = unit_sums / exposure_sums
    ratios, plain_ratios = levels / levels[:, -1:], unit_sums / unit_sums[:, -1:]
    expected_units, min_count = exposures * levels[:, -1:], _MIN_DISTANT_COUNTS[period_days]
    is_higher = np.minimum(ratios, plain_ratios) >= _MIN_FALL_RATIO
    is_higher &= sum_runs(units > expected_units * _TRANSITION_RATIO) >= min_count
    is_lower = np.maximum(ratios, plain_ratios) <= 1 / _MIN_RISE_RATIO
    is_lower &= sum_runs(units < expected_units / _TRANSITION_RATIO) >= min_count
    is_distant = (is_higher | is_lower) & (exposures[:, : levels.shape[1]] > 0)
    is_distant &= np.abs(np.sqrt(unit_sums) - np.sqrt(unit_sums / ratios)) >= _MIN_ROOT_DIFFERENCE
    rows = np.flatnonzero(is_distant.any(axis=1))
    starts = levels.shape[1] - 1 - is_distant[rows, ::-1].argmax(axis=1)
    return rows, starts[:, None], levels[rows, starts, None], levels[rows, -1:]
