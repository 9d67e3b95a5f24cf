"""Shifts of more than five times that the order does not follow after 21 days."""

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="weak weekdays are below twice the new mean")
def test_order_follows_the_fall_of_a_weekend_product():
    means = np.tile([60.0] * 5 + [600.0] * 2, DAY_COUNT // 7)
    means[-21:] /= 6
    assert compute_median_forecast(means[:, None]) == pytest.approx(means[-7:].mean(), rel=0.3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the tolerance ignores the dispersion")
def test_order_follows_the_rise_of_a_noisy_product():
    means = 15 * np.random.default_rng(0).gamma(6.25, 0.16, (DAY_COUNT, SHIFTED_COUNT))
    means[-21:] *= 7
    assert compute_median_forecast(means) == pytest.approx(105, rel=0.25)
