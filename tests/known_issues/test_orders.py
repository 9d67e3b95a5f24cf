"""Orders that are still wrong. Each test asserts the right behavior, and is expected to fail."""

import numpy as np
import pytest

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.model import forecast_demand
from tests.forecast.test_periods import add_days, compute_bundle_lift_ratios, create_rows, load_store
from tests.forecast.test_pooling import blend_tables, create_history

__all__ = ["load_store"]


def mark_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open("The second peak looks like a lasting rise")
def test_moderate_bulk_sales_on_consecutive_days_are_both_left_out(load_store):
    rows = create_rows(map(add_days, range(-120, 0)), 20) + [(add_days(day), "a", 110) for day in (-3, -2)]
    assert len(load_store(rows).list_bulk_sales()) == 2


@mark_open("The bound on shared seasons cannot tell a real peak from a false one")
def test_young_store_learns_all_of_a_sixfold_peak():
    means = np.full((1164, 8), 20)
    means[72:79] = means[436:443] = means[800:807] = 120
    histories = [create_history(means, seed) for seed in range(4)]
    young = FeatureTable(histories[3].slice_periods(1074, 1164))
    assert forecast_demand(blend_tables(histories[:3]), young, 7).mean() > 80


@mark_open("Pairs are no more frequent than the price cuts explain")
def test_one_day_pairs_beside_strong_price_cuts_keep_their_lift():
    np.testing.assert_allclose(compute_bundle_lift_ratios(2, 150, 12), 1, atol=0.25)
