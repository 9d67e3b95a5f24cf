"""Corrects the shared store season with a mature store's exact sales. Never uploaded.

A blend holds the noise that hides each store's sales, and whatever a faulty client has sent. A store that
has seen a date itself needs neither. journal/bugs/noise-harms-mature-stores.md has the measurements.
"""

from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import Floats
from fedkin.forecast.pooling.past_sales import PastSales, read_past_sales
from fedkin.forecast.pooling.store_season import (
    compute_circular_distances,
    fit_store_season,
    list_effect_indexes,
    list_season_periods,
)
from fedkin.forecast.pooling.tables import DATE_COUNT
from fedkin.forecast.recent_sales import RecentSales
from fedkin.forecast.sharing import MIN_DATE_AGE_DAYS

# Where the store has seen the dates: the blend's weight, and its largest log difference that counts.
_SHARED_WEIGHT, _MAX_DIFFERENCE = 0.3, 0.5
_SEEN_RADIUS_DAYS = 3
# Of a week's log sales from the season, and of the slope of this year's weeks on it from 1.
_WEEK_DEVIATION, _SLOPE_DEVIATION = 0.15, 0.3


class _OwnSeason(NamedTuple):
    """By period of the reader."""

    log_indexes: Floats
    is_seen: NDArray[np.bool_]
    """Whether the fit had an open period at that time of the year."""
    latest: PastSales
    """The periods that the fit leaves out."""


_own_seasons: WeakKeyDictionary[FeatureTable, _OwnSeason | None] = WeakKeyDictionary()


def correct_store_season(
    shared_log_indexes: Floats, known_share: float, table: FeatureTable
) -> Floats | None:
    """Return the log indexes of all periods, or None if the store has under a year of sales.

    `shared_log_indexes` are known to the degree `known_share`.
    """
    if (own := _get_own_season(table)) is None:
        return None
    differences = shared_log_indexes - own.log_indexes
    differences -= np.median(differences[own.is_seen])  # Only ratios between periods have a meaning.
    limited = _SHARED_WEIGHT * differences.clip(-_MAX_DIFFERENCE, _MAX_DIFFERENCE)
    log_indexes = own.log_indexes + known_share * np.where(own.is_seen, limited, differences)
    return _flatten_refuted_weeks(log_indexes.astype(np.float32), own.latest)


def _flatten_refuted_weeks(log_indexes: Floats, latest: PastSales) -> Floats:
    """Remove from the `latest` periods the part of the season that their sales have not repeated."""
    if not (is_open := ~np.isnan(latest.store_log_ratios)).any():
        return log_indexes
    periods = latest.periods[is_open]
    deviations, ratios = (
        each - np.median(each) for each in (log_indexes[periods], latest.store_log_ratios[is_open])
    )
    expected, actual = np.array([deviations, ratios]) @ latest.week_shares[is_open]
    prior_weight = (_WEEK_DEVIATION / _SLOPE_DEVIATION) ** 2
    refuted_share = expected @ (expected - actual) / (expected @ expected + prior_weight)
    log_indexes[periods] -= np.clip(refuted_share, 0, 1) * deviations
    return log_indexes


def _get_own_season(table: FeatureTable) -> _OwnSeason | None:
    if table not in _own_seasons:
        _own_seasons[table] = _fit_own_season(table) if table.history.is_mature else None
    return _own_seasons[table]


def _fit_own_season(table: FeatureTable) -> _OwnSeason | None:
    """The latest sales are left out, as in the shared season, since they determine the level."""
    reader = table.reader
    origin = table.history.period_count - MIN_DATE_AGE_DAYS // reader.period_days
    recent = RecentSales(reader, origin, 0)
    past = read_past_sales(recent, list_season_periods(origin, reader.period_days))
    if not len(open_periods := past.periods[~np.isnan(past.store_log_ratios)]):
        return None
    indexes = list_effect_indexes(reader, np.arange(len(reader.dates)))
    dates = indexes[..., 0]
    distances = compute_circular_distances(DATE_COUNT)[np.unique(dates[open_periods])].min(axis=0)
    log_indexes = fit_store_season(reader, past, 0)[indexes].sum(axis=2).mean(axis=1)
    is_seen = np.asarray((distances[dates] <= _SEEN_RADIUS_DAYS).all(axis=1))
    return _OwnSeason(
        log_indexes, is_seen, read_past_sales(recent, np.arange(origin, table.history.period_count))
    )
