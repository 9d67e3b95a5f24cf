"""A lasting jump of a product's sales, which a moving average would follow only after weeks.

journal/bugs/lasting-rise-followed-slowly.md has the measurements.
"""

import numpy as np

from fedkin.forecast.history import Floats
from fedkin.forecast.windows import Window

_MIN_SHIFT_RATIO = 5.0
# By `period_days`. A shorter rise is more often a holiday, or a promotion that the export does not flag.
_MIN_SHIFT_LENGTHS, _WINDOW_LENGTHS = {1: 14, 7: 4}, {1: 112, 7: 39}
_MIN_OBSERVED_SHARE = 0.7
_LATEST_PERIOD_COUNTS = {1: 3, 7: 1}
_MAX_OUTLIER_SHARE = 0.15
# Of the square root of a period's units: a relative part, and 2.5 Poisson deviations.
_ROOT_TOLERANCE, _POISSON_ROOT_TOLERANCE = 0.2, 1.25


def compute_shift_factors(window: Window, factors: Floats, period_days: int) -> Floats:
    """Return by (product, period) the ratio of that period's level to the current one, or 1 without a shift.

    The candidate is the most likely single change of a Poisson rate. It counts if the levels differ by
    `_MIN_SHIFT_RATIO` with and without `factors`, and if their geometric mean separates nearly all periods,
    including the latest ones.
    """
    length, min_length = _WINDOW_LENGTHS[period_days], _MIN_SHIFT_LENGTHS[period_days]
    units, is_used = window.units[:, -length:], window.is_used[:, -length:] > 0
    exposures = is_used * factors[:, -length:]
    # These are by (earlier or later part, product, last period of the earlier part).
    unit_sums, exposure_sums, counts = (
        np.array([sums, sums[:, -1:] - sums])
        for sums in (values.cumsum(axis=1, dtype=np.float64) for values in (units, exposures, is_used))
    )
    log_likelihoods = (unit_sums * np.log((unit_sums + 0.5) / exposure_sums.clip(1e-9))).sum(axis=0)
    splits = np.where(counts.min(axis=0) > 0, log_likelihoods, -np.inf).argmax(axis=1)
    is_latest = counts[1] < _LATEST_PERIOD_COUNTS[period_days]
    unit_sums, exposure_sums, counts = (
        values[:, np.arange(len(units)), splits] for values in (unit_sums, exposure_sums, counts)
    )
    means, plain_means = ((unit_sums + 0.5) / values.clip(1e-9) for values in (exposure_sums, counts))
    ratios, plain_ratios = means[0] / means[1], plain_means[0] / plain_means[1]
    is_rise = np.maximum(ratios, plain_ratios) <= 1 / _MIN_SHIFT_RATIO
    is_shift = is_rise | (np.minimum(ratios, plain_ratios) >= _MIN_SHIFT_RATIO)

    shift_lengths = units.shape[1] - 1 - splits
    is_later = np.arange(-factors.shape[1], 0) >= -shift_lengths[:, None]
    is_high = units > exposures * np.sqrt(means.prod(axis=0))[:, None]
    is_outlier = is_high != (is_later[:, -length:] == is_rise[:, None])
    # A holiday's sales form a peak. After a shift they stay near one level.
    roots = np.sqrt(exposures * means[1][:, None])
    is_distant = np.abs(np.sqrt(units) - roots) > np.hypot(_ROOT_TOLERANCE * roots, _POISSON_ROOT_TOLERANCE)
    is_outlier = is_used & (is_outlier | (is_distant & is_later[:, -length:]))
    outlier_counts = np.array(
        [(is_outlier & part[:, -length:]).sum(axis=1) for part in (~is_later, is_later)]
    )
    is_shift &= (shift_lengths >= min_length) & (counts >= _MIN_OBSERVED_SHARE * min_length).all(axis=0)
    is_shift &= (outlier_counts <= _MAX_OUTLIER_SHARE * counts).all(axis=0)
    is_shift &= ~(is_outlier & is_latest).any(axis=1)
    period_ratios = np.repeat(ratios[:, None], factors.shape[1], axis=1)
    # Periods before the examined ones can have any level, such as that of the previous season.
    for stop in range(factors.shape[1] - length, 0, -min_length):
        block = np.s_[is_shift, max(0, stop - min_length) : stop]
        exposure_sums = (window.is_used[block] * factors[block]).sum(axis=1)
        block_ratios = (window.units[block].sum(axis=1) + 0.5) / (exposure_sums * means[1, is_shift] + 0.5)
        period_ratios[block] = block_ratios[:, None]
    return np.where(~is_later & is_shift[:, None], period_ratios, 1).astype(np.float32)
