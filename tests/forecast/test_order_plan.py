"""Order dates, closures, relistings, seasons, launches and bulk sales, from sales rows to orders."""

import datetime

import numpy as np
import polars as pl
import pytest
from dateutil.easter import easter
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.forecast.bulk_sales import find_bulk_sales
from fedkin.forecast.catalog import Catalog
from fedkin.forecast.local_data import LocalData
from fedkin.forecast.model import create_initial_parameters
from fedkin.forecast.order_plan import OrderPlan
from fedkin.forecast.sales import read_sales
from fedkin.protocol.errors import ConfigurationError
from tests.forecast.test_ordering import create_history

TODAY = datetime.date(2025, 12, 5)
PRODUCTS = list("abcdefgh")
PARAMETERS = create_initial_parameters(len(PRODUCTS))


def add_days(day_count):
    return TODAY + datetime.timedelta(days=day_count)


def draw_units(day_count=120, mean=40):
    return np.random.default_rng(0).poisson(mean, (day_count, len(PRODUCTS)))


def draw_seasons(start_days, length_days=28, day_count=800):
    """Return sales in which product "a" sells only from each of `start_days`, counted from today."""
    units, days = draw_units(day_count), np.arange(-day_count, 0)
    units[:, 0] *= np.any([(start <= days) & (days < start + length_days) for start in start_days], axis=0)
    return units


def create_plan_rows(days, **columns):
    return pl.DataFrame({"date": [add_days(day) for day in days], "product": "a", "price": 2.0, **columns})


@pytest.fixture
def load_store(tmp_path):
    def load(units, rows=(), *, last_day=-1, period_days=1, date_header="date", today=TODAY, **plan_options):
        periods, columns = np.nonzero(units)
        dates = np.datetime64(today) + (last_day + period_days * (periods - len(units) + 1)).astype(
            "timedelta64[D]"
        )
        frame = pl.DataFrame(
            {"date": dates, "product": np.array(PRODUCTS)[columns], "units": units[periods, columns]}
        )
        frame = pl.concat([frame, *rows], how="diagonal_relaxed").rename({"date": date_header})
        frame.write_parquet(tmp_path / "sales.parquet")
        plan = OrderPlan(today=today, **plan_options)
        return LocalData(
            plan.prepare_sales(read_sales(tmp_path / "sales.parquet")), Catalog(PRODUCTS), None, plan
        )

    return load


def get_order(store, lead_time_days=7, product="a"):
    return (
        store.forecast_lead_time(PARAMETERS, lead_time_days, [95]).filter(product=product).row(0, named=True)
    )


def get_days(store, horizon_days=14):
    return store.forecast(PARAMETERS, horizon_days).filter(product="a")["units"].to_numpy()


@pytest.mark.parametrize("closed_day_count", [0, 1, 4, 30, 200])
def test_order_window_starts_today_after_closed_days(load_store, closed_day_count):
    units = draw_units(210)
    units[(np.arange(-210, 0) - closed_day_count) % 7 == 1] *= 2
    store = load_store(units, last_day=-1 - closed_day_count)
    order = get_order(store, 3)
    assert (order["first_date"], order["last_date"]) == (TODAY, add_days(2))
    assert order["mean_units"] == pytest.approx(160, rel=0.1) and order["units_95"] < 210
    assert store.forecast(PARAMETERS, 3)["date"].min() == TODAY and get_days(store, 3).argmax() == 1
    assert store.count_unexplained_days(TODAY) == closed_day_count


def test_regularly_closed_days_before_the_order_are_no_reason_for_a_warning(load_store):
    units = draw_units(119) * (np.arange(119) % 7 < 5)[:, None]
    assert load_store(units).count_unexplained_days(TODAY) == 0


