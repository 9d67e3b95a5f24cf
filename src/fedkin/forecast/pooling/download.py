"""Turns the tables of a cloud model into the priors of one store's forecast."""

import numpy as np
import polars as pl

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import Floats, SalesHistory
from fedkin.forecast.local_effects import COVARIATE_COUNT, MAX_SHARED_EFFECTS
from fedkin.forecast.pooling.launch_course import decode_launch_course, find_launch_periods
from fedkin.forecast.pooling.own_season import correct_store_season, limit_product_seasons
from fedkin.forecast.pooling.product_seasons import PRIOR_SLOPES, create_design, split_seasons
from fedkin.forecast.pooling.promotion_kinds import limit_promotion_lifts
from fedkin.forecast.pooling.store_season import list_effect_indexes
from fedkin.forecast.pooling.tables import (
    LAUNCH_COURSE_NAME,
    MAX_LOG_INDEX,
    MAX_LOG_LEVEL,
    MAX_UNCONFIRMED_RATIO,
    PRODUCT_EFFECTS_NAME,
    PRODUCT_SEASONS_NAME,
    PROMOTION_KINDS_NAME,
    RELATIVE_LEVELS_NAME,
    SEASON_SLOPES_NAME,
    STORE_SEASON_NAME,
    YEAR_DAY_COUNT,
    decode_evidence,
)
from fedkin.forecast.priors import Priors
from fedkin.protocol.schema import Parameters

# The network's date effects keep the rest. The two err differently, so their mean is better than either.
_STORE_SEASON_SHARE = 0.8
_MAX_EFFECT = 3.0
# Levels differ so much between products that even a coarsely rounded one is better than none.
_MIN_LEVEL_SHARE = 0.3
_REFERENCE_WEEK_COUNT = 4
_SEASON_SCALES = (1.0, 0.9, 0.8, 0.7, 0.6)
"""A real peak may exceed `MAX_UNCONFIRMED_RATIO`. A table that exceeds it at the last scale is ignored."""
_STORE_SEASON_SCALES = (*_SEASON_SCALES, 0.55, 0.5, 0.45, 0.4)
"""The last leaves out only a peak of about `MAX_LOG_INDEX`, which is beyond what the table can hold."""


def decode_priors(parameters: Parameters, table: FeatureTable, prior_lift: float) -> Priors:
    """`parameters` has all tables, of which empty ones change nothing. `prior_lift` is the network's."""
    reader, product_indexes = table.reader, table.history.product_indexes
    periods = np.arange(len(reader.dates))
    store_season, known_share = decode_evidence(parameters[STORE_SEASON_NAME], MAX_LOG_INDEX)
    shared_indexes = store_season[list_effect_indexes(reader, periods)].sum(axis=2).mean(axis=1)
    scale = _find_plausible_scale(_STORE_SEASON_SHARE * shared_indexes, table.history, _STORE_SEASON_SCALES)
    shared_indexes, season_share = scale * shared_indexes, scale * float(known_share)
    own_indexes = correct_store_season(shared_indexes, season_share, table) if known_share else None
    seasons, _ = decode_evidence(parameters[PRODUCT_SEASONS_NAME][product_indexes], MAX_LOG_INDEX)
    slopes, known_slope_share = decode_evidence(parameters[SEASON_SLOPES_NAME], 2)
    effects = decode_evidence(parameters[PRODUCT_EFFECTS_NAME][product_indexes], _MAX_EFFECT)[0][..., 0]
    effects = np.pad(effects, ((0, 0), (0, COVARIATE_COUNT - effects.shape[1])))
    levels, known_level_shares = decode_evidence(parameters[RELATIVE_LEVELS_NAME][product_indexes], 1)
    lifts, known_lift_shares = decode_evidence(parameters[PROMOTION_KINDS_NAME], MAX_LOG_INDEX)
    season_design = create_design(reader, periods)
    seasons = split_seasons(seasons) @ (slopes + (1 - known_slope_share) * PRIOR_SLOPES)
    seasons = limit_product_seasons(seasons, table)
    seasons *= _find_plausible_scale(season_design @ seasons.mean(axis=0), table.history, _SEASON_SCALES)
    return Priors(
        store_log_indexes=_STORE_SEASON_SHARE * (shared_indexes if own_indexes is None else own_indexes),
        shared_store_log_indexes=_STORE_SEASON_SHARE * shared_indexes,
        date_share=1 - _STORE_SEASON_SHARE * (season_share if own_indexes is None else 1),
        season_design=season_design,
        seasons=seasons,
        effects=effects.clip(-MAX_SHARED_EFFECTS, MAX_SHARED_EFFECTS),
        relative_levels=MAX_LOG_LEVEL
        * (levels[:, 0] / known_level_shares.clip(_MIN_LEVEL_SHARE)).clip(-1, 1),
        has_relative_level=known_level_shares > _MIN_LEVEL_SHARE,
        promotion_lifts=limit_promotion_lifts(
            lifts[:, 0], known_lift_shares, reader, table.history.period_count, prior_lift
        ),
        launch_course=decode_launch_course(parameters[LAUNCH_COURSE_NAME]),
        launch_periods=find_launch_periods(table.history),
    )


def _find_plausible_scale(
    store_log_indexes: Floats, history: SalesHistory, scales: tuple[float, ...]
) -> float:
    """Return the largest of `scales` at which `store_log_indexes` is plausible, or 0."""
    return next((scale for scale in scales if _is_plausible(scale * store_log_indexes, history)), 0.0)


def _is_plausible(store_log_indexes: Floats, history: SalesHistory) -> bool:
    """Return whether no coming week has a jump far beyond the store's own of a year before.

    Held-out days cannot judge coming dates, and the table hardly counts in the choice of neighbors.
    """
    week_length, year_length = 7 // history.period_days, YEAR_DAY_COUNT // history.period_days
    shared_jumps = _measure_weekly_jumps(np.exp(store_log_indexes), week_length)
    totals = np.where(history.is_open, np.nansum(history.units, axis=1), np.nan)
    own_jumps = _measure_weekly_jumps(totals, week_length)
    for period in range(history.period_count, len(shared_jumps)):
        # A movable holiday may have been up to five weeks earlier or later.
        start, stop = (max(period - year_length + weeks * week_length, 0) for weeks in (-5, 6))
        if shared_jumps[period] > np.log(MAX_UNCONFIRMED_RATIO) + own_jumps[start:stop].max(initial=0):
            return False
    return True


def _measure_weekly_jumps(values: Floats, week_length: int) -> Floats:
    """Return by period the absolute log ratio of its last week's mean to that of the weeks before, or 0."""
    series = pl.Series(values, nan_to_null=True)
    weeks = series.rolling_mean(week_length, min_samples=1)
    references = series.rolling_mean(_REFERENCE_WEEK_COUNT * week_length, min_samples=1).shift(week_length)
    return (weeks / references).log().abs().fill_nan(0).fill_null(0).to_numpy()
