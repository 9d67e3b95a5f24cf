"""Period lengths, week boundaries, today's rows and missing rows, from a CSV file to the order."""

import datetime
import os

import numpy as np
import polars as pl
import pytest
from dateutil.easter import easter

from fedkin.forecast.catalog import Catalog
from fedkin.forecast.closures import predict_closures
from fedkin.forecast.history import SalesHistory
from fedkin.forecast.local_data import LocalData
from fedkin.forecast.model import create_initial_parameters
from fedkin.forecast.order_plan import OrderPlan
from fedkin.forecast.sales import read_sales
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import compute_digest

TODAY = datetime.date.today()
PRODUCTS = list("abcdefgh")
PARAMETERS = create_initial_parameters(len(PRODUCTS))


def add_days(day_count):
    return TODAY + datetime.timedelta(days=day_count)


def create_rows(dates, mean_units, *cells, products=PRODUCTS):
    generator = np.random.default_rng(0)
    return [(date, code, generator.poisson(mean_units), *cells) for date in dates for code in products]


@pytest.fixture
def load_store(tmp_path):
    def load(rows, header="date,product,units", week_date=None, **plan_options):
        path, plan = tmp_path / "sales.csv", OrderPlan(today=TODAY, **plan_options)
        path.write_text("\n".join([header, *(",".join(map(str, row)) for row in rows)]))
        sales = plan.prepare_sales(read_sales(path, is_for_forecast=True, week_date=week_date))
        return LocalData(sales, Catalog(PRODUCTS), None, plan)

    return load


def get_orders(store, lead_time_days=7):
    orders = store.forecast_lead_time(PARAMETERS, lead_time_days, [95])
    return orders.rows_by_key("product", named=True, unique=True)


@pytest.mark.parametrize("week_count", [1, 2])
@pytest.mark.parametrize(("header", "offset_days"), [("Week Start", 0), ("W/E", 6)])
def test_young_weekly_store_orders_one_week(load_store, header, offset_days, week_count):
    dates = [add_days(offset_days - 3 - 7 * age) for age in range(week_count, 0, -1)]
    store = load_store(create_rows(dates, 1400), f"{header},product,units")
    assert store.history.period_days == 7
    assert get_orders(store)["a"]["mean_units"] == pytest.approx(1400, rel=0.1)


@pytest.mark.parametrize("days", [[-14, -7], [-7]])
def test_too_few_dates_to_tell_days_from_weeks_are_refused(load_store, days):
    with pytest.raises(ConfigurationError, match="can be days or weeks"):
        load_store(create_rows(map(add_days, days), 140))


def test_first_running_day_is_not_a_complete_day(load_store):
    with pytest.raises(ConfigurationError, match="no units above 0 in a day that ended before"):
        load_store(create_rows([TODAY], 3))


@pytest.mark.parametrize("header", ["Week Ending", "Week Ending Date", "Week End Date", "W/E", "date"])
def test_weeks_dated_by_their_last_day_give_the_history_of_their_first_day(load_store, header):
    first_dates = [add_days(-7 * age) for age in range(20, 0, -1)]
    expected = load_store(create_rows(first_dates, 140), "Week Start,product,units")
    last_dates = [date + datetime.timedelta(days=6) for date in first_dates]
    week_date = "last" if header == "date" else None
    store = load_store(create_rows(last_dates, 140), f"{header},product,units", week_date)
    assert store.history.start_date == expected.history.start_date == first_dates[0]
    assert get_orders(store) == get_orders(expected)


@pytest.mark.parametrize("skipped_day_count", [2, 3, 4, 6])
def test_partial_first_week_is_left_out_and_moves_no_other(load_store, skipped_day_count):
    rows = create_rows([add_days(skipped_day_count - 70)], 20 * (7 - skipped_day_count))
    store = load_store(rows + create_rows(map(add_days, range(-63, 0, 7)), 140), "week,product,units")
    assert store.history.start_date == add_days(-63) and store.window.first_date == TODAY


