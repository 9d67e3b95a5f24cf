"""The level of a product with a few days of sales, beside far larger ones."""

import numpy as np
import pytest

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.model import create_initial_parameters, forecast_demand
from tests.forecast.test_pooling import create_history

STEADY_UNITS = 9


def forecast_steady_product(day_count, other_units):
    """Return its mean daily forecast beside 79 products that sell `other_units`, except on the second day."""
    history = create_history(np.full((day_count, 80), other_units), 0)
    history.units[1] = 0
    history.units[:, 0] = STEADY_UNITS
    return forecast_demand(create_initial_parameters(80), FeatureTable(history), 7)[:, 0].mean()


@pytest.mark.parametrize("day_count", [3, 4, 5])
def test_far_larger_products_do_not_multiply_a_level(day_count):
    assert forecast_steady_product(day_count, 1_000_000) == pytest.approx(STEADY_UNITS, rel=0.2)


def test_erratic_products_do_not_raise_a_steady_one_in_the_first_days():
    assert forecast_steady_product(3, 100) == pytest.approx(STEADY_UNITS, rel=0.3)
