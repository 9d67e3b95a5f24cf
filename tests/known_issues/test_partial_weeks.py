"""An open bug of weekly sales. The test asserts the right behavior, and is expected to fail."""

import pytest

from tests.forecast.test_periods import add_days, create_rows, get_orders, load_store

__all__ = ["load_store"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a seasonal store's slow start looks the same")
def test_partial_week_of_a_reopening_is_no_low_demand(load_store):
    rows = create_rows(map(add_days, range(-210, -28, 7)), 140) + create_rows(map(add_days, [-28, -7]), 20)
    store = load_store(rows, "week start,product,units", closures=[(add_days(-27), add_days(-2))])
    assert get_orders(store)["a"]["mean_units"] == pytest.approx(140, rel=0.1)
