"""Quantiles of each product's demand over a lead time, calibrated on the store's own past errors."""

from collections.abc import Sequence
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import Floats
from fedkin.forecast.model import (
    forecast_demand,
    predict_units,
    prepare_forecast,
    recreate_initial_parameters,
)
from fedkin.forecast.product_states import find_product_states
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Parameters

_CALIBRATION_DAYS = 364
_ORIGIN_COUNT_RANGE = (6, 48)
_MAX_ERROR_COUNT = 20_000
_AGE_HALF_LIFE_DAYS = 180
# The relative error that the periods of a lead time share, and that summing them does not average away.
_LEVEL_DEVIATION = 0.06
# The same for a product that returns from a break, which the past errors do not cover.
_RETURNING_LEVEL_DEVIATION = 0.3
_COUNT_OFFSET = 0.375
# A standard normal distribution joins the past errors, with the weight of this many of them.
_PRIOR_ERROR_COUNT = 8
_PRIOR_ERRORS = np.array([NormalDist().inv_cdf((index + 0.5) / 2000) for index in range(2000)])
_MAX_GROUP_COUNT = 4
_MIN_GROUP_ERROR_COUNT = 300


class LeadTimeDemand(NamedTuple):
    means: Floats
    """By product."""
    quantiles: Floats
    """By (service level, product): the units that cover the demand with that probability."""


