"""The columns `last_week_units` and `check`, and orders that the sales cannot decide."""

import numpy as np
import pytest

from fedkin.forecast.accuracy import flag_disagreements
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.model import forecast_demand
from tests.forecast.test_periods import add_days, create_rows, get_orders, load_store
from tests.forecast.test_pooling import blend_tables, create_history, write_tables

__all__ = ["load_store"]


@pytest.mark.parametrize("lead_time_days", [2, 7, 21])
def test_only_orders_far_from_the_last_weeks_are_flagged(load_store, lead_time_days):
    dates = [add_days(day) for day in range(-120, 0) if day % 7 != 1]
    rows = create_rows(dates, 50, products="cdefg") + create_rows(dates, 0.5, products="h")
    rows += create_rows(dates[:-6], 50, products="ab")
    rows += [(date, code, units) for date in dates[-6:] for code, units in (("a", 5), ("b", 50))]
    orders = get_orders(load_store(rows, closures=[(add_days(3), add_days(6))]), lead_time_days)
    assert [orders[code]["last_week_units"] for code in "ab"] == [30, 300]
    assert [code for code, order in orders.items() if order["check"]] == ["a"]


@pytest.mark.parametrize("day_count", [1, 3, 10])
def test_first_days_of_a_store_and_of_a_product_are_not_flagged(load_store, day_count):
    young = create_rows(map(add_days, range(-day_count, 0)), 50)
    launch = create_rows(map(add_days, range(-60, -day_count)), 50, products="bcdefgh") + young
    for rows in (young, launch):
        assert not get_orders(load_store(rows))["a"]["check"]


def test_last_week_has_the_units_of_days_on_which_the_product_sold_out(load_store):
    rows = create_rows(map(add_days, range(-60, 0)), 20, "yes", products="bcdefgh")
    rows += [(add_days(day), "a", *((18, "no") if day in (-2, -4) else (20, "yes"))) for day in range(-60, 0)]
    assert get_orders(load_store(rows, "date,product,units,in_stock"))["a"]["last_week_units"] == 136


def test_expired_plan_rows_may_outnumber_the_first_sales(load_store):
    rows = [(add_days(-2), code, "", 2.5) for code in "abcdefgh"]
    rows += [(add_days(day), code, 5, 2.5) for day in (-2, -1) for code in "ab"]
    assert get_orders(load_store(rows, "date,product,units,price"))["a"]["last_week_units"] == 10


def test_planned_product_stays_in_the_order_until_its_first_sale(load_store):
    rows = [(add_days(-1), code, "", 2.5) for code in "abc"] + [(add_days(-1), code, 1, 2.5) for code in "ab"]
    assert "c" in get_orders(load_store(rows, "date,product,units,price"))


@pytest.mark.parametrize(("day_count", "earlier_day_count"), [(3, 0), (20, 0), (5, 60)])
def test_planned_product_without_a_sale_has_a_low_order(load_store, day_count, earlier_day_count):
    rows = create_rows(map(add_days, range(-day_count - earlier_day_count, 0)), 20, 2.5, products="abcd")
    rows += [(add_days(-day_count), code, "", 2.5) for code in "efg"]
    orders = get_orders(load_store(rows, "date,product,units,price"))
    assert 0 < orders["e"]["mean_units"] < 3 and orders["a"]["mean_units"] == pytest.approx(140, rel=0.2)


@pytest.mark.parametrize(
    ("period_days", "ages"), [(1, (3, 2)), (1, (9, 8)), (7, (21, 14))], ids=["days", "last week", "weeks"]
)
def test_two_moderate_bulk_sales_are_left_out_once_the_usual_sales_follow(load_store, period_days, ages):
    rows = [(add_days(day), code, 20) for day in range(-140, 0, period_days) for code in "abcdefgh"]
    rows += [(add_days(-age), "a", 110) for age in ages]
    store = load_store(rows, f"{'date' if period_days == 1 else 'week start'},product,units")
    assert [sale.date for sale in store.list_bulk_sales()] == [add_days(-age) for age in ages]
    assert get_orders(store)["a"]["mean_units"] == pytest.approx(140 / period_days, rel=0.02)