@pytest.mark.parametrize(("date_header", "last_day"), [("Week start", -17), ("Week ending", -11)])
def test_weekly_order_covers_the_days_from_today(load_store, date_header, last_day):
    store = load_store(
        draw_units(60, 700),
        last_day=last_day,
        period_days=7,
        date_header=date_header,
        closures=[(add_days(5), add_days(9))],
    )
    order = get_order(store)
    assert (order["first_date"], order["last_date"]) == (TODAY, add_days(6))
    assert order["mean_units"] == pytest.approx(500, rel=0.05)
    assert get_days(store) == pytest.approx([700, 200], rel=0.05)


def test_order_date_may_lie_ahead_or_hide_later_sales(load_store):
    units = draw_units()
    assert get_order(load_store(units, order_date=add_days(40)))["first_date"] == add_days(40)
    units[-10:] *= 5
    order = get_order(load_store(units, order_date=add_days(-10)))
    assert order["first_date"] == add_days(-10) and order["mean_units"] == pytest.approx(280, rel=0.1)
    for day in (-120, 400):
        with pytest.raises(ConfigurationError, match="no sale in the 366 days before --order-date"):
            load_store(units, order_date=add_days(day))


def test_planned_closure_has_no_demand(load_store):
    store = load_store(draw_units(), closures=[(add_days(1), add_days(3)), (add_days(13), add_days(50))])
    assert np.flatnonzero(get_days(store) == 0).tolist() == [1, 2, 3, 13]
    assert get_order(store)["mean_units"] == pytest.approx(160, rel=0.1)
    assert get_order(load_store(draw_units(), closures=[(TODAY, add_days(6))]))["units_95"] == 0


@pytest.mark.parametrize(
    ("closed_days", "stated_days", "expected_closed_days"),
    [
        ([-19, -12, -5], [-19, -12, -5], []),
        ([-15, -8, -1], [-15, -8, -1], []),
        ([-19, -12, -5], [-19, -12, -5, 2], [2]),
        ([-19, -12, -5], [], [2, 9]),
        ([-19, -12, -5], [-19, -12], [2, 9]),
        ([-19, -12, -5], [-12, -5], [2, 9]),
        (range(-117, 0, 7), range(-117, 0, 7), [2, 9]),
    ],
    ids=[
        "ended",
        "ended yesterday",
        "continued",
        "unstated",
        "last unstated",
        "first unstated",
        "never open",
    ],
)
def test_weekday_reopens_after_its_stated_closures(
    load_store, closed_days, stated_days, expected_closed_days
):
    units = draw_units()
    units[list(closed_days)] = 0
    days = get_days(load_store(units, closures=[(add_days(day), add_days(day)) for day in stated_days]))
    assert np.flatnonzero(days == 0).tolist() == expected_closed_days
    assert days[days > 0] == pytest.approx(40, rel=0.2)


@pytest.mark.parametrize("plan_days", [[], range(2, 12), [5]])
def test_product_of_two_earlier_seasons_returns_and_ends_as_it_did(load_store, plan_days):
    store = load_store(draw_seasons([-728, -363], 20), [create_plan_rows(plan_days)] if plan_days else [])
    days = get_days(store, 28)
    assert np.flatnonzero(days).tolist() == list(range(2, 22)) and days[2:22].mean() == pytest.approx(
        40, rel=0.1
    )
    order = get_order(store)
    assert order["state"] == "returning" and order["mean_units"] == pytest.approx(days[:7].sum(), rel=1e-3)


def test_weekly_product_returns_in_its_season(load_store):
    weeks = draw_seasons([-728, -364], 28, 805).reshape(-1, 7, len(PRODUCTS)).sum(axis=1)
    store = load_store(weeks, last_day=-7, period_days=7)
    assert get_order(store)["mean_units"] == pytest.approx(280, rel=0.1)


@pytest.mark.parametrize(
    ("today", "ends"),
    [
        (datetime.date(2026, 3, 15), [easter(2024), easter(2025)]),
        (datetime.date(2025, 8, 20), [datetime.date(2023, 10, 2), datetime.date(2024, 9, 21)]),
    ],
)
def test_season_that_follows_easter_or_the_moon_returns_three_weeks_before_its_feast(load_store, today, ends):
    days = get_days(load_store(draw_seasons([(end - today).days - 14 for end in ends], 14), today=today), 28)
    assert np.flatnonzero(days).tolist() == list(range(7, 21))


