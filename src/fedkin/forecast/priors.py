"""What other stores know about a store's products, in the form in which its own estimates use it."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.history import Floats, Indexes

LAUNCH_WEEK_COUNT = 8


class Priors(NamedTuple):
    store_log_indexes: Floats
    """By period: the season of the whole store."""
    shared_store_log_indexes: Floats
    """The same before it was fitted to this store's own sales."""
    date_share: float
    """The part of the network's date effects that `store_log_indexes` does not replace."""
    season_design: Floats
    """By (period, column of `seasons`)."""
    seasons: Floats
    """By product: how its season differs from the store's."""
    effects: Floats
    """By (product, covariate): how its coefficients differ from the store's."""
    relative_levels: Floats
    """By product: the log ratio of its sales to those of a store's typical product, or 0."""
    has_relative_level: NDArray[np.bool_]
    promotion_lifts: Floats
    """By kind of promotion: how its log lift differs from that of the store's past promotions."""
    launch_course: Floats
    """The log ratio of each of a product's first weeks to its later level."""
    launch_periods: Indexes
    """By product."""


def list_launch_weeks(launch_periods: Indexes, periods: Indexes, period_days: int) -> Indexes:
    """Return by (product, period) the weeks since the launch, or `LAUNCH_WEEK_COUNT` outside its course."""
    weeks = (periods - launch_periods[:, None]) * period_days // 7
    return np.where(weeks < 0, LAUNCH_WEEK_COUNT, weeks.clip(max=LAUNCH_WEEK_COUNT))
