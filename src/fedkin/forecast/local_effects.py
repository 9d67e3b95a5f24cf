"""Each product's own response to price, promotion and the calendar, by hierarchical ridge regression.

These estimates are recomputed from the store's sales for every forecast origin and are never uploaded
as they are.
"""

from typing import NamedTuple, Self, TypeAlias

import numpy as np
from numpy.typing import NDArray

from fedkin.forecast.history import Floats

Doubles: TypeAlias = NDArray[np.float64]

PRICE, PROMOTION, WEEKDAYS, MONTH = 0, 1, slice(2, 9), slice(9, 13)
COVARIATE_COUNT = 13
PRIOR_MEANS = np.array([-2, 0.2] + [0] * 11, np.float32)
"""A price elasticity of -2 and a promotion lift of 22%."""

_STORE_DEVIATIONS = (1.0, 0.4, 0.3, 0.05)
_PRODUCT_DEVIATIONS = (0.5, 0.2, 0.12, 0.04)
_GROUP_SIZES = (1, 1, 7, 4)
# The part of each store-wide estimate that is used. Errors that last for weeks make them too confident.
_STORE_SHARES = np.repeat((0.5, 0.5, 0.9, 0.5), _GROUP_SIZES)
_SHARED_SLOPE_DEVIATION = 0.3
_LOG_OFFSET = 2.0
_PRIOR_VARIANCE = 0.04
_MIN_VARIANCE = 0.001
_PRIOR_TAIL_COUNT = 6
_FIRST_WIDENING, _FIRST_RIDGE = 3.0, 0.01
_ITERATION_COUNT = 3
_BLOCK_DECAY = 0.85
# Beyond this multiple of a usual block's, an effect of the day of the month comes from a single event.
_MAX_BLOCK_RATIO = 3.0
# That applies to blocks of about one month. A block of weekly sales already averages three.
_MONTH_BLOCK_LENGTH = 28
# The noise of one period is correlated between products, so more products than this add little evidence.
_MAX_INDEPENDENT_PRODUCT_COUNT = 8


class LocalEffects(NamedTuple):
    """Coefficients of log sales, as (product, covariate)."""

    own: Floats
    """The estimate under a prior mean of 0."""
    prior_shares: Floats
    """The matrices by which a prior mean adds to `own`: the identity without sales, 0 with very many."""
    store_own: Floats
    store_prior_shares: Floats
    """The same two for the prior mean itself, which the store's products have in common."""
    variances: Floats
    """Per product, the squared relative error of one period."""
    standard_errors: Floats
    """The noise that the product's sales add to `own`."""

    @property
    def store_total(self) -> Floats:
        return self.store_own + self.store_prior_shares @ PRIOR_MEANS

    @property
    def total(self) -> Floats:
        return self.own + self.prior_shares @ self.store_total

    def add_shared_effects(self, shared: Floats) -> Self:
        """Return the whole effects, if these are what remained after `shared` was taken as known.

        `shared` is scaled down if it does not fit the coefficients that the store's sales determine.
        """
        undetermined = (self.prior_shares @ shared[..., None])[..., 0]
        weighted = shared / np.repeat(_PRODUCT_DEVIATIONS, _GROUP_SIZES).astype(np.float32) ** 2
        precision = np.sum(weighted * (shared - undetermined)) + _SHARED_SLOPE_DEVIATION**-2
        slope_change = (np.sum(weighted * (self.total - self.store_total)) / precision).clip(-1, 0)
        # Stores run the same offers in the same weeks, so they repeat each other's errors in those effects.
        shares = self.prior_shares.diagonal(axis1=1, axis2=2).copy()
        shares[:, WEEKDAYS] = 1
        return self._replace(own=self.own + shared + ((1 + slope_change) * shares - 1) * undetermined)


