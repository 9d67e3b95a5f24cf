"""Orders that are still wrong. Each test asserts the right behavior, and is expected to fail."""

import numpy as np
import pytest

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import SalesHistory
from fedkin.forecast.model import forecast_demand
from fedkin.forecast.pooling.tables import PROMOTION_KINDS_NAME
from tests.forecast.test_level_prior import STEADY_UNITS, forecast_steady_product
from tests.forecast.test_level_shifts import compute_order
from tests.forecast.test_periods import (
    add_days,
    compute_bundle_lift_ratios,
    create_rows,
    get_orders,
    load_store,
)
from tests.forecast.test_pooling import blend_tables, compute_poisoned_ratio, create_history

__all__ = ["load_store"]


def mark_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open("The second peak looks like a lasting rise")
def test_moderate_bulk_sales_on_consecutive_days_are_both_left_out(load_store):
    rows = create_rows(map(add_days, range(-120, 0)), 20) + [(add_days(day), "a", 110) for day in (-3, -2)]
    assert len(load_store(rows).list_bulk_sales()) == 2


@mark_open("The bound on shared seasons cannot tell a real peak from a false one")
def test_young_store_learns_all_of_a_sixfold_peak():
    means = np.full((1164, 8), 20)
    means[72:79] = means[436:443] = means[800:807] = 120
    histories = [create_history(means, seed) for seed in range(4)]
    young = FeatureTable(histories[3].slice_periods(1074, 1164))
    assert forecast_demand(blend_tables(histories[:3]), young, 7).mean() > 80


@mark_open("Pairs are no more frequent than the price cuts explain")
def test_one_day_pairs_beside_strong_price_cuts_keep_their_lift():
    np.testing.assert_allclose(compute_bundle_lift_ratios(2, 150, 12), 1, atol=0.25)


@mark_open("One earlier year cannot tell a single event from a season")
@pytest.mark.parametrize("weak_days", [slice(36, 57), slice(15, 36)], ids=["coming weeks", "past weeks"])
def test_single_dip_of_the_previous_year_is_no_season(weak_days):
    means = np.full((400, 8), 20)
    means[weak_days] = 6
    histories = [create_history(means, 0), *(create_history(np.full((400, 8), 20), seed) for seed in (1, 2))]
    forecast = forecast_demand(blend_tables(histories), FeatureTable(histories[0]), 7)
    assert forecast.mean() == pytest.approx(20, rel=0.2)


@mark_open("Days at a limit of two units look like pairs, which add no purchases")
def test_one_day_promotion_with_a_limit_keeps_its_lift():
    generator = np.random.default_rng(0)
    promotions = generator.random((252, 300)) < 0.05
    units = generator.poisson(0.2 * 12**promotions).clip(max=2)
    days, columns = np.nonzero(units)
    dates = np.datetime64("2025-01-06") + days
    history = SalesHistory.from_rows(dates, columns, units[days, columns], None, promotions[days, columns])
    assert np.nanmean(history.units[history.promotions > 0]) > 0.75 * units[promotions].mean()


@mark_open("A store without such promotions cannot check the table")
def test_one_store_cannot_double_the_first_promotion_of_another():
    assert compute_poisoned_ratio(PROMOTION_KINDS_NAME, 400, 3, has_promotions=False) < 1.3


@mark_open("An uneven rise looks like a holiday")
def test_order_follows_an_irregular_new_level(load_store):
    units = [5] * 160 + [35, 70, 110, 65] * 4
    dates = list(map(add_days, range(-len(units), 0)))
    rows = [(date, "a", count) for date, count in zip(dates, units, strict=True)]
    orders = get_orders(load_store(rows + create_rows(dates, 20, products="bcdefgh")))
    assert orders["a"]["mean_units"] == pytest.approx(sum(units[-14:]) / 2, rel=0.3)


@mark_open("Three days do not show that a product varies less than the others")
def test_erratic_products_do_not_raise_a_steady_one_in_the_first_days():
    assert forecast_steady_product(3, 100) == pytest.approx(STEADY_UNITS, rel=0.3)


@mark_open("Zeros after a fall look like a stock-out")
def test_order_follows_a_fall_with_a_run_of_zeros(load_store):
    units = [1] * 100 + [10] * 60 + [2, 0, 0, 0, 0, 0, 1, 2, 1, 1, 2, 1, 3, 1]
    assert compute_order(load_store, units) == pytest.approx(sum(units[-14:]) / 2, rel=0.3)


@mark_open("A clearance looks like a return to sale and a stock-out")
def test_clearance_does_not_relist_a_discontinued_product(load_store):
    assert compute_order(load_store, [20] * 140 + [0] * 100 + [60] + [0] * 10) < 70


@mark_open("Each half of the cycle looks like a lasting level")
def test_recurring_dip_of_14_days_is_no_new_level(load_store):
    """The next week's demand is 350 units, and that of a mean week 192."""
    assert compute_order(load_store, ([50] * 14 + [5] * 14) * 8) > 100
