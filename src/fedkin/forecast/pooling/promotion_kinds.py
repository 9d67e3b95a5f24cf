"""The lift of each named kind of promotion, such as "BOGO", for a typical product."""

import numpy as np

from fedkin.forecast.history import PROMOTION_KIND_COUNT, Floats
from fedkin.forecast.local_effects import PROMOTION
from fedkin.forecast.recent_sales import RecentSales
from fedkin.forecast.windows import WindowReader

# Standard deviations of a log lift: between kinds, between products, and between similar stores.
_KIND_DEVIATION, _PRODUCT_DEVIATION, _STORE_DEVIATION = 0.5, 0.2, 0.15
_MAX_UNITS_RATIO = 20
_MIN_REGULAR_PERIOD_COUNT = 2
_PRIOR_PROMOTION_COUNT = 5


def estimate_promotion_lifts(recent: RecentSales, noise: Floats) -> tuple[Floats, Floats]:
    """Return each kind's log lift beyond that of its price, and its precision.

    `noise` has a standard normal value for each kind, and is added in proportion to the standard error.
    """
    window, lifts = recent.window, recent.effects.total[:, PROMOTION, None]
    promotions, shape = window.covariates[..., PROMOTION], (len(lifts), -1, recent.block_length)
    exposures = window.is_used * recent.factors * np.exp(-lifts * promotions)
    is_regular = window.is_used * (promotions == 0)
    sums, exposure_sums, counts = (
        (values * is_regular).reshape(shape).sum(axis=2).repeat(recent.block_length, axis=1)
        for values in (window.units, exposures, 1)
    )
    kinds = recent.reader.promotion_kinds[recent.periods.clip(0)].T
    columns, periods = np.nonzero(kinds * window.is_used * (counts >= _MIN_REGULAR_PERIOD_COUNT))
    kinds, levels = kinds[columns, periods], recent.levels[columns]
    # Half a unit keeps a slow product's block without sales from giving an infinite lift.
    expected = (sums[columns, periods] + 0.5) / exposure_sums[columns, periods] * exposures[columns, periods]
    units = window.units[columns, periods].clip(max=_MAX_UNITS_RATIO * (expected + 1))
    weights = 1 / (recent.dispersions[columns] + 1 / levels)
    units_sums, expected_sums, weight_sums = (
        np.bincount(kinds, weights * values, PROMOTION_KIND_COUNT) + 1e-9
        for values in (units / levels, expected / levels, 1)
    )
    product_counts = np.bincount(np.unique([kinds, columns], axis=1)[0], minlength=PROMOTION_KIND_COUNT)
    errors = 1 / weight_sums + _PRODUCT_DEVIATION**2 / product_counts.clip(1)
    estimates = np.log((units_sums / expected_sums).clip(0.1)) + np.sqrt(errors) * noise
    usual_lift = recent.effects.store_total[PROMOTION]
    estimates = usual_lift + (estimates - usual_lift) / (1 + errors / _KIND_DEVIATION**2)
    precisions = (product_counts > 0) / (1 + errors / _STORE_DEVIATION**2)
    return estimates[:, None].astype(np.float32), precisions.astype(np.float32)


def limit_promotion_lifts(
    lifts: Floats, known_shares: Floats, reader: WindowReader, origin: int, prior_lift: float
) -> Floats:
    """Return `center_promotion_lifts` of the shared `lifts`, within a tolerance of the store's own.

    The tolerance narrows with its sales under a kind, and is unlimited for a kind that it has not run.
    """
    shared_lifts = center_promotion_lifts(lifts, known_shares, reader, origin, prior_lift)
    own_lifts = precisions = np.zeros(PROMOTION_KIND_COUNT, np.float32)
    if shared_lifts.any() and reader.promotion_kinds[:origin].any():
        estimates, precisions = estimate_promotion_lifts(RecentSales(reader, origin, 0), own_lifts)
        is_known = (precisions > 0).astype(np.float32)
        own_lifts = center_promotion_lifts(estimates[:, 0] * is_known, is_known, reader, origin, prior_lift)
    tolerances = _STORE_DEVIATION / precisions.clip(1e-3)
    # The bounds include 0, so that they only ever reduce the influence of the table.
    lower_bounds, upper_bounds = (own_lifts - tolerances).clip(max=0), (own_lifts + tolerances).clip(0)
    return np.asarray(shared_lifts.clip(lower_bounds, upper_bounds), np.float32)


def center_promotion_lifts(
    lifts: Floats, known_shares: Floats, reader: WindowReader, origin: int, prior_lift: float
) -> Floats:
    """Return how each kind differs from the promotions before `origin`, whose lift the store fits itself.

    Without any, the network applies `prior_lift`.
    """
    lifts = lifts + (1 - known_shares) * prior_lift
    counts = known_shares * np.bincount(reader.promotion_kinds[:origin].ravel(), minlength=len(lifts))
    usual_lift = (counts @ lifts + _PRIOR_PROMOTION_COUNT * prior_lift) / (
        counts.sum() + _PRIOR_PROMOTION_COUNT
    )
    return np.asarray((lifts - usual_lift) * known_shares, np.float32)
