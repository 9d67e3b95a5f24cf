"""How a product's first weeks in a store differ from its later level, over all of the store's launches."""

import numpy as np

from fedkin.forecast.history import Floats, Indexes, SalesHistory
from fedkin.forecast.priors import LAUNCH_WEEK_COUNT
from fedkin.forecast.windows import WindowReader

# An earlier first sale is more likely that of a slow product, or of one that was out of stock.
_MIN_STORE_AGE_DAYS = 56
_NO_LAUNCH = -(10**6)
_MIN_LAUNCH_COUNT, _HALF_PRECISION_LAUNCH_COUNT = 3, 10
_MAX_LOG_RATIO = 1.5
_COURSE_DEVIATION = 0.15


def find_launch_periods(history: SalesHistory) -> Indexes:
    """Return each product's first period: the next one without any, and a negative one if it is old."""
    is_observed = ~np.isnan(history.units)
    periods = np.where(is_observed.any(axis=0), is_observed.argmax(axis=0), history.period_count)
    store_ages = (periods - history.is_open.argmax()) * history.period_days
    return np.where(store_ages >= _MIN_STORE_AGE_DAYS, periods, _NO_LAUNCH)


def estimate_launch_course(reader: WindowReader, history: SalesHistory) -> tuple[Floats, Floats]:
    """Return the log ratio of each early week to the `LAUNCH_WEEK_COUNT` next ones, and the precision."""
    launch_periods, week_length = find_launch_periods(history), 7 // history.period_days
    length = 2 * LAUNCH_WEEK_COUNT * week_length
    columns = np.flatnonzero((launch_periods > 0) & (launch_periods + length <= history.period_count))
    if len(columns) < _MIN_LAUNCH_COUNT:
        return np.zeros(LAUNCH_WEEK_COUNT, np.float32), np.zeros((), np.float32)
    periods = launch_periods[columns, None] + np.arange(length)
    units = reader.units[periods, columns[:, None]]
    # A launch's promotion has its own effect, and its first day may be partial.
    is_used = ~np.isnan(units) & (reader.promotions[periods, columns[:, None]] == 0)
    is_used[:, 0] &= history.period_days == 7
    store_units = np.nansum(reader.units[:, launch_periods < 0], axis=1)[periods]
    units, exposures = (
        np.where(is_used, values, 0).reshape(len(columns), -1, week_length).sum(axis=2)
        for values in (units, store_units)
    )
    later_units, later_exposures = (
        values[:, LAUNCH_WEEK_COUNT:].sum(axis=1) for values in (units, exposures)
    )
    expected = exposures[:, :LAUNCH_WEEK_COUNT] * (later_units / later_exposures.clip(1e-9))[:, None]
    log_ratios = np.log((units[:, :LAUNCH_WEEK_COUNT] + 1) / (expected + 1)).clip(
        -_MAX_LOG_RATIO, _MAX_LOG_RATIO
    )
    counts = (expected > 0).sum(axis=0)
    means = (log_ratios * (expected > 0)).sum(axis=0) / counts.clip(1)
    squares = (np.square(log_ratios - means) * (expected > 0)).sum(axis=0)
    errors = (squares + 0.3) / np.square(counts.clip(1))
    signal = _COURSE_DEVIATION**2 + np.square(means).mean() / 2
    precision = counts.mean() / (counts.mean() + _HALF_PRECISION_LAUNCH_COUNT)
    return (means * signal / (signal + 2 * errors)).astype(np.float32), np.asarray(precision, np.float32)
