"""The order 21 days after a level shift."""

import numpy as np
import pytest

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.model import create_initial_parameters, forecast_demand
from tests.forecast.test_pooling import create_history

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
