"""The loss and the prior that training and the local correction minimize.

The minimum is a MAP estimate, so repeated training on unchanged sales converges to it and stays there.
journal/mean-forecast.md has the measurements behind the constants.
"""

from typing import Any, NamedTuple

import numpy as np

from fedkin.forecast.features import UNITS_OFFSET, Examples, FeatureTable
from fedkin.forecast.history import Floats, SalesHistory
from fedkin.forecast.inputs import INPUT_COUNT, list_input_values

LINEAR_DEVIATION = 0.2
"""The prior standard deviation of a linear coefficient around its initial value."""

_CORRECTION_DEVIATION = 0.06
_MIN_VARIANCE = 0.002
_MAX_STANDARD_RESIDUAL = 3.0
# A sale above this multiple of the forecast counts only up to it.
_MAX_UNITS_RATIO = 16.0
# The noise of one period is correlated between products, so more products than this add little evidence.
_MAX_INDEPENDENT_PRODUCT_COUNT = 8
_PERSISTENCE = 4.0
_PERSISTENCE_POWER = 0.75
_IS_PERSISTENT = list_input_values("is_persistent") > 0
_MIN_HISTORY_DAYS = list_input_values("min_history_days")


class Evidence(NamedTuple):
    """How much a store's sales say about a parameter that all products share."""

    variance: float
    """Of the relative residuals."""
    excess_variance: float
    """`variance` less its Poisson part, which is independent between stores, so that blending removes it."""
    observation_count: int
    """Counting only independent ones."""
    persistence: float
    """The number of observations that say as much about a persistent input as one does about another."""

    @property
    def input_counts(self) -> Floats:
        return (self.observation_count / np.where(_IS_PERSISTENT, self.persistence, 1)).astype(np.float32)


def estimate_evidence(table: FeatureTable, examples: Examples, means: Floats) -> Evidence:
    """`means` are the model's predictions of `examples`, which are a sample of `table`."""
    history, open_count = table.history, int(table.history.is_open.sum())
    variance = float(np.square(compute_residuals(examples, means)).mean())
    poisson_variance = float(np.mean(means / np.square(means + UNITS_OFFSET)))
    # All stores share the chain's good and bad weeks, so blending does not make up for a short history.
    shortness = 2 * 364 / history.trading_day_count
    return Evidence(
        variance + _MIN_VARIANCE,
        max(0.0, variance - poisson_variance) + _MIN_VARIANCE,
        min(history.observed_count, _MAX_INDEPENDENT_PRODUCT_COUNT * open_count),
        _PERSISTENCE * (7 / history.period_days) ** 0.5 * shortness**_PERSISTENCE_POWER,
    )


def create_input_mask(history: SalesHistory) -> Floats:
    """Return 1 for each input whose effect `history` can identify, and 0 for the others."""
    return (history.trading_day_count >= _MIN_HISTORY_DAYS).astype(np.float32)


def compute_residuals(examples: Examples, means: Any) -> Any:
    """Return the loss's derivatives by the log of `means`, which may be a NumPy or a JAX array.

    The loss is a negative binomial quasi-likelihood. Huber's clipping keeps single peaks from deciding a
    slope, but would move the forecast toward the median. So what it cuts off is spread over all examples.
    """
    # A product that may be out of stock sells nothing or its whole demand, which therefore sets the scale.
    demands = means * np.e ** -examples.get_feature("log_availability").astype(np.float32)
    scales = demands + UNITS_OFFSET
    units = examples.units.clip(max=_MAX_UNITS_RATIO * (means.clip(examples.levels) + UNITS_OFFSET))
    residuals = (means - units) / scales
    noise = examples.get_feature("noise").astype(np.float32)
    limits = (
        _MAX_STANDARD_RESIDUAL * ((noise * means) ** 2 + means * (demands - means + 1) + 1) ** 0.5 / scales
    )
    clipped = residuals.clip(-limits, limits)
    return clipped + limits * (residuals - clipped).mean() / limits.mean()


def fit_local_correction(
    table: FeatureTable, examples: Examples, means: Floats, coefficient_changes: Floats
) -> Floats:
    """Return the store's own addition to the linear coefficients: one Newton step on a sample of `table`.

    `means` are the model's predictions of `examples`, and `coefficient_changes` its linear coefficients
    less the initial ones. Their prior takes part, or the step would fit the noise that it has kept out.
    """
    evidence, mask = estimate_evidence(table, examples, means), create_input_mask(table.history)
    prior_weights = evidence.excess_variance / (evidence.input_counts * LINEAR_DEVIATION**2)
    ridge = evidence.variance * (1 / evidence.input_counts + 1 / len(means)) / _CORRECTION_DEVIATION**2
    features = examples.features * mask
    gradient = compute_residuals(examples, means) @ features / len(means)
    gradient += prior_weights * mask * coefficient_changes
    hessian = (features.T * (means / (means + UNITS_OFFSET))) @ features / len(means)
    step = np.linalg.solve(hessian + (prior_weights + ridge) * np.eye(INPUT_COUNT), -gradient)
    return step.astype(np.float32)
