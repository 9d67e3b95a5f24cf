"""The part of a whole store's daily course that recurs: on a date, 364 days later, or with a holiday."""

import functools

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.calendar_features import EASTER_EVENTS, MONTH_EVENTS, CalendarFeatures
from fedkin.forecast.history import Floats, Indexes
from fedkin.forecast.pooling.past_sales import PastSales
from fedkin.forecast.pooling.tables import DATE_COUNT, STORE_SEASON_SIZE, YEAR_DAY_COUNT
from fedkin.forecast.seasons import MAX_YEAR_COUNT, YEAR_DAYS
from fedkin.forecast.windows import WindowReader

_EVENT_START = DATE_COUNT + YEAR_DAY_COUNT
# Prior standard deviations of log sales. The first two components are correlated over some days.
_SMOOTH_DEVIATION, _SMOOTH_DAYS = 0.1, 30
_TREND_DEVIATION, _TREND_DAYS = 0.06, 120
_DATE_DEVIATION, _YEAR_DAY_DEVIATION = 0.1, 0.05
_MONTH_DEVIATION, _HOLIDAY_DEVIATION = 0.03, 0.1
_FEAST_DEVIATION, _LENT_DEVIATION = 0.3, 0.02
_NOISE_DEVIATION, _NOISE_DOUBLING_DAYS = 0.1, 728
# Days from Easter Sunday: carnival, Holy Week, Ascension, Pentecost and Corpus Christi.
_FEAST_DAYS = np.r_[-50:-46, -7:3, 38:41, 49:52, 59:62]
_ITERATION_COUNT = 4
_MIN_SAMPLE_COUNT = 12
# Of the measured noise. The rest may recur on other days than 364 later, as paydays do.
_NOISE_SHARE = 0.5
_ADDED_NOISE_SHARE = 0.15


def list_season_periods(origin: int, period_days: int) -> Indexes:
    return np.arange(origin)[-MAX_YEAR_COUNT * YEAR_DAYS // period_days :]


def list_effect_indexes(reader: WindowReader, periods: Indexes) -> NDArray[np.int32]:
    """Return, by (period, day of the period, kind), the entries of the table that apply."""
    dates = (reader.dates[0] + periods[:, None] * reader.period_days + np.arange(reader.period_days)).ravel()
    calendar = CalendarFeatures(dates, 1, reader.region)
    year_days = DATE_COUNT + dates.astype(np.int64) % YEAR_DAY_COUNT
    indexes = np.column_stack([calendar.indexes, year_days, _EVENT_START + calendar.event_indexes])
    return indexes.astype(np.int32).reshape(len(periods), reader.period_days, -1)


def fit_store_season(reader: WindowReader, past: PastSales, added_variance: float) -> Floats:
    """Return the table's posterior mean under a Gaussian process with a trend that does not recur.

    Each iteration widens the prior of what it finds large, which keeps the height of peaks and seasons.
    `added_variance` is that of the secret noise in `past`, most of which the blend removes.
    """
    is_open = ~np.isnan(past.store_log_ratios)
    indexes = list_effect_indexes(reader, past.periods[is_open])
    design = np.zeros((len(indexes), STORE_SEASON_SIZE), np.float32)
    np.add.at(design, (np.arange(len(indexes))[:, None, None], indexes), 1 / reader.period_days)
    days = past.periods[is_open] * reader.period_days
    own_variance = _measure_noise(past, reader.period_days) - added_variance
    noise_variance = max(_NOISE_DEVIATION**2 / reader.period_days, _NOISE_SHARE * own_variance)
    noise = (
        noise_variance * 2 ** ((days[-1] - days) / _NOISE_DOUBLING_DAYS) + _ADDED_NOISE_SHARE * added_variance
    )
    smooth = np.exp(-compute_circular_distances(DATE_COUNT) / _SMOOTH_DAYS) @ design[:, :DATE_COUNT].T
    smooth_covariance = design[:, :DATE_COUNT] @ smooth
    covariance = (
        _TREND_DEVIATION**2 * np.exp(-np.abs(days[:, None] - days) / _TREND_DAYS) + np.diag(noise) + 1
    )
    variances = prior_variances = _list_prior_variances()
    smooth_variance = _SMOOTH_DEVIATION**2
    for _ in range(_ITERATION_COUNT):
        scaled = design * np.sqrt(variances, dtype=np.float32)
        solution = np.linalg.solve(
            covariance + smooth_variance * smooth_covariance + scaled @ scaled.T,
            past.store_log_ratios[is_open],
        )
        effects = variances * (solution.astype(np.float32) @ design)
        course = smooth_variance * (smooth @ solution)
        variances = (3 * prior_variances + 2 * np.square(effects)) / 4
        smooth_variance = 0.4 * _SMOOTH_DEVIATION**2 + 4 * float(course.var())
    effects[:DATE_COUNT] += course
    effects[_EVENT_START:][MONTH_EVENTS] = 0  # The network and each product's own effects hold these.
    return np.asarray(effects, np.float32)


def _measure_noise(past: PastSales, period_days: int) -> float:
    """Return a robust variance of single periods, as far as the next year does not repeat them."""
    changes, lag = np.diff(past.store_log_ratios) / np.sqrt(2), YEAR_DAY_COUNT // period_days
    samples = [
        np.abs(each[~np.isnan(each)]) for each in (changes, (changes[lag:] - changes[:-lag]) / np.sqrt(2))
    ]
    medians = [np.median(each) for each in samples if len(each) >= _MIN_SAMPLE_COUNT]
    return float(min(medians, default=0) / 0.675) ** 2


def compute_circular_distances(count: int) -> Floats:
    distances = np.abs(np.arange(count)[:, None] - np.arange(count))
    return np.asarray(np.minimum(distances, count - distances), np.float32)


@functools.cache
def _list_prior_variances() -> Floats:
    deviations = np.full(STORE_SEASON_SIZE, _HOLIDAY_DEVIATION, np.float32)
    deviations[:DATE_COUNT], deviations[DATE_COUNT:_EVENT_START] = _DATE_DEVIATION, _YEAR_DAY_DEVIATION
    events = deviations[_EVENT_START:]
    events[0], events[MONTH_EVENTS] = 0, _MONTH_DEVIATION
    for day, index in EASTER_EVENTS.items():
        events[index] = _FEAST_DEVIATION if day in _FEAST_DAYS else _LENT_DEVIATION
    return np.square(deviations)
