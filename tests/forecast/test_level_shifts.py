"""The order two or three weeks after a level shift."""

import numpy as np
import pytest

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.model import create_initial_parameters, forecast_demand
from tests.forecast.test_periods import add_days, create_rows, get_orders, load_store
from tests.forecast.test_pooling import create_history

__all__ = ["load_store"]

DAY_COUNT, PRODUCT_COUNT, SHIFTED_COUNT = 252, 80, 20


def compute_median_forecast(shifted_means):
    """Return the median over the shifted products of the mean daily forecast of the next week."""
    means = np.full((DAY_COUNT, PRODUCT_COUNT), 30.0)
    means[:, :SHIFTED_COUNT] = shifted_means
    table = FeatureTable(create_history(means, 0))
    forecast = forecast_demand(create_initial_parameters(PRODUCT_COUNT), table, 7)
    return np.median(forecast[:, :SHIFTED_COUNT].mean(axis=0))


@pytest.mark.parametrize(("high_day_count", "weekday_ratio"), [(2, 10), (2, 30), (3, 10), (5, 10)])
def test_order_follows_the_fall_of_a_weekend_product(high_day_count, weekday_ratio):
    means = 60.0 * np.where(np.arange(DAY_COUNT) % 7 >= 7 - high_day_count, weekday_ratio, 1)
    means[-21:] /= 6
    assert compute_median_forecast(means[:, None]) == pytest.approx(means[-7:].mean(), rel=0.3)


def test_order_follows_the_fall_of_a_slow_noisy_weekend_product():
    means = np.tile([4.0] * 5 + [40.0] * 2, DAY_COUNT // 7)
    means[-21:] /= 8
    noise = np.random.default_rng(0).gamma(6.25, 0.16, (DAY_COUNT, SHIFTED_COUNT))
    assert compute_median_forecast(means[:, None] * noise) == pytest.approx(means[-7:].mean(), rel=0.3)


def compute_order(load_store, units):
    """Return the mean order for a product that sold `units` until yesterday, beside steady ones."""
    dates = list(map(add_days, range(-len(units), 0)))
    rows = [(date, "a", count) for date, count in zip(dates, units, strict=True)]
    return get_orders(load_store(rows + create_rows(dates, 20, products="bcdefgh")))["a"]["mean_units"]


@pytest.mark.parametrize("later_units", [[0] * 10, [0] * 14 + [20] * 3], ids=["out of stock", "restocked"])
def test_stock_out_with_a_leftover_unit_is_no_fall(load_store, later_units):
    units = [20] * 200 + [0] * 15 + [1] + later_units
    assert compute_order(load_store, units) == pytest.approx(140, rel=0.15)


def test_bulk_sale_ten_days_after_a_break_does_not_raise_the_order(load_store):
    units = [20] * 140 + [0] * 100 + [2] * 10
    expected = compute_order(load_store, [*units, 2, 2, 2])
    assert compute_order(load_store, [*units, 60, 2, 2]) == pytest.approx(expected, rel=0.15)