def test_order_date_within_a_week_hides_that_week(load_store):
    rows = create_rows(map(add_days, range(-140, 0, 7)), 140)
    store = load_store(rows, "Week Start,product,units", order_date=add_days(-11))
    assert store.window.first_date == add_days(-11) and store.window.gap_start == add_days(-14)


def test_daily_rows_after_weekly_ones_are_days(load_store):
    rows = create_rows(map(add_days, range(-290, -10, 7)), 700) + create_rows(
        map(add_days, range(-10, 0)), 100
    )
    order = get_orders(load_store(rows))["a"]
    assert order["first_date"] == TODAY and order["mean_units"] == pytest.approx(700, rel=0.1)


@pytest.mark.parametrize("sold_product", ["a", "b", "c"])
def test_sale_of_today_changes_nothing_and_plan_rows_of_today_count(load_store, sold_product):
    header = "date,product,units,price,promotion"
    rows = create_rows(map(add_days, range(-60, 0)), 20, 3.0, 0, products=PRODUCTS[:-1])
    rows += [(TODAY, "a", "", 2.0, 1), (TODAY, "h", "", 3.0, 0)]
    expected = get_orders(load_store(rows, header), 1)
    assert expected["h"]["state"] == "new" and expected["a"]["mean_units"] > 1.2 * expected["b"]["mean_units"]
    assert get_orders(load_store([*rows, (TODAY, sold_product, 1, 1.5, 0)], header), 1) == expected


def test_one_reduced_unit_hardly_changes_the_price_of_its_day(load_store):
    rows = [*create_rows(map(add_days, range(-60, 0)), 200, 3.0), (add_days(-1), "a", 1, 1.5)]
    assert load_store(rows, "date,product,units,price").history.prices[-1, 0] == pytest.approx(3, rel=0.01)


def test_today_and_the_export_date_are_those_of_the_stores_zone(tmp_path):
    path, time = tmp_path / "sales.csv", datetime.datetime(2025, 3, 4, 10, 30, tzinfo=datetime.UTC)
    path.write_text("date,product,units\n2025-03-01,a,1\n")
    os.utime(path, (time.timestamp(),) * 2)
    for zone, day in [("Pacific/Pago_Pago", 3), ("Pacific/Kiritimati", 5)]:
        sales = read_sales(path, time_zone=zone)
        assert sales.get_business_date(time) == sales.exported_on == datetime.date(2025, 3, day)


@pytest.mark.parametrize(
    "rows",
    [
        [(add_days(day), "h", 0, 0) for day in range(-60, 0)],
        [(add_days(-30), "h", -1, "")],
        [(add_days(-2), "h", 0, "")],
        [(add_days(2), "h", "", 0)],
    ],
    ids=["not carried", "return", "zero", "plan without stock"],
)
def test_product_that_was_never_sold_or_planned_is_not_ordered(load_store, rows):
    sales = create_rows(map(add_days, range(-60, 0)), 20, 1, products=PRODUCTS[:-1])
    order = get_orders(load_store(sales + rows, "date,product,units,in_stock"))["h"]
    assert (order["state"], order["mean_units"], order["units_95"]) == ("discontinued", 0, 0)


def test_bulk_sale_with_a_volume_discount_is_left_out(load_store):
    rows = [*create_rows(map(add_days, range(-120, 0)), 5, 3.0), (add_days(-2), "a", 500, 2.6)]
    store = load_store(rows, "date,product,units,price")
    assert [sale.date for sale in store.list_bulk_sales()] == [add_days(-2)]
    assert get_orders(store)["a"]["mean_units"] == pytest.approx(35, rel=0.2)


def test_order_of_a_relisted_product_lacks_its_bulk_sale(load_store):
    rows = create_rows(map(add_days, range(-200, 0)), 20, products=PRODUCTS[1:])
    rows += [*create_rows(map(add_days, range(-200, -100)), 5, products="a"), (add_days(-130), "a", 1000)]
    assert get_orders(load_store(rows, new_products=["a"]))["a"]["mean_units"] == pytest.approx(35, rel=0.2)


