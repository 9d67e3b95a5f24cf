"""The bound on what other stores can do to a forecast. journal/order-bound.md has the measurements."""

import numpy as np

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import Floats
from fedkin.forecast.pooling.agreement import decode_agreement
from fedkin.forecast.seasons import YEAR_DAYS
from fedkin.protocol.schema import Parameters

# Of a product's week to the store's own forecast: without further evidence, and whatever the evidence.
_MAX_UNCONFIRMED_RATIO, _MAX_RATIO = 1.25, 4.0
# Further factors: for a product with a short history, and for a single day of a week.
_LAUNCH_RATIO, _DAY_RATIO = 2.0, 2.0
_TOLERANCE_UNITS = 1.0
_FULL_OFFER_CHANGE = 0.4
"""An offer counts fully from this sum of the inputs "price" and "promotion", which a promotion reaches."""


def limit_influence(
    forecast: Floats, own_forecast: Floats, parameters: Parameters, table: FeatureTable
) -> Floats:
    """Return `forecast` within a factor of `own_forecast`. Both are by (period, product), in whole weeks.

    `own_forecast` and its `table` depend on no other store. A product without sales is bounded by
    the best seller.
    """
    shape = (-1, 7 // table.history.period_days, forecast.shape[1])
    is_new = table.create_forecast_examples(len(forecast)).get_feature("is_new")[: shape[2]] > 0
    max_ratios = _compute_max_ratios(parameters, table, len(forecast))
    day_ratios = (_DAY_RATIO * max_ratios[1]).clip(max=_MAX_RATIO).repeat(shape[1], axis=0)
    changes = forecast.clip(own_forecast / day_ratios, own_forecast * day_ratios) - own_forecast
    totals, own_totals = (each.reshape(shape).sum(axis=1) * ~is_new for each in (changes, own_forecast))
    store_bounds, product_bounds = (
        np.array([own_totals * (ratios**sign - 1) + sign * _TOLERANCE_UNITS for sign in (-1, 1)])
        for ratios in max_ratios
    )
    # Products may exceed `store_bounds` as far as the store's total stays within their sum.
    limited = totals.clip(*store_bounds)
    excesses = totals.clip(*product_bounds) - limited
    sums = excesses.sum(axis=1)
    limited += excesses * _compute_shares(sums.clip(*(store_bounds - limited).sum(axis=2)), sums)[:, None]
    changes *= _compute_shares(limited, totals).repeat(shape[1], axis=0)
    max_new_units = _MAX_RATIO * own_forecast.max(axis=1, keepdims=True)
    return np.where(is_new, forecast.clip(max=max_new_units), own_forecast + changes)


def _compute_shares(parts: Floats, totals: Floats) -> Floats:
    return np.asarray(np.divide(parts, totals, np.ones_like(totals), where=totals != 0))


def _compute_max_ratios(parameters: Parameters, table: FeatureTable, period_count: int) -> Floats:
    """Return by (week, product) the ratios that all products may reach at once, and that single ones may."""
    history, examples = table.history, table.create_forecast_examples(period_count)
    periods, week_length = history.period_count + np.arange(period_count), 7 // history.period_days
    agreement = decode_agreement(parameters, table.reader, periods[::week_length])
    earlier_periods = periods - YEAR_DAYS // history.period_days
    offer_changes = np.abs(examples.get_feature("price")) + np.abs(examples.get_feature("promotion"))
    offer_shares, is_launch, has_earlier_year, own_log_ratios = (
        values.reshape(period_count // week_length, week_length, -1).mean(axis=1, dtype=np.float32)
        for values in (
            (offer_changes / _FULL_OFFER_CHANGE).clip(max=1),
            examples.level_deviations > 0,
            ~np.isnan(history.units[earlier_periods.clip(0)]) & (earlier_periods >= 0)[:, None],
            np.abs(examples.get_feature("earlier_years")),
        )
    )
    ratios = _MAX_UNCONFIRMED_RATIO * _LAUNCH_RATIO**is_launch * np.exp(offer_shares * agreement.offer_range)
    season_ratios = np.exp(agreement.season_ranges)[:, None], _MAX_RATIO**agreement.season_share
    widened = np.array([ratios * np.where(has_earlier_year, 1, each) for each in season_ratios], np.float32)
    return np.asarray(np.maximum(widened, np.exp(own_log_ratios)).clip(max=_MAX_RATIO))
