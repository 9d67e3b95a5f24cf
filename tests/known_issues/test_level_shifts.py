"""Shifts of more than five times that the order does not follow after 21 days."""

import numpy as np
import pytest

from tests.forecast.test_level_shifts import DAY_COUNT, SHIFTED_COUNT, compute_median_forecast


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the tolerance ignores the dispersion")
def test_order_follows_the_rise_of_a_noisy_product():
    means = 15 * np.random.default_rng(0).gamma(6.25, 0.16, (DAY_COUNT, SHIFTED_COUNT))
    means[-21:] *= 7
    assert compute_median_forecast(means) == pytest.approx(105, rel=0.25)
