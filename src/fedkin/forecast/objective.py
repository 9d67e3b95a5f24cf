"""The loss and the prior that training and the local correction minimize.

The minimum is a MAP estimate, so repeated training on unchanged sales converges to it and stays there.
journal/fixed-point.md has the measurements behind the constants.
"""

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.features import (
    FEATURE_COUNT,
    MONTH_FEATURES,
    SEASON_FEATURES,
    UNITS_OFFSET,
    Examples,
    FeatureTable,
)
from fedkin.forecast.history import Floats, SalesHistory

MAX_RESIDUAL = 0.35
"""The threshold of Huber's loss, which keeps a single promotion spike from deciding a step."""
SHARED_DEVIATION = 0.15
"""The prior standard deviation, around its initial value, of a parameter that all products share."""
PRODUCT_DEVIATION = 0.25
"""The same for the embedding and the interaction."""

_CORRECTION_DEVIATION = 0.04
_MIN_VARIANCE = 0.002
# The noise of one period is correlated between products, so more products than this add little evidence.
_MAX_INDEPENDENT_PRODUCT_COUNT = 32
_MIN_MONTH_HISTORY_DAYS = 112
_YEAR_DAYS = 364


def has_full_year(history: SalesHistory) -> bool:
    return history.period_count * history.period_days >= _YEAR_DAYS


def create_feature_mask(history: SalesHistory) -> Floats:
    """Return 1 for each feature whose effect `history` can identify, and 0 for the others.

    Within a short history, the season and the position in the month only identify individual dates.
    """
    mask = np.ones(FEATURE_COUNT, np.float32)
    mask[SEASON_FEATURES] = has_full_year(history)
    mask[MONTH_FEATURES] = history.period_count * history.period_days >= _MIN_MONTH_HISTORY_DAYS
    return mask


def count_independent_cells(table: FeatureTable) -> int:
    """Return the number of observations that count as evidence on a parameter that all products share."""
    return min(len(table.observed_cells), _MAX_INDEPENDENT_PRODUCT_COUNT * int(table.history.is_open.sum()))


def estimate_excess_variance(examples: Examples, means: Floats) -> float:
    """Return the variance of the residuals less its Poisson part.

    Poisson noise is independent between stores, so blending removes it. The rest may be common to all.
    """
    poisson_variance = np.mean(means / np.square(means + UNITS_OFFSET))
    return max(0.0, _estimate_variance(examples, means) - float(poisson_variance)) + _MIN_VARIANCE


def fit_local_correction(
    table: FeatureTable, examples: Examples, means: Floats, coefficient_changes: Floats
) -> Floats:
    """Return the store's own addition to the linear coefficients: one Newton step on a sample of `table`.

    `means` are the model's predictions of `examples`, and `coefficient_changes` its linear coefficients
    less the initial ones. Their prior takes part, or the step would fit the noise that it has kept out.
    """
    cell_count, mask = count_independent_cells(table), create_feature_mask(table.history)
    prior_weight = estimate_excess_variance(examples, means) / (cell_count * SHARED_DEVIATION**2)
    variance = _estimate_variance(examples, means) + _MIN_VARIANCE
    ridge = variance * (1 / cell_count + 1 / len(means)) / _CORRECTION_DEVIATION**2
    residuals = _compute_residuals(examples, means)
    weights = MAX_RESIDUAL / np.abs(residuals).clip(MAX_RESIDUAL) / len(means)
    features = examples.features * mask
    gradient = features.T @ (weights * residuals) + prior_weight * mask * coefficient_changes
    hessian = (features.T * (weights * means / (means + UNITS_OFFSET))) @ features
    step = np.linalg.solve(hessian + (prior_weight + ridge) * np.eye(FEATURE_COUNT), -gradient)
    return step.astype(np.float32)


def _compute_residuals(examples: Examples, means: Floats) -> NDArray[np.float64]:
    return (means.astype(np.float64) - examples.units) / (means + UNITS_OFFSET)


def _estimate_variance(examples: Examples, means: Floats) -> float:
    return float(np.square(_compute_residuals(examples, means).clip(-1, 1)).mean())