@pytest.mark.parametrize(
    ("start_days", "length_days"),
    [([-800], 700), ([-800, -363], 300), ([-363], 28), ([-790, -425], 120), ([-640, -275], 28)],
    ids=["sold all year", "long stock-out", "one season", "overdue", "other season"],
)
def test_discontinued_product_stays_at_zero(load_store, start_days, length_days):
    store = load_store(
        draw_seasons(start_days, length_days, 800) * (np.arange(800) < 740)[:, None]
        + draw_units(800) * (np.arange(8) > 0)
    )
    assert not get_days(store, 28).any() and get_order(store)["state"] == "discontinued"


def test_product_of_one_earlier_season_is_pointed_out(load_store):
    assert load_store(draw_seasons([-363])).list_products_by_state()["possibly_seasonal"] == ["a"]


@pytest.mark.parametrize("last_sale_day", [-60, -500])
@pytest.mark.parametrize(
    ("rows", "options", "first_day"),
    [
        ([create_plan_rows([3])], {}, 3),
        ([], {"new_products": ["A"]}, 0),
        ([], {"listing_dates": {"a": add_days(5)}}, 5),
        ([], {"listing_dates": {"a": add_days(-2)}}, 0),
    ],
)
def test_relisted_product_is_forecast_at_its_earlier_demand(
    load_store, last_sale_day, rows, options, first_day
):
    units = draw_seasons([last_sale_day - 100], 100)
    units[:, 0] *= 3
    days = get_days(load_store(units, rows, **options))
    assert not days[:first_day].any() and days[first_day:] == pytest.approx(120, rel=0.15)


@pytest.mark.parametrize(
    ("rows", "options"),
    [
        ([create_plan_rows([0], units=0)], {}),
        ([create_plan_rows([0], units=1)], {}),
        ([create_plan_rows([3], in_stock=False)], {}),
        ([], {"listing_dates": {"a": add_days(-160)}}),
    ],
    ids=["today's zero", "today's sale", "not in stock", "expired option"],
)
def test_rows_and_options_that_relist_nothing(load_store, rows, options):
    assert not get_days(load_store(draw_seasons([-160], 100), rows, **options)).any()


def test_price_list_of_all_products_relists_none(load_store):
    units = draw_units()
    units[-60:, :4] = 0
    rows = [create_plan_rows([0], product=code) for code in PRODUCTS]
    for plan_rows, options, expected in (
        (rows, {}, []),
        (rows[2:], {}, ["c", "d"]),
        (rows, {"new_products": ["b"]}, ["b"]),
    ):
        assert load_store(units, plan_rows, **options).list_products_by_state()["returning"] == expected


def test_product_is_not_ordered_after_its_season(load_store):
    ending = get_days(load_store(draw_seasons([-750, -385, -20], 25)))
    assert ending[:5] == pytest.approx(40, rel=0.2) and not ending[5:].any()
    assert get_order(load_store(draw_seasons([-400, -35], 28, 500)))["state"] == "discontinued"
    assert (
        get_days(load_store(draw_seasons([-750, -385, -20], 25), [create_plan_rows([9])])).nonzero()[0].max()
        == 9
    )


def test_product_that_outlasts_its_usual_season_is_still_ordered(load_store):
    units = draw_seasons([-770, -405, -40], 25)
    units[-15:, 0] = 40
    assert get_days(load_store(units)) == pytest.approx(40, rel=0.2)


@pytest.mark.parametrize("day_count", [1, 2, 3])
@pytest.mark.parametrize("earlier_seasons", [[], [-732, -367]])
def test_low_first_day_does_not_decide_the_week(load_store, day_count, earlier_seasons):
    units = draw_seasons([*earlier_seasons, -day_count])
    units[-day_count, 0] = 4
    assert get_order(load_store(units))["mean_units"] == pytest.approx(280, rel=0.3)