def fit_local_effects(
    units: Floats, weights: Floats, covariates: Floats, log_offsets: Floats, block_length: int
) -> LocalEffects:
    """Regress `units` (product, period) on `covariates` (product, period, covariate) where `weights` is 1.

    Every `block_length` periods have an intercept of their own, so that trends do not enter the effects.
    `log_offsets` (product, period) are known effects on log sales.
    """
    product_count, period_count, covariate_count = covariates.shape
    block_count = period_count // block_length
    shape = (product_count, block_count, block_length)
    units, weights = units.reshape(shape), weights.reshape(shape)
    counts = weights.sum(axis=2, keepdims=True)
    means = ((units * weights).sum(axis=(1, 2)) / counts.sum(axis=(1, 2)).clip(1)).clip(0.02)
    offsets = _LOG_OFFSET + 0.05 * means
    # The factor restores the slope that the offset takes from small counts.
    responses = np.log(units + offsets[:, None, None]) * (1 + offsets / means)[:, None, None]
    responses -= log_offsets.reshape(shape)
    block_weights = np.float32(_BLOCK_DECAY) ** np.arange(block_count, dtype=np.float32)[::-1, None]
    moments = np.empty((product_count, covariate_count + 1, covariate_count + 1))
    month_moments = np.empty((product_count, block_count, MONTH.stop - MONTH.start, covariate_count + 1))
    for start in range(0, product_count, 256):  # All products at once would copy the covariates twice.
        part = slice(start, start + 256)
        rows = np.concatenate([covariates.reshape(*shape, -1)[part], responses[part, ..., None]], axis=3)
        rows -= (weights[part] / counts[part].clip(1))[:, :, None] @ rows
        rows *= (weights[part] * np.sqrt(block_weights))[..., None]
        month_moments[part] = rows[..., MONTH].swapaxes(2, 3) @ rows
        rows = rows.reshape(len(rows), period_count, -1)
        moments[part] = rows.transpose(0, 2, 1) @ rows
    degrees_of_freedom = ((counts - 1).clip(0) * block_weights).sum(axis=(1, 2))
    is_measured = degrees_of_freedom >= 1
    excesses = moments[is_measured, -1, -1] / degrees_of_freedom[is_measured] - 1 / means[is_measured]
    prior_variance = max(_PRIOR_VARIANCE, float(np.median(excesses)) if len(excesses) else 0)
    effects = _solve_hierarchy(moments, degrees_of_freedom, prior_variance + 1 / means)
    if block_length != _MONTH_BLOCK_LENGTH:
        return effects
    # Offers and weekdays fall on other days in each month, so the months are compared without their effects.
    other_sums = np.vecdot(month_moments[..., : MONTH.start], effects.total[:, None, None, : MONTH.start])
    month_sums = np.tensordot(1 / (_PRIOR_VARIANCE + 1 / means), month_moments[..., -1] - other_sums, 1)
    share = _estimate_recurring_share(month_sums, (counts.sum(axis=0) * block_weights)[:, 0])
    effects.own[:, MONTH] *= share
    effects.store_own[MONTH] *= share
    return effects


def _estimate_recurring_share(block_sums: Doubles, block_weights: Floats) -> float:
    """Return the part of the summed `block_sums` (block, covariate) that no exceptional block supplies."""
    total = block_sums.sum(axis=0)
    if total @ total < 1e-9:
        return 1.0
    sizes = np.linalg.norm(block_sums, axis=1) / block_weights.clip(1e-9)
    # One event can lie in two of three blocks, so this is just below the median.
    usual_size = np.quantile(sizes[block_weights > 0], 0.45, method="lower")
    shares = (_MAX_BLOCK_RATIO * usual_size / sizes.clip(1e-9)).clip(max=1)
    return float(np.clip(shares @ block_sums @ total / (total @ total), 0, 1))


