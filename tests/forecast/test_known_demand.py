"""Seeded small stores with known demand, whose orders are compared with the truth and the plain methods."""

import datetime
from typing import NamedTuple

import numpy as np
import polars as pl
import pytest

from fedkin.forecast.catalog import Catalog
from fedkin.forecast.local_data import LocalData
from fedkin.forecast.model import create_initial_parameters
from fedkin.forecast.order_plan import OrderPlan
from fedkin.forecast.sales import SalesTable

PRODUCTS = [f"p{index:02}" for index in range(20)]
REGULAR_PRICE = 2.5


class Scenario(NamedTuple):
    means: np.ndarray
    """By (day, product). The last 7 days are those of the order."""
    checked_count: int
    """The number of first products whose orders are summed."""
    prices: np.ndarray | None = None
    period_days: int = 1
    tolerance: float = 0.25
    """The largest relative error of the mean and the median."""
    running_share: float = 0
    """The part of today's sales that the export has."""


def create_means(generator, day_count):
    return np.tile(generator.uniform(10, 40, len(PRODUCTS)), (day_count + 7, 1))


def draw_weekdays(generator, day_count, weekday_count):
    """Return by day whether it is one of `weekday_count` consecutive weekdays."""
    return ((np.arange(day_count + 7) + generator.integers(7)) % 7 < weekday_count)[:, None]


def create_weekday_launch(generator, seed):
    means, weekday_count = create_means(generator, 200), 1 + seed % 3
    means[:, :5] *= draw_weekdays(generator, 200, weekday_count) * 4 / weekday_count
    means[: -7 * (5 + seed % 5), :5] = 0
    return Scenario(means, 5, tolerance=0.15)


def create_weekday_restriction(generator, seed):
    means, day_count = create_means(generator, 200), 7 * (5, 9, 13, 20)[seed % 4]
    means[-day_count:, :5] *= 1.5 * draw_weekdays(generator, 200, 1 + seed % 3)[-day_count:]
    return Scenario(means, 5)


def create_recent_weekday_restriction(generator, seed):
    means = create_means(generator, 200)
    day_count = 7 + 26 + 3 * seed
    means[-day_count:, :5] *= 3 * draw_weekdays(generator, 200, 1)[-day_count:]
    return Scenario(means, 5)


