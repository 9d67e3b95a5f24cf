"""The order two or three weeks after a level shift."""

import numpy as np
import pytest

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.model import create_initial_parameters, forecast_demand
from fedkin.forecast.training import train_model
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


def test_order_follows_the_rise_of_a_noisy_product():
    means = 15 * np.random.default_rng(0).gamma(6.25, 0.16, (DAY_COUNT, SHIFTED_COUNT))
    means[-21:] *= 7
    assert compute_median_forecast(means) == pytest.approx(105, rel=0.25)


@pytest.mark.parametrize("day_count", [21, 42])
@pytest.mark.parametrize(("earlier_mean", "latest_mean"), [(60, 20), (20, 60), (40, 20)])
def test_order_follows_a_twofold_or_threefold_change(earlier_mean, latest_mean, day_count):
    means = np.full((DAY_COUNT, 1), earlier_mean)
    means[-day_count:] = latest_mean
    assert compute_median_forecast(means) == pytest.approx(latest_mean, rel=0.1)


@pytest.mark.parametrize(("earlier_mean", "latest_mean"), [(420, 140), (140, 420)])
def test_weekly_order_follows_a_threefold_change_after_three_weeks(load_store, earlier_mean, latest_mean):
    dates = list(map(add_days, range(-280, 0, 7)))
    rows = create_rows(dates[:-3], earlier_mean, products="a") + create_rows(
        dates[-3:], latest_mean, products="a"
    )
    store = load_store(rows + create_rows(dates, 140, products="bcdefgh"), "week start,product,units")
    assert get_orders(store)["a"]["mean_units"] == pytest.approx(latest_mean, rel=0.1)


def test_order_follows_an_irregular_new_level(load_store):
    units = [5] * 160 + [35, 70, 110, 65] * 4
    assert compute_order(load_store, units) == pytest.approx(sum(units[-14:]) / 2, rel=0.3)


def test_order_follows_a_fall_with_a_run_of_zeros(load_store):
    """The demand is 7 units a week if the zeros are demand, and 11 if they are a stock-out."""
    units = [1] * 100 + [10] * 60 + [2, 0, 0, 0, 0, 0, 1, 2, 1, 1, 2, 1, 3, 1]
    assert compute_order(load_store, units) == pytest.approx(11, rel=0.15)
    dates = list(map(add_days, range(-len(units), 0)))
    rows = [(date, "a", count, 1) for date, count in zip(dates, units, strict=True)]
    store = load_store(rows + create_rows(dates, 20, 1, products="bcdefgh"), "date,product,units,in_stock")
    assert get_orders(store)["a"]["mean_units"] == pytest.approx(7, rel=0.3)


def test_recurring_dip_of_14_days_is_no_new_level(load_store):
    """The next week's demand is 350 units, and that of a mean week 192."""
    assert compute_order(load_store, ([50] * 14 + [5] * 14) * 8) > 100


@pytest.mark.parametrize(("period_days", "returned_day_count"), [(1, 10), (1, 14), (7, 21)])
def test_trained_model_orders_as_much_after_a_long_break_as_without_one(period_days, returned_day_count):
    means = np.full(((280 + returned_day_count) // period_days, 8), 20 * period_days)
    means[77 // period_days : 280 // period_days, 0] = 0
    table = FeatureTable(create_history(means, 0, period_days=period_days))
    model = train_model(create_initial_parameters(8), table.truncate(273 // period_days), seed=0)
    orders = forecast_demand(model, table, 7 // period_days).sum(axis=0)
    assert orders[0] == pytest.approx(orders[1:].mean(), rel=0.1)


@pytest.mark.parametrize(("earlier_mean", "latest_mean"), [(2, 6), (1, 6), (0.5, 4)])
def test_order_follows_the_rise_of_a_slow_seller(earlier_mean, latest_mean):
    means = np.full((DAY_COUNT, 1), float(earlier_mean))
    means[-21:] = latest_mean
    assert compute_median_forecast(means) == pytest.approx(latest_mean, rel=0.2)


@pytest.mark.parametrize("day_count", [42])
@pytest.mark.parametrize("shape", ["geometric", "linear", "settling"])
def test_order_follows_the_decay_after_a_launch(load_store, shape, day_count):
    units = {
        "geometric": np.geomspace(100, 15, day_count),
        "linear": np.linspace(100, 15, day_count),
        "settling": 15 + np.geomspace(85, 1, day_count),
    }[shape].round()
    assert compute_order(load_store, units) == pytest.approx(units[-14:].sum() / 2, rel=0.3)
