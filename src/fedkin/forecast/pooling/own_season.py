"""Corrects the shared store and product seasons with a mature store's exact sales. Never uploaded.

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
from fedkin.forecast.pooling.product_seasons import create_design, fit_product_seasons
from fedkin.forecast.pooling.store_season import (
    compute_circular_distances,
    fit_store_season,
    list_effect_indexes,
    list_season_periods,
)
from fedkin.forecast.pooling.tables import DATE_COUNT, WEEK_COUNT
from fedkin.forecast.recent_sales import RecentSales
from fedkin.forecast.sharing import MIN_DATE_AGE_DAYS
from fedkin.forecast.windows import WindowReader

# Where the store has seen the dates: the blend's weight, and its largest log difference that counts.
_SHARED_WEIGHT, _MAX_DIFFERENCE = 0.3, 0.5
_SEEN_RADIUS_DAYS = 3
# A product's shared log index may exceed its own by this much, and this many standard errors of its counts.
_PRODUCT_TOLERANCE, _STANDARD_ERROR_COUNT = 0.1, 1.0
_MIN_WEEK_COVERAGE = 0.5


class _OwnSeason(NamedTuple):
    """By period of the reader."""

    log_indexes: Floats
    is_seen: NDArray[np.bool_]
    """Whether the fit had an open period at that time of the year."""
    product_bounds: tuple[Floats, Floats]
    """Not by period, but like `Priors.seasons`: the lowest and the highest plausible values."""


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
    return np.asarray(own.log_indexes + known_share * np.where(own.is_seen, limited, differences), np.float32)


def limit_product_seasons(seasons: Floats, table: FeatureTable) -> Floats:
    """Return the shared `seasons` without the peaks and dips that a mature store's own sales contradict."""
    if not seasons.any() or (own := _get_own_season(table)) is None:
        return seasons
    return seasons.clip(*own.product_bounds)


def _get_own_season(table: FeatureTable) -> _OwnSeason | None:
    if table not in _own_seasons:
        _own_seasons[table] = _fit_own_season(table) if table.history.is_mature else None
    return _own_seasons[table]


def _compute_product_bounds(reader: WindowReader, past: PastSales) -> tuple[Floats, Floats]:
    """The bounds include 0, and the own values of adjacent weeks. A week without evidence has none."""
    rows, _ = fit_product_seasons(reader, past, np.arange(reader.product_count), np.zeros(1, np.float32))
    weeks, easter = np.split(rows, [WEEK_COUNT], axis=1)
    # One year cannot tell Easter from its week of the year, so the fit gives each half of the peak.
    values = np.array([np.hstack([np.roll(weeks, shift, axis=1), 2 * easter]) for shift in (-1, 0, 1)])
    counts = past.coverage @ (past.week_shares.T @ create_design(reader, past.periods))
    errors = 1 / np.sqrt(counts.clip(_MIN_WEEK_COVERAGE) * past.weekly_units[:, None])
    tolerances = np.where(
        counts >= _MIN_WEEK_COVERAGE, _PRODUCT_TOLERANCE + _STANDARD_ERROR_COUNT * errors, np.inf
    )
    return (
        np.asarray(values.min(axis=0, initial=0) - tolerances, np.float32),
        np.asarray(values.max(axis=0, initial=0) + tolerances, np.float32),
    )


def _fit_own_season(table: FeatureTable) -> _OwnSeason | None:
    """The latest sales are left out, as in the shared season, since they determine the level."""
    reader = table.reader
    origin = table.history.period_count - MIN_DATE_AGE_DAYS // reader.period_days
    past = read_past_sales(RecentSales(reader, origin, 0), list_season_periods(origin, reader.period_days))
    if not len(open_periods := past.periods[~np.isnan(past.store_log_ratios)]):
        return None
    indexes = list_effect_indexes(reader, np.arange(len(reader.dates)))
    dates = indexes[..., 0]
    distances = compute_circular_distances(DATE_COUNT)[np.unique(dates[open_periods])].min(axis=0)
    log_indexes = fit_store_season(reader, past, 0)[indexes].sum(axis=2).mean(axis=1)
    is_seen = np.asarray((distances[dates] <= _SEEN_RADIUS_DAYS).all(axis=1))
    return _OwnSeason(log_indexes, is_seen, _compute_product_bounds(reader, past))