def create_recurring_discount(generator, seed):
    means = create_means(generator, 200)
    is_discounted = np.zeros(means.shape, bool)
    is_discounted[:, :5] = (np.arange(len(means))[::-1, None] - seed // 3) % 7 < 1 + seed % 2
    price_ratio = generator.uniform(0.6, 0.85)
    prices = REGULAR_PRICE * np.where(is_discounted, price_ratio, 1)
    return Scenario(means * np.where(is_discounted, price_ratio**-2, 1), 5, prices)


def create_priced_scenario(generator, price_ratios, **options):
    """Give the first 5 products `price_ratios` by day, and an elasticity of -2."""
    means = create_means(generator, len(price_ratios) - 7)
    ratios = np.ones(means.shape)
    ratios[:, :5] = price_ratios[:, None]
    return Scenario(means * ratios**-2, 5, REGULAR_PRICE * ratios, **options)


def create_running_discount(generator, seed):
    """Today has a discount of varying depth, which recurs on its weekday or every ninth day."""
    days = np.arange(-200, 7)
    is_discounted = days % (7, 7, 9)[seed % 3] == 0
    ratios = np.where(is_discounted, generator.uniform(0.65, 0.85, len(days)), 1)
    ratios[-7] = 0.65
    scenario = create_priced_scenario(generator, ratios, tolerance=0.15, running_share=0.7)
    if seed % 3 == 1:
        scenario.means[np.isin(days, [-14, -21])] = 0
    return scenario


def create_cut_after_short_cut(generator, seed):
    ratios = np.ones(207)
    ratios[-47 + seed : -46 + seed + seed % 2] = ratios[-10:] = generator.uniform(0.5, 0.7)
    return create_priced_scenario(generator, ratios)


def create_single_peak(generator, seed, period_days=1):
    means = create_means(generator, 7 * (16, 22, 30, 43)[seed % 4])
    stop = -7 * (4 + generator.integers(2))
    means[stop - 14 : stop] *= generator.uniform(2.5, 4)
    return Scenario(means, len(PRODUCTS), None, period_days, 0.25 if period_days == 1 else 0.35)


def create_weekly_peak(generator, seed):
    return create_single_peak(generator, seed, 7)


def create_lasting_rise(generator, seed):
    means = create_means(generator, 7 * (16, 30)[seed % 2])
    means[-7 * (4 + seed % 3) :] *= generator.uniform(3, 10)
    return Scenario(means, len(PRODUCTS), tolerance=0.15)


def compute_order(scenario, generator, today=None):
    """Return the summed order lines, and the store's weekly sales of those products."""
    today = today or datetime.date(2025, 1, 6) + datetime.timedelta(days=int(generator.integers(365)))
    units = generator.poisson(scenario.means[:-7]).reshape(-1, scenario.period_days, len(PRODUCTS)).sum(1)
    dates = np.datetime64(today) - scenario.period_days * np.arange(len(units), 0, -1)
    week_length = 7 // scenario.period_days
    totals = units[len(units) % week_length :, : scenario.checked_count].sum(axis=1)
    if scenario.running_share:
        units = np.vstack([units, generator.poisson(scenario.running_share * scenario.means[-7])])
        dates = np.append(dates, np.datetime64(today))
    rows = pl.DataFrame(
        {
            "date": dates.repeat(len(PRODUCTS)),
            "product": PRODUCTS * len(units),
            "units": units.ravel().astype(float),
            "price": REGULAR_PRICE if scenario.prices is None else scenario.prices[: len(units)].ravel(),
        }
    ).with_columns(promotion=0.0, in_stock=pl.lit(None, pl.Boolean), store=pl.lit(None, pl.String))
    plan = OrderPlan(today=today)
    sales = plan.prepare_sales(SalesTable(rows.filter(pl.col("units") > 0), week_date="first"))
    store = LocalData(sales, Catalog(PRODUCTS), None, plan)
    parameters = store.refit(store.train(create_initial_parameters(len(PRODUCTS)), 0, None, 0))
    order = store.forecast_lead_time(parameters, 7, [50, 95]).sort("product").head(scenario.checked_count)
    weekly_units = totals.reshape(-1, week_length).sum(axis=1)
    return order.select("mean_units", "units_50", "units_95").sum().row(0), weekly_units


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize(
    "create_scenario",
    [
        create_weekday_launch,
        create_weekday_restriction,
        create_recent_weekday_restriction,
        create_recurring_discount,
        create_running_discount,
        create_single_peak,
        create_weekly_peak,
        create_lasting_rise,
    ],
)
def test_order_and_quantiles_are_near_a_demand_that_the_last_weeks_show(create_scenario, seed):
    generator = np.random.default_rng(seed)
    scenario = create_scenario(generator, seed)
    (mean_units, median_units, units_95), weekly_units = compute_order(scenario, generator)
    demand = scenario.means[-7:, : scenario.checked_count].sum()
    assert weekly_units[-1] == pytest.approx(demand, rel=0.2)
    assert (mean_units, median_units) == pytest.approx((demand, demand), rel=scenario.tolerance)
    assert 0.95 * demand <= units_95 <= max(1.25 * weekly_units.max(), (2 + 2 * scenario.tolerance) * demand)


@pytest.mark.parametrize("seed", range(2))
def test_order_follows_a_cut_that_has_outlasted_an_earlier_one(seed):
    generator = np.random.default_rng(seed)
    scenario = create_cut_after_short_cut(generator, seed)
    (mean_units, _, _), _ = compute_order(scenario, generator)
    assert mean_units == pytest.approx(scenario.means[-7:, :5].sum(), rel=scenario.tolerance)


def test_order_follows_a_launch_that_has_decayed_for_five_weeks():
    means = np.full((207, len(PRODUCTS)), 20.0)
    means[:, :5] = 0
    means[-42:, :5] = np.append(np.geomspace(100, 15, 35), [15] * 7)[:, None]
    order, _ = compute_order(Scenario(means, 5), np.random.default_rng(0), datetime.date(2025, 6, 2))
    assert order[0] == pytest.approx(means[-7:, :5].sum(), rel=0.5)


@pytest.mark.parametrize("day_count", [60, 120, 150, 300])
def test_december_peak_is_not_expected_on_the_same_days_of_january(day_count):
    means = np.full((day_count + 7, len(PRODUCTS)), 20.0)
    means[-40:-25] *= 3
    scenario = Scenario(means, len(PRODUCTS))
    order, _ = compute_order(scenario, np.random.default_rng(0), datetime.date(2025, 1, 12))
    assert order[0] == pytest.approx(means[-7:].sum(), rel=0.2)


def test_weekly_store_orders_its_demand_after_a_peak():
    means = np.full((7 * 17, len(PRODUCTS)), 20.0)
    means[-42:-28] *= 4
    scenario = Scenario(means, len(PRODUCTS), None, 7)
    order, _ = compute_order(scenario, np.random.default_rng(0), datetime.date(2025, 6, 2))
    assert order[0] == pytest.approx(means[-7:].sum(), rel=0.05)


def test_order_after_a_lasting_rise_is_the_new_demand():
    means = np.full((7 * 17, len(PRODUCTS)), 20.0)
    means[-35:] *= 10
    order, _ = compute_order(
        Scenario(means, len(PRODUCTS)), np.random.default_rng(0), datetime.date(2025, 6, 2)
    )
    assert order[0] == pytest.approx(means[-7:].sum(), rel=0.1)


def test_median_after_the_peak_of_a_young_store_is_not_above_the_mean():
    means = np.full((67, len(PRODUCTS)), 20.0)
    means[-40:-25] *= 3
    scenario = Scenario(means, len(PRODUCTS))
    (mean_units, median_units, _), _ = compute_order(scenario, np.random.default_rng(0))
    assert median_units < 1.05 * mean_units


def test_high_quantile_after_a_faded_opening_peak_covers_the_demand():
    means = np.tile(20 * (1 + (32 - np.arange(49)[:, None]) / 16).clip(1), (1, len(PRODUCTS)))
    scenario = Scenario(means, len(PRODUCTS))
    (_, _, units_95), _ = compute_order(scenario, np.random.default_rng(0))
    assert units_95 > 1.05 * means[-7:].sum()


@pytest.mark.parametrize(("week_count", "gap_days"), [(3, 3), (4, 5), (12, 6)])
def test_order_recovers_after_weeks_with_stock_outs_on_the_same_weekdays(week_count, gap_days):
    means = np.full((207, len(PRODUCTS)), 20.0)
    means[-14 - 7 * week_count : -14, :5] *= (np.arange(7 * week_count) % 7 >= gap_days)[:, None]
    (order, _, _), _ = compute_order(Scenario(means, 5), np.random.default_rng(0), datetime.date(2025, 6, 2))
    assert abs(order / means[-7:, :5].sum() - 1) < 0.15


@pytest.mark.parametrize(("day", "units"), [(-21, 3), (-15, 0)], ids=["stray sale", "missed selling day"])
def test_schedule_of_one_weekday_outlasts_an_unusual_week(day, units):
    means = np.full((207, len(PRODUCTS)), 20.0)
    means[-70:, :5] *= (np.arange(70) % 7 == 6)[:, None]
    means[day, :5] = units
    (order, _, _), _ = compute_order(Scenario(means, 5), np.random.default_rng(0), datetime.date(2025, 6, 2))
    assert order == pytest.approx(means[-7:, :5].sum(), rel=0.15)