def test_second_bulk_sale_is_left_out_only_at_origins_after_the_next_period():
    history = create_history(np.full((100, 8), 20), 0)
    history.units[90:92, 0] = 130
    reader = FeatureTable(history).reader
    is_used = [reader.read_window(np.arange(origin), 0, origin).is_used[0, 91] for origin in (92, 93)]
    assert is_used == [1, 0]


def forecast_after_dip(weak_days):
    """Return the history of a store that sold 6 instead of 20 a day a year ago, and its weekly order."""
    means = np.full((400, 8), 20)
    means[weak_days] = 6
    histories = [create_history(means, 0), *(create_history(np.full((400, 8), 20), seed) for seed in (1, 2))]
    return histories[0], forecast_demand(blend_tables(histories), FeatureTable(histories[0]), 7).sum(axis=0)


def test_dip_that_this_year_has_not_repeated_is_no_season():
    assert forecast_after_dip(slice(15, 36))[1].mean() == pytest.approx(140, rel=0.2)


def test_dip_in_the_coming_weeks_of_the_only_earlier_year_is_expected_again_and_flagged():
    """The demand is 42 if the dip is yearly, and 140 if it was a single event."""
    history, units = forecast_after_dip(slice(36, 57))
    assert 42 < units.mean() < 90
    assert flag_disagreements(history, units, np.ones((7, 8))).all()


@pytest.mark.parametrize(
    "max_ratio",
    [
        1.2,
        pytest.param(
            1.02, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="too few stores")
        ),
    ],
)
def test_noise_of_shared_seasons_hardly_raises_the_error_of_three_weekly_stores(max_ratio):
    """Their products have no season, and so few stores do not average the noise that hides their sales."""
    generator = np.random.default_rng(0)
    histories = [create_history(generator.gamma(2, 50, (70, 8)), seed, period_days=7) for seed in range(3)]
    uploads = [write_tables(history, secret=None) for history in histories]
    exact_model = {name: np.mean([upload[name] for upload in uploads], axis=0) for name in uploads[0]}

    def compute_error(model):
        forecasts = [forecast_demand(model, FeatureTable(history), 4).mean(axis=0) for history in histories]
        return np.abs(np.array(forecasts) - 100).mean()

    assert compute_error(blend_tables(histories)) < max_ratio * compute_error(exact_model)


@pytest.mark.parametrize(("plan_day", "opening_day"), [(-2, -1), (-20, -3), (-27, -20)])
def test_product_that_is_planned_before_the_stores_first_sale_stays_in_the_order(
    load_store, plan_day, opening_day
):
    rows = [(add_days(plan_day), code, "", 2.5) for code in "abc"]
    rows += create_rows(map(add_days, range(opening_day, 0)), 20, 2.5, products="ab")
    orders = get_orders(load_store(rows, "date,product,units,price"))
    assert 0 < orders["c"]["mean_units"] < 20 and orders["a"]["mean_units"] == pytest.approx(140, rel=0.3)


@pytest.mark.parametrize(
    ("last_sale_day", "plan_day", "order_day"), [(-1, 1, 2), (-1, 0, 5), (-3, -1, 0)], ids=str
)
def test_planned_price_lasts_beyond_the_order_date(load_store, last_sale_day, plan_day, order_day):
    """The product's earlier cuts lasted one day, and doubled its sales."""
    days = range(-150, last_sale_day + 1)
    rows = [(add_days(day), "a", *((40, 1.4) if day % 20 == 8 else (20, 2))) for day in days]
    rows += create_rows(map(add_days, days), 20, 2, products="bcd")
    orders = [
        get_orders(
            load_store(
                [*rows, (add_days(day), "a", "", 1.4)],
                "date,product,units,price",
                order_date=add_days(order_day),
            )
        )["a"]["mean_units"]
        for day in (plan_day, order_day)
    ]
    assert orders[0] == pytest.approx(orders[1], rel=0.05) and orders[0] > 200


def test_todays_special_does_not_price_a_later_order(load_store):
    days = range(-160, 1)
    rows = [(add_days(day), "a", *((40, 1.4) if day % 20 == 0 else (20, 2))) for day in days]
    rows += create_rows(map(add_days, days), 20, 2, products="bcd")
    store = load_store(rows, "date,product,units,price", order_date=add_days(2))
    assert get_orders(store)["a"]["mean_units"] == pytest.approx(140, rel=0.1)