def compute_design_shares(weights: Floats, covariates: Floats, block_length: int, variance: float) -> Floats:
    """Return about how far each coefficient would be determined if every period had the error `variance`.

    The arguments are those of `fit_local_effects`. The result does not depend on the units sold.
    """
    shape = (len(weights), weights.shape[1] // block_length, block_length)
    weights, covariates = weights.reshape(*shape, 1), covariates.reshape(*shape, COVARIATE_COUNT)
    means = (weights * covariates).sum(axis=2, keepdims=True) / weights.sum(axis=2, keepdims=True).clip(1)
    squares = _BLOCK_DECAY ** np.arange(shape[1])[::-1] @ (weights * np.square(covariates - means)).sum(
        axis=2
    )
    signals = squares * np.repeat(_PRODUCT_DEVIATIONS, _GROUP_SIZES) ** 2
    return np.asarray(signals / (signals + variance), np.float32)


def _solve_hierarchy(moments: Doubles, degrees_of_freedom: Floats, prior_variances: Floats) -> LocalEffects:
    """Alternate between the coefficients and their variances.

    A product's deviation from the store has a Student's t prior, so that one that sells only on weekends
    keeps its pattern. The first iteration starts wide, and from the variance within weekdays, since the
    pattern would otherwise pass for noise.
    """
    grams, products, squares = moments[:, :-1, :-1], moments[:, :-1, -1], moments[:, -1, -1]
    identity = np.eye(COVARIATE_COUNT)
    store_precisions = np.repeat(_STORE_DEVIATIONS, _GROUP_SIZES) ** -2.0
    typical_squares = np.repeat(_PRODUCT_DEVIATIONS, _GROUP_SIZES) ** 2
    groups = np.repeat(np.arange(len(_GROUP_SIZES)), _GROUP_SIZES)
    is_same_group = (groups[:, None] == groups).astype(np.float64)
    discount = min(1, _MAX_INDEPENDENT_PRODUCT_COUNT / max(1, int(np.count_nonzero(degrees_of_freedom))))
    weekday_inverses = np.linalg.inv(grams[:, WEEKDAYS, WEEKDAYS] + _FIRST_RIDGE * np.eye(7))
    explained = np.vecdot(products[:, WEEKDAYS], (weekday_inverses @ products[:, WEEKDAYS, None])[..., 0])
    weekday_counts = 7 - _FIRST_RIDGE * weekday_inverses.trace(axis1=1, axis2=2)
    residual_counts = (degrees_of_freedom - weekday_counts).clip(0)
    variances = ((squares - explained).clip(0) + 2 * prior_variances) / (residual_counts + 2)
    precisions = np.tile(1 / (_FIRST_WIDENING**2 * typical_squares), (len(grams), 1))
    for _ in range(_ITERATION_COUNT):
        covariances = np.linalg.inv(grams / variances[:, None, None] + precisions[:, None] * identity)
        own = (covariances @ products[..., None])[..., 0] / variances[:, None]
        prior_shares = covariances * precisions[:, None]
        # With the products' deviations integrated out, these are the normal equations of the store.
        store_gram = discount * (precisions[..., None] * (identity - prior_shares)).sum(axis=0)
        store_covariance = np.linalg.inv(store_gram + store_precisions * identity)
        store_own = store_covariance @ (discount * (precisions * own).sum(axis=0))
        store_prior_shares = store_covariance * store_precisions
        store = store_own + store_prior_shares @ PRIOR_MEANS
        total = own + prior_shares @ store
        errors = squares + np.vecdot(total, (grams @ total[..., None])[..., 0] - 2 * products)
        fitted_shares = 1 - prior_shares.diagonal(axis1=1, axis2=2)
        residual_counts = (degrees_of_freedom - fitted_shares.sum(axis=1)).clip(0)
        variances = (errors.clip(0) + 2 * prior_variances) / (residual_counts + 2) + _MIN_VARIANCE
        deviation_squares = np.square(total - store) @ is_same_group + _PRIOR_TAIL_COUNT * typical_squares
        precisions = (fitted_shares @ is_same_group + _PRIOR_TAIL_COUNT) / deviation_squares
    store_prior_shares = identity + _STORE_SHARES[:, None] * (store_prior_shares - identity)
    standard_errors = np.sqrt(covariances.diagonal(axis1=1, axis2=2) * fitted_shares.clip(0))
    arrays = own, prior_shares, _STORE_SHARES * store_own, store_prior_shares, variances, standard_errors
    return LocalEffects(*(values.astype(np.float32) for values in arrays))
