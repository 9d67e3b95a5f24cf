"""Turns the tables of a cloud model into the priors of one store's forecast."""

import numpy as np

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.local_effects import COVARIATE_COUNT
from fedkin.forecast.pooling.launch_course import find_launch_periods
from fedkin.forecast.pooling.own_season import correct_store_season
from fedkin.forecast.pooling.product_seasons import PRIOR_SLOPES, create_design, split_seasons
from fedkin.forecast.pooling.promotion_kinds import limit_promotion_lifts
from fedkin.forecast.pooling.store_season import list_effect_indexes
from fedkin.forecast.pooling.tables import (
    LAUNCH_COURSE_NAME,
    MAX_LOG_INDEX,
    MAX_LOG_LEVEL,
    PRODUCT_EFFECTS_NAME,
    PRODUCT_SEASONS_NAME,
    PROMOTION_KINDS_NAME,
    RELATIVE_LEVELS_NAME,
    SEASON_SLOPES_NAME,
    STORE_SEASON_NAME,
    decode_evidence,
)
from fedkin.forecast.priors import Priors
from fedkin.protocol.schema import Parameters

# The network's date effects keep the rest. The two err differently, so their mean is better than either.
_STORE_SEASON_SHARE = 0.8
_MAX_EFFECT = 3.0
# Levels differ so much between products that even a coarsely rounded one is better than none.
_MIN_LEVEL_SHARE = 0.3


def decode_priors(parameters: Parameters, table: FeatureTable, prior_lift: float) -> Priors:
    """`parameters` has all tables, of which empty ones change nothing. `prior_lift` is the network's."""
    reader, product_indexes = table.reader, table.history.product_indexes
    periods = np.arange(len(reader.dates))
    store_season, known_share = decode_evidence(parameters[STORE_SEASON_NAME], MAX_LOG_INDEX)
    shared_indexes = store_season[list_effect_indexes(reader, periods)].sum(axis=2).mean(axis=1)
    own_indexes = correct_store_season(shared_indexes, float(known_share), table)
    seasons, _ = decode_evidence(parameters[PRODUCT_SEASONS_NAME][product_indexes], MAX_LOG_INDEX)
    slopes, known_slope_share = decode_evidence(parameters[SEASON_SLOPES_NAME], 2)
    effects = decode_evidence(parameters[PRODUCT_EFFECTS_NAME][product_indexes], _MAX_EFFECT)[0][..., 0]
    effects = np.pad(effects, ((0, 0), (0, COVARIATE_COUNT - effects.shape[1])))
    levels, known_level_shares = decode_evidence(parameters[RELATIVE_LEVELS_NAME][product_indexes], 1)
    lifts, known_lift_shares = decode_evidence(parameters[PROMOTION_KINDS_NAME], MAX_LOG_INDEX)
    return Priors(
        store_log_indexes=_STORE_SEASON_SHARE * (shared_indexes if own_indexes is None else own_indexes),
        shared_store_log_indexes=_STORE_SEASON_SHARE * shared_indexes,
        date_share=1 - _STORE_SEASON_SHARE * (float(known_share) if own_indexes is None else 1),
        season_design=create_design(reader, periods),
        seasons=split_seasons(seasons) @ (slopes + (1 - known_slope_share) * PRIOR_SLOPES),
        effects=effects,
        relative_levels=MAX_LOG_LEVEL
        * (levels[:, 0] / known_level_shares.clip(_MIN_LEVEL_SHARE)).clip(-1, 1),
        has_relative_level=known_level_shares > _MIN_LEVEL_SHARE,
        promotion_lifts=limit_promotion_lifts(
            lifts[:, 0], known_lift_shares, reader, table.history.period_count, prior_lift
        ),
        launch_course=decode_evidence(parameters[LAUNCH_COURSE_NAME], MAX_LOG_INDEX)[0],
        launch_periods=find_launch_periods(table.history),
    )
