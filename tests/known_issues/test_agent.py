"""Open bugs of the store agent. The exports have the notation of tests/forecast/test_row_meaning.py."""

import contextlib
import dataclasses
import datetime

import numpy as np
import pytest

from fedkin import ConfigurationError
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.inputs import INPUT_SLICES
from fedkin.forecast.model import LINEAR_NAMES, forecast_demand
from fedkin.forecast.pooling.tables import OFFER_VOTES_NAME
from fedkin.forecast.sales import read_sales
from tests.forecast.answers import inspect_file
from tests.forecast.test_blocks import UNSEEN_BOUNDARIES
from tests.forecast.test_known_demand import PRODUCTS, Scenario, compute_order
from tests.forecast.test_ordering import train_and_forecast
from tests.forecast.test_pooling import INITIAL_PARAMETERS, blend_tables, create_history
from tests.forecast.test_row_meaning import write_export
from tests.forecast.test_stated_facts import compute_bundle_lift_ratios
from tests.known_issues.marks import check_behavior, mark_known_issue

__all__ = ["write_export"]


def check_order(means, checked_count, tolerance):
    scenario = Scenario(means, checked_count)
    (order, _, _), _ = compute_order(scenario, np.random.default_rng(0), datetime.date(2025, 6, 2))
    demand = means[-7:, :checked_count].sum()
    check_behavior(abs(order / demand - 1) < tolerance, f"the order is {order:.0f}, expected {demand:.0f}")


def create_means(day_count):
    return np.full((day_count + 7, len(PRODUCTS)), 20.0)


@mark_known_issue("a usual file has the same rows")
@pytest.mark.parametrize("name", UNSEEN_BOUNDARIES)
def test_unmarked_section_boundary_gets_a_question(write_export, name):
    text, options, total = UNSEEN_BOUNDARIES[name]
    result = inspect_file(write_export(text), options)
    check_behavior(result.exit_code == 1, f"the total is {total}, without a question")


@mark_known_issue("the model has no cycle of four weeks")
def test_order_follows_a_cycle_of_14_high_and_14_low_days():
    means = create_means(28 * 7)
    means[:, :5] = np.where(np.arange(len(means)) % 28 < 14, 50, 5)[:, None]
    check_order(means, 5, 0.25)


@mark_known_issue("peaks on the last two days have the sales of a rise")
def test_two_consecutive_bulk_sales_do_not_raise_the_order():
    means = create_means(200)
    means[-9:-7, :5] *= 7
    check_order(means, 5, 0.1)


@mark_known_issue("one earlier year cannot tell an event from a season")
def test_single_peak_of_the_only_earlier_year_does_not_recur():
    means = create_means(450)
    means[-378:-357] *= 3
    check_order(means, len(PRODUCTS), 0.15)


@mark_known_issue("only the last 16 weeks tell how far earlier years repeat, and they have no peak")
def test_product_peak_of_three_earlier_years_recurs():
    means = create_means(1250)
    for year in range(4):
        means[1250 - 365 * year :][:12, 0] *= 6
    table = FeatureTable(create_history(means[:-7, :8], 0))
    order = forecast_demand(INITIAL_PARAMETERS, table, 7)[:, 0].sum()
    check_behavior(abs(order / 840 - 1) < 0.25, f"the order is {order:.0f}, expected 840")


@mark_known_issue("training takes the missing sales for a fall of the whole store")
def test_missing_product_does_not_raise_the_other_orders_of_a_weekly_store():
    history = create_history(np.full((40, 8), 100.0), 0, period_days=7)
    history.units[-14:-1, 7] = 0
    ratio = train_and_forecast(history, 1)[:, :7].mean() / 100
    check_behavior(ratio < 1.04, f"the other products get {ratio:.2f} times their demand")


@mark_known_issue("the library does not ask whether a date begins or ends its week")
def test_read_sales_does_not_guess_the_meaning_of_weekly_dates(write_export):
    dates = np.datetime64("2024-01-07") + 7 * np.arange(12)
    path = write_export("|".join(["Date,SKU,Qty", *(f"{date},{code},50" for date in dates for code in "AB")]))
    assert "--week-date" in inspect_file(path).output
    with contextlib.suppress(ConfigurationError):
        check_behavior(not read_sales(path).rows.height, "the dates are read without week_date")


@mark_known_issue("the votes that widen the bound are parameters, which a client can forge")
def test_forged_votes_do_not_multiply_an_order_under_an_offer():
    """The stores' lift is 1.2. The forged model has the votes of a lift of 4, and a false effect."""
    promotions = np.random.default_rng(0).random((112, 8)) < 0.2
    blend, forged = (
        blend_tables(
            [create_history(500 * lift**promotions, seed, promotions=promotions) for seed in range(3)]
        )
        for lift in (1.2, 4)
    )
    blend[OFFER_VOTES_NAME] = forged[OFFER_VOTES_NAME]
    blend[LINEAR_NAMES[0]][INPUT_SLICES["undetermined_promotion"]] = 3
    planned = np.arange(119)[:, None].repeat(8, axis=1) >= 112
    table = FeatureTable(create_history(np.full((112, 8), 500), 9, promotions=planned))
    order, own_order = (forecast_demand(each, table, 7)[:, 0].sum() for each in (blend, INITIAL_PARAMETERS))
    check_behavior(order < 2 * own_order, f"the order is {order / own_order:.1f} times the store's own")


@mark_known_issue("an export without rows of 0 units does not show the promoted days")
def test_lift_of_one_day_promotions_with_pairs_is_right_without_a_calendar():
    ratio, _ = compute_bundle_lift_ratios(2, 150, 12)
    check_behavior(ratio < 1.5, f"the lift is {ratio:.1f} times the true one")


@mark_known_issue("a new schedule hides the product's earlier sales")
def test_product_keeps_its_promotion_lift_after_a_change_of_its_schedule():
    days = np.arange(207)
    promotions = np.zeros((207, 8), bool)
    promotions[:, 0] = ((days % 28 < 7) & (days < 160)) | (days >= 200)
    means = np.where(promotions, 80.0, 20.0)
    means[170:, 0] *= days[170:] % 7 < 2
    table = FeatureTable(create_history(means[:200], 0, promotions=promotions))
    order = forecast_demand(INITIAL_PARAMETERS, table, 7)[:, 0].sum()
    check_behavior(abs(order / 160 - 1) < 0.25, f"the order is {order:.0f}, expected 160")


@mark_known_issue("in weekly sales, the last price without a promotion is the regular one")
def test_weekly_price_cut_ends_like_the_earlier_ones():
    prices = np.full((60, 8), 2, np.float32)
    prices[3::7, 0] = 1.4
    history = dataclasses.replace(create_history(210 * (prices / 2) ** -2, 0, period_days=7), prices=prices)
    order = forecast_demand(INITIAL_PARAMETERS, FeatureTable(history.fill_regular_prices(1)), 1)[0, 0]
    check_behavior(abs(order / 210 - 1) < 0.25, f"the order is {order:.0f}, expected 210")