def create_daily_history(dates):
    return SalesHistory.from_rows(dates, np.zeros(len(dates), int), np.ones(len(dates)))


def test_weekday_is_closed_only_after_three_weeks():
    for day_count, is_closed in [(19, False), (26, True)]:
        history = create_daily_history([add_days(day) for day in range(-day_count, 0) if day % 7])
        assert predict_closures(history, 1, None).tolist() == [is_closed]


@pytest.mark.parametrize("region", [None, "GB", "US", "NL"])
def test_store_that_closed_on_easter_sunday_is_closed_on_the_next(region):
    dates = pl.date_range(datetime.date(2024, 1, 1), easter(2025), eager=True)[:-4]
    history = create_daily_history([date for date in dates if date != easter(2024)])
    assert predict_closures(history, 7, region).nonzero()[0].tolist() == [3]


@pytest.mark.parametrize("has_promoted_zeros", [False, True])
def test_promotion_without_an_effect_has_no_lift_in_an_export_without_zeros(has_promoted_zeros):
    generator = np.random.default_rng(0)
    units, promotions = (
        generator.poisson(0.2, (252, 300)),
        (generator.random((18, 300)) < 0.3).repeat(14, axis=0),
    )
    days, columns = np.nonzero((units > 0) | (promotions & has_promoted_zeros))
    promoted = promotions[days, columns]
    history = SalesHistory.from_rows(
        np.datetime64("2025-01-06") + days, columns, units[days, columns], 3 - promoted, promoted
    )
    is_promoted = history.promotions > 0
    assert np.nanmean(history.units[is_promoted]) == pytest.approx(np.nanmean(history.units), rel=0.06)
    assert (is_promoted == promotions).mean() > (0.999 if has_promoted_zeros else 0.85)
    assert (history.prices[is_promoted] == 2).all()


def test_sales_after_the_order_date_list_no_product(load_store):
    rows = [*create_rows(map(add_days, range(-60, 0)), 20, products=PRODUCTS[:-1]), (add_days(-2), "h", 1)]
    assert "h" not in get_orders(load_store(rows, order_date=add_days(-20)))


@pytest.mark.parametrize(
    ("create_cells", "expected_state", "min_units", "max_units"),
    [
        (lambda day: (1, "") if day == -30 else None, "selling", 0, 1),
        (lambda day: (int(day == -1), 1), "selling", 0, 3),
        (lambda day: (6 * (day == -3), 1), "selling", 0, 3),
        (lambda day: (20, 5) if day < -200 else (8, -5), "out_of_stock", 45, 70),
        (
            lambda day: (0, 0) if -380 < day < -330 else (12, 0) if day == -1 else (20, 1),
            "out_of_stock",
            120,
            160,
        ),
    ],
    ids=["single sale", "stocked zeros", "one large purchase", "negative book stock", "stock-out a year ago"],
)
def test_stock_is_judged_by_the_sales(load_store, create_cells, expected_state, min_units, max_units):
    rows = create_rows(map(add_days, range(-600, 0)), 20, 1, products=PRODUCTS[:-1])
    rows += [(add_days(day), "h", *cells) for day in range(-600, 0) if (cells := create_cells(day))]
    order = get_orders(load_store(rows, "date,product,units,in_stock"))["h"]
    assert order["state"] == expected_state and min_units <= order["mean_units"] < max_units


def test_stray_sale_on_a_closed_weekday_leaves_it_closed():
    days, columns = np.nonzero(np.ones((57, 40)) * (np.arange(57) % 7 > 0)[:, None])
    days, columns = np.append(days, 56), np.append(columns, 0)
    history = SalesHistory.from_rows(np.datetime64(TODAY) + days, columns, np.where(days < 56, 20, 1))
    assert predict_closures(history, 7, None)[6]