def forecast_lead_time_demand(
    parameters: Parameters,
    table: FeatureTable,
    period_count: int,
    service_levels: Sequence[float],
    shares: Floats | None = None,
) -> LeadTimeDemand:
    """Forecast the total demand of the `period_count` periods after the history.

    Errors are taken between square roots and divided by the product's expected deviation. The distribution
    of those is then estimated from earlier origins, among products that sell about as much.
    `shares` is, by (period, product), the part of each period's demand that counts. The default is 1.
    """
    if not all(0 < level < 1 for level in service_levels):
        raise ConfigurationError(f"service_levels {list(service_levels)} must lie between 0 and 1")
    forecast = forecast_demand(parameters, table, period_count)
    is_returning = find_product_states(table)["returning"]
    forecast *= 1 if shares is None else shares
    means = forecast.sum(axis=0)
    shared_examples = prepare_forecast(parameters, table)[1].create_forecast_examples(period_count)
    # Only the bounded mean comes from other stores, so its bound holds for the quantiles too.
    parameters, table = prepare_forecast(recreate_initial_parameters(parameters), table)
    examples = table.create_forecast_examples(period_count)
    levels, noise = examples.levels[: len(means)], examples.get_feature("noise")[: len(means)]
    deviations = _estimate_deviations(
        forecast, noise, np.where(is_returning, _RETURNING_LEVEL_DEVIATION, _LEVEL_DEVIATION)
    )
    past_levels, errors, weights = _collect_errors(parameters, table, period_count)
    group_count = min(max(len(weights) // _MIN_GROUP_ERROR_COUNT, 1), _MAX_GROUP_COUNT)
    boundaries = np.quantile(past_levels if len(weights) else 0, np.arange(1, group_count) / group_count)
    past_groups = np.searchsorted(boundaries, past_levels)
    prior_weights = np.full(len(_PRIOR_ERRORS), _PRIOR_ERROR_COUNT / len(_PRIOR_ERRORS))
    group_quantiles = [
        np.quantile(
            np.concatenate([*errors[:, past_groups == group], _PRIOR_ERRORS]),
            service_levels,
            weights=np.concatenate([*[weights[past_groups == group]] * len(errors), prior_weights]),
            method="inverted_cdf",
        )
        for group in range(group_count)
    ]
    standard_errors = np.array(group_quantiles)[np.searchsorted(boundaries, levels)].T
    # A new product's level is also uncertain, by a log-normal factor. The two errors share the quantile.
    level_deviations = np.minimum(examples.level_deviations, shared_examples.level_deviations)[: len(means)]
    level_deviations *= ~is_returning
    level_shares = level_deviations**2 / (level_deviations**2 + 4 * deviations**2 / (means + _COUNT_OFFSET))
    normal_errors = np.array([NormalDist().inv_cdf(level) for level in service_levels])[:, None]
    roots = np.sqrt(means * np.exp(normal_errors * level_deviations * np.sqrt(level_shares)) + _COUNT_OFFSET)
    roots += standard_errors * deviations * np.sqrt(1 - level_shares)
    quantiles = (np.square(roots.clip(0)) - _COUNT_OFFSET).clip(0) * (means > 0)
    return LeadTimeDemand(means, quantiles.astype(np.float32))


def _estimate_deviations(
    forecast: Floats, noise: NDArray[np.float16], level_deviations: ArrayLike = _LEVEL_DEVIATION
) -> Floats:
    """Return the standard deviation of the square root of each product's total."""
    means = forecast.sum(axis=0)
    variances = means + np.square(forecast * noise).sum(axis=0) + np.square(means * level_deviations)
    deviations: Floats = np.sqrt((variances + _COUNT_OFFSET) / (means + _COUNT_OFFSET)) / 2
    return deviations


def _collect_errors(
    parameters: Parameters, table: FeatureTable, period_count: int
) -> tuple[Floats, Floats, Floats]:
    """Return the product's level, the standardized errors and the weight of each forecast at earlier origins.

    Levels are the current ones, since groups by past forecasts would separate the dates around a peak.
    The bias of a whole year is expected again. That of a shorter time comes from a season or a trend, which
    may continue, end or turn. So the errors have three rows: with that bias, without, and with its opposite.
    """
    history, priors = table.history, table.reader.priors
    assert priors is not None
    current = table.create_forecast_examples(period_count).select_rows(np.arange(table.reader.product_count))
    # A season that is fitted to these very periods would hide their errors.
    table = table.apply_priors(priors._replace(store_log_indexes=priors.shared_store_log_indexes))
    # Past forecasts skip as many periods as lie between the last sale and the order date.
    gap_count = int(history.is_open[::-1].argmax())
    horizon = min(gap_count + period_count, table.max_horizon)
    last_origin = history.period_count - gap_count - horizon
    # Forecasts from much less history than there is now would overstate the error.
    first_origin = max(last_origin // 3, last_origin - _CALIBRATION_DAYS // history.period_days, 1)
    origin_count = int(np.clip(_MAX_ERROR_COUNT // len(history.product_indexes), *_ORIGIN_COUNT_RANGE))
    origins = np.unique(np.linspace(first_origin, last_origin, origin_count).round().astype(int))
    # Overlapping lead times repeat their errors, and together count as one.
    weight = min(1, (last_origin - first_origin + period_count) / (period_count * len(origins)))
    parts = [np.zeros((5, 0), np.float32)]
    for origin in origins.tolist() if last_origin >= first_origin else []:
        examples = table.truncate(origin).create_forecast_examples(horizon)
        units = examples.units.reshape(horizon, -1)[-period_count:]
        forecast = predict_units(parameters, examples).reshape(horizon, -1)[-period_count:] * ~np.isnan(units)
        noise, is_new = (examples.get_feature(name)[: units.shape[1]] for name in ("noise", "is_new"))
        means = forecast.sum(axis=0)
        # An error that has since raised the level or the noise would otherwise count twice.
        # The level of a noisy product also rises by chance.
        growth = (current.levels / examples.levels[: len(means)] / (1 + noise)).clip(1)
        noise = np.maximum(noise, current.get_feature("noise"))
        deviations = _estimate_deviations(forecast * growth, noise)
        decay = 0.5 ** ((last_origin - origin) * history.period_days / _AGE_HALF_LIFE_DAYS)
        is_used = (
            (means > 0) & (is_new == 0) & ~table.reader.zero_runs.get_current_runs(origin).is_out_of_stock
        )
        rows = [
            current.levels,
            np.nansum(units, axis=0),
            means,
            deviations,
            np.full(len(means), weight * decay),
        ]
        parts.append(np.array(rows, np.float32)[:, is_used])
    levels, totals, means, deviations, weights = np.hstack(parts)
    year_share = min(1, (last_origin - first_origin) * history.period_days / _CALIBRATION_DAYS)
    bias = ((weights @ totals) / (weights @ means)) ** (1 - year_share) if len(means) else 1
    total_roots, mean_roots, corrected_roots = np.sqrt(
        np.array([totals, means, bias * means]) + _COUNT_OFFSET
    )
    errors = (total_roots - mean_roots - np.arange(3)[:, None] * (corrected_roots - mean_roots)) / deviations
    return levels, errors, weights / 3
