"""The order two or three weeks after a level shift."""

import numpy as np
import pytest

from fedkin.forecast.availability import ZeroRuns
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


def test_order_follows_a_fall_with_a_run_of_zeros(load_store):
    units = [1] * 100 + [10] * 60 + [2, 0, 0, 0, 0, 0, 1, 2, 1, 1, 2, 1, 3, 1]
    dates = list(map(add_days, range(-len(units), 0)))
    rows = [(date, "a", count) for date, count in zip(dates, units, strict=True)]
    orders = get_orders(load_store(rows + create_rows(dates, 20, products="bcdefgh")))
    assert orders["a"]["mean_units"] == pytest.approx(sum(units[-14:]) / 2, rel=0.3)


@pytest.mark.parametrize(
    ("later_units", "expected_count"),
    [([10] * 8, 5), ([1] * 3, 5), ([1] * 8, 0)],
    ids=["same level", "three low days", "fall"],
)
def test_zeros_are_a_stock_out_unless_a_known_fall_explains_them(later_units, expected_count):
    units = [10] * 60 + [0] * 5 + later_units
    history = create_history(np.full((len(units) + 14, 2), 20), 0)
    history.units[:, 0] = units + [1] * 14
    assert ZeroRuns(history).find_unavailable_cells(0, len(units)).sum() == expected_count
