"""Sales that have two readings: the one that the agent takes, and the statement that selects the other."""

import numpy as np
import pytest

from fedkin.forecast.history import SalesHistory
from tests.forecast.test_periods import (
    PARAMETERS,
    add_days,
    compute_bundle_lift_ratios,
    create_rows,
    get_orders,
    load_store,
)

__all__ = ["load_store"]

WEEKLY_HEADER = "week start,product,units"


def test_partial_week_of_a_reopening_is_no_low_demand(load_store):
    rows = create_rows(map(add_days, range(-210, -28, 7)), 140) + create_rows(map(add_days, [-28, -7]), 20)
    store = load_store(rows, WEEKLY_HEADER, closures=[(add_days(-27), add_days(-2))])
    order = get_orders(store)["a"]
    assert order["mean_units"] == pytest.approx(140, rel=0.1)
    assert order["last_week_units"] == rows[-8][2] and not order["check"]
    assert store.count_unexplained_days(add_days(0)) == 0


@pytest.mark.parametrize(
    "closed_days",
    [[-3], [-10, -3], [-31], range(-31, 0, 7)],
    ids=["last week", "last two weeks", "first week", "every week"],
)
def test_short_history_with_stated_closures_still_trains_and_judges_models(load_store, closed_days):
    closures = [(add_days(day), add_days(day)) for day in closed_days]
    store = load_store(create_rows(map(add_days, range(-35, 0, 7)), 140), WEEKLY_HEADER, closures=closures)
    model = store.train(PARAMETERS, 0, None, 0.25)
    assert 0 <= store.compute_holdout_error(model) < 0.2
    assert get_orders(store)["a"]["mean_units"] == pytest.approx(140, rel=0.15)


@pytest.mark.parametrize("has_calendar", [False, True])
def test_one_day_promotion_with_a_limit_needs_a_calendar_for_its_lift(has_calendar):
    """Without one, the rows are also those of four times as many promoted days, most without a sale."""
    generator = np.random.default_rng(0)
    promotions = generator.random((252, 300)) < 0.05
    units = generator.poisson(0.2 * 12**promotions).clip(max=2)
    days, columns = np.nonzero((units > 0) | (promotions & has_calendar))
    dates = np.datetime64("2025-01-06") + days
    history = SalesHistory.from_rows(dates, columns, units[days, columns], None, promotions[days, columns])
    is_promoted = history.promotions > 0
    np.testing.assert_array_equal(is_promoted[days, columns], promotions[days, columns])
    assert np.array_equal(is_promoted, promotions) == has_calendar
    assert np.nanmean(history.units[is_promoted]) == pytest.approx(1.61 if has_calendar else 0.38, rel=0.1)


def test_one_day_pairs_beside_strong_price_cuts_need_a_calendar_for_their_lift():
    """Without one, the rows are also those of products whose few promoted days nearly all had a sale."""
    pair_ratio, price_cut_ratio = compute_bundle_lift_ratios(2, 150, 12)
    assert 3 < pair_ratio < 4.5 and price_cut_ratio == pytest.approx(1, abs=0.25)
    np.testing.assert_allclose(compute_bundle_lift_ratios(2, 150, 12, has_calendar=True), 1, atol=0.05)


def test_returned_sales_are_no_promotion_calendar():
    generator = np.random.default_rng(0)
    promotions = (generator.random((18, 300)) < 0.3).repeat(14, axis=0)
    days, columns = np.nonzero(generator.poisson(0.2, promotions.shape))
    units = generator.random(len(days)) > 0.03
    history = SalesHistory.from_rows(
        np.datetime64("2025-01-06") + days, columns, units, None, promotions[days, columns]
    )
    assert np.nanmean(history.units[history.promotions > 0]) == pytest.approx(
        np.nanmean(history.units), rel=0.1
    )


@pytest.mark.parametrize("is_relisted", [False, True])
def test_clearance_does_not_relist_a_discontinued_product(load_store, is_relisted):
    """A relaunch that sold out on its first day has the same sales, and needs a plan."""
    rows = create_rows(map(add_days, range(-251, 0)), 20, products="bcdefgh")
    rows += [*create_rows(map(add_days, range(-251, -111)), 20, products="a"), (add_days(-11), "a", 60)]
    order = get_orders(load_store(rows, new_products=["a"] * is_relisted))["a"]
    assert order["state"] == ("out_of_stock" if is_relisted else "discontinued")
    assert order["mean_units"] > 120 if is_relisted else order["mean_units"] == 0
