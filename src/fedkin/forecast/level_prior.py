"""The level of a product with few sales or none, from the store's other products and from other stores."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.history import Floats
from fedkin.forecast.priors import Priors

_MIN_SPREAD, _MIN_SHARED_SPREAD = 0.1, 0.03
_MAX_PRIOR_DEVIATION_COUNT = 3
# The regression of a store's log levels on the shared ones: its priors, each as heavy as this many products.
_PRIOR_PRODUCT_COUNT = 3
_PRIOR_SLOPE = 0.9
_PRIOR_DEVIATION, _PRIOR_SHARED_DEVIATION = 1.0, 0.5
# The shared levels of some products contain the store's own, so its residuals are too small by about this.
_OWN_SHARE_FACTOR = 1.15


class Levels(NamedTuple):
    """By product."""

    means: Floats
    deviations: Floats
    """Of the log level."""


def pool_levels(
    levels: Floats, errors: Floats, has_sales: NDArray[np.bool_], store_level: float, priors: Priors | None
) -> Levels:
    """Return the posterior of `levels`, which have the relative variances `errors` where `has_sales`.

    `store_level` is the level of the store's typical product.
    """
    means = np.full(len(levels), store_level, np.float32)
    log_levels = np.log(levels / store_level)
    # The logarithm of a level without units depends only on its lower limit.
    weights = np.asarray(has_sales / (1 + errors / _PRIOR_SHARED_DEVIATION**2), np.float32)
    deviations = np.full(len(levels), _estimate_deviation(log_levels, weights, _PRIOR_DEVIATION), np.float32)
    if has_sales.any():
        means[has_sales] = _shrink_levels(levels[has_sales], errors[has_sales], _MIN_SPREAD)
    if priors is not None and priors.has_relative_level.any():
        is_shared = priors.has_relative_level
        expected = _regress_levels(log_levels, weights * is_shared, priors.relative_levels)
        residuals = log_levels - expected
        deviations[is_shared] = _estimate_deviation(residuals, weights * is_shared, _PRIOR_SHARED_DEVIATION)
        deviations[is_shared] *= _OWN_SHARE_FACTOR
        means[is_shared] = store_level * np.exp(expected[is_shared])
        if (is_both := is_shared & has_sales).any():
            ratios = levels[is_both] / means[is_both]
            means[is_both] *= _shrink_levels(ratios, errors[is_both], _MIN_SHARED_SPREAD)
    return Levels(means, np.asarray((deviations**-2 + has_sales / errors) ** -0.5, np.float32))


def _regress_levels(log_levels: Floats, weights: Floats, shared_levels: Floats) -> Floats:
    design = np.column_stack([np.ones(len(log_levels)), shared_levels])
    coefficients = np.linalg.solve(
        design.T * weights @ design + _PRIOR_PRODUCT_COUNT * np.eye(2),
        design.T * weights @ log_levels + [0, _PRIOR_PRODUCT_COUNT * _PRIOR_SLOPE],
    )
    return np.asarray(design @ coefficients, np.float32)


def _estimate_deviation(residuals: Floats, weights: Floats, prior_deviation: float) -> float:
    squares = weights @ np.square(residuals) + _PRIOR_PRODUCT_COUNT * prior_deviation**2
    return float(np.sqrt(squares / (weights.sum() + _PRIOR_PRODUCT_COUNT)))


def _shrink_levels(levels: Floats, errors: Floats, min_spread: float) -> Floats:
    """Return posterior means under a gamma prior fitted to `levels`, with relative variances `errors`."""
    mean = levels.mean()
    spread = np.mean(np.square(levels / mean) / (1 + errors)) - 1
    # The gamma's tails are too thin for a level far from all others, so its prior widens to include it.
    outlier_spreads = np.square(np.log(levels / mean) / _MAX_PRIOR_DEVIATION_COUNT) - errors
    shape = 1 / np.maximum(max(spread, 0) + min_spread + 1 / len(levels), outlier_spreads)
    return np.asarray((shape + 1 / errors) / (shape / mean + 1 / (errors * levels)))