def test_first_day_counts_if_it_is_high_or_the_stores_products_differ_widely(load_store):
    units = draw_seasons([-1], day_count=120)
    units[-1, 0] = 400
    assert get_order(load_store(units))["mean_units"] > 4 * 400
    units[:, 1:] = np.random.default_rng(0).poisson(np.geomspace(1, 5000, 7), (120, 7))
    units[-1, 0] = 2
    assert get_order(load_store(units))["mean_units"] < 70


@pytest.mark.parametrize(("period_days", "mean"), [(1, 2), (1, 100), (7, 700)])
@pytest.mark.parametrize("ages", [[1], [2], [3, 12]])
def test_bulk_sales_are_listed_and_do_not_raise_the_order(load_store, period_days, mean, ages):
    units, options = draw_units(mean=mean), {"last_day": -period_days, "period_days": period_days}
    expected = get_order(load_store(units, **options))
    units[np.negative(ages), 0] += 20 * mean // period_days
    store = load_store(units, **options)
    for name in ("mean_units", "units_95"):
        assert get_order(store)[name] == pytest.approx(expected[name], rel=0.12)
    assert [(sale.product, sale.date) for sale in store.list_bulk_sales()] == [
        ("a", add_days(-age * period_days)) for age in reversed(ages)
    ]


@pytest.mark.parametrize(
    ("periods", "columns", "rows"),
    [
        ([-2], slice(None), []),
        ([-367, -2], 0, []),
        (slice(5, None, 14), 0, []),
        ([-2], 0, [create_plan_rows([-2], units=0, promotion=True)]),
        ([-2], 0, [create_plan_rows(range(-100, 0), units=0, price=[2.0] * 98 + [1.0, 2.0])]),
    ],
    ids=["whole store", "annual", "regular customer", "promotion", "price cut"],
)
def test_explained_peaks_are_not_bulk_sales(load_store, periods, columns, rows):
    units = draw_units(500)
    units[periods, columns] *= 10
    assert load_store(units, rows).list_bulk_sales() == []


def test_bulk_sale_during_a_regular_promotion_is_found(load_store):
    units = draw_units()
    units[::7, 0] *= 3
    units[-1, 0] += 800
    store = load_store(units, [create_plan_rows(range(-113, 0, 7), units=0, promotion=True)])
    assert [sale.date for sale in store.list_bulk_sales()] == [add_days(-1)]


@pytest.mark.parametrize(("day_count", "is_bulk"), [(500, False), (800, True)])
def test_peak_of_last_year_is_a_bulk_sale_only_if_the_year_before_had_none(load_store, day_count, is_bulk):
    units = draw_units(day_count)
    units[-362, 0] += 800
    store = load_store(units)
    assert len(store.list_bulk_sales()) == is_bulk
    assert (get_order(store)["mean_units"] < 295) == is_bulk


def test_lasting_rise_is_followed(load_store):
    units = draw_units()
    units[-14:, 0] *= 6
    store = load_store(units)
    assert [sale.date for sale in store.list_bulk_sales()] == [add_days(-14)]
    assert get_order(store)["mean_units"] > 2.5 * 280


@settings(derandomize=True, deadline=None, max_examples=30)
@given(st.integers(0, 10_000), st.integers(1, 100))
def test_bulk_sales_are_judged_by_the_sales_up_to_them(seed, origin):
    generator = np.random.default_rng(seed)
    history = create_history(1 + generator.poisson(5 * generator.pareto(1.2, (100, 8))))
    complete, truncated = find_bulk_sales(history), find_bulk_sales(history.slice_periods(0, origin))
    assert len(complete.periods) > 0
    np.testing.assert_equal([values[complete.periods < origin] for values in complete], list(truncated))