def test_stated_stock_out_outlasts_a_missing_row(load_store):
    rows = create_rows(map(add_days, range(-200, 0)), 20, 1, products=PRODUCTS[:-1])
    rows += [(add_days(day), "h", 20 * (day < -100), int(day < -100)) for day in range(-200, -1)]
    assert get_orders(load_store(rows, "date,product,units,in_stock"))["h"]["state"] == "out_of_stock"


@pytest.mark.parametrize(("header", "period_days"), [("date", 1), ("week start", 7)])
def test_running_period_keeps_its_promotion_and_its_new_product_after_their_first_sale(
    load_store, header, period_days
):
    dates = [add_days(-period_days * age) for age in range(60, 0, -1)]
    rows = create_rows(dates, 20, 3.0, 0, products=PRODUCTS[:-1])
    before, after = (
        get_orders(
            load_store(
                [*rows, (TODAY, "a", units, 2.0, 1), (TODAY, "h", units, 3.0, 0)],
                f"{header},product,units,price,promotion",
            )
        )
        for units in ("", 1)
    )
    assert after == before and after["h"]["state"] == "new"


def test_delivered_product_is_new_before_its_first_sale(load_store):
    rows = [
        *create_rows(map(add_days, range(-60, 0)), 20, 1, products=PRODUCTS[:-1]),
        (add_days(-1), "h", 0, 1),
    ]
    assert get_orders(load_store(rows, "date,product,units,in_stock"))["h"]["state"] == "new"


def test_day_on_which_only_a_small_department_sells_is_open():
    days, columns = np.nonzero((np.arange(57) % 7 > 0)[:, None] | (np.arange(200) < 8))
    assert SalesHistory.from_rows(np.datetime64(TODAY) + days, columns, np.full(len(days), 20)).is_open.all()


def test_price_of_a_running_week_counts_once_it_has_many_units(load_store):
    rows, header = create_rows(map(add_days, range(-142, -2, 7)), 70, 3.0), "week start,product,units,price"
    regular, planned, few, many = (
        get_orders(load_store([*rows, (add_days(-2), "a", *cells)], header))
        for cells in [("", 3.0), ("", 2.0), (1, 2.0), (40, 2.0)]
    )
    assert few == regular != planned == many


def test_price_of_a_running_day_counts_once_it_has_many_units(load_store):
    rows, header = create_rows(map(add_days, range(-60, 0)), 20, 3.0), "date,product,units,price"
    regular, planned, few, many = (
        get_orders(load_store([*rows, (TODAY, "a", *cells)], header))
        for cells in [("", 3.0), ("", 2.0), (6, 2.0), (35, 2.0)]
    )
    assert few == regular != planned == many


@pytest.mark.parametrize(
    ("promotion", "running_price", "expected_price"),
    [(0, 3.0, 3.0), (0, 30.0, 2.0), (1, 2.5, 3.0)],
    ids=["end of a price cut", "mistyped price", "markdown after a promotion"],
)
def test_few_units_of_a_running_week_only_restore_an_earlier_price(
    load_store, promotion, running_price, expected_price
):
    rows = create_rows(map(add_days, range(-142, -16, 7)), 70, 3.0, 0)
    rows += create_rows(map(add_days, [-16, -9]), 140, 2.0, promotion)
    header = "week start,product,units,price,promotion"
    actual, expected = (
        get_orders(load_store([*rows, (add_days(-2), "a", *cells, 0)], header))
        for cells in [(3, running_price), ("", expected_price)]
    )
    assert actual == expected


@pytest.mark.parametrize(("units", "expected_units"), [(12, 140), (2, 0)])
def test_sales_of_today_relist_a_product_unless_they_are_few(load_store, units, expected_units):
    rows = create_rows(map(add_days, range(-150, 0)), 20, products=PRODUCTS[1:])
    rows += [*create_rows(map(add_days, range(-150, -60)), 20, products="a"), (TODAY, "a", units)]
    assert get_orders(load_store(rows))["a"]["mean_units"] == pytest.approx(expected_units, rel=0.2)


