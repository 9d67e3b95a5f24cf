"""Conversion of sales rows to a dense history, and the reference forecast."""

import numpy as np
import pytest

from fedkin.forecast.accuracy import compute_bias, compute_total_wape, compute_wape, forecast_seasonal_naive
from fedkin.forecast.history import MAX_HISTORY_DAYS, SalesHistory
from fedkin.protocol.errors import ConfigurationError

MONDAY = np.datetime64("2025-01-06")


def create_history(rows):
    """Each row is (day, product index, units), optionally followed by a price and a promotion."""
    days, *columns = zip(*rows, strict=True)
    return SalesHistory.from_rows(MONDAY + np.array(days), *columns)


def test_rows_are_summed_and_gaps_are_zero_or_closed():
    history = create_history([(0, 7, 2), (0, 7, 3), (0, 3, 1), (1, 3, 4), (3, 3, 1), (3, 7, 1), (3, 7, -5)])
    assert history.product_indexes.tolist() == [3, 7]
    np.testing.assert_array_equal(history.units, [[1, 5], [4, 0], [np.nan, np.nan], [1, 0]])


def test_new_and_discontinued_products_are_unobserved_but_slow_sellers_are_not():
    rows = [(day, 0, 5) for day in range(60)]
    rows += [(day, 1, 5) for day in range(50, 60)]
    rows += [(day, 2, 5) for day in range(30)]
    rows += [(0, 3, 1), (15, 3, 1), (30, 3, 1)]
    assert np.isnan(create_history(rows).units).sum(axis=0).tolist() == [0, 50, 30, 0]


def test_weekly_dates_may_shift_by_a_day():
    history = create_history([(0, 0, 1), (7, 0, 2), (13, 0, 3), (28, 0, 4)])
    assert history.period_days == 7
    np.testing.assert_array_equal(history.units[:, 0], [1, 2, 3, np.nan, 4])


def test_a_week_that_is_split_at_the_end_of_a_month_stays_weekly():
    history = create_history([(0, 0, 7), (7, 0, 7), (14, 0, 7), (21, 0, 3), (24, 0, 4), (28, 0, 7)])
    assert history.units[:, 0].tolist() == [7] * 5


def test_monthly_sales_are_refused():
    with pytest.raises(ConfigurationError, match="at least 28 days apart; expected daily or weekly"):
        create_history([(0, 0, 1), (31, 0, 1), (59, 0, 1)])


def test_rows_without_units_are_a_plan():
    history = create_history([(0, 0, 1, 2.0, 0), (1, 0, 1, 2.0, 0), (3, 0, np.nan, 1.5, 1)])
    assert history.period_count == 2
    np.testing.assert_array_equal(history.prices[:, 0], [2, 2, np.nan, 1.5])
    assert history.promotions[:, 0].tolist() == [0, 0, 0, 1]


def test_the_price_of_a_promotion_ends_with_it():
    sold = [(0, 0, 1, 2.0, 0), (1, 0, 1, 1.0, 1), (1, 1, 1, 5.0, 1)]
    planned = [(3, 0, np.nan, 1.5, 1), (5, 0, np.nan, 3.0, 0)]
    history = create_history(sold + planned).fill_regular_prices(horizon=5)
    assert history.prices[:, 0].tolist() == [2, 1, 2, 1.5, 2, 3, 3]
    # Product 1 has no regular price, so the features keep its only known one.
    assert np.isnan(history.prices[2:, 1]).all()


@pytest.mark.parametrize(
    ("reduced_days", "expected_prices"),
    [
        ([6, 13, 20, 27], [2] * 6 + [1]),
        ([9, 10, 16, 17, 23, 24], [2, 2, 1, 1, 2, 2, 2]),
        ([6, 13, 20], [2] * 7),
        ([8, 17, 26, 27], [2] * 7),
        ([26, 27], [1] * 7),
        ([8, 23, 24, 25, 26, 27], [1] * 7),
        ([8, 25, 26, 27], [1] * 7),
        ([7, 8, 9, 25, 26, 27], [2] * 7),
    ],
    ids=[
        "weekly",
        "two weekdays",
        "ended",
        "irregular",
        "first cut",
        "lasting cut",
        "longest cut",
        "equal cut",
    ],
)
def test_discount_is_expected_only_where_it_recurs_or_lasts(reduced_days, expected_prices):
    history = create_history([(day, 0, 1, 1.0 if day in reduced_days else 2.0, 0) for day in range(28)])
    assert history.fill_regular_prices(horizon=7).prices[28:, 0].tolist() == expected_prices


@pytest.mark.parametrize(
    ("known_day", "known_price", "expected_prices"),
    [
        (28, 1.0, [1, 2, 2, 2, 2, 2, 2, 1]),
        (28, 2.0, [2, 2, 2, 2, 2, 2, 2, 1]),
        (28, 0.5, [0.5, 2, 2, 2, 2, 2, 2, 1]),
        (29, 1.0, [1, 1, 1, 1, 1, 1, 1, 0.5]),
        (29, 2.0, [1, 2, 2, 2, 2, 2, 2, 1]),
        (30, 3.0, [1, 2, 3, 3, 3, 3, 3, 1.5]),
    ],
    ids=["discount", "omitted discount", "deeper discount", "cut", "regular price", "rise"],
)
def test_known_price_keeps_a_recurring_discount_on_its_weekday(known_day, known_price, expected_prices):
    rows = [(day, 0, 1, 2.0 if day % 7 else 1.0, 0) for day in range(28)]
    history = create_history([*rows, (known_day, 0, np.nan, known_price, 0)])
    assert history.fill_regular_prices(horizon=8).prices[28:, 0].tolist() == expected_prices


