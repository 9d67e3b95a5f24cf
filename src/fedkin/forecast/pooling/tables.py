"""The format of the evidence tables, and the two operations on them.

A row holds precision * estimate, followed by the precision. The quotient of a blend of rows is the
precision-weighted mean of the estimates, so a store without an estimate has no influence. A store moves
its rows toward its own evidence and never adds to them. The precision therefore stays at most 1, however
often the evidence circulates and however many sales it rests on.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np

from fedkin.forecast.calendar_features import EVENT_COUNT
from fedkin.forecast.history import PROMOTION_KIND_COUNT, Floats
from fedkin.forecast.local_effects import COVARIATE_COUNT, MONTH, PROMOTION
from fedkin.forecast.priors import LAUNCH_WEEK_COUNT

RELATIVE_LEVELS_NAME = "demand2.relative_levels"
PRODUCT_EFFECTS_NAME = "demand3.product_effects"
PRODUCT_SEASONS_NAME = "demand3.product_seasons"
SEASON_SLOPES_NAME = "demand3.season_slopes"
STORE_SEASON_NAME = "demand3.store_season"
PROMOTION_KINDS_NAME = "demand3.promotion_kinds"
LAUNCH_COURSE_NAME = "demand3.launch_course"
SEASON_VOTES_NAME = "demand4.season_votes"
OFFER_VOTES_NAME = "demand4.offer_votes"
PROFILE_NAME = "demand3.profile"
"""The only tensor of this package that counts in the server's distances. It holds no precisions."""
PRODUCT_TABLE_NAMES = (RELATIVE_LEVELS_NAME, PRODUCT_EFFECTS_NAME, PRODUCT_SEASONS_NAME)
TABLE_NAMES = (
    *PRODUCT_TABLE_NAMES,
    SEASON_SLOPES_NAME,
    STORE_SEASON_NAME,
    PROMOTION_KINDS_NAME,
    LAUNCH_COURSE_NAME,
    SEASON_VOTES_NAME,
    OFFER_VOTES_NAME,
)

WEEK_COUNT, EASTER_WEEK_COUNT = 52, 2
DATE_COUNT, YEAR_DAY_COUNT = 366, 364
STORE_SEASON_SIZE = DATE_COUNT + YEAR_DAY_COUNT + EVENT_COUNT
SEASON_COMPONENT_COUNT = 4
VOTE_ROW_COUNT = 12
PROFILE_EFFECT_COUNT, PROFILE_WEEK_COUNT = MONTH.start, 16
PROFILE_SIZE = PROFILE_EFFECT_COUNT + PROFILE_WEEK_COUNT
MAX_LOG_INDEX = 3.0
MAX_LOG_LEVEL = 5.0
"""The table holds relative levels divided by this."""

# Small values keep the tables out of the distances by which the server chooses neighbors. The encoding
# int8 has a scale for each block, so they lose no accuracy.
_SCALE = 1e-3
# A row counts in proportion below this precision, or below this fraction of the table's largest value. The
# encoding int8 rounds to about a hundredth of that value, which would otherwise decide the quotient.
_MIN_PRECISION, _MIN_RELATIVE_PRECISION = 0.002, 0.1


def create_tables(product_capacity: int, has_calendar_effects: bool) -> dict[str, Floats]:
    """Return empty tables. Without `has_calendar_effects`, products share no weekday or month effects."""
    effect_count = COVARIATE_COUNT if has_calendar_effects else PROMOTION + 1
    shapes = {
        RELATIVE_LEVELS_NAME: (product_capacity, 2),
        PRODUCT_EFFECTS_NAME: (product_capacity, effect_count, 2),
        PRODUCT_SEASONS_NAME: (product_capacity, WEEK_COUNT + EASTER_WEEK_COUNT + 1),
        SEASON_SLOPES_NAME: (SEASON_COMPONENT_COUNT + 1,),
        STORE_SEASON_NAME: (STORE_SEASON_SIZE + 1,),
        PROMOTION_KINDS_NAME: (PROMOTION_KIND_COUNT, 2),
        LAUNCH_COURSE_NAME: (LAUNCH_WEEK_COUNT + 1,),
        SEASON_VOTES_NAME: (VOTE_ROW_COUNT, WEEK_COUNT + 1),
        OFFER_VOTES_NAME: (VOTE_ROW_COUNT, 2),
        PROFILE_NAME: (PROFILE_SIZE,),
    }
    return {name: np.zeros(shape, np.float32) for name, shape in shapes.items()}


def select_tables(parameters: Mapping[str, Any]) -> dict[str, Floats]:
    return {name: parameters[name] for name in TABLE_NAMES if name in parameters}


def merge_evidence(rows: Floats, estimates: Any, precisions: Any, step: float) -> Floats:
    """Return `rows` moved toward a store's evidence by the fraction `step`, except where it has none.

    `precisions` lie from 0 to 1, with one value for each row. A smaller `step` keeps more of what the
    neighbors' neighbors know.
    """
    precisions = np.asarray(precisions, np.float32)[..., None]
    own_rows = _SCALE * np.concatenate([precisions * estimates, precisions], axis=-1)
    return np.asarray(rows + step * (precisions > 0) * (own_rows - rows), np.float32)


def decode_evidence(rows: Floats, limit: float) -> tuple[Floats, Floats]:
    """Return the estimates, clipped to `limit`, and for each row how far it is known, from 0 to 1."""
    precisions = rows[..., -1:].astype(np.float64)
    floor = max(_SCALE * _MIN_PRECISION, _MIN_RELATIVE_PRECISION * min(_SCALE, float(np.abs(rows).max())))
    known_shares = (precisions / floor).clip(0, 1)
    estimates = (rows[..., :-1] / precisions.clip(floor)).clip(-limit, limit)
    return (estimates * (precisions > 0)).astype(np.float32), known_shares[..., 0].astype(np.float32)