def test_bulk_sales_on_consecutive_days_are_both_left_out(load_store):
    rows = create_rows(map(add_days, range(-120, 0)), 5) + [(add_days(day), "a", 500) for day in (-3, -2)]
    assert len(load_store(rows).list_bulk_sales()) == 2


def test_leftover_unit_does_not_relist_a_product(load_store):
    rows = create_rows(map(add_days, range(-300, 0)), 20, products=PRODUCTS[1:])
    rows += [*create_rows(map(add_days, range(-300, -150)), 10, products="a"), (add_days(-1), "a", 1)]
    assert get_orders(load_store(rows))["a"]["mean_units"] < 7


def create_rows_after_break(latest_units, period_days=1):
    """Product 'a' sells 20 units per period, nothing for about 200 days, and then `latest_units`."""
    dates = list(map(add_days, range(-280, 0, period_days)))
    rows = create_rows(dates, 20, products=PRODUCTS[1:])
    rows += create_rows(dates[: 77 // period_days], 20, products="a")
    return rows + [(dates[index], "a", latest_units[index]) for index in range(-len(latest_units), 0)]


@pytest.mark.parametrize("period_days", [1, 7])
@pytest.mark.parametrize("latest_units", [[20], [3, 20], [3, 20, 20]])
def test_earlier_demand_after_a_break_is_no_bulk_sale(load_store, latest_units, period_days):
    store = load_store(create_rows_after_break(latest_units, period_days))
    assert get_orders(store)["a"]["mean_units"] == pytest.approx(140 / period_days, rel=0.3)
    assert not store.list_bulk_sales()


def test_bulk_sale_after_a_break_is_left_out(load_store):
    store = load_store(create_rows_after_break([3, 500]))
    assert [sale.units for sale in store.list_bulk_sales()] == [500]


@pytest.mark.parametrize("week_count", [2, 3, 5])
def test_partial_first_week_of_a_store_is_no_low_demand(load_store, week_count):
    first_date, *dates = map(add_days, range(-7 * week_count, 0, 7))
    store = load_store(create_rows([first_date], 30) + create_rows(dates, 140), "week start,product,units")
    assert get_orders(store)["a"]["mean_units"] == pytest.approx(140, rel=0.05)


def test_two_whole_weeks_before_a_peak_are_not_partial(load_store):
    rows = create_rows([add_days(-21), add_days(-14)], 100) + create_rows([add_days(-7)], 350)
    assert get_orders(load_store(rows, "week start,product,units"))["a"]["mean_units"] < 250


def test_unlisted_codes_that_differ_in_a_zero_are_two_products(load_store):
    rows = create_rows(map(add_days, range(-30, 0)), 20, products=["a", "042", "42"])
    assert len(get_orders(load_store(rows))) == 3


def test_one_day_promotion_of_a_slow_product_keeps_its_lift():
    generator = np.random.default_rng(0)
    promotions = generator.random((252, 300)) < 0.05
    units = generator.poisson(np.where(promotions, 2.4, 0.2))
    days, columns = np.nonzero(units)
    dates = np.datetime64("2025-01-06") + days
    history = SalesHistory.from_rows(dates, columns, units[days, columns], None, promotions[days, columns])
    assert np.nanmean(history.units[history.promotions > 0]) == pytest.approx(2.4, rel=0.25)


def test_unlisted_code_that_loses_its_zero_stays_one_product(load_store):
    rows = create_rows(map(add_days, range(-30, -10)), 20, products=["a", "042"])
    rows += create_rows(map(add_days, range(-10, 0)), 20, products=["a", "42"])
    assert len(get_orders(load_store(rows))) == 2


def test_swap_of_codes_that_differ_in_a_zero_changes_the_fingerprint():
    catalog, swapped = Catalog(["042", "42", "07"]), Catalog(["42", "042", "07"])
    assert Catalog(["042", "42", "7"]).match_fingerprint(catalog.create_fingerprint()) == 3
    assert swapped.match_fingerprint(catalog.create_fingerprint()) is None
    earlier = (3).to_bytes(8, "little") + bytes.fromhex(compute_digest(b'["42","42","7"]'))
    assert catalog.match_fingerprint(np.frombuffer(earlier, np.uint8)) == 3


@pytest.mark.parametrize(("age_days", "units", "expected"), [(20, 1, 0), (2, 2, 0), (1, 9, 70)])
def test_only_more_than_leftovers_relist_a_product(load_store, age_days, units, expected):
    rows = create_rows(map(add_days, range(-300, 0)), 20, products=PRODUCTS[1:])
    rows += [
        *create_rows(map(add_days, range(-300, -150)), 10, products="a"),
        (add_days(-age_days), "a", units),
    ]
    order = get_orders(load_store(rows))["a"]
    assert order["mean_units"] == pytest.approx(expected, rel=0.2)
    assert order["state"] == ("selling" if expected else "discontinued")


def test_days_from_today_to_the_order_date_close_no_weekday(load_store):
    rows = create_rows([add_days(day) for day in range(-60, 0) if day not in (-7, -14)], 20)
    assert load_store(rows, order_date=add_days(1)).forecast(PARAMETERS, 7)["units"].min() > 10


@pytest.mark.parametrize(
    ("promotion_days", "frequency_lift", "basket_units"),
    [(1, 1, 1), (2, 6, 1), (7, 4, 1), (7, 1, 3), (14, 1, 3)],
)
def test_lift_in_an_export_without_zeros_is_that_of_the_sales(promotion_days, frequency_lift, basket_units):
    generator = np.random.default_rng(0)
    promotions = (generator.random((252 // promotion_days, 300)) < 0.1).repeat(promotion_days, axis=0)
    units = generator.poisson(0.2 * frequency_lift**promotions) * basket_units**promotions
    days, columns = np.nonzero(units)
    promoted, dates = promotions[days, columns], np.datetime64("2025-01-06") + days
    history = SalesHistory.from_rows(dates, columns, units[days, columns], 3 - promoted, promoted)
    is_promoted = history.promotions > 0
    assert np.nanmean(history.units[is_promoted]) == pytest.approx(units[promotions].mean(), rel=0.25)
    assert np.nanmean(history.units[~is_promoted]) == pytest.approx(0.2, rel=0.1)
    assert (history.prices == 3 - is_promoted)[~np.isnan(history.units)].all()


@pytest.mark.parametrize(
    "sales",
    [
        [(0, 2000, 1.5)],
        [(0, 12, 1.4), (0, 2, 2.0)],
        [(0, 1, 6.0)],
        [(-1, 2000, 1.5)],
        [(-1, 600, 1.8)],
        [(-1, 3, 1.0)],
    ],
    ids=[
        "bulk sale today",
        "one case today",
        "two mistyped prices",
        "bulk sale",
        "small discount",
        "markdown",
    ],
)
def test_exceptional_sale_sets_no_price(load_store, sales):
    rows = create_rows(map(add_days, range(-180, -21)), 20, 2.0) + create_rows(
        map(add_days, range(-14, 0)), 20, 2.0
    )
    rows += create_rows(map(add_days, range(-21, -14)), 60, 1.5)
    rows.append((add_days(-100), "a", 1, 200.0 if sales == [(0, 1, 6.0)] else 2.0))
    added = [(add_days(day), "a", *cells) for day, *cells in sales]
    expected, actual = (
        get_orders(load_store(each, "date,product,units,price"))["a"]["mean_units"]
        for each in (rows, rows + added)
    )
    assert actual == pytest.approx(expected, rel=0.1)


def test_zeros_before_a_launch_do_not_let_a_few_reduced_units_set_the_price(load_store):
    rows = create_rows(map(add_days, range(-200, -20)), 0, 3.0, products="a")
    rows += create_rows(map(add_days, range(-20, 0)), 40, 3.0)
    expected, actual = (
        get_orders(load_store(each, "date,product,units,price"))
        for each in (rows, [*rows, (TODAY, "a", 6, 1.5)])
    )
    assert actual == expected


def test_price_of_a_bulk_sale_does_not_last_until_the_next_sale(load_store):
    rows = create_rows(map(add_days, range(-120, 0)), 20, 2.0, products=PRODUCTS[1:])
    rows += [(add_days(day), "a", 1, 2.0) for day in range(-120, -5, 3)]
    expected, actual = (
        get_orders(load_store(each, "date,product,units,price"))["a"]["mean_units"]
        for each in (rows, [*rows, (add_days(-3), "a", 500, 1.4)])
    )
    assert actual == pytest.approx(expected, rel=0.15)


def test_one_day_multibuy_of_a_slow_product_keeps_its_lift():
    generator = np.random.default_rng(0)
    promotions = generator.random((252, 300)) < 0.05
    units = generator.poisson(0.2, promotions.shape) * 3**promotions
    days, columns = np.nonzero(units)
    dates = np.datetime64("2025-01-06") + days
    history = SalesHistory.from_rows(dates, columns, units[days, columns], None, promotions[days, columns])
    assert np.nanmean(history.units[history.promotions > 0]) == pytest.approx(0.6, rel=0.25)


def compute_bundle_lift_ratios(bundle_size, bundle_product_count, price_cut_lift, has_calendar=False):
    """Return the estimated by the true promoted units, of the products with bundles and of the others."""
    generator, has_bundles = np.random.default_rng(0), np.arange(300) < bundle_product_count
    promotions = generator.random((252, 300)) < 0.05
    purchases = generator.poisson(0.2 * price_cut_lift ** (promotions & ~has_bundles))
    units = purchases + (bundle_size - 1) * generator.binomial(purchases, 0.7 * (promotions & has_bundles))
    days, columns = np.nonzero((units > 0) | (promotions & has_calendar))
    dates = np.datetime64("2025-01-06") + days
    history = SalesHistory.from_rows(dates, columns, units[days, columns], None, promotions[days, columns])
    return [
        np.nanmean(history.units[(history.promotions > 0) & mask]) / units[promotions & mask].mean()
        for mask in (has_bundles, ~has_bundles)
        if mask.any()
    ]


@pytest.mark.parametrize("arguments", [(2, 300, 1), (3, 300, 1), (3, 150, 3), (6, 150, 3), (6, 150, 12)])
def test_bundles_beside_single_units_and_price_cuts_keep_their_lift(arguments):
    np.testing.assert_allclose(compute_bundle_lift_ratios(*arguments), 1, atol=0.25)


@pytest.mark.parametrize(("running_units", "expected"), [(38, 280), (2, 0)])
def test_running_sales_relist_a_product_after_a_few_units_yesterday(load_store, running_units, expected):
    rows = create_rows(map(add_days, range(-200, 0)), 20, products=PRODUCTS[1:])
    rows += create_rows(map(add_days, range(-200, -60)), 40, products="a")
    rows += [(add_days(-1), "a", 3), (TODAY, "a", running_units)]
    assert get_orders(load_store(rows))["a"]["mean_units"] == pytest.approx(expected, rel=0.2)


def test_order_follows_a_rise_that_has_lasted_two_weeks(load_store):
    rows = create_rows(list(map(add_days, range(-120, -14))), 5, products=PRODUCTS[:1])
    rows += create_rows(list(map(add_days, range(-14, 0))), 70, products=PRODUCTS[:1])
    rows += create_rows(list(map(add_days, range(-120, 0))), 20, products=PRODUCTS[1:])
    assert get_orders(load_store(rows))[PRODUCTS[0]]["mean_units"] > 7 * 70 / 2


@pytest.mark.parametrize(
    ("earlier_units", "latest_units", "min_order", "max_order"),
    [
        (5, [70] * 21, 400, 560),
        (70, [5] * 14, 25, 50),
        (5, [70] * 7, 35, 140),
        (5, [70] * 21 + [5] * 2, 35, 280),
        (5, [25] * 6 + [60, 90, 140, 180, 90] + [30] * 4, 35, 250),
    ],
    ids=["rise", "fall", "one week", "rise that has ended", "holiday peak"],
)
def test_order_follows_only_a_lasting_shift(load_store, earlier_units, latest_units, min_order, max_order):
    units = np.random.default_rng(0).poisson([earlier_units] * (120 - len(latest_units)) + latest_units)
    rows = [(add_days(day - 120), "a", count) for day, count in enumerate(units)]
    rows += create_rows(map(add_days, range(-120, 0)), 20, products=PRODUCTS[1:])
    assert min_order < get_orders(load_store(rows))["a"]["mean_units"] < max_order


@pytest.mark.parametrize(("day_count", "age_days"), [(200, 2), (200, 3), (200, 10), (10, 5), (800, 368)])
def test_stated_stock_before_a_launch_is_no_demand(load_store, day_count, age_days):
    days = range(-day_count, 0)
    rows = create_rows(map(add_days, days), 10, 0, products=PRODUCTS[:-1])
    rows += [(add_days(day), "h", 10 * (day >= -age_days), 0) for day in days]
    store = load_store(rows, "date,product,units,stockout")
    assert np.isnan(store.history.units[:-age_days, -1]).all()
    assert get_orders(store)["h"]["mean_units"] == pytest.approx(70, rel=0.2)


def test_held_out_sales_decide_no_sold_out_day_before_them():
    def mask_units(held_out_units):
        units, days = np.array([10] * 19 + [15] + [10] * 10 + [held_out_units] * 10), np.arange(40)
        history = SalesHistory.from_rows(np.datetime64(TODAY) + days, 0 * days, units, in_stock=days != 19)
        return history.mask_as_of(30).units[:30]

    np.testing.assert_array_equal(mask_units(10), mask_units(100))


@pytest.mark.parametrize(("low_units", "low_day_count"), [(0, 100), (0, 150), (2, 100)])
def test_return_to_an_earlier_level_is_ordered_at_that_level(load_store, low_units, low_day_count):
    means = [20] * (285 - low_day_count) + [low_units] * low_day_count + [20] * 15
    units = np.random.default_rng(0).poisson(means)
    rows = [(add_days(day - 300), "a", count, 1) for day, count in enumerate(units)]
    rows += create_rows(map(add_days, range(-300, 0)), 20, 1, products=PRODUCTS[1:])
    orders = get_orders(load_store(rows, "date,product,units,in_stock"))
    assert orders["a"]["mean_units"] == pytest.approx(140, rel=0.2)


@pytest.mark.parametrize(
    ("latest_means", "period_days"),
    [
        ([100] * 14 + [10] * 16, 1),
        ([100] * 60 + [10] * 14, 1),
        ([50] * 40 + [10] * 30, 1),
        ([300] * 20 + [10] * 20 + [80] * 20 + [10] * 16, 1),
        ([*range(10, 130, 5), *range(130, 10, -5)] + [10] * 20, 1),
        ([200] * 30 + [30] * 16, 1),
        ([100] * 30 + [10] * 28 + [36, 10], 1),
        ([700] * 6 + [10] * 4, 7),
    ],
    ids=["short", "long", "fivefold", "two peaks", "gradual", "new level", "later outlier", "weekly"],
)
def test_order_follows_the_level_after_a_peak(load_store, latest_means, period_days):
    units = np.random.default_rng(0).poisson([10] * (210 // period_days) + latest_means)
    dates = [add_days(period_days * (period - len(units))) for period in range(len(units))]
    rows = [(date, "a", count) for date, count in zip(dates, units, strict=True)]
    orders = get_orders(load_store(rows + create_rows(dates, 20, products=PRODUCTS[1:])))
    weekly_units = units[-14 // period_days :].sum() / 2
    assert orders["a"]["mean_units"] == pytest.approx(weekly_units, rel=0.3)