def test_planned_rise_on_a_usual_weekday_lasts_beside_dearer_weekends():
    rows = [(day, 0, 1, 5.0 if day % 7 > 4 else 4.0, 0) for day in range(28)]
    history = create_history([*rows, (29, 0, np.nan, 4.8, 0)]).fill_regular_prices(horizon=8)
    assert history.prices[28:, 0] == pytest.approx([4, 4.8, 4.8, 4.8, 4.8, 6, 6, 4.8])


@pytest.mark.parametrize(("is_running", "expected_price"), [(True, 2), (False, 1)])
def test_cut_after_short_ones_lasts_only_if_it_is_planned(is_running, expected_price):
    rows = [(day, 0, 1, 2.0 if day % 9 else 1.0, 0) for day in range(36)]
    history = create_history([*rows, (36, 0, np.nan, 1.0, 0)]).fill_regular_prices(7, [is_running])
    assert history.prices[36:, 0].tolist() == [1] + [expected_price] * 6


def test_a_mistyped_year_does_not_extend_the_history():
    history = create_history([(-20 * MAX_HISTORY_DAYS, 0, 1), (0, 0, 1), (1, 0, 1), (10**5, 0, np.nan)])
    assert history.units.shape == history.prices.shape == (2, 1)


def test_rows_without_a_sale_are_refused():
    with pytest.raises(ConfigurationError, match="none of the 2 sales rows"):
        create_history([(0, 0, 0), (1, 0, -1)])


def test_seasonal_naive_repeats_the_last_open_weekday():
    history = create_history([(day, 0, day + 1) for day in range(16) if day != 10])
    assert forecast_seasonal_naive(history, 9)[:, 0].tolist() == [10, 4, 12, 13, 14, 15, 16, 10, 4]


def test_wape_ignores_unobserved_cells():
    assert compute_wape(np.float32([3, 100, 1]), np.float32([4, np.nan, 0])) == 0.5
    assert np.isnan(compute_wape(np.float32([1]), np.float32([0])))


def test_total_wape_and_bias_net_errors_within_a_product_and_backtest():
    forecasts = [np.float32([[3, 1], [1, 9]]), np.float32([[1, 4]])]
    units = [np.float32([[2, 2], [2, np.nan]]), np.float32([[3, 1]])]
    assert compute_total_wape(forecasts, units) == (0 + 1 + 2 + 3) / 10
    assert compute_bias(np.vstack(forecasts) + 1, np.vstack(units)) == 0.5


@pytest.mark.parametrize("weekday_count", [4, 5, 6])
@pytest.mark.parametrize(
    ("reduced_price", "planned_price"), [(1.5, 2.5), (2.25, 2.5), (1.5, 2.0), (1.5, 2.7), (2.25, 2.7)]
)
def test_plan_that_ends_a_discount_of_most_weekdays_raises_no_other_price(
    weekday_count, reduced_price, planned_price
):
    rows = [(day, 0, 1, reduced_price if day % 7 < weekday_count else 2.5, 0) for day in range(28)]
    plan = [(day, 0, np.nan, planned_price, 0) for day in range(28, 28 + weekday_count)]
    history = create_history([*rows, *plan]).fill_regular_prices(horizon=7)
    expected_prices = [planned_price] * weekday_count + [max(planned_price, 2.5)] * (7 - weekday_count)
    assert history.prices[28:35, 0] == pytest.approx(expected_prices)


@pytest.mark.parametrize("day_count", range(56, 63))
@pytest.mark.parametrize("missing_day", [None, 48])
@pytest.mark.parametrize("week_prices", [[2] * 5 + [1.2] * 2, [1.2] * 2 + [2] * 5, [2] * 6 + [3]], ids=str)
def test_weekday_prices_recur_whatever_the_length_of_the_history(week_prices, missing_day, day_count):
    rows = [(day, 0, 1, week_prices[day % 7], 0) for day in range(day_count) if day != missing_day]
    prices = create_history(rows).fill_regular_prices(horizon=7).prices[day_count:, 0]
    assert prices == pytest.approx(np.roll(week_prices, -day_count))


@pytest.mark.parametrize("day_count", range(56, 63))
@pytest.mark.parametrize("step_ratio", [0.8, 1.1])
def test_price_that_changes_every_week_has_no_weekday_discount(step_ratio, day_count):
    rows = [(day, 0, 1, 2 * step_ratio ** max(0, (day - day_count + 25) // 7), 0) for day in range(day_count)]
    prices = create_history(rows).fill_regular_prices(horizon=7).prices[day_count:, 0]
    assert prices == pytest.approx([rows[-1][3]] * 7)


def test_planned_cut_lasts_from_a_weekday_that_is_only_slightly_cheaper():
    rows = [(day, 0, 1, 2.0 if day % 7 < 3 else 2.2, 0) for day in range(28)]
    history = create_history([*rows, (28, 0, np.nan, 1.4, 0)]).fill_regular_prices(horizon=7)
    assert history.prices[28:35, 0] == pytest.approx([1.4] * 3 + [1.54] * 4)
