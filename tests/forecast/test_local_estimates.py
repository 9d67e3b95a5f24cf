"""Estimates of small generated stores that the real chains depend on."""

import numpy as np
import pytest

from fedkin.forecast.availability import ZeroRuns
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.local_effects import MONTH
from fedkin.forecast.model import forecast_demand
from fedkin.forecast.recent_sales import RecentSales
from tests.forecast.test_ordering import train_and_forecast
from tests.forecast.test_pooling import INITIAL_PARAMETERS, create_history


def test_weak_effect_of_the_day_of_the_month_is_kept_in_stores_of_one_noisy_product():
    def estimate_effect(seed):
        generator = np.random.default_rng(seed)
        history = create_history(5000 * generator.lognormal(0, 0.15, (224, 1)), seed)
        positions = FeatureTable(history).reader.calendar.month_positions[:224, 2:3]
        history.units[:] *= np.exp(0.02 * positions)
        return RecentSales(FeatureTable(history).reader, 224, 0).effects.own[0, MONTH]

    assert all(estimate_effect(seed).any() for seed in range(20))


@pytest.mark.parametrize("day_count", [26, 40, 70])
def test_product_that_has_moved_to_one_weekday_is_forecast_on_that_weekday(day_count):
    means = np.full((207, 8), 20.0)
    means[-7 - day_count :, :2] *= 3 * (np.arange(207)[-7 - day_count :, None] % 7 == 3)
    forecast = forecast_demand(INITIAL_PARAMETERS, FeatureTable(create_history(means[:200], 0)), 7)
    np.testing.assert_allclose(forecast[:, :2], means[200:, :2], rtol=0.3, atol=3)


@pytest.mark.parametrize(
    ("earlier_weekdays", "later_weekdays", "day_count", "closed_age"),
    [
        (range(7), [1, 4], 45, None),
        (range(7), [0, 2, 4], 23, None),
        (range(7), [3], 30, 13),
        (range(7), [5, 6], 30, 13),
        ([5], range(7), 30, None),
        (range(4), range(7), 16, 13),
        ([5], [4, 5, 6], 30, None),
        ([1, 4], [2, 5], 45, None),
    ],
)
def test_forecast_follows_a_change_of_the_selling_weekdays(
    earlier_weekdays, later_weekdays, day_count, closed_age
):
    days, means = np.arange(207), np.full((207, 8), 20.0)
    is_sold = np.where(
        days < 200 - day_count, *(np.isin(days % 7, each) for each in (earlier_weekdays, later_weekdays))
    )
    means[:, :3] = 40 * is_sold[:, None]
    history = create_history(means[:200], 0)
    if closed_age:
        history.units[-closed_age] = np.nan
    forecast = forecast_demand(INITIAL_PARAMETERS, FeatureTable(history), 7)[:, :3]
    assert np.abs(forecast - means[200:, :3]).sum() < 0.35 * means[200:, :3].sum()


def test_two_weeks_of_daily_sales_do_not_end_a_schedule_that_has_returned():
    means = np.full((207, 8), 20.0)
    means[:, :3] = 40 * ((np.arange(207) % 7 == 5) | np.isin(np.arange(207), range(172, 186)))[:, None]
    history = create_history(means[:200], 0)
    assert not ZeroRuns(history).schedules.history_starts[200].any()
    forecast = forecast_demand(INITIAL_PARAMETERS, FeatureTable(history), 7)[:, :3]
    assert forecast.sum() < 2 * means[200:, :3].sum()


def test_return_of_a_missing_product_hardly_raises_the_other_forecasts_of_a_weekly_store():
    histories = [create_history(np.full((40, 8), 100.0), seed, period_days=7) for seed in range(3)]
    for history in histories:
        history.units[-14:-1, 7] = 0
    assert np.mean([train_and_forecast(history, 1)[:, :7] for history in histories]) < 105
